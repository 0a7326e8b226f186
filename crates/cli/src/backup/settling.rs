//! Deciding who has the money of each payment that a backup caught between two shards.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use kedge_ledger::{
    Account, AccountId, Amount, EntryId, Issue, OrderId, Receipt, Transfer, TravellingEntry,
};

use super::{advances::Shortfall, notes::Notes};
use crate::currency::Currencies;

pub(super) struct Settlement {
    /// What was done with each payment.
    lines: Vec<(Transfer, &'static str)>,
    /// The entry of each leg.
    keys: BTreeMap<OrderId, EntryId>,
    /// What each payee of a reversed payment could not give back.
    pub(super) shortfalls: BTreeMap<AccountId, Shortfall>,
}

impl Settlement {
    /// The payments that their payees do not have.
    pub(super) fn unpaid(&self) -> impl Iterator<Item = OrderId> {
        self.lines.iter().filter(|(_, outcome)| *outcome != "credited").map(|(it, _)| it.id())
    }

    /// The payments that were taken back, or never reached their payees, since the backup lacks their debits.
    pub(super) fn lost(&self, notes: &Notes) -> impl Iterator<Item = &Transfer> {
        let unsent = BTreeSet::from_iter(notes.unsent().map(|it| it.id()));
        let gone = self.lines.iter().filter(|(_, it)| matches!(*it, "reversed" | "undone"));
        gone.map(|(it, _)| it).filter(move |it| unsent.contains(&it.id()))
    }

    /// Its lines as CSV, and then the legs that had come back `earlier`. If the ledger has defined any
    /// currencies, a column has each payment's. If any is the leg of an entry, a last one has that entry's key.
    pub(super) fn list(&self, earlier: &[Transfer], currencies: &[Issue]) -> String {
        let known = Currencies::from(currencies.to_vec());
        let last = |cell| if known.are_undefined() { String::new() } else { format!(",{cell}") };
        let entry =
            |cell: &str| if self.keys.is_empty() { String::new() } else { format!(",{cell}") };
        let line = |(transfer, outcome): (Transfer, &str)| {
            let Transfer { payer, nonce, payee, amount, reference, currency, .. } = transfer;
            let code = last(known.code(currency));
            let key = entry(
                &self.keys.get(&transfer.id()).map(|it| it.key.to_string()).unwrap_or_default(),
            );
            format!("{payer},{nonce},{payee},{amount},{reference},{outcome}{code}{key}\n")
        };
        let lines = self.lines.iter().copied().chain(earlier.iter().map(|&it| (it, "came_back")));
        let (code, key, lines) =
            (last("currency"), entry("entry"), String::from_iter(lines.map(line)));
        format!("payer,nonce,payee,amount,reference,outcome{code}{key}\n{lines}")
    }
}

/// Gives the money of each receipt in flight to whom the ledger would have, and that of each `undone` entry
/// back. It then takes back each payment that has arrived, though the backup lacks its debit.
pub(super) fn settle(
    (receipts, entries): (&[Receipt], &[TravellingEntry]),
    (notes, undone): (&Notes, &BTreeSet<EntryId>),
    accounts: &mut BTreeMap<AccountId, Account>,
) -> Result<Settlement> {
    let carried = entries.iter().flat_map(|it| it.legs().map(|leg| (leg.id(), it.id)));
    let unsent = notes.unsent_entries().map(|it| (it.id, &it.legs[..])).chain(notes.decided());
    let unsent = unsent.flat_map(|(id, legs)| legs.iter().map(move |leg| (leg.id(), id)));
    let keys = BTreeMap::from_iter(carried.chain(unsent));
    // The resend of its entry pays such a leg, so it has one line, and not one that asks for a payment.
    let (mut lines, mut listed) = (Vec::new(), BTreeSet::new());
    let mut note = |transfer: Transfer, outcome| {
        if !keys.get(&transfer.id()).is_some_and(|id| undone.contains(id)) {
            lines.push((transfer, outcome));
        } else if listed.insert(transfer.id()) {
            lines.push((transfer, "undone"));
        }
    };
    let went_back = |leg: &Transfer| {
        notes.came_back.binary_search(&leg.id()).is_ok()
            || accounts.get(&leg.payee).is_none_or(|it| it.terms.currency != leg.currency)
    };
    let is_decided = BTreeSet::from_iter(notes.decided().map(|(id, _)| id));
    let mut remainder = cancel_out((receipts, entries), notes, |id, leg| {
        undone.contains(&id) && !is_decided.contains(&id) && !went_back(leg)
    });
    remainder.take_back(notes, went_back);
    let Remainder { in_flight, reversed, void } = remainder;
    for receipt in in_flight {
        let transfer = receipt.transfer();
        let is_taken =
            accounts.get(&transfer.payee).is_some_and(|it| it.takes_receipt_of(transfer))
                && notes.came_back.binary_search(&transfer.id()).is_err();
        let (owed, outcome) = match receipt {
            Receipt::Credit(_) if is_taken => (transfer.payee, "credited"),
            Receipt::Credit(_) | Receipt::Return(_) => (transfer.payer, "returned"),
        };
        let account = accounts.get_mut(&owed).context("a receipt has no payer")?;
        account.balance =
            account.balance.checked_add(transfer.amount).context("a balance overflows")?;
        note(*transfer, outcome);
    }

    let mut shortfalls = BTreeMap::<_, Shortfall>::new();
    for transfer in reversed {
        let payee = accounts.get_mut(&transfer.payee).context("a credit has no payee")?;
        let lacking = transfer.amount.saturating_sub(payee.balance);
        payee.balance = payee.balance.saturating_sub(transfer.amount);
        if lacking != Amount::ZERO {
            let Shortfall { amount, payers } = shortfalls.entry(transfer.payee).or_default();
            *amount = amount.checked_add(lacking).context("a shortfall overflows")?;
            payers.push(transfer.payer);
        }
        note(transfer, "reversed");
    }
    void.into_iter().for_each(|leg| note(leg, "reversed"));
    Ok(Settlement { lines, keys, shortfalls })
}

/// What is left to settle.
#[derive(Debug, Default, PartialEq)]
struct Remainder {
    /// The legs of entries are among them, as returns.
    in_flight: Vec<Receipt>,
    /// The payments whose payees give the money back.
    reversed: Vec<Transfer>,
    /// The legs of kept entries that lack both their debits and their credits. No money moves for them,
    /// but a resend of their entries would not pay them.
    void: Vec<Transfer>,
}

impl Remainder {
    /// Has each leg of a [split entry](super::splits) go back that its payee has, or would get.
    fn take_back(&mut self, notes: &Notes, went_back: impl Fn(&Transfer) -> bool) {
        let legs = notes.decided().flat_map(|(_, legs)| legs);
        let mut standing = BTreeMap::from_iter(legs.map(|leg| (leg.id(), *leg)));
        for receipt in &mut self.in_flight {
            if let Some(leg) = standing.remove(&receipt.transfer().id()) {
                *receipt = Receipt::Return(leg);
            }
        }
        let unsent = notes.partial.iter().flat_map(|it| &it.unsent).map(|(_, receipt)| receipt);
        let returns = unsent.filter(|it| matches!(it, Receipt::Return(_))).map(Receipt::transfer);
        for leg in returns.chain(&self.reversed).chain(&self.void) {
            standing.remove(&leg.id());
        }
        for leg in standing.into_values().filter(|leg| !went_back(leg)) {
            self.in_flight.push(Receipt::Return(leg));
            self.reversed.push(leg);
        }
    }
}

/// The unsent copies of each payment.
struct Twins(BTreeMap<OrderId, Vec<Transfer>>);

impl Twins {
    fn of(unsent: impl Iterator<Item = Transfer>) -> Self {
        let mut twins = BTreeMap::<_, Vec<_>>::new();
        unsent.for_each(|it| twins.entry(it.id()).or_default().push(it));
        Self(twins)
    }

    fn take(&mut self, transfer: &Transfer) -> bool {
        self.0.get_mut(&transfer.id()).and_then(Vec::pop).is_some()
    }
}

/// A payment that has passed through a shard which is behind is both in flight and unsent, and its
/// money is where it belongs. But a leg that `is_undone` goes back even if its payee has had it.
fn cancel_out(
    (receipts, entries): (&[Receipt], &[TravellingEntry]),
    notes: &Notes,
    is_undone: impl Fn(EntryId, &Transfer) -> bool,
) -> Remainder {
    let unsent = || notes.partial.iter().flat_map(|it| &it.unsent).map(|(_, receipt)| receipt);
    let returns = unsent().filter(|it| matches!(it, Receipt::Return(_)));
    let returned = BTreeSet::from_iter(returns.map(|it| it.transfer().id()));
    let mut sent = Twins::of(unsent().map(|it| *it.transfer()));
    let mut carried = Twins::of(notes.unsent_entries().flat_map(|it| &it.legs).copied());

    // The latest of a payment's receipts is the one to keep. Its entry comes first, and its return last.
    let mut going_back = Vec::new();
    for (id, leg) in entries.iter().flat_map(|it| it.legs().map(|leg| (it.id, leg))) {
        let stays_put = returned.contains(&leg.id()) || !is_undone(id, leg);
        if !(carried.take(leg) || (stays_put && sent.take(leg))) {
            going_back.push(Receipt::Return(*leg));
        }
    }
    let (mut in_flight, mut void) = (receipts.to_vec(), Vec::new());
    in_flight.retain(|receipt| {
        let Receipt::Credit(credit) = receipt else { return true };
        if sent.take(credit) {
            return false;
        }
        let is_void = carried.take(credit);
        void.extend(is_void.then_some(*credit));
        !is_void
    });
    in_flight.retain(|it| !(sent.take(it.transfer()) || carried.take(it.transfer())));
    in_flight.extend(going_back);
    let mut reversed =
        Vec::from_iter(sent.0.into_values().chain(carried.0.into_values()).flatten());
    reversed.sort_by_key(Transfer::id);
    Remainder { in_flight, reversed, void }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        Currency, Nonce, Passport, PublicKey, Reference, Role, Sequence, Step, StepState, Terms,
        Ticket,
        testing::{entry_id, shard, transfer},
    };

    use super::*;
    use crate::backup::notes::{Partial, UnsentEntry};

    #[test]
    fn money_on_its_way_back_goes_to_the_payer_though_the_payee_has_been_opened_since() {
        let [payer, payee] = [1, 2].map(|id| AccountId::new(id).unwrap());
        let empty = Account::new(PublicKey([0; 32]), Amount::ZERO);
        let (nonce, reference) = (Nonce(0), Reference::default());
        let back = Receipt::Return(Transfer::new(payer, nonce, payee, Amount(5), reference));
        let mut accounts = [(payer, empty), (payee, empty)].into();

        assert!(
            settle((&[back], &[]), (&Notes::default(), &BTreeSet::new()), &mut accounts)
                .unwrap()
                .list(&[], &[])
                .ends_with(",returned\n")
        );
        assert_eq!([payer, payee].map(|id| accounts[&id].balance.0), [5, 0]);
    }

    #[test]
    fn each_line_has_its_currency_once_the_ledger_has_a_second() {
        let (account, owner, currency) = (AccountId::TREASURY, PublicKey([0; 32]), Currency(1));
        let issuer = kedge_ledger::Opening { account, owner };
        let euros = Issue { currency, code: *b"EUR\0\0\0\0\0", decimals: 2, issuer };
        let first = Transfer::new(account, Nonce(0), account, Amount(5), Reference::default());
        let receipts = [first, Transfer { currency, ..first }].map(Receipt::Return);
        let mut accounts = [(account, Account::new(owner, Amount::ZERO))].into();

        let list = settle((&receipts, &[]), (&Notes::default(), &BTreeSet::new()), &mut accounts)
            .unwrap()
            .list(&[], &[euros]);
        let column = Vec::from_iter(list.lines().filter_map(|line| line.rsplit(',').next()));
        assert_eq!(column, ["currency", "XXX", "EUR"]);
    }

    #[test]
    fn a_payee_that_is_closed_a_hold_or_of_another_currency_is_not_credited() {
        let [payer, payee] = [1, 2].map(|id| AccountId::new(id).unwrap());
        let (empty, plain) = (Account::new(PublicKey([0; 32]), Amount::ZERO), Terms::default());
        let transfer = Transfer::new(payer, Nonce(0), payee, Amount(5), Reference::default());
        let role = Role::Hold { payer_slot: 0, payee, expires: Default::default(), changes: 0 };
        for (terms, balances) in [
            (Terms { is_frozen: true, ..plain }, [0, 5]),
            (Terms { is_closed: true, ..plain }, [5, 0]),
            (Terms { currency: Currency(1), ..plain }, [5, 0]),
            (Terms { role, ..plain }, [5, 0]),
        ] {
            let mut accounts = [(payer, empty), (payee, Account { terms, ..empty })].into();
            settle(
                (&[Receipt::Credit(transfer)], &[]),
                (&Notes::default(), &BTreeSet::new()),
                &mut accounts,
            )
            .unwrap();
            assert_eq!([payer, payee].map(|id| accounts[&id].balance.0), balances);
        }
    }

    #[test]
    fn a_payment_that_passed_through_a_shard_that_is_behind_is_neither_credited_nor_reversed() {
        let [payer, payee] = [1, 2].map(|id| AccountId::new(id).unwrap());
        let [bounced, forwarded, lost] = [0, 1, 2]
            .map(|it| Transfer::new(payer, Nonce(it), payee, Amount(5), Reference::default()));
        let in_flight =
            [Receipt::Credit(bounced), Receipt::Return(forwarded), Receipt::Credit(forwarded)];
        let unsent = [Receipt::Return(bounced), Receipt::Credit(forwarded), Receipt::Credit(lost)];
        assert_eq!(
            cancel_out((&in_flight, &[]), &notes(&unsent, &[]), |_, _| true),
            Remainder {
                in_flight: vec![Receipt::Return(forwarded)],
                reversed: vec![lost],
                void: vec![]
            }
        );
    }

    fn notes(receipts: &[Receipt], carried: &[Transfer]) -> Notes {
        let ticket = Ticket { source: shard(1), destination: shard(2), sequence: Sequence(0) };
        let entry =
            UnsentEntry { ticket, id: entry_id(1, "k"), legs: carried.into(), debits_more: true };
        let unsent = receipts.iter().map(|&it| (ticket, it)).collect();
        let partial = Partial { unsent, unsent_entries: vec![entry], ..Partial::default() };
        Notes { partial: Some(partial), ..Notes::default() }
    }

    /// Its first leg is debited, and it is on its way to the shard of the second, which is behind.
    fn caught() -> ([Transfer; 2], [TravellingEntry; 1]) {
        let [first, second] = [1, 2].map(|payer| transfer(payer, 0, 3, 5));
        let passport = Passport { signer: PublicKey([0; 32]), deadline: None, is_binding: true };
        let steps = vec![StepState::Debited(first), StepState::Pending(Step::Pay(second.leg()))];
        ([first, second], [TravellingEntry { id: entry_id(1, "k"), passport, steps }])
    }

    #[test]
    fn an_undecided_entry_is_undone_whatever_a_lost_block_did_with_it() {
        let ([first, second], entries) = caught();
        let back = Remainder { in_flight: vec![Receipt::Return(first)], ..Remainder::default() };
        let left =
            |unsent: &[Receipt]| cancel_out((&[], &entries), &notes(unsent, &[]), |_, _| true);
        assert_eq!(left(&[]), back);
        let paid = [first, second].map(Receipt::Credit);
        assert_eq!(left(&paid), Remainder { reversed: vec![first, second], ..back });
        assert_eq!(left(&[Receipt::Return(first)]), Remainder::default());
    }

    #[test]
    fn a_kept_entry_lists_a_leg_that_lacks_both_its_debit_and_its_credit() {
        let ([first, second], entries) = caught();
        // The third shard has decided it, and sent both legs to their payee on the second.
        let (sent, notes) = ([first, second].map(Receipt::Credit), notes(&[], &[first, second]));
        assert_eq!(
            cancel_out((&sent, &entries), &notes, |_, _| false),
            Remainder { in_flight: vec![sent[0]], reversed: vec![], void: vec![second] }
        );
    }
}

//! Deciding who has the money of each payment that a backup caught between two shards.

use std::{collections::BTreeMap, fmt::Write};

use anyhow::{Context, Result};
use kedge_ledger::{Account, AccountId, Amount, Issue, OrderId, Receipt, Transfer};

use super::{advances::Shortfall, notes::Notes};
use crate::currency::Currencies;

pub(super) struct Settlement {
    /// What was done with each payment, as CSV. If the ledger has defined any currencies, a last
    /// column has each payment's.
    pub(super) list: String,
    /// What each payee of a reversed payment could not give back.
    pub(super) shortfalls: BTreeMap<AccountId, Shortfall>,
}

/// Gives the money of each receipt in flight to whom the ledger would have. It then takes back each
/// payment that has arrived, though the backup lacks its debit.
pub(super) fn settle(
    receipts: &[Receipt],
    notes: &Notes,
    accounts: &mut BTreeMap<AccountId, Account>,
    currencies: &[Issue],
) -> Result<Settlement> {
    let known = Currencies::from(currencies.to_vec());
    let last = |cell| if known.are_undefined() { String::new() } else { format!(",{cell}") };
    let mut list = format!("payer,nonce,payee,amount,reference,outcome{}\n", last("currency"));
    let mut note = |transfer: &Transfer, outcome: &str| {
        let Transfer { payer, nonce, payee, amount, reference, currency, .. } = *transfer;
        let code = last(known.code(currency));
        writeln!(list, "{payer},{nonce},{payee},{amount},{reference},{outcome}{code}")
    };
    let (in_flight, reversed) = cancel_out(receipts, notes.unsent());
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
        note(transfer, outcome)?;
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
        note(&transfer, "reversed")?;
    }
    Ok(Settlement { list, shortfalls })
}

/// A payment that has passed through a shard which is behind is both in flight and unsent, and its
/// money is where it belongs. Gives the other receipts in flight, and the other unsent payments.
fn cancel_out<'a>(
    in_flight: &[Receipt],
    unsent: impl Iterator<Item = &'a Receipt>,
) -> (Vec<Receipt>, Vec<Transfer>) {
    let mut surplus = BTreeMap::<OrderId, Vec<Transfer>>::new();
    for transfer in unsent.map(Receipt::transfer) {
        surplus.entry(transfer.id()).or_default().push(*transfer);
    }
    let mut has_twin =
        |it: &Receipt| surplus.get_mut(&it.transfer().id()).and_then(Vec::pop).is_some();
    let mut left = in_flight.to_vec();
    // Of a payment's two receipts, a return is the later, and so is the one to keep.
    left.retain(|it| matches!(it, Receipt::Return(_)) || !has_twin(it));
    left.retain(|it| !has_twin(it));
    (left, surplus.into_values().flatten().collect())
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Currency, Nonce, PublicKey, Reference, Role, Terms};

    use super::*;

    #[test]
    fn money_on_its_way_back_goes_to_the_payer_though_the_payee_has_been_opened_since() {
        let [payer, payee] = [1, 2].map(|id| AccountId::new(id).unwrap());
        let empty = Account::new(PublicKey([0; 32]), Amount::ZERO);
        let (nonce, reference) = (Nonce(0), Reference::default());
        let back = Receipt::Return(Transfer::new(payer, nonce, payee, Amount(5), reference));
        let mut accounts = [(payer, empty), (payee, empty)].into();

        assert!(
            settle(&[back], &Notes::default(), &mut accounts, &[])
                .unwrap()
                .list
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

        let list = settle(&receipts, &Notes::default(), &mut accounts, &[euros]).unwrap().list;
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
            settle(&[Receipt::Credit(transfer)], &Notes::default(), &mut accounts, &[]).unwrap();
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
            cancel_out(&in_flight, unsent.iter()),
            (vec![Receipt::Return(forwarded)], vec![lost])
        );
    }
}

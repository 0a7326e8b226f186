//! A hold looks like a payment in its payer's statement, but one that is released has paid nobody.
//! Nor has one whose whole capture has come back.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    mem::take,
};

use anyhow::{Context, Result};
use kedge_client::Client;
use kedge_ledger::{AccountId, Amount, HoldTurn, Nonce, Record, Reference, Role, Transfer};
use kedge_service::{Naming, Recorded};

/// Finds the open, the released and the captured holds among one payer's records. A hold with no
/// reference is no line's, and is passed over.
#[derive(Default)]
pub(super) struct Holds {
    /// What has been noted since the ledger was last asked about it, oldest first.
    unsettled: Vec<Sighting>,
    /// The accounts of the payer's bucket that it has paid with a reference, as it pays a hold's.
    neighbours: BTreeSet<AccountId>,
    /// The payer's debits in the blocks in which one of those has paid it. A capture's legs are among them.
    debits: HashMap<Nonce, Recorded>,
    last_back: Option<Recorded>,
    /// The payment into each open hold, by the hold's account.
    open: HashMap<AccountId, Transfer>,
    /// Those of them that are new, each with whom its money is held for.
    new: BTreeMap<AccountId, (Transfer, AccountId)>,
    /// The hold behind each leg of a capture that has not come back.
    legs: BTreeMap<Nonce, Transfer>,
    /// How many of those each hold has, by the nonce that placed it.
    paying: HashMap<Nonce, usize>,
    repaid: Vec<Transfer>,
    /// The same legs, until they are taken.
    captures: BTreeMap<Nonce, Capture>,
}

/// A line that may be about a hold.
enum Sighting {
    /// The payer has paid a neighbour.
    Paid(Transfer),
    /// A neighbour has paid the payer.
    Back(AccountId, Recorded),
    /// The payer's payment with this nonce has come back.
    Returned(Nonce),
}

/// A leg of a capture, which pays the reference of its hold as well as any of its own.
pub(super) struct Capture {
    /// The payment into the hold.
    pub(super) placed: Transfer,
    pub(super) leg: Transfer,
    pub(super) recorded: Recorded,
}

impl Holds {
    pub(super) fn note(&mut self, payer: AccountId, recorded: &Recorded) {
        let (Record::Paid(it) | Record::Sent(it, _)) = recorded.record else { return };
        if it.payer != payer {
            if self.neighbours.contains(&it.payer) {
                self.last_back = Some(*recorded);
                self.unsettled.push(Sighting::Back(it.payer, *recorded));
            }
            return;
        }
        if self.last_back.is_some_and(|back| back.block() == recorded.block()) {
            self.debits.insert(it.nonce, *recorded);
        }
        if it.payee.bucket() == payer.bucket() && it.reference != Reference::default() {
            self.neighbours.insert(it.payee);
            self.unsettled.push(Sighting::Paid(it));
        }
    }

    /// Takes note that the payer's payment with this nonce has come back.
    pub(super) fn note_return(&mut self, leg: Nonce) {
        self.unsettled.push(Sighting::Returned(leg));
    }

    /// The payments into holds that have been released. The statement must have been read to its end.
    pub(super) async fn take_released(&mut self, client: &Client) -> Result<Vec<Transfer>> {
        self.settle(client).await?;
        Ok(take(&mut self.repaid))
    }

    /// The new payments into holds that are still open, each with whom its money is held for.
    pub(super) async fn take_open(
        &mut self,
        client: &Client,
    ) -> Result<Vec<(Transfer, AccountId)>> {
        self.settle(client).await?;
        Ok(take(&mut self.new).into_values().collect())
    }

    /// The new captures that `is_wanted`.
    pub(super) async fn take_captures(
        &mut self,
        client: &Client,
        is_wanted: impl Fn(&Capture) -> bool,
    ) -> Result<Vec<Capture>> {
        self.settle(client).await?;
        Ok(take(&mut self.captures).into_values().filter(is_wanted).collect())
    }

    /// Asks the ledger which neighbours keep holds, and what each of their payments did to its hold.
    async fn settle(&mut self, client: &Client) -> Result<()> {
        let neighbours = BTreeSet::from_iter(self.unsettled.iter().filter_map(Sighting::neighbour));
        let holders =
            client.holders(&Vec::from_iter(neighbours.into_iter().map(Naming::from))).await?;
        let held_for = HashMap::from_iter(holders.into_iter().flatten().filter_map(|it| {
            let Role::Hold { payee, .. } = it.account.terms.role else { return None };
            Some((it.id, payee))
        }));
        let returns = Vec::from_iter(self.unsettled.iter().filter_map(|it| match it {
            Sighting::Back(account, recorded) if held_for.contains_key(account) => Some(*recorded),
            _ => None,
        }));
        let turns =
            client.hold_turns(&returns).await.context("reading what became of the holds")?;
        self.take_in(&held_for, turns)
    }

    /// Goes through the sightings, given whom each hold's account keeps its latest money for, and the
    /// `turns` of those accounts' payments.
    fn take_in(
        &mut self,
        held_for: &HashMap<AccountId, AccountId>,
        turns: Vec<Option<HoldTurn>>,
    ) -> Result<()> {
        let (mut turns, debits) = (turns.into_iter(), take(&mut self.debits));
        for sighting in take(&mut self.unsettled) {
            match sighting {
                Sighting::Paid(placed) if let Some(&payee) = held_for.get(&placed.payee) => {
                    self.open.insert(placed.payee, placed);
                    self.new.insert(placed.payee, (placed, payee));
                }
                Sighting::Back(account, _) if held_for.contains_key(&account) => {
                    self.turn(account, turns.next().expect("each has its turn"), &debits)?;
                }
                Sighting::Returned(leg) => {
                    self.captures.remove(&leg);
                    let Some(placed) = self.legs.remove(&leg) else { continue };
                    self.paying.entry(placed.nonce).and_modify(|count| *count -= 1);
                    self.note_if_repaid(placed);
                }
                Sighting::Paid(_) | Sighting::Back(..) => {}
            }
        }
        Ok(())
    }

    /// Notes a `turn` of the hold in `account`. An expiry has none.
    fn turn(
        &mut self,
        account: AccountId,
        turn: Option<HoldTurn>,
        debits: &HashMap<Nonce, Recorded>,
    ) -> Result<()> {
        let Some(&placed) = self.open.get(&account) else { return Ok(()) };
        for leg in turn.iter().flat_map(|it| &it.legs).map(|it| it.transfer) {
            let lacking = || format!("the statement of {} lacks {}", leg.payer, leg.id());
            let recorded = *debits.get(&leg.nonce).with_context(lacking)?;
            self.legs.insert(leg.nonce, placed);
            *self.paying.entry(placed.nonce).or_default() += 1;
            self.captures.insert(leg.nonce, Capture { placed, leg, recorded });
        }
        if turn.is_none_or(|it| it.change.after == Amount::ZERO) {
            self.open.remove(&account);
            self.new.remove(&account);
            self.note_if_repaid(placed);
        }
        Ok(())
    }

    fn note_if_repaid(&mut self, placed: Transfer) {
        let is_open = self.open.get(&placed.payee) == Some(&placed);
        if !is_open && self.paying.get(&placed.nonce).is_none_or(|&count| count == 0) {
            self.repaid.push(placed);
        }
    }
}

impl Sighting {
    fn neighbour(&self) -> Option<AccountId> {
        match *self {
            Self::Paid(it) => Some(it.payee),
            Self::Back(account, _) => Some(account),
            Self::Returned(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use kedge_ledger::{
        Deed, Place, Step,
        testing::{account, leg, shard, transfer},
    };

    use super::*;

    const HOLD: u64 = 4097;

    fn placed() -> Transfer {
        Transfer { reference: Reference([7; 16]), ..transfer(1, 0, HOLD, 5) }
    }

    /// The holds after a placing, and then some requests, each with the payments that it left.
    fn after(requests: &[(&[Step], &[Transfer])]) -> Holds {
        let (mut holds, mut turns) = (Holds::default(), Vec::new());
        let payments = requests.iter().flat_map(|it| it.1).copied();
        for (index, it) in (0..).zip([placed()].into_iter().chain(payments)) {
            let (place, time) = (Place { index, ..Place::default() }, Default::default());
            let record = Record::Paid(it);
            holds.note(
                account(1),
                &Recorded { shard: shard(1), place, time, record, anchored: None },
            );
        }
        for (steps, payments) in requests {
            let records = Vec::from_iter(payments.iter().copied().map(Record::Paid));
            turns.push(Deed::of(steps, &records).unwrap().turn_at(payments[0].id()));
        }
        holds.take_in(&[(account(HOLD), account(2))].into(), turns).unwrap();
        holds
    }

    fn bring_back(holds: &mut Holds, leg: u64) {
        holds.note_return(Nonce(leg));
        holds.take_in(&HashMap::new(), Vec::new()).unwrap();
    }

    fn release() -> Step {
        let (hold, amount) = (transfer(HOLD, 0, 0, 0).id(), Some(Amount::ZERO));
        Step::Adjust { hold, payer_slot: 0, amount, expires: None, may_grow: false }
    }

    #[test]
    fn a_hold_that_was_captured_in_part_has_paid_though_its_rest_is_released() {
        let (hold, amount) = (transfer(HOLD, 0, 0, 0).id(), NonZeroU64::new(3));
        let reference = Reference::default();
        let part = Step::Capture { hold, payer_slot: 0, to: None, amount, reference, keep: true };
        let in_part = [transfer(HOLD, 0, 1, 5), transfer(1, 1, HOLD, 2), transfer(1, 2, 2, 3)];
        let mut holds = after(&[(&[part], &in_part), (&[release()], &[transfer(HOLD, 1, 1, 2)])]);
        assert!(holds.captures.values().map(|it| (it.placed, it.leg)).eq([(placed(), in_part[2])]));
        assert_eq!(holds.repaid, []);
        bring_back(&mut holds, 2);
        assert_eq!(holds.repaid, [placed()]);
    }

    #[test]
    fn a_capture_has_paid_until_its_last_leg_has_come_back() {
        let paid = [transfer(HOLD, 0, 1, 5), transfer(1, 1, 2, 3), transfer(1, 2, 4, 2)];
        let steps = [Step::Release(paid[0].id()), Step::Pay(leg(1, 2, 3)), Step::Pay(leg(1, 4, 2))];
        let mut holds = after(&[(&steps, &paid)]);
        bring_back(&mut holds, 2);
        assert!(holds.captures.keys().eq([&Nonce(1)]));
        assert_eq!(holds.repaid, []);
        bring_back(&mut holds, 1);
        assert_eq!(holds.repaid, [placed()]);
    }

    #[test]
    fn the_payment_after_a_release_in_an_entry_is_no_capture() {
        let paid = [transfer(HOLD, 0, 1, 5), transfer(1, 1, 2, 5)];
        let holds = after(&[(&[release(), Step::Pay(leg(1, 2, 5))], &paid)]);
        assert_eq!((holds.captures.len(), holds.repaid), (0, vec![placed()]));
    }
}

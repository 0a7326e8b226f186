//! A hold looks like a payment in its payer's statement, but one that is released has paid nobody.
//! Nor has one whose whole capture has come back.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    mem::take,
};

use anyhow::Result;
use kedge_client::Client;
use kedge_ledger::{AccountId, Nonce, Place, Record, Role, Transfer};
use kedge_service::{Naming, Recorded};

/// Finds the open, the released and the captured holds among one payer's records.
#[derive(Default)]
pub(super) struct Holds {
    /// The last payment to each account of the payer's bucket, where its holds are kept.
    last: HashMap<AccountId, Transfer>,
    /// The accounts in `last` that have not been looked at since that payment.
    unread: BTreeSet<AccountId>,
    /// One that has just come back. A capture gives it back too, and pays in the block's very next
    /// record. After a release, that record is the end of the request. A hold that goes on is first paid
    /// into again, and stays the payment that placed it.
    ended: Option<(Transfer, Place)>,
    /// The hold behind each leg of a capture that has not come back.
    legs: BTreeMap<Nonce, Transfer>,
    /// How many of those each hold has, by the nonce that placed it.
    paying: HashMap<Nonce, usize>,
    repaid: Vec<Transfer>,
    /// The same legs, until they are taken.
    captures: BTreeMap<Nonce, Capture>,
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
        let debit = match recorded.record {
            Record::Paid(it) | Record::Sent(it, _) if it.payer == payer => Some(it),
            _ => None,
        };
        let next = Place { index: recorded.place.index + 1, ..recorded.place };
        match (self.ended, debit) {
            (Some((placed, place)), Some(kept))
                if place == recorded.place && kept.payee == placed.payee =>
            {
                self.last.insert(placed.payee, placed);
                self.unread.insert(placed.payee);
                self.ended = Some((placed, next));
                return;
            }
            (Some((placed, place)), Some(leg)) if place == recorded.place => {
                self.legs.insert(leg.nonce, placed);
                *self.paying.entry(placed.nonce).or_default() += 1;
                self.captures.insert(leg.nonce, Capture { placed, leg, recorded: *recorded });
                self.ended = Some((placed, next));
            }
            _ => self.close_ended(),
        }
        let Record::Paid(transfer) = recorded.record else { return };
        if debit.is_none() {
            self.ended = self.last.remove(&transfer.payer).map(|placed| (placed, next));
        } else if transfer.payee.bucket() == payer.bucket() {
            self.last.insert(transfer.payee, transfer);
            self.unread.insert(transfer.payee);
        }
    }

    /// Takes note that the payer's payment with this nonce has come back.
    pub(super) fn note_return(&mut self, leg: Nonce) {
        self.captures.remove(&leg);
        let Some(placed) = self.legs.remove(&leg) else { return };
        self.paying.entry(placed.nonce).and_modify(|count| *count -= 1);
        self.note_if_repaid(placed);
    }

    fn close_ended(&mut self) {
        if let Some((placed, _)) = self.ended.take() {
            self.note_if_repaid(placed);
        }
    }

    fn note_if_repaid(&mut self, placed: Transfer) {
        let is_open = self.last.get(&placed.payee) == Some(&placed);
        if !is_open && self.paying.get(&placed.nonce).is_none_or(|&count| count == 0) {
            self.repaid.push(placed);
        }
    }

    /// The payments into holds that have been released. The statement must have been read to its end.
    pub(super) async fn take_released(&mut self, client: &Client) -> Result<Vec<Transfer>> {
        self.close_ended();
        let released = of_holds(client, take(&mut self.repaid), |it| it.payee).await?;
        Ok(released.into_iter().map(|(placed, _)| placed).collect())
    }

    /// The new payments into holds that are still open, each with whom its money is held for.
    pub(super) async fn take_open(
        &mut self,
        client: &Client,
    ) -> Result<Vec<(Transfer, AccountId)>> {
        let placed = take(&mut self.unread).into_iter().filter_map(|it| self.last.get(&it));
        of_holds(client, placed.copied().collect(), |it| it.payee).await
    }

    /// The new captures that `is_wanted`.
    pub(super) async fn take_captures(
        &mut self,
        client: &Client,
        is_wanted: impl Fn(&Capture) -> bool,
    ) -> Result<Vec<Capture>> {
        let wanted = take(&mut self.captures).into_values().filter(is_wanted);
        let captures = of_holds(client, wanted.collect(), |it| it.placed.payee).await?;
        Ok(captures.into_iter().map(|(capture, _)| capture).collect())
    }
}

/// Those of `items` whose `account` is a hold, with whom its latest money is held for. Any other
/// account can pay back and forth too.
async fn of_holds<T>(
    client: &Client,
    items: Vec<T>,
    account: fn(&T) -> AccountId,
) -> Result<Vec<(T, AccountId)>> {
    let accounts = Vec::from_iter(items.iter().map(|it| Naming::from(account(it))));
    let holders = client.holders(&accounts).await?;
    let held = items.into_iter().zip(holders).filter_map(|(it, holder)| {
        let Role::Hold { payee, .. } = holder?.account.terms.role else { return None };
        Some((it, payee))
    });
    Ok(held.collect())
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::{account, shard, transfer};

    use super::*;

    fn after(records: &[Transfer]) -> Holds {
        let mut holds = Holds::default();
        for (index, &it) in (0..).zip(records) {
            let (place, time) = (Place { index, ..Place::default() }, Default::default());
            let record = Record::Paid(it);
            holds.note(
                account(1),
                &Recorded { shard: shard(1), place, time, record, anchored: None },
            );
        }
        holds
    }

    #[test]
    fn a_hold_that_was_captured_in_part_has_paid_though_its_rest_is_released() {
        let placed = transfer(1, 0, 4097, 5);
        let in_part = [transfer(4097, 0, 1, 5), transfer(1, 1, 4097, 2), transfer(1, 2, 2, 3)];
        let mut holds = after(&[&[placed][..], &in_part, &[transfer(4097, 1, 1, 2)]].concat());
        holds.close_ended();
        assert!(holds.captures.values().map(|it| (it.placed, it.leg)).eq([(placed, in_part[2])]));
        assert_eq!(holds.repaid, []);
        holds.note_return(Nonce(2));
        assert_eq!(holds.repaid, [placed]);
    }

    #[test]
    fn a_capture_has_paid_until_its_last_leg_has_come_back() {
        let placed = transfer(1, 0, 4097, 5);
        let mut holds =
            after(&[placed, transfer(4097, 0, 1, 5), transfer(1, 1, 2, 3), transfer(1, 2, 4, 2)]);
        holds.close_ended();
        holds.note_return(Nonce(2));
        assert!(holds.captures.keys().eq([&Nonce(1)]));
        assert_eq!(holds.repaid, []);
        holds.note_return(Nonce(1));
        assert_eq!(holds.repaid, [placed]);
    }
}

//! Following a resent split while its block cannot be read.
//!
//! A key's row has only the first leg's debit. The block has the others, but may be in an object store
//! that is down. Members also have each debit in their indexes, at the price of a question for each.

use std::time::Duration;

use kedge_ledger::{Debit, KeyUse, Nonce, OrderId, Place};
use kedge_service::Recorded;

use crate::{
    Teller,
    calls::{Item, ItemId},
    inquiry::{Entry, Topic},
};

/// The longest that a resent split waits for its block alone.
const BLOCK_PATIENCE: Duration = Duration::from_secs(1);

/// The debits of a split whose row is known to be the resend's own.
#[derive(Debug)]
pub(crate) struct Debits {
    row: KeyUse,
    /// By leg.
    found: Vec<Option<Debit>>,
    is_asked: bool,
}

impl Item {
    /// The id of a leg of the split that has used this task's key.
    pub(crate) fn debit_id(&self, leg: u8) -> Option<OrderId> {
        let first = self.debits.as_ref()?.row.first?.nonce;
        let nonce = Nonce(first.0.saturating_add(leg.into()));
        Some(OrderId { payer: self.work.key()?.scope, nonce })
    }
}

impl Teller {
    /// Has the debits of a split of so many `legs` read, unless its block comes soon. That leaves most
    /// of the call's time for following the legs.
    pub(crate) fn fall_back_on_debits(&mut self, id: ItemId, row: KeyUse, legs: usize) {
        let Some(item) = self.calls.get(id) else { return };
        let mut found = vec![None; legs];
        found[0] = row.first;
        item.debits = Some(Box::new(Debits { row, found, is_asked: false }));
        let time_left = self.calls.expiry_of(id).saturating_sub(self.now);
        self.read_debits_at(self.now + BLOCK_PATIENCE.min(time_left / 4), id);
    }

    /// Asks for a task's debits, unless it has. Tells whether it can go on with those.
    pub(crate) fn read_debits(&mut self, id: ItemId) -> bool {
        let Some(debits) = self.calls.get(id).and_then(|item| item.debits.as_mut()) else {
            return false;
        };
        if !std::mem::replace(&mut debits.is_asked, true) {
            let later_legs = 1..debits.found.len() as u8;
            later_legs.for_each(|leg| self.enqueue(Topic::Debit, Entry { item: id, leg }));
        }
        true
    }

    /// Takes two members' word for the record that took a leg's nonce.
    pub(crate) fn handle_debit(&mut self, entry: Entry, recorded: Option<Recorded>) {
        let item = self.calls.get(entry.item).filter(|item| item.awaits(Topic::Debit));
        let Some(Debits { row, found, .. }) = item.and_then(|item| item.debits.as_deref_mut())
        else {
            return;
        };
        // A request's own records come just before its row's place.
        let legs_left = found.len() as u32 - u32::from(entry.leg);
        let place =
            row.place.index.checked_sub(legs_left).map(|index| Place { index, ..row.place });
        let own = recorded.filter(|it| Some(it.place) == place);
        let Some(debit) = own.and_then(|it| Debit::of(&it.record)) else {
            return self.retry(Topic::Debit, entry);
        };
        found[usize::from(entry.leg)] = Some(debit);
        if let Some(all) = found.iter().copied().collect::<Option<Vec<Debit>>>() {
            self.handle_debits(entry.item, &all);
        }
    }
}

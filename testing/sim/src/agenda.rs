//! Simulated time, and what is to happen in it.

use std::{collections::BTreeMap, time::Duration};

/// The true time since the run began. No node knows it.
pub(super) type Time = Duration;

pub(super) const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(super) const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// An item's place in an [`Agenda`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Slot {
    pub(super) at: Time,
    number: u64,
}

/// Items by time. Those with the same time come out in the order that they went in.
pub(super) struct Agenda<T> {
    items: BTreeMap<Slot, T>,
    added: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub(super) fn add(&mut self, at: Time, item: T) -> Slot {
        self.added += 1;
        let slot = Slot { at, number: self.added };
        self.items.insert(slot, item);
        slot
    }

    pub(super) fn get(&self, slot: Slot) -> Option<&T> {
        self.items.get(&slot)
    }

    pub(super) fn cancel(&mut self, slot: Slot) {
        self.items.remove(&slot);
    }

    /// Takes the item in `slot` out, if it is still there and is `wanted`.
    pub(super) fn take_if(&mut self, slot: Slot, wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        self.items.get(&slot).is_some_and(wanted).then(|| self.items.remove(&slot))?
    }

    /// Takes out every item that is `wanted`.
    #[cfg(test)]
    pub(super) fn take_all(&mut self, wanted: impl Fn(&T) -> bool) -> Vec<T> {
        self.items.extract_if(.., |_, item| wanted(item)).map(|(_, item)| item).collect()
    }

    /// Has every item that is `wanted` come no later than `latest`.
    pub(super) fn bring_forward(&mut self, latest: Time, wanted: impl Fn(&T) -> bool) {
        let late = self.items.extract_if(.., |slot, item| slot.at > latest && wanted(item));
        for (_, item) in Vec::from_iter(late) {
            self.add(latest, item);
        }
    }

    /// When the first item is due. With none, that is never.
    pub(super) fn next_at(&self) -> Time {
        self.items.first_key_value().map_or(Time::MAX, |(slot, _)| slot.at)
    }

    pub(super) fn pop_due(&mut self, now: Time) -> Option<T> {
        self.items.first_entry().filter(|first| first.key().at <= now).map(|first| first.remove())
    }

    pub(super) fn items(&self) -> impl Iterator<Item = &T> {
        self.items.values()
    }

    pub(super) fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        self.items.retain(|_, item| keep(item));
    }
}

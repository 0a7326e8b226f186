//! Exchanging words with colleagues through the store, and what a member concludes from them.

use std::{ops::Range, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{Seat, StoreId};
use kedge_store::objects::Result;
use kedge_wire::{CatchUp, StoreProgress};

use super::{Keeper, StoreOutcome};
use crate::{
    Lane,
    effect::Outlet,
    stored::{
        chore::PAUSE,
        offload::Cursors,
        progress::Words,
        sync::{Exchange, Synced},
    },
};

/// A new ledger's store gets its id within moments, so that is looked for often at first.
const FIRST_RETRY: Duration = Duration::from_millis(20);

impl Keeper {
    /// Takes what a colleague would have said in its word, if the store had let it write.
    pub(crate) fn handle_expired(&mut self, now: Moment, from: Seat, through: u64) {
        self.unwritten[from.index()] = Some((through, now));
    }

    pub(super) fn start_sync(&mut self, outlet: &mut Outlet, expired: u64) {
        self.syncing.is_busy = true;
        let (Cursors { checked, deleted, base, .. }, inherited) = (self.cursors, self.inherited);
        // Checking stores records too, and may evict them before any upload has come to them.
        let passed_over = inherited.max(self.history.pruned().0);
        if checked > passed_over {
            self.stored.insert(passed_over.saturating_add(1)..checked.saturating_add(1));
        }
        // Nothing more is evicted to a store that lacks what went before.
        let (stored, checked) = (self.through(), checked.min(self.through()));
        let exchange = Exchange {
            shelf: self.shelf.clone(),
            history: self.history.clone(),
            keys: self.keys,
            seat: self.seat,
            key: self.key.clone(),
            last: self.own_word,
            store_id: self.store_id,
            may_mend_id: self.is_ledgers_store && self.depot.is_some(),
            main_keys: self.main_keys,
            key_window_hours: self.terms.key_window_hours(),
            inherited,
            progress: StoreProgress { stored, checked, deleted, base, ..StoreProgress::default() },
            expired,
        };
        outlet.run(Lane::StoreFinal, move |_| {
            StoreOutcome::Synced(exchange.store_id, exchange.run().map(|it| it.map(Box::new)))
                .into()
        });
    }

    pub(super) fn handle_sync(
        &mut self,
        outlet: &mut Outlet,
        sought: Option<StoreId>,
        result: Result<Option<Box<Synced>>>,
    ) {
        let now = outlet.now.moment;
        match result {
            Ok(Some(synced)) => {
                let is_current = sought == self.store_id;
                let pause = self.settings.sync() * u32::from(is_current);
                self.syncing.finish(outlet, synced.refusal.clone(), pause);
                self.unmarked_since = None;
                self.is_ledgers_store = is_current && synced.is_ledgers_store;
                if let Some((depot, id)) = self.depot.as_mut().zip(sought) {
                    depot.marker.handle_given(outlet, id);
                }
                self.handle_synced(outlet, *synced);
            }
            Ok(None) => {
                let lacked_for = now.since(*self.unmarked_since.get_or_insert(now));
                self.syncing.finish(outlet, None, (lacked_for / 4).clamp(FIRST_RETRY, PAUSE));
                self.forget_store();
                (self.words, self.own_word, self.is_ledgers_store) = Default::default();
            }
            Err(error) => {
                self.syncing.finish(outlet, Some(error), self.settings.sync());
                (self.words, self.unmarked_since) = (Words::default(), None);
            }
        }
        if let Some((depot, id)) = self.depot.as_ref().zip(self.store_id) {
            depot.marker.tell_colleagues(outlet, id);
        }
    }

    /// The store has turned out to be another, so nothing that was done there counts.
    fn forget_store(&mut self) {
        (self.stored, self.cursors, self.bodies) = Default::default();
        (self.base, self.unreplayable) = (0, 0);
        (self.epoch, self.inherited) = (self.epoch.wrapping_add(1), self.history.evicted());
        self.sharing.forget_claims();
    }

    fn handle_synced(&mut self, outlet: &mut Outlet, synced: Synced) {
        let Synced { words, own, refusal, has_inherited, .. } = synced;
        let (now, found) = (outlet.now.moment, words.0[self.seat.index()]);
        if has_inherited {
            self.inherited = 0;
        }
        if found != self.own_word {
            self.forget_store();
        }
        (self.words, self.are_words_fresh) = (words, true);
        self.own_word = if refusal.is_none() { Some(own) } else { found };
        self.words.0[self.seat.index()] = self.own_word;
        self.gone = self.gone.max(self.words.gone());
        // A member that is behind cannot tell how much of a claim is possible.
        self.base = self.base.max(self.words.most(|it| it.base).min(self.top));
        if let Some(slots) = self.sharing.handle_words(&self.words, own.stored, self.top) {
            self.take_claim(slots, own.stored);
        }
        if refusal.is_some() {
            self.handle_expired(now, self.seat, own.pruned);
            self.seat.others().for_each(|seat| outlet.tell(seat, CatchUp::Expired(own.pruned)));
        }
    }

    /// The retentions of all five members have passed the slots up to here.
    pub(super) fn deletable(&self, now: Moment) -> u64 {
        let pruned = |(word, told): (&Option<StoreProgress>, Option<(u64, Moment)>)| {
            let told = told.filter(|(_, at)| now.since(*at) < self.settings.sync() * 2 + PAUSE);
            word.map_or(0, |it| it.pruned).max(told.map_or(0, |(through, _)| through))
        };
        self.words.0.iter().zip(self.unwritten).map(pruned).min().unwrap_or(0)
    }

    /// Takes three members' word that `slots` are stored. They pass over what they have pruned, so
    /// this member sees to any of that which it has, and has not `claimed` itself.
    fn take_claim(&mut self, mut slots: Range<u64>, claimed: u64) {
        let first = claimed.saturating_add(1).max(*self.history.heights().start());
        let pruned = self.words.most(|it| it.pruned);
        if first <= pruned && self.history.can_supply(first..=first) {
            if slots.start < first {
                self.stored.insert(slots.start..slots.end.min(first));
            }
            slots.start = slots.start.max(pruned.saturating_add(1));
        }
        if !slots.is_empty() {
            self.stored.insert(slots);
        }
    }
}

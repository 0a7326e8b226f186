//! Reading the colleagues' words, and giving this member's own.

use std::sync::Arc;

use kedge_ledger::{PublicKey, SEATS, Seat, SecretKey, StoreId};
use kedge_store::objects::{ObjectError, Result};
use kedge_wire::StoreProgress;

use super::{
    Shelf,
    inspector::Inspector,
    progress::{Words, absent_if_lost},
};
use crate::history::History;

/// One job, with all that it needs.
pub(super) struct Exchange {
    pub(super) shelf: Shelf,
    pub(super) history: Arc<History>,
    pub(super) keys: [Option<PublicKey>; SEATS],
    pub(super) seat: Seat,
    pub(super) key: SecretKey,
    pub(super) store_id: Option<StoreId>,
    /// Whether this is a main member that has been finding that id.
    pub(super) may_mend_id: bool,
    pub(super) main_keys: [Option<PublicKey>; SEATS],
    pub(super) key_window_hours: u32,
    /// The records up to here were evicted, and this store has yet to show them.
    pub(super) inherited: u64,
    /// What this member last left in the store.
    pub(super) last: Option<StoreProgress>,
    /// How far it has got since.
    pub(super) progress: StoreProgress,
    /// Its own retention has passed the records up to here.
    pub(super) expired: u64,
}

/// What came of it.
pub(crate) struct Synced {
    /// As they were before this member wrote.
    pub(super) words: Words,
    pub(super) own: StoreProgress,
    /// Why `own` could not be written. A full store can still be read, and be deleted from.
    pub(super) refusal: Option<ObjectError>,
    /// Whether the store has the ledger's id, or if there is none, three main members' words.
    pub(super) is_ledgers_store: bool,
    /// Whether it has what this member had evicted.
    pub(super) has_inherited: bool,
}

impl Exchange {
    /// It writes nothing, and gives nothing, if the store lacks the ledger's id.
    pub(super) fn run(&self) -> Result<Option<Synced>> {
        let words = self.shelf.words(self.keys)?;
        let found = words.0[self.seat.index()];
        let (was, progress) = (found.unwrap_or_default(), self.progress);
        // What this process has done, it may have done in another store.
        let is_same_store = self.last.is_some() && found == self.last;
        let is_ledgers_store = match self.store_id {
            Some(id) if self.finds(id, is_same_store)? => true,
            Some(_) => return Ok(None),
            None if self.shelf.kind.shard.is_none() => words.are_shared(),
            None => self.shelf.of_main().words(self.main_keys)?.are_shared(),
        };
        let mut own = StoreProgress { shard: self.shelf.kind.shard, ..was };
        own.pruned = self.dispensable(&words, was)?;
        if is_same_store {
            // It passes over what is pruned, so it waits until the word can say how much that is.
            if words.are_shared() || own.pruned >= self.history.pruned().0 {
                own.stored = was.stored.max(progress.stored);
            }
            own.checked = was.checked.max(progress.checked);
            own.base = was.base.max(progress.base);
            let by_others = words.most(|it| it.deleted).min(words.gone());
            own.deleted = was.deleted.max(progress.deleted).max(by_others);
        }
        let runs = self.history.stored_runs();
        let word = (own, &runs[..], self.key_window_hours);
        let given =
            self.shelf.give_word((self.seat, &self.key), (found, self.last.is_none()), word);
        let (own, refusal) = given.map_or_else(|error| (own, Some(error)), |own| (own, None));
        let has_inherited = self.history.is_in_store(self.inherited);
        Ok(Some(Synced { words, own, refusal, is_ledgers_store, has_inherited }))
    }

    /// A store that has lost only the id is still the same store, and gets it back.
    fn finds(&self, id: StoreId, is_same_store: bool) -> Result<bool> {
        if self.shelf.has_marker(id)? {
            return Ok(true);
        }
        if !self.may_mend_id || !is_same_store {
            return Ok(false);
        }
        // The store may have changed since the words were read.
        if self.shelf.word_of(self.seat, self.key.public())? != self.last {
            return Ok(false);
        }
        self.shelf.put_marker(id).map(|()| true)
    }

    /// How far this member lets the store be deleted: as far as its own retention has passed. It may
    /// have given up more while it had no store, and those count only if the store lacks them too.
    fn dispensable(&self, words: &Words, was: StoreProgress) -> Result<u64> {
        let pruned = self.history.pruned().0;
        let passed = pruned.min(self.expired.max(was.pruned)).max(words.gone());
        // A word that cannot be read just now, such as one by a key that is new, takes nothing back.
        let passed = passed.max(was.pruned.min(words.pruned_by_all_present()));
        if passed >= pruned || !words.are_shared() || words.0[self.seat.index()].is_none() {
            return Ok(passed);
        }
        let inspector = Inspector {
            shelf: self.shelf.clone(),
            history: self.history.clone(),
            seat: self.seat,
            key: self.key.public(),
            claimed: was.stored,
            base: 0,
        };
        let ends = [passed.saturating_add(1), pruned];
        let packs = inspector.in_own_store(|| Ok(self.shelf.read(&ends)))?;
        for (slot, pack) in ends.into_iter().zip(packs) {
            if absent_if_lost(pack)?.iter().flatten().any(|it| it.slot() == slot) {
                return Ok(passed);
            }
        }
        Ok(pruned)
    }
}

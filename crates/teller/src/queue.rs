//! A queue in which one payer's backlog holds up nobody else.

use std::collections::VecDeque;

use kedge_ledger::AccountId;
use rustc_hash::FxHashMap;

/// Most payers have little waiting, and share one line. Each busy payer has a line of its own. The
/// shared line gets every other turn, and the busy payers take the rest in rotation.
pub(crate) struct FairQueue<T> {
    shared: VecDeque<T>,
    busy: FxHashMap<AccountId, VecDeque<T>>,
    rotation: VecDeque<AccountId>,
    is_shared_turn: bool,
    length: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (shared, busy, rotation) = Default::default();
        Self { shared, busy, rotation, is_shared_turn: false, length: 0 }
    }
}

impl<T> FairQueue<T> {
    pub(crate) fn len(&self) -> usize {
        self.length
    }

    pub(crate) fn push(&mut self, item: T, busy_payer: Option<AccountId>) {
        self.length += 1;
        let Some(payer) = busy_payer else { return self.shared.push_back(item) };
        let line = self.busy.entry(payer).or_default();
        if line.is_empty() {
            self.rotation.push_back(payer);
        }
        line.push_back(item);
    }

    /// Puts `item` ahead of the shared line.
    pub(crate) fn push_first(&mut self, item: T) {
        self.length += 1;
        self.shared.push_front(item);
    }

    pub(crate) fn shared_len(&self) -> usize {
        self.shared.len()
    }

    /// Passes the busy payers over.
    pub(crate) fn pop_shared(&mut self) -> Option<T> {
        self.shared.pop_front().inspect(|_| self.length -= 1)
    }

    pub(crate) fn pop(&mut self) -> Option<T> {
        self.length = self.length.checked_sub(1)?;
        self.is_shared_turn = !self.is_shared_turn;
        if self.rotation.is_empty() || (self.is_shared_turn && !self.shared.is_empty()) {
            return self.shared.pop_front();
        }
        let payer = self.rotation.pop_front()?;
        let line = self.busy.get_mut(&payer)?;
        let item = line.pop_front();
        if line.is_empty() {
            self.busy.remove(&payer);
        } else {
            self.rotation.push_back(payer);
        }
        item
    }
}

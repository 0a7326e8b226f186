//! What a member knows to have committed, and so gives up for no leader (rule 12).

use super::Replica;
use crate::lineage::{Lineage, Offers};
use crate::log::{Entry, LogIndex, Position};
use crate::message::RaftBody;

impl Replica {
    /// Whether this shows a log that differs from ours where ours is known to have committed.
    pub(crate) fn would_lose_committed(&self, body: &RaftBody) -> bool {
        let (previous, entries) = match body {
            RaftBody::Append { previous, entries, .. } => (previous, &entries[..]),
            RaftBody::Compacted { through, lineage } => {
                let known = self.position(self.known_committed().0);
                if lineage.excludes(known) || through.excludes(known) {
                    return true;
                }
                (through, &[][..])
            }
            _ => return false,
        };
        let terms = [previous.term].into_iter().chain(entries.iter().map(|(term, ..)| *term));
        let known = (previous.index.0..=self.known_committed().0).zip(terms);
        known
            .filter(|(index, _)| *index >= self.base().index.0)
            .any(|(index, term)| self.position(index).term != term)
    }

    /// Whether this asks a vote for a log that beats ours, and yet cannot hold all that has committed.
    pub(crate) fn is_vote_against_committed(&self, body: &RaftBody) -> bool {
        let (RaftBody::AskPreVote { last } | RaftBody::AskVote { last, .. }) = body else {
            return false;
        };
        *last > self.last() && last.index <= self.known_committed()
    }

    /// Whether following this would take any entry out of our log.
    pub(crate) fn would_lose_any(&self, body: &RaftBody) -> bool {
        let held = self.base().index.next().0..=self.last().index.0;
        match body {
            RaftBody::Append { previous, entries, .. } => (previous.index.next().0..)
                .zip(entries)
                .any(|(at, (term, ..))| held.contains(&at) && self.position(at).term != *term),
            RaftBody::Compacted { through, .. } => {
                self.last() != Position::default() && !self.reaches(*through)
            }
            _ => false,
        }
    }

    pub(crate) fn recall_committed(&mut self, position: Position) {
        if self.position(position.index.0) == position {
            self.recalled = self.recalled.max(position.index);
        }
    }

    /// Of the entries that a checkpoint has replaced, only the last term is known here.
    pub(crate) fn may_hold(&self, position: Position) -> bool {
        if position.index < self.base().index {
            return !self.base().excludes(position);
        }
        self.position(position.index.0) == position
    }

    pub(crate) fn stored_entries(&self) -> impl Iterator<Item = &Entry> {
        self.raft.store().iter()
    }

    pub(crate) fn commit_recalled(&mut self) {
        self.raft.raft_log.commit_to(self.recalled.0);
    }

    /// The lineage of all that has been handed out.
    pub(crate) fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub(crate) fn offered_lineage(&self) -> Lineage {
        self.offers.seconded(&self.lineage)
    }

    /// Call this before any entry is handed out.
    pub(crate) fn recall_lineage(&mut self, lineage: Lineage) {
        self.lineage = lineage.through(self.base());
    }

    pub(crate) fn offers(&mut self) -> &mut Offers {
        &mut self.offers
    }

    /// Counts the entries through `index` as handed out.
    pub(super) fn pass_through(&mut self, index: LogIndex) {
        for previous in self.raft.raft_log.applied..index.0 {
            self.lineage.extend(self.position(previous), self.position(previous + 1));
        }
        // `raft` has a method for this, which insists on our own disk.
        self.raft.raft_log.applied = index.0;
    }
}

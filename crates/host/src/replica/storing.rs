//! What a replica passes on to its [`Keeper`](crate::stored::Keeper), which rests in a ledger that has
//! no object store.

use kedge_ledger::NodeId;
use kedge_service::Status;
use kedge_shard::Chain;
use kedge_wire::{Deposit, Message, Needless, ToMain, ToShard};

use super::Replica;
use crate::{
    effect::{Effect, Outlet},
    stored::{Horizons, Sight, StoreOutcome},
};

impl Replica {
    /// Sends a shard's message. A candidate may wait for its block to be stored.
    pub(crate) fn send(&mut self, outlet: &mut Outlet, to: NodeId, message: Message) {
        // A member tells itself too, once a block has its verdicts.
        if let Message::Shard(ToShard::Proved(candidate)) = &message
            && to == outlet.node
        {
            outlet.emit(Effect::Withdraw(Needless::Proofs(candidate.header.height())));
        }
        match self.leadership.needs_copies() {
            Some(true) => self.keeper.gate.send(outlet, to, message),
            // A candidate is repeated, so one is dropped until it is known to need no gate.
            None if matches!(message, Message::Main(ToMain::Candidate(_))) => {}
            _ => outlet.send(to, message),
        }
    }

    /// Stores the blocks that are not yet final, if this member leads. Those that are need no proofs.
    pub(crate) fn store_sealed(&mut self, outlet: &mut Outlet, chain: &Chain) {
        let anchored = chain.finality().height;
        if std::mem::replace(&mut self.proved_through, anchored) < anchored {
            outlet.emit(Effect::Withdraw(Needless::ProofsThrough(anchored)));
        }
        if self.is_keeping() {
            let is_leading = self.is_storing();
            self.keeper.gate.set_distances(self.leadership.distances());
            self.keeper.advance_sealed(outlet, chain, is_leading);
        }
    }

    /// `horizons` is told how many blocks are to stay on the disk.
    pub(crate) fn set_horizons(&mut self, horizons: impl FnOnce(u64) -> Horizons) {
        if self.is_keeping() {
            self.keeper.horizons = horizons(self.keeper.local_blocks());
        }
    }

    /// Keeps the new anchors of any blocks that shards have deposited with this main member.
    pub(crate) fn keep_anchors(&mut self, chain: &kedge_anchor::Chain) {
        if self.is_keeping() {
            self.keeper.keep_anchors(chain);
        }
    }

    pub(super) fn handle_deposit(&mut self, outlet: &mut Outlet, from: NodeId, deposit: Deposit) {
        match (self.leadership.needs_copies(), deposit.offered()) {
            (Some(false), Some((part, _))) => outlet.send(from, part.answer(false)),
            (None, Some(_)) => {}
            _ => self.keeper.handle_deposit(outlet, from, deposit),
        }
    }

    pub(super) fn handle_stored(&mut self, outlet: &mut Outlet, outcome: StoreOutcome) {
        let is_leading = self.is_storing();
        self.keeper.handle_outcome(outlet, outcome, is_leading);
    }

    pub(super) fn advance_keeper(&mut self, outlet: &mut Outlet) {
        if !self.is_keeping() {
            return;
        }
        let sight = Sight {
            top: self.archivist.top(),
            is_leading: self.is_storing(),
            is_short_of_disk: self.committee.is_short_of_disk(),
            seating: self.committee.seating(),
            spare_bytes: self.free_bytes.map(|it| it.saturating_sub(self.room.reserve_bytes)),
            checkpoint: self.checkpointing.newest(),
            expired: self.archivist.expired(),
        };
        self.keeper.advance(outlet, &sight);
        self.archivist.handle_gone(self.keeper.gone());
        if self.keeper.wants_checkpoint(outlet.now.moment, &sight) {
            self.checkpointing.hurry();
        }
    }

    pub(super) fn report_keeper(&self, status: &mut Status) {
        if self.is_keeping() {
            self.keeper.report(self.now, status);
        }
    }

    pub(super) fn is_keeping(&self) -> bool {
        self.leadership.needs_copies() == Some(true)
    }

    fn is_storing(&self) -> bool {
        self.committee.leading().is_some() && self.is_serving()
    }
}

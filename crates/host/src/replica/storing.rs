//! What a replica passes on to its [`Keeper`](crate::stored::Keeper), if it has an object store, and
//! else to its [`Storeless`].

use kedge_ledger::NodeId;
use kedge_shard::Chain;
use kedge_wire::{Deposit, Message, ToMain};

use super::{Replica, storeless::Storeless};
use crate::{
    effect::Outlet,
    stored::{Horizons, Sight, StoreOutcome},
};

impl Replica {
    /// Sends a shard's message. A candidate may wait for its block to be stored.
    pub(crate) fn send(&mut self, outlet: &mut Outlet, to: NodeId, message: Message) {
        match (&mut self.keeper, &mut self.storeless) {
            (Some(keeper), _) => keeper.gate.send(outlet, to, message),
            (None, Some(storeless)) => storeless.gate.send(outlet, to, message),
            (None, None) => {
                // A candidate is repeated, so one is dropped until it is known to need no gate.
                let is_candidate = matches!(message, Message::Main(ToMain::Candidate(_)));
                if !is_candidate || self.leadership.accord.has_store() == Some(false) {
                    outlet.send(to, message);
                }
            }
        }
    }

    /// Stores the blocks that are not yet final, if this member leads.
    pub(crate) fn store_sealed(&mut self, outlet: &mut Outlet, chain: &Chain) {
        let is_leading = self.is_storing();
        if let Some(keeper) = &mut self.keeper {
            keeper.advance_sealed(outlet, chain, is_leading);
        } else if let Some(storeless) = &mut self.storeless {
            storeless.advance(outlet, chain, is_leading);
        }
    }

    /// `horizons` is told how many blocks are to stay on the disk.
    pub(crate) fn set_horizons(&mut self, horizons: impl FnOnce(u64) -> Horizons) {
        if let Some(keeper) = &mut self.keeper {
            keeper.horizons = horizons(keeper.local_blocks());
        }
    }

    /// Keeps the new anchors of any blocks that shards have deposited with this main member.
    pub(crate) fn keep_anchors(&mut self, chain: &kedge_anchor::Chain) {
        if let Some(keeper) = &mut self.keeper {
            keeper.keep_anchors(chain);
        }
    }

    pub(super) fn handle_deposit(&mut self, outlet: &mut Outlet, from: NodeId, deposit: Deposit) {
        match (&mut self.keeper, deposit) {
            (Some(keeper), deposit) => keeper.handle_deposit(outlet, from, deposit),
            (None, Deposit::Keep(height, header, _)) => {
                outlet.send(from, Deposit::Refused(height, header));
            }
            (None, Deposit::WantCopies(place)) => {
                outlet.send(from, Deposit::Copies { from: place, next: None, objects: Vec::new() });
            }
            (None, answer) => {
                self.storeless.iter_mut().for_each(|it| it.gate.handle_answer(from, &answer));
            }
        }
    }

    pub(super) fn handle_stored(&mut self, outlet: &mut Outlet, outcome: StoreOutcome) {
        let is_leading = self.is_storing();
        if let Some(keeper) = &mut self.keeper {
            keeper.handle_outcome(outlet, outcome, is_leading);
        } else if let Some(storeless) = &mut self.storeless {
            storeless.gate.handle_packed(outlet, outcome);
        }
    }

    pub(super) fn advance_keeper(&mut self, outlet: &mut Outlet) {
        let is_leading = self.is_storing();
        if let Some(keeper) = &mut self.keeper {
            let sight = Sight {
                top: self.archivist.top(),
                is_leading,
                is_short_of_disk: self.committee.is_short_of_disk(),
                spare_bytes: self.free_bytes.map(|it| it.saturating_sub(self.room.reserve_bytes)),
                checkpoint: self.checkpointing.newest(),
                expired: self.archivist.expired(),
            };
            keeper.advance(outlet, &sight);
            self.archivist.handle_gone(keeper.gone());
            if keeper.wants_checkpoint(outlet.now.moment, &sight) {
                self.checkpointing.hurry();
            }
        } else if self.leadership.accord.has_store() == Some(true) {
            self.storeless.get_or_insert_with(|| Storeless::new(self.kind.clone(), self.seat));
        } else {
            self.storeless = None;
        }
    }

    fn is_storing(&self) -> bool {
        self.committee.leading().is_some() && self.is_serving()
    }
}

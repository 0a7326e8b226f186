//! When a checkpoint can be made: only of a state that an anchored header vouches for.

use std::sync::Arc;

use kedge_committee::Position;
use kedge_ledger::{Anchor, Snapshot, Staging};

use super::Chain;
use crate::{Action, Checkpoint, context::Context};

#[derive(Debug)]
pub(super) enum CheckpointStage {
    NotWanted,
    AtNextSeal,
    AwaitingAnchor(Position, (Snapshot, Staging)),
}

impl Chain {
    /// Makes a checkpoint at once if all is anchored, or else of the next seal once that is.
    pub(crate) fn want_checkpoint(&mut self, context: &mut Context) {
        if !matches!(self.checkpoint, CheckpointStage::NotWanted) {
            return;
        }
        let is_settled = self.is_idle() && self.is_staging_anchored();
        match self.anchored.as_ref().filter(|_| is_settled) {
            Some((anchor, _)) => {
                self.emit(context, self.applied, self.at_seal(), anchor.clone());
            }
            None => self.checkpoint = CheckpointStage::AtNextSeal,
        }
    }

    /// Whether no checkpoint can be made until there is another block, and none is on its way.
    pub(crate) fn needs_block(&self) -> bool {
        self.is_idle() && !self.is_staging_anchored()
    }

    /// The next seal may be long in coming, and the state may have settled meanwhile.
    pub(super) fn checkpoint_if_settled(&mut self, context: &mut Context) {
        if matches!(self.checkpoint, CheckpointStage::AtNextSeal) {
            self.checkpoint = CheckpointStage::NotWanted;
            self.want_checkpoint(context);
        }
    }

    pub(super) fn checkpoint_at_seal(&mut self, position: Position) {
        if matches!(self.checkpoint, CheckpointStage::AtNextSeal) {
            self.checkpoint = CheckpointStage::AwaitingAnchor(position, self.at_seal());
        }
    }

    pub(super) fn checkpoint_at_anchor(&mut self, context: &mut Context, anchor: Arc<Anchor>) {
        if let CheckpointStage::AwaitingAnchor(position, state) = &self.checkpoint
            && state.0.books().height == anchor.header.height()
        {
            self.emit(context, *position, state.clone(), anchor);
            self.checkpoint = CheckpointStage::NotWanted;
        }
    }

    fn is_idle(&self) -> bool {
        self.open_size().operations == 0 && self.finality().height == self.closed()
    }

    fn is_staging_anchored(&self) -> bool {
        let staging = self.executor.staging();
        let is_named = |(anchor, _): &(Arc<Anchor>, _)| anchor.header.staged == staging.hash();
        self.anchored.as_ref().map_or(staging.is_empty(), is_named)
    }

    /// What a checkpoint keeps of the state, when the open block is empty.
    fn at_seal(&self) -> (Snapshot, Staging) {
        (self.executor.closed().clone(), self.executor.staging().clone())
    }

    fn emit(
        &self,
        context: &mut Context,
        position: Position,
        (snapshot, staging): (Snapshot, Staging),
        anchor: Arc<Anchor>,
    ) {
        let (outbox, departed) = (self.outbox.clone(), self.departed.of(&self.outbox));
        let checkpoint = Checkpoint { position, anchor, outbox, departed, staging, snapshot };
        context.act(Action::Checkpoint(Box::new(checkpoint)));
    }
}

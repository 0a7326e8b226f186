//! A shard's member that cannot start, since its file of starting accounts is missing or damaged.
//!
//! It has its colleagues write a checkpoint with every account, and fetches that. Its log stays as it
//! is, and the next start begins from the checkpoint.

use std::sync::Arc;

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{Height, NodeId, Seat};
use kedge_service::{Readiness, Refusal, Request, RequestId, Status};
use kedge_shard::CheckpointError;
use kedge_store::{Checkpoints, Disk, StoreError};
use kedge_wire::{CatchUp, Message};

use super::TICK;
use crate::{
    Halt, Identity, OpenError, Settings, StateSource,
    checkpoint::{CheckpointOutcome, Fetch, Loader, Received},
    effect::Outlet,
    host::Role,
    job::{DiskOutcome, Outcome},
    kind::Kind,
};

pub(crate) struct Originless {
    fetch: Fetch,
    seat: Seat,
    /// Where its own newest checkpoint is. A start would not look at an older one.
    at_least: LogIndex,
    ask_at: Moment,
    alarm: String,
}

impl Originless {
    /// Gives `error` back, unless it is about the starting accounts.
    pub(crate) fn after(
        error: OpenError,
        Identity { genesis, node, .. }: Identity,
        settings: &Settings,
        (disk, source): (Arc<dyn Disk>, StateSource),
    ) -> Result<Self, OpenError> {
        let (NodeId::Shard(shard, seat), true) = (node, is_about_origin(&error)) else {
            return Err(error);
        };
        let alarm = format!("{error}; it is fetching every account from a colleague");
        tracing::error!("{alarm}");
        let checkpoints = Arc::new(Checkpoints::open(disk, &settings.store)?);
        let at_least = checkpoints.list().first().map(|it| it.index).unwrap_or_default();
        let loader = Loader { kind: Kind { genesis, shard: Some(shard) }, source: Some(source) };
        let fetch = Fetch::new(loader, checkpoints, settings.disk.layer_accounts());
        Ok(Self { fetch, seat, at_least, ask_at: Moment::default(), alarm })
    }
}

impl Role for Originless {
    fn handle_message(&mut self, outlet: &mut Outlet, from: NodeId, message: Message) {
        if let Some(seat) = outlet.node.seat_of(from)
            && let Message::CatchUp(CatchUp::Chunk { position, size_bytes, index, bytes, last }) =
                message
        {
            let chunk = Received { position, size_bytes, index, bytes, last };
            self.fetch.handle_chunk(outlet, None, seat, chunk);
        }
    }

    fn handle_link_down(&mut self, _: &mut Outlet, _: NodeId) {}

    fn handle_request(&mut self, outlet: &mut Outlet, id: RequestId, _: Request) {
        outlet.refuse(id, Refusal::CatchingUp);
    }

    fn handle_outcome(&mut self, outlet: &mut Outlet, outcome: Outcome) {
        match outcome {
            Outcome::Disk(DiskOutcome::Checkpoint(CheckpointOutcome::Installed(result))) => {
                if let Some((loaded, _)) = outlet.unless_full(result).flatten() {
                    // This has the host opened again.
                    outlet.halt(Halt::Diverged { height: Height(loaded.slot()) });
                }
                self.fetch.finish(false);
            }
            Outcome::Disk(DiskOutcome::Checkpoint(CheckpointOutcome::Parsed)) => {
                self.fetch.handle_parsed();
            }
            _ => unreachable!("a fetch hands out no such job"),
        }
    }

    fn advance(&mut self, outlet: &mut Outlet) -> bool {
        self.fetch.advance(outlet);
        if outlet.now.moment >= self.ask_at {
            self.ask_at = outlet.now.moment + TICK;
            self.seat.others().for_each(|seat| outlet.tell(seat, CatchUp::WantWhole));
            self.fetch.need(outlet, self.seat.next(), self.at_least);
        }
        false
    }

    fn deadline(&self) -> Moment {
        self.ask_at
    }

    fn is_safe_to_stop(&self) -> bool {
        true
    }

    fn report(&self, status: &mut Status) -> Option<&(Moment, String)> {
        status.readiness = Readiness::CatchingUp;
        status.waiting_for = Some("a checkpoint with every account".into());
        status.alarms.push(self.alarm.clone());
        None
    }
}

fn is_about_origin(error: &OpenError) -> bool {
    match error {
        OpenError::Origin(_) | OpenError::WrongOrigin => true,
        OpenError::Store(StoreError::Contents { source, .. }) => matches!(
            source.get_ref().and_then(|it| it.downcast_ref()),
            Some(CheckpointError::Origin(_) | CheckpointError::StateOverOrigin)
        ),
        _ => false,
    }
}

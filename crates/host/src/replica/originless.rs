//! A shard's member that cannot start, since its file of starting accounts is missing or damaged.
//!
//! It copies a colleague's. In case they have all lost theirs, it also has them write a checkpoint
//! with every account, which takes a leader, and fetches that. Either way its log stays as it is.

use std::sync::Arc;

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{Height, Level, NodeId, RosterEvidence, Seat};
use kedge_service::{Readiness, Refusal, Request, RequestId, Status};
use kedge_shard::CheckpointError;
use kedge_store::{Checkpoints, Disk, StoreError};
use kedge_wire::{CatchUp, Message};

use super::TICK;
use crate::{
    Halt, Identity, OpenError, Settings, StateSource,
    checkpoint::{CheckpointOutcome, Copied, Fetch, Loader, OriginFetch, Received},
    effect::Outlet,
    host::Role,
    job::{DiskOutcome, Outcome},
    kind::Kind,
};

pub(crate) struct Originless {
    copy: OriginFetch,
    /// Whether the level is known to be one at which colleagues can read its requests.
    may_ask: bool,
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
        let copy = OriginFetch::new((genesis.clone(), shard), seat, disk.clone(), source.clone());
        let checkpoints = Arc::new(Checkpoints::open(disk, &settings.store)?);
        let at_least = checkpoints.list().first().map(|it| it.index).unwrap_or_default();
        let loader = Loader { kind: Kind { genesis, shard: Some(shard) }, source: Some(source) };
        let fetch = Fetch::new(loader, checkpoints, settings.disk.layer_accounts());
        let (may_ask, ask_at) = Default::default();
        Ok(Self { copy, may_ask, fetch, seat, at_least, ask_at, alarm })
    }
}

impl Role for Originless {
    fn handle_message(&mut self, outlet: &mut Outlet, from: NodeId, message: Message) {
        let Some(seat) = outlet.node.seat_of(from) else { return };
        match message {
            Message::CatchUp(CatchUp::Chunk { position, size_bytes, index, bytes, last }) => {
                let chunk = Received { position, size_bytes, index, bytes, last };
                self.fetch.handle_chunk(outlet, None, seat, chunk);
            }
            Message::CatchUp(CatchUp::Origin { offset, size_bytes, bytes }) => {
                self.copy.handle_piece(outlet, seat, (offset, size_bytes), bytes);
            }
            _ => {}
        }
    }

    fn set_roster(&mut self, evidence: &RosterEvidence) {
        self.may_ask = evidence.roster.level() >= Level::STRICT;
    }

    fn handle_link_down(&mut self, _: &mut Outlet, _: NodeId) {}

    fn handle_request(&mut self, outlet: &mut Outlet, id: RequestId, _: Request) {
        outlet.refuse(id, Refusal::CatchingUp);
    }

    fn handle_outcome(&mut self, outlet: &mut Outlet, outcome: Outcome) {
        match outcome {
            Outcome::Disk(DiskOutcome::Checkpoint(CheckpointOutcome::Installed(result))) => {
                if let Some((loaded, _)) = outlet.unless_full(result).flatten() {
                    self.copy.abandon();
                    // This has the host opened again.
                    outlet.halt(Halt::Diverged { height: Height(loaded.slot()) });
                }
                self.fetch.finish(false);
            }
            Outcome::Disk(DiskOutcome::Checkpoint(CheckpointOutcome::Parsed)) => {
                self.fetch.handle_parsed();
            }
            Outcome::Disk(DiskOutcome::Checkpoint(CheckpointOutcome::Copied(copied))) => {
                self.copy.handle_copied(outlet, &copied);
                if let Copied::All = copied {
                    outlet.halt(Halt::Diverged { height: Height(0) });
                }
            }
            _ => unreachable!("a fetch hands out no such job"),
        }
    }

    fn advance(&mut self, outlet: &mut Outlet) -> bool {
        self.fetch.advance(outlet);
        let now = outlet.now.moment;
        if now < self.ask_at {
            return false;
        }
        self.ask_at = now + TICK;
        if self.may_ask {
            self.copy.advance(outlet);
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
        status.waiting_for =
            Some("a colleague's accounts, which it can ask for from level 4".into());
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

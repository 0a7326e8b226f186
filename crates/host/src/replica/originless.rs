//! A shard's member that cannot start, since its file of starting accounts is missing or damaged.
//!
//! It copies a colleague's. In case they have all lost theirs, it also has them write a checkpoint
//! with every account, which takes a leader, and fetches that. Either way its log stays as it is.
//! Meanwhile it goes on trying its own file, which may come back.

use std::{sync::Arc, time::Duration};

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{Genesis, NodeId, Seat, ShardId};
use kedge_service::{Readiness, Refusal, Request, RequestId, Status};
use kedge_shard::CheckpointError;
use kedge_store::{Checkpoints, Disk, StoreError};
use kedge_wire::{CatchUp, Message};

use super::TICK;
use crate::{
    Halt, Identity, Lane, OpenError, Settings, StateSource,
    checkpoint::{CheckpointOutcome, Copied, Fetch, Loader, OriginFetch, Received},
    effect::Outlet,
    host::Role,
    job::{DiskOutcome, Outcome},
    kind::Kind,
};

/// The least pause between two tries of its own file.
const REREAD_PAUSE: Duration = Duration::from_secs(1);
/// The pause is so many times as long as a try took, so that a large file leaves the lane to the copy.
const REREAD_PAUSE_FACTOR: u32 = 10;

pub(crate) struct Originless {
    own: OwnFile,
    copy: OriginFetch,
    fetch: Fetch,
    seat: Seat,
    /// Where its own newest checkpoint is. A start would not look at an older one.
    at_least: LogIndex,
    ask_at: Moment,
    /// A spare has none, since it never had that file.
    alarm: Option<String>,
}

/// The node's own starting accounts, and when they are tried.
struct OwnFile {
    shard: (Arc<Genesis>, ShardId),
    source: StateSource,
    /// Until it has failed, a checkpoint may be at fault, and another start would end as this one did.
    has_failed: bool,
    began: Moment,
    /// There is none during a try, and none once the file has passed.
    try_at: Option<Moment>,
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
        let alarm = format!(
            "{error}; it is fetching every account from a colleague, unless its accounts.bin is put back"
        );
        let own = OwnFile {
            shard: (genesis.clone(), shard),
            source: source.clone(),
            has_failed: !matches!(checkpoint_error(&error), Some(CheckpointError::StateOverOrigin)),
            began: Moment::default(),
            try_at: Some(Moment::default()),
        };
        let alarm = (!source.was_spare).then_some(alarm).inspect(|it| tracing::error!("{it}"));
        let copy = OriginFetch::new((genesis.clone(), shard), seat, disk.clone(), source.clone());
        let checkpoints = Arc::new(Checkpoints::open(disk, &settings.store)?);
        let at_least = checkpoints.list().first().map(|it| it.index).unwrap_or_default();
        let loader = Loader { kind: Kind { genesis, shard: Some(shard) }, source: Some(source) };
        let fetch = Fetch::new(loader, checkpoints, settings.disk.layer_accounts());
        Ok(Self { own, copy, fetch, seat, at_least, ask_at: Moment::default(), alarm })
    }
}

impl OwnFile {
    fn advance(&mut self, outlet: &mut Outlet) {
        let now = outlet.now.moment;
        if self.try_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        self.began = now;
        let ((genesis, shard), source) = (self.shard.clone(), self.source.clone());
        outlet.run(Lane::Checkpoint, move |_| {
            CheckpointOutcome::Reread(source.check(&genesis, shard).is_ok()).into()
        });
    }

    /// Takes what came of a try, and tells whether the member should start again.
    fn is_back(&mut self, now: Moment, is_sound: bool) -> bool {
        if !is_sound {
            let pause = now.since(self.began).saturating_mul(REREAD_PAUSE_FACTOR);
            (self.has_failed, self.try_at) = (true, Some(now + pause.max(REREAD_PAUSE)));
        }
        is_sound && self.has_failed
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

    fn handle_link_down(&mut self, _: &mut Outlet, _: NodeId) {}

    fn handle_request(&mut self, outlet: &mut Outlet, id: RequestId, _: Request) {
        outlet.refuse(id, Refusal::CatchingUp);
    }

    fn handle_outcome(&mut self, outlet: &mut Outlet, outcome: Outcome) {
        match outcome {
            Outcome::Disk(DiskOutcome::Checkpoint(CheckpointOutcome::Installed(result))) => {
                if outlet.unless_full(result).flatten().is_some() {
                    self.copy.abandon();
                    outlet.halt(Halt::HasAccounts);
                }
                self.fetch.finish(false);
            }
            Outcome::Disk(DiskOutcome::Checkpoint(CheckpointOutcome::Parsed)) => {
                self.fetch.handle_parsed();
            }
            Outcome::Disk(DiskOutcome::Checkpoint(CheckpointOutcome::Copied(copied))) => {
                self.copy.handle_copied(outlet, &copied);
                if let Copied::All = copied {
                    outlet.halt(Halt::HasAccounts);
                }
            }
            Outcome::Disk(DiskOutcome::Checkpoint(CheckpointOutcome::Reread(is_sound))) => {
                if self.own.is_back(outlet.now.moment, is_sound) {
                    self.copy.abandon();
                    outlet.halt(Halt::HasAccounts);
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
        self.own.advance(outlet);
        self.copy.advance(outlet);
        self.seat.others().for_each(|seat| outlet.tell(seat, CatchUp::WantWhole));
        self.fetch.need(outlet, self.seat.next(), self.at_least);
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
        status.waiting_for = Some("a colleague's accounts".into());
        status.alarms.extend(self.alarm.clone());
        None
    }
}

fn is_about_origin(error: &OpenError) -> bool {
    matches!(error, OpenError::Origin(_) | OpenError::WrongOrigin)
        || matches!(
            checkpoint_error(error),
            Some(CheckpointError::Origin(_) | CheckpointError::StateOverOrigin)
        )
}

fn checkpoint_error(error: &OpenError) -> Option<&CheckpointError> {
    let OpenError::Store(StoreError::Contents { source, .. }) = error else { return None };
    source.get_ref()?.downcast_ref()
}

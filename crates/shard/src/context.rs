//! What all of a member's small machines share.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use kedge_committee::Moment;
use kedge_ledger::{
    EditionEvidence, Enrolment, Genesis, Level, MainBlock, NodeId, Roster, RosterEvidence, Rules,
    Seat, SecretKey, ShardId,
};
use kedge_service::{Counters, Failure, Reply, RequestId};
use kedge_wire::{Detour, Errand, Message, Moving, ToMain, ToShard};

use crate::{Action, Chain, Distances, Settings, machine::Machine};

/// Who this member is, what time it is, and the way out.
pub(crate) struct Context {
    pub(crate) genesis: Arc<Genesis>,
    /// As far as this node has heard. Members differ in it, so execution must never read it.
    pub(crate) roster: Arc<Roster>,
    /// For the proofs of a shard whose keys are not those in the genesis.
    pub(crate) enrolment: Option<Enrolment>,
    /// Of that roster, for a leader to log.
    pub(crate) edition: Option<EditionEvidence>,
    /// Shows any of its amendments.
    pub(crate) roster_evidence: Option<RosterEvidence>,
    pub(crate) shard: ShardId,
    pub(crate) seat: Seat,
    pub(crate) key: SecretKey,
    pub(crate) settings: Settings,
    pub(crate) now: Moment,
    /// The first time that it was told.
    pub(crate) started_at: Option<Moment>,
    pub(crate) stopping: bool,
    /// Whether it is relieved of proving, by the operator or because it cannot reach the verifiers.
    pub(crate) is_spared: bool,
    pub(crate) machine: Machine,
    pub(crate) distances: Arc<Distances>,
    /// Whether the lead is about to be transferred.
    pub(crate) is_yielding: bool,
    /// The shards whose leaders do not answer this one. It is empty in a follower.
    pub(crate) bypasses: BTreeMap<ShardId, Bypass>,
    /// When each shard last sent word by way of this member that it is short of disk.
    pub(crate) warned_at: BTreeMap<ShardId, Moment>,
    pub(crate) counters: Counters,
    pub(crate) actions: VecDeque<Action>,
}

/// The way round a lost link to another shard's leader.
#[derive(Clone, Copy)]
pub(crate) struct Bypass {
    pub(crate) leader: Seat,
    /// The follower that answered last in its place.
    pub(crate) follower: Seat,
}

impl Context {
    pub(crate) fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    /// The ledger's level, as far as this member knows. Its books can show more than its roster does.
    pub(crate) fn level(&self, chain: &Chain) -> Level {
        let shown = if self.rules(chain).are_strict() { Level::STRICT } else { Level::BASE };
        self.roster.level().max(shown)
    }

    /// The rules by which `chain` would execute one more input.
    pub(crate) fn rules(&self, chain: &Chain) -> Rules {
        Rules::of(&self.genesis, chain.books())
    }

    /// Whether its roster is that of `main`, or a later one.
    pub(crate) fn knows_roster_of(&self, main: &MainBlock) -> bool {
        match &self.roster_evidence {
            Some(it) => {
                it.main.block.height >= main.height || it.main.block.registry == main.registry
            }
            None => self.roster.tree().root() == main.registry,
        }
    }

    pub(crate) fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        self.act(Action::Send(to, message.into()));
    }

    pub(crate) fn tell(&mut self, seat: Seat, message: ToShard) {
        self.send(NodeId::Shard(self.shard, seat), message);
    }

    /// Tells the whole committee, this member included.
    pub(crate) fn tell_all(&mut self, message: &ToShard) {
        Seat::ALL.into_iter().for_each(|seat| self.tell(seat, message.clone()));
    }

    pub(crate) fn tell_member(&mut self, (shard, seat): (ShardId, Seat), message: Moving) {
        self.send_round((shard, seat), || Errand::Moving(message.clone()));
        self.send(NodeId::Shard(shard, seat), ToShard::Moving(message));
    }

    /// Sends a copy by way of a follower, if that member is a leader that does not answer.
    pub(crate) fn send_round(
        &mut self,
        (shard, to): (ShardId, Seat),
        errand: impl FnOnce() -> Errand,
    ) {
        if let Some(Bypass { follower, .. }) = self.bypass((shard, to)) {
            let detour = Detour { from: (self.shard, self.seat), to, errand: errand() };
            self.send(NodeId::Shard(shard, follower), ToShard::Detour(detour));
        }
    }

    pub(crate) fn bypass(&self, (shard, seat): (ShardId, Seat)) -> Option<Bypass> {
        self.bypasses.get(&shard).copied().filter(|it| it.leader == seat)
    }

    /// Tells every member of another shard, so that it does not matter which of them leads.
    pub(crate) fn tell_shard(&mut self, shard: ShardId, message: &Moving) {
        Seat::ALL.into_iter().for_each(|seat| self.tell_member((shard, seat), message.clone()));
    }

    /// Tells every main member, so that it does not matter which of them leads, now or next.
    pub(crate) fn tell_main(&mut self, message: &ToMain) {
        Seat::ALL.into_iter().for_each(|seat| self.send(NodeId::Main(seat), message.clone()));
    }

    pub(crate) fn reply(&mut self, id: RequestId, reply: Reply) {
        self.act(Action::Answer(id, Ok(reply)));
    }

    pub(crate) fn fail(&mut self, id: RequestId, failure: impl Into<Failure>) {
        self.act(Action::Answer(id, Err(failure.into())));
    }
}

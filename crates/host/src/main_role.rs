//! Joins a main member to its replica.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kedge_anchor::{Action, Chain, Member};
use kedge_committee::{BootId, LogIndex, Moment};
use kedge_ledger::{
    Anchor, Certified, Edition, Generation, Genesis, Height, MainHeight, NodeId, RosterEvidence,
    SEATS, Seat, ShardId,
};
use kedge_service::{Refusal, Reply, Request, RequestId, Status};
use kedge_wire::{Message, ToMain, ToShard, Traffic};

use crate::{
    Identity, Lane, Now, OpenError, Settings, Storage, Vitals,
    checkpoint::Loader,
    effect::Outlet,
    history::{Queries, Search},
    host::Role,
    job::Outcome,
    kind::{Checkpoint, Kind, Loaded, Record, slot_of},
    leadership::Progress,
    replica::{Applied, Landmark, Notice, Presence, Reads, Rebuild, Replica},
    stored::Horizons,
};

/// How long a leader tries to gather signatures that are overdue, before it makes way for a member that has them.
const GATHERING_TIME: Duration = Duration::from_secs(5);

/// A question that must see every main block.
enum Read {
    Cut(Option<MainHeight>),
    Anchors(ShardId),
    Roster,
}

pub(crate) struct MainRole {
    replica: Replica,
    member: Member,
    reads: Reads<Read>,
    queries: Queries,
    /// The main block whose overdue signatures it is gathering as the leader, and since when.
    gathering: Option<(MainHeight, Moment)>,
    /// The members for which a main block is being read. Each has one read at a time.
    recalling: BTreeSet<NodeId>,
    /// The members whose main block is being compared with the archive's, on the same terms.
    comparing: BTreeSet<NodeId>,
    genesis: Arc<Genesis>,
}

impl MainRole {
    pub(crate) fn open(
        Identity { genesis, node, generation, key }: Identity,
        settings: &Settings,
        storage: Storage,
        boot: BootId,
        now: Now,
    ) -> Result<Self, OpenError> {
        let NodeId::Main(seat) = node else { return Err(OpenError::Identity(node)) };
        let kind = Kind { genesis: genesis.clone(), shard: None };
        let (replica, loaded) = Replica::open(
            Loader { kind, source: None },
            (seat, key.clone()),
            generation,
            settings,
            storage,
            boot,
            now,
        )?;
        let chain = match loaded {
            Some(Loaded::Main(chain)) => *chain,
            _ => Chain::origin(&genesis),
        };
        Ok(Self {
            queries: Queries::new(replica.history()),
            replica,
            member: Member::new(genesis.clone(), seat, key, chain),
            reads: Reads::default(),
            gathering: None,
            recalling: BTreeSet::new(),
            comparing: BTreeSet::new(),
            genesis,
        })
    }

    fn handle_notice(&mut self, outlet: &mut Outlet, notice: Notice) {
        match notice {
            Notice::Committed(entry) => self.member.handle_committed(&entry),
            Notice::Read(id, index) => self.reads.confirm(outlet, id, index),
            Notice::Archived(slot) => {
                let height = slot.checked_sub(1).expect("slots count from 1");
                self.member.handle_archived(MainHeight(height));
            }
            Notice::WantCheckpoint(_) => {
                if let Some(checkpoint) = self.member.checkpoint() {
                    self.replica.checkpoint(Checkpoint::Main(Box::new(checkpoint)));
                }
            }
            Notice::Upkeep => self.apply_retention(),
            Notice::Fetching => {}
            Notice::Install(Loaded::Main(chain)) => self.member.install(*chain),
            Notice::Install(Loaded::Shard(_)) => unreachable!("the main shard loads its own kind"),
        }
    }

    /// Each shard's blocks can cause as many main blocks, so the retention counts once for each shard.
    /// The main shard's history then reaches as far back as a busy shard's.
    fn apply_retention(&mut self) {
        let shards = self.replica.roster().shards().count() as u64;
        let chain = self.member.chain();
        let newest = chain.certified().map_or(0, slot_of);
        self.replica.set_horizons(|kept| Horizons {
            blocks: newest.saturating_sub(kept.saturating_mul(shards)),
            ..Horizons::default()
        });
        if let Some(logged) = chain.roster_from(Default::default())
            && let Some(kept) = self.replica.retention(&logged.main.block)
            && let Some(newest) = chain.certified()
        {
            self.replica.release(newest.0.saturating_sub(kept.saturating_mul(shards)));
        }
    }

    /// Signatures are in the log only once, so a member whose copy was false would stand still for ever.
    /// But unless three others have them, it would get no checkpoint, and its committee needs it.
    fn rebuild_if_overdue(&mut self, outlet: &mut Outlet) {
        if let Some(height) = self.member.overdue()
            && self.replica.can_others_checkpoint(outlet, height.next().0)
        {
            self.perform(outlet, Action::Diverged(height));
        }
    }

    /// Only a leader that lacks signatures gathers them again, and only members that lack them sign again.
    /// If those are too few, it can certify nothing. A successor that has certified the block can.
    fn progress(&mut self, now: Moment) -> Progress {
        let overdue = self.member.overdue().filter(|_| self.member.is_leading());
        self.gathering.take_if(|it| Some(it.0) != overdue);
        self.gathering = self.gathering.or(overdue.map(|height| (height, now)));
        let stuck = self.gathering.filter(|(_, since)| now.since(*since) >= GATHERING_TIME);
        Progress {
            executed: self.member.chain().certified().map_or(0, slot_of),
            outrun_at: stuck.map(|(height, _)| slot_of(height)),
            // No client waits for a main leader's entries.
            is_drained: true,
        }
    }

    /// A shard that was silent at the start may answer after old disks have gone on past the height
    /// of its main block. Only the archive can then tell that they made another.
    fn compare(&mut self, outlet: &mut Outlet, from: NodeId, shown: &Certified) {
        let is_past = Some(shown.block.height) < self.member.chain().certified();
        if !is_past || !matches!(from, NodeId::Shard(..)) || !self.comparing.insert(from) {
            return;
        }
        let (history, genesis, shown) =
            (self.replica.history(), self.genesis.clone(), shown.clone());
        outlet.run(Lane::Query, move |_| {
            let height = shown.block.height;
            let differs = history.round(height).is_some_and(|own| {
                own.main.block != shown.block && own.main.check(&genesis).is_ok()
            });
            Outcome::Compared(from, (differs && shown.check(&genesis).is_ok()).then_some(height))
        });
    }

    fn has_checked(&self, shard: ShardId) -> bool {
        let is_comparing = |seat| self.comparing.contains(&NodeId::Shard(shard, seat));
        self.replica.has_answer_of(shard) && !Seat::ALL.into_iter().any(is_comparing)
    }

    fn answer_roster(&self, outlet: &mut Outlet, id: RequestId) {
        let reply = self.roster_from(Edition(0)).map(|it| Reply::Roster(it.into()));
        outlet.answer(id, reply.ok_or(Refusal::NotYet));
    }

    fn perform(&mut self, outlet: &mut Outlet, action: Action) {
        match action {
            // A later main block would take the place of the one that could show these disks to be old.
            Action::Send(
                to @ NodeId::Shard(shard, _),
                Message::Shard(ToShard::WantMainBlock(height, _)),
            ) if !self.has_checked(shard) => {
                outlet.send(to, ToShard::WantMainBlock(height, None));
            }
            Action::Send(to, message) => outlet.send(to, message),
            Action::Answer(id, answer) => outlet.answer(id, answer),
            Action::Doubt(node) => self.replica.doubt(node),
            Action::Archive(round) => self.replica.archive(Record::Main(round)),
            Action::Diverged(MainHeight(height)) => {
                let at_least = self.member.chain().first_uncertified_index();
                outlet.successor =
                    Some(Box::new(Rebuild::new(&self.replica, Height(height), at_least)));
            }
            Action::Recall(id, height) => self.queries.push(outlet, id, Search::Cut(height)),
        }
    }
}

impl Role for MainRole {
    fn handle_message(&mut self, outlet: &mut Outlet, from: NodeId, message: Message) {
        self.member.set_time(outlet.now.moment);
        if let Message::NewestAnchor(answer) = &message
            && let Some(shown) = answer.main_block()
        {
            self.compare(outlet, from, shown);
        }
        match message {
            Message::Main(ToMain::WantCertificate(height)) => {
                if matches!(from, NodeId::Shard(..))
                    && Some(height) <= self.member.chain().certified()
                    && self.recalling.insert(from)
                {
                    let history = self.replica.history();
                    outlet.run(Lane::Query, move |_| {
                        Outcome::Recalled(from, history.round(height).map(|it| it.main.into()))
                    });
                }
            }
            Message::Main(message) => self.member.handle_message(from, message),
            message => self.replica.handle_message(outlet, self.member.chain(), from, message),
        }
    }

    fn handle_arriving(&mut self, outlet: &Outlet, from: NodeId, traffic: Traffic) {
        self.replica.handle_arriving(outlet, from, traffic);
    }

    fn handle_link_down(&mut self, outlet: &mut Outlet, node: NodeId) {
        self.replica.handle_link_down(outlet, node);
    }

    fn handle_request(&mut self, outlet: &mut Outlet, id: RequestId, request: Request) {
        // Both bear the committee's signatures, so even old disks can give nothing false.
        match request {
            Request::AnchorsSoFar(shard) => {
                return outlet.reply(id, Reply::Cut(self.member.chain().last_anchors(shard)));
            }
            Request::RosterSoFar => return self.answer_roster(outlet, id),
            _ if !self.replica.admits(&request) => {
                return outlet.refuse(id, self.replica.refusal());
            }
            _ => {}
        }
        let committee = self.replica.committee_mut();
        match request {
            Request::Cut(height) => self.reads.start(outlet, committee, id, Read::Cut(height)),
            Request::Anchors(shard) => {
                self.reads.start(outlet, committee, id, Read::Anchors(shard))
            }
            Request::Roster => self.reads.start(outlet, committee, id, Read::Roster),
            Request::Amend(signed) => {
                self.member.set_time(outlet.now.moment);
                self.member.amend(committee, id, *signed);
            }
            request => self.replica.handle_request(outlet, id, &request),
        }
    }

    fn handle_outcome(&mut self, outlet: &mut Outlet, outcome: Outcome) {
        match outcome {
            Outcome::Disk(outcome) => self.replica.handle_outcome(outlet, outcome),
            Outcome::Queried(id, stepped) => self.queries.handle_stepped(outlet, id, stepped),
            Outcome::Recalled(asker, main) => {
                self.recalling.remove(&asker);
                main.into_iter().for_each(|main| outlet.send(asker, ToShard::Certificate(main)));
            }
            Outcome::Compared(from, rival) => {
                self.comparing.remove(&from);
                rival.into_iter().for_each(|height| self.replica.handle_rival(outlet, height));
            }
            _ => unreachable!("a main member hands out no such job"),
        }
    }

    fn handle_vitals(&mut self, now: Moment, vitals: Vitals) {
        self.replica.handle_vitals(now, vitals);
    }

    fn advance(&mut self, outlet: &mut Outlet) -> bool {
        self.member.set_time(outlet.now.moment);
        while let Some(notice) = self.replica.poll(outlet) {
            self.handle_notice(outlet, notice);
            self.replica.keep_anchors(self.member.chain());
        }
        while let Some((id, read)) =
            self.reads.next_due(outlet, self.member.chain().applied().index)
        {
            match read {
                Read::Cut(height) => self.member.read_cut(id, height),
                Read::Anchors(_) | Read::Roster if self.member.chain().skipped().is_some() => {
                    outlet.refuse(id, Refusal::CatchingUp);
                }
                Read::Anchors(shard) => {
                    outlet.answer(
                        id,
                        Ok::<_, Refusal>(Reply::Cut(self.member.chain().last_anchors(shard))),
                    );
                }
                Read::Roster => self.answer_roster(outlet, id),
            }
        }
        self.member.set_may_lead(self.replica.is_serving());
        self.member.advance(self.replica.committee_mut());
        while let Some(action) = self.member.poll() {
            self.perform(outlet, action);
            if outlet.successor.is_some() {
                return true;
            }
        }
        self.rebuild_if_overdue(outlet);
        if outlet.successor.is_some() {
            return true;
        }
        self.queries.advance(outlet, || None);
        self.replica.keep_anchors(self.member.chain());
        let progress = self.progress(outlet.now.moment);
        self.replica.advance(outlet, self.member.chain(), progress)
    }

    fn is_serving(&self) -> bool {
        self.replica.is_serving()
    }

    fn is_leading(&self) -> bool {
        self.member.is_leading()
    }

    fn is_safe_to_stop(&self) -> bool {
        self.replica.committee().is_safe_to_stop()
    }

    fn committed_generations(&self) -> [Generation; SEATS] {
        self.replica.committee().committed_generations()
    }

    fn set_roster(&mut self, evidence: &RosterEvidence) {
        self.replica.set_roster(evidence);
    }

    fn roster_from(&self, edition: Edition) -> Option<RosterEvidence> {
        self.member.chain().roster_from(edition)
    }

    fn deadline(&self) -> Moment {
        self.member.deadline().min(self.replica.deadline())
    }

    /// Proofs that it is verifying need no care: their provers ask another verifier at once.
    fn wind_down(&mut self, _now: Moment) -> bool {
        self.replica.wind_down();
        self.replica.leadership().is_yielding() || self.replica.committee().must_delay_stop()
    }

    fn report(&self, status: &mut Status) -> Option<&(Moment, String)> {
        self.replica.report(status);
        status.leading = self.member.is_leading();
        for member in &self.comparing {
            if let NodeId::Shard(shard, _) = member
                && !status.unheard_shards.contains(shard)
            {
                status.unheard_shards.push(*shard);
            }
        }
        status.main_height = self.member.chain().certified().unwrap_or_default();
        status.alarms.extend(self.member.overdue().map(|height| {
            format!(
                "its log has skipped the signatures of main block {height}, so a leader has lied. If three \
                 members say this, give one of them the lead with `kedge lead`; if fewer, give it to another"
            )
        }));
        status.alarms.extend(crate::roster_room::alarms(&status.gauges));
        status.counters.merge(self.member.counters());
        self.member.gauge(&mut status.gauges);
        self.reads.gauge(&mut status.gauges);
        self.queries.report(status);
        self.member.last_alarm()
    }
}

impl Applied for Chain {
    fn index(&self) -> LogIndex {
        self.applied().index
    }

    fn presence(&self, landmark: &Landmark) -> Presence {
        let is_present = match landmark {
            Landmark::Anchor(anchor) => self.has_reached(anchor),
            Landmark::Main(block) => self.has_made(block),
            Landmark::Edition(edition, block) => *edition <= self.edition() && self.has_made(block),
            Landmark::Rival(_) => false,
        };
        if is_present { Presence::Present } else { Presence::Absent }
    }

    fn newest_anchor(&self, asker: NodeId) -> Option<Anchor> {
        let NodeId::Shard(shard, _) = asker else { return None };
        self.last_anchor(shard).cloned()
    }
}

//! One member of the main shard.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kedge_committee::{self as committee, Committee, Moment, Seating};
use kedge_ledger::{
    Amendment, Anchor, CandidateError, Format, Genesis, MainHeight, NodeId, Seat, SecretKey, Signed,
};
use kedge_service::{Counter, Counters, Failure, Gauges, Refusal, Reply, RequestId};
use kedge_wire::{Message, ToMain, ToShard};

use crate::{
    ArchivedRound, Chain, Checkpoint, Entry,
    chain::Diverged,
    cuts::Cuts,
    leader::{Leader, MAX_UNCERTIFIED},
    petitions::Petitions,
    pool::Pool,
    spreading::Spreading,
    tips::Supply,
};

/// How often signatures are sent again while their main blocks are not certified.
const RESEND: Duration = Duration::from_millis(100);
/// How long a member waits for signatures that its log has skipped. The next leader may gather them again.
const SKIPPED_PATIENCE: Duration = Duration::from_secs(10);
/// With nothing in hand, there is nothing to wake for.
const IDLE: Duration = Duration::from_secs(1);

/// Something to be done for a [`Member`].
#[derive(Debug)]
pub enum Action {
    /// Send a message, which may be to this very member.
    Send(NodeId, Message),
    /// This node is not getting through. Find out whether the leader hears its committee.
    Doubt(NodeId),
    /// Answer a client.
    Answer(RequestId, Result<Reply, Failure>),
    /// Answer a client with the cut at this height, from the archive.
    Recall(RequestId, MainHeight),
    /// Put this in the archive. Rounds come in order, and stay in memory until released.
    Archive(Box<ArchivedRound>),
    /// This member's main block at that height is not its committee's. It must stop, and rebuild.
    Diverged(MainHeight),
}

/// One member of the main shard. It is driven like a shard's member.
pub struct Member {
    genesis: Arc<Genesis>,
    seat: Seat,
    key: SecretKey,
    now: Moment,
    chain: Chain,
    pool: Pool,
    leader: Option<Leader>,
    may_lead: bool,
    signing: Signing,
    /// The main block whose signatures the log has skipped, and since when the member has waited.
    skipped: Option<(MainHeight, Moment)>,
    cuts: Cuts,
    spreading: Spreading,
    petitions: Petitions,
    last_alarm: Option<(Moment, String)>,
    counters: Counters,
    actions: VecDeque<Action>,
}

/// Which signatures have gone to whom.
#[derive(Default)]
struct Signing {
    to: Option<Seat>,
    next: MainHeight,
    again_at: Moment,
}

impl Member {
    /// A member that starts from `chain`.
    pub fn new(genesis: Arc<Genesis>, seat: Seat, key: SecretKey, chain: Chain) -> Self {
        let mut pool = Pool::default();
        pool.prune(&genesis, chain.newest());
        Self {
            genesis,
            seat,
            key,
            now: Moment::default(),
            chain,
            pool,
            leader: None,
            may_lead: true,
            signing: Signing::default(),
            skipped: None,
            cuts: Cuts::default(),
            spreading: Spreading::default(),
            petitions: Petitions::default(),
            last_alarm: None,
            counters: Counters::default(),
            actions: VecDeque::new(),
        }
    }

    /// Sets the time for all that is handled next.
    pub fn set_time(&mut self, now: Moment) {
        self.now = now;
    }

    /// Applies the next committed entry. One that does not decode changes no main block.
    pub fn handle_committed(&mut self, entry: &committee::Entry) {
        self.chain.applied = entry.position;
        let seating = Seating::in_payload(&entry.payload);
        self.chain.seating = seating.unwrap_or(self.chain.seating);
        match Entry::decode(&entry.payload) {
            Ok(Entry::Anchor(candidates)) => {
                self.chain.anchor(&self.genesis, &self.pool, candidates);
                self.pool.prune(&self.genesis, self.chain.newest());
            }
            Ok(Entry::Certify(main)) => match self.chain.certify(&self.genesis, main) {
                Ok(None) => {}
                Ok(Some(round)) => {
                    self.counters.count(Counter::MainBlocks);
                    self.counters.add(Counter::HeadersAnchored, round.anchored.len() as u64);
                    self.actions.push_back(Action::Archive(round.into()));
                }
                Err(Diverged(height)) => self.actions.push_back(Action::Diverged(height)),
            },
            Ok(Entry::Amend(signed)) => {
                self.chain.amend(&self.genesis, signed);
                self.pool.prune(&self.genesis, self.chain.newest());
            }
            Err(_) if entry.payload.is_empty() || seating.is_some() => {}
            Err(_) => self.chain.doubt(),
        }
    }

    /// The archive has the main blocks up to `height`.
    pub fn handle_archived(&mut self, height: MainHeight) {
        self.chain.release(height);
    }

    /// Takes a message from another node, or from this one.
    pub fn handle_message(&mut self, from: NodeId, message: ToMain) {
        match (from, message) {
            (NodeId::Shard(shard, _), ToMain::Candidate(it)) if it.header.shard() == shard => {
                // A shard sends a candidate again only when it has waited in vain for the anchor.
                // The copy in the pool may be another member's, with other signatures.
                if self.leader.is_none() && self.pool.has(&it.header) {
                    self.actions.push_back(Action::Doubt(from));
                }
                let signers = it.signers();
                match self.pool.offer(&self.genesis, self.chain.newest(), *it) {
                    Ok(()) => {}
                    // This member may not have applied the amendment yet. It is sent again.
                    Err(CandidateError::Unregistered) => {
                        self.counters.count(Counter::CandidatesEarly)
                    }
                    // The shard may not have heard of a new key yet. It then proves the block again.
                    Err(CandidateError::Signature) if self.has_new_key(&signers) => {
                        self.counters.count(Counter::CandidatesRefused)
                    }
                    Err(error) => self.raise(format!("{from} sent a bad candidate: {error}")),
                }
            }
            (NodeId::Shard(shard, _), ToMain::WantAnchors(after)) => {
                let anchors = self.chain.anchors_after(shard, after);
                if !anchors.is_empty() {
                    self.actions.push_back(Action::Send(from, ToShard::Anchors(anchors).into()));
                }
            }
            (NodeId::Shard(shard, _), ToMain::Logged(edition)) => {
                if self.chain.is_known_to_old_disks(&self.genesis, shard) {
                    self.petitions.handle_logged(&self.chain, edition);
                }
            }
            (NodeId::Shard(shard, _), ToMain::HasMainBlock(height)) => {
                self.spreading.handle_logged(shard, height);
                if self.chain.is_known_to_old_disks(&self.genesis, shard) {
                    self.cuts.handle_logged(&self.chain, height);
                }
            }
            (NodeId::Main(seat), ToMain::Signature(height, signature)) => {
                if let Some(leader) = &mut self.leader {
                    leader.handle_signature(seat, height, signature);
                }
            }
            _ => self.counters.count(Counter::MessagesOutOfRole),
        }
    }

    /// Answers with a cut. The caller sees to it that the read is linearizable.
    ///
    /// The newest is the newest that is *made*, even if its signatures are not in the log yet,
    /// because a shard may already have told a client that it is final.
    pub fn read_cut(&mut self, id: RequestId, height: Option<MainHeight>) {
        let height = height.unwrap_or(self.chain.newest().height());
        if let Err(refusal) = self.cuts.wait(self.now, id, height) {
            self.actions.push_back(Action::Answer(id, Err(refusal.into())));
        }
    }

    /// Takes an amendment from the operator, and answers once it is certified, and in a shard's log.
    pub fn amend(&mut self, committee: &mut Committee, id: RequestId, signed: Signed<Amendment>) {
        let filed = match committee.leader() {
            _ if !committee.is_ready() => Err(Refusal::CatchingUp),
            Some(leader) if leader != self.seat => Err(Refusal::NotLeader(leader)),
            _ if self.leader.is_none() => Err(Refusal::NoMajority),
            _ => self.petitions.file((&self.genesis, &self.chain, committee), self.now, id, signed),
        };
        self.actions.extend(filed.err().map(|refusal| Action::Answer(id, Err(refusal.into()))));
    }

    /// Replaces the state with a colleague's later one.
    pub fn install(&mut self, chain: Chain) {
        self.leader = None;
        self.pool.prune(&self.genesis, chain.newest());
        self.chain = chain;
    }

    /// The state at the newest main block that is certified, if there is one.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.chain.checkpoint()
    }

    /// Says whether it may act as the leader when its committee has elected it.
    pub fn set_may_lead(&mut self, may_lead: bool) {
        self.may_lead = may_lead;
    }

    /// Does whatever has become due.
    pub fn advance(&mut self, committee: &mut Committee) {
        let leading = committee.leading().filter(|_| self.may_lead);
        self.leader.take_if(|leader| Some(leader.term) != leading);
        if self.leader.is_none() && leading == Some(self.chain.applied().term) {
            tracing::info!(term = %self.chain.applied().term, "leading");
            self.counters.count(Counter::TermsLed);
            self.leader = Some(Leader::new(&self.chain));
            self.signing = Signing::default();
        }
        // Until its log has been checked, a block in it may not be the one that is final at that height.
        self.sign(committee.leader().filter(|_| self.may_lead));
        self.lead(committee);
        self.await_skipped();
        self.cuts.answer(self.now, &self.chain, &mut self.actions);
        self.petitions.answer(self.now, &self.chain, &mut self.actions);
    }

    /// When [`advance`](Self::advance) is next needed, if nothing happens before.
    pub fn deadline(&self) -> Moment {
        let is_busy = self.chain.uncertified().next().is_some()
            || !self.pool.is_empty()
            || !self.petitions.is_empty();
        let tick = self.now + if is_busy { RESEND / 2 } else { IDLE };
        let tick = self.cuts.deadline(self.now).unwrap_or(tick);
        let next_block = self.leader.as_ref().filter(|_| is_busy).map(|leader| leader.next_block);
        next_block.filter(|&at| at > self.now).map_or(tick, |at| at.min(tick))
    }

    /// The next thing to be done.
    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The replicated state.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The main block whose signatures its log has skipped, once it has waited for them in vain.
    pub fn overdue(&self) -> Option<MainHeight> {
        self.skipped.filter(|it| self.now.since(it.1) >= SKIPPED_PATIENCE).map(|it| it.0)
    }

    /// Whether it makes main blocks.
    pub fn is_leading(&self) -> bool {
        self.leader.is_some()
    }

    /// The last candidate that had to be turned down, and when.
    pub fn last_alarm(&self) -> Option<&(Moment, String)> {
        self.last_alarm.as_ref()
    }

    /// Adds how close it is to each of its limits.
    pub fn gauge(&self, gauges: &mut Gauges) {
        gauges.set(
            "main.uncertified_blocks",
            self.chain.uncertified().count() as u64,
            MAX_UNCERTIFIED,
        );
        self.cuts.gauge(gauges);
    }

    /// How often things have happened.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Signs only what this member has applied, and so knows to be committed.
    fn sign(&mut self, leader: Option<Seat>) {
        let Some(leader) = leader else { return };
        if self.signing.to != Some(leader) || self.now >= self.signing.again_at {
            let again_at = self.now + RESEND;
            self.signing = Signing { to: Some(leader), next: MainHeight(0), again_at };
        }
        for round in self.chain.uncertified().filter(|round| round.height() >= self.signing.next) {
            let signature = self.key.sign(self.genesis.id(), &round.block);
            let message = ToMain::Signature(round.height(), signature);
            self.actions.push_back(Action::Send(NodeId::Main(leader), message.into()));
        }
        self.signing.next = self.chain.newest().height().next();
    }

    fn has_new_key(&self, nodes: &[NodeId]) -> bool {
        let replaced = self.chain.newest().roster.retirements();
        nodes.iter().filter_map(|node| replaced.get(node)).any(|it| it.key_edition().0 > 0)
    }

    fn await_skipped(&mut self) {
        let height = self.chain.skipped().filter(|_| self.may_lead);
        self.skipped.take_if(|it| Some(it.0) != height);
        self.skipped = self.skipped.or(height.map(|it| (it, self.now)));
    }

    fn lead(&mut self, committee: &mut Committee) {
        let Some(leader) = &mut self.leader else { return };
        let mut misfits = Vec::new();
        // Amendments are still made without room, because one may move a member to a larger disk.
        let has_room = !committee.lacks_disk(self.now);
        let supply = Supply::of(&self.genesis, &self.chain.newest().roster);
        if has_room
            && !self.pool.is_empty()
            && let Some(tips) = leader.next_tips(self.now, supply, &self.chain)
        {
            let ready = self.pool.ready(supply, &tips, |it, why| misfits.push((*it, why)));
            if !ready.is_empty() {
                leader.anchor(self.now, committee, ready);
            }
        }
        let anchors = leader.certify(&self.genesis, &self.chain, committee);
        self.announce(&anchors);
        self.spreading.advance(self.now, &self.chain, &mut self.actions);
        for (header, why) in misfits {
            let (shard, height) = (header.shard(), header.height());
            self.raise(format!("block {height} of shard {shard} cannot be anchored: {why}"));
        }
    }

    /// Tells every member of each shard, so that it does not matter which of them leads.
    fn announce(&mut self, anchors: &[Anchor]) {
        for own in anchors.chunk_by(|left, right| left.header.shard() == right.header.shard()) {
            for seat in Seat::ALL {
                let to = NodeId::Shard(own[0].header.shard(), seat);
                self.actions.push_back(Action::Send(to, ToShard::Anchors(own.to_vec()).into()));
            }
        }
    }

    fn raise(&mut self, alarm: String) {
        tracing::error!(seat = %self.seat, "{alarm}");
        self.counters.count(Counter::CandidatesRefused);
        self.last_alarm = Some((self.now, alarm));
    }
}

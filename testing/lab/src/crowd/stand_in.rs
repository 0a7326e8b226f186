//! One played shard. Seat 0 leads, and the other four prove in turn.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kedge_committee::Moment;
use kedge_host::Event;
use kedge_ledger::{Anchor, Candidate, Genesis, Height, NodeId, SEATS, Seat, ShardId, Verdict};
use kedge_node::Switchboard;
use kedge_shard::{Experience, Hearing, LimitSettings};
use kedge_wire::{Message, NewestAnchor, Rope, ToMain, ToShard};
use serde::{Deserialize, Serialize};

use super::{player::Manner, proofs::Finished};

/// As in a real leader, which always has unanchored blocks when it is busy.
const CHASE_INTERVAL: Duration = Duration::from_millis(150);
/// A real member looks at its verifiers' deadlines about this often.
const TICK: Duration = Duration::from_millis(25);
/// How long after its last proof a shard waits for its anchors.
const GRACE: Duration = Duration::from_secs(5);

/// What became of one block. All times are from the start of the run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Passage {
    /// When its proof was due to be finished, even if the player was late.
    pub(super) finished_us: u64,
    pub(super) accepted_us: Option<u64>,
    /// When a member of the shard had checked its anchor.
    pub(super) anchored_us: Option<u64>,
    pub(super) proof_bytes: u64,
    pub(super) verifiers_asked: u32,
}

pub(super) struct StandIn {
    genesis: Arc<Genesis>,
    shard: ShardId,
    manner: Manner,
    board: Switchboard,
    chain: Vec<Finished>,
    passages: Vec<Passage>,
    /// How many blocks have been handed to verifiers, and how many are anchored.
    submitted: usize,
    anchored: usize,
    hearings: BTreeMap<usize, Hearing>,
    candidates: BTreeMap<usize, Candidate>,
    experience: [Experience; SEATS],
    chases: usize,
    chase_at: Moment,
    /// The block that was already accepted, and next to be anchored, at the last chase.
    stuck: Option<usize>,
}

impl StandIn {
    /// Each proof of `chain` is finished at the time that goes with it.
    pub(super) fn new(
        genesis: Arc<Genesis>,
        shard: ShardId,
        manner: Manner,
        board: Switchboard,
        chain: Vec<(Finished, Duration)>,
    ) -> Self {
        let passage = |(block, at): &(Finished, Duration)| Passage {
            finished_us: at.as_micros() as u64,
            accepted_us: None,
            anchored_us: None,
            proof_bytes: block.proof.len() as u64,
            verifiers_asked: 0,
        };
        Self {
            genesis,
            shard,
            manner,
            board,
            passages: chain.iter().map(passage).collect(),
            chase_at: Moment(chain.first().map_or(Duration::ZERO, |(_, at)| *at)),
            chain: chain.into_iter().map(|(block, _)| block).collect(),
            submitted: 0,
            anchored: 0,
            hearings: BTreeMap::new(),
            candidates: BTreeMap::new(),
            experience: Default::default(),
            chases: shard.index(),
            stuck: None,
        }
    }

    pub(super) fn play(mut self, start: Instant) -> Result<Vec<Passage>> {
        let end = self.due(self.chain.len() - 1) + GRACE;
        let now = || Moment(start.elapsed());
        while self.anchored < self.chain.len() && now() < end {
            self.submit(now());
            self.ask_verifiers(now());
            self.chase(now());
            let tick = if self.hearings.is_empty() { self.chase_at } else { now() + TICK };
            let wake = self.next_due().map_or(tick, |due| due.min(tick)).min(self.chase_at);
            for event in self.board.receive(start + wake.0) {
                self.handle(start, event)?;
            }
        }
        Ok(self.passages)
    }

    fn due(&self, block: usize) -> Moment {
        Moment(Duration::from_micros(self.passages[block].finished_us))
    }

    /// A shard that has its fill of unanchored blocks proves no more.
    fn next_due(&self) -> Option<Moment> {
        let window = LimitSettings::default().unanchored_blocks as usize;
        (self.submitted < self.chain.len().min(self.anchored + window))
            .then(|| self.due(self.submitted))
    }

    fn submit(&mut self, now: Moment) {
        while self.next_due().is_some_and(|due| due <= now) {
            let Finished { header, endorsements, proof } = self.chain[self.submitted].clone();
            let seat = prover(self.submitted);
            let proof = Rope(vec![proof]);
            self.hearings.insert(self.submitted, Hearing::new(header, endorsements, proof, seat));
            self.submitted += 1;
        }
    }

    fn ask_verifiers(&mut self, now: Moment) {
        let verifiers = self.manner.ask.unwrap_or(self.genesis.registry.verifiers.len());
        for (&block, hearing) in &mut self.hearings {
            let experience = &mut self.experience[prover(block).index()];
            hearing.expire(now, experience);
            while let Some((verifier, request)) = hearing.next_request(now, verifiers, experience) {
                self.passages[block].verifiers_asked += 1;
                let from = NodeId::Shard(self.shard, prover(block));
                self.board.send(from, NodeId::of_verifier(verifier), request);
            }
        }
    }

    fn chase(&mut self, now: Moment) {
        if now < self.chase_at {
            return;
        }
        (self.chase_at, self.chases) = (now + CHASE_INTERVAL, self.chases + 1);
        let (leader, next) = (Seat::ALL[0], self.anchored);
        let (from, to) =
            (NodeId::Shard(self.shard, leader), NodeId::Main(Seat::ALL[self.chases % SEATS]));
        self.board.send(from, to, ToMain::WantAnchors(Height(next as u64)));
        let is_accepted = self.candidates.contains_key(&next);
        if std::mem::replace(&mut self.stuck, is_accepted.then_some(next)) == Some(next) {
            let waiting: Vec<_> =
                (next..).map_while(|it| self.candidates.get(&it).cloned()).collect();
            waiting.into_iter().for_each(|it| self.tell_main(leader, ToMain::Candidate(it.into())));
        }
    }

    fn handle(&mut self, start: Instant, event: Event) -> Result<()> {
        match event {
            Event::Message {
                message: Message::Shard(ToShard::Verdict { height, verdict, .. }),
                ..
            } => {
                ensure!(
                    verdict.finding.accepted,
                    "block {height} of shard {} was rejected",
                    self.shard
                );
                ensure!(
                    verdict.is_genuine(self.genesis.id(), &self.genesis.registry),
                    "a verdict is forged"
                );
                self.handle_verdict(start, height.0 as usize - 1, verdict);
            }
            Event::Message { message: Message::Shard(ToShard::Anchors(anchors)), .. } => {
                anchors.iter().try_for_each(|anchor| self.handle_anchor(start, anchor))?;
            }
            Event::Message {
                from,
                message: Message::NewestAnchor(NewestAnchor::Request(it, _)),
            } => {
                let leader = NodeId::Shard(self.shard, Seat::ALL[0]);
                self.board.send(leader, from, NewestAnchor::Response(it, None));
            }
            Event::LinkDown(node) => {
                let Some(verifier) = node.verifier() else { return Ok(()) };
                self.experience
                    .iter_mut()
                    .for_each(|it| it.suspect(Moment(start.elapsed()), verifier));
                self.hearings.values_mut().for_each(|it| it.handle_link_down(verifier));
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_verdict(&mut self, start: Instant, block: usize, verdict: Verdict) {
        let (now, experience) =
            (Moment(start.elapsed()), &mut self.experience[prover(block).index()]);
        experience.handle_verdict(now, verdict.verifier);
        let Some(hearing) = self.hearings.get_mut(&block) else { return };
        let Some(candidate) = hearing.handle_verdict(now, verdict, experience) else { return };
        self.hearings.remove(&block);
        self.passages[block].accepted_us = Some(start.elapsed().as_micros() as u64);
        self.tell_main(prover(block), ToMain::Candidate(candidate.clone().into()));
        self.candidates.insert(block, candidate);
    }

    fn handle_anchor(&mut self, start: Instant, anchor: &Anchor) -> Result<()> {
        if anchor.header.height() == Height(self.anchored as u64 + 1) {
            ensure!(
                anchor.header == self.chain[self.anchored].header,
                "another block was anchored"
            );
            anchor.check(&self.genesis)?;
            self.passages[self.anchored].anchored_us = Some(start.elapsed().as_micros() as u64);
            self.candidates.remove(&self.anchored);
            self.anchored += 1;
        }
        Ok(())
    }

    fn tell_main(&mut self, from: Seat, message: impl Into<Message>) {
        let (from, message) = (NodeId::Shard(self.shard, from), message.into());
        Seat::ALL
            .into_iter()
            .for_each(|to| self.board.send(from, NodeId::Main(to), message.clone()));
    }
}

fn prover(block: usize) -> Seat {
    Seat::ALL[1 + block % (SEATS - 1)]
}

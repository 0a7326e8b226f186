//! A member's turn with a block: gather endorsements, prove it, have two verifiers accept it, and
//! send the result to the main shard.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{
    Block, Candidate, Enrolment, Format, Header, Height, NodeId, Quorum, Threads, Verdict,
    VerifierId, Witness,
};
use kedge_proof::{Cost, Cpu, Proof, prove};
use kedge_service::Counter;
use kedge_wire::{ANCHORS_KEPT, Pulse, ToMain, ToShard};

use crate::{
    Action, Chain, Experience, Hearing, context::Context, endorsements::Endorsements,
    settings::millis,
};

/// How long to wait for endorsements before asking for them.
const ENDORSEMENT_PATIENCE: Duration = millis(50);
/// How often a burning prover looks up to see whether the proof is still wanted.
const BURN_SLICE: Duration = millis(10);

/// Proves one block.
#[derive(Debug)]
pub struct ProveJob {
    block: Arc<Block>,
    witness: Arc<Witness>,
    endorsements: Quorum,
    enrolment: Option<Enrolment>,
    cost: Cost,
    wanted: Arc<AtomicBool>,
}

/// The result of a [`ProveJob`].
#[derive(Debug)]
pub struct Proved {
    height: Height,
    /// `None` if it was called off.
    proof: Option<Bytes>,
}

impl ProveJob {
    /// Does the work.
    pub fn run(self, cpu: &mut dyn Cpu) -> Proved {
        let Self { block, witness, endorsements, enrolment, cost, wanted } = self;
        let trace = prove(&block, &witness, cost, &mut WhileWanted { cpu, wanted: &wanted });
        let proof = |trace| Proof { header: block.header, endorsements, enrolment, trace };
        Proved { height: block.header.height(), proof: trace.map(|it| proof(it).encode().into()) }
    }
}

struct WhileWanted<'a> {
    cpu: &'a mut dyn Cpu,
    wanted: &'a AtomicBool,
}

impl Threads for WhileWanted<'_> {}

impl Cpu for WhileWanted<'_> {
    fn burn(&mut self, mut time: Duration) -> bool {
        while !time.is_zero() {
            let slice = time.min(BURN_SLICE);
            if !self.wanted.load(Ordering::Relaxed) || !self.cpu.burn(slice) {
                return false;
            }
            time -= slice;
        }
        true
    }
}

/// Calls its job off when it is dropped.
struct Wanted(Arc<AtomicBool>);

impl Drop for Wanted {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

enum Stage {
    /// The block may not even be sealed here yet.
    Gathering {
        ask_at: Moment,
    },
    Burning {
        header: Header,
        endorsements: Quorum,
        _wanted: Wanted,
    },
    Submitted(Hearing),
}

#[derive(Default)]
pub(crate) struct Prover {
    turns: BTreeMap<Height, Stage>,
    /// The unanchored blocks that somebody has proved. Any leader may need to send them again.
    candidates: BTreeMap<Height, Candidate>,
    experience: Experience,
    /// When each turn's present stage began.
    since: BTreeMap<Height, Moment>,
}

impl Prover {
    pub(crate) fn candidate(&self, height: Height) -> Option<&Candidate> {
        self.candidates.get(&height)
    }

    pub(crate) fn pulse(&self, context: &Context) -> Pulse {
        let is_submitted = |height: &Height| matches!(self.turns[height], Stage::Submitted(_));
        let (submitted, proving) = self.turns.keys().copied().partition(is_submitted);
        Pulse { proving, submitted, stopping: context.stopping }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.turns.is_empty()
    }

    pub(crate) fn handle_turn(&mut self, context: &mut Context, chain: &Chain, height: Height) {
        if let Some(candidate) = self.candidates.get(&height) {
            context.tell_all(&ToShard::Proved(Box::new(candidate.clone())));
        } else if height.0.saturating_sub(chain.finality().height.0) <= 2 * ANCHORS_KEPT {
            let ask_at = context.now + ENDORSEMENT_PATIENCE;
            self.turns.entry(height).or_insert(Stage::Gathering { ask_at });
        }
    }

    pub(crate) fn handle_proved(
        &mut self,
        context: &mut Context,
        Proved { height, proof }: Proved,
    ) {
        let Some(proof) = proof else { return };
        context.counters.count(Counter::ProofsMade);
        if let Some(stage) = self.turns.get_mut(&height)
            && let Stage::Burning { header, endorsements, .. } = stage
        {
            note_time(context, &mut self.since, height, Counter::ProvingUs);
            *stage =
                Stage::Submitted(Hearing::new(*header, endorsements.clone(), proof, context.seat));
        }
    }

    /// Takes a genuine verdict on one of this member's proofs.
    pub(crate) fn handle_verdict(
        &mut self,
        context: &mut Context,
        height: Height,
        verdict: Verdict,
    ) {
        self.experience.handle_verdict(context.now, verdict.verifier);
        let Some(Stage::Submitted(hearing)) = self.turns.get_mut(&height) else { return };
        if !verdict.finding.accepted && hearing.handle_rejection(verdict.verifier) {
            self.turns.remove(&height);
            return;
        }
        let candidate = hearing.handle_verdict(context.now, verdict, &mut self.experience);
        if let Some(candidate) = candidate.map(Box::new) {
            note_time(context, &mut self.since, height, Counter::VerifyingUs);
            context.tell_main(&ToMain::Candidate(candidate.clone()));
            context.tell_all(&ToShard::Proved(candidate.clone()));
            self.candidates.insert(height, *candidate);
            self.turns.remove(&height);
        }
    }

    pub(crate) fn handle_candidate(&mut self, context: &Context, chain: &Chain, it: Candidate) {
        let height = it.header.height();
        if !self.candidates.contains_key(&height)
            && chain.has_unanchored(&it.header)
            && it.check(context.genesis.id(), &context.roster).is_ok()
        {
            self.candidates.insert(height, it);
            self.turns.remove(&height);
        }
    }

    pub(crate) fn handle_link_down(&mut self, context: &Context, verifier: VerifierId) {
        self.experience.suspect(context.now, verifier);
        for stage in self.turns.values_mut() {
            if let Stage::Submitted(hearing) = stage {
                hearing.handle_link_down(verifier);
            }
        }
    }

    pub(crate) fn advance(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        heard: &mut Endorsements,
    ) {
        let anchored = chain.finality().height;
        self.turns.retain(|&height, _| height > anchored);
        self.candidates.retain(|&height, _| height > anchored);
        self.since.retain(|&height, _| height > anchored);
        for (&height, stage) in &mut self.turns {
            match stage {
                Stage::Gathering { ask_at } => {
                    let Some((block, witness)) = chain.provable(height) else { continue };
                    if let Some(endorsements) = heard.quorum(context, &block.header) {
                        self.since.insert(height, chain.closed_at(height).unwrap_or(context.now));
                        note_time(context, &mut self.since, height, Counter::SealingUs);
                        *stage = start(context, block, witness, endorsements);
                    } else if context.now >= *ask_at {
                        *ask_at = context.now + ENDORSEMENT_PATIENCE;
                        context.tell_all(&ToShard::WantEndorsement(height));
                    }
                }
                Stage::Burning { .. } => {}
                Stage::Submitted(it) => ask_verifiers(context, it, &mut self.experience),
            }
        }
    }
}

/// Adds the time since the last stage ended to `counter`, which shows where a payment's wait goes.
fn note_time(
    context: &mut Context,
    since: &mut BTreeMap<Height, Moment>,
    height: Height,
    counter: Counter,
) {
    let began = since.insert(height, context.now).unwrap_or(context.now);
    let took_us = context.now.since(began).as_micros() as u64;
    tracing::debug!(%height, took_us, "{counter}");
    context.counters.add(counter, took_us);
}

fn start(context: &mut Context, block: &Arc<Block>, witness: &Arc<Witness>, by: Quorum) -> Stage {
    let wanted = Arc::new(AtomicBool::new(true));
    context.act(Action::Prove(Box::new(ProveJob {
        block: block.clone(),
        witness: witness.clone(),
        endorsements: by.clone(),
        enrolment: context.enrolment.clone(),
        cost: context.settings.proof,
        wanted: wanted.clone(),
    })));
    Stage::Burning { header: block.header, endorsements: by, _wanted: Wanted(wanted) }
}

fn ask_verifiers(context: &mut Context, hearing: &mut Hearing, experience: &mut Experience) {
    for _ in 0..hearing.expire(context.now, experience) {
        context.counters.count(Counter::VerifiersSlow);
    }
    let verifiers = context.roster.verifiers.len();
    while let Some((verifier, request)) = hearing.next_request(context.now, verifiers, experience) {
        context.send(NodeId::of_verifier(verifier), request);
    }
}

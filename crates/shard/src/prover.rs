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
    ACCEPTANCES, Block, Candidate, Finding, Format, Header, Height, NodeId, Quorum, Verdict,
    VerifierId, Witness,
};
use kedge_proof::{Cost, Cpu, Proof, prove};
use kedge_wire::{ANCHORS_KEPT, Pulse, ToMain, ToShard, ToVerifier};

use crate::{Action, Chain, context::Context, endorsements::Endorsements, settings::millis};

/// How long to wait for endorsements before asking for them.
const ENDORSEMENT_PATIENCE: Duration = millis(50);
/// How long a verifier gets for a small proof before another is asked as well.
const VERIFIER_PATIENCE: Duration = millis(200);
/// What it gets on top for each kilobyte: several times what sending and verifying take.
const VERIFIER_PATIENCE_PER_KILOBYTE: Duration = Duration::from_micros(100);
/// Patience doubles with each round of asking, so as not to swamp verifiers that are merely busy.
const MAX_DOUBLINGS: u32 = 2;
/// How long a verifier that was slow, or unreachable, is asked only as a last resort.
const SUSPICION: Duration = millis(5000);
/// How often a burning prover looks up to see whether the proof is still wanted.
const BURN_SLICE: Duration = millis(10);

/// Proves one block.
#[derive(Debug)]
pub struct ProveJob {
    block: Arc<Block>,
    witness: Arc<Witness>,
    endorsements: Quorum,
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
        let Self { block, witness, endorsements, cost, wanted } = self;
        let trace = prove(&block, &witness, cost, &mut WhileWanted { cpu, wanted: &wanted });
        let proof = |trace| Proof { header: block.header, endorsements, enrolment: None, trace };
        Proved { height: block.header.height(), proof: trace.map(|it| proof(it).encode().into()) }
    }
}

struct WhileWanted<'a> {
    cpu: &'a mut dyn Cpu,
    wanted: &'a AtomicBool,
}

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
    Submitted(Submission),
}

struct Submission {
    header: Header,
    endorsements: Quorum,
    proof: Bytes,
    /// Those who have been asked, and have neither answered nor run out of time.
    asked: BTreeMap<VerifierId, Moment>,
    accepted: BTreeMap<VerifierId, Verdict>,
    /// How many times a verifier has been asked.
    requests: usize,
}

#[derive(Default)]
pub(crate) struct Prover {
    turns: BTreeMap<Height, Stage>,
    /// The unanchored blocks that somebody has proved. Any leader may need to send them again.
    candidates: BTreeMap<Height, Candidate>,
    suspected_until: BTreeMap<VerifierId, Moment>,
}

impl Prover {
    pub(crate) fn candidate(&self, height: Height) -> Option<&Candidate> {
        self.candidates.get(&height)
    }

    pub(crate) fn pulse(&self, disk_low: bool) -> Pulse {
        let is_submitted = |height: &Height| matches!(self.turns[height], Stage::Submitted(_));
        let (submitted, proving) = self.turns.keys().copied().partition(is_submitted);
        Pulse { proving, submitted, disk_low }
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
        context.counters.count("proofs_made");
        if let Some(stage) = self.turns.get_mut(&height)
            && let Stage::Burning { header, endorsements, .. } = stage
        {
            *stage = Stage::Submitted(Submission {
                header: *header,
                endorsements: endorsements.clone(),
                proof,
                asked: BTreeMap::new(),
                accepted: BTreeMap::new(),
                requests: 0,
            });
        }
    }

    /// Takes a genuine verdict on one of this member's proofs.
    pub(crate) fn handle_verdict(
        &mut self,
        context: &mut Context,
        height: Height,
        verdict: Verdict,
    ) {
        let Some(Stage::Submitted(submission)) = self.turns.get_mut(&height) else { return };
        if !verdict.finding.accepted {
            self.turns.remove(&height);
            return;
        }
        if verdict.finding != (Finding { header: submission.header.hash(), accepted: true }) {
            return;
        }
        submission.asked.remove(&verdict.verifier);
        submission.accepted.insert(verdict.verifier, verdict);
        if submission.accepted.len() == ACCEPTANCES {
            let candidate = Box::new(Candidate {
                header: submission.header,
                endorsements: submission.endorsements.clone(),
                verdicts: submission.accepted.values().copied().collect(),
            });
            context.tell_main(&ToMain::Candidate(candidate.clone()));
            context.tell_all(&ToShard::Proved(candidate.clone()));
            self.candidates.insert(height, *candidate);
            self.turns.remove(&height);
        }
    }

    pub(crate) fn handle_candidate(&mut self, context: &Context, chain: &Chain, it: Candidate) {
        let height = it.header.height();
        if !self.candidates.contains_key(&height)
            && chain.provable(height).is_some_and(|(block, _)| block.header == it.header)
            && it.check(context.genesis.id(), &context.genesis.registry).is_ok()
        {
            self.candidates.insert(height, it);
            self.turns.remove(&height);
        }
    }

    pub(crate) fn handle_link_down(&mut self, context: &Context, verifier: VerifierId) {
        self.suspected_until.insert(verifier, context.now + SUSPICION);
        for stage in self.turns.values_mut() {
            // Only a first choice is replaced at once, or dead verifiers would be asked in a loop.
            if let Stage::Submitted(submission) = stage
                && submission.requests <= 2 * ACCEPTANCES
            {
                submission.asked.remove(&verifier);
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
        for (&height, stage) in &mut self.turns {
            match stage {
                Stage::Gathering { ask_at } => {
                    let Some((block, witness)) = chain.provable(height) else { continue };
                    if let Some(endorsements) = heard.quorum(context, &block.header) {
                        *stage = start(context, block, witness, endorsements);
                    } else if context.now >= *ask_at {
                        *ask_at = context.now + ENDORSEMENT_PATIENCE;
                        context.tell_all(&ToShard::WantEndorsement(height));
                    }
                }
                Stage::Burning { .. } => {}
                Stage::Submitted(it) => it.ask_verifiers(context, &mut self.suspected_until),
            }
        }
    }
}

fn start(context: &mut Context, block: &Arc<Block>, witness: &Arc<Witness>, by: Quorum) -> Stage {
    let wanted = Arc::new(AtomicBool::new(true));
    context.act(Action::Prove(ProveJob {
        block: block.clone(),
        witness: witness.clone(),
        endorsements: by.clone(),
        cost: context.settings.proof,
        wanted: wanted.clone(),
    }));
    Stage::Burning { header: block.header, endorsements: by, _wanted: Wanted(wanted) }
}

impl Submission {
    /// Keeps enough verifiers at work for the acceptances that are still needed.
    fn ask_verifiers(
        &mut self,
        context: &mut Context,
        suspected: &mut BTreeMap<VerifierId, Moment>,
    ) {
        let now = context.now;
        for (slow, _) in self.asked.extract_if(.., |_, until| now >= *until) {
            context.counters.count("verifiers_slow");
            suspected.insert(slow, now + SUSPICION);
        }
        while self.asked.len() + self.accepted.len() < ACCEPTANCES {
            // Those under no suspicion come first, and then the one that failed longest ago.
            let free =
                |it: &VerifierId| !self.asked.contains_key(it) && !self.accepted.contains_key(it);
            let suspicion =
                |it: &VerifierId| suspected.get(it).filter(|&&until| until > now).copied();
            let Some(verifier) = self.rota(context).filter(free).min_by_key(suspicion) else {
                break;
            };

            let kilobytes = (self.proof.len() / 1000) as u32;
            let patience = VERIFIER_PATIENCE + VERIFIER_PATIENCE_PER_KILOBYTE * kilobytes;
            let doublings = ((self.requests / (2 * ACCEPTANCES)) as u32).min(MAX_DOUBLINGS);
            self.asked.insert(verifier, now + patience * (1 << doublings));
            self.requests += 1;
            let request = ToVerifier { height: self.header.height(), proof: self.proof.clone() };
            context.send(NodeId::of_verifier(verifier), request);
        }
    }

    /// Every verifier, in an order that spreads shards and blocks evenly over them, and that differs
    /// when another member proves the block again.
    fn rota(&self, context: &Context) -> impl Iterator<Item = VerifierId> + use<> {
        let count = context.genesis.registry.verifiers.len();
        let block = context.shard.get() + self.header.height().0;
        let start = (block * ACCEPTANCES as u64 + context.seat.get()) % count as u64;
        VerifierId::first(count).cycle().skip(start as usize).take(count)
    }
}

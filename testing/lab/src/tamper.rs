//! Attacks the verifier with tampered blocks, of which it must accept none.
//!
//! The cases come in batches, each with an honest history of its own. A case takes one block of
//! that history and one kind of attack, in turn. Three things keep the result from being luck:
//!
//! - **Each kind is tampering by construction.** The code under test is never asked whether a case
//!   ought to be rejected. An attack that does not apply to a block, or changes nothing, is drawn
//!   again and counted as such.
//! - **Each kind names the reasons that must reject it,** and any other reason fails the run. Three
//!   of every four invalid blocks carry the committee's genuine signatures, so only the witness and
//!   executing again can catch them.
//! - **The forger's work is checked too.** Valid blocks that it builds must be accepted once the
//!   committee signs them, like every honest block. Its hashes are right: only its lies are wrong.
//!
//! Honest blocks and forged ones alike are cut into segments more often than not. The prover's own
//! code cuts the honest ones, and the forger cuts its blocks from whole states.

mod bytes;
mod forger;
mod headers;
mod history;
mod kind;
mod moves;
mod orders;
mod receipts;
mod report;
mod requests;
mod segments;
mod steps;
mod vault;
mod witnesses;

use std::{
    num::NonZeroUsize,
    panic::{self, AssertUnwindSafe},
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use indicatif::ProgressBar;
use kedge_ledger::{Format, Genesis, Hash};
use kedge_proof::{Proof, Rejection, verify};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng as Random;

pub use self::report::{Report, Tally};
use self::{
    forger::{Forger, Forgery},
    history::{History, Scene},
    kind::{Attack, Expected, Kind},
};

/// The cases that share one honest history.
const BATCH_CASES: u64 = 500;
/// How many blocks of a history are tried for a case, before it moves on to another history.
const DRAWS_PER_HISTORY: usize = 64;
/// How many histories are tried for a case. A kind that applies to none of them fails the run.
const HISTORIES_PER_CASE: usize = 96;

/// What to run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How many tampered proofs to try.
    #[arg(long, default_value_t = 100_000)]
    pub cases: u64,
    /// The same seed gives the same findings, on any number of threads.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How many threads to use [default: one for each core].
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

/// Runs every case, and advances `progress` by one for each.
pub fn run(options: &Options, progress: &ProgressBar) -> Report {
    let kinds = kind::all();
    let next_batch = AtomicU64::new(0);
    let work = || {
        let mut report = Report::default();
        loop {
            let first = next_batch.fetch_add(BATCH_CASES, Ordering::Relaxed);
            if first >= options.cases {
                return report;
            }
            let mut batch = Batch::new(options.seed, first, &mut report);
            let cases = first..options.cases.min(first + BATCH_CASES);
            for case in cases {
                batch.run_case(&kinds, case);
                progress.inc(1);
            }
        }
    };
    let threads = options.threads.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        let reports = workers.into_iter().map(|it| it.join().expect("the forger does not panic"));
        let report = reports.fold(Report::default(), Report::merge);
        progress.finish_and_clear();
        report
    })
}

/// What the verifier made of a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Accepted,
    Undecodable,
    Rejected(Rejection),
    Panicked,
}

/// One tampered proof, once it has been judged.
#[derive(Clone, Copy)]
struct Trial {
    outcome: Outcome,
    expected: Expected,
    /// Whether the proof had more than one segment.
    is_cut: bool,
}

fn is_cut(proof: &Proof) -> bool {
    proof.segments.len() > 1
}

/// Gives the verifier what it gets in life: the genesis, a root and some bytes.
fn judge(genesis: &Genesis, prior_root: Hash, bytes: &[u8]) -> Outcome {
    let judge = || match Proof::decode(bytes).map(|proof| verify(genesis, prior_root, proof)) {
        Ok(Ok(_)) => Outcome::Accepted,
        Ok(Err(rejection)) => Outcome::Rejected(rejection),
        Err(_) => Outcome::Undecodable,
    };
    panic::catch_unwind(AssertUnwindSafe(judge)).unwrap_or(Outcome::Panicked)
}

/// Consecutive cases, which depend on nothing but the seed and the number of the first.
struct Batch<'a> {
    random: Random,
    history: History,
    /// The last history that was made for a kind which did not apply to the batch's own. The other kinds
    /// keep that, or they would meet only the ledgers that suit such a kind.
    spare: Option<History>,
    report: &'a mut Report,
}

impl<'a> Batch<'a> {
    fn new(seed: u64, first_case: u64, report: &'a mut Report) -> Self {
        let mut random = Random::seed_from_u64(seed);
        random.set_stream(first_case);
        Self { history: Self::honest_history(&mut random, report), spare: None, random, report }
    }

    /// A new history, once each of its blocks and the forger's lawful version have been judged.
    fn honest_history(random: &mut Random, report: &mut Report) -> History {
        let history = History::new(random);
        for scene in &history.scenes {
            report.count_honest(scene, history.judge(&scene.honest()));
            if let Some(lawful) = Forger::new(&history, scene, random).keep_the_rules() {
                let lawful = history.endorsed(lawful);
                report.count_control(&lawful.proof, history.judge(&lawful));
            }
        }
        history
    }

    fn run_case(&mut self, kinds: &[Kind], case: u64) {
        let count = kinds.len() as u64;
        let (kind, turn) = (&kinds[(case % count) as usize], case / count);
        let mut trial = self.draw(kind, turn);
        for _ in 1..HISTORIES_PER_CASE {
            if trial.is_some() {
                break;
            }
            let spare = self.spare.take();
            let spare =
                spare.unwrap_or_else(|| Self::honest_history(&mut self.random, self.report));
            let own = std::mem::replace(&mut self.history, spare);
            trial = self.draw(kind, turn);
            let spare = std::mem::replace(&mut self.history, own);
            self.spare = trial.is_some().then_some(spare);
        }
        match trial {
            Some(trial) => self.report.count_case(kind.name, case, trial),
            None => self.report.count_unbuilt(kind.name, case),
        }
    }

    /// Tries some of the history's blocks, until the attack applies to one.
    fn draw(&mut self, kind: &Kind, turn: u64) -> Option<Trial> {
        for _ in 0..DRAWS_PER_HISTORY {
            if let Some(trial) = self.attempt(kind, turn) {
                return Some(trial);
            }
            self.report.count_redraw(kind.name);
        }
        None
    }

    /// Attacks a random block, unless the attack does not apply to it or changes nothing.
    fn attempt(&mut self, kind: &Kind, turn: u64) -> Option<Trial> {
        let Self { random, history, report, .. } = self;
        let scene = history.scenes.choose(random)?;
        let forge = |forge: kind::Forge, random: &mut Random| {
            forge(Forger::new(history, scene, random)).filter(|it| *it != scene.honest())
        };
        let trial = |forgery: Forgery, expected| Trial {
            outcome: history.judge(&forgery),
            expected,
            is_cut: is_cut(&forgery.proof),
        };
        match kind.attack {
            Attack::Bytes(damage) => {
                let bytes = damage(&scene.proof, random)?;
                let outcome = judge(&history.ledger.genesis, scene.prior_root(), &bytes);
                Some(Trial { outcome, expected: kind::ANY_REASON, is_cut: is_cut(&scene.proof) })
            }
            Attack::Undecodable(how) => {
                Some(trial(history.endorsed(forge(how, random)?), |it| it == Outcome::Undecodable))
            }
            Attack::Signatures(how, expected) => Some(trial(forge(how, random)?, expected)),
            Attack::Invalid(how, expected) if turn % 4 != 3 => {
                let forgery = history.endorsed(forge(how, random)?);
                (forgery != scene.honest()).then(|| trial(forgery, expected))
            }
            Attack::Invalid(how, _) => {
                let forgery = unendorsed(history, scene, forge(how, random)?, random);
                Some(trial(forgery, kind::NOT_ENDORSED))
            }
            Attack::Uncommitted(how) => {
                let forgery = forge(how, random)?;
                let control = history.endorsed(forgery.clone());
                report.count_control(&control.proof, history.judge(&control));
                let forgery = unendorsed(history, scene, forgery, random);
                Some(trial(forgery, kind::NOT_ENDORSED))
            }
        }
    }
}

/// The best signatures that a forger can get with two members on its side: the honest header's, or
/// those two members' and one more of its own making.
fn unendorsed(history: &History, scene: &Scene, forgery: Forgery, random: &mut Random) -> Forgery {
    if forgery.proof.header != scene.proof.header && random.random() {
        let endorsements = scene.proof.endorsements.clone();
        return Forgery { proof: Proof { endorsements, ..forgery.proof }, ..forgery };
    }
    let mut forgery = history.endorsed(forgery);
    let signature = history.rogue.sign(history.ledger.genesis.id(), &forgery.proof.header);
    forgery.proof.endorsements.0[random.random_range(0..3)].1 = signature;
    forgery
}

#[cfg(test)]
mod tests;

//! One finished proof before the verifiers: whom to ask, when to ask another, and when it has enough.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{
    ACCEPTANCES, Candidate, Finding, Format, Header, Quorum, Seat, Verdict, VerifierId,
};
use kedge_wire::ToVerifier;

use crate::settings::millis;

/// How long a verifier gets for a small proof before another is asked as well.
const PATIENCE: Duration = millis(200);
/// What it gets on top for each kilobyte: several times what sending and verifying take.
const PATIENCE_PER_KILOBYTE: Duration = Duration::from_micros(100);
/// Patience doubles with each round of asking, so as not to swamp verifiers that are merely busy.
const MAX_DOUBLINGS: u32 = 2;
/// How long a verifier that was slow, or unreachable, is asked only as a last resort.
const SUSPICION: Duration = millis(5000);

/// The verifiers that one member has lately found slow or unreachable.
#[derive(Debug, Default)]
pub struct Suspects(BTreeMap<VerifierId, Moment>);

impl Suspects {
    /// Has `verifier` asked only as a last resort, for a while.
    pub fn add(&mut self, now: Moment, verifier: VerifierId) {
        self.0.insert(verifier, now + SUSPICION);
    }

    fn until(&self, now: Moment, verifier: VerifierId) -> Option<Moment> {
        self.0.get(&verifier).copied().filter(|&until| until > now)
    }
}

/// A proof that waits for [`ACCEPTANCES`] verifiers to accept it.
#[derive(Debug)]
pub struct Hearing {
    header: Header,
    endorsements: Quorum,
    proof: Bytes,
    prover: Seat,
    /// Those who have been asked, and have neither answered nor run out of time.
    asked: BTreeMap<VerifierId, Moment>,
    accepted: BTreeMap<VerifierId, Verdict>,
    /// How many times a verifier has been asked.
    requests: usize,
}

impl Hearing {
    /// Nobody has been asked yet.
    pub fn new(header: Header, endorsements: Quorum, proof: Bytes, prover: Seat) -> Self {
        let (asked, accepted) = Default::default();
        Self { header, endorsements, proof, prover, asked, accepted, requests: 0 }
    }

    /// Takes a genuine verdict, and gives the candidate if that was the last one needed.
    pub fn handle_verdict(&mut self, verdict: Verdict) -> Option<Candidate> {
        if verdict.finding != (Finding { header: self.header.hash(), accepted: true }) {
            return None;
        }
        self.asked.remove(&verdict.verifier);
        self.accepted.insert(verdict.verifier, verdict);
        (self.accepted.len() == ACCEPTANCES).then(|| Candidate {
            header: self.header,
            endorsements: self.endorsements.clone(),
            verdicts: self.accepted.values().copied().collect(),
        })
    }

    /// Only a first choice is replaced at once, or dead verifiers would be asked in a loop.
    pub fn handle_link_down(&mut self, verifier: VerifierId) {
        if self.requests <= 2 * ACCEPTANCES {
            self.asked.remove(&verifier);
        }
    }

    /// Gives up on the verifiers whose time has run out, and tells how many they were.
    pub fn expire(&mut self, now: Moment, suspects: &mut Suspects) -> usize {
        let slow = self.asked.extract_if(.., |_, until| now >= *until);
        slow.map(|(verifier, _)| suspects.add(now, verifier)).count()
    }

    /// Whom to ask next among the first `verifiers`, unless enough of them are at work.
    pub fn next_request(
        &mut self,
        now: Moment,
        verifiers: usize,
        suspects: &Suspects,
    ) -> Option<(VerifierId, ToVerifier)> {
        if self.asked.len() + self.accepted.len() >= ACCEPTANCES {
            return None;
        }
        // Those under no suspicion come first, and then the one that failed longest ago.
        let free =
            |it: &VerifierId| !self.asked.contains_key(it) && !self.accepted.contains_key(it);
        let verifier =
            self.rota(verifiers).filter(free).min_by_key(|&it| suspects.until(now, it))?;

        let patience = PATIENCE + PATIENCE_PER_KILOBYTE * (self.proof.len() / 1000) as u32;
        let doublings = ((self.requests / (2 * ACCEPTANCES)) as u32).min(MAX_DOUBLINGS);
        self.asked.insert(verifier, now + patience * (1 << doublings));
        self.requests += 1;
        Some((verifier, ToVerifier { height: self.header.height(), proof: self.proof.clone() }))
    }

    /// Every verifier, in an order that spreads shards and blocks evenly over them, and that differs
    /// when another member proves the block again.
    fn rota(&self, count: usize) -> impl Iterator<Item = VerifierId> + use<> {
        let block = self.header.shard().get() + self.header.height().0;
        let start = (block * ACCEPTANCES as u64 + self.prover.get()) % count as u64;
        VerifierId::first(count).cycle().skip(start as usize).take(count)
    }
}

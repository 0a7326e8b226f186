//! Checking signatures, by the ZIP-215 rules on every path.
//!
//! Under those rules a signature is valid alone exactly when it is valid in a batch, so members
//! and verifiers agree however each of them groups its work, and whichever [`Backend`] suits its
//! processor.

mod dalek;

use std::{collections::BTreeSet, ops::Range};

use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as commonware;
use commonware_parallel::Sequential;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use self::dalek::Equation;
use crate::{
    EncodedRequests, Format, LedgerId, PublicKey, Requests, Signature,
    keys::{from_bytes, write_message, write_name},
};

/// A library that checks signatures. Both give the same answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backend {
    /// Works on eight signatures at once, which is three times as fast with AVX-512 IFMA.
    Commonware,
    /// Twice as fast as the other on an x86 processor that lacks those instructions.
    Dalek,
}

impl Backend {
    /// The one that suits this processor.
    pub fn fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512ifma") {
            return Self::Commonware;
        }
        Self::Dalek
    }

    /// Whether a signature costs much less in a batch of hundreds than in a batch of ten.
    pub fn gains_from_large_batches(self) -> bool {
        self == Self::Commonware
    }

    /// Fewer signatures than this cost less when they are checked one at a time.
    fn smallest_batch(self) -> usize {
        match self {
            Self::Commonware => 5,
            Self::Dalek => 2,
        }
    }
}

/// Signatures waiting to be checked together, which costs a fourth of checking them apart.
pub struct SignatureBatch {
    ledger: LedgerId,
    backend: Backend,
    claims: Vec<Claim>,
    /// For each claim in turn: its signing bytes, their length, its key and its signature.
    transcript: Vec<u8>,
    group: usize,
}

/// That a key signed some bytes.
struct Claim {
    group: usize,
    key: PublicKey,
    signature: Signature,
    name: &'static str,
    /// Where the signing bytes are in the transcript.
    signed: Range<usize>,
    /// Where the part of them that follows the name is.
    message: Range<usize>,
}

impl SignatureBatch {
    /// An empty batch.
    pub fn new(ledger: LedgerId) -> Self {
        Self::with_backend(ledger, Backend::fastest())
    }

    /// An empty batch that `backend` will check, however slow it is on this processor.
    pub fn with_backend(ledger: LedgerId, backend: Backend) -> Self {
        Self { ledger, backend, claims: Vec::new(), transcript: Vec::new(), group: 0 }
    }

    /// Names the group that the signatures added from now on belong to.
    pub fn start_group(&mut self, group: usize) {
        self.group = group;
    }

    /// Adds the claim that `key` signed `value`.
    pub fn add<T: Format>(&mut self, key: PublicKey, value: &T, signature: Signature) {
        let ledger = self.ledger;
        self.add_message((key, signature), T::NAME, |bytes| write_message(bytes, ledger, value));
    }

    /// Adds the claim that some requests were signed, with no need to encode them.
    pub(crate) fn add_requests(&mut self, requests: &EncodedRequests) {
        let ledger = self.ledger;
        let write = |bytes| requests.write_message(bytes, ledger);
        self.add_message((requests.signer, requests.signature), Requests::NAME, write);
    }

    fn add_message(
        &mut self,
        (key, signature): (PublicKey, Signature),
        name: &'static str,
        write: impl FnOnce(Vec<u8>) -> Vec<u8>,
    ) {
        let start = self.transcript.len();
        let transcript = write_name(std::mem::take(&mut self.transcript), name);
        let after_name = transcript.len();
        self.transcript = write(transcript);
        let (signed, message) = (start..self.transcript.len(), after_name..self.transcript.len());

        self.transcript.extend_from_slice(&(signed.len() as u64).to_le_bytes());
        self.transcript.extend_from_slice(&key.0);
        self.transcript.extend_from_slice(&signature.0);
        self.claims.push(Claim { group: self.group, key, signature, name, signed, message });
    }

    /// Whether every signature is valid.
    pub fn all_valid(&self) -> bool {
        if self.claims.len() < self.backend.smallest_batch() {
            return self.claims.iter().all(|claim| self.is_valid(claim));
        }
        // The weights follow from everything in the batch, so a forger cannot aim at them.
        let seed = blake3::derive_key("kedge/signature-batch", &self.transcript);
        let mut weights = ChaCha20Rng::from_seed(seed);
        match self.backend {
            Backend::Commonware => {
                let claims = Vec::from_iter(self.claims.iter().map(|it| self.for_commonware(it)));
                commonware::VerifyingKey::verify_batch(
                    &mut weights,
                    &claims,
                    |_, (public_key, namespace, message, signature)| BatchEntry {
                        public_key,
                        namespace,
                        message,
                        signature,
                    },
                    &Sequential,
                )
            }
            Backend::Dalek => {
                let equations = self.claims.iter().map(|claim| self.for_dalek(claim));
                let equations: Option<Vec<_>> = equations.collect();
                equations.is_some_and(|all| Equation::all_hold(&all, &mut weights))
            }
        }
    }

    /// The groups that hold an invalid signature.
    pub fn invalid_groups(self) -> BTreeSet<usize> {
        if self.all_valid() {
            return BTreeSet::new();
        }
        let invalid = self.claims.iter().filter(|claim| !self.is_valid(claim));
        invalid.map(|claim| claim.group).collect()
    }

    fn is_valid(&self, claim: &Claim) -> bool {
        match self.backend {
            Backend::Commonware => {
                let (key, namespace, message, signature) = self.for_commonware(claim);
                key.verify(namespace, message, &signature)
            }
            Backend::Dalek => self.for_dalek(claim).is_some_and(|equation| equation.holds()),
        }
    }

    fn for_commonware(
        &self,
        claim: &Claim,
    ) -> (commonware::VerifyingKey, &[u8], &[u8], commonware::Signature) {
        let message = &self.transcript[claim.message.clone()];
        (from_bytes(&claim.key.0), claim.name.as_bytes(), message, from_bytes(&claim.signature.0))
    }

    fn for_dalek(&self, claim: &Claim) -> Option<Equation> {
        Equation::of(claim.key, &self.transcript[claim.signed.clone()], &claim.signature)
    }
}

//! What the main shard takes in, and what it puts out.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_merkle::{Hash, Leaf, Tree};

use crate::{
    Anchor, Certified, Dispatch, Format, Genesis, Header, LedgerId, MainHeight, NodeId, Quorum,
    QuorumError, Registry, SecretKey, Signature, SignatureBatch, VerifierId, at_most, formats,
};

/// How many verifiers must accept a block.
pub const ACCEPTANCES: usize = 2;

/// A verifier's finding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finding {
    /// The hash of the header that it is about.
    pub header: Hash,
    /// Whether a proof led from the header's prior root to its other roots and totals. A rejection
    /// condemns one proof, never the header: the next proof of it may be good.
    pub accepted: bool,
}

/// A finding, signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdict {
    /// What was found.
    pub finding: Finding,
    /// Who found it.
    pub verifier: VerifierId,
    /// Their signature over the finding.
    pub signature: Signature,
}

impl Verdict {
    /// Signs `finding` as `verifier`.
    pub fn new(ledger: LedgerId, finding: Finding, verifier: VerifierId, key: &SecretKey) -> Self {
        Self { finding, verifier, signature: key.sign(ledger, &finding) }
    }

    /// Whether a registered verifier really signed this.
    pub fn is_genuine(&self, ledger: LedgerId, registry: &Registry) -> bool {
        let key = registry.verifier(self.verifier);
        key.is_some_and(|key| key.signed(ledger, &self.finding, self.signature))
    }
}

/// A header that asks to be anchored.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Candidate {
    /// The header.
    pub header: Header,
    /// Shows that its committee committed it.
    pub endorsements: Quorum,
    /// Show that it is valid: [`ACCEPTANCES`] of them, in order of verifier.
    #[borsh(deserialize_with = "at_most::<ACCEPTANCES, _>")]
    pub verdicts: Vec<Verdict>,
}

/// Why a candidate cannot be anchored, whatever came before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CandidateError {
    /// It belongs to another ledger.
    #[error("the header is of another ledger")]
    WrongLedger,
    /// The registry has no such shard, or no such verifier.
    #[error("the shard or a verifier is not registered")]
    Unregistered,
    /// The committee's signatures are not a quorum.
    #[error("the endorsements are no quorum: {0}")]
    Endorsements(#[from] QuorumError),
    /// It does not have acceptances of this very header by enough different verifiers.
    #[error("the header was not accepted by {ACCEPTANCES} verifiers")]
    NotAccepted,
    /// An endorsement or a verdict is forged.
    #[error("a signature is not valid")]
    Signature,
}

impl Candidate {
    /// The members and verifiers that are said to have signed it.
    pub fn signers(&self) -> Vec<NodeId> {
        let members = self.endorsements.0.iter().map(|it| NodeId::Shard(self.header.shard(), it.0));
        members.chain(self.verdicts.iter().map(|it| NodeId::of_verifier(it.verifier))).collect()
    }

    /// Checks the endorsements and the verdicts.
    pub fn check(&self, ledger: LedgerId, registry: &Registry) -> Result<(), CandidateError> {
        if self.header.ledger != ledger {
            return Err(CandidateError::WrongLedger);
        }
        let keys = registry.committee(self.header.shard()).ok_or(CandidateError::Unregistered)?;
        let mut batch = SignatureBatch::new(ledger);
        self.endorsements.check_later(keys, &self.header, &mut batch)?;

        let acceptance = Finding { header: self.header.hash(), accepted: true };
        if self.verdicts.len() != ACCEPTANCES
            || !self.verdicts.is_sorted_by(|left, right| left.verifier < right.verifier)
            || self.verdicts.iter().any(|verdict| verdict.finding != acceptance)
        {
            return Err(CandidateError::NotAccepted);
        }
        for verdict in &self.verdicts {
            let key = registry.verifier(verdict.verifier).ok_or(CandidateError::Unregistered)?;
            batch.add(key, &acceptance, verdict.signature);
        }
        batch.all_valid().then_some(()).ok_or(CandidateError::Signature)
    }
}

/// One step of the main shard. It names one block of every shard, which is a consistent cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MainBlock {
    /// Whose it is.
    pub ledger: LedgerId,
    /// The anchored height.
    pub height: MainHeight,
    /// The hash of the main block before.
    pub previous: Hash,
    /// The root of its [`Listing`].
    pub headers: Hash,
    /// The root of the [roster's tree](crate::Roster::tree).
    pub registry: Hash,
    /// Commits to the position in the main log at which it was made, where its checkpoint belongs.
    pub checkpoint: Hash,
}

/// A line of a [`Listing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listed {
    /// An anchored header.
    pub header: Header,
    /// Whether it is its shard's newest, as of this main block.
    pub newest: bool,
}

/// The headers that a main block commits to, in a tree of two halves.
///
/// The first half has those that it anchors, each after its [`Dispatch`]. They are few and close
/// together, so most of a path from one is empty. The second half has every shard's newest, in order.
#[derive(Clone, Debug)]
pub struct Listing {
    anchored: Vec<Listed>,
    newest: Vec<Listed>,
    /// Where the second half begins.
    half: usize,
    tree: Tree,
}

impl Listing {
    /// Lists the `anchored` headers, and the `newest` of each shard in their order.
    pub fn new(anchored: &[Header], newest: impl IntoIterator<Item = Header>) -> Self {
        let newest =
            Vec::from_iter(newest.into_iter().map(|header| Listed { header, newest: true }));
        let line = |&header: &Header| Listed {
            header,
            newest: newest.get(header.shard().index()).is_some_and(|it| it.header == header),
        };
        let anchored = Vec::from_iter(anchored.iter().map(line));
        let pair = |line: &Listed| [Dispatch::from(&line.header).leaf(), line.leaf()];
        let mut leaves = Vec::from_iter(anchored.iter().flat_map(pair));
        let half = leaves.len().max(newest.len()).next_power_of_two();
        leaves.resize(half, Leaf::ABSENT);
        leaves.extend(newest.iter().map(Listed::leaf));
        Self { anchored, newest, half, tree: leaves.into_iter().collect() }
    }

    /// What main block 0 lists: it anchors every shard's starting state.
    pub fn origin(genesis: &Genesis) -> Self {
        Self::new(&Vec::from_iter(genesis.headers()), genesis.headers())
    }

    /// What the main block holds.
    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// The anchors of the headers that `main` anchors, in their order.
    pub fn anchors(&self, main: &Certified) -> Vec<Anchor> {
        self.prove(self.anchored.iter().zip((1..).step_by(2)), main)
    }

    /// The anchors of every shard's newest header.
    pub fn cut(&self, main: &Certified) -> Vec<Anchor> {
        self.prove(self.newest.iter().zip(self.half..), main)
    }

    fn prove<'a>(
        &self,
        lines: impl Iterator<Item = (&'a Listed, usize)>,
        main: &Certified,
    ) -> Vec<Anchor> {
        let anchor = |(&listed, position)| Anchor {
            listed,
            path: self.tree.path(position as u32),
            main: main.clone(),
        };
        lines.map(anchor).collect()
    }
}

formats!(
    Finding = "finding",
    Verdict = "verdict",
    Candidate = "candidate",
    MainBlock = "main-block",
    Listed = "listed-header",
);

//! Messages by which a segment's bytes travel while its proof is still being burnt for.
//!
//! Nobody uses preloaded bytes until their sender says that the burn has ended. That word is short, and
//! stands for the message that would otherwise carry them. All of these take level 6.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use derive_more::Debug;
use kedge_ledger::{Height, at_most};
use kedge_proof::{MAX_SEGMENTS, Share, Span};
use xxhash_rust::xxh3::xxh3_128;

/// A longer segment is not preloaded.
pub const MAX_PRELOAD_BYTES: usize = 8 << 20;

/// Names some bytes among those of one sender, who could deceive only itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Digest(pub u128);

impl Digest {
    /// The name of a segment with this encoding.
    pub fn of(segment: &[u8]) -> Self {
        Self(xxh3_128(segment))
    }
}

/// From a gatherer to a verifier.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Preload {
    /// Hold this for a proof that is to come.
    Segment {
        /// The block.
        height: Height,
        /// What the gatherer will call it.
        digest: Digest,
        /// Its encoding.
        #[debug("{} bytes", bytes.len())]
        bytes: Bytes,
    },
    /// Stands for a [`ToVerifier`](crate::ToVerifier), all of whose segments have been sent.
    Proof {
        /// The block.
        height: Height,
        /// What comes before the segments in the proof's encoding.
        #[debug("{} bytes", envelope.len())]
        envelope: Bytes,
        /// The segments, in order.
        #[borsh(deserialize_with = "at_most::<MAX_SEGMENTS, _>")]
        segments: Vec<Digest>,
    },
}

/// For a shard's member.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Preloading {
    /// From a colleague to the gatherer: it has begun to burn for this segment.
    Begun {
        /// The block.
        height: Height,
        /// The pieces that the segment covers.
        span: Span,
        /// Its encoding.
        #[debug("{} bytes", bytes.len())]
        bytes: Bytes,
    },
    /// That burn has ended. This stands for the segment, with the share that it has paid if it is streamed.
    Proved(Height, Span, Option<Share>),
    /// From the gatherer, in answer: it does not have the bytes.
    WantSegment(Height, Span),
    /// From a verifier: it holds this segment.
    Held(Height, Digest),
    /// From a verifier: it lacks a segment that a proof has named.
    WantProof(Height),
}

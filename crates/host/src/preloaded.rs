//! The segments that a verifier holds for proofs that are still being made.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{Seat, ShardId};
use kedge_wire::{Digest, MAX_PRELOAD_BYTES};

/// How long a segment is held. Its proof is then sent whole, should it come after all.
const LIFE: Duration = Duration::from_secs(4);
/// The most segments of one prover. Its oldest gives way.
const MAX_SEGMENTS_EACH: usize = 32;

type Prover = (ShardId, Seat);

pub(crate) struct Preloaded {
    /// Each prover's, oldest first.
    held: BTreeMap<Prover, Vec<Held>>,
    max_bytes: u64,
}

struct Held {
    since: Moment,
    digest: Digest,
    bytes: Bytes,
}

impl Preloaded {
    pub(crate) fn new(max_bytes: u64) -> Self {
        Self { held: BTreeMap::new(), max_bytes }
    }

    /// Tells whether it now holds the segment. The prover that has the most makes room, so that none
    /// can crowd the others out.
    pub(crate) fn keep(&mut self, now: Moment, from: Prover, digest: Digest, bytes: Bytes) -> bool {
        self.held.retain(|_, own| {
            own.retain(|it| now.since(it.since) < LIFE);
            !own.is_empty()
        });
        if bytes.len() > MAX_PRELOAD_BYTES {
            return false;
        }
        let own = self.held.entry(from).or_default();
        own.retain(|it| it.digest != digest);
        own.drain(..own.len().saturating_sub(MAX_SEGMENTS_EACH - 1));
        own.push(Held { since: now, digest, bytes });
        while self.bytes() > self.max_bytes
            && let Some(most) = self.held.values_mut().max_by_key(|own| size_of_all(own))
        {
            most.remove(0);
        }
        self.held.get(&from).is_some_and(|own| own.iter().any(|it| it.digest == digest))
    }

    /// Gives up these segments, if it has them all.
    pub(crate) fn take(&mut self, from: Prover, digests: &[Digest]) -> Option<Vec<Bytes>> {
        let own = self.held.get_mut(&from)?;
        let find =
            |digest: &Digest| Some(own.iter().find(|it| it.digest == *digest)?.bytes.clone());
        let segments = digests.iter().map(find).collect();
        own.retain(|it| !digests.contains(&it.digest));
        segments
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.held.values().map(|own| size_of_all(own)).sum()
    }
}

fn size_of_all(held: &[Held]) -> u64 {
    held.iter().map(|it| it.bytes.len() as u64).sum()
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::shard;

    use super::*;

    #[test]
    fn a_prover_can_neither_crowd_out_nor_name_the_segments_of_another() {
        let [honest, liar] = [0, 1].map(|it| (shard(it), Seat::ALL[0]));
        let (mut preloaded, now) = (Preloaded::new(1000), Moment::default());
        assert!(preloaded.keep(now, honest, Digest(1), vec![1; 300].into()));
        for digest in 1..100 {
            preloaded.keep(now, liar, Digest(digest), vec![2; 200].into());
        }
        assert_eq!(preloaded.bytes(), 900);
        assert_eq!(preloaded.take(liar, &[Digest(1)]), None);
        assert_eq!(preloaded.take(honest, &[Digest(1)]), Some(vec![vec![1; 300].into()]));
        assert_eq!(preloaded.take(honest, &[Digest(1)]), None);

        assert!(!preloaded.keep(now + LIFE, honest, Digest(2), vec![1; 1001].into()));
        assert_eq!(preloaded.bytes(), 0);
    }
}

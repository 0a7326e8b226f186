//! What proofs have cost, and whether the verifiers accept only those that were paid for.
//!
//! A burn is the simulated CPU time of one segment. It is seen from the machine, so this takes no
//! node's word for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_ledger::{Format, Hash, Height, MAJORITY, NodeId, ShardId};
use kedge_merkle::Tree;
use kedge_proof::{Cost, Proof, Segment, Span};
use kedge_wire::{Message, ToShard, ToVerifier};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Check, broken, logs::Logs, preloads::Preloads, require, shard_of, streaming::Streaming,
};
use crate::agenda::Time;

type BlockId = (ShardId, Height);

pub(crate) struct Burns {
    /// The lowest cost that any node has been set to.
    cheapest: Cost,
    endorsers: BTreeMap<BlockId, BTreeMap<Hash, BTreeSet<NodeId>>>,
    burns: BTreeMap<BlockId, Vec<Burn>>,
    pub(crate) streaming: Streaming,
    pub(crate) preloads: Preloads,
    /// The blocks for which a liar has sent other bytes than the segment that it proved.
    tainted: BTreeSet<BlockId>,
    /// The hash of each segment that a member meant to send, with the span that it named.
    segments: BTreeSet<(Span, u64)>,
    /// The hash of all but the segments, for each proof that a member meant to send.
    envelopes: BTreeSet<u64>,
    /// The hashes of the proofs that were gathered from burned segments.
    proofs: BTreeSet<u64>,
    /// Each prover, block and verifier for which such a proof went out unchanged.
    submitted: BTreeSet<(NodeId, Height, NodeId)>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Burn {
    pub(crate) prover: NodeId,
    pub(crate) began: Time,
    pub(crate) cpu: Duration,
    /// Whether it ran its full length, neither cancelled nor killed.
    pub(crate) is_complete: bool,
    /// The hash of the segment that it gives.
    pub(crate) segment: u64,
}

impl Burns {
    pub(super) fn new(cheapest: Cost) -> Self {
        let (endorsers, burns, tainted, segments, envelopes, proofs, submitted) =
            Default::default();
        Self {
            cheapest,
            streaming: Streaming::default(),
            preloads: Preloads::default(),
            endorsers,
            burns,
            tainted,
            segments,
            envelopes,
            proofs,
            submitted,
        }
    }

    /// Every burn that was begun for a block, in order.
    #[cfg(test)]
    pub(crate) fn of(&self, shard: ShardId, height: Height) -> &[Burn] {
        self.burns.get(&(shard, height)).map_or(&[], Vec::as_slice)
    }

    pub(super) fn note_cost(&mut self, cpu_ms: u32) {
        self.cheapest.cpu_ms = self.cheapest.cpu_ms.min(cpu_ms);
    }

    pub(crate) fn began(
        &mut self,
        now: Time,
        prover: NodeId,
        (height, segment): (Height, &[u8]),
        cpu: Duration,
    ) -> Check {
        let Some(shard) = shard_of(prover) else { broken!("contract", "{prover} proves") };
        let headers = self.endorsers.get(&(shard, height)).into_iter().flat_map(BTreeMap::values);
        let endorsers = headers.map(BTreeSet::len).max().unwrap_or(0);
        require!(
            endorsers >= MAJORITY,
            "cost",
            "{prover} begins on block {height}, which {endorsers} members have endorsed"
        );
        self.note_burn(now, prover, (shard, height), segment, cpu);
        Ok(())
    }

    /// Takes a burn as begun if its task may have been streamed, and all of its pieces are committed.
    pub(super) fn began_early(
        &mut self,
        now: Time,
        (prover, span): (NodeId, Span),
        (height, segment): (Height, &[u8]),
        (cpu, logs): (Duration, &Logs),
    ) -> bool {
        let Some(shard) = shard_of(prover).filter(|_| self.cheapest.streamed) else { return false };
        if !self.streaming.excuses(prover, height, span) {
            return false;
        }
        let is_committed = borsh::from_slice::<Segment>(segment).is_ok_and(|it| {
            !it.pieces.is_empty()
                && it.pieces.len() == span.range().len()
                && it.pieces.iter().all(|piece| logs.has_durable_piece(shard, piece.time))
        });
        if is_committed {
            self.note_burn(now, prover, (shard, height), segment, cpu);
        }
        is_committed
    }

    fn note_burn(
        &mut self,
        now: Time,
        prover: NodeId,
        block: BlockId,
        bytes: &[u8],
        cpu: Duration,
    ) {
        let burn = Burn { prover, began: now, cpu, is_complete: false, segment: xxh3_64(bytes) };
        self.burns.entry(block).or_default().push(burn);
    }

    /// The latest burn of `prover` for this segment of the block at `height` has stopped.
    pub(crate) fn ended(&mut self, now: Time, prover: NodeId, (height, segment): (Height, &[u8])) {
        let is_it = |burn: &&mut Burn| (burn.prover, burn.segment) == (prover, xxh3_64(segment));
        let burns = shard_of(prover).and_then(|shard| self.burns.get_mut(&(shard, height)));
        if let Some(burn) = burns.into_iter().flatten().rfind(is_it) {
            burn.is_complete = now >= burn.began + burn.cpu;
        }
    }

    /// Takes a message as its sender's honest code made it. It gives a genuine proof that is new.
    pub(super) fn sent(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: &Message,
    ) -> Check<Option<Proof>> {
        match (shard_of(from), message) {
            (Some(shard), Message::Shard(ToShard::Endorsement { height, header, .. })) => {
                let headers = self.endorsers.entry((shard, *height)).or_default();
                headers.entry(*header).or_default().insert(from);
            }
            (
                Some(shard),
                Message::Shard(
                    ToShard::Segment { height, span, bytes }
                    | ToShard::StreamedSegment { height, span, bytes, .. },
                ),
            ) => {
                require!(
                    self.complete((shard, *height), bytes).any(|burn| burn.prover == from),
                    "cost",
                    "{from} sends a segment of block {height} before its burn has ended"
                );
                self.segments.insert((*span, xxh3_64(bytes)));
            }
            (Some(_), Message::Shard(ToShard::ProveStreamed(task, _))) => {
                self.streaming.dealt(from, task);
            }
            (Some(shard), Message::Verifier(request)) => {
                return self.gathered(from, shard, request);
            }
            (_, &Message::Shard(ToShard::Verdict { height, prover, verdict })) => require!(
                !verdict.finding.accepted
                    || (to.colleague(prover))
                        .is_some_and(|prover| self.submitted.contains(&(prover, height, from))),
                "P9",
                "{from} tells {to} that it accepts seat {prover}'s forged proof of block {height}"
            ),
            _ => {}
        }
        Ok(None)
    }

    /// Takes a message as it goes out, which may be as a lie.
    pub(super) fn sent_in_fact(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match (shard_of(from), message) {
            (
                Some(shard),
                Message::Shard(
                    ToShard::Segment { height, span, bytes }
                    | ToShard::StreamedSegment { height, span, bytes, .. },
                ),
            ) if self.complete((shard, *height), bytes).next().is_none()
                || !self.segments.contains(&(*span, xxh3_64(bytes))) =>
            {
                self.tainted.insert((shard, *height));
            }
            (Some(shard), Message::Verifier(request))
                if self.is_paid_for(request) || self.is_genuine_after_all(shard, request) =>
            {
                self.submitted.insert((from, request.height, to));
            }
            _ => {}
        }
    }

    /// All of a proof has been burned, and for no less than the block's cost and each further
    /// segment's fixed cost.
    fn gathered(
        &mut self,
        from: NodeId,
        shard: ShardId,
        request: &ToVerifier,
    ) -> Check<Option<Proof>> {
        let (block, height) = ((shard, request.height), request.height);
        if self.is_paid_for(request) {
            return Ok(None);
        }
        let proof = Proof::decode(&request.proof.joined()).ok();
        self.envelopes.extend(proof.as_ref().map(envelope));
        let Some(costs) = proof.as_ref().and_then(|proof| self.costs(block, proof)) else {
            require!(
                self.tainted.contains(&block),
                "cost",
                "{from} sends a proof of block {height} before its burns have ended"
            );
            return Ok(None);
        };
        let least = self.least_cost(costs.len());
        if costs.iter().sum::<Duration>() < least {
            require!(
                self.tainted.contains(&block),
                "cost",
                "block {height} of shard {shard} is proved for {costs:?}, and must cost {least:?}"
            );
            // A liar's segment excuses the member that gathered it, but no verifier may accept it.
            return Ok(None);
        }
        self.proofs.insert(xxh3_64(&request.proof.joined()));
        Ok(proof)
    }

    /// Whether two lies have cancelled out: a liar can put back the segment that another falsified.
    /// What it sends is then the endorsed header, with the endorsements and enrolment that honest
    /// code gave it, and all of its inputs in order, in segments that were burned for that block at
    /// their full cost.
    fn is_genuine_after_all(&self, shard: ShardId, request: &ToVerifier) -> bool {
        let Ok(proof) = Proof::decode(&request.proof.joined()) else { return false };
        let block = (shard, request.height);
        let endorsers = self.endorsers.get(&block).and_then(|it| it.get(&proof.header.hash()));
        let pieces = proof.segments.iter().flat_map(|segment| &segment.pieces);
        endorsers.is_some_and(|it| it.len() >= MAJORITY)
            && self.envelopes.contains(&envelope(&proof))
            && Tree::from_iter(pieces.map(Format::leaf)).root() == proof.header.inputs
            && self
                .costs(block, &proof)
                .is_some_and(|costs| costs.iter().sum::<Duration>() >= self.least_cost(costs.len()))
    }

    /// What each of the proof's segments cost, unless one was never burned for this block.
    fn costs(&self, block: BlockId, proof: &Proof) -> Option<Vec<Duration>> {
        let cpu_of = |segment| {
            let bytes = borsh::to_vec(segment).expect("writing to memory cannot fail");
            self.complete(block, &bytes).map(|burn| burn.cpu).max()
        };
        proof.segments.iter().map(cpu_of).collect()
    }

    fn least_cost(&self, segments: usize) -> Duration {
        let whole = Duration::from_millis(self.cheapest.cpu_ms.into());
        let fixed = whole * self.cheapest.segment_fixed_percent.into() / 100;
        whole + fixed * (segments as u32).saturating_sub(1)
    }

    fn is_paid_for(&self, request: &ToVerifier) -> bool {
        self.proofs.contains(&xxh3_64(&request.proof.joined()))
    }

    fn complete(&self, block: BlockId, segment: &[u8]) -> impl Iterator<Item = &Burn> {
        let segment = xxh3_64(segment);
        let burns = self.burns.get(&block).into_iter().flatten();
        burns.filter(move |burn| burn.is_complete && burn.segment == segment)
    }
}

fn envelope(Proof { header, endorsements, enrolment, segments: _ }: &Proof) -> u64 {
    xxh3_64(&Proof::assemble(header, endorsements, enrolment, &[]))
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        Sealed, Seat, VerifierId,
        testing::{Fixture, Setup, shard, transfer},
    };

    use super::*;

    /// A ledger, and the proof of its first block in three segments.
    fn proved() -> (Fixture, Proof) {
        let ledger = Setup::new(1, [100, 100]).build();
        let mut state = ledger.origin(shard(0));
        for nonce in 0..3 {
            let piece = ledger.piece([ledger.pay(transfer(0, nonce, 1, 10))]);
            state.execute(&ledger.genesis, piece).unwrap();
        }
        let sealed = state.seal(&ledger.genesis).unwrap();
        let Sealed { block, witness, flaws } = &sealed;
        let spans = (0..3).map(|start| Span { start, end: start + 1 });
        let cut = |span| Segment::cut(&ledger.genesis, block, witness, flaws, span);
        let proof = Proof {
            header: block.header,
            endorsements: ledger.endorse(&block.header),
            enrolment: None,
            segments: spans.map(cut).collect(),
        };
        (ledger, proof)
    }

    /// Each segment is burned for `cpu_ms`, and a liar mints money in one. The gatherer lies too: it
    /// sends the genuine proof, changed by `lie`, as that of the block at `height`. This tells
    /// whether the oracle lets a verifier accept it.
    fn is_excused(cpu_ms: u64, height: u64, lie: impl FnOnce(&mut Proof)) -> bool {
        let (ledger, mut proof) = proved();
        let [gatherer, liar, ..] = Seat::ALL.map(|seat| NodeId::Shard(shard(0), seat));
        let id = VerifierId::new(0).unwrap();
        let (verifier, cpu) = (NodeId::of_verifier(id), Duration::from_millis(cpu_ms));
        let request = |height, proof: &Proof| {
            Message::Verifier(ToVerifier { height, proof: proof.encode().into() })
        };
        let mut burns =
            Burns::new(Cost { cpu_ms: 30, segment_fixed_percent: 50, ..Cost::default() });
        let (first, header) = (proof.header.height(), proof.header.hash());
        for &(seat, signature) in &proof.endorsements.0 {
            let message = Message::Shard(ToShard::Endorsement { height: first, header, signature });
            burns.sent(NodeId::Shard(shard(0), seat), gatherer, &message).unwrap();
        }
        for segment in &proof.segments {
            let bytes = borsh::to_vec(segment).unwrap();
            burns.began(Time::ZERO, liar, (first, &bytes), cpu).unwrap();
            burns.ended(cpu, liar, (first, &bytes));
        }

        let mut gathered = proof.clone();
        gathered.segments[1].witness.books.balances.0 += 1;
        let bytes = borsh::to_vec(&gathered.segments[1]).unwrap().into();
        let minted = ToShard::Segment { height: first, span: Span { start: 1, end: 2 }, bytes };
        burns.sent_in_fact(liar, gatherer, &Message::Shard(minted));
        burns.sent(gatherer, verifier, &request(first, &gathered)).unwrap();

        lie(&mut proof);
        let (height, verdict) = (Height(height), ledger.verdict(&proof.header, id, true));
        burns.sent_in_fact(gatherer, verifier, &request(height, &proof));
        let accepted = ToShard::Verdict { height, prover: Seat::ALL[0], verdict };
        burns.sent(verifier, gatherer, &Message::Shard(accepted)).is_ok()
    }

    #[test]
    fn only_the_genuine_proof_is_excused_when_two_lies_cancel_out() {
        assert!(is_excused(20, 1, |_| {}));
        assert!(!is_excused(19, 1, |_| {}), "too cheap");
        assert!(!is_excused(20, 2, |_| {}), "another block");
        type Lie = fn(&mut Proof);
        let lies: [(&str, Lie); 10] = [
            ("no segments", |it| it.segments.clear()),
            ("a missing segment", |it| drop(it.segments.pop())),
            ("a repeated segment", |it| it.segments.push(it.segments[2].clone())),
            ("reordered segments", |it| it.segments.swap(1, 2)),
            ("a false witness", |it| it.segments[1].witness.books.balances.0 += 1),
            ("another header", |it| it.header.records.0[0] ^= 1),
            ("too few endorsements", |it| it.endorsements.0.truncate(2)),
            ("a repeated endorsement", |it| it.endorsements.0[1] = it.endorsements.0[0]),
            ("a false endorsement", |it| it.endorsements.0[1].1.0[0] ^= 1),
            ("another enrolment", |it| it.enrolment = Some(proved().0.enrolment(shard(0)))),
        ];
        let excused = lies.into_iter().filter(|&(_, lie)| is_excused(40, 1, lie));
        assert_eq!(Vec::from_iter(excused.map(|it| it.0)), [""; 0]);
    }
}

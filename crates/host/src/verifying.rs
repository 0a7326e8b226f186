//! The queue of proofs in front of a verifier's threads.

use std::{collections::VecDeque, sync::Arc};

use kedge_anchor::{Judged, Verifier};
use kedge_committee::Moment;
use kedge_ledger::{Height, NodeId, Seat, ShardId};
use kedge_service::{Counter, Gauges};
use kedge_shard::Hearing;
use kedge_wire::{Preload, Preloading, Rope, ToShard, ToVerifier};

use crate::{Lane, VerifierSettings, effect::Outlet, job::Outcome, preloaded::Preloaded};

type Prover = (ShardId, Seat);

pub(crate) struct Verifying {
    verifier: Arc<Verifier>,
    queue: VecDeque<(Moment, Prover, ToVerifier)>,
    queued_bytes: usize,
    max_queued_bytes: u64,
    preloaded: Preloaded,
    /// What each thread is working on, and when that arrived.
    threads: Vec<Option<(Prover, Height, Moment)>>,
    pub(crate) last_rejection: Option<(Moment, String)>,
}

impl Verifying {
    pub(crate) fn new(verifier: Verifier, settings: VerifierSettings) -> Self {
        Self {
            verifier: Arc::new(verifier),
            queue: VecDeque::new(),
            queued_bytes: 0,
            max_queued_bytes: settings.queue_bytes,
            preloaded: Preloaded::new(settings.queue_bytes),
            threads: vec![None; settings.threads.max(1).into()],
            last_rejection: None,
        }
    }

    pub(crate) fn handle_proof(&mut self, outlet: &mut Outlet, from: NodeId, request: ToVerifier) {
        let NodeId::Shard(shard, seat) = from else { return };
        let queued = self.queue.iter().map(|(_, prover, it)| (*prover, it.height));
        let mut in_hand = self
            .threads
            .iter()
            .flatten()
            .map(|&(prover, height, _)| (prover, height))
            .chain(queued);
        if in_hand.any(|it| it == ((shard, seat), request.height)) {
            return;
        }
        if self.queued_bytes as u64 > self.max_queued_bytes {
            return outlet.counters.count(Counter::ProofsDropped);
        }
        self.queued_bytes += request.proof.len();
        self.queue.push_back((outlet.now.moment, (shard, seat), request));
        self.start(outlet);
    }

    /// A preloaded segment is not even read until its proof names it.
    pub(crate) fn handle_preload(&mut self, outlet: &mut Outlet, from: NodeId, preload: Preload) {
        let NodeId::Shard(shard, seat) = from else { return };
        match preload {
            Preload::Segment { height, digest, bytes } => {
                if self.preloaded.keep(outlet.now.moment, (shard, seat), digest, bytes) {
                    outlet.send(from, ToShard::Preloading(Preloading::Held(height, digest)));
                }
            }
            Preload::Proof { height, envelope, segments } => {
                let Some(segments) = self.preloaded.take((shard, seat), &segments) else {
                    return outlet.send(from, ToShard::Preloading(Preloading::WantProof(height)));
                };
                let proof = Rope([vec![envelope], segments].concat());
                self.handle_proof(outlet, from, ToVerifier { height, proof });
            }
        }
    }

    pub(crate) fn handle_judged(&mut self, outlet: &mut Outlet, thread: u8, judged: Judged) {
        let Some(((shard, prover), height, arrived)) = self.threads[usize::from(thread)].take()
        else {
            return;
        };
        let took = outlet.now.moment.since(arrived);
        let took_us = took.as_micros() as u64;
        tracing::debug!(%height, took_us, "{}", Counter::JudgingUs);
        outlet.counters.add(Counter::JudgingUs, took_us);
        outlet.counters.count(Counter::ProofsJudged);
        let is_for_all = match judged.proved {
            // Once verdicts are slow, colleagues may prove the block again, and need not wait again.
            Ok(block) => {
                block == (shard, height) && (self.drop_copies(block) || took > Hearing::PATIENCE)
            }
            // A prover that cheats would not pass a rejection on.
            Err(rejection) => {
                tracing::error!("{rejection}");
                self.last_rejection = Some((outlet.now.moment, rejection));
                true
            }
        };
        for seat in Seat::ALL.into_iter().filter(|&seat| is_for_all || seat == prover) {
            outlet.send(NodeId::Shard(shard, seat), judged.message.clone());
        }
        self.start(outlet);
    }

    pub(crate) fn gauge(&self, gauges: &mut Gauges) {
        gauges.set("verifier.queue_bytes", self.queued_bytes as u64, self.max_queued_bytes);
        gauges.set("verifier.queue_bytes.preloaded", self.preloaded.bytes(), self.max_queued_bytes);
    }

    /// Drops the proofs of an accepted block that still wait, and tells whether there were any.
    fn drop_copies(&mut self, block: (ShardId, Height)) -> bool {
        let before = self.queue.len();
        self.queue.retain(|(_, (shard, _), request)| {
            let is_copy = (*shard, request.height) == block;
            self.queued_bytes -= if is_copy { request.proof.len() } else { 0 };
            !is_copy
        });
        self.queue.len() < before
    }

    fn start(&mut self, outlet: &mut Outlet) {
        let now = outlet.now.moment;
        let is_stale = |(came, ..): &mut (Moment, _, _)| now.since(*came) > Hearing::SHELF_LIFE;
        while let Some((.., request)) = self.queue.pop_front_if(is_stale) {
            self.queued_bytes -= request.proof.len();
            outlet.counters.count(Counter::ProofsDropped);
        }
        for (thread, slot) in (0..=u8::MAX).zip(&mut self.threads).filter(|(_, it)| it.is_none()) {
            let Some((arrived, prover, request)) = self.queue.pop_front() else { return };
            self.queued_bytes -= request.proof.len();
            *slot = Some((prover, request.height, arrived));
            let verifier = self.verifier.clone();
            outlet.run(Lane::Verify(thread), move |cpu| {
                Outcome::Judged(thread, verifier.judge(cpu, prover, &request))
            });
        }
    }
}

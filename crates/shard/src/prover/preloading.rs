//! What a member is told about segments that travel during their burns.

use kedge_ledger::{Height, NodeId, Seat, VerifierId};
use kedge_service::Counter;
use kedge_wire::{MAX_PRELOAD_BYTES, Preloading, ToShard};

use super::{MAX_SPANS, Prover, Segment};
use crate::{Chain, context::Context};

/// The most bytes of one colleague's unproved segments that are kept. More are asked for once proved.
const MAX_BEGUN_BYTES: usize = 2 * MAX_PRELOAD_BYTES;

impl Prover {
    pub(crate) fn handle_colleagues_preloading(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        from: Seat,
        message: Preloading,
    ) {
        match message {
            Preloading::Begun { height, span, bytes } => {
                let all = self.blocks.values().flat_map(|work| &work.begun);
                let held: usize = all.filter(|it| it.0.0 == from).map(|it| it.1.len()).sum();
                if held + bytes.len() <= MAX_BEGUN_BYTES
                    && !self.candidates.contains_key(&height)
                    && let Some(work) = self.work(chain, height)
                    && work.begun.len() < MAX_SPANS
                {
                    work.preloads.add(&bytes);
                    work.begun.insert((from, span), bytes);
                }
            }
            Preloading::Proved(height, ..) if !self.awaits_segments(chain, height) => {}
            Preloading::Proved(height, span, share) => {
                let begun = self.blocks.get(&height).and_then(|it| it.begun.get(&(from, span)));
                if let Some(bytes) = begun.cloned() {
                    self.handle_segment(chain, height, span, Segment { bytes, share });
                } else {
                    context.tell(from, ToShard::Preloading(Preloading::WantSegment(height, span)));
                }
            }
            Preloading::WantSegment(height, span) => {
                if let Some(task) =
                    self.blocks.get_mut(&height).and_then(|it| it.tasks.get_mut(&span))
                    && task.preloaded_to.take_if(|it| *it == from).is_some()
                {
                    task.deliver(context, height, span);
                }
            }
            Preloading::Held(..) | Preloading::WantProof(_) => {
                context.counters.count(Counter::MessagesOutOfRole);
            }
        }
    }

    pub(crate) fn handle_verifiers_preloading(
        &mut self,
        context: &mut Context,
        from: VerifierId,
        message: &Preloading,
    ) {
        match *message {
            Preloading::Held(height, digest) => {
                if let Some(work) = self.blocks.get_mut(&height) {
                    work.preloads.handle_held(context.now, from, digest);
                }
            }
            Preloading::WantProof(height) => {
                if let Some(work) = self.blocks.get_mut(&height)
                    && let Some(hearing) = &work.hearing
                    && work.preloads.forget(from)
                {
                    context.send(NodeId::of_verifier(from), hearing.request());
                }
            }
            Preloading::Begun { .. } | Preloading::Proved(..) | Preloading::WantSegment(..) => {
                context.counters.count(Counter::MessagesOutOfRole);
            }
        }
    }

    fn awaits_segments(&self, chain: &Chain, height: Height) -> bool {
        height > chain.finality().height && !self.candidates.contains_key(&height)
    }
}

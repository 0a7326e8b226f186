//! What a member has in hand for one block: its own tasks, and the segments that it gathers.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{Block, Height, Level, Piece, Quorum, Seat, Verdict, VerifierId};
use kedge_proof::{MAX_SEGMENTS, Proof, Share, Span};
use kedge_service::Counter;
use kedge_wire::{MAX_COLLEAGUE_BYTES, MAX_PRELOAD_BYTES, Preloading, Rope, ToShard};

use super::{EarlyJob, ProveJob, job::JobHandle, note_time, preloads::Preloads};
use crate::{
    Action, Chain, Experience, Hearing, context::Context, endorsements::Endorsements,
    settings::millis,
};

/// How long to wait for endorsements before asking for them, besides the way.
const ENDORSEMENT_PATIENCE: Duration = millis(50);
/// A proof is a second attempt if it begins this long after its block was closed, or if its last
/// segment comes this long after the gatherer's own.
const LATE_START: Duration = millis(200);
/// The longest proof that is made of colleagues' segments. A verifier takes its length as this
/// member's word that twice as much can be needed, and a colleague may have sent rubbish.
const MAX_JOINED_BYTES: usize = MAX_COLLEAGUE_BYTES / 2;
/// A block with more operations is not held in a second form during its burns.
const MAX_PRELOADED_OPERATIONS: u64 = 1 << 16;

#[derive(Default)]
pub(super) struct Work {
    pub(super) tasks: BTreeMap<Span, Task>,
    pub(super) endorsements: Option<Quorum>,
    /// When to ask colleagues for their endorsements.
    ask_at: Option<Moment>,
    /// What colleagues have proved, for this member to gather. The verifiers will judge it.
    pub(super) received: BTreeMap<Span, Segment>,
    /// What colleagues are still burning for, or were. It counts for nothing until they have ended.
    pub(super) begun: BTreeMap<(Seat, Span), Bytes>,
    pub(super) preloads: Preloads,
    pub(super) hearing: Option<Hearing>,
    /// Acceptances of colleagues' proofs, which the hearing has yet to count.
    pub(super) overheard: BTreeMap<VerifierId, Verdict>,
    is_late: bool,
    /// When this member first proved a segment of it.
    pub(super) proved_at: Option<Moment>,
    /// When the present step began: proving, or verifying.
    pub(super) since: Moment,
}

pub(super) struct Task {
    pub(super) gatherer: Seat,
    /// Present if it is streamed.
    pub(super) share: Option<Share>,
    pub(super) stage: Stage,
    /// The gatherer that was given its bytes during the burn.
    pub(super) preloaded_to: Option<Seat>,
}

pub(super) enum Stage {
    /// For its pieces, for endorsements, or for a thread.
    Waiting,
    Burning(JobHandle),
    Proved(Bytes),
}

/// A proved segment, and the share that it has paid if it was streamed.
#[derive(Clone)]
pub(crate) struct Segment {
    pub(crate) bytes: Bytes,
    pub(crate) share: Option<Share>,
}

impl Work {
    /// Once the block is sealed, drops the tasks that do not fit it, and finds its endorsements.
    pub(super) fn await_endorsements(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        height: Height,
        heard: &mut Endorsements,
    ) {
        let is_wanted = self.endorsements.is_none() && !self.tasks.is_empty();
        let Some(provable) = chain.provable(height).filter(|_| is_wanted) else { return };
        // One that was begun early, and turns out to be all of its block, has not paid for that.
        let whole = Span::whole(&provable.block);
        self.tasks.retain(|&span, task| {
            span.fits(&provable.block) && (span != whole || task.share.is_none())
        });
        self.endorsements = heard.quorum(context, &provable.block.header);
        let (now, closed_at) = (context.now, chain.closed_at(height).unwrap_or(context.now));
        (self.since, self.is_late) = (now, now.since(closed_at) >= LATE_START);
        let next_ask = now + ENDORSEMENT_PATIENCE + context.distances.to_furthest();
        if self.endorsements.is_some() {
            if self.is_gatherer(context) {
                note_time(context, height, Counter::SealingUs, closed_at);
            }
        } else if now >= *self.ask_at.get_or_insert(next_ask) {
            self.ask_at = Some(next_ask);
            context.tell_all(&ToShard::WantEndorsement(height));
        }
    }

    /// Begins what can be begun on the `idle` threads. Nothing is burnt for pieces that are not committed.
    pub(super) fn start_tasks(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        height: Height,
        idle: &mut impl Iterator<Item = usize>,
    ) {
        let provable = chain.provable(height);
        let block = provable.map(|it| &*it.block);
        self.tasks.retain(|span, task| !task.is_waiting() || block.is_none_or(|it| span.fits(it)));
        for (&span, task) in self.tasks.iter_mut().filter(|(_, task)| task.is_waiting()) {
            let is_streamed = task.share.is_some() && context.settings.proof.streamed;
            let is_ready = match provable {
                Some(_) => is_streamed || self.endorsements.is_some(),
                None => is_streamed && chain.has_open_segment(height, span),
            };
            let Some(thread) = is_ready.then(|| idle.next()).flatten() else { continue };
            let operations = block.iter().flat_map(|it| &it.pieces).map(Piece::operations);
            let is_preloaded = context.settings.proof.preloaded
                && context.level(chain) >= Level::EXPLICIT
                && operations.sum::<u64>() <= MAX_PRELOADED_OPERATIONS;
            let handle = JobHandle::new(thread, task.cost(context, block, span), is_preloaded);
            let genesis = context.genesis.clone();
            context.act(match provable {
                Some(it) => Action::Prove(ProveJob::new(genesis, it.clone(), span, &handle).into()),
                None => {
                    let prefix = chain.prefix(span);
                    Action::ProveEarly(
                        EarlyJob::new(genesis, prefix, (height, span), &handle).into(),
                    )
                }
            });
            task.stage = Stage::Burning(handle);
        }
    }

    /// Sends the bytes of its burning tasks to their gatherers, and a gatherer's on to the verifiers.
    pub(super) fn preload(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        height: Height,
        experience: &mut Experience,
    ) {
        // Until the leader has named a gatherer, each task names its own prover.
        let whole = chain.provable(height).map(|it| Span::whole(&it.block));
        let is_whole = whole.is_some_and(|it| self.tasks.contains_key(&it));
        let gathers = self.is_gatherer(context) && (is_whole || !self.begun.is_empty());
        for (&span, task) in &mut self.tasks {
            let Stage::Burning(handle) = &task.stage else { continue };
            let bytes = handle.segment().filter(|it| it.len() <= MAX_PRELOAD_BYTES);
            let Some(bytes) = bytes.filter(|_| task.preloaded_to != Some(task.gatherer)) else {
                continue;
            };
            if task.gatherer != context.seat {
                let begun = Preloading::Begun { height, span, bytes: bytes.clone() };
                context.tell(task.gatherer, ToShard::Preloading(begun));
            } else if !is_whole || Some(span) == whole {
                self.preloads.add(bytes);
            }
            task.preloaded_to = Some(task.gatherer);
        }
        if gathers {
            self.preloads.advance(context, height, experience);
        }
    }

    /// Begins the hearing, if this member is the gatherer and has segments for all of `block`.
    pub(super) fn gather(&mut self, context: &mut Context, block: &Block) {
        let Some(endorsements) = self.endorsements.as_ref().filter(|_| self.is_gatherer(context))
        else {
            return;
        };
        let Some(segments) = self.chain_of_segments(block) else { return };
        let envelope =
            Proof::envelope(&block.header, endorsements, &context.enrolment, segments.len());
        let proof = Rope([vec![envelope.into()], segments].concat());
        context.counters.count(Counter::ProofsMade);
        note_time(context, block.header.height(), Counter::ProvingUs, self.since);
        self.since = context.now;
        self.is_late |= self.proved_at.is_some_and(|at| context.now.since(at) >= LATE_START);
        let hearing = Hearing::new(block.header, endorsements.clone(), proof, context.seat)
            .preferring(self.preloads.holders());
        self.hearing = Some(if self.is_late { hearing.hurried() } else { hearing });
    }

    fn is_gatherer(&self, context: &Context) -> bool {
        self.tasks.values().any(|task| task.gatherer == context.seat)
    }

    /// Segments that cover `block`, in order. A member that is told to prove a block whole uses no
    /// colleague's work, since that is what the leader falls back on when some was bad.
    fn chain_of_segments(&self, block: &Block) -> Option<Vec<Bytes>> {
        let whole = Span::whole(block);
        if let Some(task) = self.tasks.get(&whole) {
            return Some(vec![task.segment()?.bytes]);
        }
        let own = self.tasks.iter().filter_map(|(&span, task)| Some((span, task.segment()?)));
        let received = self.received.iter().map(|(&span, segment)| (span, segment.clone()));
        let mut all = Vec::from_iter(received.chain(own));
        all.sort_by_key(|(span, _)| span.end);
        let chain = cover(block, &all, Vec::new())?;
        let segments = Vec::from_iter(chain.into_iter().map(|(_, segment)| segment.bytes.clone()));
        (segments.iter().map(Bytes::len).sum::<usize>() <= MAX_JOINED_BYTES).then_some(segments)
    }
}

/// Extends `chain` with some of `all` until it covers `block`, and has paid for it. Longer segments are
/// tried first, because a new leader may have joined two that were lost. Its predecessor may have
/// left some that lead nowhere.
fn cover<'a>(
    block: &Block,
    all: &'a [(Span, Segment)],
    chain: Vec<&'a (Span, Segment)>,
) -> Option<Vec<&'a (Span, Segment)>> {
    let reached = chain.last().map_or(0, |(span, _)| span.end);
    if reached == Span::whole(block).end {
        return is_paid_for(block, &chain).then_some(chain);
    }
    let follows = |(span, _): &&(Span, Segment)| span.start == reached && span.end > reached;
    let mut next = all.iter().rev().filter(follows).take_while(|_| chain.len() < MAX_SEGMENTS);
    next.find_map(|it| cover(block, all, [&chain[..], &[it]].concat()))
}

/// Segments that two leaders have priced could together fall short of the block's cost.
fn is_paid_for(block: &Block, chain: &[&(Span, Segment)]) -> bool {
    if chain.iter().all(|(_, segment)| segment.share.is_none()) {
        return true;
    }
    let all = Span::whole(block).operations(&block.pieces);
    let paid = |(span, segment): &&(Span, Segment)| {
        segment.share.unwrap_or_else(|| Share::at_most(span.operations(&block.pieces), all))
    };
    Share::unpaid(chain.iter().map(paid)) == Share(0)
}

impl Task {
    pub(super) fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting)
    }

    /// What it costs if it begins now, when its block may be sealed or not.
    pub(super) fn cost(&self, context: &Context, block: Option<&Block>, span: Span) -> Duration {
        match block {
            Some(block) => context.settings.proof.of_task(block, span, self.share),
            None => context.settings.proof.of_share(self.share.unwrap_or(Share::WHOLE)),
        }
    }

    pub(super) fn segment(&self) -> Option<Segment> {
        match &self.stage {
            Stage::Proved(bytes) => Some(Segment { bytes: bytes.clone(), share: self.share }),
            Stage::Waiting | Stage::Burning { .. } => None,
        }
    }

    /// Sends the segment to its gatherer, if it is proved and the gatherer is a colleague.
    pub(super) fn deliver(&self, context: &mut Context, height: Height, span: Span) {
        let segment = self.segment().filter(|_| self.gatherer != context.seat);
        let Some(Segment { bytes, share }) = segment else { return };
        let message = match share {
            _ if self.preloaded_to == Some(self.gatherer) => {
                ToShard::Preloading(Preloading::Proved(height, span, share))
            }
            Some(share) => ToShard::StreamedSegment { height, span, share, bytes },
            None => ToShard::Segment { height, span, bytes },
        };
        context.tell(self.gatherer, message);
    }
}

//! A gatherer's sending of one block's segments to two verifiers, while they are still being burnt for.
//!
//! A proof can take longer to send than to check. Its bytes exist when its burns begin, so they travel
//! meanwhile, and a verifier that is slow to take them is replaced before anybody waits for it.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kedge_committee::Moment;
use kedge_ledger::{ACCEPTANCES, Height, NodeId, VerifierId};
use kedge_service::Counter;
use kedge_wire::{Digest, MAX_PRELOAD_BYTES, Preload, ToVerifier};

use super::MAX_SPANS;
use crate::{Experience, context::Context, hearing::turn_of, settings::millis};

/// A verifier is late with a segment once it has taken twice as long as the other, and this much more.
const GRACE: Duration = millis(30);
/// While neither has taken anything, both may be dead, and the other counts as taking this long.
const UNKNOWN_BEST: Duration = millis(150);
/// The most verifiers that are replaced for one block.
const MAX_REPLACED: usize = 2;

#[derive(Default)]
pub(super) struct Preloads {
    segments: Vec<(Digest, Bytes)>,
    /// Two, and any that have been replaced.
    targets: BTreeMap<VerifierId, Target>,
}

#[derive(Default)]
struct Target {
    sent: BTreeMap<Digest, Sending>,
    is_replaced: bool,
    /// Whether it has been asked for a verdict on what it holds.
    is_asked: bool,
}

struct Sending {
    /// When its receipt could come at the earliest.
    due_at: Moment,
    /// How much later that came.
    took: Option<Duration>,
}

impl Preloads {
    pub(super) fn add(&mut self, bytes: &Bytes) {
        let is_new = self.segments.iter().all(|(_, known)| known != bytes);
        if is_new && self.segments.len() < MAX_SPANS && bytes.len() <= MAX_PRELOAD_BYTES {
            self.segments.push((Digest::of(bytes), bytes.clone()));
        }
    }

    /// Sends each verifier what it lacks.
    pub(super) fn advance(
        &mut self,
        context: &mut Context,
        height: Height,
        experience: &mut Experience,
    ) {
        let now = context.now;
        if self.segments.is_empty() || experience.is_cut_off(now) {
            return;
        }
        if let Some((_, late, sending, best)) = self.first_late(experience).filter(|it| now >= it.0)
            && !context.machine.is_waking(now)
            && !experience.is_swamped()
        {
            experience.compare(now, late, now.since(sending.due_at), best);
            self.targets.entry(late).or_default().is_replaced = true;
            context.counters.count(Counter::VerifiersReplaced);
        }
        let (count, turn) = (context.roster.verifiers.len(), turn_of(context.shard, height));
        while self.targets.values().filter(|it| !it.is_replaced).count() < ACCEPTANCES
            && let Some(verifier) =
                experience.choose(now, (count, turn), |it| !self.targets.contains_key(&it))
        {
            self.targets.insert(verifier, Target::default());
        }
        for (digest, bytes) in &self.segments {
            for (&verifier, target) in self.targets.iter_mut().filter(|it| !it.1.is_replaced) {
                target.send(context, (verifier, height), *digest, bytes);
            }
        }
    }

    /// When a verifier will next be late.
    pub(super) fn deadline(&self, experience: &Experience) -> Option<Moment> {
        self.first_late(experience).map(|it| it.0)
    }

    pub(super) fn handle_held(&mut self, now: Moment, verifier: VerifierId, digest: Digest) {
        if let Some(sending) =
            self.targets.get_mut(&verifier).and_then(|it| it.sent.get_mut(&digest))
        {
            sending.took.get_or_insert(now.since(sending.due_at));
        }
    }

    /// The verifiers that have been sent anything and are not still late, by the bytes that they lack.
    pub(super) fn holders(&self) -> Vec<VerifierId> {
        let is_late = |it: &Target| it.is_replaced && it.sent.values().any(|it| it.took.is_none());
        let mut holders = Vec::from_iter(self.targets.keys().copied());
        holders.retain(|it| !is_late(&self.targets[it]));
        holders.sort_by_key(|it| self.lacking_bytes(&self.targets[it]));
        holders
    }

    /// Sends `request`. The first time, that leaves out the segments which `verifier` has been sent.
    pub(super) fn ask(&mut self, context: &mut Context, verifier: VerifierId, request: ToVerifier) {
        let (to, height) = (NodeId::of_verifier(verifier), request.height);
        let target = self.targets.get_mut(&verifier).filter(|it| !it.is_asked);
        let parts = request.proof.0.split_first();
        let parts = parts.filter(|(_, all)| all.iter().all(|it| it.len() <= MAX_PRELOAD_BYTES));
        let (Some(target), Some((envelope, segments))) = (target, parts) else {
            return context.send(to, request);
        };
        let digest_of = |bytes: &Bytes| {
            let known = self.segments.iter().find(|(_, known)| known == bytes);
            known.map_or_else(|| Digest::of(bytes), |it| it.0)
        };
        let digests = Vec::from_iter(segments.iter().map(digest_of));
        for (&digest, bytes) in digests.iter().zip(segments) {
            target.send(context, (verifier, height), digest, bytes);
        }
        target.is_asked = true;
        context.send(to, Preload::Proof { height, envelope: envelope.clone(), segments: digests });
    }

    /// Forgets what `verifier` was sent, and tells whether a request had counted on that.
    pub(super) fn forget(&mut self, verifier: VerifierId) -> bool {
        self.targets.remove(&verifier).is_some_and(|it| it.is_asked)
    }

    /// When the first verifier is late, with what, and how long the other took for that. While both are
    /// slow, the cause may be this member's own link, which a third would only load further.
    fn first_late(
        &self,
        experience: &Experience,
    ) -> Option<(Moment, VerifierId, &Sending, Duration)> {
        let may_replace = self.targets.len() < ACCEPTANCES + MAX_REPLACED;
        let all = self.targets.iter().filter(|(_, it)| may_replace && !it.is_replaced);
        let sent = all.flat_map(|(&verifier, it)| it.sent.iter().map(move |it| (verifier, it)));
        let mut receipts = self.targets.values().flat_map(|it| it.sent.values());
        let are_silent = self.targets.len() == ACCEPTANCES && receipts.all(|it| it.took.is_none());
        let late =
            sent.filter(|(_, (_, it))| it.took.is_none()).filter_map(|(to, (digest, it))| {
                let best = self.targets.values().find_map(|other| other.sent.get(digest)?.took);
                let excused_until = experience.distances.outflow.excuses_until(
                    NodeId::of_verifier(to),
                    it.due_at,
                    best,
                );
                let best = best.or(are_silent.then_some(UNKNOWN_BEST))?;
                Some((excused_until.max(it.due_at + 2 * best + GRACE), to, it, best))
            });
        late.min_by_key(|it| it.0)
    }

    fn lacking_bytes(&self, target: &Target) -> usize {
        let is_held = |digest| target.sent.get(digest).is_some_and(|it| it.took.is_some());
        self.segments.iter().filter(|(digest, _)| !is_held(digest)).map(|it| it.1.len()).sum()
    }
}

impl Target {
    fn send(
        &mut self,
        context: &mut Context,
        (verifier, height): (VerifierId, Height),
        digest: Digest,
        bytes: &Bytes,
    ) {
        self.sent.entry(digest).or_insert_with(|| {
            let segment = Preload::Segment { height, digest, bytes: bytes.clone() };
            context.send(NodeId::of_verifier(verifier), segment);
            let due_at = context.now + context.distances.verifier(verifier).round_trip;
            Sending { due_at, took: None }
        });
    }
}

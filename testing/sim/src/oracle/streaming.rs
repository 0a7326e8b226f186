//! Which burns may have been streamed, and so need not wait for their block's endorsements.
//!
//! A task that a member deals itself is in no message, so it is inferred as narrowly as can be.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{Height, MAJORITY, NodeId, ShardId};
use kedge_proof::Span;
use kedge_wire::{Message, ProofTask, ToShard};

use super::shard_of;

#[derive(Default)]
pub(crate) struct Streaming {
    /// The shards at level 5 or above.
    shards: BTreeSet<ShardId>,
    /// The streamed tasks that have reached each member.
    delivered: BTreeSet<(NodeId, Height, Span)>,
    /// Each member and block that it could deal, and whether it could while that was open.
    dealers: BTreeMap<(NodeId, Height), bool>,
    /// The blocks of which something has been streamed, each with the count of pulses before that.
    blocks: BTreeMap<(Option<ShardId>, Height), u64>,
    /// How many pulses have been delivered.
    pulses: u64,
    /// For each member, the number of the last pulse that reached it from each colleague.
    heard: BTreeMap<NodeId, BTreeMap<NodeId, u64>>,
}

impl Streaming {
    /// Takes a message that reaches `to`, whether or not its sender is honest.
    pub(crate) fn delivered(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match message {
            Message::Shard(ToShard::ProveStreamed(task, _)) => {
                self.delivered.insert((to, task.height, task.span));
                self.note_streamed(to, task.height);
            }
            Message::Shard(ToShard::FullPulse(full)) => {
                self.shards.extend(shard_of(to));
                full.shares.iter().for_each(|it| self.note_streamed(to, it.0));
                self.pulses += 1;
                self.heard.entry(to).or_default().insert(from, self.pulses);
            }
            _ => {}
        }
    }

    /// `node` is leading, with these blocks `sealed` and `anchored`.
    pub(crate) fn led(&mut self, node: NodeId, sealed: Height, anchored: Height) {
        for height in (anchored.next().0..=sealed.0).map(Height) {
            self.dealers.entry((node, height)).or_default();
        }
        self.dealers.insert((node, sealed.next()), true);
    }

    /// `node` has sent a streamed task, as a deputy does too.
    pub(super) fn dealt(&mut self, node: NodeId, task: &ProofTask) {
        self.dealers.entry((node, task.height)).or_default();
        self.note_streamed(node, task.height);
    }

    fn note_streamed(&mut self, member: NodeId, height: Height) {
        self.blocks.entry((shard_of(member), height)).or_insert(self.pulses);
    }

    /// A follower gets pulses only from colleagues that have no leader, and a deputy needs a majority.
    fn may_have_deputised(&self, member: NodeId, since_pulse: u64) -> bool {
        let heard = self.heard.get(&member).into_iter().flat_map(BTreeMap::values);
        1 + heard.filter(|&&pulse| pulse > since_pulse).count() >= MAJORITY
    }

    /// Only a block's leader can begin to stream it. Whoever deals it later can only go on with that.
    pub(super) fn excuses(&self, prover: NodeId, height: Height, span: Span) -> bool {
        let streamed = self.blocks.get(&(shard_of(prover), height));
        let may_be_own = match self.dealers.get(&(prover, height)) {
            Some(&open) => open || streamed.is_some(),
            None => streamed.is_some_and(|&since| self.may_have_deputised(prover, since)),
        };
        self.delivered.contains(&(prover, height, span))
            || may_be_own && shard_of(prover).is_some_and(|it| self.shards.contains(&it))
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Seat, testing::shard};
    use kedge_proof::Share;

    use super::*;

    #[test]
    fn only_the_span_that_was_dealt_is_excused_and_a_leader_only_for_the_blocks_of_its_lead() {
        let [leader, follower, heir, ..] = Seat::ALL.map(|seat| NodeId::Shard(shard(0), seat));
        let [span, other] = [0, 1].map(|start| Span { start, end: 2 });
        let mut streaming = Streaming::default();
        streaming.led(leader, Height(4), Height(3));
        assert!(!streaming.excuses(leader, Height(5), span), "level 4");
        streaming.delivered(follower, leader, &ToShard::FullPulse(Default::default()).into());
        let excused = [3, 4, 5, 6].map(|height| streaming.excuses(leader, Height(height), span));
        assert_eq!(excused, [false, false, true, false]);

        streaming.led(heir, Height(5), Height(3));
        assert!(!streaming.excuses(heir, Height(5), other));
        let task = ProofTask { height: Height(5), span, gatherer: Seat::ALL[1] };
        streaming.delivered(leader, follower, &ToShard::ProveStreamed(task, Share(1)).into());
        assert!(streaming.excuses(heir, Height(5), other));
        assert_eq!(
            [span, other].map(|it| streaming.excuses(follower, Height(5), it)),
            [true, false]
        );
    }

    #[test]
    fn a_follower_is_excused_for_a_streamed_block_only_once_two_colleagues_have_turned_to_it() {
        let [deputy, second, third, _, leader] = Seat::ALL.map(|it| NodeId::Shard(shard(0), it));
        let [span, rest] = [0, 1].map(|start| Span { start, end: start + 1 });
        let pulse = ToShard::FullPulse(Default::default()).into();
        let task = ProofTask { height: Height(5), span, gatherer: Seat::ALL[0] };
        let mut streaming = Streaming::default();
        streaming.delivered(third, deputy, &pulse);
        streaming.delivered(leader, deputy, &ToShard::ProveStreamed(task, Share(1)).into());
        streaming.delivered(second, deputy, &pulse);
        streaming.delivered(second, deputy, &pulse);
        assert!(!streaming.excuses(deputy, Height(5), rest));

        streaming.delivered(third, deputy, &pulse);
        let excused = [4, 5, 6].map(|height| streaming.excuses(deputy, Height(height), rest));
        assert_eq!(excused, [false, true, false]);
    }
}

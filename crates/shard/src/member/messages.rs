//! Which of a member's machines takes each message, and from whom.

use kedge_ledger::{Anchor, Height, NodeId, Seat, ShardId, Verdict};
use kedge_service::{Counter, Overload};
use kedge_wire::{Detour, Errand, FullPulse, Moving, ToMain, ToShard};

use super::Member;
use crate::{
    Action,
    chain::Diverged,
    endorsements::{Endorsements, is_within_reach},
    leader::{Copies, Homes},
    prover::Segment,
    recertifying::Recertifying,
};

impl Member {
    /// Takes a message from another node, or from this one.
    pub fn handle_message(&mut self, from: NodeId, message: ToShard) {
        match (from, message) {
            (NodeId::Shard(shard, seat), message) if shard == self.context.shard => {
                self.handle_colleague(seat, message);
            }
            (NodeId::Shard(shard, seat), ToShard::Pull(pull)) => {
                self.pulls.hold(&self.context, (shard, seat), &pull);
                if let Some(leader) = &mut self.leader {
                    leader.handle_pull(&mut self.context, &self.chain, (shard, seat), pull);
                } else if pull.settled.is_some() {
                    // The destination may be unable to reach this shard's leader.
                    let colleagues = self.context.seat.others();
                    colleagues.for_each(|it| self.context.tell(it, ToShard::Pull(pull.clone())));
                }
            }
            (NodeId::Shard(shard, seat), ToShard::Moving(message)) => {
                self.handle_moving((shard, seat), message);
            }
            (NodeId::Shard(shard, seat), ToShard::Detour(it)) if it.from == (shard, seat) => {
                if matches!(&it.errand, Errand::Pull(pull) if pull.lacks_disk) {
                    self.context.warned_at.insert(shard, self.context.now);
                }
                self.context.tell(it.to, ToShard::Detour(it));
            }
            (NodeId::Shard(shard, seat), ToShard::Receipts(receipts)) => {
                if let Some(leader) = &mut self.leader {
                    leader.inbox.handle_receipts(&mut self.context, (shard, seat), receipts);
                }
            }
            (NodeId::Shard(shard, seat), ToShard::Nudge) => {
                if let Some(leader) = &mut self.leader {
                    leader.inbox.handle_nudge(&mut self.context, (shard, seat));
                }
            }
            (NodeId::Main(seat), ToShard::Anchors(anchors)) => self.handle_anchors(seat, anchors),
            (NodeId::Main(_), ToShard::Certificate(main)) => {
                Recertifying::handle_offers(&self.context, self.chain.outbox_mut(), &[&main]);
            }
            (NodeId::Main(_), ToShard::WantMainBlock(height, main)) => {
                let is_needed = height > self.chain.main_height();
                if !is_needed {
                    self.context.send(from, ToMain::HasMainBlock(self.chain.main_height()));
                }
                if let (Some(leader), Some(main)) = (&mut self.leader, main)
                    && main.block.height >= height
                    && (is_needed || leader.obstacle() != Some(Overload::Disk))
                {
                    leader.anchoring.handle_main_block(&self.context, main);
                }
            }
            (NodeId::Main(_), ToShard::WantLogged(edition)) => {
                if edition <= self.chain.edition() {
                    self.context.send(from, ToMain::Logged(self.chain.edition()));
                }
            }
            // Its signature covers neither the block nor the prover, so it is not taken second-hand.
            (_, ToShard::Verdict { height, prover, verdict })
                if from.verifier() == Some(verdict.verifier) =>
            {
                self.handle_verdict(height, prover, verdict);
            }
            (_, ToShard::Preloading(message)) if let Some(verifier) = from.verifier() => {
                self.prover.handle_verifiers_preloading(&mut self.context, verifier, &message);
            }
            _ => self.context.counters.count(Counter::MessagesOutOfRole),
        }
    }

    /// The connection to `node` was closed or refused.
    pub fn handle_link_down(&mut self, node: NodeId) {
        if let Some(verifier) = node.verifier() {
            self.prover.handle_link_down(&self.context, verifier);
        }
        if let (Some(leader), NodeId::Shard(shard, seat)) = (&mut self.leader, node) {
            if shard == self.context.shard {
                leader.turns.handle_link_down(self.context.now, seat);
            }
            leader.inbox.handle_link_down(&mut self.context, (shard, seat));
        }
    }

    /// More has come of a long message from `node`.
    /// Tells whether an answer of that node's is awaited.
    pub fn handle_arriving(&mut self, node: NodeId) -> bool {
        let (Some(leader), NodeId::Shard(shard, seat)) = (&mut self.leader, node) else {
            return false;
        };
        leader.arrivals.handle_arriving(self.context.now, (shard, seat))
    }

    pub(super) fn handle_colleague(&mut self, seat: Seat, message: ToShard) {
        let Self { context, chain, endorsements, prover, leader, .. } = self;
        match message {
            ToShard::Endorsement { height, header, signature } => {
                if let Some(leader) = leader.as_mut().filter(|_| is_within_reach(chain, height)) {
                    leader.turns.handle_endorsement(seat, height);
                }
                if let Err(Diverged(height)) =
                    endorsements.handle_endorsement(chain, seat, height, (header, signature))
                {
                    context.act(Action::Diverged(height));
                }
            }
            ToShard::Pull(pull) => {
                if let Some((leader, evidence)) = leader.as_mut().zip(pull.settled) {
                    leader.channels.handle_settled(context, chain, evidence);
                }
            }
            ToShard::WantEndorsement(height) => {
                Endorsements::handle_want(context, chain, seat, height);
                if leader.is_some() {
                    endorsements.relay(context, chain, seat, height);
                }
            }
            ToShard::Endorsed(height, quorum) => {
                endorsements.handle_relayed(context, chain, height, quorum);
            }
            ToShard::Prove(task) => prover.handle_task(context, chain, seat, task),
            ToShard::ProveStreamed(task, share) => {
                prover.handle_paying_task(context, chain, seat, (task, Some(share)));
            }
            ToShard::StreamedSegment { height, span, share, bytes } => {
                prover.handle_segment(chain, height, span, Segment { bytes, share: Some(share) });
            }
            ToShard::Segment { height, span, bytes } => {
                prover.handle_segment(chain, height, span, Segment { bytes, share: None });
            }
            ToShard::Preloading(it) => {
                prover.handle_colleagues_preloading(context, chain, seat, it)
            }
            ToShard::Proved(candidate) => {
                let height = candidate.header.height();
                prover.handle_candidate(context, chain, seat, *candidate);
                if let (Some(leader), Some(candidate)) = (leader, prover.candidate(height)) {
                    leader.turns.handle_proved(context, seat, height);
                    if seat != context.seat {
                        leader.anchoring.relay(context, candidate);
                    }
                }
            }
            ToShard::Pulse(pulse) => {
                self.handle_pulse(seat, FullPulse { pulse, ..FullPulse::default() });
            }
            ToShard::FullPulse(full) => self.handle_pulse(seat, full),
            ToShard::Detour(detour) => self.handle_detour(seat, detour),
            ToShard::Moving(Moving::Short(source))
                if source != context.shard && source.index() < context.roster.committees.len() =>
            {
                context.tell_shard(source, &Moving::Short(source));
            }
            _ => context.counters.count(Counter::MessagesOutOfRole),
        }
    }

    fn handle_anchors(&mut self, from: Seat, anchors: Vec<Anchor>) {
        let offered = Vec::from_iter(anchors.iter().map(|anchor| &anchor.main));
        Recertifying::handle_offers(&self.context, self.chain.outbox_mut(), &offered);
        match &mut self.leader {
            Some(it) => it.anchoring.handle_anchors(&self.context, &self.chain, from, anchors),
            None => self.last_anchors = Some((from, anchors)),
        }
    }

    fn handle_pulse(&mut self, seat: Seat, full: FullPulse) {
        let turns = self.leader.as_mut().map(|it| &mut it.turns).or(self.deputy.as_mut());
        if let Some(turns) = turns {
            turns.handle_pulse(&self.context, seat, &full.pulse);
        }
        self.pulses.hear(self.context.now, seat, full);
    }

    /// A colleague may speak only for a leader that cannot be heard. If it could for any member, it
    /// could spoil every answer from a shard, whoever was asked.
    fn handle_detour(&mut self, by: Seat, Detour { from, errand, .. }: Detour) {
        let Self { context, chain, leader: Some(leader), .. } = self else { return };
        match (errand, context.bypass(from)) {
            (Errand::Pull(pull), Some(_)) => leader.handle_pull(context, chain, from, pull),
            (Errand::Moving(message), Some(_)) => self.handle_moving(from, message),
            (Errand::Pull(pull), None) => {
                leader.channels.handle_relayed_credits(context, chain, from.0, pull.credited);
                if pull.lacks_disk {
                    leader.channels.handle_warning(context, from.0, by);
                }
            }
            (_, None) => {}
        }
    }

    fn handle_moving(&mut self, from: (ShardId, Seat), message: Moving) {
        let Self { context, chain, leader, .. } = self;
        match (message, leader) {
            (Moving::Short(_), leader) => {
                context.warned_at.insert(from.0, context.now);
                if let Some(leader) = leader {
                    leader.channels.handle_shortage(context, from.0);
                }
            }
            (Moving::WantAccounts(wanted), _) => {
                self.handle_moving(from, Moving::WantFewAccounts(u32::MAX, wanted));
            }
            (Moving::WantFewAccounts(most, wanted), leader) => {
                let none = Copies::default();
                let copies = leader.as_ref().map_or(&none, |it| &it.departures.copies);
                context.tell_member(
                    from,
                    Moving::Accounts(copies.parcels(chain, &wanted, most as usize)),
                );
            }
            (Moving::WantSize(hand_over), _) => {
                if let Some(size) = chain.size_of(&hand_over) {
                    let signed =
                        kedge_ledger::Signed::new(context.genesis.id(), size, &context.key);
                    context.tell_member(from, Moving::Size(signed.into()));
                }
            }
            (Moving::WantTime(hand_over), _) => {
                let has_left = chain.map().home(hand_over.bucket).epoch >= hand_over.epoch;
                if let Some(time) = chain.time().filter(|_| has_left) {
                    context.tell_member(from, Moving::Time(hand_over, time));
                }
            }
            (Moving::WantHomes(map), _) => {
                context.tell_member(from, Moving::Homes(chain.news_for(&map)));
            }
            (_, None) => {}
            (Moving::Offer(all), Some(it)) => it.arrivals.handle_offer(context, chain, from, all),
            (Moving::Order(order), Some(it)) => it.arrivals.handle_order(context, order),
            (Moving::Size(size), Some(it)) => it.arrivals.handle_size(context, from, *size),
            (Moving::Time(of, time), Some(it)) => it.arrivals.handle_time(from, of, time),
            (Moving::Staged(all), Some(it)) => it.departures.copies.handle_staged(from.0, &all),
            (Moving::Accounts(parcels), Some(it)) => {
                it.arrivals.handle_parcels(context.now, from, parcels)
            }
            (Moving::Epochs(sum), Some(_)) => Homes::handle_sum(context, chain, from, sum),
            (Moving::Homes(pages), Some(it)) => it.homes.handle_pages(context, chain, pages),
            (Moving::Stranded(all), Some(it)) => {
                it.homes.handle_stranded(context, chain, from.0, &all)
            }
        }
    }

    fn handle_verdict(&mut self, height: Height, prover: Seat, verdict: Verdict) {
        let context = &mut self.context;
        if !verdict.is_genuine(context.genesis.id(), &context.roster) {
            return context.counters.count(Counter::MessagesOutOfRole);
        }
        if prover == context.seat {
            self.prover.handle_verdict(context, height, verdict);
        } else {
            self.prover.overhear(&self.chain, height, verdict);
        }
        if !verdict.finding.accepted {
            let verifier = NodeId::of_verifier(verdict.verifier);
            let alarm = format!("{verifier} rejected seat {prover}'s proof of block {height}");
            tracing::error!("{alarm}");
            context.counters.count(Counter::ProofsRejected);
            self.last_rejection = Some((context.now, alarm));
            if let Some(leader) = &mut self.leader {
                leader.turns.handle_rejection(context.now, height, prover);
            }
        }
    }
}

//! Proving in segments, with the usual proofs of a second and blocks of half a second.
//!
//! The oracle checks in every run that nothing is burned early, or sent before its burn has ended.

mod distance;
mod failures;
mod fallback;
mod form;
mod handovers;
mod shared;
mod slowness;
mod stalls;
mod starved;
mod streamed;
mod stuck;
mod theft;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use kedge_ledger::{
    Checked, Height, NodeId, Nonce, Record, Ticket,
    testing::{account, shard},
};
use kedge_service::{Counter, Failure, Refusal, Reply, Request, RequestId};

use super::{Check, Mode, Notice, Plan, Run, Stop, committee, in_both_modes};
use crate::{
    agenda::{Time, millis, seconds},
    oracle::{Burn, records_in},
    run::PATIENCE,
};

/// The time between two payments, which gives a block twenty pieces.
const GAP: Duration = millis(25);
const RETRY: Duration = millis(100);
/// The longest credit while four followers prove segments, and while they prove whole blocks.
const SEGMENTED_WAIT: Duration = millis(1000);
const WHOLE_WAIT: Duration = millis(1650);

/// Two shards, and a steady load of payments from the first to the second.
struct Steady {
    run: Run,
    /// The first shard's members, as they were at the start.
    leader: NodeId,
    followers: [NodeId; 4],
    next_payment: Time,
    /// When the client gives up on a leader that has failed. It reaches no other until then.
    searches_at: Time,
    next_nonce: Nonce,
    /// Each payment that has had no answer, and when it is sent again.
    unanswered: BTreeMap<Nonce, (Time, Checked)>,
    awaited: BTreeMap<RequestId, Ticket>,
    /// The deliveries that were awaited at a member that then gave up the lead.
    refused: Vec<Ticket>,
    /// When each payment was made, until it is credited.
    uncredited: BTreeMap<Nonce, Time>,
    /// When each credited payment was made, and how long it took.
    waits: Vec<(Time, Duration)>,
}

/// What came of a stretch of that load.
#[derive(Debug)]
struct Stretch {
    /// The longest time from a payment to its credit. One that still waits counts too.
    longest: Duration,
    /// The first shard's blocks that became final, and how many of them were cut.
    heights: Range<u64>,
    cut: usize,
}

impl Steady {
    fn idle(mode: Mode) -> Check<Self> {
        Self::idle_with(mode, |_| ())
    }

    fn idle_with(mode: Mode, change: impl FnOnce(&mut Plan)) -> Check<Self> {
        let mut plan = Plan::quiet(2);
        (plan.settings.block, plan.settings.proof) = Default::default();
        plan.settings.proof.segments = mode.pick(1, 4);
        plan.setup = kedge_ledger::testing::Setup::new(2, vec![1 << 30; 8]);
        change(&mut plan);
        let mut run = Run::started(plan)?;
        let (leader, followers) = run.leader_and_followers(committee(0))?;
        let (next_payment, next_nonce, unanswered, awaited, uncredited) = Default::default();
        Ok(Self {
            run,
            leader,
            followers,
            next_payment,
            searches_at: Time::ZERO,
            next_nonce,
            unanswered,
            awaited,
            refused: Vec::new(),
            uncredited,
            waits: Vec::new(),
        })
    }

    /// The load has gone on until blocks are cut in four.
    fn new() -> Check<Self> {
        let mut steady = Self::idle(Mode::Segmented)?;
        steady.load(seconds(4))?;
        Ok(steady)
    }

    fn load(&mut self, length: Duration) -> Check<Stretch> {
        let (first, end) = (self.final_height().next(), self.run.world.now + length);
        let mut longest = Duration::ZERO;
        while self.run.world.now < end {
            if self.run.world.now >= self.next_payment {
                self.pay();
            }
            longest = longest.max(self.follow(self.next_payment.min(end))?);
        }
        let longest = self.uncredited.values().map(|&at| end - at).fold(longest, Duration::max);
        let heights = first.0..self.final_height().next().0;
        let is_cut = |&height: &u64| self.is_cut(height);
        Ok(Stretch { longest, cut: heights.clone().filter(is_cut).count(), heights })
    }

    /// The p99 of the credits of the payments that are made in the next `length`.
    fn p99(&mut self, length: Duration) -> Check<Duration> {
        let window = self.run.world.now..self.run.world.now + length;
        self.load(length + seconds(4))?;
        assert!(self.uncredited.values().all(|at| *at >= window.end), "some are not credited");
        let chosen = self.waits.iter().filter(|(at, _)| window.contains(at));
        let mut waits = Vec::from_iter(chosen.map(|it| it.1));
        waits.sort();
        Ok(waits[waits.len() * 99 / 100])
    }

    fn pay(&mut self) {
        let Run { world, clients, .. } = &mut self.run;
        let (_, payment) = clients.wallets.pay(account(0), account(1), 1);
        self.unanswered.insert(self.next_nonce, (world.now, payment));
        self.uncredited.insert(self.next_nonce, world.now);
        (self.next_nonce, self.next_payment) = (self.next_nonce.next(), world.now + GAP);
    }

    fn submit(&mut self) {
        let world = &mut self.run.world;
        if let Some(leader) = world.leader(committee(1)) {
            for ticket in self.refused.drain(..) {
                self.awaited.insert(world.ask(leader, Request::AwaitDelivery(ticket)), ticket);
            }
        }
        let leader = world.leader(committee(0));
        let Some(leader) = leader.filter(|_| world.now >= self.searches_at) else { return };
        for (due, payment) in self.unanswered.values_mut() {
            if *due <= world.now {
                *due = world.now + RETRY;
                world.ask(leader, Request::Submit(payment.clone()));
            }
        }
    }

    /// Runs until `end`, waits at the destination for each receipt, and gives the longest credit.
    fn follow(&mut self, end: Time) -> Check<Duration> {
        self.submit();
        let mut longest = Duration::ZERO;
        let is_reply = |notice: &Notice| matches!(notice, Notice::Response(_, Some(_)));
        while let Some(Notice::Response(id, Some(reply))) = self.run.run_until(end, is_reply)? {
            let reply = match reply {
                Ok(reply) => reply,
                Err(
                    Failure::Refused(Refusal::NotLeader(_) | Refusal::NoMajority)
                    | Failure::Unknown,
                ) => {
                    self.refused.extend(self.awaited.remove(&id));
                    continue;
                }
                Err(_) => continue,
            };
            let world = &mut self.run.world;
            // A wait for a delivery ends after some seconds, and is then begun again.
            if let (Some(ticket), Reply::Record(None)) = (self.awaited.remove(&id), &reply) {
                let leader = world.leader(committee(1)).expect("the destination is left alone");
                self.awaited.insert(world.ask(leader, Request::AwaitDelivery(ticket)), ticket);
            }
            for recorded in records_in(&reply) {
                match (recorded.record, world.leader(committee(1))) {
                    (Record::Sent(transfer, ticket), Some(leader)) => {
                        self.unanswered.remove(&transfer.nonce);
                        let awaited = world.ask(leader, Request::AwaitDelivery(ticket));
                        self.awaited.insert(awaited, ticket);
                    }
                    (Record::Received(receipt, ..), _) => {
                        let paid_at = self.uncredited.remove(&receipt.transfer().nonce);
                        self.waits.extend(paid_at.map(|at| (at, world.now - at)));
                        longest = longest.max(world.now - paid_at.unwrap_or(world.now));
                    }
                    _ => {}
                }
            }
        }
        Ok(longest)
    }

    /// Keeps up the load until the first burn for the next block has begun, and gives its height.
    fn await_burn(&mut self) -> Check<u64> {
        let mut heights = self.final_height().next().0..;
        let height = heights.find(|&it| self.burns(it).is_empty()).expect("they are endless");
        let end = self.run.world.now + PATIENCE;
        while self.burns(height).is_empty() {
            assert!(self.run.world.now < end, "block {height} is never proved");
            self.load(millis(1))?;
        }
        Ok(height)
    }

    fn final_height(&self) -> Height {
        self.run.world.oracle.final_height(shard(0))
    }

    fn burns(&self, height: u64) -> &[Burn] {
        self.run.world.oracle.burns.of(shard(0), Height(height))
    }

    /// A whole block has only one segment, however often that is proved.
    fn is_cut(&self, height: u64) -> bool {
        self.burns(height).windows(2).any(|pair| pair[0].segment != pair[1].segment)
    }

    /// The CPU time of every burn that was begun for a block, though it may have been cut short.
    fn cpu(&self, height: u64) -> Duration {
        self.burns(height).iter().map(|burn| burn.cpu).sum()
    }

    /// How much CPU time `node` spent on the segments that it finished, for each block.
    fn cpu_of(&self, node: NodeId, stretch: &Stretch) -> Duration {
        let burns = stretch.heights.clone().flat_map(|height| self.burns(height));
        let own = burns.filter(|burn| burn.prover == node && burn.is_complete);
        own.map(|burn| burn.cpu).sum::<Duration>() / stretch.blocks() as u32
    }

    fn count(&self, node: NodeId, counter: Counter) -> u64 {
        self.run.world.status(node).map_or(0, |status| status.counters.get(counter))
    }

    fn set_cost(&mut self, nodes: &[NodeId], cpu_ms: u32) {
        for &node in nodes {
            self.run.world.ask(node, Request::SetProofCost { cpu_ms, cpu_us_per_transfer: 0 });
        }
    }

    /// After `length`, every block is cut again and waits are as they were. The books are right.
    fn recovers_within(mut self, length: Duration) -> Check {
        self.load(length)?;
        let stretch = self.load(seconds(3))?;
        assert!(stretch.is_all_cut() && stretch.longest < SEGMENTED_WAIT, "{stretch:?}");
        self.finish()
    }

    fn finish(mut self) -> Check {
        self.run.calm()?;
        let end = self.run.world.now + PATIENCE;
        while !self.unanswered.is_empty() {
            assert!(self.run.world.now < end, "payments are never answered");
            self.follow(self.run.world.now + RETRY)?;
        }
        // No simulated client follows these receipts, so the calm would not wait for them.
        self.run.run_for(seconds(10))?;
        self.run.finish()
    }
}

impl Stretch {
    fn blocks(&self) -> usize {
        self.heights.clone().count()
    }

    fn is_all_cut(&self) -> bool {
        self.cut > 0 && self.cut == self.blocks()
    }
}

/// The leader stands in for the first follower that is missing.
#[test]
fn waits_and_costs_are_those_of_the_provers_that_are_up() -> Check {
    for (down, segments, cpu_ms, wait_ms) in
        [(0, 4, 1450, 1000), (1, 4, 1450, 1000), (2, 3, 1300, 1100)]
    {
        let mut steady = Steady::new()?;
        for &node in &steady.followers[..down] {
            steady.run.world.stop(node, Stop::Crash)?;
        }
        steady.load(seconds(3))?;
        let stretch = steady.load(seconds(20))?;
        println!("{} followers: {stretch:?}", 4 - down);
        assert!(stretch.longest < millis(wait_ms), "{stretch:?}");
        // A block's first burn follows its seal by up to 10 ms of hashing, and some messages.
        let began = |height| steady.burns(height)[0].began;
        let length = began(stretch.heights.end - 1) - began(stretch.heights.start);
        let intervals = millis(500) * (stretch.blocks() as u32 - 1);
        assert!(stretch.blocks() >= 39 && length + millis(20) >= intervals, "{stretch:?}");
        for height in stretch.heights {
            let burned = (steady.burns(height).len(), steady.cpu(height).as_millis());
            assert_eq!(burned, (segments, cpu_ms), "block {height}");
        }
        steady.finish()?;
    }
    Ok(())
}

#[test]
fn with_one_segment_a_block_is_one_burn_of_a_second() -> Check {
    let mut steady = Steady::idle(Mode::Whole)?;
    let stretch = steady.load(seconds(20))?;
    println!("whole: {stretch:?}");
    assert!((millis(1450)..WHOLE_WAIT).contains(&stretch.longest), "{stretch:?}");
    for height in stretch.heights {
        assert_eq!((steady.burns(height).len(), steady.cpu(height)), (1, seconds(1)));
    }
    steady.finish()
}

#[test]
fn a_lone_payment_is_proved_whole() -> Check {
    let mut steady = Steady::idle(Mode::Segmented)?;
    steady.pay();
    let wait = steady.follow(steady.run.world.now + seconds(2))?;
    assert!((seconds(1)..millis(1150)).contains(&wait), "{wait:?}");
    assert_eq!((steady.burns(1).len(), steady.cpu(1)), (1, seconds(1)));
    steady.finish()
}

#[test]
fn a_block_that_moves_a_bucket_is_proved_whole_at_both_ends() -> Check {
    let mut steady = Steady::new()?;
    steady.run.clients.move_buckets(&steady.run.world, &[account(2).bucket()], shard(1));
    // The destination needs payments of its own, or its blocks would be of one piece anyway.
    for nth in 0..200 {
        let payment = steady.run.clients.wallets.pay(account(1), account(3), 1);
        steady.run.clients.submit(steady.run.world.now + GAP * nth, payment);
    }
    steady.load(seconds(6))?;
    for number in [0, 1] {
        let leader = steady.run.leader(committee(number))?;
        let feed = steady.run.feed(leader)?;
        let is_move = |record| matches!(record, Record::HandedOver(..) | Record::Adopted(..));
        let height = feed.iter().find(|it| is_move(it.record)).expect("it moved").place.height;
        assert!(feed.iter().filter(|it| it.place.height == height).count() > 4);
        let burns = steady.run.world.oracle.burns.of(shard(number), height);
        assert_eq!(Vec::from_iter(burns.iter().map(|burn| burn.cpu)), [seconds(1)]);
    }
    assert_eq!(steady.run.count(Counter::ProofsRejected), 0);
    steady.recovers_within(Duration::ZERO)
}

/// The members hear of each change in turn, beginning with any of them.
fn a_cost_that_is_set_back_frees_the_blocks_that_were_begun_at_the_old_one(mode: Mode) -> Check {
    for first in 0..5 {
        for gap in [Duration::ZERO, millis(150)] {
            let mut steady = Steady::idle(mode)?;
            let mut members = committee(0).members();
            members.rotate_left(first);
            steady.load(seconds(first as u64))?;
            steady.set_cost(&members, 1_000_000);
            assert!(steady.load(seconds(5))?.longest > seconds(4));
            for member in members {
                steady.set_cost(&[member], 50);
                steady.load(gap)?;
            }
            let paid = steady.next_nonce;
            steady.load(millis(1500))?;
            assert!(steady.uncredited.keys().all(|&it| it >= paid), "from seat {first}, {gap:?}");
            let stretch = steady.load(seconds(3))?;
            assert!(stretch.longest < millis(700), "{stretch:?}");
            steady.finish()?;
        }
    }
    Ok(())
}

in_both_modes!(a_cost_that_is_set_back_frees_the_blocks_that_were_begun_at_the_old_one);

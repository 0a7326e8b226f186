//! The services that all shards share, when their links are narrow or they are slow now and then.

use std::{collections::BTreeSet, time::Duration};

use kedge_host::Event;
use kedge_ledger::{NodeId, Seat, VerifierId};
use kedge_service::{Counter, Gauges};
use kedge_store::objects::Weather;
use kedge_wire::{Preloading, ToShard};

use super::{Check, Plan, Steady, committee, millis, seconds, streamed::STREAMED_WAIT};
use crate::world::Committee;

/// A link at this rate takes about 150 ms for a proof, as one does at full size.
const NARROW_BYTES_PER_S: u64 = 1_100_000;

impl Steady {
    fn narrow_links_to(&mut self, receivers: &[NodeId], bytes_per_s: u64) {
        for from in committee(0).members() {
            let links = receivers.iter().map(|&to| ((from, to), bytes_per_s));
            self.run.world.network.bulk_rates.extend(links);
        }
    }

    /// The longest credit, while each of five verifiers in turn takes a tenth as much for two seconds.
    fn load_with_narrow_links(&mut self, has_stragglers: bool) -> Check<Duration> {
        let (verifiers, mut longest) = (Seat::ALL.map(NodeId::Main), Duration::ZERO);
        self.narrow_links_to(&committee(0).members(), 2 * NARROW_BYTES_PER_S);
        for straggler in verifiers.repeat(2) {
            self.narrow_links_to(&verifiers, NARROW_BYTES_PER_S);
            if has_stragglers {
                self.narrow_links_to(&[straggler], NARROW_BYTES_PER_S / 10);
            }
            longest = longest.max(self.load(seconds(2))?.longest);
        }
        Ok(longest)
    }

    /// The longest credit, while the store takes 400 ms for a call during one block in eight.
    fn load_with_slow_store(&mut self) -> Check<Duration> {
        let mut longest = Duration::ZERO;
        for (round_trip_ms, length_ms) in [(400, 500), (25, 3500)].repeat(5) {
            self.run.world.store.as_mut().unwrap().round_trip = millis(round_trip_ms);
            longest = longest.max(self.load(millis(length_ms))?.longest);
        }
        Ok(longest)
    }

    fn storing_with(hedge_percent: u8) -> Check<Self> {
        Self::streaming_with(|plan| {
            plan.has_store = true;
            plan.settings.objects.hedge_percent = hedge_percent;
        })
    }
}

#[test]
fn narrow_links_and_slow_verifiers_are_hidden_behind_the_burn() -> Check {
    for has_stragglers in [false, true] {
        let play = |preloaded| {
            let mut steady = Steady::streaming_with(|it| it.settings.proof.preloaded = preloaded)?;
            let longest = steady.load_with_narrow_links(has_stragglers)?;
            let replaced = steady.run.count(Counter::VerifiersReplaced);
            assert_eq!(replaced > 0, preloaded && has_stragglers);
            steady.finish().map(|()| longest)
        };
        let (with, without) = (play(true)?, play(false)?);
        println!("stragglers {has_stragglers}: {with:?}, and {without:?} without preloading");
        assert!(with < STREAMED_WAIT + millis(100) && without > with + millis(100));
    }
    Ok(())
}

/// Such as one that has restarted, or has had too many.
#[test]
fn a_segment_that_its_receiver_lacks_is_sent_again_at_once() -> Check {
    let mut steady = Steady::streaming_with(|plan| plan.settings.verifier.queue_bytes = 0)?;
    let span = kedge_proof::Span { start: 0, end: 1 };
    let (height, bytes) = (steady.final_height().plus(60), vec![0; 16 << 20]);
    let hoard = ToShard::Preloading(Preloading::Begun { height, span, bytes: bytes.into() });
    for (from, to) in committee(0).members().into_iter().flat_map(|from| {
        committee(0).members().into_iter().filter(move |to| *to != from).map(move |to| (from, to))
    }) {
        steady.run.world.tell(to, Event::Message { from, message: hoard.clone().into() });
    }
    let stretch = steady.load(seconds(5))?;
    assert!(stretch.longest < STREAMED_WAIT, "{stretch:?}");
    let timeouts = [Counter::GatherTimeouts, Counter::VerifiersSlow];
    assert_eq!(timeouts.map(|it| steady.run.count(it)), [0; 2]);
    steady.finish()
}

#[test]
fn main_members_verify_only_while_the_other_verifiers_are_too_few() -> Check {
    for (others, do_main_members_verify) in [(2, true), (3, false)] {
        let mut steady =
            Steady::streaming_with(|plan: &mut Plan| plan.setup.extra_verifiers = others)?;
        steady.load(seconds(12))?;
        let judged = |it| steady.count(NodeId::of_verifier(it), Counter::ProofsJudged);
        let judged = Vec::from_iter(VerifierId::first(5 + others).map(judged));
        let (main, others) = judged.split_at(5);
        assert_eq!(main.iter().any(|&it| it > 0), do_main_members_verify, "{judged:?}");
        assert!(others.iter().all(|&it| it > 0), "{judged:?}");
    }
    Ok(())
}

#[test]
fn a_block_that_the_store_is_slow_to_take_is_deposited_before_anybody_waits() -> Check {
    let (mut hedged, mut patient) = (Steady::storing_with(25)?, Steady::storing_with(0)?);
    hedged.load(seconds(5))?;
    assert_eq!(hedged.run.count(Counter::StoreWritesHedged), 0);
    let (with, without) = (hedged.load_with_slow_store()?, patient.load_with_slow_store()?);
    println!("{with:?}, and {without:?} without hedges");
    assert!(with < STREAMED_WAIT && without > with + millis(150));
    assert!((5..=20).contains(&hedged.run.count(Counter::StoreWritesHedged)));
    hedged.finish()
}

#[test]
fn hedges_keep_off_the_main_leaders_disk() -> Check {
    let mut steady = Steady::storing_with(25)?;
    steady.run.world.store.as_mut().unwrap().round_trip = millis(300);
    let (leader, followers) = steady.run.leader_and_followers(Committee::Main)?;
    let mut holders = BTreeSet::new();
    for _ in 0..50 {
        steady.load(millis(100))?;
        let holds = |node: &NodeId| {
            let gauges = steady.run.world.status(*node).expect("it runs").gauges;
            gauges.0[Gauges::DEPOSITS].used > 0
        };
        holders.extend(followers.into_iter().chain([leader]).filter(holds));
    }
    assert_eq!(holders, BTreeSet::from(followers));
    steady.finish()
}

/// Other deposits let their block become final with fewer copies after a while.
#[test]
fn a_hedge_that_fewer_than_three_keep_lets_no_block_go() -> Check {
    let mut steady = Steady::streaming_with(|plan| {
        (plan.has_store, plan.settings.objects.wait_ms) = (true, 30_000);
        plan.setup.extra_verifiers = 3;
    })?;
    steady.narrow_links_to(&Seat::ALL.map(NodeId::Main)[2..], 1);
    assert!(steady.load(seconds(3))?.blocks() >= 5);
    steady.run.world.store.as_mut().unwrap().objects.set_weather(Weather::Down);
    steady.load(seconds(1))?;
    assert_eq!(steady.load(seconds(20))?.blocks(), 0);
    assert!(steady.run.count(Counter::StoreWritesHedged) > 0);
    Ok(())
}

#[test]
fn the_first_blocks_after_an_idle_spell_are_streamed_though_their_orders_come_in_ticks() -> Check {
    let mut steady = Steady::streaming()?;
    steady.next_payment += seconds(5);
    steady.load(seconds(4))?;
    let stretch = steady.load(seconds(4))?;
    println!("{stretch:?}");
    assert!(stretch.is_all_cut() && stretch.longest < STREAMED_WAIT + millis(50), "{stretch:?}");
    steady.finish()
}

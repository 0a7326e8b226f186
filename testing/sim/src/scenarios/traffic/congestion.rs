//! Links that a steady load fills to 80%. After a fault, waits are normal within ten seconds of when
//! the backlog could have cleared.

use kedge_ledger::NodeId;
use kedge_store::objects::Weather;

use super::*;

/// How full the load makes the links.
const LOAD_PERCENT: u32 = 80;
const GRACE: Duration = seconds(10);
/// Two seconds to prove and credit, one for a proof to cross such a link, and one behind another proof.
const NORMAL_WAIT: Duration = seconds(4);

impl Traffic {
    /// Gives `nodes` links of one rate, of which the load takes its share at the busiest. Tells that rate.
    fn narrow(&mut self, nodes: &[NodeId]) -> Check<u64> {
        self.set_rate(nodes, 1 << 30);
        self.go_on(seconds(20))?;
        let busiest = self.run.world.narrow.carried_bytes.values().max().expect("they carry some");
        let rate = busiest / 20 * 100 / u64::from(LOAD_PERCENT);
        self.set_rate(nodes, rate);
        self.go_on(seconds(10))?;
        Ok(rate)
    }

    fn set_rate(&mut self, nodes: &[NodeId], rate: u64) {
        self.run.world.narrow.rates.extend(nodes.iter().map(|&it| (it, rate)));
    }

    /// The links have just failed to carry the load of so long a time, which is their `backlog`.
    fn assert_recovers(mut self, backlog: Duration) -> Check {
        self.go_on(backlog * LOAD_PERCENT / (100 - LOAD_PERCENT) + GRACE)?;
        let after = self.measure()?;
        assert!(after.p99 < NORMAL_WAIT, "{after:?}");
        self.run.world.narrow.rates.clear();
        self.run.world.store.iter().for_each(|it| it.objects.set_weather(Weather::Fair));
        self.finish()
    }
}

fn recover_from_a_congestion(segments: u8) -> Check {
    let (mut traffic, main) = (Traffic::new(segments, |_| {})?, Committee::Main.members());
    let rate = traffic.narrow(&main)?;
    assert!(traffic.measure()?.p99 < 2 * NORMAL_WAIT, "the links do not carry the load");
    // They carry a quarter of the load for this time.
    traffic.set_rate(&main, rate / 5);
    traffic.go_on(seconds(20))?;
    traffic.set_rate(&main, rate);
    traffic.assert_recovers(seconds(15))
}

#[test]
fn whole_proofs_flood_no_link_after_a_congestion() -> Check {
    recover_from_a_congestion(1)
}

#[test]
fn preloaded_segments_flood_no_link_after_a_congestion() -> Check {
    recover_from_a_congestion(4)
}

#[test]
fn deposits_flood_no_link_after_the_main_shard_has_stalled() -> Check {
    let mut traffic =
        Traffic::new(1, |plan| *plan = std::mem::replace(plan, Plan::quiet(2)).with_store(10_000))?;
    traffic.run.objects().set_weather(Weather::Down);
    traffic.go_on(seconds(5))?;
    let main = Committee::Main.members();
    let rate = traffic.narrow(&main)?;
    assert!(traffic.measure()?.p99 < 2 * NORMAL_WAIT, "the links do not carry the load");
    // A process that stands still soon takes nothing more.
    traffic.set_rate(&main, 0);
    main.into_iter().for_each(|it| traffic.run.world.pause(it, traffic.now() + seconds(8)));
    traffic.go_on(seconds(8))?;
    traffic.set_rate(&main, rate);
    traffic.assert_recovers(seconds(8))
}

#[test]
fn a_member_that_restarts_behind_a_narrow_link_is_sent_its_entries_once() -> Check {
    let mut traffic = Traffic::new(1, |plan| plan.settings.disk = Default::default())?;
    let (_, [node, ..]) = traffic.run.leader_and_followers(committee(0))?;
    traffic.narrow(&[node])?;
    traffic.run.world.stop(node, crate::world::Stop::Crash)?;
    traffic.go_on(seconds(20))?;
    traffic.run.world.start(node)?;
    traffic.go_on(seconds(20) * LOAD_PERCENT / (100 - LOAD_PERCENT) + GRACE)?;
    let leader = traffic.run.leader(committee(0))?;
    let [own, newest] = [node, leader].map(|it| traffic.run.world.status(it).unwrap().sealed.0);
    assert!(traffic.run.world.is_healthy(node) && own + 2 >= newest, "it has {own} of {newest}");
    traffic.finish()
}

//! History in the object store. A file holds four blocks here, and a full run of the index eight.

mod debts;
mod deposits;
mod entries;
mod faults;
mod identity;
mod lasting;
mod parity;
mod rebuilds;
mod retention;
mod sharing;
mod spools;
mod surviving_data;
mod travelling;

use std::time::Duration;

use kedge_ledger::{
    Height, MainHeight, NodeId, Place,
    testing::{account, shard},
};
use kedge_service::{Counter, Cursor, Query, Refusal, Reply, Request, Selection};
use kedge_store::{
    Disk,
    objects::{MemoryObjects, Weather},
};
use rayon::prelude::*;

use super::{Check, Committee, Plan, Run, committee, refusal};
use crate::{
    agenda::{millis, seconds},
    world::Stop,
};

const LOCAL_BLOCKS: u64 = 4;

pub(super) fn plan(shards: usize) -> Plan {
    let mut plan = Plan::quiet(shards).with_store(LOCAL_BLOCKS);
    plan.settings.disk.checkpoint_log_bytes = 2000;
    plan
}

impl Run {
    /// A shard with twice so many blocks, which has had time to evict.
    fn evicted(blocks: u64) -> Check<Self> {
        let mut run = Self::started(plan(1))?;
        run.write_lines(blocks)?;
        run.run_for(seconds(8))?;
        Ok(run)
    }

    pub(super) fn objects(&self) -> MemoryObjects {
        self.world.store.as_ref().expect("there is a store").objects.clone()
    }

    fn set_round_trip(&mut self, time: Duration) {
        self.world.store.as_mut().expect("there is a store").round_trip = time;
    }

    fn counter(&self, node: NodeId, counter: Counter) -> u64 {
        self.world.status(node).expect("it is up").counters.get(counter)
    }

    fn has_alarm(&self, node: NodeId, text: &str) -> bool {
        self.world.status(node).expect("it is up").alarms.iter().any(|it| it.contains(text))
    }

    fn files(&mut self, node: NodeId, prefix: &str) -> usize {
        self.world
            .machine(node)
            .disk
            .list()
            .unwrap()
            .iter()
            .filter(|it| it.starts_with(prefix))
            .count()
    }

    fn names(&self, part: &str) -> Vec<String> {
        self.objects().with(|all| all.keys().filter(|it| it.contains(part)).cloned().collect())
    }

    fn refusal_of(&mut self, node: NodeId, query: Query) -> Check<Option<Refusal>> {
        Ok(refusal(&self.call(node, Request::Query(query))?))
    }

    fn assert_no_alarm(&self, committee: Committee) {
        for node in committee.members() {
            assert_eq!(self.world.status(node).expect("it is up").alarms, [""; 0], "{node}");
        }
    }

    /// Whether the shared store has both objects of a block of shard 0.
    fn has_stored(&self, height: u64) -> bool {
        let folder = (height - 1) / 256 * 256 + 1;
        self.names(&format!("/shard-0/blocks/{folder:012}/{height:012}")).len() >= 2
    }

    /// Takes an early block of shard 0 out of the store, beyond repair.
    fn unstore(&self, height: u64) {
        self.lose_parity();
        let part = format!("/shard-0/blocks/000000000001/{height:012}");
        self.objects().with(|all| all.retain(|name, _| !name.contains(&part)));
    }

    fn lose_parity(&self) {
        self.objects().with(|all| all.retain(|name, _| !name.contains("/parity/")));
    }

    fn restart_all(&mut self, committee: Committee) -> Check {
        self.cut_power(&committee.members())?;
        committee.members().into_iter().try_for_each(|node| self.world.start(node))
    }
}

fn oldest_lines() -> Query {
    Query::Statement {
        account: account(1),
        from: Cursor::default(),
        limit: 5,
        selection: Selection::default(),
    }
}

fn first_record() -> Query {
    Query::RecordEvidence(Place { height: Height(1), index: 0 })
}

/// The oracle judges every answer, and the audit reads all history back from every member.
#[test]
fn a_store_that_is_slow_down_and_corrupt_by_turns_gives_no_wrong_answer_in_a_few_dozen_storms() {
    let storm = |seed| {
        let mut plan = Plan::draw(seed).with_tellers(20).with_store(seed % 3);
        plan.settings.store.archive_segment_heights = 1 + seed % 2;
        plan.storm *= 2;
        let outcome = Run::new(plan, false).play();
        assert_eq!(outcome.failure, None, "seed {seed}");
        outcome.paths.get(Counter::BlocksEvicted.into())
    };
    let seeds = std::env::var("KEDGE_STORE_SEEDS").map_or(24, |it| it.parse().unwrap());
    assert!((0..seeds).into_par_iter().map(storm).sum::<u64>() > 1000);
}

#[test]
fn disks_stay_bounded_and_every_kind_of_old_question_is_answered_from_the_store() -> Check {
    let mut run = Run::started(plan(1))?;
    let first = run.pay(1, 2)?;
    run.write_lines(70)?;
    run.run_for(seconds(8))?;
    for node in committee(0).members() {
        assert!(run.counter(node, Counter::BlocksEvicted) >= 132);
        assert!(run.files(node, "archive") <= 3 && run.files(node, "index") <= 8);
        assert_eq!(run.counter(node, Counter::BlocksNotStored), 0);
        assert_eq!(run.world.status(node).unwrap().alarms, [""; 0]);
    }
    let (node, main) = (committee(0).members()[3], Committee::Main.members()[3]);
    assert_eq!(run.counter(main, Counter::BlocksEvicted), 128);

    let (whole, _) = run.select(node, Selection::default())?;
    assert_eq!(whole.len(), 141);
    assert_eq!(
        run.select(node, Selection { newest_first: true, ..Selection::default() })?.0,
        whole
    );
    let (since, before) = (Some(whole[20].recorded.time), Some(whole[90].recorded.time));
    assert_eq!(run.select(node, Selection { newest_first: true, since, before })?.0, whole[20..90]);
    let order = Request::Order(first.record.order().expect("it is a payment").id());
    assert!(
        matches!(run.call(node, order)?, Some(Ok(Reply::Record(Some(it)))) if it.place == first.place)
    );
    assert!(matches!(run.call(main, Request::Cut(Some(MainHeight(3))))?, Some(Ok(Reply::Cut(_)))));
    for query in
        [first_record(), Query::AccountsAt { height: Height(2), accounts: vec![account(1)] }]
    {
        assert_eq!(run.refusal_of(node, query)?, None);
    }
    run.finish()
}

/// Account 3 has a line in every run, and account 5 only in the first and the last.
#[test]
fn a_page_from_the_store_takes_under_two_seconds_however_many_runs_lie_behind_it() -> Check {
    let mut plan = plan(1);
    plan.setup = kedge_ledger::testing::Setup::new(1, [10_000; 8]);
    let mut run = Run::started(plan)?;
    run.pay(5, 6)?;
    run.write_lines(300)?;
    run.pay(5, 6)?;
    run.run_for(seconds(8))?;
    let node = committee(0).members()[0];
    for (number, lines) in [(3, 300), (5, 2)] {
        for newest_first in [false, true] {
            let selection = Selection { newest_first, ..Selection::default() };
            let (mut from, mut more, mut count) = (selection.start(), true, 0);
            while more {
                let (query, began) = (
                    Query::Statement { account: account(number), from, limit: 1000, selection },
                    run.world.now,
                );
                let Some(Ok(Reply::Statement(page))) = run.call(node, Request::Query(query))?
                else {
                    panic!("no page")
                };
                assert!(run.world.now - began < seconds(2));
                (from, more, count) = (page.next, page.more, count + page.items.len());
            }
            assert_eq!(count, lines);
        }
    }
    let began = run.world.now;
    assert_eq!(run.refusal_of(node, Query::Feed { from: Place::default(), limit: 1000 })?, None);
    assert!(run.world.now - began < seconds(2));
    Ok(())
}

#[test]
fn an_empty_member_takes_old_history_on_three_signatures_and_reads_no_old_block() -> Check {
    let mut run = Run::evicted(60)?;
    let (_, [emptied, other, ..]) = run.leader_and_followers(committee(0))?;
    [emptied, other].into_iter().try_for_each(|node| run.restart_empty(node))?;
    let before = run.objects().with(|all| all.clone());
    // Were it to read those, it would find them gone.
    run.lose_parity();
    run.objects()
        .with(|all| all.retain(|name, _| !name.contains("/blocks/000000000001/00000000002")));
    run.calm()?;
    assert!(run.counter(emptied, Counter::BlocksEvicted) >= 52);
    assert_eq!(run.select(emptied, Selection::default())?.0.len(), 120);
    run.objects().with(|all| {
        before.into_iter().for_each(|(name, bytes)| _ = all.entry(name).or_insert(bytes))
    });
    run.finish()
}

#[test]
fn a_run_that_only_two_members_list_is_built_again_from_the_blocks() -> Check {
    let mut run = Run::evicted(30)?;
    let [emptied, .., silent, quiet] = committee(0).members();
    run.cut_power(&[emptied, silent, quiet])?;
    run.world.machine(emptied).disk = Default::default();
    let is_theirs = |name: &str| ["0-runs", "3-runs", "4-runs"].iter().any(|it| name.ends_with(it));
    run.objects().with(|all| all.retain(|name, _| !is_theirs(name) && !name.contains("/index/")));
    run.calm()?;
    // Had it taken their word, it would be healthy with nothing to read the rows from.
    assert_eq!(run.refusal_of(emptied, oldest_lines())?, None);
    run.finish()
}

#[test]
fn directories_that_only_share_a_name_evict_nothing_and_lose_nothing() -> Check {
    let mut run = Run::started(plan(1))?;
    let members = committee(0).members();
    run.world.store.as_mut().unwrap().strays =
        members.map(|it| (it, MemoryObjects::default())).into();
    run.restart_all(committee(0))?;
    run.calm()?;
    run.write_lines(30)?;
    run.run_for(seconds(8))?;
    for node in members {
        assert_eq!(run.counter(node, Counter::BlocksEvicted), 0);
        assert!(run.has_alarm(node, "lacks the ledger's id"));
    }
    let (_, [emptied, ..]) = run.leader_and_followers(committee(0))?;
    run.world.store.as_mut().unwrap().strays.insert(emptied, MemoryObjects::default());
    run.restart_empty(emptied)?;
    run.finish()
}

#[test]
fn a_ledger_that_gets_a_store_late_moves_its_whole_history_there() -> Check {
    let mut run = Run::new(plan(1), false);
    let store = run.world.store.take();
    run.calm()?;
    run.write_lines(35)?;
    run.world.store = store;
    for node in run.world.nodes() {
        run.world.stop(node, Stop::Crash)?;
        run.world.start(node)?;
        run.calm()?;
    }
    run.run_for(seconds(10))?;
    let leader = run.leader(committee(0))?;
    assert!(run.counter(leader, Counter::BlocksEvicted) >= 64);
    assert_eq!(run.counter(leader, Counter::BlocksNotStored), 0);

    // A member that loses the setting keeps its place, and says what is wrong.
    let store = run.world.store.take();
    run.world.stop(leader, Stop::Crash)?;
    run.world.start(leader)?;
    run.world.store = store;
    run.run_for(seconds(5))?;
    assert!(run.has_alarm(leader, "objects.url is not set"));
    assert_eq!(run.refusal_of(leader, oldest_lines())?, Some(Refusal::HistoryIncomplete));
    run.restart_all(committee(0))?;
    run.finish()
}

#[test]
fn only_a_signed_retention_that_all_five_follow_deletes_from_the_store() -> Check {
    for keepers in [1, 0] {
        let mut plan = Plan { keepers, ..plan(1) };
        plan.settings.disk.retention_blocks = 20;
        let mut run = Run::started(plan)?;
        run.write_lines(150)?;
        run.run_for(seconds(8))?;
        let store = run.world.store.as_ref().unwrap();
        let has = [1, 256, 257].map(|slot| store.has(committee(0), slot));
        assert_eq!(has, [keepers > 0, keepers > 0, true]);
        assert_eq!(store.has(Committee::Main, 1), keepers > 0);
        assert_eq!(run.names("/index/index-lines-000000000001-").is_empty(), keepers == 0);
        assert_eq!(run.names("/end").len(), 2, "two bases stay");

        let [first, .., last] = committee(0).members();
        assert!(matches!(run.refusal_of(last, first_record())?, Some(Refusal::Pruned(_))));
        assert_eq!(run.refusal_of(first, first_record())?.is_none(), keepers > 0);
        let kept = Place { height: run.world.oracle.final_height(shard(0)), index: 0 };
        let kept = Place { height: Height(kept.height.0 - 18), ..kept };
        assert_eq!(run.refusal_of(last, Query::RecordEvidence(kept))?, None);
        run.restart_empty(last)?;
        run.calm()?;
    }
    Ok(())
}

/// The leader writes the block, and then main members look for it, so storing takes two round trips.
/// If those outlast `objects.wait_ms`, and nothing is hedged, the block is deposited at that time, and no sooner.
#[test]
fn a_candidate_waits_until_its_block_is_stored() -> Check {
    for (round_trip_ms, wait_ms) in [(350, 1000), (700, 2000), (700, 1000)] {
        let mut plan = plan(1);
        (plan.settings.objects.wait_ms, plan.settings.objects.hedge_percent) = (wait_ms, 0);
        let mut run = Run::started(plan)?;
        run.set_round_trip(millis(round_trip_ms.into()));
        let (paid, began) = (run.pay(0, 1)?, run.world.now);
        run.wait_for(|run| {
            (run.world.oracle.final_height(shard(0)) < paid.place.height).then(String::new)
        })?;
        let storing_ms = 2 * round_trip_ms;
        assert!(run.world.now - began >= millis(storing_ms.min(wait_ms).into()));
        assert_eq!(run.count(Counter::StoreWaitsGivenUp), u64::from(storing_ms > wait_ms));
        assert_eq!(run.count(Counter::DepositsFailed), 0);
        run.finish()?;
    }
    Ok(())
}

#[test]
fn repeated_candidates_do_not_cut_a_long_wait_for_the_store_short() -> Check {
    let mut plan = plan(1);
    (plan.settings.objects.wait_ms, plan.settings.objects.hedge_percent) = (120_000, 0);
    let mut run = Run::started(plan)?;
    let before = run.world.oracle.final_height(shard(0));
    run.objects().set_weather(Weather::Down);
    run.write_lines(2)?;
    run.run_for(seconds(60))?;
    assert_eq!(run.world.oracle.final_height(shard(0)), before);
    run.objects().set_weather(Weather::Fair);
    run.finish()
}

#[test]
fn a_walk_through_evicted_blocks_is_answered_in_time_while_the_store_is_slow() -> Check {
    let walks = [
        Query::SnapshotAt(Height(1)),
        Query::Feed { from: Place { height: Height(1), index: 0 }, limit: 100 },
    ];
    let mut run = Run::evicted(15)?;
    run.set_round_trip(millis(1500));
    for (node, walk) in committee(0).members().into_iter().zip(walks) {
        let began = run.world.now;
        assert_eq!(run.refusal_of(node, walk)?, None);
        assert!(run.world.now - began < seconds(15), "it took {:?}", run.world.now - began);
    }
    Ok(())
}

/// Walks back through all of so many evicted blocks, while each call to the store takes `round_trip`.
fn assert_walk_is_in_time(blocks: u64, round_trip: Duration) {
    let mut run = Run::evicted(blocks / 2).unwrap();
    run.set_round_trip(round_trip);
    let (node, began) = (committee(0).members()[0], run.world.now);
    let answer = run.refusal_of(node, Query::SnapshotAt(Height(1)));
    let took = run.world.now - began;
    assert!(matches!(answer, Ok(None)) && took < seconds(15), "it is late: {took:?}, {answer:?}");
}

#[test]
fn a_walk_through_hundreds_of_evicted_blocks_is_answered_in_time_while_the_store_is_slow() {
    assert_walk_is_in_time(280, millis(1500));
}

/// K92. Only the store has these blocks, and it gives not even one in that time.
#[test]
#[should_panic(expected = "it is late")]
fn a_walk_is_answered_in_time_though_each_call_to_the_store_takes_eight_seconds() {
    assert_walk_is_in_time(30, seconds(8));
}

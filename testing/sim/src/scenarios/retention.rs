//! Members that prune their archives. A file holds four blocks here.

mod copies;
mod main_shard;
mod signatures;

use kedge_ledger::{
    AccountId, Epoch, Height, MAJORITY, NodeId, Place,
    testing::{account, shard},
};
use kedge_service::{Answer, Counter, Cursor, Query, Refusal, Reply, Request};
use kedge_store::Disk;
use rayon::prelude::*;

use super::{Check, Cue, Plan, Run, committee, refusal, ticket};
use crate::{
    agenda::{millis, seconds},
    coverage::Path,
    world::Stop,
};

const RETENTION_BLOCKS: u64 = 3;

impl Run {
    /// A ledger in which all but the first `keepers` seats prune.
    fn pruning(shards: usize, keepers: usize) -> Check<Self> {
        let mut plan = Plan { keepers, ..Plan::quiet(shards) };
        plan.settings.disk.retention_blocks = RETENTION_BLOCKS;
        plan.settings.disk.checkpoint_log_bytes = 1000;
        Self::started(plan)
    }

    /// Makes `count` blocks on the shard of `payer`, and leaves time for pruning.
    fn age(&mut self, payer: u64, count: u64) -> Check {
        for _ in 0..count {
            self.pay(payer, payer)?;
            self.run_for(millis(500))?;
        }
        self.run_for(seconds(5))
    }

    fn pruned(&self, node: NodeId) -> u64 {
        self.world.status(node).expect("it is up").counters.get(Counter::BlocksPruned)
    }

    fn query(&mut self, node: NodeId, query: Query) -> Check<Option<Refusal>> {
        Ok(refusal(&self.call(node, Request::Query(query))?))
    }
}

/// A majority keeps everything, so that the audit has a whole history to judge the others by.
#[test]
fn members_that_prune_give_no_wrong_or_shortened_answer_in_a_few_dozen_storms() {
    let storm = |seed| {
        let mut plan = Plan { keepers: MAJORITY, ..Plan::draw(seed) };
        plan.settings.disk.retention_blocks = 1 + seed % 3;
        plan.settings.store.archive_segment_heights = 1 + seed % 2;
        plan.storm *= 2;
        let outcome = Run::new(plan, false).play();
        assert_eq!(outcome.failure, None, "seed {seed}");
        outcome.paths.get(Path::AnswersPruned)
    };
    let seeds = std::env::var("KEDGE_PRUNING_SEEDS").map_or(24, |it| it.parse().unwrap());
    assert!((0..seeds).into_par_iter().map(storm).sum::<u64>() > 100);
}

#[test]
fn members_know_whether_a_dead_colleague_keeps_more_after_a_restart() -> Check {
    for keepers in [0, 1] {
        let mut run = Run::pruning(1, keepers)?;
        let [dead, others @ ..] = committee(0).members();
        run.age(0, 10)?;
        run.world.stop(dead, Stop::Crash)?;
        for node in others {
            run.world.stop(node, Stop::Crash)?;
            run.world.start(node)?;
            run.run_for(seconds(10))?;
        }
        run.age(0, 10)?;
        for node in others {
            let counters = run.world.status(node).unwrap().counters;
            assert!(run.pruned(node) > 0);
            assert_eq!(counters.get(Counter::KeepsLongest) > 0, keepers == 0);
        }
    }
    Ok(())
}

#[test]
fn members_know_whether_a_colleague_that_died_before_any_pruning_keeps_more() {
    let mut run = Run::pruning(1, 0).unwrap();
    let [dead, node, ..] = committee(0).members();
    run.world.stop(dead, Stop::Crash).unwrap();
    run.age(0, 20).unwrap();
    assert!(run.pruned(node) > 0);
    let counters = run.world.status(node).unwrap().counters;
    assert!(counters.get(Counter::KeepsLongest) > 0, "it is waited for");
}

#[test]
fn old_files_and_rows_go_and_a_pruned_nonce_is_not_applied_again() -> Check {
    let mut run = Run::pruning(1, MAJORITY)?;
    let (leader, node) = (run.leader(committee(0))?, committee(0).members()[4]);
    let old = Request::Submit(run.clients.wallets.pay(account(1), account(2), 5).1);
    run.insist(leader, old.clone())?;
    run.age(0, 20)?;
    let pruned = run.pruned(node);
    assert_eq!(pruned, (run.world.oracle.final_height(shard(0)).0 - RETENTION_BLOCKS) / 4 * 4);

    let [kept, all] = [node, committee(0).members()[0]].map(|node| {
        let names = run.world.machine(node).disk.list().unwrap();
        let files = |prefix| names.iter().filter(|it| it.starts_with(prefix)).count();
        (files("archive"), files("index-lines-000000000001-") + files("index-keys-000000000001-"))
    });
    assert_eq!((kept, all.1), ((all.0 - pruned as usize / 4, 0), 2));

    let first = Cursor::at(Epoch(0), Height(pruned + 1));
    let last_gone = Place { height: Height(pruned), index: 0 };
    let at = |height| Query::AccountsAt { height: Height(height), accounts: vec![account(1)] };
    let statement = |from| Query::Statement {
        account: account(1),
        from,
        limit: 10,
        selection: Default::default(),
    };
    let feed = |from| Query::Feed { from, limit: 10 };
    for (gone, kept) in [
        (statement(last_gone.into()), statement(first)),
        (feed(last_gone), feed(first.place)),
        (at(pruned - 1), at(pruned)),
        (Query::SnapshotAt(Height(pruned - 1)), Query::SnapshotAt(Height(pruned))),
        (Query::RecordEvidence(last_gone), Query::RecordEvidence(first.place)),
    ] {
        assert_eq!(run.query(node, gone)?, Some(Refusal::Pruned(first)));
        assert_eq!(run.query(node, kept)?, None);
    }
    run.finish()?;

    let mut run = Run::pruning(1, 0)?;
    let leader = run.leader(committee(0))?;
    run.insist(leader, old.clone())?;
    run.age(0, 10)?;
    assert!(matches!(run.insist(leader, old)?, Reply::Orders(it) if it == [Answer::Used]));
    let payer = run.insist(leader, Request::Account(account(1)))?;
    assert!(matches!(payer, Reply::Account(Some(it)) if it.balance.0 == 995));
    Ok(())
}

#[test]
fn replacements_become_healthy_without_what_is_pruned_even_with_no_retention_of_their_own() -> Check
{
    for retention_blocks in [RETENTION_BLOCKS, 0] {
        let mut run = Run::pruning(1, 0)?;
        let old = run.pay(1, 2)?.record.order().expect("it is a payment").id();
        run.age(0, 20)?;
        let recent = run.pay(1, 2)?.record.order().expect("it is a payment").id();
        run.calm()?;

        let (leader, [first, second, ..]) = run.leader_and_followers(committee(0))?;
        run.world.settings.disk.retention_blocks = retention_blocks;
        [first, second].into_iter().try_for_each(|node| run.restart_empty(node))?;
        run.await_cue(Cue::Install, &[first])?;
        run.calm()?;
        run.run_for(seconds(3))?;
        for node in [first, second] {
            assert_eq!(run.pruned(node), run.pruned(leader));
            assert_eq!(refusal(&run.call(node, Request::Order(old))?), Some(Refusal::NotKept));
            assert!(matches!(run.insist(node, Request::Order(recent))?, Reply::Record(Some(_))));
        }
    }
    Ok(())
}

#[test]
fn a_block_stays_until_its_receipts_and_buckets_have_arrived() -> Check {
    for moves in [false, true] {
        let mut run = Run::pruning(2, 0)?;
        run.age(2, 5)?;
        run.cut_power(&committee(1).members())?;
        let (leader, before) = (run.leader(committee(0))?, run.world.oracle.final_height(shard(0)));
        let sent = if moves {
            run.clients.move_buckets(&run.world, &[AccountId::TREASURY.bucket()], shard(1));
            None
        } else {
            Some(ticket(run.pay(0, 1)?))
        };
        run.age(2, 12)?;
        assert_eq!(run.pruned(leader), before.0 / 4 * 4);
        let height = run.world.oracle.final_height(shard(0));
        assert_eq!(run.query(leader, Query::InFlightAt { height, received: Vec::new() })?, None);
        assert_eq!(run.query(leader, Query::SnapshotAt(before))?, None);

        run.calm()?;
        assert!(sent.map_or(Ok(true), |it| run.has_arrived(it))?);
        run.run_for(seconds(10))?;
        assert!(run.pruned(leader) > before.0);
    }
    Ok(())
}

/// The operator sets a retention on an old ledger, and then each round of upkeep takes longer than
/// the time between rounds. Memory has room for only a few blocks that are not archived.
#[test]
fn payments_and_archiving_go_on_while_pruning_makes_upkeep_outlast_its_interval() -> Check {
    let mut plan = Plan { keepers: 0, ..Plan::quiet(1) };
    plan.settings.block.key_window_hours = 0;
    plan.settings.disk.checkpoint_log_bytes = 1000;
    plan.settings.limits.unanchored_bytes = 2000;
    let mut run = Run::started(plan)?;
    run.age(0, 20)?;
    run.world.settings.disk.retention_blocks = RETENTION_BLOCKS;
    run.world.settings.disk.upkeep_ms = 10;
    for node in committee(0).members() {
        run.world.stop(node, Stop::Crash)?;
        run.world.machine(node).archive_delay = millis(20);
        run.world.start(node)?;
    }
    run.run_for(seconds(5))?;
    run.age(0, 40)?;
    assert!(committee(0).members().into_iter().all(|node| run.pruned(node) > 50));
    Ok(())
}

#[test]
fn a_retention_prunes_the_main_shards_archive_too() {
    let mut run = Run::pruning(1, 0).unwrap();
    run.age(0, 20).unwrap();
    let main = run.leader(super::Committee::Main).unwrap();
    assert!(run.pruned(main) > 0, "the main shard has pruned nothing");
}

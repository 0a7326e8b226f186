//! Periods that have been given as ended, while any number of clocks are wrong.

use std::time::Duration;

use kedge_ledger::{Record, Timestamp, testing::account};
use kedge_service::{Cursor, Query, Refusal, Reply, Request, Selection};

use super::{Check, Plan, Run, committee, refusal};
use crate::agenda::{millis, seconds};

const HOUR: Duration = Duration::from_hours(1);

impl Run {
    /// The time by a clock that no scenario sets.
    fn true_time(&mut self) -> Timestamp {
        let now = self.world.now;
        self.world.machine(super::Committee::Main.members()[0]).clock.read(now).wall
    }

    /// Puts the first `count` clocks of a shard an hour on or back, and lets the members hear of it.
    fn set_clocks(&mut self, shard: u64, count: usize, is_forward: bool) -> Check {
        for node in committee(shard).members().into_iter().take(count) {
            let clock = &mut self.world.machine(node).clock;
            if is_forward { clock.advance_wall(HOUR) } else { clock.turn_wall_back(HOUR) }
        }
        self.run_for(seconds(2))
    }

    /// The records of account 0 from before `end`, by shard 0.
    fn period(&mut self, end: Timestamp) -> Check<Vec<Record>> {
        let leader = self.leader(committee(0))?;
        let selection = Selection { before: Some(end), ..Selection::default() };
        let query =
            Query::Statement { account: account(0), from: Cursor::default(), limit: 99, selection };
        let reply = self.insist(leader, Request::Query(query))?;
        let Reply::Statement(page) = reply else { panic!("{reply:?} is no statement") };
        Ok(page.items.iter().map(|it| it.recorded.record).collect())
    }

    /// Ends a period on an idle shard, so that no later record shows that it has ended.
    fn close_idle_period(&mut self) -> Check<(Timestamp, Vec<Record>)> {
        self.pay(0, 2)?;
        self.run_for(seconds(4))?;
        let end = self.true_time();
        self.run_for(millis(100))?;
        let lines = self.period(end)?;
        assert!(!lines.is_empty());
        Ok((end, lines))
    }

    fn has_time_alarm(&mut self) -> Check<bool> {
        let leader = self.leader(committee(0))?;
        let alarms = self.world.status(leader).map(|it| it.alarms).unwrap_or_default();
        Ok(alarms.iter().any(|it| it.contains("time of statements")))
    }
}

#[test]
fn slow_clocks_change_no_closed_period_across_leaders_restarts_and_checkpoints() -> Check {
    for count in [3, 5] {
        let mut plan = Plan::quiet(1);
        plan.settings.disk.checkpoint_log_bytes = 1000;
        let mut run = Run::started(plan)?;
        let (end, lines) = run.close_idle_period()?;
        assert!(!run.has_time_alarm()?);
        run.set_clocks(0, count, false)?;
        assert!(run.has_time_alarm()?);
        for _ in 0..3 {
            let members = committee(0).members();
            run.cut_power(&members)?;
            members.into_iter().try_for_each(|node| run.world.start(node))?;
            run.calm()?;
            run.write_lines(8)?;
            assert_eq!(run.period(end)?, lines, "{count} clocks");
        }
        run.set_clocks(0, count, true)?;
        assert!(!run.has_time_alarm()?);
        let start = run.true_time();
        assert!(run.pay(0, 2)?.time >= start);
        assert_eq!(run.period(end)?, lines);
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_shard_with_slow_clocks_does_not_say_that_it_has_nothing_more_before_a_time() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.set_clocks(0, 3, false)?;
    let (leader, end) = (run.leader(committee(0))?, run.true_time());
    let answer = run.call(leader, Request::Query(Query::FirstSince(end)))?;
    assert_eq!(refusal(&answer), Some(Refusal::NotYet));
    Ok(())
}

#[test]
fn a_period_that_fast_clocks_closed_stays_so_until_the_operator_accepts_the_clocks() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (end, lines) = run.close_idle_period()?;
    run.set_clocks(0, 5, true)?;
    let early = Timestamp(end.0 + HOUR.as_micros() as u64 / 2);
    assert_eq!(run.period(early)?, lines);
    run.set_clocks(0, 5, false)?;
    assert!(run.pay(0, 2)?.time >= early && run.has_time_alarm()?);
    assert_eq!(run.period(early)?, lines);

    let leader = run.leader(committee(0))?;
    run.insist(leader, Request::AcceptClocks)?;
    let (start, paid) = (run.true_time(), run.pay(0, 2)?);
    assert!((start..=run.true_time()).contains(&paid.time) && !run.has_time_alarm()?);
    assert_eq!(run.period(end)?, lines);
    run.finish()
}

#[test]
fn a_bucket_that_moves_to_a_shard_with_slow_clocks_gains_no_line_in_a_closed_period() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.set_clocks(1, 5, false)?;
    let (end, _) = run.close_idle_period()?;
    run.begin_move(1);
    run.await_epoch(1, 1)?;
    // The period goes back past the new home, and so none of it is there.
    let (leader, selection) = (
        run.leader(committee(1))?,
        Selection { newest_first: true, since: Some(end), before: None },
    );
    let query = Query::Statement { account: account(0), from: Cursor::END, limit: 9, selection };
    let reply = run.insist(leader, Request::Query(query))?;
    assert!(matches!(&reply, Reply::Statement(page) if page.more), "{reply:?}");
    run.finish()
}

#[test]
fn a_shard_that_is_rebuilt_on_machines_with_slow_clocks_changes_no_closed_period() -> Check {
    let mut run = Run::started(Plan::quiet(2).with_store(4))?;
    let (end, lines) = run.close_idle_period()?;
    run.run_for(seconds(6))?;
    run.set_clocks(0, 5, false)?;
    run.rebuild()?;
    run.calm()?;
    assert!(run.pay(0, 2)?.time >= end);
    assert_eq!(run.period(end)?, lines);
    Ok(())
}

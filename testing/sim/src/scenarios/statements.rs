//! Statements newest first and by period, against the whole statement that the oracle has judged.

use kedge_ledger::{Epoch, NodeId, Place, Record, Timestamp, testing::account};
use kedge_service::{Cursor, Line, Query, Readiness, Refusal, Reply, Request, Selection};
use kedge_store::Disk;

use super::{Check, Plan, Run, committee, refusal};
use crate::{
    agenda::{millis, seconds},
    world::Stop,
};

impl Run {
    /// The selected lines of account 1 that `node` gives, oldest first, and whether any are gone.
    pub(super) fn select(
        &mut self,
        node: NodeId,
        selection: Selection,
    ) -> Check<(Vec<Line>, bool)> {
        let (mut lines, mut from, mut has_gap) = (Vec::new(), selection.start(), false);
        while !(selection.newest_first && from == Cursor::default()) {
            let query = Query::Statement { account: account(1), from, limit: 7, selection };
            match self.call(node, Request::Query(query))? {
                Some(Ok(Reply::Statement(page))) => {
                    lines.extend(page.items);
                    from = page.next;
                    if !page.more {
                        break;
                    }
                }
                other => {
                    let Some(Refusal::Pruned(next)) = refusal(&other) else { panic!("{other:?}") };
                    assert_ne!(next, from);
                    (from, has_gap) = (next, true);
                }
            }
        }
        if selection.newest_first {
            lines.reverse();
        }
        Ok((lines, has_gap))
    }

    /// Makes so many blocks, with a few lines of account 1 in each.
    pub(super) fn write_lines(&mut self, blocks: u64) -> Check {
        for _ in 0..blocks {
            [(0, 1), (2, 3), (1, 2)]
                .into_iter()
                .try_for_each(|(from, to)| self.pay(from, to).map(drop))?;
            self.run_for(millis(500))?;
        }
        Ok(())
    }
}

#[test]
fn adjacent_periods_have_each_line_once_at_every_member_however_wrong_the_clocks_are() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [other, ..]) = run.leader_and_followers(committee(0))?;
    for _ in 0..8 {
        run.write_lines(3)?;
        run.world.machine(leader).clock.set_wall(&mut run.dice);
    }
    // The last lines stay in memory.
    run.cut_power(&super::Committee::Main.members())?;
    run.write_lines(2)?;
    let (whole, _) = run.select(leader, Selection::default())?;
    for time in whole.iter().map(|line| line.recorded.time) {
        let selection = |newest_first, since, before| Selection { newest_first, since, before };
        for order in [false, true] {
            let (earlier, _) = run.select(leader, selection(order, None, Some(time)))?;
            let (later, _) = run.select(other, selection(!order, Some(time), None))?;
            assert!(later.iter().all(|line| line.recorded.time >= time));
            assert_eq!([earlier, later].concat(), whole);
        }
    }
    Ok(())
}

#[test]
fn a_leader_with_a_wrong_clock_gives_records_its_committees_time() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.run_for(seconds(3))?;
    let (leader, [other, ..]) = run.leader_and_followers(committee(0))?;
    let true_time = |run: &mut Run| {
        let now = run.world.now;
        run.world.machine(other).clock.read(now).wall
    };
    for _ in 0..8 {
        run.world.machine(leader).clock.set_wall(&mut run.dice);
        let start = true_time(&mut run);
        run.run_for(millis(100))?;
        run.write_lines(1)?;
        let (lines, _) = run.select(other, Selection::default())?;
        let time = lines.last().unwrap().recorded.time;
        assert!((start..true_time(&mut run)).contains(&time), "a record has its leader's time");
    }
    Ok(())
}

#[test]
fn a_period_is_not_given_while_a_payment_with_an_earlier_time_is_on_its_way() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [other, ..]) = run.leader_and_followers(committee(0))?;
    for node in committee(0).members() {
        run.world.machine(node).log_stalled_until = run.world.now + millis(700);
    }
    run.world.ask(leader, Request::Submit(run.clients.wallets.pay(account(1), account(0), 1).1));
    run.run_for(millis(50))?;
    let now = run.world.now;
    let selection = Selection {
        before: Some(run.world.machine(leader).clock.read(now).wall),
        ..Selection::default()
    };
    for node in [leader, other] {
        let query =
            Query::Statement { account: account(1), from: selection.start(), limit: 7, selection };
        if let Some(Ok(Reply::Statement(page))) = run.call(node, Request::Query(query))? {
            assert_eq!(page.items.len(), 1, "{node} gives the period without its payment");
        }
    }
    run.run_for(seconds(5))?;
    let leader = run.leader(committee(0))?;
    run.insist(leader, Request::Query(Query::FirstSince(selection.before.unwrap())))?;
    assert_eq!(run.select(leader, selection)?.0.len(), 1);
    Ok(())
}

#[test]
fn a_period_from_just_before_an_adoption_goes_on_to_the_earlier_home() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.begin_move(1);
    for _ in 0..200 {
        run.pay(1, 3)?;
        run.run_for(millis(20))?;
    }
    run.await_epoch(1, 1)?;
    let leader = run.leader(committee(1))?;
    let feed = Request::Query(Query::Feed { from: Place::default(), limit: 1000 });
    let Reply::Feed(feed) = run.insist(leader, feed)? else { panic!("it is no feed") };
    let adoption = feed.items.iter().find(|it| matches!(it.record, Record::Adopted(..))).unwrap();
    assert!(adoption.place.index > 0, "the adoption is the first record of its block");
    for (since, more) in [(adoption.time.0, true), (adoption.time.0 + 1, false)] {
        let selection =
            Selection { newest_first: true, since: Some(Timestamp(since)), before: None };
        let query =
            Query::Statement { account: account(0), from: Cursor::END, limit: 7, selection };
        let reply = run.insist(leader, Request::Query(query))?;
        assert!(matches!(&reply, Reply::Statement(page) if page.more == more), "{reply:?}");
    }
    Ok(())
}

#[test]
fn a_period_has_exactly_its_lines_or_says_that_some_are_pruned_or_lost() -> Check {
    let mut plan = Plan { keepers: 0, ..Plan::quiet(1) };
    plan.settings.block.key_window_hours = 0;
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let (mut run, members) = (Run::started(plan)?, committee(0).members());
    run.write_lines(30)?;
    run.calm()?;
    let (whole, _) = run.select(members[0], Selection::default())?;
    let top = whole[whole.len() - 1].recorded.place.height.0;

    run.world.settings.disk.retention_blocks = top - 4;
    for node in members {
        run.world.stop(node, Stop::Crash)?;
        let machine = run.world.machine(node);
        machine.disk.remove(&machine.disk.list().unwrap()[3]).unwrap();
        machine.lose_index();
    }
    members.into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(seconds(15))?;
    run.accept_loss(committee(0), 13, 16)?;

    let is_kept = |line: &Line| !matches!(line.recorded.place.height.0, 1..=4 | 13..=16);
    let time = |nth: usize| whole.get(nth).map_or(Timestamp(u64::MAX), |it| it.recorded.time);
    for (first, length) in (0..whole.len()).flat_map(|it| [1, 5, 40].map(|length| (it, length))) {
        let end = whole.len().min(first + length);
        let kept = Vec::from_iter(whole[first..end].iter().copied().filter(is_kept));
        let is_clear = whole[first.saturating_sub(1)..whole.len().min(end + 1)].iter().all(is_kept);
        for newest_first in [false, true] {
            let selection =
                Selection { newest_first, since: Some(time(first)), before: Some(time(end)) };
            let (lines, has_gap) = run.select(members[1], selection)?;
            assert_eq!(lines, kept, "{selection:?}");
            assert!(has_gap || kept.len() == end - first, "lines {first} to {end} are short");
            assert!(!(has_gap && is_clear), "lines {first} to {end} are all kept");
        }
        match run.call(members[1], Request::Query(Query::FirstSince(time(first))))? {
            Some(Ok(Reply::Record(found))) => assert_eq!(found, Some(whole[first].recorded)),
            other => assert!(matches!(refusal(&other), Some(Refusal::Pruned(_))) && !is_clear),
        }
    }
    Ok(())
}

/// The oracle judges each answer.
#[test]
fn a_member_that_rebuilds_its_index_tells_nothing_false_of_a_bucket_that_has_moved() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    let (moved, mut heights) = (account(0), Vec::new());
    for (home, epoch) in [(1, 1), (0, 2), (1, 3)] {
        for _ in 0..20 {
            run.pay(2, 0)?;
            run.run_for(millis(250))?;
        }
        heights.push(run.pay(2, 4)?.place.height);
        run.begin_move(home);
        run.await_epoch(home, epoch)?;
        run.calm()?;
    }
    let balances =
        heights.iter().map(|&height| Query::AccountsAt { height, accounts: vec![moved] });
    let departures = [0, 2].map(|epoch| Query::Departure(moved.bucket(), Epoch(epoch)));
    let queries = Vec::from_iter(balances.chain(departures).map(Request::Query));

    let (_, [member, ..]) = run.leader_and_followers(committee(0))?;
    run.world.stop(member, Stop::Crash)?;
    run.world.machine(member).lose_index();
    run.world.machine(member).disk_delay = millis(20);
    run.world.start(member)?;
    let mut was_filling = false;
    for query in queries.iter().cycle().take(1000) {
        was_filling |=
            run.world.status(member).is_some_and(|it| it.readiness == Readiness::FillingHistory);
        run.world.ask(member, query.clone());
        run.run_for(millis(4))?;
    }
    assert!(was_filling, "no question met the rebuilding");
    run.calm()?;
    for (nth, query) in queries.into_iter().enumerate() {
        let response = run.call(member, query)?;
        // The bucket was away at the second height.
        assert_eq!(matches!(refusal(&response), Some(Refusal::Elsewhere(_))), nth == 1);
        assert_eq!(matches!(response, Some(Ok(_))), nth != 1, "{response:?}");
    }
    run.finish()
}

//! A store that is slow, down or wrong.

use super::*;

impl Run {
    /// How long a payment takes to become final.
    fn time_to_finality(&mut self) -> Check<Duration> {
        let (began, height) = (self.world.now, self.pay(0, 1)?.place.height);
        self.wait_for(|run| (run.world.oracle.final_height(shard(0)) < height).then(String::new))?;
        Ok(self.world.now - began)
    }

    /// Flips a bit in each of the objects whose names have `part`, or flips it back.
    fn garble(&mut self, part: &str) {
        self.objects().with(|all| {
            let own = all.iter_mut().filter(|(name, _)| name.contains(part));
            own.for_each(|(_, bytes)| bytes[40] ^= 1);
        });
    }
}

#[test]
fn a_backlog_reaches_a_store_whose_link_takes_only_a_little_at_a_time() -> Check {
    let mut run = deposits::settled(deposits::keeping_all())?;
    run.objects().set_weather(Weather::Down);
    run.write_lines(20)?;
    run.await_all_final()?;
    run.objects().set_weather(Weather::Crowded);
    run.run_for(seconds(60))?;
    for node in committee(0).members() {
        assert_eq!(run.counter(node, Counter::BlocksNotStored), 0, "{node}");
    }
    for node in Committee::Main.members() {
        assert_eq!(run.files(node, "spool-"), 0, "{node}");
    }
    run.objects().set_weather(Weather::Fair);
    run.finish()
}

#[test]
fn payments_outlast_an_hour_without_the_store_and_it_then_catches_up() -> Check {
    let mut run = Run::evicted(20)?;
    let (usual, leader) = (run.time_to_finality()?, run.leader(committee(0))?);
    run.run_for(seconds(3))?;
    let evicted = run.counter(leader, Counter::BlocksEvicted);
    run.objects().set_weather(Weather::Down);
    assert!(run.time_to_finality()? < usual + millis(1100));
    for _ in 0..120 {
        run.run_for(seconds(30))?;
        // Each member learns for itself that waiting is in vain.
        assert!(run.time_to_finality()? < usual + millis(100));
    }
    for node in committee(0).members() {
        assert!(run.counter(node, Counter::BlocksNotStored) >= 120);
        assert!(run.has_alarm(node, "final blocks are not in the object store"));
        assert_eq!(run.counter(node, Counter::BlocksEvicted), evicted);
    }
    assert_eq!(run.refusal_of(leader, oldest_lines())?, Some(Refusal::HistoryIncomplete));
    run.restart_all(committee(0))?;
    run.calm()?;
    run.time_to_finality()?;

    run.objects().set_weather(Weather::Fair);
    run.run_for(seconds(15))?;
    for node in committee(0).members() {
        assert_eq!(run.counter(node, Counter::BlocksNotStored), 0);
        assert_eq!(run.world.status(node).unwrap().alarms, [""; 0]);
        assert!(run.counter(node, Counter::BlocksEvicted) > 150);
    }
    run.finish()
}

#[test]
fn readers_who_wait_for_a_slow_store_hold_up_no_payment_and_no_recent_page() -> Check {
    let mut run = Run::evicted(20)?;
    let (usual, leader) = (run.time_to_finality()?, run.leader(committee(0))?);
    run.set_round_trip(seconds(4));
    run.time_to_finality()?;
    (0..20).for_each(|_| _ = run.world.ask(leader, Request::Query(first_record())));
    run.run_for(millis(300))?;
    assert!(run.time_to_finality()? < usual + millis(100));
    let selection = Selection { newest_first: true, ..Selection::default() };
    let query =
        Query::Statement { account: account(1), from: selection.start(), limit: 4, selection };
    let began = run.world.now;
    assert_eq!(run.refusal_of(leader, query)?, None);
    assert!(run.world.now - began < millis(100));
    run.set_round_trip(millis(25));
    run.finish()
}

#[test]
fn an_empty_member_pays_and_votes_while_the_store_is_down_and_calls_nothing_lost() -> Check {
    let mut run = Run::evicted(30)?;
    let (leader, [emptied, second, third, _]) = run.leader_and_followers(committee(0))?;
    run.objects().set_weather(Weather::Down);
    run.restart_empty(emptied)?;
    run.run_for(seconds(20))?;
    let waiting_for = run.world.status(emptied).unwrap().waiting_for.unwrap();
    assert!(waiting_for.contains("colleagues' object store"), "{waiting_for}");
    assert!(!run.has_alarm(emptied, "no member has"));
    let newest = Place { height: run.world.oracle.final_height(shard(0)), index: 0 };
    assert_eq!(run.refusal_of(emptied, Query::RecordEvidence(newest))?, None);
    run.cut_power(&[second, third])?;
    run.time_to_finality()?;
    assert_eq!(run.leader(committee(0))?, leader);
    run.objects().set_weather(Weather::Fair);
    run.finish()
}

/// A write that succeeds may be lost, one that fails may have landed, and a name may hold anything.
#[test]
fn nothing_is_evicted_until_it_has_been_read_back() -> Check {
    for weather in
        [Weather::LosingWrites, Weather::LosingAnswers, Weather::Garbling, Weather::Empty]
    {
        let mut run = Run::started(plan(1))?;
        run.write_lines(3)?;
        run.run_for(seconds(2))?;
        run.garble("/blocks/");
        run.objects().set_weather(weather);
        run.write_lines(8)?;
        run.run_for(seconds(5))?;
        if weather != Weather::LosingAnswers {
            assert_eq!(run.count(Counter::BlocksEvicted), 0, "{weather:?}");
        }
        run.objects().set_weather(Weather::Fair);
        run.run_for(seconds(10))?;
        assert_eq!(run.count(Counter::BlocksEvicted), 5 * 16, "{weather:?}");
        run.finish()?;
    }
    Ok(())
}

#[test]
fn an_object_that_is_missing_damaged_or_misplaced_is_refused_and_counts_again_once_it_is_back()
-> Check {
    let mut run = Run::evicted(20)?;
    let (node, sound) = (committee(0).members()[1], run.objects().with(|all| all.clone()));
    let at = |height: u64| run.names(&format!("/shard-0/blocks/000000000001/{height:012}"));
    let (first, second) = (at(1), at(2));
    run.lose_parity();
    // Another block's sound parts, under this block's name and with a good checksum.
    let swapped = |nth: usize| {
        let parts = kedge_store::objects::unpack(&second[nth], &sound[&second[nth]]).unwrap();
        Some(kedge_store::objects::pack(&first[nth], parts))
    };
    for nth in 0..2 {
        let cut_short = sound[&first[nth]].split_last_chunk::<8>().unwrap().0.to_vec();
        for wrong in [None, Some(Vec::new()), Some(cut_short), swapped(nth)] {
            run.objects().with(|all| {
                all.extend(first.iter().map(|name| (name.clone(), sound[name].clone())));
                all.remove(&first[nth]);
                all.extend(wrong.map(|bytes| (first[nth].clone(), bytes)));
            });
            for query in [first_record(), Query::Feed { from: Place::default(), limit: 100 }] {
                assert_eq!(run.refusal_of(node, query)?, Some(Refusal::HistoryIncomplete));
            }
            assert!(run.has_alarm(node, "cannot give record 1"));
        }
    }
    run.objects()
        .with(|all| all.extend(first.iter().map(|name| (name.clone(), sound[name].clone()))));
    assert_eq!(run.refusal_of(node, first_record())?, None);
    assert!(!run.has_alarm(node, "cannot give"));
    run.finish()
}

#[test]
fn a_block_that_the_store_has_lost_is_refused_for_good_only_once_the_operator_signs() -> Check {
    let mut run = Run::started(Plan { keepers: 0, ..plan(1) })?;
    run.write_lines(20)?;
    run.run_for(seconds(8))?;
    let [node, emptied, ..] = committee(0).members();
    run.objects().with(|all| {
        all.retain(|name, _| !name.ends_with("/000000000001") && !name.contains("/index/"))
    });
    assert_eq!(run.refusal_of(node, first_record())?, Some(Refusal::HistoryIncomplete));
    assert_eq!(run.refusal_of(node, oldest_lines())?, Some(Refusal::HistoryIncomplete));
    run.accept_loss(committee(0), 1, 1)?;
    run.restart_empty(emptied)?;
    run.calm()?;
    for node in [node, emptied] {
        assert!(matches!(run.refusal_of(node, first_record())?, Some(Refusal::Pruned(_))));
        assert!(!run.has_alarm(node, "cannot give"));
    }
    Ok(())
}

#[test]
fn a_damaged_run_gives_no_shorter_statement_and_is_built_again_from_the_blocks() -> Check {
    let mut run = Run::evicted(30)?;
    let node = committee(0).members()[2];
    let ((whole, _), sound) = (run.select(node, Selection::default())?, run.names("/index/"));
    let before = run.objects().with(|all| Vec::from_iter(sound.iter().map(|it| all[it].clone())));
    run.garble("/index/index-lines-000000000001-");
    assert_eq!(run.refusal_of(node, oldest_lines())?, Some(Refusal::HistoryIncomplete));
    run.run_for(seconds(8))?;
    assert!(run.objects().with(|all| sound.iter().map(|it| &all[it]).eq(&before)));
    assert_eq!(run.files(node, "index-lines-000000000001-"), 0);
    assert_eq!(run.select(node, Selection::default())?.0, whole);
    run.finish()
}

#[test]
fn another_member_stores_the_blocks_of_a_leader_that_cannot() -> Check {
    let mut run = Run::started(plan(1))?;
    let (leader, _) = run.leader_and_followers(committee(0))?;
    let unreachable = MemoryObjects::default();
    unreachable.set_weather(Weather::Down);
    run.world.store.as_mut().unwrap().strays.insert(leader, unreachable);
    run.world.stop(leader, Stop::Crash)?;
    run.world.start(leader)?;
    run.calm()?;
    run.insist(leader, Request::TakeLead)?;
    run.wait_for(|run| (run.world.leader(committee(0)) != Some(leader)).then(String::new))?;
    run.write_lines(5)?;
    run.run_for(seconds(5))?;
    assert!(run.world.store.as_ref().unwrap().has(committee(0), 5));
    assert!(run.has_alarm(leader, "the object store fails"));
    Ok(())
}

#[test]
fn a_loss_of_power_at_any_moment_of_evicting_loses_nothing() -> Check {
    let mut run = Run::started(plan(1))?;
    for round in 0..40 {
        run.write_lines(2)?;
        let node = committee(0).members()[round % 5];
        let operations = run.dice.within(0..40);
        let machine = run.world.machine(node);
        machine.is_disk_failing = true;
        machine.disk.fail_after(operations);
        run.run_for(millis(900))?;
        run.cut_power(&[node])?;
        run.calm()?;
    }
    assert!(run.counter(committee(0).members()[0], Counter::BlocksEvicted) > 60);
    run.finish()
}

#[test]
fn a_store_that_has_been_emptied_is_not_taken_to_have_what_was_evicted() -> Check {
    let mut run = Run::evicted(20)?;
    let (lost, evicted) = (run.objects().with(std::mem::take), run.count(Counter::BlocksEvicted));
    run.write_lines(10)?;
    run.run_for(seconds(8))?;
    for node in committee(0).members() {
        assert!(run.has_alarm(node, "final blocks are not in the object store"));
    }
    assert_eq!(run.count(Counter::BlocksEvicted), evicted);
    // The members' words are not put back, as when a store has garbled them.
    run.objects().with(|all| all.extend(lost.into_iter().filter(|it| !it.0.contains("/members/"))));
    run.run_for(seconds(8))?;
    for node in run.world.nodes() {
        assert_eq!(run.world.status(node).unwrap().alarms, [""; 0]);
    }
    assert!(run.count(Counter::BlocksEvicted) > evicted);
    run.finish()
}

#[test]
fn nothing_is_evicted_to_a_store_that_lists_nothing_or_garbles_all_and_the_alarm_says_which()
-> Check {
    for (weather, alarm) in
        [(Weather::Unlisted, "does not list"), (Weather::Garbling, "is damaged")]
    {
        let mut run = Run::started(plan(1))?;
        run.objects().set_weather(weather);
        run.write_lines(20)?;
        run.run_for(seconds(8))?;
        for node in committee(0).members() {
            assert_eq!(run.counter(node, Counter::BlocksEvicted), 0);
            assert!(run.has_alarm(node, alarm), "{weather:?}");
        }
    }
    Ok(())
}

#[test]
fn statements_go_on_once_the_loss_of_a_block_and_its_run_is_signed() -> Check {
    let mut run = Run::started(Plan { keepers: 0, ..plan(1) })?;
    run.write_lines(30)?;
    run.run_for(seconds(8))?;
    let node = committee(0).members()[2];
    run.unstore(7);
    run.objects().with(|all| all.retain(|name, _| !name.contains("/index-lines-000000000001-")));
    assert_eq!(run.refusal_of(node, oldest_lines())?, Some(Refusal::HistoryIncomplete));
    run.accept_loss(committee(0), 7, 7)?;
    run.run_for(seconds(8))?;
    assert_eq!(run.refusal_of(node, oldest_lines())?, None);
    Ok(())
}

#[test]
fn members_keep_up_with_a_distant_store_so_that_a_rebuild_is_always_possible() -> Check {
    let mut plan = plan(1);
    (plan.settings.objects.wait_ms, plan.settings.objects.local_blocks) = (30_000, 10_000);
    let mut run = Run::started(plan)?;
    run.set_round_trip(millis(1500));
    for _ in 0..240 {
        run.pay(0, 1)?;
        run.run_for(millis(500))?;
        // The main shard has the anchors of the later blocks.
        let last = run.world.oracle.final_height(shard(0)).0;
        let forgotten = last.saturating_sub(kedge_wire::ANCHORS_KEPT);
        assert!(forgotten == 0 || run.has_stored(forgotten), "{forgotten}");
        let leader = run.leader(committee(0))?;
        assert!(run.counter(leader, Counter::BlocksNotStored) <= 60);
    }
    Ok(())
}

#[test]
fn a_main_member_that_keeps_more_fills_its_disk_from_the_store() -> Check {
    let mut run = Run::evicted(150)?;
    let (leader, [keeper, ..]) = run.leader_and_followers(Committee::Main)?;
    assert!(run.counter(leader, Counter::BlocksEvicted) > 0);
    run.world.stop(keeper, Stop::Crash)?;
    run.write_lines(150)?;
    run.run_for(seconds(8))?;
    run.world.settings.objects.local_blocks = 10_000;
    run.world.start(keeper)?;
    run.run_for(seconds(30))?;
    assert_eq!(run.world.status(keeper).unwrap().waiting_for, None);
    Ok(())
}

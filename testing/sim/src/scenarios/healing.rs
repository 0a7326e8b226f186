//! Spares take the seats of machines that are gone, and of no others.

use kedge_ledger::{Generation, Level, NodeId, Vacancy};
use kedge_service::{Refusal, Request};

use super::{Check, Committee, Plan, Run, committee, refusal, ticket};
use crate::{
    agenda::{Time, seconds},
    coverage::Path,
    healing::Healing,
    plan::Growth,
};

/// A ledger that has been in use, with healers that have two spares and have watched it for a while.
fn with_spares(shards: usize) -> Check<(Run, Healing)> {
    let mut plan = Plan::quiet(shards);
    plan.settings.heal.after_ms = 2000;
    let (mut run, mut healing) = (Run::started(plan)?, Healing::default());
    run.run_loaded(seconds(2))?;
    run.heal_for(&mut healing, 8)?;
    Ok((run, healing))
}

impl Run {
    fn heal_for(&mut self, healing: &mut Healing, length_s: u64) -> Check {
        let end = self.world.now + seconds(length_s);
        while self.world.now < end {
            self.heal(healing)?;
        }
        Ok(())
    }

    fn ask_to_heal(&mut self, asked: NodeId, node: NodeId) -> Check<Option<Refusal>> {
        let vacancy = Vacancy { node, generation: Generation(0) };
        Ok(refusal(&self.call(asked, Request::Heal(vacancy))?))
    }
}

#[test]
fn a_shard_outlives_all_five_of_its_first_machines() -> Check {
    let (mut run, mut healing) = with_spares(2)?;
    for dead in committee(0).members().chunks(2) {
        run.clients.apply_load(run.world.now, run.world.now + seconds(10));
        run.lose_for_good(dead)?;
        run.heal_until_whole(&mut healing)?;
        run.calm()?;
    }
    assert_eq!(run.seen(Path::SparesSeated), 5);
    run.cut_power(&run.world.nodes())?;
    run.calm()?;
    let sent = ticket(run.pay(0, 1)?);
    run.await_arrival(sent)?;
    for node in committee(0).members() {
        assert_eq!(run.world.status(node).map(|it| it.alarms), Some(Vec::new()));
    }
    run.finish()
}

/// The zone with one seat of each committee is the hardest to tell from two dead machines.
#[test]
fn a_zone_that_is_cut_off_uses_no_spare() -> Check {
    for (shards, seats) in [(1, 0..2), (2, 4..5), (3, 2..4)] {
        let (mut run, mut healing) = with_spares(shards)?;
        let is_in_zone = |node: &NodeId| node.seat().is_some_and(|it| seats.contains(&it.index()));
        let (zone, rest): (Vec<_>, Vec<_>) = run.world.nodes().into_iter().partition(is_in_zone);
        run.world.network.separate(&zone, &rest, Time::MAX);
        run.heal_for(&mut healing, 30)?;
        let leader = run.leader(committee(0))?;
        let alarms = run.world.status(leader).expect("it is up").alarms;
        assert!(alarms.iter().any(|it| it.contains("short of a seat")), "{alarms:?}");

        run.world.network.heal();
        run.heal_for(&mut healing, 10)?;
        run.heal_until_whole(&mut healing)?;
        assert_eq!(run.world.roster.refills().count(), 0);
        run.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_vacates_for_a_healer_only_a_shards_seat_that_is_overdue() -> Check {
    let (mut run, _) = with_spares(1)?;
    let (leader, [dead, follower, ..]) = run.leader_and_followers(committee(0))?;
    let (main_leader, [main_dead, ..]) = run.leader_and_followers(Committee::Main)?;
    run.lose_for_good(&[main_dead])?;
    run.lose_for_good(&[dead])?;
    assert_eq!(run.ask_to_heal(leader, dead)?, Some(Refusal::NotYet));

    run.run_for(seconds(3))?;
    for node in [leader, follower] {
        assert_eq!(run.ask_to_heal(leader, node)?, Some(Refusal::NotYet));
    }
    assert_eq!(run.ask_to_heal(main_leader, main_dead)?, Some(Refusal::WrongRole));
    assert_eq!(run.ask_to_heal(follower, dead)?, leader.seat().map(Refusal::NotLeader));
    assert_eq!(run.ask_to_heal(leader, dead)?, None);
    run.run_for(seconds(1))?;
    assert_eq!(run.world.status(follower).expect("it is up").vacancies.len(), 1);
    Ok(())
}

#[test]
fn no_seat_is_vacated_for_a_healer_while_the_roster_has_no_spare() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.heal.after_ms = 1000;
    let mut run = Run::started(plan)?;
    let (leader, [dead, ..]) = run.leader_and_followers(committee(0))?;
    run.lose_for_good(&[dead])?;
    run.run_for(seconds(2))?;
    assert_eq!(run.ask_to_heal(leader, dead)?, Some(Refusal::NotYet));
    run.world.machine(dead).is_lost = false;
    run.finish()
}

/// Every third seed begins at level 4, and is upgraded in the storm in which it must heal.
#[test]
fn spares_are_seated_beside_partitions_old_disks_moves_and_upgrades() {
    for seed in 0..9 {
        let mut plan = Plan::draw(seed).with_healing(100);
        plan.move_gap = plan.move_gap.or(Some(seconds(1)));
        let is_upgraded = seed % 3 == 0;
        plan.setup.founding = plan.setup.founding.filter(|_| !is_upgraded);
        let mut run = Run::new(plan, false);
        run.world.watch_archives();
        let mut play = || -> Check {
            if is_upgraded {
                run.operator.begin_with(run.world.now, Growth::Level(Level::STRICT));
            }
            run.calm()?;
            if is_upgraded {
                let at = run.world.now + seconds(12);
                run.operator.begin(at, Growth::Level(Level::highest()));
                run.operator.begin(at, Growth::Policy);
            }
            run.healing_storm()?;
            run.audit()
        };
        let result = play();
        assert_eq!(run.conclude(result).failure, None, "seed {seed}");
    }
}

//! Ledgers of earlier releases, on their way to the highest.

use kedge_ledger::{Level, testing::account};
use kedge_service::{Refusal, Reply, Request};

use super::{Check, Plan, Run, committee, refusal, ticket};
use crate::plan::Growth;

fn without_a_level(mut plan: Plan) -> Plan {
    plan.setup.founding = None;
    plan
}

#[test]
fn a_migrated_ledger_serves_reads_and_refuses_payments_until_it_is_raised() -> Check {
    let mut run = Run::started(without_a_level(Plan::quiet(2)))?;
    let leader = run.leader(committee(0))?;
    assert_eq!(refusal(&run.offer(leader, 0, 1)?), Some(Refusal::NeedsUpgrade));
    let read = run.insist(leader, Request::Account(account(0)))?;
    assert!(matches!(read, Reply::Account(Some(_))), "{read:?}");

    run.make(Growth::Level(Level::highest()))?;
    run.calm()?;
    let sent = ticket(run.pay(1, 0)?);
    run.await_arrival(sent)?;
    run.finish()
}

/// In odd seeds the switch comes in the last storm, so keyed requests run on both sides of it.
#[test]
fn every_promise_holds_while_a_ledger_at_level_4_switches_in_a_storm() -> Check {
    for seed in 0..12 {
        let plan = Plan::draw(seed).with_tellers(50).with_bank(50).with_market(50);
        let upgrade_storm = Some(if seed % 2 == 0 { 1 } else { plan.storms() });
        let mut run = Run::new(without_a_level(Plan { upgrade_storm, ..plan }), false);
        let to_level_4 = Growth::Level(Level::STRICT);
        run.operator.begin_with(run.world.now, to_level_4);
        run.wait_for(|run| {
            (run.operator.unfinished() == Some(to_level_4)).then(|| "no level is set".into())
        })?;
        assert_eq!(run.play().failure, None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn every_promise_holds_while_a_ledger_that_began_at_level_5_switches_in_a_storm() {
    for seed in 18..24 {
        let mut plan = Plan::draw(seed).with_tellers(50).with_bank(50).with_market(50);
        plan.upgrade_storm = Some(if seed % 2 == 0 { 1 } else { plan.storms() });
        plan.setup.founding.as_mut().unwrap().level = Level::VERSIONED;
        assert_eq!(Run::new(plan, false).play().failure, None, "seed {seed}");
    }
}

/// The oracle knows only the strict rules, so it would notice a request that ran by the lenient ones.
#[test]
fn every_promise_holds_while_a_migrated_ledger_is_raised_in_a_storm() {
    for seed in 12..18 {
        let plan = Plan { upgrade_storm: Some(1), ..Plan::draw(seed).with_bank(100) };
        assert_eq!(Run::new(without_a_level(plan), false).play().failure, None, "seed {seed}");
    }
}

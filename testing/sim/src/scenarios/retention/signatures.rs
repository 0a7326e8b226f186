//! Only the operator's signature deletes history, or lets a member say that it is gone.

use kedge_ledger::{Clause, Loss};
use kedge_service::{Refusal, Reply, Request};
use kedge_store::Disk;

use super::{Check, Plan, RETENTION_BLOCKS, Run, Stop, committee, refusal, seconds};
use crate::world::Committee;

impl Run {
    pub(in crate::scenarios) fn enact(&mut self, clause: Clause) -> Check {
        let signed = self.world.fixture.amendment(&self.world.roster, clause);
        self.world.oracle.signed(signed.body.clone());
        let main = self.leader(Committee::Main)?;
        if let Reply::Roster(evidence) = self.insist(main, Request::Amend(signed.into()))? {
            self.world.roster = evidence.roster.clone();
            self.world.roster_evidence = Some(evidence);
        }
        self.run_for(seconds(2))
    }

    /// The operator signs that these records of `of` are lost.
    pub(in crate::scenarios) fn accept_loss(
        &mut self,
        of: Committee,
        first: u64,
        last: u64,
    ) -> Check {
        let shard = if let Committee::Shard(shard) = of { Some(shard) } else { None };
        self.enact(Clause::Loss(Loss { shard, first, last }))
    }
}

/// As when `replace` is run from an old copy of the operator's folder (RE18).
#[test]
fn a_setting_prunes_nothing_but_what_the_operator_has_signed() -> Check {
    let mut run = Run::pruning(1, 0)?;
    let members = [committee(0), Committee::Main].map(Committee::members).concat();
    run.enact(Clause::Retention(0))?;
    run.age(0, 30)?;
    for &node in &members {
        let alarms = run.world.status(node).expect("it is up").alarms;
        assert!(run.pruned(node) == 0 && alarms[0].contains("kedge retention 3"), "{alarms:?}");
    }
    run.enact(Clause::Retention(20))?;
    run.run_for(seconds(5))?;
    assert_eq!(committee(0).members().map(|it| run.pruned(it)), [8; 5]);

    run.enact(Clause::Retention(0))?;
    let (_, [replaced, ..]) = run.leader_and_followers(committee(0))?;
    run.restart_empty(replaced)?;
    run.age(0, 10)?;
    run.calm()?;
    assert_eq!(committee(0).members().map(|it| run.pruned(it)), [8; 5]);
    Ok(())
}

/// So it is after the upgrade from a release in which members pruned with no signature.
#[test]
fn missing_first_blocks_are_unavailable_until_the_operator_signs_a_retention_or_their_loss() -> Check
{
    for is_retention in [true, false] {
        let mut plan = Plan { keepers: 0, ..Plan::quiet(1) };
        plan.settings.disk.checkpoint_log_bytes = 1000;
        plan.settings.disk.retention_blocks = RETENTION_BLOCKS * u64::from(is_retention);
        let (mut run, members) = (Run::started(plan)?, committee(0).members());
        run.enact(Clause::Retention(0))?;
        let old = Request::Order(run.pay(1, 2)?.record.order().expect("it is a payment").id());
        run.age(0, 20)?;
        for node in members {
            run.world.stop(node, Stop::Crash)?;
            let disk = &run.world.machine(node).disk;
            disk.remove(&disk.list().unwrap()[0]).unwrap();
            kedge_store::write_note(disk, "pruned", &4_u64.to_le_bytes()).unwrap();
            run.world.machine(node).lose_index();
        }
        members.into_iter().try_for_each(|node| run.world.start(node))?;
        run.run_for(seconds(15))?;
        for node in members {
            assert_eq!(refusal(&run.call(node, old.clone())?), Some(Refusal::HistoryIncomplete));
            let alarms = run.world.status(node).expect("it is up").alarms;
            assert!(alarms[0].contains("no member has records 1 to 4"), "{alarms:?}");
        }

        if is_retention {
            run.enact(Clause::Retention(RETENTION_BLOCKS))?;
        } else {
            run.accept_loss(committee(0), 1, 4)?;
        }
        run.calm()?;
        for node in members {
            assert_eq!(refusal(&run.call(node, old.clone())?), Some(Refusal::NotKept));
            assert_eq!(run.world.status(node).expect("it is up").alarms, [""; 0]);
        }
    }
    Ok(())
}

#[test]
fn a_loss_that_is_signed_by_mistake_costs_nothing() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    let mut run = Run::started(plan)?;
    run.age(0, 20)?;
    run.accept_loss(committee(0), 1, 20)?;
    let (_, [replaced, ..]) = run.leader_and_followers(committee(0))?;
    run.restart_empty(replaced)?;
    run.run_loaded(seconds(5))?;
    run.finish()
}

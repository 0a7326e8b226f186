//! Committees whose five disks all come back empty, or equally old.

mod cold_starts;
mod cuts;
mod half;
mod rosters;
mod stayed_up;
mod testimony;

use kedge_ledger::{NodeId, testing::account};
use kedge_service::{Counter, Outlook, Readiness, Refusal, Request};
use kedge_store::{Disk, MemoryDisk, read_note, write_note};

use super::{Check, Committee, Mode, Plan, Run, Stop, committee, in_both_modes, refusal};
use crate::{
    agenda::{Time, millis, seconds},
    world::Cue,
};

impl Run {
    fn copy_disks(&mut self, committee: Committee) -> [MemoryDisk; 5] {
        committee.members().map(|node| self.world.machine(node).disk.fork())
    }

    /// Restarts all five members on `disks`, and gives those that they had.
    fn swap_disks(&mut self, of: Committee, mut disks: [MemoryDisk; 5]) -> Check<[MemoryDisk; 5]> {
        of.members().into_iter().try_for_each(|node| self.world.stop(node, Stop::Crash))?;
        self.world.oracle.forget_elections();
        for (node, disk) in of.members().into_iter().zip(&mut disks) {
            let machine = self.world.machine(node);
            std::mem::swap(&mut machine.disk, disk);
        }
        of.members().into_iter().try_for_each(|node| self.world.start(node))?;
        Ok(disks)
    }

    /// No member serves or leads, and each has an alarm with these words.
    fn assert_stopped(&mut self, committee: Committee, words: &str) -> Check {
        for node in committee.members() {
            let status = self.world.status(node).expect("it stays up, to say what is wrong");
            assert!(status.alarms.iter().any(|alarm| alarm.contains(words)), "{status:?}");
            assert!(status.readiness <= Readiness::CatchingUp && !status.leading);
            self.assert_refuses(node)?;
        }
        Ok(())
    }

    /// The committee has elected, and each running member serves nobody and names what it waits for.
    pub(super) fn assert_waits(&mut self, committee: Committee, others: &str) -> Check {
        let others = Vec::from_iter(others.split(", ").map(String::from));
        assert_eq!(self.outlook(committee), Outlook::AwaitsOthers(others.clone()));
        let other = &others[0];
        for node in committee.members() {
            let Some(status) = self.world.status(node) else { continue };
            assert!(status.waiting_for.is_some_and(|it| it.starts_with(other)));
            let names_it = |alarm: &String| alarm.contains(&format!("and waits for {other}"));
            assert!(status.alarms.iter().all(names_it) && !status.leading);
            self.assert_refuses(node)?;
        }
        Ok(())
    }

    fn assert_refuses(&mut self, node: NodeId) -> Check {
        let question = match node {
            NodeId::Shard(shard, _) => Request::Account(account(shard.get())),
            _ => Request::Cut(None),
        };
        assert_eq!(refusal(&self.call(node, question)?), Some(Refusal::CatchingUp));
        Ok(())
    }

    fn others(&self, committee: Committee) -> Vec<NodeId> {
        self.world.nodes().into_iter().filter(|&it| Committee::of(it) != Some(committee)).collect()
    }
}

/// A ledger that has made payments since `committee`'s disks were copied, and those copies.
fn with_old_disks(mode: Mode, committee: Committee) -> Check<(Run, [MemoryDisk; 5])> {
    let mut run = Run::started(mode.quiet(2))?;
    run.run_loaded(seconds(1))?;
    run.calm()?;
    let old = run.copy_disks(committee);
    run.run_loaded(seconds(2))?;
    run.calm()?;
    Ok((run, old))
}

fn five_empty_disks_never_start_by_themselves_nor_on_the_operators_word(mode: Mode) -> Check {
    for wiped in [committee(0), Committee::Main] {
        let (mut run, _) = with_old_disks(mode, wiped)?;
        let real = run.swap_disks(wiped, Default::default())?;
        run.run_for(seconds(10))?;
        for request in [Request::ForceStart(Vec::new()), Request::StopWaiting, Request::Bootstrap] {
            for node in wiped.members() {
                run.call(node, request.clone())?;
            }
        }
        run.run_for(seconds(5))?;
        run.assert_stopped(wiped, "all five disks are empty, yet")?;
        let terms = wiped.members().map(|node| run.world.status(node).map(|it| it.term));
        assert_eq!(terms, [Some(0); 5]);

        run.swap_disks(wiped, real)?;
        run.finish()?;
    }
    Ok(())
}

fn five_empty_disks_do_not_start_when_nobody_can_tell_them_of_their_past(mode: Mode) -> Check {
    let (mut run, _) = with_old_disks(mode, committee(0))?;
    run.cut_power(&run.others(committee(0)))?;
    let real = run.swap_disks(committee(0), Default::default())?;
    run.run_for(seconds(30))?;
    run.assert_stopped(committee(0), "all five disks are empty. If the committee is new")?;

    run.swap_disks(committee(0), real)?;
    run.finish()
}

fn five_equally_old_disks_halt_their_committee_before_it_answers_anybody(mode: Mode) -> Check {
    for rolled_back in [committee(0), Committee::Main] {
        let (mut run, old) = with_old_disks(mode, rolled_back)?;
        let real = run.swap_disks(rolled_back, old)?;
        // The oracle judges every answer, so this also shows that none came from the old state.
        run.run_loaded(seconds(5))?;
        run.assert_stopped(rolled_back, "this committee's log lacks it")?;

        run.swap_disks(rolled_back, real)?;
        run.finish()?;
    }
    Ok(())
}

fn a_halted_shard_stops_no_other_and_stays_halted_when_it_restarts_alone(mode: Mode) -> Check {
    let (mut run, old) = with_old_disks(mode, committee(0))?;
    let real = run.swap_disks(committee(0), old)?;
    run.run_for(seconds(3))?;
    let block = run.pay(1, 3)?.place.height;
    let shard = kedge_ledger::testing::shard(1);
    run.wait_for(|run| (run.world.oracle.final_height(shard) < block).then(|| "not final".into()))?;

    run.cut_power(&run.world.nodes())?;
    committee(0).members().into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(seconds(10))?;
    run.assert_stopped(committee(0), "this committee's log lacks it")?;

    run.swap_disks(committee(0), real)?;
    run.finish()
}

/// ST67. A true disk has no `missing-anchor`, so copying its files over an old folder leaves that.
#[test]
fn a_committee_serves_again_once_its_true_disks_are_copied_over_the_old_folders() {
    halt_and_bring_back(true, false).unwrap();
}

/// No write has followed the block's seal, so no disk shows that it committed.
#[test]
fn true_disks_from_the_very_moment_of_an_anchor_serve_when_copied_over_the_old_folders() {
    halt_and_bring_back(true, true).unwrap();
}

#[test]
fn a_committee_serves_again_once_its_true_disks_replace_the_old_folders() {
    halt_and_bring_back(false, false).unwrap();
    halt_and_bring_back(false, true).unwrap();
}

/// The true disks are ahead by one payment, so that no checkpoint on them is past the anchor.
fn halt_and_bring_back(is_anchor_left: bool, stops_at_anchor: bool) -> Check {
    const NOTE: &str = "missing-anchor";
    let mut run = Run::started(Plan::quiet(2))?;
    run.calm()?;
    let old = run.copy_disks(committee(0));
    run.pay(0, 2)?;
    if stops_at_anchor {
        run.await_cue(Cue::Anchor, &Committee::Main.members())?;
    } else {
        run.calm()?;
    }
    let real = run.swap_disks(committee(0), old)?;
    run.run_for(seconds(5))?;
    run.assert_stopped(committee(0), "this committee's log lacks it")?;

    for (old, real) in run.copy_disks(committee(0)).iter().zip(&real) {
        let anchor = read_note(old, NOTE).unwrap().expect("a halted member keeps the anchor");
        if is_anchor_left {
            write_note(real, NOTE, &anchor).unwrap();
        }
    }
    run.swap_disks(committee(0), real)?;
    run.run_for(seconds(30))?;
    let is_halted = |node| {
        let status = run.world.status(node).expect("it is running");
        status.alarms.iter().any(|alarm| alarm.starts_with("halted"))
    };
    let stays_halted = committee(0).members().into_iter().all(is_halted);
    assert!(!stays_halted, "it stays halted on its true disks");
    run.finish()
}

/// ST67. The first copies hold a block that the old disks lack, and still lack a later one.
fn disks_copied_over_halted_folders_serve_only_if_they_hold_all_that_is_final(mode: Mode) -> Check {
    for rolled_back in [committee(0), Committee::Main] {
        let mut run = Run::started(mode.quiet(2))?;
        run.calm()?;
        let old = run.copy_disks(rolled_back);
        run.pay(0, 2)?;
        run.calm()?;
        let newer = run.swap_disks(rolled_back, old)?;
        run.run_for(seconds(5))?;
        run.assert_stopped(rolled_back, "this committee's log lacks it")?;
        let halted = run.copy_disks(rolled_back);
        let over_halted = |disks: &[MemoryDisk; 5]| {
            std::array::from_fn(|seat| copied_over(&disks[seat], &halted[seat]))
        };

        run.swap_disks(rolled_back, over_halted(&newer))?;
        run.pay(0, 2)?;
        run.calm()?;
        let real = run.swap_disks(rolled_back, over_halted(&newer))?;
        run.run_for(seconds(5))?;
        run.assert_stopped(rolled_back, "this committee's log lacks it")?;

        run.swap_disks(rolled_back, real)?;
        run.finish()?;
    }
    Ok(())
}

/// What `cp` makes of `folder`: the files of `disk`, and those of its own that have other names.
fn copied_over(disk: &MemoryDisk, folder: &MemoryDisk) -> MemoryDisk {
    let copy = disk.fork();
    for (name, size) in folder.sizes().into_iter().filter(|(name, _)| disk.open(name).is_err()) {
        let mut bytes = vec![0; size as usize];
        folder.open(&name).unwrap().read_at(0, &mut bytes).unwrap();
        let file = copy.create(&name).unwrap();
        file.write_at(0, &bytes).unwrap();
        file.sync().unwrap();
    }
    copy.sync_folder().unwrap();
    copy
}

fn old_disks_that_start_out_of_reach_of_the_others_halt_at_first_contact(mode: Mode) -> Check {
    for rolled_back in [committee(0), Committee::Main] {
        let (mut run, old) = with_old_disks(mode, rolled_back)?;
        let heals_at = run.world.now + seconds(5);
        let others = run.others(rolled_back);
        run.world.network.separate(&rolled_back.members(), &others, heals_at);
        let real = run.swap_disks(rolled_back, old)?;
        run.run_for(seconds(5))?;
        assert!(matches!(run.outlook(rolled_back), Outlook::AwaitsOthers(_)), "it waits for them");

        run.run_for(millis(300))?;
        run.assert_stopped(rolled_back, "this committee's log lacks it")?;
        run.swap_disks(rolled_back, real)?;
        run.finish()?;
    }
    Ok(())
}

fn a_member_that_only_lags_behind_an_anchor_does_not_halt(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(1))?;
    let (leader, [lagging, others @ ..]) = run.leader_and_followers(committee(0))?;
    run.world.network.separate(&[lagging], &[&others[..], &[leader]].concat(), Time::MAX);
    run.run_loaded(seconds(5))?;
    run.calm()?;
    assert_eq!(run.count(Counter::RollbacksFound), 0);
    run.finish()
}

in_both_modes!(
    five_empty_disks_never_start_by_themselves_nor_on_the_operators_word,
    five_empty_disks_do_not_start_when_nobody_can_tell_them_of_their_past,
    five_equally_old_disks_halt_their_committee_before_it_answers_anybody,
    a_halted_shard_stops_no_other_and_stays_halted_when_it_restarts_alone,
    disks_copied_over_halted_folders_serve_only_if_they_hold_all_that_is_final,
    old_disks_that_start_out_of_reach_of_the_others_halt_at_first_contact,
    a_member_that_only_lags_behind_an_anchor_does_not_halt,
);

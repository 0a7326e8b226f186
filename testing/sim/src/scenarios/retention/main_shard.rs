//! The main shard's retention. Shard 1 is idle from the start, so its newest header is in the first record.

use std::time::Duration;

use kedge_anchor::{ArchivedRound, REPEAT_BLOCKS};
use kedge_ledger::{Format, MainHeight, NodeId};
use kedge_service::{Cursor, Refusal, Reply, Request};
use kedge_store::{Archive, Disk, Spot};
use kedge_wire::CatchUp;

use super::{Check, Plan, RETENTION_BLOCKS, Run, Stop, committee, refusal, seconds, ticket};
use crate::{agenda::Time, world::Committee};

const KEPT: u64 = 2 * RETENTION_BLOCKS;

impl Run {
    /// The oracle checks each cut that is given.
    fn assert_keeps_the_newest_cuts(&mut self, node: NodeId) -> Check {
        let newest = self.world.oracle.main_height().0;
        for height in 0..=newest {
            match self.call(node, Request::Cut(Some(MainHeight(height))))? {
                Some(Ok(Reply::Cut(cut))) => assert_eq!(cut.len(), 2),
                other => {
                    assert_eq!(refusal(&other), Some(Refusal::Pruned(Cursor::default())));
                    assert!(height + KEPT < newest, "{node} lacks cut {height} of {newest}");
                }
            }
        }
        Ok(())
    }

    fn archive_files(&mut self, node: NodeId) -> Vec<String> {
        let names = self.world.machine(node).disk.list().unwrap().into_iter();
        names.filter(|name| name.starts_with("archive")).collect()
    }
}

#[test]
fn an_idle_shard_neither_stops_the_main_shards_pruning_nor_loses_its_place_in_a_cut() -> Check {
    let mut run = Run::pruning(2, 0)?;
    let node = run.leader(Committee::Main)?;
    for _ in 0..20 {
        run.age(0, 11)?;
        run.assert_keeps_the_newest_cuts(node)?;
        assert!(run.archive_files(node).len() as u64 <= (KEPT + REPEAT_BLOCKS) / 4 + 2);
    }
    assert!(run.pruned(node) >= 3 * REPEAT_BLOCKS);
    let sent = ticket(run.pay(1, 0)?);
    run.await_arrival(sent)?;
    run.audit_the_present()
}

#[test]
fn main_members_that_restart_or_lose_files_or_disks_get_back_all_that_is_kept() -> Check {
    for retention_blocks in [RETENTION_BLOCKS, 0] {
        let mut run = Run::pruning(2, 0)?;
        run.age(0, REPEAT_BLOCKS + 30)?;
        let (leader, [emptied, robbed, restarted, _]) =
            run.leader_and_followers(Committee::Main)?;
        assert_eq!(run.pruned(leader), REPEAT_BLOCKS);

        run.world.settings.disk.retention_blocks = retention_blocks;
        run.restart_empty(emptied)?;
        run.world.stop(robbed, Stop::Crash)?;
        let first = run.archive_files(robbed).remove(0);
        run.world.machine(robbed).disk.remove(&first).unwrap();
        run.cut_power(&[restarted])?;
        run.calm()?;
        run.run_for(seconds(3))?;
        for node in [emptied, robbed, restarted] {
            assert_eq!(run.pruned(node), run.pruned(leader));
            run.assert_keeps_the_newest_cuts(node)?;
        }
    }
    Ok(())
}

/// Its anchors come from the main shard's state, and not from the archive.
#[test]
fn a_shard_that_returns_after_its_last_main_block_was_pruned_goes_on() -> Check {
    let mut run = Run::pruning(2, 0)?;
    let sent = ticket(run.pay(1, 0)?);
    run.await_cue(super::Cue::Anchor, &Committee::Main.members())?;
    run.cut_power(&committee(1).members())?;
    run.age(0, 2 * REPEAT_BLOCKS)?;
    let main = run.leader(Committee::Main)?;
    assert!(run.pruned(main) >= REPEAT_BLOCKS);
    run.calm()?;
    run.await_arrival(sent)?;
    run.audit_the_present()
}

/// The first records after the pruned ones cannot be checked as they come. Each colleague lies in turn.
#[test]
fn one_colleague_cannot_give_a_main_member_a_false_start_to_a_pruned_archive() -> Check {
    for liar in 1..4 {
        let mut plan = Plan { keepers: 0, ..Plan::quiet(2) };
        plan.settings.disk.retention_blocks = REPEAT_BLOCKS / 2;
        plan.settings.disk.checkpoint_log_bytes = 1000;
        let mut run = Run::started(plan)?;
        run.age(0, 2 * REPEAT_BLOCKS + 30)?;
        let (_, followers) = run.leader_and_followers(Committee::Main)?;
        let (victim, liar) = (followers[0], followers[liar]);
        let newest = run.world.oracle.main_height().0;

        run.world.stop(liar, Stop::Crash)?;
        let disk = run.world.machine(liar).disk.shared();
        let archive = Archive::open(disk, &run.world.settings.store).unwrap();
        assert_eq!(archive.pruned(), REPEAT_BLOCKS);
        for slot in archive.pruned() + 1..=archive.last().unwrap() {
            let bytes = archive.get(Spot::start_of(slot)).unwrap().unwrap().bytes;
            let mut round = ArchivedRound::decode(&bytes).unwrap();
            round.repeated.clear();
            archive.discard(slot);
            archive.put(slot, [round.encode()]).unwrap();
        }
        archive.sync().unwrap();
        run.world.start(liar)?;
        run.calm()?;
        run.restart_empty(victim)?;
        run.calm()?;
        for height in newest - REPEAT_BLOCKS..=newest {
            let cut = run.call(victim, Request::Cut(Some(MainHeight(height))))?;
            assert!(matches!(cut, Some(Ok(_))), "at {height} it says {cut:?}");
        }
    }
    Ok(())
}

impl Run {
    /// The main shard's archives begin with the record that repeats the idle shard's header.
    fn with_a_pruned_main_shard() -> Check<(Self, [NodeId; 4])> {
        let mut plan = Plan { keepers: 0, ..Plan::quiet(2) };
        plan.settings.disk.retention_blocks = REPEAT_BLOCKS / 2;
        plan.settings.disk.checkpoint_log_bytes = 1000;
        let mut run = Self::started(plan)?;
        run.age(0, 2 * REPEAT_BLOCKS + 30)?;
        let (leader, followers) = run.leader_and_followers(Committee::Main)?;
        assert_eq!(run.pruned(leader), REPEAT_BLOCKS);
        Ok((run, followers))
    }

    /// Restarts `node` with what `change` makes of each record, given its place among those kept.
    fn rewrite_archive(
        &mut self,
        node: NodeId,
        change: impl Fn(u64, ArchivedRound) -> Option<ArchivedRound>,
    ) -> Check {
        self.rewrite_stopped(node, change)?;
        self.world.start(node)?;
        self.calm()
    }

    /// The same, and leaves it stopped.
    fn rewrite_stopped(
        &mut self,
        node: NodeId,
        change: impl Fn(u64, ArchivedRound) -> Option<ArchivedRound>,
    ) -> Check {
        self.world.stop(node, Stop::Crash)?;
        let disk = self.world.machine(node).disk.shared();
        let archive = Archive::open(disk, &self.world.settings.store).unwrap();
        for (place, slot) in (0..).zip(archive.pruned() + 1..=archive.last().unwrap()) {
            let bytes = archive.get(Spot::start_of(slot)).unwrap().unwrap().bytes;
            archive.discard(slot);
            if let Some(round) = change(place, ArchivedRound::decode(&bytes).unwrap()) {
                archive.put(slot, [round.encode()]).unwrap();
            }
        }
        archive.sync().unwrap();
        Ok(())
    }

    fn assert_has_the_last_cuts(&mut self, node: NodeId) -> Check {
        let newest = self.world.oracle.main_height().0;
        for height in newest - REPEAT_BLOCKS..=newest {
            let cut = self.call(node, Request::Cut(Some(MainHeight(height))))?;
            assert!(matches!(cut, Some(Ok(_))), "it lacks a cut: at {height} it says {cut:?}");
        }
        Ok(())
    }
}

/// The first record has every header, so it makes a true cut whatever its pointers say.
#[test]
fn false_pointers_in_the_first_record_of_a_refill_spoil_none_of_those_that_follow() -> Check {
    for (liar, pointer) in (1..4).flat_map(|liar| [(liar, 10), (liar, 1000)]) {
        let (mut run, followers) = Run::with_a_pruned_main_shard()?;
        run.rewrite_archive(followers[liar], |place, mut round| {
            if place == 0 {
                round.anchored_at[1] = MainHeight(pointer);
            }
            Some(round)
        })?;
        run.rewrite_archive(followers[0], |_, _| None)?;
        run.assert_has_the_last_cuts(followers[0])?;
    }
    Ok(())
}

/// Its disk is as if a liar had sent the first ten records, and it had then crashed.
#[test]
fn a_main_member_that_restarts_during_a_refill_still_gets_rid_of_a_false_start() -> Check {
    let (mut run, [victim, ..]) = Run::with_a_pruned_main_shard()?;
    run.rewrite_archive(victim, |place, round| {
        (place < 10).then_some(ArchivedRound { repeated: Vec::new(), ..round })
    })?;
    run.assert_has_the_last_cuts(victim)
}

/// The records after the hole are there already, so no later one comes to be checked.
#[test]
fn one_colleague_cannot_fill_a_short_hole_at_the_start_of_a_pruned_archive_falsely() {
    for liar in 1..4 {
        let (mut run, followers) = Run::with_a_pruned_main_shard().unwrap();
        let lie = |_, round| Some(ArchivedRound { repeated: Vec::new(), ..round });
        run.rewrite_archive(followers[liar], lie).unwrap();
        run.rewrite_archive(followers[0], |place, round| (place > 0).then_some(round)).unwrap();
        run.assert_has_the_last_cuts(followers[0]).unwrap();
    }
}

#[test]
fn the_last_copy_of_a_record_that_cannot_be_checked_is_taken_all_the_same() -> Check {
    let (mut run, [victim, keeper, ..]) = Run::with_a_pruned_main_shard()?;
    let others = Committee::Main.members().into_iter().filter(|it| ![victim, keeper].contains(it));
    let others = Vec::from_iter(others);
    for &node in others.iter().chain([&victim]) {
        run.rewrite_stopped(node, |place, round| (place > 0).then_some(round))?;
    }
    others.into_iter().chain([victim]).try_for_each(|node| run.world.start(node))?;
    run.calm()?;
    run.assert_has_the_last_cuts(victim)
}

#[test]
fn two_colleagues_cannot_fill_a_short_hole_at_the_start_of_a_pruned_archive_falsely() {
    for honest in 1..4 {
        let (mut run, followers) = Run::with_a_pruned_main_shard().unwrap();
        for liar in (1..4).filter(|&it| it != honest) {
            let lie = |_, round| Some(ArchivedRound { repeated: Vec::new(), ..round });
            run.rewrite_archive(followers[liar], lie).unwrap();
        }
        run.rewrite_archive(followers[0], |place, round| (place > 0).then_some(round)).unwrap();
        run.assert_has_the_last_cuts(followers[0]).unwrap();
    }
}

impl Run {
    /// The victim loses its first `lost` records. The liars leave out the first record's headers, or the
    /// tenth's, which no cut needs but its own. It must then give every cut that it gave before.
    fn refill_among(lost: u64, liars: &[usize], silent: &[usize]) -> Check {
        for spoiled in [0, 9] {
            let (mut run, followers) = Self::with_a_pruned_main_shard()?;
            let victim = followers[0];
            let before = run.heights_with_cuts(victim)?;
            for &liar in liars {
                run.rewrite_archive(followers[liar], |place, mut round| {
                    if place == spoiled {
                        (round.anchored, round.repeated) = Default::default();
                    }
                    Some(round)
                })?;
            }
            run.rewrite_stopped(victim, |place, round| (place >= lost).then_some(round))?;
            let silent = Vec::from_iter(silent.iter().map(|&it| followers[it]));
            run.world.network.separate(&[victim], &silent, Time::MAX);
            run.world.start(victim)?;
            run.run_for(seconds(20))?;
            assert!(run.heights_with_cuts(victim)? == before, "it lacks a cut");
        }
        Ok(())
    }

    fn heights_with_cuts(&mut self, node: NodeId) -> Check<Vec<u64>> {
        let mut heights = Vec::new();
        for height in 0..=self.world.oracle.main_height().0 {
            if let Some(Ok(_)) = self.call(node, Request::Cut(Some(MainHeight(height))))? {
                heights.push(height);
            }
        }
        assert!(!heights.is_empty());
        Ok(heights)
    }
}

#[test]
fn two_liars_beside_two_honest_colleagues_spoil_no_cut_of_a_hole_of_any_length() -> Check {
    for (lost, liars) in [(10, [1, 2]), (10, [2, 3]), (64, [1, 3]), (80, [1, 2]), (80, [2, 3])] {
        Run::refill_among(lost, &liars, &[])?;
    }
    Ok(())
}

#[test]
fn one_liar_beside_one_honest_colleague_spoils_no_cut() -> Check {
    Run::refill_among(10, &[1], &[2, 3])?;
    Run::refill_among(10, &[3], &[1, 2])
}

#[test]
fn two_liars_beside_one_honest_colleague_spoil_no_cut() {
    Run::refill_among(10, &[1, 2], &[3]).unwrap();
}

impl Run {
    /// A main member and its colleagues, in the order in which it asks them. The liars among those leave out the first record's headers.
    fn with_liars(liars: &[usize]) -> Check<(Self, NodeId, [NodeId; 4])> {
        let (mut run, [victim, ..]) = Self::with_a_pruned_main_shard()?;
        let mut seats = victim.seat().expect("it is a member").others();
        let colleagues = [(); 4].map(|()| NodeId::Main(seats.next().expect("there are four")));
        for &liar in liars {
            run.rewrite_archive(colleagues[liar], |place, mut round| {
                if place == 0 {
                    (round.anchored, round.repeated) = Default::default();
                }
                Some(round)
            })?;
        }
        Ok((run, victim, colleagues))
    }

    /// Starts `victim` without its first `lost` records. Each of `late` holds back its answers for so many milliseconds.
    fn assert_gets_its_cuts_back(
        &mut self,
        victim: NodeId,
        lost: u64,
        late: &[(NodeId, u64)],
    ) -> Check {
        let before = self.heights_with_cuts(victim)?;
        self.rewrite_stopped(victim, |place, round| (place >= lost).then_some(round))?;
        let answer = CatchUp::Archive { first: 0, skipped: 0, parts: Vec::new() }.into();
        for &(node, millis) in late {
            let until = self.world.now + Duration::from_millis(millis);
            self.world.meddling.hold_back_like(&answer, node, until);
        }
        self.world.start(victim)?;
        self.run_for(seconds(20))?;
        assert!(self.heights_with_cuts(victim)? == before, "it lacks a cut");
        Ok(())
    }
}

/// The turn passes on from whoever answered, so the first honest colleague is asked twice before the other is asked at all.
#[test]
fn two_liars_cannot_cost_an_honest_colleague_its_turn_by_answering_late() -> Check {
    for millis in (1100..=1700).step_by(150) {
        let (mut run, victim, colleagues) = Run::with_liars(&[0, 1])?;
        run.assert_gets_its_cuts_back(victim, 10, &[(colleagues[1], millis)])?;
    }
    Ok(())
}

#[test]
fn a_refill_that_cannot_be_checked_ends_though_two_colleagues_are_mute_and_one_is_late() -> Check {
    for (mute, late) in [([0, 1], 2), ([1, 3], 0), ([2, 3], 1)] {
        let (mut run, victim, colleagues) = Run::with_liars(&[])?;
        let [one, other] = mute.map(|it| (colleagues[it], 1_000_000));
        run.assert_gets_its_cuts_back(victim, 80, &[one, other, (colleagues[late], 3000)])?;
    }
    Ok(())
}

/// K50. A record that was kept unchecked is not asked for again.
#[test]
#[should_panic(expected = "it lacks a cut")]
fn two_liars_spoil_no_cut_for_longer_than_both_honest_colleagues_are_mute() {
    refill_while_the_honest_are_mute().unwrap();
}

fn refill_while_the_honest_are_mute() -> Check {
    let (mut run, victim, [.., third, fourth]) = Run::with_liars(&[0, 1])?;
    let before = run.heights_with_cuts(victim)?;
    run.rewrite_stopped(victim, |place, round| (place >= 10).then_some(round))?;
    let answer = CatchUp::Archive { first: 0, skipped: 0, parts: Vec::new() }.into();
    for node in [third, fourth] {
        run.world.meddling.hold_back_like(&answer, node, run.world.now + seconds(15));
    }
    run.world.start(victim)?;
    run.run_for(seconds(20))?;
    assert!(run.heights_with_cuts(victim)? != before, "the liars have spoiled nothing");
    run.run_for(seconds(20))?;
    assert!(run.heights_with_cuts(victim)? == before, "it lacks a cut");
    Ok(())
}

/// The liars send the whole hole, and so make more recent cuts than one true record does.
#[test]
fn two_liars_beside_two_honest_colleagues_whose_answers_are_short_spoil_no_cut() {
    let story = || -> Check {
        let (mut run, victim, [one, other, honest @ ..]) = Run::with_liars(&[])?;
        for liar in [one, other] {
            run.rewrite_archive(liar, |place, round| match place {
                0 => Some(ArchivedRound { anchored: Vec::new(), ..round }),
                _ => Some(round),
            })?;
        }
        run.world.settings.disk.answer_bytes = 0;
        for node in honest {
            run.rewrite_archive(node, |_, round| Some(round))?;
        }
        run.assert_gets_its_cuts_back(victim, 10, &[])
    };
    story().unwrap();
}

/// The first record has the idle shard's header, so later cuts need it too.
#[test]
fn a_cut_that_needs_a_record_which_every_member_has_lost_is_refused_for_good() -> Check {
    for (place, least_refused) in [(5, 1), (0, 2)] {
        let (mut run, [asked, ..]) = Run::with_a_pruned_main_shard()?;
        let members = Committee::Main.members();
        let before = run.heights_with_cuts(asked)?;
        for node in members {
            run.rewrite_stopped(node, |at, round| (at != place).then_some(round))?;
        }
        members.iter().try_for_each(|&node| run.world.start(node))?;
        run.run_for(seconds(20))?;
        run.accept_loss(Committee::Main, REPEAT_BLOCKS + place + 1, REPEAT_BLOCKS + place + 1)?;
        let kept = run.heights_with_cuts(asked)?;
        let lost = Vec::from_iter(before.into_iter().filter(|it| !kept.contains(it)));
        assert!(lost.len() >= least_refused, "{lost:?}");
        for (node, height) in members.iter().flat_map(|&it| lost.iter().map(move |&at| (it, at))) {
            let told = run.call(node, Request::Cut(Some(MainHeight(height))))?;
            let due = Refusal::Pruned(Cursor::default());
            assert_eq!(refusal(&told), Some(due), "{node} at {height}");
        }
    }
    Ok(())
}

/// Members pass an unchecked record on, so all can come to have the false one.
#[test]
fn reading_cuts_deletes_no_record_that_every_member_has_from_a_liar() -> Check {
    let (mut run, victim, colleagues) = Run::with_liars(&[0, 1, 2, 3])?;
    run.rewrite_stopped(victim, |place, round| (place >= 10).then_some(round))?;
    run.world.start(victim)?;
    run.run_for(seconds(20))?;
    let alarms = |run: &Run| run.world.status(victim).expect("it is up").alarms;
    assert_eq!(alarms(&run), [""; 0]);
    for height in 0..=run.world.oracle.main_height().0 {
        for node in colleagues.into_iter().chain([victim]) {
            run.call(node, Request::Cut(Some(MainHeight(height))))?;
        }
    }
    run.run_for(seconds(60))?;
    let readiness = run.world.status(victim).expect("it is up").readiness;
    assert_eq!((readiness, alarms(&run)), (kedge_service::Readiness::Healthy, Vec::new()));
    Ok(())
}

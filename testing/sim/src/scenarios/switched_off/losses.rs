//! Stories in which a payment must not be lost. A committee may keep it or refuse to go on, so none
//! of them asks for progress until every true disk is back.

use kedge_ledger::{NodeId, OrderId, Seat, testing::account};
use kedge_service::{Answer, Counter, Outlook, Reply, Request};
use kedge_store::{Disk, MemoryDisk};

use super::{Check, Committee, Plan, Run, committee};
use crate::agenda::{Time, millis, seconds};
use crate::world::Stop;

fn seats(nodes: &[NodeId]) -> Vec<Seat> {
    nodes.iter().filter_map(|node| node.seat()).collect()
}

impl Run {
    /// An acknowledged payment that no client will ever send again, and the bytes of its signature.
    fn pay_once(&mut self, payer: u64, payee: u64) -> Check<(OrderId, Vec<u8>)> {
        let (shard, input) = self.clients.wallets.pay(account(payer), account(payee), 1);
        let bytes = borsh::to_vec::<kedge_ledger::Input>(input.as_ref()).expect("it encodes");
        let leader = self.leader(Committee::Shard(shard))?;
        match self.call(leader, Request::Submit(input))? {
            Some(Ok(Reply::Orders(all))) if let [Answer::Recorded(it)] = all[..] => {
                let id = it.record.order().expect("it is a payment").id();
                Ok((id, bytes[bytes.len() - 32..].to_vec()))
            }
            other => panic!("the payment is not acknowledged: {other:?}"),
        }
    }

    fn assert_nobody_denies(&mut self, of: Committee, payment: OrderId) -> Check {
        for node in of.members() {
            let answer = self.call(node, Request::Order(payment))?;
            let denies = matches!(answer, Some(Ok(Reply::Record(None))));
            assert!(!denies, "{node} says that {payment}, which was acknowledged, was never made");
        }
        Ok(())
    }

    /// Flips one bit of `bytes`, where the log of `node` has them.
    fn flip_bit_of(&mut self, node: NodeId, bytes: &[u8]) {
        let disk = &self.world.machine(node).disk;
        let mut logs = disk.sizes().into_iter().filter(|(name, _)| name.starts_with("log-"));
        let found = logs.find_map(|(name, size)| {
            let mut contents = vec![0; size as usize];
            disk.open(&name).and_then(|file| file.read_at(0, &mut contents)).expect("it is there");
            Some((name, contents.windows(bytes.len()).position(|it| it == bytes)?))
        });
        let (name, offset) = found.expect("its log has the payment");
        disk.flip_bit_at(&name, 8 * offset as u64);
    }

    fn start_all(&mut self, nodes: &[NodeId]) -> Check {
        nodes.iter().try_for_each(|&node| self.world.start(node))
    }

    fn fork_disks(&mut self, of: Committee) -> [MemoryDisk; 5] {
        of.members().map(|node| self.world.machine(node).disk.fork())
    }

    fn put_disks(&mut self, of: Committee, disks: [MemoryDisk; 5]) -> Check {
        of.members().into_iter().try_for_each(|node| self.world.stop(node, Stop::Crash))?;
        for (node, disk) in of.members().into_iter().zip(disks) {
            let machine = self.world.machine(node);
            machine.disk = disk;
        }
        self.start_all(&of.members())
    }
}

/// A payment is on the first three disks alone when all power is lost. One bit of the third flips.
fn with_a_flipped_bit() -> Check<(Run, OrderId, [NodeId; 5])> {
    let mut run = Run::started(Plan::quiet(1))?;
    let (a, [b, c, d, e]) = run.leader_and_followers(committee(0))?;
    run.world.network.cut(&[a], &[d, e], Time::MAX);
    let (payment, signature) = run.pay_once(0, 1)?;
    run.run_for(millis(10))?;
    run.cut_power(&committee(0).members())?;
    run.world.network.heal();
    run.flip_bit_of(c, &signature);
    Ok((run, payment, [a, b, c, d, e]))
}

/// No disk was "ever restored, swapped or repaired", and the operator gives the strongest word.
#[test]
fn the_last_resort_beside_a_disk_with_a_flipped_bit_loses_no_payment() -> Check {
    let (mut run, payment, [dead, b, c, d, e]) = with_a_flipped_bit()?;
    run.start_all(&[b, c, d, e])?;
    for node in [c, d, e, b] {
        run.run_for(seconds(2))?;
        run.call(node, Request::ForceStart(seats(&[dead])))?;
    }
    run.run_for(seconds(3))?;
    run.assert_nobody_denies(committee(0), payment)
}

/// The two named machines are really off, and no disk was restored, swapped or repaired.
#[test]
fn naming_two_seats_beside_a_disk_with_a_flipped_bit_loses_no_payment() -> Check {
    let (mut run, payment, [a, b, running @ ..]) = with_a_flipped_bit()?;
    run.start_all(&running)?;
    run.run_for(seconds(2))?;
    for node in running {
        run.call(node, Request::SwitchedOff(seats(&[a, b])))?;
    }
    run.run_for(seconds(3))?;
    run.assert_nobody_denies(committee(0), payment)?;

    run.start_all(&[a, b])?;
    run.run_for(seconds(3))?;
    run.assert_nobody_denies(committee(0), payment)
}

/// Their logs no longer reach back to anything, so they are dropped, which each of the three can see.
#[test]
fn three_members_that_have_lost_their_checkpoints_do_not_go_on_from_two_that_lag() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 1000;
    plan.settings.store.log_segment_bytes = 4096;
    let mut run = Run::started(plan)?;
    run.run_loaded(seconds(3))?;
    run.calm()?;
    let (a, [b, c, d, e]) = run.leader_and_followers(committee(0))?;
    run.world.network.cut(&[a], &[d, e], Time::MAX);
    let (payment, _) = run.pay_once(0, 1)?;
    run.cut_power(&committee(0).members())?;
    run.world.network.heal();
    let true_disks = run.fork_disks(committee(0));
    for node in [a, b, c] {
        let disk = &run.world.machine(node).disk;
        for (name, _) in disk.sizes().into_iter().filter(|it| it.0.starts_with("checkpoint-")) {
            disk.remove(&name).and_then(|()| disk.sync_folder()).expect("it is there");
        }
    }
    for _restart in 0..2 {
        let disks = run.fork_disks(committee(0));
        run.put_disks(committee(0), disks)?;
        run.run_for(seconds(3))?;
        run.assert_nobody_denies(committee(0), payment)?;
        assert!(matches!(run.outlook(committee(0)), Outlook::NeedsDisk { .. }));
    }

    run.put_disks(committee(0), true_disks)?;
    run.await_work(&[committee(0)])?;
    run.assert_nobody_denies(committee(0), payment)?;
    run.finish()
}

/// A named seat beside two old disks is past the limit. The shard halts for want of a final payment,
/// and must then leave alone the one disk that has it, also when all five restart.
#[test]
fn a_halted_shard_does_not_overwrite_the_last_copy_of_a_final_payment() -> Check {
    let mut plan = Plan::quiet(1);
    // No checkpoint shows the last copy that the payment has committed.
    plan.settings.disk.checkpoint_ms = 600_000;
    plan.settings.disk.checkpoint_log_bytes = 1 << 24;
    let mut run = Run::started(plan)?;
    let (holder, others @ [b, c, d, e]) = run.leader_and_followers(committee(0))?;
    let old = [b, c].map(|node| (node, run.world.machine(node).disk.fork()));
    run.cut_power(&[d, e])?;
    let (payment, _) = run.pay_once(0, 1)?;
    run.run_for(seconds(2))?;
    run.cut_power(&[holder, b, c])?;
    for (node, disk) in old {
        let machine = run.world.machine(node);
        machine.disk = disk;
    }
    run.start_all(&others)?;
    run.run_for(seconds(1))?;
    run.name_switched_off(committee(0), &[holder])?;
    run.run_for(seconds(3))?;
    assert_eq!(run.count(Counter::RollbacksFound), 4);

    let end_of_log = |run: &Run| run.world.status(holder).map(|it| it.last_entry);
    run.world.start(holder)?;
    let last = end_of_log(&run);
    run.run_for(seconds(5))?;
    assert_eq!(end_of_log(&run), last, "the halted leader has overwritten it");
    let disks = run.fork_disks(committee(0));
    run.put_disks(committee(0), disks)?;
    run.run_for(seconds(5))?;
    assert_eq!(end_of_log(&run), last, "it was overwritten after a restart");

    // Four empty disks leave the true one as the best log.
    run.cut_power(&others)?;
    others.into_iter().try_for_each(|node| run.restart_empty(node))?;
    run.run_for(seconds(3))?;
    for node in committee(0).members() {
        run.call(node, Request::ForceStart(Vec::new()))?;
    }
    run.await_work(&[committee(0)])?;
    run.assert_nobody_denies(committee(0), payment)?;
    run.finish()
}

/// As above, but the holder returns before the main shard has shown the others that they are old.
#[test]
fn a_restarted_member_of_a_shard_keeps_the_entries_that_it_has_noted_as_checked() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_ms = 600_000;
    plan.settings.disk.checkpoint_log_bytes = 1 << 24;
    let mut run = Run::started(plan)?;
    let (holder, others @ [b, c, d, e]) = run.leader_and_followers(committee(0))?;
    let old = [b, c].map(|node| (node, run.world.machine(node).disk.fork()));
    run.cut_power(&[d, e])?;
    (0..20).try_for_each(|_| run.pay_once(0, 1).map(drop))?;
    run.run_for(seconds(2))?;
    run.cut_power(&run.world.nodes())?;
    for (node, disk) in old {
        let machine = run.world.machine(node);
        machine.disk = disk;
    }
    run.start_all(&others)?;
    run.run_for(seconds(1))?;
    run.name_switched_off(committee(0), &[holder])?;
    run.run_for(seconds(3))?;
    run.assert_waits(committee(0), "the main shard")?;

    run.world.start(holder)?;
    let last = run.world.status(holder).expect("it runs").last_entry;
    run.run_for(seconds(5))?;
    let status = run.world.status(holder).expect("it runs");
    assert_eq!(status.last_entry, last, "the last true copy was overwritten");
    assert!(status.alarms.iter().any(|it| it.contains("keep this disk")), "{status:?}");
    Ok(())
}

/// The others have compacted past the place where the holder's log differs, and restarted since.
/// What they lack is two barriers, so that no other committee can tell.
#[test]
fn a_member_of_any_committee_keeps_its_committed_entries_from_a_later_checkpoint() -> Check {
    for of in [committee(0), Committee::Main] {
        let mut plan = Plan::quiet(1);
        plan.settings.disk.checkpoint_log_bytes = 2000;
        let mut run = Run::started(plan)?;
        let (holder, others) = run.leader_and_followers(of)?;
        run.run_for(seconds(1))?;
        let old = others.map(|node| (node, run.world.machine(node).disk.fork()));
        for _ in 0..2 {
            run.cut_power(&others[..1])?;
            run.start_all(&others[..1])?;
            run.run_for(millis(500))?;
        }
        run.cut_power(&of.members())?;
        for (node, disk) in old {
            let machine = run.world.machine(node);
            machine.disk = disk;
        }
        for _ in 0..2 {
            run.cut_power(&others)?;
            run.start_all(&others)?;
            run.run_for(seconds(1))?;
            run.name_switched_off(of, &[holder])?;
            run.await_work(&[of])?;
            run.run_loaded(seconds(5))?;
        }

        run.world.start(holder)?;
        let last = run.world.status(holder).expect("it runs").last_entry;
        run.run_for(seconds(5))?;
        let status = run.world.status(holder).expect("it runs");
        assert_eq!(status.last_entry, last, "the true copy of {of:?} was overwritten");
        assert!(status.alarms.iter().any(|it| it.contains("keep this disk")), "{status:?}");
    }
    Ok(())
}

/// `rolled_back` has five old disks, and cannot reach shard 0 or the main shard, which know better.
/// Gives a payment of shard 0 that is final, and that the old disks know nothing of.
fn with_five_old_disks(rolled_back: Committee, knows_better: Committee) -> Check<(Run, OrderId)> {
    let mut run = Run::started(Plan::quiet(2))?;
    run.run_loaded(seconds(1))?;
    run.calm()?;
    run.run_for(seconds(3))?;
    let old = run.fork_disks(rolled_back);
    let (payment, _) = run.pay_once(0, 2)?;
    run.run_for(seconds(3))?;
    let leader = run.leader(committee(0))?;
    let outcome = run.call(leader, Request::Order(payment))?;
    assert!(matches!(outcome, Some(Ok(Reply::Record(Some(it)))) if it.anchored.is_some()));

    let others =
        run.world.nodes().into_iter().filter(|&it| Committee::of(it) != Some(knows_better));
    run.world.network.separate(&knows_better.members(), &Vec::from_iter(others), Time::MAX);
    run.put_disks(rolled_back, old)?;
    run.run_for(seconds(5))?;
    Ok((run, payment))
}

#[test]
fn five_old_disks_of_a_shard_deny_no_final_payment_while_the_main_shard_is_out_of_reach() -> Check {
    let (mut run, payment) = with_five_old_disks(committee(0), Committee::Main)?;
    run.assert_nobody_denies(committee(0), payment)
}

/// The oracle requires the newest cut to be no older than one that was reported.
#[test]
fn five_old_disks_of_the_main_shard_give_no_old_cut_while_a_shard_is_out_of_reach() -> Check {
    let (mut run, _) = with_five_old_disks(Committee::Main, committee(0))?;
    for node in Committee::Main.members() {
        run.call(node, Request::Cut(None))?;
    }
    Ok(())
}

/// The oracle requires that no height ever gets a second main block.
#[test]
fn five_old_disks_of_the_main_shard_sign_no_height_twice() -> Check {
    let (mut run, _) = with_five_old_disks(Committee::Main, committee(0))?;
    run.pay_once(1, 3)?;
    run.run_for(seconds(5))
}

//! What one liar can cost the others, while it lies and after it has been switched off.
//!
//! Each liar is cut off from its victim, and its messages are written here.

use std::sync::Arc;

use bytes::Bytes;
use kedge_committee::{LogIndex, MessageKind, Position, Term};
use kedge_host::{Effect, Event};
use kedge_ledger::{
    Amount, Decline, Format, NodeId, Parcel, Record, Sequence, Shipment,
    testing::{account, shard},
};
use kedge_merkle::Tree;
use kedge_service::{Counter, Query, Readiness, Request, RequestId};
use kedge_store::Checkpoints;
use kedge_wire::{CatchUp, Message, Moving, Pull, Receipts, ToShard};

use super::invented;
use crate::{
    agenda::{Time, millis, seconds},
    oracle::{Check, require},
    plan::Plan,
    run::Run,
    scenarios::{committee, ticket},
    world::{Committee, Cue, Stop},
};

impl Run {
    fn lie(&mut self, (from, victim): (NodeId, NodeId), message: impl Into<Message>) {
        self.world.tell(victim, Event::Message { from, message: message.into() });
    }

    fn staged(&self, leader: NodeId) -> u64 {
        let gauges = self.world.status(leader).expect("it is up").gauges;
        gauges.get("limits.staged_accounts").expect("it leads").used
    }

    /// What the liar's honest code would answer a first pull with.
    fn bundles_from(&mut self, (liar, victim): (NodeId, NodeId)) -> Vec<Arc<Shipment>> {
        let event = Event::Message { from: victim, message: pull(0).into() };
        let bundles =
            self.world.reaction(liar, event).into_iter().find_map(|effect| match effect {
                Effect::Send { message: Message::Shard(ToShard::Receipts(it)), .. } => {
                    Some(it.bundles)
                }
                _ => None,
            });
        bundles.expect("something is anchored")
    }

    /// Runs until `node` asks for a checkpoint, so that a lie can come before the honest answer.
    fn await_fetch(&mut self, node: NodeId) -> Check {
        let is_fetching = |run: &Self| {
            let waiting_for = run.world.status(node).and_then(|it| it.waiting_for);
            waiting_for.is_some_and(|it| it.starts_with("a checkpoint"))
        };
        let end = self.world.now + seconds(10);
        while !is_fetching(self) {
            assert!(self.world.now < end, "{node} asks for no checkpoint");
            self.run_for(millis(1) / 10)?;
        }
        Ok(())
    }

    /// A follower of shard 0 and the leader of shard 1, between which nothing goes by itself.
    fn liar_and_victim(&mut self) -> Check<(NodeId, NodeId)> {
        let (_, [liar, ..]) = self.leader_and_followers(committee(0))?;
        let victim = self.leader(committee(1))?;
        self.world.network.separate(&[liar], &[victim], Time::MAX);
        Ok((liar, victim))
    }
}

fn answer(from: NodeId, bundles: Vec<Arc<Shipment>>) -> ToShard {
    // With the true number, the channel would count as quiet, and any nudge would be followed.
    let settled = Sequence(u64::MAX);
    ToShard::Receipts(Receipts { bundles, next: None, settled, leader: from.seat() })
}

fn pull(credited: u64) -> ToShard {
    let (from, credited) = (Sequence(0), Sequence(credited));
    ToShard::Pull(Pull {
        from,
        window: 1,
        is_quiet: false,
        lacks_disk: false,
        credited,
        settled: None,
    })
}

/// So many accounts, each on a page of its own, of a bucket that shard 0 has never handed over.
fn lone(count: u32) -> Parcel {
    invented((0..count).map(|page| page * 128))
}

#[test]
fn one_false_pull_does_not_lift_the_limit_of_a_channel() -> Check {
    pay_a_stopped_shard_during_false_pulls(1)
}

#[test]
fn false_pulls_that_keep_coming_do_not_lift_the_limit_of_a_channel() -> Check {
    pay_a_stopped_shard_during_false_pulls(200)
}

/// A false pull comes before each of the first `lies` payments.
fn pay_a_stopped_shard_during_false_pulls(lies: u32) -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.limits.channel_receipts = 8;
    let mut run = Run::started(plan)?;
    let (source, (_, [liar, ..])) =
        (run.leader(committee(0))?, run.leader_and_followers(committee(1))?);
    run.cut_power(&committee(1).members())?;

    let mut sent = 0;
    for payment in 0..200 {
        if payment < lies {
            run.lie((liar, source), pull(u64::MAX));
        }
        let record = run.pay(0, 1)?.record;
        sent += u64::from(!matches!(record, Record::Declined(_, Decline::DestinationBusy)));
        run.run_for(millis(200))?;
    }
    require!(sent <= 50, "P12", "{sent} of 200 receipts wait in a channel whose limit is 8");
    Ok(())
}

/// The invented accounts do hash to the invented root, so no further parcel is asked for.
#[test]
fn what_is_staged_does_not_stay_past_its_limit() -> Check {
    let mut plan = Plan::quiet(2);
    plan.settings.limits.staged_accounts = 1000;
    let mut run = Run::started(plan)?;
    let (pair, mut parcel) = (run.liar_and_victim()?, lone(Parcel::MAX as u32));
    let mut tree = Tree::default();
    tree.update(parcel.accounts.iter().map(|(slot, account)| (*slot, account.leaf())));
    parcel.hand_over.summary.root = tree.root();
    run.invent(pair, parcel.clone())?;
    for _ in 0..60 {
        run.lie(pair, ToShard::Moving(Moving::Offer(vec![parcel.hand_over])));
        run.run_for(seconds(1))?;
        // The lead may pass to a member that is not cut off from the liar.
        let leader = run.leader(committee(1))?;
        let staged = run.staged(leader);
        require!(staged <= 1000, "contract", "room for {staged} accounts is staged, of 1000");
    }
    Ok(())
}

/// The true leader's nudges would end it, had one pull from that leader not gone unanswered before.
#[test]
fn a_follower_that_names_itself_leader_and_sends_nothing_holds_up_no_channel() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (pair @ (liar, victim), honest) = (run.liar_and_victim()?, run.leader(committee(0))?);
    run.world.network.separate(&[honest], &[victim], run.world.now + seconds(3));
    run.world.tell(victim, Event::LinkDown(honest));
    run.run_for(millis(1))?;
    run.lie(pair, ToShard::Nudge);
    let keep_answering = |run: &mut Run, times| {
        (0..times).try_for_each(|_| {
            run.lie(pair, answer(liar, Vec::new()));
            run.run_for(millis(100))
        })
    };
    keep_answering(&mut run, 40)?;
    let sent = ticket(run.pay(0, 1)?);
    keep_answering(&mut run, 600)?;
    require!(run.has_arrived(sent)?, "liveness", "{sent} has not arrived in a minute");
    Ok(())
}

/// It sends a byte every 400 ms. Three honest colleagues have the checkpoint too.
#[test]
fn a_colleague_that_sends_its_checkpoint_without_end_is_given_up_on() -> Check {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 1500;
    let mut run = Run::started(plan)?;
    run.run_loaded(seconds(5))?;
    let (liar, [victim, ..]) = run.leader_and_followers(committee(0))?;
    run.restart_empty(victim)?;
    let position = Position { term: Term(1), index: LogIndex(1 << 40) };
    let chunk = |index| CatchUp::Chunk {
        position,
        size_bytes: 0,
        index,
        bytes: Bytes::from("x"),
        last: false,
    };

    run.await_fetch(victim)?;
    for index in 0..1500 {
        run.lie((liar, victim), chunk(index));
        run.run_for(millis(400))?;
    }
    let status = run.world.status(victim).expect("it is up");
    let is_back = status.readiness == Readiness::Healthy;
    require!(is_back, "liveness", "after ten minutes it waits for {:?}", status.waiting_for);
    Ok(())
}

/// The honest bucket takes half of the limit. The liar is in a third shard, of a lower number.
#[test]
fn a_liar_that_fills_the_room_for_staged_accounts_stops_no_honest_move() -> Check {
    let mut plan = Plan::quiet(3);
    plan.setup.balances.extend((1..9000).map(|slot| (account(slot * 4096 + 2), Amount(1))));
    plan.settings.limits.staged_accounts = 18_000;
    let mut run = Run::started(plan)?;
    let (pair @ (_, victim), parcel) = (run.liar_and_victim()?, lone(200));
    let keep_filling = |run: &mut Run, times| {
        (0..times).try_for_each(|_| {
            run.lie(pair, ToShard::Moving(Moving::Offer(vec![parcel.hand_over])));
            run.lie(pair, ToShard::Moving(Moving::Accounts(vec![parcel.clone()])));
            run.run_for(millis(20))
        })
    };
    keep_filling(&mut run, 100)?;
    run.clients.move_buckets(&run.world, &[account(2).bucket()], shard(1));
    keep_filling(&mut run, 3000)?;

    let response = run.call(victim, Request::Account(account(2)))?;
    let dropped = run.count(Counter::StagingsOverflowed);
    require!(
        matches!(response, Some(Ok(_))),
        "liveness",
        "the bucket has not arrived in a minute, and all was dropped {dropped} times"
    );
    Ok(())
}

/// The liar's last parcel comes while the honest hand-over is offered, and not yet anchored.
#[test]
fn a_pause_that_a_liar_has_made_long_holds_up_no_anchored_move() -> Check {
    let mut plan = Plan::quiet(3);
    plan.settings.limits.staged_accounts = 18_000;
    plan.settings.proof.cpu_ms = 1000;
    let mut run = Run::started(plan)?;
    let (pair @ (_, victim), parcel) = (run.liar_and_victim()?, lone(200));
    for nth in 0..125 {
        if nth == 100 {
            run.clients.move_buckets(&run.world, &[account(2).bucket()], shard(1));
        }
        run.lie(pair, ToShard::Moving(Moving::Offer(vec![parcel.hand_over])));
        run.lie(pair, ToShard::Moving(Moving::Accounts(vec![parcel.clone()])));
        run.run_for(millis(20))?;
    }
    run.run_for(seconds(10))?;

    let response = run.call(victim, Request::Account(account(2)))?;
    require!(run.count(Counter::StagingsOverflowed) > 8, "test", "the pause is not at its longest");
    require!(matches!(response, Some(Ok(_))), "liveness", "10 s after the last lie: {response:?}");
    Ok(())
}

/// The honest bucket takes longer to fetch than an offer lasts. So the liar can let its own offer
/// lapse, and come back as a newcomer that has no pause to sit out.
#[test]
fn a_liar_that_keeps_coming_back_with_a_new_offer_stops_no_anchored_move() -> Check {
    let mut plan = Plan::quiet(3);
    plan.setup.balances.extend((1..120_000).map(|slot| (account(slot * 4096 + 2), Amount(1))));
    plan.settings.limits.staged_accounts = 130_000;
    plan.settings.limits.uncopied_accounts = u64::MAX;
    let mut run = Run::started(plan)?;
    let ((_, [liar, ..]), victim) =
        (run.leader_and_followers(committee(0))?, run.leader(committee(1))?);
    for from in committee(2).members().into_iter().chain([liar]) {
        let links = committee(1).members().map(|to| ((from, to), millis(250)));
        run.world.network.distances.extend(links);
    }
    run.clients.move_buckets(&run.world, &[account(2).bucket()], shard(1));
    for _ in 0..12 {
        let parcel = lone(1100);
        run.lie((liar, victim), ToShard::Moving(Moving::Offer(vec![parcel.hand_over])));
        run.run_for(millis(20))?;
        run.lie((liar, victim), ToShard::Moving(Moving::Accounts(vec![parcel])));
        run.run_for(millis(5500))?;
    }

    let response = run.call(victim, Request::Account(account(2)))?;
    let dropped = run.count(Counter::StagingsOverflowed);
    require!(dropped > 0, "test", "the liar never filled the room");
    require!(
        matches!(response, Some(Ok(_))),
        "liveness",
        "the bucket has not arrived in a minute, and all was dropped {dropped} times"
    );
    Ok(())
}

/// The liar offers a bucket that is whole under another root, and sends a parcel of that just as its
/// offer runs out. The true bundle follows while the parcel is on its way through the log.
#[test]
fn a_parcel_that_comes_just_before_its_bundle_does_not_stop_the_channel_for_good() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let pair @ (liar, _) = run.liar_and_victim()?;
    run.begin_move(1);
    run.wait_for(|run| {
        (run.count(Counter::AccountsFetched) == 0).then(|| "no parcel comes".into())
    })?;
    // This keeps the bundle back. A liar that leads its shard, or holds the pull, can do so itself.
    let [source, destination] = [0, 1].map(|it| committee(it).members());
    run.world.network.separate(&source, &destination, run.world.now + seconds(9));
    run.run_for(seconds(2))?;
    let bundles = run.bundles_from(pair);

    // The five members are asked in turn for 420 ms each, so its fourth turn is from 6.3 s to 6.7.
    let parcel = invented(0..1);
    for wait_ms in [1500, 4999] {
        run.lie(pair, ToShard::Moving(Moving::Offer(vec![parcel.hand_over])));
        run.run_for(millis(wait_ms))?;
    }
    // The parcel's entry must take longer to commit than the 8 ms that a round waits for it.
    for member in destination {
        run.world.machine(member).log_stalled_until = run.world.now + millis(20);
    }
    run.lie(pair, ToShard::Moving(Moving::Accounts(vec![parcel])));
    run.run_for(millis(2))?;
    run.lie(pair, ToShard::Nudge);
    run.run_for(millis(1))?;
    run.lie(pair, answer(liar, bundles));
    run.run_for(millis(100))?;
    run.world.stop(liar, Stop::PowerLoss)?;

    run.run_for(seconds(5))?;
    let sent = ticket(run.pay(2, 1)?);
    run.run_for(seconds(60))?;
    let left_out = run.count(Counter::PiecesNotStaged);
    require!(run.has_arrived(sent)?, "P5", "{sent} never arrives; {left_out} pieces are left out");
    Ok(())
}

/// A ledger whose newest block is on its way to the main shard. It is the same each time.
fn about_to_be_anchored() -> Check<Run> {
    let mut plan = Plan::quiet(1);
    plan.settings.disk.checkpoint_log_bytes = 1;
    let mut run = Run::started(plan)?;
    run.run_loaded(seconds(3))?;
    run.calm()?;
    run.run_for(seconds(2))?;
    run.pay(0, 1)?;
    run.await_cue(Cue::Candidate, &committee(0).members())?;
    Ok(run)
}

/// The leader keeps an anchor out of the log, and sends a colleague a checkpoint that has it. Nothing
/// in that checkpoint is false: it is taken from a second run, in which the anchor was proposed.
#[test]
fn a_checkpoint_with_an_anchor_that_the_log_lacks_does_not_stop_its_shard() -> Check {
    let (mut run, mut other) = (about_to_be_anchored()?, about_to_be_anchored()?);
    let (liar, [victim, ..]) = run.leader_and_followers(committee(0))?;
    other.run_for(seconds(3))?;
    let disk = Arc::new(other.world.machine(liar).disk.clone());
    let checkpoints = Checkpoints::open(disk, &other.world.settings.store).expect("it is sound");
    let (position, mut bytes) = (checkpoints.list()[0], Vec::new());
    checkpoints.read(position, |reader| reader.read_to_end(&mut bytes)).expect("it is sound");

    run.world.network.cut(&Committee::Main.members(), &committee(0).members(), Time::MAX);
    run.restart_empty(victim)?;
    run.await_fetch(victim)?;
    run.lie(
        (liar, victim),
        CatchUp::Chunk { position, size_bytes: 0, index: 0, bytes: bytes.into(), last: true },
    );
    run.run_for(seconds(3))?;
    run.call(victim, Request::TakeLead)?;
    run.run_for(seconds(2))?;
    run.world.stop(liar, Stop::PowerLoss)?;
    run.world.network.heal();

    let leader = run.leader(committee(0))?;
    for _ in 0..200 {
        run.offer(leader, 0, 1)?;
        run.run_for(millis(300))?;
    }
    run.run_for(seconds(30))?;
    let statuses = committee(0).members().into_iter().filter_map(|it| run.world.status(it));
    let heights = Vec::from_iter(statuses.map(|it| (it.anchored.0, it.sealed.0)));
    let is_final = heights.iter().all(|(anchored, sealed)| anchored == sealed);
    require!(is_final, "liveness", "the members' anchored and sealed blocks stay at {heights:?}");
    Ok(())
}

/// The main shard starts again, and its questions wait for a read at each member of shard 0.
#[test]
fn a_false_index_to_read_at_does_not_keep_the_main_shard_from_starting() -> Check {
    /// The end of a message that answers every read with the last index there is.
    const READ_AT: [&[u8]; 2] = [&[7], &[u8::MAX; 16]];
    let mut run = Run::started(Plan::quiet(1))?;
    run.pay(0, 1)?;
    run.calm()?;
    let liar = run.leader(committee(0))?;
    // A read has it ask each follower for a confirmation, whose body is as long as the lie's.
    let read = Event::Request(RequestId(1 << 60), Request::Query(Query::Map(None)));
    let effects = run.world.reaction(liar, read);
    run.world.stop(liar, Stop::PowerLoss)?;
    run.cut_power(&Committee::Main.members())?;
    Committee::Main.members().into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(millis(50))?;

    let mut victims = 0;
    for effect in effects {
        if let Effect::Send { to, message: Message::Committee(it) } = effect
            && it.kind() == MessageKind::Confirm
        {
            let (mut bytes, lie) = (Message::Committee(it).encode(), READ_AT.concat());
            bytes.splice(bytes.len() - lie.len().., lie);
            run.lie((liar, to), Message::decode(&bytes).expect("it is well formed"));
            victims += 1;
        }
    }
    assert_eq!(victims, 4);
    run.wait_for(|run| {
        let waiting = Committee::Main.members().into_iter().find(|&it| !run.world.is_healthy(it));
        waiting.map(|it| format!("{it} finds {:?}", run.outlook(Committee::Main)))
    })?;
    run.finish()
}

//! The roster changes while nodes are down, cut off or wiped.

use std::{sync::Arc, time::Duration};

use kedge_host::{Effect, Event};
use kedge_ledger::{
    AmendmentError, Clause, Edition, Height, MainHeight, NodeId, RosterEvidence, Seat, SecretKey,
    testing::{account, location, shard},
};
use kedge_service::{Counter, Failure, Readiness, Refusal, Reply, Request};
use kedge_wire::{Gossip, Message, Moving, ToShard, ToVerifier};

use super::{Check, Committee, Cue, Mode, Plan, Run, committee, in_both_modes, refusal, ticket};
use crate::{
    agenda::{Time, seconds},
    plan::Growth,
};

/// The edition after so many amendments. The genesis makes the first two editions.
fn after(amendments: u64) -> Edition {
    Edition(2 + amendments)
}

impl Run {
    fn grow(&mut self, growth: Growth) -> Check {
        self.operator.begin(self.world.now, growth);
        self.wait_for(|run| run.operator.unfinished().map(|it| format!("{it:?} is not made")))
    }

    fn await_edition(&mut self, node: NodeId, amendments: u64) -> Check {
        self.wait_for(|run| {
            let status = run.world.status(node)?;
            let is_there =
                status.edition >= after(amendments) && status.readiness == Readiness::Healthy;
            (!is_there).then(|| format!("{node} is behind: {status:?}"))
        })
    }

    fn shards_in_cut(&mut self, height: Option<MainHeight>) -> Check<usize> {
        match self.insist(NodeId::Main(Seat::ALL[0]), Request::Cut(height))? {
            Reply::Cut(anchors) => Ok(anchors.len()),
            other => panic!("{other:?} is no cut"),
        }
    }
}

fn a_shard_is_in_every_cut_from_its_admission_on_and_in_none_before(mode: Mode) -> Check {
    let mut plan = mode.quiet(2);
    plan.settings.disk.checkpoint_log_bytes = 1500;
    let mut run = Run::started(plan)?;
    run.run_loaded(seconds(2))?;
    let before = run.world.oracle.main_height();
    run.grow(Growth::Shard)?;
    let admitted = run.world.roster_evidence.clone().expect("it was confirmed").main.block.height;
    run.run_loaded(seconds(3))?;

    // This member has all of it from a colleague's checkpoint and archive.
    run.restart_empty(NodeId::Main(Seat::ALL[0]))?;
    run.calm()?;
    assert!(run.count(Counter::CheckpointsInstalled) > 0);
    assert_eq!(run.shards_in_cut(Some(before))?, 2);
    assert_eq!((run.shards_in_cut(Some(admitted))?, run.shards_in_cut(None)?), (3, 3));
    run.finish()
}

fn a_node_that_nobody_has_admitted_is_not_listened_to(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(1))?;
    committee(1).members().into_iter().for_each(|node| run.world.add_machine(node, seconds(0)));
    run.run_loaded(seconds(3))?;
    for node in committee(1).members() {
        let status = run.world.status(node).expect("it is up");
        assert_eq!((status.readiness, status.term), (Readiness::Waiting, 0));
    }
    run.grow(Growth::Shard)?;
    run.leader(committee(1))?;
    run.finish()
}

#[test]
fn main_members_show_how_full_the_roster_is() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    run.grow(Growth::Relocation)?;
    let leader = run.leader(Committee::Main)?;
    let status = run.world.status(leader).expect("it is up");
    let read = |name| status.gauges.get(name).map(|it| (it.used, it.limit));
    assert_eq!(read("roster.amendments"), Some((status.edition.0, 8192)));
    assert_eq!(read("roster.revocations"), Some((0, 131_072)));
    run.finish()
}

#[test]
fn a_stranger_is_heard_on_the_roster_alone_until_that_has_its_name() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, [verifier, ..]) = run.leader_and_followers(Committee::Main)?;
    let member = run.leader(committee(0))?;
    let informed = [Committee::Main.members(), committee(1).members()].concat();
    run.world.network.separate(&[verifier], &informed, Time::MAX);
    run.world.network.separate(&committee(0).members(), &informed, Time::MAX);
    committee(1).members().into_iter().for_each(|node| run.world.add_machine(node, seconds(0)));
    let clause = run.world.fixture.keys.next_committee(&run.world.roster);
    let signed = run.world.fixture.amendment(&run.world.roster, clause);
    run.world.oracle.signed(signed.body.clone());

    // The only shard that old main disks would ask is cut off, so it is in force and not confirmed.
    let answer = run.call(leader, Request::Amend(signed.clone().into()))?;
    assert!(matches!(answer, Some(Err(Failure::Unknown))), "it says {answer:?}");
    let Reply::Roster(evidence) = run.insist(leader, Request::Roster)? else { panic!("no roster") };
    assert!(evidence.roster.includes(&signed.body));
    assert_heard_only_after(&mut run, evidence, committee(1).members()[0], [verifier, member]);
    Ok(())
}

#[test]
fn a_stranger_is_heard_on_the_roster_alone_though_another_shard_has_logged_its_admission() -> Check
{
    let mut run = Run::started(Plan::quiet(2))?;
    let (_, [verifier, ..]) = run.leader_and_followers(Committee::Main)?;
    let member = run.leader(committee(0))?;
    let informed = [Committee::Main, committee(1), committee(2)].map(Committee::members).concat();
    run.world.network.separate(&[verifier], &informed, Time::MAX);
    run.world.network.separate(&committee(0).members(), &informed, Time::MAX);
    run.grow(Growth::Shard)?;
    let evidence = run.world.roster_evidence.clone().expect("it was confirmed");
    assert_heard_only_after(&mut run, evidence, committee(2).members()[0], [verifier, member]);
    Ok(())
}

fn assert_heard_only_after(
    run: &mut Run,
    evidence: Arc<RosterEvidence>,
    stranger: NodeId,
    [verifier, member]: [NodeId; 2],
) {
    let news = Gossip::Roster(evidence);
    let proof = ToVerifier { height: Height(1), proof: Default::default() };
    let moves = ToShard::Moving(Moving::Epochs(1));
    let is_gossip = |it: &Effect| matches!(it, Effect::Send { message: Message::Gossip(_), .. });
    for (node, message) in [(verifier, Message::from(proof)), (member, moves.into())] {
        let mut say =
            |message| run.world.reaction(node, Event::Message { from: stranger, message });
        assert!(say(message.clone()).iter().all(is_gossip), "{node} heeds {message:?}");
        assert!(matches!(say(news.clone().into())[..], [Effect::Roster(_), ..]));
        assert!(!say(message.clone()).iter().all(is_gossip), "{node} ignores {message:?}");
    }
}

#[test]
fn an_amendment_is_made_once_however_often_it_is_sent_and_a_forged_one_never() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, node) = (run.leader(Committee::Main)?, committee(0).members()[0]);
    let ledger = run.world.fixture.clone();
    let [first, rival] = [1000, 2000].map(|port| {
        ledger.amendment(&run.world.roster, Clause::Relocation(node, location(node, port)))
    });
    let forged = ledger.sign(rival.body.clone(), &SecretKey::from_seed([7; 32]));
    let response = run.call(leader, Request::Amend(forged.into()))?;
    assert_eq!(refusal(&response), Some(Refusal::Amendment(AmendmentError::Signature)));

    // Both are proposed before either is applied, and the first is in the log twice.
    for signed in [&first, &first, &rival] {
        run.world.oracle.signed(signed.body.clone());
        run.world.ask(leader, Request::Amend(signed.clone().into()));
    }
    run.run_for(seconds(1))?;
    let again = run.insist(leader, Request::Amend(first.into()))?;
    assert!(matches!(again, Reply::Roster(it) if it.main.block.height == MainHeight(1)));
    let response = run.call(leader, Request::Amend(rival.into()))?;
    assert_eq!(refusal(&response), Some(Refusal::Amendment(AmendmentError::Taken)));
    run.finish()
}

#[test]
fn an_admission_survives_the_loss_of_the_main_leader_before_it_is_certified() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (leader, followers) = run.leader_and_followers(Committee::Main)?;
    run.operator.begin(run.world.now, Growth::Shard);
    run.await_cue(Cue::MainSignature, &followers)?;
    run.cut_power(&[leader])?;
    run.await_edition(committee(0).members()[0], 1)?;
    run.finish()
}

#[test]
fn with_the_main_shard_down_a_node_learns_from_its_colleagues_or_its_disk() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let absent = committee(0).members()[0];
    run.cut_power(&[absent])?;
    run.grow(Growth::Shard)?;
    run.leader(committee(1))?;
    run.run_for(seconds(2))?;
    run.cut_power(&Committee::Main.members())?;

    run.world.start(absent)?;
    run.await_edition(absent, 1)?;
    let newcomer = committee(1).members()[0];
    run.restart_empty(newcomer)?;
    run.await_edition(newcomer, 1)?;

    run.run_for(seconds(1))?;
    run.cut_power(&run.world.nodes())?;
    committee(1).members().into_iter().try_for_each(|node| run.world.start(node))?;
    run.run_for(seconds(10))?;
    // It has taken its place from its disks, and lacks only the main shard's word that they are not old.
    run.assert_waits(committee(1), "the main shard")?;
    for node in committee(1).members() {
        assert_eq!(run.world.status(node).map(|it| it.edition), Some(after(1)));
    }
    for other in [Committee::Main, committee(0)] {
        other.members().into_iter().try_for_each(|node| run.world.start(node))?;
    }
    run.leader(committee(1))?;
    run.finish()
}

#[test]
fn a_node_that_missed_the_news_and_can_call_nobody_is_called_on() -> Check {
    let mut run = Run::started(Plan::quiet(1))?;
    let (hermit, everybody) = (committee(0).members()[0], run.world.nodes());
    run.world.network.separate(&[hermit], &everybody, run.world.now + seconds(8));
    run.grow(Growth::Verifier)?;
    // To it, every other node has now moved.
    for node in everybody.into_iter().filter(|&node| node != hermit) {
        run.world.machine(node).relocated_in = after(1);
    }
    run.await_edition(hermit, 1)?;
    run.finish()
}

/// How long it takes, when the `deaf` reach only each other and `bridge`.
fn a_revocation_reaches(deaf: impl Fn(&Run) -> Vec<NodeId>, bridge: Committee) -> Check<Duration> {
    let mut run = Run::started(Plan::quiet(2))?;
    run.grow(Growth::Verifier)?;
    run.run_for(seconds(20))?;
    let (leader, deaf) = (run.leader(Committee::Main)?, deaf(&run));
    let mut others = run.world.nodes();
    others.retain(|it| !deaf.contains(it) && !bridge.members().contains(it));
    run.world.network.separate(&deaf, &others, Time::MAX);

    let signed = run.world.fixture.amendment(&run.world.roster, Clause::Revocation(7));
    run.world.oracle.signed(signed.body.clone());
    run.insist(leader, Request::Amend(signed.into()))?;
    let began = run.world.now;
    run.wait_for(|run| {
        let is_behind = |it: &&NodeId| run.world.status(**it).unwrap().edition < after(2);
        deaf.iter().find(is_behind).map(|node| format!("{node} has not heard"))
    })?;
    Ok(run.world.now - began)
}

#[test]
fn a_member_that_reaches_only_its_colleagues_hears_of_a_revocation_within_a_second() -> Check {
    let took = a_revocation_reaches(|_| vec![committee(0).members()[0]], committee(0))?;
    assert!(took < seconds(1), "it took {took:?}");
    Ok(())
}

#[test]
fn a_committee_that_reaches_only_another_shard_hears_of_a_revocation() -> Check {
    a_revocation_reaches(|_| committee(0).members().to_vec(), committee(1)).map(drop)
}

#[test]
fn a_verifier_that_reaches_only_a_shard_hears_of_a_revocation() -> Check {
    let verifier = |run: &Run| Vec::from_iter(run.world.roster.nodes().last());
    a_revocation_reaches(verifier, committee(1)).map(drop)
}

#[test]
fn a_member_that_was_cut_off_answers_no_read_until_it_has_heard_of_a_revocation() -> Check {
    // Nodes compare editions every five seconds, and it may be back at any moment of those.
    for away_s in 20..25 {
        let mut run = Run::started(Plan::quiet(2))?;
        let (main, (_, followers)) =
            (run.leader(Committee::Main)?, run.leader_and_followers(committee(0))?);
        let (away, mut others) = (followers[0], run.world.nodes());
        others.retain(|&it| it != away);
        let back = run.world.now + seconds(away_s);
        run.world.network.separate(&[away], &others, back);
        run.run_for(seconds(5))?;

        let signed = run.world.fixture.amendment(&run.world.roster, Clause::Revocation(7));
        run.world.oracle.signed(signed.body.clone());
        run.insist(main, Request::Amend(signed.into()))?;
        run.insist(away, Request::Account(account(0)))?;
        assert!(run.world.now >= back, "it answered while it was cut off");
        assert_eq!(run.world.status(away).unwrap().edition, after(1), "after {away_s} s");
    }
    Ok(())
}

#[test]
fn a_new_verifiers_verdict_counts() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.grow(Growth::Verifier)?;
    run.calm()?;
    // Of the first five, only the main shard's leader can still be given a proof.
    let (_, followers) = run.leader_and_followers(Committee::Main)?;
    run.world.network.cut(&committee(0).members(), &followers, Time::MAX);
    let sent = ticket(run.pay(0, 1)?);
    run.await_arrival(sent)?;
    run.finish()
}

#[test]
fn money_flows_both_ways_with_a_shard_whose_admission_a_leader_slept_through() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    let (sleepers, everybody) = (committee(1).members(), run.world.nodes());
    let (leader, others) = (
        run.leader(committee(1))?,
        Vec::from_iter(everybody.into_iter().filter(|it| !sleepers.contains(it))),
    );
    run.world.network.separate(&sleepers, &others, Time::MAX);
    run.grow(Growth::Shard)?;
    run.world.network.separate(&sleepers, &committee(2).members(), Time::MAX);
    run.clients.move_buckets(&run.world, &[account(0).bucket()], shard(2));
    run.run_for(seconds(3))?;
    assert_eq!(run.world.status(leader).map(|it| it.edition), Some(after(0)));

    // This goes to the old home, and is forwarded.
    run.pay(1, 0)?;
    let payment = run.clients.wallets.pay(account(0), account(1), 1);
    run.clients.submit(run.world.now, payment);
    run.calm()?;
    assert_eq!(run.leader(committee(1))?, leader);
    assert!(run.world.oracle.final_height(shard(2)) > Height(1));
    run.finish()
}

in_both_modes!(
    a_shard_is_in_every_cut_from_its_admission_on_and_in_none_before,
    a_node_that_nobody_has_admitted_is_not_listened_to,
);

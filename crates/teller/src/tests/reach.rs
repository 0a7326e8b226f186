//! Members that are far, cut off or down.

use super::*;
use crate::LegStatus;

fn key_of(task: &Task) -> ScopedKey {
    task.0.key().unwrap()
}

#[test]
fn lookups_take_both_members_of_the_tellers_region_although_reads_there_wait_for_a_far_leader() {
    const NEAR: [Seat; 2] = [Seat::ALL[3], Seat::ALL[4]];
    let mut rig = Rig::new();
    rig.delay_ms = |node, request| match (NEAR.contains(&node.seat().unwrap()), request) {
        (true, Request::Keys(KeyLookup { fresh: false, .. })) => 0,
        (true, _) => 100,
        (false, _) => 20,
    };
    let mut asked = Vec::new();
    for key in 0..300 {
        let payment = pay(2, key, 4, 5);
        rig.call([Task::read_key(key_of(&payment), false), payment], WaitFor::Acknowledged);
        let read = |node: NodeId, request: &Request| {
            if key >= 100 && matches!(request, Request::Keys(KeyLookup { fresh: false, .. })) {
                asked.push(node.seat().unwrap());
            }
            honest(node, request)
        };
        rig.run(30, read, execute);
    }
    let far = asked.iter().filter(|seat| !NEAR.contains(seat)).count();
    assert!(asked.len() - far >= 400 && far <= 206, "{far} of {} lookups went far", asked.len());
}

/// The other three refuse, are silent, or are far behind.
#[test]
fn a_teller_that_two_members_answer_pays_and_waits_for_the_others_only_once() {
    for absence in 0..3 {
        let mut rig = Rig::new();
        let read = |node: NodeId, request: &Request| match absence {
            _ if node.seat() < Some(Seat::ALL[2]) => member(node, request, 20, UNUSED),
            0 => Some(Err(Refusal::CatchingUp)),
            1 => None,
            _ => honest(node, request),
        };
        for (key, milliseconds) in [(1, 1900), (2, 1900), (3, 20), (4, 20)] {
            let call = rig.call([pay(2, key, 4, 5)], WaitFor::Acknowledged);
            rig.run(milliseconds, read, execute);
            assert_eq!(rig.outcome(call), Ok((Status::Credited, false)));
        }
        assert_eq!(rig.sent.last().unwrap().1.seen.height, Height(20));
    }
}

/// What is left of K25. The teller hears just what it does in the test above.
#[test]
#[should_panic(expected = "a used key was signed again")]
fn two_liars_cannot_have_a_used_key_signed_while_no_other_member_is_in_reach() {
    let (mut rig, task) = (Rig::new(), pay(2, 1, 4, 5));
    rig.call([task.clone()], WaitFor::Acknowledged);
    rig.run(50, honest, execute);
    rig.call([task], WaitFor::Acknowledged);
    let is_liar = |node: NodeId| node.seat() < Some(Seat::ALL[2]);
    rig.run(1900, |node, it| member(node, it, 20, UNUSED).filter(|_| is_liar(node)), execute);
    assert_eq!(rig.sent.len(), 1, "a used key was signed again");
}

#[test]
fn a_follower_relays_to_a_leader_that_is_out_of_reach_until_it_is_back() {
    let (mut rig, leader) = (Rig::new(), Seat::ALL[0]);
    rig.timeout = Duration::from_secs(4);
    let read = |is_cut: bool| {
        move |node: NodeId, request: &Request| match request {
            _ if node.seat() == Some(leader) => honest(node, request).filter(|_| !is_cut),
            Request::Bulk(Bulk::Watch { .. }) => Some(Err(Refusal::NotLeader(leader))),
            _ => honest(node, request),
        }
    };
    let is_follower = |node: NodeId| node.seat() != Some(leader);
    for (key, milliseconds) in [(1, 3000), (2, 200)] {
        let call = rig.call([pay(2, key, 4, 5)], WaitFor::Settled);
        rig.run(milliseconds, read(true), |node, it| {
            execute(node, it).filter(|_| is_follower(node))
        });
        assert_eq!(rig.outcome(call), Ok((Status::Credited, false)));
    }
    let to_followers = rig.sent.iter().map(|it| it.0).filter(|&node| is_follower(node));
    assert!(to_followers.eq(rig.relays.iter().copied()));

    for key in 3..20 {
        rig.call([pay(2, key, 4, 5)], WaitFor::Settled);
        rig.run(100, read(false), execute);
    }
    assert!(!is_follower(rig.sent.last().unwrap().0));
}

/// The others elect seat 4, or else go on following a leader that only they reach.
#[test]
fn a_relay_that_falls_silent_is_soon_left() {
    for named in [Seat::ALL[4], Seat::ALL[0]] {
        let mut rig = Rig::new();
        rig.timeout = Duration::from_secs(4);
        let mut pay_while = |key, milliseconds, gone: [Seat; 2], leader| {
            let is_heard = |node: NodeId| node.seat().is_some_and(|it| !gone.contains(&it));
            let read = |node: NodeId, request: &Request| match request {
                _ if !is_heard(node) => None,
                Request::Bulk(Bulk::Watch { .. }) if node.seat() != Some(leader) => {
                    Some(Err(Refusal::NotLeader(leader)))
                }
                _ => honest(node, request),
            };
            let call = rig.call([pay(2, key, 4, 5)], WaitFor::Settled);
            rig.run(milliseconds, read, |node, it| execute(node, it).filter(|_| is_heard(node)));
            assert!(rig.answers.contains_key(&call), "payment {key} is late");
            assert_eq!(rig.outcome(call), Ok((Status::Credited, false)));
            rig.relays.last().and_then(|it| it.seat()).unwrap()
        };
        let relay = pay_while(1, 3000, [Seat::ALL[0]; 2], Seat::ALL[0]);
        assert_ne!(relay, named);
        pay_while(2, 1500, [Seat::ALL[0], relay], named);
    }
}

#[test]
fn a_retry_is_told_of_its_debit_and_a_status_check_is_refused_while_the_payees_shard_is_down() {
    let task = pay(2, 1, 1, 5);
    let used = KeyStatus::Used(row_of(task.0.request().unwrap()));
    for reaction in [None, Some(Refusal::NoMajority)] {
        let mut rig = Rig::new();
        let call = rig.call([task.clone()], WaitFor::Acknowledged);
        let check = rig.call([Task::read_key(key_of(&task), false)], WaitFor::Acknowledged);
        let read = |node, request: &Request| match node {
            NodeId::Shard(at, _) if at == shard(1) => reaction.map(Err),
            _ => member(node, request, 5, used),
        };
        rig.run(1500, read, execute);
        for answer in &rig.answers[&call] {
            let Answer::Transfer(transfer) = answer else { panic!("{answer:?}") };
            assert_eq!(transfer.legs[..], [LegStatus::InFlight]);
        }
        rig.run(2000, read, execute);
        assert!(matches!(rig.outcome(check), Err(Failure::Unavailable(_))));
    }
}

#[test]
fn one_members_word_that_an_operator_is_needed_reaches_the_caller() {
    let mut rig = Rig::new();
    let call = rig.call([pay(2, 1, 4, 5)], WaitFor::Settled);
    let refusal = |node: NodeId| match node.seat() == Some(Seat::ALL[2]) {
        true => Some(Err(Refusal::NeedsOperator)),
        false => Some(Err(Refusal::CatchingUp)),
    };
    rig.run(2100, |node, _| refusal(node), execute);
    assert_eq!(rig.outcome(call), Err(Failure::Unavailable(Some(Refusal::NeedsOperator))));
}

#[test]
fn status_checks_of_payees_on_many_shards_ask_two_members_of_each_once() {
    let mut rig = Rig::on(testing::Setup::new(64, [100; 64]).build().genesis, false);
    let tasks = Vec::from_iter((1..64).map(|payee| pay(0, payee as usize, payee, 5)));
    let rows = BTreeMap::from_iter(tasks.iter().zip(1..).map(|(task, payee)| {
        let first = Some(Debit { nonce: Nonce(0), sent: Some((shard(payee), Sequence(0))) });
        (key_of(task), KeyUse { first, ..row_of(task.0.request().unwrap()) })
    }));
    let mut to_payees = 0;
    let mut read = |node, request: &Request| {
        let mut reply = honest(node, request);
        match (request, &mut reply) {
            (Request::Keys(lookup), Some(Ok(Reply::Keys(report)))) => {
                report.keys = lookup.keys.iter().map(|it| KeyStatus::Used(rows[&it.0])).collect();
            }
            (Request::Bulk(Bulk::Credits { .. }), reply) => {
                *reply = Some(Ok(super::credits::report(0, 1, 0..1, &[])));
            }
            _ => {}
        }
        to_payees += usize::from(!matches!(node, NodeId::Shard(it, _) if it == shard(0)));
        reply
    };
    let mut checks = tasks.iter().cycle().map(|it| Task::read_key(key_of(it), false));
    let mut calls = Vec::new();
    for _ in 0..1000 {
        calls.extend((&mut checks).take(30).map(|it| rig.call([it], WaitFor::Acknowledged)));
        rig.run(1, &mut read, execute);
    }
    rig.run(25, &mut read, execute);
    assert!(calls.iter().all(|&it| rig.outcome(it) == Ok((Status::Credited, false))));
    assert!(to_payees <= 63 * 2, "30,000 checks took {to_payees} calls");
}

/// The first hold's payer has moved from a shard that is down, so its keys cannot be looked up.
#[test]
fn a_release_that_needs_a_stopped_shard_holds_up_no_later_expiry() {
    let holds = [2, 4].map(|payer| Hold {
        changes: 0,
        id: OrderId { payer: account(4096 + payer), nonce: Nonce(0) },
        payer: account(payer),
        payee: account(6),
        currency: Currency::FIRST,
        amount: Amount(5),
        expires: Timestamp(payer),
    });
    let read = |node, request: &Request| match request {
        _ if matches!(node, NodeId::Shard(it, _) if it == shard(1)) => None,
        Request::Catalog(Catalog::Due { after, .. }) => {
            let (holds, more) = (vec![holds[usize::from(after.is_some())]], after.is_none());
            Some(Ok(Reply::Catalog(CatalogReply::Page(HoldPage { payer: None, holds, more }))))
        }
        Request::Catalog(Catalog::Holds(ids)) => {
            let asked = holds.iter().filter(|hold| ids.contains(&hold.id));
            let states = asked.map(|&hold| Ok(HoldState::Live(hold))).collect();
            Some(Ok(Reply::Catalog(CatalogReply::Holds(states))))
        }
        Request::Keys(lookup) if lookup.keys[0].0.scope == account(2) => {
            let earlier = Some(Home { shard: shard(1), epoch: Epoch(0) });
            member(node, request, 2, KeyStatus::Unused { epoch: Epoch(1), earlier })
        }
        _ => honest(node, request),
    };
    for (patience_ms, released) in [(200, vec![account(4)]), (60_000, vec![])] {
        let (mut rig, patience) = (Rig::new(), Duration::from_millis(patience_ms));
        rig.call(
            [Task::release_due_within(shard(0), Timestamp(9), patience)],
            WaitFor::Acknowledged,
        );
        rig.run(400, read, |_, _| None);
        let requests = rig.sent.iter().flat_map(|(_, batch)| &batch.requests);
        assert_eq!(Vec::from_iter(requests.map(|it| it.id.scope)), released);
    }
}

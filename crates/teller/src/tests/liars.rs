//! One member's lie changes no read (U30).

use super::*;

/// What `task` gets with each member in turn as the liar. `read` is told whether its node is that one.
fn with_each_liar(
    task: &Task,
    read: impl Fn(bool, NodeId, &Request) -> Reaction,
) -> [Answer; SEATS] {
    Seat::ALL.map(|liar| {
        let mut rig = Rig::new();
        let call = rig.call([task.clone()], WaitFor::Acknowledged);
        rig.run(1900, |node, it| read(node.seat() == Some(liar), node, it), execute);
        rig.answers[&call][0].clone()
    })
}

#[test]
fn one_member_cannot_give_a_status_check_a_false_outcome() {
    let request = pay(2, 1, 4, 5).0.request().unwrap().clone();
    let read = |lies, node, question: &Request| match lies {
        true => member(node, question, 5, KeyStatus::Used(row_of(&request))),
        false => honest(node, question),
    };
    for answer in with_each_liar(&Task::read_key(request.id, false), read) {
        assert_eq!(answer, Answer::Failed(Failure::NotFound));
    }
}

#[test]
fn one_member_cannot_have_a_transfer_read_as_final_or_credited() {
    let request = pay(2, 1, 1, 5).0.request().unwrap().clone();
    for is_final in [false, true] {
        let read = |lies: bool, node, question: &Request| {
            let mut reply = member(node, question, 5, KeyStatus::Used(row_of(&request)));
            match &mut reply {
                Some(Ok(Reply::Keys(it))) if lies || is_final => it.finality.height = Height(5),
                Some(Ok(Reply::Bulk(BulkReply::Progress { arrivals, .. }))) if !lies => {
                    arrivals.fill(Arrival::Pending);
                }
                _ => {}
            }
            reply
        };
        for answer in with_each_liar(&Task::read_key(request.id, false), read) {
            let Answer::Transfer(it) = answer else { panic!("{answer:?}") };
            assert_eq!((it.status, it.is_final), (Status::InFlight, is_final));
        }
    }
}

#[test]
fn one_member_cannot_give_a_balance_beyond_those_of_the_others() {
    for busyness in [0, 1] {
        let read = |lies, node: NodeId, _: &Request| {
            let balance = Amount(if lies { 999 } else { 10 + busyness * node.seat()?.get() });
            let (id, held) = (account(2), Amount::ZERO);
            let holder = Holder { id, account: Account::new(PublicKey([0; 32]), balance), held };
            Some(Ok(Reply::Catalog(CatalogReply::Accounts(vec![Ok(Some(holder))]))))
        };
        for naming in [account(2).into(), Naming::from(AccountName::of(b"alice"))] {
            for answer in with_each_liar(&Task::read_account(naming), read) {
                let Answer::Account(it) = answer else { panic!("{answer:?}") };
                assert!(it.account.balance < Amount(15));
            }
        }
    }
}

/// What is left of U30.
#[test]
#[should_panic(expected = "the leader's word stands")]
fn a_leader_cannot_have_a_payment_answered_as_credited_that_nobody_else_has() {
    let mut rig = Rig::new();
    let call = rig.call([pay(2, 1, 4, 5)], WaitFor::Settled);
    // Every member goes on saying that the key is unused.
    rig.run(2100, honest, execute);
    assert!(!matches!(rig.answers[&call][0], Answer::Transfer(_)), "the leader's word stands");
}

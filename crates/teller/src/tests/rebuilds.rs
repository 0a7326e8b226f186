//! Calls that wait while a shard is rebuilt, and gives its lost tickets to other payments.

use super::*;
use crate::{HoldId, LegId, Refund};

pub(super) fn progress(rebuilds: u32, arrivals: Vec<Arrival>) -> Reaction {
    Some(Ok(Reply::Bulk(BulkReply::Progress { final_height: Height(9), rebuilds, arrivals })))
}

/// The same report on keys, from a committee that has been rebuilt so often.
pub(super) fn rebuilt(rebuilds: u32, mut reaction: Reaction) -> Reaction {
    if let Some(Ok(Reply::Keys(report))) = &mut reaction {
        report.seen.rebuilds = rebuilds;
    }
    reaction
}

#[test]
fn a_payment_that_was_not_seen_final_is_not_called_credited_by_its_ticket_alone() {
    let task = pay(2, 1, 1, 5);
    let request = task.0.request().unwrap();
    let used = KeyStatus::Used(row_of(request));
    for (rebuilds, outcomes) in [
        (0, [Ok((Status::Credited, true)), Ok((Status::Credited, false))]),
        (6, [Err(Failure::Unknown), Err(Failure::Unavailable(None))]),
    ] {
        let mut rig = Rig::new();
        let repeat = rig.call([task.clone()], WaitFor::Settled);
        let check = rig.call([Task::read_key(request.id, false)], WaitFor::Acknowledged);
        let read = |node, request: &Request| match request {
            Request::Bulk(Bulk::Watch { height: Some(_), .. }) => progress(rebuilds, Vec::new()),
            _ => member(node, request, 5, used),
        };
        rig.run(100, read, execute);
        assert_eq!([repeat, check].map(|call| rig.outcome(call)), outcomes);
    }
}

#[test]
fn a_returned_leg_is_not_called_credited_because_another_payment_got_its_ticket_back() {
    let mut rig = Rig::new();
    let call = rig.call([pay(2, 1, 1, 5)], WaitFor::Settled);
    let [lost, new] =
        [7, 8].map(|it| Ticket { source: shard(1), destination: shard(0), sequence: Sequence(it) });
    let mut way_back = lost;
    let mut arrival = |&ticket: &Ticket| match ticket {
        _ if ticket == lost => Arrival::Credited,
        _ if ticket == new => Arrival::Returned,
        _ => Arrival::Onward(std::mem::replace(&mut way_back, new)),
    };
    let read = |node, request: &Request| match request {
        Request::Bulk(Bulk::Arrivals(tickets) | Bulk::Watch { tickets, .. }) => {
            progress(0, tickets.iter().map(&mut arrival).collect())
        }
        _ => honest(node, request),
    };
    rig.run(100, read, execute);
    assert_eq!(rig.outcome(call), Ok((Status::Returned, false)));
}

#[test]
fn a_payment_within_a_shard_is_not_refunded_if_a_rebuild_has_lost_it() {
    let transfer = testing::transfer(2, 0, 4, 5);
    let (record, place) = (Record::Paid(transfer), Place { height: Height(3), index: 0 });
    let recorded = Recorded { record, shard: shard(0), place, time: Timestamp(0), anchored: None };
    for (rebuilds, refunds) in [(0, 1), (6, 0)] {
        let read = |node, request: &Request| match request {
            Request::Order(_) => Some(Ok(Reply::Record(Some(recorded)))),
            Request::Query(Query::Requests { .. }) => Some(Ok(Reply::Requests(vec![None]))),
            Request::DeepKeys(deep) => honest(node, &Request::Keys(deep.lookup.clone())),
            Request::Bulk(Bulk::Watch { .. }) => progress(rebuilds, Vec::new()),
            _ => honest(node, request),
        };
        let mut rig = Rig::new();
        let id = LegId { transfer: transfer.id().into(), position: None };
        let call = rig.call([Task::find_leg(id)], WaitFor::Acknowledged);
        rig.run(100, read, execute);
        let Answer::Leg(leg) = &rig.answers[&call][0] else { panic!("no leg was found") };
        let refund = Refund { leg: **leg, amount: None, reference: Reference::default() };
        rig.call([Task::refund(refund, Key([1; 16]).into()).unwrap()], WaitFor::Acknowledged);
        rig.run(500, read, execute);
        assert_eq!(rig.sent.len(), refunds);
    }
}

/// The teller has heard of the rebuild before it is asked for the refund, and another block has that height.
#[test]
fn a_payment_that_was_found_before_a_rebuild_is_not_refunded_after_it() {
    let transfer = testing::transfer(2, 0, 4, 5);
    let (record, place) = (Record::Paid(transfer), Place { height: Height(3), index: 0 });
    let recorded = Recorded { record, shard: shard(0), place, time: Timestamp(0), anchored: None };
    let read = |rebuilds, node, request: &Request| match request {
        Request::Order(_) => Some(Ok(Reply::Record((rebuilds == 0).then_some(recorded)))),
        Request::Query(Query::Requests { .. }) => Some(Ok(Reply::Requests(vec![None]))),
        Request::DeepKeys(it) => rebuilt(rebuilds, honest(node, &Request::Keys(it.lookup.clone()))),
        Request::Bulk(Bulk::Watch { .. }) => progress(rebuilds, Vec::new()),
        _ => rebuilt(rebuilds, honest(node, request)),
    };
    let (mut rig, id) = (Rig::new(), LegId { transfer: transfer.id().into(), position: None });
    let call = rig.call([Task::find_leg(id)], WaitFor::Acknowledged);
    rig.run(100, |node, it| read(0, node, it), execute);
    rig.call([pay(6, 1, 4, 5)], WaitFor::Final);
    rig.run(100, |node, it| read(6, node, it), execute);
    rig.sent.clear();

    let Answer::Leg(leg) = &rig.answers[&call][0] else { panic!("no leg was found") };
    let refund = Refund { leg: **leg, amount: None, reference: Reference::default() };
    let task = Task::refund(refund, Key([1; 16]).into()).unwrap();
    let call = rig.call([task], WaitFor::Acknowledged);
    rig.run(500, |node, it| read(6, node, it), execute);
    assert_eq!((rig.outcome(call), rig.sent.len()), (Err(Failure::NotFound), 0));
}

/// How shard 0 goes on, once it has lost the end of a hold.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sequel {
    Rebuilt,
    /// After the last resort, and before the roster notes the loss.
    Suspended,
    /// It is rebuilt, and hands the hold's bucket to shard 1.
    Moved,
}

/// More than any call here asks.
const QUESTIONS: usize = 24;

fn hold_id() -> HoldId {
    HoldId { payer: account(2), hold: testing::transfer(4098, 0, 2, 5).id() }
}

/// Members that lose the end of a hold, which is not final, once they have answered so many questions.
fn losing_an_end(mut questions: usize, sequel: Sequel) -> impl FnMut(NodeId, &Request) -> Reaction {
    let (record, time) = (Record::Paid(testing::transfer(4098, 0, 2, 5)), Timestamp(0));
    let place = Place { height: Height(3), index: 0 };
    let end = Recorded { record, shard: shard(0), place, time, anchored: None };
    let (HoldId { payer, hold: id }, currency) = (hold_id(), Currency::FIRST);
    let (payee, amount, expires) = (account(4), Amount(5), Timestamp(u64::MAX));
    let live = HoldState::Live(Hold { id, payer, payee, currency, amount, expires, changes: 0 });
    move |node, request| {
        let (is_lost, is_former) =
            (questions == 0, matches!(node, NodeId::Shard(it, _) if it == shard(0)));
        questions = questions.saturating_sub(1);
        let count = if is_lost && is_former && sequel != Sequel::Suspended { 6 } else { 0 };
        let home = Home { shard: shard(1), epoch: Epoch(1) };
        let has_left = is_lost && is_former && sequel == Sequel::Moved;
        Some(Ok(match request {
            Request::Catalog(Catalog::Accounts(_)) => {
                let account = Account::new(PublicKey([0; 32]), amount);
                let keeper = Holder { id: id.payer, account, held: Amount::ZERO };
                let found = if has_left { Err(home) } else { Ok(Some(keeper)) };
                Reply::Catalog(CatalogReply::Accounts(vec![found]))
            }
            Request::Catalog(_) => {
                let state = if is_lost { live } else { HoldState::Ended };
                Reply::Catalog(CatalogReply::Holds(vec![if has_left {
                    Err(home)
                } else {
                    Ok(state)
                }]))
            }
            Request::Order(_) if has_left => return Some(Err(Refusal::Elsewhere(home))),
            Request::Order(_) => Reply::Record((!is_lost).then_some(end)),
            Request::Query(Query::Requests { .. }) => Reply::Requests(vec![None]),
            Request::Bulk(Bulk::Credits { .. }) => {
                let is_suspended = is_lost && sequel == Sequel::Suspended;
                credits::report(if is_suspended { Bulk::SUSPENDED } else { count }, 1, 0..0, &[])
            }
            Request::Bulk(Bulk::Watch { .. }) => return None,
            _ if has_left => {
                return rebuilt(count, member(node, request, 2, KeyStatus::Elsewhere(home)));
            }
            _ => return rebuilt(count, honest(node, request)),
        }))
    }
}

/// It is signed as a release, which a committee that lacks the end would carry out.
#[test]
fn a_capture_that_is_to_be_declined_goes_only_to_the_committee_that_has_the_end_of_its_hold() {
    for sequel in [Sequel::Rebuilt, Sequel::Moved] {
        let mut kinds = std::collections::BTreeSet::new();
        for questions in 0..QUESTIONS {
            let (mut rig, reference) = (Rig::new(), Reference::default());
            let capture = crate::Capture::Payee { amount: None, reference };
            let task = Task::capture(hold_id(), capture, Key([1; 16]).into()).unwrap();
            rig.call([task], WaitFor::Acknowledged);
            rig.run(300, losing_an_end(questions, sequel), |_, _| None);
            let [(_, batch)] = &rig.sent[..] else { panic!("{questions}: {:?}", rig.sent) };
            let has_the_end = (batch.seen.shard, batch.seen.rebuilds) == (shard(0), 0);
            let pays = batch.steps().any(|it| !matches!(it, Step::Release(_)));
            assert_eq!(pays, !has_the_end, "{sequel:?} after {questions}: {batch:?}");
            kinds.insert(pays);
        }
        assert_eq!(kinds.len(), 2);
    }
}

#[test]
fn a_hold_whose_end_is_lost_while_it_is_read_is_ended_or_live_and_never_missing() {
    for sequel in [Sequel::Rebuilt, Sequel::Suspended, Sequel::Moved] {
        for questions in 0..QUESTIONS {
            let mut rig = Rig::new();
            let call = rig.call([Task::read_hold(hold_id())], WaitFor::Acknowledged);
            rig.run(1000, losing_an_end(questions, sequel), execute);
            let answer = &rig.answers[&call][0];
            assert!(matches!(answer, Answer::Hold(_)), "{sequel:?} after {questions}: {answer:?}");
        }
    }
}

#[test]
fn a_key_is_not_called_reused_because_another_request_has_the_place_of_its_lost_one() {
    let [own, other] = [(1, 4), (2, 6)].map(|(key, payee)| {
        let steps = vec![Step::Pay(testing::leg(2, payee, 5))];
        Task::steps(account(2), steps, Key([key; 16]).into()).unwrap()
    });
    let row = row_of(own.0.request().unwrap());
    let executed = kedge_service::Executed {
        request: other.0.request().unwrap().clone(),
        outcome: row.outcome,
        place: row.place,
        records: Vec::new(),
        made: None,
        time: Timestamp(0),
        anchored: None,
    };
    let answers = [Ok(vec![Some(executed)]), Ok(vec![None]), Err(Refusal::NotYet)];
    for in_its_place in answers {
        let mut is_lost = false;
        let read = |node, request: &Request| match request {
            Request::Query(Query::Requests { .. }) => {
                is_lost = true;
                Some(in_its_place.clone().map(Reply::Requests))
            }
            _ if is_lost => rebuilt(6, honest(node, request)),
            _ => member(node, request, 5, KeyStatus::Used(row)),
        };
        let mut rig = Rig::new();
        let call = rig.call([own.clone()], WaitFor::Acknowledged);
        rig.run(2100, read, execute);
        assert_eq!((rig.outcome(call), rig.sent.len()), (Ok((Status::Credited, false)), 1));
    }
}

#[test]
fn a_capture_is_sent_to_be_declined_if_the_end_of_its_hold_is_pruned() {
    let read = |node, request: &Request| match request {
        Request::Catalog(_) => {
            Some(Ok(Reply::Catalog(CatalogReply::Holds(vec![Ok(HoldState::Ended)]))))
        }
        Request::Order(_) => Some(Err(Refusal::NotKept)),
        _ => honest(node, request),
    };
    let hold = OrderId { payer: account(4098), nonce: Nonce(0) };
    let (mut rig, id) = (Rig::new(), HoldId { payer: account(2), hold });
    let capture = crate::Capture::Payee { amount: None, reference: Reference::default() };
    let task = Task::capture(id, capture, Key([1; 16]).into()).unwrap();
    let (call, why) = (rig.call([task], WaitFor::Acknowledged), Decline::NoSuchHold);
    let decline = |_, batch: &Requests| {
        let (digest, outcome) = (batch.requests[0].digest, Outcome::Declined { step: 0, why });
        let row = KeyUse { digest, outcome, place: Place::default(), first: None };
        let fates = vec![Fate::Used { row, later: Vec::new(), effects: None }];
        let ran = Some(Ran { time: Timestamp(0), replayed: false, fates });
        Some(Ok(Reply::Batch(BatchAnswer { next_nonce: batch.lane.nonce.next(), ran })))
    };
    rig.run(500, read, decline);
    assert_eq!(rig.outcome(call), Ok((Status::Declined { leg: 0, reason: why }, false)));
    assert_eq!(rig.sent.len(), 1);
}

//! Calls that wait while a shard is rebuilt, and gives its lost tickets to other payments.

use super::*;
use crate::{LegId, Refund};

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
        let id = LegId { transfer: transfer.id(), position: None };
        let call = rig.call([Task::find_leg(id)], WaitFor::Acknowledged);
        rig.run(100, read, execute);
        let Answer::Leg(leg) = &rig.answers[&call][0] else { panic!("no leg was found") };
        let refund = Refund { leg: **leg, amount: None, reference: Reference::default() };
        rig.call([Task::refund(refund, Key([1; 16]).into()).unwrap()], WaitFor::Acknowledged);
        rig.run(500, read, execute);
        assert_eq!(rig.sent.len(), refunds);
    }
}

#[test]
fn a_capture_that_is_to_be_declined_is_not_sent_if_the_end_of_its_hold_is_lost() {
    let release = testing::transfer(4098, 0, 2, 5);
    let (record, place) = (Record::Paid(release), Place { height: Height(3), index: 0 });
    let recorded = Recorded { record, shard: shard(0), place, time: Timestamp(0), anchored: None };
    for (rebuilds, sent) in [(0, 1), (6, 0)] {
        let read = |node, request: &Request| match request {
            Request::Catalog(_) => {
                Some(Ok(Reply::Catalog(CatalogReply::Holds(vec![Ok(HoldState::Ended)]))))
            }
            Request::Keys(_) => rebuilt(rebuilds, honest(node, request)),
            // With no rebuild, the end never becomes final.
            Request::Bulk(Bulk::Watch { .. }) if rebuilds == 0 => None,
            Request::Order(_) => Some(Ok(Reply::Record(Some(recorded)))),
            Request::Query(Query::Requests { .. }) => Some(Ok(Reply::Requests(vec![None]))),
            Request::Bulk(Bulk::Watch { .. }) => progress(rebuilds, Vec::new()),
            _ => honest(node, request),
        };
        let (mut rig, id) = (Rig::new(), crate::HoldId { payer: account(2), hold: release.id() });
        let capture = crate::Capture::Payee { amount: None, reference: Reference::default() };
        rig.call([Task::capture(id, capture, Key([1; 16]).into()).unwrap()], WaitFor::Acknowledged);
        rig.run(100, read, |_, _| None);
        assert_eq!(rig.sent.len(), sent);
    }
}

#[test]
fn a_capture_that_is_to_be_declined_is_not_sent_to_a_committee_rebuilt_since_the_end_was_read() {
    let release = testing::transfer(4098, 0, 2, 5);
    let (record, place) = (Record::Paid(release), Place { height: Height(3), index: 0 });
    let recorded = Recorded { record, shard: shard(0), place, time: Timestamp(0), anchored: None };
    for (later, sent) in [(0, 1), (6, 0)] {
        let mut rebuilds = 0;
        let read = |node, request: &Request| match request {
            Request::Catalog(_) => {
                Some(Ok(Reply::Catalog(CatalogReply::Holds(vec![Ok(HoldState::Ended)]))))
            }
            Request::Keys(_) => rebuilt(rebuilds, honest(node, request)),
            Request::Order(_) => Some(Ok(Reply::Record(Some(recorded)))),
            Request::Query(Query::Requests { .. }) => {
                rebuilds = later;
                Some(Ok(Reply::Requests(vec![None])))
            }
            Request::Bulk(Bulk::Watch { .. }) => progress(rebuilds, Vec::new()),
            _ => honest(node, request),
        };
        let (mut rig, id) = (Rig::new(), crate::HoldId { payer: account(2), hold: release.id() });
        let capture = crate::Capture::Payee { amount: None, reference: Reference::default() };
        rig.call([Task::capture(id, capture, Key([1; 16]).into()).unwrap()], WaitFor::Acknowledged);
        rig.run(100, read, |_, _| None);
        assert_eq!(rig.sent.len(), sent);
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
    let (mut rig, id) = (Rig::new(), crate::HoldId { payer: account(2), hold });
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

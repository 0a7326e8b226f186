//! Refunds, while one member lies about history, or history moves on.

use super::{rebuilds::rebuilt, *};
use crate::{Kind, LegId, kind::refund_key};

/// What the members say of the payment 2-0 of 100 to account 1, and of its one refund of 60.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Story {
    True,
    LargerLeg,
    SmallerRefund,
    DeclinedRefund,
    ReturnedRefund,
    /// Only probes are told so.
    NoRefund,
    /// The payment is the first leg of an exchange.
    Exchange {
        is_whole: bool,
    },
}

fn ticket(source: u64, sequence: u64) -> Ticket {
    Ticket { source: shard(source), destination: shard(1 - source), sequence: Sequence(sequence) }
}

fn tell(story: Story, node: NodeId, request: &Request) -> Reaction {
    let NodeId::Shard(home, _) = node else { unreachable!() };
    let paid = if story == Story::LargerLeg { 500 } else { 100 };
    let refunded = if story == Story::SmallerRefund { 1 } else { 60 };
    let legs = [(2, 1, paid), (4, 3, 9), (1, 2, refunded)].map(|it| testing::leg(it.0, it.1, it.2));
    let tickets = [ticket(0, 0), ticket(0, 1), ticket(1, 0)];
    let transfers = legs.map(|leg| leg.with(Nonce(0)));
    let debit = |at: usize| Record::Sent(transfers[at], tickets[at]);
    let arrival = |asked: Ticket| {
        let at = tickets.iter().position(|&it| it == asked).unwrap();
        let is_back = [(2, Story::ReturnedRefund), (1, Story::Exchange { is_whole: false })];
        let how =
            if is_back.contains(&(at, story)) { Delivery::Refunded } else { Delivery::Credited };
        Record::Received(Receipt::Credit(transfers[at]), asked, how)
    };
    let (place, time, anchored) = (Place { height: Height(3), index: 2 }, Timestamp(0), None);
    let recorded = |record| Recorded { record, shard: home, place, time, anchored };
    let second_key = refund_key(transfers[0].id(), 0);
    let (kind, own) = match story {
        _ if home == shard(1) => (Some(Kind::Refund), 2..3),
        Story::Exchange { .. } => (Some(Kind::Exchange), 0..2),
        _ => (None, 0..1),
    };
    let id = ScopedKey { scope: legs[own.start].payer, key: Key([7; 16]) };
    let digest = kind.map_or(Digest::of(b"a plain payment"), |it| it.digest(&0));
    let mut made = KeyedRequest::new(id, digest, own.clone().map(|at| Step::Pay(legs[at])));
    made.second_key = (kind == Some(Kind::Refund)).then_some(second_key);
    Some(Ok(match request {
        Request::Order(_) => Reply::Record(Some(recorded(debit(0)))),
        Request::Delivery(ticket) => {
            let anchored = Some(MainHeight(1));
            Reply::Record(Some(Recorded { anchored, ..recorded(arrival(*ticket)) }))
        }
        Request::Query(Query::Requests { .. }) => {
            let (outcome, records) = match (story, kind) {
                (Story::DeclinedRefund, Some(Kind::Refund)) => {
                    (Outcome::Declined { step: 0, why: Decline::InsufficientFunds }, Vec::new())
                }
                _ => (Outcome::Done { records: own.len() as u8 }, own.map(debit).collect()),
            };
            let (request, made) = (made, None);
            Reply::Requests(vec![Some(kedge_service::Executed {
                request,
                outcome,
                place,
                records,
                made,
                time,
                anchored,
            })])
        }
        Request::DeepKeys(DeepLookup { lookup, .. }) => {
            let status = |id: ScopedKey| match id.key == second_key {
                true => KeyStatus::Used(KeyUse { place, ..row_of(&made) }),
                false => UNUSED,
            };
            let keys = lookup.keys.iter().map(|it| status(it.0)).collect();
            let seen = Seen { shard: home, rebuilds: 0, height: Height(9) };
            Reply::Keys(KeyReport { seen, finality: Finality::default(), keys })
        }
        Request::Bulk(Bulk::Arrivals(asked)) => {
            let arrivals = asked.iter().map(|&it| Arrival::of(&arrival(it)).unwrap()).collect();
            Reply::Bulk(BulkReply::Progress { final_height: Height(9), rebuilds: 0, arrivals })
        }
        _ => return honest(node, request),
    }))
}

/// What is left to refund, if the member in each seat tells its story.
fn refundable(story_of: impl Fn(Seat) -> Story) -> u64 {
    refundable_if(|node, it| tell(story_of(node.seat().unwrap()), node, it))
}

fn refundable_if(read: impl Fn(NodeId, &Request) -> Reaction) -> u64 {
    let mut rig = Rig::new();
    let mut answer = |task| {
        let call = rig.call([task], WaitFor::Acknowledged);
        rig.run(500, &read, execute);
        rig.answers[&call][0].clone()
    };
    let transfer = OrderId { payer: account(2), nonce: Nonce(0) };
    let found = answer(Task::find_leg(LegId { transfer: transfer.into(), position: Some(0) }));
    let Answer::Leg(leg) = found else { panic!("{found:?}") };
    let listed = answer(Task::read_refunds(*leg));
    let Answer::Refunds(refunds) = listed else { panic!("{listed:?}") };
    refunds.refundable.0
}

#[test]
fn one_lying_member_cannot_raise_what_is_left_to_refund() {
    use Story::{DeclinedRefund, LargerLeg, ReturnedRefund, SmallerRefund, True};
    for lie in [True, LargerLeg, SmallerRefund, DeclinedRefund, ReturnedRefund] {
        assert_eq!(refundable(|_| lie) > 40, lie != True, "{lie:?} from all");
        for liar in Seat::ALL {
            let left = refundable(|seat| if seat == liar { lie } else { True });
            assert_eq!(left, 40, "{lie:?} from {liar:?}");
        }
    }
}

#[test]
fn a_leg_of_an_exchange_can_be_refunded_only_if_the_other_has_come_back() {
    assert_eq!(refundable(|_| Story::Exchange { is_whole: true }), 0);
    assert_eq!(refundable(|_| Story::Exchange { is_whole: false }), 40);
}

/// The refund before it is read from the first committee, and is not final then.
#[test]
fn a_refund_follows_one_that_is_not_final_only_to_the_same_committee() {
    for (final_height, rebuilds, refunds) in [(9, 0, 1), (2, 0, 1), (2, 6, 0), (9, 6, 0)] {
        let read = |node, request: &Request| match request {
            Request::Bulk(Bulk::Watch { height: Some(_), .. }) => {
                let (final_height, arrivals) = (Height(final_height), Vec::new());
                Some(Ok(Reply::Bulk(BulkReply::Progress { final_height, rebuilds, arrivals })))
            }
            Request::Bulk(Bulk::Arrivals(asked)) => {
                let (final_height, arrivals) = (Height(0), vec![Arrival::Pending; asked.len()]);
                Some(Ok(Reply::Bulk(BulkReply::Progress { final_height, rebuilds: 0, arrivals })))
            }
            Request::Keys(_) => rebuilt(rebuilds, honest(node, request)),
            _ => tell(Story::True, node, request),
        };
        let (mut rig, transfer) = (Rig::new(), OrderId { payer: account(2), nonce: Nonce(0) });
        let call = rig.call(
            [Task::find_leg(LegId { transfer: transfer.into(), position: None })],
            WaitFor::Acknowledged,
        );
        rig.run(100, read, execute);
        let Answer::Leg(leg) = &rig.answers[&call][0] else { panic!("no leg was found") };
        let refund = crate::Refund { leg: **leg, amount: None, reference: Reference::default() };
        let task = Task::refund(refund, Key([1; 16]).into()).unwrap();
        let call = rig.call([task], WaitFor::Acknowledged);
        rig.run(2500, read, execute);
        assert_eq!((rig.sent.len(), rig.outcome(call).is_ok()), (refunds, refunds == 1));
    }
}

#[test]
fn a_refund_finds_its_leg_while_reads_of_history_hang() {
    let mut rig = Rig::new();
    let leg =
        |nonce| LegId { transfer: OrderId { payer: account(2), nonce }.into(), position: None };
    let read = |node, request: &Request| match request {
        Request::Order(id) if id.nonce > Nonce(0) => None,
        _ => tell(Story::True, node, request),
    };
    rig.call((1..100).map(|nonce| Task::find_leg(leg(Nonce(nonce)))), WaitFor::Acknowledged);
    rig.run(50, read, execute);
    let call = rig.call([Task::find_leg_to_refund(leg(Nonce(0)))], WaitFor::Acknowledged);
    rig.run(100, read, execute);
    assert!(matches!(rig.answers[&call][..], [Answer::Leg(_)]));
}

/// TD5. Each round of the search asks afresh, so one that is always a second long would never end.
#[test]
fn a_moved_payers_leg_is_found_at_a_former_home_that_takes_seconds_to_answer() {
    let mut rig = Rig::new();
    rig.timeout = Duration::from_secs(15);
    rig.delay_ms = |_, it| if matches!(it, Request::Query(Query::Taken(_))) { 2500 } else { 0 };
    let read = |node, request: &Request| match (node, request) {
        (_, Request::Order(_)) => Some(Err(Refusal::Earlier)),
        (NodeId::Shard(at, _), &Request::Query(Query::Taken(id))) if at == shard(0) => {
            tell(Story::True, node, &Request::Order(id))
        }
        (_, Request::Query(Query::Taken(_))) => Some(Ok(Reply::Record(None))),
        _ => tell(Story::True, node, request),
    };
    let leg =
        LegId { transfer: OrderId { payer: account(2), nonce: Nonce(0) }.into(), position: None };
    let call = rig.call([Task::find_leg_to_refund(leg)], WaitFor::Acknowledged);
    rig.run(15_100, read, execute);
    assert!(matches!(rig.answers[&call][..], [Answer::Leg(_)]), "{:?}", rig.answers[&call]);
}

/// The refund of 60 is on its way when it is read. It has come back by the time that a second one, of
/// all 100, is read.
fn tell_of_two_refunds(node: NodeId, request: &Request) -> Reaction {
    let leg = testing::leg(1, 2, 100);
    let second_key = refund_key(OrderId { payer: account(2), nonce: Nonce(0) }, 1);
    let id = ScopedKey { scope: leg.payer, key: Key([8; 16]) };
    let mut second = KeyedRequest::new(id, Kind::Refund.digest(&1), [Step::Pay(leg)]);
    second.second_key = Some(second_key);
    let place = Place { height: Height(4), index: 2 };
    if let Request::Bulk(Bulk::Arrivals(asked)) = request {
        let arrivals = vec![Arrival::Pending; asked.len()];
        let progress = BulkReply::Progress { final_height: Height(9), rebuilds: 0, arrivals };
        return Some(Ok(Reply::Bulk(progress)));
    }
    let mut reply = tell(Story::ReturnedRefund, node, request)?.unwrap();
    match (request, &mut reply) {
        (Request::DeepKeys(DeepLookup { lookup, .. }), Reply::Keys(report)) => {
            if let Some(at) = lookup.keys.iter().position(|it| it.0.key == second_key) {
                let first = Some(Debit { nonce: Nonce(1), sent: Some((shard(0), Sequence(1))) });
                report.keys[at] = KeyStatus::Used(KeyUse { place, first, ..row_of(&second) });
            }
        }
        (Request::Query(Query::Requests { height: Height(4), .. }), Reply::Requests(found)) => {
            let found = found[0].as_mut().unwrap();
            (found.request, found.place) = (second, place);
            found.records = vec![Record::Sent(leg.with(Nonce(1)), ticket(1, 1))];
        }
        _ => {}
    }
    Some(Ok(reply))
}

#[test]
fn a_refund_counts_though_it_fits_only_because_an_earlier_one_has_since_come_back() {
    assert_eq!(refundable_if(tell_of_two_refunds), 0);
}

/// A teller that has found the leg, and is asked to refund all that is left.
fn refunding_all(read: impl Fn(NodeId, &Request) -> Reaction) -> Rig {
    let (mut rig, transfer) = (Rig::new(), OrderId { payer: account(2), nonce: Nonce(0) });
    let call = rig.call(
        [Task::find_leg(LegId { transfer: transfer.into(), position: Some(0) })],
        WaitFor::Acknowledged,
    );
    rig.run(100, read, execute);
    let Answer::Leg(leg) = &rig.answers[&call][0] else { panic!("no leg was found") };
    let refund = crate::Refund { leg: **leg, amount: None, reference: Reference::default() };
    rig.call([Task::refund(refund, Key([1; 16]).into()).unwrap()], WaitFor::Acknowledged);
    rig
}

fn amounts_sent(rig: &Rig) -> Vec<u64> {
    let steps = rig.sent.iter().flat_map(|(_, batch)| batch.steps());
    steps.map(|step| if let Step::Pay(leg) = step { leg.amount.0 } else { 0 }).collect()
}

/// What becomes of the block with an arrival that is not final when a teller first reads it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sequel {
    Final,
    Stuck,
    /// Its shard is rebuilt without it, and makes another block of its height final.
    Lost,
}

/// What a teller pays when it is asked to refund all that is left, and `unsure` has just arrived.
fn refunded_after(unsure: Ticket, sequel: Sequel) -> Vec<u64> {
    let (block, has_ended) = (Height(7), std::cell::Cell::new(false));
    let read = |node, request: &Request| {
        let mut reply = tell(Story::ReturnedRefund, node, request)?;
        match (request, &mut reply) {
            (&Request::Delivery(ticket), Ok(Reply::Record(found))) if ticket == unsure => {
                let place = Place { height: block, index: 0 };
                let is_lost = has_ended.get() && sequel == Sequel::Lost;
                *found =
                    found.map(|it| Recorded { place, anchored: None, ..it }).filter(|_| !is_lost);
            }
            (
                Request::Bulk(Bulk::Watch { .. }),
                Ok(Reply::Bulk(BulkReply::Progress { final_height, .. })),
            ) if !has_ended.get() => *final_height = Height(6),
            _ => {}
        }
        Some(reply)
    };
    let mut rig = refunding_all(read);
    rig.run(500, read, execute);
    assert_eq!(rig.sent, [], "a refund rests on an arrival that is not final");
    has_ended.set(sequel != Sequel::Stuck);
    rig.run(2000, read, execute);
    amounts_sent(&rig)
}

/// RF1. Had the 100 been paid, a teller that did not see the return would pass them over, and pay 40 more.
#[test]
fn a_return_makes_room_for_another_refund_only_once_it_is_final() {
    let paid =
        [Sequel::Final, Sequel::Stuck, Sequel::Lost].map(|it| refunded_after(ticket(1, 0), it));
    assert_eq!(paid, [vec![100], vec![], vec![40]]);
}

/// Refunds are searched for from the leg's credit on, so one that came before it would not be counted.
#[test]
fn a_leg_is_refunded_only_once_its_credit_is_final() {
    let paid =
        [Sequel::Final, Sequel::Stuck, Sequel::Lost].map(|it| refunded_after(ticket(0, 0), it));
    assert_eq!(paid, [vec![100], vec![], vec![]]);
}

#[test]
fn all_that_is_left_includes_a_refund_that_came_back_while_the_list_was_read() {
    let read = |node, request: &Request| match request {
        Request::Bulk(Bulk::Arrivals(_)) => tell_of_two_refunds(node, request),
        _ => tell(Story::ReturnedRefund, node, request),
    };
    let mut rig = refunding_all(read);
    rig.run(500, read, execute);
    assert_eq!(amounts_sent(&rig), [100]);
}

/// What a member finds that has all of a story in its archive.
fn trace(story: Story, node: NodeId, probe: Probe) -> Option<Trace> {
    let ask = |request| tell(story, node, &request).unwrap().unwrap();
    let record = |request| if let Reply::Record(found) = ask(request) { found } else { None };
    Some(match probe {
        Probe::Transfer(id) => {
            let query = Query::Requests { height: Height(3), indexes: vec![2] };
            let Reply::Requests(mut found) = ask(Request::Query(query)) else { unreachable!() };
            Trace::Transfer(record(Request::Order(id))?, found.pop()?.map(Box::new))
        }
        Probe::Delivery(ticket) => Trace::Record(record(Request::Delivery(ticket))?),
        Probe::Unused(..) if story == Story::NoRefund => Trace::Unused,
        _ => return None,
    })
}

#[test]
fn a_probe_takes_as_many_liars_to_mislead_as_the_ordinary_question_does() {
    let left_if = |lie, liars: &[Seat]| {
        refundable_if(|node, request| {
            let story = if liars.contains(&node.seat().unwrap()) { lie } else { Story::True };
            match request {
                Request::Probes(Probes(all)) => {
                    let traces = all.iter().map(|&probe| trace(story, node, probe));
                    Some(Ok(Reply::Traces(Traces(traces.collect()))))
                }
                // So only a probe can bear a lie out.
                _ => tell(Story::True, node, request),
            }
        })
    };
    assert_eq!([Story::LargerLeg, Story::NoRefund].map(|it| left_if(it, &Seat::ALL)), [440, 100]);
    for liar in Seat::ALL {
        assert_eq!(left_if(Story::LargerLeg, &[liar]), 40);
        assert!(liar.others().all(|other| left_if(Story::NoRefund, &[liar, other]) == 40));
    }
}

#[test]
fn the_legs_of_many_refunds_are_found_with_one_question_to_each_of_two_members() {
    let (mut rig, transfer) = (Rig::new(), OrderId { payer: account(2), nonce: Nonce(0) });
    let read = |node, request: &Request| {
        let Request::Probes(Probes(all)) = request else { return None };
        let traces = all.iter().map(|&probe| trace(Story::True, node, probe));
        Some(Ok(Reply::Traces(Traces(traces.collect()))))
    };
    let finds = (0..100)
        .map(|_| Task::find_leg_to_refund(LegId { transfer: transfer.into(), position: None }));
    let call = rig.call(finds, WaitFor::Acknowledged);
    rig.run(20, read, execute);
    assert!(rig.answers[&call].iter().all(|it| matches!(it, Answer::Leg(_))));
    // A third member may be sampled for its speed.
    assert!(rig.questions <= 3, "{} questions", rig.questions);
}

/// The members of shard 0 tell of an entry of accounts 2 and 6 to account 4, which was decided in block 7.
fn tell_of_an_entry(node: NodeId, request: &Request, how: Delivery, final_height: u64) -> Reaction {
    let legs = [testing::leg(2, 4, 100), testing::leg(6, 4, 5)];
    let origin = kedge_ledger::Origin { shard: shard(0), height: Height(7), index: 1 };
    let id =
        kedge_ledger::EntryId { key: ScopedKey { scope: account(2), key: Key([7; 16]) }, origin };
    let transfers = legs.map(|leg| leg.with(Nonce(0)));
    let declined = StayEnd::Declined { step: 1, why: Decline::AboveMax };
    let end = if how == Delivery::Credited { StayEnd::Done } else { declined };
    let records = [
        &transfers.map(|it| Record::Debited(it, id))[..],
        &transfers.map(|it| Record::Resolved(it, how)),
        &[Record::Stayed(Stay { id, arrival: None, end, records: 4 })],
    ]
    .concat();
    let (at, time, anchored) = (|index| Place { height: Height(7), index }, Timestamp(0), None);
    Some(Ok(match request {
        Request::Order(_) => {
            let (record, shard, place) = (records[0], shard(0), at(1));
            Reply::Record(Some(Recorded { record, shard, place, time, anchored }))
        }
        Request::Query(Query::Requests { .. }) => {
            let request = KeyedRequest::new(id.key, Kind::Entry.digest(&0), legs.map(Step::Pay));
            let (outcome, place, made) = (Outcome::Done { records: 5 }, at(6), None);
            let executed =
                kedge_service::Executed { request, outcome, place, records, made, time, anchored };
            Reply::Requests(vec![Some(executed)])
        }
        Request::DeepKeys(deep) => return honest(node, &Request::Keys(deep.lookup.clone())),
        Request::Bulk(Bulk::Watch { .. }) => {
            let (final_height, arrivals) = (Height(final_height), Vec::new());
            Reply::Bulk(BulkReply::Progress { final_height, rebuilds: 0, arrivals })
        }
        _ => return honest(node, request),
    }))
}

#[test]
fn a_leg_that_a_travelling_entry_has_paid_is_refunded_only_once_that_decision_is_final() {
    for (in_the_end, paid) in [(Delivery::Credited, &[100][..]), (Delivery::Refunded, &[])] {
        let unfinal = |node, it: &Request| tell_of_an_entry(node, it, Delivery::Credited, 6);
        let mut rig = refunding_all(unfinal);
        rig.run(500, unfinal, execute);
        assert_eq!(rig.sent, [], "a refund rests on a decision that is not final");
        rig.run(1000, |node, it| tell_of_an_entry(node, it, in_the_end, 9), execute);
        assert_eq!(amounts_sent(&rig), paid);
    }
}

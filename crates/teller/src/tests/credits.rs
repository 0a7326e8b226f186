//! Payments and status checks that are answered from the ranges of credited receipts.

use std::ops::Range;

use super::*;

/// The same range for both sources.
pub(super) fn report(
    rebuilds: u32,
    version: u64,
    sequences: Range<u64>,
    exceptions: &[u64],
) -> Reply {
    let range = |source| CreditedRange {
        source,
        sequences: sequences.clone(),
        exceptions: exceptions.into(),
    };
    let ranges = ShardId::first(2).map(range).collect();
    Reply::Bulk(BulkReply::Credits(CreditReport { rebuilds, version, ranges }))
}

fn payment() -> KeyedRequest {
    pay(2, 1, 1, 5).0.request().unwrap().clone()
}

/// A member of a ledger on which [`payment`] is final, and has sent receipt 0. It tells `ranges`, and
/// `by_ticket` if it is asked about that receipt.
fn after_payment(
    node: NodeId,
    request: &Request,
    ranges: Reply,
    by_ticket: Option<Arrival>,
) -> Reaction {
    let mut reaction = member(node, request, 5, KeyStatus::Used(row_of(&payment())));
    match &mut reaction {
        Some(Ok(Reply::Keys(it))) => it.finality.height = Height(5),
        Some(Ok(reply @ Reply::Bulk(BulkReply::Credits(_)))) => *reply = ranges,
        Some(Ok(Reply::Bulk(BulkReply::Progress { arrivals, .. }))) => {
            arrivals.fill_with(|| by_ticket.expect("no receipt is to be named"));
        }
        _ => {}
    }
    reaction
}

impl Rig {
    fn check(&mut self, read: impl FnMut(NodeId, &Request) -> Reaction) -> Status {
        let call = self.call([Task::read_key(payment().id, false)], WaitFor::Acknowledged);
        self.run(400, read, execute);
        self.outcome(call).unwrap().0
    }
}

#[test]
fn a_payment_is_followed_to_its_credit_with_no_receipt_named() {
    let mut rig = Rig::new();
    let call = rig.call([pay(2, 1, 1, 5)], WaitFor::Settled);
    for count in [0, 1] {
        assert!(rig.answers.is_empty());
        let read = |node, request: &Request| match request {
            Request::Keys(_) => honest(node, request),
            _ => after_payment(node, request, report(0, 1 + count, 0..count, &[]), None),
        };
        rig.run(100, read, execute);
    }
    assert_eq!(rig.outcome(call), Ok((Status::Credited, false)));
}

#[test]
fn a_credit_that_two_members_have_told_is_not_asked_about_again() {
    let mut rig = Rig::new();
    assert_eq!(
        rig.check(|node, it| after_payment(node, it, report(0, 1, 0..1, &[]), None)),
        Status::Credited
    );
    let only_keys = |node, request: &Request| match request {
        Request::Keys(_) => after_payment(node, request, Reply::Done, None),
        _ => None,
    };
    assert_eq!(rig.check(only_keys), Status::Credited);
}

#[test]
fn in_flight_is_never_told_from_ranges_that_were_asked_for_before_the_check_began() {
    let mut rig = Rig::new();
    rig.delay_ms = |_, request| if matches!(request, Request::Bulk(_)) { 50 } else { 0 };
    let early = rig.call([Task::read_key(payment().id, false)], WaitFor::Acknowledged);
    rig.run(20, |node, it| after_payment(node, it, report(0, 1, 0..0, &[]), None), execute);
    assert_eq!(
        rig.check(|node, it| after_payment(node, it, report(0, 2, 0..1, &[]), None)),
        Status::Credited
    );
    assert_eq!(rig.outcome(early), Ok((Status::InFlight, false)));
}

#[test]
fn one_members_ranges_change_no_status() {
    for liar in Seat::ALL {
        for (count, arrival, status) in
            [(0, Arrival::Pending, Status::InFlight), (1, Arrival::Credited, Status::Credited)]
        {
            let read = |node: NodeId, request: &Request| {
                let end = if node.seat() == Some(liar) { 1 - count } else { count };
                after_payment(node, request, report(0, 1, 0..end, &[]), Some(arrival))
            };
            let mut rig = Rig::new();
            assert_eq!([rig.check(read), rig.check(read)], [status; 2]);
        }
    }
}

#[test]
fn an_exception_or_an_old_receipt_is_asked_about_by_its_ticket() {
    for ranges in [report(0, 1, 0..2, &[0]), report(0, 1, 1..2, &[])] {
        let read =
            |node, it: &Request| after_payment(node, it, ranges.clone(), Some(Arrival::Returned));
        assert_eq!(Rig::new().check(read), Status::Returned);

        let mut rig = Rig::new();
        let call = rig.call([pay(2, 1, 1, 5)], WaitFor::Settled);
        let unused = |node, it: &Request| {
            if let Request::Keys(_) = it { honest(node, it) } else { read(node, it) }
        };
        rig.run(100, unused, execute);
        assert_eq!(rig.outcome(call), Ok((Status::Returned, false)));
    }
}

#[test]
fn members_that_do_not_tell_their_ranges_only_delay_a_check() {
    for reaction in [None, Some(Err(Refusal::Unsupported))] {
        let read = |node, request: &Request| match request {
            Request::Bulk(Bulk::Credits { .. }) => reaction.clone(),
            _ => after_payment(node, request, Reply::Done, Some(Arrival::Credited)),
        };
        assert_eq!(Rig::new().check(read), Status::Credited);
    }
}

#[test]
fn ranges_from_before_a_rebuild_are_forgotten_once_any_member_tells_of_it() {
    let mut rig = Rig::new();
    assert_eq!(
        rig.check(|node, it| after_payment(node, it, report(0, 1, 0..1, &[]), None)),
        Status::Credited
    );
    // This reads a key at the payee's shard, and with it the ranges.
    rig.call(
        [Task::read_key(ScopedKey { scope: account(1), ..payment().id }, false)],
        WaitFor::Acknowledged,
    );
    let rebuilt = |node, it: &Request| match it {
        Request::Keys(lookup) if lookup.keys[0].0.scope == account(1) => honest(node, it),
        _ => after_payment(node, it, report(6, 2, 0..0, &[]), None),
    };
    rig.run(20, rebuilt, execute);
    assert_eq!(rig.check(rebuilt), Status::InFlight);
}

#[test]
fn a_range_does_not_credit_a_payment_whose_block_a_rebuild_has_lost() {
    let mut rig = Rig::new();
    let call = rig.call([Task::read_key(payment().id, false)], WaitFor::Acknowledged);
    let read = |node, request: &Request| match request {
        Request::Keys(_) => member(node, request, 5, KeyStatus::Used(row_of(&payment()))),
        Request::Bulk(Bulk::Watch { .. }) => super::rebuilds::progress(6, Vec::new()),
        _ => after_payment(node, request, report(0, 1, 0..1, &[]), None),
    };
    rig.run(100, read, execute);
    assert_eq!(rig.outcome(call), Err(Failure::Unavailable(None)));
}

/// So many resends of [`payment`], whose receipt was forwarded, in calls of a thousand. Gives how many
/// are told of their credits within five seconds.
fn resend_forwarded(count: usize, delay_ms: fn(NodeId, &Request) -> u64) -> usize {
    let mut rig = Rig::new();
    (rig.delay_ms, rig.timeout) = (delay_ms, Duration::from_secs(5));
    let onward = Ticket { source: shard(1), destination: shard(0), sequence: Sequence(0) };
    let read = |node, request: &Request| {
        let arrival = match request {
            Request::Delivery(_) => panic!("a receipt was asked about alone"),
            Request::Bulk(Bulk::Watch { .. }) => Arrival::Archived,
            _ if matches!(node, NodeId::Shard(it, _) if it == shard(1)) => Arrival::Onward(onward),
            _ => Arrival::Credited,
        };
        after_payment(node, request, report(0, 1, 1000..1000, &[]), Some(arrival))
    };
    for _ in 0..count / 1000 {
        rig.call(vec![pay(2, 1, 1, 5); 1000], WaitFor::Settled);
        rig.run(1, read, execute);
    }
    rig.run(5100, read, execute);
    let is_credited =
        |it: &&Answer| matches!(it, Answer::Transfer(it) if it.status == Status::Credited);
    rig.answers.values().flatten().filter(is_credited).count()
}

#[test]
fn receipts_that_a_slow_disk_holds_are_still_asked_about_together() {
    let delay_ms = |node, request: &Request| match (node, request) {
        (NodeId::Shard(it, _), Request::Bulk(Bulk::Arrivals(_))) if it == shard(1) => 1100,
        _ => 0,
    };
    assert_eq!(resend_forwarded(1000, delay_ms), 1000);
}

/// The payee's old shard tells of about 100,000 receipts in the time, and each resend asks it twice.
#[test]
fn more_resends_of_forwarded_payments_than_can_be_followed_in_time_do_not_all_fail() {
    let delay_ms = |node, request: &Request| match (node, request) {
        (NodeId::Shard(it, _), Request::Bulk(Bulk::Arrivals(_))) if it == shard(1) => 800,
        _ => 0,
    };
    assert!(resend_forwarded(100_000, delay_ms) >= 30_000);
}

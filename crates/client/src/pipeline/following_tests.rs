use kedge_ledger::{
    Delivery, Order, Orders, Place, PublicKey, Receipt, Record, Sequence, Signature, Signed,
    Ticket, Timestamp,
    testing::{shard, transfer},
};

use super::*;
use crate::{Submission, pipeline::events::Batch};

/// What follows a payment's acknowledgement, if its ticket arrives and its own shard `then` speaks.
fn after_an_early_arrival(
    then: impl FnOnce(&mut Following, Instant, &mut Reports),
) -> Vec<EventKind> {
    let (payment, now) = (transfer(0, 0, 1, 5), Instant::now());
    let body = Orders(vec![Order::Pay(payment)]);
    let orders = Signed { body, signer: PublicKey([0; 32]), signature: Signature([0; 64]) };
    let submission =
        Submission { tag: 0, orders, until: Stage::Credited, give_up: None, deadline: now };
    let ticket = Ticket { source: shard(0), destination: shard(1), sequence: Sequence(0) };
    let place = Place { height: Height(1), index: 0 };
    let at = |shard, record| Recorded { record, shard, place, time: Timestamp(0), anchored: None };
    let debit = at(shard(0), Record::Sent(payment, ticket));
    let credit =
        at(shard(1), Record::Received(Receipt::Credit(payment), ticket, Delivery::Credited));

    let (sink, mut batches) = tokio::sync::mpsc::unbounded_channel();
    let (mut following, out) = (Following::new(shard(0)), &mut Reports::default());
    following.start(Job::new(submission, sink, false), vec![Answer::Recorded(debit)], now, out);
    following.delivered(following.watches[0].id, credit, now, out);
    then(&mut following, now, out);
    out.flush();
    let Ok(Batch::Events(events)) = batches.try_recv() else { panic!("no events") };
    events.into_iter().skip(1).map(|event| event.kind).collect()
}

#[test]
fn an_arrival_counts_only_once_the_committee_that_acknowledged_the_order_calls_it_final() {
    let lost = after_an_early_arrival(|it, now, out| it.set_rebuilds(6, now, out));
    assert_eq!(lost, [EventKind::Unknown]);
    let kept = after_an_early_arrival(|it, now, out| _ = it.finalize(Height(1), now, out));
    assert!(matches!(kept[..], [EventKind::Final, EventKind::Credited(_)]), "{kept:?}");
}

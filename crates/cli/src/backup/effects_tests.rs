use kedge_ledger::{
    CallKind, Delivery, Digest, Level, Outcome, Receipt, Record, Requested, Sequence, Stay,
    StayEnd, Ticket,
    testing::{entry_id, key, shard, transfer},
};

use super::*;
use crate::backup::rows::Tracer;

const TIME: Timestamp = Timestamp(100);

fn ticket() -> Ticket {
    Ticket { source: shard(0), destination: shard(1), sequence: Sequence(0) }
}

fn sent(nonce: u64) -> Record {
    Record::Sent(transfer(1, nonce, 2, 5), ticket())
}

fn back(nonce: u64) -> Record {
    Record::Received(Receipt::Return(transfer(1, nonce, 2, 5)), ticket(), Delivery::Credited)
}

/// The rows of a request of this `kind` with its `own` records, and of the `later` records, as a file has them.
fn rows(kind: CallKind, own: &[Record], later: &[Record]) -> Vec<Row> {
    let (digest, outcome) = (Digest::of_call(kind, b""), Outcome::Done { records: own.len() as _ });
    let end = Record::Requested(Requested { id: key(1, "k"), second_key: None, digest, outcome });
    let (mut tracer, mut rows) = (Tracer::default(), Vec::new());
    own.iter().chain([&end]).chain(later).for_each(|it| tracer.take((it, TIME), &mut rows));
    borsh::from_slice(&borsh::to_vec(&rows).unwrap()).unwrap()
}

/// The key's effect and the legs that are owed, if its block is at height 5.
fn judge(rows: &[Row], notes: &[(usize, u64, Note)], unpaid: &[u64]) -> (Effect, usize) {
    let (place, mut returns) = ((shard(0), Height(5)), Returns::default());
    for row in rows {
        if let Row::Note(note) = *row {
            returns.take(place, note);
        }
    }
    notes.iter().for_each(|&(of, at, note)| returns.take((shard(of as _), Height(at)), note));
    let mut judge =
        Judge::new(returns, unpaid.iter().map(|&it| transfer(1, it, 2, 5).id()).collect());
    let keys = Vec::from_iter(rows.iter().filter_map(|&row| judge.take(place, row)));
    let [listed] = keys[..] else { panic!("{keys:?}") };
    assert_eq!(listed.hash(), OldKey::new(key(1, "k"), Usage::Done).hash());
    (listed.effect().unwrap(), judge.owed.len())
}

#[test]
fn a_key_is_paid_only_if_no_leg_came_back_and_returned_only_if_all_did() {
    let local = Record::Paid(transfer(1, 9, 3, 5));
    for (own, later, unpaid, expected) in [
        (&[local][..], &[][..], &[][..], (Effect::Paid, 0)),
        (&[sent(0)], &[back(1)], &[], (Effect::Paid, 0)),
        (&[sent(0)], &[back(0)], &[], (Effect::Returned, 0)),
        (&[sent(0), sent(1)], &[back(0)], &[1], (Effect::Returned, 0)),
        (&[sent(0), local], &[back(0)], &[], (Effect::PartlyReturned, 1)),
        (&[sent(0), sent(1)], &[back(1)], &[1], (Effect::PartlyReturned, 0)),
        (&[], &[], &[], (Effect::NoEffect, 0)),
    ] {
        assert_eq!(judge(&rows(CallKind::Payment, own, later), &[], unpaid), expected, "{own:?}");
    }
}

#[test]
fn the_money_that_a_capture_moves_to_and_from_its_hold_is_no_leg() {
    let own = [Record::Paid(transfer(7, 0, 1, 9)), Record::Paid(transfer(1, 0, 7, 4)), sent(1)];
    assert_eq!(judge(&rows(CallKind::Capture, &own, &[back(1)]), &[], &[]).0, Effect::Returned);
}

#[test]
fn a_key_is_not_called_paid_if_its_return_could_be_in_a_block_that_was_not_read() {
    let (rows, bucket) = (rows(CallKind::Payment, &[sent(0)], &[]), key(1, "k").scope.bucket());
    let (left, adopted) =
        ((0, 6, Note::Left(bucket, Epoch(1))), (1, 3, Note::Adopted(bucket, Epoch(1))));
    for (notes, expected) in [
        (&[(0, 4, Note::Unread), (1, 9, Note::Unread)][..], Effect::Paid),
        (&[(0, 6, Note::Unread)], Effect::CarriedOut),
        (&[left], Effect::CarriedOut),
        (&[left, adopted], Effect::Paid),
        (&[left, adopted, (1, 4, Note::Unread)], Effect::CarriedOut),
    ] {
        assert_eq!(judge(&rows, notes, &[]).0, expected, "{notes:?}");
    }
}

/// An idle shard's window goes further back than those of the busy ones that saw the leg come back.
#[test]
fn an_entry_is_not_called_paid_if_it_is_older_than_some_shards_list() {
    let (id, leg) = (entry_id(1, "k"), transfer(1, 0, 2, 5));
    let stay = Stay { id, arrival: Some(ticket()), end: StayEnd::Done, records: 1 };
    let (mut tracer, mut rows) = (Tracer::default(), Vec::new());
    for record in [Record::Resolved(leg, Delivery::Forwarded(ticket())), Record::Stayed(stay)] {
        tracer.take((&record, TIME), &mut rows);
    }
    let rows: Vec<Row> = borsh::from_slice(&borsh::to_vec(&rows).unwrap()).unwrap();
    for (listed_since, expected) in [(100, Effect::Paid), (101, Effect::CarriedOut)] {
        let mut judge = Judge::new(Returns::new(Some(Timestamp(listed_since))), BTreeSet::new());
        let keys = rows.iter().filter_map(|&row| judge.take((shard(1), Height(5)), row));
        assert_eq!(Vec::from_iter(keys.filter_map(OldKey::effect)), [expected]);
    }
}

#[test]
fn below_level_6_a_list_has_only_the_rows_that_earlier_releases_read() {
    let bytes = borsh::to_vec(&OldKey::new(key(1, "k"), Usage::Done)).unwrap();
    for own in [sent(0), Record::Paid(transfer(1, 9, 3, 5))] {
        let rows = rows(CallKind::Payment, &[own], &[back(0)]);
        let rows = Vec::from_iter(rows.into_iter().filter_map(|it| it.at(Level::VERSIONED)));
        assert_eq!(borsh::to_vec(&rows).unwrap()[size_of::<u32>()..], bytes);
        assert_eq!(judge(&rows, &[], &[]).0, Effect::CarriedOut);
    }
}

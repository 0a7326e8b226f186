//! The rows of a backup's lists of keys, and how a shard's records become them.
//!
//! A leg can come back long after its request, and on another shard. So a list has each request's legs
//! just before its key, and each return by itself, and [a restore](super::effects) puts them together.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    AccountId, BucketId, CallKind, Delivery, Epoch, Height, Level, Nonce, OrderId, Outcome,
    Receipt, Record, Requested, ShardId, StayEnd, Timestamp, Transfer,
};
use kedge_service::Usage;
use kedge_teller::{Effect, refunded_leg};
use kedge_teller_server::OldKey;

/// No request and no stay has more records before its last.
const MOST_OWN_RECORDS: usize = u8::MAX as usize;

/// It begins with 16 bytes, of which the last is its kind. Below level 6 there are only keys.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Row {
    Key(OldKey),
    /// How the entry ended that set out from this block with the key.
    Decision(OldKey, (ShardId, Height)),
    /// A payment of the request whose key comes next.
    Leg(OrderId, Way),
    /// Another name for the key before it.
    Alias(OldKey),
    Note(Note),
}

/// How a leg went to its payee.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Way {
    /// Its fate was settled in this block.
    Settled = 16,
    /// It left its payer's shard in this block, so a later block of that shard has any return.
    Sent = 17,
    /// The last shard of an entry sent it on.
    Forwarded = 18,
}

const ALIAS: u8 = 19;
const NOTE: u8 = 20;
const DECISION: u8 = 21;

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Note {
    CameBack(Transfer),
    /// A bucket left, to live elsewhere in this epoch.
    Left(BucketId, Epoch),
    Adopted(BucketId, Epoch),
    /// Some records of this block or earlier ones were not read.
    Unread,
    /// The time of the record whose legs come next, if one of them is [forwarded](Way::Forwarded).
    Dated(Timestamp),
    /// The payment with this nonce has the [terms](OldKey::of_lost_terms) of one that an earlier restore lost.
    Remade(OldKey, Nonce),
}

impl Row {
    /// The row of a `key` that has this `usage`.
    pub(super) fn of(key: OldKey, usage: Usage) -> Self {
        usage.decides().map_or(Self::Key(key), |first_block| Self::Decision(key, first_block))
    }

    /// What the backup of a ledger at `level` has of it.
    pub(super) fn at(self, level: Level) -> Option<Self> {
        match self {
            _ if level >= Level::EXPLICIT => Some(self),
            Self::Key(key) if key.effect() == Some(Effect::Paid) => {
                Some(Self::Key(key.with(Usage::Done)))
            }
            Self::Key(_) => Some(self),
            Self::Decision(..) | Self::Leg(..) | Self::Alias(_) | Self::Note(_) => None,
        }
    }
}

impl BorshSerialize for Row {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match *self {
            Self::Key(key) => key.serialize(writer),
            Self::Decision(key, block) => {
                (key.tagged(DECISION), key.tag(), block).serialize(writer)
            }
            Self::Leg(OrderId { payer, nonce }, way) => {
                let number = u128::from(payer.get()) << 64 | u128::from(nonce.0);
                (number | u128::from(way as u8) << 120).serialize(writer)
            }
            Self::Alias(key) => key.tagged(ALIAS).serialize(writer),
            Self::Note(note) => (OldKey::UNLISTED.tagged(NOTE), note).serialize(writer),
        }
    }
}

impl BorshDeserialize for Row {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let head = OldKey::deserialize_reader(reader)?;
        let ways = [Way::Settled, Way::Sent, Way::Forwarded];
        if let Some(way) = ways.into_iter().find(|&it| it as u8 == head.tag()) {
            let number = u128::from_le_bytes(head.tagged(0).0);
            let payer = AccountId::new((number >> 64) as u64).map_err(io::Error::other)?;
            return Ok(Self::Leg(OrderId { payer, nonce: Nonce(number as u64) }, way));
        }
        Ok(match head.tag() {
            ALIAS => Self::Alias(head),
            DECISION => {
                let (tag, first_block) = BorshDeserialize::deserialize_reader(reader)?;
                Self::Decision(head.tagged(tag), first_block)
            }
            NOTE => Self::Note(Note::deserialize_reader(reader)?),
            _ => Self::Key(head),
        })
    }
}

/// Takes a shard's records, each block's in order.
#[derive(Default)]
pub(super) struct Tracer {
    recent: Vec<Record>,
}

impl Tracer {
    /// Adds the rows of `record`, which was made at `time`, to `rows`.
    pub(super) fn take(&mut self, (record, time): (&Record, Timestamp), rows: &mut Vec<Row>) {
        let first = rows.len();
        rows.extend(note_of(record).map(Row::Note));
        if let Some(requested) = record.requested() {
            self.take_request(requested, rows);
        } else if let (Record::Stayed(stay), Some((id, usage))) =
            (record, Usage::of_decision(record))
        {
            let legs = stay.own(&self.recent).iter().filter_map(leg_of);
            rows.extend(legs.filter(|_| stay.end == StayEnd::Done));
            rows.push(Row::of(OldKey::new(id, usage), usage));
        }
        if rows[first..].iter().any(|it| matches!(it, Row::Leg(_, Way::Forwarded))) {
            rows.insert(first, Row::Note(Note::Dated(time)));
        }
        if self.recent.len() == 2 * MOST_OWN_RECORDS {
            self.recent.drain(..MOST_OWN_RECORDS);
        }
        self.recent.push(*record);
    }

    /// An opening's key is left out: the account's name keeps it from being made twice, and its resend
    /// must still give the account.
    fn take_request(&self, requested: &Requested, rows: &mut Vec<Row>) {
        let (Requested { id, outcome, .. }, last) = (*requested, self.recent.last());
        if outcome == (Outcome::Done { records: 1 })
            && last.is_some_and(|it| it.opening().is_some())
        {
            return;
        }
        let usage = match last {
            Some(last) if Usage::is_departure(last) => Usage::SetOut,
            _ => Usage::of_outcome(outcome),
        };
        let key = OldKey::new(id, usage);
        if usage != Usage::Done {
            return rows.push(Row::Key(key));
        }
        let own = outcome.records(&self.recent);
        if own.iter().any(|it| matches!(it, Record::Sent(..))) {
            // A capture first gives its hold's money back, and may then put some in again.
            let is_capture = requested.digest.kind() == Some(CallKind::Capture);
            let hold = own.iter().find_map(payment).map(|it| it.payer).filter(|_| is_capture);
            let is_of_hold =
                |it: Transfer| hold.is_some_and(|id| [it.payer, it.payee].contains(&id));
            let legs = own.iter().filter(|it| !payment(it).is_some_and(is_of_hold));
            rows.extend(legs.filter_map(leg_of));
            rows.push(Row::Key(key));
        } else {
            rows.push(Row::Key(key.having(Effect::Paid)));
        }
        let refund = requested.second_key.zip(own.last().and_then(payment));
        let refunded = refund.and_then(|(claim, paid)| refunded_leg(claim, &paid.leg()));
        rows.extend(refunded.map(|leg| Row::Alias(OldKey::of_refund(leg, id.key))));
    }
}

fn payment(record: &Record) -> Option<Transfer> {
    if let Record::Paid(it) | Record::Sent(it, _) = record { Some(*it) } else { None }
}

fn leg_of(record: &Record) -> Option<Row> {
    let (leg, way) = match record {
        Record::Resolved(leg, Delivery::Forwarded(_)) => (leg, Way::Forwarded),
        Record::Paid(leg) | Record::Resolved(leg, _) => (leg, Way::Settled),
        Record::Sent(leg, _) => (leg, Way::Sent),
        _ => return None,
    };
    Some(Row::Leg(leg.id(), way))
}

fn note_of(record: &Record) -> Option<Note> {
    use Delivery::{Refunded, Returned};
    match *record {
        Record::Received(Receipt::Return(leg), ..)
        | Record::Received(Receipt::Credit(leg), _, Returned(_) | Refunded)
        | Record::Resolved(leg, Returned(_) | Refunded) => Some(Note::CameBack(leg)),
        Record::HandedOver(it, _) => Some(Note::Left(it.bucket, it.epoch)),
        Record::Adopted(it, _) => Some(Note::Adopted(it.bucket, it.epoch)),
        _ => None,
    }
}

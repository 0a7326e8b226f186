//! Orders and their records in the ledger's own encoding, for the exchange.
//!
//! As protobuf, each order is three messages deep in a submission and five deep in its answer.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{Format, Input, MAX_BATCH, Orders, Place, Record, Signed, Timestamp};
use kedge_service::{Answer, Recorded};

use super::{Malformed, missing, number};
use crate::proto::{RecordRun, asks::SubmitEncoded};

/// Room for the record of a transfer, with its ticket.
const USUAL_RECORD_BYTES: usize = 64;

impl SubmitEncoded {
    /// Asks for `orders` to be executed, and for the answer to carry `id`.
    pub fn new(id: u64, orders: Signed<Orders>) -> Self {
        Self { id, input: Input::Orders(orders).encode().into() }
    }

    /// What is submitted.
    pub fn orders(&self) -> Result<Signed<Orders>, Malformed> {
        let Input::Orders(orders) = Input::decode(&self.input)? else {
            return Err(Malformed("an exchange takes no input but orders".into()));
        };
        Ok(orders)
    }
}

impl RecordRun {
    /// The short form of `answers`, if they have one.
    pub fn of(answers: &[Answer]) -> Option<Self> {
        let Answer::Recorded(first) = answers.first()? else { return None };
        let mut records = Vec::with_capacity(answers.len().saturating_mul(USUAL_RECORD_BYTES));
        for (offset, answer) in (0..).zip(answers) {
            let Answer::Recorded(it) = answer else { return None };
            let place = Place { index: first.place.index.checked_add(offset)?, ..first.place };
            if (it.shard, it.place, it.time, it.anchored) != (first.shard, place, first.time, None)
            {
                return None;
            }
            (Record::VERSION, &it.record).serialize(&mut records).ok()?;
        }
        Some(Self {
            shard: first.shard.get() as u32,
            place: Some(first.place.into()),
            time_us: first.time.0,
            records: records.into(),
        })
    }

    /// The answers to a submission of so many `orders`.
    pub fn answers(&self, orders: usize) -> Result<Vec<Answer>, Malformed> {
        let malformed = || Malformed(format!("`records` must hold {orders} records"));
        let first = Place::from(self.place.ok_or_else(|| missing("place"))?);
        let (shard, time) = (number(self.shard)?, Timestamp(self.time_us));
        let (mut answers, mut rest) = (Vec::with_capacity(orders.min(MAX_BATCH)), &*self.records);
        for offset in (0..).take(orders) {
            let Ok((Record::VERSION, record)) = <(u8, Record)>::deserialize(&mut rest) else {
                return Err(malformed());
            };
            let index = first.index.checked_add(offset).ok_or_else(malformed)?;
            let place = Place { index, ..first };
            answers.push(Answer::Recorded(Recorded { record, shard, place, time, anchored: None }));
        }
        if rest.is_empty() { Ok(answers) } else { Err(malformed()) }
    }
}

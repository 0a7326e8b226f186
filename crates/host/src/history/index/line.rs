//! The row that holds a line of a statement.
//!
//! Nearly every line is a payment. That is written as a list of words, the likeliest zeros last, which
//! [packs](super::packing) into few bytes.

use std::io;

use borsh::BorshDeserialize;
use kedge_ledger::{
    AccountId, Amount, Currency, Delivery, MainHeight, Nonce, Receipt, Record, Reference, Sequence,
    ShardId, Standing, Ticket, Timestamp, Transfer,
};
use kedge_store::runs::ValueRoom;

use super::packing::{MAX_PLAIN_BYTES, pack, pack_pairs};

/// A whole line of a statement, so that no block need be read.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct LineRow {
    /// How the account stood just before, if it was open.
    pub(super) before: Option<Standing>,
    pub(super) time: Timestamp,
    pub(super) anchored: MainHeight,
    pub(super) record: Record,
}

const _: () = assert!(8 + size_of::<LineRow>() <= MAX_PLAIN_BYTES, "a record must fit in a row");

/// The lowest bits of a row's first word. A payment has its amount's currency above them.
const OTHER: u64 = 0;
const PAID: u64 = 1;
const SENT: u64 = 2;
const CREDITED: u64 = 3;
const KIND_BITS: u32 = 2;
/// The bit above the currency says that the payment is binding.
const BINDING_SHIFT: u32 = KIND_BITS + u16::BITS;
/// The bit above that one says that the payment was carried.
const CARRIED_SHIFT: u32 = BINDING_SHIFT + 1;

impl LineRow {
    /// Packs the row that has these fields into `room`, and tells how much of that it used.
    #[inline(always)]
    pub(super) fn pack(
        (before, record): (Option<Standing>, &Record),
        (time, anchored): (Timestamp, MainHeight),
        room: &mut ValueRoom,
    ) -> usize {
        let (kind, transfer, ticket, before) = match (record, before) {
            (Record::Paid(it), Some(before)) => (PAID, it, None, before),
            (Record::Sent(it, ticket), Some(before)) => (SENT, it, Some(ticket), before),
            (Record::Received(Receipt::Credit(it), ticket, Delivery::Credited), Some(before)) => {
                (CREDITED, it, Some(ticket), before)
            }
            _ => return pack(&(OTHER, time, anchored, before, record), room),
        };
        let Transfer { payer, nonce, payee, amount, reference, currency, is_binding, is_carried } =
            transfer;
        let (channel, sequence) = ticket.map_or((0, 0), |it| {
            (it.source.get() << u16::BITS | it.destination.get(), it.sequence.0)
        });
        let reference = u128::from_le_bytes(reference.0);
        let marks =
            u64::from(*is_binding) << BINDING_SHIFT | u64::from(*is_carried) << CARRIED_SHIFT;
        let head = kind | u64::from(currency.0) << KIND_BITS | marks;
        let pairs = [
            [head, time.0],
            [anchored.0, before.balance.0],
            [before.nonce.0, payer.get()],
            [payee.get(), amount.0],
            [nonce.0 ^ before.nonce.0, channel],
            [sequence, reference as u64],
            [(reference >> u64::BITS) as u64, 0],
        ];
        pack_pairs(pairs, room)
    }
}

impl BorshDeserialize for LineRow {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (head, time, anchored) = <(u64, _, _)>::deserialize_reader(reader)?;
        if head == OTHER {
            let (before, record) = BorshDeserialize::deserialize_reader(reader)?;
            return Ok(Self { before, time, anchored, record });
        }
        let (before, payer, payee) =
            <(Standing, AccountId, AccountId)>::deserialize_reader(reader)?;
        let (amount, nonce) = <(Amount, u64)>::deserialize_reader(reader)?;
        let (destination, source, _) = <(ShardId, ShardId, u32)>::deserialize_reader(reader)?;
        let (sequence, reference) = <(Sequence, Reference)>::deserialize_reader(reader)?;

        let (nonce, currency) =
            (Nonce(nonce ^ before.nonce.0), Currency((head >> KIND_BITS) as u16));
        let [is_binding, is_carried] = [BINDING_SHIFT, CARRIED_SHIFT].map(|it| head >> it & 1 != 0);
        let transfer =
            Transfer { payer, nonce, payee, amount, reference, currency, is_binding, is_carried };
        let ticket = Ticket { source, destination, sequence };
        let record = match head & !(u64::MAX << KIND_BITS) {
            PAID => Record::Paid(transfer),
            SENT => Record::Sent(transfer, ticket),
            CREDITED => Record::Received(Receipt::Credit(transfer), ticket, Delivery::Credited),
            _ => return Err(io::Error::other("a line is of no known kind")),
        };
        Ok(Self { before: Some(before), time, anchored, record })
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::{shard, transfer};

    use super::{super::packing::unpack, *};

    #[test]
    fn every_kind_of_line_comes_back_and_a_plain_payment_is_short() {
        let plain = transfer(600_000, 17, 400_000, 2500);
        let (reference, currency) = (Reference(*b"0123456789abcdef"), Currency(u16::MAX));
        let full =
            Transfer { reference, currency, amount: Amount(u64::MAX), is_binding: true, ..plain };
        let ticket = Ticket { source: shard(1023), destination: shard(2), sequence: Sequence(9) };
        let carried = Transfer { is_carried: true, ..plain };
        let records = [plain, full, carried].into_iter().flat_map(|it| {
            [
                Record::Paid(it),
                Record::Sent(it, ticket),
                Record::Received(Receipt::Credit(it), ticket, Delivery::Credited),
                Record::Received(Receipt::Return(it), ticket, Delivery::Credited),
                Record::Received(Receipt::Credit(it), ticket, Delivery::Returned(ticket)),
                Record::Cancelled(it.id()),
            ]
        });
        let (time, anchored) = (Timestamp(1_800_000_000_000_000), MainHeight(1_000_000));
        let standing = Standing { balance: Amount(1_000_000), nonce: Nonce(17) };
        for record in records {
            for before in [None, Some(standing), Some(Standing::default())] {
                let row = LineRow { before, time, anchored, record };
                let mut room = [0; 256];
                let length = LineRow::pack((before, &record), (time, anchored), &mut room);
                let packed = &room[..length];
                if (before, record) == (Some(standing), Record::Paid(plain)) {
                    assert_eq!(packed.len(), 27);
                }
                assert_eq!(unpack(packed), Some(row));
            }
        }
    }
}

//! The encoding of a [`KeyedRequest`]: its fields in order. One tag says whether it has a second key, and
//! which kind of digest. Only a request with a full digest has remarks.
//!
//! Every member reads each request once, and writes or measures it several times. So the parts that
//! have a fixed length are moved at once, and a single payment has a way of its own.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt};

use super::digest::{read_identity, write_identity};
use crate::{
    AccountId, Amount, Currency, Key, KeyedRequest, Leg, MAX_METADATA_BYTES, MAX_STEPS, Reference,
    Remarks, ScopedKey, Step, Steps, at_most, format::write_at_once,
};

/// The tag of [`Step::Pay`].
const PAY: u8 = 0;
const LEG_BYTES: usize = 42;

impl BorshSerialize for KeyedRequest {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, second_key, digest, remarks, epoch, deadline, metadata, steps } = self;
        write_at_once!(writer, 24, id.scope.get().to_le_bytes(), id.key.0)?;
        write_identity((*second_key, *digest), writer)?;
        if digest.is_full() {
            remarks.serialize(writer)?;
        }
        (epoch, deadline).serialize(writer)?;
        match metadata.is_empty() {
            true => 0u32.serialize(writer)?,
            false => metadata.serialize(writer)?,
        }
        let [Step::Pay(leg)] = &steps[..] else { return steps[..].serialize(writer) };
        let Leg { payer, payee, currency, amount, reference } = leg;
        let [payer, payee, amount] = [payer.get(), payee.get(), amount.0].map(u64::to_le_bytes);
        let (count, currency) = (1u32.to_le_bytes(), currency.0.to_le_bytes());
        write_at_once!(
            writer,
            5 + LEG_BYTES,
            count,
            [PAY],
            payer,
            payee,
            currency,
            amount,
            reference.0
        )
    }
}

impl BorshDeserialize for KeyedRequest {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let id =
            ScopedKey { scope: AccountId::deserialize_reader(reader)?, key: Key(bytes(reader)?) };
        let (second_key, digest) = read_identity(reader)?;
        let remarks = digest.is_full().then(|| Remarks::deserialize_reader(reader)).transpose()?;
        Ok(Self {
            id,
            second_key,
            digest,
            remarks: remarks.unwrap_or_default(),
            epoch: BorshDeserialize::deserialize_reader(reader)?,
            deadline: BorshDeserialize::deserialize_reader(reader)?,
            metadata: at_most::<MAX_METADATA_BYTES, _>(reader)?,
            steps: read_steps(reader)?,
        })
    }
}

#[inline(always)]
fn read_steps(reader: &mut impl Read) -> io::Result<Steps> {
    match u32::deserialize_reader(reader)? as usize {
        1 => Ok(Steps::from_buf([read_step(reader)?])),
        count @ ..=MAX_STEPS => (0..count).map(|_| read_step(reader)).collect(),
        _ => Err(io::Error::other("more steps than a request can have")),
    }
}

#[inline(always)]
fn read_step(reader: &mut impl Read) -> io::Result<Step> {
    let tag = u8::deserialize_reader(reader)?;
    if tag != PAY {
        return Step::deserialize_variant(reader, tag);
    }
    let leg = &mut &bytes::<LEG_BYTES>(reader)?[..];
    Ok(Step::Pay(Leg {
        payer: AccountId::deserialize_reader(leg)?,
        payee: AccountId::deserialize_reader(leg)?,
        currency: Currency(u16::from_le_bytes(bytes(leg)?)),
        amount: Amount::deserialize_reader(leg)?,
        reference: Reference(bytes(leg)?),
    }))
}

#[inline(always)]
fn bytes<const COUNT: usize>(reader: &mut impl Read) -> io::Result<[u8; COUNT]> {
    let mut bytes = [0; COUNT];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Assumption, CallKind, Digest, Epoch, Spelling, Timestamp, testing::account};

    #[test]
    fn every_shape_of_request_is_its_fields_in_order() {
        let (payer, payee, currency, amount) = (account(5), account(6), Currency(7), Amount(8));
        let pay = Step::Pay(Leg { payer, payee, currency, amount, reference: Reference([9; 16]) });
        let freeze = Step::Freeze(payer, true);
        for steps in [&[][..], &[pay], &[freeze], &[pay, freeze, pay]] {
            for present in 0..8 {
                let request = KeyedRequest {
                    id: ScopedKey { scope: account(1), key: Key(*b"0123456789abcdef") },
                    second_key: (present & 1 > 0).then_some(Key([2; 16])),
                    digest: Digest::Short(*b"a digest"),
                    remarks: Remarks::default(),
                    epoch: Epoch(3),
                    deadline: (present & 2 > 0).then_some(Timestamp(4)),
                    metadata: vec![1; present & 4],
                    steps: steps.into(),
                };
                let KeyedRequest { id, second_key, epoch, deadline, .. } = request;
                let rest = (epoch, deadline, request.metadata.clone(), steps);
                let bytes = borsh::to_vec(&(id, second_key, b"a digest", &rest)).unwrap();
                assert_eq!(borsh::to_vec(&request).unwrap(), bytes);
                assert_eq!(borsh::from_slice::<KeyedRequest>(&bytes).unwrap(), request);
                assert!(borsh::from_slice::<KeyedRequest>(&bytes[..bytes.len() - 1]).is_err());

                let remarks =
                    Remarks { spelling: Some(Spelling([5; 16])), assumes: Assumption::Currency };
                let digest = Digest::Full(CallKind::Hold, [6; 16]);
                let full = KeyedRequest { digest, remarks, ..request };
                let bytes = match second_key {
                    None => borsh::to_vec(&(id, 2u8, (5u8, [6u8; 16]), remarks, &rest)),
                    Some(key) => borsh::to_vec(&(id, 3u8, key, (5u8, [6u8; 16]), remarks, &rest)),
                };
                let bytes = bytes.unwrap();
                assert_eq!(borsh::to_vec(&full).unwrap(), bytes);
                assert_eq!(borsh::from_slice::<KeyedRequest>(&bytes).unwrap(), full);
            }
        }
    }
}

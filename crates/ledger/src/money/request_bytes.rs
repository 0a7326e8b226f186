//! The encoding of a [`KeyedRequest`]: its fields in order, as Borsh would derive it.
//!
//! Every member reads each request once, and writes or measures it several times. So the parts that
//! have a fixed length are moved at once, and a single payment has a way of its own.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt};

use crate::{
    AccountId, Amount, Currency, Digest, Key, KeyedRequest, Leg, MAX_METADATA_BYTES, MAX_STEPS,
    Reference, ScopedKey, Step, Steps, at_most, format::write_at_once,
};

/// The tag of [`Step::Pay`].
const PAY: u8 = 0;
const LEG_BYTES: usize = 42;

impl BorshSerialize for KeyedRequest {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, second_key, digest, epoch, deadline, metadata, steps } = self;
        let scope = id.scope.get().to_le_bytes();
        match second_key {
            None => {
                write_at_once!(writer, 41, scope, id.key.0, [0], digest.0, epoch.0.to_le_bytes())?
            }
            Some(_) => (id, second_key, digest, epoch).serialize(writer)?,
        }
        deadline.serialize(writer)?;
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
        let scope = AccountId::deserialize_reader(reader)?;
        Ok(Self {
            id: ScopedKey { scope, key: Key(bytes(reader)?) },
            second_key: BorshDeserialize::deserialize_reader(reader)?,
            digest: Digest(bytes(reader)?),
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
    use crate::{Epoch, Timestamp, testing::account};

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
                    digest: Digest(*b"a digest"),
                    epoch: Epoch(3),
                    deadline: (present & 2 > 0).then_some(Timestamp(4)),
                    metadata: vec![1; present & 4],
                    steps: steps.into(),
                };
                let KeyedRequest { id, second_key, digest, epoch, deadline, .. } = request;
                let fields = (id, second_key, digest, epoch, deadline, &request.metadata, steps);
                let bytes = borsh::to_vec(&fields).unwrap();
                assert_eq!(borsh::to_vec(&request).unwrap(), bytes);
                assert_eq!(borsh::from_slice::<KeyedRequest>(&bytes).unwrap(), request);
                assert!(borsh::from_slice::<KeyedRequest>(&bytes[..bytes.len() - 1]).is_err());
            }
        }
    }
}

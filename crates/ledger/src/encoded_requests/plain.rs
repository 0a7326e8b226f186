//! The commonest request, read where it lies: one payment from the key's scope to a numbered payee.
//!
//! Its encoding has a fixed length. The tests hold all of this against [`KeyedRequest`]'s own code.

use borsh::BorshDeserialize;

use crate::{
    AccountId, Amount, Assumption, CallKind, Currency, Digest, Epoch, Key, KeyedRequest, Leg,
    Reference, Remarks, ScopedKey, Step, Steps,
};

/// Where each field begins.
const SCOPE: usize = 0;
const KEY: usize = 8;
const FORM: usize = 24;
const HASH: usize = 26;
const REMARKS: usize = 42;
const EPOCH: usize = 44;
const DEADLINE: usize = 52;
const STEPS: usize = 57;
const PAYER: usize = 62;
const PAYEE: usize = 70;
const CURRENCY: usize = 78;
const AMOUNT: usize = 80;
const REFERENCE: usize = 88;

/// A full digest with no second key, and the kind of a payment.
const FULL_PAYMENT: [u8; 2] = [2, 0];
/// No deadline, no metadata, and one step, which pays.
const ONE_LEG_ALONE: [u8; 10] = [0, 0, 0, 0, 0, 1, 0, 0, 0, 0];

#[derive(Clone, Copy)]
pub(super) struct PlainPayment<'a> {
    bytes: &'a [u8; PlainPayment::BYTES],
    payer: AccountId,
    payee: AccountId,
    assumes_currency: bool,
}

impl<'a> PlainPayment<'a> {
    pub(super) const BYTES: usize = 104;

    /// Takes one off the front of `rest`, if that is what comes next.
    #[inline(always)]
    pub(super) fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let (bytes, later) = rest.split_first_chunk()?;
        Self::of(bytes).inspect(|_| *rest = later)
    }

    #[inline(always)]
    pub(super) fn of(bytes: &'a [u8; PlainPayment::BYTES]) -> Option<Self> {
        let [0, assumption @ (0 | 1)] = field(bytes, REMARKS) else { return None };
        let is_plain = field(bytes, FORM) == FULL_PAYMENT
            && field(bytes, DEADLINE) == ONE_LEG_ALONE
            && field::<8>(bytes, SCOPE) == field(bytes, PAYER);
        if !is_plain {
            return None;
        }
        let account = |start| AccountId::deserialize(&mut &field::<8>(bytes, start)[..]).ok();
        let (payer, payee) = (account(PAYER)?, account(PAYEE)?);
        Some(Self { bytes, payer, payee, assumes_currency: assumption == 1 })
    }

    #[inline(always)]
    pub(super) fn to_request(self) -> KeyedRequest {
        let Self { bytes, payer, payee, assumes_currency } = self;
        let leg = Leg {
            payer,
            payee,
            currency: Currency(u16::from_le_bytes(field(bytes, CURRENCY))),
            amount: Amount(u64::from_le_bytes(field(bytes, AMOUNT))),
            reference: Reference(field(bytes, REFERENCE)),
        };
        let assumes = if assumes_currency { Assumption::Currency } else { Assumption::Nothing };
        KeyedRequest {
            id: ScopedKey { scope: payer, key: Key(field(bytes, KEY)) },
            second_key: None,
            digest: self.digest(),
            remarks: Remarks { spelling: None, assumes },
            epoch: Epoch(u64::from_le_bytes(field(bytes, EPOCH))),
            deadline: None,
            metadata: Vec::new(),
            steps: Steps::from_buf([Step::Pay(leg)]),
        }
    }

    /// A payment's digest covers its steps, and then its deadline and metadata, which here are zeros.
    #[inline]
    pub(super) fn has_true_digest(self) -> bool {
        let mut content = [0; Self::BYTES - DEADLINE];
        content[..Self::BYTES - STEPS].copy_from_slice(&self.bytes[STEPS..]);
        self.digest() == Digest::of_call(CallKind::Payment, &content)
    }

    #[inline(always)]
    fn digest(self) -> Digest {
        Digest::Full(CallKind::Payment, field(self.bytes, HASH))
    }
}

#[inline(always)]
fn field<const COUNT: usize>(bytes: &[u8; PlainPayment::BYTES], start: usize) -> [u8; COUNT] {
    *bytes[start..].first_chunk().expect("each field lies within the payment")
}

//! Telling the calls apart by what the ledger keeps of them: their digests, keys and steps.

use borsh::BorshSerialize;
use kedge_ledger::{
    Amount, CallKind, Digest, Height, Key, KeyedRequest, Leg, Nonce, OrderId, Record, ShardId, Step,
};
use kedge_service::refund_claim;
use strum::VariantArray;

use crate::fingerprint::Fingerprint;

/// The first twelve bits of a short digest that has its [`Kind`] in the next four.
const MARK: u16 = 0xfff0;
/// The first byte of a refund's second key.
const REFUND_TAG: u8 = 0xf1;

/// The call that a request came from, unless that was a plain transfer or a cancellation.
///
/// Short digests hold these numbers, so they must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Kind {
    /// It pays all that an account has.
    Sweep = 0,
    /// Two payers pay each other's counterparts.
    Exchange = 1,
    /// It pays a leg back.
    Refund = 2,
    /// It sets money aside.
    Hold = 3,
    /// It ends a hold, and pays.
    Capture = 4,
    /// It ends a hold, and pays nobody.
    Release = 5,
    /// It opens or changes an account, or has steps that no other call has.
    Update = 6,
    /// It sets what a hold has, or when it ends.
    Adjustment = 7,
    /// Its caller gave its steps.
    Entry = 8,
}

impl Kind {
    /// The digest of what a caller asked for.
    ///
    /// A retry may reach a teller of another version, so what each call covers must never change.
    pub(crate) fn digest(self, content: &impl BorshSerialize) -> Digest {
        Digest::of_call(self.of_call(), &encode(content))
    }

    /// The kind that a digest claims. A plain transfer's short digest can also have a mark, by chance.
    pub(crate) fn marked_in(digest: Digest) -> Option<Self> {
        Self::VARIANTS.iter().copied().find(|&kind| match digest {
            Digest::Short([high, low, ..]) => [high, low] == kind.mark(),
            Digest::Full(claimed, _) => claimed == kind.of_call(),
        })
    }

    /// Any signer can claim a kind, so that counts only if the steps are that call's.
    pub(crate) fn of(request: &KeyedRequest) -> Option<Self> {
        let has_one_key = request.second_key.is_none() || Fingerprint::of(request).is_some();
        let is_entry = request.digest.kind() == Some(CallKind::Entry) && !request.steps.is_empty();
        if has_one_key && !is_entry && request.only_pays_from_scope() {
            return None;
        }
        Some(Self::marked_in(request.digest).filter(|it| it.fits(request)).unwrap_or(Self::Update))
    }

    fn of_call(self) -> CallKind {
        match self {
            Self::Sweep => CallKind::Sweep,
            Self::Exchange => CallKind::Exchange,
            Self::Refund => CallKind::Refund,
            Self::Hold => CallKind::Hold,
            Self::Capture => CallKind::Capture,
            Self::Release => CallKind::Release,
            Self::Update => CallKind::Update,
            Self::Adjustment => CallKind::Adjustment,
            Self::Entry => CallKind::Entry,
        }
    }

    fn mark(self) -> [u8; 2] {
        (MARK | self as u16).to_be_bytes()
    }

    fn fits(self, request: &KeyedRequest) -> bool {
        let scope = request.id.scope;
        match (self, &request.steps[..]) {
            (Self::Sweep, [Step::Sweep { payer, .. }])
            | (Self::Hold, [Step::Hold { leg: Leg { payer, .. }, .. }]) => *payer == scope,
            (Self::Exchange, [Step::Pay(sell), Step::Pay(buy)]) => {
                sell.payer == scope && buy.payer != scope
            }
            (Self::Refund, _) => claimed_leg(request).is_some(),
            (Self::Capture, [Step::Release(_) | Step::Capture { .. }, legs @ ..]) => {
                legs.iter().all(|step| matches!(step, Step::Pay(it) if it.payer == scope))
            }
            (
                Self::Release,
                [Step::Release(_) | Step::Adjust { amount: Some(Amount::ZERO), .. }],
            )
            | (Self::Adjustment, [Step::Adjust { .. }]) => true,
            (Self::Entry, steps) => {
                request.digest.is_full()
                    && request.second_key.is_none()
                    && steps.iter().all(can_be_in_an_entry)
            }
            _ => false,
        }
    }

    /// Whether its outcome is where its legs are.
    pub(crate) fn pays(self) -> bool {
        matches!(self, Self::Sweep | Self::Exchange | Self::Refund | Self::Capture)
    }
}

/// Whether a request that has `step` may be shown as the entry that it claims to be.
fn can_be_in_an_entry(step: &Step) -> bool {
    match step {
        Step::Sweep { .. } | Step::Limit { .. } | Step::Open { .. } | Step::OpenChild { .. } => {
            false
        }
        Step::Pay(_)
        | Step::Compute { .. }
        | Step::Check { .. }
        | Step::Hold { .. }
        | Step::Release(_)
        | Step::Adjust { .. }
        | Step::Capture { .. }
        | Step::Rekey(..)
        | Step::Freeze(..)
        | Step::Close(..)
        | Step::RemoteDebits(..)
        | Step::Max(..)
        | Step::Min(..)
        | Step::Convert { .. } => true,
    }
}

/// The short digest that the same call has.
pub(crate) fn shortened(digest: Digest) -> [u8; 8] {
    let mut bytes = match digest {
        Digest::Short(bytes) => return bytes,
        Digest::Full(_, hash) => *hash.first_chunk().expect("it is longer"),
    };
    if let Some(kind) = Kind::marked_in(digest) {
        bytes[..2].copy_from_slice(&kind.mark());
    }
    bytes
}

/// Whether two digests can be those of one call.
pub(crate) fn are_alike(one: Digest, other: Digest) -> bool {
    if one.is_full() && other.is_full() { one == other } else { shortened(one) == shortened(other) }
}

/// A key that every teller makes alike. No caller's key has a control character, so none is the same.
pub(crate) fn own_key(purpose: &str, content: &impl BorshSerialize) -> Key {
    Key::of(&encode(&(0u8, purpose, content)))
}

/// The key of the request that uses `key` once more, as its second key, after its use in this block.
pub(crate) fn renewal_key(key: Key, block: (ShardId, Height)) -> Key {
    own_key("renewal", &(key, block))
}

/// Whether `request` is meant to take its second key over from the use in this `block`.
pub(crate) fn renews(request: &KeyedRequest, block: (ShardId, Height)) -> bool {
    request.second_key.is_some_and(|key| request.id.key == renewal_key(key, block))
}

/// The second key of the refund of `leg` that is at `position` among its refunds. It is no hash, so no
/// caller's key is the same, and it says what was refunded.
pub fn refund_key(leg: OrderId, position: u16) -> Key {
    let (payer, nonce) = (u128::from(leg.payer.get()), u128::from(leg.nonce.0));
    let bits = u128::from(REFUND_TAG) << 120 | payer << 80 | nonce << 16 | u128::from(position);
    Key(bits.to_be_bytes())
}

/// The position among its leg's refunds that a payment with this second key claims.
pub fn refund_position(Key([.., high, low]): Key) -> u16 {
    u16::from_be_bytes([high, low])
}

/// The leg that a payment with this second key claims to refund. Any signer can set a second key, so
/// the claim counts only if the payment [`pays_back`] that leg.
pub fn refunded_leg(second_key: Key, payment: &Leg) -> Option<OrderId> {
    let bits = u128::from_be_bytes(second_key.0);
    let leg = OrderId { payer: payment.payee, nonce: Nonce((bits >> 16) as u64) };
    (second_key == refund_key(leg, bits as u16)).then_some(leg)
}

/// The leg that `request` claims to refund.
pub(crate) fn claimed_leg(request: &KeyedRequest) -> Option<OrderId> {
    let (second_key, payment) = refund_claim(request)?;
    refunded_leg(second_key, &payment)
}

/// Whether `payment` goes from the payee of the leg with this `debit` to its payer, and is no larger.
pub fn pays_back(payment: &Leg, debit: &Record) -> bool {
    let (Record::Paid(leg) | Record::Sent(leg, _) | Record::Debited(leg, _)) = debit else {
        return false;
    };
    (payment.payer, payment.payee, payment.currency) == (leg.payee, leg.payer, leg.currency)
        && payment.amount <= leg.amount
}

fn encode(content: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(content).expect("writing to memory cannot fail")
}

//! What a request's caller asked for, in the few bytes that its key's row keeps.
//!
//! A digest tells a resend from another call with the same key. The transition function only copies it
//! into the record. A batch is [well formed](KeyedRequest::has_true_digest) only if the digest of each
//! payment and cancellation is true, so the row alone can answer for those. Any other kind is its
//! signer's word, and a reader holds it against the request's steps.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Debug;

use super::key::shortened;
use crate::{
    Account, Amount, Key, KeyedRequest, Level, Nonce, ScopedKey, Step, Steps, Tag, Timestamp,
};

const TAG: Tag = Tag::new("kedge/request-digest");

/// A hash of what a caller asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Digest {
    /// A caller can find two calls with one of these, and it does not say what kind of call it was.
    #[debug("{}", hex::encode(_0))]
    Short([u8; 8]),
    /// The kind of the call, and a hash of all of it. It takes [level 5](crate::Level::VERSIONED).
    #[debug("{_0:?} {}", hex::encode(_1))]
    Full(CallKind, [u8; 16]),
}

/// The call that a request came from. New kinds go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CallKind {
    /// It has one key and at least one step, and each step is a payment from the key's scope.
    Payment,
    /// It has one key and no steps.
    Cancellation,
    /// It pays all that an account has.
    Sweep,
    /// Two payers pay each other's counterparts.
    Exchange,
    /// It pays a leg back.
    Refund,
    /// It sets money aside.
    Hold,
    /// It ends a hold, and pays.
    Capture,
    /// It ends a hold, and pays nobody.
    Release,
    /// It opens or changes an account, or has steps that no other call has.
    Update,
    /// It sets what a hold has, or when it ends.
    Adjustment,
    /// Its caller gave its steps.
    Entry,
}

/// What a call said that its steps do not show. Only a request with a [full](Digest::Full) digest has any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Remarks {
    /// How the call gave its payees, if it gave any by name. No rule reads it.
    pub spelling: Option<Spelling>,
    /// What its signer took for granted.
    pub assumes: Assumption,
}

/// A request whose assumption turns out false is void, so that another attempt can have the same key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Assumption {
    /// It runs whatever it finds.
    #[default]
    Nothing,
    /// The call named no currency, and its payer does not hold [another](crate::Unused::OtherCurrency).
    Currency,
    /// A change of limit repays [no other](crate::Unused::OtherLoan) part of the loan than this.
    Repays(LoanShare),
    /// Its signer has seen that each payee takes its leg, so the legs [bind](KeyedRequest::binds).
    Payees,
    /// Its steps in other buckets are meant, so it [travels](KeyedRequest::travels). So does one that
    /// assumes its payees.
    Travel,
    /// An account that it closes has no overdraft from then on. Below level 6, a closing leaves the limit.
    ClosingEndsCredit,
}

impl Assumption {
    /// The lowest level at which every node can read it, if it can read a full digest.
    pub(crate) fn level(self) -> Level {
        match self {
            Self::Nothing | Self::Currency | Self::Repays(_) => Level::BASE,
            Self::Payees | Self::Travel | Self::ClosingEndsCredit => Level::EXPLICIT,
        }
    }
}

/// The part of a borrower's loan that is owed to one lender. The default is none of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoanShare {
    /// The whole loan, when the lender was chosen.
    pub lent: Amount,
    /// What is left of the loan once that lender is repaid.
    pub rest: Amount,
    /// The nonce and the balance of that lender's till, from before the lender was chosen. Every
    /// repayment passes through the till and changes one of them, so no other has come between.
    pub till: (Nonce, Amount),
}

impl LoanShare {
    /// Whether a repayment that takes the loan from `before` to `after` is within this share.
    pub fn covers(self, before: Amount, after: Amount, till: &Account) -> bool {
        before <= self.lent && after >= self.rest && self.till == (till.nonce, till.balance)
    }
}

/// A hash of the names and numbers by which a call gave its payees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[debug("{}", hex::encode(_0))]
pub struct Spelling(pub [u8; 16]);

impl Default for Digest {
    fn default() -> Self {
        Self::Short([0; 8])
    }
}

impl Digest {
    /// The short digest of some content. It is how the full one's hash begins.
    pub fn of(content: &[u8]) -> Self {
        Self::Short(shortened(TAG, content))
    }

    /// The full digest of a call with this content.
    pub fn of_call(kind: CallKind, content: &[u8]) -> Self {
        Self::Full(kind, shortened(TAG, content))
    }

    /// The kind, if it is a full digest.
    pub fn kind(self) -> Option<CallKind> {
        if let Self::Full(kind, _) = self { Some(kind) } else { None }
    }

    /// Whether it is a full digest. Whatever holds a digest must write that down before it.
    pub fn is_full(self) -> bool {
        self.kind().is_some()
    }

    /// Writes it, without [which variant](Self::is_full) it is.
    #[inline]
    pub fn write_untagged(self, writer: &mut impl Write) -> io::Result<()> {
        match self {
            Self::Short(bytes) => writer.write_all(&bytes),
            Self::Full(kind, hash) => (kind, hash).serialize(writer),
        }
    }

    /// Reads what [`write_untagged`](Self::write_untagged) wrote.
    #[inline]
    pub fn read_untagged(is_full: bool, reader: &mut impl Read) -> io::Result<Self> {
        if !is_full {
            return Ok(Self::Short(BorshDeserialize::deserialize_reader(reader)?));
        }
        let (kind, hash) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::Full(kind, hash))
    }

    /// A resend may reach a teller of another version, so what this covers must never change.
    fn of_payment(steps: &[Step], deadline: Option<Timestamp>, metadata: &[u8]) -> Self {
        let mut content = Vec::with_capacity(64usize.saturating_add(metadata.len()));
        (steps, deadline, metadata).serialize(&mut content).expect("writing to memory cannot fail");
        let kind = if steps.is_empty() { CallKind::Cancellation } else { CallKind::Payment };
        Self::of_call(kind, &content)
    }
}

impl KeyedRequest {
    /// A plain payment with its full digest, or with no `steps` a cancellation.
    pub fn payment(
        id: ScopedKey,
        steps: Steps,
        deadline: Option<Timestamp>,
        metadata: Vec<u8>,
    ) -> Self {
        let digest = Digest::of_payment(&steps, deadline, &metadata);
        Self { deadline, metadata, steps, ..Self::new(id, digest, []) }
    }

    /// Whether each of its steps, if it has any, is a payment from its scope.
    pub fn only_pays_from_scope(&self) -> bool {
        self.steps.iter().all(|step| matches!(step, Step::Pay(it) if it.payer == self.id.scope))
    }

    /// Whether it is the payment or the cancellation that its digest says, if that says either.
    pub fn has_true_digest(&self) -> bool {
        match self.digest.kind() {
            None => self.remarks == Remarks::default(),
            Some(CallKind::Payment | CallKind::Cancellation) => {
                self.second_key.is_none()
                    && self.only_pays_from_scope()
                    && self.digest == Digest::of_payment(&self.steps, self.deadline, &self.metadata)
            }
            Some(_) => true,
        }
    }
}

/// Which of a second key and a full digest follow, in a request and in its record.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Form {
    Short,
    ShortWithSecondKey,
    Full,
    FullWithSecondKey,
}

/// Writes a request's second key and digest.
#[inline(always)]
pub(super) fn write_identity(
    (second_key, digest): (Option<Key>, Digest),
    writer: &mut impl Write,
) -> io::Result<()> {
    let form = match (digest, second_key) {
        (Digest::Short(_), None) => Form::Short,
        (Digest::Short(_), Some(_)) => Form::ShortWithSecondKey,
        (Digest::Full(..), None) => Form::Full,
        (Digest::Full(..), Some(_)) => Form::FullWithSecondKey,
    };
    form.serialize(writer)?;
    second_key.map_or(Ok(()), |key| key.serialize(writer))?;
    digest.write_untagged(writer)
}

/// Reads what [`write_identity`] wrote.
#[inline]
pub(super) fn read_identity(reader: &mut impl Read) -> io::Result<(Option<Key>, Digest)> {
    let form = Form::deserialize_reader(reader)?;
    let has_second_key = matches!(form, Form::ShortWithSecondKey | Form::FullWithSecondKey);
    let second_key = has_second_key.then(|| Key::deserialize_reader(reader)).transpose()?;
    let is_full = matches!(form, Form::Full | Form::FullWithSecondKey);
    Ok((second_key, Digest::read_untagged(is_full, reader)?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Batch, Input, Requests, Seen,
        testing::{Setup, account, key, leg, shard, transfer},
    };

    #[test]
    fn no_signer_can_pass_another_request_off_as_a_payment_or_a_cancellation() {
        let ledger = Setup::new(1, [10; 2]).build();
        let body = |request| {
            let seen = Seen { shard: shard(0), rebuilds: 0, height: Default::default() };
            Requests { lane: transfer(0, 0, 0, 0).id(), seen, requests: vec![request] }
        };
        let is_sound = |request: &KeyedRequest| {
            let signed = ledger.sign(body(request.clone()), &ledger.keys.owner(account(0)));
            ledger.piece([Input::Requests(Batch::from(signed))]).inputs[0].sound().is_ok()
        };
        let of = |steps: &[Step]| KeyedRequest::payment(key(0, "k"), steps.into(), None, vec![]);
        let (payment, cancellation) = (of(&[Step::Pay(leg(0, 1, 5))]), of(&[]));
        assert!(is_sound(&payment) && is_sound(&cancellation));
        assert_eq!(body(payment.clone()).level(), Level::VERSIONED);

        let freeze = Step::Freeze(account(0), true);
        for forged in [
            KeyedRequest { digest: payment.digest, ..of(&[Step::Pay(leg(0, 1, 1))]) },
            KeyedRequest { digest: cancellation.digest, ..of(&[freeze]) },
            KeyedRequest { metadata: vec![1], ..payment.clone() },
            KeyedRequest { deadline: Some(Timestamp(1)), ..payment.clone() },
            KeyedRequest { second_key: Some(Key([1; 16])), ..payment },
            of(&[Step::Pay(leg(4096, 1, 5))]),
            of(&[freeze]),
        ] {
            assert!(!is_sound(&forged), "{forged:?}");
        }
    }
}

//! The second key in which a request with a short digest notes what its steps do not show.
//!
//! | Bytes | Hold |
//! |---|---|
//! | 0 | A tag |
//! | 1 to 15 | Those of the call's [`Spelling`], or zeros |
//! | 8 to 15 | In their place, for a hold, a capture or an exchange: a hash of all its terms |
//!
//! Both hashes cover the first key. So a fingerprint is unused if that is, and is never looked up.
//! A request with a full digest has none, since that covers its terms, and its remarks have its spelling.

use borsh::BorshSerialize;
use kedge_ledger::{Key, KeyedRequest, Spelling};
use kedge_service::FINGERPRINT_TAG;

use crate::{Kind, kind::own_key};

const TERMS_AT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fingerprint([u8; 16]);

impl Fingerprint {
    pub(crate) fn of(request: &KeyedRequest) -> Option<Self> {
        let second_key = request.second_key.filter(|_| !request.digest.is_full())?;
        (second_key.0[0] == FINGERPRINT_TAG).then_some(Self(second_key.0))
    }

    /// A resend may reach a teller of another version, so what each call's `terms` are must never change.
    pub(crate) fn of_terms(key: Key, terms: &impl BorshSerialize) -> Self {
        Self(own_key("terms", &(key, terms)).0)
    }

    /// The second key of a call with this `spelling` and these `terms`, if it has either.
    pub(crate) fn key(spelling: Option<Spelling>, terms: Option<Self>) -> Option<Key> {
        let mut bytes = spelling.map(|it| it.0).or(terms.map(|_| [0; 16]))?;
        bytes[0] = FINGERPRINT_TAG;
        if let Some(Self(terms)) = terms {
            bytes[TERMS_AT..].copy_from_slice(&terms[TERMS_AT..]);
        }
        Some(Key(bytes))
    }

    pub(crate) fn has_terms_of(self, other: Self) -> bool {
        self.0[TERMS_AT..] == other.0[TERMS_AT..]
    }

    /// Whether it notes this spelling, in a request of that `kind`.
    pub(crate) fn has_spelling(self, Spelling(bytes): Spelling, kind: Option<Kind>) -> bool {
        let has_terms = matches!(kind, Some(Kind::Hold | Kind::Capture | Kind::Exchange));
        let end = if has_terms { TERMS_AT } else { bytes.len() };
        self.0[1..end] == bytes[1..end]
    }
}

//! What a call said that its request's steps do not show. It is kept as the request's second key.
//!
//! | Bytes | Hold |
//! |---|---|
//! | 0 | A tag |
//! | 1 to 15 | A hash of the names that the caller gave for accounts, or zeros |
//! | 8 to 15 | In their place, for a hold, a capture or an exchange: a hash of all its terms |
//!
//! Both hashes cover the first key. So a fingerprint is unused if that is, and is never looked up.

use borsh::BorshSerialize;
use kedge_ledger::{Key, KeyedRequest, Level};
use kedge_service::{FINGERPRINT_TAG, Naming};

use crate::{
    Content, Kind, Task, Teller, calls::ItemId, kind::own_key, procedure::Procedure, task::Work,
};

const TERMS_AT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fingerprint([u8; 16]);

impl Fingerprint {
    pub(crate) fn of(request: &KeyedRequest) -> Option<Self> {
        request.second_key.filter(|key| key.0[0] == FINGERPRINT_TAG).map(|key| Self(key.0))
    }

    /// A resend may reach a teller of another version, so what each call's `terms` are must never change.
    pub(crate) fn of_terms(key: Key, terms: &impl BorshSerialize) -> Self {
        let mut this = Self::tagged(own_key("terms", &(key, terms)));
        this.0[1..TERMS_AT].fill(0);
        this
    }

    pub(crate) fn has_terms_of(self, other: Self) -> bool {
        self.0[TERMS_AT..] == other.0[TERMS_AT..]
    }

    fn of_names(key: Key, accounts: &[Naming]) -> Self {
        Self::tagged(own_key("names", &(key, accounts)))
    }

    fn tagged(Key(mut bytes): Key) -> Self {
        bytes[0] = FINGERPRINT_TAG;
        Self(bytes)
    }
}

impl Task {
    /// The same write, whose request notes how its caller spelled these `accounts`.
    #[must_use]
    pub fn spelling(mut self, accounts: &[Naming]) -> Self {
        match &mut self.0 {
            _ if accounts.iter().all(|it| matches!(it, Naming::Number(_))) => {}
            Work::Write(request) => {
                request.second_key = Some(Key(Fingerprint::of_names(request.id.key, accounts).0));
            }
            Work::Run(Procedure { likeness: Some(likeness), .. }) => {
                let Fingerprint(names) = Fingerprint::of_names(likeness.key, accounts);
                if let Some(Fingerprint(bytes)) = &mut likeness.fingerprint {
                    bytes[..TERMS_AT].copy_from_slice(&names[..TERMS_AT]);
                }
            }
            _ => {}
        }
        self
    }
}

impl Content {
    /// Whether the call that used `key` is known to have [spelled](Task::spelling) its `accounts` so.
    pub fn has_spelling(&self, key: Key, accounts: &[Naming]) -> bool {
        let has_terms = matches!(self.kind(), Some(Kind::Hold | Kind::Capture | Kind::Exchange));
        let names = Fingerprint::of_names(key, accounts).0;
        let names = if has_terms { &names[..TERMS_AT] } else { &names[..] };
        self.fingerprint.as_ref().is_some_and(|it| it.0.starts_with(names))
    }
}

impl Teller {
    /// The second key that a write is signed with, if it has none of its own.
    pub(crate) fn fingerprint_for(&mut self, id: ItemId) -> Option<Key> {
        let likeness = self.likeness_for(id);
        let item = self.calls.get(id)?;
        let request = item.work.request()?;
        let of_procedure =
            likeness.filter(|it| it.key == request.id.key).and_then(|it| it.fingerprint);
        let Fingerprint(bytes) = item.fingerprint.or(of_procedure)?;
        // To 249b0461, a request with a second key is no plain transfer, and cannot be refunded.
        (self.level >= Level::STRICT || Kind::of(request).is_some()).then_some(Key(bytes))
    }
}

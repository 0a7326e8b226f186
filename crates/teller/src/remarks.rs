//! What a call said that its steps do not show, and how a request is signed with that.

use kedge_ledger::{Assumption, Key, KeyedRequest, Level, Remarks, Spelling};
use kedge_service::Naming;

use crate::{
    Content, Task, Teller,
    calls::ItemId,
    fingerprint::Fingerprint,
    kind::{own_key, shortened},
    procedure::Procedure,
    task::Work,
};

/// How a request notes the names that its caller gave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NotedNames {
    InRemarks(Spelling),
    InSecondKey(Fingerprint),
}

impl NotedNames {
    pub(crate) fn of(request: &KeyedRequest) -> Option<Self> {
        let in_remarks = request.remarks.spelling.map(Self::InRemarks);
        in_remarks.or_else(|| Fingerprint::of(request).map(Self::InSecondKey))
    }
}

impl Task {
    /// The same write, whose request notes how its caller spelled these `accounts`.
    #[must_use]
    pub fn spelling(mut self, accounts: &[Naming]) -> Self {
        match &mut self.0 {
            _ if accounts.iter().all(|it| matches!(it, Naming::Number(_))) => {}
            Work::Write(request) => {
                request.remarks.spelling = Some(spelling_of(request.id.key, accounts));
            }
            Work::Run(Procedure { likeness: Some(likeness), .. }) => {
                likeness.spelling = Some(spelling_of(likeness.key, accounts));
            }
            _ => {}
        }
        self
    }

    /// The same payment or sweep. If its currency `is_assumed` and is not its payer's, it leaves its key
    /// free, and fails with [`CurrencyNeeded`](crate::Failure::CurrencyNeeded).
    #[must_use]
    pub fn assuming_currency(mut self, is_assumed: bool) -> Self {
        if is_assumed && let Work::Write(request) = &mut self.0 {
            request.remarks.assumes = Assumption::Currency;
        }
        self
    }
}

impl Content {
    /// Whether the call that used `key` is known to have [spelled](Task::spelling) its `accounts` so.
    pub fn has_spelling(&self, key: Key, accounts: &[Naming]) -> bool {
        let spelling = spelling_of(key, accounts);
        self.names.as_deref().is_some_and(|noted| match *noted {
            NotedNames::InRemarks(noted) => noted == spelling,
            NotedNames::InSecondKey(fingerprint) => fingerprint.has_spelling(spelling, self.kind()),
        })
    }
}

impl Teller {
    /// A write's request, in the form that every node of the ledger can read.
    pub(crate) fn request_to_sign(&mut self, id: ItemId) -> Option<KeyedRequest> {
        let likeness = self.likeness_for(id);
        let mut request = self.calls.get(id)?.work.request()?.clone();
        let likeness = likeness.filter(|it| it.key == request.id.key);
        let spelling = request.remarks.spelling.or(likeness.as_ref().and_then(|it| it.spelling));
        if self.level >= Level::VERSIONED && request.digest.is_full() {
            request.remarks.spelling = spelling;
            return Some(request);
        }
        let fingerprint = Fingerprint::key(spelling, likeness.and_then(|it| it.fingerprint));
        Some(KeyedRequest {
            second_key: request.second_key.or(fingerprint),
            digest: kedge_ledger::Digest::Short(shortened(request.digest)),
            remarks: Remarks::default(),
            ..request
        })
    }
}

/// A resend may reach a teller of another version, so this must never change.
fn spelling_of(key: Key, accounts: &[Naming]) -> Spelling {
    Spelling(own_key("names", &(key, accounts)).0)
}

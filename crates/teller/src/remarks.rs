//! What a call said that its steps do not show, and how a request is signed with that.

use kedge_ledger::{Assumption, Key, KeyedRequest, Level, OrderId, Remarks, Spelling};
use kedge_service::{KeySeries, Naming};

use crate::{
    Content, LegId, Task, Teller, TransferId,
    calls::ItemId,
    fingerprint::Fingerprint,
    kind::{own_key, refund_key, shortened},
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

    /// The same refund, whose request notes that its caller named the leg by this `id`, on a ledger at
    /// `level`. Only a transfer's block says which leg has a position, and a resend may not be able to read it.
    #[must_use]
    pub fn naming_leg(mut self, id: LegId, level: Level) -> Self {
        if let (Work::Run(Procedure { likeness: Some(likeness), .. }), None) =
            (&mut self.0, id.own())
        {
            let mut note = [0; 16];
            let (series, ending) = note.split_at_mut(size_of::<KeySeries>());
            series.copy_from_slice(&id.series().0);
            if level >= Level::EXPLICIT {
                ending.copy_from_slice(&KeySeries::SOUGHT);
            }
            likeness.spelling = Some(Spelling(note));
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

impl LegId {
    /// The series by which members find a refund that has named its leg so. It must never change.
    pub fn series(self) -> KeySeries {
        KeySeries::of(match (self.transfer, self.position) {
            (TransferId::Nonce(leg), None) => refund_key(leg, 0),
            (TransferId::Nonce(first), Some(position)) => own_key("leg", &(first, position)),
            (other, position) => own_key("leg of", &(other.to_string(), position)),
        })
    }

    /// The leg, if this is its own id. Otherwise only its transfer's block says which is meant.
    pub fn own(self) -> Option<OrderId> {
        let (TransferId::Nonce(leg), None) = (self.transfer, self.position) else { return None };
        Some(leg)
    }
}

impl Content {
    /// The leg that it claims to refund, if its call is known to have [named](Task::naming_leg) that by `id`.
    pub fn leg_named(&self, id: LegId) -> Option<OrderId> {
        let &NotedNames::InRemarks(Spelling(note)) = self.names.as_deref()? else { return None };
        self.refund_of().filter(|_| KeySeries::of(Key(note)) == id.series())
    }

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

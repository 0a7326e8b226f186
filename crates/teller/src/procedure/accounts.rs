//! Opening accounts by name, and changing them.

use std::io;

use borsh::BorshSerialize;
use kedge_ledger::{
    Account, AccountId, AccountName, Amount, Assumption, Currency, Digest, KeyedRequest, Label,
    Level, LoanShare, PublicKey, Reference, Remarks, ScopedKey, Step, Steps, Till,
    is_spelled_as_a_name,
};
use kedge_service::{Holder, Naming};

use super::{
    Keyed,
    desk::{Desk, Halt},
    tills::Errand,
};
use crate::{
    Answer, Failure, InvalidPayment, Kind, Status, Task, Transfer, kind::own_key,
    likeness::Likeness, task::request,
};

const MAX_NAME_BYTES: usize = 128;
/// How often an opening is tried while another, which then comes to nothing, has its name.
const MAX_OPENINGS: usize = 8;

/// An account to open.
#[derive(Clone, Debug)]
pub struct NewAccount {
    /// The caller's name for it, which also serves as the idempotency key.
    pub name: AccountName,
    /// The only money that it will hold.
    pub currency: Currency,
    /// Whose signature will spend from it, if not the custodian's.
    pub owner: Option<PublicKey>,
    /// Kept with the first opening for good.
    pub metadata: Vec<u8>,
    /// Whether entries from other buckets may debit it.
    pub remote_debits: bool,
}

impl NewAccount {
    /// An account of the custodian's, with nothing else.
    pub fn new(name: AccountName, currency: Currency) -> Self {
        Self { name, currency, owner: None, metadata: Vec::new(), remote_debits: false }
    }
}

/// What to change of an account. All is changed, or nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Change {
    /// Whether it cannot pay.
    pub is_frozen: Option<bool>,
    /// Whether it receives nothing.
    pub is_closed: Option<bool>,
    /// Whose signature spends from it.
    pub owner: Option<PublicKey>,
    /// How far it may overdraw.
    pub limit: Option<CreditLine>,
    /// Whether entries from other buckets may debit it.
    pub remote_debits: Option<bool>,
    /// Its ceiling, or that it has none.
    pub max: Option<Option<Amount>>,
    /// How far it may overdraw on the ledger's own credit. It is no other call than the same `limit`, so a
    /// resend is known whichever way its teller chooses.
    pub debt_limit: Option<Amount>,
    /// Has the ledger take over its funded line: who is repaid, and all that is lent.
    pub conversion: Option<(AccountId, Amount)>,
}

/// A digest covers this, so a change that needs no level 6 keeps the bytes that it always had.
impl BorshSerialize for Change {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { is_frozen, is_closed, owner, limit, remote_debits, max, debt_limit, conversion } =
            *self;
        let as_line = |amount| CreditLine { amount, lender: None, named: None, share: None };
        let limit = limit.or(debt_limit.map(as_line));
        (is_frozen, is_closed, owner, limit).serialize(writer)?;
        let later = (remote_debits, max, conversion);
        if later == Default::default() { Ok(()) } else { (u8::MAX, later).serialize(writer) }
    }
}

/// An overdraft limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CreditLine {
    /// How far the account may overdraw.
    pub amount: Amount,
    /// The account that lends the money or gets it back, if there is one.
    pub lender: Option<AccountId>,
    /// The lender that the caller asked for, if it did.
    pub named: Option<AccountId>,
    /// The part of the loan that the lender may be repaid, or `None` for any.
    pub share: Option<LoanShare>,
}

/// A lender that the teller found is no part of what the caller asked for.
impl BorshSerialize for CreditLine {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.amount.serialize(writer)?;
        self.named.map_or(Ok(()), |it| it.serialize(writer))
    }
}

/// The name for a caller's text. That is ASCII, which has only one spelling, and needs no escape in a path.
pub fn account_name(text: &str) -> Option<AccountName> {
    let is_name = text.len() <= MAX_NAME_BYTES && is_spelled_as_a_name(text);
    is_name.then(|| AccountName::of(text.as_bytes()))
}

/// The account that a caller writes as `17`, `@alice`, `17~promo` or `@alice~promo`.
pub fn naming(text: &str) -> Option<Naming> {
    if let Some((parent, label)) = text.split_once('~') {
        return naming(parent)?.child(label.parse().ok()?);
    }
    match text.strip_prefix('@') {
        Some(name) => account_name(name).map(Naming::Name),
        // A number has one spelling, and Rust's own parser would allow a sign.
        None if text != "0" && text.starts_with(['+', '0']) => None,
        None => text.parse().ok().map(Naming::Number),
    }
}

impl Task {
    /// Opens an account, unless one has its name. It gives [`Answer::Changed`].
    pub fn open(account: NewAccount) -> Result<Self, InvalidPayment> {
        InvalidPayment::check_metadata(&account.metadata)?;
        check_owner(account.owner)?;
        Ok(Self::procedure(account, |desk, account| async move {
            let (holder, replayed) = open(&desk, account).await?;
            Ok(Answer::Changed { holder: Box::new(holder), replayed })
        }))
    }

    /// Opens the sub-account of `parent` that has `label`, unless there is one. It gives [`Answer::Changed`].
    pub fn open_child(
        (parent, label): (AccountId, Label),
        currency: Currency,
        metadata: Vec<u8>,
        remote_debits: bool,
    ) -> Result<Self, InvalidPayment> {
        InvalidPayment::check_metadata(&metadata)?;
        let keyed = Keyed { metadata, ..own_key("open child", &label).into() };
        let step = Step::OpenChild { parent, label, currency };
        let opening = opening(parent, step, remote_debits, keyed);
        Ok(Self::procedure(opening, move |desk, opening| async move {
            let is_same = |it: &Account| it.terms.currency == currency;
            let (holder, replayed) =
                open_once(&desk, opening, Naming::ChildOfNumber(parent, label), is_same).await?;
            Ok(Answer::Changed { holder: Box::new(holder), replayed })
        }))
    }

    /// Changes an account, which is also the scope of the key. It gives [`Answer::Changed`], or the
    /// transfer if that is declined or cancelled.
    pub fn update(id: AccountId, change: Change, keyed: Keyed) -> Result<Self, InvalidPayment> {
        keyed.check()?;
        check_owner(change.owner)?;
        if change == Change::default() {
            return Err(InvalidPayment::NoChange);
        }
        let likeness = Likeness::of_change(id, change, &keyed);
        Ok(Self::procedure((id, change, keyed), update).with_likeness(likeness))
    }
}

/// A weak key would have the whole batch refused, and an invalid one may be a secret.
fn check_owner(owner: Option<PublicKey>) -> Result<(), InvalidPayment> {
    if owner.is_none_or(|it| it.is_valid()) { Ok(()) } else { Err(InvalidPayment::Owner) }
}

/// Gives the account, and whether it was open already. Members keep a name unique for good. The key
/// only lets a retry wait for the first opening to be final.
pub(super) async fn open(desk: &Desk, account: NewAccount) -> Result<(Holder, bool), Halt> {
    let NewAccount { name, currency, owner, metadata, remote_debits } = account;
    let owner = owner.map_or_else(|| desk.custodian(), Ok)?;
    let step = Step::Open { owner, currency, name: Some(name) };
    let keyed = Keyed { metadata, ..own_key("open", &name).into() };
    let opening = opening(desk.lane_in(name.bucket())?, step, remote_debits, keyed);
    let is_same = |it: &Account| (it.terms.currency, it.owner) == (currency, owner);
    match open_once(desk, opening, name.into(), is_same).await {
        Err(Halt::Failed(Failure::NotAllowed(_))) => Err(Failure::NoOfficer.into()),
        opened => opened,
    }
}

fn opening(scope: AccountId, step: Step, remote_debits: bool, keyed: Keyed) -> KeyedRequest {
    let opt_in = remote_debits.then_some(Step::RemoteDebits(None, true));
    let digest = opt_in.map_or(Kind::Update.digest(&step), |it| Kind::Update.digest(&(step, it)));
    request(scope, digest, [step].into_iter().chain(opt_in), keyed)
}

/// An account that has the `name` already will do, if it `is_same` as the one that was asked for.
async fn open_once(
    desk: &Desk,
    opening: KeyedRequest,
    name: Naming,
    is_same: impl Fn(&Account) -> bool,
) -> Result<(Holder, bool), Halt> {
    let open_already = |found: Holder| {
        if is_same(&found.account) { Ok((found, true)) } else { Err(Failure::NameTaken.into()) }
    };
    for _ in 0..MAX_OPENINGS {
        match desk.write(opening.clone()).await {
            Ok(Transfer { content, replayed, .. }) => {
                content.and_then(|it| it.made()).ok_or(Failure::NameTaken)?;
                // The number chooses who is paid, so it is not taken from one member's answer.
                let [made] = desk.accounts([name]).await?;
                let made = made.ok_or(Failure::Unavailable(None))?;
                return if replayed { open_already(made) } else { Ok((made, false)) };
            }
            Err(Halt::Failed(Failure::NameTaken | Failure::KeyReused | Failure::Forgotten(_))) => {}
            Err(halt) => return Err(halt),
        }
        if let [Some(found)] = desk.accounts([name]).await? {
            return open_already(found);
        }
    }
    Err(Failure::Unavailable(None).into())
}

async fn update(
    desk: Desk,
    (account, change, keyed): (AccountId, Change, Keyed),
) -> Result<Answer, Halt> {
    let id = ScopedKey { scope: account, key: keyed.key };
    let digest = Kind::Update.digest(&(change, keyed.deadline, &keyed.metadata));
    let twin = desk.twin_of(id);
    let assumes = change.limit.and_then(|it| it.share).map(Assumption::Repays).unwrap_or_default();
    let with_till = |till| KeyedRequest {
        remarks: Remarks { assumes, spelling: None },
        second_key: twin.map(|twin| twin.key),
        ..request(account, digest, change.steps(account, till), keyed.clone())
    };
    let outcome = match change.limit {
        _ if desk.has(Level::EXPLICIT) && lends_while_closed(&desk, account, change).await? => {
            desk.write_or_replay((id, digest), Err(Failure::NoSuchPayee(account).into())).await
        }
        _ if desk.is_lane(account) => {
            desk.write_or_replay((id, digest), Err(Failure::NotAllowed(account).into())).await
        }
        Some(limit) => {
            let reopens = change.is_closed == Some(false);
            set_limit(&desk, (id, digest), limit, (reopens, &keyed.metadata), with_till).await
        }
        None if let Some((lender, _)) = change.conversion => {
            let made = secure_lender(&desk, account, lender).await.map(|()| with_till(None));
            desk.write_or_replay((id, digest), made.map_err(Into::into)).await
        }
        None => desk.write(with_till(None)).await,
    };
    let outcome = match (outcome, twin) {
        // The twin is used: it was cancelled, or another attempt has just used both keys.
        (Err(Halt::Failed(Failure::Overtaken)), Some(twin)) => {
            let found = desk.replay(twin, digest).await.transpose();
            super::cancelling::outcome_by_twin(id, found.ok_or(Failure::Unavailable(None))?)?
        }
        (outcome, _) => outcome?,
    };
    // A conversion has a leg, which repays its lender.
    if !matches!(outcome.status, Status::Done | Status::Credited | Status::InFlight) {
        return Ok(Answer::Transfer(outcome));
    }
    let holder = Box::new(desk.account(account).await?);
    Ok(Answer::Changed { holder, replayed: outcome.replayed })
}

/// Whether `change` gives a limit to an account that it closes, or a higher one to one that stays closed.
async fn lends_while_closed(desk: &Desk, id: AccountId, change: Change) -> Result<bool, Failure> {
    let limit = change.limit.map(|it| it.amount).or(change.debt_limit).unwrap_or_default();
    match change.is_closed {
        _ if limit == Amount::ZERO => Ok(false),
        Some(is_closed) => Ok(is_closed),
        None => {
            let terms = desk.account(id).await?.account.terms;
            Ok(terms.is_closed && limit > terms.role.limit())
        }
    }
}

/// Waits until `lender` is sure to take a repayment. One that came back would be the borrower's own money.
async fn secure_lender(desk: &Desk, borrower: AccountId, lender: AccountId) -> Result<(), Failure> {
    let [account, found] = desk.accounts([borrower.into(), lender.into()]).await?;
    let currency = account.ok_or(Failure::NoSuchAccount(borrower))?.account.terms.currency;
    found.filter(|it| it.account.could_take(currency)).ok_or(Failure::NoSuchPayee(lender))?;
    desk.await_final_openings([lender]).await
}

async fn set_limit(
    desk: &Desk,
    (id, digest): (ScopedKey, Digest),
    CreditLine { amount, lender, .. }: CreditLine,
    (reopens, metadata): (bool, &[u8]),
    with_till: impl Fn(Option<AccountId>) -> KeyedRequest,
) -> Result<Transfer, Halt> {
    let Some(source) = lender.filter(|&lender| lender != id.scope) else {
        return desk.write_or_replay((id, digest), Err(Failure::NoLender.into())).await;
    };
    let currency = desk.account(id.scope).await?.account.terms.currency;
    let till = Till { source, is_for_credit: true };
    let errand = Errand { id, digest, till, currency, reference: Reference::default(), metadata };
    let need = || async {
        let borrower = desk.account(id.scope).await?.account;
        if !desk.custodian().is_ok_and(|custodian| borrower.obeys(custodian)) {
            return Err(Failure::NotAllowed(id.scope));
        }
        let need = amount.saturating_sub(borrower.terms.role.lent());
        if need != Amount::ZERO && borrower.terms.is_closed && !reopens {
            return Err(Failure::NoSuchPayee(id.scope));
        }
        Ok(need)
    };
    errand.run(desk, need, |till| with_till(Some(till))).await
}

impl Change {
    /// An owner cannot rekey a frozen account, or set the limit of one that it has given away. A
    /// closed account is lent nothing.
    pub(crate) fn steps(self, account: AccountId, till: Option<AccountId>) -> Steps {
        let freeze = |to| (self.is_frozen == Some(to)).then_some(Step::Freeze(account, to));
        let close = |to| (self.is_closed == Some(to)).then_some(Step::Close(account, to));
        let limit = self.limit.zip(till);
        let steps = [
            freeze(false),
            close(false),
            limit.map(|(limit, till)| Step::Limit { account, till, limit: limit.amount }),
            self.conversion.map(|(lender, lent)| Step::Convert { account, lender, lent }),
            self.debt_limit.map(|limit| Step::Min(account, limit)),
            self.max.map(|max| Step::Max(account, max)),
            self.remote_debits.map(|is_on| Step::RemoteDebits(Some(account), is_on)),
            self.owner.map(|owner| Step::Rekey(account, owner)),
            close(true),
            freeze(true),
        ];
        steps.into_iter().flatten().collect()
    }
}

//! Lies about every field of every step, of appointments, of a currency and of an account's terms.
//!
//! The forger runs one input by the rules, and shows the verifier another that differs in one field.

use std::sync::Arc;

use kedge_ledger::{
    Account, AccountId, AccountName, Amount, Appointment, Appointments, Batch, Clause, Currency,
    Digest, Input, Issue, Key, KeyedRequest, Leg, Name, Nonce, Opening, OrderId, Outcome,
    PublicKey, Record, Requests, Rights, Role, ScopedKey, SecretKey, Seen, Signed, Step, Terms,
    Timestamp,
};
use rand::{RngExt, seq::IteratorRandom};

use super::{Forger, Forgery, Kind, kind::rejected};

/// One kind for each field of a step: its name, the step, and the change that the signed one has.
macro_rules! field {
    ($name:literal, $draw:ident, $step:pat => $change:expr) => {
        Kind::crooked(concat!("steps/", $name), |forger| {
            forger.misstep(Stage::$draw, |step| {
                let $step = step else { unreachable!("it was drawn so") };
                $change;
            })
        })
    };
}

pub(super) mod debts;
pub(super) mod departures;
pub(super) mod entries;
pub(super) mod travel;

pub(super) const KINDS: &[Kind] = &[
    field!("sweep's payer", sweep, Step::Sweep { payer, payee, .. } => *payer = *payee),
    field!("sweep's payee", sweep, Step::Sweep { payer, payee, .. } => *payee = *payer),
    field!("sweep's currency", sweep, Step::Sweep { currency, .. } => currency.0 += 1),
    field!("sweep's reference", sweep, Step::Sweep { reference, .. } => reference.0[0] ^= 1),
    field!("hold's payer", hold, Step::Hold { leg, .. } => leg.payer = leg.payee),
    field!("hold's payee", hold, Step::Hold { leg, .. } => leg.payee = leg.payer),
    field!("hold's currency", hold, Step::Hold { leg, .. } => leg.currency.0 += 1),
    field!("hold's amount", hold, Step::Hold { leg, .. } => leg.amount.0 += 1),
    field!("hold's reference", hold, Step::Hold { leg, .. } => leg.reference.0[0] ^= 1),
    field!("hold's expiry", hold, Step::Hold { expires, .. } => expires.0 -= 1),
    field!("release's hold", release, Step::Release(it) => it.payer = beside(it.payer, OFFICER)),
    field!("release's nonce", release, Step::Release(it) => it.nonce.0 += 1),
    field!("limit's account", limit, Step::Limit { account, till, .. } => *account = *till),
    field!("limit's till", limit, Step::Limit { till, .. } => *till = beside(*till, OFFICER)),
    field!("limit's amount", limit, Step::Limit { limit, .. } => limit.0 += 1),
    field!("rekey's account", rekey, Step::Rekey(it, _) => *it = beside(*it, OFFICER)),
    field!("rekey's owner", rekey, Step::Rekey(_, owner) => *owner = stranger(2)),
    field!("opening's owner", open, Step::Open { owner, .. } => *owner = stranger(2)),
    field!("opening's currency", open, Step::Open { currency, .. } => currency.0 += 1),
    field!("opening's name", open, Step::Open { name, .. } => *name = None),
    field!("freeze's account", freeze, Step::Freeze(it, _) => *it = beside(*it, OFFICER)),
    field!("freeze's flag", freeze, Step::Freeze(_, flag) => *flag = false),
    field!("closure's account", close, Step::Close(it, _) => *it = beside(*it, OFFICER)),
    field!("closure's flag", close, Step::Close(_, flag) => *flag = false),
    Kind::crooked("steps/in another slot", take_other_slot),
    Kind::crooked("steps/opened without the right", |it| {
        it.overstep(Stage::open, |it| &mut it.open)
    }),
    Kind::crooked("steps/frozen without the right", |it| {
        it.overstep(Stage::freeze, |it| &mut it.freeze)
    }),
    Kind::crooked("steps/closed without the right", |it| {
        it.overstep(Stage::close, |it| &mut it.freeze)
    }),
    Kind::crooked("steps/recovered without the right", |it| {
        it.overstep(Stage::recover, |it| &mut it.recover)
    }),
    Kind::crooked("appointments/changed", misappoint),
    Kind::crooked("appointments/signed by a stranger", appoint_as_stranger),
    Kind::crooked("appointments/dismissal ignored", ignore_dismissal),
    Kind::crooked("currencies/issued to another", issue_to_another),
    Kind::crooked("currencies/issued twice", issue_twice),
    Kind::crooked("currencies/minted", mint),
    Kind::crooked("terms/changed by nobody", change_terms),
    Kind::invalid("terms/falsely witnessed", witness_terms, rejected!(PriorRoot | ImpossibleState)),
];

/// Slots that no history uses.
const OFFICER: u32 = 600;
const CUSTOMER: u32 = 601;
const DEALT: u32 = 602;
const ALL_RIGHTS: Rights = Rights { open: true, freeze: true, recover: true, credit: true };

/// An account with money, whose owner is about to get an officer and a customer beside it.
struct Stage {
    leg: Leg,
    key: SecretKey,
}

impl Stage {
    fn at(&self, slot: u32) -> AccountId {
        beside(self.leg.payer, slot)
    }

    fn sweep(&self) -> Vec<Step> {
        let Leg { payer, payee, currency, reference, .. } = self.leg;
        vec![Step::Sweep { payer, payee, currency, reference }]
    }

    fn hold(&self) -> Vec<Step> {
        vec![Step::Hold { leg: self.leg, expires: Timestamp(u64::MAX) }]
    }

    fn release(&self) -> Vec<Step> {
        vec![self.hold()[0], Step::Release(OrderId { payer: self.at(DEALT), nonce: Nonce(0) })]
    }

    fn limit(&self) -> Vec<Step> {
        vec![Step::Limit { account: self.leg.payee, till: self.leg.payer, limit: self.leg.amount }]
    }

    fn rekey(&self) -> Vec<Step> {
        vec![Step::Rekey(self.leg.payee, stranger(1))]
    }

    /// Only an officer can take the account back from its new owner.
    fn recover(&self) -> Vec<Step> {
        vec![self.rekey()[0], Step::Rekey(self.leg.payee, stranger(2))]
    }

    fn open(&self) -> Vec<Step> {
        let name = Some(AccountName(self.leg.reference.0));
        vec![Step::Open { owner: stranger(1), currency: Currency::FIRST, name }]
    }

    fn freeze(&self) -> Vec<Step> {
        vec![Step::Freeze(self.leg.payee, true)]
    }

    fn close(&self) -> Vec<Step> {
        vec![Step::Close(self.leg.payee, true)]
    }

    fn appointments(&self, rights: Rights) -> Appointments {
        let open = |(slot, rights)| {
            let opening = Opening { account: self.at(slot), owner: self.key.public() };
            Appointment::Open { opening, currency: Currency::FIRST, name: None, rights }
        };
        Appointments([(OFFICER, rights), (CUSTOMER, Rights::default())].map(open).into())
    }
}

impl Forger<'_> {
    fn stage(&mut self) -> Option<Stage> {
        let it = self.payment()?;
        let (payer, payee) = (it.payer, beside(it.payer, CUSTOMER));
        let leg =
            Leg { payer, payee, currency: it.currency, amount: it.amount, reference: it.reference };
        Some(Stage { leg, key: self.ledger.keys.owner(payer) })
    }

    fn by_operator(&self, appointments: Appointments) -> Input {
        Input::Appointments(self.ledger.sign(appointments, &self.ledger.keys.operator()))
    }

    /// A stage whose officer has every right.
    fn set_stage(&mut self) -> Option<Stage> {
        let stage = self.stage()?;
        self.force(self.by_operator(stage.appointments(ALL_RIGHTS)))?;
        Some(stage)
    }

    fn batch(&self, stage: &Stage, steps: Vec<Step>) -> Batch {
        self.batch_with(stage, steps, Digest::default())
    }

    fn batch_with(&self, stage: &Stage, steps: Vec<Step>, digest: Digest) -> Batch {
        let (books, scope) = (&self.vault.books, stage.leg.payer);
        let id = ScopedKey { scope, key: Key(stage.leg.reference.0) };
        let epoch = books.map.home(scope.bucket()).epoch;
        let body = Requests {
            lane: OrderId { payer: stage.at(OFFICER), nonce: Nonce(0) },
            seen: Seen { shard: books.shard, rebuilds: 0, height: books.height },
            requests: vec![
                KeyedRequest { epoch, ..KeyedRequest::new(id, digest, steps) }.travelling(),
            ],
        };
        Batch { slots: vec![(0, DEALT)], ..self.ledger.sign(body, &stage.key).into() }
    }

    /// The records and the state are those of `done`, and the block holds `shown`.
    fn pretend(&mut self, done: Input, shown: Input) {
        self.execute(self.ledger.piece([done]));
        self.pieces.pop();
        self.show(shown);
    }

    /// Does the steps, where the owner signed for a last one that differs. The block holds either what
    /// was signed, or what was done under that signature.
    fn misstep(mut self, draw: fn(&Stage) -> Vec<Step>, change: fn(&mut Step)) -> Option<Forgery> {
        let stage = self.set_stage()?;
        let mut steps = draw(&stage);
        let done = self.batch(&stage, steps.clone());
        change(steps.last_mut()?);
        let mut shown = self.batch(&stage, steps);
        if self.random.random() {
            shown.signed =
                Arc::new(Signed { body: done.signed.body.clone(), ..**shown.signed }.into());
        }
        self.pretend(Input::Requests(done), Input::Requests(shown));
        // Two requests that the payer's funds decline alike are no lie.
        matches!(self.records.last()?.requested()?.outcome, Outcome::Done { .. }).then_some(())?;
        self.seal()
    }

    /// Does the steps for an officer that was appointed without the one right that they need.
    fn overstep(
        mut self,
        draw: fn(&Stage) -> Vec<Step>,
        right: fn(&mut Rights) -> &mut bool,
    ) -> Option<Forgery> {
        let (stage, mut rights) = (self.set_stage()?, ALL_RIGHTS);
        *right(&mut rights) = false;
        self.pieces.pop();
        self.show(self.by_operator(stage.appointments(rights)));
        self.execute(self.ledger.piece([Input::Requests(self.batch(&stage, draw(&stage)))]));
        self.vault.accounts.get_mut(&stage.at(OFFICER))?.terms.role = Role::Officer(rights);
        self.seal()
    }

    /// Genuine evidence of a second currency, whose issuer is `issuer`.
    fn issue(&self, issuer: Opening) -> Option<Input> {
        let (mut ledger, code) = (self.ledger.clone(), *b"EUR\0\0\0\0\0");
        ledger.amend(Clause::Currency(Issue { currency: Currency(1), code, decimals: 2, issuer }));
        Some(Input::Amended(ledger.roster().of_edition()?.into()))
    }

    fn issuer(&mut self) -> Option<Opening> {
        Some(Opening { account: self.stage()?.at(CUSTOMER), owner: stranger(1) })
    }
}

fn beside(account: AccountId, slot: u32) -> AccountId {
    account.bucket().account(slot).expect("a bucket has that slot")
}

fn stranger(number: u8) -> PublicKey {
    SecretKey::from_seed([number; 32]).public()
}

/// The slot that the block names is another free one, or one that is taken.
fn take_other_slot(mut forger: Forger) -> Option<Forgery> {
    let stage = forger.set_stage()?;
    let steps = if forger.random.random() { stage.open() } else { stage.hold() };
    let (done, slot) =
        (forger.batch(&stage, steps), [DEALT + 1, CUSTOMER].into_iter().choose(forger.random)?);
    let shown = Batch { slots: vec![(0, slot)], ..done.clone() };
    forger.pretend(Input::Requests(done), Input::Requests(shown));
    forger.seal()
}

fn misappoint(mut forger: Forger) -> Option<Forgery> {
    let done = forger.stage()?.appointments(ALL_RIGHTS);
    let mut signed = done.clone();
    let Appointment::Open { opening, currency, name, rights } = &mut signed.0[0] else {
        return None;
    };
    match forger.random.random_range(0..7) {
        0 => opening.account = beside(opening.account, DEALT),
        1 => opening.owner = stranger(1),
        2 => currency.0 += 1,
        3 => *name = Some(AccountName(forger.random.random())),
        4 => rights.open = false,
        5 => rights.freeze = false,
        _ => rights.recover = false,
    }
    let mut shown = forger.ledger.sign(signed, &forger.ledger.keys.operator());
    if forger.random.random() {
        shown.body = done.clone();
    }
    forger.pretend(forger.by_operator(done), Input::Appointments(shown));
    forger.seal()
}

fn appoint_as_stranger(mut forger: Forger) -> Option<Forgery> {
    let done = forger.stage()?.appointments(ALL_RIGHTS);
    let shown = Input::Appointments(forger.ledger.sign(done.clone(), &forger.history.rogue));
    forger.pretend(forger.by_operator(done), shown);
    forger.seal()
}

fn ignore_dismissal(mut forger: Forger) -> Option<Forgery> {
    let officer = forger.set_stage()?.at(OFFICER);
    forger.show(forger.by_operator(Appointments(vec![Appointment::Dismiss(officer)])));
    forger.records.push(Record::Changed(officer));
    forger.seal()
}

fn issue_to_another(mut forger: Forger) -> Option<Forgery> {
    let issuer = forger.issuer()?;
    let thief = Opening { owner: stranger(2), ..issuer };
    forger.pretend(forger.issue(thief)?, forger.issue(issuer)?);
    forger.seal()
}

fn issue_twice(mut forger: Forger) -> Option<Forgery> {
    let issuer = forger.issuer()?;
    forger.force(forger.issue(issuer)?)?;
    forger.show(forger.issue(issuer)?);
    forger.records.push(Record::Issued(issuer.account, Currency(1)));
    forger.vault.accounts.get_mut(&issuer.account)?.balance.0 += Currency::SUPPLY.0;
    forger.seal()
}

/// No total counts this currency, so the books still add up.
fn mint(mut forger: Forger) -> Option<Forgery> {
    let issuer = forger.issuer()?;
    forger.force(forger.issue(issuer)?)?;
    forger.vault.accounts.get_mut(&issuer.account)?.balance.0 += 1;
    forger.seal()
}

fn change_terms(mut forger: Forger) -> Option<Forgery> {
    let customer = forger.set_stage()?.at(CUSTOMER);
    forger.vault.accounts.get_mut(&customer)?.terms = other_terms(&mut forger);
    forger.seal()
}

fn witness_terms(mut forger: Forger) -> Option<Forgery> {
    let (mut forgery, terms) = (forger.scene.honest(), other_terms(&mut forger));
    let accounts = forgery.proof.segments[0].witness.accounts.iter_mut();
    let account: &mut Account = accounts.filter_map(|it| it.1.as_mut()).choose(forger.random)?;
    account.terms = terms;
    Some(forgery)
}

/// Terms that differ from plain ones in one field.
fn other_terms(forger: &mut Forger) -> Terms {
    let (mut terms, random) = (Terms::default(), &mut *forger.random);
    let (payee, expires) = (AccountId::TREASURY, Timestamp(random.random()));
    match random.random_range(0..8) {
        0 => terms.currency.0 += 1,
        1 => terms.is_frozen = true,
        2 => terms.is_closed = true,
        3 => terms.name = Name::Hashed(AccountName(random.random())),
        7 => terms.name = Name::child(payee, "a".parse().expect("it is a label")),
        4 => terms.role = Role::Officer(ALL_RIGHTS),
        5 => {
            terms.role =
                Role::Hold { payer_slot: 0, payee, expires, changes: random.random_range(0..2) }
        }
        _ => terms.role = Role::Borrower { lent: Amount(1), limit: Amount(random.random()) },
    }
    terms
}

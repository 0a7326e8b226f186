//! `POST /v1/entries`: several steps, of which all happen or none.

use std::collections::BTreeSet;

use axum::response::Response;
use futures_util::future::Either;
use kedge_ledger::{
    AccountId, Amount, Leg, Level, MAX_STEPS, Measure, PublicKey, Reference, ScopedKey, Timestamp,
};
use kedge_service::Naming;
use kedge_teller::{
    Adjustment, Answer, BadEntry, Change, Failure, HoldId, Instruction, Marked, Status, Task,
    WaitFor,
};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::value::RawValue;

use super::{
    Caller, Problem,
    bounded::Head,
    fields::{Code, Field, Text, not_null},
    holds::{DEFAULT_LIFETIME_S, key_for, lifetime_s},
    limits::Floor,
    parse,
    writes::{Names, currency_in, write_request},
};
use crate::{Action, directory::Currencies};

/// A token with none of these can make no entry. Each step asks for its own.
pub(super) const ACTIONS: [Action; 5] =
    [Action::Pay, Action::Hold, Action::Freeze, Action::Rekey, Action::Lend];

write_request! {
    struct EntryRequest {
        steps: Head<Box<RawValue>, MAX_STEPS>,
    }
}

/// Declares the kinds of step, each of which is known by its first field. A null is never taken for a
/// field that is left out, since that often means "all".
macro_rules! steps {
    ($($kind:ident { $first:ident: $first_type:ty $(, $field:ident: $type:ty)*; $($optional:ident: $inner:ty),* })*) => {
        $(
            #[derive(Deserialize)]
            #[serde(deny_unknown_fields)]
            struct $kind {
                $first: Text<$first_type>,
                $($field: Text<$type>,)*
                $(#[serde(default, deserialize_with = "not_null")] $optional: Option<$inner>,)*
            }
        )*

        enum StepRequest {
            $($kind($kind),)*
        }

        impl StepRequest {
            fn read(text: &RawValue) -> Result<Self, Problem> {
                #[derive(Deserialize)]
                struct Firsts {
                    $($first: Option<IgnoredAny>,)*
                }
                let bytes = text.get().as_bytes();
                if bytes.starts_with(b"{") {
                    let firsts: Firsts = parse(bytes)?;
                    $(if firsts.$first.is_some() {
                        return parse(bytes).map(Self::$kind);
                    })*
                }
                Err(Problem::malformed(
                    "a step is an object with `from`, `check`, `hold`, `capture`, `adjust` or `update`",
                ))
            }
        }
    };
}

steps! {
    Pay {
        from: Naming, to: Naming;
        amount: Text<Amount>, up_to: Text<Ceiling>, less: Head<u8, MAX_STEPS>,
        currency: Text<Code>, reference: Text<Reference>, force: bool
    }
    Check { check: Naming; at_least: Text<Bound>, at_most: Text<Bound> }
    Hold {
        hold: Naming, to: Naming, amount: Amount;
        currency: Text<Code>, reference: Text<Reference>, expires_in_s: u64
    }
    Capture {
        capture: Marked<HoldId>;
        amount: Text<Amount>, to: Text<Naming>, keep: bool, reference: Text<Reference>,
        by: Text<Naming>
    }
    Adjust { adjust: Marked<HoldId>; amount: Text<Amount>, expires_in_s: u64, by: Text<Naming> }
    Update { update: Naming; frozen: bool, closed: bool, owner: Text<PublicKey>,
        remote_debits: bool, min: Text<Floor>, max: Option<Text<Amount>> }
}

/// The most that a step pays, or `None` for all.
#[derive(Clone, Copy)]
struct Ceiling(Option<Amount>);

impl Field for Ceiling {
    const EXPECTED: &str = "a whole number of minor units as a string, such as \"250\", or \"all\"";

    fn parse(text: &str) -> Option<Self> {
        if text == "all" { Some(Self(None)) } else { Amount::parse(text).map(Some).map(Self) }
    }
}

/// A bound on a balance, which is below zero in an overdraft.
#[derive(Clone, Copy)]
struct Bound(i64);

impl Field for Bound {
    const EXPECTED: &str =
        "a whole number of minor units as a string, such as \"250\" or \"-250\", of up to 63 bits";

    fn parse(text: &str) -> Option<Self> {
        text.parse().ok().filter(|_| text.len() <= 20 && !text.starts_with('+')).map(Self)
    }
}

pub(super) async fn create(mut caller: Caller) -> Result<Response, Problem> {
    let (EntryRequest { steps: Head { items, count }, .. }, keyed) =
        EntryRequest::read(&mut caller).await?;
    if !(1..=MAX_STEPS).contains(&count) {
        return Err(Problem::malformed(format!(
            "an entry has 1 to {MAX_STEPS} steps, and this has {count}"
        )));
    }
    let steps = each(&items, |text| StepRequest::read(text))?;
    each(&steps, |step| step.actions().try_for_each(|action| caller.may(action)))?;
    caller.ensure_level_for("an entry").await?;

    let known = caller
        .currencies_with(Vec::from_iter(steps.iter().map(StepRequest::currency)).into_iter())
        .await?;
    let payees = Vec::from_iter(steps.iter().filter_map(StepRequest::payee));
    let accounts = steps.iter().map(StepRequest::asker).chain(payees.iter().copied()).collect();
    let names = caller.names_with_parents(accounts, steps.len()).await;
    let askers = each(&steps, |step| names.subject(&caller, step.asker()))?;
    if let Some(what) = of_level_6(&steps, &askers) {
        caller.ensure_level(Level::EXPLICIT, what).await?;
    }
    let id = match steps[0].hold() {
        Some((hold, by)) => key_for((hold, by.map(|_| askers[0])), keyed.key),
        None => ScopedKey { scope: askers[0], key: keyed.key },
    };
    for (hold, _) in steps.iter().filter_map(StepRequest::hold) {
        caller.ensure_shown(hold.payer).await?;
    }
    let now = match steps.iter().any(StepRequest::sets_a_time) {
        true => caller.in_time(caller.app.client.time()).await?,
        false => Timestamp::default(),
    };

    let make = |names: &Names| {
        let given = each(&steps, |step| step.instruction(&caller, names, &known))?;
        Task::entry(given, now, keyed.clone()).map_err(|BadEntry { step, why }| {
            step.into_iter().fold(Problem::malformed(why), |it, step| it.in_step(step.into()))
        })
    };
    let mut answer = caller.write_to(id, (&names, &payees), make).await;
    let by_payee =
        |(step, &by): (&StepRequest, _)| step.hold().and_then(|it| it.1.and(Some((it.0, by))));
    let holds = Vec::from_iter(steps.iter().zip(&askers).filter_map(by_payee));
    if caller.has_ended_for_payees(&answer, holds).await? {
        let make = |names: &Names| make(names).map(Task::by_proven_payee);
        answer = Box::pin(caller.write_to(id, (&names, &payees), make)).await;
    }
    let answer =
        answer.map_err(|problem| match step_behind(&problem, &steps, (&names, &askers)) {
            Some(position) => problem.in_step(position),
            None => problem,
        })?;

    let is_done = matches!(&answer, Answer::Transfer(it) if !matches!(it.status, Status::Declined { .. } | Status::Cancelled));
    if is_done && matches!(caller.wait_for, WaitFor::Final | WaitFor::Settled) {
        for (step, &account) in steps.iter().zip(&askers) {
            if let StepRequest::Update(Update { closed: Some(true), .. }) = step {
                Box::pin(caller.await_closing(account)).await?;
            }
        }
    }
    caller.show_outcome(answer).await
}

/// What the entry asks for that a ledger of level 5 lacks.
fn of_level_6(steps: &[StepRequest], askers: &[AccountId]) -> Option<&'static str> {
    let own = steps.iter().find_map(|step| match step {
        StepRequest::Pay(Pay { force: Some(true), .. }) => Some("`force`"),
        StepRequest::Update(Update { min: Some(_), .. }) => Some("`min`"),
        StepRequest::Update(Update { max: Some(_), .. }) => Some("`max`"),
        StepRequest::Update(Update { remote_debits: Some(_), .. }) => Some("`remote_debits`"),
        _ => None,
    });
    let travels = steps.iter().all(|it| matches!(it, StepRequest::Pay(_) | StepRequest::Check(_)))
        && askers.iter().any(|it| it.bucket() != askers[0].bucket());
    own.or(travels.then_some("an entry across buckets"))
}

/// Has a problem with any of `steps` name that step.
fn each<S, T>(steps: &[S], make: impl Fn(&S) -> Result<T, Problem>) -> Result<Vec<T>, Problem> {
    steps.iter().enumerate().map(|(at, step)| make(step).map_err(|it| it.in_step(at))).collect()
}

/// The step that has what the teller or the ledger found fault with, unless several may be at fault.
fn step_behind(
    problem: &Problem,
    steps: &[StepRequest],
    (names, askers): (&Names, &[AccountId]),
) -> Option<usize> {
    match problem.culprit()? {
        Either::Left(payee) => {
            let is_it =
                |it: Naming| it == payee || names.number(it).is_ok_and(|it| payee == it.into());
            steps.iter().position(|step| step.payee().is_some_and(is_it))
        }
        Either::Right(Failure::Hold(step, _)) => Some(step.into()),
        Either::Right(Failure::NotAllowed(id)) if updates(steps, askers, id).next().is_some() => {
            // Its owner has been checked. So one of its updates is at fault, or a step after its new owner.
            let rekeys =
                |&at: &usize| matches!(&steps[at], StepRequest::Update(it) if it.owner.is_some());
            let given_away = updates(steps, askers, id).find(rekeys).unwrap_or(usize::MAX);
            let later = (0..steps.len())
                .filter(|&at| at > given_away && steps[at].subject(askers[at]) == id);
            let suspects = BTreeSet::from_iter(updates(steps, askers, id).chain(later));
            suspects.first().copied().filter(|_| suspects.len() == 1)
        }
        Either::Right(
            Failure::NoSuchAccount(id) | Failure::NotOwner(id) | Failure::NotAllowed(id),
        ) => steps.iter().zip(askers).position(|(step, &asker)| step.subject(asker) == id),
        Either::Right(Failure::NoCredit(id) | Failure::FundedLine(id)) => {
            let borrows = |step: &StepRequest| {
                matches!(
                    step,
                    StepRequest::Pay(Pay { force: Some(true), .. })
                        | StepRequest::Update(Update { min: Some(_), .. })
                )
            };
            steps.iter().zip(askers).position(|(step, &asker)| asker == id && borrows(step))
        }
        Either::Right(_) => None,
    }
}

/// The positions of the steps that update the account `id`.
fn updates(
    steps: &[StepRequest],
    askers: &[AccountId],
    id: AccountId,
) -> impl Iterator<Item = usize> {
    (0..steps.len())
        .filter(move |&at| matches!(steps[at], StepRequest::Update(_)) && askers[at] == id)
}

impl StepRequest {
    /// The account that it acts on, given the number of its [asker](Self::asker).
    fn subject(&self, asker: AccountId) -> AccountId {
        self.hold().map_or(asker, |it| it.0.payer)
    }

    /// What its token must allow.
    fn actions(&self) -> impl Iterator<Item = Action> {
        let actions = match self {
            Self::Pay(it) => [Some(Action::Pay), (it.force == Some(true)).then_some(Action::Force)],
            Self::Check(_) => [Some(Action::Read), None],
            Self::Hold(_) | Self::Adjust(_) => [Some(Action::Hold), None],
            Self::Capture(it) => [Some(Action::Hold), it.to.map(|_| Action::Pay)],
            Self::Update(it)
                if it.remote_debits.is_some() || it.min.is_some() || it.max.is_some() =>
            {
                [Some(Action::Lend), None]
            }
            Self::Update(it) => {
                [it.frozen.or(it.closed).map(|_| Action::Freeze), it.owner.map(|_| Action::Rekey)]
            }
        };
        actions.into_iter().flatten()
    }

    /// The account that its token must cover.
    fn asker(&self) -> Naming {
        match self {
            Self::Pay(Pay { from: it, .. })
            | Self::Check(Check { check: it, .. })
            | Self::Hold(Hold { hold: it, .. })
            | Self::Update(Update { update: it, .. }) => it.0,
            Self::Capture(Capture { capture: Text(hold), by, .. })
            | Self::Adjust(Adjust { adjust: Text(hold), by, .. }) => {
                by.map_or(hold.0.payer.into(), |it| it.0)
            }
        }
    }

    fn payee(&self) -> Option<Naming> {
        match self {
            Self::Pay(Pay { to, .. }) | Self::Hold(Hold { to, .. }) => Some(to.0),
            Self::Capture(it) => it.to.map(|to| to.0),
            Self::Check(_) | Self::Adjust(_) | Self::Update(_) => None,
        }
    }

    /// The hold that it changes, and whom it is `by`.
    fn hold(&self) -> Option<(HoldId, Option<Text<Naming>>)> {
        match self {
            Self::Capture(Capture { capture: Text(hold), by, .. })
            | Self::Adjust(Adjust { adjust: Text(hold), by, .. }) => Some((hold.0, *by)),
            _ => None,
        }
    }

    fn currency(&self) -> Option<Text<Code>> {
        match self {
            Self::Pay(Pay { currency, .. }) | Self::Hold(Hold { currency, .. }) => *currency,
            _ => None,
        }
    }

    fn sets_a_time(&self) -> bool {
        matches!(self, Self::Hold(_) | Self::Adjust(Adjust { expires_in_s: Some(_), .. }))
    }

    fn instruction(
        &self,
        caller: &Caller,
        names: &Names,
        known: &Currencies,
    ) -> Result<Instruction, Problem> {
        let (asker, mark) = (names.subject(caller, self.asker())?, caller.app.mark());
        let leg = |to: Text<Naming>, amount, reference: Option<Text<Reference>>| {
            let (currency, payee) = (currency_in(known, self.currency())?, names.payee(to.0)?);
            let reference = reference.unwrap_or_default().0;
            Ok::<_, Problem>(Leg { payer: asker, payee, currency, amount, reference })
        };
        Ok(match *self {
            Self::Pay(Pay { to, amount, up_to, ref less, reference, force, .. }) => {
                let (measure, amount) = match (amount, up_to) {
                    (Some(Text(amount)), None) if force == Some(true) => (Measure::Forced, amount),
                    (None, Some(_)) if force == Some(true) => {
                        return Err(Problem::malformed("`force` goes only with `amount`"));
                    }
                    (Some(Text(amount)), None) => (Measure::Exactly, amount),
                    (None, Some(Text(Ceiling(Some(amount))))) => (Measure::UpTo, amount),
                    (None, Some(Text(Ceiling(None)))) => (Measure::All, Amount::ZERO),
                    _ => return Err(Problem::malformed("give either `amount` or `up_to`")),
                };
                let less = less.as_ref().map(|it| it.items.clone()).unwrap_or_default();
                Instruction::Pay { leg: leg(to, amount, reference)?, measure, less }
            }
            Self::Check(Check { at_least, at_most, .. }) => {
                let [at_least, at_most] =
                    [at_least, at_most].map(|it| it.map(|Text(Bound(it))| it));
                Instruction::Check { account: asker, at_least, at_most }
            }
            Self::Hold(Hold { to, amount, reference, expires_in_s, .. }) => {
                let lifetime_s = lifetime_s(expires_in_s)?.unwrap_or(DEFAULT_LIFETIME_S);
                Instruction::Hold { leg: leg(to, amount.0, reference)?, lifetime_s }
            }
            Self::Capture(Capture { capture: Text(hold), amount, to, keep, reference, by }) => {
                Instruction::Capture {
                    hold: hold.on(mark)?,
                    to: to.map(|it| names.payee(it.0)).transpose()?,
                    amount: amount.map(|it| it.0),
                    reference: reference.unwrap_or_default().0,
                    keep: keep == Some(true),
                    by: by.map(|_| asker),
                }
            }
            Self::Adjust(Adjust { adjust: Text(hold), amount, expires_in_s, by }) => {
                Instruction::Adjust(Adjustment {
                    hold: hold.on(mark)?,
                    amount: amount.map(|it| it.0),
                    lifetime_s: lifetime_s(expires_in_s)?,
                    by: by.map(|_| asker),
                })
            }
            Self::Update(ref update) => Instruction::Update(asker, update.change()),
        })
    }
}

impl Update {
    fn change(&self) -> Change {
        Change {
            is_frozen: self.frozen,
            is_closed: self.closed,
            owner: self.owner.map(|it| it.0),
            remote_debits: self.remote_debits,
            max: self.max.map(|it| it.map(|it| it.0)),
            debt_limit: self.min.map(|Text(Floor(it))| it),
            ..Change::default()
        }
    }
}

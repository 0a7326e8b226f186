//! Entries: steps that a caller gives, of which all happen or none. Each becomes one step of one request,
//! so the ledger's word for where a request stopped is the caller's too.

use std::num::NonZeroU64;

use borsh::BorshSerialize;
use kedge_ledger::{
    AccountId, Amount, HoldFault, KeyedRequest, Leg, MAX_STEPS, MAX_VISITS, Measure, Reference,
    Step, StepSet, Timestamp,
};
use kedge_service::{HoldState, Holder, Refusal};

use super::{
    Keyed,
    desk::{Desk, Halt},
    holds::first_change_of,
    payee_keys::PayeesCall,
};
use crate::{
    Answer, Change, Failure, HoldId, InvalidPayment, Kind, Task, catalog::Payee,
    likeness::Likeness, task::request,
};

/// One step of an entry, as its caller gives it. A digest covers its encoding, which must never change.
#[derive(Clone, Debug, BorshSerialize)]
pub enum Instruction {
    /// Pays, as [`Step::Compute`] does.
    Pay {
        /// The payment, with the amount to begin from.
        leg: Leg,
        /// What that amount means.
        measure: Measure,
        /// The positions of the earlier steps whose results are subtracted from it.
        less: Vec<u8>,
    },
    /// Tests a balance.
    Check {
        /// Whose balance.
        account: AccountId,
        /// The lower bound.
        at_least: Option<i64>,
        /// The upper bound.
        at_most: Option<i64>,
    },
    /// Places a hold.
    Hold {
        /// The payment that is authorised.
        leg: Leg,
        /// How long it lasts.
        lifetime_s: u64,
    },
    /// Pays from a hold.
    Capture {
        /// Which hold.
        hold: HoldId,
        /// Who is paid, if not the hold's payee.
        to: Option<AccountId>,
        /// How much, if not all.
        amount: Option<Amount>,
        /// Shown on both statements.
        reference: Reference,
        /// Whether the rest stays in the hold.
        keep: bool,
        /// The hold's payee, if that is who asks.
        by: Option<AccountId>,
    },
    /// Changes a hold.
    Adjust(Adjustment),
    /// Changes one thing about an account, other than a funded limit.
    Update(AccountId, Change),
}

/// What a hold is to become.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct Adjustment {
    /// Which hold.
    pub hold: HoldId,
    /// What it is to have, if that changes. Zero releases it.
    pub amount: Option<Amount>,
    /// How long it is to last from now, if that changes.
    pub lifetime_s: Option<u64>,
    /// The hold's payee, if that is who asks. The hold can then neither grow nor last longer.
    pub by: Option<AccountId>,
}

/// Why an entry could never be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{why}")]
pub struct BadEntry {
    /// The position of the step that is at fault, if one is.
    pub step: Option<u8>,
    /// What is wrong.
    pub why: StepFlaw,
}

/// What can be wrong with an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StepFlaw {
    /// What would be wrong with any write.
    #[error(transparent)]
    Invalid(#[from] InvalidPayment),
    /// It has no steps, or too many.
    #[error("an entry has 1 to {MAX_STEPS} steps, and a capture counts as two")]
    Count,
    /// Another call does all that it does.
    #[error("an entry must do more than check balances and update its first account")]
    Idle,
    /// It reaches into a second bucket, and does more than pay and check.
    #[error(
        "an entry that holds, captures, adjusts, updates or forces has all accounts but its payees in one \
         bucket; an account shares its bucket with its sub-accounts"
    )]
    OtherBucket,
    /// It has too many runs of steps in one bucket.
    #[error("an entry visits {MAX_VISITS} buckets at most, and a return to one counts again")]
    Visits,
    /// It places a second hold.
    #[error("an entry places one hold at most")]
    SecondHold,
    /// It subtracts what has no result.
    #[error("`less` lists earlier steps that pay, capture or check, each once")]
    Less,
    /// A check has no bounds that any balance meets.
    #[error("`at_least` is above `at_most`")]
    Bounds,
    /// An update changes several things, or a limit.
    #[error(
        "an update changes one of `frozen`, `closed`, `owner`, `min`, `max` and `remote_debits`"
    )]
    Update,
    /// A payee would send its hold's money elsewhere.
    #[error("a payee captures only for itself, so `by` does not go with `to`")]
    Redirected,
}

impl Instruction {
    /// The account that it acts on, or its hold's payer. The first step's is the scope of the key.
    pub fn subject(&self) -> AccountId {
        match *self {
            Self::Pay { leg, .. } | Self::Hold { leg, .. } => leg.payer,
            Self::Check { account, .. } | Self::Update(account, _) => account,
            Self::Capture { hold, .. } | Self::Adjust(Adjustment { hold, .. }) => hold.payer,
        }
    }

    /// The hold that it changes, and that hold's payee if that is who asks.
    fn hold(&self) -> Option<(HoldId, Option<AccountId>)> {
        match *self {
            Self::Capture { hold, by, .. } | Self::Adjust(Adjustment { hold, by, .. }) => {
                Some((hold, by))
            }
            _ => None,
        }
    }

    fn can_travel(&self) -> bool {
        match *self {
            Self::Pay { measure, .. } => measure != Measure::Forced,
            _ => matches!(self, Self::Check { .. }),
        }
    }

    /// Checks it, as the step after the `earlier` ones.
    fn check(&self, earlier: &[Self]) -> Result<(), StepFlaw> {
        let require = |holds: bool, flaw: StepFlaw| holds.then_some(()).ok_or(flaw);
        let (subject, so_far) = (self.subject(), || earlier.iter().chain([self]));
        let pairs = so_far().zip(so_far().skip(1));
        let moves =
            pairs.filter(|(it, next)| it.subject().bucket() != next.subject().bucket()).count();
        let can_travel = so_far().all(|it| it.can_travel());
        require(moves == 0 || can_travel, StepFlaw::OtherBucket)?;
        require(moves < MAX_VISITS, StepFlaw::Visits)?;
        match *self {
            Self::Pay { leg, measure, ref less } => {
                let has_result = |(index, &it): (usize, &u8)| {
                    let step =
                        earlier.get(usize::from(it)).filter(|_| !less[..index].contains(&it));
                    matches!(
                        step,
                        Some(Self::Pay { .. } | Self::Check { .. } | Self::Capture { .. })
                    )
                };
                require(less.iter().enumerate().all(has_result), StepFlaw::Less)?;
                let is_worked_out = measure == Measure::All || !less.is_empty();
                let amount = if is_worked_out { Amount(1) } else { leg.amount };
                Ok(InvalidPayment::check_leg(&Leg { amount, ..leg })?)
            }
            Self::Check { at_least, at_most, .. } => require(
                at_least.zip(at_most).is_none_or(|(least, most)| least <= most),
                StepFlaw::Bounds,
            ),
            Self::Hold { leg, .. } => {
                require(
                    !earlier.iter().any(|it| matches!(it, Self::Hold { .. })),
                    StepFlaw::SecondHold,
                )?;
                Ok(InvalidPayment::check_leg(&leg)?)
            }
            Self::Capture { to, amount, by, .. } => {
                require(amount != Some(Amount::ZERO), InvalidPayment::ZeroAmount.into())?;
                require(to != Some(subject), InvalidPayment::ToPayer(subject).into())?;
                require(to.is_none() || by.is_none(), StepFlaw::Redirected)
            }
            Self::Adjust(Adjustment { amount, lifetime_s, .. }) => {
                require(amount.is_some() || lifetime_s.is_some(), InvalidPayment::NoChange.into())
            }
            Self::Update(account, change) => {
                require(
                    change.limit.is_none() && change.steps(account, None).len() == 1,
                    StepFlaw::Update,
                )?;
                require(change.owner.is_none_or(|it| it.is_valid()), InvalidPayment::Owner.into())
            }
        }
    }

    /// The ledger's step, with lifetimes counted from `now`.
    fn step(&self, now: Timestamp) -> Step {
        let end =
            |lifetime_s: u64| Timestamp(now.0.saturating_add(lifetime_s.saturating_mul(1_000_000)));
        let payer_slot = self.subject().slot();
        match *self {
            Self::Pay { leg, measure: Measure::Exactly, ref less } if less.is_empty() => {
                Step::Pay(leg)
            }
            Self::Pay { leg, measure, ref less } => {
                Step::Compute { leg, measure, less: StepSet::from_iter(less.iter().copied()) }
            }
            Self::Check { account, at_least, at_most } => {
                Step::Check { account, at_least, at_most }
            }
            Self::Hold { leg, lifetime_s } => Step::Hold { leg, expires: end(lifetime_s) },
            Self::Capture { hold: HoldId { hold, .. }, to, amount, reference, keep, .. } => {
                let amount = amount.and_then(|it| NonZeroU64::new(it.0));
                Step::Capture { hold, payer_slot, to, amount, reference, keep }
            }
            Self::Adjust(Adjustment { hold: HoldId { hold, .. }, amount, lifetime_s, by }) => {
                let (expires, may_grow) = (lifetime_s.map(end), by.is_none());
                Step::Adjust { hold, payer_slot, amount, expires, may_grow }
            }
            Self::Update(account, change) => change.steps(account, None)[0],
        }
    }
}

impl Task {
    /// Makes an entry. If its first step is a payee's, it runs under [that payee's key](crate::key_of_payee).
    pub fn entry(steps: Vec<Instruction>, now: Timestamp, keyed: Keyed) -> Result<Self, BadEntry> {
        // An entry has no twin of its key, which an officer's change of another's account needs.
        let is_idle = |step: &Instruction| match step {
            Instruction::Update(account, _) => *account == steps[0].subject(),
            step => matches!(step, Instruction::Check { .. }),
        };
        if !steps.is_empty() && steps.iter().all(is_idle) {
            return Err(BadEntry { step: None, why: StepFlaw::Idle });
        }
        Self::instructed(Kind::Entry, steps, now, keyed)
    }

    /// Changes a hold. Its payer is the scope of the key, which is its [payee's](crate::key_of_payee) if that asks.
    pub fn adjust(adjustment: Adjustment, now: Timestamp, keyed: Keyed) -> Result<Self, BadEntry> {
        Self::instructed(Kind::Adjustment, vec![Instruction::Adjust(adjustment)], now, keyed)
    }

    fn instructed(
        kind: Kind,
        given: Vec<Instruction>,
        now: Timestamp,
        keyed: Keyed,
    ) -> Result<Self, BadEntry> {
        let whole = |why| BadEntry { step: None, why };
        keyed.check().map_err(|why| whole(why.into()))?;
        for (position, step) in (0..=u8::MAX).zip(&given) {
            let checked = step.check(&given[..position.into()]);
            checked.map_err(|why| BadEntry { step: Some(position), why })?;
        }
        let steps = Vec::from_iter(given.iter().take(MAX_STEPS + 1).map(|step| step.step(now)));
        if !(1..=MAX_STEPS).contains(&Step::weigh(&steps)) {
            return Err(whole(StepFlaw::Count));
        }
        let by = given[0].hold().and_then(|(_, by)| by);
        let (call, keyed) = PayeesCall::of(given[0].subject(), by, keyed);
        let likeness = Likeness::of_steps(&steps, &keyed);
        let digest = kind.digest(&(&given, keyed.deadline, &keyed.metadata));
        let request = request(given[0].subject(), digest, steps, keyed).travelling();
        Ok(Self::procedure((given, request), run).with_likeness(likeness).made_by(call))
    }
}

async fn run(
    desk: Desk,
    (given, request): (Vec<Instruction>, KeyedRequest),
) -> Result<Answer, Halt> {
    desk.ensure_versioned()?;
    let asked = (request.id, request.digest);
    let binds = request.binds();
    let looked = match binds {
        // A resend needs no payee's shard.
        true if let Some(outcome) = desk.replay(request.id, request.digest).await? => {
            return Ok(Answer::Transfer(outcome));
        }
        true => secure_payees(&desk, &given).await.map(|()| Vec::new()),
        false => match look_ahead(&desk, &given).await {
            Ok(Holds { captures, ended }) if ended.is_empty() => Ok(captures),
            // An earlier attempt may have ended them, and a resend needs no history.
            Ok(_) if let Some(outcome) = desk.replay(request.id, request.digest).await? => {
                return Ok(Answer::Transfer(outcome));
            }
            Ok(Holds { captures, ended }) => check_payers(&desk, ended).await.map(|()| captures),
            Err(why) => Err(why),
        },
    };
    let (desk, made) = match looked {
        Ok(captures) => (desk.capturing_for(captures), Ok(request)),
        Err(why) => (desk, Err(why.into())),
    };
    let updates =
        |account| given.iter().any(|it| matches!(it, Instruction::Update(id, _) if *id == account));
    match desk.write_or_replay(asked, made).await {
        Err(Halt::Failed(Failure::NotOwner(it))) if binds || updates(it) => {
            Err(Failure::NotAllowed(it).into())
        }
        outcome => outcome.map(Answer::Transfer),
    }
}

/// What the holds that an entry names have shown.
#[derive(Default)]
struct Holds {
    /// Whom each capture pays.
    captures: Vec<Payee>,
    /// Those that have ended, each with its step.
    ended: Vec<(u8, HoldId)>,
}

/// Waits until each payee exists for good. Were one payer's leg to come back, the others would have paid alone.
async fn secure_payees(desk: &Desk, given: &[Instruction]) -> Result<(), Failure> {
    let payee = |(step, it): (u8, &Instruction)| match it {
        Instruction::Pay { leg, .. } => Some((step, leg.payee)),
        _ => None,
    };
    let payees = Vec::from_iter((0..).zip(given).filter_map(payee));
    let found = desk.many_accounts(payees.iter().map(|it| it.1.into()).collect()).await?;
    for (&(step, payee), found) in payees.iter().zip(found) {
        found.ok_or(Failure::NoPayeeInStep(step, payee))?;
    }
    desk.await_final_openings(Vec::from_iter(payees.iter().map(|it| it.1))).await
}

/// Checks what the ledger does not.
async fn look_ahead(desk: &Desk, given: &[Instruction]) -> Result<Holds, Failure> {
    check_updates(desk, given).await?;
    read_holds(desk, given).await
}

/// The ledger lets an officer freeze anybody's account, and an owner give away a dismissed custodian's lane.
async fn check_updates(desk: &Desk, given: &[Instruction]) -> Result<(), Failure> {
    let updated =
        |it: &Instruction| if let Instruction::Update(id, _) = *it { Some(id) } else { None };
    let updated = Vec::from_iter(given.iter().filter_map(updated));
    if updated.is_empty() {
        return Ok(());
    }
    let found = desk.many_accounts(updated.iter().map(|&it| it.into()).collect()).await?;
    for (id, holder) in updated.into_iter().zip(found) {
        let Some(holder) = holder else { continue };
        // Whoever signs for the first step's account signs them all.
        if desk.is_lane(id) || !desk.signs_for(&Holder { id: given[0].subject(), ..holder }).await {
            return Err(Failure::NotAllowed(id));
        }
    }
    Ok(())
}

/// Checks who a hold's payee is, if that asks, and gives whom each capture pays. Neither a hold's payee nor
/// its currency ever changes. A hold that is not live is left to the ledger, which then does nothing.
async fn read_holds(desk: &Desk, given: &[Instruction]) -> Result<Holds, Failure> {
    let mut wanted = Vec::new();
    for (position, step) in (0..).zip(given) {
        let Some((id, by)) = step.hold() else { continue };
        if id.payer.bucket() != id.hold.payer.bucket() {
            return Err(Failure::Hold(position, HoldFault::Unknown));
        }
        wanted.push((position, id, by.filter(|_| !desk.has_proven_payee)));
    }
    let Holds { mut captures, mut ended } = Holds::default();
    if wanted.is_empty() {
        return Ok(Holds { captures, ended });
    }
    let states = desk.holds(wanted.iter().map(|(_, id, _)| id.hold).collect()).await?;
    for ((step, id, by), state) in wanted.into_iter().zip(states) {
        let live = match state {
            HoldState::Live(hold) => Some(hold).filter(|it| it.payer == id.payer),
            HoldState::Ended | HoldState::Unknown => None,
        };
        if by.is_some() && by != live.map(|it| it.payee) {
            return Err(Failure::Hold(step, HoldFault::Unknown));
        }
        ended.extend((state == HoldState::Ended).then_some((step, id)));
        if let (Some(hold), Instruction::Capture { to, .. }) = (live, &given[usize::from(step)]) {
            captures.push(Payee {
                step,
                account: to.unwrap_or(hold.payee),
                currency: hold.currency,
            });
        }
    }
    Ok(Holds { captures, ended })
}

/// The ledger declines a change of any hold that has `ended`, since it no longer knows whose that was.
async fn check_payers(desk: &Desk, ended: Vec<(u8, HoldId)>) -> Result<(), Failure> {
    for (step, id) in ended {
        match first_change_of(desk, id).await {
            Ok(_)
            | Err(Failure::NotFound | Failure::Refused(Refusal::NotKept | Refusal::Pruned(_))) => {}
            Err(Failure::NoSuchHold) => return Err(Failure::Hold(step, HoldFault::Unknown)),
            Err(why) => return Err(why),
        }
    }
    Ok(())
}

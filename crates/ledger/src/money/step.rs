//! What can be told of a [`Step`] without running it.

use crate::{
    AccountId, Amount, BucketId, Leg, Level, Measure, Name, OrderId, PublicKey, Step, StepSet,
    Timestamp,
};

impl Step {
    /// How many of a block's operations `steps` take up. A capture that pays looks at three accounts.
    #[inline]
    pub fn weigh(steps: &[Self]) -> usize {
        let captures =
            steps.iter().filter(|step| matches!(step, Self::Capture { .. }) && step.pays());
        steps.len().saturating_add(captures.count())
    }

    /// The lowest level at which every node can run it.
    pub fn level(&self) -> Level {
        match self {
            Self::Pay(_)
            | Self::Sweep { .. }
            | Self::Hold { .. }
            | Self::Release(_)
            | Self::Limit { .. }
            | Self::Rekey(..)
            | Self::Open { .. }
            | Self::Freeze(..)
            | Self::Close(..) => Level::BASE,
            Self::Compute { measure: Measure::Forced, .. }
            | Self::RemoteDebits(..)
            | Self::Max(..)
            | Self::Min(..)
            | Self::Convert { .. } => Level::EXPLICIT,
            Self::Compute { .. }
            | Self::Check { .. }
            | Self::OpenChild { .. }
            | Self::Adjust { .. }
            | Self::Capture { .. } => Level::VERSIONED,
        }
    }

    /// The first account that it names. An opening may name none.
    pub fn subject(&self) -> Option<AccountId> {
        match *self {
            Self::Pay(leg) | Self::Hold { leg, .. } | Self::Compute { leg, .. } => Some(leg.payer),
            Self::Sweep { payer: account, .. }
            | Self::Release(OrderId { payer: account, .. })
            | Self::Limit { account, .. }
            | Self::Rekey(account, _)
            | Self::Freeze(account, _)
            | Self::Close(account, _)
            | Self::Max(account, _)
            | Self::Min(account, _)
            | Self::Convert { account, .. }
            | Self::Check { account, .. }
            | Self::OpenChild { parent: account, .. } => Some(account),
            Self::Adjust { hold, payer_slot, .. } | Self::Capture { hold, payer_slot, .. } => {
                hold.payer.bucket().account(payer_slot).ok()
            }
            Self::RemoteDebits(account, _) => account,
            Self::Open { .. } => None,
        }
    }

    /// The accounts whose nonces it may take.
    pub fn payers(&self) -> impl Iterator<Item = AccountId> + use<> {
        let payers = match *self {
            Self::Pay(_)
            | Self::Sweep { .. }
            | Self::Hold { .. }
            | Self::Release(_)
            | Self::Convert { .. }
            | Self::Compute { .. } => [self.subject(), None],
            Self::Limit { account, till, .. } => [Some(account), Some(till)],
            Self::Adjust { hold, .. } | Self::Capture { hold, .. } => {
                [self.subject(), Some(hold.payer)]
            }
            Self::Rekey(..)
            | Self::Open { .. }
            | Self::Freeze(..)
            | Self::Close(..)
            | Self::RemoteDebits(..)
            | Self::Max(..)
            | Self::Min(..)
            | Self::Check { .. }
            | Self::OpenChild { .. } => [None; 2],
        };
        payers.into_iter().flatten()
    }

    /// The account that it pays, if it names one that may live on another shard.
    #[inline]
    pub fn payee(&self) -> Option<AccountId> {
        match *self {
            Self::Pay(Leg { payee, .. })
            | Self::Sweep { payee, .. }
            | Self::Convert { lender: payee, .. }
            | Self::Compute { leg: Leg { payee, .. }, .. } => Some(payee),
            Self::Capture { to, .. } => to.filter(|&to| Some(to) != self.subject()),
            Self::Hold { .. }
            | Self::Release(_)
            | Self::Limit { .. }
            | Self::Rekey(..)
            | Self::Open { .. }
            | Self::Freeze(..)
            | Self::Close(..)
            | Self::RemoteDebits(..)
            | Self::Max(..)
            | Self::Min(..)
            | Self::Check { .. }
            | Self::OpenChild { .. }
            | Self::Adjust { .. } => None,
        }
    }

    /// Whether its last record, if that is a payment, is a leg. Money that is held, released or lent is none.
    pub fn pays(&self) -> bool {
        self.payee().is_some() || matches!(self, Self::Capture { to: None, .. })
    }

    /// The payment that it makes, if that has the amount as it is given.
    pub fn fixed_leg(&self) -> Option<Leg> {
        if let Self::Pay(leg) | Self::Compute { leg, measure: Measure::Forced, less: StepSet(0) } =
            *self
        {
            return Some(leg);
        }
        None
    }

    /// The payment that it asks to make or to hold. An amount that it has to work out is zero here. A capture
    /// has none, since only its hold has the currency.
    pub fn asked_leg(&self) -> Option<Leg> {
        match *self {
            Self::Pay(leg) | Self::Hold { leg, .. } => Some(leg),
            Self::Compute { leg, .. } => {
                self.fixed_leg().or(Some(Leg { amount: Amount::ZERO, ..leg }))
            }
            Self::Sweep { payer, payee, currency, reference } => {
                Some(Leg { payer, payee, currency, amount: Amount::ZERO, reference })
            }
            Self::Release(_)
            | Self::Limit { .. }
            | Self::Rekey(..)
            | Self::Open { .. }
            | Self::Freeze(..)
            | Self::Close(..)
            | Self::RemoteDebits(..)
            | Self::Max(..)
            | Self::Min(..)
            | Self::Convert { .. }
            | Self::Check { .. }
            | Self::OpenChild { .. }
            | Self::Adjust { .. }
            | Self::Capture { .. } => None,
        }
    }

    /// Whether something that it did stands even if its leg, should it have one, comes back.
    pub fn outlasts_a_return(&self) -> bool {
        match self {
            Self::Pay(_) | Self::Sweep { .. } | Self::Compute { .. } | Self::Check { .. } => false,
            Self::Hold { .. }
            | Self::Release(_)
            | Self::Limit { .. }
            | Self::Rekey(..)
            | Self::Open { .. }
            | Self::Freeze(..)
            | Self::Close(..)
            | Self::RemoteDebits(..)
            | Self::Max(..)
            | Self::Min(..)
            | Self::Convert { .. }
            | Self::OpenChild { .. }
            | Self::Adjust { .. }
            | Self::Capture { .. } => true,
        }
    }

    /// Whether it is a [forced](Measure::Forced) payment.
    pub fn is_forced(&self) -> bool {
        matches!(self, Self::Compute { measure: Measure::Forced, .. })
    }

    /// The id of the hold that it changes or ends.
    #[inline]
    pub fn changed_hold(&self) -> Option<OrderId> {
        if let Self::Release(hold) | Self::Adjust { hold, .. } | Self::Capture { hold, .. } = *self
        {
            return Some(hold);
        }
        None
    }

    /// The time at which it has a hold end, if it adjusts that. A hold that it releases has no such time.
    pub fn new_expiry(&self) -> Option<Timestamp> {
        let Self::Adjust { amount, expires, .. } = *self else { return None };
        expires.filter(|_| amount != Some(Amount::ZERO))
    }

    /// Whether it makes an account or a hold, in a slot that the leader deals.
    pub fn needs_slot(&self) -> bool {
        matches!(self, Self::Hold { .. } | Self::Open { .. } | Self::OpenChild { .. })
    }

    /// The name that it gives a new account, and the bucket in which that name is to be unique.
    #[inline]
    pub fn name(&self) -> Option<(BucketId, Name)> {
        if let Self::OpenChild { parent, label, .. } = *self {
            return Some((parent.bucket(), Name::child(parent, label)));
        }
        let Self::Open { name: Some(name), .. } = *self else { return None };
        Some((name.bucket(), Name::Hashed(name)))
    }

    /// The key that it makes an account's owner.
    pub(crate) fn new_owner(&self) -> Option<PublicKey> {
        if let Self::Rekey(_, owner) | Self::Open { owner, .. } = *self {
            Some(owner)
        } else {
            None
        }
    }
}

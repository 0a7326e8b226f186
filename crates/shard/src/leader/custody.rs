//! Keeping custodians away from each other's accounts.
//!
//! A custodian is a key with a lane that may freeze, and has one in every bucket. No account names the
//! other lanes of its bucket or says that it is an issuer, so no witness could show either. The leader
//! therefore decides, and the log carries its word.

use std::{cell::LazyCell, collections::BTreeSet};

use kedge_ledger::{AccountId, KeyedRequest, Requests, Screened, Signed, Step};

use super::dealer::Dealer;
use crate::{Chain, context::Context};

/// Bars each request that freezes, closes or undoes either on an account of another custodian's, or
/// on an issuer that another custodian depends on too. A recovery officer is never barred.
pub(super) fn bar(
    context: &Context,
    chain: &Chain,
    dealer: &Dealer,
    signed: &Signed<Requests>,
    verdicts: &mut [Screened],
) {
    let account = |id| chain.account(id).ok().flatten();
    let is_confined = LazyCell::new(|| {
        let lane = account(signed.body.lane.payer);
        lane.is_some_and(|it| !it.terms.role.rights().recover)
    });
    let issuers = LazyCell::new(|| {
        let named = context.roster.currencies().map(|it| it.issuer.account);
        BTreeSet::from_iter(named.chain([AccountId::TREASURY]))
    });
    let is_off_limits = |id: AccountId| {
        let owner = account(id).map(|it| it.owner);
        let lanes = chain.index().officers(id.bucket()).filter_map(account);
        let mut others =
            lanes.filter(|it| it.owner != signed.signer && it.terms.role.rights().freeze);
        match owner {
            Some(owner) if owner == signed.signer => false,
            Some(owner) => others.any(|lane| {
                lane.owner == owner || (!lane.terms.role.rights().recover && issuers.contains(&id))
            }),
            // It may be another's by the time that the request runs.
            None => dealer.has_dealt(id) && others.next().is_some(),
        }
    };
    let trespasses = |request: &KeyedRequest| {
        request.steps.iter().any(|step| match *step {
            Step::Freeze(id, _) | Step::Close(id, _) => *is_confined && is_off_limits(id),
            _ => false,
        })
    };
    for (request, verdict) in signed.body.requests.iter().zip(verdicts) {
        *verdict = if trespasses(request) { Screened::Barred } else { Screened::Passed };
    }
}

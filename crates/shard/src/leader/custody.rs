//! Keeping custodians away from each other's accounts.
//!
//! A custodian is a key with a lane that may freeze but not recover, and has one in every bucket. No
//! account names the other lanes of its bucket, so no witness could show them. The leader therefore
//! decides, and the log carries its word.

use std::cell::LazyCell;

use kedge_ledger::{Account, AccountId, KeyedRequest, Requests, Screened, Signed, Step};

use crate::Chain;

/// Bars each request that freezes, closes or undoes either on an account that may be another
/// custodian's. A recovery officer is never barred.
///
/// An account's owner is all that ties it to a custodian. So one of several custodians controls only
/// what it owns. That leaves out an account that does not exist, whose opening may be in the log.
pub(super) fn bar(chain: &Chain, signed: &Signed<Requests>, verdicts: &mut [Screened]) {
    let account = |id| chain.account(id).ok().flatten();
    let may_recover = |lane: &Account| lane.terms.role.rights().recover;
    let is_confined =
        LazyCell::new(|| account(signed.body.lane.payer).is_some_and(|it| !may_recover(&it)));
    let is_off_limits = |id: AccountId| {
        let owner = account(id).map(|it| it.owner);
        let lanes = chain.index().officers(id.bucket()).filter_map(account);
        let mut others =
            lanes.filter(|it| it.owner != signed.signer && it.terms.role.rights().freeze);
        owner != Some(signed.signer)
            && others.any(|lane| !may_recover(&lane) || owner == Some(lane.owner))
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

//! The accounts through which an issuer's money reaches each bucket.

use std::collections::BTreeMap;

use anyhow::Result;
use kedge_client::{Client, Error};
use kedge_ledger::{
    Account, AccountId, AccountName, Amount, BUCKETS, BucketId, Currency, Nonce, PublicKey, Record,
    Residents,
};
use kedge_service::{Cursor, Holder, MAX_PAGE, Naming, Refusal};

use super::{OPENING_BALANCE, survey::Owners};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TillId {
    pub(super) currency: Currency,
    pub(super) bucket: BucketId,
    /// Names that [are frail](crate::saved::is_frail) have tills of their own. The ledger keeps only
    /// a name's hash, so nothing else could tell a later import which accounts have such names.
    pub(super) is_frail: bool,
}

/// Every till that `currency` can have.
pub(super) fn tills_of(currency: Currency) -> impl Iterator<Item = TillId> + Clone {
    let both = move |bucket| [false, true].map(|is_frail| TillId { currency, bucket, is_frail });
    BucketId::first(BUCKETS).flat_map(both)
}

/// Those of these tills that are open.
pub(super) async fn find_tills(
    client: &Client,
    owners: Owners,
    ids: impl Iterator<Item = TillId> + Clone,
) -> Result<BTreeMap<TillId, Holder>> {
    let names = Vec::from_iter(ids.clone().map(|id| Naming::Name(till_name(owners, id))));
    let found = ids.zip(client.holders(&names).await?);
    Ok(found.filter_map(|(id, till)| Some((id, till?))).collect())
}

/// No caller's name has a zero byte.
pub(super) fn till_name(owners: Owners, id: TillId) -> AccountName {
    name_for(owners.stager, id)
}

/// Whether an import has opened `account`, and has yet to fund it. Its owner is then the stager, which
/// is known by a till among the `neighbours` in its `bucket`.
pub(crate) fn is_staged(account: &Account, bucket: BucketId, neighbours: &Residents) -> bool {
    let Account { owner, balance, nonce, terms } = *account;
    let name = |is_frail| name_for(owner, TillId { currency: terms.currency, bucket, is_frail });
    let is_till = |names: [AccountName; 2], it: Account| {
        it.owner == owner && it.terms.name.hashed().is_some_and(|name| names.contains(&name))
    };
    (balance, nonce) == (Amount::ZERO, Nonce(0)) && {
        let names = [false, true].map(name);
        neighbours.of(bucket).any(|(_, it)| is_till(names, it))
    }
}

fn name_for(stager: PublicKey, id: TillId) -> AccountName {
    let kind: &[u8] = if id.is_frail { b"\0frail import" } else { b"\0import" };
    let text = [kind, &stager.0, &id.currency.0.to_le_bytes()].concat();
    AccountName::of(&text).in_bucket(id.bucket)
}

/// The opening balances that a till's statement shows.
#[derive(Default)]
pub(super) struct Fundings {
    pub(super) balances: BTreeMap<AccountId, i128>,
    /// Whether the statement goes back to the till's own opening.
    pub(super) is_whole: bool,
}

impl Fundings {
    pub(super) async fn read(client: &Client, till: AccountId) -> Result<Self> {
        let (mut from, mut found) = (Cursor::default(), Self::default());
        loop {
            let page = match client.statement(till, from, MAX_PAGE).await {
                Err(Error::Refused(Refusal::Pruned(_))) => return Ok(Self::default()),
                page => page?,
            };
            for record in page.items.iter().map(|line| line.recorded.record) {
                found.is_whole |= record.opening().is_some();
                if let Record::Paid(it) = record
                    && it.reference == OPENING_BALANCE
                {
                    let account = if it.payer == till { it.payee } else { it.payer };
                    found.balances.entry(account).or_insert(record.change_to(account));
                }
            }
            if !page.more {
                return Ok(found);
            }
            from = page.next;
        }
    }
}

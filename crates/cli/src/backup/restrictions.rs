//! A restore gives back no right that the old ledger is known to have taken away since the backup.
//!
//! Nor does it grant one that was given since, because the restore may be meant to undo a theft. So an
//! account that has had a new owner is frozen, and neither key can spend until an officer has chosen.
//! And a freeze or a closing stands though it was lifted.

use std::{collections::BTreeMap, fmt::Write};

use anyhow::Result;
use kedge_ledger::{
    Account, AccountId, BUCKETS, BucketId, MainHeight, PublicKey, Residents, Rights, Role,
};
use kedge_service::Alteration;

/// What was done to accounts after a backup, by bucket and slot. A bucket is adopted only once its
/// hand-over is anchored, so the anchored heights order an account's changes across shards.
#[derive(Default)]
pub(super) struct Restrictions(BTreeMap<BucketId, BTreeMap<u32, Vec<(MainHeight, Alteration)>>>);

impl Restrictions {
    /// Takes each shard's changes in order.
    pub(super) fn take(&mut self, id: AccountId, anchored: MainHeight, alteration: Alteration) {
        let of_bucket = self.0.entry(id.bucket()).or_default();
        of_bucket.entry(id.slot()).or_default().push((anchored, alteration));
    }

    /// Restricts the accounts of `backup` by those changes, and by the `newer` backups, newest
    /// first. It puts them among the `changed` ones, and lists them as CSV if there are any.
    pub(super) fn impose(
        mut self,
        backup: impl Fn(BucketId) -> Result<Residents>,
        newer: &[impl Fn(BucketId) -> Result<Residents>],
        changed: &mut BTreeMap<AccountId, Account>,
    ) -> Result<Option<String>> {
        let mut lines = String::new();
        for bucket in BucketId::first(BUCKETS) {
            let mut alterations = self.0.remove(&bucket).unwrap_or_default();
            if alterations.is_empty() && newer.is_empty() {
                continue;
            }
            let newer: Vec<_> = newer.iter().map(|read| read(bucket)).collect::<Result<_>>()?;
            for (id, old) in backup(bucket)?.of(bucket).filter(|(_, it)| !it.terms.role.is_hold()) {
                let altered = alterations.remove(&id.slot()).map(|all| Altered::of(old, all));
                let mut between = newer.iter().filter_map(|it| it.get(id.slot()));
                let newest = between.next();
                let mut listed = Vec::new();
                let mut impose = |later: Account, owner, name: fn(&str) -> &str| {
                    let mut account = changed.get(&id).copied().unwrap_or(old);
                    for change in restrict(&mut account, old.owner, &later) {
                        if !listed.contains(&change) {
                            writeln!(lines, "{id},{},{owner}", name(change))?;
                        }
                        listed.push(change);
                        changed.insert(id, account);
                    }
                    anyhow::Ok(())
                };
                for later in altered.iter().map(|it| it.last).chain(newest) {
                    impose(later, later.owner, |change| change)?;
                }
                if let Some(Altered { last, least }) = altered {
                    impose(least, last.owner, as_lifted)?;
                }
                let last = altered.map(|it| it.last).or(newest).unwrap_or(old);
                between.try_for_each(|it| impose(it, last.owner, as_lifted))?;
                for change in lifted(&old, &last).filter(|it| !listed.contains(it)) {
                    writeln!(lines, "{id},{},{}", as_lifted(change), last.owner)?;
                }
            }
        }
        Ok((!lines.is_empty()).then(|| format!("account,change,last_owner\n{lines}")))
    }
}

/// An account after its changes.
struct Altered {
    last: Account,
    /// As it would be, had none of them given a right back.
    least: Account,
}

impl Altered {
    fn of(old: Account, mut alterations: Vec<(MainHeight, Alteration)>) -> Self {
        alterations.sort_by_key(|(anchored, _)| *anchored);
        let givings =
            [Alteration::Frozen(false), Alteration::Closed(false), Alteration::Owner(old.owner)];
        let all = alterations.into_iter().map(|(_, it)| it);
        let takings = all.clone().filter(|it| !givings.contains(it));
        Self { last: all.fold(old, alter), least: takings.fold(old, alter) }
    }
}

fn alter(mut account: Account, alteration: Alteration) -> Account {
    match alteration {
        Alteration::Frozen(is_frozen) => account.terms.is_frozen = is_frozen,
        Alteration::Closed(is_closed) => account.terms.is_closed = is_closed,
        Alteration::Owner(owner) => account.owner = owner,
        Alteration::Dismissed => account.terms.role = Role::Plain,
        // The money that a credit line moves goes with the lost payments.
        Alteration::Limit(_) => {}
    }
    account
}

/// The restrictions that an account had in the backup, and no longer had `later`.
fn lifted(old: &Account, later: &Account) -> impl Iterator<Item = &'static str> {
    let frozen = (old.terms.is_frozen && !later.terms.is_frozen).then_some("frozen");
    let closed = (old.terms.is_closed && !later.terms.is_closed).then_some("closed");
    frozen.into_iter().chain(closed)
}

/// The name of a change that the old ledger went on to undo.
fn as_lifted(change: &str) -> &str {
    match change {
        "frozen" => "thawed",
        "closed" => "reopened",
        change => change,
    }
}

/// Takes from `account` each right that it no longer had `later`, and names the changes that did so.
fn restrict(account: &mut Account, old_owner: PublicKey, later: &Account) -> Vec<&'static str> {
    // The restore may have given an issuer a key of its own.
    let has_old_key = account.owner == old_owner && later.owner != old_owner;
    let (terms, mut changes) = (&mut account.terms, Vec::new());
    let is_officer = |role: Role| role.rights() != Rights::default();
    if has_old_key {
        changes.push("rekeyed");
    }
    // Whoever chooses its owner must know not to thaw it.
    if later.terms.is_frozen && (has_old_key || !terms.is_frozen) {
        changes.push("frozen");
    }
    terms.is_frozen |= has_old_key || later.terms.is_frozen;
    if later.terms.is_closed && !terms.is_closed {
        terms.is_closed = true;
        changes.push("closed");
    }
    if is_officer(terms.role) && (has_old_key || !is_officer(later.terms.role)) {
        terms.role = Role::Plain;
        changes.push("dismissed");
    }
    changes
}

#[cfg(test)]
mod tests {
    use kedge_ledger::Amount;

    use super::*;

    #[test]
    fn the_last_change_counts_whichever_shard_is_read_first() {
        let account = Account::new(PublicKey([1; 32]), Amount(5));
        let frozen = |at, is_frozen| (MainHeight(at), Alteration::Frozen(is_frozen));
        let changes = vec![frozen(9, false), frozen(9, true), frozen(4, false)];
        assert!(Altered::of(account, changes).last.terms.is_frozen);
    }

    #[test]
    fn a_change_that_was_undone_still_takes_its_right_away() {
        let mut account = Account::new(PublicKey([1; 32]), Amount(5));
        let changes = [(true, 2), (false, 1)].into_iter().flat_map(|(is_so, owner)| {
            [
                Alteration::Frozen(is_so),
                Alteration::Closed(is_so),
                Alteration::Owner(PublicKey([owner; 32])),
            ]
        });
        let altered = Altered::of(account, changes.map(|it| (MainHeight(1), it)).collect());
        assert_eq!(altered.last, account);
        let taken = restrict(&mut account, altered.last.owner, &altered.least);
        assert_eq!(taken, ["rekeyed", "frozen", "closed"]);
    }

    #[test]
    fn a_later_thaw_or_new_owner_gives_nobody_a_right() {
        let later = Account::new(PublicKey([2; 32]), Amount(5));
        let mut account = Account::new(PublicKey([1; 32]), Amount(5));
        (account.terms.is_frozen, account.terms.is_closed) = (true, true);
        let before = account;
        assert_eq!(restrict(&mut account, before.owner, &later), ["rekeyed"]);
        assert_eq!(account, before);
    }
}

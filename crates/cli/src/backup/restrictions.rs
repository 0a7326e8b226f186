//! A restore gives back no right that the old ledger is known to have taken away since the backup.
//!
//! Nor does it grant one that was given since, because the restore may be meant to undo a theft. So an
//! account that has had a new owner is frozen, and neither key can spend until an officer has chosen.
//! And a freeze, a closing, an opt-out or a lower limit stands though it was lifted.

use std::{cmp::Reverse, collections::BTreeMap, fmt::Display};

use anyhow::Result;
use kedge_ledger::{
    Account, AccountId, Amount, BUCKETS, BucketId, Height, MainHeight, PublicKey, Residents,
    Rights, Role, ShardId, ShortAmount,
};
use kedge_service::Alteration;

use super::reading::Ages;
use crate::import::is_staged;

/// What was done to accounts after a backup, by bucket and slot.
#[derive(Default)]
pub(super) struct Restrictions(BTreeMap<BucketId, BTreeMap<u32, Vec<Change>>>);

/// What some block did to an account.
#[derive(Clone, Copy)]
pub(super) struct Change {
    /// A bucket is adopted only once its hand-over is anchored, so this orders changes across shards.
    pub(super) anchored: MainHeight,
    pub(super) shard: ShardId,
    pub(super) height: Height,
    pub(super) alteration: Alteration,
}

/// Another backup, which has a later block of some shard.
pub(super) struct Newer<R> {
    /// By shard.
    pub(super) heights: Vec<Height>,
    pub(super) ages: Ages,
    /// Gives a bucket's accounts.
    pub(super) read: R,
}

impl Restrictions {
    /// Takes each shard's changes in order.
    pub(super) fn take(&mut self, id: AccountId, change: Change) {
        self.0.entry(id.bucket()).or_default().entry(id.slot()).or_default().push(change);
    }

    /// Restricts the accounts of `backup` by those changes, and by any later state that the `newer`
    /// backups have. It puts them among the `changed` ones, and lists them as CSV if there are any.
    pub(super) fn impose(
        mut self,
        (backup, ages): (impl Fn(BucketId) -> Result<Residents>, &Ages),
        newer: &[Newer<impl Fn(BucketId) -> Result<Residents>>],
        changed: &mut BTreeMap<AccountId, Account>,
    ) -> Result<Option<String>> {
        let mut lines = Vec::new();
        for bucket in BucketId::first(BUCKETS) {
            let mut changes = self.0.remove(&bucket).unwrap_or_default();
            let mut later =
                Vec::from_iter(newer.iter().filter(|it| it.ages.get(&bucket) > ages.get(&bucket)));
            if changes.is_empty() && later.is_empty() {
                continue;
            }
            later.sort_by_key(|it| Reverse(it.ages.get(&bucket)));
            let heights = later.first().map_or(&[][..], |it| &it.heights);
            let copies: Vec<_> = later.iter().map(|it| (it.read)(bucket)).collect::<Result<_>>()?;
            let residents = backup(bucket)?;
            for (id, old) in residents.of(bucket).filter(|(_, it)| !it.terms.role.is_hold()) {
                let mut copies = copies.iter().filter_map(|it| it.get(id.slot())).peekable();
                let newest = copies.peek().map_or((old, &[][..]), |it| (*it, heights));
                let changes = changes.remove(&id.slot()).unwrap_or_default();
                // An import gives each account to its first owner, and must be able to do so again.
                let first_owner = next_owner(&changes)
                    .or_else(|| copies.clone().map(|it| it.owner).rfind(|&it| it != old.owner))
                    .filter(|_| is_staged(&old, bucket, &residents));
                let Altered { last, least } = Altered::of(old, newest, changes);
                let mut note = |change| {
                    lines.push((format!("{id},{change},{}", last.owner), change, old.terms.role));
                };
                let mut listed = Vec::new();
                let mut impose = |mut later: Account, name: fn(&str) -> &str| {
                    if Some(later.owner) == first_owner {
                        later.owner = old.owner;
                    }
                    let mut account = changed.get(&id).copied().unwrap_or(old);
                    for change in restrict(&mut account, old.owner, &later) {
                        if !listed.contains(&change) {
                            note(name(change));
                        }
                        listed.push(change);
                        changed.insert(id, account);
                    }
                };
                impose(last, |change| change);
                [least].into_iter().chain(copies).for_each(|it| impose(it, as_lifted));
                lifted(&old, &last).filter(|it| !listed.contains(it)).map(as_lifted).for_each(note);
            }
        }
        Ok((!lines.is_empty()).then(|| as_csv(&lines)))
    }
}

/// If any limit was lowered, a last column has what the account's role in the backup allowed.
fn as_csv(lines: &[(String, &str, Role)]) -> String {
    let has_limits = lines.iter().any(|(_, change, _)| change.starts_with("limit"));
    let last = |cell: &dyn Display| if has_limits { format!(",{cell}") } else { String::new() };
    let lines = lines.iter().map(|(line, _, role)| format!("{line}{}\n", last(&role.limit())));
    format!("account,change,last_owner{}\n{}", last(&"limit_in_backup"), String::from_iter(lines))
}

/// The owner that the first of `changes` to give one gave.
fn next_owner(changes: &[Change]) -> Option<PublicKey> {
    let owner = |it: &Change| match it.alteration {
        Alteration::Owner(owner) => Some((it.anchored, owner)),
        _ => None,
    };
    changes.iter().filter_map(owner).min_by_key(|(anchored, _)| *anchored).map(|(_, owner)| owner)
}

/// An account after its changes.
struct Altered {
    last: Account,
    /// As it would be, had none of them given a right back.
    least: Account,
}

impl Altered {
    /// `newest` is the account in the latest backup, which has each shard up to its `heights`.
    fn of(old: Account, (newest, heights): (Account, &[Height]), mut changes: Vec<Change>) -> Self {
        changes.sort_by_key(|it| it.anchored);
        let take_away = |account: Account, alteration| {
            let gives = match alteration {
                Alteration::Frozen(is_so) | Alteration::Closed(is_so) => !is_so,
                Alteration::Owner(owner) => owner == old.owner,
                Alteration::RemoteDebits(is_on) => is_on,
                Alteration::Limit(limit) => limit > account.terms.role.limit(),
                Alteration::Dismissed | Alteration::Max(_) => false,
            };
            if gives { account } else { alter(account, alteration) }
        };
        let since = changes.iter().filter(|it| heights.get(it.shard.index()) < Some(&it.height));
        Self {
            last: since.map(|it| it.alteration).fold(newest, alter),
            least: changes.iter().map(|it| it.alteration).fold(old, take_away),
        }
    }
}

fn alter(mut account: Account, alteration: Alteration) -> Account {
    match alteration {
        Alteration::Frozen(is_frozen) => account.terms.is_frozen = is_frozen,
        Alteration::Closed(false) => account.terms.is_closed = false,
        // A closing ends the overdraft too, and has no change of the limit beside it.
        Alteration::Closed(true) => {
            account.terms.is_closed = true;
            set_limit(&mut account.terms.role, Amount::ZERO);
        }
        Alteration::Owner(owner) => account.owner = owner,
        Alteration::Dismissed => account.terms.role = Role::Plain,
        Alteration::Limit(limit) => set_limit(&mut account.terms.role, limit),
        // A ceiling is no right to spend, and its change is a lost request like any other.
        Alteration::Max(_) => {}
        Alteration::RemoteDebits(is_on) => account.terms.remote_debits = is_on,
    }
    account
}

/// What was lent stays, since the money that a credit line moves goes with the lost payments.
fn set_limit(role: &mut Role, new: Amount) {
    match role {
        Role::Borrower { limit, .. } => *limit = new,
        Role::Debtor { limit, .. } => *limit = ShortAmount::new(new).unwrap_or(*limit),
        Role::Plain | Role::Officer(_) | Role::Hold { .. } | Role::Capped { .. } => {}
    }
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
        "opted_out" => "opted_in",
        "limit_lowered" => "limit_raised",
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
    if terms.remote_debits && !later.terms.remote_debits {
        terms.remote_debits = false;
        changes.push("opted_out");
    }
    if later.terms.role.limit() < terms.role.limit() {
        set_limit(&mut terms.role, later.terms.role.limit());
        changes.push("limit_lowered");
    }
    if is_officer(terms.role) && (has_old_key || !is_officer(later.terms.role)) {
        terms.role = Role::Plain;
        changes.push("dismissed");
    }
    changes
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Epoch, testing::shard};

    use super::*;

    fn change(at: u64, alteration: Alteration) -> Change {
        Change { anchored: MainHeight(at), shard: shard(0), height: Height(at), alteration }
    }

    /// The lines for account 0, which the backup has at block 2, and other backups at other blocks.
    fn listed(old: Account, changes: &[Change], others: &[(u64, Account)]) -> Vec<String> {
        let id = AccountId::TREASURY;
        let ages = |height| Ages::from([(id.bucket(), (Epoch(0), Height(height)))]);
        let having = |account: Account| move |_| Ok(Residents::from_iter([(id.slot(), account)]));
        let newer = Vec::from_iter(others.iter().map(|&(height, account)| Newer {
            heights: vec![Height(height)],
            ages: ages(height),
            read: having(account),
        }));
        let mut restrictions = Restrictions::default();
        changes.iter().for_each(|it| restrictions.take(id, *it));
        let list = restrictions.impose((having(old), &ages(2)), &newer, &mut BTreeMap::new());
        list.unwrap().unwrap_or_default().lines().skip(1).map(String::from).collect()
    }

    #[test]
    fn the_last_word_is_that_of_the_latest_block_whether_a_store_or_a_backup_has_it() {
        let [first, thief, right] = [1, 2, 3].map(|it| PublicKey([it; 32]));
        let (old, stolen) = (Account::new(first, Amount(5)), Alteration::Owner(thief));
        let recovered = Account { owner: right, ..old };
        let rekeyed = |owner| [format!("0,rekeyed,{owner}")];
        assert_eq!(listed(old, &[change(5, stolen)], &[(5, recovered)]), rekeyed(right));
        assert_eq!(listed(old, &[change(6, stolen)], &[(5, recovered)]), rekeyed(thief));
        assert_eq!(listed(old, &[], &[(6, recovered), (5, alter(old, stolen))]), rekeyed(right));
        assert_eq!(listed(old, &[], &[(1, recovered)]), [""; 0]);

        let (frozen, thaw) = (alter(old, Alteration::Frozen(true)), Alteration::Frozen(false));
        assert_eq!(listed(frozen, &[change(4, thaw)], &[(5, frozen)]), [""; 0]);
        assert_eq!(listed(old, &[change(6, thaw)], &[(5, frozen)]), [format!("0,thawed,{first}")]);
    }

    #[test]
    fn an_opt_out_stands_though_it_was_undone() {
        let mut old = Account::new(PublicKey([1; 32]), Amount(5));
        old.terms.remote_debits = true;
        let changes =
            [(3, false), (4, true)].map(|(at, it)| change(at, Alteration::RemoteDebits(it)));
        assert_eq!(listed(old, &changes, &[]), [format!("0,opted_in,{}", old.owner)]);
    }

    #[test]
    fn a_lowered_limit_stands_whoever_lends_and_though_it_was_raised_again() {
        let (lent, limit) = (Amount(500), |at, it| change(at, Alteration::Limit(Amount(it))));
        let debtor =
            Role::Debtor { lent, limit: ShortAmount::new(lent).unwrap(), max: Role::NO_MAX };
        for role in [Role::Borrower { lent, limit: lent }, debtor] {
            let mut old = Account::new(PublicKey([1; 32]), lent);
            old.terms.role = role;
            let line = |change| [format!("0,{change},{},500", old.owner)];
            assert_eq!(listed(old, &[limit(3, 100)], &[]), line("limit_lowered"));
            assert_eq!(listed(old, &[limit(3, 100), limit(4, 900)], &[]), line("limit_raised"));
            assert_eq!(listed(old, &[limit(3, 900)], &[]), [""; 0]);

            let changes = vec![limit(3, 100), limit(4, 300)];
            let (mut account, least) = (old, Altered::of(old, (old, &[]), changes).least);
            restrict(&mut account, old.owner, &least);
            let can_pay = |it| account.can_pay(old.terms.currency, Amount(it)).is_ok();
            assert_eq!((account.balance, can_pay(100), can_pay(101)), (lent, true, false));
        }
    }

    #[test]
    fn a_closing_ends_the_overdraft_though_the_account_was_reopened() {
        let mut old = Account::new(PublicKey([1; 32]), Amount(900));
        old.terms.role = Role::Borrower { lent: Amount(900), limit: Amount(900) };
        let changes = [(3, true), (4, false)].map(|(at, it)| change(at, Alteration::Closed(it)));
        for changes in [&changes[..1], &changes] {
            let lines = listed(old, changes, &[]);
            assert!(lines.contains(&format!("0,limit_lowered,{},900", old.owner)), "{lines:?}");
        }
    }

    #[test]
    fn the_last_change_counts_whichever_shard_is_read_first() {
        let account = Account::new(PublicKey([1; 32]), Amount(5));
        let frozen = |at, is_frozen| change(at, Alteration::Frozen(is_frozen));
        let changes = vec![frozen(9, false), frozen(9, true), frozen(4, false)];
        assert!(Altered::of(account, (account, &[]), changes).last.terms.is_frozen);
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
        let altered =
            Altered::of(account, (account, &[]), changes.map(|it| change(1, it)).collect());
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

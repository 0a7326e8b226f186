//! Giving sources the money that has been left in their tills, as when a teller stopped in mid-call.
//!
//! A call ends within a minute, so the least that a till has had for two is taken to be left over.
//! This goes by balances and names alone, and so also works on a restored ledger, which has no history
//! or keys. A till that is never idle misleads it, but that only gives a source its own money, which a
//! call then brings again.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{
    AccountId, AccountName, Amount, Digest, Key, Leg, Reference, ScopedKey, ShardId, Step,
    Timestamp,
};
use kedge_service::{Catalog, CatalogReply, Holder, MAX_BULK, Reply, Request, Till};

use super::{
    desk::{Desk, Halt},
    tills::LONGEST_STAY,
};
use crate::{
    Answer, Failure, Task, WaitFor,
    kind::own_key,
    task::{Target, request},
};

/// How long money lies in a till before it goes back. The last part allows for clocks that differ.
const PATIENCE_S: u64 = LONGEST_STAY.as_secs() + 30;
/// The most tills of one shard that are watched at once. The rest wait until those are empty.
const MAX_TILLS: usize = 1 << 16;
/// After so many periods of patience, money in a till is taken to have gone back.
const MAX_PERIODS: u64 = 16;

/// What one teller has seen lying in one shard's tills.
#[derive(Debug, Default)]
pub struct Leftovers(BTreeMap<AccountName, Lying>);

#[derive(Clone, Copy, Debug)]
struct Lying {
    least: Amount,
    /// Looks are counted, and not time, so that an outage does not pass for a long watch.
    looks: u64,
}

impl Leftovers {
    /// The least rest between two looks.
    pub const INTERVAL: Duration = Duration::from_secs(5);

    /// Takes the answer to [`Task::read_tills`], and gives the payments that are due.
    pub fn note(&mut self, tills: &[Holder], now: Timestamp) -> Vec<Task> {
        let (before, mut due) = (std::mem::take(&mut self.0), Vec::new());
        for Holder { account, .. } in tills {
            let Some(name) = account.terms.name.hashed() else { continue };
            let first = Lying { least: account.balance, looks: 0 };
            let Lying { least, looks } = before.get(&name).copied().unwrap_or(first);
            let least = least.min(account.balance);
            if looks * Self::INTERVAL.as_secs() < PATIENCE_S {
                self.0.insert(name, Lying { least, looks: looks + 1 });
            } else {
                due.push(Task::procedure((name, least, now), give_back));
            }
        }
        due
    }
}

impl Task {
    /// Lists the tills of `shard` that have money, which gives [`Answer::Tills`].
    pub fn read_tills(shard: ShardId) -> Self {
        Self::procedure(shard, read_tills).reading()
    }
}

async fn read_tills(desk: Desk, shard: ShardId) -> Result<Answer, Halt> {
    let mut tills = Vec::<Holder>::new();
    loop {
        let question = Request::Catalog(Catalog::Tills { after: tills.last().map(|it| it.id) });
        let reply = desk.ask(Target::Shard(shard), question).await?;
        let Reply::Catalog(CatalogReply::Tills(page)) = reply else { unreachable!() };
        tills.extend(&page);
        if page.len() < MAX_BULK || tills.len() >= MAX_TILLS {
            return Ok(Answer::Tills(tills));
        }
    }
}

/// The list was one member's word. Two agree on which account has a name, and the name says who is paid.
async fn give_back(
    desk: Desk,
    (name, least, now): (AccountName, Amount, Timestamp),
) -> Result<Answer, Halt> {
    let payee: AccountId = Till::named(name).ok_or(Failure::NoSuchName)?.source;
    let [till, source] = desk.accounts([name.into(), payee.into()]).await?;
    let Holder { id: payer, account, .. } = till.ok_or(Failure::NoSuchName)?;
    let (currency, amount) = (account.terms.currency, least.min(account.balance));
    if amount == Amount::ZERO || !account.obeys(desk.custodian()?) || account.terms.is_frozen {
        return Err(Failure::CannotFund(payer).into());
    }
    if !source.is_some_and(|it| it.account.could_take(currency)) {
        return Err(Failure::NoSuchPayee(payee).into());
    }
    // Tellers that come at once meet on one key.
    let key = key_in(period_of(now));
    let step = Step::Pay(Leg { payer, payee, currency, amount, reference: Reference::default() });
    let payment = request(payer, Digest::of(&key.0), [step], key.into());
    Ok(Answer::Transfer(desk.write(payment).await?))
}

/// Whether leftovers may have gone back from `till` at any time `since`.
pub(super) async fn has_gone_back(
    desk: &Desk,
    till: AccountId,
    since: Timestamp,
) -> Result<bool, Halt> {
    let (first, last) = (period_of(since), period_of(desk.began) + 1);
    if last.saturating_sub(first) > MAX_PERIODS {
        return Ok(true);
    }
    let desk = desk.until(WaitFor::Acknowledged);
    for key in (first..=last).map(key_in) {
        let found = desk.replay(ScopedKey { scope: till, key }, Digest::of(&key.0)).await;
        if found.map_err(Halt::aside)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn period_of(time: Timestamp) -> u64 {
    time.0 / 1_000_000 / PATIENCE_S
}

fn key_in(period: u64) -> Key {
    own_key("leftovers", &period)
}

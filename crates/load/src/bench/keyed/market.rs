//! The orders of the workload `marketplace`: a hold, and a little later its capture for three payees.
//!
//! An order is four rows. The first is the hold, as a payment to its own payer, which takes a nonce
//! and in the end changes no balance. The others are the capture's legs, and are due when that is.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Trial};
use kedge_ledger::{AccountId, Amount, BucketMap, Currency, ShardId};
use serde::Deserialize;

use super::{
    Keyed,
    call::{Caller, Key, Keys},
    connections::{Share, Tellers},
    credited::CreditedKeys,
    router::Router,
};
use crate::{BenchError, Outcome, Payment, Row, WorkloadError, bench::clock::Clock};

/// The time from when a hold is due until its capture is.
pub(super) const DWELL_US: u64 = 2_000_000;
/// The fewest and the most accounts of the second currency, for each shard on average.
const ACCOUNTS: (u64, u64) = (32, 2048);
const FUNDS: Amount = Amount(1 << 40);
/// How many of those are opened at once, and how long all of that may take.
const OPENING: (usize, Duration) = (2048, Duration::from_secs(300));

/// The accounts of the second currency. Half of the orders are made by those, each of which stands
/// in for some trial accounts of its shard.
#[derive(Clone, Debug)]
pub struct Market {
    code: String,
    map: BucketMap,
    /// By shard.
    accounts: Vec<Vec<AccountId>>,
    /// The number in each one's name.
    names: HashMap<AccountId, u64, rustc_hash::FxBuildHasher>,
}

/// An account or a hold.
#[derive(Deserialize)]
struct Made<'a> {
    id: &'a str,
}

impl Market {
    /// Opens and funds the accounts, unless an earlier run has.
    pub async fn open(client: &Client, trial: Trial, keyed: &Keyed) -> Result<Self, BenchError> {
        let (evidence, map) = (client.roster().await?, client.refresh_map().await);
        let second = evidence.roster.currencies().find(|it| it.currency != Currency::FIRST);
        let Some((code, issuer)) = second.and_then(|it| Some((it.code()?, it.issuer.account)))
        else {
            return Err(BenchError::SecondCurrency("the ledger has only one".into()));
        };
        let tellers = Tellers::connect(keyed, Share::WHOLE).await?;
        let start = Instant::now();
        let caller = Caller::new(
            Router::new(tellers, Clock { start }, None),
            "settled".into(),
            Clock { start },
            start + OPENING.1,
            None,
            Arc::new(CreditedKeys::new()),
        );
        let shards = map.shards() as u64;
        let count = keyed.named_accounts.unwrap_or(trial.accounts.min(ACCOUNTS.1 * shards));
        let count = count.max(ACCOUNTS.0 * shards);
        // Every run draws the same keys, so that it pays no account a second time.
        let mut keys = Keys::new([0; 32]);
        let open = |number| open_account(&caller, (code, issuer), number, keys.draw());
        let opened: Vec<_> =
            stream::iter(0..count).map(open).buffered(OPENING.0).try_collect().await?;

        let of_shard = |shard| {
            let own =
                Vec::from_iter(opened.iter().copied().filter(|&it| map.shard_of(it) == shard));
            if own.len() < 2 { Err(WorkloadError::TooFewAccounts(shard)) } else { Ok(own) }
        };
        let accounts = ShardId::first(map.shards()).map(of_shard).collect::<Result<_, _>>()?;
        let names = opened.into_iter().zip(0..).collect();
        Ok(Self { code: code.to_owned(), map, accounts, names })
    }

    /// How a call names one of its accounts.
    pub(super) fn spelling(&self, account: AccountId) -> String {
        format!("@{}", name(&self.code, self.names[&account]))
    }

    pub(super) fn code(&self) -> &str {
        &self.code
    }

    /// Makes the order that has these `legs`, each with a key that it may use.
    pub(super) async fn order(&self, caller: &Caller, legs: Vec<(Payment, Key)>) -> Vec<Row> {
        let (hold_key, capture_key) = (legs[0].1, legs[1].1);
        let is_second = legs[0].0.due_us % 2 == 1;
        let in_currency =
            |&(leg, _): &(Payment, Key)| if is_second { self.stand_in(leg) } else { leg };
        let legs = Vec::from_iter(legs.iter().map(in_currency));
        let Payment { due_us, payer, payee, .. } = legs[0];
        let amount = Amount(legs.iter().map(|leg| leg.amount.0).sum());

        let mut hold = Row::unsent(Payment { due_us, payer, payee: payer, amount });
        let currency = if is_second { &format!(r#","currency":"{}""#, self.code) } else { "" };
        let members = format!(r#""from":"{payer}","to":"{payee}","amount":"{amount}"{currency}"#);
        let answer = caller.write("/v1/holds", hold_key, &members, &mut hold).await;

        let due_us = due_us + DWELL_US;
        let mut capture = Row::unsent(Payment { due_us, ..legs[0] });
        if let (Outcome::Credited, Ok(Made { id })) =
            (hold.outcome, serde_json::from_slice(&answer))
        {
            let leg = |it: &Payment| format!(r#"{{"to":"{}","amount":"{}"}}"#, it.payee, it.amount);
            let members = format!(r#""legs":[{}]"#, Vec::from_iter(legs.iter().map(leg)).join(","));
            caller.sleep_until(due_us).await;
            caller
                .write(&format!("/v1/holds/{id}/capture"), capture_key, &members, &mut capture)
                .await;
            if matches!(capture.outcome, Outcome::Refused | Outcome::Declined) {
                // The money is in the hold until that expires.
                capture = Row { outcome: Outcome::Unknown, ..Row::unsent(capture.payment) };
            }
        } else {
            capture.outcome = hold.outcome;
        }
        let row = |leg| Row { payment: Payment { due_us, ..leg }, ..capture };
        [hold].into_iter().chain(legs.into_iter().map(row)).collect()
    }

    /// The same payment in the second currency, between the same shards.
    pub(super) fn stand_in(&self, payment: Payment) -> Payment {
        let twin = |account: AccountId, step| {
            let own = &self.accounts[self.map.shard_of(account).index()];
            // The numbers of one shard's accounts share their low bits.
            let mixed = account.get().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            own[(mixed as usize + step) % own.len()]
        };
        let payer = twin(payment.payer, 0);
        let payee = twin(payment.payee, usize::from(twin(payment.payee, 0) == payer));
        Payment { payer, payee, ..payment }
    }
}

fn name(code: &str, number: u64) -> String {
    format!("bench:{code}:{number}")
}

async fn open_account(
    caller: &Caller,
    (code, issuer): (&str, AccountId),
    number: u64,
    key: Key,
) -> Result<AccountId, BenchError> {
    let refusal = |answer: &[u8]| match String::from_utf8_lossy(answer).trim() {
        "" => BenchError::SecondCurrency("no teller answered".into()),
        text => BenchError::SecondCurrency(text.into()),
    };
    let mut row = Row::unsent(Payment { due_us: 0, payer: issuer, payee: issuer, amount: FUNDS });
    let members = format!(r#""name":"{}","currency":"{code}""#, name(code, number));
    let answer = caller.write("/v1/accounts", key, &members, &mut row).await;
    let id = serde_json::from_slice(&answer).ok().and_then(|it: Made| it.id.parse().ok());
    let id = id.ok_or_else(|| refusal(&answer))?;
    let members =
        format!(r#""from":"{issuer}","to":"{id}","amount":"{FUNDS}","currency":"{code}""#);
    let answer = caller.write("/v1/transfers", key, &members, &mut row).await;
    if row.outcome == Outcome::Credited { Ok(id) } else { Err(refusal(&answer)) }
}

//! What the console asks about currencies, accounts and keys. Programs ask a teller.

use axum::{Extension, Json, Router, extract::Path, routing::get};
use kedge_api::{Error, Malformed, proto};
use kedge_client::Client;
use kedge_ledger::{AccountId, Key, Outcome, ScopedKey};
use kedge_service::{Hold, Holder, Naming, Recorded, Refusal};
use serde::Serialize;

use super::{
    Guest, Problem,
    json::Amount,
    records::{Record, Terms},
};

/// The most holds that are listed.
const MAX_HOLDS: u32 = 25;

pub(super) fn routes() -> Router {
    Router::new()
        .route("/console/currencies", get(currencies))
        .route("/console/accounts/{account}", get(account))
        .route("/console/accounts/{account}/keys/{key}", get(key))
}

#[derive(Serialize)]
struct Currency {
    number: u16,
    code: String,
    decimals: u8,
}

#[derive(Serialize)]
struct Account {
    number: u64,
    nonce: u64,
    /// The ledger has only a hash of a name.
    has_name: bool,
    #[serde(flatten)]
    terms: Terms,
    balance: String,
    held: Amount,
    limit: Amount,
    available: Amount,
    holds: Vec<LiveHold>,
    has_more_holds: bool,
}

#[derive(Serialize)]
struct LiveHold {
    account: u64,
    payee: u64,
    amount: Amount,
    expires_us: u64,
}

#[derive(Serialize)]
struct KeyUse {
    time_us: u64,
    is_final: bool,
    is_cancellation: bool,
    /// Why the request was declined.
    reason: Option<String>,
    metadata: String,
    records: Vec<Record>,
}

async fn currencies(guest: Extension<Guest>) -> Result<Json<Vec<Currency>>, Problem> {
    let (caller, (), _lease) = guest.ledger().admit(guest.sends(())).await?;
    let roster = caller.client.known_roster();
    let named = roster.currencies().filter_map(|it| {
        Some(Currency { number: it.currency.0, code: it.code()?.into(), decimals: it.decimals })
    });
    Ok(Json(named.collect()))
}

async fn account(
    guest: Extension<Guest>,
    Path(name): Path<String>,
) -> Result<Json<Account>, Problem> {
    let (caller, (), lease) = guest.ledger().admit(guest.sends(())).await?;
    caller.limits.pay_for_shared_read(&caller.usage).await;
    let client = caller.client_for(&lease);
    let id = number_of(&client, &name).await?;
    let page = client.holds_of(id, None, MAX_HOLDS).await?;
    let holder @ Holder { account, held, .. } =
        page.payer.ok_or(Error::Refused(Refusal::NoSuchAccount(id)))?;
    let live = |it: &Hold| LiveHold {
        account: it.id.payer.get(),
        payee: it.payee.get(),
        amount: Amount(it.amount.0),
        expires_us: it.expires.0,
    };
    Ok(Json(Account {
        number: id.get(),
        nonce: account.nonce.0,
        has_name: account.terms.name != kedge_ledger::Name::None,
        terms: account.terms.into(),
        balance: holder.own_balance().to_string(),
        held: Amount(held.0),
        limit: Amount(holder.limit().0),
        available: Amount(holder.available().0),
        holds: page.holds.iter().map(live).collect(),
        has_more_holds: page.more,
    }))
}

async fn key(
    guest: Extension<Guest>,
    Path((name, key)): Path<(String, String)>,
) -> Result<Json<Option<KeyUse>>, Problem> {
    let (caller, (), lease) = guest.ledger().admit(guest.sends(())).await?;
    caller.limits.pay_for_shared_read(&caller.usage).await;
    let client = caller.client_for(&lease);
    let key = ScopedKey { scope: number_of(&client, &name).await?, key: Key::of(key.as_bytes()) };
    let Some((shard, ran)) = client.request(key).await? else {
        if client.genesis().is_restored() {
            let why = "nothing is known to have used this key since the ledger was restored from a \
                       backup; only a teller can say whether it was used before";
            return Err(Error::from(Malformed(why.into())).into());
        }
        return Ok(Json(None));
    };
    let first = ran.place.index.saturating_sub(ran.records.len() as u32);
    let records = (first..).zip(&ran.records).map(|(index, &record)| {
        let place = kedge_ledger::Place { index, ..ran.place };
        proto::Record::from(Recorded {
            shard,
            place,
            time: ran.time,
            record,
            anchored: ran.anchored,
        })
        .into()
    });
    Ok(Json(Some(KeyUse {
        time_us: ran.time.0,
        is_final: ran.anchored.is_some(),
        is_cancellation: ran.request.steps.is_empty(),
        reason: match ran.outcome {
            Outcome::Done { .. } => None,
            Outcome::Declined { why, .. } => Some(why.to_string()),
        },
        metadata: String::from_utf8_lossy(&ran.request.metadata).into(),
        records: records.collect(),
    })))
}

/// The account that `text` means, which is a number, `@` and a name, or a sub-account of either.
async fn number_of(client: &Client, text: &str) -> Result<AccountId, Error> {
    if !Naming::is_named(text) {
        let malformed = |_| Malformed("an account is a number below 2^40, or @ and a name".into());
        return Ok(text.parse().map_err(malformed)?);
    }
    let found = client.holders(Naming::parse(text).as_slice()).await?.pop().flatten();
    Ok(found.ok_or_else(|| Malformed("no account has that name; case matters".into()))?.id)
}

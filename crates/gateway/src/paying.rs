//! Following payments for the callers of the `Ledger` service.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::{
    FutureExt, StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use kedge_api::{
    Error, Malformed, Scope, Stage,
    proto::{self, payment::State},
    required,
};
use kedge_client::{Client, Fate, Progress};
use kedge_ledger::{Currency, Flaw, Order, OrderId, Orders, Reference, ShardId, Signed};
use kedge_service::Refusal;

use crate::{
    inlet::Inlet,
    outlet::{Breakoff, Outlet},
    premises::Premises,
    shares::{Awaited, Stake, Stakes, Tally},
    tokens::Caller,
};

/// The longest that a caller can have a payment followed.
const MAX_TIMEOUT: Duration = Duration::from_secs(60);

const BARE: &str = "a transfer with no salt and no reference cannot be told from another caller's, so \
    this call sent nothing. Salt it, or give it a unique reference, and keep its nonce \
    (docs/integrating/paying-by-nonce.md#several-processes-one-payer)";

/// Submits the orders at once, and gives the wait for what becomes of them. `stakes` are what the
/// call holds already.
pub(crate) fn start_payment(
    caller: &Arc<Caller>,
    (request, premises): (proto::PayRequest, Option<Premises>),
    mut stakes: Vec<Stake>,
) -> Result<impl Future<Output = Result<Vec<proto::Payment>, Error>> + use<>, Error> {
    caller.may(Scope::Pay)?;
    let stage = Stage::try_from(&request)?;
    let timeout = match request.timeout_ms {
        0 => Client::TIMEOUT,
        milliseconds => Duration::from_millis(milliseconds.into()).min(MAX_TIMEOUT),
    };
    let orders: Signed<Orders> = required(request.orders, "orders")?;
    if orders.body.0.is_empty() {
        return Err(Refusal::Flawed(Flaw::BatchSize).into());
    }
    if orders.body.has_stray_salt() {
        let why = "only a batch of one transfer can be salted; sign each transfer by itself";
        return Err(Malformed(why.into()).into());
    }
    let lease = caller.limits.forwarded_orders.take(&caller.usage.holdings, orders.body.0.len())?;
    stakes.push(lease.stake());
    let client = caller.client.with_timeout(timeout);
    let stakes = Stakes::new(stakes);
    let fates = if bare_transfers(&orders.body).next().is_some() {
        resend_bare(client, orders, (stage, timeout), stakes).boxed().left_future()
    } else if let Some(premises) = premises {
        submit_on(premises, client, orders, (stage, timeout), stakes).boxed().left_future()
    } else {
        submit_within_shares(&client, (orders, None), stage, stakes)?.map(Ok).right_future()
    };

    // A task of its own keeps the lease for as long as the work lasts, even if the caller goes. The fates
    // then keep it until they are taken, which a stream that is not read leaves undone.
    let caller = caller.clone();
    let fates = tokio::spawn(async move {
        tokio::select! {
            biased;
            fates = fates => Some((fates, lease)),
            _ = caller.until_revoked() => None,
        }
    });
    Ok(async move {
        let (fates, _lease) = fates.await.ok().flatten().ok_or(Error::Unknown)?;
        let fates = fates?;
        if fates.iter().all(|fate| *fate == Fate::Unknown) {
            return Err(Error::Unknown);
        }
        // An error says that the whole call had no effect.
        match &fates[..] {
            [Fate::Refused(error), ..] if fates.iter().all(|it| matches!(it, Fate::Refused(_))) => {
                Err(error.clone())
            }
            _ => Ok(fates.into_iter().map(payment).collect()),
        }
    })
}

/// The transfers that have no salt and no reference, each with its place in the batch.
fn bare_transfers(orders: &Orders) -> impl Iterator<Item = (usize, OrderId)> {
    let is_salted = orders.is_salted();
    orders.0.iter().enumerate().filter_map(move |(at, order)| match order {
        Order::Pay(it) if !is_salted && it.reference == Reference::default() => Some((at, it.id())),
        _ => None,
    })
}

/// Two callers can sign the very same bare transfer, and would both be told of one payment. So none is
/// made here, but a saved one that has been made still gets its outcome.
async fn resend_bare(
    client: Client,
    orders: Signed<Orders>,
    (stage, timeout): (Stage, Duration),
    mut stakes: Stakes,
) -> Result<Vec<Fate>, Error> {
    let (began, bare) = (Instant::now(), Vec::from_iter(bare_transfers(&orders.body)));
    let remaining = || client.with_timeout(timeout.saturating_sub(began.elapsed()));
    stakes
        .wait_for(&bare.iter().map(|(_, id)| Some(client.shard_of(id.payer))).collect(), false)?;
    let ensure_used = async |&(_, id): &(usize, OrderId)| match client.account(id.payer).await? {
        Some(payer) if id.nonce < payer.nonce => Ok(()),
        _ => Err(Error::from(Malformed(BARE.into()))),
    };
    try_join_all(Vec::from_iter(bare.iter().map(ensure_used))).await?;

    // A wait that takes all of its time must leave some for the questions after it.
    let waiting = client.with_timeout(timeout.saturating_sub(began.elapsed()) / 2);
    let mut fates = submit_within_shares(&waiting, (orders, None), stage, stakes)?.await;
    let acknowledged = bare.iter().filter_map(|&(at, _)| match fates[at] {
        Fate::Acknowledged(Progress { recorded, .. }) => Some((at, recorded)),
        _ => None,
    });
    let client = remaining();
    let asked = Vec::from_iter(acknowledged.map(|(at, recorded)| {
        client.was_salted(recorded, None).map(move |answer| (at, recorded, answer))
    }));
    for (at, recorded, answer) in join_all(asked).await {
        match answer {
            Ok(false) => {}
            Ok(true) => fates[at] = Fate::Lookalike(recorded),
            Err(Error::Refused(Refusal::NotKept)) => fates[at] = Fate::NotKept,
            Err(_) => fates[at] = Fate::Unknown,
        }
    }
    Ok(fates)
}

/// Submits the orders only while the ledger has their `premises`.
async fn submit_on(
    premises: Premises,
    client: Client,
    orders: Signed<Orders>,
    (stage, timeout): (Stage, Duration),
    mut stakes: Stakes,
) -> Result<Vec<Fate>, Error> {
    let began = Instant::now();
    let homes = orders.body.0.iter().map(|it| Some(client.shard_of(it.id().payer)));
    stakes.wait_for(&homes.collect(), false)?;
    let committees = premises.check(&client, &orders.body).await?;
    let client = client.with_timeout(timeout.saturating_sub(began.elapsed()));
    Ok(submit_within_shares(&client, (orders, Some(committees)), stage, stakes)?.await)
}

/// It refuses orders whose own shard has its share already. If it is a later stage that has no
/// room, the payment is made all the same, and is answered as soon as it is acknowledged.
fn submit_within_shares(
    client: &Client,
    (orders, only_to): (Signed<Orders>, Option<Vec<(ShardId, u64)>>),
    stage: Stage,
    mut stakes: Stakes,
) -> Result<impl Future<Output = Vec<Fate>> + use<>, Error> {
    let homes = Vec::from_iter(orders.body.0.iter().map(|it| client.shard_of(it.id().payer)));
    let later = |order: &Order| match (stage, order) {
        (Stage::Final, _) => Some(None),
        (Stage::Credited, Order::Pay(transfer)) => Some(Some(client.shard_of(transfer.payee))),
        _ => None,
    };
    let later = BTreeSet::from_iter(orders.body.0.iter().filter_map(later));
    let has_room = later.into_iter().all(|shard| stakes.has_room(shard));
    let stage = if has_room { stage } else { Stage::Acknowledged };
    stakes.wait_for(&homes.iter().copied().map(Some).collect(), false)?;

    let goes_on = move |fates: &[Fate]| {
        let shards =
            fates.iter().zip(&homes).filter_map(|(fate, &home)| awaited(fate, home, stage));
        let is_served = fates.iter().any(|fate| matches!(fate, Fate::Acknowledged(_)));
        let has_room = stakes.wait_for(&shards.collect(), is_served).is_ok();
        // Leaving before the acknowledgement would make the outcome unknown.
        fates.contains(&Fate::Unknown) || (has_room && !stakes.is_in_the_way())
    };
    Ok(client.submit_while((orders, only_to), stage, goes_on))
}

/// Whom an order of a payer on `home` waits for, unless it has reached `stage` or never will.
fn awaited(fate: &Fate, home: ShardId, stage: Stage) -> Option<Awaited> {
    match fate {
        Fate::Unknown => Some(Some(home)),
        Fate::Acknowledged(progress) if !progress.reached(stage) => {
            let ticket = progress.recorded.record.departure().filter(|_| stage == Stage::Credited);
            Some(ticket.map(|(ticket, _)| ticket.destination))
        }
        _ => None,
    }
}

fn payment(fate: Fate) -> proto::Payment {
    match fate {
        Fate::Acknowledged(progress) => progress.into(),
        // An order that comes through this door is in the first currency, and so is all that it is shown.
        Fate::Conflict(other) if other.record.currency() != Currency::FIRST => {
            bare(State::Conflict)
        }
        Fate::Conflict(other) => {
            proto::Payment { state: State::Conflict.into(), ..Progress::new(other).into() }
        }
        Fate::Lookalike(other) => {
            proto::Payment { state: State::Lookalike.into(), ..Progress::new(other).into() }
        }
        Fate::Refused(_) => bare(State::Refused),
        Fate::NotKept => bare(State::NotKept),
        Fate::Unknown => bare(State::Unknown),
    }
}

pub(crate) fn bare(state: State) -> proto::Payment {
    proto::Payment { state: state.into(), ..Default::default() }
}

/// A stream that has its fill of orders is not read until some are answered.
pub(crate) async fn pay_stream(
    caller: &Arc<Caller>,
    requests: Inlet,
    outlet: &Outlet<proto::PayResponse>,
) -> Result<(), Breakoff> {
    let limit = caller.limits.settings.orders_per_stream as usize;
    let (orders, tally) = (Arc::<AtomicUsize>::default(), Arc::<Tally>::default());
    let stake = |count| {
        let orders = orders.clone();
        Stake::own(tally.clone(), count, move || limit.saturating_sub(orders.load(Relaxed)))
    };
    let (mut waits, mut is_reading) = (FuturesUnordered::new(), true);
    loop {
        let (tag, result) = tokio::select! {
            request = requests.message::<proto::PayRequest>(), if is_reading && orders.load(Relaxed) < limit => {
                let Some(request) = request? else {
                    is_reading = false;
                    continue;
                };
                let (tag, count) = (request.tag, request.orders.as_ref().map_or(0, |it| it.orders.len()));
                match start_payment(caller, (request, None), vec![stake(count)]) {
                    Ok(wait) => {
                        orders.fetch_add(count, Relaxed);
                        waits.push(async move { (tag, count, wait.await) });
                        continue;
                    }
                    Err(error) => (tag, Err(error)),
                }
            }
            Some((tag, count, result)) = waits.next() => {
                orders.fetch_sub(count, Relaxed);
                (tag, result)
            }
            else => return Ok(()),
        };
        let (payments, failure) = match result {
            Ok(payments) => (payments, None),
            Err(error) => (Vec::new(), Some(error.into())),
        };
        outlet.send(proto::PayResponse { tag, payments, failure }).await?;
    }
}

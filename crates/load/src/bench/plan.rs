//! What a bench will send.

use std::{iter, path::PathBuf, thread};

use kedge_client::{Client, Trial};
use kedge_ledger::{AccountId, Amount, BucketMap};
use tokio::task::spawn_blocking;

use super::{
    BenchError,
    keys::Keys,
    payers::{self, Learning},
};
use crate::{FileError, Part, Payment, Recipe, Trace, Traffic, Workload};

/// What one of the runtime's threads is given: so many payments a second, or streams to so many
/// leaders. Each leaves it time to spare for bursts.
const WORKER_RATE: f64 = 100_000.0;
const WORKER_SHARDS: f64 = 8.0;

/// Where the payments come from.
#[derive(Clone, Debug)]
pub enum Plan {
    /// A named workload.
    Workload(Recipe),
    /// A trace file. It is read twice, so it cannot be a pipe.
    Trace(PathBuf),
}

pub(super) type Payments = Box<dyn Iterator<Item = Result<Payment, FileError>> + Send>;

/// One part of a plan, which has been read through once and found sound.
pub(super) struct Drawn {
    pub(super) payments: Payments,
    /// The same payments again.
    pub(super) for_reads: Payments,
    pub(super) count: u64,
    pub(super) length_us: u64,
    pub(super) map: BucketMap,
    times_paid: Vec<u8>,
    /// In the order of their second payments, which puts the busy ones first.
    regulars: Vec<AccountId>,
}

/// A [`Drawn`] plan, with its payers' keys and nonces.
pub(super) struct Prepared {
    pub(super) payments: Payments,
    /// The same payments again.
    pub(super) for_reads: Payments,
    pub(super) count: u64,
    /// How long the whole plan goes on sending.
    pub(super) length_us: u64,
    pub(super) learning: Learning,
    pub(super) keys: Keys,
    /// Where the buckets were. Payments are drawn by it, and reported by its shards, to the end.
    pub(super) map: BucketMap,
}

impl Plan {
    /// The workload's recipe, unless this is a trace.
    pub fn recipe(&self) -> Option<Recipe> {
        match self {
            Self::Workload(recipe) => Some(*recipe),
            Self::Trace(_) => None,
        }
    }

    /// How many threads the runtime needs for one part of this plan, on a ledger of so many
    /// `shards`. A thread too many is not free: it is woken whenever another has two things to do.
    pub fn workers(&self, part: Part, shards: usize) -> usize {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let Some(recipe) = self.recipe() else { return cores };
        let whole = recipe.rate / WORKER_RATE + shards as f64 / WORKER_SHARDS;
        ((whole / part.siblings().count() as f64).ceil() as usize).clamp(1, cores)
    }

    /// Whether it is the workload `bulk`.
    pub fn is_bulk(&self) -> bool {
        self.recipe().is_some_and(|recipe| recipe.workload == Workload::Bulk)
    }

    /// Whether it is the workload `marketplace`.
    pub fn is_marketplace(&self) -> bool {
        self.recipe().is_some_and(|recipe| recipe.workload == Workload::Marketplace)
    }

    pub(super) async fn prepare(
        &self,
        client: &Client,
        trial: Trial,
        part: Part,
    ) -> Result<Prepared, BenchError> {
        if self.is_marketplace() {
            return Err(BenchError::NoMarket);
        }
        let Drawn { payments, for_reads, count, length_us, map, times_paid, regulars } =
            self.draw(client, trial, part).await?;
        let keys = spawn_blocking(move || Keys::derive(trial, &regulars));
        let learning = payers::learn(client, &map, &times_paid).await?;
        let keys = keys.await.expect("deriving keys does not panic");
        Ok(Prepared { payments, for_reads, count, length_us, learning, keys, map })
    }

    pub(super) async fn draw(
        &self,
        client: &Client,
        trial: Trial,
        part: Part,
    ) -> Result<Drawn, BenchError> {
        let map = client.refresh_map().await;
        let shards = map.shards();
        let [survey, payments, for_reads]: [Payments; 3] = match self {
            Self::Trace(path) => {
                let open = || Trace::open(path, trial.accounts).map(Box::new);
                [open()?, open()?, open()?]
            }
            Self::Workload(recipe) => {
                let traffic = traffic(client, &map, trial, *recipe).await?.for_part(part);
                [(); 3].map(|()| Box::new(traffic.clone().map(Ok)) as Payments)
            }
        };
        let homes = map.clone();
        let is_ours = move |it: &Payment| part.owns(it.payer, homes.shard_of(it.payer), shards);

        let mut times_paid = vec![0_u8; trial.accounts as usize + 1];
        let mut regulars = Vec::new();
        let (mut count, mut last_due_us) = (0, 0);
        for payment in survey {
            let payment = payment?;
            last_due_us = payment.due_us;
            if is_ours(&payment) {
                let times = &mut times_paid[payment.payer.index()];
                *times = times.saturating_add(1);
                if *times == 2 {
                    regulars.push(payment.payer);
                }
                count += 1;
            }
        }
        let ours = |all: Payments| -> Payments {
            let is_ours = is_ours.clone();
            Box::new(all.filter(move |it| it.as_ref().map_or(true, &is_ours)))
        };
        Ok(Drawn {
            payments: drawn_ahead(ours(payments)),
            for_reads: ours(for_reads),
            count,
            length_us: self.recipe().map_or(last_due_us, |it| (it.seconds * 1e6) as u64),
            times_paid,
            regulars,
            map,
        })
    }
}

/// The same payments, drawn or read on a thread of their own. The bench's loop has enough to do.
fn drawn_ahead(mut payments: Payments) -> Payments {
    const GROUP: usize = 16_384;
    const GROUPS_AHEAD: usize = 16;
    let (ready, groups) = flume::bounded(GROUPS_AHEAD);
    let draw =
        move || Some(Vec::from_iter(payments.by_ref().take(GROUP))).filter(|it| !it.is_empty());
    thread::spawn(move || iter::from_fn(draw).try_for_each(|group| ready.send(group)).ok());
    Box::new(groups.into_iter().flatten())
}

/// Fits a recipe to the money that the accounts have.
async fn traffic(
    client: &Client,
    map: &BucketMap,
    trial: Trial,
    recipe: Recipe,
) -> Result<Traffic, BenchError> {
    if recipe.workload == Workload::Bulk && !trial.custodial {
        return Err(BenchError::NotCustodial);
    }
    let balance = async |account| {
        let account =
            payers::if_up(client.with_timeout(payers::DOWN_AFTER).account(account).await)?;
        Ok::<_, BenchError>(account.flatten().map(|account| account.balance.0))
    };
    let genesis = client.genesis();
    // With the treasury's shard down, the least amounts are the safe ones.
    let reserve = balance(AccountId::TREASURY).await?.unwrap_or(genesis.supply.0);
    let mean = genesis.supply.0.saturating_sub(reserve) / trial.accounts.max(1);
    let mut traffic = Traffic::new(recipe, map, trial.accounts, Amount(mean))?;
    if let Some((payer, needed)) = traffic.hot_payer()
        && balance(payer).await?.is_some_and(|balance| balance / 2 < needed.0)
    {
        traffic.pay_from_treasury(map);
    }
    Ok(traffic)
}

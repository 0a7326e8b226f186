//! Opening and funding the accounts. Every request but a funding is safe to repeat under a new key.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::Client;
use kedge_ledger::{
    AccountId, AccountName, Amount, BUCKETS, Currency, Decline, Key, Leg, MAX_STEPS, PublicKey,
    Reference, SecretKey, Step,
};
use kedge_service::{Holder, Naming};
use kedge_teller::{Answer, Call, Custodian, Failure, Keyring, Status, Task, WaitFor};
use kedge_teller_server::Handle;

use super::{
    OPENING_BALANCE,
    file::Customer,
    survey::{CHUNKS_AT_ONCE, Owners, Pending, Survey, balance},
    tills::{TillId, find_tills, till_name, tills_of},
};
use crate::{
    flaws::Flaws,
    output::{self, grouped},
};

/// How long to wait after a round that has left something undone.
const PAUSE: Duration = Duration::from_millis(200);
/// How often a log is told of progress. A terminal has a bar.
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// A request's scope, steps and key.
type Request = (AccountId, Vec<Step>, Key);

/// What is known of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Done,
    /// Its key is used, by a decline or by a request that may have been another run's.
    KeyUsed,
    Unknown,
}

/// Another import has taken money out of a till, so what this one has surveyed no longer holds.
#[derive(Debug, thiserror::Error)]
#[error("another import keeps emptying the tills")]
pub(super) struct Overtaken;

/// The account that a currency's opening balances come from.
pub(super) struct Issuer {
    pub(super) account: AccountId,
    pub(super) key: SecretKey,
    /// Whether it has enough only with what an earlier run has left in the wrong tills.
    pub(super) needs_tills_back: bool,
}

pub(super) struct Work<'a> {
    client: &'a Client,
    timeout: Duration,
    owners: Owners,
    lanes: Range<u64>,
    /// Signs openings, as the custodian.
    officer: Handle,
    /// Signs for the tills and the issuers.
    payer: Handle,
    tills: BTreeMap<TillId, AccountId>,
}

impl<'a> Work<'a> {
    /// Opens the tills that `survey` needs, and has the issuers fill them.
    pub(super) async fn begin(
        (client, timeout): (&'a Client, Duration),
        (custodian, stager): (Custodian, SecretKey),
        issuers: &BTreeMap<Currency, Issuer>,
        survey: &Survey,
    ) -> Result<Self> {
        let owners = Owners { custodian: custodian.key.public(), stager: stager.public() };
        let (lanes, tills) = (custodian.lanes.clone(), BTreeMap::new());
        // No key is relied on, so a restored ledger's old keys do not matter.
        let officer = Handle::start(client, custodian.into(), true).await;
        let keys: HashMap<_, _> = issuers.values().map(|it| (it.account, it.key.clone())).collect();
        let own_key = Box::new(move |scope| Some(keys.get(&scope).unwrap_or(&stager).clone()));
        let payer = Handle::start(client, Keyring { custodian: None, own_key }, true).await;
        let mut work = Self { client, timeout, owners, lanes, officer, payer, tills };

        let short = issuers.iter().filter(|(_, issuer)| issuer.needs_tills_back);
        work.empty_tills(&short.map(|(&currency, it)| (currency, it.account)).collect()).await?;

        let mut patience = Patience::new(timeout);
        loop {
            let found = find_tills(client, owners, survey.needs.keys().copied()).await?;
            let absent = survey.needs.keys().filter(|id| !found.contains_key(id));
            let open =
                |&id: &TillId| work.opening(till_name(owners, id), id.currency, owners.stager);
            let openings: Vec<_> = absent.map(open).collect::<Result<_>>()?;
            let fills = fills(issuers, survey, &found)?;
            work.tills = found.into_iter().map(|(id, till)| (id, till.id)).collect();
            patience.note(openings.len() * 2 * MAX_STEPS + fills.len()).await?;
            if !openings.is_empty() {
                work.send(&work.officer, openings, WaitFor::Acknowledged, &mut patience).await?;
            } else if !fills.is_empty() {
                work.send(&work.payer, fills, WaitFor::Credited, &mut patience).await?;
            } else {
                return Ok(work);
            }
        }
    }

    /// Does the pending lines, and gives those that somebody else has opened meanwhile.
    pub(super) async fn import(&self, survey: &Survey) -> Result<Flaws> {
        let bar =
            output::progress("lines imported", survey.sums.values().map(|it| it.pending).sum());
        let chunk = async |run: &kedge_load::SpooledRun| {
            let lines: Vec<Pending> = run.read().collect::<Result<_, _>>()?;
            let count = lines.len() as u64;
            self.import_chunk(lines).await.inspect(|_| bar.inc(count))
        };
        let mut chunks = stream::iter(&survey.pending).map(chunk).buffer_unordered(CHUNKS_AT_ONCE);
        let (mut differences, mut reported) = (Flaws::default(), None::<Instant>);
        while let Some(found) = chunks.try_next().await? {
            if bar.is_hidden() && reported.is_none_or(|it| it.elapsed() >= REPORT_INTERVAL) {
                let [done, all] = [bar.position(), bar.length().unwrap_or(0)].map(grouped);
                output::remark!("{done} of {all} new lines are imported");
                reported = Some(Instant::now());
            }
            found.into_iter().for_each(|(line, difference)| differences.add(line, difference));
        }
        Ok(differences)
    }

    /// Gives the issuers back whatever is in any till, also from an earlier run.
    pub(super) async fn empty_tills(&self, issuers: &BTreeMap<Currency, AccountId>) -> Result<()> {
        let all = issuers.keys().copied().flat_map(tills_of);
        let mut patience = Patience::new(self.timeout);
        loop {
            let mut tills = find_tills(self.client, self.owners, all.clone()).await?;
            tills.retain(|_, till| till.account.balance > Amount::ZERO);
            if tills.is_empty() {
                return Ok(());
            }
            let sweep = |(&TillId { currency, .. }, till): (&TillId, &Holder)| {
                let (payee, reference) = (issuers[&currency], Reference::default());
                (
                    till.id,
                    vec![Step::Sweep { payer: till.id, payee, currency, reference }],
                    new_key(),
                )
            };
            patience.note(tills.len()).await?;
            self.send(
                &self.payer,
                tills.iter().map(sweep).collect(),
                WaitFor::Credited,
                &mut patience,
            )
            .await?;
        }
    }

    async fn import_chunk(&self, mut lines: Vec<Pending>) -> Result<Vec<(u64, String)>> {
        let (mut differences, mut patience) = (Vec::new(), Patience::new(self.timeout));
        let mut keys_used = HashMap::new();
        while !lines.is_empty() {
            patience.note(lines.iter().map(|it| 1 + usize::from(it.1.is_none())).sum()).await?;
            let open = |(it, _): &Pending| {
                let owner = if it.need() == 0 { self.owners.of(it) } else { self.owners.stager };
                self.opening(it.name, it.currency, owner)
            };
            let openings: Vec<_> =
                lines.iter().filter(|it| it.1.is_none()).map(open).collect::<Result<_>>()?;
            self.send(&self.officer, openings, WaitFor::Acknowledged, &mut patience).await?;
            lines = self.still_pending(lines, &mut differences).await?;

            let staged = Vec::from_iter(lines.extract_if(.., |(_, account)| account.is_some()));
            let staged = Vec::from_iter(staged.into_iter().filter_map(|it| Some((it.0, it.1?))));
            let fund = |(customer, account): &(Customer, AccountId)| {
                self.funding(customer, *account, keys_used.get(account).copied().unwrap_or(0))
            };
            let requests = staged.iter().map(fund).collect::<Result<_>>()?;
            let fates =
                self.send(&self.payer, requests, WaitFor::Acknowledged, &mut patience).await?;
            for ((customer, account), fate) in staged.into_iter().zip(fates) {
                if fate != Fate::Done {
                    *keys_used.entry(account).or_default() += u64::from(fate == Fate::KeyUsed);
                    lines.push((customer, Some(account)));
                }
            }
        }
        Ok(differences)
    }

    /// Asks the ledger which of `lines` are still absent or staged.
    async fn still_pending(
        &self,
        lines: Vec<Pending>,
        differences: &mut Vec<(u64, String)>,
    ) -> Result<Vec<Pending>> {
        let names = Vec::from_iter(lines.iter().map(|(it, _)| Naming::Name(it.name)));
        let (holders, mut pending) = (self.client.holders(&names).await?, Vec::new());
        for ((customer, _), holder) in lines.into_iter().zip(holders) {
            let is_pending = self.owners.is_pending(self.client, &customer, holder).await?;
            let Some(holder) = holder.filter(|_| !is_pending) else {
                pending.push((customer, holder.map(|it| it.id)));
                continue;
            };
            let (id, found) = (holder.id, balance(&holder));
            let other =
                (found != customer.balance.into()).then(|| format!("account {id} has {found}"));
            let difference = self.owners.difference(&customer, &holder).or(other);
            differences.extend(difference.map(|it| (customer.line, it)));
        }
        Ok(pending)
    }

    /// The request that funds a staged account.
    ///
    /// An owner can give its account back while another run's funding is on its way. So all runs take
    /// the same keys in turn, and go on to the next only if the account still waits once one is used.
    fn funding(&self, customer: &Customer, account: AccountId, keys_used: u64) -> Result<Request> {
        let till = self.tills.get(&customer.till());
        let till = *till.ok_or(Overtaken)?;
        let key = Key::of([account.get(), keys_used].map(u64::to_le_bytes).as_flattened());
        Ok((till, funding_steps(customer, account, till, self.owners.of(customer)), key))
    }

    fn opening(&self, name: AccountName, currency: Currency, owner: PublicKey) -> Result<Request> {
        let offset = name.bucket().get().wrapping_sub(self.lanes.start) % BUCKETS as u64;
        Ok((
            AccountId::new(self.lanes.start + offset)?,
            vec![Step::Open { owner, currency, name: Some(name) }],
            new_key(),
        ))
    }

    async fn send(
        &self,
        teller: &Handle,
        requests: Vec<Request>,
        wait_for: WaitFor,
        patience: &mut Patience,
    ) -> Result<Vec<Fate>> {
        if requests.is_empty() {
            return Ok(Vec::new());
        }
        let task = |(scope, steps, key): Request| Task::steps(scope, steps, key.into());
        let tasks = requests.into_iter().map(task).collect::<Result<_, _>>()?;
        let answers = teller.call(Call { tasks, wait_for, timeout: self.timeout }).await;
        let fate = |answer| {
            patience.obstacle = match answer {
                Answer::Transfer(it) => {
                    if let Status::Declined { reason, .. } = it.status {
                        ensure!(it.replayed || reason != Decline::InsufficientFunds, Overtaken);
                        patience.obstacle = format!("a request was declined: {reason}");
                        // The keys that earlier runs have used up come to an end.
                        if it.replayed {
                            patience.least_left = usize::MAX;
                        }
                    } else if !it.replayed {
                        return Ok(Fate::Done);
                    }
                    return Ok(Fate::KeyUsed);
                }
                Answer::Failed(Failure::KeyReused) => return Ok(Fate::KeyUsed),
                Answer::Failed(why @ Failure::BadLane(_)) => bail!(why),
                Answer::Failed(Failure::NotAllowed(lane)) if self.lanes.contains(&lane.get()) => {
                    bail!(Failure::NoOfficer)
                }
                Answer::Failed(why) => why.to_string(),
                _ => "a payment between shards is late".into(),
            };
            Ok(Fate::Unknown)
        };
        answers.into_iter().map(fate).collect()
    }
}

fn new_key() -> Key {
    Key(rand::random())
}

/// The steps that give a staged account its balance, and then to its owner. Only the stager can sign
/// them, and only while it owns the account.
fn funding_steps(
    customer: &Customer,
    account: AccountId,
    till: AccountId,
    owner: PublicKey,
) -> Vec<Step> {
    let (currency, reference) = (customer.currency, OPENING_BALANCE);
    let pay = |payer, payee, amount| {
        (amount > Amount::ZERO).then_some(Step::Pay(Leg {
            payer,
            payee,
            currency,
            amount,
            reference,
        }))
    };
    let (lent, limit) = (customer.lent(), customer.limit);
    let steps = [
        (lent > Amount::ZERO).then_some(Step::Limit { account, till, limit: lent }),
        pay(till, account, customer.savings()),
        pay(account, till, customer.debt()),
        (limit < lent).then_some(Step::Limit { account, till, limit }),
        Some(Step::Rekey(account, owner)),
    ];
    steps.into_iter().flatten().collect()
}

/// The issuers' payments that bring each of the `found` tills up to what it needs.
fn fills(
    issuers: &BTreeMap<Currency, Issuer>,
    survey: &Survey,
    found: &BTreeMap<TillId, Holder>,
) -> Result<Vec<Request>> {
    let mut requests = Vec::new();
    for (id @ &TillId { currency, .. }, till) in found {
        let amount =
            Amount(survey.needs[id].saturating_sub(till.account.balance.into()).try_into()?);
        if amount > Amount::ZERO {
            let (payer, reference) =
                (issuers.get(&currency).ok_or(Overtaken)?.account, Reference::default());
            requests.push((
                payer,
                vec![Step::Pay(Leg { payer, payee: till.id, currency, amount, reference })],
                new_key(),
            ));
        }
    }
    Ok(requests)
}

/// Ends a loop of attempts once it has got nowhere for a while.
struct Patience {
    timeout: Duration,
    least_left: usize,
    since: Instant,
    obstacle: String,
}

impl Patience {
    fn new(timeout: Duration) -> Self {
        Self { timeout, least_left: usize::MAX, since: Instant::now(), obstacle: String::new() }
    }

    /// Is told before each round how much is left to do.
    async fn note(&mut self, left: usize) -> Result<()> {
        if left < self.least_left {
            (self.least_left, self.since) = (left, Instant::now());
            return Ok(());
        }
        ensure!(self.since.elapsed() < self.timeout, "{}", self.obstacle);
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }
}

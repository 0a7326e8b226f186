//! `kedge import`: customers and their opening balances, from a file.
//!
//! The ledger's state alone says how far an import has got, so no key need be remembered for long:
//!
//! 1. An account is opened under its name, which members keep unique, for the **stager**. That is a key
//!    which follows from the custodian's, and which only this command signs with.
//! 2. One request pays the account its balance and gives it to its owner. The stager can sign that
//!    only while it owns the account. `Owners::is_pending` sees to an account that is given back, and
//!    the request's key to one that is given back while another run is at work.
//!
//! A request debits only its own bucket, so the issuer first fills a **till** in each.

mod file;
mod lookalikes;
mod survey;
mod tills;
mod work;

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use kedge_ledger::{BUCKETS, Currency, Reference, SecretKey};
use serde_json::json;

pub(crate) use self::tills::is_staged;
use self::{
    file::Sorted,
    lookalikes::Lookalikes,
    survey::{Owners, Sums, Survey},
    tills::{find_tills, tills_of},
    work::{Issuer, Overtaken, Work},
};
use crate::{
    currency::Currencies,
    finality::Unconfirmed,
    flaws::Flaws,
    output::{self, grouped, table},
    target::Connection,
    teller::custody::Custody,
};

/// What statements show beside an opening balance.
const OPENING_BALANCE: Reference = Reference(*b"opening balance\0");
/// The longest wait before the first new survey beside another import. It doubles each time.
const FIRST_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(
    after_help = "The columns are name, currency and balance, and if you like owner and limit. Amounts \
are in minor units, and a balance below zero is a debt. Nothing is sent unless every line is good.

It is safe to run again, with any file: an account gets its opening balance once, and is never changed \
after that. Lines that differ from their accounts are named, and make it exit 1 once the rest is done."
)]
pub(crate) struct Args {
    /// The CSV of customers
    file: PathBuf,
    /// Check the file against the ledger and show its totals, but send nothing
    #[arg(long)]
    dry_run: bool,
    /// Send nothing unless the file's balances add up to this, counting debts against it, in whatever currencies
    #[arg(long, value_name = "MINOR_UNITS", allow_negative_numbers = true)]
    total: Option<i128>,
    /// The currency of every line
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// An issuer's secret key, once for each [default: its key from operator/accounts.seed]
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,
    /// Take every new name for a new customer, also if a spreadsheet may have made it of another
    /// name, as it makes 7 of 007
    // It lets such names be imported in separate runs. Off by default, because each customer whose
    // name was changed would be funded again. See journal/decisions/360-files-that-fail-safe.md.
    #[arg(long, visible_alias = "distinct-zeros")]
    distinct_names: bool,
    /// Confirm that numbers with only zeros after their 15th digit are whole names
    // Off by default, because a spreadsheet rounds long numbers to such names. Give it for a file
    // that no spreadsheet has saved. See journal/decisions/360-files-that-fail-safe.md.
    #[arg(long)]
    round_names: bool,
    #[command(flatten)]
    custody: Custody,
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.custody.run(async |connection, config| {
        let Connection { cluster, client, timeout, .. } = &connection;
        let custodian = config
            .keyring()?
            .custodian
            .filter(|it| it.lanes.end - it.lanes.start >= BUCKETS as u64);
        let custodian =
            custodian.context("that teller has no lanes; run `kedge teller init` again")?;
        let stager = custodian.stager();
        let owners = Owners { custodian: custodian.key.public(), stager: stager.public() };
        let currencies = Currencies::read(client).await?;
        let only = args.currency.as_deref().map(|code| currencies.find(code)).transpose()?;

        let unconfirmed = Unconfirmed::begin(&connection);
        let mut flaws = Flaws::default();
        let given = (only, args.total.is_some());
        let sorted = file::sort(&args.file, (cluster, &currencies), given, &mut flaws);
        let sorted = sorted.with_context(|| format!("cannot read {}", args.file.display()))?;
        args.ensure_total(&sorted, &flaws)?;
        let mut survey = Survey::make(client, &sorted, owners, &mut flaws).await?;
        if !args.distinct_names {
            let (currencies, listed, takes_round) =
                (&currencies, &survey.listed[..], args.round_names);
            let lookalikes = Lookalikes { client, currencies, owners, listed, takes_round };
            lookalikes.check(&survey.pending, &mut flaws).await?;
        }
        flaws.ensure_none()?;
        output::remark!("all {} lines are good", grouped(sorted.lines));
        let issuers = args.issuers(&connection, &currencies, &survey, owners).await?;

        if !args.dry_run {
            let import = async {
                let keys = (custodian, stager);
                let mut again = None;
                let mut pause = FIRST_PAUSE;
                let (work, differences) = loop {
                    let (left, issuers) =
                        again.as_ref().map_or((&survey, &issuers), |(a, b)| (a, b));
                    let attempt = async {
                        let work =
                            Work::begin((client, *timeout), keys.clone(), issuers, left).await?;
                        let differences = work.import(left).await?;
                        anyhow::Ok((work, differences))
                    };
                    match attempt.await {
                        Err(error) if error.is::<Overtaken>() && pause < *timeout => {}
                        ended => break ended?,
                    }
                    tokio::time::sleep(pause.mul_f64(rand::random())).await;
                    pause *= 2;
                    let left = Survey::make(client, &sorted, owners, &mut Flaws::default()).await?;
                    let issuers = args.issuers(&connection, &currencies, &left, owners).await?;
                    again = Some((left, issuers));
                };
                work.empty_tills(&currencies.all().map(|it| (it, currencies.issuer(it))).collect())
                    .await?;
                unconfirmed.await_finality().await?;
                anyhow::Ok((again.map(|(left, _)| left.differences), differences))
            };
            let (surveyed_again, differences) =
                import.await.context("the import has stopped; run it again to finish")?;
            survey.differences = surveyed_again.unwrap_or(survey.differences);
            survey.differences.extend(differences);
        }
        args.report(&currencies, &survey)?;
        survey
            .differences
            .ensure_none_of("these accounts were open already, and are left as they are")
    })
}

impl Args {
    /// A file with a bad line has no total, and is never imported.
    fn ensure_total(&self, &Sorted { lines, total, .. }: &Sorted, flaws: &Flaws) -> Result<()> {
        let Some(wanted) = self.total.filter(|_| flaws.count() == 0) else { return Ok(()) };
        ensure!(
            total == wanted,
            "nothing was sent: the file's {lines} lines add up to {total}, and --total is {wanted}"
        );
        Ok(())
    }

    /// The issuer of each currency that has balances to pay, once it is seen to have enough.
    async fn issuers(
        &self,
        connection: &Connection,
        currencies: &Currencies,
        survey: &Survey,
        owners: Owners,
    ) -> Result<BTreeMap<Currency, Issuer>> {
        let given =
            self.key.iter().map(|file| kedge_client::read_seed(file).map(SecretKey::from_seed));
        let given: Vec<_> = given.collect::<Result<_, _>>()?;
        let tills = find_tills(&connection.client, owners, survey.needs.keys().copied()).await?;
        let mut owed = BTreeMap::<_, u128>::new();
        for (id, need) in &survey.needs {
            let at_hand = tills.get(id).map_or(0, |till| till.account.balance.into());
            *owed.entry(id.currency).or_default() += need.saturating_sub(at_hand);
        }
        let mut issuers = BTreeMap::new();
        for (currency, owed) in owed.into_iter().filter(|&(_, owed)| owed > 0) {
            let (account, code) = (currencies.issuer(currency), currencies.code(currency));
            let found = connection.client.account(account).await?;
            let found = found
                .with_context(|| format!("{code} has not been issued yet; see `kedge status`"))?;
            let mut keys = given.iter().cloned().chain(connection.key(account, None).ok());
            let key = keys.find(|key| key.public() == found.owner).with_context(|| {
                format!("nothing was sent: give the key of account {account}, which issues {code}, with --key")
            })?;
            let (needs_tills_back, mut means) =
                (owed > found.balance.into(), u128::from(found.balance));
            if needs_tills_back {
                for (id, till) in find_tills(&connection.client, owners, tills_of(currency)).await?
                {
                    let need = survey.needs.get(&id).copied().unwrap_or(0);
                    means += u128::from(till.account.balance).saturating_sub(need);
                }
            }
            ensure!(
                owed <= means && !found.terms.is_frozen,
                "nothing was sent: the balances and limits in {code} need {}, and their issuer, account {account}, can pay {}",
                grouped(owed),
                grouped(if found.terms.is_frozen { 0 } else { means })
            );
            issuers.insert(currency, Issuer { account, key, needs_tills_back });
        }
        Ok(issuers)
    }

    fn report(&self, currencies: &Currencies, survey: &Survey) -> Result<()> {
        let value = |(&currency, it): (&Currency, &Sums)| {
            json!({
                "code": currencies.code(currency), "lines": it.lines, "new": it.pending,
                "balances": it.savings.to_string(), "debts": it.debts.to_string(), "limits": it.limits.to_string(),
            })
        };
        let row = |(&currency, it): (&Currency, &Sums)| {
            let [savings, debts, limits] =
                [it.savings, it.debts, it.limits].map(|it| currencies.in_major_units(currency, it));
            [
                currencies.code(currency).into(),
                grouped(it.lines),
                grouped(it.pending),
                savings,
                debts,
                limits,
            ]
        };
        let value = json!({
            "dry_run": self.dry_run, "currencies": Vec::from_iter(survey.sums.iter().map(value)),
            "differing": survey.differences.count(), "uncompared": survey.uncompared,
        });
        if survey.uncompared > 0 {
            let count = grouped(survey.uncompared);
            output::remark!(
                "what {count} open accounts began with is no longer kept, and was not checked"
            );
        }
        output::print(self.custody.target.json, &value, || {
            let sums = table(
                ["currency", ">lines", ">new", ">balances", ">debts", ">limits"],
                survey.sums.iter().map(row),
            );
            let end = if self.dry_run { "nothing was sent" } else { "every line has its account" };
            format!("{sums}\n{end}")
        })
    }
}

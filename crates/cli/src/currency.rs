//! `kedge currency`, and how other commands name a currency.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use kedge_client::{Client, Cluster};
use kedge_ledger::{
    AccountId, Amendment, Clause, Currency, Issue, Opening, PublicKey, Roster, RosterEvidence,
    Signed,
};
use kedge_service::Opened;
use kedge_text::Cell;
use serde_json::json;

use crate::{
    audit,
    output::{self, grouped, table},
    owner,
    provision::Ledger,
    target::{Connection, LONG_TIMEOUT, Target, operator_key},
    teller::init::DEFAULT_FIRST_LANE,
};

/// What the first currency is called until it has a code. ISO 4217 keeps it for "no currency".
const UNNAMED: &str = "XXX";
/// A column holds currencies if its name has one of these words, or has `currency` anywhere.
const CURRENCY_WORDS: &str =
    "ccy cur curr devise divisa moeda moneda monnaie valuta waehrung waers währung waluta";
/// With more decimals, a currency's whole supply is under a billion units.
const USUAL_DECIMALS: u8 = 9;
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add a currency for good, and open its issuer's account with the whole supply
    Add {
        #[command(flatten)]
        definition: Definition,
        /// The number of the issuer's account, which must not be open [default: 4294967296 less the
        /// currency's number]
        #[arg(long, value_name = "ACCOUNT")]
        issuer: Option<AccountId>,
        /// The issuer's public key [default: a key from operator/accounts.seed, like the treasury's]
        #[arg(long, value_name = "PUBLIC_KEY")]
        owner: Option<String>,
        /// Accept more than 9 decimals, though the whole supply is then under a billion units
        #[arg(long)]
        small_supply: bool,
    },
    /// Give the money of the genesis its code, for good. The treasury is its issuer
    Name(Definition),
}

#[derive(clap::Args)]
struct Definition {
    /// Up to 8 capital letters and digits, such as EUR
    #[arg(value_parser = parse_code)]
    code: [u8; 8],
    /// How many digits of an amount come after the decimal point: 2 for EUR, and 0 for JPY
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(0..=18))]
    decimals: u8,
    #[command(flatten)]
    target: Target,
}

/// A ledger's currencies, in order of number.
#[derive(Clone, Debug, Default)]
pub(crate) struct Currencies(Vec<Issue>);

impl From<Vec<Issue>> for Currencies {
    fn from(mut issues: Vec<Issue>) -> Self {
        issues.sort_by_key(|issue| issue.currency);
        Self(issues)
    }
}

impl Currencies {
    pub(crate) async fn read(client: &Client) -> Result<Self> {
        Ok(Self::of(&client.roster().await?.roster))
    }

    /// Enough of the currencies to satisfy `suffice`, or else all. A currency never changes, so any
    /// roster that has it serves, and only its absence needs the word of the main shard.
    pub(crate) async fn read_enough(
        client: &Client,
        suffice: impl Fn(&Self) -> bool,
    ) -> Result<Self> {
        let known = || Some(Self::of(&client.known_roster())).filter(&suffice);
        if let Some(known) = known() {
            return Ok(known);
        }
        let of_a_shard =
            async { client.learn_roster_of_any_shard().await.ok().and_then(|()| known()) };
        tokio::select! {
            all = Self::read(client) => all,
            Some(enough) = of_a_shard => Ok(enough),
        }
    }

    pub(crate) fn of(roster: &Roster) -> Self {
        Vec::from_iter(roster.currencies().copied()).into()
    }

    /// The first currency has none until it is named.
    pub(crate) fn issue(&self, currency: Currency) -> Option<&Issue> {
        self.0.iter().find(|issue| issue.currency == currency)
    }

    pub(crate) fn code(&self, currency: Currency) -> &str {
        self.issue(currency).and_then(Issue::code).unwrap_or(UNNAMED)
    }

    pub(crate) fn issuer(&self, currency: Currency) -> AccountId {
        self.issue(currency).map_or(AccountId::TREASURY, |issue| issue.issuer.account)
    }

    /// An amount as people write it, so that a mistake in the unit shows.
    pub(crate) fn in_major_units(&self, currency: Currency, amount: u128) -> String {
        match self.issue(currency).map_or(0, |issue| issue.decimals) {
            0 => grouped(amount),
            decimals => {
                let (unit, width) = (10u128.pow(decimals.into()), decimals.into());
                format!("{}.{:0width$}", grouped(amount / unit), amount % unit)
            }
        }
    }

    /// Whether the ledger has only its first currency, and no code for that.
    pub(crate) fn are_undefined(&self) -> bool {
        self.0.is_empty()
    }

    /// Every one, the first included.
    pub(crate) fn all(&self) -> impl Iterator<Item = Currency> {
        let later = self.0.iter().map(|it| it.currency).filter(|&it| it != Currency::FIRST);
        [Currency::FIRST].into_iter().chain(later)
    }

    /// The currency with this code, in either case.
    pub(crate) fn find(&self, code: &str) -> Result<Currency> {
        self.all().find(|&it| self.code(it).eq_ignore_ascii_case(code)).with_context(|| {
            let codes = Vec::from_iter(self.all().map(|it| self.code(it))).join(", ");
            format!(
                "the ledger has no currency `{code}`, only {codes}; see `kedge currency --help`"
            )
        })
    }

    /// The definition that the next currency would have.
    pub(crate) fn next(
        &self,
        (code, decimals): ([u8; 8], u8),
        issuer: impl FnOnce(u64) -> Result<Opening>,
    ) -> Result<Issue> {
        let number = u16::try_from(self.all().count())?;
        Ok(Issue { currency: Currency(number), code, decimals, issuer: issuer(number.into())? })
    }
}

pub(crate) fn run(args: Args) -> Result<()> {
    let Some(action) = &args.action else {
        return args.target.run(async |it| {
            let roster = it.client.roster().await?;
            list(&it.client, &roster.roster, Unread::Fails, args.target.json).await
        });
    };
    let (Action::Add { definition, .. } | Action::Name(definition)) = action;
    definition.target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        let Connection { cluster, client, timeout, .. } = &connection;
        let (known, name) =
            (Currencies::read(client).await?, (definition.code, definition.decimals));
        let made = known.0.iter().find(|issue| issue.code == definition.code).copied();
        let wanted = match action {
            Action::Name(_) => first(client, name).await?,
            Action::Add { issuer, owner, small_supply, .. } => {
                if made.is_none() && !small_supply {
                    ensure_ample_supply(definition)?;
                }
                let made = made.filter(|issue| issue.currency != Currency::FIRST);
                let owner = owner.as_deref().map(|text| owner::parse(text, cluster)).transpose()?;
                let owner = owner.or(made.map(|issue| issue.issuer.owner));
                let issuer = issuer.or(made.map(|issue| issue.issuer.account));
                let next = known.next(name, |number| opening(cluster, number, issuer, owner))?;
                Issue { currency: made.map_or(next.currency, |issue| issue.currency), ..next }
            }
        };
        match made.or(known.issue(wanted.currency).copied()) {
            Some(made) => ensure_same(&made, &wanted)?,
            None => reserve_issuer(&connection, &wanted).await?,
        }
        let issue = made.unwrap_or(wanted);
        let evidence = amend(cluster, client, issue).await?;
        Ledger::keep_roster_beside(&definition.target.cluster, &evidence);
        await_supply(client, issue, *timeout).await?;
        list(client, &evidence.roster, Unread::IsLeftOut, definition.target.json).await
    })
}

/// Every currency has the same supply in minor units, and neither that nor its decimals can change.
fn ensure_ample_supply(&Definition { decimals, .. }: &Definition) -> Result<()> {
    let hundredths = i64::MAX.unsigned_abs() / 10u64.pow(decimals.saturating_sub(2).into());
    ensure!(
        decimals <= USUAL_DECIMALS,
        "nothing was sent: with {decimals} decimals, all accounts together could never hold more than \
         {}.{:02} units of this currency. Count it in a larger unit, with --decimals {USUAL_DECIMALS} or \
         fewer. If that supply is enough, add --small-supply",
        grouped(hundredths / 100),
        hundredths % 100
    );
    Ok(())
}

/// The definition that gives the first currency this code and these decimals.
pub(crate) async fn first(client: &Client, (code, decimals): ([u8; 8], u8)) -> Result<Issue> {
    let treasury = client.account(AccountId::TREASURY).await?.context("there is no treasury")?;
    let issuer = Opening { account: AccountId::TREASURY, owner: treasury.owner };
    Ok(Issue { currency: Currency::FIRST, code, decimals, issuer })
}

/// Puts `issue` in the roster unless it is there, and waits until its issuer has the supply.
pub(crate) async fn define(
    cluster: &Cluster,
    client: &Client,
    issue: Issue,
    timeout: Duration,
) -> Result<()> {
    amend(cluster, client, issue).await?;
    await_supply(client, issue, timeout).await
}

/// Gives a roster that has `issue`.
async fn amend(cluster: &Cluster, client: &Client, issue: Issue) -> Result<Arc<RosterEvidence>> {
    let evidence = client.roster().await?;
    if evidence.roster.currencies().any(|made| *made == issue) {
        return Ok(evidence);
    }
    let (edition, code) = (evidence.roster.edition().next(), issue.code().unwrap_or_default());
    let amendment = Amendment { edition, clause: Clause::Currency(issue) };
    let signed = Signed::new(cluster.genesis.id(), amendment, operator_key(cluster)?);
    let made = client.amend(&signed).await;
    made.with_context(|| format!("{code} may not be defined yet; run this again"))
}

async fn await_supply(client: &Client, issue: Issue, timeout: Duration) -> Result<()> {
    let (code, account) = (issue.code().unwrap_or_default(), issue.issuer.account);
    let began = Instant::now();
    loop {
        match client.account(account).await.map(|it| it.filter(|it| !issue.is_reserved_as(it))) {
            Ok(Some(issuer)) if issuer.terms.currency == issue.currency => return Ok(()),
            Ok(Some(_)) => bail!(
                "account {account} was opened before {code} could be issued, so {code} will never \
                 have money; add the currency under another code"
            ),
            _ => ensure!(
                began.elapsed() < timeout,
                "{code} is defined, and is issued as soon as the shard of account {account} works; \
                 see `kedge status`"
            ),
        }
        tokio::time::sleep(POLL).await;
    }
}

fn opening(
    cluster: &Cluster,
    number: u64,
    account: Option<AccountId>,
    owner: Option<PublicKey>,
) -> Result<Opening> {
    let account = account.map_or_else(|| AccountId::new(DEFAULT_FIRST_LANE - number), Ok)?;
    let owner = owner.or_else(|| Some(cluster.trial?.key(account).public()));
    Ok(Opening { account, owner: owner.context("give the issuer's public key with --owner")? })
}

/// The treasury may have had another owner when the first currency was named.
fn ensure_same(made: &Issue, wanted: &Issue) -> Result<()> {
    let is_same_issuer = made.issuer == wanted.issuer || wanted.currency == Currency::FIRST;
    ensure!(
        Issue { issuer: wanted.issuer, ..*made } == *wanted && is_same_issuer,
        "currency {} is {} already, with {} decimals and the issuer {}, and that never changes",
        made.currency,
        made.code().unwrap_or_default(),
        made.decimals,
        made.issuer.account
    );
    Ok(())
}

/// The main shard cannot see accounts, and an amendment is for good. So the issuer's is taken first.
async fn reserve_issuer(connection: &Connection, issue: &Issue) -> Result<()> {
    let (client, account) = (&connection.client, issue.issuer.account);
    if issue.currency == Currency::FIRST {
        return Ok(());
    }
    ensure!(
        account.get() < DEFAULT_FIRST_LANE,
        "the issuer's number must be below {DEFAULT_FIRST_LANE}, or a teller could take it first"
    );
    // A currency that the backup has, and the new roster not yet, would get a second supply.
    if client.genesis().is_restored() {
        let found = audit::audit(client, &connection.cut(None).await?).await?;
        ensure!(
            found.ok,
            "this restored ledger fails its audit; run `kedge bootstrap` again, which defines the \
             currencies of its backup:\n  {}",
            found.findings.join("\n  ")
        );
    }
    ensure!(
        client.appoint(operator_key(&connection.cluster)?, &[issue.reservation()]).await?
            == [Opened::Open],
        "account {account} is open, and an issuer must be new; choose another --issuer"
    );
    Ok(())
}

/// What comes of an issuer that cannot be read. A command that has defined a currency must not fail.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unread {
    Fails,
    IsLeftOut,
}

async fn list(client: &Client, roster: &Roster, unread: Unread, json: bool) -> Result<()> {
    let currencies = Currencies::of(roster);
    let issuers = join_all(currencies.all().map(|it| client.account(currencies.issuer(it)))).await;
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    for (currency, left) in currencies.all().zip(issuers) {
        let (code, issuer) = (currencies.code(currency), currencies.issuer(currency));
        let Currency(number) = currency;
        let decimals = currencies.issue(currency).map_or(0, |issue| issue.decimals);
        let supply =
            if currency == Currency::FIRST { client.genesis().supply } else { Currency::SUPPLY };
        let is_reserved =
            |it: &_| currencies.issue(currency).is_some_and(|issue| issue.is_reserved_as(it));
        let issued = match left {
            Err(error) if unread == Unread::IsLeftOut => {
                output::remark!("warning: the issuer of {code} cannot be read: {error}");
                None
            }
            left => {
                let left = left?.filter(|it| it.terms.currency == currency && !is_reserved(it));
                Some(supply.saturating_sub(left.map_or(supply, |it| it.balance)))
            }
        };
        values.push(json!({ "number": number, "code": code, "decimals": decimals, "issuer": issuer, "issued": issued.map(|it| it.to_string()) }));
        rows.push([
            number.to_string(),
            code.to_owned(),
            decimals.to_string(),
            issuer.to_string(),
            issued.map_or_else(|| "?".to_owned(), grouped),
        ]);
    }
    let for_people = || table([">number", "code", ">decimals", ">issuer", ">issued"], rows);
    output::print(json, &json!({ "currencies": values }), for_people)
}

/// Whether a column with this name holds currencies.
pub(crate) fn names_currency(name: Cell) -> bool {
    // In Windows-1252, the one such letter of these words is not UTF-8.
    let name = name.lossy_text().to_lowercase().replace(char::REPLACEMENT_CHARACTER, "ä");
    let mut words = name.split(|it: char| !it.is_alphabetic());
    name.contains("currency") || words.any(|word| CURRENCY_WORDS.split(' ').any(|it| it == word))
}

pub(crate) fn parse_code(text: &str) -> Result<[u8; 8]> {
    let mut code = [0; 8];
    let is_legal = |letter: u8| letter.is_ascii_uppercase() || letter.is_ascii_digit();
    ensure!(
        (1..=code.len()).contains(&text.len()) && text.bytes().all(is_legal),
        "a code has 1 to 8 capital letters and digits"
    );
    ensure!(text != UNNAMED, "{UNNAMED} stands for the first currency until that has a code");
    code[..text.len()].copy_from_slice(text.as_bytes());
    Ok(code)
}

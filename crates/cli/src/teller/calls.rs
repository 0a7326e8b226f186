//! `kedge account`, `kedge hold` and `kedge transfer`. Each is one call of the teller's API, answered
//! by a teller inside the command.

use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use jiff::SignedDuration;
use kedge_client::Cluster;
use kedge_ledger::{Amount, Genesis, Label, SecretKey};
use kedge_teller::{Custodian, Keyring};
use kedge_teller_server::{Acceptance, Config, Counter};
use serde_json::{Map, Value, json};

use super::{answers::show, custody::Custody};
use crate::{
    naming::{AccountRef, parse_name},
    output, owner,
    pay::{parse_amount, salt},
    target::{Connection, LONG_TIMEOUT},
};

/// What the API writes as null.
const NO_BOUND: &str = "none";

const HELP: &str = "\
An account is its number or @NAME, and a sub-account is PARENT~LABEL. Amounts are in minor units. With --json, the answer is that of the \
teller's HTTP API.

Exit codes: 0 done, 1 refused, 3 declined, cancelled or returned, 5 made but not settled in time, 6 unknown. After \
5 or 6, run it again with the --idempotency-key that it printed.";

/// An action, and who does it.
#[derive(clap::Args)]
#[command(after_help = HELP)]
pub(crate) struct Args<A: clap::Subcommand> {
    #[command(subcommand)]
    action: A,
}

#[derive(clap::Args)]
pub(crate) struct Actor {
    /// Sign with this owner's secret key, and use no teller's folder
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    custody: Custody,
}

#[derive(clap::Args)]
pub(crate) struct Writer {
    #[command(flatten)]
    naming: KeyArgs,
    #[command(flatten)]
    actor: Actor,
}

#[derive(clap::Args)]
struct KeyArgs {
    /// The same key again gives the first outcome, and does nothing more [default: a new one]
    #[arg(long, value_name = "TEXT")]
    idempotency_key: Option<String>,
    /// On a restored ledger: the first 8 digits of its id, to say that the key was chosen since the restore
    #[arg(long, value_name = "HEX", value_parser = salt::parse_mark, requires = "idempotency_key")]
    ledger: Option<salt::Mark>,
}

#[derive(clap::Args)]
pub(crate) struct Subject {
    /// Its number, or @NAME
    account: AccountRef,
    #[command(flatten)]
    writer: Writer,
}

#[derive(clap::Args)]
pub(crate) struct Parties {
    /// Who pays
    from: AccountRef,
    /// Who is paid
    to: AccountRef,
    /// The currency of both [default: the first]
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// Up to 16 bytes of text, 32 hexadecimal digits or a UUID, for both statements
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
}

#[derive(clap::Subcommand)]
pub(crate) enum AccountAction {
    /// Open an account under a name of your own, unless it is open
    Open {
        /// Up to 128 ASCII letters, digits and ._:@+=-
        #[arg(value_parser = |text: &str| { let name = text.strip_prefix('@').unwrap_or(text); parse_name(name).map(|_| name.to_owned()) })]
        name: String,
        /// The only money that it will hold [default: the first currency]
        #[arg(long, value_name = "CODE")]
        currency: Option<String>,
        /// Open a sub-account of this account. The name is then its label, of up to 12 characters
        #[arg(long, value_name = "ACCOUNT", conflicts_with = "owner")]
        parent: Option<AccountRef>,
        /// Its owner's public key [default: the custodian's]
        #[arg(long, value_name = "PUBLIC_KEY")]
        owner: Option<String>,
        #[command(flatten)]
        actor: Actor,
    },
    /// Show an account's currency, balance, holds, limit and owner
    Show {
        /// Its number, or @NAME
        account: AccountRef,
        #[command(flatten)]
        actor: Actor,
    },
    /// List an account's sub-accounts
    List {
        /// Its number, or @NAME
        parent: AccountRef,
        /// Where to go on from, as `next` gave it
        #[arg(long, value_name = "LABEL")]
        from: Option<Label>,
        #[command(flatten)]
        actor: Actor,
    },
    /// Stop an account from paying. It still receives
    Freeze(Subject),
    /// Let it pay again
    Unfreeze(Subject),
    /// Have an account send new payments back. It can still pay out
    Close(Subject),
    /// Let it receive again
    Reopen(Subject),
    /// Give an account to another key, as its owner or as a recovery officer
    Rekey {
        #[command(flatten)]
        subject: Subject,
        /// The new owner's public key
        #[arg(long, value_name = "PUBLIC_KEY")]
        owner: String,
    },
    /// Set the most that payments may bring an account's balance to
    Max {
        #[command(flatten)]
        subject: Subject,
        /// In minor units, or `none`
        #[arg(value_parser = parse_bound)]
        amount: String,
    },
    /// Let entries that began in other buckets debit an account, or stop that
    RemoteDebits {
        #[command(flatten)]
        subject: Subject,
        /// Whether they may
        #[arg(action = clap::ArgAction::Set, value_name = "true|false")]
        allowed: bool,
    },
    /// Have the ledger take over an overdraft that another account has funded, and repay that account
    Convert {
        #[command(flatten)]
        subject: Subject,
        /// The account that is repaid
        #[arg(long, value_name = "ACCOUNT")]
        lender: AccountRef,
        /// All that it has lent, as `kedge account show` gives it
        #[arg(long, value_name = "AMOUNT")]
        lent: Amount,
    },
    /// Set how far an account may overdraw
    Limit {
        #[command(flatten)]
        subject: Subject,
        /// In minor units; 0 ends the overdraft
        amount: Amount,
        /// The account that lends or is repaid [default: the ledger if it allows debts, or else the float, or whoever history shows to be owed]
        #[arg(long, value_name = "ACCOUNT")]
        lender: Option<AccountRef>,
    },
}

#[derive(clap::Subcommand)]
pub(crate) enum HoldAction {
    /// Set money aside for a payee
    Place {
        #[command(flatten)]
        parties: Parties,
        /// How much
        #[arg(value_parser = parse_amount)]
        amount: Amount,
        /// When it is released, such as 15m or 72h [default: that of the API]
        #[arg(long, value_name = "TIME")]
        expires_in: Option<SignedDuration>,
        #[command(flatten)]
        writer: Writer,
    },
    /// Pay a hold's payee, and give the rest back
    Capture {
        /// The hold's id
        #[arg(value_parser = parse_id)]
        id: String,
        /// How much [default: all]
        #[arg(value_parser = parse_amount)]
        amount: Option<Amount>,
        /// Leave the rest in the hold
        #[arg(long)]
        keep: bool,
        #[command(flatten)]
        writer: Writer,
    },
    /// Set what a hold has, or how long it lasts
    Adjust {
        /// The hold's id
        #[arg(value_parser = parse_id)]
        id: String,
        /// What it is to have; 0 releases it [default: what it has]
        #[arg(required_unless_present = "expires_in")]
        amount: Option<Amount>,
        /// When it is released, such as 15m or 72h from now [default: when it would have been]
        #[arg(long, value_name = "TIME")]
        expires_in: Option<SignedDuration>,
        #[command(flatten)]
        writer: Writer,
    },
    /// Give all of a hold back
    Release {
        /// The hold's id
        #[arg(value_parser = parse_id)]
        id: String,
        #[command(flatten)]
        writer: Writer,
    },
    /// Show a hold, or how it ended
    Show {
        /// The hold's id
        #[arg(value_parser = parse_id)]
        id: String,
        #[command(flatten)]
        actor: Actor,
    },
    /// List an account's live holds
    List {
        /// Its number, or @NAME
        account: AccountRef,
        /// Where to go on from, as `next` gave it
        #[arg(long, value_name = "CURSOR", value_parser = parse_id)]
        from: Option<String>,
        #[command(flatten)]
        actor: Actor,
    },
}

#[derive(clap::Subcommand)]
pub(crate) enum TransferAction {
    /// Pay an amount
    Pay {
        #[command(flatten)]
        parties: Parties,
        /// How much
        #[arg(value_parser = parse_amount)]
        amount: Amount,
        #[command(flatten)]
        writer: Writer,
    },
    /// Pay all that an account has, apart from what is held or lent
    Sweep {
        #[command(flatten)]
        parties: Parties,
        #[command(flatten)]
        writer: Writer,
    },
    /// Run several steps, of which all happen or none
    Entry {
        /// A step as the API takes it, such as '{"from": "@ann~promo", "to": "@shop", "up_to": "500"}'
        #[arg(required = true, value_name = "STEP", value_parser = |text: &str| serde_json::from_str::<Map<_, _>>(text))]
        steps: Vec<Map<String, Value>>,
        #[command(flatten)]
        writer: Writer,
    },
    /// Pay a transfer back, in whole or in part
    Refund {
        /// The transfer's id
        #[arg(value_parser = parse_id)]
        id: String,
        /// How much [default: all that is left]
        #[arg(value_parser = parse_amount)]
        amount: Option<Amount>,
        /// Which leg of a split, from 0
        #[arg(long, value_name = "N")]
        leg: Option<u8>,
        /// Pass the payer's limit and a freeze, on the ledger's credit
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        writer: Writer,
    },
    /// Show a transfer
    Show {
        /// The transfer's id
        #[arg(value_parser = parse_id)]
        id: String,
        #[command(flatten)]
        actor: Actor,
    },
}

pub(crate) fn account(Args { action }: Args<AccountAction>) -> Result<()> {
    let change = |Subject { account, writer }, body| {
        writer.write("PATCH", &format!("accounts/{account}"), body)
    };
    match action {
        AccountAction::Open { name, currency, parent, owner, actor } => actor.call(
            ("POST", "accounts"),
            None,
            json!({ "name": name, "currency": currency, "parent": text(parent), "owner": owner }),
        ),
        AccountAction::Show { account, actor } => actor.read(&format!("accounts/{account}")),
        AccountAction::List { parent, from, actor } => {
            let from = from.map(|from| format!("&from={from}")).unwrap_or_default();
            // In a query, a plus sign stands for a space.
            actor.read(&format!("accounts?parent={parent}{from}").replace('+', "%2B"))
        }
        AccountAction::Freeze(subject) => change(subject, json!({ "frozen": true })),
        AccountAction::Unfreeze(subject) => change(subject, json!({ "frozen": false })),
        AccountAction::Close(subject) => change(subject, json!({ "closed": true })),
        AccountAction::Reopen(subject) => change(subject, json!({ "closed": false })),
        AccountAction::Rekey { subject, owner } => change(subject, json!({ "owner": owner })),
        AccountAction::Max { subject, amount } => change(subject, json!({ "max": amount })),
        AccountAction::RemoteDebits { subject, allowed } => {
            change(subject, json!({ "remote_debits": allowed }))
        }
        AccountAction::Convert { subject, lender, lent } => {
            change(subject, json!({ "lender": lender.to_string(), "lent": lent.to_string() }))
        }
        AccountAction::Limit { subject, amount, lender } => {
            let lender = lender.map(|it| it.to_string());
            change(subject, json!({ "limit": amount.to_string(), "lender": lender }))
        }
    }
}

pub(crate) fn hold(Args { action }: Args<HoldAction>) -> Result<()> {
    match action {
        HoldAction::Place { parties, amount, expires_in, writer } => {
            let mut body = parties.body(Some(amount));
            body["expires_in_s"] = json!(expires_in.map(|time| time.as_secs()));
            writer.write("POST", "holds", body)
        }
        HoldAction::Capture { id, amount, keep, writer } => {
            let body = json!({ "amount": text(amount), "keep": keep.then_some(true) });
            writer.write("POST", &format!("holds/{id}/capture"), body)
        }
        HoldAction::Adjust { id, amount, expires_in, writer } => {
            let body = json!({ "amount": text(amount), "expires_in_s": expires_in.map(|it| it.as_secs()) });
            writer.write("POST", &format!("holds/{id}/adjust"), body)
        }
        HoldAction::Release { id, writer } => {
            writer.write("POST", &format!("holds/{id}/release"), json!({}))
        }
        HoldAction::Show { id, actor } => actor.read(&format!("holds/{id}")),
        HoldAction::List { account, from, actor } => {
            let query = from.map(|from| format!("?from={from}")).unwrap_or_default();
            actor.read(&format!("accounts/{account}/holds{query}"))
        }
    }
}

pub(crate) fn transfer(Args { action }: Args<TransferAction>) -> Result<()> {
    match action {
        TransferAction::Pay { parties, amount, writer } => {
            writer.write("POST", "transfers", parties.body(Some(amount)))
        }
        TransferAction::Sweep { parties, writer } => {
            writer.write("POST", "sweeps", parties.body(None))
        }
        TransferAction::Entry { steps, writer } => {
            writer.write("POST", "entries", json!({ "steps": steps }))
        }
        TransferAction::Refund { id, amount, leg, force, writer } => {
            let body =
                json!({ "amount": text(amount), "leg": leg, "force": force.then_some(true) });
            writer.write("POST", &format!("transfers/{id}/refunds"), body)
        }
        TransferAction::Show { id, actor } => actor.read(&format!("transfers/{id}")),
    }
}

impl Parties {
    fn body(self, amount: Option<Amount>) -> Value {
        let Self { from, to, currency, reference } = self;
        let (from, to, amount) = (from.to_string(), to.to_string(), text(amount));
        json!({ "from": from, "to": to, "amount": amount, "currency": currency, "reference": reference })
    }
}

impl Writer {
    fn write(self, method: &str, path: &str, body: Value) -> Result<()> {
        self.actor.call((method, path), Some(&self.naming), body)
    }
}

impl KeyArgs {
    /// The key to send, and whether it was chosen for this very ledger. Any other may have been used
    /// on the ledger that this one was restored from.
    fn choose(&self, genesis: &Genesis) -> Result<(String, bool)> {
        let mark = salt::mark(genesis);
        ensure!(
            self.ledger.is_none_or(|named| named == mark),
            "nothing was sent: --ledger names another ledger than this one"
        );
        let key = self.idempotency_key.clone().unwrap_or_else(|| hex::encode(salt::new(genesis)));
        let is_own = self.ledger.is_some() || key.starts_with(&hex::encode(mark));
        Ok((key, is_own))
    }
}

impl Actor {
    fn read(self, path: &str) -> Result<()> {
        self.call(("GET", path), None, Value::Null)
    }

    fn call(
        self,
        (method, path): (&str, &str),
        naming: Option<&KeyArgs>,
        mut body: Value,
    ) -> Result<()> {
        let mut work = async |connection, keyring: Keyring, config: Option<&Config>| {
            let Connection { cluster, client, timeout, .. } = connection;
            if let Some(fields) = body.as_object_mut() {
                complete(fields, &cluster, timeout.min(LONG_TIMEOUT).as_millis())?;
            }
            let genesis = &cluster.genesis;
            let (key, is_own) = naming.map(|it| it.choose(genesis)).transpose()?.unzip();
            let takes_keys = is_own != Some(false) || config.is_some_and(Config::accepts_restore);
            if genesis.is_restored() && !takes_keys {
                let mark = hex::encode(salt::mark(genesis));
                output::remark!("for a key that was chosen since the restore, add --ledger {mark}");
            }
            let filed = config.map_or(Ok(false.into()), Config::acceptance)?;
            let takes_unlisted = is_own == Some(true) || filed.takes_unlisted;
            let acceptance = Acceptance { takes_keys, takes_unlisted, ..filed };
            let counter = Counter::start((&cluster, &client), keyring, acceptance).await?;
            if let Some(key) = &key
                && naming.is_some_and(|it| it.idempotency_key.is_none())
            {
                output::remark!("to send this again, add --idempotency-key {key}");
            }
            let answer = counter.call((method, path), key.as_deref(), &body).await?;
            show(self.custody.target.json, &answer, method != "GET")
        };
        match &self.key {
            None => self.custody.run(async |connection, config| {
                work(connection, config.keyring()?, Some(&config)).await
            }),
            Some(file) => {
                let key = SecretKey::from_seed(kedge_client::read_seed(file)?);
                let keyring = Custodian { key, lanes: 0..0 }.into();
                let target = &self.custody.target;
                target.run_with_timeout(LONG_TIMEOUT, async |it| work(it, keyring, None).await)
            }
        }
    }
}

/// Drops what was not given, and makes sure that an owner is no secret.
fn complete(fields: &mut Map<String, Value>, cluster: &Cluster, timeout_ms: u128) -> Result<()> {
    fields.retain(|_, value| !value.is_null());
    fields.get_mut("max").filter(|it| *it == NO_BOUND).map(Value::take);
    let check_owner = |fields: &mut Map<String, Value>| {
        if let Some(Value::String(text)) = fields.get_mut("owner") {
            *text = owner::parse(text, cluster)?.to_string();
        }
        anyhow::Ok(())
    };
    check_owner(fields)?;
    let steps = fields.get_mut("steps").and_then(Value::as_array_mut).into_iter().flatten();
    steps.filter_map(Value::as_object_mut).try_for_each(check_owner)?;
    fields.insert("timeout_ms".into(), json!(timeout_ms));
    Ok(())
}

fn text(value: Option<impl ToString>) -> Option<String> {
    value.map(|value| value.to_string())
}

fn parse_bound(text: &str) -> Result<String> {
    ensure!(text == NO_BOUND || text.parse::<u64>().is_ok(), "give minor units, or `{NO_BOUND}`");
    Ok(text.to_owned())
}

/// Whatever else it is, an id must stay one part of a path.
fn parse_id(text: &str) -> Result<String> {
    let is_plain = !text.is_empty()
        && text.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_~.@".contains(&it));
    is_plain
        .then(|| text.to_owned())
        .ok_or(anyhow!("give the `id` of an earlier answer, such as 17-4"))
}

//! What `kedge dev` says once its nodes are running.

use std::{
    io::{self, Write},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use kedge_client::{Client, Cluster, Grant, Scope, Stage, Token};
use kedge_ledger::{AccountId, Amount, NodeId, Reference, Seat};

use super::teller::Teller;

use crate::tokens::{DEFAULT_LIFETIME, expiry_in};

/// The first payment waits this long, in case proofs are dear or the machine is busy.
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(120);
/// Its id is the first that `kedge token` never draws.
const CONSOLE: Grant = Grant { id: 1 << 32, scope: Scope::Read };

/// The ledger runs on whatever becomes of this, even if nobody reads stdout any more.
pub(super) async fn greet(
    client: Client,
    cluster: Cluster,
    file: PathBuf,
    proofs: String,
    teller: Option<Teller>,
    with_payment: bool,
) {
    let greeting = async {
        let roster = client.known_roster();
        let (shards, nodes) = (roster.committees.len(), roster.nodes().count());
        let plural = if shards == 1 { "" } else { "s" };
        writeln!(io::stdout(), "ready: {shards} shard{plural}, {nodes} nodes, {}", file.display())?;
        writeln!(io::stdout(), "console: {}", console_link(&cluster)?)?;
        writeln!(io::stdout(), "proofs: {proofs}")?;
        if let Some(teller) = teller {
            writeln!(io::stdout(), "pay through the teller:\n  {}", teller.curl())?;
        }
        if with_payment {
            show_payment(&client, &cluster).await.context("the first payment failed")?;
            writeln!(io::stdout(), "{}", suggestions())?;
        }
        anyhow::Ok(())
    };
    if let Err(error) = greeting.await {
        crate::output::remark!("warning: {error:#}");
    }
}

/// It is plain HTTP, which no browser warns of on loopback. Its token can only read, and it
/// expires, since a browser shows the token itself.
fn console_link(cluster: &Cluster) -> Result<String> {
    let operator = cluster.operator.as_ref().context("the operator's key is not known")?;
    let expires_s = expiry_in(DEFAULT_LIFETIME)?.as_second().try_into()?;
    let token = Token::expiring(cluster.genesis.id(), operator, CONSOLE, expires_s);
    Ok(format!("http://{}/#token={token}", cluster.nodes[&NodeId::Main(Seat::ALL[0])]))
}

async fn show_payment(client: &Client, cluster: &Cluster) -> Result<()> {
    let (payer, payee, amount) = (AccountId::TREASURY, AccountId::new(1)?, Amount(100));
    let key = cluster.trial.context("the treasury's key is not known")?.key(payer);
    let wallet = client.with_timeout(PAYMENT_TIMEOUT).wallet(payer, key);
    let began = Instant::now();
    let payment = wallet.pay(payee, amount, Reference::default()).await?;
    let (source, destination) = (client.shard_of(payer), client.shard_of(payee));
    writeln!(
        io::stdout(),
        "\nPaying {amount} from the treasury on shard {source} to account {payee} on shard \
         {destination}, with nonce {}:",
        payment.transfer().nonce
    )?;
    for (stage, meaning) in [
        (Stage::Acknowledged, "on three disks, and never to be undone"),
        (Stage::Final, "its block is proved, verified and anchored"),
        (Stage::Credited, "the payee can spend it"),
    ] {
        payment.wait(stage).await?;
        let (name, wait_ms) = (stage.to_string(), began.elapsed().as_secs_f64() * 1000.0);
        writeln!(io::stdout(), "  {name:<12} {wait_ms:>7.1} ms   {meaning}")?;
    }
    Ok(())
}

fn suggestions() -> String {
    let kedge = std::env::args().next().unwrap_or_else(|| "kedge".into());
    format!(
        "\nTry next, from this folder in another terminal:\n  \
         {kedge} pay 1 2 250\n  \
         {kedge} statement 2\n  \
         {kedge} account open alice --currency EUR\n  \
         {kedge} transfer pay 131071 @alice 900 --currency EUR\n  \
         {kedge} currency\n  \
         {kedge} status\n  \
         {kedge} bench --workload peak --rate 1000 --seconds 10\n  \
         {kedge} audit\n\
         Ctrl-C stops the ledger, and the same command resumes it."
    )
}

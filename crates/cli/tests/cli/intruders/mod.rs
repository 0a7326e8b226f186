//! What somebody with no credential, with a token, or with one node's folder can do to real nodes.

#![cfg(target_os = "linux")]

mod certificates;
mod instructions;
mod nodes;
mod old_builds;
mod passes;
mod requests;
mod retired_keys;
mod strangers;
mod tokens;
mod wire;

use std::{
    fmt::Display,
    fs, thread,
    time::{Duration, Instant},
};

use kedge_client::{Client, Cluster, Error, Token, TokenError};
use kedge_ledger::{Order, Orders, Signed, Transfer};
use kedge_service::Status;
use tokio::runtime::Runtime;
use tonic::transport::{Certificate, Channel, ClientTlsConfig};

use crate::common::{Dev, succeed};

/// What must happen soon has this long. It takes milliseconds unless the test has failed.
const SOON: Duration = Duration::from_secs(15);

fn issue(dev: &Dev, scope: &str, id: u64) -> Token {
    succeed(&mut dev.kedge(&["token", scope, "--id", &id.to_string()])).trim().parse().unwrap()
}

/// Does `work` with a new client, and so over new connections.
fn as_holder<T>(dev: &Dev, token: &Token, work: impl AsyncFnOnce(Client) -> T) -> T {
    let cluster = Cluster { token: token.clone(), operator: None, ..dev.cluster() };
    let connect = || Client::connect(&cluster).unwrap().with_timeout(SOON);
    Runtime::new().unwrap().block_on(async { work(connect()).await })
}

/// A connection with none of the client's logic.
fn channel(dev: &Dev, node: &str) -> Channel {
    let cluster = dev.cluster();
    let authority = Certificate::from_pem(&cluster.authority);
    let tls = ClientTlsConfig::new().ca_certificate(authority).domain_name(node);
    let address = format!("https://{}", cluster.nodes[&node.parse().unwrap()]);
    Channel::from_shared(address).unwrap().tls_config(tls).unwrap().connect_lazy()
}

/// `message`, with the operator's token.
fn authorized<M>(dev: &Dev, message: M) -> tonic::Request<M> {
    showing(&dev.cluster().token, message)
}

fn showing<M>(token: &impl Display, message: M) -> tonic::Request<M> {
    let (mut request, bearer) = (tonic::Request::new(message), format!("Bearer {token}"));
    request.metadata_mut().insert("authorization", bearer.parse().unwrap());
    request
}

fn signed(dev: &Dev, transfer: Transfer) -> Signed<Orders> {
    let (cluster, orders) = (dev.cluster(), Orders(vec![Order::Pay(transfer)]));
    Signed::new(cluster.genesis.id(), orders, &cluster.trial.unwrap().key(transfer.payer))
}

fn status(dev: &Dev, node: &str) -> Result<Status, Error> {
    let token = dev.cluster().token;
    as_holder(dev, &token, async |client| client.node(node.parse().unwrap()).status().await)
}

fn gauge(dev: &Dev, node: &str, name: &str) -> u64 {
    status(dev, node).unwrap().gauges.get(name).unwrap().used
}

/// The leader of shard 0, and one of its followers.
fn leader_and_follower(dev: &Dev) -> (String, &'static str) {
    let leader = dev.status_with_leaders()["shards"][0]["leader"].as_str().unwrap().to_owned();
    let follower = if leader == "shard-0-0" { "shard-0-1" } else { "shard-0-0" };
    (leader, follower)
}

fn soon(mut holds: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !holds() {
        if began.elapsed() > SOON {
            return false;
        }
        thread::sleep(Duration::from_millis(100));
    }
    true
}

/// Checks how far a node's resident memory rises while what `work` gives is kept.
#[track_caller]
fn assert_grows_by_less<T>(dev: &Dev, node: &str, limit_mib: u64, work: impl FnOnce() -> T) {
    let path = format!("/proc/{}/status", dev.node(node).pid);
    let peak_mib = || {
        let text = fs::read_to_string(&path).unwrap();
        let line = text.lines().find(|line| line.starts_with("VmHWM")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    };
    let before = peak_mib();
    let _held = work();
    thread::sleep(Duration::from_secs(1));
    let growth = peak_mib().saturating_sub(before);
    eprintln!("{node} grew by {growth} MiB");
    assert!(growth < limit_mib, "{node} grew by {growth} MiB, and may grow by {limit_mib}");
}

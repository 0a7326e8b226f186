//! The Rust client. It finds the shard and its leader, retries safely, and never hangs.
//!
//! ```no_run
//! # use kedge_client::{Client, Cluster, Stage};
//! # use kedge_ledger::{AccountId, Amount, Reference, SecretKey};
//! # async fn pay(me: AccountId, key: SecretKey, shop: AccountId) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(&Cluster::load("cluster.toml".as_ref())?)?;
//! let wallet = client.wallet(me, key);
//! let payment = wallet.pay(shop, Amount(250), Reference::default()).await?;
//! payment.wait(Stage::Credited).await?;
//! # Ok(()) }
//! ```
//!
//! There are three ways to pay, each built on the one before: a [`Pipeline`] for signed orders in
//! bulk, [`Client::submit`] for one signed batch, and a [`Wallet`], which also looks after nonces.
//!
//! An order is reported **refused** only if every attempt was certainly without effect. After one
//! broken stream or lost leader it is sent again until its nonce is used, and if the deadline comes
//! first it is reported **unknown**.

mod access;
mod account_reads;
mod allowance;
mod anchored;
mod catalog;
mod client;
mod cluster;
mod corroboration;
mod credential;
mod credit;
mod currencies;
mod detour;
mod forwarding;
mod hearsay;
mod homes;
mod horizon;
mod keys;
mod link;
mod lookout;
mod member;
mod nearest;
mod network;
mod origins;
mod pages;
mod payouts;
mod pipeline;
mod probes;
mod pruning;
mod race;
mod rekeyed;
mod resolver;
mod restored;
mod retired;
mod roster;
mod sections;
mod statement_csv;
mod survey;
mod times;
mod traces;
mod trust;
mod turns;
mod wallet;
mod witnessed;

/// Makes an `async fn` return its future in a box. Without it, every crate and every unit of code
/// generation that awaits the function compiles it again, with all that it awaits in turn.
use async_recursion::async_recursion as boxed;

pub use anchored::{Attested, BadEvidence, Cut};
pub use client::{Client, Fate};
pub use cluster::*;
pub use credit::Figure;
pub use homes::Holdings;
pub use horizon::cut_with_all_acknowledged;
pub use kedge_api::{Error, Grant, Outcome, Progress, Scope, Stage, Token, TokenError, TokenKey};
pub use link::{Ask, Heard, Link, Pipe, Shortcut};
pub use member::Member;
pub use network::{ConnectError, Network, RELAY_WINDOW_BYTES};
pub use payouts::{BatchTag, Label, LegFate, Sight, payout_keys};
pub use pipeline::{Event, EventKind, Events, Pipeline, Submission};
pub use race::Race;
pub use resolver::Resolver;
pub use statement_csv::{csv_header, csv_rows};
pub use survey::Survey;
pub use times::{format_time, parse_time};
pub use trust::{REVOKED, certified_generation, certified_seat, certified_spare};
pub use wallet::{PayError, Payment, Wallet};

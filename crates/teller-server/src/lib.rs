//! The teller as a process. The loop itself is in `kedge-teller`.
//!
//! - A [`Handle`] runs that loop over a client's connections. A Rust program can pay through it directly.
//! - A [`Server`] puts HTTP in front of a handle. `openapi.json`, beside this crate's manifest, is its
//!   specification.
//!
//! ```no_run
//! # use kedge_ledger::{AccountId, Amount, Currency, Key, Reference, SecretKey};
//! # use kedge_teller::{Call, Custodian, Payment, Payout, Task, WaitFor};
//! # async fn pay(client: kedge_client::Client, key: SecretKey, from: AccountId, to: AccountId) -> Result<(), Box<dyn std::error::Error>> {
//! let keyring = Custodian { key, lanes: 0..0 }.into();
//! let teller = kedge_teller_server::Handle::start(&client, keyring, false).await;
//! let legs = [Payout { to, amount: Amount(250), reference: Reference::default() }];
//! let (key, currency) = (Key::of(b"order-1041"), Currency::FIRST);
//! let task = Task::pay(Payment { from, key, currency, legs, deadline: None, metadata: Vec::new() })?;
//! let timeout = std::time::Duration::from_secs(10);
//! let answers = teller.call(Call { tasks: vec![task], wait_for: WaitFor::Settled, timeout }).await;
//! # Ok(()) }
//! ```

mod closings;
mod config;
mod counter;
mod credentials;
mod custodians;
mod directory;
mod driver;
mod expiry;
mod handover;
mod http;
mod intake;
mod lending;
mod links;
mod metrics;
mod old_keys;
mod server;
mod strangers;
mod throttle;
mod token;

pub use config::{Config, ConfigError, ConfigFile, KeysFile, TlsFile};
pub use counter::Counter;
pub use driver::Handle;
pub use http::MAX_BATCH_TRANSFERS;
pub use old_keys::{Acceptance, OldKey, OldKeys};
pub use server::Server;
pub use token::{Action, Permit, TokenError, TokenSecret};

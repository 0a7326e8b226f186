//! Waiting until a command's work on every shard can no longer be lost.

use anyhow::{Context, Result, ensure};
use kedge_ledger::{Edition, Rebuilds};

use crate::target::Connection;

/// What a command has done or seen since it began.
pub(crate) struct Unconfirmed<'a> {
    connection: &'a Connection,
    /// An edition that the roster had reached by then.
    edition: Edition,
}

impl<'a> Unconfirmed<'a> {
    pub(crate) fn begin(connection: &'a Connection) -> Self {
        let edition = connection.client.known_roster().edition().max(connection.cluster.edition);
        Self { connection, edition }
    }

    /// Fails if a shard has lost blocks since the beginning, because those may have held some of it.
    pub(crate) async fn await_finality(self) -> Result<()> {
        let Connection { client, timeout, .. } = self.connection;
        let whole = kedge_client::cut_with_all_acknowledged(client);
        let whole = tokio::time::timeout(*timeout, whole).await.ok();
        whole.context("its changes are not final yet; see `kedge status`")??;
        let roster = &client.roster().await?.roster;
        let losses = Rebuilds::of(roster);
        ensure!(
            roster.shards().all(|it| losses.last_of(it) <= Some(self.edition)),
            "a shard has lost blocks meanwhile, which may have held its changes"
        );
        Ok(())
    }
}

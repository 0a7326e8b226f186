//! `kedge events`

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::Result;
use kedge_events::{Buckets, Error, Filter, Start, Stream};

use crate::{
    naming::{AccountRef, Names},
    output,
    target::Target,
};

const CHUNK_EVENTS: usize = 1024;
/// The rest after the ledger has failed a read.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where to start: `beginning`, `now`, a date or time, or after the event with this id
    #[arg(long, value_name = "START", default_value = "beginning")]
    from: String,
    /// Keep printing events as they become final, and wait out a shard that is down
    #[arg(long)]
    follow: bool,
    /// Only the accounts in these buckets, such as 0-1023
    #[arg(long, value_name = "RANGE")]
    buckets: Option<Buckets>,
    /// Only this account, by its number or as @NAME. It can be given many times
    #[arg(long)]
    account: Option<Vec<AccountRef>>,
    #[command(flatten)]
    target: Target,
}

pub(crate) fn run(Args { from, follow, buckets, account, target }: Args) -> Result<()> {
    target.run(async |connection| {
        let start = Start::parse(&from, connection.cluster.genesis.id())?;
        let mut names = Names::default();
        names.learn(&connection.client, account.iter().flatten()).await?;
        let range = |account| names.number(account).map(|it| it..=it);
        let accounts = account.as_ref().map(|all| all.iter().map(range).collect()).transpose()?;
        let (stream, filter) = (
            Stream::of(connection.client.clone()),
            Filter { buckets, accounts, with_neighbours: false },
        );
        let mut reader = loop {
            match stream.open(start, filter.clone()).await {
                // Another attempt would start at a later `now`.
                Err(error) if follow && error.is_transient() && start != Start::Now => {
                    wait_out(&error).await;
                }
                opened => break opened?,
            }
        };
        if follow && start == Start::Now {
            output::remark!("Following --from {}", stream.wording().cursor(reader.position()));
        }
        let mut lines = Vec::new();
        loop {
            let read = if follow {
                reader.follow(CHUNK_EVENTS).await.map(Some)
            } else {
                reader.read(CHUNK_EVENTS).await
            };
            let events = match read {
                Ok(Some(events)) => events,
                Ok(None) => break,
                Err(error) if follow && error.is_transient() => {
                    wait_out(&error).await;
                    continue;
                }
                Err(error) => return Err(error.into()),
            };
            let wording = stream.wording();
            lines.clear();
            for event in &events {
                wording.write(event, &mut lines);
                lines.push(b'\n');
            }
            io::stdout().write_all(&lines)?;
        }
        let (position, wording) = (reader.position(), stream.wording());
        output::remark!(
            "That is all up to anchored height {}. Go on with --from {}",
            position.anchored(),
            wording.cursor(position)
        );
        Ok(())
    })
}

async fn wait_out(error: &Error) {
    output::remark!("Waiting: {error}");
    tokio::time::sleep(RETRY_PAUSE).await;
}

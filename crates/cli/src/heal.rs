//! `kedge heal`: gives spares the seats of machines that are gone. [`Healer`] decides, and this asks and sends.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use kedge_anchor::{Healer, Sighting, Step};
use kedge_client::{Client, Error, Scope};
use kedge_committee::Moment;
use kedge_ledger::{NodeId, Roster, Spare};
use kedge_node::{StopSignals, probe_spare};
use kedge_service::Request;
use tokio::time::{Instant, sleep};

use crate::{
    dev::tether,
    logging::Logging,
    target::{Connection, Target},
};

/// The rest between two rounds of questions, and the rest after a step has been taken.
const INTERVAL: Duration = Duration::from_secs(1);
const BRISK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(
    after_help = "It runs until it is stopped, and keeps no state, so run two for a ledger. \
Its cluster file needs a token from `kedge token heal`, and no key."
)]
pub(crate) struct Args {
    #[command(flatten)]
    target: Target,
    /// Replace this zone's machines too, though so many silent nodes look like a partition
    // Off by default, because a zone that is only cut off would use up every spare, and its machines
    // could never return. Turn it on once a zone is lost for good, and spares in another are admitted.
    // See journal/decisions/591-spares.md.
    #[arg(long, value_name = "ZONE")]
    zone_lost: Option<String>,
    #[command(flatten)]
    pid_file: tether::PidFile,
    #[command(flatten)]
    logging: Logging,
}

pub(crate) fn run(args: Args) -> Result<()> {
    tether::follow_parent()?;
    args.logging.around(|| {
        args.pid_file.claim()?;
        args.target.run(async |connection| {
            let cluster = &connection.cluster;
            let scope = cluster.token.check(&cluster.genesis)?.scope;
            ensure!(scope >= Scope::Heal, "a {scope} token cannot heal; use `kedge token heal`");
            let mut signals = StopSignals::listen()?;
            tokio::select! {
                () = signals.received() => Ok(()),
                ended = heal(&connection, Healer::new(args.zone_lost.clone())) => ended,
            }
        })
    })
}

/// Ends only if the nodes refuse its token, so that its supervisor notices.
async fn heal(Connection { cluster, client, .. }: &Connection, mut healer: Healer) -> Result<()> {
    let (began, mut said) = (Instant::now(), Vec::new());
    tracing::info!("watching for seats that have been out for heal.after_ms");
    loop {
        let answers = client.status().await;
        let refusals = answers.values().filter(|it| matches!(it, Err(Error::Token(_))));
        if let Some(Err(refusal)) = refusals.clone().nth(answers.len() / 2) {
            return Err(refusal.clone().into());
        }
        let statuses = BTreeMap::from_iter(answers.into_values().flatten().map(|it| (it.node, it)));
        let roster = client.known_roster();
        let is_needed = statuses.values().any(|it| !it.overdue.is_empty());
        let spares =
            if is_needed { ready_spares(&cluster.authority, &roster).await } else { Vec::new() };
        let seen = Sighting { roster: &roster, statuses: &statuses, spares: &spares };
        let steps = healer.plan(Moment(began.elapsed()), &cluster.genesis, seen);
        let mut rest = INTERVAL;
        for step in &steps {
            if let Step::Wait(node, obstacle) = step
                && !said.contains(step)
            {
                tracing::warn!("{node} is gone, and waits for a spare: {obstacle}");
            }
            match take(client, step).await {
                Ok(true) => rest = BRISK_INTERVAL,
                Ok(false) => {}
                Err((node, error)) => tracing::warn!("{node} has no spare yet: {error}"),
            }
        }
        said = steps;
        sleep(rest).await;
    }
}

/// Tells whether there was anything to do. What fails is planned again from the next statuses.
async fn take(client: &Client, step: &Step) -> Result<bool, (NodeId, Error)> {
    match step {
        Step::Wait(..) => return Ok(false),
        Step::Vacate(leader, vacancy) => {
            let asked = client.node(*leader).ask(Request::Heal(*vacancy)).await;
            asked.map_err(|error| (vacancy.node, error))?;
            tracing::info!("{leader} vacates the seat of {}", vacancy.node);
        }
        Step::Refill(refill) => {
            let amendment = refill.clone().into_amendment(client.known_roster().edition().next());
            client.amend(&amendment).await.map_err(|error| (refill.node, error))?;
            tracing::info!("edition {}: {}", amendment.body.edition, amendment.body.clause);
        }
    }
    Ok(true)
}

/// The idle spares that answer, and have reached `roster`. That shows that they can hear of a seat.
pub(crate) async fn ready_spares(authority: &str, roster: &Roster) -> Vec<Spare> {
    let probe = async |spare: &Spare| {
        let reached = probe_spare(authority, spare).await.ok()?;
        (reached >= roster.edition()).then(|| spare.clone())
    };
    join_all(roster.idle_spares().map(probe)).await.into_iter().flatten().collect()
}

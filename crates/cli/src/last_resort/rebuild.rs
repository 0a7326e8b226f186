//! `kedge last-resort rebuild`. See docs/internals/rebuilding.md.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use kedge_client::Client;
use kedge_ledger::{Anchor, Clause, Grounds, Height, MAJORITY, NodeId, SEATS, Seat, ShardId};
use kedge_node::{
    Assignment, Config, Rebuilder, announce_fence, begin_rebuild, file, finish_rebuild,
};
use kedge_service::{Gauges, Heard, Readiness, Reply, Request};
use tokio::time::{Instant, sleep};

use super::{
    POLL_INTERVAL, REQUEST_TIMEOUT,
    extent::{self, Kept},
    new_disks::{self, Note, is_empty},
    truncation::ensure_others_heard,
};
use crate::{
    backup::survivors::Survivors,
    enrol::{Office, Placement, committee},
    output,
    provision::{Address, Ledger},
    survey::Survey,
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    office: Office,
    /// The shard whose five disks are lost
    #[arg(long)]
    shard: ShardId,
    /// The new machines, each as `HOST[:PORT][@ZONE]`, if they do not take over the old addresses
    #[arg(long, value_name = "A,B,C,D,E", value_parser = committee)]
    committee: Option<[Address; SEATS]>,
    /// Write each data folder in this one, under its node's name, and not in the node's own folder
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// A setting that this machine needs to reach the store, such as objects.url=/mnt/history
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = crate::backup::store_assignment)]
    assignments: Vec<Assignment>,
}

pub(super) fn run(args: &Args) -> Result<()> {
    let (mut ledger, _lock) = Ledger::lock(&args.office.dir)?;
    let members = Seat::ALL.map(|seat| NodeId::Shard(args.shard, seat));
    let survey = ensure_possible(&mut ledger, members)?;
    let heard =
        args.office.run(&mut ledger, async |it| ensure_others_heard(&it.client, args.shard).await);
    heard.context("nothing was changed")?;
    args.undo_killed_run(&mut ledger, members)?;
    let height = rebuild(args, &mut ledger, &survey, members)?;
    report(args, &ledger, members, height)
}

/// Gives the last block that is kept.
fn rebuild(
    args: &Args,
    ledger: &mut Ledger,
    survey: &Survey,
    members: [NodeId; SEATS],
) -> Result<Height> {
    for Config { data, .. } in args.configs(ledger, members)? {
        ensure!(
            is_empty(&data),
            "{} is not empty. If it is a disk of the old committee, see `kedge last-resort compare` first",
            data.display()
        );
    }
    // Nothing has been changed yet, so a store that lacks a block leaves the old disks of use.
    let mut rebuilder = begin_rebuild(&args.config(ledger, members[0])?, args.shard)?;
    ensure_key_window(ledger, survey, members, &rebuilder).context("nothing was changed")?;
    args.with_deposits(ledger, || Ok(rebuilder.check_earlier_blocks(&survey.roster)?))
        .context("nothing was changed")?;
    args.catch_up(ledger, &mut rebuilder).context("nothing was changed")?;

    let fenced = args.fence(ledger, members);
    fenced.context("the old committee may be fenced, and has no successor; run this again")?;
    if let Err(error) = args.announce(ledger, members[0]) {
        output::remark!(
            "WARNING: an old member that cannot reach the main shard will go on answering, because \
             the object store could not be told of the rebuild: {error:#}. Switch the old machines off."
        );
    }
    let finished = args.catch_up(ledger, &mut rebuilder).and_then(|()| {
        let configs = args.configs(ledger, members)?;
        let loss = args.loss(ledger, &rebuilder)?;
        let (roster, operator) = args.office.run(ledger, async |session| {
            session.amend(loss).await?;
            Ok((session.client.known_roster(), session.operator.clone()))
        })?;
        let note = Note::new(&args.office.dir, &configs, rebuilder.height());
        note.during(|| Ok(finish_rebuild(&rebuilder, (&roster, &operator), &configs)?))
    });
    finished.context("the old committee is fenced, and has no successor; run this again")?;
    Ok(rebuilder.height())
}

fn report(args: &Args, ledger: &Ledger, members: [NodeId; SEATS], height: Height) -> Result<()> {
    for node in members {
        let (address, folder) = (ledger.topology.address(node)?, ledger.node_folder(node));
        output::print_line(format_args!("{address} {}", folder.display()))?;
    }
    output::remark!(
        "Shard {} is rebuilt up to block {}, its last that was final. Whatever it acknowledged after that is lost.\n\
         Copy each folder above, with its data, to its machine, and run `kedge node --config FOLDER/node.toml`.\n\
         Once the node runs from that copy, remove the data from this one.\n\
         Give clients and Prometheus the new operator/authority.pem, and clients the [retired] table of cluster.toml.",
        args.shard,
        height
    );
    Ok(())
}

fn ensure_possible(ledger: &mut Ledger, members: [NodeId; SEATS]) -> Result<Survey> {
    let survey = Survey::take(ledger)?;
    survey.ensure_token_is_good()?;
    ensure!(survey.can_amend(), "only the main shard can fence a committee, and it does not work");
    survey.update(ledger, false)?;
    for node in members {
        survey.ensure_stopped(ledger, node)?;
        let settings = settings_file(ledger, node)?;
        let written = Config::load(&settings, &[])?.settings;
        ensure!(
            !written.host.objects.url.is_empty(),
            "{} has no objects.url, and --set is only for this command. Give each of the five files \
             the old machines' [objects] and retention, and run this again. If the shard \
             had no object store, only a restore is left",
            settings.display()
        );
    }
    Ok(survey)
}

/// A seat's `node.toml`. If that is missing, its folder is written again.
pub(crate) fn settings_file(ledger: &Ledger, node: NodeId) -> Result<PathBuf> {
    let path = ledger.node_folder(node).join(file::SETTINGS);
    if !path.exists() {
        write_folder(ledger, node)?;
    }
    Ok(path)
}

/// A shorter window than the lost members had would pay their old keys again. A policy rules that out.
fn ensure_key_window(
    ledger: &Ledger,
    survey: &Survey,
    members: [NodeId; SEATS],
    old: &Rebuilder,
) -> Result<()> {
    if survey.roster.policy().is_some() {
        return Ok(());
    }
    let (stored_hours, running) = (old.key_window_hours()?, survey.counters());
    for node in members {
        let file = ledger.node_folder(node).join(file::SETTINGS);
        crate::policy::ensure_enough(&Config::load(&file, &[])?.settings, stored_hours, &running)
            .with_context(|| format!("mend {}, and run this again", file.display()))?;
    }
    Ok(())
}

/// Writes the folder for a seat's newest key. Its settings come last, and show that it is whole.
fn write_folder(ledger: &Ledger, node: NodeId) -> Result<()> {
    let generation = ledger.topology.least_generation(node);
    ledger.write_identity(node, generation)?;
    ledger.write_generation(node, generation)?;
    ledger.write_peers(&[node])?;
    ledger.update_settings(node, &ledger.topology)
}

impl Args {
    fn config(&self, ledger: &Ledger, node: NodeId) -> Result<Config> {
        let mut config =
            Config::load(&ledger.node_folder(node).join(file::SETTINGS), &self.assignments)?;
        let data = self.data.as_ref().map(|it| it.join(node.to_string()));
        config.data = data.unwrap_or(config.data);
        Ok(config)
    }

    fn configs(&self, ledger: &Ledger, members: [NodeId; SEATS]) -> Result<[Config; SEATS]> {
        let [a, b, c, d, e] = members.map(|node| self.config(ledger, node));
        Ok([a?, b?, c?, d?, e?])
    }

    /// Empties the data folders that a killed run was writing, unless the shard has made a block since.
    fn undo_killed_run(&self, ledger: &mut Ledger, members: [NodeId; SEATS]) -> Result<()> {
        let configs = self.configs(ledger, members)?;
        let newest = self.anchors(ledger)?.iter().map(|it| it.header.height()).max();
        if Note::new(&self.office.dir, &configs, newest.unwrap_or_default()).is_left() {
            configs.iter().try_for_each(|it| new_disks::empty(&it.data))?;
        }
        Ok(())
    }

    fn anchors(&self, ledger: &mut Ledger) -> Result<Vec<Anchor>> {
        let deadline = Instant::now() + self.office.timeout;
        self.office.run(ledger, async |it| newest_anchors(&it.client, self.shard, deadline).await)
    }

    /// Gives each seat a new key, after which no old member's endorsement counts.
    fn fence(&self, ledger: &mut Ledger, members: [NodeId; SEATS]) -> Result<()> {
        for (node, address) in members.into_iter().zip(self.committee.iter().flatten()) {
            let office = Office { dir: self.office.dir.clone(), timeout: self.office.timeout };
            Placement { office, node, files_only: false }.settle(ledger, address.clone())?;
        }
        for node in members {
            self.office.run(ledger, async |session| {
                session.replace_key(node, Grounds::LastResort).await
            })?;
            write_folder(ledger, node)?;
        }
        ledger.write_peers(&members)?;
        ledger.end_moves()
    }

    /// Tells the old members of the fence through the store.
    fn announce(&self, ledger: &mut Ledger, member: NodeId) -> Result<()> {
        let roster = self.office.run(ledger, async |it| Ok(it.client.roster().await?))?;
        Ok(announce_fence(&self.config(ledger, member)?, self.shard, &roster)?)
    }

    fn loss(&self, ledger: &mut Ledger, rebuilder: &Rebuilder) -> Result<Clause> {
        let (height, map, books) =
            (rebuilder.height(), rebuilder.map().clone(), Some(rebuilder.snapshot().books()));
        let kept = Kept { shard: self.shard, height, map, books };
        let deadline = Instant::now() + self.office.timeout;
        self.office.run(ledger, async |it| {
            let survivors =
                Survivors::of_folder(it.client.genesis(), &self.office.dir, &self.assignments);
            let loss = extent::truncation((&it.client, &survivors), kept, true, deadline).await?;
            Ok(Clause::Truncation(loss.into()))
        })
    }

    /// Replays all blocks that the main shard has anchored.
    fn catch_up(&self, ledger: &mut Ledger, rebuilder: &mut Rebuilder) -> Result<()> {
        let anchors = self.anchors(ledger)?;
        let (first, newest) = (rebuilder.height(), rebuilder.learn(anchors));
        let bar = output::progress("blocks", newest.since(first));
        self.with_deposits(ledger, || {
            while rebuilder.step()? {
                bar.set_position(rebuilder.height().since(first));
            }
            Ok(())
        })
    }

    /// If `read` fails, tries it again once main members have passed their deposits on to the store.
    fn with_deposits(
        &self,
        ledger: &mut Ledger,
        mut read: impl FnMut() -> Result<()>,
    ) -> Result<()> {
        read().or_else(|_| {
            let timeout = self.office.timeout;
            let doubt = self
                .office
                .run(ledger, async |it| Ok(await_deposits(&it.client, timeout).await))?;
            read().map_err(|error| match doubt {
                Ok(()) => error,
                Err(doubt) => error
                    .context(format!("{doubt}, and run this again before you give anything up")),
            })
        })
    }
}

/// Waits while main members pass on the blocks that they keep for the store, until none have gone for
/// `patience`. Unless all five then say that they keep none, it tells the operator what to do.
pub(crate) async fn await_deposits(client: &Client, patience: Duration) -> Result<(), String> {
    let client = client.with_timeout(REQUEST_TIMEOUT);
    let ask = async |seat| {
        let node = NodeId::Main(seat);
        let status = client.node(node).status().await.ok();
        let status = status.filter(|it| it.readiness != Readiness::Replaced);
        (node, status.map(|it| it.gauges.get(Gauges::DEPOSITS).map_or(0, |it| it.used)))
    };
    let (mut least, mut deadline) = (u64::MAX, Instant::now());
    loop {
        let answers = join_all(Seat::ALL.map(&ask)).await;
        let left = answers.iter().filter_map(|it| it.1).fold(0, u64::saturating_add);
        if left < least {
            (least, deadline) = (left, Instant::now() + patience);
        }
        if left == 0 {
            // A block can have only one copy.
            return match Heard::from_at_least(SEATS, answers) {
                Heard::Answer(_) => Ok(()),
                Heard::Silence(silent) => Err(format!(
                    "{silent} did not answer, and may keep blocks for the object store. Bring back \
                     each main member whose disk is left"
                )),
            };
        }
        if Instant::now() >= deadline {
            return Err(
                "main members still keep blocks for the object store. Mend the store for them"
                    .into(),
            );
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// A shard's newest anchors, which the main shard shows even if the shard is lost. Three members
/// are asked, so that one of them is honest.
pub(crate) async fn newest_anchors(
    client: &Client,
    shard: ShardId,
    deadline: Instant,
) -> Result<Vec<Anchor>> {
    let client = client.with_timeout(REQUEST_TIMEOUT);
    let ask = async |seat| match client.node(NodeId::Main(seat)).ask(Request::Anchors(shard)).await
    {
        Ok(Reply::Cut(anchors)) => Some(anchors),
        _ => None,
    };
    loop {
        let answers = Vec::from_iter(join_all(Seat::ALL.map(&ask)).await.into_iter().flatten());
        if answers.len() >= MAJORITY {
            return Ok(answers.concat());
        }
        ensure!(
            Instant::now() < deadline,
            "fewer than three main members have shown the shard's anchors"
        );
        sleep(POLL_INTERVAL).await;
    }
}

//! `kedge last-resort rebuild`. See docs/internals/rebuilding.md.

use std::{
    fs,
    path::{self, PathBuf},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use kedge_client::Client;
use kedge_ledger::{Anchor, Clause, Level, Loss, MAJORITY, NodeId, SEATS, Seat, ShardId};
use kedge_node::{Assignment, Config, Rebuilder, begin_rebuild, file, finish_rebuild};
use kedge_service::{Reply, Request};
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, REQUEST_TIMEOUT};
use crate::{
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
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<Assignment>,
}

pub(super) fn run(args: &Args) -> Result<()> {
    let (mut ledger, _lock) = Ledger::lock(&args.office.dir)?;
    let members = Seat::ALL.map(|seat| NodeId::Shard(args.shard, seat));
    let survey = ensure_possible(args, &mut ledger, members)?;

    // Nothing has been changed yet, so a store that lacks a block leaves the old disks of use.
    let mut rebuilder = begin_rebuild(&args.config(&ledger, members[0])?, args.shard)?;
    rebuilder.check_earlier_blocks(&survey.roster).context("nothing was changed")?;
    args.catch_up(&mut ledger, &mut rebuilder).context("nothing was changed")?;

    let fenced = args.fence(&mut ledger, members);
    fenced.context("the old committee may be fenced, and has no successor; run this again")?;
    let finished = args.catch_up(&mut ledger, &mut rebuilder).and_then(|()| {
        let [a, b, c, d, e] = members.map(|node| args.config(&ledger, node));
        let configs = [a?, b?, c?, d?, e?];
        let (roster, operator) = args.office.run(&mut ledger, async |session| {
            session.amend(Clause::Loss(Loss::of_rebuild(args.shard, rebuilder.height()))).await?;
            Ok((session.client.known_roster(), session.operator.clone()))
        })?;
        write_disks(configs, |drafts| Ok(finish_rebuild(&rebuilder, (&roster, &operator), drafts)?))
    });
    finished.context("the old committee is fenced, and has no successor; run this again")?;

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
        rebuilder.height()
    );
    Ok(())
}

fn ensure_possible(args: &Args, ledger: &mut Ledger, members: [NodeId; SEATS]) -> Result<Survey> {
    let survey = Survey::take(ledger)?;
    survey.ensure_token_is_good()?;
    ensure!(survey.can_amend(), "only the main shard can fence a committee, and it does not work");
    let (level, needed) = (survey.roster.level(), Level::NEW_KEYS);
    ensure!(level >= needed, "a fence needs level {needed}, and the ledger is at level {level}");
    survey.update(ledger, false)?;
    for node in members {
        survey.ensure_stopped(ledger, node)?;
        let settings = ledger.node_folder(node).join(file::SETTINGS);
        if !settings.exists() {
            write_folder(ledger, node)?;
        }
        ensure!(
            !Config::load(&settings, &[])?.settings.host.objects.url.is_empty(),
            "{} has no objects.url, and --set is only for this command. Give each of the five files \
             the old machines' [objects], key window and retention, and run this again. If the shard \
             had no object store, only a restore is left",
            settings.display()
        );
        let data = args.config(ledger, node)?.data;
        ensure!(
            fs::read_dir(&data).map_or(true, |mut entries| entries.next().is_none()),
            "{} is not empty. If it is a disk of the old committee, see `kedge last-resort compare` first",
            data.display()
        );
    }
    Ok(survey)
}

/// Writes the folder for a seat's newest key. Its settings come last, and show that it is whole.
fn write_folder(ledger: &Ledger, node: NodeId) -> Result<()> {
    let generation = ledger.topology.least_generation(node);
    ledger.write_identity(node, generation)?;
    ledger.write_generation(node, generation)?;
    ledger.write_peers(&[node])?;
    ledger.update_settings(node, &ledger.topology)
}

/// Has `write` fill a draft beside each data folder, so that a run which is killed leaves them empty.
fn write_disks(
    mut configs: [Config; SEATS],
    write: impl FnOnce(&[Config; SEATS]) -> Result<()>,
) -> Result<()> {
    let mut folders = Vec::new();
    for config in &mut configs {
        let folder = fs::canonicalize(&config.data).or_else(|_| path::absolute(&config.data))?;
        config.data = folder.with_added_extension("rebuilding");
        if config.data.exists() {
            fs::remove_dir_all(&config.data)?;
        }
        folders.push(folder);
    }
    write(&configs)?;
    for (config, folder) in configs.iter().zip(&folders) {
        fs::rename(&config.data, folder)
            .with_context(|| format!("cannot make {}", folder.display()))?;
    }
    Ok(folders.iter().filter_map(|it| it.parent()).try_for_each(kedge_files::sync)?)
}

impl Args {
    fn config(&self, ledger: &Ledger, node: NodeId) -> Result<Config> {
        let mut config =
            Config::load(&ledger.node_folder(node).join(file::SETTINGS), &self.assignments)?;
        let data = self.data.as_ref().map(|it| it.join(node.to_string()));
        config.data = data.unwrap_or(config.data);
        Ok(config)
    }

    /// Gives each seat a new key, after which no old member's endorsement counts.
    fn fence(&self, ledger: &mut Ledger, members: [NodeId; SEATS]) -> Result<()> {
        for (node, address) in members.into_iter().zip(self.committee.iter().flatten()) {
            let office = Office { dir: self.office.dir.clone(), timeout: self.office.timeout };
            Placement { office, node, files_only: false }.settle(ledger, address.clone())?;
        }
        for node in members {
            self.office.run(ledger, async |session| session.replace_key(node).await)?;
            write_folder(ledger, node)?;
        }
        ledger.write_peers(&members)?;
        ledger.end_moves()
    }

    /// Replays all blocks that the main shard has anchored.
    fn catch_up(&self, ledger: &mut Ledger, rebuilder: &mut Rebuilder) -> Result<()> {
        let deadline = Instant::now() + self.office.timeout;
        let anchors = self.office.run(ledger, async |session| {
            newest_anchors(&session.client, self.shard, deadline).await
        })?;
        let (first, newest) = (rebuilder.height(), rebuilder.learn(anchors));
        let bar = output::progress("blocks", newest.since(first));
        while rebuilder.step()? {
            bar.set_position(rebuilder.height().since(first));
        }
        Ok(())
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

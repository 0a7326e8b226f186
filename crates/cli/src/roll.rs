//! `kedge roll`: restarts every node by the operator's command, and stops only what is safe to stop.

use std::{
    collections::BTreeSet,
    io,
    num::NonZeroUsize,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use kedge_client::Client;
use kedge_ledger::{Level, MAJORITY, NodeId, Seat};
use kedge_service::{Build, Readiness};
use serde_json::json;

use crate::{
    output,
    target::Target,
    wait::{self, Statuses, admitted_statuses},
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[command(after_help = "For example, once the new build is installed on every machine:

    kedge roll --build 0.4.0 -- ssh {host} sudo systemctl restart kedge@{node}

It restarts one node, and then several at a time, but never two of one committee. A node is \
restarted only while its colleagues are healthy and it is safe to stop. The first failure ends the \
roll. Each step may take --timeout, which is 600 seconds unless you say otherwise.")]
pub(crate) struct Args {
    /// The version or commit that the nodes must come back with. Nodes that have it are skipped
    #[arg(long, value_name = "VERSION")]
    build: Option<String>,
    /// The most nodes to restart at a time
    #[arg(long, value_name = "N", default_value = "8")]
    parallel: NonZeroUsize,
    /// Neither restart this node nor wait for it
    #[arg(long, value_name = "NODE")]
    without: Vec<NodeId>,
    #[command(flatten)]
    target: Target,
    /// What restarts one node, with {node} for its name and {host} for its machine. No shell reads it
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let names_node = args.command.iter().any(|word| word.contains("{node}"));
    ensure!(names_node, "the command must contain {{node}}, so that it restarts only that node");
    args.target.run_with_timeout(wait::TIMEOUT, async |connection| {
        let statuses = admitted_statuses(&connection.client, &args.without).await?;
        let pending = pending(&args, &statuses)?;
        let roll = Roll { args: &args, client: &connection.client, timeout: connection.timeout };
        let mut restarted = Vec::new();
        for wave in waves(pending.clone(), args.parallel.get()) {
            let (done, all) = (restarted.len(), pending.len());
            let stopped = || format!("the roll has stopped, with {done} of {all} nodes done");
            roll.restart(&wave).await.with_context(stopped)?;
            restarted.extend(wave);
        }
        output::print(args.target.json, &json!({ "restarted": restarted }), || {
            format!("restarted {} of {} nodes", restarted.len(), statuses.len())
        })
    })
}

/// The nodes to restart.
fn pending(args: &Args, statuses: &Statuses) -> Result<Vec<NodeId>> {
    let mut pending = Vec::new();
    for (&node, status) in statuses.iter().filter(|(node, _)| !args.without.contains(node)) {
        match status.as_ref().map(|it| &it.build) {
            Ok(Some(build))
                if args.build.as_ref().is_some_and(|it| is_named(&build.version, it)) =>
            {
                let wanted = args.build.as_deref().unwrap_or_default();
                ensure_unambiguous(wanted, &crate::VERSION, (node, &build.version))?;
            }
            Ok(Some(build)) if build.level >= Level::STRICT => pending.push(node),
            Ok(_) => bail!(
                "{node} is below level 4, from which an upgrade cannot roll; stop every node, and \
                 run `kedge migrate` for each. See docs/operating/upgrading.md"
            ),
            Err(error) => {
                bail!("{node} does not answer ({error}); start it, or go on with --without {node}")
            }
        }
    }
    Ok(pending)
}

/// Whether `name` is all of a version such as `0.4.0 (1a2b3c4d)`, or either of its parts.
fn is_named(version: &str, name: &str) -> bool {
    let mut parts = version.split([' ', '(', ')']).filter(|part| !part.is_empty());
    version == name || parts.any(|part| part == name)
}

/// A node is not skipped by a name that also fits this command's `own` build, which the node lacks.
fn ensure_unambiguous(name: &str, own: &str, (node, running): (NodeId, &str)) -> Result<()> {
    ensure!(
        own == running || !is_named(own, name),
        "--build {name} fits two builds: {node} runs {running}, and this command is {own}; give \
         the commit instead"
    );
    Ok(())
}

/// The nodes that are restarted together. The first goes alone, so a bad build costs only one.
fn waves(mut pending: Vec<NodeId>, parallel: usize) -> Vec<Vec<NodeId>> {
    let mut waves = Vec::new();
    while !pending.is_empty() {
        // Verifiers have no colleagues, and so count as one committee.
        let mut committees = BTreeSet::new();
        let firsts = pending.extract_if(.., |node| committees.insert(node.colleague(Seat::ALL[0])));
        waves.push(firsts.take(if waves.is_empty() { 1 } else { parallel }).collect());
    }
    waves
}

struct Roll<'a> {
    args: &'a Args,
    client: &'a Client,
    timeout: Duration,
}

impl Roll<'_> {
    /// Waits until `wave` may stop, restarts it, and waits until it has caught up.
    async fn restart(&self, wave: &[NodeId]) -> Result<()> {
        let may_stop = |statuses: &Statuses, node| self.obstacle_to_stopping(statuses, node);
        let before = wait::until_clear(self.client, wave, self.timeout, may_stop).await?;
        let names = Vec::from_iter(wave.iter().map(NodeId::to_string));
        output::remark!("Restarting {}", names.join(", "));
        let commands = wave.iter().map(|&node| self.run_command(node));
        join_all(commands).await.into_iter().collect::<Result<()>>()?;

        let started_at = |statuses: &Statuses, node| Some(build_of(statuses, node)?.started_at);
        let is_back = |statuses: &Statuses, node| {
            let is_same_process = started_at(statuses, node) == started_at(&before, node);
            let not_restarted = is_same_process.then(|| format!("{node} has not been restarted"));
            not_restarted.or_else(|| wait::obstacle(statuses, node, Readiness::Healthy))
        };
        let after = wait::until_clear(self.client, wave, self.timeout, is_back).await?;
        for &node in wave {
            if let (Some(wanted), Some(found)) = (&self.args.build, build_of(&after, node)) {
                let version = &found.version;
                ensure!(is_named(version, wanted), "{node} is back with {version}, not {wanted}");
            }
        }
        Ok(())
    }

    fn obstacle_to_stopping(&self, statuses: &Statuses, node: NodeId) -> Option<String> {
        let others = node.seat().into_iter().flat_map(Seat::others);
        let others = others.filter_map(|seat| node.colleague(seat));
        let others = Vec::from_iter(others.filter(|it| !self.args.without.contains(it)));
        // A node's own word can be a moment old, so the healthy colleagues are counted too.
        let leaves_majority = node.seat().is_none() || others.len() >= MAJORITY;
        let mut awaited = others.into_iter().chain([node]);
        awaited.find_map(|it| wait::obstacle(statuses, it, Readiness::Healthy)).or_else(|| {
            let is_safe = matches!(statuses.get(&node), Some(Ok(status)) if status.safe_to_stop);
            (!(is_safe && leaves_majority)).then(|| format!("{node} is not safe to stop"))
        })
    }

    async fn run_command(&self, node: NodeId) -> Result<()> {
        let address = self.client.node(node).address();
        let address = address.as_ref().and_then(|address| address.rsplit_once(':'));
        let (host, _port) = address.with_context(|| format!("{node} has no address"))?;
        let (name, host) = (node.to_string(), host.trim_matches(['[', ']']));
        let fill = |word: &String| word.replace("{node}", &name).replace("{host}", host);
        let words = Vec::from_iter(self.args.command.iter().map(fill));
        let shown = words.join(" ");

        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).stdin(Stdio::null()).stdout(io::stderr());
        let mut child = command.spawn().with_context(|| format!("cannot run `{shown}`"))?;
        let began = Instant::now();
        while began.elapsed() < self.timeout {
            if let Some(status) = child.try_wait()? {
                ensure!(status.success(), "`{shown}` failed ({status})");
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        child.kill().and_then(|()| child.wait())?;
        bail!("`{shown}` did not end in time")
    }
}

fn build_of(statuses: &Statuses, node: NodeId) -> Option<&Build> {
    statuses.get(&node)?.as_ref().ok()?.build.as_ref()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waves_of(names: &str, parallel: usize) -> Vec<String> {
        let nodes = names.split(' ').map(|name| name.parse().unwrap()).collect();
        let show = |wave: Vec<NodeId>| Vec::from_iter(wave.iter().map(NodeId::to_string)).join(" ");
        waves(nodes, parallel).into_iter().map(show).collect()
    }

    #[test]
    fn a_version_that_two_builds_share_skips_no_node() {
        let node = ("main-0".parse().unwrap(), "0.1.0 (aaaa)");
        assert!(ensure_unambiguous("0.1.0", "0.1.0 (bbbb)", node).is_err());
        assert!(ensure_unambiguous("0.1.0", "0.1.0 (aaaa)", node).is_ok());
        // These roll back.
        assert!(ensure_unambiguous("0.1.0", "0.2.0 (bbbb)", node).is_ok());
        assert!(ensure_unambiguous("aaaa", "0.1.0 (bbbb)", node).is_ok());
    }

    #[test]
    fn one_node_goes_first_and_no_wave_has_two_of_a_committee() {
        let all = "main-0 main-1 shard-0-0 shard-0-3 shard-1-2 verifier-5 verifier-6";
        assert_eq!(
            waves_of(all, 8),
            ["main-0", "main-1 shard-0-0 shard-1-2 verifier-5", "shard-0-3 verifier-6"]
        );
        assert_eq!(
            waves_of(all, 2),
            ["main-0", "main-1 shard-0-0", "shard-0-3 shard-1-2", "verifier-5", "verifier-6"]
        );
    }
}

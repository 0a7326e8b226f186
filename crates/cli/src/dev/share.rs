//! How the nodes share this machine's processors.

use std::thread;

use anyhow::Result;
use kedge_node::Settings;

use crate::provision::Topology;

/// With fewer, half of them is too few for a burst of everything else.
const MIN_PROCESSORS: usize = 8;

/// Segments keep four provers of a shard busy at once, and its other work needs a core too.
const PROCESSORS_PER_SHARD_FOR_SEGMENTS: usize = 5;

/// What `kedge dev` has decided from the number of processors. It is not kept in the nodes'
/// settings, because the ledger may be resumed on another machine.
pub(super) struct Sharing {
    /// What to add to each node's arguments.
    pub(super) arguments: Vec<String>,
    /// How blocks are proved and why, for people.
    pub(super) explanation: String,
}

impl Sharing {
    pub(super) fn choose(topology: &Topology) -> Result<Self> {
        let Settings { runtime, host, .. } = Settings::from_table(topology.settings.clone())?;
        let shards = topology.shards.len();
        let processors = thread::available_parallelism().map_or(1, usize::from);
        let is_given =
            topology.settings.get("proof").is_some_and(|it| it.get("segments").is_some());
        let has_room = processors >= PROCESSORS_PER_SHARD_FOR_SEGMENTS * shards;
        let segments = if is_given || has_room { host.proof.segments } else { 1 };

        let mut arguments = Vec::new();
        if segments != host.proof.segments {
            arguments.push(format!("--set=proof.segments={segments}"));
        }
        let burning =
            shards as f64 * f64::from(host.proof.cpu_ms) / f64::from(host.block.interval_ms);
        if let Some(count) = for_provers(processors, burning)
            && segments == 1
            && runtime.prover_processors.is_none()
        {
            arguments.push(format!("--set=runtime.prover_processors={count}"));
        }

        let how = match segments {
            1 => "each block is proved whole".to_owned(),
            _ => format!("each block is proved in up to {segments} segments"),
        };
        let why = if is_given {
            "as --proof-segments has set".to_owned()
        } else {
            let needed = PROCESSORS_PER_SHARD_FOR_SEGMENTS * shards;
            format!("since segments need {needed} cores and there are {processors}")
        };
        Ok(Self { arguments, explanation: format!("{how}, {why}") })
    }
}

/// How many processors provers may claim, if they would keep `burning` of them busy. Linux needs no
/// help while that is a small part of the machine, and nothing helps once it is most of it.
fn for_provers(processors: usize, burning: f64) -> Option<usize> {
    let share = burning / processors as f64;
    (processors >= MIN_PROCESSORS && 0.25 < share && share <= 0.75).then_some(processors / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn provers_claim_processors_only_where_they_need_about_half_of_a_large_machine() {
        let on = |processors| [1.0, 4.0, 16.0, 128.0].map(|it| for_provers(processors, it));
        assert_eq!(on(2), [None; 4]);
        assert_eq!(on(8), [None, Some(4), None, None]);
        assert_eq!(on(32), [None, None, Some(16), None]);
    }
}

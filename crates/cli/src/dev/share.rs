//! How the nodes share this machine's processors.

use std::thread;

use anyhow::Result;
use kedge_node::Settings;

use crate::provision::Topology;

/// With fewer, half of them is too few for a burst of everything else.
const MIN_PROCESSORS: usize = 8;

/// What to add to each node's arguments. It is not kept in their settings, because the ledger may
/// be resumed with other processors.
pub(super) fn argument(topology: &Topology) -> Result<Option<String>> {
    let Settings { runtime, host, .. } = Settings::from_table(topology.settings.clone())?;
    let burning = topology.shards.len() as f64 * f64::from(host.proof.cpu_ms)
        / f64::from(host.block.interval_ms);
    let processors = thread::available_parallelism().map_or(1, usize::from);
    let count = for_provers(processors, burning).filter(|_| runtime.prover_processors.is_none());
    Ok(count.map(|count| format!("--set=runtime.prover_processors={count}")))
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

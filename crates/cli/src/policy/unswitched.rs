//! A ledger that loses a shard before `kedge upgrade` has no policy to hold the new members to.

use anyhow::{Result, ensure};
use kedge_ledger::NodeId;
use kedge_node::Settings;
use kedge_service::{Counter, Counters};

/// Fails if a rebuilt shard's `settings` would pay old keys again, or deal the operator's own numbers.
/// `stored_hours` is the key window that the lost members left in the store.
pub(crate) fn ensure_enough(
    settings: &Settings,
    stored_hours: Option<u32>,
    running: &[(NodeId, &Counters)],
) -> Result<()> {
    let most = |counter, of_shards: bool| {
        let asked =
            running.iter().filter(|(node, _)| matches!(node, NodeId::Shard(..)) == of_shards);
        asked.map(|(_, counters)| counters.get(counter)).max()
    };
    // Nobody keeps the main members' settings up to date, so they count only for want of any other.
    let needed = |counter, stored| most(counter, true).max(stored).or(most(counter, false));
    let hours = needed(Counter::KeyWindowHours, stored_hours.map(u64::from));
    for (name, own, needed) in [
        ("block.key_window_hours", settings.host.block.key_window_hours.into(), hours),
        (
            "accounts.first_dealt",
            settings.host.accounts.first_dealt,
            needed(Counter::FirstDealt, None),
        ),
    ] {
        let needed = needed.unwrap_or(0);
        ensure!(own >= needed, "{name} is {own}, and the ledger has had {needed}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rebuilt_shard_gets_no_shorter_window_than_it_or_any_other_shard_had() {
        let is_enough = |stored_hours, windows: &[(&str, u64)]| {
            let counters = |hours| Counters([(Counter::KeyWindowHours, hours)].into());
            let all =
                Vec::from_iter(windows.iter().map(|it| (it.0.parse().unwrap(), counters(it.1))));
            let running = Vec::from_iter(all.iter().map(|(node, counters)| (*node, counters)));
            ensure_enough(
                &Settings::from_table(toml::Table::new()).unwrap(),
                stored_hours,
                &running,
            )
            .is_ok()
        };
        assert!(is_enough(Some(168), &[("main-0", 720), ("shard-1-0", 168)]));
        assert!(is_enough(Some(168), &[("main-0", 720)]));
        assert!(!is_enough(Some(169), &[("main-0", 168), ("shard-1-0", 168)]));
        assert!(!is_enough(Some(168), &[("shard-1-0", 169)]));
        assert!(!is_enough(None, &[("main-0", 169)]));
    }
}

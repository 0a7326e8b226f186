//! The settings on which promises rest, and in which no shard may fall short of another.
//!
//! Accounts move between shards, so a shard with a shorter key window pays their old keys again, and
//! one with no object store cannot be rebuilt.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use kedge_ledger::{NodeId, ShardId};
use kedge_node::Settings;
use kedge_service::{Counter, Status};

/// More is safer in each.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Safeguards {
    has_store: bool,
    pub(crate) key_window_hours: u64,
    first_dealt: u64,
}

impl Safeguards {
    pub(crate) fn of_settings(settings: &Settings) -> Self {
        Self {
            has_store: !settings.host.objects.url.is_empty(),
            key_window_hours: settings.host.block.key_window_hours.into(),
            first_dealt: settings.host.accounts.first_dealt,
        }
    }

    /// The most that any shard has. If no shard answers, the main shard's settings stand in, but for
    /// the key window, which nobody keeps up to date there.
    pub(crate) fn of_ledger<'a>(statuses: impl IntoIterator<Item = &'a Status>) -> Self {
        let mut committees = Self::by_committee(statuses);
        let main = committees.remove(&None);
        let most = committees.into_values().reduce(|one, other| Self {
            has_store: one.has_store || other.has_store,
            key_window_hours: one.key_window_hours.max(other.key_window_hours),
            first_dealt: one.first_dealt.max(other.first_dealt),
        });
        most.or(main.map(|it| Self { key_window_hours: 0, ..it })).unwrap_or_default()
    }

    /// The median of each committee's members, so that one member's mistake or lie decides nothing.
    /// The main shard is `None`.
    pub(crate) fn by_committee<'a>(
        statuses: impl IntoIterator<Item = &'a Status>,
    ) -> BTreeMap<Option<ShardId>, Self> {
        let mut committees = BTreeMap::<_, Vec<_>>::new();
        // Verifiers do not say, and nor do nodes that have yet to open their disks.
        for status in statuses.into_iter().filter(|it| it.counters.get(Counter::FirstDealt) > 0) {
            let shard = if let NodeId::Shard(shard, _) = status.node { Some(shard) } else { None };
            committees.entry(shard).or_default().push(&status.counters);
        }
        let medians = committees.into_iter().map(|(shard, members)| {
            let median = |counter| {
                let mut values = Vec::from_iter(members.iter().map(|it| it.get(counter)));
                *values.select_nth_unstable(members.len() / 2).1
            };
            let safeguards = Self {
                has_store: median(Counter::HasObjectStore) > 0,
                key_window_hours: median(Counter::KeyWindowHours),
                first_dealt: median(Counter::FirstDealt),
            };
            (shard, safeguards)
        });
        medians.collect()
    }

    /// Fails with the first setting in which these fall short of the `ledger`'s.
    pub(crate) fn ensure_at_least(self, ledger: Self) -> Result<()> {
        if ledger.has_store && !self.has_store {
            bail!("objects.url is not set, and the rest of the ledger has an object store");
        }
        for (name, own, needed) in [
            ("block.key_window_hours", self.key_window_hours, ledger.key_window_hours),
            ("accounts.first_dealt", self.first_dealt, ledger.first_dealt),
        ] {
            if own < needed {
                bail!("{name} is {own}, and the rest of the ledger has {needed}");
            }
        }
        Ok(())
    }
}

/// Whether two colleagues of `node` have an object store. It must then have one too, since as leader
/// it would otherwise let blocks become final with no copy outside its committee.
pub(crate) fn needs_store<'a>(
    node: NodeId,
    statuses: impl IntoIterator<Item = &'a Status>,
) -> bool {
    let is_colleague = |it: &&Status| it.node != node && node.seat_of(it.node).is_some();
    statuses.into_iter().filter(is_colleague).filter(|it| has_store(it)).count() >= 2
}

/// The alarm for a `member` that lacks its colleagues' object store.
pub(crate) fn missing_store<'a>(
    member: &Status,
    statuses: impl IntoIterator<Item = &'a Status>,
) -> Option<&'static str> {
    let has_said = member.counters.get(Counter::FirstDealt) > 0;
    (has_said && !has_store(member) && needs_store(member.node, statuses))
        .then_some("objects.url is not set, and its colleagues have an object store")
}

fn has_store(status: &Status) -> bool {
    status.counters.get(Counter::HasObjectStore) > 0
}

//! `kedge last-resort compare`
//!
//! A leader that lies can put different entries at one position, and can pad a log so that it looks the
//! best. So positions count for nothing here, and logs are compared by what their entries hold.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kedge_committee::{Entry, LogIndex, Seating};
use kedge_ledger::{Format, Input, NodeId, Order, Orders};
use kedge_store::StoppedLog;
use serde::Serialize;

use crate::output;

#[derive(clap::Args)]
pub(super) struct Args {
    /// The data folders of members of one committee, or copies of them. Give all but a liar's
    #[arg(required = true, num_args = 2..)]
    folders: Vec<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

struct Member {
    node: NodeId,
    ledger: String,
    log: StoppedLog,
}

/// What follows if one member's log is kept, and the others are given up.
#[derive(Serialize)]
struct Choice {
    keep: String,
    holds_all: bool,
    /// Whether it is seen to lack what leads up to another's checkpoint, which only a final block has.
    lacks_final_blocks: bool,
    /// How many entries of the others would be lost, or might take another effect.
    entries_at_risk: usize,
    /// The orders in those entries.
    orders_at_risk: Vec<String>,
}

pub(super) fn run(Args { folders, json }: &Args) -> Result<()> {
    let members = folders.iter().map(|folder| read(folder)).collect::<Result<Vec<_>>>()?;
    for (at, member) in members.iter().enumerate() {
        for other in &members[..at] {
            let (one, another) = (other.node, member.node);
            ensure!(member.ledger == other.ledger, "{one} and {another} are of different ledgers");
            ensure!(one != another, "two of these folders are of {one}");
            ensure!(one.seat_of(another).is_some(), "{one} and {another} are not colleagues");
        }
    }
    let choices = Vec::from_iter(members.iter().map(|kept| Choice::of(kept, &members)));
    let for_people = || Vec::from_iter(choices.iter().map(Choice::describe)).join("\n");
    output::print(*json, &choices, for_people)?;
    ensure!(
        choices.iter().any(|choice| choice.holds_all),
        "no log holds all that the others do, so whichever is kept, acknowledged payments can be \
         lost. Keep this list and the disks, and see \"A leader has lied\" in the runbook"
    );
    Ok(())
}

fn read(folder: &Path) -> Result<Member> {
    let log = StoppedLog::read(folder)?;
    let names = log.owner.rsplit_once(" of ledger ").and_then(|(machine, ledger)| {
        Some((machine.rsplit(' ').next()?.parse().ok()?, ledger.to_owned()))
    });
    let (node, ledger) = names.with_context(|| format!("{} is no node's", folder.display()))?;
    for damage in &log.damage {
        output::remark!("WARNING: in the log of {node}, {damage}. What followed is not compared.");
    }
    Ok(Member { node, ledger, log })
}

impl Choice {
    fn of(kept: &Member, members: &[Member]) -> Self {
        let lacks_final_blocks = members.iter().any(|it| lacks_final(&it.log, &kept.log));
        let mut at_risk = Vec::from_iter(members.iter().flat_map(|it| at_risk(&it.log, &kept.log)));
        at_risk.sort_by_key(|entry| (entry.position.index, &entry.payload));
        at_risk.dedup_by_key(|entry| (entry.position.index, entry.payload.clone()));
        let has_orders = !matches!(kept.node, NodeId::Main(_));
        let orders = at_risk.iter().filter(|_| has_orders).flat_map(|entry| orders_in(entry));
        let orders = BTreeSet::from_iter(orders.map(|order| (order.id(), describe_order(order))));
        Self {
            keep: kept.node.to_string(),
            holds_all: at_risk.is_empty() && !lacks_final_blocks,
            lacks_final_blocks,
            entries_at_risk: at_risk.len(),
            orders_at_risk: orders.into_iter().map(|(_, text)| text).collect(),
        }
    }

    fn describe(&self) -> String {
        let Self { keep, entries_at_risk, orders_at_risk, .. } = self;
        if self.holds_all {
            return format!("{keep} holds all that the others do");
        }
        if self.lacks_final_blocks {
            return format!("{keep} lacks final blocks, and cannot be kept");
        }
        let orders = String::from_iter(orders_at_risk.iter().map(|order| format!("\n  {order}")));
        format!("{keep} does not. Entries at risk if it is kept: {entries_at_risk}{orders}")
    }
}

/// The entries of `other` that are not final, from the first place where `kept` is not seen to hold the
/// same. Those that `kept` has too would follow other entries there, and so could end otherwise.
fn at_risk<'a>(other: &'a StoppedLog, kept: &StoppedLog) -> Vec<&'a Entry> {
    let is_kept = |entry: &&Entry| {
        let index = entry.position.index;
        let held = entry_at(kept, index);
        (held.is_some() || index > kept.checkpoint.index)
            && held.and_then(content) == content(entry)
    };
    let open = other.entries.iter().filter(|entry| entry.position.index > other.checkpoint.index);
    open.skip_while(is_kept).filter(|entry| content(entry).is_some()).collect()
}

/// Whether `kept` ends before the checkpoint of `other`, or differs from what leads up to it.
fn lacks_final(other: &StoppedLog, kept: &StoppedLog) -> bool {
    let end = kept.entries.last().map_or(kept.checkpoint, |entry| entry.position);
    let differs = |entry: &Entry| {
        entry_at(kept, entry.position.index).is_some_and(|held| content(held) != content(entry))
    };
    let is_final = |entry: &&Entry| entry.position.index <= other.checkpoint.index;
    end.index < other.checkpoint.index || other.entries.iter().take_while(is_final).any(differs)
}

fn entry_at(log: &StoppedLog, index: LogIndex) -> Option<&Entry> {
    let offset = log.entries.binary_search_by_key(&index, |entry| entry.position.index).ok()?;
    log.entries.get(offset)
}

/// What an entry gives a member to execute. A seating and an empty entry give it nothing.
fn content(entry: &Entry) -> Option<&[u8]> {
    let payload = &entry.payload[..];
    (!payload.is_empty() && Seating::in_payload(payload).is_none()).then_some(payload)
}

fn orders_in(entry: &Entry) -> Vec<Order> {
    let Ok(kedge_shard::Entry::Piece(piece)) = <kedge_shard::Entry>::decode(&entry.payload) else {
        return Vec::new();
    };
    let batches = piece.inputs.into_iter().filter_map(|input| match input {
        Input::Orders(signed) => Some(signed.body),
        _ => None,
    });
    // The second order of a salted batch is only its salt.
    let without_salt = |batch: Orders| {
        let count = batch.0.len() - usize::from(batch.is_salted());
        batch.0.into_iter().take(count)
    };
    batches.flat_map(without_salt).collect()
}

fn describe_order(order: Order) -> String {
    match order {
        Order::Pay(transfer) => {
            format!("{} pays {} to {}", transfer.id(), transfer.amount, transfer.payee)
        }
        Order::Cancel(id) => format!("{id} is cancelled"),
    }
}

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
use kedge_ledger::{
    Amount, Currency, Format, Input, KeyedRequest, NodeId, Order, OrderId, Requests, Signed, Step,
};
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
    /// The members with damage, or with a checkpoint whose entries are gone. They may hold more than is listed.
    not_fully_compared_with: Vec<String>,
    /// How many entries of the others would be lost, or might take another effect.
    entries_at_risk: usize,
    /// The orders in those entries.
    orders_at_risk: Vec<String>,
    /// Orders that a leader overwrote in this log. A liar can do that to one that was acknowledged.
    orders_overwritten: Vec<String>,
    /// Whether copies of such orders have been removed, damaged or cut short.
    lacks_overwritten: bool,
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
        "no log holds all that the others do, as far as can be seen, so whichever is kept, \
         acknowledged payments can be lost. Keep this list and the disks, and see \
         docs/operating/disasters.md#a-leader-has-lied"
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
    if log.is_adrift {
        output::remark!(
            "WARNING: the log of {node} does not lead on from a sound checkpoint. It is not compared, \
             and a start would drop it."
        );
    }
    Ok(Member { node, ledger, log })
}

impl Choice {
    fn of(kept: &Member, members: &[Member]) -> Self {
        let lacks_final_blocks = members.iter().any(|it| lacks_final(&it.log, &kept.log));
        let mut at_risk = Vec::from_iter(members.iter().flat_map(|it| at_risk(&it.log, &kept.log)));
        at_risk.sort_by_key(|entry| (entry.position.index, &entry.payload));
        at_risk.dedup_by_key(|entry| (entry.position.index, entry.payload.clone()));
        let unseen = members.iter().filter(|it| may_hold_more(&it.log, &kept.log));
        let unseen = Vec::from_iter(unseen.map(|it| it.node.to_string()));
        Self {
            keep: kept.node.to_string(),
            holds_all: at_risk.is_empty() && !lacks_final_blocks && unseen.is_empty(),
            lacks_final_blocks,
            not_fully_compared_with: unseen,
            entries_at_risk: at_risk.len(),
            orders_at_risk: list_orders(kept.node, at_risk),
            orders_overwritten: list_orders(kept.node, &kept.log.overwritten),
            lacks_overwritten: kept.log.lacks_overwritten,
        }
    }

    fn describe(&self) -> String {
        let Self { keep, entries_at_risk, .. } = self;
        let listed =
            |orders: &[String]| String::from_iter(orders.iter().map(|it| format!("\n  {it}")));
        let mut text = if self.holds_all {
            format!("{keep} holds all that the others do")
        } else if self.lacks_final_blocks {
            format!("{keep} lacks final blocks, and cannot be kept")
        } else {
            format!(
                "{keep} is not seen to hold all. Entries at risk if it is kept: {entries_at_risk}"
            )
        };
        text += &listed(&self.orders_at_risk);
        for member in &self.not_fully_compared_with {
            text += &format!("\n  and whatever of {member} could not be compared");
        }
        if !self.orders_overwritten.is_empty() {
            text +=
                &format!("\nWhichever is kept, check these, which a leader overwrote at {keep}:");
        }
        text += &listed(&self.orders_overwritten);
        if self.lacks_overwritten {
            text += &format!("\nMore may have been overwritten at {keep} than it has copies of.");
        }
        text
    }
}

/// Whether a part of `other` cannot be read, or its checkpoint stands for entries that `kept` has yet to
/// execute, and which are no longer there to compare.
fn may_hold_more(other: &StoppedLog, kept: &StoppedLog) -> bool {
    let is_cut = other.checkpoint.index > kept.checkpoint.index
        && entry_at(other, kept.checkpoint.index.next()).is_none();
    is_cut || other.is_adrift || !other.damage.is_empty()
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
    // A final block vouches for its position and its seating too.
    let differs =
        |entry: &Entry| entry_at(kept, entry.position.index).is_some_and(|it| it != entry);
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

fn list_orders<'a>(node: NodeId, entries: impl IntoIterator<Item = &'a Entry>) -> Vec<String> {
    let has_orders = !matches!(node, NodeId::Main(_));
    let orders = entries.into_iter().filter(|_| has_orders).flat_map(orders_in);
    BTreeSet::from_iter(orders).into_iter().map(|(_, text)| text).collect()
}

/// The orders and keyed requests in words, each with the nonce that it or its batch would take.
fn orders_in(entry: &Entry) -> Vec<(OrderId, String)> {
    let Ok(kedge_shard::Entry::Piece(piece)) = <kedge_shard::Entry>::decode(&entry.payload) else {
        return Vec::new();
    };
    let describe = |input: &Input| match input {
        Input::Orders(Signed { body, .. }) => {
            // The second order of a salted batch is only its salt.
            let orders = &body.0[..body.0.len() - usize::from(body.is_salted())];
            orders.iter().map(|&order| (order.id(), describe_order(order))).collect()
        }
        Input::Requests(batch) => {
            let Requests { lane, requests, .. } = &batch.signed.body;
            requests.iter().map(|request| (*lane, describe_request(request))).collect()
        }
        Input::Openings(_)
        | Input::Bundle(_)
        | Input::Move(_)
        | Input::Homes(_)
        | Input::Appointments(_)
        | Input::Expiries(_)
        | Input::Amended(_) => Vec::new(),
    };
    piece.inputs.iter().flat_map(describe).collect()
}

fn describe_request(request: &KeyedRequest) -> String {
    let steps = Vec::from_iter(request.steps.iter().map(|step| match step {
        Step::Pay(leg) => {
            format!("pays {} from {} to {}", money(leg.amount, leg.currency), leg.payer, leg.payee)
        }
        other => format!("does {other:?}"),
    }));
    let what = if steps.is_empty() { "is cancelled".to_owned() } else { steps.join(", and ") };
    format!("key {} {what}", request.id)
}

/// The nodes are stopped, so no code can be looked up.
fn money(amount: Amount, currency: Currency) -> String {
    if currency == Currency::FIRST {
        amount.to_string()
    } else {
        format!("{amount} of currency {currency}")
    }
}

fn describe_order(order: Order) -> String {
    match order {
        Order::Pay(transfer) => {
            format!(
                "{} pays {} to {}",
                transfer.id(),
                money(transfer.amount, transfer.currency),
                transfer.payee
            )
        }
        Order::Cancel(id) => format!("{id} is cancelled"),
    }
}

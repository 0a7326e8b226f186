//! Names that a spreadsheet may have rounded. It keeps 15 digits of a number, and makes the rest zeros.
//!
//! One in ten true names of 16 digits ends in a zero too. So such a name is refused only on evidence:
//! the file has more of them than chance or a sequence explains, or the ledger has an account that the file leaves
//! out, and that is the same number before or after rounding.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::Client;
use kedge_ledger::AccountName;
use kedge_load::{Spool, SpooledRun};
use kedge_service::Naming;

use super::{
    file::{Customer, RUN_LINES, Rank, Sorted, new_spool, no_room},
    survey::{CHUNK_LINES, CHUNKS_AT_ONCE, Pending, STATEMENTS_AT_ONCE, opening_balance},
};
use crate::flaws::Flaws;

pub(super) const KEPT_DIGITS: u32 = 15;
/// With a larger unit, too many numbers round to one name to look them all up.
const MAX_SEARCHED_UNIT: u128 = 100_000;
/// A file may have any number of round names in sequences, so less is searched around those.
const SEQUENCE_UNIT: u128 = 100;
/// How many standard deviations above its mean the count of round numbers may be.
const MAX_DEVIATIONS: f64 = 4.0;
const ADVICE: &str =
    "Export that column again as text, or if the names are right, add --distinct-zeros";

/// A new customer, and a number that would be the same customer.
type Twin = (Customer, u128);
/// Twins, each with whether the file has a line for it.
type Compared = Box<dyn Iterator<Item = Result<(Twin, bool)>>>;

/// A file's long numbers, by the unit that a spreadsheet would round them to.
#[derive(Default)]
pub(super) struct LongNumbers(BTreeMap<u128, Counts>);

#[derive(Default)]
struct Counts {
    all: u64,
    round: u64,
}

impl LongNumbers {
    pub(super) fn note(&mut self, customer: &Customer) {
        if let Some((value, unit)) = long_number(customer) {
            let counts = self.0.entry(unit).or_default();
            counts.all += 1;
            counts.round += u64::from(value.is_multiple_of(unit));
        }
    }

    /// Names the `pending` lines of `file` that would open an account for a rounded name, or a second
    /// one for a customer whose name was rounded before.
    pub(super) async fn check(
        &self,
        client: &Client,
        (file, pending): (&Sorted, &[SpooledRun]),
        flaws: &mut Flaws,
    ) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let in_sequence = round_in_sequence(file)?;
        let is_in_sequence =
            |unit, line| in_sequence.get(&unit).is_some_and(|lines| lines.contains(&line));
        let new = pending.iter().flat_map(SpooledRun::read::<Pending>);
        let new = new.filter(|it| !matches!(it, Ok((_, Some(_))))).map(|it| Ok(it?.0));
        let twins = compare_with(file, new, |customer, value, unit| {
            if is_in_sequence(unit, customer.line) {
                return twins_of(value, unit.min(SEQUENCE_UNIT));
            }
            let explained = in_sequence.get(&unit).map_or(0, |lines| lines.len() as u64);
            if value.is_multiple_of(unit) && self.are_too_round(unit, explained) {
                let cause = "too many names have only zeros after their 15th digit";
                let flaw = format!("a spreadsheet may have rounded this name: {cause}. {ADVICE}");
                flaws.add(customer.line, flaw);
                return Vec::new();
            }
            twins_of(value, unit)
        })?;
        // Numbers in sequence are each other's twins, and all are in the file.
        let mut absent = twins.filter(|it| !matches!(it, Ok((_, true)))).map(|it| Ok(it?.0));
        let chunks = stream::iter(std::iter::from_fn(|| {
            let chunk: Result<Vec<_>> = absent.by_ref().take(CHUNK_LINES).collect();
            chunk.map(|it| (!it.is_empty()).then_some(it)).transpose()
        }));
        let look_up = async |chunk: Result<_>| open_twins(client, chunk?).await;
        let (mut found, mut named) =
            (chunks.map(look_up).buffered(CHUNKS_AT_ONCE), BTreeSet::new());
        while let Some(open) = found.try_next().await? {
            for (customer, twin) in open.into_iter().filter(|(it, _)| named.insert(it.line)) {
                let twin = spelling(&customer, twin);
                let cause = "a spreadsheet may have rounded one name to the other";
                flaws
                    .add(customer.line, format!("`{twin}` is open already, and {cause}. {ADVICE}"));
            }
        }
        Ok(())
    }

    /// So many of the round numbers are `explained` by a sequence.
    fn are_too_round(&self, unit: u128, explained: u64) -> bool {
        let Counts { all, round } = self.0[&unit];
        let mean = all as f64 / unit as f64;
        unit > MAX_SEARCHED_UNIT
            || self.0.values().all(|it| it.round == it.all)
            || (round - explained) as f64 > mean + MAX_DEVIATIONS * mean.sqrt()
    }
}

/// The lines with a round number that is next to another of the file's numbers, by unit.
fn round_in_sequence(file: &Sorted) -> Result<BTreeMap<u128, BTreeSet<u64>>> {
    let all = file.runs.iter().flat_map(SpooledRun::read::<(Rank, Customer)>).map(|it| Ok(it?.1));
    let beside = |_: &_, value: u128, unit| match value.is_multiple_of(unit) {
        true => vec![value - 1, value + 1],
        false => Vec::new(),
    };
    let mut lines = BTreeMap::<_, BTreeSet<_>>::new();
    for compared in compare_with(file, all, beside)? {
        if let ((customer, _), true) = compared?
            && let Some((_, unit)) = long_number(&customer)
        {
            lines.entry(unit).or_default().insert(customer.line);
        }
    }
    Ok(lines)
}

/// Tells of each of the `twins` of each long number among `customers` whether `file` has it.
/// `twins` is given the number's value and unit. They are sorted on disk, as the file is.
fn compare_with(
    file: &Sorted,
    customers: impl Iterator<Item = Result<Customer>>,
    mut twins: impl FnMut(&Customer, u128, u128) -> Vec<u128>,
) -> Result<Compared> {
    let (spool, mut runs, mut run) = (new_spool()?, Vec::new(), Vec::<(Rank, Twin)>::new());
    let mut flush = |run: &mut Vec<(Rank, Twin)>| {
        run.sort_unstable_by_key(|(rank, _)| *rank);
        spool.append(run.drain(..)).with_context(no_room).map(|it| runs.push(it))
    };
    for customer in customers {
        let customer = customer?;
        let Some((value, unit)) = long_number(&customer) else { continue };
        run.extend(twins(&customer, value, unit).into_iter().map(|twin| {
            let name = name_of(&(customer, twin));
            ((name.bucket(), name, 0), (customer, twin))
        }));
        if run.len() >= RUN_LINES {
            flush(&mut run)?;
        }
    }
    flush(&mut run)?;

    let mut lines = Spool::merge_runs::<Rank, Customer>(file.runs.clone())?;
    let mut line = lines.next().transpose()?;
    Ok(Box::new(Spool::merge_runs::<Rank, Twin>(runs)?.map(move |sorted| {
        let (rank @ (_, name, _), twin) = sorted?;
        while line.is_some_and(|(own, _)| own < rank) {
            line = lines.next().transpose()?;
        }
        Ok((twin, line.is_some_and(|(_, customer)| customer.name == name)))
    })))
}

/// Those of `twins` that are open. Any name can follow a round one in sequence, so for a name that
/// is not round itself, the account must also have begun with the line's balance.
async fn open_twins(client: &Client, twins: Vec<Twin>) -> Result<Vec<Twin>> {
    let names = Vec::from_iter(twins.iter().map(name_of).map(Naming::Name));
    let holders = client.holders(&names).await?;
    let open = twins.into_iter().zip(holders).filter_map(|(twin, it)| Some((twin, it?.id)));
    let compare = async |(twin @ (customer, _), account): (Twin, _)| {
        let is_round = long_number(&customer).is_some_and(|(it, unit)| it.is_multiple_of(unit));
        let is_same = |opening| opening == i128::from(customer.balance);
        let is_alike = is_round
            || (customer.need() > 0 && opening_balance(client, account).await?.is_none_or(is_same));
        anyhow::Ok(is_alike.then_some(twin))
    };
    let compared = stream::iter(open).map(compare).buffered(STATEMENTS_AT_ONCE);
    Ok(compared.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// The name's value and the unit of its 15th digit, if it has more digits than that.
fn long_number(customer: &Customer) -> Option<(u128, u128)> {
    let (value, _) = customer.digits?;
    Some((value, 10u128.pow(value.checked_ilog10()?.checked_sub(KEPT_DIGITS)? + 1)))
}

/// What a round number may have been, or what another may have become. Some spreadsheets cut the
/// last digits off, and others round to the nearest.
fn twins_of(value: u128, unit: u128) -> Vec<u128> {
    match value % unit {
        0 => (value - unit / 2..value.saturating_add(unit)).filter(|&it| it != value).collect(),
        rest if rest < unit / 2 => vec![value - rest],
        rest => vec![value - rest, (value - rest).saturating_add(unit)],
    }
}

fn name_of((customer, value): &Twin) -> AccountName {
    AccountName::of(spelling(customer, *value).as_bytes())
}

/// `value` with any leading zeros that the customer's name has.
fn spelling(customer: &Customer, value: u128) -> String {
    let width = customer.digits.map_or(0, |(_, width)| width.into());
    format!("{value:0width$}")
}

//! A file of payouts.

use std::{collections::HashMap, io::Read};

use anyhow::{Result, bail, ensure};
use kedge_ledger::Reference;
use kedge_text::{BadRow, Cell, Row, Table};

use super::{CUT_SHORT, Request, amount};
use crate::record::parse_reference;

const COLUMNS: [&str; 4] = ["payer", "payee", "amount", "reference"];
/// A column holds currencies if its name has one of these words, or has `currency` anywhere.
const CURRENCY_WORDS: &str =
    "ccy cur curr devise divisa moeda moneda monnaie valuta waehrung waers währung waluta";
/// The most bad lines that are named.
const MAX_NAMED: usize = 20;

/// A file's good lines, and what is wrong with the others.
pub(in crate::pay) struct Sheet {
    pub(in crate::pay) payouts: Vec<Payout>,
    pub(in crate::pay) flaws: Flaws,
}

/// One line of the file.
pub(in crate::pay) struct Payout {
    /// Counting from 1, as an editor does.
    pub(in crate::pay) line: u64,
    pub(in crate::pay) request: Request,
    /// The reference, as it is written.
    pub(in crate::pay) name: String,
    /// The reference by strict CSV, which keeps no-break spaces, and quotes that follow a space.
    /// Ledgers hold lines that were paid under it.
    pub(in crate::pay) strict_reference: Reference,
    /// Whether the reference had spaces round it while the payee and the amount had none. Such
    /// spaces may have been meant, though they are no part of the payout's reference.
    pub(in crate::pay) is_padded: bool,
    /// Why the line must not be sent. It does not matter if the line is paid already.
    pub(in crate::pay) objection: Option<String>,
}

/// The bad lines that have been found.
#[derive(Default)]
pub(in crate::pay) struct Flaws(Vec<(u64, String)>);

impl Sheet {
    /// `currency` is what the user calls the ledger's money. A currency column must agree with it.
    pub(in crate::pay) fn read(input: impl Read, currency: Option<&str>) -> Result<Self, BadRow> {
        let mut table = Table::new(input, COLUMNS)?;
        let header = table.header();
        let currencies = header.cells().enumerate().filter(|(_, name)| names_currency(*name));
        let currencies = Vec::from_iter(currencies.map(|(column, _)| column));
        let (mut payouts, mut flaws) = (Vec::new(), Flaws::default());
        if !header.has_line_break {
            flaws.add(header.line, CUT_SHORT);
        }

        let (mut row, mut seen) = (Row::default(), HashMap::new());
        loop {
            match table.read(&mut row) {
                Ok(true) => {}
                Ok(false) => return Ok(Self { payouts, flaws }),
                Err(BadRow { line, flaw }) => {
                    flaws.add(line, flaw);
                    continue;
                }
            }
            let payout = Payout::read(&table, &row, &currencies, currency).and_then(|payout| {
                let Request { payer, reference, .. } = payout.request;
                let first = *seen.entry((payer, reference.0)).or_insert(row.line);
                ensure!(first == row.line, "line {first} has the same payer and reference");
                Ok(payout)
            });
            match payout {
                Ok(payout) => payouts.push(payout),
                Err(error) => flaws.add(row.line, error),
            }
        }
    }

    /// The sum of the amounts. A file with a bad line has none, and is never paid.
    pub(in crate::pay) fn total(&self) -> Option<u128> {
        let amounts = self.payouts.iter().map(|it| u128::from(it.request.amount));
        self.flaws.0.is_empty().then(|| amounts.sum())
    }
}

impl Payout {
    fn read(
        table: &Table<impl Read, 4>,
        row: &Row,
        currency_columns: &[usize],
        currency: Option<&str>,
    ) -> Result<Self> {
        ensure!(row.has_line_break, CUT_SHORT);
        let fields @ [.., name] = table.fields(row)?;
        let request = Request::parse(fields)?;
        ensure!(request.reference != Reference::default(), "it needs a reference, to be known by");

        let columns @ [_, _, amount_column, _] = table.columns();
        let check = || {
            amount::ensure_whole(row, amount_column)?;
            ensure!(request.payer != request.payee, "account {} would pay itself", request.payer);
            let mut cells = currency_columns.iter().filter_map(|&column| row.cell(column));
            cells.try_for_each(|cell| ensure_currency(cell, currency))
        };
        let [_, payee, amount, reference] =
            columns.map(|column| row.cell(column).expect("a row is as wide as its header"));
        let strict = reference.strict_text();
        Ok(Self {
            line: row.line,
            request,
            name: name.into(),
            strict_reference: parse_reference(&strict).unwrap_or(request.reference),
            is_padded: reference.is_padded && !payee.is_padded && !amount.is_padded,
            objection: check().err().map(|it| it.to_string()),
        })
    }
}

impl Flaws {
    pub(in crate::pay) fn add(&mut self, line: u64, what: impl ToString) {
        self.0.push((line, what.to_string()));
    }

    pub(in crate::pay) fn ensure_none(mut self) -> Result<()> {
        self.0.sort();
        let named = self.0.iter().take(MAX_NAMED);
        let named: String = named.map(|(line, what)| format!("\n  line {line}: {what}")).collect();
        let more = self.0.len().saturating_sub(MAX_NAMED);
        let more = if more > 0 { &format!("\n  and {more} more") } else { "" };
        ensure!(self.0.is_empty(), "nothing was sent; mend these and run it again:{named}{more}");
        Ok(())
    }
}

fn names_currency(name: Cell) -> bool {
    // In Windows-1252, the one such letter of these words is not UTF-8.
    let name = name.lossy_text().to_lowercase().replace(char::REPLACEMENT_CHARACTER, "ä");
    let mut words = name.split(|it: char| !it.is_alphabetic());
    name.contains("currency") || words.any(|word| CURRENCY_WORDS.split(' ').any(|it| it == word))
}

fn ensure_currency(cell: Cell, own: Option<&str>) -> Result<()> {
    let found = cell.lossy_text();
    match own {
        _ if found.is_empty() => Ok(()),
        Some(own) if own.eq_ignore_ascii_case(&found) => Ok(()),
        Some(own) => bail!("its currency is `{found}`, and --currency is `{own}`"),
        None => bail!(
            "its currency is `{found}`, and nothing is converted. Name the ledger's currency with \
             --currency, and every line must have that one"
        ),
    }
}

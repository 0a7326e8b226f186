//! A file of payouts.

use std::{collections::HashMap, hash::Hash, io::Read};

use anyhow::{Result, bail, ensure};
use kedge_ledger::Reference;
use kedge_text::{BadRow, Cell, Row, Table};

use super::{Glossary, Request, names_in, parse_reference};
use crate::{
    currency::names_currency,
    flaws::Flaws,
    naming::AccountRef,
    saved::{Amounts, Rows},
};

const COLUMNS: [&str; 4] = ["payer", "payee", "amount", "reference"];
const EQUAL_LINES: &str = "has the same payer, payee and amount, so one may be a copy of the other. If \
    all such lines are due, add --allow-equal-lines";
const REUSED_REFERENCE: &str =
    "has the same payer and reference. If all such lines are due, add --reuse-references";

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
    /// Why the line must not be sent. It does not matter if the line is paid already.
    pub(in crate::pay) objection: Option<String>,
}

/// What the user has said of a file, which settles doubts that its text leaves.
#[derive(Clone, Copy, Default)]
pub(in crate::pay) struct Vouched {
    /// The amounts are checked by their sum, so other numbers may stand beside them.
    pub(in crate::pay) has_total: bool,
    /// It is a run, and so its lines are known by more than their references.
    pub(in crate::pay) has_run: bool,
    /// Lines with one payer, payee and amount are all due.
    pub(in crate::pay) equal_lines: bool,
    /// Lines with one payer and reference are all due.
    pub(in crate::pay) reused_references: bool,
}

impl Sheet {
    /// The accounts that the file gives by name.
    pub(in crate::pay) fn names(input: &[u8]) -> Result<Vec<AccountRef>, BadRow> {
        let (mut table, mut row, mut names) =
            (Table::new(input, COLUMNS)?, Row::default(), Vec::new());
        let [payer, payee, ..] = table.columns();
        while table.read(&mut row) != Ok(false) {
            names.extend(names_in(&row, [payer, payee]));
        }
        Ok(names)
    }

    /// `currency` is the code that the user gave. A currency column must agree with it.
    pub(in crate::pay) fn read(
        input: impl Read,
        currency: Option<&str>,
        glossary: &Glossary,
        vouched: Vouched,
    ) -> Result<Self, BadRow> {
        let has_total = vouched.has_total;
        let (mut payouts, mut flaws) = (Vec::new(), Flaws::default());
        let mut rows = Rows::new(input, COLUMNS, 2, &mut flaws)?;
        let header = rows.table.header();
        let currencies = header.cells().enumerate().filter(|(_, name)| names_currency(*name));
        let currencies = Vec::from_iter(currencies.map(|(column, _)| column));
        let mut seen = HashMap::new();
        let mut read = |table: &Table<_, _>, row: &Row| {
            let payout = Payout::read(table, row, (&currencies, currency), glossary, has_total)?;
            let Request { payer, payee, amount, reference, .. } = payout.request;
            let terms = vouched.has_run.then_some((payee, amount));
            let first = *seen.entry((payer, reference.0, terms)).or_insert(row.line);
            ensure!(first == row.line, "line {first} has the same payer and reference");
            Ok(payout)
        };
        let [payer, payee, amount, reference] = rows.table.columns();
        // The total shows a cut amount, and a cut reference is one more spelling.
        let needs_end = |column, cell: Cell| {
            let is_blank_currency = currencies.contains(&column) && cell.text() == Ok("");
            [payer, payee].contains(&column)
                || !has_total && ([amount, reference].contains(&column) || is_blank_currency)
        };
        while let Some(payout) = rows.next(&mut flaws, needs_end, &mut read) {
            payouts.push(payout);
        }
        if !vouched.equal_lines {
            object_to_twins(&mut payouts, |it| (it.payer, it.payee, it.amount), EQUAL_LINES);
        }
        if vouched.has_run && !vouched.reused_references {
            object_to_twins(&mut payouts, |it| (it.payer, it.reference.0), REUSED_REFERENCE);
        }
        Ok(Self { payouts, flaws })
    }

    /// The sum of the amounts. A file with a bad line has none, and is never paid.
    pub(in crate::pay) fn total(&self) -> Option<u128> {
        let amounts = self.payouts.iter().map(|it| u128::from(it.request.amount));
        (self.flaws.count() == 0).then(|| amounts.sum())
    }
}

impl Payout {
    fn read(
        table: &Table<impl Read, 4>,
        row: &Row,
        (currency_columns, currency): (&[usize], Option<&str>),
        glossary: &Glossary,
        has_total: bool,
    ) -> Result<Self> {
        let fields @ [.., name] = table.fields(row)?;
        let request = Request::parse(fields, glossary)?;
        ensure!(request.reference != Reference::default(), "it needs a reference, to be known by");

        let [payer, payee, amount, reference] = table.columns();
        let cell = |column| row.cell(column).expect("a row is as wide as its header");
        let strict_reference =
            parse_reference(&cell(reference).strict_text()).unwrap_or(request.reference);
        let check = || {
            ensure!(
                strict_reference == request.reference,
                "programs differ on where its reference begins or ends. Take out any space before its \
                 quotes, and any unseen character round it"
            );
            Amounts { columns: &[amount], accounts: &[payer, payee], has_total }
                .ensure_whole(row)?;
            ensure!(request.payer != request.payee, "account {} would pay itself", request.payer);
            let mut cells = currency_columns.iter().filter_map(|&column| row.cell(column));
            cells.try_for_each(|cell| ensure_currency(cell, currency))
        };
        Ok(Self {
            line: row.line,
            request,
            name: name.into(),
            strict_reference,
            objection: check().err().map(|it| it.to_string()),
        })
    }
}

/// Objects to all lines that have the same `key` as another, since any of them can be the paid one.
fn object_to_twins<K: Eq + Hash>(payouts: &mut [Payout], key: fn(&Request) -> K, doubt: &str) {
    let mut firsts = HashMap::with_capacity(payouts.len());
    for at in 0..payouts.len() {
        let first = *firsts.entry(key(&payouts[at].request)).or_insert(at);
        if first != at {
            for (one, other) in [(first, at), (at, first)] {
                let line = payouts[other].line;
                payouts[one].objection.get_or_insert_with(|| format!("line {line} {doubt}"));
            }
        }
    }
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

//! A file of payouts.

use std::{collections::HashMap, io::Read};

use anyhow::{Result, bail, ensure};
use kedge_ledger::Reference;
use kedge_text::{BadRow, Cell, Row, Table};

use super::{Glossary, Request, names_in, parse_reference};
use crate::{
    currency::names_currency,
    flaws::Flaws,
    naming::AccountRef,
    saved::{Amounts, Rows, may_be_value},
};

const COLUMNS: [&str; 4] = ["payer", "payee", "amount", "reference"];

/// A file's good lines, and what is wrong with the others.
pub(in crate::pay) struct Sheet {
    pub(in crate::pay) payouts: Vec<Payout>,
    pub(in crate::pay) flaws: Flaws,
}

/// One line of the file.
pub(in crate::pay) struct Payout {
    /// Counting from 1, as an editor does.
    pub(in crate::pay) line: u64,
    /// What is sent for it. A line of the run has the run's reference.
    pub(in crate::pay) request: Request,
    /// The reference in its cell. A payment that has this is the line's, also if the line is of a run.
    pub(in crate::pay) own_reference: Reference,
    /// Whether a spreadsheet can rewrite its reference, so that only a run can pay it.
    pub(in crate::pay) needs_run: bool,
    /// How many earlier lines of the run have its payer, payee and amount.
    pub(in crate::pay) repeats: usize,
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
    /// With `has_total` the amounts are checked by their sum, so other numbers may stand beside them.
    pub(in crate::pay) fn read(
        input: impl Read,
        currency: Option<&str>,
        glossary: &Glossary,
        has_total: bool,
    ) -> Result<Self, BadRow> {
        let (mut payouts, mut flaws) = (Vec::new(), Flaws::default());
        let mut rows = Rows::new(input, COLUMNS, 2, &mut flaws)?;
        let header = rows.table.header();
        let currencies = header.cells().enumerate().filter(|(_, name)| names_currency(*name));
        let currencies = Vec::from_iter(currencies.map(|(column, _)| column));
        let mut seen = HashMap::new();
        let mut read = |table: &Table<_, _>, row: &Row| {
            let payout = Payout::read(table, row, (&currencies, currency), glossary, has_total)?;
            let Request { payer, payee, amount, .. } = payout.request;
            let terms = payout.needs_run.then_some((payee, amount));
            let first = *seen.entry((payer, payout.own_reference.0, terms)).or_insert(row.line);
            ensure!(first == row.line, "line {first} has the same payer and reference");
            Ok(payout)
        };
        let [payer, payee, amount, reference] = rows.table.columns();
        // The total shows a cut amount, and `Paid` knows what a cut leaves of a reference.
        let needs_end = |column, cell: Cell| {
            let is_blank_currency = currencies.contains(&column) && cell.text() == Ok("");
            [payer, payee].contains(&column)
                || !has_total && ([amount, reference].contains(&column) || is_blank_currency)
        };
        while let Some(payout) = rows.next(&mut flaws, needs_end, &mut read) {
            payouts.push(payout);
        }
        count_repeats(&mut payouts, has_total);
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
        let needs_run = may_be_value(name) || Some(request.reference) == glossary.run;
        let run = glossary.run.filter(|_| needs_run);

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
            cells.try_for_each(|cell| ensure_currency(cell, currency))?;
            ensure!(
                run.is_some() || !needs_run,
                "a spreadsheet can take the reference `{name}` for a number, a date or a formula, and \
                 save it as another. Add --run NAME, with a name that you give this file every time, \
                 and no other file"
            );
            Ok(())
        };
        Ok(Self {
            line: row.line,
            request: Request { reference: run.unwrap_or(request.reference), ..request },
            own_reference: request.reference,
            needs_run,
            repeats: 0,
            name: name.into(),
            strict_reference,
            is_padded: [payee, amount, reference].map(|it| cell(it).is_padded)
                == [false, false, true],
            objection: check().err().map(|it| it.to_string()),
        })
    }
}

/// Only a total tells two lines that are both due from two copies of one, of which one was saved again.
fn count_repeats(payouts: &mut [Payout], has_total: bool) {
    let mut seen = HashMap::new();
    for payout in payouts.iter_mut().filter(|it| it.needs_run) {
        let Request { payer, payee, amount, .. } = payout.request;
        let (first, count) = seen.entry((payer, payee, amount)).or_insert((payout.line, 0));
        payout.repeats = *count;
        *count += 1;
        if payout.repeats > 0 && !has_total {
            payout.objection.get_or_insert(format!(
                "line {first} pays the same amount to the same payee, and a spreadsheet can turn one \
                 reference into the other. If both are due, give --total"
            ));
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

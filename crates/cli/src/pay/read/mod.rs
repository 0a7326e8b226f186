//! Turns the rows of stdin or a file into payments. Nothing here asks the ledger anything.

mod reference;
mod sheet;

use anyhow::{Context, Result, bail, ensure};
use kedge_ledger::{AccountId, Amount, Currency, Nonce, Reference, Transfer};
use kedge_service::Naming;
use kedge_text::{Cell, Row};

pub(super) use self::{
    reference::{Run, parse_reference},
    sheet::{Payout, Sheet, Vouched},
};
pub(crate) use crate::saved::parse_amount;
use crate::{
    flaws::CUT_SHORT,
    naming::{AccountRef, Names},
    saved::Amounts,
};

/// What the words in a command's payments stand for.
#[derive(Default)]
pub(super) struct Glossary {
    pub(super) currency: Currency,
    pub(super) names: Names,
}

/// A payment that has no nonce yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub(super) payer: AccountId,
    pub(super) payee: AccountId,
    pub(super) amount: Amount,
    pub(super) reference: Reference,
    pub(super) currency: Currency,
}

impl Request {
    /// Reads a row of stdin.
    pub(super) fn from_line(row: &Row, glossary: &Glossary) -> Result<Self> {
        ensure!(row.has_line_break, CUT_SHORT);
        let words = row.cells().take(row.width()).map(Cell::text);
        let request = match words.collect::<Result<Vec<_>, _>>()?[..] {
            [payer, payee, amount] => Self::parse([payer, payee, amount, ""], glossary)?,
            [payer, payee, amount, reference] => {
                Self::parse([payer, payee, amount, reference], glossary)?
            }
            _ => bail!(
                "a line is PAYER PAYEE AMOUNT and perhaps a REFERENCE, with one kind of separator \
                 between them: spaces, tabs, commas or semicolons"
            ),
        };
        Amounts { columns: &[2], accounts: &[0, 1], has_total: false }.ensure_whole(row)?;
        Ok(request)
    }

    pub(super) fn with_nonce(&self, nonce: Nonce) -> Transfer {
        let Self { payer, payee, amount, reference, currency } = *self;
        Transfer { currency, ..Transfer::new(payer, nonce, payee, amount, reference) }
    }

    fn parse([payer, payee, amount, reference]: [&str; 4], glossary: &Glossary) -> Result<Self> {
        let account = |text: &str| match Naming::is_named(text) {
            true => glossary.names.number(&text.parse()?),
            false => parse_account(text),
        };
        Ok(Self {
            payer: account(payer)?,
            payee: account(payee)?,
            amount: parse_amount(amount)?,
            reference: parse_reference(reference)?,
            currency: glossary.currency,
        })
    }
}

/// The names in these columns of `row`, which must be looked up before it is read.
pub(super) fn names_in(row: &Row, columns: [usize; 2]) -> impl Iterator<Item = AccountRef> {
    let cells = columns.into_iter().filter_map(|column| row.cell(column)?.text().ok());
    cells.filter(|text| Naming::is_named(text)).filter_map(|text| text.parse().ok())
}

pub(super) fn parse_account(text: &str) -> Result<AccountId> {
    text.parse().ok().with_context(|| format!("`{text}` is no account"))
}

#[cfg(test)]
mod tests;

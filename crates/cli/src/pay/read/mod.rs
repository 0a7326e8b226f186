//! Turns the rows of stdin or a file into payments. Nothing here asks the ledger anything.

mod amount;
mod sheet;

use anyhow::{Context, Result, bail, ensure};
use kedge_ledger::{AccountId, Amount, Nonce, Reference, Transfer};
use kedge_text::{Cell, Row};

pub(super) use self::{
    amount::parse_amount,
    sheet::{Flaws, Payout, Sheet},
};
use crate::record::parse_reference;

/// A writer that dies can leave `1 2 70` of `1 2 7000`. What it leaves of a reference is another
/// reference, so the whole line would be paid again.
const CUT_SHORT: &str =
    "it has no line break at its end, so it may have been cut short. If it is whole, add one";

/// A payment that has no nonce yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub(super) payer: AccountId,
    pub(super) payee: AccountId,
    pub(super) amount: Amount,
    pub(super) reference: Reference,
}

impl Request {
    /// Reads a row of stdin.
    pub(super) fn from_line(row: &Row) -> Result<Self> {
        ensure!(row.has_line_break, CUT_SHORT);
        let words = row.cells().take(row.width()).map(Cell::text);
        let request = match words.collect::<Result<Vec<_>, _>>()?[..] {
            [payer, payee, amount] => Self::parse([payer, payee, amount, ""])?,
            [payer, payee, amount, reference] => Self::parse([payer, payee, amount, reference])?,
            _ => bail!(
                "a line is PAYER PAYEE AMOUNT and perhaps a REFERENCE, with one kind of separator \
                 between them: spaces, tabs, commas or semicolons"
            ),
        };
        amount::ensure_whole(row, 2)?;
        Ok(request)
    }

    pub(super) fn with_nonce(&self, nonce: Nonce) -> Transfer {
        let Self { payer, payee, amount, reference } = *self;
        Transfer::new(payer, nonce, payee, amount, reference)
    }

    fn parse([payer, payee, amount, reference]: [&str; 4]) -> Result<Self> {
        Ok(Self {
            payer: parse_account(payer)?,
            payee: parse_account(payee)?,
            amount: parse_amount(amount)?,
            reference: parse_reference(reference)?,
        })
    }
}

pub(super) fn parse_account(text: &str) -> Result<AccountId> {
    text.parse().ok().with_context(|| format!("`{text}` is no account"))
}

#[cfg(test)]
mod tests;

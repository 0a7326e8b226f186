//! The arguments that go with `--file`.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use kedge_client::Client;
use kedge_ledger::{AccountId, Nonce, OrderId};

use crate::pay::read::{Glossary, Run, Sheet, Vouched, parse_account};

#[derive(clap::Args, Default)]
// clap waives a `requires` whose target conflicts with what was given, so those are named.
#[group(id = "of_file", requires = "file", conflicts_with_all = ["payer", "stdin"])]
pub(in crate::pay) struct Args {
    /// Check the file against the ledger and show what it would pay, but send nothing
    #[arg(long)]
    pub(super) dry_run: bool,
    /// Send nothing unless the file's amounts add up to this, counting lines that are already paid
    #[arg(long, value_name = "MINOR_UNITS")]
    total: Option<u128>,
    /// Names this file, so that its lines are known however their references are spelled. Give the same
    /// name each time that you run the file, and never give it to another file
    #[arg(long, value_name = "NAME", value_parser = Run::parse)]
    pub(super) run: Option<Run>,
    /// Confirm that this is a new file, which repeats nothing that was paid in this earlier run or
    /// before it. Give it once for each run that the command asks about
    #[arg(long, value_name = "NAME", value_parser = Run::parse, requires = "run")]
    pub(super) after: Vec<Run>,
    /// Confirm that lines with the same payer, payee and amount are all due
    #[arg(long)]
    allow_equal_lines: bool,
    /// Pay a reference that other lines or earlier files have too, such as a month or a staff number
    #[arg(long, requires = "run")]
    pub(super) reuse_references: bool,
    /// Confirm that the file holds nothing that PAYER paid with a nonce below NONCE. The command
    /// asks for this when it cannot see those orders, or cannot tell them from the file's lines
    // It lets a file be paid though some of its payer's orders are out of sight; no gain was
    // measured. Off by default, because a line that one of those paid would be paid again. Give it
    // when the command asks, after checking your own books, and never from a script. See
    // journal/bugs/re2-confirmation-never-lapsed.md.
    #[arg(long, visible_aliases = ["after-restore", "after-checking"], value_name = "PAYER/NONCE")]
    #[arg(value_delimiter = ',', value_parser = parse_order_id)]
    after_pruning: Vec<OrderId>,
}

impl Args {
    /// The nonce below which the user has checked the orders of `payer`, whose next nonce is `next`.
    /// A confirmation cannot reach past that, so it never covers the run that it lets through.
    pub(super) fn checked_below(&self, payer: AccountId, next: Nonce) -> Nonce {
        let valid = self.after_pruning.iter().filter(|it| it.payer == payer && it.nonce <= next);
        valid.map(|it| it.nonce).max().unwrap_or_default()
    }

    /// Reads the file, and holds it to its control total.
    pub(in crate::pay) async fn read(
        &self,
        client: &Client,
        path: &Path,
        code: Option<&str>,
        mut glossary: Glossary,
    ) -> Result<Sheet> {
        if let Some(run) = &self.run {
            ensure!(
                !self.after.contains(run),
                "`{run}` cannot come after itself. A new file needs a new name"
            );
        }
        let vouched = Vouched {
            has_total: self.total.is_some(),
            has_run: self.run.is_some(),
            equal_lines: self.allow_equal_lines,
            reused_references: self.reuse_references,
        };
        let unreadable = || format!("cannot read {}", path.display());
        let bytes = fs::read(path).with_context(unreadable)?;
        glossary.names.learn(client, &Sheet::names(&bytes).with_context(unreadable)?).await?;
        let sheet = Sheet::read(&bytes[..], code, &glossary, vouched).with_context(unreadable)?;
        if let (Some(wanted), Some(found)) = (self.total, sheet.total()) {
            let lines = sheet.payouts.len();
            ensure!(
                found == wanted,
                "nothing was sent: the file's {lines} lines add up to {found}, and --total is {wanted}"
            );
        }
        Ok(sheet)
    }
}

fn parse_order_id(text: &str) -> Result<OrderId> {
    let (payer, nonce) = text.split_once('/').context("give a payer and a nonce, as in 42/7")?;
    Ok(OrderId { payer: parse_account(payer)?, nonce: nonce.parse()? })
}

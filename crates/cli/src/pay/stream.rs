//! `kedge pay --stdin`: each line is a new payment, and each that is not paid is named.

use std::{io, iter, str::FromStr, thread};

use anyhow::{Context, Error, Result, anyhow, bail};
use serde_json::json;
use tokio::sync::mpsc;

use super::{
    CUT_SHORT, MAX_UNDER_WAY, Request, ensure_no_thousands_mark, parse_account, parse_amount,
    session::{STALLED, Session},
};
use crate::{
    output::{self, Explained, Unpaid},
    record::parse_reference,
};

const SOME_LINES: &str = "each line that is not named above has been paid as far as --wait asks, so \
    do not send those again. Send a line that is unknown or in flight again only with its --nonce \
    and --salt";

/// Where the reading stopped before the end, and why.
struct Unsent {
    from_line: u64,
    cause: Error,
}

pub(super) async fn run(mut session: Session<'_>) -> Result<()> {
    let unsent = send_lines(&mut session).await.err();
    let from_line = unsent.as_ref().map(|it| it.from_line);
    let to_json = |payments| json!({ "payments": payments, "unsent_from_line": from_line });
    let mut worst = session.finish(to_json).await.map(|(unpaid, _)| unpaid);

    if let Some(Unsent { from_line, cause }) = unsent {
        let stop = format!("nothing was sent from line {from_line} on: {cause:#}");
        if worst.is_none() && cause.downcast_ref::<Unpaid>().is_none() {
            bail!("{stop}. The lines before it were sent, so do not send those again");
        }
        output::remark!("{stop}");
        // The code for a decline would say that every line has had its answer.
        worst = worst.max(Some(Unpaid::Refused));
    }
    worst.map_or(Ok(()), |unpaid| Err(Explained(unpaid, SOME_LINES).into()))
}

/// Sends the payments on stdin in order. It stops reading at a bad line, at the first payment that is
/// refused, late or unknown, since the nonces after that one may wait for it, and once nobody hears
/// the outcomes.
async fn send_lines(session: &mut Session<'_>) -> Result<(), Unsent> {
    let (sender, mut lines) = mpsc::channel(MAX_UNDER_WAY);
    thread::spawn(move || iter::from_fn(read_line).try_for_each(|it| sender.blocking_send(it)));
    let mut number = 1;
    let cause = loop {
        if session.has_stalled() {
            break anyhow!(STALLED);
        }
        if session.is_stdout_lost() {
            break anyhow!("stdout cannot be written");
        }
        tokio::select! {
            () = session.hear() => {}
            line = lines.recv(), if session.has_room() => {
                let Some(line) = line else { return Ok(()) };
                if let Err(cause) = send_line(session, line, number).await {
                    break cause;
                }
                number += 1;
            }
        }
    };
    Err(Unsent { from_line: number, cause })
}

/// The next line of stdin, with its line break if it has one.
fn read_line() -> Option<io::Result<String>> {
    let mut line = String::new();
    io::stdin().read_line(&mut line).map(|bytes| (bytes > 0).then_some(line)).transpose()
}

async fn send_line(session: &mut Session<'_>, line: io::Result<String>, number: u64) -> Result<()> {
    let line = line.context("it cannot be read")?;
    if line.trim().is_empty() {
        return Ok(());
    }
    // A writer that dies can leave `1 2 70` of `1 2 7000`.
    let line = line.strip_suffix('\n').context(CUT_SHORT)?;
    session.pay(&line.parse()?, Some(number)).await
}

impl FromStr for Request {
    type Err = Error;

    fn from_str(line: &str) -> Result<Self> {
        // A line has one kind of separator, and only spaces may be repeated.
        let separator = ['\t', ','].into_iter().find(|&it| line.contains(it));
        let words: Vec<_> = match separator {
            Some(separator) => line.split(separator).map(str::trim).collect(),
            None => line.split_whitespace().collect(),
        };
        let (payer, payee, amount, reference) = match words[..] {
            [payer, payee, amount] => (payer, payee, amount, ""),
            [payer, payee, amount, reference] => (payer, payee, amount, reference),
            _ => bail!(
                "a line is PAYER PAYEE AMOUNT and perhaps a REFERENCE, with only spaces, only tabs \
                 or only commas between them"
            ),
        };
        let (payer, payee) = (parse_account(payer)?, parse_account(payee)?);
        let parsed = parse_amount(amount)?;
        if separator != Some('\t') {
            ensure_no_thousands_mark(amount, reference)?;
        }
        let (amount, reference) = (parsed, parse_reference(reference)?);
        Ok(Self { payer, payee, amount, reference })
    }
}

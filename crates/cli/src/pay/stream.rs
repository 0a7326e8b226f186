//! `kedge pay --stdin`: each line is a new payment, and each that is not paid is named.

use std::{io, iter, thread};

use anyhow::{Error, Result, anyhow, bail};
use kedge_text::{BadRow, List, Row};
use serde_json::json;
use tokio::sync::mpsc;

use super::{
    MAX_UNDER_WAY,
    read::Glossary,
    session::{STALLED, Session},
};
use crate::output::{self, Explained, Unpaid};

const SOME_LINES: &str = "each line that is not named above has been paid as far as --wait asks, so \
    do not send those again. Send a line that is unknown or in flight again only with its --nonce \
    and --salt";

/// Where the reading stopped before the end, and why.
struct Unsent {
    from_line: u64,
    cause: Error,
}

pub(super) async fn run(mut session: Session<'_>, mut glossary: Glossary) -> Result<()> {
    let unsent = send_lines(&mut session, &mut glossary).await.err();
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
async fn send_lines(session: &mut Session<'_>, glossary: &mut Glossary) -> Result<(), Unsent> {
    let (sender, mut lines) = mpsc::channel(MAX_UNDER_WAY);
    thread::spawn(move || read_lines().try_for_each(|it| sender.blocking_send(it)));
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
                let Some((line, row)) = line else { return Ok(()) };
                number = line;
                let pay = async {
                    let request = session.read(&row?, glossary).await?;
                    session.pay(&request, Some(line)).await
                };
                if let Err(cause) = pay.await {
                    break cause;
                }
                number += 1;
            }
        }
    };
    Err(Unsent { from_line: number, cause })
}

/// Each line of stdin that is not blank, with its number.
fn read_lines() -> impl Iterator<Item = (u64, Result<Row>)> {
    let (mut list, mut row) = (List::new(io::stdin()), Row::default());
    iter::from_fn(move || match list.read(&mut row) {
        Ok(is_read) => is_read.then(|| (row.line, Ok(row.clone()))),
        Err(BadRow { line, flaw }) => Some((line, Err(flaw.into()))),
    })
}

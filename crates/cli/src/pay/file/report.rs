//! What is said of each line, and of the whole file.

use std::io;

use anyhow::Result;
use kedge_client::{Fate, Outcome};
use kedge_ledger::{AccountId, Amount, Nonce};
use serde::Serialize;
use serde_json::json;
use serde_with::{As, DisplayFromStr};

use super::payer::Payers;
use crate::{
    output::{self, Explained, Unpaid},
    pay::{goal::Goal, read::Payout},
};

/// What became of one line.
#[derive(Clone, Serialize)]
pub(super) struct Report<'a> {
    pub(super) line: u64,
    pub(super) payer: AccountId,
    pub(super) payee: AccountId,
    #[serde(with = "As::<DisplayFromStr>")]
    pub(super) amount: Amount,
    pub(super) reference: &'a str,
    pub(super) nonce: Option<Nonce>,
    /// Whether the ledger had it already: in its statement, or as a replay.
    pub(super) earlier: bool,
    pub(super) outcome: String,
    #[serde(skip)]
    pub(super) unpaid: Option<Unpaid>,
}

impl<'a> Report<'a> {
    pub(super) fn unsent(Payout { line, request, name, .. }: &'a Payout) -> Self {
        Self {
            line: *line,
            payer: request.payer,
            payee: request.payee,
            amount: request.amount,
            reference: name,
            nonce: None,
            earlier: false,
            outcome: "not sent".into(),
            unpaid: Some(Unpaid::Refused),
        }
    }

    /// An apostrophe keeps a spreadsheet from running a reference as a formula.
    fn write(&self, csv: &mut csv::Writer<io::Stdout>) -> Result<()> {
        let apostrophe = if self.reference.starts_with(['=', '+', '-', '@']) { "'" } else { "" };
        let reference = &format!("{apostrophe}{}", self.reference);
        csv.serialize(Report { reference, ..self.clone() })?;
        Ok(csv.flush()?)
    }

    /// The same line, left unpaid with this outcome.
    pub(super) fn left(self, outcome: impl ToString, unpaid: Unpaid) -> Self {
        Self { outcome: outcome.to_string(), unpaid: Some(unpaid), ..self }
    }

    pub(super) fn note(&mut self, fate: &Fate, until: Goal) {
        (self.outcome, self.unpaid) = match fate {
            Fate::Acknowledged(progress) => {
                let unpaid = match progress.outcome() {
                    Outcome::InFlight | Outcome::Credited if until.is_reached_by(progress) => None,
                    Outcome::InFlight | Outcome::Credited => Some(Unpaid::Pending),
                    _ => Some(Unpaid::Declined),
                };
                (progress.outcome().to_string(), unpaid)
            }
            Fate::Refused(error) => (format!("refused: {error}"), Some(Unpaid::Refused)),
            Fate::NotKept => ("no longer kept".into(), Some(Unpaid::NotKept)),
            Fate::Conflict(_) | Fate::Lookalike(_) | Fate::Unknown => {
                ("unknown".into(), Some(Unpaid::Unknown))
            }
        };
    }
}

/// Prints the header at once. A row waits for its payment, so it would show too late that nobody reads.
pub(super) fn begin() -> Result<csv::Writer<io::Stdout>> {
    let mut csv = csv::WriterBuilder::new().has_headers(false).from_writer(io::stdout());
    csv.write_record([
        "line",
        "payer",
        "payee",
        "amount",
        "reference",
        "nonce",
        "earlier",
        "outcome",
    ])?;
    csv.flush()?;
    Ok(csv)
}

/// Each row is written by itself, so a run that is killed leaves no half of one.
pub(super) fn write_all(reports: &[Report], csv: &mut csv::Writer<io::Stdout>) -> Result<()> {
    reports.iter().try_for_each(|report| report.write(csv))
}

pub(super) fn sum_up(reports: &[Report], json: bool) -> Result<()> {
    let count = |is_it: fn(&Report) -> bool| reports.iter().filter(|it| is_it(it)).count();
    let (left, earlier) =
        (count(|it| it.unpaid.is_some()), count(|it| it.unpaid.is_none() && it.earlier));
    let paid = reports.len() - left - earlier;
    if json {
        let sums = json!({ "paid": paid, "paid_earlier": earlier, "left": left, "lines": reports });
        let printed = output::print_json(&sums);
        printed.unwrap_or_else(|error| output::remark!("warning: stdout is lost: {error}"));
    }
    output::remark!("{paid} paid now, {earlier} paid earlier, {left} left");
    let advice = if count(|it| it.unpaid == Some(Unpaid::NotKept)) > 0 {
        "no run can tell the end of a line that is no longer kept. It may have been paid, so settle \
         it by your own books, and take it out of the file. For any other line that is left, run \
         the same command again, and pay it in no other way"
    } else {
        "some lines are left; run the same command again, which pays nobody twice. Pay them in no \
         other way, since an order of this run or another may yet arrive"
    };
    let worst = reports.iter().filter_map(|report| report.unpaid).max();
    worst.map_or(Ok(()), |unpaid| Err(Explained(unpaid, advice).into()))
}

/// Shows what a run would do, if the ledger stayed as it is.
pub(super) fn dry_run(payouts: &[Payout], payers: &Payers, json: bool) -> Result<()> {
    let mut reports = Vec::new();
    for payout in payouts {
        let nonce = payers[&payout.request.payer].paid.find(payout)?.map(|(paid, _)| paid.nonce);
        let outcome = if nonce.is_some() { "sent earlier" } else { "would be sent" }.into();
        reports.push(Report { nonce, earlier: nonce.is_some(), outcome, ..Report::unsent(payout) });
    }
    let (earlier, due): (Vec<_>, Vec<_>) = reports.iter().partition(|it| it.earlier);
    let [earlier_total, due_total] =
        [&earlier, &due].map(|lines| lines.iter().map(|it| u128::from(it.amount)).sum::<u128>());
    let (earlier, due, total) = (earlier.len(), due.len(), earlier_total + due_total);
    if json {
        output::print_json(&json!({
            "dry_run": true,
            "to_send": due,
            "to_send_total": due_total.to_string(),
            "sent_earlier": earlier,
            "total": total.to_string(),
            "lines": reports,
        }))?;
    } else {
        write_all(&reports, &mut begin()?)?;
    }
    output::remark!(
        "dry run, so nothing was sent: {due} to send for {due_total}, {earlier} sent earlier for \
         {earlier_total}, total {total}"
    );
    Ok(())
}

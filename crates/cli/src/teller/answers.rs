//! What a command prints of a teller's answer, and its exit code.

use anyhow::{Error, Result, anyhow};
use serde_json::Value;

use crate::output::{self, Explained, Unpaid};

const AGAIN: &str = "run the same command again, with the same --idempotency-key";
const DECLINED: &str = "declined: no money moved, and the key is used";
const CANCELLED: &str = "cancelled: no money moved, and the key is used";

pub(super) fn show(json: bool, answer: &Value, is_write: bool) -> Result<()> {
    let detail = answer["detail"].as_str();
    if json || detail.is_none() {
        let printed = output::print(json, answer, || lines("", answer).join("\n"));
        // The exit code of a write must tell of the money, also if nobody is reading.
        printed.or_else(|error| if is_write { Ok(()) } else { Err(error) })?;
    }
    match detail {
        _ if is_write => ensure_done(answer),
        Some(detail) => Err(anyhow!("{detail}")),
        None => Ok(()),
    }
}

/// Only the outcomes that are listed here are a success.
fn ensure_done(answer: &Value) -> Result<()> {
    let unpaid = |unpaid, advice| Error::new(Explained(unpaid, advice));
    let is_outcome = matches!(answer["reason"].as_str(), Some("key_cancelled" | "partly_returned"));
    let answer = answer.get("transfer").filter(|_| is_outcome).unwrap_or(answer);
    let Some(detail) = answer["detail"].as_str() else {
        return Err(match answer["status"].as_str() {
            Some("credited" | "done" | "held" | "released") => return Ok(()),
            None if answer["balance"].is_string() => return Ok(()),
            Some("declined") => unpaid(Unpaid::Declined, DECLINED),
            Some("cancelled") => unpaid(Unpaid::Declined, CANCELLED),
            Some("returned") => unpaid(Unpaid::Declined, "the money has come back"),
            Some("partly_returned") => unpaid(Unpaid::Declined, "some of the money has come back"),
            _ => unpaid(Unpaid::Unknown, AGAIN).context("the outcome is unknown"),
        });
    };
    let so_far = &answer["transfer"];
    Err(match (answer["outcome"].as_str(), so_far["status"].as_str()) {
        // A refusal that can pass says nothing of an earlier run with the same key.
        (Some("refused"), _) if answer["retry_after_ms"].is_null() => anyhow!("{detail}"),
        (Some("acknowledged"), Some("in_flight" | "credited")) => {
            unpaid(Unpaid::Pending, AGAIN).context("it is made, and did not settle in time")
        }
        (_, Some(status)) => {
            let reason = so_far["reason"].as_str().map(|it| format!(" ({it})")).unwrap_or_default();
            unpaid(Unpaid::Unknown, AGAIN)
                .context(format!("it is {status}{reason}, but that is not settled yet"))
        }
        _ => unpaid(Unpaid::Unknown, AGAIN).context(format!("the outcome is unknown: {detail}")),
    })
}

/// A line for each field, in the order of the answer.
fn lines(name: &str, value: &Value) -> Vec<String> {
    let inner =
        |part: &str| if name.is_empty() { part.to_owned() } else { format!("{name}.{part}") };
    match value {
        Value::Object(fields) => {
            fields.iter().flat_map(|(part, it)| lines(&inner(part), it)).collect()
        }
        Value::Array(items) => {
            items.iter().zip(0..).flat_map(|(it, at)| lines(&inner(&format!("{at}")), it)).collect()
        }
        // Metadata is anybody's text, and must not steer the terminal.
        Value::String(text) => {
            vec![format!("{:<20} {}", name.escape_debug().to_string(), text.escape_debug())]
        }
        other => vec![format!("{:<20} {other}", name.escape_debug().to_string())],
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_listed_outcome_exits_0_and_only_a_lasting_refusal_exits_1() {
        let late = |status| json!({ "detail": "", "outcome": "acknowledged", "transfer": { "status": status } });
        let conflict = |reason, status| json!({ "detail": "", "reason": reason, "transfer": { "status": status } });
        for (answer, wanted) in [
            (json!({ "status": "credited" }), 0),
            (json!({ "status": "cancelled" }), 3),
            (conflict("key_cancelled", "cancelled"), 3),
            (conflict("partly_returned", "partly_returned"), 3),
            (json!({ "status": "a later teller's" }), 6),
            (json!({ "detail": "", "outcome": "refused" }), 1),
            (json!({ "detail": "", "outcome": "refused", "retry_after_ms": 100 }), 6),
            (late("in_flight"), 5),
            (late("declined"), 6),
        ] {
            let code = |error: Error| error.downcast_ref().map_or(1, |it: &Explained| it.0 as u8);
            assert_eq!(ensure_done(&answer).map_or_else(code, |()| 0), wanted, "{answer}");
        }
    }
}

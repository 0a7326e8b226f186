//! `kedge teller token`

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use jiff::{Span, Timestamp, tz::TimeZone};
use kedge_ledger::AccountId;
use kedge_teller_server::{Action, Config, Permit};
use serde_json::json;

use super::Location;
use crate::output;

/// The most accounts and ranges in a token. Each adds 32 characters to a header.
const MAX_RANGES: usize = 64;

type Ranges = Vec<RangeInclusive<AccountId>>;

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    location: Location,
    /// What it allows, with commas between: read, pay, cancel, open, freeze, rekey, hold, refund, lend,
    /// events, metrics
    #[arg(required = true, value_delimiter = ',')]
    #[arg(value_parser = |text: &str| text.parse::<Action>().or(Err("--help lists the actions")))]
    actions: Vec<Action>,
    /// The accounts that it covers, such as 17,1000-1999 [default: all]
    #[arg(long, value_name = "LIST", value_parser = ranges)]
    accounts: Option<Vec<Ranges>>,
    /// How long it lasts, such as 15m, 12h or 90d
    #[arg(long, value_name = "TIME", default_value = "30d")]
    expires_in: Span,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub(super) fn run(Args { location, actions, accounts, expires_in, json }: Args) -> Result<()> {
    ensure!(expires_in.is_positive(), "--expires-in must be a time above zero");
    let accounts = accounts.map(|lists| lists.concat());
    let count = accounts.as_ref().map_or(0, Vec::len);
    ensure!(count <= MAX_RANGES, "a token can name at most {MAX_RANGES} accounts and ranges");
    let expires = Timestamp::now().to_zoned(TimeZone::UTC).checked_add(expires_in);
    let expires_s = expires.context("--expires-in is too long")?.timestamp().as_second();
    let (id, expires) = (rand::random(), Timestamp::from_second(expires_s)?.to_string());

    let secret = Config::load(&location.file()?)?.token_secret;
    let token = secret.issue(&Permit { id, expires_s, actions, accounts });
    output::remark!(
        "Token {id} expires at {expires}. To end it sooner, add {id} to `revoked_tokens` in \
         each teller's teller.toml."
    );
    output::print(json, &json!({ "token": token, "id": id, "expires": expires }), || &token)
}

/// Read as a list, `1,000-1,999` would cover the treasury and two other accounts.
fn ranges(text: &str) -> Result<Ranges> {
    let is_digit = |it: char| it.is_ascii_digit();
    for (before, after) in text.split(',').zip(text.split(',').skip(1)) {
        let left = before.len() - before.trim_end_matches(is_digit).len();
        let right = after.len() - after.trim_start_matches(is_digit).len();
        ensure!(
            !matches!((left, right), (1..=3, 3)),
            "the comma in `{before},{after}` could be a thousands mark. If so, leave it out. \
             If not, put a space after it, or give --accounts for each part"
        );
    }
    text.split(',').map(range).collect()
}

fn range(text: &str) -> Result<RangeInclusive<AccountId>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.trim().parse()?..=last.trim().parse()?;
    ensure!(!range.is_empty(), "the lower number comes first");
    Ok(range)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousands_mark_does_not_make_a_token_cover_other_accounts() {
        for text in ["1,000-1,999", "12,345", "7,1000-12,500", "1,234,567"] {
            assert!(ranges(text).unwrap_err().to_string().contains("thousands mark"), "{text}");
        }
        let read = ranges("17,1000-1999,345, 346").unwrap();
        let ends = Vec::from_iter(read.iter().map(|it| (it.start().get(), it.end().get())));
        assert_eq!(ends, [(17, 17), (1000, 1999), (345, 345), (346, 346)]);
    }
}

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

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    location: Location,
    /// What it allows, with commas between: read, pay, cancel, metrics
    #[arg(required = true, value_delimiter = ',')]
    #[arg(value_parser = |text: &str| text.parse::<Action>().or(Err("give read, pay, cancel or metrics")))]
    actions: Vec<Action>,
    /// The accounts that it covers, such as 17,1000-1999 [default: all]
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = range)]
    accounts: Option<Vec<RangeInclusive<AccountId>>>,
    /// How long it lasts, such as 15m, 12h or 90d
    #[arg(long, value_name = "TIME", default_value = "30d")]
    expires_in: Span,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub(super) fn run(Args { location, actions, accounts, expires_in, json }: Args) -> Result<()> {
    ensure!(expires_in.is_positive(), "--expires-in must be a time above zero");
    let count = accounts.as_ref().map_or(0, Vec::len);
    ensure!(count <= MAX_RANGES, "a token can name at most {MAX_RANGES} accounts and ranges");
    let expires = Timestamp::now().to_zoned(TimeZone::UTC).checked_add(expires_in);
    let expires_s = expires.context("--expires-in is too long")?.timestamp().as_second();
    let (id, expires) = (rand::random(), Timestamp::from_second(expires_s)?.to_string());

    let secret = Config::load(&location.file()?)?.token_secret;
    let token = secret.issue(&Permit { id, expires_s, actions, accounts });
    output::remark!(
        "Token {id} expires at {expires}. To end it sooner, add {id} to `revoked_tokens` in \
         teller.toml, and restart the tellers."
    );
    output::print(json, &json!({ "token": token, "id": id, "expires": expires }), || &token)
}

fn range(text: &str) -> Result<RangeInclusive<AccountId>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.trim().parse()?..=last.trim().parse()?;
    ensure!(!range.is_empty(), "the lower number comes first");
    Ok(range)
}

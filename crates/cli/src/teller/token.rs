//! `kedge teller token`

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use kedge_client::Client;
use kedge_ledger::AccountId;
use kedge_teller_server::{Action, Config, Permit};
use serde_json::json;

use super::Location;
use crate::{
    naming::{AccountRef, Names},
    output,
    tokens::expiry_in,
};

/// The most accounts and ranges in a token. Each adds 32 characters to a header.
const MAX_RANGES: usize = 64;

/// The first and the last account. A name is a range of one.
type Range = [AccountRef; 2];
type Ranges = Vec<Range>;

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    location: Location,
    /// What it allows, with commas between: read, pay, cancel, open, freeze, rekey, hold, refund, lend,
    /// force, events, metrics
    #[arg(required = true, value_delimiter = ',')]
    #[arg(value_parser = |text: &str| text.parse::<Action>().or(Err("--help lists the actions")))]
    actions: Vec<Action>,
    /// The accounts that it covers, such as 17,1000-1999,@bank. Names are looked up in the ledger [default: all]
    #[arg(long, value_name = "LIST", value_parser = ranges)]
    accounts: Option<Vec<Ranges>>,
    /// How long it lasts, such as 15m, 12h or 90d
    #[arg(long, value_name = "TIME", default_value = "30d")]
    expires_in: String,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub(super) fn run(Args { location, actions, accounts, expires_in, json }: Args) -> Result<()> {
    let accounts = accounts.map(|lists| lists.concat());
    let count = accounts.as_ref().map_or(0, Vec::len);
    ensure!(count <= MAX_RANGES, "a token can name at most {MAX_RANGES} accounts and ranges");
    let expires = expiry_in(&expires_in)?;
    let (id, expires_s, expires) = (rand::random(), expires.as_second(), expires.to_string());

    let config = Config::load(&location.file()?)?;
    let accounts = accounts.map(|it| numbers(&config, &it)).transpose()?;
    let token = config.token_secret.issue(&Permit { id, expires_s, actions, accounts });
    output::remark!(
        "Token {id} expires at {expires}. To end it sooner, add {id} to `revoked_tokens` in \
         each teller's teller.toml."
    );
    output::print(json, &json!({ "token": token, "id": id, "expires": expires }), || &token)
}

/// Only names need the ledger.
fn numbers(config: &Config, ranges: &[Range]) -> Result<Vec<RangeInclusive<AccountId>>> {
    let mut names = Names::default();
    if ranges.iter().any(|[first, _]| matches!(first, AccountRef::Name(..))) {
        let learn =
            async { names.learn(&Client::connect(&config.cluster)?, ranges.as_flattened()).await };
        tokio::runtime::Runtime::new()?.block_on(learn).context("cannot look the names up")?;
    }
    ranges.iter().map(|[first, last]| Ok(names.number(first)?..=names.number(last)?)).collect()
}

/// Read as a list, `1,000-1,999` would cover the treasury and two other accounts.
fn ranges(text: &str) -> Result<Ranges> {
    let is_digit = |it: char| it.is_ascii_digit();
    for (before, after) in text.split(',').zip(text.split(',').skip(1)) {
        let left = before.len() - before.trim_end_matches(is_digit).len();
        let right = after.len() - after.trim_start_matches(is_digit).len();
        ensure!(
            !matches!((left, right), (1..=3, 3)) || before.trim_start().starts_with('@'),
            "the comma in `{before},{after}` could be a thousands mark. If so, leave it out. \
             If not, put a space after it, or give --accounts for each part"
        );
    }
    text.split(',').map(range).collect()
}

fn range(text: &str) -> Result<Range> {
    let text = text.trim();
    if text.starts_with('@') {
        let name: AccountRef = text.parse()?;
        return Ok([name.clone(), name]);
    }
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let advice = || format!("`{text}` is no account or range, such as 17, @bank or 1000-1999");
    let number = |it: &str| it.trim().parse::<AccountId>().with_context(advice);
    let ends = [number(first)?, number(last)?];
    ensure!(ends.is_sorted(), "the lower number comes first");
    Ok(ends.map(AccountRef::Number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousands_mark_does_not_make_a_token_cover_other_accounts() {
        for text in ["1,000-1,999", "12,345", "7,1000-12,500", "1,234,567"] {
            assert!(ranges(text).unwrap_err().to_string().contains("thousands mark"), "{text}");
        }
        let read = ranges("17,1000-1999,@shop-1,345, 346").unwrap();
        let ends = Vec::from_iter(read.iter().map(|[first, last]| format!("{first} {last}")));
        assert_eq!(ends, ["17 17", "1000 1999", "@shop-1 @shop-1", "345 345", "346 346"]);
    }
}

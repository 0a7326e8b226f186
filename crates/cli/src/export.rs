//! `kedge export`: every account at an anchored height.
//!
//! Without `--all` it has only the first currency, so that a script which adds up `balance` is right.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    env,
    io::{self, BufReader, BufWriter, Seek, Write},
};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use kedge_client::Cut;
use kedge_ledger::{Account, AccountId, Amount, Currency, MainHeight, Role};
use kedge_load::{Spool, Spooled, Standings};
use kedge_service::Holder;
use serde::{
    Serialize, Serializer,
    ser::{Error, SerializeSeq},
};
use serde_with::{As, DisplayFromStr};

use crate::{
    audit::{self, Holding},
    currency::Currencies,
    output::{self, grouped},
    particulars::Particulars,
    target::{Connection, LONG_TIMEOUT},
    watched::Watched,
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    reading: audit::Args,
    /// Print the accounts of every currency, with their owners, names' hashes and terms
    #[arg(long)]
    all: bool,
}

/// What `export` prints in JSON. The sums are those of the first currency.
#[derive(Serialize)]
#[serde(bound = "T: Serialize")]
struct Export<'a, T> {
    #[serde(with = "As::<DisplayFromStr>")]
    supply: Amount,
    /// What debtors' balances have been given beyond the supply. It is absent if nothing is lent.
    #[serde(with = "As::<DisplayFromStr>", skip_serializing_if = "is_zero")]
    lent: u128,
    /// The money that has left its payers and is in no account yet.
    #[serde(with = "As::<DisplayFromStr>")]
    in_flight: u128,
    height: MainHeight,
    accounts: Streamed<'a, T>,
}

fn is_zero(sum: &u128) -> bool {
    *sum == 0
}

/// A list that is read as it is printed.
struct Streamed<'a, T>(RefCell<&'a mut dyn Iterator<Item = io::Result<T>>>);

impl<T: Serialize> Serialize for Streamed<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(None)?;
        for row in &mut *self.0.borrow_mut() {
            list.serialize_element(&row.map_err(S::Error::custom)?)?;
        }
        list.end()
    }
}

pub(crate) fn run(Args { reading: audit::Args { target, at }, all }: Args) -> Result<()> {
    target.run_with_timeout(LONG_TIMEOUT, async |connection| {
        let cut = connection.cut(at).await?;
        let (supply, lent, height) = (connection.client.genesis().supply, cut.lent(), cut.height);
        let currencies = Currencies::read(&connection.client).await?;
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout());
        let in_flight = if all {
            let (in_flight, rows) = read(&connection, &cut, Some).await?;
            let holders = with_holds(rows).with_context(no_room)?;
            let mut rows = holders.map(|row| row.map(|it| Particulars::new(&it, &currencies)));
            if target.json {
                let accounts = Streamed(RefCell::new(&mut rows));
                return output::print_json(&Export { supply, lent, in_flight, height, accounts });
            }
            writeln!(out, "{}", Particulars::HEADER)?;
            rows.try_for_each(|row| writeln!(out, "{}", row?))?;
            out.flush().map(|()| in_flight)?
        } else {
            let pick = |it: Account| (it.terms.currency == Currency::FIRST).then(|| it.standing());
            let (in_flight, rows) = read(&connection, &cut, pick).await?;
            if target.json {
                let mut rows = rows.map(|row| row.map(Holding::from));
                let accounts = Streamed(RefCell::new(&mut rows));
                return output::print_json(&Export { supply, lent, in_flight, height, accounts });
            }
            Standings::write(rows, &mut out).map(|()| in_flight)?
        };
        let (in_flight, supply) = (grouped(in_flight), grouped(supply));
        let mut sum =
            format!("and {in_flight} in flight between shards make the supply of {supply}");
        if lent > 0 {
            sum += &format!(" and {} that the ledger has lent", grouped(lent));
        }
        let code = currencies.code(Currency::FIRST);
        match all {
            true => output::remark!("at anchored height {height}, the accounts in {code} {sum}"),
            false => output::remark!("at anchored height {height}, these accounts {sum}"),
        }
        if !all && currencies.all().count() > 1 {
            output::remark!("they are those in {code}; --all adds the other currencies");
        }
        Ok(())
    })
}

/// The money of the first currency that is in flight, and what `pick` keeps of each account, in order.
async fn read<T: BorshSerialize + BorshDeserialize + 'static>(
    connection: &Connection,
    cut: &Cut,
    pick: fn(Account) -> Option<T>,
) -> Result<(u128, impl Iterator<Item = io::Result<(AccountId, T)>>)> {
    let spool = Spool::new(tempfile::tempfile().with_context(no_room)?);
    let ledger = Watched::new(&connection.client);
    let parts = kedge_load::read_accounts(&ledger, cut, move || spool.sink(pick)).await?;
    // The main shard anchors no height at which accounts and receipts do not make the supply.
    let supply = u128::from(connection.client.genesis().supply) + cut.lent();
    let in_flight = supply.checked_sub(parts.iter().map(Spooled::total).sum());
    let in_flight =
        in_flight.context("the accounts hold more than the supply; run `kedge audit`")?;
    Ok((in_flight, Spool::merge(parts).with_context(no_room)?))
}

/// Each account with the sum of its holds. A hold can come anywhere among the `rows`, so they are read twice.
fn with_holds(
    rows: impl Iterator<Item = io::Result<(AccountId, Account)>>,
) -> io::Result<impl Iterator<Item = io::Result<Holder>>> {
    let mut copy = BufWriter::new(tempfile::tempfile()?);
    let (mut sums, mut count) = (BTreeMap::<AccountId, Amount>::new(), 0u64);
    for row in rows {
        let (id, account) = row?;
        if let Role::Hold { payer_slot, .. } = account.terms.role
            && account.balance != Amount::ZERO
            && let Ok(payer) = id.bucket().account(payer_slot)
        {
            let sum = sums.entry(payer).or_default();
            *sum = Amount(sum.0.saturating_add(account.balance.0));
        }
        borsh::to_writer(&mut copy, &(id, account))?;
        count += 1;
    }
    let mut copy = BufReader::new(copy.into_inner()?);
    copy.rewind()?;
    Ok((0..count).map(move |_| {
        let (id, account) = BorshDeserialize::deserialize_reader(&mut copy)?;
        Ok(Holder { id, account, held: sums.get(&id).copied().unwrap_or_default() })
    }))
}

fn no_room() -> String {
    let folder = env::temp_dir();
    format!("cannot sort the accounts in {}; set TMPDIR to a folder with room", folder.display())
}

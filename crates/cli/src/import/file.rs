//! Reads a file of customers, and sorts it by bucket on disk. Nothing here asks the ledger anything.

use std::{env, fs::File, io, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use kedge_client::Cluster;
use kedge_ledger::{AccountName, Amount, BucketId, Currency, PublicKey};
use kedge_load::{Spool, SpooledRun};
use kedge_text::{Cell, Row, Table};
use rayon::prelude::*;

use super::tills::TillId;
use crate::{
    currency::{Currencies, names_currency},
    flaws::Flaws,
    naming::parse_name,
    output, owner,
    saved::{Amounts, KEPT_DIGITS, Origins, Reading, Rows, is_frail},
};

/// How many lines are sorted in memory at once.
pub(super) const RUN_LINES: usize = 1 << 17;

/// What spreadsheets and people call a row of sums.
const TOTAL_WORDS: &str =
    "ergebnis gesamt gesamtergebnis soma subtotal sum suma summa summe totaal total totale totals";

/// One line of the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Customer {
    pub(super) line: u64,
    pub(super) name: AccountName,
    /// If the name is a number, its value and its count of digits.
    pub(super) digits: Option<(u128, u8)>,
    /// What a spreadsheet can have made the name of.
    pub(super) origins: Origins,
    /// What value it can stand for.
    pub(super) reading: Option<Reading>,
    /// Whether the name [`is_frail`].
    pub(super) is_frail: bool,
    pub(super) currency: Currency,
    /// Below zero, it is a debt.
    pub(super) balance: i64,
    pub(super) limit: Amount,
    /// `None` for the custodian.
    pub(super) owner: Option<PublicKey>,
}

/// Sorts by bucket, and puts the lines with one name side by side, in the file's order.
pub(super) type Rank = (BucketId, AccountName, u64);

/// A file's good lines.
pub(super) struct Sorted {
    pub(super) runs: Vec<SpooledRun>,
    pub(super) lines: u64,
    /// The sum of the balances, in whatever currencies.
    pub(super) total: i128,
}

/// Where the columns that a file need not have are.
struct Layout<'a> {
    currency: Vec<usize>,
    owner: Option<usize>,
    limit: Option<usize>,
    currencies: &'a Currencies,
    /// The currency of every line, if that is given apart from the file.
    only: Option<Currency>,
    /// Whether a control total vouches for the balances.
    has_total: bool,
}

impl Customer {
    pub(super) fn rank(&self) -> Rank {
        (self.name.bucket(), self.name, self.line)
    }

    /// The till that funds it.
    pub(super) fn till(&self) -> TillId {
        TillId { currency: self.currency, bucket: self.name.bucket(), is_frail: self.is_frail }
    }

    pub(super) fn debt(&self) -> Amount {
        Amount(self.balance.min(0).unsigned_abs())
    }

    pub(super) fn savings(&self) -> Amount {
        Amount(self.balance.max(0).unsigned_abs())
    }

    /// The credit line that it begins with, which covers a debt that is over its limit too.
    pub(super) fn lent(&self) -> Amount {
        self.limit.max(self.debt())
    }

    /// What must be at hand to fund it. Its debt is paid back in the same request.
    pub(super) fn need(&self) -> u128 {
        u128::from(self.lent()) + u128::from(self.savings())
    }
}

pub(super) fn sort(
    path: &Path,
    (cluster, currencies): (&Cluster, &Currencies),
    (only, has_total): (Option<Currency>, bool),
    flaws: &mut Flaws,
) -> Result<Sorted> {
    let file = File::open(path)?;
    let bar = output::progress("bytes read", file.metadata()?.len());
    let mut rows = Rows::new(bar.wrap_read(file), ["name", "balance"], 1, flaws)?;
    let layout = Layout::new(rows.table.header(), currencies, only, has_total)?;
    let columns = rows.table.columns();
    let needs_end = |column, cell: Cell| layout.needs_end(columns, column, cell);
    let (spool, is_secret) = (new_spool()?, owner::known_secrets(cluster));
    let mut sorted = Sorted { runs: Vec::new(), lines: 0, total: 0 };
    let (mut run, mut is_over) = (Vec::new(), false);
    while !is_over {
        match rows.next(flaws, needs_end, |table, row| layout.read(table, row)) {
            Some(customer) => run.push(customer),
            None => is_over = true,
        }
        if run.len() == RUN_LINES || is_over {
            let has_bad_owner =
                |it: &&Customer| it.owner.is_some_and(|it| !it.is_valid() || is_secret(it));
            for bad in run.par_iter().filter(has_bad_owner).collect::<Vec<_>>() {
                flaws.add(bad.line, "its owner is not a public key, and may be a secret one");
            }
            run.sort_unstable_by_key(Customer::rank);
            sorted.lines += run.len() as u64;
            sorted.total += run.iter().map(|it| i128::from(it.balance)).sum::<i128>();
            sorted
                .runs
                .push(spool.append(run.drain(..).map(|it| (it.rank(), it))).with_context(no_room)?);
        }
    }
    Ok(sorted)
}

pub(super) fn new_spool() -> Result<Spool> {
    Ok(Spool::new(tempfile::tempfile().with_context(no_room)?))
}

pub(super) fn no_room() -> String {
    let folder = env::temp_dir();
    format!("cannot sort the lines in {}; set TMPDIR to a folder with room", folder.display())
}

impl<'a> Layout<'a> {
    fn new(
        header: &Row,
        currencies: &'a Currencies,
        only: Option<Currency>,
        has_total: bool,
    ) -> Result<Self> {
        let find = |word: &str| {
            let names = header.cells().map(|cell| cell.lossy_text().to_lowercase()).enumerate();
            // To pass over `credit limit` or `owner_key` would lose what the file says.
            match &Vec::from_iter(names.filter(|(_, name)| name.contains(word)))[..] {
                [] => Ok(None),
                [(column, name)] if name == word => Ok(Some(*column)),
                [.., (_, name)] => bail!(
                    "the column `{name}` could be meant as `{word}`. Give that name to one column, \
                     and take the word out of the names of any others"
                ),
            }
        };
        let currency = header.cells().enumerate().filter(|(_, name)| names_currency(*name));
        let currency = Vec::from_iter(currency.map(|(column, _)| column));
        let is_alone = currency.is_empty() && currencies.all().count() == 1;
        let only = only.or(is_alone.then_some(Currency::FIRST));
        ensure!(
            only.is_some() || !currency.is_empty(),
            "the file has no column `currency`; add one, or give --currency"
        );
        Ok(Self {
            currency,
            owner: find("owner")?,
            limit: find("limit")?,
            currencies,
            only,
            has_total,
        })
    }

    /// Whether `cell`, which is in `column`, could be what a cut has left of another.
    fn needs_end(&self, [name, balance]: [usize; 2], column: usize, cell: Cell) -> bool {
        let (text, is_currency) =
            (cell.lossy_text().to_uppercase(), self.currency.contains(&column));
        let is_optional = is_currency || [self.owner, self.limit].contains(&Some(column));
        if column == balance || (is_optional && text.is_empty()) {
            return !self.has_total;
        }
        let is_longer =
            |it| self.currencies.code(it).strip_prefix(&text).is_some_and(|it| !it.is_empty());
        column == name
            || self.limit == Some(column)
            || (is_currency && self.currencies.all().any(is_longer))
    }

    fn read(&self, table: &Table<impl io::Read, 2>, row: &Row) -> Result<Customer> {
        let [name, balance] = table.fields(row)?;
        let text = |column: Option<usize>| {
            let cell = column.and_then(|column| row.cell(column));
            anyhow::Ok(cell.map(|cell| cell.text()).transpose()?.filter(|text| !text.is_empty()))
        };
        let mut currency = self.only;
        for code in self.currency.iter().map(|&column| text(Some(column))) {
            let Some(found) = code?.map(|code| self.currencies.find(code)).transpose()? else {
                continue;
            };
            let [own, other] =
                [found, *currency.get_or_insert(found)].map(|it| self.currencies.code(it));
            ensure!(own == other, "its currency is given as both {own} and {other}");
        }
        let owner = text(self.owner)?.map(str::parse).transpose();
        let owner = owner.map_err(|error| anyhow!("its owner is refused: {error}"))?;
        let balance = parse_balance(balance)?;
        let limit = text(self.limit)?.map(parse_balance).transpose()?;
        let limit = limit.map_or(Ok(balance.min(0).unsigned_abs()), u64::try_from);
        let customer = Customer {
            line: row.line,
            name: parse_unspoilt_name(name)?,
            digits: name.parse().ok().map(|value| (value, name.len() as u8)),
            origins: Origins::of(name),
            reading: Reading::of(name),
            is_frail: is_frail(name),
            currency: currency.context("it has no currency")?,
            balance,
            limit: Amount(limit.ok().context("its limit is below zero")?),
            owner,
        };
        ensure!(
            owner.is_none() || customer.lent() == Amount::ZERO,
            "only the custodian's accounts can have a debt or a limit, and this one has an owner"
        );
        let [name, balance] = table.columns();
        let columns = &Vec::from_iter([balance].into_iter().chain(self.limit));
        let has_total = self.has_total && self.limit.is_none();
        Amounts { columns, accounts: &[name], has_total }.ensure_whole(row)?;
        Ok(customer)
    }
}

fn parse_balance(text: &str) -> Result<i64> {
    // Spreadsheets in some languages write a true minus sign.
    text.replace('−', "-").parse().ok().with_context(|| {
        format!("`{text}` is no amount: give whole minor units with no marks, such as 1250 or -300")
    })
}

/// A row of totals would be imported as a customer, and one whose long number has been rounded would
/// be imported a second time.
fn parse_unspoilt_name(text: &str) -> Result<AccountName> {
    let is_total = |word: &str| text.trim_end_matches([':', '.']).eq_ignore_ascii_case(word);
    ensure!(
        !TOTAL_WORDS.split(' ').any(is_total),
        "`{text}` seems to be a row of totals; take it out"
    );
    let has_exponent =
        text.contains(['+', '.']) && text.contains(['E', 'e']) && text.parse::<f64>().is_ok();
    let is_number = !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    let is_vast = is_number && text.parse::<u128>().is_err();
    let is_rounded = is_vast && text.trim_matches('0').len() <= KEPT_DIGITS as usize;
    ensure!(
        !has_exponent && !is_rounded,
        "a spreadsheet has rounded the name to `{text}`; format that column as text"
    );
    parse_name(text)
}

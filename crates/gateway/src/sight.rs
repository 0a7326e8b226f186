//! What a caller can be shown. A reader that knows one currency would take any other for it, so a
//! caller must say that it knows more before it is shown an amount of another.

use kedge_api::{Error, LEVEL_HEADER, Malformed, proto::question::Feed};
use kedge_client::Client;
use kedge_ledger::{AccountId, Amount, Currency, Record, ShardId, Standing};
use kedge_service::{Cursor, Line, Page, Recorded};
use tonic::Request;

/// Whether a caller knows currencies, and the records and terms that came with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sight {
    Plain,
    Whole,
}

impl Sight {
    pub(crate) fn of<M>(request: &Request<M>) -> Result<Self, Malformed> {
        let Some(level) = request.metadata().get(LEVEL_HEADER) else { return Ok(Self::Plain) };
        let level = level.to_str().ok().and_then(|level| level.parse().ok());
        let malformed = || Malformed(format!("`{LEVEL_HEADER}` must be a number, such as 2"));
        Ok(Self::at(Some(level.ok_or_else(malformed)?)))
    }

    pub(crate) fn at(level: Option<u32>) -> Self {
        if level >= Some(Feed::WHOLE) { Self::Whole } else { Self::Plain }
    }

    /// Refuses to show the money of `account`, if the caller would take it for the first currency.
    pub(crate) fn allow(self, account: AccountId, currency: Currency) -> Result<(), Error> {
        if self == Self::Whole || currency == Currency::FIRST {
            return Ok(());
        }
        let why = format!(
            "account {account} is in currency {currency}; to read other currencies than the first, \
             ask with `level=2`, or over gRPC with the metadata `{LEVEL_HEADER}: 2`"
        );
        Err(Malformed(why).into())
    }

    /// The same, for a record that `account`'s order led to.
    pub(crate) fn allow_record(self, account: AccountId, record: &Record) -> Result<(), Error> {
        self.allow(account, record.currency())
    }

    /// Leaves out the lines that the caller would not know. None of those changes the balance.
    pub(crate) fn filter(self, lines: &mut Vec<Line>) {
        lines.retain(|line| self == Self::Whole || line.recorded.record.is_plain());
    }

    /// A page of a shard's feed, with all that the caller knows.
    pub(crate) async fn feed(
        self,
        client: &Client,
        shard: ShardId,
        from: Cursor,
        limit: u32,
    ) -> Result<Page<Recorded, Cursor>, Error> {
        match self {
            Self::Plain => client.feed(shard, from, limit).await,
            Self::Whole => client.whole_feed(shard, from, limit).await,
        }
    }

    /// The currency of the statement that has `lines`, if the caller can be shown it.
    pub(crate) async fn statement_currency(
        self,
        client: &Client,
        account: AccountId,
        lines: &[Line],
    ) -> Result<Currency, Error> {
        let mut records = lines.iter().map(|line| &line.recorded.record);
        let currency = match records.find(|record| record.postings().next().is_some()) {
            Some(record) => record.currency(),
            None => client.currencies_of(&[account]).await?[0],
        };
        self.allow(account, currency).map(|()| currency)
    }

    /// The currency of each past balance, if the caller can be shown them all.
    pub(crate) async fn balance_currencies(
        self,
        client: &Client,
        accounts: &[AccountId],
        standings: &[Option<Standing>],
    ) -> Result<Vec<Currency>, Error> {
        let is_empty = |it: &Option<Standing>| it.is_none_or(|it| it.balance == Amount::ZERO);
        if self == Self::Plain && standings.iter().all(is_empty) {
            return Ok(vec![Currency::FIRST; accounts.len()]);
        }
        let all = client.currencies_of(accounts).await?;
        accounts.iter().zip(&all).try_for_each(|(&account, &it)| self.allow(account, it))?;
        Ok(all)
    }
}

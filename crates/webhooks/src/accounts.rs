//! The accounts whose events an endpoint gets.

use std::ops::RangeInclusive;

use kedge_client::Client;
use kedge_events::{Buckets, Filter};
use kedge_ledger::AccountId;
use kedge_service::Naming;

/// As the file gives them.
pub(crate) struct Accounts {
    pub(crate) buckets: Option<Buckets>,
    pub(crate) wanted: Option<Vec<Wanted>>,
}

pub(crate) enum Wanted {
    Range(RangeInclusive<AccountId>),
    Name(String, Naming),
}

/// Why the accounts' numbers are not known yet.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Unknown {
    #[error("no account has the name `{0}`")]
    Name(String),
    #[error(transparent)]
    Ledger(#[from] kedge_client::Error),
}

impl Wanted {
    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        if Naming::is_named(text) {
            let naming = Naming::parse(text).ok_or(format!("`{text}` is no name"))?;
            return Ok(Self::Name(text.trim_start_matches('@').into(), naming));
        }
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.parse(), last.parse()) {
            (Ok(first), Ok(last)) if first <= last => Ok(Self::Range(first..=last)),
            _ => Err(format!("`{text}` is no account or range, such as 17, @bank or 1000-1999")),
        }
    }

    fn naming(&self) -> Option<Naming> {
        if let Self::Name(_, name) = self { Some(*name) } else { None }
    }
}

impl Accounts {
    /// Looks the names up. Once its opening is final, a name never passes to another account.
    pub(crate) async fn filter(&self, client: &Client) -> Result<Filter, Unknown> {
        let names = Vec::from_iter(self.wanted.iter().flatten().filter_map(Wanted::naming));
        let mut holders = client.final_holders(&names).await?.into_iter();
        let mut range = |wanted: &Wanted| match wanted {
            Wanted::Range(range) => Ok(range.clone()),
            Wanted::Name(text, _) => {
                let holder = holders.next().flatten().ok_or_else(|| Unknown::Name(text.clone()));
                holder.map(|it| it.id..=it.id)
            }
        };
        let accounts = self.wanted.as_ref().map(|all| all.iter().map(&mut range).collect());
        Ok(Filter {
            buckets: self.buckets.clone(),
            accounts: accounts.transpose()?,
            with_neighbours: false,
        })
    }
}

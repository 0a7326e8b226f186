//! How commands read an account: `17` by its number, `@alice` by its custodian's name for it, or
//! `@alice~promo` as a sub-account.

use std::{collections::BTreeMap, str::FromStr};

use anyhow::{Context, Result};
use derive_more::Display;
use kedge_client::Client;
use kedge_ledger::{AccountId, AccountName, Label};
use kedge_service::Naming;

/// An account as a user gives it.
#[derive(Clone, Debug, Display, PartialEq, Eq)]
pub(crate) enum AccountRef {
    Number(AccountId),
    #[display("{_0}")]
    Name(String, Naming),
}

/// The names that have been looked up. A name never passes to another account.
#[derive(Default)]
pub(crate) struct Names(BTreeMap<AccountName, AccountId>);

impl FromStr for AccountRef {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Some((parent, label)) = text.split_once('~') {
            parent.parse::<Self>()?;
            label.parse::<Label>().map_err(anyhow::Error::msg)?;
            let child =
                Naming::parse(text).context("write the parent's number with no leading zero")?;
            return Ok(Self::Name(text.into(), child));
        }
        if let Some(name) = text.strip_prefix('@') {
            return Ok(Self::Name(text.into(), parse_name(name)?.into()));
        }
        text.parse().map(Self::Number).map_err(|error| {
            let is_name = text.starts_with(|it: char| it.is_ascii_alphabetic());
            anyhow::anyhow!("{error}{}", if is_name { "; a name begins with @" } else { "" })
        })
    }
}

impl AccountRef {
    /// Its number. Only a name costs a question.
    pub(crate) async fn resolve(&self, client: &Client) -> Result<AccountId> {
        let mut names = Names::default();
        names.learn(client, [self]).await?;
        names.number(self)
    }
}

impl Names {
    /// Looks up those of `accounts` that are names, and not known yet.
    pub(crate) async fn learn<'a>(
        &mut self,
        client: &Client,
        accounts: impl IntoIterator<Item = &'a AccountRef>,
    ) -> Result<()> {
        let unknown = |account: &AccountRef| match account {
            AccountRef::Name(_, it) => {
                it.alias().filter(|name| !self.0.contains_key(name)).zip(Some(*it))
            }
            AccountRef::Number(_) => None,
        };
        let names = BTreeMap::from_iter(accounts.into_iter().filter_map(unknown));
        let holders = client.holders(&Vec::from_iter(names.values().copied())).await?;
        self.0.extend(names.into_keys().zip(holders).filter_map(|(name, it)| Some((name, it?.id))));
        Ok(())
    }

    pub(crate) fn number(&self, account: &AccountRef) -> Result<AccountId> {
        match account {
            AccountRef::Number(id) => Ok(*id),
            AccountRef::Name(text, it) => {
                let (id, name) =
                    (it.alias().and_then(|name| self.0.get(&name)), text.trim_start_matches('@'));
                id.copied().with_context(|| format!("no account has the name `{name}`"))
            }
        }
    }
}

pub(crate) fn parse_name(text: &str) -> Result<AccountName> {
    AccountName::parse(text).with_context(|| {
        format!(
            "`{text}` is no name: give 1 to 128 ASCII letters, digits and ._:@+=-, the first a letter \
             or a digit"
        )
    })
}

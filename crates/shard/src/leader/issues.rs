//! Opening the issuer of each new currency, on whichever shard holds its bucket.
//!
//! The state alone says whether that is still to be done, and an account can be opened only once.
//! So any leader of any home may try, as often as it likes.

use std::{sync::Arc, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{AccountId, Amendment, Checked, Currency, Edition, Input, check_inputs};

use crate::{Chain, context::Context, settings::millis};

/// How long an attempt has before the next is made.
const RETRY: Duration = millis(2000);

#[derive(Default)]
pub(crate) struct Issues {
    /// How far the roster has been read.
    edition: Edition,
    /// The issuers that have not been seen open on this shard, and the edition that names each.
    unseen: Vec<(AccountId, Edition, Moment)>,
}

impl Issues {
    /// The evidence for each issuer that belongs here, is not open, and has not just been tried.
    pub(crate) fn due(&mut self, context: &Context, chain: &Chain) -> Vec<Checked> {
        let Some(evidence) = &context.roster_evidence else { return Vec::new() };
        let issuer = |Amendment { edition, clause }: &Amendment| {
            let issue = clause.issue().filter(|it| it.currency != Currency::FIRST)?;
            Some((issue.issuer.account, *edition, Moment::default()))
        };
        self.unseen.extend(evidence.roster.since(self.edition).iter().filter_map(issuer));
        self.edition = self.edition.max(evidence.roster.edition());

        let mut inputs = Vec::new();
        self.unseen.retain_mut(|(issuer, edition, retry_at)| {
            let account = chain.account(*issuer);
            if account == Ok(None) && context.now >= *retry_at {
                *retry_at = context.now + RETRY;
                inputs.extend(evidence.of_amendment(*edition).map(Arc::new).map(Input::Amended));
            }
            !matches!(account, Ok(Some(_)))
        });
        if inputs.is_empty() { Vec::new() } else { check_inputs(&context.genesis, inputs) }
    }
}

#[cfg(test)]
#[path = "issues_tests.rs"]
mod tests;

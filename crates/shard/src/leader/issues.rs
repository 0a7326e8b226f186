//! Opening the issuer of each new currency, on whichever shard holds its bucket.
//!
//! The state alone says whether that is still to be done, and it can be done only once.
//! So any leader of any home may try, as often as it likes.

use std::{sync::Arc, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{Amendment, Checked, Currency, Edition, Input, Issue, check_inputs};

use crate::{Chain, context::Context, settings::millis};

/// How long an attempt has before the next is made.
const RETRY: Duration = millis(2000);

#[derive(Default)]
pub(crate) struct Issues {
    /// How far the roster has been read.
    edition: Edition,
    /// The currencies that have not been seen issued on this shard, and the edition that names each.
    unseen: Vec<(Issue, Edition, Moment)>,
}

impl Issues {
    /// The evidence for each issuer that belongs here, lacks its supply, and has not just been tried.
    pub(crate) fn due(&mut self, context: &Context, chain: &Chain) -> Vec<Checked> {
        let Some(evidence) = &context.roster_evidence else { return Vec::new() };
        let issuer = |Amendment { edition, clause }: &Amendment| {
            let issue = clause.issue().filter(|it| it.currency != Currency::FIRST)?;
            Some((*issue, *edition, Moment::default()))
        };
        self.unseen.extend(evidence.roster.since(self.edition).iter().filter_map(issuer));
        self.edition = self.edition.max(evidence.roster.edition());

        let mut inputs = Vec::new();
        self.unseen.retain_mut(|(issue, edition, retry_at)| {
            let account = chain.account(issue.issuer.account);
            let is_due = account.map(|it| it.is_none_or(|it| issue.is_reserved_as(&it)));
            if is_due == Ok(true) && context.now >= *retry_at {
                *retry_at = context.now + RETRY;
                inputs.extend(evidence.of_amendment(*edition).map(Arc::new).map(Input::Amended));
            }
            is_due != Ok(false)
        });
        if inputs.is_empty() { Vec::new() } else { check_inputs(&context.genesis, inputs) }
    }
}

#[cfg(test)]
#[path = "issues_tests.rs"]
mod tests;

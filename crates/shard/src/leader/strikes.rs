//! Putting the roster's level, last strike and leave for debts into the shard's state, where verifiers enforce them too.

use std::{sync::Arc, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{
    Amendment, Checked, Clause, Edition, Input, Level, RosterEvidence, Rules, check_inputs,
};

use crate::{Chain, context::Context, settings::millis};

/// How long an attempt has before the next is made.
const RETRY: Duration = millis(1000);

#[derive(Default)]
pub(crate) struct Strikes {
    retry_at: Moment,
}

impl Strikes {
    /// The input to propose, if the shard lacks one and it has not just been tried.
    pub(crate) fn due(
        &mut self,
        context: &Context,
        chain: &Chain,
        are_submissions_held: bool,
    ) -> Option<Checked> {
        let evidence = context.roster_evidence.as_ref().filter(|_| context.now >= self.retry_at)?;
        let level = level_due(evidence, context.rules(chain), are_submissions_held);
        let debts = evidence.roster.debts_allowed().filter(|_| chain.books().debts.is_none());
        let edition = level.or_else(|| strike_due(evidence, chain)).or(debts)?;
        self.retry_at = context.now + RETRY;
        let amendment = evidence.of_amendment(edition)?;
        check_inputs(&context.genesis, [Input::Amended(Arc::new(amendment))]).pop()
    }
}

fn strike_due(evidence: &RosterEvidence, chain: &Chain) -> Option<Edition> {
    if chain.books().struck.keys().cover(evidence.roster.struck()) {
        return None;
    }
    // An anchor that a struck key has signed can be logged only before the strike.
    let finality = chain.finality();
    let has_old_anchors = chain.logged == chain.closed()
        || chain.logged == finality.height && finality.main_height >= evidence.main.block.height;
    evidence.roster.last_strike().filter(|_| has_old_anchors)
}

/// The rules matter only to submissions, so the switch waits for one, and makes no block of its own.
fn level_due(evidence: &RosterEvidence, rules: Rules, is_awaited: bool) -> Option<Edition> {
    if rules.are_strict() || !is_awaited {
        return None;
    }
    let is_strict =
        |it: &&Amendment| matches!(it.clause, Clause::Level(level) if level >= Level::STRICT);
    evidence.roster.since(Edition(0)).iter().find(is_strict).map(|it| it.edition)
}

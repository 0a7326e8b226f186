//! Putting the roster's last strike into the shard's state, where verifiers enforce it too.

use std::{sync::Arc, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{Checked, Input, check_inputs};

use crate::{Chain, context::Context, settings::millis};

/// How long an attempt has before the next is made.
const RETRY: Duration = millis(1000);

#[derive(Default)]
pub(crate) struct Strikes {
    retry_at: Moment,
}

impl Strikes {
    /// The input to propose, if the shard lacks a strike and it has not just been tried.
    pub(crate) fn due(&mut self, context: &Context, chain: &Chain) -> Option<Checked> {
        let evidence = context.roster_evidence.as_ref()?;
        if chain.books().struck.keys().cover(evidence.roster.struck())
            || context.now < self.retry_at
        {
            return None;
        }
        // An anchor that a struck key has signed can be logged only before the strike.
        let finality = chain.finality();
        let has_old_anchors = chain.logged == chain.closed()
            || chain.logged == finality.height
                && finality.main_height >= evidence.main.block.height;
        if !has_old_anchors {
            return None;
        }
        self.retry_at = context.now + RETRY;
        let strike = evidence.of_amendment(evidence.roster.last_strike()?)?;
        check_inputs(&context.genesis, [Input::Amended(Arc::new(strike))]).pop()
    }
}

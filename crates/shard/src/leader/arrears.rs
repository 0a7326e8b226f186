//! The credits that a shard may have reported, and then lost with its blocks.
//!
//! Their sources send them again. One would be returned if its payee were closed first, here or at a
//! new home. So closings and moves wait until the shard has taken all that had been sent by the loss.

use std::collections::BTreeMap;

use kedge_ledger::{FinalTip, Rebuilds, Requests, Screened, Sequence, ShardId, Step};

use super::inbox::Inbox;
use crate::{Chain, context::Context};

/// The sources that may have such credits still. They are unknown until the roster shows the loss.
#[derive(Default)]
pub(super) struct Arrears(Option<BTreeMap<ShardId, FinalTip>>);

impl Arrears {
    /// Whether any are left. No term spans a loss, so once none are, that stays so.
    pub(super) fn remain(&mut self, context: &Context, chain: &Chain, inbox: &Inbox) -> bool {
        if context.roster.edition().0 < chain.finality().rebuilds.into() {
            return true;
        }
        let sources = self.0.get_or_insert_with(|| tips_at_the_loss(context));
        sources.retain(|&source, tip| {
            tip.sent = tip.sent.or_else(|| inbox.sent_through(source, tip.height));
            let sent = tip.sent.or_else(|| sent_by_last_settlement(chain, source, tip));
            sent.is_none_or(|sent| chain.books().channel(source).received.count < sent)
        });
        !sources.is_empty()
    }
}

fn tips_at_the_loss(context: &Context) -> BTreeMap<ShardId, FinalTip> {
    let losses = Rebuilds::of(&context.roster);
    let Some(loss) = losses.last_truncation_of(context.shard) else { return BTreeMap::new() };
    context.roster.shards().map(|source| (source, loss.tip(source))).collect()
}

/// The log keeps this, so later leaders need not hear from a source that was down at the loss.
fn sent_by_last_settlement(chain: &Chain, source: ShardId, tip: &FinalTip) -> Option<Sequence> {
    let evidence = chain.outbox().settlements().find(|it| it.anchor.header.shard() == source)?;
    (evidence.anchor.header.height() >= tip.height).then_some(evidence.claim.sent.count)
}

/// Has each request that closes an account or sets a ceiling sent again. The rest of its batch goes ahead.
pub(super) fn put_off_closings(batch: &Requests, verdicts: &mut [Screened]) {
    for (request, verdict) in batch.requests.iter().zip(verdicts) {
        let closes = request
            .steps
            .iter()
            .any(|step| matches!(step, Step::Close(_, true) | Step::Max(_, Some(_))));
        if closes && *verdict == Screened::Passed {
            *verdict = Screened::Repeated;
        }
    }
}

#[cfg(test)]
#[path = "arrears_tests.rs"]
mod tests;

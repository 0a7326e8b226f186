//! Tests every anchored height against the replay.

use super::{
    Broken, Report,
    model::{Model, Totals},
    require,
};
use crate::history::{Cut, Header, Promise::*};

pub(super) fn check(model: &Model, report: &mut Report) {
    let heights = model.cuts.iter().enumerate().map(|(height, cut)| check_cut(model, height, cut));
    for broken in heights.chain([all_is_final(model), credits_follow_anchors(model)]) {
        broken.unwrap_or_else(|broken| report.add(broken, []));
    }
    report.coverage.insert("ledger: anchored heights", model.cuts.len() as u64);
}

fn check_cut(model: &Model, height: usize, cut: &Cut) -> Result<(), Broken> {
    // A shard is in every cut from its admission on.
    let earlier = &model.cuts[height.saturating_sub(1)];
    let fewest =
        if height + 1 == model.cuts.len() { model.feeds.len() } else { earlier.headers.len() };
    let is_whole = (fewest..=model.feeds.len()).contains(&cut.headers.len());
    require!(cut.height == height as u64 && is_whole, P8, "anchored height {height} is {cut:?}");
    let goes_on =
        earlier.headers.iter().zip(&cut.headers).all(|(old, new)| old.height <= new.height);
    require!(goes_on, P3, "{cut:?} names an older block than {earlier:?}");

    let sum =
        |part: fn(&Header) -> u128| cut.headers.iter().map(part).fold(0, u128::saturating_add);
    let (held, due) = (sum(|it| it.balances.saturating_add(it.sent)), sum(|it| it.received));
    require!(held.checked_sub(due) == Some(model.supply.into()), P4, "{cut:?} does not add up");
    for (shard, &Header { height, balances, sent, received }) in model.shards().zip(&cut.headers) {
        let replayed = model.totals[usize::from(shard)][model.length(shard, height)];
        let agrees = replayed == Totals { balances, sent, received };
        require!(agrees, P4, "at {cut:?}, the records of shard {shard} add up to {replayed:?}");
    }
    Ok(())
}

fn all_is_final(model: &Model) -> Result<(), Broken> {
    for shard in model.shards() {
        let Some(last) = model.feed(shard).len().checked_sub(1) else { continue };
        let is_final = model.anchoring((shard, last)) < model.cuts.len();
        require!(is_final, Healing, "the last records of shard {shard} never became final");
    }
    Ok(())
}

/// A credit needs the main block that anchors its debit, so it can only be in a later one. So does
/// an adoption.
fn credits_follow_anchors(model: &Model) -> Result<(), Broken> {
    for (&(source, destination), channel) in &model.channels {
        for (sent, received) in channel.sent.iter().zip(&channel.received) {
            let debit = model.anchoring((source, sent.position));
            let credit = model.anchoring((destination, received.position));
            let cargo = sent.cargo;
            require!(
                debit < credit,
                P5,
                "{cargo:?} left at anchored height {debit}, and came at {credit}"
            );
        }
    }
    Ok(())
}

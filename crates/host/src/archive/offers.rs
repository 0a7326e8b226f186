//! Which of the main shard's records are kept though they cannot be checked.
//!
//! Those just after pruned or lost records cannot, and a false one would spoil the cuts that need it.
//! So every colleague is asked first, and what two have sent alike comes before what one has. Two liars
//! can agree too, so unless three do, the cuts decide: no false record can make one.

use std::mem;

use bytes::Bytes;
use kedge_anchor::{ArchivedRound, REPEAT_BLOCKS, cut_from_archive};
use kedge_ledger::{MAJORITY, MainHeight, SEATS, Seat};

use crate::history::History;

/// The parts of each record of one answer.
pub(super) type Offer = Vec<Vec<Bytes>>;

/// What each colleague has sent for the start of one hole.
#[derive(Default)]
pub(super) struct Offers {
    first: u64,
    /// The first [`REPEAT_BLOCKS`] records. Any later one can be checked with those.
    heard: [Option<Offer>; SEATS],
    /// Who has answered, or has been waited for in vain, since the first offer.
    has_had_turn: [bool; SEATS],
}

impl Offers {
    /// Notes an answer. Gives all the offers once every colleague has had its turn, and none until then.
    pub(super) fn note(&mut self, from: Seat, first: u64, records: &[Vec<Bytes>]) -> Vec<Offer> {
        if self.first != first {
            *self = Self { first, ..Self::default() };
        }
        let offer = records.iter().take(REPEAT_BLOCKS as usize).cloned().collect();
        self.heard[from.index()] = Some(offer);
        self.end_turn(from);
        if self.has_had_turn.iter().filter(|&&it| it).count() < SEATS - 1 {
            return Vec::new();
        }
        mem::take(self).heard.into_iter().flatten().collect()
    }

    /// A second answer from one colleague does not show that the others were asked: a late answer
    /// sets the turn back, and a liar can choose when to give one.
    pub(super) fn end_turn(&mut self, colleague: Seat) {
        self.has_had_turn[colleague.index()] = true;
    }
}

/// The records to keep, of `offers` that all start at one height. One sender's word must do if no two
/// agree: it may have the last copy.
pub(super) fn choose(history: &History, offers: &[Vec<ArchivedRound>]) -> Vec<ArchivedRound> {
    let seconded = offers.iter().enumerate().map(|(nth, own)| {
        let agreed = |other| own.iter().zip(other).take_while(|(own, other)| own == other).count();
        let others = offers.iter().enumerate().filter(|&(it, _)| it != nth);
        &own[..others.map(|(_, other)| agreed(other)).max().unwrap_or(0)]
    });
    let mut rivals = Vec::from_iter(seconded.filter(|it| !it.is_empty()));
    if rivals.is_empty() {
        rivals = offers.iter().map(Vec::as_slice).collect();
    }
    rivals.dedup();
    let best = rivals.into_iter().max_by_key(|it| (cuts_with(history, it), it.len()));
    let best = best.unwrap_or_default();
    if offers.iter().filter(|it| it.starts_with(best)).count() >= MAJORITY {
        return best.to_vec();
    }
    offers.iter().fold(best.to_vec(), |kept, offer| improve(history, kept, offer))
}

/// Puts `offer` in the place of the first of the `kept` records, if that is sure to be better: they then
/// make every cut that they did and more, and one of those cuts has all that later ones need of them.
fn improve(
    history: &History,
    kept: Vec<ArchivedRound>,
    offer: &[ArchivedRound],
) -> Vec<ArchivedRound> {
    let (start, rest) = (offer.iter().take(kept.len()), kept.iter().skip(offer.len()));
    let mended = Vec::from_iter(start.chain(rest).cloned());
    if mended == kept {
        return kept;
    }
    let [before, after] = [&kept, &mended].map(|it| cuts_with(history, it));
    let loses_none = before.iter().zip(&after).all(|(before, after)| after >= before);
    let reaches_the_end = after.iter().rev().skip(kept.len().saturating_sub(1)).any(|&it| it);
    if loses_none && reaches_the_end && after != before { mended } else { kept }
}

/// Whether each cut that could need `offer` can be made with it, newest first. Unless another hole follows,
/// true records make every cut from some height on, so an offer that compares as greater makes those too.
fn cuts_with(history: &History, offer: &[ArchivedRound]) -> Vec<bool> {
    let Some(first) = offer.first().map(|it| it.main.block.height) else { return Vec::new() };
    let read = |at: MainHeight| {
        let offered = || offer.iter().find(|it| it.main.block.height == at).cloned();
        history.round(at).or_else(offered)
    };
    let heights = (0..2 * REPEAT_BLOCKS).rev().map(|it| first.plus(it));
    heights.map(|height| cut_from_archive(height, read).is_some()).collect()
}

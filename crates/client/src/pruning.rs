//! When a read may end as no longer kept.
//!
//! A member that says so speaks only of its own copy. The committee says so once all its members have.
//! One that cannot answer at all is done without only if a majority has said so, and one of those knows
//! that no colleague keeps more. A member that is merely slow or busy is always waited for, since a
//! search takes longer than a refusal.

use kedge_api::Error;
use kedge_ledger::{MAJORITY, SEATS, Seat};
use kedge_service::Refusal;

/// What the members of one committee have said to one question, by seat.
#[derive(Default)]
pub(crate) struct Pruning([Word; SEATS]);

#[derive(Clone, Copy, Default, PartialEq)]
enum Word {
    /// The member may have the answer.
    #[default]
    Open,
    /// The member no longer keeps it.
    Pruned(Refusal),
    /// The member has given an answer that counts only if another gives it too.
    Unconfirmed,
    /// The member is in no state to say, and that may last for hours.
    Unable,
}

impl Pruning {
    /// Notes how an attempt at `seat` has failed.
    pub(crate) fn note(&mut self, seat: Seat, error: &Error) {
        self.0[seat.index()] = match error {
            Error::Refused(it @ (Refusal::Pruned(_) | Refusal::NotKept)) => Word::Pruned(*it),
            Error::Refused(
                Refusal::CatchingUp
                | Refusal::NeedsOperator
                | Refusal::NoMajority
                | Refusal::HistoryIncomplete,
            )
            | Error::BadReply(_) => Word::Unable,
            _ => Word::Open,
        };
    }

    /// Notes that the answer of the member in `seat` lacks a second member's word.
    pub(crate) fn note_unconfirmed(&mut self, seat: Seat) {
        self.0[seat.index()] = Word::Unconfirmed;
    }

    /// Whether the member in `seat` no longer keeps the answer.
    pub(crate) fn has_pruned(&self, seat: Seat) -> bool {
        matches!(self.0[seat.index()], Word::Pruned(_))
    }

    /// The committee's refusal, unless some member may yet give the answer. Its cursor is the earliest
    /// that any member gave. `is_silent` and `keeps_longest` are called for each member on which that
    /// depends.
    pub(crate) fn verdict(
        &self,
        is_silent: impl Fn(Seat) -> bool,
        keeps_longest: impl Fn(Seat) -> bool,
    ) -> Option<Refusal> {
        let refusal = |word: &Word| if let Word::Pruned(it) = word { Some(*it) } else { None };
        let refusals = Vec::from_iter(self.0.iter().filter_map(refusal));
        if refusals.len() < MAJORITY {
            return None;
        }
        // No second word can come. A caller that can do with one must ask again.
        if refusals.len() == SEATS - 1 && self.0.contains(&Word::Unconfirmed) {
            return Some(Refusal::NotKept);
        }
        if refusals.len() < SEATS {
            let seats = || Seat::ALL.into_iter();
            let is_open =
                |seat: Seat| matches!(self.0[seat.index()], Word::Open | Word::Unconfirmed);
            let awaited = seats().filter(|&it| is_open(it) && !is_silent(it)).count();
            let vouchers = seats().filter(|&it| self.has_pruned(it) && keeps_longest(it)).count();
            if awaited > 0 || vouchers == 0 {
                return None;
            }
        }
        let cursor = |it: &Refusal| if let Refusal::Pruned(kept) = it { Some(*kept) } else { None };
        Some(refusals.iter().filter_map(cursor).min().map_or(Refusal::NotKept, Refusal::Pruned))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kedge_ledger::{Epoch, Height};
    use kedge_service::{Cursor, Overload};

    use super::*;

    fn pruned(height: u64) -> Refusal {
        Refusal::Pruned(Cursor::at(Epoch(0), Height(height)))
    }

    /// The verdict after these refusals, while the seats from `first_silent` on are silent.
    fn verdict(said: &[(usize, Refusal)], first_silent: usize) -> Option<Refusal> {
        let mut pruning = Pruning::default();
        said.iter().for_each(|&(seat, refusal)| pruning.note(Seat::ALL[seat], &refusal.into()));
        pruning.verdict(|seat| seat.index() >= first_silent, |seat| seat.index() == 1)
    }

    #[test]
    fn a_member_that_may_keep_more_is_waited_for_however_silent_or_unable_it_is() {
        let mut pruning = Pruning::default();
        let [pruners @ .., last] = Seat::ALL;
        pruners.into_iter().for_each(|seat| pruning.note(seat, &Refusal::NotKept.into()));
        assert_eq!(pruning.verdict(|_| true, |seat| seat == last), None);
        for (said, verdict) in [
            (Refusal::CatchingUp, None),
            (Refusal::HistoryIncomplete, None),
            (Refusal::NotKept, Some(Refusal::NotKept)),
        ] {
            pruning.note(last, &said.into());
            assert_eq!(pruning.verdict(|_| true, |_| false), verdict);
        }
    }

    /// ST66.
    #[test]
    fn three_members_must_have_pruned_and_the_cursor_skips_nothing_that_one_of_them_keeps() {
        let said = [(0, pruned(25)), (1, pruned(10)), (0, pruned(25)), (2, pruned(30))];
        assert_eq!(verdict(&said[..3], 2), None);
        assert_eq!(verdict(&said, 3), Some(pruned(10)));
    }

    #[test]
    fn a_member_that_is_slow_or_busy_is_waited_for_and_one_that_is_catching_up_is_not() {
        let mut said = [0, 1, 2, 3, 4].map(|seat| (seat, Refusal::NotKept));
        assert_eq!(verdict(&said, SEATS), Some(Refusal::NotKept));
        assert_eq!(verdict(&said[..4], SEATS), None);
        said[4].1 = Refusal::Overloaded { cause: Overload::Queue, retry_after: Duration::ZERO };
        assert_eq!(verdict(&said, SEATS), None);
        said[4].1 = Refusal::CatchingUp;
        assert_eq!(verdict(&said, SEATS), Some(Refusal::NotKept));
    }
}

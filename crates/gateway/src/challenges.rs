//! What the signature of an instruction must cover, so that a recorded one is of no use.
//!
//! A challenge is good for one instruction, and for a short time. So an instruction cannot be sent
//! again, nor be held up on its way until the operator no longer means it. A pass whose date is wrong
//! answers a challenge too, of a set of its own.

use std::time::{Duration, Instant};

use kedge_api::{Addressee, TokenError};
use kedge_ledger::NodeId;
use parking_lot::Mutex;

/// How long a challenge is good. It is given out for half of that, so a signer has the other half.
const LIFETIME: Duration = Duration::from_secs(60);

pub(crate) struct Challenges {
    node: NodeId,
    /// At most two, each with the time when it was chosen, the newer last.
    open: Mutex<Vec<(u64, Instant)>>,
}

impl Challenges {
    pub(crate) fn new(node: NodeId) -> Self {
        Self { node, open: Mutex::default() }
    }

    /// Uses up the challenges if `is_signed` for one of them, and otherwise says which to sign.
    /// Nothing but time and a good signature ends one, so a stolen token cannot keep the operator
    /// signing for ever.
    pub(crate) fn redeem(
        &self,
        now: Instant,
        is_signed: impl Fn(Addressee) -> bool,
    ) -> Result<(), TokenError> {
        let mut open = self.open.lock();
        let is_met = |challenge| is_signed(Addressee { node: self.node, challenge });
        find_or_give(&mut open, now, is_met)
            .map_err(|challenge| TokenError::Unsigned { challenge })?;
        open.clear();
        Ok(())
    }

    /// Whether `answered` is an open challenge, and otherwise which to answer. It uses none up.
    pub(crate) fn check(&self, now: Instant, answered: Option<u64>) -> Result<(), u64> {
        find_or_give(&mut self.open.lock(), now, |challenge| answered == Some(challenge))
    }
}

fn find_or_give(
    open: &mut Vec<(u64, Instant)>,
    now: Instant,
    is_met: impl Fn(u64) -> bool,
) -> Result<(), u64> {
    let age = |chosen_at| now.duration_since(chosen_at);
    open.retain(|&(_, chosen_at)| age(chosen_at) < LIFETIME);
    if open.iter().any(|&(challenge, _)| is_met(challenge)) {
        return Ok(());
    }
    match open.last() {
        Some(&(challenge, chosen_at)) if age(chosen_at) < LIFETIME / 2 => Err(challenge),
        _ => {
            let challenge = rand::random();
            open.push((challenge, now));
            Err(challenge)
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::Seat;

    use super::*;

    #[test]
    fn a_challenge_is_good_for_at_least_half_a_minute_and_at_most_a_whole_one() {
        for (asked_s, sent_s, is_taken) in [(0, 59, true), (29, 59, true), (0, 60, false)] {
            let (challenges, start) = (Challenges::new(NodeId::Main(Seat::ALL[0])), Instant::now());
            let at = |seconds| start + Duration::from_secs(seconds);
            let ask = |seconds| match challenges.redeem(at(seconds), |_| false) {
                Err(TokenError::Unsigned { challenge }) => challenge,
                other => panic!("{other:?}"),
            };
            let given = (0..=asked_s).map(ask).collect::<Vec<_>>().pop().unwrap();
            (asked_s..sent_s).for_each(|seconds| _ = ask(seconds));
            let sent = challenges.redeem(at(sent_s), |it| it.challenge == given);
            assert_eq!(sent.is_ok(), is_taken, "asked at {asked_s} s and sent at {sent_s} s");
        }
    }
}

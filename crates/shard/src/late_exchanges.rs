//! Exchanges that come just after their deadline.
//!
//! A teller gives each attempt at an exchange a deadline of a few seconds. A decline would use up the
//! caller's key only because the attempt was slow. So such a request is skipped, and its teller makes
//! another.

use kedge_ledger::{Checked, KeyedRequest, Level, Piece, Screened, Step, Timestamp};

/// No call lasts longer. A request whose deadline is older than this is declined.
const GRACE_US: u64 = 60_000_000;

/// Has each exchange that is just too late for `piece` sent again. The rest of its batch goes ahead.
pub(crate) fn put_off(piece: &mut Piece<Checked>, level: Level) {
    // At a lower level the deadline is the caller's own, and its teller waits for the decline.
    if level < Level::VERSIONED {
        return;
    }
    let time = piece.time;
    piece.screen(|batch, verdicts| {
        for (request, verdict) in batch.requests.iter().zip(verdicts) {
            if *verdict == Screened::Passed && is_just_late(request, time) {
                *verdict = Screened::Repeated;
            }
        }
    });
}

fn is_just_late(request: &KeyedRequest, time: Timestamp) -> bool {
    let (Some(deadline), [Step::Pay(sell), Step::Pay(buy)]) =
        (request.deadline, &request.steps[..])
    else {
        return false;
    };
    let is_exchange = sell.payer != buy.payer && sell.currency != buy.currency;
    is_exchange && (1..=GRACE_US).contains(&time.0.saturating_sub(deadline.0))
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Currency, Digest, Key, Leg, ScopedKey, testing::leg};

    use super::*;

    #[test]
    fn only_an_exchange_that_has_just_missed_its_deadline_is_put_off() {
        let (sell, deadline) = (leg(2, 4, 5), Timestamp(1_000_000));
        let id = ScopedKey { scope: sell.payer, key: Key([1; 16]) };
        let is_put_off = |second: Leg, late_us: u64| {
            let request = KeyedRequest::new(id, Digest::of(&[]), [sell, second].map(Step::Pay));
            let request = KeyedRequest { deadline: Some(deadline), ..request };
            is_just_late(&request, Timestamp(deadline.0.saturating_add(late_us)))
        };
        let buy = Leg { currency: Currency(1), ..leg(4098, 6, 4) };
        let verdicts = [0, 1, GRACE_US, GRACE_US + 1].map(|late_us| is_put_off(buy, late_us));
        assert_eq!(verdicts, [false, true, true, false]);
        assert!(!is_put_off(leg(2, 6, 4), 1), "a split's deadline is its caller's");
    }
}

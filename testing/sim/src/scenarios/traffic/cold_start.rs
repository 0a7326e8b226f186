//! The first payments after an idle spell.

use super::{Check, Traffic};
use crate::agenda::{millis, seconds};

/// The source is shard 0, which has no turn of its own to wait for.
#[test]
fn the_first_second_after_an_idle_spell_is_as_quick_as_the_rest() -> Check {
    let mut traffic = Traffic::new(4, |_| ())?;
    traffic.gap = millis(8);
    traffic.go_on(seconds(2))?;
    let start = traffic.now();
    traffic.go_on(seconds(2))?;
    let steady = traffic.waits_since(start)?.longest;

    traffic.next_at = traffic.now() + seconds(4);
    let start = traffic.next_at;
    traffic.go_on(seconds(5))?;
    let first = traffic.waits_since(start)?.longest;
    assert!(first <= steady + steady / 20, "{first:?} at first, and {steady:?} before");
    Ok(())
}

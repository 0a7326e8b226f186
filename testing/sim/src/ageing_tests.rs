//! Keys that age past their window. These are by far the longest tests, and tests start in the order
//! of their names, so this module's name puts them first.

use crate::{oracle::Check, tellers::lapses_tests::outlast_the_window};

#[test]
fn keys_hold_for_their_window_and_then_lapse_through_pruning_moves_and_wrong_clocks() -> Check {
    outlast_the_window(1, false)
}

#[test]
fn holds_captures_and_events_agree_with_the_answers_while_keys_lapse() -> Check {
    outlast_the_window(2, true)
}

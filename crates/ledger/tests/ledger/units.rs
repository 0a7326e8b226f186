//! The numbers that anybody can put in a message.

use kedge_ledger::Height;

#[test]
fn counting_on_from_the_last_value_neither_panics_nor_starts_again() {
    let last = Height(u64::MAX);
    assert_eq!([last.next(), Height(2).plus(u64::MAX)], [last; 2]);
    assert_eq!([last.since(Height(1)), Height(1).since(last)], [u64::MAX - 1, 0]);
}

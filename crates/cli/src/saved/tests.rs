use super::{name::may_be_respelled_name, *};

#[test]
fn only_a_name_that_can_be_a_date_or_a_decimal_may_be_respelled() {
    for name in "10-12 12-Oct Jan-27 MAR1 1001.1 09:30:00 TRUE 0 1e-5".split(' ') {
        assert!(may_be_respelled_name(name), "{name}");
    }
    for name in "alice cust-0042 c17 417 123-456-789 ann@example.com float:EUR".split(' ') {
        assert!(!may_be_respelled_name(name), "{name}");
    }
}

#[test]
fn whatever_a_value_is_written_as_is_compared_with_the_names_that_are_values() {
    for name in "004711.00 0000000000000000004712 2027-01-31 5-2 5-luty lut5 true 1e3".split(' ') {
        assert!(is_frail(name), "{name}");
    }
    for name in "4711 46418 05.lut lut-27 5.II xyz-27 PRAWDA".split(' ') {
        assert_ne!(Origins::of(name), Origins::None, "{name}");
    }
    for name in "0 000417 cust-27 c17 012345678901234567890123".split(' ') {
        assert!(!is_frail(name), "{name}");
    }
    for name in "alice cust-0042 c17 ann@example.com 0000000000000000004713".split(' ') {
        assert_eq!(Origins::of(name), Origins::None, "{name}");
    }
}

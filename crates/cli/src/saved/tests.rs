use super::{name::may_be_respelled_name, *};

#[test]
fn whatever_a_spreadsheet_can_rewrite_is_a_value() {
    for kind in [
        "000417|417|'000417|+417|4.17E+02|1e5|1,234,567|1\u{202f}234|1.000,50|5.5%|(5)|1 2/4",
        "2027013100000417|00000000000000000000000000000417|00000000000000000000000000001e17",
        "2027-01-31|46418|1/31/2027|31.01.27|2027-01|3-4|4711-01|2027-01-31T10:30Z|2027年1月",
        "Jan-27|31-Jan-27|MAR1|SEPT2|sty-11|янв.11|März-7|14-maalis-85|jan/17|Mon Jan 5 2027",
        "5 de enero|31 мая 2027 г.|31-Jan-2027 10:30|Mo 31.01.27|H27.1.31|9:30|3pm|02:30:00 PM",
        "12 a|9 P|9:30a|1/31/27 9:00 p",
        "5 €|$5|R$ 5|EUR 5|eur5|5 kr|R17|12 zł|S/ 5",
        "=A1|=\"000417\"|+A1|-bonus|@sum|#NAME?|Err:509|true|WAHR|prawda",
        "tõene|VÄÄR|adevărat|Benar|YANLIŞ|λάθος|ΛΑΘΟΣ|вярно|đúng|net wier|真|거짓",
    ] {
        kind.split('|').for_each(|text| assert!(may_be_value(text), "{text}"));
    }
}

#[test]
fn what_a_spreadsheet_keeps_is_no_value() {
    for kind in [
        "rent|june|März|e17|run-1|INV-4711|invoice-17|wage of 10|4QNJD67RTT|12a|Büro-7",
        "jan/e17|2027-01/e17|2027-01/R17|wage 2027-01-31|run/2027-01|run/jan 5 2027|123-456-789",
        "62000000-0000-0000-0000-000000000000|12e45e78901234567890123456789012|ACME-20270131-000417",
    ] {
        kind.split('|').for_each(|text| assert!(!may_be_value(text), "{text}"));
    }
}

#[test]
fn a_text_has_the_same_words_after_an_editor_has_changed_it() {
    for (first, saved) in [
        ("café", &["cafe"][..]),
        ("rent one", &["rent\u{a0}one", "rent  one", " rent one ", "\"rent one\"", "Rent one"]),
        ("Büro-7", &["Bu\u{308}ro-7", "Büro–7", "Bü\u{200b}ro-7"]),
    ] {
        saved.iter().for_each(|it| assert_eq!(plain_words(first), plain_words(it)));
    }
}

fn may_be_one(one: &str, other: &str) -> bool {
    traces(one).iter().any(|a| traces(other).iter().any(|b| a.0 == b.0 && a.1 != b.1))
}

#[test]
fn a_text_is_known_by_what_a_code_page_or_a_separator_leaves_of_it() {
    for (first, saved) in [
        ("März/e17", &["M?rz/e17", "MÃ¤rz/e17", "M\u{fffd}rz/e17", "M√§rz/e17", "M盲rz/e17"][..]),
        ("май/e17", &["РјР°Р№/e17", "???/e17"]),
        ("июнь", &["РёСЋРЅСЊ"]),
        ("INV 417,418", &["INV 417"]),
        ("=A1", &["payer"]),
        ("true", &["ΑΛΗΘΕΣ"]),
    ] {
        saved.iter().for_each(|it| assert!(may_be_one(first, it), "{first} and {it}"));
    }
    assert_eq!(before_garbling("März/e17"), after_garbling("MÃ¤rz/e17"));
    assert_eq!(before_loss("März/e17"), after_loss("M?rz/e17"));
}

#[test]
fn next_months_references_are_new_ones() {
    for series in [
        "jan feb mar bonus jan/e17 feb/e17 2026-12/e17 2027-01/e17 2027-02-e17",
        "März/e17 April/e17 Mai/e17 Büro-1 Büro-2",
        "апрель/e17 май/e17 июнь/e17 июль/e17",
        "一月/e17 二月/e17",
    ] {
        for (at, one) in series.split(' ').enumerate() {
            for other in series.split(' ').take(at) {
                let is_apart = !may_be_one(one, other) && plain_words(one) != plain_words(other);
                assert!(is_apart, "{one} and {other}");
            }
        }
    }
}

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

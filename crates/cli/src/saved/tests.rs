use std::{
    collections::{HashMap, HashSet},
    fmt::Debug,
    hash::Hash,
};

use jiff::civil::date;

use super::{form::may_be_respelled_name, *};

fn meet<K: PartialEq>(read: fn(&str) -> Vec<(K, String)>, one: &str, other: &str) -> bool {
    read(one).iter().any(|a| read(other).iter().any(|b| a.0 == b.0 && a.1 != b.1))
}

fn may_be_one(one: &str, other: &str) -> bool {
    (meet(values, one, other) || meet(traces, one, other)) && !are_other_dates(one, other)
}

#[track_caller]
fn assert_apart<K: Eq + Hash + Debug>(read: fn(&str) -> Vec<(K, String)>, series: &[String]) {
    let mut seen = HashMap::new();
    for text in series {
        for (key, form) in read(text) {
            let (first, first_form) = seen.entry(key).or_insert((text, form.clone()));
            assert!(*first == text || *first_form == form, "{first} and {text}");
        }
    }
}

#[test]
fn a_reference_is_known_in_another_spelling() {
    for (first, saved) in [
        ("000417", &["417", "'000417", "=\"000417\"", "417.00", "+417", "4.17E+02"][..]),
        ("1234567", &["1,234,567", "1.234.567", "1\u{202f}234\u{202f}567"]),
        ("1.000,50", &["1000,5", "1,000.5"]),
        ("2027.010", &["2027.01", "2027010"]),
        ("12,500", &["12,5", "12500"]),
        ("1.2340", &["1.234"]),
        ("-1.000", &["-1000"]),
        ("2027.10", &["2027.1", "2027,1"]),
        ("2027-01-31", &["1/31/2027", "31/01/2027", "31.01.27", "31-Jan-27", "1/31/27 0:00"]),
        ("01/02/2027", &["1/2/2027", "2027-01-02", "2027-02-01", "1/2/27"]),
        ("2027-03", &["Mar-27", "3/1/2027", "Mrz 27", "mars-27", "March 2027"]),
        ("3-4", &["4-Mar", "03. Apr", "03.kwi", "3.huhti"]),
        ("4711-01", &["Jan-11", "sty-11", "янв.11", "Oca.11"]),
        ("1985-03-14", &["14-Mar-85", "14-maalis-85"]),
        ("SEPT2", &["2-Sep"]),
        ("9:30", &["09:30:00", "09:30:00 AM"]),
        ("café", &["cafe"]),
        ("true", &["TRUE"]),
        ("rent one", &["rent\u{a0}one", "rent  one", " rent one ", "\"rent one\"", "Rent one"]),
        ("März-7", &["Ma\u{308}rz-7", "März–7", "Mä\u{200b}rz-7"]),
    ] {
        for saved in saved {
            assert!(meet(values, first, saved), "{first} and {saved}");
        }
    }
}

#[test]
fn a_reference_is_known_by_what_is_left_of_it() {
    for (first, saved) in [
        ("2027013100000417", &["2.02701E+15", "2,03E+15", "2027013100000410"][..]),
        ("2027013100000417", &["2.027013E+015"]),
        ("00000000000000000000000000000417", &["417"]),
        ("1234e5", &["1.23E+08", "123400000"]),
        ("2027-01-31", &["46418", "31-Jan"]),
        ("März-7", &["M?rz-7", "MÃ¤rz-7", "M\u{fffd}rz-7"]),
        ("10.1.5", &["10.01.2005"]),
        ("5/1/417", &["05/01/17"]),
        ("1.1.100", &["01.01.00"]),
        ("Mon Jan 5 2027", &["01/05/27"]),
        ("1 2/4", &["1 1/2"]),
        ("0.125%", &["0.13%"]),
        ("-bonus", &["#NAME?", "Err:509"]),
    ] {
        for saved in saved {
            assert!(may_be_one(first, saved), "{first} and {saved}");
        }
    }
}

#[test]
fn a_respelling_that_no_rule_knows_may_still_be_the_same_reference() {
    for (first, saved) in [
        ("4711-01", &["Jan-11", "sty-11", "янв.11", "4711年1月"][..]),
        ("1985-03-14", &["3/14/85", "85-03-14", "14-maalis-85"]),
        ("May-1985", &["May-85"]),
        ("14:30", &["02:30:00 PM", "0.604166667"]),
        ("0e123456", &["0", "0.00E+00"]),
        ("=1+1", &["2"]),
        ("5.5%", &["5.50%", "0.055"]),
        ("1.23456789012345", &["1.234567890"]),
        ("true", &["WAHR", "1"]),
        ("INV 417,418", &["INV 417"]),
        ("März/e17", &["M√§rz/e17", "M盲rz/e17"]),
        ("май/17", &["РјР°Р№/17", "???/17"]),
        ("июнь", &["РёСЋРЅСЊ"]),
        ("2027.10", &["2027.1"]),
        ("=A1", &["payer"]),
        ("1:30.5", &["01:30.50"]),
    ] {
        for saved in saved {
            assert!(may_be_one(first, saved), "{first} and {saved}");
        }
    }
}

#[test]
fn a_reference_is_known_by_what_a_spreadsheet_shows_for_it_and_not_the_other_way() {
    let shows = |typed, shown| as_typed(typed).iter().any(|it| as_shown(shown).contains(it));
    for (typed, shown) in [
        ("14.03.1985", "14/03/85"),
        ("June 1985", "06/01/85"),
        ("1.2.", "01.02.27"),
        ("Jan-27", "01/27/27"),
        ("14:30", "02:30:00 PM"),
        ("0:30", "12:30:00 AM"),
        ("9:30 PM", "09:30:00 PM"),
        ("3am", "03:00:00 AM"),
        ("12 AM", "00:00:00"),
        ("9:30:15 pm", "21:30:15"),
        ("1:30.5", "01:30.50"),
        ("5 %", "5.00%"),
        ("5,5%", "5,50\u{a0}%"),
        ("1.005%", "1.01%"),
        ("0 1/3", "1/3"),
        ("5e-324", "0"),
        ("1e-5", "0,00001"),
        ("12345678e9", "1,23E+16"),
        ("9999999999999999", "1E+016"),
        ("00000000000000000000000000000417", "417"),
        ("März/e17", "M?rz/e17"),
    ] {
        assert!(shows(typed, shown) && !shows(shown, typed), "{typed} and {shown}");
    }
}

#[test]
fn next_months_references_are_new_ones() {
    assert!(!may_be_one("2027-01", "Feb-27") && !may_be_one("2027-01-08", "1/15/2027"));
    for series in [
        "jan feb mar bonus",
        "Dec-26 Jan-27 Feb-27 jan/e17 feb/e17",
        "2026-12/e17 2027-01/e17 2027-02-e17 2027-01",
        "janv.-27 mars-27 août-27 déc.-27",
        "März/e17 April/e17 Mai/e17",
        "апрель/17 май/17 июнь/17 июль/17",
        "一月/17 二月/17",
        "9/30/2027 10/31/2027",
        "1 10 100 999 1000",
    ] {
        let series = Vec::from_iter(series.split(' ').map(String::from));
        assert_apart(values, &series);
        assert_apart(traces, &series);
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

#[test]
fn the_references_of_one_series_are_never_taken_for_each_other() {
    let days = || date(2027, 1, 1).series(jiff::Span::new().days(1)).take(1500);
    let dates = ["%F", "%d.%m.%Y", "%-m/%-d/%y", "%d-%b-%y", "%Y%m%d", "%Y-%m/e%d", "pay %F"];
    let dates = dates.map(|form| Vec::from_iter(days().map(|it| it.strftime(form).to_string())));
    let numbers: [fn(u64) -> String; _] = [
        |it| format!("{it:06}"),
        |it| format!("run-{it}"),
        |it| format!("Büro-{it}"),
        |it| format!("20270131{it:07}"),
        |it| format!("{it:032x}"),
        |it| format!("{:08x}", it.wrapping_mul(0x9e37_79b9) as u32),
        |it| format!("{}-{}", 1 + it / 40, 1 + it % 40),
    ];
    let numbers = numbers.map(|form| Vec::from_iter((1..3000).map(form)));
    for series in dates.iter().chain(&numbers) {
        assert_apart(values, series);
        assert_apart(traces, series);
        let typed: HashSet<_> = series.iter().flat_map(|it| as_typed(it)).collect();
        assert_eq!(series.iter().flat_map(|it| as_shown(it)).find(|it| typed.contains(it)), None);
    }
}

#[test]
fn no_time_percentage_or_fraction_is_taken_for_what_is_shown_of_another_in_its_series() {
    let forms: [fn(u32) -> String; _] = [
        |it| format!("{it}pm"),
        |it| format!("{}:{:02} AM", 1 + it / 60, it % 60),
        |it| format!("{:02}:{:02}:00 PM", 1 + it / 60, it % 60),
        |it| format!("01:{:02}:{:02}", it / 100, it % 100),
        |it| format!("01:{:02}.{:02}", it / 100, it % 100),
        |it| format!("{}%", f64::from(it) / 100.0),
        |it| format!("{} {}/12", it / 12, 1 + it % 12),
    ];
    for form in forms {
        let series = Vec::from_iter((0..720).map(form));
        let typed = Vec::from_iter(series.iter().map(|it| as_typed(it)));
        for line in &series {
            for shown in as_shown(line) {
                let mut paid = series.iter().zip(&typed).filter(|it| it.1.contains(&shown));
                assert_eq!(paid.find(|it| it.0 != line), None, "{line}");
            }
        }
    }
}

#[test]
fn an_id_of_32_digits_may_be_one_with_its_rounding_and_not_with_its_neighbour() {
    let id = "20270131000417230042100100001257";
    assert!(may_be_one(id, "20270131000417200000000000000000"));
    assert!(may_be_one("20270131000417280042100100001257", "20270131000417200000000000000000"));
    assert!(!may_be_one(id, "20270131000417230042100100001258"));
}

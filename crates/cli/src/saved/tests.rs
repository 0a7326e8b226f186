use super::*;

fn likeness(one: &str, other: &str) -> Option<Likeness> {
    let find = |one, other| Spellings::new([(one, ())]).alike(other).into_iter().min();
    assert_eq!(find(one, other), find(other, one), "{one} and {other}");
    find(one, other).map(|((), likeness)| likeness)
}

#[test]
fn a_reference_is_known_in_another_spelling() {
    for (first, saved) in [
        ("000417", &["417", "'000417", "=\"000417\"", "417.00", "+417", "4.17E+02"][..]),
        ("1234567", &["1,234,567", "1.234.567", "1\u{202f}234\u{202f}567"]),
        ("2027.10", &["2027.1", "2027,1"]),
        ("2027-01-31", &["1/31/2027", "31/01/2027", "31.01.27", "31-Jan-27", "1/31/27 0:00"]),
        ("01/02/2027", &["1/2/2027", "2027-01-02", "2027-02-01", "1/2/27"]),
        ("2027-03", &["Mar-27", "3/1/2027", "Mrz 27", "mars-27", "March 2027"]),
        ("3-4", &["4-Mar", "03. Apr"]),
        ("SEPT2", &["2-Sep"]),
        ("9:30", &["09:30:00", "09:30:00 AM"]),
        ("café", &["cafe"]),
        ("true", &["TRUE"]),
        ("rent one", &["rent\u{a0}one", "rent  one", " rent one ", "\"rent one\"", "Rent one"]),
        ("März-7", &["Ma\u{308}rz-7", "März–7", "Mä\u{200b}rz-7"]),
    ] {
        for saved in saved {
            assert_eq!(likeness(first, saved), Some(Likeness::Same), "{first} and {saved}");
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
        ("-bonus", &["#NAME?", "Err:509"]),
    ] {
        for saved in saved {
            assert_eq!(likeness(first, saved), Some(Likeness::Remnant), "{first} and {saved}");
        }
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
        |it| format!("{}-{}", 1 + it / 40, 1 + it % 40),
    ];
    let numbers = numbers.map(|form| Vec::from_iter((1..3000).map(form)));
    for series in dates.iter().chain(&numbers) {
        let spellings = Spellings::new(series.iter().map(|it| (&it[..], it)));
        for text in series {
            let other = spellings.alike(text).into_iter().find(|(other, _)| *other != text);
            assert_eq!(other, None, "{text}");
        }
    }
}

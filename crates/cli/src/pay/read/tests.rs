use kedge_text::List;

use super::*;

const HEADER: &str = "payer,payee,amount,reference";

fn line(text: &str) -> Result<Request, String> {
    let mut row = Row::default();
    List::new(format!("{text}\n").as_bytes()).read(&mut row).map_err(|it| it.to_string())?;
    Request::from_line(&row, &Glossary::default()).map_err(|it| it.to_string())
}

/// What a file would send, to a ledger that has paid none of it.
fn file(text: impl AsRef<[u8]>, currency: Option<&str>) -> Result<Vec<Request>, String> {
    read_file(text.as_ref(), currency, false)
}

/// The same, with a control total.
fn summed(text: &str) -> Result<Vec<Request>, String> {
    read_file(text.as_bytes(), None, true)
}

fn read_file(text: &[u8], currency: Option<&str>, has_total: bool) -> Result<Vec<Request>, String> {
    let vouched = Vouched { has_total, equal_lines: true, ..Vouched::default() };
    let sheet =
        Sheet::read(text, currency, &Glossary::default(), vouched).map_err(|it| it.to_string())?;
    sheet.flaws.ensure_none().map_err(|it| it.to_string())?;
    sheet.payouts.iter().map(|it| it.objection.clone().map_or(Ok(it.request), Err)).collect()
}

fn request(amount: &str, reference: &str) -> Request {
    Request::parse(["1", "2", amount, reference], &Glossary::default()).unwrap()
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, String>, cause: &str) {
    assert!(result.as_ref().is_err_and(|it| it.contains(cause)), "not `{cause}`: {result:?}");
}

#[test]
fn stdin_and_a_file_read_a_line_alike() {
    for (text, amount, reference) in [
        ("1,2,1000,\"rent\"", "1000", "rent"),
        ("\"1\",\"2\",\"1250\",\"50\"", "1250", "50"),
        ("1,2,\"1250\",50", "1250", "50"),
        ("1, 2, 5,\"a, b\"", "5", "a, b"),
        ("1, 2, 5, 7", "5", "7"),
        ("1,2,5\u{a0},rent ,", "5", "rent"),
        ("1,2,0001,101", "1", "101"),
        ("1,2,\"5\",1001", "5", "1001"),
        ("1,2,5,2000-01", "5", "2000-01"),
        ("1,2,5,31000000000000000000000000000000", "5", "1"),
        ("1,2,5,\"000417\"", "5", "000417"),
        ("1,2,5,31.01.2027", "5", "31.01.2027"),
        ("1,2,5,2027-01/e17", "5", "2027-01/e17"),
        ("1,2,5,12abcdef-4455-4677-8899-AABBCCDDEEFF", "5", "12abcdef445546778899aabbccddeeff"),
    ] {
        let wanted = request(amount, reference);
        assert_eq!(line(text), Ok(wanted), "{text}");
        assert_eq!(file(format!("{HEADER}\n{text}\n"), None), Ok(vec![wanted]), "{text}");
    }
}

#[test]
fn part_of_an_amount_is_never_read_as_the_amount() {
    let thousands = ["1,000", "1000,000", "+100,000", "1,000.50", "1,000€", "1, 000"];
    let decimals =
        ["1,50", "12,5", "1250,00", "1250,50 ", "9,99 EUR", "12,5000", "1,23457E+11", "1250,-"];
    let padded = ["12,50000", "12,500000", "12,000000", "12,99000000", "12,5000 EUR", "12,5000€"];
    let decimals = [&decimals[..], &padded].concat();
    for (amounts, cause) in [(&thousands[..], "thousands mark"), (&decimals, "decimal comma")] {
        for amount in amounts {
            assert_refused(line(&format!("1,2,{amount}")), cause);
            for text in [
                format!("{HEADER}\n1,2,{amount}\n"),
                format!("{HEADER},note\n1,2,{amount},jan\n"),
                format!("payer,payee,reference,amount,note\n1,2,jan,{amount}\n"),
            ] {
                assert_refused(file(text, None), cause);
            }
        }
    }
    assert_refused(line("1 2 1 000"), "thousands mark");
    for text in ["1;2;1250,50;a", "1\t2\t1.000", "1 2 1250,50 a", "1,2,\"1,000\"", "1;2;1 000"] {
        assert!(line(text).is_err(), "{text}");
    }
    // The cents of an earlier column have pushed the amount aside, and a blank cell off the end.
    let shifted = "payer,payee,gross,amount,reference,note\n1,2,1500,50,120000,jan,\n";
    assert_refused(file(shifted, None), "7 columns, and not 6");
}

#[test]
fn a_code_a_date_or_an_address_after_the_amount_is_not_taken_for_a_part_of_it() {
    for cells in [
        "4QNJD67RTT|42XK9|417QNJD67R|1e2f3a4b|3rd|2x4|7-Eleven|5%|100-2027/a",
        "31-Jan-27|1.Feb.27|31 Jan 2027|5 мая 2027|9:30|12 Main Street|123 Main St|12 All Saints Rd",
    ] {
        for cell in cells.split('|') {
            let beside = format!("payer,payee,reference,amount,due\n1,2,a,125000,{cell}\n");
            assert_eq!(file(beside, None), Ok(vec![request("125000", "a")]), "{cell}");
            assert_eq!(line(&format!("1,2,125000,{cell}")), Ok(request("125000", cell)));
        }
    }
    let before_payee = "reference,amount,payee,payer,note\na,5,2,1,";
    assert_eq!(file(format!("{before_payee}\n"), None), Ok(vec![request("5", "a")]));
    assert_refused(file(format!("{before_payee}7\n"), None), "decimal comma");
    assert_eq!(summed(&format!("{before_payee}7\n")), Ok(vec![request("5", "a")]));
    // One word could also be a reference that follows the cents, unless the total says otherwise.
    let text = format!("{HEADER}\n1,2,1250,30 days\n");
    assert_refused(file(&text, None), "decimal comma");
    assert_eq!(summed(&text), Ok(vec![request("1250", "30 days")]));
    for cents in ["50", "50EUR", "50 eur", "50 Euro", "50 zł", "50 US$", "50 € net", "50 EUR net"]
    {
        assert_refused(summed(&format!("{HEADER}\n1,2,1250,{cents}\n")), "decimal comma");
    }
}

#[test]
fn a_last_line_needs_a_line_break_only_if_a_cut_could_go_unnoticed() {
    let wanted = Ok(vec![request("70", "rent")]);
    for (columns, row) in [
        ("payer,payee,amount,reference,name", "1,2,70,rent,\"Ray, Bob\""),
        ("payer,payee,amount,reference,name", "1,2,70,rent,Bob"),
        ("payer,payee,amount,reference,name", "1,2,70,rent,"),
        ("payer,payee,amount,reference", "1,2,70,\"rent\""),
        ("reference,amount,payer,payee", "rent,\"70\",1,\"2\""),
    ] {
        assert_eq!(file(format!("{columns}\n{row}"), None), wanted, "{row}");
    }
    assert_eq!(file(format!("{HEADER},currency\n1,2,70,rent,EUR"), Some("EUR")), wanted);
    for text in
        [format!("{HEADER}\n1,2,70,rent"), "payer,payee,reference,amount\n1,2,rent,70".into()]
    {
        assert_refused(file(&text, None), "cut short");
        assert_eq!(summed(&text), wanted, "{text}");
    }
    assert_refused(summed("reference,amount,payer,payee\nrent,70,1,2"), "cut short");
    assert_refused(file(format!("{HEADER},currency\n1,2,70,rent,"), Some("EUR")), "cut short");
    assert_refused(summed(&format!("{HEADER},name\n1,2,70,re")), "4 columns");
}

#[test]
fn a_long_reference_is_known_by_its_hash() {
    let long = parse_reference("ACME-20270131-PAY-000417").unwrap();
    assert_eq!(long.to_string(), "d205b3f71c29bdae3c3120410d579dd2");
    assert_ne!(parse_reference("ACME-20270131-PAY-000418").unwrap(), long);
    assert_eq!(Run::parse("jan").unwrap().reference, parse_reference("run/jan").unwrap());
    for text in ["Gehälter für März 2027", &"a".repeat(141)] {
        assert_refused(
            parse_reference(text).map_err(|it| it.to_string()),
            "140 characters of ASCII",
        );
    }
}

#[test]
fn a_split_number_that_fills_a_missing_column_is_refused_whatever_other_lines_show() {
    for (header, right, split) in [
        (HEADER, "1,2,5,jan", "1,2,1250,4999"),
        (HEADER, "1,2,5,jan", "1,2,1250,499999999 €"),
        (HEADER, "1,2,5,jan", "1,2,1250,4999EUR"),
        (HEADER, "", "1,2,1250,4999"),
        (HEADER, "1,2,\"5\",4997\n1,2,\"6\",4998", "1,2,1250,4999"),
        ("payer,payee,reference,amount,note", "1,2,a,5,\n1,2,b,5,", "1,2,c,1250,4999"),
        ("payer,payee,amount,reference,note", "1,2,\"5\",7001,rent", "1,2,1250,4999,7002"),
        ("payer,payee,reference,amount", "1,2,jan,5", "1,2,1,250"),
        ("payer,payee,gross,amount,reference,note", "1,2,9,\"5\",jan,", "1,2,1500,50,1234,feb"),
    ] {
        assert!(file(format!("{header}\n{right}\n"), None).is_ok(), "{right}");
        for text in
            [format!("{header}\n{right}\n{split}\n"), format!("{header}\n{split}\n{right}\n")]
        {
            assert_refused(file(&text, None), "could be one");
            assert!(file(text.replace(',', ";"), None).is_ok(), "{text}");
            assert!(summed(&text).is_ok(), "{text}");
        }
    }
    assert_refused(line("1,2,001,5001"), "`2` and `001` could be one number");
    assert_refused(line("1,2,1250,4999"), "decimal comma");
}

#[test]
fn a_row_that_a_stray_separator_has_shifted_is_refused() {
    let row = "1;2;Shop; Ltd;700417;125000;jan/a\n";
    let under = |last| file(format!("payer;payee;name;staff;amount;reference;{last}\n{row}"), None);
    assert_refused(under(""), "7 columns, and not 6");
    assert_refused(under("note"), "`Ltd` could be the rest of the cell before it");
}

#[test]
fn a_cell_that_programs_read_in_two_ways_is_refused() {
    assert_refused(line("1,2,\"12\"50,a"), "after its closing quote");
    assert_refused(file(format!("{HEADER}\n1,2,\"12\"50,a\n"), None), "after its closing quote");
    for reference in [" \"jan\"", "jan\u{a0}", "\u{feff}jan"] {
        let text = format!("reference,payer,payee,amount\n{reference},1,2,5\n");
        assert_refused(file(text, None), "where its reference begins or ends");
    }
}

#[test]
fn a_row_above_the_header_is_refused_and_a_title_is_not() {
    let under = |first| file(format!("{first}\n{HEADER}\n1,2,5,a\n"), None);
    for row in ["@payroll,@ann,125000,jan/ann", "@payroll,@ann,\"1,250.00 €\",", ",,-5"] {
        assert_refused(under(row), "line 1: it is above the header");
    }
    for title in ["Payroll,2027", "Acme,Payroll,January 2027,", "Made,on,2027-01-31,"] {
        assert_eq!(under(title), Ok(vec![request("5", "a")]));
    }
}

#[test]
fn a_line_that_begins_with_a_name_takes_any_separator() {
    for separator in [" ", ",", ";", "\t"] {
        let (text, mut row) = ("@payroll 2 1250 e17\n".replace(' ', separator), Row::default());
        List::new(text.as_bytes()).read(&mut row).unwrap();
        assert_eq!(row.width(), 4, "{text}");
    }
}

#[test]
fn a_sub_account_is_looked_up_whether_its_parent_is_given_by_name_or_by_number() {
    let mut row = Row::default();
    List::new(&b"17~promo @ann~promo 5 e17\n"[..]).read(&mut row).unwrap();
    let names = Vec::from_iter(names_in(&row, [0, 1]).map(|it| it.to_string()));
    assert_eq!(names, ["17~promo", "@ann~promo"]);
}

#[test]
fn a_file_reads_the_same_however_it_was_saved() {
    let clean = format!("{HEADER}\n1,2,1000,März\n");
    let texts = [
        clean.replace(',', ";"),
        clean.replace(',', "\t"),
        clean.replace('\n', "\r\n  \r\n,,,\r\n"),
        format!("\u{feff}sep=,\nPayroll\n{clean}"),
    ];
    let utf16 = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for form in texts.map(String::into_bytes).into_iter().chain([utf16]) {
        assert_eq!(file(&form, None), Ok(vec![request("1000", "März")]), "{}", form.escape_ascii());
    }
    for cut in [HEADER, clean.trim_end()] {
        assert_refused(file(cut, None), "cut short");
    }
}

#[test]
fn a_currency_column_must_hold_the_currency_that_the_user_names() {
    for name in ["currency", "Ccy", "CurrencyCode", "pay_curr", "Währung"] {
        let text = |second| format!("{HEADER},{name}\n1,2,5,a,EUR\n1,2,5,b,{second}\n");
        assert_refused(file(text("EUR"), None), "--currency");
        assert_refused(file(text("JPY"), Some("EUR")), "its currency is `JPY`");
        assert_eq!(file(text("eur"), Some("EUR")), Ok(vec![request("5", "a"), request("5", "b")]));
    }
    let other = format!("{HEADER},current job\n1,2,5,a,cook\n");
    assert_eq!(file(other, None), Ok(vec![request("5", "a")]));
}

#[test]
fn a_payout_to_its_own_payer_is_refused() {
    assert_refused(file(format!("{HEADER}\n1,1,5,a\n"), None), "would pay itself");
}

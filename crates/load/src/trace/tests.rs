use kedge_ledger::testing::account;
use kedge_text::{Flaw, MAX_LINE_BYTES};

use super::*;

fn read(text: &str) -> Result<Vec<Payment>, (u64, BadLine)> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    Trace::open(file.path(), 10).and_then(Iterator::collect).map_err(|error| match error {
        FileError::Line(_, line, flaw) => (line, flaw),
        FileError::Io(..) => panic!("{error}"),
    })
}

#[test]
fn a_trace_may_name_the_treasury_a_missing_payee_and_the_payer_itself() {
    let text =
        "\u{feff}at_us,from,to,amount\r\n0,0,\"99\",5\r\n\r\n0, 10, 10, 18446744073709551615";
    let payment = |payer, payee, amount| Payment {
        due_us: 0,
        payer: account(payer),
        payee: account(payee),
        amount: Amount(amount),
    };
    assert_eq!(read(text), Ok(vec![payment(0, 99, 5), payment(10, 10, u64::MAX)]));
    assert_eq!(read("at_us;To;From;amount\n0;2;1;5\n"), Ok(vec![payment(1, 2, 5)]));
    assert_eq!(read(HEADER), Ok(vec![]));
}

#[test]
fn a_bad_line_is_named() {
    let field = |column, text: &str| BadLine::Field { column, text: text.into() };
    for (line, flaw) in [
        ("4,1,2,1", BadLine::Unsorted("at_us")),
        ("5,1,2,0", BadLine::ZeroAmount),
        ("5,11,2,1", BadLine::NoKey(account(11))),
        ("5,1,2", Flaw::Width { found: 3, wanted: 4 }.into()),
        ("5,1,2,1,1", Flaw::Unnamed { found: 5, named: 4 }.into()),
        ("5,1,2,-1", field("amount", "-1")),
        ("5,1,1099511627776,1", field("to", "1099511627776")),
        (&"5".repeat(MAX_LINE_BYTES + 1), Flaw::TooLong.into()),
        (&"5".repeat(2 << 20), Flaw::TooLong.into()),
    ] {
        assert_eq!(read(&format!("{HEADER}\n5,1,2,1\n{line}\n")), Err((3, flaw)));
    }
    assert_eq!(read(&format!("{HEADER}\r\n\r\n\n5,1,2,0")), Err((4, BadLine::ZeroAmount)));
    for text in ["", "5,1,2,1\n", "at_ms,from,to,amount\n"] {
        let flaw = Flaw::MissingColumn { missing: "at_us", all: HEADER.into() };
        assert_eq!(read(text), Err((1, flaw.into())));
    }
}

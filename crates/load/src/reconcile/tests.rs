use kedge_ledger::{Amount, Nonce, testing::account};

use super::*;

fn standings(accounts: &[(u64, u64, u64)]) -> Standings {
    let entry = |&(number, balance, nonce): &(u64, u64, u64)| {
        (account(number), Standing { balance: Amount(balance), nonce: Nonce(nonce) })
    };
    Standings::new(accounts.iter().map(entry).collect())
}

/// Accounts 1 and 2 hold 10 each, and then come `rows`. Everything passes through its file.
fn expected(rows: &str) -> Expected {
    let mut before = tempfile::NamedTempFile::new().unwrap();
    Standings::write(standings(&[(2, 10, 0), (1, 10, 0)]).iter().map(Ok), &mut before).unwrap();
    let outcomes = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&outcomes, format!("{}\n{rows}", Row::HEADER)).unwrap();

    let mut expected = Expected::new(Standings::read(before.path()).unwrap());
    for (row, line) in Row::read(outcomes.path()).unwrap().zip(rows.lines()) {
        let row = row.unwrap();
        assert_eq!(row.to_string(), line);
        expected.add(&row);
    }
    expected
}

fn mismatches(expected: &Expected, after: &[(u64, u64, u64)]) -> u64 {
    expected.compare(&standings(after)).mismatches
}

#[test]
fn every_balance_and_nonce_must_be_exactly_what_the_outcomes_imply() {
    let expected = expected(
        "0,1,2,15,credited,9,10,9\n1,2,1,7,credited,2,3,4\n2,1,2,99,declined,3,4,\n\
         3,1,9,1,returned,4,5,\n4,1,2,1,busy,5,6,\n5,2,1,1,refused,,,\n6,2,2,3,credited,7,8,7",
    );
    assert_eq!(mismatches(&expected, &[(1, 2, 4), (2, 18, 2)]), 0);
    assert_eq!(mismatches(&expected, &[(1, 2, 4), (2, 18, 2), (3, 0, 0)]), 0);
    assert_eq!(mismatches(&expected, &[(1, 3, 4), (2, 17, 2)]), 2);
    assert_eq!(mismatches(&expected, &[(1, 2, 4), (2, 18, 3)]), 1);
    assert_eq!(mismatches(&expected, &[(1, 2, 4)]), 1);
    assert_eq!(mismatches(&expected, &[(1, 2, 4), (2, 18, 2), (3, 1, 0)]), 1);
}

#[test]
fn an_unknown_payment_may_have_had_each_effect_at_most_once() {
    let unanswered = expected("0,1,2,3,unknown,,,");
    assert_eq!(mismatches(&unanswered, &[(1, 10, 0), (2, 10, 0)]), 0);
    assert_eq!(mismatches(&unanswered, &[(1, 7, 1), (2, 13, 0)]), 0);
    assert_eq!(mismatches(&unanswered, &[(1, 4, 2), (2, 16, 0)]), 2);

    let acknowledged = expected("0,1,2,3,unknown,5,,");
    assert_eq!(mismatches(&acknowledged, &[(1, 7, 1), (2, 10, 0)]), 0);
    assert_eq!(mismatches(&acknowledged, &[(1, 10, 0), (2, 10, 0)]), 1);
}

#[test]
fn a_credit_to_an_account_that_does_not_exist_is_a_mismatch() {
    assert_eq!(mismatches(&expected("0,1,9,3,credited,1,2,3"), &[(1, 7, 1), (2, 10, 0)]), 1);
}

//! Statements newest first, by period and as CSV, of an account that moves.

use serde_json::Value;

use crate::common::{BALANCE, Dev, money, refuse, succeed};

/// The changes of all lines, read one at a time.
fn changes(dev: &Dev, flags: &str) -> Vec<i64> {
    let (mut changes, mut from) = (Vec::new(), String::new());
    loop {
        let page = dev.ask(format!("statement 2 --limit 1 {flags}{from}").trim());
        let change = |line: &Value| line["change"].as_str().unwrap().parse::<i64>().unwrap();
        changes.extend(page["lines"].as_array().unwrap().iter().map(change));
        if page["more"] == false {
            return changes;
        }
        from = format!(" --from {}", page["next"].as_str().unwrap());
    }
}

#[test]
fn every_period_is_the_same_in_both_orders_and_in_csv_through_moves() {
    let (dev, mut times) = (Dev::start(&[]), Vec::new());
    for (amount, home) in [(10, 1), (20, 0), (30, 1)] {
        times.push(jiff::Timestamp::now());
        dev.ask(&format!("pay 2 4 {amount} --reference =1+1"));
        dev.ask(&format!("pay 3 2 {}", amount + 1));
        dev.ask(&format!("move 2 --to {home}"));
    }
    times.push(jiff::Timestamp::now());
    let all = [-10, 11, -20, 21, -30, 31];
    assert!(changes(&dev, "--newest-first").iter().rev().eq(&all));
    for (first, end) in (0..3).flat_map(|first| (first + 1..4).map(move |end| (first, end))) {
        let (due, period) =
            (&all[2 * first..2 * end], format!("--since {} --before {}", times[first], times[end]));
        assert_eq!(changes(&dev, &period), due);
        assert!(changes(&dev, &format!("{period} --newest-first")).iter().rev().eq(due));
        let csv = succeed(&mut dev.command_line(&format!("statement 2 --csv {period}")));
        let change = |row: &str| row.rsplit(',').nth(1).unwrap().parse::<i64>().unwrap();
        assert_eq!(Vec::from_iter(csv.lines().skip(1).map(change)), due);
        assert!(csv.contains(",'=1+1,"), "{csv}");
    }
    for (gained, time) in (0..).zip(&times) {
        let balance = dev.ask(&format!("balance 2 --before {time}"));
        assert_eq!(money(&balance["accounts"][0]["balance"]), BALANCE + gained);
        let soon = *time + jiff::SignedDuration::from_micros(1);
        for order in ["", " --newest-first"] {
            let quiet = dev.ask(&format!("statement 2 --since {time} --before {soon}{order}"));
            assert_eq!(money(&quiet["brought_forward"]), BALANCE + gained, "{quiet}");
        }
    }
    refuse(
        &mut dev.command_line("statement 2 --since 2027-01-31 --before 2027-01-31"),
        "period is empty",
    );
}

#[test]
fn balances_at_a_time_are_given_only_once_they_cannot_change() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("proof-cost 1000");
    dev.ask("pay 1 2 5 --wait acknowledged");
    let balance = dev.ask(&format!("balance 2 --before {}", jiff::Timestamp::now()));
    assert_eq!(money(&balance["accounts"][0]["balance"]), BALANCE + 5);
    refuse(&mut dev.command_line("balance 2 --before 2999-01-01"), "in the future");
}

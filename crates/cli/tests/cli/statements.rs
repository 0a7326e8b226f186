//! Statements newest first, by period and as CSV, of an account that moves.

use kedge_ledger::{
    Epoch, Height, NodeId, Seat,
    testing::{account, shard, transfer},
};
use kedge_service::{Cursor, Query, Refusal, Reply, Request};
use serde_json::Value;

use crate::{
    common::{BALANCE, Dev, PATIENCE, money, refuse, succeed},
    proxy::Proxy,
    tellers::Teller,
};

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

fn changes_in(csv: &str) -> Vec<i64> {
    csv.lines().skip(1).map(|row| row.rsplit(',').nth(1).unwrap().parse().unwrap()).collect()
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
        assert_eq!(changes_in(&csv), due);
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

#[test]
fn a_time_cuts_a_moved_accounts_statement_once_and_the_later_period_needs_no_earlier_home() {
    const HOUR_US: u64 = 3_600_000_000;
    let dev = Dev::start(&[]);
    ["pay 2 4 1", "move 2 --to 1", "pay 2 4 2"].into_iter().for_each(|it| _ = dev.ask(it));
    let (time, proxy) = (jiff::Timestamp::now(), Proxy::start(&dev));
    dev.ask("pay 2 4 3");
    // To a reader, the first home's clocks are an hour ahead.
    proxy.edit(|node, request| {
        if let (NodeId::Shard(home, _), Request::Query(Query::Statement { selection, .. })) =
            (node, request)
            && home == shard(0)
        {
            selection.since.iter_mut().chain(&mut selection.before).for_each(|it| it.0 -= HOUR_US);
        }
    });
    let read = |flags| {
        changes_in(&succeed(&mut proxy.kedge(&format!("statement 2 --csv {flags} {time}"))))
    };
    assert_eq!([read("--before"), read("--since")].concat(), [-1, -2, -3]);
    assert_eq!(
        [read("--newest-first --since"), read("--newest-first --before")].concat(),
        [-3, -2, -1]
    );

    proxy.fail(|node, _| {
        matches!(node, NodeId::Shard(home, _) if home == shard(0))
            .then(|| Refusal::HistoryIncomplete.into())
    });
    assert_eq!(read("--since"), [-3]);
}

#[test]
fn balances_before_a_time_lack_a_later_payment_whose_shard_has_not_heard_of_its_anchor() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 5 --wait final");
    let (time, proxy) = (jiff::Timestamp::now(), Proxy::start(&dev));
    (0..2).for_each(|_| _ = dev.ask("pay 1 2 70 --wait final"));
    proxy.edit_replies(|_, reply| {
        if let Reply::Record(Some(recorded)) = reply {
            recorded.anchored = None;
        }
    });
    let said = succeed(&mut proxy.kedge(&format!("balance 2 --before {time} --json")));
    let balance: Value = serde_json::from_str(&said).unwrap();
    assert_eq!(money(&balance["accounts"][0]["balance"]), BALANCE + 5);
}

#[test]
fn a_tellers_page_has_its_balance_though_the_shards_first_page_is_empty() {
    let dev = Dev::with_teller(&[]);
    ["pay 2 4 1", "pay 2 4 20"].into_iter().for_each(|it| _ = dev.ask(it));
    let (proxy, folder) = (Proxy::start(&dev), dev.path().join("teller"));
    std::fs::copy(dev.path().join("proxied.toml"), dev.cluster_file()).unwrap();
    proxy.edit(|_, request| {
        if let Request::Query(Query::Statement { limit, .. }) = request {
            *limit = 1;
        }
    });
    proxy.edit_replies(|_, reply| {
        if let Reply::Statement(page) = reply {
            page.items.retain(|line| line.balance.0 != BALANCE - 1);
        }
    });
    let page = Teller::start(&folder).call("GET /v1/accounts/2/statement", "", "").unwrap();
    let page: Value = serde_json::from_str(&page).unwrap();
    assert_eq!(page["brought_forward"], (BALANCE - 1).to_string(), "{page}");
}

#[test]
fn a_past_balance_needs_no_shard_that_its_account_moved_to_later() {
    let dev = Dev::with_teller(&[]);
    dev.ask("pay 4 2 777 --wait final");
    let height = dev.ask("audit")["height"].clone();
    dev.ask("move 2 --to 1");
    dev.nodes().iter().filter(|it| it.shard == 1).for_each(crate::common::Node::kill);
    let past = dev.ask(&format!("balance 2 --at {height}"));
    assert_eq!(money(&past["accounts"][0]["balance"]), BALANCE + 777);
}

#[test]
fn a_past_balance_needs_no_later_shard_though_the_first_lines_are_pruned() {
    let dev = Dev::with_teller(&[]);
    dev.ask("pay 4 2 777 --wait final");
    let height = dev.ask("audit")["height"].clone();
    dev.ask("move 2 --to 1");
    dev.nodes().iter().filter(|it| it.shard == 1).for_each(crate::common::Node::kill);
    let (proxy, kept) = (Proxy::start(&dev), Cursor::at(Epoch(0), Height(1)));
    proxy.fail(move |_, request| match request {
        Request::Query(Query::Statement { from, .. }) if from.place < kept.place => {
            Some(Refusal::Pruned(kept).into())
        }
        _ => None,
    });
    let said = succeed(&mut proxy.kedge(&format!("balance 2 --at {height} --json")));
    let past: Value = serde_json::from_str(&said).unwrap();
    assert_eq!(money(&past["accounts"][0]["balance"]), BALANCE + 777);
}

/// Reads a past balance of an account that has no line, while the shard that it moved to is stopped.
fn read_an_idle_accounts_past(is_move_old: bool) {
    let dev = Dev::with_teller(&[]);
    dev.ask("pay 4 6 1 --wait final");
    let height = dev.ask("audit")["height"].clone();
    dev.ask("move 2 --to 1");
    dev.nodes().iter().filter(|it| it.shard == 1).for_each(crate::common::Node::kill);
    let proxy = Proxy::start(&dev);
    proxy.fail(move |_, request| {
        let is_undone = matches!(request, Request::Query(Query::BalanceInclusion { .. }));
        (is_move_old && is_undone).then(|| Refusal::TooOld.into())
    });
    let timeout_s = if is_move_old { 4 } else { 60 };
    let mut read = proxy.kedge(&format!("balance 2 --at {height} --json --timeout {timeout_s}"));
    let output = read.output().unwrap();
    // A ledger that is dropped in a panic keeps its folder.
    drop((proxy, dev));
    assert!(output.status.success(), "the balance is not given: {output:?}");
    let past: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(money(&past["accounts"][0]["balance"]), BALANCE);
}

#[test]
fn an_idle_accounts_past_balance_needs_no_shard_that_it_has_just_moved_to() {
    read_an_idle_accounts_past(false);
}

/// K74.
#[test]
#[should_panic(expected = "the balance is not given")]
fn an_idle_accounts_past_balance_needs_no_shard_that_it_moved_to_long_ago() {
    read_an_idle_accounts_past(true);
}

#[test]
fn the_last_member_that_keeps_a_stay_gives_its_lines_and_their_evidence() {
    let dev = Dev::start(&["--shards", "3", "--custodial"]);
    dev.ask("move 3 --to 1");
    dev.ask("pay 3 4 5 --wait final");
    dev.ask("pay 4 7 5 --wait final");
    dev.ask("move 3 --to 2");
    let (proxy, keeper) = (Proxy::start(&dev), NodeId::Shard(shard(1), Seat::ALL[4]));
    let stay = |epoch| Cursor::at(epoch, Height(0));
    proxy.fail(move |node, request| match *request {
        _ if node == keeper => None,
        Request::Query(Query::Departure(_, epoch @ Epoch(..2))) => {
            Some(Refusal::Pruned(stay(epoch.next())).into())
        }
        Request::Order(_) => Some(Refusal::NotKept.into()),
        Request::Query(Query::RecordEvidence(_)) => Some(Refusal::Pruned(stay(Epoch(2))).into()),
        _ => None,
    });
    let client = proxy.client().with_timeout(PATIENCE);
    let (page, evidence) = proxy.runtime.block_on(async {
        let paid = transfer(4, 0, 7, 5).id();
        tokio::join!(client.statement(account(3), stay(Epoch(1)), 1), client.payment_evidence(paid))
    });
    assert_eq!((page.map(|it| it.items.len()), evidence.map(drop)), (Ok(1), Ok(())));
}

#[test]
fn a_pruned_stay_refuses_only_a_period_that_may_reach_into_it() {
    let dev = Dev::start(&["--shards", "2", "--custodial"]);
    dev.ask("pay 2 4 1 --wait final");
    let before_move = jiff::Timestamp::now();
    dev.ask("pay 2 4 20 --wait final");
    dev.ask("move 2 --to 1");
    dev.ask("pay 2 4 300 --wait final");
    let after_move = jiff::Timestamp::now();
    dev.ask("pay 4 6 1 --wait final");
    let proxy = Proxy::start(&dev);
    proxy.fail(|node, request| {
        let is_gone = matches!(node, NodeId::Shard(it, _) if it == shard(1))
            && matches!(request, Request::Query(Query::Statement { .. }));
        is_gone.then(|| Refusal::Pruned(Cursor::at(Epoch(1), Height(0))).into())
    });
    let read = |time| proxy.kedge(&format!("statement 2 --newest-first --before {time} --json"));
    let page: Value = serde_json::from_str(&succeed(&mut read(before_move))).unwrap();
    assert_eq!(page["lines"][0]["change"], "-1");
    assert!(!read(after_move).output().unwrap().status.success());
}

#[test]
fn an_empty_period_has_its_balance_though_the_next_line_is_pruned() {
    let dev = Dev::start(&["--shards", "2"]);
    dev.ask("pay 2 4 1 --wait final");
    let since = jiff::Timestamp::now();
    let before = since + jiff::SignedDuration::from_micros(1);
    dev.ask("pay 6 4 1 --wait final");
    dev.ask("move 2 --to 1");
    let proxy = Proxy::start(&dev);
    proxy.fail(|node, request| {
        let is_gone = matches!(node, NodeId::Shard(it, _) if it == shard(1))
            && matches!(request, Request::Query(Query::Statement { .. }));
        is_gone.then(|| Refusal::Pruned(Cursor::at(Epoch(1), Height(0))).into())
    });
    let line = format!("statement 2 --since {since} --before {before} --json");
    let page: Value = serde_json::from_str(&succeed(&mut proxy.kedge(&line))).unwrap();
    assert_eq!(page["lines"], Value::Array(Vec::new()));
    assert_eq!(money(&page["brought_forward"]), BALANCE - 1);
}

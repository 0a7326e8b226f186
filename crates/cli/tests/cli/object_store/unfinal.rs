//! What is said and sent while a shard's blocks are not final, so that a rebuild can lose them.

use std::{fs, process::Stdio, thread};

use kedge_client::{Client, Fate, LegFate};
use kedge_ledger::{
    Epoch, Move, NodeId, Order, Orders, Signed,
    testing::{account, leg, shard, transfer},
};
use kedge_service::Refusal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::rebuilding::{await_stored, named, rebuild, take_away};
use crate::{
    common::{
        BALANCE, Call, Dev, Lines, Node, PATIENCE, Process, eventually, kedge, refuse, succeed,
    },
    currencies::rights,
    proxy::{balance, run},
};

/// Two shards. Nothing of shard 0 becomes final, until its members restart.
fn stalled() -> Dev {
    stall(Dev::start(&["--shards", "2"]))
}

pub(super) fn stall(dev: Dev) -> Dev {
    dev.ask("pay 8 6 1 --wait final");
    await_stored(&dev, transfer(8, 0, 6, 1).id());
    succeed(&mut dev.command_line("proof-cost 600000 --shard 0"));
    dev
}

/// Rebuilds shard 0, and gives its new members.
pub(super) fn lose_shard(dev: &Dev) -> Vec<Process> {
    named(dev, "shard-0").iter().for_each(Node::kill);
    take_away(dev);
    succeed(rebuild(dev).args(["--timeout", "100"]));
    named(dev, "shard-0").iter().map(Node::restart).collect()
}

#[test]
fn an_account_that_can_still_be_lost_is_paid_at_once_only_from_its_own_shard() {
    let dev = stalled();
    let owner = succeed(kedge(["key", "new", "owner.key"]).current_dir(dev.path()));
    dev.ask(&format!("open 2000000 --wait acknowledged --owner {}", owner.trim()));
    assert_eq!(dev.ask("pay 2 2000000 5 --wait acknowledged")["outcome"], "credited");

    let across = run(&mut dev.kedge(&["pay", "1", "2000000", "7", "--timeout", "8"]));
    assert_eq!(across.code, 5, "{across}");
    succeed(&mut dev.command_line("proof-cost 1 --shard 0"));
    eventually("the credit", || {
        succeed(&mut dev.command_line("payment 1 0")).contains("credited").then_some(())
    });
}

#[test]
fn a_payout_run_that_waits_through_a_rebuild_sends_no_lost_line_again() {
    let dev = stalled();
    let file = dev.path().join("wages.csv");
    fs::write(&file, "payer,payee,amount,reference\n2,3,5,wage\n").unwrap();
    let mut pay = dev.kedge(&["pay", "--file", file.to_str().unwrap()]);
    let waiting = thread::spawn(move || run(&mut pay));
    eventually("the debit", || (dev.ask("balance 2")["accounts"][0]["nonce"] == 1).then_some(()));

    let _new = lose_shard(&dev);
    let ended = waiting.join().unwrap();
    assert!(matches!(ended.code, 5 | 6), "{ended}");
    assert_eq!(dev.ask("balance 2")["accounts"][0]["nonce"], 0);
}

/// Each run has read all its statements once its first line is paid, and waits for its other payers' turns.
/// A release is no order of the hold's payer.
#[test]
fn a_payout_run_goes_by_no_release_or_payment_that_a_rebuild_has_lost() {
    let dev = Dev::with_teller(&["--shards", "2", "--custodial"]);
    let holds =
        [2, 4].map(|payer| dev.ask(&format!("hold place {payer} 1{payer} 500 --reference rent")));
    dev.ask("pay 8 6 1 --wait final");
    await_stored(&dev, transfer(8, 0, 6, 1).id());
    succeed(&mut dev.command_line("proof-cost 600000 --shard 0"));
    let listing = fs::read(dev.path().join("teller.json")).unwrap();
    let listing: Value = serde_json::from_slice(&listing).unwrap();
    let [url, token] = ["url", "token"].map(|it| listing[it].as_str().unwrap());
    for id in holds.iter().map(|it| it["id"].as_str().unwrap()) {
        let call = Call::new(format!("{url}/v1/holds/{id}/release"), token).keyed(id);
        let answer =
            call.posting(json!({ "wait_for": "acknowledged", "timeout_ms": 50000 })).text();
        assert!(answer.contains("released"), "{answer}");
    }
    dev.ask("pay 10 22 9 --reference lost --wait acknowledged");

    let turns = [2, 4, 10].map(|payer| dev.hold_turn(payer));
    let files = [
        ("1;21;1;a\n2;12;500;rent", "--run=jan"),
        ("3;23;2;a\n4;14;500;rent", "--total=502"),
        ("5;25;3;a\n10;20;8;new\n10;22;9;lost", "--run=feb"),
    ];
    let runs = files.map(|(lines, flag)| {
        let file = dev.path().join(format!("{}.csv", &lines[..1]));
        fs::write(&file, format!("payer;payee;amount;reference\n{lines}\n")).unwrap();
        let mut pay = dev.kedge(&["pay", "--file", file.to_str().unwrap(), flag, "--timeout=400"]);
        let mut run =
            Process(pay.env("TMPDIR", dev.path()).stdout(Stdio::piped()).spawn().unwrap());
        let results = Lines::of(run.0.stdout.take().unwrap());
        results.expect(",false,credited");
        (run, results)
    });
    let _new = lose_shard(&dev);
    drop(turns);
    let codes = runs.map(|(mut run, _results)| run.0.wait().unwrap().code());
    assert_eq!(codes, [6, 6, 0].map(Some));
    assert_eq!([12, 14, 20, 22].map(|it| balance(&dev, it) - BALANCE), [0, 0, 8, 9]);
}

#[test]
fn no_command_succeeds_by_default_with_what_a_rebuild_can_lose() {
    let dev = stalled();
    let code =
        |line: &str| run(dev.kedge(&Vec::from_iter(line.split(' '))).current_dir(dev.path())).code;
    let write = |name, text| fs::write(dev.path().join(name), text).unwrap();
    write("one.csv", "payer,payee,amount,reference\n4,6,5,a\n");
    write("two.csv", "payer,payee,amount,reference\n4,6,5,a\n4,6,5,b\n");
    for line in ["pay 2 6 5", "pay --file one.csv", "pay --file two.csv --allow-equal-lines"] {
        assert_eq!(code(&format!("{line} --wait credited --timeout 100")), 0, "{line}");
        assert_eq!(code(&format!("{line} --timeout 5")), 5, "{line}");
    }
    assert_eq!(code("cancel 10 0 --timeout 5"), 6);
}

#[test]
fn an_import_within_one_shard_ends_only_when_it_is_final() {
    let dev = stall(Dev::with_teller(&["--shards", "1"]));
    fs::write(dev.path().join("customers.csv"), "name,currency,balance\nada,EUR,5\n").unwrap();
    let mut import = dev.kedge(&["import", "customers.csv", "--timeout", "10"]);
    refuse(import.current_dir(dev.path()), "not final yet");
}

#[test]
fn an_appointment_or_a_dismissal_succeeds_only_once_it_is_final() {
    let dev = Dev::start(&["--shards", "2"]);
    for key in ["old.key", "new.key"] {
        succeed(kedge(["key", "new", key]).current_dir(dev.path()));
    }
    dev.ask("teller init first --key old.key --rows 1");
    let dev = stall(dev);
    let lines = [
        "teller dismiss 4294967296",
        "teller init new --key new.key --rows 1 --first-lane 8589934592",
    ];
    for line in [lines[0], lines[1], lines[0]] {
        let mut command = dev.kedge(&Vec::from_iter(line.split(' ')));
        let ended = run(command.args(["--timeout", "10"]).current_dir(dev.path()));
        assert!(ended.code != 0 && !ended.to_string().contains("dismissed already"), "{ended}");
    }

    let _new = lose_shard(&dev);
    let are_officers = || [1 << 32, 1 << 33].map(|it| rights(&dev, it).is_some_and(|it| it.freeze));
    assert_eq!(are_officers(), [true, false]);
    for line in lines {
        dev.ask(line);
    }
    assert_eq!(are_officers(), [false, true]);
}

#[test]
fn what_was_signed_in_sight_of_a_lost_order_is_not_sent_after_another() {
    let (dev, runtime) = (stalled(), Runtime::new().unwrap());
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let (client, key) =
        (client.with_timeout(PATIENCE), dev.cluster().trial.unwrap().key(account(2)));
    dev.ask("pay 2 4 1 --wait acknowledged");
    let seen = runtime.block_on(client.sight_of(account(2))).unwrap();

    let _new = lose_shard(&dev);
    dev.ask("pay 2 6 5");
    let again = transfer(2, 1, 6, 5);
    let order = Signed::new(client.genesis().id(), Orders(vec![Order::Pay(again)]), &key);
    assert_eq!(
        runtime.block_on(client.submit_in(seen, order)),
        Fate::Refused(Refusal::Moving.into())
    );
    let fates = runtime.block_on(client.pay_in(
        seen,
        again.id(),
        (&[leg(2, 6, 5)], &Default::default()),
        &key,
    ));
    assert_eq!(fates, Ok(vec![LegFate::Unconfirmed]));
    assert_eq!(dev.ask("balance 2")["accounts"][0]["nonce"], 1);
}

#[test]
fn an_opening_that_another_custodian_has_made_is_waited_for_until_it_is_final() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    let here = |line: &str| succeed(dev.command_line(line).current_dir(dev.path()));
    let [owner, _] = ["owner.key", "second.key"]
        .map(|it| succeed(kedge(["key", "new", it]).current_dir(dev.path())));
    here("teller init second --key second.key --rows 1 --first-lane 8589934592");
    let dev = stall(dev);
    let open = |teller| {
        let mut command =
            dev.kedge(&["account", "open", "ada", "--timeout", "3", "--config", teller]);
        run(command.args(["--owner", owner.trim()]).current_dir(dev.path())).code
    };
    eventually("the opening", || {
        assert_eq!(open("teller"), 6);
        (run(&mut dev.command_line("balance @ada")).code == 0).then_some(())
    });
    assert_eq!(open("second"), 6);
    succeed(&mut dev.command_line("proof-cost 1"));
    eventually("its finality", || (open("second") == 0).then_some(()));
}

#[test]
fn a_rebuilt_shard_moves_no_payee_before_its_lost_credit_has_come_again() {
    let dev = stalled();
    assert_eq!(dev.ask("pay 1 6 400")["outcome"], "credited");
    named(&dev, "shard-0").iter().for_each(Node::kill);
    take_away(&dev);
    succeed(rebuild(&dev).args(["--timeout", "100"]));
    named(&dev, "shard-1").iter().for_each(Node::kill);
    let _rebuilt = Vec::from_iter(named(&dev, "shard-0").iter().map(Node::restart));
    dev.ask("pay 2 4 1");

    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let order = Move { destination: shard(1), buckets: vec![(account(6).bucket(), Epoch(0))] };
    let operator = dev.cluster().operator.unwrap();
    let hand_over =
        |client: Client| runtime.block_on(client.hand_over(&operator, shard(0), order.clone()));
    assert!(hand_over(client.clone()).is_err());
    let _source = Vec::from_iter(named(&dev, "shard-1").iter().map(Node::restart));
    hand_over(client.with_timeout(PATIENCE)).unwrap();
}

/// K21. This is how a client of 9ce1192c judges finality.
#[test]
#[should_panic(expected = "a lost payment passes for final")]
fn a_program_that_ignores_rebuilds_takes_no_lost_payment_for_final() {
    let (dev, runtime) = (stalled(), Runtime::new().unwrap());
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let client = client.with_timeout(PATIENCE);
    let find = || runtime.block_on(client.order(transfer(2, 0, 6, 5).id())).unwrap();
    dev.ask("pay 2 6 5 --wait acknowledged");
    let acknowledged = find().unwrap();

    let _new = lose_shard(&dev);
    (0..2).for_each(|_| _ = dev.ask("pay 4 6 1"));
    let statuses = runtime.block_on(client.status()).into_values().flatten();
    let mut members =
        statuses.filter(|it| matches!(it.node, NodeId::Shard(of, _) if of == shard(0)));
    let seems_final = members.any(|it| it.anchored >= acknowledged.place.height);
    assert!(!seems_final || find().is_some(), "a lost payment passes for final");
}

#[test]
fn an_opening_by_number_succeeds_only_once_it_is_final() {
    let dev = stalled();
    dev.ask("open 5000 --wait acknowledged");
    refuse(&mut dev.kedge(&["open", "5000", "--timeout", "5"]), "not confirmed");
    dev.ask("open 5001");

    let _new = lose_shard(&dev);
    dev.ask("open 5000");
    dev.ask("balance 5000 5001 --anchored");
}

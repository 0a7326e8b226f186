//! The commands for people, against a running ledger.

use std::{fs, process::Command, thread};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{self, BALANCE, Dev, eventually, kedge, refuse, succeed};

fn command(dev: &Dev, line: &str) -> Command {
    let mut command = dev.kedge(&line.split(' ').collect::<Vec<_>>());
    command.current_dir(dev.path());
    command
}

/// The exit code, and the JSON.
fn attempt(command: &mut Command) -> (i32, Value) {
    let output = command.arg("--json").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{command:?}: {said}"));
    (output.status.code().unwrap(), value)
}

/// Runs a command that must succeed, with a timeout that only a failing test reaches.
fn ask(dev: &Dev, line: &str) -> Value {
    let (code, value) = attempt(command(dev, line).args(["--timeout", "100"]));
    assert_eq!(code, 0, "{line}: {value}");
    value
}

/// The same, and gives what people would see.
fn read(dev: &Dev, line: &str) -> String {
    succeed(command(dev, line).args(["--timeout", "100"]))
}

fn column(list: &Value, name: &str) -> Value {
    list.as_array().unwrap().iter().map(|item| item[name].clone()).collect()
}

#[test]
fn a_new_account_is_opened_paid_and_spent_from_with_its_own_key() {
    let dev = Dev::start(&[]);
    let key = |action| {
        let mut command = kedge(["key", action, "alice.key"]);
        command.current_dir(dev.path());
        command
    };
    let owner = succeed(&mut key("new"));
    assert_eq!(succeed(&mut key("show")), owner);
    refuse(&mut key("new"), "never overwritten");
    assert_eq!(ask(&dev, &format!("open 1001 --owner {}", owner.trim()))["open"], json!([1001]));
    assert_eq!(
        attempt(&mut command(&dev, "open 1001 1002")),
        (1, json!({"open": [1002], "taken": [1001]}))
    );

    let shown = read(&dev, "pay 0 1001 50 --reference welcome");
    let stages: Vec<_> =
        shown.lines().map(|line| line.split_whitespace().nth(3).unwrap()).collect();
    assert_eq!(stages, ["acknowledged", "final", "credited"]);
    assert_eq!(attempt(&mut command(&dev, "pay 1001 1 20")).0, 4, "the trial seed is not Alice");
    assert!(ask(&dev, "pay 1001 1 20 --key alice.key --wait final")["final_ms"].is_f64());

    assert_eq!(
        column(&ask(&dev, "balance 1001 1002 1")["accounts"], "balance"),
        json!(["30", "0", "1000020"])
    );
    assert_eq!(
        ask(&dev, "balance 1001 --anchored")["accounts"][0],
        json!({"account": 1001, "balance": "30", "nonce": 1})
    );
    assert!(read(&dev, "balance 1 2 --at 0").contains("1,000,000"));
    refuse(&mut command(&dev, "balance 1001 --at 0"), "did not exist at height 0");
    refuse(&mut command(&dev, "balance 1 --at 999999"), "not anchored yet");

    let first = ask(&dev, "statement 1001 --limit 2");
    let rest = ask(&dev, &format!("statement 1001 --from {}", first["next"].as_str().unwrap()));
    assert_eq!(column(&first["lines"], "what"), json!(["opened", "received"]));
    assert_eq!((column(&rest["lines"], "balance"), &rest["more"]), (json!(["30"]), &json!(false)));
    assert!(read(&dev, "statement 1001").contains("50 from 0 to 1001 (welcome)"));
    let feed = read(&dev, "follow 1 --from 0 --limit 3 --json");
    let feed: Value =
        feed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()).collect();
    assert_eq!(column(&feed, "what"), json!(["opened", "received", "paid"]));
}

#[test]
fn a_nonce_is_used_once_and_each_kind_of_no_has_its_exit_code() {
    let dev = Dev::start(&[]);
    let code = |line| attempt(command(&dev, line).args(["--timeout", "100"])).0;
    assert_eq!([code("pay 1 2 5 --nonce 0"), code("pay 1 2 5 --nonce 0")], [0, 9]);
    assert_eq!([code("pay 1 2 6 --nonce 0"), code("cancel 1 0")], [4, 8]);
    assert_eq!(ask(&dev, "payment 1 1")["outcome"], "unused");
    assert_eq!([code("cancel 1 1"), code("pay 1 2 5 --nonce 1")], [0, 4]);
    assert_eq!([code("pay 1 2 99999999"), code("pay 1 5000 5")], [3, 3]);

    let outcomes =
        [0, 1, 2, 3].map(|nonce| ask(&dev, &format!("payment 1 {nonce}"))["outcome"].clone());
    assert_eq!(
        outcomes,
        ["credited", "cancelled", "declined: insufficient funds", "returned: no such payee"]
    );
    assert!(read(&dev, "payment 1 0").ends_with("credited; final\n"));
    assert_eq!(
        ask(&dev, "balance 1")["accounts"][0],
        json!({"account": 1, "balance": "999995", "nonce": 4})
    );

    let stream = |text: &str| {
        fs::write(dev.path().join("lines"), text).unwrap();
        let lines = fs::File::open(dev.path().join("lines")).unwrap();
        let (code, value) = attempt(command(&dev, "pay --stdin --timeout 100").stdin(lines));
        (code, column(&value["payments"], "nonce"))
    };
    assert_eq!(stream("1 2 1\n3,4,1,rent\n\n1 3 1\n"), (0, json!([4, 0, 5])));
    assert_eq!(stream("1 2 1\nnonsense\n1 2 1\n"), (1, json!([6])));
}

#[test]
fn identical_commands_at_once_each_make_a_payment_of_their_own() {
    let dev = Dev::start(&[]);
    fs::write(dev.path().join("lines"), "1 2 250 rent\n".repeat(5)).unwrap();
    let run = |line: &str| {
        let lines = fs::File::open(dev.path().join("lines")).unwrap();
        let (code, value) = attempt(command(&dev, line).args(["--timeout", "100"]).stdin(lines));
        assert_eq!(code, 0, "{line}: {value}");
        value["payments"].as_array().cloned().unwrap_or_else(|| vec![value])
    };
    let lines = ["pay 1 2 250", "pay 1 2 250 --reference rent", "pay --stdin"].repeat(5);
    let payments: Vec<_> = thread::scope(|scope| {
        let runs: Vec<_> = lines.iter().map(|line| scope.spawn(|| run(line))).collect();
        runs.into_iter().flat_map(|run| run.join().unwrap()).collect()
    });
    assert!(payments.iter().all(|it| it["outcome"] == "credited" && it["replayed"] == false));
    let mut nonces: Vec<_> = payments.iter().map(|it| it["nonce"].as_u64().unwrap()).collect();
    nonces.sort_unstable();
    assert_eq!(nonces, Vec::from_iter(0..35));
    assert_eq!(ask(&dev, "balance 2")["accounts"][0]["balance"], (BALANCE + 35 * 250).to_string());
}

#[test]
fn a_payment_that_is_sent_again_says_that_it_had_already_been_made() {
    let dev = Dev::start(&[]);
    let salted = |nonce| format!("pay 1 2 5 --nonce {nonce} --salt {}", "5f".repeat(16));
    assert!(!read(&dev, &salted(0)).contains("already"));
    assert!(read(&dev, &salted(0)).contains("it had already been made"));
    let replayed = |line: &str| ask(&dev, line)["replayed"].clone();
    assert_eq!([&salted(1)[..]; 2].map(replayed), [false, true]);
    assert_eq!(["cancel 1 2"; 2].map(replayed), [false, true]);
    assert_eq!(ask(&dev, "balance 2")["accounts"][0]["balance"], (BALANCE + 10).to_string());
}

#[test]
fn evidence_is_checked_with_the_genesis_alone_and_no_byte_of_it_can_be_changed() {
    let mut dev = Dev::start(&[]);
    ask(&dev, "pay 1 2 5");
    ask(&dev, "pay 2 4 1 --wait final");
    ask(&dev, "evidence payment 1 0 --departure --out sent");
    ask(&dev, "evidence payment 1 0 --arrival --out arrived");
    ask(&dev, "evidence balance 2 --out held");
    refuse(&mut command(&dev, "evidence payment 1 1 --out none"), "no order has taken");
    dev.stop(Signal::TERM);

    let genesis = kedge_client::ClusterFile::load(&dev.cluster_file()).unwrap().genesis;
    let verify =
        |file| attempt(kedge(["verify", file, "--genesis"]).arg(&genesis).current_dir(dev.path()));
    assert_eq!(verify("sent").1["claim"]["what"], "sent");
    assert_eq!(verify("arrived").1["claim"]["what"], "received");
    assert_eq!(verify("held").1["claim"], json!({"account": 2, "balance": "1000004", "nonce": 1}));
    for file in ["sent", "held"] {
        let honest = fs::read(dev.path().join(file)).unwrap();
        for at in (0..honest.len()).step_by(17) {
            let mut forged = honest.clone();
            forged[at] ^= 1;
            fs::write(dev.path().join("forged"), forged).unwrap();
            let (code, verdict) = verify("forged");
            assert_eq!((code, &verdict["ok"]), (1, &json!(false)), "byte {at} of {file}");
        }
    }
}

#[test]
fn a_token_allows_only_its_scope() {
    let dev = Dev::start(&["--shards", "1"]);
    let mut file = kedge_client::ClusterFile::load(&dev.cluster_file()).unwrap();
    file.token = read(&dev, "token read").trim().parse().unwrap();
    file.save(&dev.cluster_file()).unwrap();
    ask(&dev, "balance 1");
    assert_eq!(attempt(&mut command(&dev, "pay 1 2 3")).0, 4);
    refuse(&mut command(&dev, "proof-cost 1"), "operate");
}

#[test]
fn status_answers_when_a_shard_is_down_and_the_operator_has_a_last_resort() {
    let dev = Dev::start(&[]);
    let leaders = || {
        let (_, status) = attempt(&mut command(&dev, "status"));
        let shards = [0, 1].map(|at| status["shards"][at]["leader"].is_string());
        (status["anchored_height"].is_u64() && status["main"]["leader"].is_string())
            .then_some(shards)
    };
    eventually("all have leaders", || leaders().filter(|&it| it == [true, true]));
    for word in ["start", "serve"] {
        let line = format!("last-resort {word} shard-0-0 --accept-data-loss");
        refuse(&mut command(&dev, &line), "needs nobody's word");
    }

    let members = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-1-{seat}")));
    members.iter().for_each(common::Node::kill);
    eventually("one has none", || leaders().filter(|&it| it == [true, false]));
    refuse(&mut dev.command_line("status"), "shard 1 has no leader");
    assert_eq!(attempt(&mut command(&dev, "status")).0, 1);
    assert_eq!(attempt(&mut command(&dev, "pay 1 3 5 --nonce 0 --timeout 1")).0, 6);
    ask(&dev, "pay 2 4 5");

    let _running: Vec<_> = members[..3].iter().map(common::Node::restart).collect();
    let shown = common::eventually("the three answer", || {
        let shown = common::glance(&mut dev.command_line("status"));
        shown.contains("down: shard-1-3, shard-1-4").then_some(shown)
    });
    assert!(shown.contains("shard-1-0 is waiting"), "{shown}");
    refuse(&mut command(&dev, "last-resort start shard-1-0"), "--accept-data-loss");
    ask(&dev, "last-resort start shard-1-0 --accept-data-loss");
    assert_eq!(ask(&dev, "pay 1 2 5")["nonce"], 0);
}

#[test]
fn status_succeeds_only_while_every_admitted_committee_is_whole_and_takes_writes() {
    let mut dev = Dev::start(&["--shards", "1"]);
    let await_complaint = |dev: &Dev, words: &str| {
        eventually(words, || {
            let output = command(dev, "status").output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            (output.status.code() == Some(1) && said.contains(words)).then_some(())
        });
    };
    let unstarted = ["127.0.0.1:1", "127.0.0.1:3", "127.0.0.1:5", "127.0.0.1:7", "127.0.0.1:9"];
    let copy = dev.copy_of_operators_files();
    succeed(kedge(["prepare", "--committee", &unstarted.join(","), "--dir"]).arg(copy.path()));
    let mut status = kedge(["status", "--cluster"]);
    status.arg(copy.path().join("cluster.toml"));
    eventually("a prepared shard is no outage", || {
        status.output().unwrap().status.success().then_some(())
    });

    ["main-0", "shard-0-0"].into_iter().for_each(|name| dev.node(name).kill());
    await_complaint(&dev, "the main shard is short of seats, without main-0");
    await_complaint(&dev, "shard 0 is short of seats, without shard-0-0");

    ["main-1", "main-2"].into_iter().for_each(|name| dev.node(name).kill());
    await_complaint(&dev, "the main shard has no leader");

    dev.stop(Signal::TERM);
    dev.resume(&["--set", "disk.reserve_bytes=1000000000000000000"]);
    await_complaint(&dev, "shard 0 refuses orders, as the disk is nearly full");
}

#[test]
fn evidence_of_a_balance_waits_for_an_account_that_has_just_been_opened() {
    let dev = Dev::start(&["--shards", "1", "--proof-ms", "2000"]);
    ask(&dev, "open 5000");
    ask(&dev, "evidence balance 5000 --out held");
}

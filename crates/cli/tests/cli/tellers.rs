//! Tellers as processes. `testing/web/test_teller.py` covers their API.

mod closings;
mod events;
mod holds;
mod refunds;

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    process::{Command, Stdio},
    thread,
};

use kedge_service::{KeySeries, Query, Refusal, Request};
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    common::{BALANCE, Call, Dev, Lines, Process, eventually, kedge, money, refuse, succeed},
    proxy::Proxy,
    treasury::restored,
};

pub(crate) struct Teller {
    process: Process,
    url: String,
    token: String,
}

impl Teller {
    pub(crate) fn start(folder: &Path) -> Self {
        let mut command = kedge(["teller", "--listen", "127.0.0.1:0", "--config"]);
        let mut process = Process(command.arg(folder).stderr(Stdio::piped()).spawn().unwrap());
        let line = Lines::of(process.0.stderr.take().unwrap()).expect("serves callers at ");
        let actions = "read,pay,refund,hold,open,cancel,lend,force,metrics";
        let token = succeed(kedge(["teller", "token", actions, "--config"]).arg(folder));
        Self { process, url: line.rsplit(' ').next().unwrap().into(), token: token.trim().into() }
    }

    /// The body of the answer to a call over plain HTTP, if one comes.
    pub(crate) fn call(&self, route: &str, key: &str, body: &str) -> Option<String> {
        let mut socket = TcpStream::connect(self.url.trim_start_matches("http://")).ok()?;
        let (token, length, mut answer) = (&self.token, body.len(), String::new());
        let head = format!("Authorization: Bearer {token}\r\nIdempotency-Key: {key}");
        write!(socket, "{route} HTTP/1.0\r\n{head}\r\nContent-Length: {length}\r\n\r\n{body}")
            .ok()?;
        socket.read_to_string(&mut answer).ok()?;
        Some(answer.split_once("\r\n\r\n")?.1.into())
    }

    /// The id of a payment of 1 from account 1 to account 2, if the answer is that it is credited.
    pub(crate) fn pay(&self, key: u64) -> Option<String> {
        let body = r#"{"from": "1", "to": "2", "amount": "1", "timeout_ms": 50000}"#;
        let answer = self.call("POST /v1/transfers", &key.to_string(), body)?;
        let answer: Value = serde_json::from_str(&answer).ok()?;
        assert!(answer["status"] == "credited" || answer["retry_after_ms"].is_u64(), "{answer}");
        answer["id"].as_str().map(String::from)
    }

    /// The answer to a payment of 40 from `payer`, always with the same key.
    fn pay_over_tls(&self, folder: &Path, token: &str, payer: u64) -> Value {
        let body =
            json!({ "from": payer.to_string(), "to": "1", "amount": "40", "timeout_ms": 60_000 });
        answer(self.over_tls(folder, token, "transfers").keyed("1").posting(body))
    }

    fn over_tls(&self, folder: &Path, token: &str, path: &str) -> Call {
        Call::new(format!("{}/v1/{path}", self.url), token).trusting(&folder.join("teller.pem"))
    }

    fn has_open_tasks(&self) -> bool {
        !self.call("GET /metrics", "", "").unwrap().contains("kedge_teller_open_tasks 0\n")
    }
}

fn answer(call: Call) -> Value {
    serde_json::from_str(&call.text()).unwrap()
}

fn balance(dev: &Dev, account: u64) -> u64 {
    money(&dev.ask(&format!("balance {account}"))["accounts"][0]["balance"])
}

fn kill_leader(dev: &Dev, shard: usize) {
    let status = || {
        serde_json::from_slice::<Value>(&dev.kedge(&["status", "--json"]).output().ok()?.stdout)
            .ok()
    };
    let leader = eventually("the shard has a leader", || {
        status()?["shards"][shard]["leader"].as_str().map(String::from)
    });
    dev.node(&leader).kill();
}

#[test]
fn keys_sent_to_two_tellers_are_paid_once_through_a_move_and_the_deaths_of_a_leader_and_a_teller() {
    const CALLERS: u64 = 8;
    const ROUNDS: u64 = 12;
    let dev = Dev::with_teller(&["--custodial"]);
    let tellers = &[(); 2].map(|()| Teller::start(&dev.path().join("teller")));
    let insist = |key: u64, mut turn: usize| {
        eventually("a key has its outcome", || {
            turn += 1;
            tellers[turn % 2].pay(key)
        })
    };
    let mut ids = Vec::new();
    for round in 0..ROUNDS {
        thread::scope(|scope| {
            let keys = round * CALLERS..(round + 1) * CALLERS;
            let pairs = Vec::from_iter(
                keys.map(|key| [0, 1].map(|turn| scope.spawn(move || insist(key, turn)))),
            );
            match round {
                2 => kill_leader(&dev, 1),
                5 => _ = succeed(&mut dev.command_line("move 1 --to 0")),
                8 => tellers[0].process.signal(Signal::KILL),
                _ => {}
            }
            for pair in pairs {
                let [one, other] = pair.map(|caller| caller.join().unwrap());
                assert_eq!(one, other);
                ids.push(one);
            }
        });
    }
    assert_eq!(Vec::from_iter((0..ROUNDS * CALLERS).map(|key| insist(key, 0))), ids);
    assert_eq!(balance(&dev, 2), BALANCE + ROUNDS * CALLERS);
}

#[test]
fn a_keyed_bench_leaves_every_balance_right_though_a_leader_and_a_teller_die() {
    let dev = Dev::with_teller(&["--custodial"]);
    let second = Teller::start(&dev.path().join("teller"));
    let address = json!({ "url": second.url, "token": second.token });
    fs::write(dev.path().join("second.json"), address.to_string()).unwrap();
    let flags = "--workload bulk --rate 2000 --seconds 4 --teller teller.json --teller second.json";
    let report = thread::scope(|scope| {
        let bench = scope.spawn(|| dev.ask(&format!("bench --keyed --check {flags}")));
        eventually("the bench has paid", || (balance(&dev, 1) != BALANCE).then_some(()));
        second.process.signal(Signal::KILL);
        kill_leader(&dev, 0);
        bench.join().unwrap()
    });
    assert_eq!(report["credited"], report["offered"], "{report}");
    assert_eq!((&report["check"]["ok"], &report["check"]["in_doubt"]), (&json!(true), &json!(0)));
}

#[test]
fn a_keyed_bench_resends_some_late_calls_to_a_spare_teller_and_each_is_paid_once() {
    let dev = Dev::with_teller(&["--custodial"]);
    let slow = Teller::start(&dev.path().join("teller"));
    let address = json!({ "url": slow.url, "token": slow.token });
    fs::write(dev.path().join("slow.json"), address.to_string()).unwrap();
    let flags = "--workload bulk --batch 5 --rate 1000 --seconds 4 --cross-share 0 \
                 --wait-for acknowledged --teller slow.json --spare-teller teller.json";
    let report = thread::scope(|scope| {
        let bench = scope.spawn(|| dev.ask(&format!("bench --keyed --check {flags}")));
        let has_paid = |account| balance(&dev, account) != BALANCE;
        eventually("the bench has paid many", || (1..=8).all(has_paid).then_some(()));
        slow.process.signal(Signal::STOP);
        thread::sleep(std::time::Duration::from_secs(3));
        slow.process.signal(Signal::CONT);
        bench.join().unwrap()
    });
    let count = |name: &str| report[name].as_u64().unwrap();
    assert!((1..=count("offered") / 20).contains(&count("resent")), "{report}");
    assert_eq!(report["credited"], report["offered"], "{report}");
    assert_eq!((&report["check"]["ok"], &report["check"]["in_doubt"]), (&json!(true), &json!(0)));
}

#[test]
fn a_teller_that_is_told_to_stop_first_answers_the_calls_that_it_has_taken() {
    let dev = Dev::with_teller(&[]);
    let mut teller = Teller::start(&dev.path().join("teller"));
    let main = Vec::from_iter(dev.nodes().into_iter().filter(|node| node.shard == "main"));
    main.iter().for_each(|node| node.signal(Signal::STOP));
    thread::scope(|scope| {
        let caller = scope.spawn(|| teller.pay(1));
        eventually("the call is taken", || teller.has_open_tasks().then_some(()));
        teller.process.signal(Signal::TERM);
        eventually("it takes no more", || {
            teller.call("GET /livez", "", "").is_none().then_some(())
        });
        main.iter().for_each(|node| node.signal(Signal::CONT));
        assert!(caller.join().unwrap().is_some());
    });
    assert!(teller.process.wait().success());
}

#[test]
fn init_takes_no_public_key_overwrites_no_key_and_its_files_can_be_saved_by_windows() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    let (folder, init) = (dev.path().join("custody"), "teller init custody --rows 1 --key");
    let public = succeed(kedge(["key", "new", "bank.key"]).current_dir(dev.path()));
    fs::write(dev.path().join("bank.pub"), public).unwrap();
    refuse(&mut dev.command_line(&format!("{init} bank.pub")), "holds a public key");
    succeed(&mut dev.command_line(&format!("{init} bank.key")));

    let read = |name| fs::read_to_string(folder.join(name)).unwrap();
    let files = ["tls.key", "teller.pem", "teller.toml"].map(|name| (name, read(name)));
    fs::remove_file(folder.join("teller.pem")).unwrap();
    refuse(&mut dev.command_line(&format!("{init} bank.key")), "tls.key is never overwritten");
    assert_eq!(read("tls.key"), files[0].1);

    for (name, text) in files {
        let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
        let bytes = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        fs::write(folder.join(name), bytes).unwrap();
    }
    assert!(Teller::start(&folder).url.starts_with("https://"));
}

#[test]
fn init_makes_a_folder_that_serves_tls_and_can_do_nothing_of_the_operators() {
    let dev = Dev::start(&["--no-teller"]);
    let (folder, init) = (dev.path().join("custody"), "teller init custody --rows 1 --key");
    let owner = succeed(kedge(["key", "new", "bank.key"]).current_dir(dev.path()));
    refuse(&mut dev.command_line(&format!("{init} bank.key --first-lane 50")), "someone else");
    refuse(&mut dev.command_line(&format!("{init} operator/operator.key")), "operator's key");
    succeed(&mut dev.command_line(&format!("{init} bank.key")));
    let teller = Teller::start(&folder);
    succeed(&mut dev.command_line(&format!("{init} bank.key")));
    refuse(kedge(["token", "pay", "--cluster"]).arg(folder.join("cluster.toml")), "operator_key");

    succeed(&mut dev.command_line(&format!("open 5000 --owner {}", owner.trim())));
    succeed(&mut dev.command_line("pay 0 5000 90"));
    let later = Teller::start(&folder);
    assert_eq!(later.pay_over_tls(&folder, &teller.token, 5000)["status"], "credited");
    assert_eq!(later.pay_over_tls(&folder, &teller.token, 2)["reason"], "not_owner");
    assert_eq!(balance(&dev, 5000), 50);
}

#[test]
fn a_restored_ledger_takes_no_old_token_and_no_key_until_the_operator_accepts_it() {
    let (dev, home) = (Dev::start(&["--shards", "1", "--no-teller"]), TempDir::new().unwrap());
    let (folder, key) = (home.path().join("custody"), home.path().join("bank.key"));
    let owner = succeed(kedge(["key", "new"]).arg(&key));
    let init = |dev: &Dev| {
        succeed(dev.command_line("teller init --rows 1").arg("--key").args([&key, &folder]))
    };
    init(&dev);
    dev.ask(&format!("open 5000 --owner {}", owner.trim()));
    dev.ask("pay 0 5000 90");
    let old = Teller::start(&folder);
    assert_eq!(old.pay_over_tls(&folder, &old.token, 5000)["status"], "credited");
    dev.ask("backup backup");

    let dev = restored(
        &dev.into_folder(),
        "--genesis operator/genesis.bin --accounts-seed operator/accounts.seed",
    );
    init(&dev);
    let new = Teller::start(&folder);
    assert_eq!(new.pay_over_tls(&folder, &new.token, 5000)["reason"], "restored_ledger");
    assert_eq!(balance(&dev, 5000), 50);
    succeed(kedge(["teller", "accept-restore", "--config"]).arg(&folder));
    let new = Teller::start(&folder);
    assert_eq!(new.pay_over_tls(&folder, &old.token, 5000)["reason"], "token_invalid");
    assert_eq!(new.pay_over_tls(&folder, &new.token, 5000)["reason"], "restored_ledger");
    assert_eq!(balance(&dev, 5000), 50);
    let body = r#"{"from": "5000", "to": "1", "amount": "40", "timeout_ms": 60000}"#;
    let paid = answer(new.over_tls(&folder, &new.token, "transfers").keyed("2").posting(body));
    assert_eq!(paid["status"], "credited");

    // A payment that the restore lost would have had this one's nonce.
    let read = |id: &str| answer(new.over_tls(&folder, &new.token, &format!("transfers/{id}")));
    assert_eq!(read(paid["id"].as_str().unwrap()), paid);
    assert_eq!(read("5000-1")["reason"], "restored_ledger");
}

#[test]
fn money_that_has_no_code_is_listed_as_xxx_and_can_be_paid_under_it() {
    let mut dev = Dev::start(&["--shards", "1"]);
    dev.stop(Signal::TERM);
    dev.resume_with_teller();
    let teller = Teller::start(&dev.path().join("teller"));
    let ask = |route, body, wanted| {
        eventually(wanted, || teller.call(route, "1", body).filter(|it| it.contains(wanted)))
    };
    let listed: Value = serde_json::from_str(&ask("GET /v1/currencies", "", "issuer")).unwrap();
    let first = json!({ "code": "XXX", "decimals": 0, "issuer": "0", "is_first": true });
    assert_eq!(listed["currencies"][0], first);
    let body = r#"{"from": "1", "to": "2", "amount": "1", "currency": "XXX"}"#;
    ask("POST /v1/transfers", body, "credited");
}

/// A library that sets a process's clock two hours ahead.
const LATER: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 7200;
    return result;
}";

/// After a restart with a long interval, an hour counts as 32 blocks. The clock keeps the others in the
/// window, and once it has gone on, the count still keeps those 32.
#[test]
fn pruning_stops_at_the_key_window_and_each_key_in_it_is_paid_once() {
    let settings = [
        "block.key_window_hours=1",
        "block.interval_ms=50",
        "disk.retention_blocks=4",
        "disk.upkeep_ms=50",
        "store.archive_segment_heights=4",
    ];
    let settings = settings.into_iter().flat_map(|it| ["--set", it]);
    let dev = Dev::with_teller(&Vec::from_iter(settings.chain(["--shards", "1"])));
    let teller = Teller::start(&dev.path().join("teller"));
    let pay = |key| eventually("a key has its outcome", || teller.pay(key));
    let ids = Vec::from_iter((0..48).map(pay));

    let restart = |seat: usize, preload: &Path| {
        let mut node = dev.node(&format!("shard-0-{seat}"));
        node.argv.extend(["--set", "block.interval_ms=120000"].map(String::from));
        node.argv.splice(..0, ["env".into(), format!("LD_PRELOAD={}", preload.display())]);
        let process = node.restart();
        succeed(&mut dev.kedge(&["wait", &node.name]));
        process
    };
    let members = [0, 1, 2, 3, 4].map(|seat| {
        dev.node(&format!("shard-0-{seat}")).kill();
        (seat, restart(seat, Path::new("")))
    });
    assert_eq!(Vec::from_iter((0..48).map(pay)), ids);

    fs::write(dev.path().join("later.c"), LATER).unwrap();
    let flags = ["-shared", "-fPIC", "later.c", "-o", "later.so"];
    succeed(Command::new("cc").args(flags).current_dir(dev.path()));
    let _members = members.map(|(seat, process)| {
        drop(process);
        restart(seat, &dev.path().join("later.so"))
    });
    eventually("every member has pruned", || {
        let status = dev.kedge(&["status", "--json"]).output().ok()?.stdout;
        let status: Value = serde_json::from_slice(&status).ok()?;
        let mut members = status["shards"][0]["members"].as_array()?.iter();
        members
            .all(|it| it["status"]["counters"]["blocks_pruned"].as_u64() >= Some(16))
            .then_some(())
    });
    assert_eq!(Vec::from_iter((18..48).map(pay)), ids[18..]);
    assert_eq!(balance(&dev, 2), BALANCE + 48);
}

#[test]
fn a_refund_that_no_member_has_indexed_by_its_leg_is_replayed_once_that_is_pruned() {
    let dev = Dev::with_teller(&[]);
    let proxy = Proxy::start(&dev);
    fs::copy(dev.path().join("proxied.toml"), dev.cluster_file()).unwrap();
    let teller = Teller::start(&dev.path().join("teller"));
    let route = format!("POST /v1/transfers/{}/refunds", eventually("it pays", || teller.pay(1)));
    let refund = |key| -> Value {
        serde_json::from_str(&teller.call(&route, key, r#"{"timeout_ms": 60000}"#).unwrap())
            .unwrap()
    };
    let first = refund("return");
    assert_eq!(first["status"], "credited");

    proxy.fail(|_, it| matches!(it, Request::Order(_)).then_some(Refusal::NotKept.into()));
    proxy.edit(|_, request| {
        if let Request::Query(Query::LastInSeries(series)) = request {
            *series = KeySeries([0; _]);
        }
    });
    assert_eq!(refund("return")["id"], first["id"]);
    assert_eq!(refund("another")["reason"], "not_kept");

    // The refund is now many pages back.
    (2..22).for_each(|key| drop(eventually("it pays", || teller.pay(key))));
    proxy.edit(|_, request| match request {
        Request::Query(Query::LastInSeries(series)) => *series = KeySeries([0; _]),
        Request::Query(Query::Statement { limit, .. }) => *limit = 1,
        _ => {}
    });
    assert_eq!(refund("return")["id"], first["id"]);
    assert_eq!(refund("another")["reason"], "not_kept");
}

/// Resends a declined refund of a pruned payment, which no member has indexed by its leg.
fn resend_a_declined_refund(token_flags: &[&str]) {
    let dev = Dev::with_teller(&[]);
    let (proxy, folder) = (Proxy::start(&dev), dev.path().join("teller"));
    fs::copy(dev.path().join("proxied.toml"), dev.cluster_file()).unwrap();
    let mut teller = Teller::start(&folder);
    let route = format!("POST /v1/transfers/{}/refunds", eventually("it pays", || teller.pay(1)));
    dev.ask(&format!("transfer pay 2 4 {} --config teller", BALANCE + 1));
    let mut token = kedge(["teller", "token", "refund", "--config"]);
    teller.token = succeed(token.arg(&folder).args(token_flags)).trim().into();
    let refund = |key| -> Value {
        serde_json::from_str(&teller.call(&route, key, r#"{"timeout_ms": 60000}"#).unwrap())
            .unwrap()
    };
    assert_eq!(refund("return")["status"], "declined");

    proxy.fail(|_, it| matches!(it, Request::Order(_)).then_some(Refusal::NotKept.into()));
    proxy.edit(|_, request| {
        if let Request::Query(Query::LastInSeries(series)) = request {
            *series = KeySeries([0; _]);
        }
    });
    assert_ne!(refund("another")["status"], "declined");
    let again = refund("return");
    // A ledger that is dropped in a panic keeps its folder.
    drop((teller, proxy, dev));
    assert_eq!(again["status"], "declined", "the resend is refused: {again}");
}

#[test]
fn a_declined_refund_that_is_not_indexed_is_replayed_to_a_token_for_few_accounts() {
    resend_a_declined_refund(&["--accounts", "2-9,900000"]);
}

/// TH8.
#[test]
#[should_panic(expected = "the resend is refused")]
fn a_declined_refund_that_is_not_indexed_is_replayed_to_a_token_for_all_accounts() {
    resend_a_declined_refund(&[]);
}

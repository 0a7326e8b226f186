//! Currencies and officers, from the operator's side.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use kedge_client::Client;
use kedge_ledger::{AccountId, Amendment, Clause, Currency, Issue, Opening, Rights, Signed};
use kedge_service::{Refusal, Request};
use rustix::process::Signal;
use serde_json::json;

use crate::{
    common::{Dev, PATIENCE, kedge, refuse, succeed},
    proxy::{Proxy, run},
    treasury::restored,
};

const SUPPLY: &str = "9223372036854775807";

pub(crate) fn rights(dev: &Dev, lane: u64) -> Option<Rights> {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let read = async {
        Client::connect(&dev.cluster()).unwrap().account(AccountId::new(lane).unwrap()).await
    };
    runtime.block_on(read).unwrap().map(|account| account.terms.role.rights())
}

#[test]
fn a_currency_with_a_small_supply_is_added_once_that_is_accepted() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("currency add ETH --decimals 18 --small-supply");
    assert_eq!(dev.ask("currency add ETH --decimals 18")["currencies"][1]["decimals"], 18);
}

#[test]
fn a_currency_is_issued_once_though_its_shard_was_stopped_and_the_ledger_is_restored() {
    let dev = Dev::start(&[]);
    refuse(&mut dev.command_line("currency add EUR --decimals 2 --issuer 7"), "account 7 is open");
    refuse(&mut dev.command_line("currency add eur --decimals 2"), "capital letters");
    refuse(&mut dev.command_line("currency add ETH --decimals 18"), "more than 9.22 units");
    refuse(&mut dev.command_line("currency add ETH --decimals 10"), "922,337,203.68 units");
    dev.ask("currency add EUR --decimals 2");
    dev.ask("currency name USD --decimals 2");
    refuse(&mut dev.command_line("currency add EUR --decimals 3"), "never changes");
    refuse(&mut dev.command_line("currency add USD --decimals 2"), "never changes");
    refuse(&mut dev.command_line("currency name CHF --decimals 2"), "never changes");

    // The issuer's shard hears of yen only behind a later amendment.
    let members = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-1-{seat}")));
    members.iter().for_each(|member| member.signal(Signal::STOP));
    let cluster = dev.cluster();
    let (code, account) = (*b"JPY\0\0\0\0\0", AccountId::new(1001).unwrap());
    let issuer = Opening { account, owner: cluster.trial.unwrap().key(account).public() };
    let yen = Issue { currency: Currency(2), code, decimals: 0, issuer };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&cluster).unwrap().with_timeout(PATIENCE);
        let edition = client.roster().await.unwrap().roster.edition().next();
        let amendment = Amendment { edition, clause: Clause::Currency(yen) };
        let operator = cluster.operator.as_ref().unwrap();
        client.amend(&Signed::new(cluster.genesis.id(), amendment, operator)).await.unwrap();
    });
    dev.ask("retention 1000000");
    members.iter().for_each(|member| member.signal(Signal::CONT));
    let listed = dev.ask("currency add JPY --decimals 0");
    assert_eq!(
        listed["currencies"][2],
        json!({ "number": 2, "code": "JPY", "decimals": 0, "issuer": 1001, "issued": "0" })
    );

    let backup = dev.ask("backup backup");
    let supplies =
        |audit: &serde_json::Value| [0, 1].map(|at| audit["currencies"][at]["balances"].clone());
    assert_eq!(supplies(&backup), [SUPPLY; 2]);
    let [first, all] = ["export", "export --all"].map(|it| succeed(&mut dev.command_line(it)));
    assert!(!first.contains(SUPPLY) && all.contains(&format!("\n1001,{SUPPLY},0,JPY,")), "{all}");

    let folder = dev.into_folder();
    let dev =
        restored(&folder, "--genesis operator/genesis.bin --accounts-seed operator/accounts.seed");
    assert_eq!(dev.ask("currency"), listed);
    assert_eq!(dev.ask("currency add GBP --decimals 2")["currencies"][3]["code"], "GBP");
    assert_eq!(supplies(&dev.ask("backup again")), [SUPPLY; 2]);

    fs::remove_file(folder.path().join("backup/roster.bin")).unwrap();
    let mut restore = kedge(
        "restore backup operator/topology.toml --genesis operator/genesis.bin --dir new".split(' '),
    );
    refuse(restore.current_dir(folder.path()), "cannot read backup/roster.bin");
}

#[test]
fn tellers_can_open_and_freeze_until_they_are_dismissed_and_only_another_key_can_recover() {
    const FIRST: u64 = 1 << 32;
    let dev = Dev::start(&[]);
    for key in ["bank.key", "recovery.key"] {
        succeed(kedge(["key", "new", key]).current_dir(dev.path()));
    }
    dev.ask("teller init custody --rows 2 --key bank.key");
    let tellers = Rights { open: true, freeze: true, recover: false, credit: false };
    assert_eq!([FIRST, FIRST + 8191].map(|lane| rights(&dev, lane)), [Some(tellers); 2]);

    refuse(&mut dev.command_line("teller init custody --recover --key bank.key"), "is a teller's");
    refuse(&mut dev.command_line("teller init safe --recover --key bank.key"), "tellers' key");
    let overlap =
        format!("teller init safe --recover --key recovery.key --first-lane {}", FIRST - 9);
    refuse(&mut dev.command_line(&overlap), "someone else");
    assert_eq!(rights(&dev, FIRST - 9), None);
    let recovery =
        dev.ask("teller init safe --recover --key recovery.key")["first_lane"].as_u64().unwrap();

    assert_eq!(dev.ask(&format!("teller dismiss {FIRST}"))["dismissed"], 8192);
    assert_eq!(rights(&dev, FIRST + 8191), Some(Rights::default()));
    assert_eq!(rights(&dev, recovery), Some(Rights { recover: true, ..tellers }));
    refuse(&mut dev.command_line("teller init custody --key bank.key"), "was dismissed");

    // A mistyped number must not pass for a dismissal.
    refuse(&mut dev.command_line("teller dismiss 5"), "have no rights");
    refuse(&mut dev.command_line(&format!("teller dismiss {}", recovery + 9)), "before them");
    assert_eq!(dev.ask(&format!("teller dismiss {recovery}"))["dismissed"], 9);
}

#[test]
fn a_dismissal_passes_a_stopped_shard_by_and_goes_on_whoever_owns_the_dismissed_lanes() {
    const FIRST: u64 = 1 << 32;
    let dev = Dev::start(&[]);
    let [_, new] = ["old.key", "new.key"].map(|key| {
        succeed(kedge(["key", "new", key]).current_dir(dev.path()));
        succeed(kedge(["key", "show", key]).current_dir(dev.path()))
    });
    dev.ask("teller init old --rows 2 --key old.key");
    dev.ask(&format!("teller init new --rows 1 --key new.key --first-lane {}", FIRST + 8192));
    let is_officer = |lane| rights(&dev, FIRST + lane) != Some(Rights::default());
    let dismiss = |lane: u64| {
        let mut command = kedge(["teller", "dismiss", &(FIRST + lane).to_string()]);
        command.args(["--timeout", "20", "--cluster"]).arg(dev.cluster_file());
        command
    };

    let majority = ["shard-1-0", "shard-1-1", "shard-1-2"].map(|name| dev.node(name));
    majority.iter().for_each(|node| node.signal(Signal::STOP));
    refuse(&mut dismiss(0), "run this again");
    majority.iter().for_each(|node| node.signal(Signal::CONT));
    assert_eq!([0, 1, 4096, 4097].map(is_officer), [false, true, false, true]);

    dev.ask(&format!("account rekey {FIRST} --owner {} --key old.key", new.trim()));
    refuse(&mut dismiss(0), &format!("kedge teller dismiss {}", FIRST + 1));
    dev.ask(&format!("teller dismiss {}", FIRST + 1));
    refuse(&mut dismiss(0), "dismissed already");
    assert_eq!([1, 8191, 8192].map(is_officer), [false, false, true]);
}

#[test]
fn a_currency_that_has_been_added_is_no_failure_although_no_roster_can_be_read_afterwards() {
    let dev = Dev::start(&["--shards", "1"]);
    let (proxy, is_amended) = (Proxy::start(&dev), AtomicBool::new(false));
    proxy.fail(move |_, request| {
        let is_late = is_amended.fetch_or(matches!(request, Request::Amend(_)), SeqCst);
        (is_late && matches!(request, Request::Roster)).then(|| Refusal::NoMajority.into())
    });
    let added = run(&mut proxy.kedge("currency add JPY --decimals 0 --timeout 30"));
    assert!(added.code == 0 && added.said.contains("JPY"), "{added}");
}

#[test]
fn a_later_currency_is_paid_and_read_while_the_main_shard_is_down() {
    let dev = Dev::start(&["--shards", "1"]);
    // These files know nothing of the currency.
    let files = dev.copy_of_operators_files();
    dev.ask("currency add EUR --decimals 2 --issuer 5000");
    dev.nodes().iter().filter(|it| it.name.starts_with("main")).for_each(|it| it.kill());
    let run = |line: &str| {
        let cluster = files.path().join("cluster.toml");
        succeed(kedge(line.split(' ')).args(["--timeout", "60", "--cluster"]).arg(cluster))
    };
    assert!(run("balance 5000").contains(" EUR"));
    run("pay 5000 5000 1 --currency EUR --wait credited");
}

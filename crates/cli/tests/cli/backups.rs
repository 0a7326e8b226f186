//! A backup is the ledger at one height, and what is restored from it is another ledger.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
};

use kedge_client::{Client, Cluster, Error, Fate, Stage, TokenError};
use kedge_ledger::{
    AccountId, Amount, Flaw, Nonce, Order, Orders, Place, Reference, Signed, Transfer,
};
use kedge_service::{Query, Refusal, Request};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::{
    common::{self, BALANCE, Dev, Lines, Process, eventually, kedge, refuse, succeed},
    proxy::Proxy,
};

/// Restores the backup in `old` onto the machines of the topology there.
fn restore(old: &Path, new: &Path) -> Command {
    let line = "restore backup operator/topology.toml --genesis operator/genesis.bin \
                --accounts-seed operator/accounts.seed --dir";
    let mut command = kedge(line.split(' '));
    command.arg(new).current_dir(old);
    command
}

/// Runs a ledger of three shards, and leaves its folder with a backup in it. At the backup's height,
/// 7 is on its way from account 1 to account 2, and 9 to an account that does not exist.
fn backed_up() -> TempDir {
    let dev = Dev::start(&["--shards", "3"]);
    dev.ask("pay 3 6 100 --wait final");
    let payees = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-2-{seat}")));
    payees.iter().for_each(|member| member.signal(Signal::STOP));
    dev.ask("pay 1 2 7 --wait final --allow-in-flight");
    // This command goes on waiting to hear whether there is such a payee.
    let mut stray = dev.command_line("pay 1 1001 9 --wait final");
    let mut stray = Process(stray.stdout(Stdio::piped()).spawn().unwrap());
    Lines::of(stray.0.stdout.take().unwrap()).expect("its block is proved and anchored");
    let height = dev.ask("balance 1 --anchored")["height"].clone();
    payees.iter().for_each(|member| member.signal(Signal::CONT));
    dev.ask("pay 4 5 1000");

    let backup = dev.ask(&format!("backup backup --at {height}"));
    assert_eq!((&backup["ok"], &backup["in_flight"]), (&true.into(), &"16".into()));
    refuse(&mut dev.command_line("backup backup"), "never overwritten");
    assert_eq!(dev.ask("backup backups/monday")["ok"], true);
    dev.into_folder()
}

#[test]
fn a_restored_ledger_has_the_money_and_nonces_of_that_height_and_takes_nothing_of_the_old_one() {
    let old = backed_up();
    // The new ledger has a shard fewer, at the old addresses.
    let path = old.path().join("operator/topology.toml");
    let mut topology: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    topology["shards"].as_array_mut().unwrap().pop();
    fs::write(path, topology.to_string()).unwrap();

    let mut dev = Dev::empty();
    let said = restore(old.path(), dev.path()).output().unwrap();
    assert!(String::from_utf8(said.stderr).unwrap().contains("This is a NEW ledger"));
    let settled = fs::read_to_string(dev.path().join("settled.csv")).unwrap();
    let blank = Reference::default();
    assert!(settled.ends_with(&format!("1,0,2,7,{blank},credited\n1,1,1001,9,{blank},returned\n")));
    fs::write(dev.path().join("dev.pid"), "").unwrap();
    dev.resume(&[]);

    let rows = [(1, -7, 2), (2, 7, 0), (3, -100, 1), (4, 0, 0), (5, 0, 0), (6, 100, 0)];
    let rows =
        rows.map(|(id, change, nonce)| format!("{id},{},{nonce}\n", BALANCE as i64 + change));
    assert!(succeed(&mut dev.command_line("export")).contains(&rows.concat()));
    refuse(&mut dev.command_line("payment 1 0"), "is used, and its outcome is no longer kept");
    assert_eq!(dev.command_line("pay 1 2 7 --nonce 0").output().unwrap().status.code(), Some(7));
    assert_eq!(dev.ask("pay 1 2 1")["nonce"], 2);
    assert_eq!(dev.ask("audit")["ok"], true);
    nothing_carries_over(&Cluster::load(&old.path().join("cluster.toml")).unwrap(), &dev.cluster());

    fs::write(dev.path().join("due.csv"), "payer,payee,amount,reference\n3,6,1,june\n").unwrap();
    refuse(&mut dev.command_line("pay --file due.csv"), "came before this ledger was restored");
    assert_eq!(dev.ask("pay --file due.csv --after-restore=3/1")["lines"][0]["nonce"], 1);

    let node = dev.node("shard-0-0");
    node.kill();
    let mut with_old_data = kedge(["node", "--config"]);
    with_old_data.arg(dev.path().join("nodes/shard-0-0/node.toml"));
    refuse(with_old_data.arg("--data").arg(old.path().join("data/shard-0-0")), "belongs to");
}

/// The old ledger's token, authority and signed orders, each tried on the new one.
fn nothing_carries_over(old: &Cluster, new: &Cluster) {
    let [payer, payee] = [4, 5].map(|id| AccountId::new(id).unwrap());
    let (nonce, amount, reference) = (Nonce(0), Amount(1000), Reference::default());
    let order = Order::Pay(Transfer::new(payer, nonce, payee, amount, reference));
    let replayed =
        Signed::new(old.genesis.id(), Orders(vec![order]), &old.trial.unwrap().key(payer));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let connect = |cluster| Client::connect(&cluster).unwrap().with_timeout(common::PATIENCE);
        let fates = connect(new.clone()).submit(replayed, Stage::Acknowledged).await;
        assert_eq!(fates, [Fate::Refused(Refusal::Flawed(Flaw::Signature).into())]);

        let status = async |it| connect(it).node("main-0".parse().unwrap()).status().await;
        let with_token = status(Cluster { token: old.token.clone(), ..new.clone() }).await;
        assert_eq!(with_token, Err(Error::Token(TokenError::NotIssued)));
        let trusting = status(Cluster { authority: old.authority.clone(), ..new.clone() }).await;
        assert!(trusting.unwrap_err().to_string().contains("certificate"));
    });
}

#[test]
fn a_backup_that_is_changed_cut_short_or_of_another_ledger_restores_nothing() {
    let (old, new) = (backed_up(), TempDir::new().unwrap());
    let refused = |reason| {
        refuse(&mut restore(old.path(), new.path()), reason);
        assert_eq!(fs::read_dir(new.path()).unwrap().count(), 0);
    };
    for name in ["cut.bin", "accounts-1.bin", "receipts-1.bin"] {
        let path = old.path().join("backup").join(name);
        let honest = fs::read(&path).unwrap();
        for at in (0..honest.len()).step_by(honest.len() / 25) {
            let mut forged = honest.clone();
            forged[at] ^= 1;
            for bytes in [&forged[..], &honest[..at]] {
                fs::write(&path, bytes).unwrap();
                refused("nothing was restored");
            }
        }
        fs::write(path, honest).unwrap();
    }

    // Each file is sound, but the receipts are left out.
    let file = |name: &str| old.path().join(name);
    fs::rename(file("backup/receipts-1.bin"), file("kept")).unwrap();
    fs::copy(file("backup/receipts-0.bin"), file("backup/receipts-1.bin")).unwrap();
    refused("are not what the two ends count");
    fs::rename(file("kept"), file("backup/receipts-1.bin")).unwrap();

    succeed(&mut restore(old.path(), &file("other")));
    fs::copy(file("operator/nodes.seed"), file("operator/accounts.seed")).unwrap();
    refused("not the old ledger's accounts.seed");
    fs::copy(file("other/operator/genesis.bin"), file("operator/genesis.bin")).unwrap();
    refused("of another ledger");
}

#[test]
fn a_backup_that_lacks_any_one_file_restores_nothing() {
    let (old, new) = (backed_up(), TempDir::new().unwrap());
    let files = fs::read_dir(old.path().join("backup")).unwrap().map(|it| it.unwrap().path());
    for path in Vec::from_iter(files) {
        let aside = old.path().join("aside");
        fs::rename(&path, &aside).unwrap();
        refuse(&mut restore(old.path(), new.path()), path.file_name().unwrap().to_str().unwrap());
        fs::rename(aside, path).unwrap();
    }
    succeed(&mut restore(old.path(), new.path()));
}

/// Without that list, a payment that was in flight looks as if it had been lost.
#[test]
fn a_restore_that_stops_before_it_has_listed_the_receipts_leaves_no_ledger() {
    let (old, new) = (backed_up(), TempDir::new().unwrap());
    let list = new.path().join("settled.csv");
    fs::create_dir(&list).unwrap();
    refuse(&mut restore(old.path(), new.path()), "cannot write");
    assert!(!new.path().join("cluster.toml").exists(), "the ledger could be started");

    fs::remove_dir(&list).unwrap();
    fs::create_dir(new.path().join("operator")).unwrap();
    refuse(&mut restore(old.path(), new.path()), "holds part of a ledger");
    fs::remove_dir(new.path().join("operator")).unwrap();
    succeed(&mut restore(old.path(), new.path()));
    assert!(list.is_file());
}

/// A main member shows a cut only once it has heard that a shard has logged it.
pub(crate) fn await_first_cut(dev: &Dev) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    for seat in kedge_ledger::Seat::ALL {
        let node = kedge_ledger::NodeId::Main(seat);
        let ask = async || client.node(node).ask(kedge_service::Request::Cut(None)).await;
        eventually("a main member shows a cut", || runtime.block_on(ask()).ok());
    }
}

#[test]
fn a_backup_removes_the_draft_of_one_that_was_killed_and_not_of_one_that_runs() {
    let dev = Dev::start(&["--shards", "1"]);
    let members = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")));
    let drafts = || {
        let all = fs::read_dir(dev.path().join("backups")).into_iter().flatten().flatten();
        all.filter(|it| it.file_name().to_string_lossy().starts_with('.'))
            .filter(|it| it.path().join("cut.bin").exists())
            .count()
    };
    await_first_cut(&dev);
    members.iter().for_each(|member| member.signal(Signal::STOP));
    let mut first = Process(dev.command_line("backup backups/first --at 0").spawn().unwrap());
    eventually("it has begun", || (drafts() == 1).then_some(()));
    let mut second = Process(dev.command_line("backup backups/second --at 0").spawn().unwrap());
    eventually("both have begun", || (drafts() == 2).then_some(()));
    first.0.kill().unwrap();
    first.0.wait().unwrap();
    members.iter().for_each(|member| member.signal(Signal::CONT));
    assert!(second.0.wait().unwrap().success());

    dev.ask("backup backups/third");
    assert_eq!(drafts(), 0, "a draft is left");
}

#[test]
fn a_backup_holds_every_payment_that_was_acknowledged_before_it_began() {
    let dev = Dev::start(&["--proof-ms", "500"]);
    dev.ask("pay 1 3 7 --wait acknowledged");
    dev.ask("pay 2 5 9 --wait acknowledged --allow-in-flight");
    let height = dev.ask("backup backup")["height"].clone();
    let held = succeed(&mut dev.command_line(&format!("export --at {height}")));
    let rows = format!("\n1,{},1", BALANCE - 7);
    assert!(held.contains(&rows) && held.contains(&format!("\n2,{},1", BALANCE - 9)), "{held}");
}

#[test]
fn a_backup_does_not_wait_for_a_busy_ledger_to_come_to_rest() {
    let dev = Dev::start(&[]);
    let mut bench = dev.command_line("bench --workload peak --rate 100 --seconds 600");
    let mut bench = Process(bench.spawn().unwrap());
    succeed(&mut dev.command_line("follow 0 --from 0 --limit 20"));
    assert_eq!(dev.ask("backup backup")["ok"], true);
    assert_eq!(bench.0.try_wait().unwrap(), None);
}

#[test]
fn no_backup_is_made_while_a_shard_cannot_say_what_it_has_acknowledged() {
    let dev = Dev::start(&["--shards", "1"]);
    await_first_cut(&dev);
    [0, 1, 2].iter().for_each(|seat| dev.node(&format!("shard-0-{seat}")).kill());
    let mut backup = dev.kedge(&["backup", "backup", "--timeout", "10"]);
    refuse(backup.current_dir(dev.path()), "To back up only what is final, add --at");
    assert!(!dev.path().join("backup").exists());
}

#[test]
fn no_backup_is_made_without_an_acknowledged_payment_in_a_later_currency() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    let payee = dev.ask("account open payee --currency EUR --config teller")["id"].clone();
    dev.ask("backup at-rest");
    succeed(&mut dev.command_line("proof-cost 60000"));
    let payee = payee.as_str().unwrap();
    let mut pay = dev.command_line(&format!("pay 131071 {payee} 100 --currency EUR"));
    let _pay = Process(pay.spawn().unwrap());
    let show = || dev.ask("account show @payee --config teller");
    eventually("it is acknowledged", || (show()["balance"] == "100").then_some(()));

    let mut backup = dev.kedge(&["backup", "backup", "--timeout", "3"]);
    refuse(backup.current_dir(dev.path()), "it could lack acknowledged payments");
}

/// The accounts come in 25 parts, so no download can end within the timeout.
#[test]
fn a_backup_that_lacks_the_first_blocks_of_the_key_window_does_not_claim_every_key() {
    let dev = Dev::with_teller(&["--shards", "1", "--custodial"]);
    dev.ask("transfer pay 1 2 1 --config teller");
    let proxy = Proxy::start(&dev);
    let cut = proxy.runtime.block_on(async { proxy.client().cut(None).await.unwrap() });
    let kept = Place { height: cut.anchors[0].header.height().next(), index: 0 };
    proxy.fail(move |_, request| {
        let is_lost = matches!(request, Request::Query(Query::Feed { from, .. }) if *from < kept)
            || matches!(request, Request::Query(Query::ListKeys(_)));
        is_lost.then(|| Refusal::Pruned(kept.into()).into())
    });
    succeed(&mut proxy.kedge("backup backup"));
    let restored =
        restore(dev.path(), TempDir::new().unwrap().path()).arg("--backup-only").output().unwrap();
    let said = String::from_utf8_lossy(&restored.stderr);
    assert!(said.contains("not every idempotency key is known"), "{said}");
}

#[test]
fn a_backup_takes_from_the_indexes_the_keys_of_blocks_that_only_one_member_keeps() {
    let dev = Dev::with_teller(&["--shards", "1", "--custodial"]);
    dev.ask("transfer pay 1 2 1 --config teller");
    dev.ask("pay 3 4 1 --wait final");
    let proxy = Proxy::start(&dev);
    let cut = proxy.runtime.block_on(async { proxy.client().cut(None).await.unwrap() });
    let kept = Place { height: cut.anchors[0].header.height().next(), index: 0 };
    proxy.fail(move |node, request| {
        let is_old = matches!(request, Request::Query(Query::Feed { from, .. }) if *from < kept);
        (is_old && node.seat()?.index() > 0).then(|| Refusal::Pruned(kept.into()).into())
    });
    succeed(&mut proxy.kedge("backup backup"));
    let restored =
        restore(dev.path(), TempDir::new().unwrap().path()).arg("--backup-only").output().unwrap();
    let said = String::from_utf8_lossy(&restored.stderr);
    assert!(restored.status.success() && !said.contains("not every idempotency key"), "{said}");
}

#[test]
fn a_backup_asks_for_no_long_page_before_a_short_one_has_come_quickly() {
    let dev = Dev::with_teller(&["--shards", "1", "--custodial"]);
    dev.ask("transfer pay 1 2 1 --config teller");
    let proxy = Proxy::start(&dev);
    proxy.fail(|_, request| {
        let is_long = matches!(request, Request::Query(Query::Feed { limit: 100.., .. }));
        is_long.then(|| Error::Unreachable("the link is too slow".into()))
    });
    succeed(&mut proxy.kedge("backup whole"));

    dev.nodes().iter().filter(|it| it.name.starts_with("main")).for_each(|it| it.kill());
    let said = proxy.kedge("backup last --timeout 10").output().unwrap().stderr;
    let said = String::from_utf8_lossy(&said);
    assert!(said.contains("PARTIAL") && !said.contains("from its members"), "{said}");
}

#[test]
fn a_link_of_160_kbit_a_second_shows_progress_within_the_ten_seconds_that_members_wait() {
    let dev = Dev::start(&["--shards", "1", "--accounts", "4200"]);
    let proxy = Proxy::start(&dev);
    proxy.slow_downloads(20_000);
    succeed(&mut proxy.kedge("backup backup --timeout 10"));
}

#[test]
fn a_backup_outlasts_its_timeout_while_its_download_makes_progress() {
    let dev = Dev::start(&["--shards", "1", "--accounts", "100000"]);
    let proxy = Proxy::start(&dev);
    proxy.slow_downloads(320_000);
    succeed(&mut proxy.kedge("backup backup --timeout 15"));
    succeed(&mut restore(dev.path(), TempDir::new().unwrap().path()));
}

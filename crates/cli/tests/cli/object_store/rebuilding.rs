//! `kedge last-resort rebuild`, while clients pay across shards.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

use futures_util::future::join_all;
use kedge_client::{Client, Fate, PayError, Progress, Stage, Wallet};
use kedge_ledger::{
    AccountId, Amount, Nonce, Order, OrderId, Orders, Signed, Transfer, testing::account,
};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::{
    common::{BALANCE, Dev, Node, PATIENCE, Process, eventually, kedge, refuse, succeed},
    proxy::run,
};

const PAYERS: u64 = 32;

/// What clients have been told.
#[derive(Default)]
struct Load {
    is_over: AtomicBool,
    settled: AtomicU64,
    unknown: AtomicU64,
}

impl Load {
    /// Pays the next account, which is on the other shard. No two payments are alike, so one that is
    /// lost is never made again, and another takes its nonce. Gives all that were called final.
    async fn pay(&self, dev: &Dev, client: &Client, payer: u64) -> Vec<Progress> {
        let [payer, payee] = [payer, payer + 1].map(|it| AccountId::new(it).unwrap());
        let key = dev.cluster().trial.unwrap().key(payer);
        let until = if payer.get() % 4 < 2 { Stage::Final } else { Stage::Credited };
        let mut told = Vec::new();
        for amount in (1..).take_while(|_| !self.is_over.load(SeqCst)) {
            let Ok(Some(account)) = client.account(payer).await else { continue };
            let transfer =
                Transfer::new(payer, account.nonce, payee, Amount(amount), Default::default());
            let orders =
                Signed::new(client.genesis().id(), Orders(vec![Order::Pay(transfer)]), &key);
            match client.submit(orders, until).await.remove(0) {
                Fate::Acknowledged(progress) if progress.is_final => {
                    self.settled.fetch_add(1, SeqCst);
                    told.push(progress);
                }
                Fate::Unknown => _ = self.unknown.fetch_add(1, SeqCst),
                _ => tokio::time::sleep(Duration::from_millis(200)).await,
            }
        }
        told
    }

    async fn run_and_check(&self, dev: &Dev) {
        let client = Client::connect(&dev.cluster()).unwrap().with_timeout(PATIENCE);
        let told = join_all((1..=PAYERS).map(|payer| self.pay(dev, &client, payer))).await;
        for Progress { recorded, delivery, .. } in told.concat() {
            let id = recorded.record.order().unwrap().id();
            let now = client.payment(id).await.unwrap().expect("a final payment is lost");
            assert!(now.is_final, "{recorded:?}");
            assert_eq!(
                (now.recorded.record, now.recorded.place),
                (recorded.record, recorded.place)
            );
            assert!(delivery.is_none_or(|it| Some(it.record) == now.delivery.map(|it| it.record)));
        }
    }

    fn await_settled(&self, more: u64) {
        let enough = self.settled.load(SeqCst) + more;
        eventually("payments are settled", || (self.settled.load(SeqCst) >= enough).then_some(()));
    }
}

pub(crate) fn named(dev: &Dev, prefix: &str) -> Vec<Node> {
    dev.nodes().into_iter().filter(|it| it.name.starts_with(prefix)).collect()
}

pub(crate) fn rebuild(dev: &Dev) -> Command {
    let mut command =
        kedge("last-resort rebuild --accept-data-loss --shard 0 --dir . --data data".split(' '));
    command.current_dir(dev.path());
    command
}

/// Takes the machines of shard 0 away, with their keys and disks. Gives what would start them.
pub(crate) fn take_away(dev: &Dev) -> Vec<Command> {
    let aside = dev.path().join("old");
    fs::create_dir(&aside).unwrap();
    let take = |node: Node| {
        let folder = aside.join(&node.name);
        succeed(
            Command::new("cp")
                .arg("-r")
                .arg(dev.path().join("nodes").join(&node.name))
                .arg(&folder),
        );
        fs::rename(&node.data_dir, folder.join("data")).unwrap();
        let mut command =
            kedge([Path::new("node"), Path::new("--config"), &folder.join("node.toml")]);
        command.stderr(Stdio::null());
        command
    };
    named(dev, "shard-0").into_iter().map(take).collect()
}

/// Waits until the store has the blocks of shard 0, up to that of `order`.
pub(crate) fn await_stored(dev: &Dev, order: OrderId) {
    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let found = runtime.block_on(client.with_timeout(PATIENCE).order(order));
    let last = found.unwrap().unwrap().place.height;
    let blocks = dev.path().join(format!("objects/{}/shard-0/blocks", client.genesis().id()));
    eventually("the store has every block", || {
        let stored = succeed(Command::new("ls").arg("-R").arg(&blocks));
        let heights = stored.lines().filter_map(|it| it.split_once('-')?.0.parse().ok());
        let heights = Vec::<u64>::from_iter(heights);
        (1..=last.0).all(|it| heights.contains(&it)).then_some(())
    });
}

/// Makes a folder of this name that is the store without the history of shard 0, and gives where that
/// would be. The store itself is left alone, since main members may still be passing deposits on to it.
fn link_store_without_shard_0(dev: &Dev, name: &str) -> PathBuf {
    let ledger = dev.cluster().genesis.id().to_string();
    let [whole, lacking] = ["objects", name].map(|it| dev.path().join(it).join(&ledger));
    fs::create_dir_all(&lacking).unwrap();
    for entry in fs::read_dir(whole).unwrap().map(Result::unwrap) {
        symlink(entry.path(), lacking.join(entry.file_name())).unwrap();
    }
    let history = lacking.join("shard-0");
    fs::remove_file(&history).unwrap();
    history
}

#[test]
fn a_shard_is_rebuilt_under_load_and_nothing_that_was_called_final_is_lost() {
    let dev = Dev::start(&[
        "--shards",
        "2",
        "--set",
        "objects.base_blocks=5",
        "--set",
        "disk.checkpoint_log_bytes=20000",
    ]);
    let (load, ledger) = (Load::default(), dev.cluster().genesis.id());
    thread::scope(|scope| {
        let clients = scope.spawn(|| Runtime::new().unwrap().block_on(load.run_and_check(&dev)));
        let _ends = Ends(&load.is_over);
        load.await_settled(300);
        refuse(&mut rebuild(&dev), "stop it first");

        // With the main shard paused, what is acknowledged from here on is not final.
        named(&dev, "main").iter().for_each(|it| it.signal(Signal::STOP));
        thread::sleep(Duration::from_secs(2));
        named(&dev, "shard-0").iter().for_each(Node::kill);
        named(&dev, "main").iter().for_each(|it| it.signal(Signal::CONT));
        refuse(&mut rebuild(&dev), "is not empty");
        let mut old = take_away(&dev);

        let missing = link_store_without_shard_0(&dev, "lacking");
        refuse(
            rebuild(&dev).args(["--set", "objects.url=lacking"]),
            "block 1 of shard 0 is final, and the object store cannot give it",
        );
        assert!(!missing.exists(), "a rebuild that was refused has written to the store");
        succeed(&mut rebuild(&dev));

        // The old machines come back first, at their old addresses, and clients still trust them.
        let back = Vec::from_iter(old.iter_mut().map(|it| Process(it.spawn().unwrap())));
        thread::sleep(Duration::from_secs(5));
        drop(back);
        let _new = Vec::from_iter(named(&dev, "shard-0").iter().map(Node::restart));
        succeed(&mut dev.command_line("wait"));
        load.await_settled(300);
        load.is_over.store(true, SeqCst);
        clients.join().unwrap();
        assert!(load.unknown.load(SeqCst) > 0, "nothing was at stake");
        assert_eq!(dev.cluster().genesis.id(), ledger);
        dev.ask("audit");
        succeed(&mut dev.command_line("statement 2"));
    });
}

#[test]
fn wallets_go_on_after_a_rebuild_and_new_accounts_get_fresh_numbers() {
    let (dev, runtime) = (Dev::with_teller(&["--shards", "2"]), Runtime::new().unwrap());
    let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
    let client = client.with_timeout(4 * PATIENCE).with_patience(PATIENCE);
    let wallet = client.wallet(account(2), dev.cluster().trial.unwrap().key(account(2)));
    let pay = |amount| runtime.block_on(wallet.pay(account(3), Amount(amount), Default::default()));
    dev.ask("pay 4 6 1 --wait final");

    // Nothing becomes final from here on, and the store gets all that has.
    named(&dev, "main").iter().for_each(|it| it.signal(Signal::STOP));
    dev.ask("pay 2 4 1 --wait acknowledged");
    let lost = pay(5).unwrap();
    runtime.block_on(lost.wait(Stage::Acknowledged)).unwrap();
    await_stored(&dev, lost.transfer().id());
    named(&dev, "shard-0").iter().for_each(Node::kill);
    named(&dev, "main").iter().for_each(|it| it.signal(Signal::CONT));
    succeed(&mut dev.command_line("pay 1 5 1 --wait final"));
    take_away(&dev);
    succeed(rebuild(&dev).args(["--timeout", "100"]));
    let _new = Vec::from_iter(named(&dev, "shard-0").iter().map(Node::restart));

    let id = lost.transfer().id();
    assert_eq!(runtime.block_on(lost.wait(Stage::Credited)), Err(PayError::Unknown(id)));
    // This takes the nonce that the command's payment has left free.
    thread::sleep(Wallet::NONCE_LIFE);
    runtime.block_on(pay(7).unwrap().wait(Stage::Credited)).unwrap();
    let resent = async { wallet.resend(id.nonce).unwrap().wait(Stage::Credited).await };
    runtime.block_on(resent).unwrap();
    assert_eq!(dev.ask("balance 3")["accounts"][0]["balance"], (BALANCE + 12).to_string());

    let opened = dev.ask("account open ada --currency EUR");
    assert!(opened["id"].as_str().unwrap().parse::<u64>().unwrap() > 1 << 39, "{opened}");
}

#[test]
fn a_rebuild_fences_nothing_while_the_store_has_a_gap_or_a_new_member_would_have_no_store() {
    let flags = "--shards 1 --set objects.base_blocks=2 --set disk.checkpoint_log_bytes=1000";
    let dev = Dev::start(&Vec::from_iter(flags.split(' ')));
    let shelf = dev.path().join(format!("objects/{}/shard-0", dev.cluster().genesis.id()));
    eventually("the store has a base past block 2", || {
        dev.ask("pay 2 4 1 --wait final");
        let mut bases = fs::read_dir(shelf.join("bases")).ok()?.flatten();
        bases.find(|it| {
            it.file_name().to_str() > Some("000000000003") && it.path().join("end").exists()
        })
    });
    dev.ask("pay 4 2 1 --wait final");
    await_stored(&dev, OrderId { payer: account(4), nonce: Default::default() });
    named(&dev, "shard-0").iter().for_each(Node::kill);
    take_away(&dev);

    let folder = dev.path().join("nodes/shard-0-3");
    let settings = fs::read_to_string(folder.join("node.toml")).unwrap();
    fs::write(folder.join("node.toml"), settings.replace("url = ", "# url = ")).unwrap();
    refuse(&mut rebuild(&dev), "shard-0-3/node.toml has no objects.url");
    // A folder that is missing is made.
    fs::remove_dir_all(folder).unwrap();

    fs::remove_file(shelf.join("blocks/000000000001/000000000002")).unwrap();
    refuse(&mut rebuild(&dev), "`kedge accept-loss shard-0 2 2`");
    dev.ask("accept-loss shard-0 2 2");
    // A run that ends among the disks is done again. One that has ended well is not taken for it.
    let last = dev.path().join("data/shard-0-4");
    fs::write(&last, "").unwrap();
    fs::create_dir_all(dev.path().join("data/shard-0-0/lost+found")).unwrap();
    refuse(rebuild(&dev).args(["--timeout", "100"]), "the old committee is fenced");
    fs::remove_file(last).unwrap();
    succeed(rebuild(&dev).args(["--timeout", "100"]));
    refuse(&mut rebuild(&dev), "is not empty");
    let _new = Vec::from_iter(named(&dev, "shard-0").iter().map(Node::restart));
    dev.ask("pay 4 2 1 --wait final");
}

#[test]
fn a_rebuild_that_lacks_a_block_names_the_silent_main_member_that_may_keep_it() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 4 2 1 --wait final");
    await_stored(&dev, OrderId { payer: account(4), nonce: Default::default() });
    named(&dev, "shard-0").iter().for_each(Node::kill);
    named(&dev, "main-4").iter().for_each(Node::kill);
    take_away(&dev);
    link_store_without_shard_0(&dev, "lacking");
    eventually("the rebuild names it", || {
        let said = run(rebuild(&dev).args(["--set", "objects.url=lacking"])).to_string();
        said.contains("main-4 did not answer, and may keep blocks").then_some(())
    });
}

/// Ends the load, however the test ends.
struct Ends<'a>(&'a AtomicBool);

impl Drop for Ends<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

/// A ledger whose first shard has made a final payment, and has then lost its five disks.
fn lose_a_shard() -> Dev {
    let dev = Dev::start(&["--shards", "2"]);
    dev.ask("pay 2 4 1 --wait final");
    await_stored(&dev, OrderId { payer: account(2), nonce: Nonce(0) });
    named(&dev, "shard-0").iter().for_each(Node::kill);
    take_away(&dev);
    dev
}

#[test]
fn a_rebuilt_member_does_not_start_on_an_empty_folder_beside_its_data() {
    let dev = lose_a_shard();
    let rebuild = "last-resort rebuild --accept-data-loss --shard 0 --dir .";
    succeed(kedge(rebuild.split(' ')).current_dir(dev.path()));
    refuse(dev.node("shard-0-0").command().arg("--check"), "rebuilt data is in");
}

#[test]
fn a_member_without_its_mark_learns_from_the_store_that_it_has_run() {
    let dev = lose_a_shard();
    let _nodes = Vec::from_iter(named(&dev, "shard-0").iter().map(|node| {
        fs::remove_dir_all(dev.path().join("nodes").join(&node.name).join("state")).unwrap();
        node.restart()
    }));
    eventually("all five refuse a bootstrap", || {
        (super::status(&dev).matches("takes no bootstrap").count() == 5).then_some(())
    });
}

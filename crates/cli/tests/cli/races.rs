//! Commands that meet a change between what they check and what they do.

use std::{
    fs,
    process::Command,
    sync::{Arc, Mutex, OnceLock},
    thread,
    time::{Duration, Instant},
};

use kedge_client::Client;
use kedge_ledger::{
    Appointment, Currency, Input, NodeId, Nonce, Opening, Openings, Place, Rights, Seat, SecretKey,
    Signed,
    testing::{account, shard},
};
use kedge_service::{Bulk, Opened, Reply, Request};
use tokio::runtime::Runtime;

use crate::{
    common::{Dev, PATIENCE, eventually, kedge, succeed},
    proxy::{Proxy, run},
};

/// Holds up the questions that `is_cue`, until `work` has been done once. Tells whether it has.
fn meanwhile(
    proxy: &Proxy,
    is_cue: fn(&Request) -> bool,
    work: impl FnOnce() + Send + 'static,
) -> impl Fn() -> bool {
    let work = Arc::new(Mutex::new(Some(work)));
    let left = work.clone();
    proxy.edit(move |_, request| {
        if is_cue(request) {
            let mut work = work.lock().unwrap();
            work.take().into_iter().for_each(|work| work());
        }
    });
    move || left.lock().unwrap().is_none()
}

/// Makes commands as [`Dev::command_line`] does, on any thread.
fn commands(dev: &Dev) -> impl Fn(&str) -> Command + Send + 'static {
    let (folder, cluster) = (dev.path().to_owned(), dev.cluster_file());
    move |line| {
        let mut command = kedge(line.split(' '));
        command.args(["--timeout", "100", "--cluster"]).arg(&cluster).current_dir(&folder);
        command
    }
}

fn new_key(dev: &Dev, file: &str) -> String {
    succeed(kedge(["key", "new", file]).current_dir(dev.path())).trim().to_owned()
}

#[test]
fn an_account_that_is_given_back_between_two_imports_fundings_is_funded_once() {
    let dev = Dev::with_teller(&["--shards", "1"]);
    let (proxy, command, bob) = (Proxy::start(&dev), commands(&dev), new_key(&dev, "bob.key"));
    let file = format!("name,currency,balance,owner\nbob,EUR,9,{bob}\n");
    fs::write(dev.path().join("bob.csv"), file).unwrap();
    // A funding's key is looked up once it is put together, and before it is sent.
    let is_till = |it: &Request| matches!(it, Request::Keys(it) if it.keys.iter().any(|it| it.0.scope.get() >= 10_000_000_000));
    let has_raced = meanwhile(&proxy, is_till, move || {
        succeed(&mut command("import bob.csv"));
        let export = succeed(&mut command("export --all"));
        let mut euros = export.lines().filter(|it| it.contains(",EUR,"));
        let till = euros.find(|it| !it.contains(&bob) && !it.starts_with("131071,")).unwrap();
        let [till, stager] = [0, 4].map(|column| till.split(',').nth(column).unwrap());
        succeed(&mut command(&format!("account rekey @bob --owner {stager} --key bob.key")));
        succeed(&mut command(&format!("pay 131071 {till} 9 --currency EUR")));
    });
    let ending = run(&mut proxy.kedge("import bob.csv --timeout 100"));
    assert!(has_raced() && ending.said.contains("may have had its balance"), "{ending}");
    assert_eq!(dev.ask("account show @bob")["balance"], "9");
}

#[test]
fn a_node_that_knows_one_currency_asks_an_accounts_shard_for_its_own() {
    let (dev, runtime) = (Dev::start(&["--shards", "1"]), Runtime::new().unwrap());
    let cluster = dev.cluster();
    let opening = Opening { account: account(5000), owner: cluster.genesis.operator };
    let (currency, rights) = (Currency(1), Rights::default());
    let lines = [Appointment::Open { opening, currency, name: None, rights }];
    let client = runtime.block_on(async { Client::connect(&cluster) }).unwrap();
    let client = client.with_timeout(PATIENCE);
    runtime.block_on(client.appoint(cluster.operator.as_ref().unwrap(), &lines)).unwrap();

    let said = dev.call_node("accounts/5000/statement").text();
    assert!(said.contains("is in currency 1"), "{said}");
}

#[test]
fn a_plain_feed_has_the_cancellations_of_the_first_currency_only() {
    let (dev, runtime) = (Dev::start(&["--shards", "1"]), Runtime::new().unwrap());
    let (cluster, key) = (dev.cluster(), SecretKey::from_seed([7; 32]));
    let lines = [0, 1].map(|currency| Appointment::Open {
        opening: Opening { account: account(5000 + u64::from(currency)), owner: key.public() },
        currency: Currency(currency),
        name: None,
        rights: Rights::default(),
    });
    runtime.block_on(async {
        let client = Client::connect(&cluster).unwrap().with_timeout(PATIENCE);
        client.appoint(cluster.operator.as_ref().unwrap(), &lines).await.unwrap();
        for line in lines {
            client.wallet(line.account(), key.clone()).cancel(Nonce(0)).await.unwrap();
        }
        let plain = client.feed(shard(0), Place::default(), 100).await.unwrap();
        let whole = client.whole_feed(shard(0), Place::default(), 100).await.unwrap();
        let payers = [plain, whole].map(|page| {
            Vec::from_iter(
                page.items.iter().filter_map(|it| Some(it.record.order()?.id().payer.get())),
            )
        });
        assert_eq!(payers, [vec![5000], vec![5000, 5001]]);
    });
}

#[test]
fn a_member_answers_an_opening_by_the_present_owner_and_changes_nothing() {
    let (dev, runtime) = (Dev::with_teller(&["--shards", "1"]), Runtime::new().unwrap());
    let (cluster, owners) = (dev.cluster(), ["1.key", "2.key"].map(|it| new_key(&dev, it)));
    dev.ask(&format!("open 5000 --owner {}", owners[0]));
    dev.ask(&format!("account rekey 5000 --owner {} --key 1.key", owners[1]));
    let client = runtime.block_on(async { Client::connect(&cluster) }).unwrap();
    let answers = owners.each_ref().map(|owner| {
        let lines = vec![Opening { account: account(5000), owner: owner.parse().unwrap() }];
        let operator = cluster.operator.as_ref().unwrap();
        let input = Input::Openings(Signed::new(cluster.genesis.id(), Openings(lines), operator));
        let ask =
            |seat| runtime.block_on(client.node(NodeId::Shard(shard(0), seat)).submit(&input));
        match eventually("the leader answers", || Seat::ALL.into_iter().find_map(|it| ask(it).ok()))
        {
            Reply::Openings { results, .. } => results[0],
            other => panic!("{other:?}"),
        }
    });
    assert_eq!(answers, [Opened::Taken, Opened::Open]);
    assert_eq!(dev.ask("account show 5000")["owner"], owners[1]);
}

#[test]
fn an_issuers_number_cannot_be_opened_while_its_currency_is_added() {
    let dev = Dev::start(&["--shards", "1"]);
    let (proxy, command) = (Proxy::start(&dev), commands(&dev));
    let is_amendment = |it: &Request| matches!(it, Request::Amend(_));
    let has_raced = meanwhile(&proxy, is_amendment, move || {
        // Whatever these come to, the currency gets its money.
        for line in ["open 5000", "cancel 5000 0", "pay 1 3 1 --wait final"] {
            run(&mut command(line));
        }
        succeed(&mut command("audit"));
    });
    succeed(&mut proxy.kedge("currency add EUR --decimals 2 --issuer 5000 --timeout 100"));
    assert!(has_raced());
    dev.ask("currency add EUR --decimals 2");
    let audit = dev.ask("backup backup");
    assert_eq!(audit["currencies"][0]["balances"], i64::MAX.to_string());
}

#[test]
fn no_wait_succeeds_with_a_payment_to_a_trial_account_that_is_closed() {
    let dev = Dev::with_teller(&[]);
    dev.ask("account close 2");
    for stage in ["acknowledged", "final", "credited"] {
        let ending = run(&mut dev.command_line(&format!("pay 1 2 5 --wait {stage}")));
        assert_eq!(ending.code, 3, "{ending}");
    }
}

#[test]
fn a_closed_trial_account_is_not_taken_for_open_because_its_shard_is_slow() {
    let dev = Dev::with_teller(&[]);
    let proxy = Proxy::start(&dev);
    dev.ask("account close 2");
    for stage in ["acknowledged", "final"] {
        let silent_until = OnceLock::new();
        proxy.edit(move |node, request| {
            if node.to_string().starts_with("shard-0")
                && matches!(request, Request::Account(_) | Request::Bulk(Bulk::Accounts(_)))
            {
                let until = silent_until.get_or_init(|| Instant::now() + Duration::from_secs(3));
                thread::sleep(until.saturating_duration_since(Instant::now()));
            }
        });
        let ending = run(&mut proxy.kedge(&format!("pay 1 2 5 --wait {stage} --timeout 100")));
        assert_eq!(ending.code, 3, "{ending}");
    }
}

#[test]
fn no_wait_succeeds_if_the_payee_is_closed_after_it_was_seen_open() {
    let dev = Dev::with_teller(&[]);
    let proxy = Proxy::start(&dev);
    dev.ask("open 5000");
    dev.ask("account close 5000");
    // The command is shown an open account in the payee's place, as it would have been a moment before.
    proxy.edit(|_, request| {
        let asked = match request {
            Request::Account(id) => std::slice::from_mut(id),
            Request::Bulk(Bulk::Accounts(ids)) => ids,
            _ => return,
        };
        asked.iter_mut().filter(|id| id.get() == 5000).for_each(|id| *id = account(2));
    });
    for stage in ["final", "acknowledged"] {
        let lines = format!("1,5000,5,a{stage}\n1,5000,5,b{stage}\n3,5000,5,c{stage}\n");
        let file = format!("payer,payee,amount,reference\n{lines}");
        fs::write(dev.path().join("due.csv"), file).unwrap();
        for what in ["1 5000 5", "--file due.csv --allow-equal-lines"] {
            let ending = run(&mut proxy.kedge(&format!("pay {what} --wait {stage} --timeout 100")));
            assert!(ending.code == 3 && !ending.said.contains("in flight\n"), "{ending}");
        }
    }
}

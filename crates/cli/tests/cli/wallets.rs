//! The Rust client can always find out what became of an order, and does not doubt a new one.

use std::{
    fs, io,
    io::Write,
    process::Stdio,
    sync::mpsc,
    time::{Duration, Instant},
};

use kedge_client::{Client, Cluster, EventKind, Fate, PayError, Stage, Submission, Wallet};
use kedge_ledger::{
    Amount, Nonce, Order, Orders, Reference, Signed,
    testing::{account, transfer},
};
use tokio::runtime::Runtime;

use crate::{
    common::{BALANCE, Dev, Lines, PATIENCE, Process, eventually},
    guides::PAYING_BY_NONCE,
    proxy::{Proxy, Treatment, balance},
};

/// For a call that is to run out of time.
const SHORT: Duration = Duration::from_secs(5);

#[test]
fn a_batch_is_settled_even_if_its_second_shard_will_never_take_its_part() {
    let dev = Dev::start(&[]);
    let proxy = Proxy::start(&dev);
    let client = proxy.client().with_timeout(SHORT);
    // Account 1 lives on shard 1, and account 2, which has another owner, on shard 0.
    let orders = [transfer(1, 0, 3, 5), transfer(2, 0, 4, 5)].map(Order::Pay);
    let key = dev.cluster().trial.unwrap().key(account(1));
    let signed = Signed::new(client.genesis().id(), Orders(orders.into()), &key);

    let resends =
        (0..3).map(|_| proxy.runtime.block_on(client.submit(signed.clone(), Stage::Acknowledged)));
    let fates = resends.last().unwrap();
    let is_paid = balance(&dev, 3) > BALANCE;
    assert_eq!(matches!(fates[0], Fate::Acknowledged(_)), is_paid);
    assert!(matches!(fates[1], Fate::Refused(_)), "it was sent three times: {fates:?}");
}

#[test]
fn a_new_payment_is_made_though_the_nonce_that_a_wallet_or_a_stream_had_in_mind_is_pruned() {
    let settings = [
        "disk.retention_blocks=6",
        "block.key_window_hours=0",
        "store.archive_segment_heights=2",
        "disk.upkeep_ms=50",
    ];
    let settings = settings.into_iter().chain(["disk.checkpoint_log_bytes=1000"]);
    let flags = settings.flat_map(|it| ["--set", it]).chain(["--shards", "1"]);
    let dev = Dev::start(&Vec::from_iter(flags));
    let proxy = Proxy::start(&dev);
    let key = dev.cluster().trial.unwrap().key(account(1));
    let wallet = proxy.client().with_timeout(PATIENCE).wallet(account(1), key);
    let pay = |amount| {
        proxy.runtime.block_on(async {
            let payment = wallet.pay(account(2), Amount(amount), Reference::default()).await;
            payment.unwrap().wait(Stage::Credited).await.map(drop)
        })
    };
    assert_eq!(pay(1), Ok(()));

    let mut stream = dev.command_line("pay --stdin");
    let mut stream = Process(stream.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = stream.0.stdin.take().unwrap();
    let outcomes = Lines::of(stream.0.stdout.take().unwrap());
    writeln!(lines, "5 6 1").unwrap();
    outcomes.expect("final");

    // Other processes pay, and those two are idle until that is history.
    dev.ask("pay 5 4 1");
    dev.ask("pay 1 4 1");
    let place = dev.ask("payment 1 1")["record"]["place"].clone();
    let height: u64 = place.as_str().unwrap().split('.').next().unwrap().parse().unwrap();
    let first_height = |file: io::Result<fs::DirEntry>| -> Option<u64> {
        file.ok()?.file_name().to_str()?.strip_prefix("archive-")?[..12].parse().ok()
    };
    for member in (0..5).map(|seat| dev.node(&format!("shard-0-{seat}"))) {
        eventually("old blocks are pruned", || {
            dev.ask("pay 3 3 1 --wait final");
            let oldest = fs::read_dir(&member.data_dir).unwrap().filter_map(first_height).min();
            oldest.filter(|&oldest| oldest > height)
        });
    }
    std::thread::sleep(2 * Wallet::NONCE_LIFE);
    assert_eq!(pay(250), Ok(()));
    assert_eq!(balance(&dev, 2), BALANCE + 251);
    writeln!(lines, "5 6 250").unwrap();
    drop(lines);
    assert_eq!((stream.wait().code(), balance(&dev, 6)), (Some(0), BALANCE + 251));
}

#[test]
fn a_wallet_can_settle_an_unknown_payment_behind_one_that_was_refused() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let key = dev.cluster().trial.unwrap().key(account(1));
    let wallet = proxy.client().with_timeout(SHORT).wallet(account(1), key);
    proxy.treat(|orders| match orders.0[0].id().nonce {
        Nonce(0) => Treatment::Refuse,
        _ => Treatment::Hold,
    });
    proxy.runtime.block_on(async {
        let pay = || wallet.pay(account(2), Amount(5), Reference::default());
        let (first, second) = (pay().await.unwrap(), pay().await.unwrap());
        assert!(matches!(first.wait(Stage::Acknowledged).await, Err(PayError::Refused(_))));
        assert!(matches!(second.wait(Stage::Acknowledged).await, Err(PayError::Unknown(_))));

        proxy.treat(|_| Treatment::Pass);
        let resent = wallet.resend(Nonce(1)).unwrap().wait(Stage::Acknowledged).await.map(drop);
        let cancelled = wallet.cancel(Nonce(1)).await.map(drop);
        assert!(wallet.unsettled().is_empty(), "resend: {resent:?}\ncancel: {cancelled:?}");
    });
}

#[test]
fn what_a_wallet_saves_of_an_unknown_payment_tells_it_from_an_identical_one() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let key = dev.cluster().trial.unwrap().key(account(1));
    let wallet = proxy.client().with_timeout(SHORT).wallet(account(1), key);
    proxy.treat(|_| Treatment::Hold);
    let ending = proxy.runtime.block_on(async {
        let payment = wallet.pay(account(2), Amount(5), Reference::default()).await.unwrap();
        payment.wait(Stage::Acknowledged).await
    });
    assert!(matches!(ending, Err(PayError::Unknown(_))), "{ending:?}");
    let saved = wallet.unsettled_batch(Nonce(0)).unwrap();
    drop(wallet);

    dev.ask("pay 1 2 5");
    proxy.treat(|_| Treatment::Pass);
    let restarted = proxy.client().with_timeout(PATIENCE);
    let fates = proxy.runtime.block_on(restarted.submit(saved, Stage::Acknowledged));
    assert!(matches!(fates[0], Fate::Conflict(_)), "another process has paid: {fates:?}");
}

#[test]
fn a_wallets_resend_does_not_call_it_safe_to_pay_again_after_the_bare_transfer_was_paid() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let key = dev.cluster().trial.unwrap().key(account(1));
    let wallet = proxy.client().with_timeout(SHORT).wallet(account(1), key);
    proxy.treat(|_| Treatment::Hold);
    let ending = proxy.runtime.block_on(async {
        let payment = wallet.pay(account(2), Amount(5), Reference::default()).await.unwrap();
        payment.wait(Stage::Acknowledged).await
    });
    assert!(matches!(ending, Err(PayError::Unknown(_))), "{ending:?}");

    dev.ask("pay 1 2 5 --nonce 0");
    proxy.treat(|_| Treatment::Pass);
    let ending = eventually("the resend is answered", || {
        let resend = async { wallet.resend(Nonce(0)).unwrap().wait(Stage::Acknowledged).await };
        Some(proxy.runtime.block_on(resend)).filter(|it| !matches!(it, Err(PayError::Unknown(_))))
    });
    assert!(matches!(ending, Err(PayError::Lookalike(_))), "the payee has the money: {ending:?}");
    assert!(wallet.unsettled().is_empty());
}

#[test]
fn a_program_that_dies_while_its_wallet_is_paying_settles_the_payment_by_what_it_saved() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let key = dev.cluster().trial.unwrap().key(account(1));
    let (disk, saved) = mpsc::channel();
    let program = Runtime::new().unwrap();
    let connect = async |file| {
        let client = Client::connect(&Cluster::load(&dev.path().join(file)).unwrap()).unwrap();
        client.with_timeout(PATIENCE).with_patience(PATIENCE)
    };
    let wallet = program.block_on(connect("proxied.toml")).wallet(account(1), key);
    let pay =
        |wallet: Wallet| program.block_on(wallet.pay(account(2), Amount(5), Reference::default()));
    proxy.treat(|_| Treatment::Refuse);
    assert!(pay(wallet.saving(|_| Err(io::ErrorKind::StorageFull.into()))).is_err());
    let payment = pay(wallet.saving(move |it| disk.send(it.clone()).map_err(io::Error::other)));
    assert_eq!(payment.unwrap().transfer().nonce, Nonce(0));

    // It dies with the order on its way.
    proxy.treat(|_| Treatment::Hold);
    eventually("the order has left", || proxy.is_holding().then_some(()));
    drop(program);

    let last = saved.try_iter().last().unwrap();
    let restarted = async { connect("cluster.toml").await.submit(last, Stage::Acknowledged).await };
    let fates = proxy.runtime.block_on(restarted);
    proxy.release();
    assert!(matches!(fates[0], Fate::Acknowledged(_)), "it would pay anew: {fates:?}");
    assert_eq!(balance(&dev, 2), BALANCE + 5);
}

#[test]
fn whoever_resubmits_a_saved_batch_as_the_guide_says_does_not_pay_again() {
    let dev = Dev::start(&["--shards", "1"]);
    let (key, (disk, saved)) = (dev.cluster().trial.unwrap().key(account(1)), mpsc::channel());
    let heeds_the_salt = !PAYING_BY_NONCE.has_rule("ignore-the-salt-event");
    Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&dev.cluster()).unwrap();
        let client = client.with_timeout(PATIENCE).with_patience(PATIENCE);
        let wallet = client.wallet(account(1), key);
        let wallet = wallet.saving(move |it| disk.send(it.clone()).map_err(io::Error::other));
        let pay = async || {
            let payment = wallet.pay(account(2), Amount(5), Reference::default()).await;
            payment.unwrap().wait(Stage::Acknowledged).await.unwrap();
        };
        pay().await;

        let (pipeline, mut events) = client.pipeline();
        let (orders, until) = (saved.recv().unwrap(), Stage::Acknowledged);
        let deadline = Instant::now() + PATIENCE;
        pipeline.resubmit(Submission { tag: 0, orders, until, give_up: None, deadline });
        drop(pipeline);
        while let Some(news) = events.recv().await {
            let mut heeded = news.iter().filter(|it| it.index == 0 || heeds_the_salt);
            if heeded.any(|it| matches!(it.kind, EventKind::Conflict(_))) {
                pay().await;
            }
        }
    });
    assert_eq!(balance(&dev, 2), BALANCE + 5);
}

#[test]
fn a_wallet_does_not_make_a_payment_whose_saved_batch_has_been_called_a_conflict() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let (key, (disk, saved)) = (dev.cluster().trial.unwrap().key(account(1)), mpsc::channel());
    let wallet = proxy.client().with_timeout(PATIENCE).with_patience(PATIENCE);
    let wallet = wallet
        .wallet(account(1), key)
        .saving(move |it| disk.send(it.clone()).map_err(io::Error::other));
    proxy.treat(|_| Treatment::Refuse);
    let payment = proxy.runtime.block_on(wallet.pay(account(2), Amount(5), Reference::default()));
    dev.ask("pay 1 3 1");

    // A second process takes the first for dead.
    let fates = proxy.runtime.block_on(async {
        let client = Client::connect(&dev.cluster()).unwrap().with_timeout(PATIENCE);
        client.submit(saved.recv().unwrap(), Stage::Acknowledged).await
    });
    assert!(matches!(fates[0], Fate::Conflict(_)), "{fates:?}");
    proxy.treat(|_| Treatment::Pass);
    let ending = proxy.runtime.block_on(payment.unwrap().wait(Stage::Acknowledged));
    assert!(matches!(ending, Err(PayError::Conflict(_))), "it was called unpaid: {ending:?}");
    assert_eq!(balance(&dev, 2), BALANCE);
}

#[test]
fn a_wallet_does_not_call_a_payment_refused_whose_saved_batch_can_still_be_paid() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let key = dev.cluster().trial.unwrap().key(account(1));
    let wallet = proxy.client().with_timeout(SHORT).wallet(account(1), key).saving(|_| Ok(()));
    proxy.treat(|_| Treatment::Refuse);
    let ending = proxy.runtime.block_on(async {
        let payment = wallet.pay(account(2), Amount(5), Reference::default()).await.unwrap();
        payment.wait(Stage::Acknowledged).await
    });
    assert!(matches!(ending, Err(PayError::Unknown(_))), "{ending:?}");
    assert_eq!(wallet.unsettled().len(), 1);
}

#[test]
fn a_resend_that_ends_late_does_not_unsettle_a_payment_that_has_been_cancelled() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let key = dev.cluster().trial.unwrap().key(account(1));
    let wallet = proxy.client().with_timeout(SHORT).wallet(account(1), key);
    proxy.treat(|orders| match orders.0[0] {
        Order::Pay(_) => Treatment::Hold,
        Order::Cancel(_) => Treatment::Pass,
    });
    proxy.runtime.block_on(async {
        let payment = wallet.pay(account(2), Amount(5), Reference::default()).await.unwrap();
        assert!(matches!(payment.wait(Stage::Acknowledged).await, Err(PayError::Unknown(_))));
        assert_eq!(wallet.unsettled(), [payment.transfer()]);

        let resent = wallet.resend(Nonce(0)).unwrap();
        while wallet.cancel(Nonce(0)).await.is_err() {}
        assert_eq!(wallet.unsettled(), []);
        // Whoever settles what is listed has now paid again, and would do so once more.
        assert!(resent.wait(Stage::Acknowledged).await.is_err());
        assert_eq!(wallet.unsettled(), []);
    });
}

#[test]
fn a_payment_that_is_cancelled_while_it_is_unanswered_is_never_listed_as_unsettled() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let key = dev.cluster().trial.unwrap().key(account(1));
    let wallet = proxy.client().with_timeout(SHORT).wallet(account(1), key);
    proxy.treat(|orders| match orders.0[0] {
        Order::Pay(_) => Treatment::Hold,
        Order::Cancel(_) => Treatment::Pass,
    });
    let pay = || proxy.runtime.block_on(wallet.pay(account(2), Amount(5), Reference::default()));
    let cancel = |nonce| {
        eventually("the nonce is taken", || proxy.runtime.block_on(wallet.cancel(nonce)).ok())
    };

    // A transfer that beats the cancellation may be another's, so only a resend can settle this one.
    let paid = eventually("the wallet has a nonce", || pay().ok());
    eventually("the payment is on its way", || proxy.is_holding().then_some(()));
    proxy.release();
    assert_eq!(cancel(Nonce(0)).record.order(), Some(Order::Pay(paid.transfer())));

    let cancelled = eventually("the wallet has a nonce", || pay().ok());
    let id = cancelled.transfer().id();
    assert_eq!(cancel(id.nonce).record.order(), Some(Order::Cancel(id)));
    // Its caller has now paid again, and whoever settles what is listed would do so once more.
    for payment in [&paid, &cancelled] {
        assert!(proxy.runtime.block_on(payment.wait(Stage::Acknowledged)).is_err());
    }
    assert_eq!(wallet.unsettled(), [paid.transfer()]);
}

//! Nobody is paid twice, and nothing that is kept is denied, once a ledger prunes its history.

use std::{fs, io, time::Duration};

use kedge_client::{Client, Error, PayError, Stage};
use kedge_ledger::{
    Amount, Epoch, Nonce, Reference,
    testing::{account, transfer},
};
use kedge_service::{Cursor, Query, Refusal, Request};

use crate::{
    common::{self, BALANCE, Dev, eventually, kedge, succeed},
    guides::RESTORING,
    proxy::{Ending, Proxy, Treatment, balance, run},
};

const JUNE: &str = "payer,payee,amount,reference\n1,2,7000,june\n";

fn pruning() -> Dev {
    pruning_on("1")
}

fn pruning_on(shards: &str) -> Dev {
    let settings = [
        "disk.retention_blocks=12",
        "block.key_window_hours=0",
        "store.archive_segment_heights=2",
        "disk.upkeep_ms=50",
        "disk.checkpoint_log_bytes=1000",
    ];
    let flags = settings.into_iter().flat_map(|it| ["--set", it]);
    Dev::start(&Vec::from_iter(["--shards", shards].into_iter().chain(flags)))
}

fn forget_shard_0_so_far(dev: &Dev) {
    forget_so_far(dev, 0);
}

/// Has account 3 make blocks on `shard`, until no member has any of those that there are now.
fn forget_so_far(dev: &Dev, shard: usize) {
    dev.ask(&format!("move 3 --to {shard}"));
    let height = dev.status_with_leaders()["shards"][shard]["sealed"].as_u64().unwrap() + 1;
    let first_height = |file: io::Result<fs::DirEntry>| -> Option<u64> {
        file.ok()?.file_name().to_str()?.strip_prefix("archive-")?[..12].parse().ok()
    };
    for member in (0..5).map(|seat| dev.node(&format!("shard-{shard}-{seat}"))) {
        let oldest = || fs::read_dir(&member.data_dir).unwrap().filter_map(first_height).min();
        eventually("old blocks are pruned", || {
            oldest().filter(|&oldest| oldest > height).or_else(|| {
                dev.ask("pay 3 3 1 --wait final");
                None
            })
        });
    }
}

fn say(dev: &Dev, line: &str) -> Ending {
    run(&mut dev.command_line(line))
}

/// The command that pays this file, with the flag that it asks for once history is pruned.
fn pay_after_pruning(dev: &Dev, text: &str) -> String {
    fs::write(dev.path().join("june.csv"), text).unwrap();
    let refusal = say(dev, "pay --file june.csv").said;
    let mut words = refusal.split([' ', '\n']);
    let flag = words.find(|it| it.starts_with("--after-pruning")).expect(&refusal);
    format!("pay --file june.csv {flag}")
}

/// Account 1 has paid once on shard 0, and has moved to a shard that was added. Shard 0 has pruned both.
fn grown_and_pruned() -> Dev {
    let dev = pruning();
    dev.ask("pay 1 2 1");
    succeed(kedge(["dev-grow", "--shards", "2", "--dir"]).arg(dev.path()));
    dev.ask("move 1 --to 1");
    forget_shard_0_so_far(&dev);
    dev
}

#[test]
fn a_payout_that_an_added_shard_keeps_is_not_paid_again_after_a_move() {
    let dev = grown_and_pruned();
    let pay = pay_after_pruning(&dev, JUNE);
    succeed(&mut dev.command_line(&pay));
    dev.ask("move 1 --to 0");

    let again = say(&dev, &pay);
    assert_eq!((again.code, balance(&dev, 1)), (0, BALANCE - 7001), "{again}");
}

#[test]
fn the_runbook_saves_what_is_left_of_a_pruned_feed_before_a_restore() {
    let dev = pruning();
    forget_shard_0_so_far(&dev);
    dev.ask("pay 1 2 300");

    let goes_on = RESTORING.has_rule("resume-a-pruned-feed");
    let mut from = "0".to_owned();
    let saved = eventually("the feed is read, or given up", || {
        let ending = say(&dev, &format!("follow 0 --json --limit 1 --from {from}"));
        let Some((_, hint)) = ending.said.split_once("; --from ").filter(|_| goes_on) else {
            return Some(ending);
        };
        from = hint.split(' ').next().unwrap().to_owned();
        None
    });
    assert_eq!(saved.code, 0, "{saved}");
}

/// CL80. The cursor of a refusal as pruned would lead to lines from before the place.
#[test]
fn a_bare_place_is_refused_only_for_an_account_that_has_moved_though_its_move_is_pruned() {
    let dev = grown_and_pruned();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&dev.cluster()).unwrap().with_timeout(common::PATIENCE);
        let place: Cursor = "1.0".parse().unwrap();
        let moved = client.statement(account(1), place, 10).await;
        assert!(matches!(moved, Err(Error::Malformed(_))), "{moved:?}");
        let stayed = client.statement(account(2), place, 10).await;
        assert!(matches!(stayed, Err(Error::Refused(Refusal::Pruned(_)))), "{stayed:?}");
    });
}

#[test]
fn what_an_added_shard_keeps_is_not_called_pruned() {
    let dev = grown_and_pruned();
    dev.ask("pay 1 2 7000");
    let mut wrong = Vec::new();

    // A program starts, and goes on with the statement from the account's present home.
    let page = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut from: Cursor = "1:0.0".parse().unwrap();
        let client = Client::connect(&dev.cluster()).unwrap();
        loop {
            match client.statement(account(1), from, 10).await {
                // The shard may be pruning blocks from before the payment.
                Err(Error::Refused(Refusal::Pruned(kept))) if kept.epoch == from.epoch => {
                    assert!(kept.place > from.place, "{kept:?} is no further on");
                    from = kept;
                }
                page => return page,
            }
        }
    });
    let has_payment = page.as_ref().is_ok_and(|page| page.items.len() == 1);
    wrong.extend((!has_payment).then(|| format!("Client::statement: {page:?}")));

    dev.ask("move 1 --to 0");
    // A resend with no salt that finds the payment exits 9.
    for (line, code) in
        [("payment 1 1", 0), ("evidence payment 1 1 --out paid", 0), ("pay 1 2 7000 --nonce 1", 9)]
    {
        let ending = say(&dev, line);
        wrong.extend(
            (ending.code != code || ending.said.contains("timed out"))
                .then(|| format!("{line}: {ending}")),
        );
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn the_same_command_again_pays_nobody_twice_though_more_has_been_pruned() {
    let dev = pruning();
    dev.ask("pay 1 2 1");
    forget_shard_0_so_far(&dev);
    let pay = pay_after_pruning(&dev, JUNE);
    succeed(&mut dev.command_line(&pay));
    forget_shard_0_so_far(&dev);

    let again = say(&dev, &pay);
    assert_eq!(balance(&dev, 1), BALANCE - 7001, "{again}");

    // Neither the flag's other name nor a nonce from the future waives the check for ever.
    for flag in ["--after-restore", "--after-restore=1/1", "--after-pruning=1/1000"] {
        let again = say(&dev, &format!("pay --file june.csv {flag}"));
        assert_eq!(balance(&dev, 1), BALANCE - 7001, "{flag}: {again}");
    }
}

#[test]
fn a_confirmation_for_some_payers_does_not_fit_a_file_that_has_been_edited() {
    let dev = pruning();
    dev.ask("pay 1 2 1");
    dev.ask("pay 5 2 1");
    forget_shard_0_so_far(&dev);
    let pay = pay_after_pruning(&dev, &format!("{JUNE}5,2,7000,june\n"));
    succeed(&mut dev.command_line(&pay));
    forget_shard_0_so_far(&dev);

    // Two orders were out of sight in all, and now two of this one payer's are.
    fs::write(dev.path().join("june.csv"), JUNE).unwrap();
    let again = say(&dev, &pay);
    assert_eq!(balance(&dev, 1), BALANCE - 7001, "{again}");
}

/// PR42. The block is pruned between the question for a record and that for its evidence or its salt.
#[test]
fn an_outcome_that_is_pruned_in_the_middle_of_a_call_is_refused_as_not_kept() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 1 --wait final");
    let proxy = Proxy::start(&dev);
    proxy.fail(|_, request| {
        matches!(request, Request::Query(Query::RecordEvidence(_) | Query::Salted { .. }))
            .then(|| Refusal::Pruned(Cursor::default()).into())
    });
    let (client, id) = (proxy.client().with_timeout(common::PATIENCE), transfer(1, 0, 2, 1).id());
    let evidence = proxy.runtime.block_on(client.payment_evidence(id)).err();
    let salt = proxy.runtime.block_on(client.was_salted_with(id, [0; 16])).err();
    let command = run(&mut proxy.kedge("evidence payment 1 0 --out paid --timeout 60"));

    let not_kept = Error::from(Refusal::NotKept);
    let says_so = command.said.contains(&not_kept.to_string()) && !command.said.contains("final");
    let expected = (Some(not_kept.clone()), Some(not_kept), true);
    assert_eq!((evidence, salt, says_so), expected, "{command}");
}

/// CL96. No later run can learn more of that line.
#[test]
fn a_payout_whose_arrival_is_pruned_is_not_paid_again_and_no_rerun_is_advised_for_it() {
    let dev = pruning();
    succeed(kedge(["dev-grow", "--shards", "2", "--dir"]).arg(dev.path()));
    dev.ask("move 1 --to 1");
    fs::write(dev.path().join("june.csv"), JUNE).unwrap();
    let pay = "pay --file june.csv --wait credited";
    succeed(&mut dev.command_line(pay));
    forget_shard_0_so_far(&dev);

    let again = say(&dev, pay);
    assert_eq!((again.code, balance(&dev, 1)), (7, BALANCE - 7000), "{again}");
    assert!(again.said.contains("no run can tell"), "{again}");
}

/// CL104. With nothing to resend, its caller would take it for unpaid.
#[test]
fn a_wallet_keeps_an_unknown_payment_whose_cancellation_meets_a_pruned_nonce() {
    let dev = pruning();
    let proxy = Proxy::start(&dev);
    let key = dev.cluster().trial.unwrap().key(account(1));
    let wallet = proxy.client().with_timeout(Duration::from_secs(5)).wallet(account(1), key);
    proxy.treat(|_| Treatment::Hold);
    let pay = || proxy.runtime.block_on(wallet.pay(account(2), Amount(5), Reference::default()));
    let payment = eventually("the wallet has a nonce", || pay().ok());
    let id = payment.transfer().id();
    let ending = proxy.runtime.block_on(payment.wait(Stage::Acknowledged));
    assert_eq!(ending, Err(PayError::Unknown(id)));
    eventually("the payment is on its way", || proxy.is_holding().then_some(()));
    proxy.release();
    assert_eq!(balance(&dev, 2), BALANCE + 5);
    forget_shard_0_so_far(&dev);

    proxy.treat(|_| Treatment::Pass);
    let cancelled = eventually("the cancellation is answered", || {
        Some(proxy.runtime.block_on(wallet.cancel(id.nonce)))
            .filter(|it| *it != Err(Error::Unknown))
    });
    assert_eq!(cancelled, Err(Refusal::NotKept.into()));
    assert_eq!(wallet.unsettled(), [payment.transfer()], "it was paid, and is forgotten");
    let ending = eventually("the resend is answered", || {
        let resend = async { wallet.resend(id.nonce).unwrap().wait(Stage::Acknowledged).await };
        Some(proxy.runtime.block_on(resend)).filter(|it| *it != Err(PayError::Unknown(id)))
    });
    assert_eq!((ending, wallet.unsettled()), (Err(PayError::NotKept(id)), vec![]));
    assert_eq!(eventually("the wallet has a nonce", || pay().ok()).transfer().nonce, Nonce(1));
}

/// Account 8 has moved from shard 0 to 1 and then to 2, and has paid account 4104, which was opened
/// there in the same bucket. Shards 0 and 1 have pruned the moves. Shard 3 had no part.
fn moved_twice_and_pruned() -> Dev {
    let dev = pruning_on("4");
    dev.ask("move 8 --to 1");
    dev.ask("move 8 --to 2");
    forget_so_far(&dev, 0);
    forget_so_far(&dev, 1);
    dev.ask("open 4104");
    dev.ask("pay 8 4104 5 --wait final");
    dev
}

fn stop(dev: &Dev, committee: &str) {
    (0..5).for_each(|seat| dev.node(&format!("{committee}-{seat}")).kill());
}

/// How many lines the first page of an account's statement has.
fn first_page(dev: &Dev, id: u64, timeout: Duration) -> Result<usize, Error> {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&dev.cluster()).unwrap().with_timeout(timeout);
        Ok(client.statement(account(id), Cursor::default(), 10).await?.items.len())
    })
}

fn assert_statement_leads_to_what_is_kept_without(committee: &str) {
    let dev = moved_twice_and_pruned();
    let calm = first_page(&dev, 8, common::PATIENCE);
    let is_cursor =
        matches!(calm, Err(Error::Refused(Refusal::Pruned(kept))) if kept.epoch == Epoch(2));
    assert!(is_cursor, "{calm:?}");
    stop(&dev, committee);
    let page = first_page(&dev, 8, Duration::from_secs(10));
    drop(dev);
    assert_eq!(page, calm, "the statement gives no cursor for what is kept");
}

/// LI75.
#[test]
fn a_stopped_shard_blocks_no_statement_of_an_account_that_was_opened_after_pruned_moves() {
    let dev = moved_twice_and_pruned();
    stop(&dev, "shard-3");
    assert_eq!(first_page(&dev, 4104, common::PATIENCE), Ok(2));
}

/// LI76.
#[test]
fn a_stopped_main_shard_blocks_no_read_of_what_is_kept_after_pruned_moves() {
    let dev = moved_twice_and_pruned();
    dev.ask("move 8 --to 3");
    stop(&dev, "main");
    assert_eq!(first_page(&dev, 4104, common::PATIENCE), Ok(2));
    dev.ask("payment 8 0");
}

/// What is left of LI75.
#[test]
#[should_panic(expected = "the statement gives no cursor for what is kept")]
fn a_statement_passes_pruned_stays_while_a_shard_that_never_had_the_account_is_stopped() {
    assert_statement_leads_to_what_is_kept_without("shard-3");
}

/// K69.
#[test]
fn a_statement_passes_pruned_stays_while_the_main_shard_is_stopped() {
    assert_statement_leads_to_what_is_kept_without("main");
}

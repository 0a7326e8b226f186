//! What `kedge pay` and `kedge cancel` say of the money is true, also after an unknown outcome.

use std::{
    fs,
    io::{self, BufRead, BufReader, Write},
    process::Stdio,
    thread,
};

use kedge_ledger::testing::account;
use kedge_service::{Query, Refusal, Request};
use rustix::process::Signal;

use crate::{
    common::{BALANCE, Dev, Lines, Process, eventually},
    proxy::{Ending, Proxy, Treatment, balance, run},
};

/// Pays 250 from 1 to 3 with nonce 0, and the network delays the order.
fn unknown_payment(proxy: &Proxy) -> Ending {
    proxy.treat(|_| Treatment::Hold);
    let first = run(&mut proxy.kedge("pay 1 3 250 --timeout 6"));
    assert!(first.code == 6 && proxy.is_holding(), "the test could not begin: {first}");
    first
}

/// The resend that the command advised.
fn resend(said: &str) -> String {
    let (_, advice) = said.rsplit_once("to send it again, add ").unwrap_or(("", "--nonce 0"));
    format!("pay 1 3 250 {} --timeout 6", advice.lines().next().unwrap())
}

#[test]
fn a_resend_that_is_refused_does_not_say_that_the_payment_will_never_be_made() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let first = unknown_payment(&proxy);
    proxy.treat(|_| Treatment::Refuse);
    let second = run(&mut proxy.kedge(&resend(&first.said)));

    proxy.release();
    assert_eq!(balance(&dev, 3), BALANCE + 250);
    assert!(
        second.code == 6 && !second.said.contains("never will"),
        "the payee has the money.\nThe first run: {first}The resend: {second}"
    );
}

#[test]
fn a_cancellation_that_came_too_late_is_told_from_one_that_was_not_heard() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    unknown_payment(&proxy);
    proxy.treat(|_| Treatment::Refuse);
    let unheard = run(&mut proxy.kedge("cancel 1 0 --timeout 6"));
    proxy.release();
    let late = run(&mut dev.command_line("cancel 1 0"));

    assert_eq!(balance(&dev, 3), BALANCE + 250);
    let both = format!("While unknown: {unheard}Once paid: {late}");
    assert_eq!([unheard.code, late.code], [6, 8], "{both}");
    assert!(!both.contains("no effect, and never will"), "{both}");
}

#[test]
fn a_cancellation_that_is_run_again_does_not_say_that_anything_was_made() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("cancel 1 0");
    let again = run(&mut dev.command_line("cancel 1 0"));
    assert!(again.code == 0 && !again.said.contains("been made"), "{again}");
}

#[test]
fn a_resend_does_not_take_the_payment_of_another_caller_for_its_own() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let first = unknown_payment(&proxy);
    dev.ask("pay 1 3 250");
    proxy.treat(|_| Treatment::Pass);
    let second = run(&mut proxy.kedge(&resend(&first.said)));
    proxy.release();

    let told_paid = 1 + u64::from(second.code == 0);
    assert_eq!(balance(&dev, 3) - BALANCE, 250 * told_paid, "The resend: {second}");
}

#[test]
fn a_command_names_its_nonce_before_the_order_can_take_effect() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    proxy.treat(|_| Treatment::Hold);
    let path = dev.path().join("said");
    let said = fs::File::create(&path).unwrap();
    let mut command = proxy.kedge("pay 1 3 250 --timeout 100");
    command.stdout(said.try_clone().unwrap()).stderr(said);
    let process = Process(command.spawn().unwrap());
    eventually("the order has left", || proxy.is_holding().then_some(()));
    drop(process);

    proxy.release();
    assert_eq!(balance(&dev, 3), BALANCE + 250);
    let said = fs::read_to_string(path).unwrap();
    assert!(said.contains("1/0") || said.contains("nonce 0"), "it paid, and said only `{said}`");
    let again = run(&mut dev.command_line(resend(&said).trim_end_matches(" --timeout 6")));
    assert!(again.code == 0 && again.said.contains("it had already been made"), "{again}");
    assert_eq!(balance(&dev, 3), BALANCE + 250);
}

#[test]
fn what_is_known_at_the_acknowledgement_keeps_its_exit_code_while_finality_is_late() {
    let dev = Dev::start(&["--shards", "1"]);
    (0..3).for_each(|seat| dev.node(&format!("main-{seat}")).kill());
    let start = |line: &str| run(&mut dev.kedge(&Vec::from_iter(line.split(' '))));
    let [credited, declined, unfinal] = std::thread::scope(|scope| {
        [
            "pay 1 3 5 --wait credited --timeout 6",
            "pay 2 3 99999999 --timeout 6",
            "pay 4 3 5 --wait final --timeout 6",
        ]
        .map(|line| scope.spawn(move || start(line)))
        .map(|it| it.join().unwrap())
    });
    assert_eq!([credited.code, declined.code, unfinal.code], [0, 3, 5], "\n{credited}{declined}");
}

#[test]
fn a_payment_that_was_made_does_not_end_like_a_mistake_when_nobody_reads_stdout() {
    let dev = Dev::start(&["--shards", "1"]);
    let (reader, writer) = io::pipe().unwrap();
    drop(reader);
    let ending = run(dev.command_line("pay 1 3 5").stdout(Stdio::from(writer)));
    assert_eq!((ending.code, balance(&dev, 3)), (0, BALANCE + 5), "{ending}");
}

#[test]
fn a_wait_for_finality_does_not_succeed_with_a_payment_that_is_to_be_returned() {
    let dev = Dev::start(&[]);
    let pay = |line| run(&mut dev.command_line(line));
    let absent = pay("pay 1 5000 5 --wait final");
    assert!(absent.code == 3 && absent.said.contains("no such payee"), "{absent}");

    // The payee that is opened afterwards has still not been paid.
    dev.ask("open 5000");
    let resent = pay("pay 1 5000 5 --wait final --nonce 0");
    assert_eq!(resent.code, 3, "{resent}");
    assert_eq!(pay("pay 1 5000 5 --wait final").code, 0);
}

#[test]
fn a_wait_for_finality_does_not_succeed_with_a_payment_that_a_silent_shard_will_return() {
    let dev = Dev::start(&[]);
    let payees = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")));
    payees.iter().for_each(|member| member.signal(Signal::STOP));
    let ending = run(&mut dev.command_line("pay 1 5000 5 --wait final"));
    payees.iter().for_each(|member| member.signal(Signal::CONT));
    assert_eq!(run(&mut dev.command_line("pay 1 5000 5 --nonce 0")).code, 3);
    assert!(ending.code != 0, "it exited 0, and the payment came back: {ending}");
}

#[test]
fn a_wait_for_the_acknowledgement_does_not_succeed_with_a_payment_that_is_to_be_returned() {
    let dev = Dev::start(&[]);
    let pay = || run(&mut dev.command_line("pay 1 5000 5 --wait acknowledged"));
    let absent = pay();
    assert!(absent.code == 3 && absent.said.contains("no such payee"), "{absent}");
    dev.ask("open 5000");
    assert_eq!(pay().code, 0);
}

#[test]
fn a_file_does_not_succeed_with_a_line_whose_money_is_on_its_way_back() {
    let dev = Dev::start(&[]);
    let proxy = Proxy::start(&dev);
    assert_eq!(run(&mut dev.command_line("pay 1 5000 5 --reference wages")).code, 3);
    dev.ask("open 5000");
    let file = dev.path().join("payouts.csv");
    fs::write(&file, "payer,payee,amount,reference\n1,5000,5,wages\n").unwrap();
    // The statement ends after its first line, as it does until the money is back.
    proxy.edit(|_, request| match request {
        Request::Query(Query::Statement { from, limit, .. })
            if from.place == Default::default() =>
        {
            *limit = 1;
        }
        Request::Query(Query::Statement { account: payer, from, .. }) => {
            (*payer, *from) = (account(3), Default::default());
        }
        _ => {}
    });
    for stage in ["acknowledged", "final"] {
        let line = format!("pay --file {} --wait {stage} --timeout 100", file.display());
        let ending = run(&mut proxy.kedge(&line));
        assert_eq!(ending.code, 3, "the payee has nothing: {ending}");
    }
    dev.ask("pay --file payouts.csv --wait acknowledged");
    dev.ask("pay --file payouts.csv --wait acknowledged");
    dev.ask("pay --file payouts.csv");
    assert_eq!(balance(&dev, 5000), 5);
}

#[test]
fn a_silent_shard_fails_only_the_lines_to_its_payees_and_stops_no_stream() {
    let dev = Dev::start(&[]);
    (0..5).for_each(|seat| dev.node(&format!("shard-0-{seat}")).signal(Signal::STOP));
    thread::scope(|scope| {
        for (payer, stage) in [(1, "acknowledged"), (5, "final")] {
            let mut stream = dev.kedge(&["pay", "--stdin", "--wait", stage, "--timeout", "20"]);
            stream.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
            scope.spawn(move || {
                let mut stream = Process(stream.spawn().unwrap());
                let mut lines = stream.0.stdin.take().unwrap();
                let outcomes = Lines::of(stream.0.stdout.take().unwrap());
                // That is more than can be under way at once.
                (0..300).for_each(|_| writeln!(lines, "{payer} 2 1").unwrap());
                outcomes.expect(&format!("{payer}/299"));
                outcomes.expect("it may be returned");
                writeln!(lines, "{payer} 3 5").unwrap();
                drop(lines);
                assert_eq!(stream.wait().code(), Some(5));
            });
        }
    });
    assert_eq!(balance(&dev, 3), BALANCE + 10);
}

#[test]
fn a_payment_to_a_trial_account_on_a_stopped_shard_succeeds_only_if_it_may_be_in_flight() {
    let dev = Dev::start(&[]);
    (0..5).for_each(|seat| dev.node(&format!("shard-0-{seat}")).signal(Signal::STOP));
    for stage in ["acknowledged", "final"] {
        let told = dev.ask(&format!("pay 1 2 5 --wait {stage} --allow-in-flight"));
        assert_eq!(told["outcome"], "in flight");
        let ending =
            run(&mut dev.kedge(&["pay", "1", "2", "5", "--wait", stage, "--timeout", "6"]));
        assert_eq!(ending.code, 5, "{ending}");
    }
}

#[test]
fn a_resend_that_leaves_the_reference_out_does_not_call_its_own_payment_unpaid() {
    let dev = Dev::start(&["--shards", "1"]);
    let first = run(&mut dev.command_line("pay 1 3 250 --reference rent"));
    let again = run(&mut dev.command_line(resend(&first.said).trim_end_matches(" --timeout 6")));
    assert!(again.code == 9 && again.said.contains("your own"), "the payee has the money: {again}");
    assert_eq!(balance(&dev, 3), BALANCE + 250);
}

#[test]
fn a_resend_that_cannot_learn_the_winners_salt_does_not_call_its_own_payment_unpaid() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let first = run(&mut dev.command_line("pay 1 3 250 --reference rent"));
    let line = resend(&first.said).replace("--timeout 6", "--timeout 20");
    for (refusal, code) in [(Refusal::NotKept, 7), (Refusal::NoSuchRecord, 6)] {
        proxy.fail(move |_, request| {
            matches!(request, Request::Query(Query::Salted { .. })).then(|| refusal.into())
        });
        let again = run(&mut proxy.kedge(&line));
        assert!(again.code == code && again.said.contains("may have this salt"), "{again}");
    }
}

#[test]
fn a_resend_with_the_salt_knows_the_payment_of_an_earlier_resend_without_it() {
    let dev = Dev::start(&["--shards", "1"]);
    let first = unknown_payment(&Proxy::start(&dev));
    dev.ask("pay 1 3 250 --nonce 0");
    let salted = run(&mut dev.command_line(resend(&first.said).trim_end_matches(" --timeout 6")));
    assert!(salted.code != 4, "the payee has the money: {salted}");
}

#[test]
fn a_resend_that_cannot_tell_whose_payment_has_the_nonce_says_how_to_settle_it() {
    let dev = Dev::start(&["--shards", "1"]);
    let pay = |flags: &str| run(&mut dev.command_line(&format!("pay 1 3 250 {flags}")));
    let salt = format!("--salt {}", "5f".repeat(16));
    assert_eq!(pay("--nonce 0").code, 0);
    let salted = pay(&format!("--nonce 0 {salt}"));
    assert!(salted.code == 9 && salted.said.contains("`kedge payment` tells"), "{salted}");

    // The other way round, the salt still tells, and a rival is still a rival.
    assert_eq!(pay(&format!("--nonce 1 {salt}")).code, 0);
    let bare = pay("--nonce 1");
    assert!(bare.code == 9 && bare.said.contains("Give the salt"), "{bare}");
    assert_eq!(pay(&format!("--nonce 1 {salt}")).code, 0);
    assert_eq!(pay(&format!("--nonce 1 --salt {}", "60".repeat(16))).code, 4);
    assert_eq!(balance(&dev, 3), BALANCE + 500);
}

#[test]
fn a_resend_does_not_say_of_a_declined_payment_with_no_salt_that_it_has_been_made() {
    let dev = Dev::start(&["--shards", "1"]);
    let pay = |flags: &str| run(&mut dev.command_line(&format!("pay 1 3 99999999 {flags}")));
    assert_eq!(pay("--nonce 0").code, 3);
    let salted = pay(&format!("--nonce 0 --salt {}", "5f".repeat(16)));
    assert!(salted.code == 9 && !salted.said.contains("been made"), "{salted}");
}

#[test]
fn a_command_that_can_no_longer_name_its_nonce_does_not_take_another() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    proxy.treat(|_| Treatment::Refuse);
    let mut command = proxy.kedge("pay 1 3 250 --timeout 400");
    command.env("TMPDIR", proxy.elsewhere());
    let mut first = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    // As with `2>&1 | head -1`, only the first line is read.
    let mut said = String::new();
    BufReader::new(first.0.stderr.take().unwrap()).read_line(&mut said).unwrap();
    dev.ask("pay 1 2 5");
    proxy.treat(|_| Treatment::Pass);
    let code = first.wait().code();

    let again = run(&mut dev.command_line(resend(&said).trim_end_matches(" --timeout 6")));
    assert_eq!(again.code, 4, "{again}");
    assert_eq!((code, balance(&dev, 3)), (Some(4), BALANCE), "it was called safe to pay anew");
}

/// Starts a payment of 250 from 1 to 3, which the proxy refuses. Gives the resend that it first names.
fn refused_for_now(proxy: &Proxy) -> (Process, Lines, String) {
    proxy.treat(|_| Treatment::Refuse);
    let mut command = proxy.kedge("pay 1 3 250 --timeout 400");
    command.env("TMPDIR", proxy.elsewhere());
    let mut first = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let said = Lines::of(first.0.stderr.take().unwrap());
    let line = resend(&said.expect("to send it again")).replace(" --timeout 6", "");
    (first, said, line)
}

#[test]
fn a_run_that_has_lost_its_nonce_takes_no_other_and_its_resend_says_the_same() {
    let dev = Dev::start(&[]);
    let proxy = Proxy::start(&dev);
    for (round, rival, code) in [(1, "pay 1 5 250", 4), (2, "pay 1 3 250 --nonce 2", 9)] {
        let (mut first, _said, line) = refused_for_now(&proxy);
        first.signal(Signal::STOP);
        dev.ask(rival);
        dev.ask("pay 1 5 1");
        proxy.treat(|_| Treatment::Pass);
        first.signal(Signal::CONT);
        assert_eq!(first.wait().code(), Some(code));

        // The second time, the lost nonce is in an earlier home.
        if round == 2 {
            dev.ask("move 1 --to 0");
        }
        let again = run(&mut dev.command_line(&line));
        assert_eq!(again.code, code, "{again}");
    }
    assert_eq!(balance(&dev, 3), BALANCE + 250);
}

#[test]
fn a_resend_that_lost_its_nonce_does_not_take_a_later_payment_of_another_caller_for_its_own() {
    let dev = Dev::start(&["--shards", "1"]);
    (0..3).for_each(|_| drop(dev.ask("pay 1 3 250")));
    let resend = format!("pay 1 3 250 --nonce 0 --salt {}", "5f".repeat(16));
    assert_eq!(run(&mut dev.command_line(&resend)).code, 4);
}

#[test]
fn a_resend_does_not_call_a_payment_unpaid_while_its_first_run_can_still_make_it() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let (mut first, _said, line) = refused_for_now(&proxy);
    first.signal(Signal::STOP);
    dev.ask("pay 1 2 5");
    let again = run(&mut dev.command_line(&line));
    proxy.treat(|_| Treatment::Pass);
    first.signal(Signal::CONT);
    first.wait();
    let is_paid = balance(&dev, 3) > BALANCE;
    assert!(again.code != 4 || !is_paid, "it was called safe to pay anew: {again}");
}

#[test]
fn a_run_that_has_lost_its_nonce_leaves_no_later_order_on_its_way() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let (mut first, _said, line) = refused_for_now(&proxy);
    dev.ask("pay 1 2 5");
    proxy.treat(|it| if it.0[0].id().nonce.0 == 0 { Treatment::Pass } else { Treatment::Hold });
    eventually("it has ended", || {
        assert!(!proxy.is_holding(), "it has signed a later nonce");
        first.0.try_wait().unwrap()
    });
    let codes = [&line, "pay 1 3 250 --nonce 0"].map(|it| run(&mut dev.command_line(it)).code);
    assert_eq!((codes, proxy.is_holding(), balance(&dev, 3)), ([4, 4], false, BALANCE));
}

#[test]
fn a_resend_on_another_machine_and_its_first_run_agree_that_a_payment_is_unpaid() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    for rival in ["pay 1 2 5", "cancel 1 1"] {
        let (mut first, _said, line) = refused_for_now(&proxy);
        first.signal(Signal::STOP);
        dev.ask(rival);
        let again = run(dev.command_line(&line).env("TMPDIR", dev.path()));
        proxy.treat(|_| Treatment::Pass);
        first.signal(Signal::CONT);
        assert_eq!((again.code, first.wait().code().unwrap()), (4, 4), "{again}");
    }
    assert_eq!(balance(&dev, 3), BALANCE);
}

#[test]
fn a_run_that_is_refused_does_not_call_a_payment_unpaid_that_its_resend_has_made() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    proxy.treat(|_| Treatment::Refuse);
    let mut command = proxy.kedge("pay 1 3 250 --timeout 20");
    let mut first = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let said = Lines::of(first.0.stderr.take().unwrap());
    let line = resend(&said.expect("to send it again")).replace(" --timeout 6", "");
    first.signal(Signal::STOP);
    dev.ask(&line);
    first.signal(Signal::CONT);
    assert_eq!((first.wait().code(), balance(&dev, 3)), (Some(6), BALANCE + 250));
}

#[test]
fn a_resend_with_no_salt_does_not_call_a_payment_unpaid_while_its_first_run_can_still_make_it() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let (mut first, _said, _) = refused_for_now(&proxy);
    first.signal(Signal::STOP);
    dev.ask("pay 1 2 5");
    let again = run(&mut dev.command_line("pay 1 3 250 --nonce 0"));
    proxy.treat(|_| Treatment::Pass);
    first.signal(Signal::CONT);
    let is_paid = first.wait().success();
    assert!(again.code != 4 || !is_paid, "it was called safe to pay anew: {again}");
}

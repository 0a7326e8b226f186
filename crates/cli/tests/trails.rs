//! A resend says that paying anew is safe only if its first run is sure to go no further, whatever has
//! become of the folder in which the two settle that.

mod common;
mod proxy;

use std::{
    fs,
    io::Write,
    path::PathBuf,
    process::{Command, Stdio},
};

use common::{BALANCE, Dev, Lines, Process, eventually, succeed};
use proxy::{Ending, Proxy, Treatment, balance, run};
use rustix::process::{Signal, geteuid};

const BARE: &str = "pay 1 3 250 --nonce 0";

/// A run that is to pay 250 from 1 to 3 with nonce 0, and is paused.
struct Paused {
    first: Process,
    _said: Lines,
    resend: String,
    proxy: Proxy,
    dev: Dev,
}

impl Paused {
    /// It has lost its nonce without knowing it.
    fn start() -> Self {
        let it = Self::refused(400);
        it.dev.ask("pay 1 2 5");
        it
    }

    /// Its nonce is still free.
    fn refused(timeout_s: u32) -> Self {
        let dev = Dev::start(&["--shards", "1"]);
        let proxy = Proxy::start(&dev);
        proxy.treat(|_| Treatment::Refuse);
        let mut command = proxy.kedge(&format!("pay 1 3 250 --timeout {timeout_s}"));
        command.env("TMPDIR", temp(&dev, "here")).stderr(Stdio::piped());
        let mut first = Process(command.spawn().unwrap());
        let said = Lines::of(first.0.stderr.take().unwrap());
        let line = said.expect("to send it again");
        let resend = format!("pay 1 3 250 {}", line.rsplit_once("add ").unwrap().1.trim());
        first.signal(Signal::STOP);
        Self { first, _said: said, resend, proxy, dev }
    }

    fn run(&self, line: &str, place: &str) -> Ending {
        run(self.dev.command_line(line).env("TMPDIR", temp(&self.dev, place)))
    }

    /// Lets the run go on, and gives whether it paid.
    fn wake(&mut self) -> bool {
        self.proxy.treat(|_| Treatment::Pass);
        self.first.signal(Signal::CONT);
        self.first.wait();
        balance(&self.dev, 3) > BALANCE
    }
}

fn temp(dev: &Dev, place: &str) -> PathBuf {
    let temp = dev.path().join(place);
    fs::create_dir_all(&temp).unwrap();
    temp
}

fn folder(dev: &Dev) -> PathBuf {
    temp(dev, "here").join(format!("kedge-pay-{}", geteuid().as_raw()))
}

fn links(dev: &Dev) -> Vec<PathBuf> {
    let all = fs::read_dir(folder(dev)).unwrap().map(|it| it.unwrap().path());
    all.filter(|it| !it.ends_with("mark")).collect()
}

#[test]
fn a_copy_of_the_folder_does_not_pass_for_the_first_runs() {
    let mut it = Paused::start();
    succeed(Command::new("cp").arg("-a").arg(folder(&it.dev)).arg(temp(&it.dev, "clone")));
    let again = it.run(&it.resend, "clone");
    assert_eq!((again.code, it.wake()), (9, true), "{again}");
}

#[test]
fn a_run_that_its_resend_has_stopped_stays_stopped_if_the_folder_is_emptied() {
    let mut it = Paused::start();
    let again = it.run(&it.resend, "here");
    fs::remove_dir_all(folder(&it.dev)).unwrap();
    assert_eq!(it.run("pay 2 4 1", "here").code, 0);
    assert_eq!((again.code, it.wake()), (4, false), "{again}");
}

#[test]
fn a_stream_that_has_outlived_the_folder_still_goes_on_from_a_lost_nonce() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    let mut command = proxy.kedge("pay --stdin --timeout 400");
    command.env("TMPDIR", temp(&dev, "here")).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut stream = Process(command.spawn().unwrap());
    let (mut lines, said) = (stream.0.stdin.take().unwrap(), stream.0.stderr.take().unwrap());
    let said = Lines::of(said);
    writeln!(lines, "2 4 1").unwrap();
    eventually("the first line is paid", || (balance(&dev, 4) > BALANCE).then_some(()));
    fs::remove_dir_all(folder(&dev)).unwrap();

    proxy.treat(|_| Treatment::Refuse);
    writeln!(lines, "1 3 250").unwrap();
    said.expect("sending 1/0");
    dev.ask("pay 1 2 5");
    proxy.treat(|_| Treatment::Pass);
    drop(lines);
    assert_eq!((stream.wait().code(), balance(&dev, 3)), (Some(0), BALANCE + 250));
    assert_eq!(fs::read_dir(folder(&dev)).unwrap().count(), 1, "only the mark should be left");
}

#[test]
fn a_resend_with_no_salt_does_not_call_a_payment_unpaid_that_took_a_later_nonce() {
    let mut it = Paused::start();
    assert!(it.wake());
    assert_eq!([it.run(BARE, "here").code, it.run(BARE, "elsewhere").code], [9, 9]);
    assert_eq!(it.run("pay 1 3 250 --reference other --nonce 0", "here").code, 4);
}

#[test]
fn a_resend_with_no_salt_does_not_call_a_payment_unpaid_whose_later_order_is_on_its_way() {
    let it = Paused::start();
    it.proxy.treat(|it| if it.0[0].id().nonce.0 == 0 { Treatment::Pass } else { Treatment::Hold });
    it.first.signal(Signal::CONT);
    eventually("the later order has left", || it.proxy.is_holding().then_some(()));
    let again = it.run(BARE, "here");
    assert!(again.code == 9 && again.said.contains("--salt"), "it can still be paid: {again}");
}

/// What is left of CL42.
#[test]
#[should_panic(expected = "it was called safe to pay anew")]
fn a_resend_with_no_salt_on_another_machine_does_not_call_a_payment_unpaid_that_can_still_be_made()
{
    let mut it = Paused::start();
    let again = it.run(BARE, "elsewhere");
    assert!(again.code != 4 || !it.wake(), "it was called safe to pay anew: {again}");
}

/// What is left of CL42. A clone of a running machine comes to the same: the mark is right, and the
/// run does not see the resend's link.
#[test]
#[should_panic(expected = "it was called safe to pay anew")]
fn a_run_that_its_resend_has_stopped_stays_stopped_if_a_cleaner_spares_only_the_mark() {
    let mut it = Paused::start();
    let again = it.run(&it.resend, "here");
    links(&it.dev).iter().for_each(|link| fs::remove_file(link).unwrap());
    assert!(again.code != 4 || !it.wake(), "it was called safe to pay anew: {again}");
}

/// What is left of CL42.
#[test]
#[should_panic(expected = "it was called unpaid")]
fn a_run_that_is_refused_does_not_call_a_payment_unpaid_that_was_made_from_another_machine() {
    let mut it = Paused::refused(30);
    // It bears with refusals for nine seconds. A long pause could make it doubt for another reason.
    it.first.signal(Signal::CONT);
    assert_eq!(it.run(&it.resend, "elsewhere").code, 0);
    let code = it.first.wait().code();
    assert_eq!(balance(&it.dev, 3), BALANCE + 250);
    assert_ne!(code, Some(4), "it was called unpaid");
}

/// What is left of CL42.
#[test]
#[should_panic(expected = "links are left")]
fn a_resend_of_a_payment_that_is_in_the_ledger_leaves_no_link() {
    let mut it = Paused::refused(400);
    assert!(it.wake());
    assert_eq!(it.run(&it.resend, "here").code, 0);
    assert!(links(&it.dev).is_empty(), "links are left");
}

//! What `kedge pay` says is true whatever runs beside it, and commands on one machine take turns.

use std::{
    fs,
    io::Write,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::PathBuf,
    process::Stdio,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Instant,
};

use rustix::{
    fs::{FlockOperation, fcntl_lock},
    process::Signal,
};

use crate::{
    common::{BALANCE, Dev, Lines, PATIENCE, Process},
    proxy::{Ending, Proxy, Treatment, balance, run},
};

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

    /// Lets the run go on, and gives its exit code.
    fn finish(&mut self) -> i32 {
        self.proxy.treat(|_| Treatment::Pass);
        self.first.signal(Signal::CONT);
        self.first.wait().code().unwrap()
    }

    /// Lets the run go on, and gives whether it paid.
    fn wake(&mut self) -> bool {
        self.finish();
        balance(&self.dev, 3) > BALANCE
    }
}

fn temp(dev: &Dev, place: &str) -> PathBuf {
    let temp = dev.path().join(place);
    fs::create_dir_all(&temp).unwrap();
    temp
}

fn files(dev: &Dev) -> Vec<PathBuf> {
    fs::read_dir(temp(dev, "here")).unwrap().map(|it| it.unwrap().path()).collect()
}

#[test]
fn a_run_does_not_pay_again_after_a_resend_with_no_salt_has_taken_its_nonce() {
    let mut it = Paused::refused(400);
    assert_eq!(it.run(BARE, "elsewhere").code, 0);
    assert_eq!((it.finish(), balance(&it.dev, 3)), (9, BALANCE + 250));
}

#[test]
fn a_run_does_not_pay_again_after_a_resend_with_other_terms_has_taken_its_nonce() {
    let mut it = Paused::refused(400);
    assert_eq!(it.run(&format!("{} --reference rent", it.resend), "elsewhere").code, 0);
    assert_eq!((it.finish(), balance(&it.dev, 3)), (9, BALANCE + 250));
}

#[test]
fn a_run_does_not_take_the_payment_of_a_twin_on_another_machine_for_its_own() {
    let mut it = Paused::refused(400);
    assert_eq!(it.run("pay 1 3 250", "elsewhere").code, 0);
    assert_eq!((it.finish(), balance(&it.dev, 3)), (4, BALANCE + 250));
}

#[test]
fn a_run_and_the_resend_that_made_its_payment_both_succeed() {
    let mut it = Paused::refused(400);
    assert_eq!(it.run(&it.resend, "here").code, 0);
    assert_eq!((it.finish(), balance(&it.dev, 3)), (0, BALANCE + 250));
}

#[test]
fn a_line_of_a_stream_is_not_paid_after_its_resend_has_called_it_unpaid() {
    let dev = Dev::start(&["--shards", "1"]);
    let proxy = Proxy::start(&dev);
    proxy.treat(|_| Treatment::Refuse);
    let mut command = proxy.kedge("pay --stdin --timeout 400");
    command.env("TMPDIR", temp(&dev, "here")).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut stream = Process(command.spawn().unwrap());
    let (mut lines, said) = (stream.0.stdin.take().unwrap(), stream.0.stderr.take().unwrap());
    let said = Lines::of(said);
    writeln!(lines, "1 3 250").unwrap();
    said.expect("sending 1/0");
    dev.ask("pay 1 2 5");
    assert_eq!(run(&mut dev.command_line(BARE)).code, 4);
    proxy.treat(|_| Treatment::Pass);
    drop(lines);
    assert_eq!((stream.wait().code(), balance(&dev, 3)), (Some(4), BALANCE));
    said.expect("line 1, sent as 1/0: conflict");
}

#[test]
fn a_run_that_is_paused_holds_up_one_command_and_fails_none() {
    let mut it = Paused::refused(400);
    let mut hasty = it.dev.kedge(&["pay", "1", "2", "5", "--timeout", "30"]);
    let hasty = run(hasty.env("TMPDIR", temp(&it.dev, "here")));
    assert_eq!((hasty.code, files(&it.dev).len()), (0, 0), "{hasty}");
    assert_eq!((it.finish(), balance(&it.dev, 3)), (4, BALANCE));
}

#[test]
fn commands_that_have_waited_for_a_paused_run_still_take_turns() {
    let it = Paused::refused(400);
    let start = |_| {
        let mut command = it.dev.kedge(&["pay", "1", "2", "5", "--timeout", "40"]);
        command.env("TMPDIR", temp(&it.dev, "here")).stdout(Stdio::null()).stderr(Stdio::null());
        Process(command.spawn().unwrap())
    };
    let waiting = Vec::from_iter((0..30).map(start));
    let paid = waiting.into_iter().map(|mut it| it.wait()).filter(|it| it.success()).count() as u64;
    assert_eq!(balance(&it.dev, 2), BALANCE + 5 * paid);
    assert_eq!(paid, 30, "not all were paid");
}

/// If both removed it, the slower would remove the lock of whoever has the next turn.
#[test]
fn a_command_leaves_a_stuck_lock_to_another_that_is_about_to_remove_it() {
    let it = Paused::refused(400);
    let lock = fs::File::options().write(true).open(files(&it.dev).pop().unwrap()).unwrap();
    fcntl_lock(&lock, FlockOperation::LockExclusive).unwrap();
    let mut hasty = it.dev.kedge(&["pay", "1", "2", "5", "--timeout", "2"]);
    let hasty = run(hasty.env("TMPDIR", temp(&it.dev, "here")));
    assert_eq!(lock.metadata().unwrap().nlink(), 1, "it was removed: {hasty}");
}

#[test]
fn a_command_does_not_wait_for_a_lock_that_another_user_could_hold() {
    let it = Paused::refused(400);
    let lock = files(&it.dev).pop().unwrap();
    fs::set_permissions(&lock, fs::Permissions::from_mode(0o666)).unwrap();
    let mut command = it.dev.kedge(&["pay", "1", "2", "5", "--timeout", "30"]);
    assert_eq!(run(command.env("TMPDIR", temp(&it.dev, "here"))).code, 0);
    assert_eq!(fs::metadata(lock).ok().map(|it| it.len()), Some(0), "it asked for its turn");
}

#[test]
fn a_command_pays_though_it_has_no_temporary_folder() {
    let dev = Dev::start(&["--shards", "1"]);
    let ending = run(dev.command_line("pay 1 3 250").env("TMPDIR", dev.path().join("absent")));
    assert_eq!((ending.code, balance(&dev, 3)), (0, BALANCE + 250), "{ending}");
}

#[test]
fn single_payments_and_a_file_get_their_turns_beside_a_stream_that_never_rests() {
    let dev = Dev::start(&["--shards", "1"]);
    let payouts: String = (0..30).map(|it| format!("1,4,1,run-{it}\n")).collect();
    fs::write(dev.path().join("due.csv"), format!("payer,payee,amount,reference\n{payouts}"))
        .unwrap();
    let mut command = dev.command_line("pay --stdin --wait acknowledged");
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    let mut stream = Process(command.spawn().unwrap());
    let (mut lines, is_over) = (stream.0.stdin.take().unwrap(), &AtomicBool::new(false));
    let (mut file, mut single) =
        (dev.command_line("pay --file due.csv --allow-equal-lines"), dev.command_line("pay 1 3 1"));
    // Long lines keep the pipe's backlog short.
    let line = format!("{:<200}\n", "1 2 1");
    let (file, singles) = thread::scope(|scope| {
        scope.spawn(move || {
            let began = Instant::now();
            while !is_over.load(Ordering::Relaxed) && lines.write_all(line.as_bytes()).is_ok() {
                assert!(began.elapsed() < PATIENCE, "the others never had their turns");
            }
        });
        let file = scope.spawn(|| run(&mut file).code);
        let singles = [(); 10].map(|()| run(&mut single).code);
        let file = file.join();
        is_over.store(true, Ordering::Relaxed);
        (file.unwrap(), singles)
    });
    assert_eq!((stream.wait().code(), file, singles), (Some(0), 0, [0; 10]));
    assert_eq!([balance(&dev, 3), balance(&dev, 4)], [BALANCE + 10, BALANCE + 30]);
}

#[test]
fn a_resend_with_no_salt_on_another_machine_does_not_call_a_payment_unpaid_that_can_still_be_made()
{
    let mut it = Paused::start();
    let again = it.run(BARE, "elsewhere");
    assert!(again.code != 4 || !it.wake(), "it was called safe to pay anew: {again}");
}

#[test]
fn a_run_does_not_make_a_payment_that_its_resend_has_called_unpaid_whatever_a_cleaner_removes() {
    let mut it = Paused::start();
    let again = it.run(&it.resend, "here");
    files(&it.dev).iter().for_each(|file| fs::remove_file(file).unwrap());
    assert_eq!((again.code, it.wake()), (4, false), "{again}");
}

#[test]
fn a_run_that_is_refused_does_not_call_a_payment_unpaid_that_was_made_from_another_machine() {
    let mut it = Paused::refused(30);
    // It bears with refusals for nine seconds. A long pause could make it doubt for another reason.
    it.first.signal(Signal::CONT);
    assert_eq!(it.run(&it.resend, "elsewhere").code, 0);
    let code = it.first.wait().code();
    assert_eq!(balance(&it.dev, 3), BALANCE + 250);
    assert_ne!(code, Some(4), "it was called unpaid");
}

#[test]
fn a_resend_of_a_payment_that_is_in_the_ledger_leaves_no_file() {
    let mut it = Paused::refused(400);
    assert!(it.wake());
    assert_eq!(it.run(&it.resend, "here").code, 0);
    assert!(files(&it.dev).is_empty(), "files are left");
}

/// CL53.
#[test]
fn a_resend_with_no_salt_does_not_take_the_payment_of_a_twin_for_its_own() {
    let mut it = Paused::refused(400);
    assert_eq!(it.run("pay 1 3 250", "elsewhere").code, 0);
    assert_eq!((it.finish(), balance(&it.dev, 3)), (4, BALANCE + 250));
    let again = it.run(BARE, "here");
    assert_eq!(again.code, 9, "two callers were told that they had paid: {again}");
}

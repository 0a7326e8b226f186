//! A ledger whose object store is a real S3 server.

use std::{
    fs,
    time::{Duration, Instant},
};

use rustix::process::Signal;

use crate::{
    common::refuse,
    evicted::{await_alarm, await_calm, await_eviction, evicting, old_answers, pay, status},
    seaweedfs::{Fault, KEY_ID, S3, SECRET},
};

#[test]
fn payments_go_on_and_no_old_answer_changes_while_s3_is_slow_down_or_corrupt() {
    let s3 = S3::start();
    let mut dev = evicting(&s3.settings());
    dev.ask("pay 1 2 7 --reference june --wait final");
    let before = old_answers(&dev);
    await_eviction(&dev);
    assert_eq!(old_answers(&dev), before);

    s3.set(Fault::Slow(Duration::from_secs(5)));
    let began = Instant::now();
    pay(&dev, 10);
    assert!(began.elapsed() < Duration::from_secs(50), "each payment has waited for the store");
    await_alarm(&dev, "final blocks are not in the object store");

    for (fault, alarm) in [(Fault::Down, "the object store fails"), (Fault::Corrupt, "is damaged")]
    {
        s3.set(fault);
        pay(&dev, 10);
        await_alarm(&dev, alarm);
        assert_eq!(dev.ask("balance 2")["accounts"][0]["balance"], "1000007");
        let statement = dev.kedge(&["statement", "2", "--timeout", "2"]).output().unwrap();
        assert!(!statement.status.success(), "{fault:?}: {statement:?}");
    }
    s3.set(Fault::None);
    await_calm(&dev);
    assert_eq!(old_answers(&dev), before);
    dev.ask("audit");

    // The server quotes the key's id when it refuses a signature.
    dev.stop(Signal::TERM);
    let text = fs::read_to_string(s3.credentials()).unwrap();
    fs::write(s3.credentials(), text.replace(SECRET, &format!("{SECRET}x"))).unwrap();
    dev.resume(&[]);
    await_alarm(&dev, "SignatureDoesNotMatch");
    let logs = fs::read_dir(dev.path().join("logs")).unwrap().flatten();
    for text in logs.map(|it| fs::read_to_string(it.path()).unwrap()).chain([status(&dev)]) {
        assert!(!text.contains(KEY_ID) && !text.contains(SECRET), "{text}");
    }

    dev.stop(Signal::TERM);
    fs::remove_file(s3.credentials()).unwrap();
    refuse(&mut dev.node("shard-0-0").command(), "credentials.toml");
}

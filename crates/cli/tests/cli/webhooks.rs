//! Relays on a restored ledger. `testing/web/test_webhooks.py` covers their deliveries.

use std::fs;

use crate::{
    common::{Dev, Process, eventually, kedge},
    treasury::restored,
};

#[test]
fn a_relay_whose_file_is_older_than_a_restore_starts_at_the_beginning() {
    let dev = Dev::start(&[]);
    let file = "cluster = 'cluster.toml'\n\
                [[endpoint]]\nname = 'shop'\nurl = 'http://127.0.0.1:0/'\nsecrets = ['secret']";
    fs::write(dev.path().join("webhooks.toml"), file).unwrap();
    dev.ask("backup backup");
    let old = dev.into_folder();
    let dev =
        restored(&old, "--genesis operator/genesis.bin --accounts-seed operator/accounts.seed");
    fs::rename(old.path().join("webhooks.toml"), dev.path().join("webhooks.toml")).unwrap();
    fs::write(dev.path().join("secret"), format!("whsec_{}", "A".repeat(44))).unwrap();

    let mut relay = kedge(["webhooks", "--config", "webhooks.toml", "--state", "cursors"]);
    let _relay = Process(relay.current_dir(dev.path()).spawn().unwrap());
    eventually("a cursor", || dev.path().join("cursors/shop.cursor").exists().then_some(()));
}

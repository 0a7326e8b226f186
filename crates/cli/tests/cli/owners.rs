//! `kedge open` gives an account only to a public key that was meant for it.

use std::fs;

use kedge_client::{read_seed, write_seed};
use kedge_files::{PUBLIC, SECRET, write_file};
use kedge_ledger::{PublicKey, SecretKey};
use serde_json::json;

use crate::common::{Dev, kedge, refuse, succeed};

fn refuse_as_owner(dev: &Dev, secret: [u8; 32], reason: &str) {
    let secret = hex::encode(secret);
    let output = dev.command_line(&format!("open 500 --owner public:{secret}")).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && said.contains(reason), "{said}");
    assert!(!said.contains(&secret), "the secret is in the error");
}

/// A secret of any bytes, as other tools and earlier releases draw them.
fn secret_that(looks: impl Fn(&PublicKey) -> bool) -> [u8; 32] {
    (0..=u8::MAX).map(|byte| PublicKey([byte; 32])).find(looks).unwrap().0
}

#[test]
fn a_secret_key_is_never_published_as_an_owner() {
    let dev = Dev::start(&["--shards", "1"]);
    let mut files = Vec::from_iter((0..30).map(|number| format!("{number}.key")));
    for file in &files {
        succeed(kedge(["key", "new", file]).current_dir(dev.path()));
    }
    files
        .extend(["operator.key", "accounts.seed", "nodes.seed"].map(|it| format!("operator/{it}")));
    for file in files {
        let secret = read_seed(&dev.path().join(&file)).unwrap();
        assert!(PublicKey(secret).is_weak(), "a block could hold {file} as an owner");
        refuse_as_owner(&dev, secret, "may be a secret");
    }
    refuse_as_owner(&dev, secret_that(|it| !it.is_weak() && !it.is_valid()), "may be a secret");

    let ambiguous = secret_that(PublicKey::is_valid);
    write_seed(&dev.path().join("old.key"), &ambiguous).unwrap();
    refuse_as_owner(&dev, ambiguous, "the secret key in ./old.key");
    fs::rename(dev.path().join("old.key"), dev.path().join("operator/accounts.seed")).unwrap();
    refuse_as_owner(&dev, ambiguous, "this ledger's own secrets");
    let elsewhere = hex::encode(SecretKey::from_seed([1; 32]).public().0);
    for unmarked in [format!("secret:{elsewhere}"), elsewhere] {
        refuse(&mut dev.command_line(&format!("open 500 --owner {unmarked}")), "may be a secret");
    }
    refuse(&mut dev.command_line("balance 500"), "does not exist");

    let public = succeed(kedge(["key", "show", "0.key"]).current_dir(dev.path()));
    fs::write(dev.path().join("0.pub"), &public).unwrap();
    assert_eq!(dev.ask(&format!("open 500 --owner {public}"))["open"], json!([500]));
}

#[test]
fn a_saved_public_key_is_not_taken_for_a_secret() {
    let folder = tempfile::tempdir().unwrap();
    let show = |name: &str, content: &str, mode| {
        let file = folder.path().join(name);
        write_file(&file, content, mode).unwrap();
        kedge(["key", "show", file.to_str().unwrap()])
    };
    let public = succeed(kedge(["key", "new", "new.key"]).current_dir(&folder));
    for (name, mode) in [
        ("alice.pub", PUBLIC),
        ("alice.pub", SECRET),
        ("public.key", PUBLIC),
        ("public.key", SECRET),
    ] {
        let digits = public.strip_prefix("public:").unwrap();
        refuse(&mut show(name, digits, mode), "seems to hold a public key");
    }

    let secret = fs::read_to_string(folder.path().join("new.key")).unwrap();
    assert_eq!(succeed(&mut show("mounted", &secret, PUBLIC)), public);
    fs::remove_file(folder.path().join("new.key")).unwrap();
    refuse(&mut show("saved.key", &public, SECRET), "it holds a public key");

    // Only its file tells such a secret from a public key whose own secret is elsewhere.
    let old = secret_that(PublicKey::is_valid);
    succeed(&mut show("old.key", &hex::encode(old), SECRET));
    refuse(&mut show("saved", &hex::encode(old), SECRET), "write `secret:` before its digits");
    let shown = succeed(&mut show("saved", &format!("secret: {}\n", hex::encode(old)), SECRET));
    assert_eq!(shown.trim(), SecretKey::from_seed(old).public().to_string());
}

#[test]
fn numbers_that_xargs_reads_from_a_windows_file_are_taken_as_from_a_clean_one() {
    let dev = Dev::start(&["--shards", "1"]);
    let words = "\u{feff}700\r 701\r \r 702\r";
    assert_eq!(dev.ask(&format!("open {words}"))["open"], json!([700, 701, 702]));
    assert_eq!(dev.ask(&format!("balance {words}")), dev.ask("balance 700 701 702"));
}

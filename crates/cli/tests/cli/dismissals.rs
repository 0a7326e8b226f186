//! Dismissals that are cut short, or run again.

use crate::{
    common::{Dev, eventually, kedge, refuse, succeed},
    currencies::rights,
};

const FIRST: u64 = 1 << 32;

/// Appoints a custodian, and gives its public key.
fn custodian(dev: &Dev, name: &str, first_lane: u64, rows: u32) -> String {
    let public = succeed(kedge(["key", "new", &format!("{name}.key")]).current_dir(dev.path()));
    dev.ask(&format!(
        "teller init {name} --key {name}.key --first-lane {first_lane} --rows {rows}"
    ));
    public.trim().to_owned()
}

fn is_officer(dev: &Dev, lane: u64) -> bool {
    rights(dev, FIRST + lane).unwrap().freeze
}

#[test]
fn a_shard_that_is_short_of_disk_stops_no_dismissal_on_another() {
    let dev = Dev::start(&[]);
    custodian(&dev, "stolen", FIRST, 2);
    let _short = Vec::from_iter((0..5).map(|seat| {
        let mut node = dev.node(&format!("shard-1-{seat}"));
        node.kill();
        node.argv.extend(["--set".into(), format!("disk.reserve_bytes={}", 1u64 << 50)]);
        node.restart()
    }));
    let mut read = dev.command_line("balance 1");
    eventually("it serves reads", || read.output().unwrap().status.success().then_some(()));

    let mut dismiss = kedge(["teller", "dismiss", &FIRST.to_string(), "--timeout", "20"]);
    refuse(dismiss.arg("--cluster").arg(dev.cluster_file()), "run this again");
    assert_eq!([0, 1, 4096, 4097].map(|it| is_officer(&dev, it)), [false, true, false, true]);
}

#[test]
fn a_dismissal_that_is_run_again_spares_the_custodian_that_has_its_lane_by_then() {
    let dev = Dev::start(&["--shards", "1"]);
    custodian(&dev, "old", FIRST, 1);
    let new = custodian(&dev, "new", FIRST + 4096, 1);
    dev.ask(&format!("teller dismiss {FIRST}"));
    dev.ask(&format!("account rekey {} --owner {new} --key old.key", FIRST + 1));
    refuse(&mut dev.command_line(&format!("teller dismiss {}", FIRST + 1)), "has no rights");
    assert!(is_officer(&dev, 4096) && is_officer(&dev, 8191));
}

#[test]
fn a_dismissal_does_not_succeed_while_its_key_can_still_make_money() {
    let dev = Dev::start(&["--shards", "1"]);
    custodian(&dev, "stolen", FIRST, 1);
    dev.ask("allow-debts");
    let opened = dev.ask("teller init lending --credit --rows 1 --key stolen.key");
    let lending = opened["first_lane"].as_u64().unwrap();

    let advice = format!("kedge teller dismiss {lending}");
    refuse(&mut dev.command_line(&format!("teller dismiss {FIRST}")), &advice);
    assert!(!is_officer(&dev, 0) && rights(&dev, lending).unwrap().credit);
    assert_eq!(dev.ask(&format!("teller dismiss {lending}"))["dismissed"], 4096);
    assert!(!rights(&dev, lending).unwrap().credit);
}

//! No command destroys a file that was named by mistake.

use std::fs;

use crate::common::{Dev, kedge, refuse, succeed};

#[test]
fn an_output_replaces_its_own_kind_and_never_a_key_or_an_input() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(kedge(["key", "new", "owner.key"]).current_dir(dev.path()));
    fs::write(dev.path().join("trace.csv"), "at_us,from,to,amount\n0,3,4,5\n").unwrap();
    dev.ask("pay 1 2 5 --wait final");
    let commands = [
        ("evidence payment 1 0 --out", "paid"),
        ("evidence balance 1 --out", "held"),
        ("bench --trace trace.csv --outcomes", "outcomes.csv"),
        ("bench --trace trace.csv --histograms", "histograms.json"),
    ];
    for victim in ["owner.key", "operator/genesis.bin", "cluster.toml", "nodes.json", "trace.csv"] {
        let before = fs::read(dev.path().join(victim)).unwrap();
        for (command, _) in commands {
            refuse(&mut dev.command_line(&format!("{command} {victim}")), "is left alone");
        }
        let mut node = kedge(["node", "--config", "nodes/main-0", "--pid-file", victim]);
        refuse(node.current_dir(dev.path()), "is not a pid file");
        assert_eq!(fs::read(dev.path().join(victim)).unwrap(), before, "{victim}");
    }
    let both = "bench --trace trace.csv --outcomes both --histograms ./both";
    refuse(&mut dev.command_line(both), "a file each");
    assert_eq!(dev.ask("balance 3")["accounts"][0]["nonce"], 0, "a refused bench has paid");

    for (command, output) in [commands, commands].concat() {
        dev.ask(&format!("{command} {output}"));
    }
    assert_eq!(fs::read_to_string(dev.path().join("outcomes.csv")).unwrap().lines().count(), 2);
}

#[test]
fn dev_leaves_a_nodes_file_that_it_did_not_write() {
    let dev = Dev::empty();
    fs::write(dev.path().join("nodes.json"), "mine").unwrap();
    refuse(&mut dev.command(), "did not make");
    assert_eq!(fs::read_to_string(dev.path().join("nodes.json")).unwrap(), "mine");
}

#[test]
fn restore_leaves_the_list_of_an_earlier_restore() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("backup backup");
    fs::create_dir(dev.path().join("new")).unwrap();
    fs::write(dev.path().join("new/settled.csv"), "earlier").unwrap();
    let line = "restore backup operator/topology.toml --genesis operator/genesis.bin --dir new";
    refuse(kedge(line.split(' ')).current_dir(dev.path()), "never overwritten");
    assert_eq!(fs::read_to_string(dev.path().join("new/settled.csv")).unwrap(), "earlier");
}

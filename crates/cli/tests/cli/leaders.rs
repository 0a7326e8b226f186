//! Choosing leaders on a running ledger: `kedge lead`, `kedge drain`, zones and priorities.

use serde_json::Value;

use crate::common::{Dev, Process, eventually, glance, refuse, succeed};

/// Shard 0, as `kedge status` has it.
fn shard(dev: &Dev) -> Value {
    let status: Value =
        serde_json::from_str(&glance(&mut dev.command_line("status --json"))).unwrap();
    status["shards"][0].clone()
}

fn leader(dev: &Dev) -> String {
    eventually("a leader", || shard(dev)["leader"].as_str().map(String::from))
}

fn follower(dev: &Dev) -> &'static str {
    if leader(dev) == "shard-0-0" { "shard-0-1" } else { "shard-0-0" }
}

#[test]
fn the_operator_can_move_a_lead_and_drain_a_member_until_it_restarts() {
    let dev = Dev::start(&["--shards", "1"]);
    let chosen = follower(&dev);
    for node in [chosen, "main-3", "main-4"] {
        assert_eq!(dev.ask(&format!("lead {node}"))["leader"], node);
    }
    assert_eq!(leader(&dev), chosen);

    dev.ask(&format!("drain {chosen}"));
    assert_ne!(leader(&dev), chosen);
    dev.ask("pay 1 2 3");
    assert!(glance(&mut dev.command_line("status")).contains(&format!("{chosen} is drained")));
    refuse(&mut dev.command_line(&format!("lead {chosen}")), "is drained");
    dev.ask(&format!("drain {chosen} --undo"));
    dev.ask(&format!("lead {chosen}"));

    dev.ask(&format!("drain {chosen}"));
    dev.node(chosen).kill();
    let _process = dev.node(chosen).restart();
    succeed(&mut dev.command_line(&format!("wait {chosen}")));
    dev.ask(&format!("lead {chosen}"));
}

#[test]
fn only_the_operator_can_move_a_lead_or_drain_a_member() {
    let dev = Dev::start(&["--shards", "1"]);
    let mut file = kedge_client::ClusterFile::load(&dev.cluster_file()).unwrap();
    file.token = succeed(&mut dev.command_line("token pay")).trim().parse().unwrap();
    file.save(&dev.cluster_file()).unwrap();
    for line in ["lead shard-0-1", "drain shard-0-1", "drain shard-0-1 --undo"] {
        refuse(&mut dev.command_line(line), "operate");
    }
}

#[test]
fn the_lead_goes_to_the_member_of_highest_priority_when_it_starts_and_status_shows_its_zone() {
    let dev = Dev::start(&["--shards", "1", "--set", "leadership.return_after_ms=200"]);
    let preferred = dev.node(follower(&dev));
    preferred.kill();
    let mut command = preferred.command();
    command.args(["--set", "leadership.priority=1", "--set", "zone=east"]);
    let _process = Process(command.spawn().unwrap());
    eventually("the lead to move", || (leader(&dev) == preferred.name).then_some(()));
    eventually("its zone", || {
        glance(&mut dev.command_line("status")).contains("east").then_some(())
    });
}

#[test]
fn a_ledger_in_three_regions_is_led_from_the_second_while_the_first_is_down() {
    let dev = Dev::start(&["--shards", "1", "--regions"]);
    let is_led_from = |seats: [usize; 2]| {
        seats.map(|seat| format!("shard-0-{seat}")).contains(&leader(&dev)).then_some(())
    };
    eventually("a leader in a", || is_led_from([0, 1]));
    let first = ["main-0", "main-1", "shard-0-0", "shard-0-1"].map(|it| dev.node(it));
    first.iter().for_each(|node| node.kill());
    succeed(&mut dev.command_line("pay 1 2 5"));
    eventually("a leader in b", || is_led_from([2, 3]));

    let _processes = first.each_ref().map(|node| node.restart());
    eventually("the lead to go home", || is_led_from([0, 1]));
}

//! Committees of real processes that go on without the members that are gone.

use rustix::process::Signal;

use crate::common::{Dev, Node, eventually, glance, refuse, succeed};

fn members(dev: &Dev) -> [Node; 5] {
    [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")))
}

fn await_line(dev: &Dev, line: &str) {
    eventually(line, || {
        glance(&mut dev.kedge(&["status"])).lines().find(|it| *it == line).map(drop)
    });
}

fn pay(dev: &Dev) {
    succeed(&mut dev.command_line("pay 1 2 5"));
}

#[test]
fn with_two_members_dead_a_survivor_may_be_killed_and_started() {
    let dev = Dev::start(&["--shards", "1"]);
    let [survivor, _, _, dead @ ..] = members(&dev);
    dead.iter().for_each(Node::kill);
    await_line(&dev, "excused: shard-0-3, shard-0-4");
    await_line(&dev, "not safe to stop: shard-0-0, shard-0-1, shard-0-2");
    pay(&dev);

    survivor.kill();
    let _restarted = survivor.restart();
    pay(&dev);

    let _back = dead.map(|node| node.restart());
    succeed(&mut dev.kedge(&["wait"]));
    eventually("all are active again", || {
        // It fails during an election, and then no leader says who is excused.
        let output = dev.kedge(&["status"]).output().ok().filter(|it| it.status.success())?;
        let status = String::from_utf8(output.stdout).unwrap();
        (!status.contains("excused") && !status.contains("not safe")).then_some(())
    });
}

#[test]
fn with_a_zone_silent_a_survivor_may_be_restarted_cleanly() {
    let dev = Dev::start(&["--shards", "1", "--set", "committee.excuse_silent_ms=3600000"]);
    let [survivor, _, _, zone @ ..] = members(&dev);
    zone.iter().for_each(|node| node.signal(Signal::STOP));
    pay(&dev);
    await_line(&dev, "not safe to stop: shard-0-0, shard-0-1, shard-0-2");

    survivor.signal(Signal::TERM);
    eventually("it stops", || (!survivor.is_alive()).then_some(()));
    let _restarted = survivor.restart();
    pay(&dev);
    zone.iter().for_each(Node::kill);
}

#[test]
fn once_a_silent_member_is_excused_all_the_others_may_be_killed_together() {
    for is_by_operator in [false, true] {
        let silence_ms = if is_by_operator { 3_600_000 } else { 2000 };
        let setting = format!("committee.excuse_silent_ms={silence_ms}");
        let dev = Dev::start(&["--shards", "1", "--set", &setting]);
        let [others @ .., silent] = members(&dev);
        refuse(&mut dev.kedge(&["excuse", "shard-0-4"]), "answers, so it is not gone");
        silent.signal(Signal::STOP);
        pay(&dev);
        if is_by_operator {
            succeed(&mut dev.kedge(&["excuse", "shard-0-4"]));
        }
        await_line(&dev, "excused: shard-0-4");
        pay(&dev);

        // They are frozen first, so that none sees another die.
        others.iter().for_each(|node| node.signal(Signal::STOP));
        others.iter().for_each(Node::kill);
        let _restarted = others.map(|node| node.restart());
        pay(&dev);
        silent.kill();
    }
}

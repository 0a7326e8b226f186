//! A member's `accounts.bin` goes missing, or is damaged.

use std::{fs, path::PathBuf};

use crate::common::{Dev, Node, eventually, refuse, succeed};

fn file_of(dev: &Dev, node: &Node) -> PathBuf {
    dev.path().join("nodes").join(&node.name).join(kedge_node::file::ACCOUNTS)
}

/// The members' files are links to one, so it must not be written in place.
fn replace(dev: &Dev, node: &Node, bytes: &[u8]) {
    let draft = dev.path().join("draft");
    fs::write(&draft, bytes).unwrap();
    fs::rename(draft, file_of(dev, node)).unwrap();
}

fn status(dev: &Dev) -> String {
    String::from_utf8(dev.kedge(&["status", "--json"]).output().unwrap().stdout).unwrap()
}

/// `kedge status` waits only a second for each node, so this asks until shard-0-2 has answered.
fn mentions_of_the_file(dev: &Dev) -> usize {
    eventually("the member answers", || {
        let text = status(dev);
        let all: serde_json::Value = serde_json::from_str(&text).ok()?;
        let has_answered = all["shards"][0]["members"][2]["status"].is_object();
        has_answered.then(|| text.matches("accounts.bin").count())
    })
}

#[test]
fn a_shard_starts_by_itself_once_the_file_that_all_its_members_lacked_is_back() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 5 --wait final");
    let members = [0, 1, 2, 3, 4].map(|seat| dev.node(&format!("shard-0-{seat}")));
    let sound = fs::read(file_of(&dev, &members[0])).unwrap();
    members.iter().for_each(Node::kill);
    members.iter().for_each(|it| fs::remove_file(file_of(&dev, it)).unwrap());
    let _restarted = members.each_ref().map(Node::restart);
    eventually("all five lack it", || {
        (status(&dev).matches("fetching every account").count() == 5).then_some(())
    });
    members.iter().for_each(|it| replace(&dev, it, &sound));
    dev.ask("pay 1 2 5 --wait final");
}

#[test]
fn a_damaged_file_fails_the_check_and_has_an_alarm_until_it_is_put_back() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 5 --wait final");
    let node = dev.node("shard-0-2");
    let sound = fs::read(file_of(&dev, &node)).unwrap();
    let mut damaged = sound.clone();
    damaged[sound.len() / 2] ^= 1;
    node.kill();
    replace(&dev, &node, &damaged);
    refuse(node.command().arg("--check"), "accounts.bin");

    let restarted = node.restart();
    succeed(&mut dev.command_line("wait shard-0-2"));
    assert_eq!(mentions_of_the_file(&dev), 1);
    drop(restarted);
    refuse(node.command().arg("--check"), "accounts.bin");

    replace(&dev, &node, &sound);
    succeed(node.command().arg("--check"));
    let _restarted = node.restart();
    succeed(&mut dev.command_line("wait shard-0-2"));
    assert_eq!(mentions_of_the_file(&dev), 0);
}

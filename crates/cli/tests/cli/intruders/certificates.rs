//! Machines that have been replaced, and clocks by which certificates have expired.

use std::{
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use kedge_api::proto::{self, ledger_client::LedgerClient, node_client::NodeClient};
use kedge_ledger::{Generation, SecretKey};
use kedge_service::Request;
use rustix::process::Signal;

use super::{
    nodes::{Impostor, replace_with_fence},
    *,
};
use crate::common::{Process, eventually, kedge, refuse};

/// Kills `node`, has it replaced, and listens at its address with its old certificate.
fn replace_and_steal(dev: &Dev, node: &str, replace: impl FnOnce()) -> (Impostor, Runtime) {
    let mut thief = Impostor::default();
    thief.status = Some(status(dev, node).unwrap());
    dev.node(node).kill();
    let path = |file| dev.path().join("nodes").join(node).join(file);
    let read = || ["certificate.pem", "tls.key"].map(|it| (path(it), fs::read(path(it)).unwrap()));
    let write = |files: [_; 2]| files.map(|(path, bytes)| fs::write(path, bytes).unwrap());
    let stolen = read();
    replace();
    let new = read();
    write(stolen);
    let running = thief.listen_as(dev, node);
    write(new);
    (thief, running)
}

fn replace_dead(dev: &Dev, node: &str) -> String {
    eventually("it can be replaced", || {
        let mut replace = kedge(["replace", "--old-machine-is-off", "--node", node, "--dir"]);
        let output = replace.arg(dev.path()).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stderr).unwrap())
    })
}

/// Runs `kedge revoke NODE` until that node alone has not confirmed.
fn revoke_everywhere(dev: &Dev, node: &str) {
    eventually("every other node has heard", || {
        let output = dev.kedge(&["revoke", node, "--timeout", "2", "--json"]).output().unwrap();
        let said: serde_json::Value = serde_json::from_slice(&output.stdout).ok()?;
        (said["unconfirmed"] == serde_json::json!([node])).then_some(())
    });
}

/// The console's overview has a door ask every node.
fn overview_at(dev: &Dev, door: &str) -> String {
    let cluster = dev.cluster();
    let mut socket = std::net::TcpStream::connect(&cluster.nodes[&door.parse().unwrap()]).unwrap();
    let headers = format!("authorization: Bearer {}\r\nconnection: close", cluster.token);
    let request = format!("GET /console/overview HTTP/1.1\r\nhost: localhost\r\n{headers}\r\n\r\n");
    std::io::Write::write_all(&mut socket, request.as_bytes()).unwrap();
    std::io::read_to_string(socket).unwrap()
}

#[test]
fn a_front_door_shows_no_token_to_a_replaced_member_or_verifier() {
    let dev = Dev::start(&["--shards", "1", "--verifiers", "1"]);
    let mut successors = Vec::new();
    for node in ["shard-0-4", "verifier-5"] {
        let (thief, running) = replace_and_steal(&dev, node, || drop(replace_dead(&dev, node)));
        revoke_everywhere(&dev, node);
        thief.shown.lock().unwrap().clear();
        assert!(soon(|| overview_at(&dev, "main-0").contains("certificate was revoked")));
        assert!(thief.shown.lock().unwrap().is_empty());

        drop(running);
        let mut new = kedge(["node", "--config"]);
        new.arg(dev.path().join("nodes").join(node)).arg("--data").arg(dev.path().join(node));
        successors.push(Process(new.stderr(Stdio::null()).spawn().unwrap()));
        succeed(&mut dev.command_line(&format!("wait {node}")));
        succeed(&mut dev.command_line(&format!("revoke {node}")));
    }
}

#[test]
fn a_machine_gets_only_a_stand_in_while_the_main_shard_is_down_and_is_revoked_once_that_is_back() {
    let (dev, node) = (Dev::start(&["--shards", "1"]), "shard-0-4");
    let (before, main) = (dev.cluster(), ["main-0", "main-1", "main-2"].map(|it| dev.node(it)));
    refuse(&mut dev.kedge(&["revoke", node]), "run `kedge replace`");
    main.iter().for_each(|it| it.kill());
    let mut restarted = None;
    let _thief = replace_and_steal(&dev, node, || {
        let attempt = |words: &str| {
            let mut command = kedge(words.split(' '));
            command.args(["--old-machine-is-off", "--node", node, "--dir"]).arg(dev.path());
            String::from_utf8(command.output().unwrap().stderr).unwrap()
        };
        assert!(soon(|| attempt("replace").contains("only the main shard can give")));
        assert!(attempt("last-resort stand-in --accept-data-loss").contains("is not revoked"));
        restarted = Some(main.each_ref().map(|it| it.restart()));
    });

    // This client's file is from before. It has a connection to the thief when it hears.
    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&before) }).unwrap();
    let ask = || runtime.block_on(client.node(node.parse().unwrap()).status());
    eventually("the thief is believed", || ask().ok());
    replace_with_fence(&dev, node);
    assert!(ask().is_ok());
    revoke_everywhere(&dev, node);
    eventually("it has the roster", || runtime.block_on(client.roster()).ok());
    assert!(ask().is_err());
}

#[test]
fn a_replaced_machine_that_wakes_is_not_heard_by_other_committees() {
    let (dev, node) = (Dev::start(&["--shards", "1"]), "shard-0-4");
    dev.node(node).signal(Signal::STOP);
    replace_with_fence(&dev, node);
    revoke_everywhere(&dev, node);
    dev.node(node).signal(Signal::CONT);
    let log = || fs::read_to_string(dev.path().join("logs/main-0.log")).unwrap();
    assert!(soon(|| log().contains("certificate was revoked")), "{}", log());
}

#[test]
fn a_client_with_plain_tls_does_not_believe_a_replaced_machine() {
    let (dev, node) = (Dev::start(&["--shards", "1"]), "shard-0-4");
    let _thief = replace_and_steal(&dev, node, || _ = replace_with_fence(&dev, node));
    let question = authorized(&dev, proto::Question::try_from(&Request::Status).unwrap());
    let asked = async { NodeClient::new(channel(&dev, node)).ask(question).await };
    let answer = Runtime::new().unwrap().block_on(asked);
    assert!(answer.is_err(), "plain TLS believes a machine that has been replaced");
}

#[test]
fn the_signing_key_of_a_replaced_machine_is_good_for_nothing() {
    let (dev, node) = (Dev::start(&["--shards", "1"]), "shard-0-4");
    let seed = kedge_client::read_seed(&dev.path().join("nodes").join(node).join("node.key"));
    let stolen = SecretKey::from_seed(seed.unwrap()).public();
    dev.node(node).kill();
    replace_with_fence(&dev, node);
    let evidence = as_holder(&dev, &dev.cluster().token, async |it| it.roster().await.unwrap());
    let listed = evidence.roster.key(node.parse().unwrap());
    assert!(listed != Some(stolen), "the old machine's key still signs for the seat");
}

/// Puts the wall clock of the process that loads it `DAYS` ahead.
const WRONG_CLOCK: &str = r#"
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <time.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        static int (*real)(clockid_t, struct timespec *);
        if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
        int result = real(clock, time);
        if (clock == CLOCK_REALTIME) time->tv_sec += DAYS * 86400;
        return result;
    }
"#;

/// Builds that library.
fn clock_ahead(dev: &Dev, days: u32) -> PathBuf {
    let (source, library) = (dev.path().join("clock.c"), dev.path().join(format!("{days}.so")));
    fs::write(&source, format!("#define DAYS {days}\n{WRONG_CLOCK}")).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]));
    library
}

/// Renews a certificate from `folder` with the clock so many `days` ahead, and gives its generation.
fn renew_ahead(dev: &Dev, folder: &Path, node: &str, days: u32) -> Generation {
    succeed(kedge(["renew", node, "--dir"]).arg(folder).env("LD_PRELOAD", clock_ahead(dev, days)));
    let pem = fs::read_to_string(folder.join("nodes").join(node).join("certificate.pem"));
    kedge_node::generation_in(&pem.unwrap()).unwrap()
}

fn assert_replacement_revokes(dev: &Dev, node: &str, renewed: Generation) {
    dev.node(node).kill();
    replace_dead(dev, node);
    let least = dev.cluster().retired[&node.parse().unwrap()];
    assert!(least > renewed, "the renewed certificate of {node} is not revoked");
}

#[test]
fn a_replacement_revokes_what_another_copy_renewed_with_its_clock_ahead() {
    let dev = Dev::start(&["--shards", "1", "--verifiers", "1"]);
    let copy = dev.copy_of_operators_files();
    for node in ["shard-0-4", "verifier-5"] {
        assert_replacement_revokes(&dev, node, renew_ahead(&dev, copy.path(), node, 30));
    }
}

/// A verifier has no colleagues to name its generation.
#[test]
fn an_old_copy_that_renews_while_the_main_shard_is_down_shuts_no_replacement_out() {
    let (dev, node) = (Dev::start(&["--shards", "1", "--verifiers", "1"]), "verifier-5");
    let copy = dev.copy_of_operators_files();
    let least = replace_verifier(&dev);
    ["main-0", "main-1", "main-2"].iter().for_each(|it| dev.node(it).kill());
    assert!(renew_ahead(&dev, copy.path(), node, 0) >= least, "it is revoked already");
}

/// Replaces the verifier, which cannot be done without telling the main shard. It gives the least
/// generation that is not revoked.
fn replace_verifier(dev: &Dev) -> Generation {
    dev.node("verifier-5").kill();
    let words = ["replace", "--old-machine-is-off", "--files-only", "--node", "verifier-5"];
    refuse(kedge(words).arg("--dir").arg(dev.path()), "only the main shard can give");
    replace_dead(dev, "verifier-5");
    dev.cluster().retired[&"verifier-5".parse().unwrap()]
}

#[test]
fn an_old_copy_that_renews_shuts_out_no_replacement_whether_that_is_stopped_or_runs() {
    let (dev, node) = (Dev::start(&["--shards", "1", "--verifiers", "1"]), "verifier-5");
    let copies = [(); 2].map(|()| dev.copy_of_operators_files());
    let least = replace_verifier(&dev);
    assert_eq!(renew_ahead(&dev, copies[0].path(), node, 0), least);
    let _replacement = dev.node(node).restart();
    eventually("it answers", || status(&dev, node).ok());
    assert_eq!(renew_ahead(&dev, copies[1].path(), node, 0), least);
}

#[test]
fn an_old_copy_that_revokes_a_node_revokes_the_machine_that_was_replaced_last() {
    let (dev, node) = (Dev::start(&["--shards", "1", "--verifiers", "1"]), "verifier-5");
    let first = replace_verifier(&dev);
    let copy = dev.copy_of_operators_files();
    let words = ["replace", "--old-machine-is-off", "--node", node, "--dir"];
    succeed(kedge(words).arg(dev.path()).env("LD_PRELOAD", clock_ahead(&dev, 30)));
    let least = dev.cluster().retired[&node.parse().unwrap()];
    assert_eq!(least, first.next(), "a clock has a part in the generation");
    let _replacement = dev.node(node).restart();
    eventually("it answers", || status(&dev, node).ok());

    let mut revoke = kedge(["revoke", node, "--timeout", "100", "--cluster"]);
    succeed(revoke.arg(copy.path().join("cluster.toml")));
    let evidence = as_holder(&dev, &dev.cluster().token, async |it| it.roster().await.unwrap());
    let revoked = evidence.roster.retirements()[&node.parse().unwrap()];
    assert_eq!(revoked, least, "the second machine's certificate is still good");
}

#[test]
fn an_old_copy_that_revokes_a_node_fails_while_the_machine_that_was_replaced_last_answers() {
    let (dev, node) = (Dev::start(&["--shards", "1", "--verifiers", "1"]), "verifier-5");
    replace_verifier(&dev);
    let copy = dev.copy_of_operators_files();
    let folder = dev.path().join("nodes").join(node);
    let files = ["certificate.pem", "tls.key", "generation", "node.key"].map(|it| folder.join(it));
    let second = files.map(|path| (fs::read(&path).unwrap(), path));
    replace_dead(&dev, node);
    for (bytes, path) in second {
        fs::write(path, bytes).unwrap();
    }
    let _woken = dev.node(node).restart();
    let mut revoke = kedge(["revoke", node, "--timeout", "3", "--cluster"]);
    refuse(revoke.arg(copy.path().join("cluster.toml")), "verifier-5 did not confirm it");
}

/// Three years on, every node's certificate seems to have expired, so no node answers.
#[test]
fn a_replacement_revokes_what_was_renewed_with_the_clock_ahead_and_then_renewed_again() {
    let (dev, node) = (Dev::start(&["--shards", "1"]), "shard-0-4");
    let renewed = renew_ahead(&dev, dev.path(), node, 3 * 365);
    renew_ahead(&dev, dev.path(), node, 0);
    assert_replacement_revokes(&dev, node, renewed);
}

#[test]
fn a_replacement_revokes_what_another_copy_renewed_with_its_clock_ahead_and_no_node_to_ask() {
    let (dev, node) = (Dev::start(&["--shards", "1"]), "shard-0-4");
    let copy = dev.copy_of_operators_files();
    assert_replacement_revokes(&dev, node, renew_ahead(&dev, copy.path(), node, 3 * 365));
}

#[test]
fn a_node_remembers_the_time_across_a_start_with_a_wrong_clock() {
    let (dev, name) = (Dev::start(&["--shards", "1"]), "shard-0-4");
    let path = dev.path().join("nodes").join(name).join("state/time");
    let noted = || fs::read_to_string(&path).ok()?.strip_suffix('\n')?.parse::<u64>().ok();
    let before = eventually("it notes the time", noted);
    dev.node(name).kill();
    // With no end to the line, this is not taken for the next process's note.
    fs::write(&path, before.to_string()).unwrap();

    let mut command = dev.node(name).command();
    command.env("LD_PRELOAD", clock_ahead(&dev, 3 * 365)).stderr(Stdio::null());
    let _running = Process(command.spawn().unwrap());
    assert!((before..before + 86_400).contains(&eventually("it notes it again", noted)));
}

#[test]
fn a_front_door_whose_clock_is_years_ahead_forwards_calls() {
    let dev = Dev::start(&["--shards", "1", "--verifiers", "1"]);
    let library = clock_ahead(&dev, 3 * 365);
    let runtime = Runtime::new().unwrap();
    for door in ["verifier-5", "main-0"] {
        dev.node(door).kill();
        let mut command = dev.node(door).command();
        let _door =
            Process(command.env("LD_PRELOAD", &library).stderr(Stdio::null()).spawn().unwrap());
        let read = || {
            let request = authorized(&dev, proto::AccountRequest { account: 4 });
            runtime.block_on(async {
                LedgerClient::new(channel(&dev, door)).get_account(request).await
            })
        };
        eventually("it forwards a read", || read().ok());
        assert!(status(&dev, door).unwrap().alarms.concat().contains("its clock is 109"));
    }
}

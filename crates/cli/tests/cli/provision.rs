//! `kedge init`, `seed` and `replace`, and what `kedge node` refuses to start with.

use std::{
    collections::BTreeMap,
    fs,
    net::{TcpListener, TcpStream},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use kedge_client::Cluster;
use kedge_ledger::{AccountId, Accounts, Amount, ShardId, State, ThisThread};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::common::{self, Lines, Process, kedge, refuse, succeed};

/// What replaces a machine while its committee has no leader.
const STAND_IN: &str = "last-resort stand-in --accept-data-loss";

const TOPOLOGY: &str = r#"
main = ["127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.1:7102"]
shards = [
    ["localhost", "localhost", "localhost", "localhost", "localhost"],
    ["127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "[::1]:9000"],
]
verifiers = ["127.0.0.6"]
treasury = 7
trial = { accounts = 9000, balance = 10 }
"#;

const ANY_PORTS: &str = "--set listen.peers=127.0.0.1:0 --set listen.clients=127.0.0.1:0";

struct Folder(TempDir);

impl Folder {
    fn with(topology: &str) -> Self {
        let folder = Self(TempDir::new().unwrap());
        fs::write(folder.path("topology.toml"), topology).unwrap();
        folder
    }

    fn initialised() -> Self {
        let folder = Self::with(TOPOLOGY);
        succeed(&mut folder.kedge("init topology.toml --allow-no-store"));
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn kedge(&self, args: &str) -> Command {
        let mut command = kedge(args.split(' '));
        command.current_dir(self.0.path());
        command
    }

    /// Runs a node on ports of the system's choosing.
    fn node(&self, name: &str) -> Command {
        let small = "--set store.log_segment_bytes=65536";
        self.kedge(&format!("node --config ledger/nodes/{name}/node.toml {ANY_PORTS} {small}"))
    }

    fn cluster(&self) -> Cluster {
        Cluster::load(&self.path("ledger/cluster.toml")).unwrap()
    }

    /// Checks that `command` fails for `reason`, and changes no file.
    fn refuse(&self, command: &mut Command, reason: &str) {
        let before = files(self.0.path());
        refuse(command, reason);
        assert!(files(self.0.path()) == before, "{command:?} changed something");
    }
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let contents = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => files(&path).into_iter().chain([(path, Vec::new())]).collect(),
    };
    paths.flat_map(contents).collect()
}

fn start(command: &mut Command) -> Process {
    let mut process = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    Lines::of(process.0.stderr.take().unwrap()).expect("serves peers");
    process
}

#[test]
fn each_secret_is_in_one_file_which_only_its_owner_can_read() {
    let folder = Folder::initialised();
    let all = files(&folder.path("ledger"));
    let is_secret = |path: &Path| path.extension().is_some_and(|it| it == "key" || it == "seed");
    let secrets: Vec<_> = all.iter().filter(|(path, _)| is_secret(path)).collect();
    assert_eq!(secrets.len(), 4 + 2 * 16);
    for (path, secret) in secrets {
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600, "{path:?}");
        let secret = str::from_utf8(secret).unwrap().trim();
        let holders = all.values().filter(|it| String::from_utf8_lossy(it).contains(secret));
        assert_eq!(holders.count(), 1, "{path:?}");
    }
    assert_eq!(folder.path("ledger/cluster.toml").metadata().unwrap().mode() & 0o777, 0o600);
}

#[test]
fn nodes_on_one_machine_get_ports_of_their_own() {
    let nodes = Folder::initialised().cluster().nodes;
    let address = |name: &str| nodes[&name.parse().unwrap()].as_str();
    let main = ["main-0", "main-1", "main-4"].map(address);
    assert_eq!(main, ["127.0.0.1:7101", "127.0.0.1:7105", "127.0.0.1:7103"]);
    assert_eq!(["shard-1-4", "verifier-5"].map(address), ["[::1]:9001", "127.0.0.6:7101"]);
}

#[test]
fn seed_makes_the_accounts_that_genesis_promised() {
    let folder = Folder::with(TOPOLOGY);
    succeed(&mut folder.kedge("init topology.toml --allow-no-store --no-accounts-files"));
    refuse(&mut folder.node("shard-1-3"), "accounts.bin");
    succeed(&mut folder.kedge("seed --shard 1"));

    let Cluster { genesis, trial, .. } = folder.cluster();
    assert_eq!(genesis.supply, Amount(90_007));
    let file = folder.path("ledger/nodes/shard-1-3/accounts.bin");
    assert_eq!(file.metadata().unwrap().nlink(), 6);
    let (shard, accounts) = (ShardId::new(1).unwrap(), kedge_node::read_origin(&file).unwrap());
    let state = State::origin_from_table(shard, genesis.map(), accounts, &ThisThread).unwrap();
    assert_eq!(*state.summary(), genesis.origins[1]);
    let last = AccountId::new(8999).unwrap();
    assert_eq!(state.account(last).unwrap().owner, trial.unwrap().key(last).public());
    start(&mut folder.node("shard-1-3"));

    fs::write(folder.path("ledger/operator/accounts.seed"), "00".repeat(32)).unwrap();
    folder.refuse(&mut folder.kedge("seed --shard 1"), "do not give this ledger's accounts");
}

#[test]
fn a_bad_topology_leaves_nothing_behind() {
    for (good, bad, reason) in [
        ("treasury", "tresury", "unknown field `tresury`"),
        ("treasury = 7", "settings.proof.cpu = 1", "unknown field `cpu`"),
        ("treasury = 7", "limits.block_bytes = 1", "room for two full bundles"),
        (r#""127.0.0.2", "#, "", "length"),
        ("127.0.0.6", "127.0.0.1:7103", "shares a port"),
        ("127.0.0.6", "http://host", "is not an address"),
        ("127.0.0.6", "127.0.0.6 @east", "is not an address"),
        ("127.0.0.6", "127.0.0.6@east ", "letters, digits and dashes"),
        ("balance = 10", "balance = 9000000000000000000", "64 bits"),
    ] {
        let folder = Folder::with(&TOPOLOGY.replace(good, bad));
        folder.refuse(&mut folder.kedge("init topology.toml --allow-no-store --dir ."), reason);
    }
}

#[test]
fn init_states_the_supply_and_warns_if_nobody_chose_it() {
    for (line, supply, is_warned) in
        [("treasury = 7", "90,007", false), ("", "1,000,000,090,000", true)]
    {
        let folder = Folder::with(&TOPOLOGY.replace("treasury = 7", line));
        let said = folder.kedge("init topology.toml --allow-no-store").output().unwrap().stderr;
        let said = String::from_utf8(said).unwrap();
        assert!(said.contains(&format!("Its supply is {supply} minor units")), "{said}");
        assert_eq!(said.contains("WARNING: topology.toml sets no `treasury`"), is_warned);
    }
}

#[test]
fn a_url_is_never_taken_for_a_local_path() {
    let folder = Folder::initialised();
    for line in [
        "backup s3://bucket/monday --cluster ledger/cluster.toml",
        "restore gs://bucket/monday topology.toml --genesis ledger/operator/genesis.bin",
        "init topology.toml --allow-no-store --dir s3://bucket/ledger",
        "node --config ledger/nodes/main-0 --data nfs://filer/main-0",
        "status --cluster https://example.com/cluster.toml",
        "key new file:///owner.key",
    ] {
        folder.refuse(&mut folder.kedge(line), "that is a URL");
    }
    succeed(&mut folder.kedge("init topology.toml --allow-no-store --dir ./s3://meant"));
}

#[test]
fn init_never_overwrites_a_ledger() {
    let folder = Folder::initialised();
    folder
        .refuse(&mut folder.kedge("init topology.toml --allow-no-store"), "holds a ledger already");
}

#[test]
fn a_node_with_bad_settings_says_so_and_changes_nothing() {
    let folder = Folder::initialised();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = taken.local_addr().unwrap();
    for (setting, reason) in [
        ("proof.cpu=1".into(), "unknown field `cpu`"),
        ("prover.cpu_ms=1".into(), "unknown field `prover`"),
        ("proof.cpu_ms=soon".into(), "cpu_ms"),
        ("runtime.workers=0".into(), "workers"),
        ("store.archive_open_files=0".into(), "archive_open_files"),
        ("proof".into(), "key=value"),
        ("node=shard-0-1".into(), "not the key that this ledger's genesis lists for shard-0-1"),
        (format!("listen.peers={taken}"), "in use"),
        (format!("listen.clients={taken}"), "in use"),
    ] {
        folder.refuse(folder.node("shard-0-0").args(["--set", &setting]), reason);
    }
}

#[test]
fn a_data_folder_serves_one_process_of_one_node_of_one_ledger() {
    let (folder, other) = (Folder::initialised(), Folder::initialised());
    let data = folder.path("ledger/nodes/shard-0-0/data");
    let mut running = start(&mut folder.node("shard-0-0"));
    refuse(&mut folder.node("shard-0-0"), "in use by another process");
    running.signal(Signal::TERM);
    assert!(running.wait().success());

    folder.refuse(folder.node("shard-0-1").arg("--data").arg(&data), "belongs to shard-0-0");
    folder.refuse(other.node("shard-0-0").arg("--data").arg(&data), "belongs to shard-0-0 of");
}

#[test]
fn a_stand_in_needs_silence_from_the_old_machine_and_the_operators_word() {
    let old = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = old.local_addr().unwrap();
    let folder = Folder::with(&TOPOLOGY.replace("127.0.0.2", &address.to_string()));
    succeed(&mut folder.kedge("init topology.toml --allow-no-store"));
    let replace = &format!("{STAND_IN} --node shard-1-0 --address new-machine");
    folder.refuse(folder.kedge(replace).arg("--old-machine-is-off"), "still answers");

    drop(old);
    common::eventually("the port is closed", || TcpStream::connect(address).err());
    folder.refuse(&mut folder.kedge(replace), "add --old-machine-is-off");

    let ordinary = "replace --node shard-1-0 --address new-machine --files-only";
    folder.refuse(&mut folder.kedge(ordinary), "nothing could fence the old machine");

    fs::remove_dir_all(folder.path("ledger/nodes/shard-1-0")).unwrap();
    folder.refuse(
        folder.kedge(replace).args(["--old-machine-is-off", "--timeout=1"]),
        "--files-only",
    );
    succeed(folder.kedge(replace).args(["--old-machine-is-off", "--files-only"]));
    assert_eq!(folder.cluster().nodes[&"shard-1-0".parse().unwrap()], "new-machine:7101");
    let peers = fs::read_to_string(folder.path("ledger/nodes/main-0/peers.toml")).unwrap();
    assert!(peers.contains(r#"shard-1-0 = "new-machine:7100""#));
    start(&mut folder.node("shard-1-0"));
}

#[test]
fn a_certificate_that_cannot_be_read_is_not_taken_for_none() {
    let folder = Folder::initialised();
    let path = folder.path("ledger/nodes/shard-1-1/certificate.pem");
    let replace = &format!("{STAND_IN} --node shard-1-1 --old-machine-is-off --files-only");
    for command in ["renew shard-1-1", replace] {
        for unreadable in [&[0xff][..], b"no certificate"] {
            fs::write(&path, unreadable).unwrap();
            folder.refuse(&mut folder.kedge(command), "certificate.pem");
        }
        fs::remove_file(&path).unwrap();
        succeed(&mut folder.kedge(command));
    }
}

#[test]
fn a_certificate_that_has_lost_a_line_is_not_taken_for_none() {
    let folder = Folder::initialised();
    let path = folder.path("ledger/nodes/shard-1-1/certificate.pem");
    let text = fs::read_to_string(&path).unwrap();
    let mut lines = Vec::from_iter(text.lines());
    lines.remove(2);
    fs::write(&path, lines.join("\n")).unwrap();
    let renewal = folder.kedge("renew shard-1-1").output().unwrap();
    assert!(!renewal.status.success(), "it took the damaged certificate for none");
}

#[test]
fn replacing_and_relocating_keep_what_the_operator_wrote_in_a_nodes_settings() {
    let folder = Folder::with(&format!("{TOPOLOGY}settings.proof.cpu_ms = 5"));
    succeed(&mut folder.kedge("init topology.toml --allow-no-store"));
    let path = folder.path("ledger/nodes/shard-1-1/node.toml");
    let read = || fs::read_to_string(&path).unwrap();
    let mine = read()
        .replace("cpu_ms = 5", "cpu_ms = 7")
        .replace(r#""data""#, r#""/srv/kedge""#)
        .replace("127.0.0.3:7100", "10.0.0.3:7100")
        + "\n# A month.\n[disk]\nretention_blocks = 5_184_000\n";
    fs::write(&path, &mine).unwrap();

    let replace = &format!("{STAND_IN} --node shard-1-1 --old-machine-is-off --files-only");
    succeed(&mut folder.kedge(replace));
    assert_eq!(read(), mine);
    let at = |host: &str| mine.replace("10.0.0.3", host).replace("127.0.0.3", host);
    succeed(folder.kedge(replace).args(["--address", "127.0.0.8"]));
    assert_eq!(read(), at("127.0.0.8"));
    succeed(&mut folder.kedge("relocate --node shard-1-1 --files-only --address 127.0.0.9"));
    assert_eq!(read(), at("127.0.0.9"));
}

#[test]
fn a_setting_that_the_operator_took_out_is_not_put_back() {
    let folder = Folder::with(&format!("{TOPOLOGY}settings.disk.retention_blocks = 20"));
    succeed(&mut folder.kedge("init topology.toml --allow-no-store"));
    let path = folder.path("ledger/nodes/shard-1-1/node.toml");
    let read = || fs::read_to_string(&path).unwrap();
    let first = read();
    let replace = &format!("{STAND_IN} --node shard-1-1 --old-machine-is-off --files-only");
    let relocate = "relocate --node shard-1-1 --files-only --address";
    for rest in ["[disk]\n# retention_blocks = 20\n", ""] {
        let mine = first.replace("[disk]\nretention_blocks = 20\n", rest);
        assert_ne!(mine, first);
        fs::write(&path, &mine).unwrap();
        succeed(&mut folder.kedge(replace));
        assert_eq!(read(), mine);
        succeed(folder.kedge(relocate).arg("127.0.0.9"));
        assert_eq!(read(), mine.replace("127.0.0.3", "127.0.0.9"));
        succeed(folder.kedge(relocate).arg("127.0.0.3"));
    }

    // What no node can start without is put back.
    fs::write(&path, "").unwrap();
    succeed(&mut folder.kedge(replace));
    let table = |text: String| text.parse::<toml::Table>().unwrap();
    assert_eq!(table(read()), table(first.replace("[disk]\nretention_blocks = 20\n", "")));
}

#[test]
fn the_operator_is_shown_the_settings_of_a_file_that_had_to_be_made_afresh() {
    let folder = Folder::with(&format!("{TOPOLOGY}settings.disk.retention_blocks = 20"));
    succeed(&mut folder.kedge("init topology.toml --allow-no-store"));
    fs::remove_dir_all(folder.path("ledger/nodes")).unwrap();
    let relocate = "relocate --node shard-1-1 --files-only --address 127.0.0.9";
    let output = folder.kedge(relocate).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("retention_blocks = 20"), "{said}");
}

#[test]
fn a_file_that_had_to_be_made_afresh_has_the_topologys_settings_but_no_retention() {
    let settings = "settings.disk.retention_blocks = 20\nsettings.disk.scrub_seconds = 77";
    let folder = Folder::with(&format!("{TOPOLOGY}{settings}"));
    succeed(&mut folder.kedge("init topology.toml --allow-no-store"));
    let path = folder.path("ledger/nodes/shard-1-1/node.toml");
    let read = || fs::read_to_string(&path).unwrap();
    let expected = read().replace("retention_blocks = 20\n", "");
    assert_ne!(expected, read());
    let replace = &format!("{STAND_IN} --node shard-1-1 --old-machine-is-off --files-only");
    let relocate = "relocate --node shard-1-1 --files-only --address 127.0.0.9";
    for (command, host) in [(&replace[..], "127.0.0.3"), (relocate, "127.0.0.9")] {
        fs::remove_file(&path).unwrap();
        // The second run finds a file, and must not add to it.
        for _ in 0..2 {
            succeed(&mut folder.kedge(command));
            assert_eq!(read(), expected.replace("127.0.0.3", host));
        }
    }
}

#[test]
fn the_systemd_unit_starts_a_node_of_the_example_topology() {
    let folder = Folder::with(include_str!("../../../../deploy/topology.toml"));
    succeed(&mut folder.kedge("init topology.toml --allow-no-store"));
    let unit = include_str!("../../../../deploy/kedge@.service");
    let line = unit.lines().find_map(|it| it.strip_prefix("ExecStart=/usr/local/bin/kedge "));
    let line =
        line.unwrap().replace("/etc/kedge", "ledger/nodes").replace("/var/lib/kedge", "data");
    let mut command = folder.kedge(&line.replace("%i", "shard-1-4"));
    let mut node = start(command.args(ANY_PORTS.split(' ')));
    node.signal(Signal::TERM);
    assert!(node.wait().success());
    assert!(folder.path("data/shard-1-4/identity").exists());
}

#[test]
fn sighup_reloads_a_nodes_files_and_does_not_stop_it() {
    let folder = Folder::initialised();
    let mut node = Process(folder.node("main-0").stderr(Stdio::piped()).spawn().unwrap());
    let log = Lines::of(node.0.stderr.take().unwrap());
    log.expect("serves peers");
    node.signal(Signal::HUP);
    log.expect("reloaded ledger/nodes/main-0/peers.toml");
    log.expect("reloaded ledger/nodes/main-0/certificate.pem");
    node.signal(Signal::TERM);
    assert!(node.wait().success());
}

#[test]
fn bash_completes_commands_and_flags() {
    let script = succeed(&mut kedge(["completions", "bash"]));
    let folder = Folder::with("");
    let ask = "COMP_WORDS=(kedge pay --fi); COMP_CWORD=2; _kedge kedge --fi pay; echo $COMPREPLY";
    fs::write(folder.path("script"), script + ask).unwrap();
    assert_eq!(succeed(Command::new("bash").arg(folder.path("script"))), "--file\n");
}

const ZONED: &str = r#"
main = ["m0@a", "m1@a", "m2@b", "m3@b", "m4:9000@c"]
shards = [["s0@a", "s1@a", "s2@b", "s3@b", "s4@c"], ["t0@a", "t1@a", "t2@b", "t3@c", "t4@c"]]
"#;

/// For commands that first look for running nodes.
fn zoned_on_loopback() -> Folder {
    let on_loopback = ZONED.replace(r#""m"#, r#""127.1.1.1"#).replace(r#""s"#, r#""127.1.2.1"#);
    let folder = Folder::with(&on_loopback.replace(r#""t"#, r#""127.1.3.1"#));
    succeed(&mut folder.kedge("init topology.toml --allow-no-store"));
    folder
}

/// The members whose settings give them this priority.
fn with_priority(folder: &Folder, priority: u8) -> Vec<String> {
    let has_priority = |name: &String| {
        let settings = folder.path(&format!("ledger/nodes/{name}/node.toml"));
        fs::read_to_string(settings).unwrap().contains(&format!("priority = {priority}"))
    };
    folder.cluster().nodes.keys().map(ToString::to_string).filter(has_priority).collect()
}

#[test]
fn three_seats_in_one_zone_or_on_one_host_are_refused_unless_forced() {
    for (from, to, reason) in [
        ("s2@b", "s2@a", "shard 0 has 3 seats in zone a"),
        (r#""m1@a", "m2@b""#, r#""m0@a", "m0@b""#, "the main shard has 3 seats on host m0"),
        ("t4@c", "t4", "in no zone"),
        ("s2@b", "s2@A", "zone a, which is also written A"),
        (r#""s2@b", "s3@b""#, r#""s2@d-1", "s3@d_1""#, "zone d-1, which is also written d_1"),
        (r#""m1@a", "m2@b""#, r#""M0@a", "m0@b""#, "the main shard has 3 seats on host m0"),
        (r#""s0@a", "s1@a", "s2@b""#, r#""[::1]@a", "[::01]@a", "[0::1]@b""#, "seats on host ::1"),
    ] {
        let folder = Folder::with(&ZONED.replace(from, to));
        folder.refuse(&mut folder.kedge("init topology.toml --allow-no-store"), reason);
        succeed(&mut folder.kedge("init topology.toml --allow-no-store --force"));
    }

    let folder = zoned_on_loopback();
    let prepare = "prepare --files-only --committee u0@a,u1@a,u2@a,u3@b,u4@c";
    folder.refuse(&mut folder.kedge(prepare), "shard 2 has 3 seats in zone a");
    succeed(folder.kedge(prepare).arg("--force"));
}

#[test]
fn leaders_are_kept_together_in_a_zone_of_two_seats_or_in_the_preferred_one() {
    let a = ["main-0", "main-1", "shard-0-0", "shard-0-1", "shard-1-0", "shard-1-1"];
    let b = ["main-2", "main-3", "shard-0-2", "shard-0-3", "shard-1-2"];
    let c = ["main-4", "shard-0-4", "shard-1-3", "shard-1-4"];
    for (line, first, second) in [("", &a[..], &b[..]), ("preferred_zone = 'c'", &c, &a)] {
        let folder = Folder::with(&format!("{ZONED}{line}"));
        succeed(&mut folder.kedge("init topology.toml --allow-no-store"));
        assert_eq!([2, 1].map(|it| with_priority(&folder, it)), [first, second]);
    }
    assert_eq!(with_priority(&Folder::initialised(), 2), [""; 0]);
    let folder = Folder::with(&format!("{ZONED}preferred_zone = 'd'"));
    folder.refuse(
        &mut folder.kedge("init topology.toml --allow-no-store"),
        "no member is in the preferred zone",
    );
}

#[test]
fn a_replacement_keeps_its_zone_unless_it_is_given_another() {
    let folder = zoned_on_loopback();
    let replace = &format!("{STAND_IN} --node main-0 --old-machine-is-off --files-only --address");
    for (address, zone, priority) in [("127.1.4.1", "a", 2), ("127.1.4.2@c", "c", 0)] {
        succeed(folder.kedge(replace).arg(address));
        let settings = fs::read_to_string(folder.path("ledger/nodes/main-0/node.toml")).unwrap();
        assert!(settings.contains(&format!("zone = \"{zone}\"")), "{settings}");
        assert!(settings.contains(&format!("priority = {priority}")), "{settings}");
    }
}

#[test]
fn the_last_machine_of_the_preferred_zone_can_go_to_another_and_come_back() {
    let replace = &format!("{STAND_IN} --old-machine-is-off");
    for command in [replace, "relocate"] {
        let seats = |net| format!("['{net}1@a', '{net}2@b', '{net}3@b', '{net}4@c', '{net}5@c']");
        let (main, shard) = (seats("127.1.1.1"), seats("127.1.2.1"));
        let folder =
            Folder::with(&format!("main = {main}\nshards = [{shard}]\npreferred_zone = 'a'"));
        succeed(&mut folder.kedge("init topology.toml --allow-no-store"));
        let is_warned = |node, address| {
            let line = format!("{command} --files-only --node {node} --address {address}");
            let output = folder.kedge(&line).output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert!(output.status.success(), "{said}");
            said.contains("WARNING: no member is in the preferred zone, a")
        };
        assert!(!is_warned("main-0", "127.1.4.1@d"));
        assert!(is_warned("shard-0-0", "127.1.4.2@d"));
        assert!(!is_warned("shard-0-0", "127.1.4.3@a"));
        assert!(with_priority(&folder, 2).contains(&"shard-0-0".into()));
    }
}

/// `kedge restore` writes its folders as `kedge init` does.
#[test]
fn a_new_folder_that_is_copied_over_a_replacements_leaves_none_of_its_generation() {
    let folder = Folder::initialised();
    succeed(&mut folder.kedge("prepare --files-only --committee u0,u1,u2,u3,u4"));
    for node in ["main-0", "shard-0-3", "shard-2-0", "verifier-5"] {
        let machine = folder.path(node);
        fs::create_dir(&machine).unwrap();
        fs::write(machine.join("generation"), "1700000000000\n").unwrap();
        let new = folder.path(&format!("ledger/nodes/{node}/."));
        succeed(Command::new("cp").arg("-r").arg(new).arg(&machine));
        assert_eq!(kedge_node::read_generation(&machine).unwrap().0, 0, "{node}");
    }
}

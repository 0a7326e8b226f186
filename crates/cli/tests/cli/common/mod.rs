//! Runs the real `kedge` binary, and whole ledgers with cheap proofs.

mod http;
mod outages;
mod processes;
mod turns;

use std::{
    ffi::OsStr,
    fs,
    io::{BufRead, BufReader},
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
    process::{Command, ExitStatus, Output, Stdio},
    sync::{Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use kedge_client::Cluster;
use rustix::process::{Pid, Signal, kill_process};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tempfile::TempDir;

pub(crate) use self::{
    http::Call,
    processes::{Node, Process, signal_listed},
};

/// Only a failing test waits this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);
/// Accounts 1 to this exist, unless the test asks for others.
pub(crate) const ACCOUNTS: u64 = 100;
/// What each of them holds at first.
pub(crate) const BALANCE: u64 = 1_000_000;

const NO_TELLER: &str = "--no-teller";

/// The binary, with these arguments.
pub(crate) fn kedge<S: AsRef<OsStr>>(args: impl IntoIterator<Item = S>) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kedge"));
    command.args(args).stdin(Stdio::null());
    command
}

/// Runs a command that must succeed, and gives its stdout.
pub(crate) fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [out, said] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{command:?}: {}: {said}{out}", output.status);
    String::from_utf8(output.stdout).unwrap()
}

/// What a `kedge status` prints. Some node must answer it, but a committee may lack a leader or seats.
pub(crate) fn glance(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let is_answer = said.contains("has no leader") || said.contains("is short of seats");
    assert!(output.status.success() || is_answer, "{command:?}: {said}");
    String::from_utf8(output.stdout).unwrap()
}

/// Whether a `kedge status` has succeeded, or failed only because committees are short of seats.
pub(crate) fn lacks_at_most_seats(output: &Output) -> bool {
    let said = String::from_utf8_lossy(&output.stderr);
    let mut reasons = said.split("; ").filter(|it| !it.starts_with("see docs"));
    output.status.success() || reasons.all(|it| it.contains("is short of seats"))
}

/// Runs a command that must fail cleanly, with `reason` in what it says.
pub(crate) fn refuse(command: &mut Command, reason: &str) {
    let mut process = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let status = process.wait();
    let said = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    assert!(matches!(status.code(), Some(1 | 2)), "{command:?} ended with {status}: {said}");
    assert!(said.contains(reason), "{command:?} did not say `{reason}`, but: {said}");
}

/// An amount in JSON, which must be a string.
pub(crate) fn money(value: &serde_json::Value) -> u64 {
    value.as_str().unwrap_or_else(|| panic!("{value} is not a string")).parse().unwrap()
}

/// Tries until `attempt` gives something.
pub(crate) fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// What a process prints.
pub(crate) struct Lines(mpsc::Receiver<String>);

impl Lines {
    pub(crate) fn of(output: impl std::io::Read + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::channel();
        let lines = BufReader::new(output).lines().map_while(Result::ok);
        thread::spawn(move || lines.for_each(|line| drop(sender.send(line))));
        Self(receiver)
    }

    /// Skips to the next line that holds `text`.
    pub(crate) fn expect(&self, text: &str) -> String {
        let mut skipped = Vec::new();
        while let Ok(line) = self.0.recv_timeout(PATIENCE) {
            if line.contains(text) {
                return line;
            }
            skipped.push(line);
        }
        panic!("`{text}` was not printed, but only:\n{}", skipped.join("\n"))
    }
}

/// A ledger under `kedge dev`, in a folder of its own.
pub(crate) struct Dev {
    process: Option<Process>,
    folder: TempDir,
    has_teller: bool,
    /// While `kedge dev` is stopped, these keep the ledgers of other tests out of its ports.
    port_markers: Mutex<Vec<TcpListener>>,
}

impl Dev {
    /// Makes a ledger with these flags added, and waits until it is ready. It has no teller, and so
    /// no lanes and one currency, also when it is resumed.
    pub(crate) fn start(flags: &[&str]) -> Self {
        Self::make(false, flags)
    }

    /// The same with a teller, its officers, and the currencies USD and EUR.
    pub(crate) fn with_teller(flags: &[&str]) -> Self {
        Self::make(true, flags)
    }

    fn make(has_teller: bool, flags: &[&str]) -> Self {
        let mut dev = Self::empty();
        dev.has_teller = has_teller;
        let accounts = ACCOUNTS.to_string();
        let cheap = [["--accounts", &accounts], ["--proof-ms", "5"]];
        let cheap = cheap.iter().filter(|[flag, _]| !flags.contains(flag)).flatten().copied();
        let small = ["--set", "block.interval_ms=50", "--set", "store.log_segment_bytes=1048576"];
        dev.resume(&cheap.chain(small).chain(flags.iter().copied()).collect::<Vec<_>>());
        dev
    }

    /// A folder with nothing in it yet.
    pub(crate) fn empty() -> Self {
        turns::await_turn();
        Self {
            process: None,
            has_teller: false,
            folder: TempDir::new().unwrap(),
            port_markers: Mutex::default(),
        }
    }

    /// Runs `kedge dev` on the folder, and waits until it is ready.
    pub(crate) fn resume(&mut self, flags: &[&str]) {
        let flags = flags.iter().copied().filter(|&flag| flag != NO_TELLER);
        self.run(self.command().args(flags).args((!self.has_teller).then_some(NO_TELLER)));
    }

    /// The same with a teller, though it had none.
    pub(crate) fn resume_with_teller(&mut self) {
        self.has_teller = true;
        self.resume(&[]);
    }

    /// Runs any `kedge dev` until it is ready, and gives the rest of its stdout.
    pub(crate) fn run(&mut self, command: &mut Command) -> Lines {
        self.release_ports();
        let process = self.process.insert(Process(command.stdout(Stdio::piped()).spawn().unwrap()));
        let lines = Lines::of(process.0.stdout.take().unwrap());
        assert!(lines.expect("ready").starts_with("ready"));
        lines
    }

    /// `kedge dev --dir` with this folder, whose ports are left free for it to claim.
    pub(crate) fn command(&self) -> Command {
        self.release_ports();
        kedge(["dev".as_ref(), "--dir".as_ref(), self.path().as_os_str()])
    }

    /// Sends `signal` to `kedge dev`, and waits for it to end.
    pub(crate) fn stop(&mut self, signal: Signal) -> ExitStatus {
        let mut process = self.process.take().expect("it is running");
        // A `kedge dev` that was given no folder has its file elsewhere.
        let cluster = self.cluster_file().exists().then(|| self.cluster());
        let ports = cluster.into_iter().flat_map(|it| it.nodes.into_values()).map(|address| {
            address.rsplit(':').next().unwrap().parse::<u16>().expect("an address ends in a port")
        });
        process.signal(signal);
        let status = process.wait();
        // As `kedge dev` does, claim each block of 64 ports by listening on the first.
        let claim = |port: u16| TcpListener::bind((Ipv4Addr::LOCALHOST, port / 64 * 64)).ok();
        self.port_markers = Mutex::new(ports.filter_map(claim).collect());
        status
    }

    fn release_ports(&self) {
        self.port_markers.lock().unwrap().clear();
    }

    /// Stops the ledger, and keeps its folder.
    pub(crate) fn into_folder(mut self) -> TempDir {
        self.stop(Signal::TERM);
        std::mem::replace(&mut self.folder, TempDir::new().unwrap())
    }

    pub(crate) fn path(&self) -> &Path {
        self.folder.path()
    }

    /// The operator's files as they are now, as a colleague or a backup would have them.
    pub(crate) fn copy_of_operators_files(&self) -> TempDir {
        let (copy, mut command) = (TempDir::new().unwrap(), Command::new("cp"));
        command.current_dir(self.path()).args(["-r", "cluster.toml", "operator", "nodes"]);
        succeed(command.arg(copy.path()));
        copy
    }

    pub(crate) fn cluster_file(&self) -> PathBuf {
        self.path().join("cluster.toml")
    }

    pub(crate) fn cluster(&self) -> Cluster {
        Cluster::load(&self.cluster_file()).unwrap()
    }

    pub(crate) fn nodes(&self) -> Vec<Node> {
        serde_json::from_slice(&fs::read(self.path().join("nodes.json")).unwrap()).unwrap()
    }

    pub(crate) fn node(&self, name: &str) -> Node {
        self.nodes().into_iter().find(|node| node.name == name).expect("there is such a node")
    }

    /// A call of `path` at a main member.
    pub(crate) fn call_node(&self, path: &str) -> Call {
        let (cluster, node) = (self.cluster(), "main-0");
        let address = cluster.nodes[&node.parse().unwrap()].parse().unwrap();
        Call::new(format!("https://{node}/v1/{path}"), &cluster.token)
            .finding(node, address)
            .trusting(&self.path().join("operator/authority.pem"))
    }

    /// The calling end of TLS from one node to another.
    pub(crate) fn tls(&self, from: &str, to: &'static str) -> ClientConnection {
        let file = |name| self.path().join("nodes").join(from).join(name);
        let certificate = |name| CertificateDer::from_pem_file(file(name)).unwrap();
        let key = PrivateKeyDer::from_pem_file(file("tls.key")).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(certificate("authority.pem")).unwrap();
        kedge_node::prefer_cheap_handshakes();
        let config =
            ClientConfig::builder_with_provider(CryptoProvider::get_default().unwrap().clone())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots)
                .with_client_auth_cert(vec![certificate("certificate.pem")], key);
        ClientConnection::new(config.unwrap().into(), to.try_into().unwrap()).unwrap()
    }

    /// Holds up `payer`'s orders from a command whose `TMPDIR` is this ledger's folder.
    pub(crate) fn hold_turn(&self, payer: u64) -> fs::File {
        use std::os::unix::fs::OpenOptionsExt;

        let ledger = hex::encode(&self.cluster().genesis.id().0.0[..8]);
        let name =
            format!("kedge-pay-{}-{ledger}-{payer}.lock", rustix::process::geteuid().as_raw());
        let mut options = fs::File::options();
        let turn =
            options.write(true).create(true).mode(0o600).open(self.path().join(name)).unwrap();
        turn.lock().unwrap();
        turn
    }

    /// A `kedge` command with `--cluster` for this ledger.
    pub(crate) fn kedge(&self, args: &[&str]) -> Command {
        let mut command = kedge(args);
        command.arg("--cluster").arg(self.cluster_file());
        command
    }

    /// The same from a line of words, run in the ledger's folder and in no hurry.
    pub(crate) fn command_line(&self, line: &str) -> Command {
        let mut command = self.kedge(&line.split(' ').collect::<Vec<_>>());
        command.args(["--timeout", "100"]).current_dir(self.path());
        command
    }

    /// What such a command prints with `--json`.
    pub(crate) fn ask(&self, line: &str) -> serde_json::Value {
        serde_json::from_str(&succeed(self.command_line(line).arg("--json"))).unwrap()
    }

    /// Runs `last-resort start`, which waits only briefly for members that have just been started.
    pub(crate) fn start_by_force(&self, member: &str) {
        let line = format!("last-resort start {member} --accept-data-loss");
        eventually("three members run", || {
            let output = self.command_line(&line).output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() || said.contains("three running members"), "{said}");
            output.status.success().then_some(())
        });
    }

    /// The status, once every committee has a leader. The command fails during an election.
    pub(crate) fn status_with_leaders(&self) -> serde_json::Value {
        let output = eventually("every committee has a leader", || {
            Some(self.command_line("status --json").output().unwrap()).filter(lacks_at_most_seats)
        });
        serde_json::from_slice(&output.stdout).unwrap()
    }
}

impl Drop for Dev {
    /// A test that fails keeps its folder, for the logs.
    fn drop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = kill_process(Pid::from_child(&process.0), Signal::TERM);
            let _ = process.0.wait();
        }
        if thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the ledger and its logs are kept in {}", self.path().display());
        }
    }
}

//! Faults that only the kernel can make: packets that TCP knows to be lost, and slow syncs.
//!
//! They need no root. They do need Linux with unprivileged user namespaces, because only inside one
//! may an ordinary user filter packets, or trace a process that is not the tracer's child.

use std::{
    env, fs,
    net::{Ipv4Addr, SocketAddrV4},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::NamedTempFile;

/// Set for this program once it runs in namespaces of its own.
const INSIDE: &str = "KEDGE_LAB_NAMESPACE";
/// The names of a node's threads that write to its disk.
const DISK_THREADS: [&str; 3] = ["log", "archive", "checkpoint"];

/// Starts this program again in a user and a network namespace of its own, unless it is in them.
pub(crate) fn enter_namespace() -> Result<()> {
    if env::var_os(INSIDE).is_some() {
        return run("ip", &["link", "set", "lo", "up"]).map(drop);
    }
    // An ordinary user's path often lacks the folders of `ip` and `tc`.
    let path = env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    let mut command = Command::new("unshare");
    command
        .args(["--map-root-user", "--net"])
        .arg(env::current_exe()?)
        .args(env::args_os().skip(1));
    Err(command.env(INSIDE, "1").env("PATH", path).exec()).context("cannot run `unshare`")
}

/// A filter that drops some of one node's packets. There can be one at a time.
pub(crate) struct PacketLoss(());

impl PacketLoss {
    /// The node serves `clients` at that address and its peers one port below, and dials `relays`.
    pub(crate) fn begin(clients: SocketAddrV4, relays: Ipv4Addr, share: f64) -> Result<Self> {
        // Classic BPF, from linux/filter.h, since many virtual machines' kernels have no `netem`.
        const LOAD_32: u32 = 0x20;
        const LOAD_16: u32 = 0x28;
        const IF_EQUAL: u32 = 0x15;
        const IF_ABOVE: u32 = 0x25;
        const RETURN: u32 = 0x06;
        // Places in an Ethernet frame with IPv4 and TCP, and the one that reads as a random number.
        const SOURCE: u32 = 26;
        const DESTINATION: u32 = 30;
        const SOURCE_PORT: u32 = 34;
        const RANDOM: u32 = 0xffff_f038;
        const PASS: u32 = 0;
        const DROP: u32 = 2;

        let port = u32::from(clients.port());
        // Each is an operation, how many to skip if true and if false, and an operand.
        let program = [
            [LOAD_32, 0, 0, DESTINATION],
            [IF_EQUAL, 5, 0, relays.to_bits()],
            [LOAD_32, 0, 0, SOURCE],
            [IF_EQUAL, 0, 6, clients.ip().to_bits()],
            [LOAD_16, 0, 0, SOURCE_PORT],
            [IF_EQUAL, 1, 0, port - 1],
            [IF_EQUAL, 0, 3, port],
            [LOAD_32, 0, 0, RANDOM],
            [IF_ABOVE, 1, 0, (share * f64::from(u32::MAX)) as u32],
            [RETURN, 0, 0, DROP],
            [RETURN, 0, 0, PASS],
        ];
        let lines = program.map(|line| line.map(|it| it.to_string()).join(" "));
        let bytecode = format!("{},{}", lines.len(), lines.join(","));
        // On the way in, so that the sender is not told.
        run("tc", &["qdisc", "add", "dev", "lo", "ingress"])?;
        run("tc", &["filter", "add", "dev", "lo", "ingress", "bpf", "da", "bytecode", &bytecode])?;
        Ok(Self(()))
    }

    /// Tells how many packets were dropped.
    pub(crate) fn end(self) -> Result<u64> {
        let shown = run("tc", &["-statistics", "-json", "qdisc", "show", "dev", "lo", "ingress"])?;
        run("tc", &["qdisc", "delete", "dev", "lo", "ingress"])?;
        serde_json::from_slice::<Value>(&shown)?[0]["drops"].as_u64().context("`tc` shows no drops")
    }
}

/// A tracer that holds up each of one node's syncs, until it is dropped.
pub(crate) struct SlowSyncs {
    tracer: Child,
    trace: NamedTempFile,
}

impl SlowSyncs {
    /// Tracing slows every system call, so only the threads that write to the disk are traced.
    pub(crate) fn begin(pid: u32, delay: Duration) -> Result<Self> {
        let (mut command, trace) = (Command::new("strace"), NamedTempFile::new()?);
        command.args(["-qq", "--trace=fsync,fdatasync", "--output"]).arg(trace.path());
        command.arg(format!("--inject=fsync,fdatasync:delay_enter={}", delay.as_micros()));
        for thread in fs::read_dir(Path::new("/proc").join(pid.to_string()).join("task"))? {
            let thread = thread?;
            let name = fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
            if DISK_THREADS.contains(&name.trim()) {
                command.arg("-p").arg(thread.file_name());
            }
        }
        Ok(Self { tracer: command.spawn().context("cannot run `strace`")?, trace })
    }

    /// Tells how many syncs were held up.
    pub(crate) fn end(self) -> Result<u64> {
        Ok(fs::read_to_string(self.trace.path())?.matches("(DELAYED)").count() as u64)
    }
}

impl Drop for SlowSyncs {
    fn drop(&mut self) {
        if let Err(error) = self.tracer.kill().and_then(|()| self.tracer.wait()) {
            eprintln!("cannot stop `strace`: {error}");
        }
    }
}

fn run(program: &str, args: &[&str]) -> Result<Vec<u8>> {
    let ended = Command::new(program).args(args).output();
    let ended = ended.with_context(|| format!("cannot run `{program}`, which is in iproute2"))?;
    let said = String::from_utf8_lossy(&ended.stderr);
    ensure!(ended.status.success(), "`{program} {}` failed: {said}", args.join(" "));
    Ok(ended.stdout)
}

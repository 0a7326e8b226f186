//! Losing and queueing packets on loopback. There can be one such fault at a time.
//!
//! Packets are picked by classic BPF, since many virtual machines' kernels have no `netem`.

use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use serde_json::Value;

use super::run;

// From linux/filter.h.
const LOAD_32: u32 = 0x20;
const LOAD_16: u32 = 0x28;
const IF_EQUAL: u32 = 0x15;
const IF_ABOVE: u32 = 0x25;
const SKIP: u32 = 0x05;
const RETURN: u32 = 0x06;
// Where an Ethernet frame with IPv4 and TCP has each end's host and port.
const SOURCE: [u32; 2] = [26, 34];
const DESTINATION: [u32; 2] = [30, 36];
/// The place that reads as a random number.
const RANDOM: u32 = 0xffff_f038;
const PASS: u32 = 0;
const DROP: u32 = 2;

/// An operation, how many to skip if true and if false, and an operand.
type Instruction = [u32; 4];

/// The packets that go to, or come from, any of some ports of some hosts.
#[derive(Clone)]
pub(crate) struct Packets {
    end: [u32; 2],
    hosts: Vec<Ipv4Addr>,
    ports: Vec<u16>,
}

impl Packets {
    pub(crate) fn to(hosts: Vec<Ipv4Addr>, ports: Vec<u16>) -> Self {
        Self { end: DESTINATION, hosts, ports }
    }

    /// Those that come back on the same connections.
    pub(crate) fn answers(&self) -> Self {
        Self { end: SOURCE, ..self.clone() }
    }

    /// Runs `then` for these packets, and skips it for others.
    fn select(&self, then: &[Instruction]) -> Vec<Instruction> {
        let hosts = Vec::from_iter(self.hosts.iter().map(|it| it.to_bits()));
        let ports = Vec::from_iter(self.ports.iter().map(|&it| it.into()));
        if_any(
            [LOAD_32, 0, 0, self.end[0]],
            &hosts,
            &if_any([LOAD_16, 0, 0, self.end[1]], &ports, then),
        )
    }
}

/// A queueing discipline that drops packets, by where it is attached.
pub(crate) struct PacketLoss(&'static str);

impl PacketLoss {
    /// Drops this share of `lossy` at random.
    pub(crate) fn random(lossy: &[Packets], share: f64) -> Result<Self> {
        let dice = [
            [LOAD_32, 0, 0, RANDOM],
            [IF_ABOVE, 1, 0, (share * f64::from(u32::MAX)) as u32],
            [RETURN, 0, 0, DROP],
            [RETURN, 0, 0, PASS],
        ];
        // On the way in, so that the sender is not told.
        tc("qdisc add dev lo ingress")?;
        add_filter("ingress bpf da", lossy.iter().flat_map(|it| it.select(&dice)))?;
        Ok(Self("ingress"))
    }

    /// Has all the packets of each link share `bytes_per_s`, and a queue of a tenth of a second.
    pub(crate) fn congestion(links: &[Vec<Packets>], bytes_per_s: u64) -> Result<Self> {
        tc("qdisc add dev lo root handle 1: htb")?;
        let mut program = Vec::new();
        for (link, class) in links.iter().zip(1..) {
            tc(&format!(
                "class add dev lo parent 1: classid 1:{class:x} htb rate {bytes_per_s}bps"
            ))?;
            tc(&format!("qdisc add dev lo parent 1:{class:x} bfifo limit {}", bytes_per_s / 10))?;
            program
                .extend(link.iter().flat_map(|it| it.select(&[[RETURN, 0, 0, 1 << 16 | class]])));
        }
        add_filter("parent 1: bpf", program.into_iter())?;
        Ok(Self("root"))
    }

    /// Tells how many packets were dropped.
    pub(crate) fn end(self) -> Result<u64> {
        let shown = tc(&format!("-statistics -json qdisc show dev lo {}", self.0))?;
        tc(&format!("qdisc delete dev lo {}", self.0))?;
        serde_json::from_slice::<Value>(&shown)?[0]["drops"].as_u64().context("`tc` shows no drops")
    }
}

/// Makes packets as short as a wide link's. One on loopback otherwise holds 64 KiB.
pub(crate) fn shorten() -> Result<()> {
    run("ip", &["link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"]).map(drop)
}

/// Runs `then` if `load` gives one of `values`.
fn if_any(load: Instruction, values: &[u32], then: &[Instruction]) -> Vec<Instruction> {
    let tests = values.iter().zip((1..=values.len() as u32).rev());
    let tests = Vec::from_iter(tests.map(|(&value, rest)| [IF_EQUAL, rest, 0, value]));
    [&[load], &tests[..], &[[SKIP, 0, 0, then.len() as u32]], then].concat()
}

fn add_filter(kind: &str, program: impl Iterator<Item = Instruction>) -> Result<()> {
    let program = program.chain([[RETURN, 0, 0, PASS]]);
    let lines = Vec::from_iter(program.map(|line| line.map(|it| it.to_string()).join(" ")));
    let bytecode = format!("{},{}", lines.len(), lines.join(","));
    let command = format!("filter add dev lo {kind} bytecode");
    run("tc", &Vec::from_iter(command.split(' ').chain([&*bytecode]))).map(drop)
}

fn tc(command: &str) -> Result<Vec<u8>> {
    run("tc", &Vec::from_iter(command.split(' ')))
}

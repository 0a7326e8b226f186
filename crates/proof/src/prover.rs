//! The prover stand-in.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Block, Checked, Enrolment, Genesis, Header, MAX_OPERATIONS, Piece, Quorum, ThisThread, Threads,
    Witness, at_most, check_pieces, formats,
};
use serde::{Deserialize, Serialize};

/// What proving is made to cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cost {
    /// CPU time for each block.
    pub cpu_ms: u32,
    /// More CPU time for each order in it.
    pub cpu_us_per_transfer: u32,
}

impl Default for Cost {
    fn default() -> Self {
        Self { cpu_ms: 1000, cpu_us_per_transfer: 0 }
    }
}

impl Cost {
    /// The CPU time that proving `block` takes.
    pub fn of(&self, block: &Block) -> Duration {
        let orders = block.records.iter().filter(|record| record.order().is_some()).count();
        self.of_orders(orders as u64)
    }

    /// The same, for a block that has this many orders.
    pub fn of_orders(&self, orders: u64) -> Duration {
        Duration::from_millis(self.cpu_ms.into())
            + Duration::from_micros(u64::from(self.cpu_us_per_transfer) * orders)
    }
}

/// The processors that a job may use. A node's burn counts on its thread's CPU clock, and never sleeps.
pub trait Cpu: Threads {
    /// Keeps busy for `time`. It gives up, returning `false`, if the proof is no longer wanted.
    fn burn(&mut self, time: Duration) -> bool;

    /// Does what [`check_pieces`] does, on as many threads as it likes. Signatures are most of what
    /// verifying costs, and they are valid or not however they are grouped.
    fn check_pieces(&mut self, genesis: &Genesis, pieces: Vec<Piece>) -> Vec<Piece<Checked>> {
        check_pieces(genesis, pieces)
    }
}

/// It can verify, and gives up any proof.
impl Cpu for ThisThread {
    fn burn(&mut self, _: Duration) -> bool {
        false
    }
}

/// Shows that a header follows from its prior root. It is the part that a real prover would replace.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trace {
    /// The block's inputs.
    #[borsh(deserialize_with = "at_most::<MAX_OPERATIONS, _>")]
    pub pieces: Vec<Piece>,
    /// The prior state that they looked at.
    pub witness: Witness,
}

/// All that a verifier is sent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// What is to be proved.
    pub header: Header,
    /// Shows that the committee committed this block, and not merely that it could have.
    pub endorsements: Quorum,
    /// The committee's keys, for a shard that was added after genesis.
    pub enrolment: Option<Enrolment>,
    /// Shows that the block is valid.
    pub trace: Trace,
}

/// Proves `block` at the given cost, unless `cpu` gives up.
pub fn prove(block: &Block, witness: &Witness, cost: Cost, cpu: &mut dyn Cpu) -> Option<Trace> {
    let trace = Trace { pieces: block.pieces.clone(), witness: witness.clone() };
    cpu.burn(cost.of(block)).then_some(trace)
}

formats!(Proof = "proof");

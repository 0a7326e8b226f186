//! A verifier: proofs in, verdicts out, and nothing remembered.

use std::sync::Arc;

use kedge_ledger::{
    Finding, Format, Genesis, Hash, Height, NodeId, Piece, Seat, SecretKey, ShardId, Verdict,
    VerifierId,
};
use kedge_proof::{Cpu, Proof, verify_on};
use kedge_wire::{ToShard, ToVerifier};

/// All that it takes to judge any shard's proofs.
#[derive(Debug)]
pub struct Verifier {
    /// The ledger.
    pub genesis: Arc<Genesis>,
    /// Its place in the registry.
    pub id: VerifierId,
    /// What it signs verdicts with.
    pub key: SecretKey,
}

/// What came of judging a proof.
#[derive(Debug)]
pub struct Judged {
    /// The verdict.
    pub message: ToShard,
    /// The block that was proved, which need not be the one that the request named. Or else why the
    /// proof was rejected.
    pub proved: Result<(ShardId, Height), String>,
    /// How many operations the proof covered.
    pub operations: u64,
}

impl Verifier {
    /// Judges the proof that a shard's member sent.
    ///
    /// The prior root is taken from the header. That it is the anchored one is for the main shard
    /// to check, which lets a block be verified before the one ahead of it is anchored.
    pub fn judge(
        &self,
        cpu: &mut dyn Cpu,
        (shard, prover): (ShardId, Seat),
        request: &ToVerifier,
    ) -> Judged {
        let mut operations = 0;
        let (header, result) = match Proof::decode(&request.proof.joined()) {
            Err(error) => (Hash::EMPTY, Err(error.to_string())),
            Ok(proof) => {
                let header = proof.header;
                operations =
                    proof.segments.iter().flat_map(|it| &it.pieces).map(Piece::operations).sum();
                let result = verify_on(cpu, &self.genesis, header.prior_root, proof);
                let block = (header.shard(), header.height());
                (header.hash(), result.map(|_| block).map_err(|it| it.to_string()))
            }
        };
        let finding = Finding { header, accepted: result.is_ok() };
        let verdict = Verdict::new(self.genesis.id(), finding, self.id, &self.key);
        let (height, sender) = (request.height, NodeId::Shard(shard, prover));
        Judged {
            message: ToShard::Verdict { height, prover, verdict },
            operations,
            proved: result
                .map_err(|why| format!("rejected {sender}'s proof of block {height}: {why}")),
        }
    }
}

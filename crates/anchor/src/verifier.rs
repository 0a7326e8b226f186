//! A verifier: proofs in, verdicts out, and nothing remembered.

use std::sync::Arc;

use kedge_ledger::{
    Finding, Format, Genesis, Hash, NodeId, Seat, SecretKey, ShardId, Verdict, VerifierId,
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
    /// The verdict, for each node that should hear it.
    pub messages: Vec<(NodeId, ToShard)>,
    /// Why it was rejected, if it was.
    pub rejection: Option<String>,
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
        let (header, result) = match Proof::decode(&request.proof.joined()) {
            Err(error) => (Hash::EMPTY, Err(error.to_string())),
            Ok(proof) => {
                let (hash, prior_root) = (proof.header.hash(), proof.header.prior_root);
                (
                    hash,
                    verify_on(cpu, &self.genesis, prior_root, proof).map_err(|it| it.to_string()),
                )
            }
        };
        let finding = Finding { header, accepted: result.is_ok() };
        let verdict = Verdict::new(self.genesis.id(), finding, self.id, &self.key);
        let (height, sender) = (request.height, NodeId::Shard(shard, prover));

        // A prover that cheats would not pass a rejection on, so its colleagues hear it too.
        let hearers = Seat::ALL.into_iter().filter(|&seat| seat == prover || result.is_err());
        let message =
            |seat| (NodeId::Shard(shard, seat), ToShard::Verdict { height, prover, verdict });
        Judged {
            messages: hearers.map(message).collect(),
            rejection: result
                .err()
                .map(|why| format!("rejected {sender}'s proof of block {height}: {why}")),
        }
    }
}

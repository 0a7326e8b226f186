//! One test for each check that stands between a forger and an anchored block.
//!
//! Each starts from something honest, spoils one thing, and names the exact reason that must come
//! back. So it fails when its check is removed, even if a later check would happen to step in.

mod candidate;
mod evidence;
mod header;
mod inputs;
mod moves;
mod segments;
mod witness;

use kedge_ledger::{
    Hash, Input, Limits, Sealed, State,
    testing::{Fixture, Setup, account, shard, transfer},
};
use kedge_proof::{Proof, Rejection, Segment, verify};

const LIMITS: Limits = Limits { block_operations: 4, block_bytes: 10_000, bundle_receipts: 2 };
const JUNK: Hash = Hash([7; 32]);

/// Two shards, even accounts on the first. Accounts 0, 4096 and 8192 share a bucket.
fn ledger() -> Fixture {
    ledger_from(0)
}

fn ledger_from(seed: u64) -> Fixture {
    let mut setup = Setup { seed, limits: LIMITS, ..Setup::new(2, [100; 6]) };
    setup.balances.extend([4096, 8192].map(|number| (account(number), setup.balances[0].1)));
    setup.build()
}

/// A proof, and all that it is checked against.
struct Case {
    ledger: Fixture,
    prior_root: Hash,
    proof: Proof,
}

impl Case {
    /// Shard 0's second block. It looks at accounts 0, 4096 and 2, and sends a receipt.
    fn honest() -> Self {
        let ledger = ledger();
        let mut state = ledger.origin(shard(0));
        ledger.block(&mut state, [ledger.pay(transfer(4, 0, 1, 5))]);
        let inputs = [transfer(0, 0, 4096, 10), transfer(2, 0, 1, 20)].map(|it| ledger.pay(it));
        let case = Self::of(ledger, &mut state, inputs);
        assert_eq!(case.verify(), Ok(()));
        case
    }

    fn of(ledger: Fixture, state: &mut State, inputs: impl IntoIterator<Item = Input>) -> Self {
        let Sealed { block, witness, .. } = ledger.block(state, inputs);
        let proof = Proof {
            header: block.header,
            endorsements: ledger.endorse(&block.header),
            enrolment: None,
            segments: vec![Segment::whole(block.pieces, witness)],
        };
        Self { ledger, prior_root: block.header.prior_root, proof }
    }

    /// What the verifier says of the honest case once `spoil` has had its way.
    fn spoiled(spoil: impl FnOnce(&mut Self)) -> Result<(), Rejection> {
        let mut case = Self::honest();
        spoil(&mut case);
        case.verify()
    }

    fn verify(&self) -> Result<(), Rejection> {
        let verified = verify(&self.ledger.genesis, self.prior_root, self.proof.clone())?;
        assert_eq!(*verified, self.proof.header);
        Ok(())
    }
}

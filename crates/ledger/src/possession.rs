//! Showing that one has a signature, without giving it away.
//!
//! An Ed25519 signature is a point `R` and a scalar `s`, with `sB = R + H(R, A, M)A`. So `s` is the secret
//! of a public key that anybody can work out from `R`, the signer `A` and the message `M`. The holder
//! shows `R`, and signs with `s`. This is Galindo and Garcia's identity-based signature.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use sha2::{Digest, Sha512};

use crate::{Format, LedgerId, PublicKey, Signature, signing_bytes};

/// The word of a signature's holder on one statement. It is of no use for any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Possession {
    /// The half of the held signature that is no secret.
    commitment: [u8; 32],
    /// Made with the other half.
    signature: Signature,
}

impl Possession {
    /// Signs `statement` as the holder of `held`.
    pub fn new(ledger: LedgerId, held: Signature, statement: &impl Format) -> Self {
        let (halves, _) = held.0.as_chunks::<32>();
        let (commitment, secret) = (halves[0], Scalar::from_bytes_mod_order(halves[1]));
        let (key, message) = (times_base(&secret), signing_bytes(ledger, statement));
        let nonce = hash(&[b"kedge/possession", secret.as_bytes(), &message]);
        let point = times_base(&nonce);
        #[allow(clippy::arithmetic_side_effects, reason = "scalars do not overflow")]
        let response = nonce + hash(&[&point, &key, &message]) * secret;
        let mut signature = Signature([0; 64]);
        signature.0.copy_from_slice([point, response.to_bytes()].as_flattened());
        Self { commitment, signature }
    }

    /// Whether somebody who has `signer`'s signature over `value` made this, for `statement`.
    pub fn shows(
        &self,
        ledger: LedgerId,
        (signer, value): (PublicKey, &impl Format),
        statement: &impl Format,
    ) -> bool {
        let point = |bytes| CompressedEdwardsY(bytes).decompress();
        let Some((commitment, signers_key)) = point(self.commitment).zip(point(signer.0)) else {
            return false;
        };
        let challenge = hash(&[&self.commitment, &signer.0, &signing_bytes(ledger, value)]);
        #[allow(clippy::arithmetic_side_effects, reason = "points do not overflow")]
        let key = commitment + challenge * signers_key;
        PublicKey(key.compress().0).signed(ledger, statement, self.signature)
    }
}

fn times_base(scalar: &Scalar) -> [u8; 32] {
    EdwardsPoint::mul_base(scalar).compress().0
}

fn hash(parts: &[&[u8]]) -> Scalar {
    let hasher = parts.iter().fold(Sha512::new(), Digest::chain_update);
    Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
}

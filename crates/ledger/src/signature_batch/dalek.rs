//! The ZIP-215 equation over `curve25519-dalek`, for processors without AVX-512 IFMA.
//!
//! Half of the cost there is the square root that decompresses each point, so the points of keys
//! that were seen lately are kept. All arithmetic is the library's.

use std::{
    ops::{Add, Mul, Neg, Sub},
    sync::Mutex,
};

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use rand::{CryptoRng, RngExt};
use sha2::{Digest, Sha512};

use crate::{PublicKey, Signature};

/// They take 7 MB once all are filled.
const KEPT_KEYS: usize = 1 << 15;

/// Each key has one place, which holds the last key that needed it. No result depends on what is here.
static KEPT: [Mutex<Option<(PublicKey, EdwardsPoint)>>; KEPT_KEYS] =
    [const { Mutex::new(None) }; KEPT_KEYS];

/// One signature. It is valid if `commitment + challenge * key - response * base` has small order.
pub(super) struct Equation {
    key: PublicKey,
    commitment: EdwardsPoint,
    challenge: Scalar,
    response: Scalar,
}

impl Equation {
    /// There is none if the commitment is no point, or the response is not reduced.
    pub(super) fn of(key: PublicKey, signed: &[u8], signature: &Signature) -> Option<Self> {
        let (commitment, response) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
        let hash = Sha512::new().chain_update(commitment).chain_update(key.0).chain_update(signed);
        Some(Self {
            key,
            commitment: CompressedEdwardsY(commitment).decompress()?,
            challenge: Scalar::from_bytes_mod_order_wide(&hash.finalize().into()),
            response: Scalar::from_canonical_bytes(response).into_option()?,
        })
    }

    pub(super) fn holds(&self) -> bool {
        let Self { key, commitment, challenge, response } = self;
        let Some(key) = point_of(*key) else { return false };
        let expected =
            EdwardsPoint::vartime_double_scalar_mul_basepoint(challenge, &key.neg(), response);
        commitment.sub(expected).is_small_order()
    }

    /// Checks the sum of the equations, each times a weight that no signer could have foreseen.
    pub(super) fn all_hold(equations: &[Self], weights: &mut impl CryptoRng) -> bool {
        let mut by_key = Vec::from_iter(equations);
        by_key.sort_unstable_by_key(|equation| equation.key);
        let mut terms = Vec::with_capacity(2 * equations.len() + 1);
        let mut of_base = Scalar::ZERO;
        for group in by_key.chunk_by(|left, right| left.key == right.key) {
            let Some(key) = point_of(group[0].key) else { return false };
            let mut of_key = Scalar::ZERO;
            for equation in group {
                let weight = Scalar::from(weights.random::<u128>());
                terms.push((weight, equation.commitment));
                of_key = of_key.add(weight.mul(equation.challenge));
                of_base = of_base.sub(weight.mul(equation.response));
            }
            terms.push((of_key, key));
        }
        terms.push((of_base, ED25519_BASEPOINT_POINT));
        let (scalars, points) = (terms.iter().map(|it| &it.0), terms.iter().map(|it| &it.1));
        EdwardsPoint::vartime_multiscalar_mul(scalars, points).is_small_order()
    }
}

fn point_of(key: PublicKey) -> Option<EdwardsPoint> {
    let decompress = || CompressedEdwardsY(key.0).decompress();
    let place = usize::from(u16::from_le_bytes([key.0[0], key.0[1]])) % KEPT_KEYS;
    let Ok(mut kept) = KEPT[place].try_lock() else { return decompress() };
    if kept.as_ref().is_none_or(|(known, _)| *known != key) {
        *kept = Some((key, decompress()?));
    }
    kept.map(|(_, point)| point)
}

//! Ed25519 keys and signatures, by the ZIP-215 rules on every path.
//!
//! Under those rules a signature is valid alone exactly when it is valid in a batch, so members
//! and verifiers agree however each of them happens to group its work.

use std::{collections::BTreeSet, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use derive_more::{Debug, Display};
use ed25519_zebra::{SigningKey, VerificationKeyBytes, batch};
use kedge_merkle::Tag;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::{AccountId, Format, LedgerId, format};

/// Who may sign.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
#[display("{}", hex::encode(_0))]
#[debug("key:{}", hex::encode(&_0[..6]))]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    /// Whether this is no point of the curve, or one of the few for which anybody can sign.
    pub fn is_weak(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_none_or(|point| point.is_small_order())
    }

    /// Whether this key signed `value`. Many signatures are cheaper in a [`SignatureBatch`].
    pub fn signed(self, ledger: LedgerId, value: &impl Format, signature: Signature) -> bool {
        let mut batch = SignatureBatch::new(ledger);
        batch.add(self, value, signature);
        batch.all_valid()
    }
}

impl FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// A signature over [`signing_bytes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[debug("signature:{}", hex::encode(&_0[..6]))]
pub struct Signature(pub [u8; 64]);

/// The means to sign.
#[derive(Clone, Debug)]
#[debug("secret of {:?}", self.public())]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// The key with this RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    /// The key of `account` in a ledger for trials, whose keys all follow from one seed.
    pub fn derive(seed: &[u8; 32], account: AccountId) -> Self {
        const TAG: Tag = Tag::new("kedge/derived-key");
        Self::from_seed(TAG.hash(&[&seed[..], &account.get().to_le_bytes()].concat()).0)
    }

    /// The key that checks this one's signatures.
    pub fn public(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.0).into())
    }

    /// Signs `value`, for one ledger only.
    pub fn sign(&self, ledger: LedgerId, value: &impl Format) -> Signature {
        Signature(self.0.sign(&signing_bytes(ledger, value)).to_bytes())
    }
}

/// What a signature covers: the format's name, a zero, the ledger's id, and the encoding.
pub fn signing_bytes<T: Format>(ledger: LedgerId, value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    bytes.extend_from_slice(T::NAME.as_bytes());
    bytes.push(0);
    bytes.extend_from_slice(&ledger.0.0);
    format::write(bytes, value)
}

/// A value and somebody's signature over it. Nothing has been checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    /// What was signed.
    pub body: T,
    /// Who is said to have signed it. It is here so that checking needs no state.
    pub signer: PublicKey,
    /// Their signature.
    pub signature: Signature,
}

impl<T: Format> Signed<T> {
    /// Signs `body` with `key`.
    pub fn new(ledger: LedgerId, body: T, key: &SecretKey) -> Self {
        Self { signer: key.public(), signature: key.sign(ledger, &body), body }
    }
}

/// Signatures waiting to be checked together, which costs a third of checking them apart.
pub struct SignatureBatch {
    ledger: LedgerId,
    items: Vec<(usize, batch::Item)>,
    group: usize,
    transcript: blake3::Hasher,
}

impl SignatureBatch {
    /// An empty batch.
    pub fn new(ledger: LedgerId) -> Self {
        let transcript = blake3::Hasher::new_derive_key("kedge/signature-batch");
        Self { ledger, items: Vec::new(), group: 0, transcript }
    }

    /// Names the group that the signatures added from now on belong to.
    pub fn start_group(&mut self, group: usize) {
        self.group = group;
    }

    /// Adds the claim that `key` signed `value`.
    pub fn add(&mut self, key: PublicKey, value: &impl Format, signature: Signature) {
        let message = signing_bytes(self.ledger, value);
        self.transcript.update(&key.0).update(&signature.0);
        self.transcript.update(&(message.len() as u64).to_le_bytes()).update(&message);
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        self.items.push((self.group, (key.0.into(), signature, &message).into()));
    }

    /// Whether every signature is valid.
    pub fn all_valid(&self) -> bool {
        if self.items.len() <= 1 {
            return self.items.iter().all(|(_, item)| item.clone().verify_single().is_ok());
        }
        let mut verifier = batch::Verifier::new();
        self.items.iter().for_each(|(_, item)| verifier.queue(item.clone()));
        // The weights follow from everything in the batch, so a forger cannot aim at them.
        verifier.verify(ChaCha20Rng::from_seed(self.transcript.finalize().into())).is_ok()
    }

    /// The groups that hold an invalid signature.
    pub fn invalid_groups(self) -> BTreeSet<usize> {
        if self.all_valid() {
            return BTreeSet::new();
        }
        let items = self.items.into_iter();
        items.filter_map(|(group, item)| item.verify_single().is_err().then_some(group)).collect()
    }
}

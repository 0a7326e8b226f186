//! Ed25519 keys and signatures.

use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, FixedSize};
use commonware_cryptography_curve25519::signing::SigningKey;
use curve25519_dalek::edwards::CompressedEdwardsY;
use derive_more::{Debug, Display};
use kedge_merkle::Tag;

use crate::{AccountId, Format, LedgerId, SignatureBatch, format};

/// Who may sign. Its text begins with [`MARK`](Self::MARK), since its digits look just like a secret's.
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
#[display("{}{}", Self::MARK, hex::encode(_0))]
#[debug("key:{}", hex::encode(&_0[..6]))]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    /// What comes before the digits of a public key.
    pub const MARK: &str = "public:";

    /// Whether this is no point of the curve, or one of the few for which anybody can sign.
    pub fn is_weak(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_none_or(|point| point.is_small_order())
    }

    /// Whether some secret key has this as its public key. Of random bytes, such as a secret that
    /// was given by mistake, 1 in 16 pass, where 1 in 2 are not [weak](Self::is_weak). It costs a
    /// scalar multiplication, so clients check it and the rules of a block do not.
    pub fn is_valid(&self) -> bool {
        let point = CompressedEdwardsY(self.0).decompress();
        point.is_some_and(|point| !point.is_small_order() && point.is_torsion_free())
    }

    /// Whether this key signed `value`. Many signatures are cheaper in a [`SignatureBatch`].
    pub fn signed(self, ledger: LedgerId, value: &impl Format, signature: Signature) -> bool {
        let mut batch = SignatureBatch::new(ledger);
        batch.add(self, value, signature);
        batch.all_valid()
    }
}

impl FromStr for PublicKey {
    type Err = NoPublicKey;

    fn from_str(text: &str) -> Result<Self, NoPublicKey> {
        let digits = text.strip_prefix(Self::MARK).ok_or(NoPublicKey)?;
        hex::FromHex::from_hex(digits).map(Self).map_err(|_| NoPublicKey)
    }
}

/// A text is not that of a [`PublicKey`]. The error does not repeat it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it is not a public key, and may be a secret one. A public key is `public:` and 64 hexadecimal \
     digits, as `kedge key show FILE` prints it"
)]
pub struct NoPublicKey;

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
        Self(from_bytes(&seed))
    }

    /// The key of `account` in a ledger for trials, whose keys all follow from one seed.
    pub fn derive(seed: &[u8; 32], account: AccountId) -> Self {
        Self::from_seed(Self::derive_seed(seed, account))
    }

    /// The seed of the key that [`Self::derive`] gives.
    pub fn derive_seed(seed: &[u8; 32], account: AccountId) -> [u8; 32] {
        const TAG: Tag = Tag::new("kedge/derived-key");
        TAG.hash(&[&seed[..], &account.get().to_le_bytes()].concat()).0
    }

    /// Another key that only the holder of this one can make. Each `purpose` gives its own.
    #[must_use]
    pub fn subkey(&self, purpose: &str) -> Self {
        const TAG: Tag = Tag::new("kedge/subkey");
        Self::from_seed(
            TAG.hash(
                &[&commonware_codec::Encode::encode(&self.0)[..], purpose.as_bytes()].concat(),
            )
            .0,
        )
    }

    /// The key that checks this one's signatures.
    pub fn public(&self) -> PublicKey {
        PublicKey(to_bytes(&self.0.verifying_key()))
    }

    /// Signs `value`, for one ledger only.
    pub fn sign<T: Format>(&self, ledger: LedgerId, value: &T) -> Signature {
        self.sign_message(T::NAME, &write_message(Vec::new(), ledger, value))
    }

    /// Signs what follows the format's `name` in the [`signing_bytes`].
    pub(crate) fn sign_message(&self, name: &str, message: &[u8]) -> Signature {
        Signature(to_bytes(&self.0.sign(name.as_bytes(), message)))
    }
}

/// What a signature covers: the length of the format's name in one byte, that name, the ledger's
/// id, and the encoding.
pub fn signing_bytes<T: Format>(ledger: LedgerId, value: &T) -> Vec<u8> {
    write_message(write_name(Vec::new(), T::NAME), ledger, value)
}

/// Appends the first part of the [`signing_bytes`], which the signing library calls a namespace.
pub(crate) fn write_name(mut bytes: Vec<u8>, name: &str) -> Vec<u8> {
    bytes.push(name.len() as u8);
    bytes.extend_from_slice(name.as_bytes());
    bytes
}

/// Appends the rest of the [`signing_bytes`].
pub(crate) fn write_message(mut bytes: Vec<u8>, ledger: LedgerId, value: &impl Format) -> Vec<u8> {
    let length = format::encoded_length(&(ledger, value.version(), value));
    bytes.reserve(length as usize);
    bytes.extend_from_slice(&ledger.0.0);
    format::write(bytes, value)
}

/// A key or a signature as the signing library's type, which takes any bytes of the right length.
pub(crate) fn from_bytes<T: DecodeExt<()> + FixedSize, const N: usize>(bytes: &[u8; N]) -> T {
    const { assert!(T::SIZE == N) };
    T::decode(Copying(bytes)).expect("points are checked only when they are used")
}

fn to_bytes<T: AsRef<[u8]> + FixedSize, const N: usize>(value: &T) -> [u8; N] {
    const { assert!(T::SIZE == N) };
    value.as_ref().try_into().expect("the sizes are equal")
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

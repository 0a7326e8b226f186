//! Signing the operator's instructions to nodes.
//!
//! A token is shown to every node that its holder calls, so any of them could show it to another.
//! An instruction therefore also needs a signature, by a key that no node is ever shown. It covers
//! the instruction, the node's name, and a random challenge that the node takes only once. So it is
//! worthless at any other node, at a later machine or process of the same name, and a second time.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Debug;
use kedge_ledger::{Format, Genesis, LedgerId, NodeId, PublicKey, SecretKey, Signature, formats};
use prost::Message;
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{Malformed, proto};

const PREFIX: &str = "kedgekey_";

/// What the holder of an `operate` token signs instructions with. It is revoked with that token.
/// Its text, which `Display` gives and `Debug` hides, is a secret.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    SerializeDisplay,
    DeserializeFromStr,
)]
#[debug("token key")]
pub struct TokenKey {
    seed: [u8; 32],
    /// The operator's signature over the [`Delegation`].
    delegation: Signature,
}

/// One challenge of one node: all that a signature is good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Addressee {
    /// The node that the signer is connected to.
    pub node: NodeId,
    /// The random number that it gave in [`Unsigned`](crate::TokenError::Unsigned).
    pub challenge: u64,
}

/// The operator's word that this key signs for the tokens with this id.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Delegation {
    token_id: u64,
    key: PublicKey,
}

/// What that key signs.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    addressee: Addressee,
    /// The question in protobuf, without its signature.
    question: Vec<u8>,
}

/// What a question's `signature` holds.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Authorization {
    key: PublicKey,
    delegation: Signature,
    signature: Signature,
}

impl TokenKey {
    /// Makes a key from a random `seed`, for the tokens with this id.
    pub fn issue(ledger: LedgerId, operator: &SecretKey, token_id: u64, seed: [u8; 32]) -> Self {
        let key = SecretKey::from_seed(seed).public();
        Self { seed, delegation: operator.sign(ledger, &Delegation { token_id, key }) }
    }

    /// Gives `question` with a signature that only `addressee` will take.
    pub fn sign(
        &self,
        ledger: LedgerId,
        addressee: Addressee,
        question: proto::Question,
    ) -> proto::Question {
        let key = SecretKey::from_seed(self.seed);
        let signature = key.sign(ledger, &Instruction::new(addressee, &question));
        let signed = Authorization { key: key.public(), delegation: self.delegation, signature };
        proto::Question { signature: signed.encode().into(), ..question }
    }
}

impl Addressee {
    /// Whether a key of the tokens with this id signed `question`, and for this addressee.
    pub fn has_signature(
        self,
        genesis: &Genesis,
        token_id: u64,
        question: &proto::Question,
    ) -> bool {
        let is_sound = |Authorization { key, delegation, signature }| {
            genesis.operator.signed(genesis.id(), &Delegation { token_id, key }, delegation)
                && key.signed(genesis.id(), &Instruction::new(self, question), signature)
        };
        Authorization::decode(&question.signature).is_ok_and(is_sound)
    }
}

impl Instruction {
    fn new(addressee: Addressee, question: &proto::Question) -> Self {
        let bare = proto::Question { kind: question.kind.clone(), ..Default::default() };
        Self { addressee, question: bare.encode_to_vec() }
    }
}

impl fmt::Display for TokenKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}", hex::encode(self.encode()))
    }
}

impl FromStr for TokenKey {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let bytes = text.strip_prefix(PREFIX).and_then(|digits| hex::decode(digits).ok());
        let key = bytes.and_then(|bytes| Self::decode(&bytes).ok());
        key.ok_or_else(|| {
            Malformed(format!("a token key is `{PREFIX}` and then hexadecimal digits"))
        })
    }
}

formats!(
    TokenKey = "token-key",
    Delegation = "delegation",
    Instruction = "instruction",
    Authorization = "authorization",
);

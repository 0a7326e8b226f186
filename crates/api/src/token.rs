//! Bearer tokens. The operator signs them, so a node needs only the genesis to check one.
//!
//! A token opens the door and nothing more: money moves only on its owner's signature, and
//! a node takes an instruction only on that of a [`TokenKey`](crate::TokenKey).

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Debug, Display};
use kedge_ledger::{Format, Genesis, LedgerId, SecretKey, Signature, formats};
use serde_with::{DeserializeFromStr, SerializeDisplay};

const PREFIX: &str = "kedge_";

/// What a token allows. Each scope includes those before it.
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
    derive_more::FromStr,
)]
pub enum Scope {
    /// Balances, statuses, statements, the feed and evidence.
    #[display("read")]
    Read,
    /// Submitting orders.
    #[display("pay")]
    Pay,
    /// Opening accounts, and with a [`TokenKey`](crate::TokenKey), giving nodes instructions.
    #[display("operate")]
    Operate,
}

/// What the operator signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// Tells one holder from another. The operator chooses it.
    pub id: u64,
    /// What the holder may do.
    pub scope: Scope,
}

/// A grant and a signature over it. Its text, which `Display` gives and `Debug` hides, is a secret.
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
#[debug("token for {grant:?}")]
pub struct Token {
    grant: Grant,
    signature: Signature,
}

/// Why a token opens nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// The call came without one.
    #[error("a token is needed: send the header `authorization: Bearer TOKEN`")]
    Missing,
    /// The text is not a token.
    #[error("the token is malformed: it should be `{PREFIX}` and then hexadecimal digits")]
    Malformed,
    /// It is forged, altered, or for another ledger.
    #[error("the token was not issued by this ledger's operator")]
    NotIssued,
    /// The operator has withdrawn it.
    #[error("the token has been revoked; ask the operator for another")]
    Revoked,
    /// The token is good, but the instruction is not signed by its key for an open challenge of this node.
    #[error(
        "an instruction must be signed: the cluster file needs the `operator_key`, or the \
         `token_key` that `kedge token operate --with-key` gave with its token"
    )]
    Unsigned {
        /// What the signature must cover.
        challenge: u64,
    },
}

impl Token {
    /// Issues a token for one ledger.
    pub fn issue(ledger: LedgerId, operator: &SecretKey, grant: Grant) -> Self {
        Self { grant, signature: operator.sign(ledger, &grant) }
    }

    /// The scope that it claims, which only [`check`](Self::check) shows to be true.
    pub fn claimed_scope(&self) -> Scope {
        self.grant.scope
    }

    /// What the token allows, if this ledger's operator issued it.
    pub fn check(&self, genesis: &Genesis) -> Result<Grant, TokenError> {
        let is_issued = genesis.operator.signed(genesis.id(), &self.grant, self.signature);
        is_issued.then_some(self.grant).ok_or(TokenError::NotIssued)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}", hex::encode(self.encode()))
    }
}

impl FromStr for Token {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        let bytes = text.strip_prefix(PREFIX).and_then(|digits| hex::decode(digits).ok());
        bytes.and_then(|bytes| Self::decode(&bytes).ok()).ok_or(TokenError::Malformed)
    }
}

formats!(Grant = "grant", Token = "token");

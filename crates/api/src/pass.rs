//! What Kedge's own clients show to a node in place of their token.
//!
//! A node that is shown a token could show it to any other, for as long as the token lasts. A **pass** proves
//! that its maker has the token, and does not give it away. It names one node, and lasts for some minutes.

use std::{
    fmt,
    str::FromStr,
    time::{Duration, SystemTime},
};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Debug;
use kedge_ledger::{Format, Genesis, LedgerId, Level, NodeId, Possession, formats};

use crate::{ExpiringGrant, Expiry, Grant, Token, TokenError};

const PREFIX: &str = "kedgepass_";
/// How far a pass's date may be from a node's clock, either way.
const LEEWAY_MINUTES: u64 = 5;

/// Who is to take a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Audience {
    /// This node alone.
    Node(NodeId),
    /// The members of this node's committee, for the submissions that it passes on to its leader.
    LeaderOf(NodeId),
}

/// What shows that a pass is new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Freshness {
    /// The minutes since 1970, by its maker's clock.
    Minute(u64),
    /// The random number that a node gave in [`TokenError::Stale`]. So no call depends on two clocks
    /// agreeing, and no node can have a pass made for a later day.
    Challenge(u64),
}

impl Freshness {
    /// This minute, by this machine's clock.
    pub fn now() -> Self {
        Self::Minute(minute())
    }

    /// Whether it is a date that is near this machine's clock.
    pub fn is_near_now(self) -> bool {
        matches!(self, Self::Minute(made) if made.abs_diff(minute()) <= LEEWAY_MINUTES)
    }
}

fn minute() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO).as_secs() / 60
}

/// What a token's holder signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PassTerms {
    /// What the token allows.
    pub grant: Grant,
    expires_s: Option<u64>,
    /// Who is to take the pass.
    pub audience: Audience,
    /// What shows that the pass is new.
    pub freshness: Freshness,
}

impl PassTerms {
    /// When the token expires.
    pub fn expiry(&self) -> Expiry {
        Expiry::at(self.expires_s)
    }
}

/// Terms that a token's holder has signed. `Display` gives its text, which `Debug` hides.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[debug("pass for {terms:?}")]
pub struct Pass {
    /// What it claims, which only [`check`](Self::check) shows to be true.
    pub terms: PassTerms,
    possession: Possession,
}

impl Token {
    /// Makes a pass, which has this token's rights and is revoked with it.
    pub fn pass(&self, ledger: LedgerId, audience: Audience, freshness: Freshness) -> Pass {
        let terms = PassTerms { grant: self.grant, expires_s: self.expires_s, audience, freshness };
        Pass { terms, possession: Possession::new(ledger, self.signature, &terms) }
    }

    /// Whether every node that takes this token takes its passes too. That goes by nothing that a node
    /// says, so none can ask for the token by posing as one of an earlier release.
    pub fn has_passes(&self, genesis: &Genesis) -> bool {
        self.is_for_passes || genesis.level() >= Level::EXPLICIT
    }
}

impl Pass {
    /// Whether `text` is meant as a pass, and not as a token.
    pub fn is_meant_by(text: &str) -> bool {
        text.starts_with(PREFIX)
    }

    /// Its terms, if their maker has a token with those rights from this ledger's operator.
    pub fn check(&self, genesis: &Genesis) -> Result<PassTerms, TokenError> {
        let (Self { terms, possession }, ledger, operator) = (self, genesis.id(), genesis.operator);
        let PassTerms { grant, expires_s, .. } = *terms;
        let is_issued = match expires_s {
            None => possession.shows(ledger, (operator, &grant), terms),
            Some(expires_s) => {
                possession.shows(ledger, (operator, &ExpiringGrant { grant, expires_s }), terms)
            }
        };
        is_issued.then_some(*terms).ok_or(TokenError::NotIssued)
    }
}

impl fmt::Display for Pass {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}", hex::encode(self.encode()))
    }
}

impl FromStr for Pass {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        let bytes = text.strip_prefix(PREFIX).and_then(|digits| hex::decode(digits).ok());
        bytes.and_then(|bytes| Self::decode(&bytes).ok()).ok_or(TokenError::Malformed)
    }
}

formats!(PassTerms = "pass-terms", Pass = "pass");

//! Bearer tokens. The operator signs them, so a node needs only the genesis to check one.
//!
//! Kedge's own clients keep theirs to themselves, and show each node a [pass](crate::Pass).
//!
//! A token opens the door and nothing more: money moves only on its owner's signature, and
//! a node takes an instruction only on that of a [`TokenKey`](crate::TokenKey).

use std::{
    cmp::Ordering,
    fmt, io,
    str::FromStr,
    time::{Duration, SystemTime},
};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Debug, Display};
use kedge_ledger::{Format, Genesis, LedgerId, Level, SecretKey, Signature, Versions, formats};
use serde_with::{DeserializeFromStr, SerializeDisplay};

const PREFIX: &str = "kedge_";

/// What a token allows. A scope is greater than those that it includes.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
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
    /// Reading, and giving spares the seats of machines that are gone. Only `operate` includes it.
    #[display("heal")]
    Heal,
}

impl PartialOrd for Scope {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        match (self, other) {
            _ if self == other => Some(Ordering::Equal),
            (Self::Read, _) | (_, Self::Operate) => Some(Ordering::Less),
            (_, Self::Read) | (Self::Operate, _) => Some(Ordering::Greater),
            _ => None,
        }
    }
}

/// What the operator signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// Tells one holder from another. The operator chooses it.
    pub id: u64,
    /// What the holder may do.
    pub scope: Scope,
}

/// What the operator signs for a token that expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExpiringGrant {
    pub(crate) grant: Grant,
    /// The first second since 1970 in which it is refused.
    pub(crate) expires_s: u64,
}

/// A grant and a signature over it. Its text, which `Display` gives and `Debug` hides, is a secret.
#[derive(Clone, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
#[debug("token for {grant:?}")]
pub struct Token {
    pub(crate) grant: Grant,
    pub(crate) signature: Signature,
    /// A token of version 1 has none, and lasts until it is revoked.
    pub(crate) expires_s: Option<u64>,
    /// Whether it was issued [after the switch](Self::at_level) that gave its ledger passes. That is
    /// version 3.
    pub(crate) is_for_passes: bool,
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
    /// Its time is over.
    #[error("the token has expired; ask the operator for another")]
    Expired,
    /// The [pass](crate::Pass) is for another node, or not for this call.
    #[error("that pass was made for another node, or for another kind of call")]
    Misused,
    /// The pass is old, or its maker's clock and the node's disagree.
    #[error("that pass is out of date; make one that answers the node's challenge")]
    Stale {
        /// What the next pass must cover.
        challenge: u64,
        /// Whether it is the pass that a member showed to its leader.
        is_onward: bool,
    },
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
    /// Issues a token for one ledger, which lasts until it is revoked.
    pub fn issue(ledger: LedgerId, operator: &SecretKey, grant: Grant) -> Self {
        Self {
            grant,
            signature: operator.sign(ledger, &grant),
            expires_s: None,
            is_for_passes: false,
        }
    }

    /// Issues one that is refused from `expires_s` seconds after 1970 on.
    pub fn expiring(ledger: LedgerId, operator: &SecretKey, grant: Grant, expires_s: u64) -> Self {
        let signature = operator.sign(ledger, &ExpiringGrant { grant, expires_s });
        Self { grant, signature, expires_s: Some(expires_s), is_for_passes: false }
    }

    /// The same token, for a ledger that has reached `level`. If the genesis does not show that it
    /// [has passes](Self::has_passes), the token tells its holder.
    #[must_use]
    pub fn at_level(self, genesis: &Genesis, level: Level) -> Self {
        Self {
            is_for_passes: genesis.level() < Level::EXPLICIT && level >= Level::EXPLICIT,
            ..self
        }
    }

    /// When it claims to expire, which only [`check`](Self::check) shows to be true.
    pub fn expiry(&self) -> Expiry {
        Expiry::at(self.expires_s)
    }

    /// The scope that it claims, which only [`check`](Self::check) shows to be true.
    pub fn claimed_scope(&self) -> Scope {
        self.grant.scope
    }

    /// What the token allows until its [expiry](Self::expiry), if this ledger's operator issued it.
    pub fn check(&self, genesis: &Genesis) -> Result<Grant, TokenError> {
        let (&Self { grant, signature, expires_s, .. }, operator) = (self, genesis.operator);
        let is_issued = match expires_s {
            None => operator.signed(genesis.id(), &grant, signature),
            Some(expires_s) => {
                operator.signed(genesis.id(), &ExpiringGrant { grant, expires_s }, signature)
            }
        };
        is_issued.then_some(self.grant).ok_or(TokenError::NotIssued)
    }
}

/// When a token expires, if it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Expiry(Option<Duration>);

impl Expiry {
    pub(crate) fn at(expires_s: Option<u64>) -> Self {
        Self(expires_s.map(Duration::from_secs))
    }

    /// How long it has by this machine's clock, unless that is for ever.
    pub fn time_left(self) -> Option<Duration> {
        Some(self.0?.saturating_sub(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()))
    }

    /// Whether it has come, by this machine's clock.
    pub fn has_come(self) -> bool {
        self.time_left() == Some(Duration::ZERO)
    }
}

impl BorshSerialize for Token {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.grant, self.signature).serialize(writer)?;
        match self.is_for_passes {
            true => self.expires_s.serialize(writer),
            false => self.expires_s.map_or(Ok(()), |it| it.serialize(writer)),
        }
    }
}

impl BorshDeserialize for Token {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (grant, signature, expires_s) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { grant, signature, expires_s, is_for_passes: true })
    }
}

impl Versions for Token {
    fn own_version(&self) -> u8 {
        match self {
            Self { is_for_passes: true, .. } => Self::VERSION,
            Self { expires_s: Some(_), .. } => 2,
            Self { expires_s: None, .. } => 1,
        }
    }

    fn read_earlier(version: u8, fields: &[u8]) -> Option<io::Result<Self>> {
        let token = |(grant, signature), expires_s| Self {
            grant,
            signature,
            expires_s,
            is_for_passes: false,
        };
        match version {
            1 => Some(borsh::from_slice(fields).map(|it| token(it, None))),
            2 => Some(borsh::from_slice(fields).map(|(it, expires_s)| token(it, Some(expires_s)))),
            _ => None,
        }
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

formats!(Grant = "grant", ExpiringGrant = "expiring-grant", Token = "token" versions 3);

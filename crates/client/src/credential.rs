//! What a client shows to each node: a [pass](Pass) that only that node takes, wherever it can.

use std::fmt::Display;

use kedge_api::{Audience, Freshness, Pass, Token};
use kedge_ledger::{Genesis, LedgerId, NodeId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tonic::metadata::AsciiMetadataValue;

#[derive(Debug)]
pub(crate) enum Credential {
    /// Somebody else's pass, or a token of a ledger that may still have nodes of an earlier release.
    Fixed(AsciiMetadataValue),
    Passes(Passes),
}

/// A token, and the last pass that it has made for each audience.
#[derive(Debug)]
pub(crate) struct Passes {
    ledger: LedgerId,
    token: Token,
    made: Mutex<FxHashMap<Audience, (Freshness, AsciiMetadataValue)>>,
}

impl Credential {
    pub(crate) fn of_token(genesis: &Genesis, token: &Token) -> Self {
        if !token.has_passes(genesis) {
            return Self::Fixed(bearer(token));
        }
        Self::Passes(Passes { ledger: genesis.id(), token: token.clone(), made: Mutex::default() })
    }

    pub(crate) fn of_pass(pass: &Pass) -> Self {
        Self::Fixed(bearer(pass))
    }

    /// The header `authorization` of a call to `node`.
    pub(crate) fn shown_to(&self, node: NodeId) -> AsciiMetadataValue {
        match self {
            Self::Fixed(header) => header.clone(),
            Self::Passes(passes) => passes.current(Audience::Node(node)),
        }
    }

    /// What `node` is to show to its leader, unless that is what it is shown itself.
    pub(crate) fn for_leader_of(&self, node: NodeId) -> Option<AsciiMetadataValue> {
        let Self::Passes(passes) = self else { return None };
        Some(passes.current(Audience::LeaderOf(node)))
    }

    /// Answers `challenge` in the next passes for `audience`. Tells whether it can.
    pub(crate) fn answer(&self, audience: Audience, challenge: u64) -> bool {
        let Self::Passes(passes) = self else { return false };
        passes.make(audience, Freshness::Challenge(challenge));
        true
    }
}

impl Passes {
    /// One that answers a challenge is used until the node gives another.
    fn current(&self, audience: Audience) -> AsciiMetadataValue {
        let (now, last) = (Freshness::now(), self.made.lock().get(&audience).cloned());
        match last {
            Some((Freshness::Challenge(_), header)) => header,
            Some((made, header)) if made == now => header,
            _ => self.make(audience, now),
        }
    }

    fn make(&self, audience: Audience, freshness: Freshness) -> AsciiMetadataValue {
        let header = bearer(&self.token.pass(self.ledger, audience, freshness));
        self.made.lock().insert(audience, (freshness, header.clone()));
        header
    }
}

fn bearer(secret: &impl Display) -> AsciiMetadataValue {
    let mut header: AsciiMetadataValue =
        format!("Bearer {secret}").parse().expect("tokens and passes are ASCII");
    header.set_sensitive(true);
    header
}

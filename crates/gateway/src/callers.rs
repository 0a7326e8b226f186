//! Refusing a program that is too old for the ledger. It would otherwise blame the node's bytes.

use kedge_api::{
    Error, LEVEL_HEADER,
    proto::{
        Question,
        question::{Feed, Kind},
    },
};
use kedge_client::Network;
use tonic::Request;

/// Guards the replies that are in the ledger's own encodings: rosters and snapshots. Only Kedge's
/// own client decodes those, so any other caller is given the bytes.
pub(crate) fn ensure_can_decode(
    request: &Request<Question>,
    network: &Network,
) -> Result<(), Error> {
    let header = |name| request.metadata().get(name)?.to_str().ok();
    let known = || header(LEVEL_HEADER).and_then(|it| it.parse().ok()).unwrap_or(0_u32);
    let is_guarded = match request.get_ref().kind {
        // A caller that was generated from the schema names no higher level than this.
        Some(Kind::Roster(_) | Kind::RosterSoFar(_)) => known() > Feed::WHOLE,
        Some(Kind::SnapshotAt(_)) => true,
        _ => false,
    };
    if !is_guarded || !header("user-agent").is_some_and(|it| it.starts_with("tonic/")) {
        return Ok(());
    }
    let level = network.roster().level();
    if known() < level.0.into() {
        // A teller passes a malformed request's error on as a 400, even for a write that it has made.
        return Err(Error::BadReply(format!(
            "this program is too old for a ledger at level {level}; give it the nodes' build"
        )));
    }
    Ok(())
}

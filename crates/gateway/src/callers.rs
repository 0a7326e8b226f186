//! Refusing a program that is too old for the ledger. It would otherwise blame the node's bytes.

use kedge_api::{
    LEVEL_HEADER, Malformed,
    proto::{Question, question::Kind},
};
use kedge_client::Network;
use tonic::Request;

/// Guards the replies that are in the ledger's own encodings: rosters and snapshots. Only Kedge's
/// own client decodes those, so any other caller is given the bytes.
pub(crate) fn ensure_can_decode(
    request: &Request<Question>,
    network: &Network,
) -> Result<(), Malformed> {
    let kind = &request.get_ref().kind;
    if !matches!(kind, Some(Kind::Roster(_) | Kind::RosterSoFar(_) | Kind::SnapshotAt(_))) {
        return Ok(());
    }
    let header = |name| request.metadata().get(name)?.to_str().ok();
    let is_own_client = header("user-agent").is_some_and(|it| it.starts_with("tonic/"));
    let known: u32 = header(LEVEL_HEADER).and_then(|it| it.parse().ok()).unwrap_or(0);
    let level = network.roster().level();
    if is_own_client && known < level.0.into() {
        return Err(Malformed(format!(
            "this program is too old for a ledger at level {level}; give it the nodes' build"
        )));
    }
    Ok(())
}

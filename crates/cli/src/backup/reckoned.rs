//! The lost requests that worked their amounts out from balances.
//!
//! A restored ledger has other balances than such a request met, so its resend would pay other amounts.
//! Tellers refuse that resend, and take the key with fixed amounts.

use std::collections::HashSet;

use kedge_ledger::{AccountId, Block, Outcome, Piece, ScopedKey};
use kedge_teller::reckoning;
use kedge_teller_server::OldKey;

#[derive(Default)]
pub(super) struct Reckoned {
    keys: Vec<ScopedKey>,
    /// These get other numbers when they are opened again.
    opened: HashSet<AccountId>,
}

impl Reckoned {
    /// Takes a block that came after the backup.
    pub(super) fn take(&mut self, block: &Block) {
        self.opened.extend(block.records.iter().filter_map(|it| Some(it.opening()?.account)));
        let mut asked = HashSet::new();
        for batch in block.pieces.iter().flat_map(Piece::batches) {
            let requests = batch.signed.body.requests.iter();
            asked.extend(
                requests
                    .filter(|it| it.steps.iter().any(|it| reckoning(it).is_some()))
                    .map(|it| it.id),
            );
        }
        let used = block.records.iter().filter_map(|it| it.requested());
        let done = used.filter(|it| matches!(it.outcome, Outcome::Done { .. })).map(|it| it.id);
        self.keys.extend(done.filter(|id| asked.contains(id)));
    }

    pub(super) fn rows(&self) -> impl Iterator<Item = OldKey> {
        self.keys.iter().map(|&id| OldKey::of_lost_request(id, self.opened.contains(&id.scope)))
    }
}

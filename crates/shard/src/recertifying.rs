//! Mending receipts whose evidence a retired main key has signed.
//!
//! A lying leader can log a true anchor with such a signature. Once the key is struck, no destination
//! takes that block's receipts, or any after them. The main shard keeps its own certificate for a few
//! more blocks, so every member asks for that at once, whoever leads. It also asks for the
//! one in the archive, since a liar can log its anchor just before the main shard drops that.
//!
//! Any certificate of a main block shows the same, so the members need not agree on which they have.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{Certified, Height, MainKeys};
use kedge_wire::ToMain;

use crate::{context::Context, outbox::Outbox, settings::millis};

const INTERVAL: Duration = millis(500);

#[derive(Default)]
pub(crate) struct Recertifying {
    look_at: Moment,
}

impl Recertifying {
    pub(crate) fn advance(&mut self, context: &mut Context, outbox: &Outbox) {
        let keys = context.roster.main_keys();
        if keys == MainKeys::default() || context.now < self.look_at {
            return;
        }
        self.look_at = context.now + INTERVAL;
        let spoiled = outbox.bundles().filter(|bundle| !keys.admit(&bundle.main));
        if let Some(first) = spoiled.min_by_key(|bundle| bundle.height) {
            context.tell_main(&ToMain::WantAnchors(Height(first.height.0.saturating_sub(1))));
            context.tell_main(&ToMain::WantCertificate(first.main.block.height));
        }
    }

    pub(crate) fn handle_offers(context: &Context, outbox: &mut Outbox, offers: &[&Certified]) {
        let keys = context.roster.main_keys();
        if keys == MainKeys::default() {
            return;
        }
        outbox.recertify(|old| {
            let mut offered = offers.iter().copied().take_while(|_| !keys.admit(old));
            let new = offered.find(|new| new.block == old.block)?;
            (keys.admit(new) && new.check(&context.genesis).is_ok()).then(|| new.clone())
        });
    }
}

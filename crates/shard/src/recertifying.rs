//! Mending receipts whose evidence a retired main key has signed.
//!
//! A lying leader can log a true anchor with such a signature. Once the key is struck, no destination
//! takes that block's receipts, or any after them. The main shard keeps its own certificate for a few
//! more blocks, so every member asks for that at once, whoever leads.
//!
//! Any certificate of a main block shows the same, so the members need not agree on which they have.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{Anchor, Height, MainKeys};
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
        if let Some(Height(first)) = spoiled.map(|bundle| bundle.height).min() {
            context.tell_main(&ToMain::WantAnchors(Height(first.saturating_sub(1))));
        }
    }

    pub(crate) fn handle_anchors(context: &Context, outbox: &mut Outbox, anchors: &[Anchor]) {
        let keys = context.roster.main_keys();
        if keys == MainKeys::default() {
            return;
        }
        outbox.recertify(|old| {
            let mut offered = anchors.iter().map(|it| &it.main).take_while(|_| !keys.admit(old));
            let new = offered.find(|new| new.block == old.block)?;
            (keys.admit(new) && new.check(&context.genesis).is_ok()).then(|| new.clone())
        });
    }
}

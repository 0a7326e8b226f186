//! One member that lies about its blocks cannot change an event.

use std::sync::OnceLock;

use kedge_ledger::Amount;
use kedge_service::{Entry, Fact, Reply, Sections};

use crate::{
    common::{Dev, succeed},
    proxy::Proxy,
};

#[test]
fn a_member_that_raises_or_hides_payments_changes_no_event() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 5 --wait final");
    dev.ask("pay 1 2 6 --wait final");
    let proxy = Proxy::start(&dev);
    let honest = succeed(&mut dev.command_line("events"));
    assert_eq!(honest.lines().count(), 4);

    let raise = |entries: &mut Vec<Entry>| {
        for entry in entries {
            if let Fact::Paid(transfer) = &mut entry.fact {
                transfer.amount = Amount(777);
            }
        }
    };
    for lie in [raise, Vec::clear] {
        let liar = OnceLock::new();
        proxy.edit_replies(move |node, reply| {
            if let Reply::Events(Sections(sections)) = reply
                && *liar.get_or_init(|| node) == node
            {
                sections.iter_mut().for_each(|section| lie(&mut section.entries));
            }
        });
        assert_eq!(succeed(&mut proxy.kedge("events --timeout 100")), honest);
    }
}

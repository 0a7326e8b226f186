//! One member that lies about its blocks cannot change an event.

use std::{process::Stdio, sync::OnceLock};

use kedge_ledger::{Amount, NodeId};
use kedge_service::{Entry, Fact, Query, Refusal, Reply, Request, Sections};

use crate::{
    common::{Dev, Lines, Process, refuse, succeed},
    proxy::{Proxy, run},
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

#[test]
fn events_are_kept_for_as_long_as_two_members_keep_their_blocks() {
    let dev = Dev::start(&["--shards", "1"]);
    dev.ask("pay 1 2 5 --wait final");
    let proxy = Proxy::start(&dev);
    let read_with = |keepers| {
        proxy.fail(move |node, request| {
            let has_pruned = matches!(node, NodeId::Shard(_, seat) if seat.index() >= keepers);
            (has_pruned && matches!(request, Request::Query(Query::Events(_))))
                .then(|| Refusal::NotKept.into())
        });
        proxy.kedge("events --timeout 100")
    };
    assert_eq!(succeed(&mut read_with(2)).lines().count(), 2);
    refuse(&mut read_with(1), "is no longer kept");

    // A second keeper that is restarting is waited for.
    proxy.fail(|node, request| match (node.seat()?.index(), request) {
        (1, Request::Query(Query::Events(_))) => Some(Refusal::CatchingUp.into()),
        (2.., Request::Query(Query::Events(_))) => Some(Refusal::NotKept.into()),
        // These have not truly pruned, so their statuses would say that nobody keeps more.
        (2.., Request::Status) => Some(Refusal::CatchingUp.into()),
        _ => None,
    });
    let read = run(&mut proxy.kedge("events --timeout 3"));
    assert!(read.code != 0 && !read.said.contains("is no longer kept"), "{read}");
}

#[test]
fn a_follower_from_now_fails_without_the_main_shard_and_with_it_needs_no_idle_shard() {
    let dev = Dev::start(&["--shards", "2"]);
    dev.ask("pay 1 3 5 --wait final");
    let proxy = Proxy::start(&dev);
    proxy.fail(|_, it| matches!(it, Request::Cut(_)).then_some(Refusal::NoMajority.into()));
    let failed = run(&mut proxy.kedge("events --from now --follow --timeout 1"));
    assert!(failed.code != 0 && !failed.said.contains("Following"), "{failed}");

    let is_idle = |node| matches!(node, NodeId::Shard(shard, _) if shard.index() == 1);
    proxy.fail(move |node, _| is_idle(node).then_some(Refusal::NoMajority.into()));
    let mut command = proxy.kedge("events --from now --follow --timeout 100");
    let mut follower =
        Process(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
    let remarks = Lines::of(follower.0.stderr.take().unwrap());
    remarks.expect("Following --from ev1_");
    dev.ask("pay 2 4 5 --reference sale --wait final");
    Lines::of(follower.0.stdout.take().unwrap()).expect("sale");
}

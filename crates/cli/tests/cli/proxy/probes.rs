//! A probe stands for ordinary questions, so a fault or a lie that is meant for those meets it too.

use kedge_ledger::Height;
use kedge_service::{Probe, Probes, Query, Request};

/// `request`, and the questions that its probes stand for.
pub(super) fn with_ordinary(request: &Request) -> Vec<Request> {
    let of_block = || Request::Query(Query::Requests { height: Height(0), indexes: Vec::new() });
    let ordinary = |&probe: &Probe| match probe {
        Probe::Order(id) => vec![Request::Order(id)],
        Probe::Transfer(id) => vec![Request::Order(id), of_block()],
        Probe::Delivery(ticket) => vec![Request::Delivery(ticket)],
        Probe::Placing(_) | Probe::FirstUse(..) => vec![of_block()],
        Probe::Unused(..) => Vec::new(),
    };
    let probes = if let Request::Probes(Probes(all)) = request { &all[..] } else { &[] };
    [request.clone()].into_iter().chain(probes.iter().flat_map(ordinary)).collect()
}

/// Has `edit` change `request`, and what its probes for orders look for.
pub(super) fn edit(request: &mut Request, edit: impl Fn(&mut Request)) {
    edit(request);
    let Request::Probes(Probes(all)) = request else { return };
    for probe in all {
        let (Probe::Order(id) | Probe::Transfer(id)) = probe else { continue };
        let mut ordinary = Request::Order(*id);
        edit(&mut ordinary);
        if let Request::Order(other) = ordinary {
            *id = other;
        }
    }
}

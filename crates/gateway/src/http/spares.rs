//! Where the seats are that spares have taken, for a client whose file is from before that.

use axum::{Extension, Json};
use kedge_ledger::{Generation, Refill};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{Guest, Problem};

pub(super) fn routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(list_seated_spares))
}

#[derive(Serialize, ToSchema)]
struct SeatedSpares {
    spares: Vec<SeatedSpare>,
}

#[derive(Serialize, ToSchema)]
struct SeatedSpare {
    /// The member that it is now, such as `shard-3-1`.
    node: String,
    /// The name in its certificate, such as `spare-2`, until that is renewed for the seat.
    name: String,
    /// The `HOST:PORT` at which it serves clients.
    address: String,
    /// In decimal. A file whose `[retired]` has a higher one for the node is newer than this answer.
    generation: String,
}

/// The spares that have seats, as far as this node has heard.
#[utoipa::path(get, path = "/v1/spares", tag = "ledger",
    responses((status = OK, description = "The spares.", body = SeatedSpares), Problem))]
async fn list_seated_spares(guest: Extension<Guest>) -> Json<SeatedSpares> {
    let network = &guest.gateway.network;
    let (roster, addresses) = (network.roster(), network.addresses());
    let newest = roster.retirements();
    let seated = roster.refills().filter_map(|(edition, Refill { node, spare, .. })| {
        let generation = Generation::of_key(edition);
        let address =
            addresses.get(node).filter(|_| newest.get(node) == Some(&generation))?.clone();
        let (node, name) = (node.to_string(), spare.id.to_string());
        Some(SeatedSpare { node, name, address, generation: generation.0.to_string() })
    });
    Json(SeatedSpares { spares: seated.collect() })
}

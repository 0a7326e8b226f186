//! A query parameter that is ignored gives the answer to another question than the caller asked. So
//! a route takes only those that the OpenAPI document lists for it, and one that is not there takes none.
//! The exception is `/readyz`, which is for supervisors and is no part of the API.

use std::{collections::BTreeMap, sync::LazyLock};

use axum::{
    extract::{MatchedPath, Query, Request},
    http::Method,
    middleware::Next,
    response::{IntoResponse, Response},
};
use kedge_api::Malformed;
use serde_json::Value;

use super::{DOCUMENT, Problem};

/// The most characters of a caller's parameter that are quoted back.
const QUOTED_CHARACTERS: usize = 64;

/// The names of the query parameters, for each path and method in lower case.
static KNOWN: LazyLock<BTreeMap<(String, String), Vec<String>>> = LazyLock::new(|| {
    let document: Value = serde_json::from_str(&DOCUMENT).expect("the document is JSON");
    let mut known =
        BTreeMap::from([(("/readyz".into(), "get".into()), vec!["safe_to_stop".into()])]);
    for (path, operations) in document["paths"].as_object().into_iter().flatten() {
        for (method, operation) in operations.as_object().into_iter().flatten() {
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let in_query = parameters.filter(|parameter| parameter["in"] == "query");
            let names = in_query.filter_map(|it| it["name"].as_str().map(String::from));
            known.insert((path.clone(), method.clone()), names.collect());
        }
    }
    known
});

pub(super) async fn refuse_unknown(request: Request, next: Next) -> Response {
    match check(&request) {
        Ok(()) => next.run(request).await,
        Err(malformed) => Problem::from(malformed).into_response(),
    }
}

fn check(request: &Request) -> Result<(), Malformed> {
    let (Some(path), Some(_)) = (request.extensions().get::<MatchedPath>(), request.uri().query())
    else {
        return Ok(());
    };
    let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
    let route = (path.as_str().to_owned(), method.as_str().to_lowercase());
    let known = KNOWN.get(&route).map_or(&[][..], Vec::as_slice);
    let Query(given) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())
        .map_err(|rejection| Malformed(rejection.body_text()))?;
    let Some((name, _)) = given.iter().find(|(name, _)| !known.contains(name)) else {
        return Ok(());
    };
    let known = if known.is_empty() { "none".into() } else { known.join(", ") };
    Err(Malformed(format!(
        "there is no query parameter `{name:.QUOTED_CHARACTERS$}`; this call takes {known}"
    )))
}

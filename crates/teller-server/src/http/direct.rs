//! The calls of the main job: a payment, a balance and a status check. Over HTTP/2 they skip the
//! router, but not its [checks](super::answer) or its handlers.

use std::sync::Arc;

use axum::{extract::Request, http::Method, response::Response};
use futures_util::future::BoxFuture;

use super::{App, accounts, answer, keys, reads, transfers};
use crate::Action::{Pay, Read};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    CreateTransfer,
    GetTransfer,
    GetAccount,
    GetKey,
    GetKeyByBody,
}

impl Route {
    /// Whatever is unusual is left to the router.
    pub(crate) fn of(method: &Method, path: &str) -> Option<Self> {
        let mut segments = path.strip_prefix("/v1/")?.splitn(4, '/');
        // No word of a route begins so.
        let is_id = |id: &str| id.starts_with(|it: char| it.is_ascii_digit() || "@%".contains(it));
        Some(match (method, [(); 4].map(|()| segments.next())) {
            (&Method::POST, [Some("transfers"), None, ..]) => Self::CreateTransfer,
            (&Method::POST, [Some("keys"), Some("read"), None, _]) => Self::GetKeyByBody,
            (&Method::GET, [Some(kind), Some(id), part, key]) if is_id(id) => {
                match (kind, part, key) {
                    ("transfers", None, _) => Self::GetTransfer,
                    ("accounts", None, _) => Self::GetAccount,
                    ("accounts", Some("keys"), Some(key)) if !key.is_empty() => Self::GetKey,
                    _ => return None,
                }
            }
            _ => return None,
        })
    }

    pub(crate) fn call(self, app: Arc<App>, request: Request) -> BoxFuture<'static, Response> {
        match self {
            Self::CreateTransfer => {
                Box::pin(answer(app, ("createTransfer", [Pay]), transfers::create, request))
            }
            Self::GetTransfer => {
                Box::pin(answer(app, ("getTransfer", [Read]), reads::transfer, request))
            }
            Self::GetAccount => {
                Box::pin(answer(app, ("getAccount", [Read]), accounts::read, request))
            }
            Self::GetKey => Box::pin(answer(app, ("getKey", [Read]), keys::read_by_path, request)),
            Self::GetKeyByBody => {
                Box::pin(answer(app, ("getKeyByBody", [Read]), keys::read_by_body, request))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_main_job_skips_the_router_by_name_and_by_number_and_nothing_else_does() {
        for (method, path, route) in [
            (Method::POST, "/v1/transfers", Some(Route::CreateTransfer)),
            (Method::POST, "/v1/keys/read", Some(Route::GetKeyByBody)),
            (Method::GET, "/v1/transfers/17-4", Some(Route::GetTransfer)),
            (Method::GET, "/v1/accounts/17", Some(Route::GetAccount)),
            (Method::GET, "/v1/accounts/%40alice", Some(Route::GetAccount)),
            (Method::GET, "/v1/accounts/@alice/keys/a/b", Some(Route::GetKey)),
            (Method::POST, "/v1/transfers/", None),
            (Method::POST, "/v1/transfers/batch", None),
            (Method::POST, "/v1/accounts/17/keys/a/cancel", None),
            (Method::GET, "/v1/transfers/batch", None),
            (Method::GET, "/v1/transfers/17-4/refunds", None),
            (Method::GET, "/v1/accounts/17/keys/", None),
            (Method::HEAD, "/v1/accounts/17", None),
        ] {
            assert_eq!(Route::of(&method, path), route, "{method} {path}");
        }
    }
}

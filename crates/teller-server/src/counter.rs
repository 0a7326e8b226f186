//! The API with no listener, for a program that holds the keys itself, such as the command line.

use std::{io, sync::Arc};

use axum::{Router, body::Body, extract::Request, http::header};
use http_body_util::BodyExt;
use kedge_client::{Client, Cluster};
use kedge_teller::Keyring;
use serde_json::Value;
use strum::VariantArray;
use tower::Service;

use crate::{
    Acceptance, Action, ConfigError, Handle, Permit, TokenSecret,
    custodians::Custodians,
    http::{self, App, Events},
};

/// A teller whose only caller is its own process, which may do all that the keys can. It does not
/// empty tills.
pub struct Counter {
    routes: Router,
    token: String,
}

impl Counter {
    /// Starts one, as [`Handle::start`] does.
    pub async fn start(
        (cluster, client): (&Cluster, &Client),
        keyring: Keyring,
        acceptance: Acceptance,
    ) -> Result<Self, ConfigError> {
        let custodians = Custodians::beside(&keyring);
        let teller = Handle::start(client, keyring, acceptance).await;
        let secret = TokenSecret::new(rand::random(), client.genesis().id());
        let actions = Action::VARIANTS.into();
        let token = secret.issue(&Permit { id: 0, expires_s: i64::MAX, actions, accounts: None });
        let events = Events::start(cluster, custodians.clone())?;
        let app = App::new(client.clone(), teller, events, custodians, secret, Arc::default());
        // Without the roster, answers leave the first currency's code out, and mean the same.
        _ = app.directory.refresh().await;
        Ok(Self { routes: http::routes(Arc::new(app)), token })
    }

    /// Calls `/v1/PATH`. It gives the answer or the problem.
    pub async fn call(
        &self,
        (method, path): (&str, &str),
        idempotency_key: Option<&str>,
        body: &Value,
    ) -> io::Result<Value> {
        let mut request = Request::builder()
            .method(method)
            .uri(format!("/v1/{path}"))
            .header(header::AUTHORIZATION, format!("Bearer {}", self.token));
        if let Some(key) = idempotency_key {
            request = request.header("Idempotency-Key", key.as_bytes());
        }
        let body = if body.is_null() { Body::empty() } else { body.to_string().into() };
        let Ok(response) =
            self.routes.clone().call(request.body(body).map_err(io::Error::other)?).await;
        let answer = response.into_body().collect().await.map_err(io::Error::other)?;
        Ok(serde_json::from_slice(&answer.to_bytes())?)
    }
}

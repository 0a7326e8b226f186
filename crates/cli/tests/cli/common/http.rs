//! Calls over HTTP, as any program would make them.

use std::{fs, net::SocketAddr, path::Path};

use reqwest::{Certificate, ClientBuilder, Method};
use tokio::runtime::Runtime;

/// One call with a bearer token.
pub(crate) struct Call {
    client: ClientBuilder,
    url: String,
    token: String,
    key: Option<String>,
    body: Option<String>,
}

impl Call {
    /// A GET, until it is given a body.
    pub(crate) fn new(url: String, token: impl ToString) -> Self {
        kedge_node::prefer_cheap_handshakes();
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        Self { client, url, token: token.to_string(), key: None, body: None }
    }

    /// Believes the certificate in this file.
    pub(crate) fn trusting(self, authority: &Path) -> Self {
        let authority = Certificate::from_pem(&fs::read(authority).unwrap()).unwrap();
        Self { client: self.client.tls_certs_only([authority]), ..self }
    }

    /// Finds `host` at this address.
    pub(crate) fn finding(self, host: &str, address: SocketAddr) -> Self {
        Self { client: self.client.resolve(host, address), ..self }
    }

    /// Posts this JSON.
    pub(crate) fn posting(self, body: impl ToString) -> Self {
        Self { body: Some(body.to_string()), ..self }
    }

    /// Gives it an idempotency key.
    pub(crate) fn keyed(self, key: &str) -> Self {
        Self { key: Some(key.into()), ..self }
    }

    /// The body of the answer, whatever its status.
    pub(crate) fn text(self) -> String {
        self.send().unwrap().1
    }

    /// Whether the status is one of success, and the body.
    pub(crate) fn send(self) -> reqwest::Result<(bool, String)> {
        let method = if self.body.is_some() { Method::POST } else { Method::GET };
        let mut request = self.client.build()?.request(method, self.url).bearer_auth(self.token);
        if let Some(key) = self.key {
            request = request.header("Idempotency-Key", key);
        }
        if let Some(body) = self.body {
            request = request.header("Content-Type", "application/json").body(body);
        }
        Runtime::new().unwrap().block_on(async {
            let answer = request.send().await?;
            Ok((answer.status().is_success(), answer.text().await?))
        })
    }
}

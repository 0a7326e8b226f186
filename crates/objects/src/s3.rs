//! Making a client for S3 from explicit settings only.

use std::{path::Path, sync::Arc, time::Duration};

use async_trait::async_trait;
use object_store::{
    BackoffConfig, ClientOptions, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3Builder, AwsCredential, Checksum},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
    prefix::PrefixStore,
};
use reqwest::{Url, redirect::Policy};
use serde::Deserialize;

use crate::{Location, LocationError, client::Backend};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// It has no `Debug`, so that nothing can print it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

#[derive(Clone, Debug)]
struct Connector(reqwest::Client);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Connector {
    /// The library would read a gateway's page, or any other markup, as a listing of nothing.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|pair| pair == "list-type=2");
        let response = HttpService::call(&self.0, request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        if !String::from_utf8_lossy(&body).contains("<ListBucketResult") {
            let why =
                std::io::Error::other("the answer is no listing, so the store did not give it");
            return Err(HttpError::new(HttpErrorKind::Decode, why));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// `place` is `BUCKET/PREFIX`.
pub(crate) fn open(
    location: &Location,
    place: &str,
    folder: &Path,
) -> Result<Backend, LocationError> {
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    let is_name =
        |text: &str| text.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it));
    let prefix = object_store::path::Path::parse(prefix).or(Err(LocationError::Url))?;
    if bucket.is_empty() || !is_name(bucket) {
        return Err(LocationError::Url);
    }
    if !is_name(location.region) {
        return Err(LocationError::Client("objects.region is not a region's name".into()));
    }
    let endpoint = Url::parse(location.endpoint).or(Err(LocationError::Endpoint))?;
    let origin = endpoint.origin().ascii_serialization();
    if !["http", "https"].contains(&endpoint.scheme()) || endpoint.as_str() != format!("{origin}/")
    {
        return Err(LocationError::Endpoint);
    }
    // Such a server takes the bucket from the host, and the whole path as the object's name.
    if endpoint.host_str().is_some_and(|host| host.starts_with(&format!("{bucket}.s3"))) {
        return Err(LocationError::BucketInEndpoint);
    }
    let Credentials { access_key_id, secret_access_key, session_token } = read(location, folder)?;
    let secrets = [&access_key_id, &secret_access_key].into_iter().chain(&session_token);
    let secrets = secrets.cloned().collect();
    let credential = AwsCredential {
        key_id: access_key_id,
        secret_key: secret_access_key,
        token: session_token,
    };
    // Whoever calls tries again later anyway. This only rides out a server's passing refusals.
    let backoff = BackoffConfig { max_backoff: Duration::from_millis(500), ..Default::default() };
    let retry = RetryConfig { backoff, max_retries: 2, retry_timeout: Duration::from_secs(2) };
    let region = Some(location.region).filter(|it| !it.is_empty()).unwrap_or("us-east-1");
    // Without a provider of credentials, the library would ask a cloud's metadata service for some.
    let builder = AmazonS3Builder::new()
        .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
        .with_http_connector(Connector(http_client(endpoint.scheme() == "https")?))
        .with_endpoint(origin)
        .with_region(region)
        .with_bucket_name(bucket)
        // Objects are deleted one at a time anyway, and not every server has the call for many.
        .with_disable_bulk_delete(true)
        .with_retry(retry);
    let build = |builder: AmazonS3Builder| match builder.build() {
        Ok(store) => Ok(Arc::new(PrefixStore::new(store, prefix.clone()))),
        Err(error) => Err(LocationError::Client(error.to_string())),
    };
    let checksummed = build(builder.clone().with_checksum_algorithm(Checksum::SHA256))?;
    Ok(Backend::S3 { store: build(builder)?, checksummed, needs_checksums: false.into(), secrets })
}

fn read(location: &Location, folder: &Path) -> Result<Credentials, LocationError> {
    if location.credentials.is_empty() {
        return Err(LocationError::NoCredentials);
    }
    let path = folder.join(location.credentials);
    let text = kedge_text::read_to_string(&path)
        .map_err(|source| LocationError::Unreadable { path: path.clone(), source })?;
    let is_fit = |it: &Credentials| {
        let mut all =
            [&it.access_key_id, &it.secret_access_key].into_iter().chain(&it.session_token);
        all.all(|text| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic()))
    };
    // The parser's own message would quote the file.
    toml::from_str(&text).ok().filter(is_fit).ok_or(LocationError::Credentials { path })
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is easy to build")]
fn http_client(uses_tls: bool) -> Result<reqwest::Client, LocationError> {
    // It fails only if the process has a provider already.
    drop(rustls::crypto::ring::default_provider().install_default());
    let builder = reqwest::Client::builder()
        .no_proxy()
        .redirect(Policy::none())
        .http1_only()
        .connect_timeout(CONNECT_TIMEOUT);
    // A machine with no certificates of its own can still use plain HTTP.
    let builder = if uses_tls { builder } else { builder.tls_certs_only([]) };
    builder.build().map_err(|error| LocationError::Client(error.to_string()))
}

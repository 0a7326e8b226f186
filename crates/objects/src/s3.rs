//! Making a client for S3.

use std::{path::Path, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures_util::{StreamExt, stream};
use http_body_util::BodyExt;
use object_store::{
    BackoffConfig, ClientOptions, RetryConfig,
    aws::{AmazonS3Builder, Checksum},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
    prefix::PrefixStore,
};
use reqwest::{Url, redirect::Policy};

use crate::{
    Location, LocationError,
    client::Backend,
    credentials::{Credentials, Environment},
    progress::{Progress, STEP_BYTES},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A socket takes a shorter body at once, so there is no progress to see.
const LONG_BODY_BYTES: usize = 256 << 10;

#[derive(Clone, Debug)]
pub(crate) struct Connector(pub(crate) reqwest::Client);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Connector {
    /// The library would read a gateway's page, or any other markup, as a listing of nothing.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.body().content_length() > LONG_BODY_BYTES {
            return self.upload(request).await;
        }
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

impl Connector {
    /// Sends a long body in steps, each of which counts as progress.
    async fn upload(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let failure = |error: reqwest::Error| {
            let kind =
                if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
            HttpError::new(kind, error.without_url())
        };
        let ((head, body), progress) = (request.into_parts(), Progress::current());
        let body = body.collect().await?.to_bytes();
        let steps = stream::iter((0..body.len()).step_by(STEP_BYTES)).map(move |start| {
            progress.note();
            Ok::<_, HttpError>(body.slice(start..body.len().min(start + STEP_BYTES)))
        });
        let request = self.0.request(head.method, head.uri.to_string()).headers(head.headers);
        let answer =
            request.body(reqwest::Body::wrap_stream(steps)).send().await.map_err(failure)?;
        let (status, headers) = (answer.status(), answer.headers().clone());
        let mut response = HttpResponse::new(answer.bytes().await.map_err(failure)?.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

/// `place` is `BUCKET/PREFIX`.
pub(crate) fn open(
    location: &Location,
    place: &str,
    folder: &Path,
    environment: Environment,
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
    // Whoever calls tries again later anyway. This only rides out a server's passing refusals.
    let backoff = BackoffConfig { max_backoff: Duration::from_millis(500), ..Default::default() };
    let retry = RetryConfig { backoff, max_retries: 2, retry_timeout: Duration::from_secs(2) };
    let region = Some(location.region).filter(|it| !it.is_empty()).unwrap_or("us-east-1");
    let builder =
        AmazonS3Builder::new().with_region(region).with_bucket_name(bucket).with_retry(retry);
    let credentials = Arc::new(match location.credentials {
        "" => Credentials::find(environment, builder.clone())?,
        file => Credentials::read(&folder.join(file))?,
    });
    let builder = builder
        .with_credentials(credentials.clone())
        .with_http_connector(Connector(http_client(endpoint.scheme() == "https")?))
        .with_endpoint(origin)
        // Objects are deleted one at a time anyway, and not every server has the call for many.
        .with_disable_bulk_delete(true);
    let build = |builder: AmazonS3Builder| match builder.build() {
        Ok(store) => Ok(Arc::new(PrefixStore::new(store, prefix.clone()))),
        Err(error) => Err(LocationError::Client(error.to_string())),
    };
    let checksummed = build(builder.clone().with_checksum_algorithm(Checksum::SHA256))?;
    let store = build(builder)?;
    Ok(Backend::S3 { store, checksummed, needs_checksums: false.into(), credentials })
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is easy to build")]
pub(crate) fn http_client(uses_tls: bool) -> Result<reqwest::Client, LocationError> {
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

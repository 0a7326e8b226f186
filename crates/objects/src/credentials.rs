//! Where the credentials for S3 come from: a file, the environment, or a role.
//!
//! The library fetches and renews a role's credentials. The source is chosen here, because the library's
//! `from_env` also takes endpoints and proxies, and asks the metadata service whenever it finds nothing.

use std::{
    collections::VecDeque,
    error::Error,
    fmt, iter,
    net::IpAddr,
    path::Path,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use async_trait::async_trait;
use object_store::{
    CredentialProvider, RetryError, StaticCredentialProvider,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential, AwsCredentialProvider},
};
use reqwest::Url;
use serde::Deserialize;

use crate::{
    LocationError,
    s3::{Connector, http_client},
};

/// Less than a request's own, so that a silent source is not taken for a silent store.
const PATIENCE: Duration = Duration::from_secs(8);
/// A request ends long before so many renewals have followed the credentials that it was signed with.
const REMEMBERED: usize = 16;

/// Gives the value of an environment variable.
pub(crate) type Environment<'a> = &'a dyn Fn(&str) -> Option<String>;

/// It has no `Debug`, so that nothing can print it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Keys {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

/// A service that hands out credentials which expire.
struct Role {
    name: &'static str,
    /// Only this role's, so that the library can choose no other.
    settings: Vec<(Key, String)>,
    uses_tls: bool,
}

/// Gives out credentials, and remembers them so that they can be kept out of messages.
pub(crate) struct Credentials {
    name: &'static str,
    source: AwsCredentialProvider,
    /// The newest is first.
    given: Mutex<VecDeque<Arc<AwsCredential>>>,
}

impl Credentials {
    /// The credentials in a file.
    pub(crate) fn read(path: &Path) -> Result<Self, LocationError> {
        let text = kedge_text::read_to_string(path)
            .map_err(|source| LocationError::Unreadable { path: path.into(), source })?;
        // The parser's own message would quote the file.
        let keys = toml::from_str(&text).ok().and_then(Self::fixed);
        keys.ok_or_else(|| LocationError::Credentials { path: path.into() })
    }

    /// The first source that the environment names. It is not asked yet. `builder` has the bucket,
    /// the region and the rules for retries.
    pub(crate) fn find(
        environment: Environment,
        builder: AmazonS3Builder,
    ) -> Result<Self, LocationError> {
        let get = &|name: &str| environment(name).filter(|it| !it.is_empty());
        if get("AWS_ACCESS_KEY_ID").or(get("AWS_SECRET_ACCESS_KEY")).is_some() {
            let keys = Keys {
                access_key_id: need(get, "AWS_ACCESS_KEY_ID")?,
                secret_access_key: need(get, "AWS_SECRET_ACCESS_KEY")?,
                session_token: get("AWS_SESSION_TOKEN"),
            };
            return Self::fixed(keys).ok_or(LocationError::Variable(
                "AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN",
                "must be plain ASCII, with no spaces",
            ));
        }
        let Role { name, settings, uses_tls } = Role::named_in(get)?;
        let builder = builder.with_http_connector(Connector(http_client(uses_tls)?));
        let builder = settings.into_iter().fold(builder, |it, (key, to)| it.with_config(key, to));
        let store = builder.build().map_err(|error| LocationError::Client(error.to_string()))?;
        Ok(Self { name, source: store.credentials().clone(), given: Mutex::default() })
    }

    /// `text` without any part of the credentials that have lately been in use.
    pub(crate) fn redact(&self, text: String) -> String {
        let given = self.given.lock().unwrap_or_else(PoisonError::into_inner);
        let mut secrets = Vec::from_iter(given.iter().flat_map(|it| parts(it)));
        // One may be a part of another.
        secrets.sort_by_key(|it| std::cmp::Reverse(it.len()));
        secrets.into_iter().fold(text, |text, secret| text.replace(secret, "***"))
    }

    fn fixed(keys: Keys) -> Option<Self> {
        let Keys { access_key_id: key_id, secret_access_key: secret_key, session_token } = keys;
        let credential = Some(AwsCredential { key_id, secret_key, token: session_token });
        let source = Arc::new(StaticCredentialProvider::new(credential.filter(is_fit)?));
        Some(Self { name: "the keys", source, given: Mutex::default() })
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

#[async_trait]
impl CredentialProvider for Credentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let why = match tokio::time::timeout(PATIENCE, self.source.get_credential()).await {
            Ok(Ok(credential)) if is_fit(&credential) => {
                let mut given = self.given.lock().unwrap_or_else(PoisonError::into_inner);
                if !given.contains(&credential) {
                    given.truncate(REMEMBERED);
                    given.push_front(credential.clone());
                }
                return Ok(credential);
            }
            Ok(Ok(_)) => NOT_CREDENTIALS.into(),
            Ok(Err(error)) => explain(&error),
            Err(_) => format!("it did not answer within {} s", PATIENCE.as_secs()),
        };
        let source = format!("no credentials from {}: {why}", self.name).into();
        Err(object_store::Error::Generic { store: "S3", source })
    }
}

impl Role {
    /// The roles are in the library's order.
    fn named_in(get: Environment) -> Result<Self, LocationError> {
        if let Some(token_file) = get("AWS_WEB_IDENTITY_TOKEN_FILE") {
            let endpoint = address(get, "AWS_ENDPOINT_URL_STS")?;
            let uses_tls = endpoint.as_ref().is_none_or(is_https);
            // The library leaves this rule to its own HTTP client, which is not the one in use.
            if !uses_tls && !endpoint.as_ref().is_some_and(is_loopback) {
                return Err(LocationError::Variable("AWS_ENDPOINT_URL_STS", "must be https"));
            }
            let role = need(get, "AWS_ROLE_ARN")?;
            let mut settings = vec![(Key::WebIdentityTokenFile, token_file), (Key::RoleArn, role)];
            settings.extend(get("AWS_ROLE_SESSION_NAME").map(|it| (Key::RoleSessionName, it)));
            settings.extend(endpoint.map(|it| (Key::StsEndpoint, it.into())));
            return Ok(Self { name: "the web identity's role", settings, uses_tls });
        }
        if let Some(path) = get("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") {
            if !path.starts_with('/') {
                let name = "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI";
                return Err(LocationError::Variable(name, "must begin with /"));
            }
            let settings = vec![(Key::ContainerCredentialsRelativeUri, path)];
            return Ok(Self { name: "the task's role", settings, uses_tls: false });
        }
        if let Some(url) = address(get, "AWS_CONTAINER_CREDENTIALS_FULL_URI")? {
            let token_file = need(get, "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")?;
            let settings = vec![
                (Key::ContainerCredentialsFullUri, url.to_string()),
                (Key::ContainerAuthorizationTokenFile, token_file),
            ];
            return Ok(Self { name: "the pod's role", settings, uses_tls: is_https(&url) });
        }
        let url = address(get, "AWS_METADATA_ENDPOINT")?.ok_or(LocationError::NoCredentials)?;
        let settings = vec![(Key::MetadataEndpoint, url.as_str().trim_end_matches('/').into())];
        Ok(Self { name: "the instance's role", settings, uses_tls: is_https(&url) })
    }
}

fn need(get: Environment, name: &'static str) -> Result<String, LocationError> {
    get(name).ok_or(LocationError::Variable(name, "must be set too"))
}

fn address(get: Environment, name: &'static str) -> Result<Option<Url>, LocationError> {
    let parse = |text: String| {
        let url = Url::parse(&text).ok().filter(|it| ["http", "https"].contains(&it.scheme()));
        url.ok_or(LocationError::Variable(name, "must be an http or https address"))
    };
    get(name).map(parse).transpose()
}

fn is_https(url: &Url) -> bool {
    url.scheme() == "https"
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}

fn parts(credential: &AwsCredential) -> impl Iterator<Item = &String> {
    [&credential.key_id, &credential.secret_key].into_iter().chain(&credential.token)
}

fn is_fit(credential: &AwsCredential) -> bool {
    parts(credential).all(|it| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_graphic()))
}

const NOT_CREDENTIALS: &str = "its answer cannot be read as credentials";

/// The library's message may quote the answer, with secrets that were never given out and so cannot
/// be redacted. This repeats nothing of an answer but its status.
fn explain(error: &object_store::Error) -> String {
    let causes = || iter::successors(error.source(), |&it| it.source());
    let root = causes().last().map(ToString::to_string).unwrap_or_default();
    match causes().find_map(|it| it.downcast_ref::<RetryError>()).map(RetryError::status) {
        Some(Some(status)) => format!("it answered {status}"),
        Some(None) => root,
        None if root.starts_with("Failed to read") => root,
        None => NOT_CREDENTIALS.into(),
    }
}

//! The real [`Objects`]: a directory or an S3 bucket, through the `object_store` crate.
//!
//! The client finds the store by its [`Location`] alone, uses no proxy and follows no redirect. Only
//! credentials can come from the environment, and a metadata service is asked only if that names it.

mod client;
mod credentials;
mod directory;
mod progress;
mod s3;
#[cfg(test)]
mod tests;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use kedge_store::objects::Objects;

use self::{
    client::{Backend, Client},
    credentials::Environment,
};

/// Where the store is. These are a node's settings in `[objects]`, and each is empty if it is not set.
#[derive(Clone, Copy, Debug, Default)]
pub struct Location<'a> {
    /// A directory, or `s3://BUCKET/PREFIX`.
    pub url: &'a str,
    /// The S3 server.
    pub endpoint: &'a str,
    /// The region that requests are signed for.
    pub region: &'a str,
    /// The file with the S3 credentials. Without one, the environment says where they come from.
    pub credentials: &'a str,
}

/// Why a [`Location`] cannot be used. No message holds a credential.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain the variants")]
pub enum LocationError {
    #[error("objects.url must be a directory, or s3://BUCKET/PREFIX")]
    Url,
    #[error(
        "objects.endpoint must be the S3 server's http or https address, with no user, path or query"
    )]
    Endpoint,
    #[error(
        "objects.endpoint begins with the bucket's name; take that out. If history has been stored \
         through this endpoint, also change objects.url from s3://BUCKET/PREFIX to s3://BUCKET/BUCKET/PREFIX"
    )]
    BucketInEndpoint,
    #[error(
        "there are no credentials for S3: objects.credentials must name a file with access_key_id and \
         secret_access_key, or the environment must have AWS_ACCESS_KEY_ID and its secret, \
         or name a role, such as the instance's with AWS_METADATA_ENDPOINT \
         (see docs/operating/object-store.md#credentials)"
    )]
    NoCredentials,
    #[error("the credentials for S3 come from the environment, where {0} {1}")]
    Variable(&'static str, &'static str),
    #[error(
        "objects.endpoint, objects.region and objects.credentials need an objects.url that begins with s3://"
    )]
    NotS3,
    #[error("cannot read {}: {source}", path.display())]
    Unreadable { path: PathBuf, source: std::io::Error },
    #[error("{} must hold access_key_id = \"...\" and secret_access_key = \"...\" in plain ASCII, and nothing else but a session_token", path.display())]
    Credentials { path: PathBuf },
    #[error("cannot make a client for the object store: {0}")]
    Client(String),
}

impl Location<'_> {
    /// A client, unless there is no store. Paths are relative to `folder`. The store is not asked, so
    /// a node starts while it is down.
    pub fn open(&self, folder: &Path) -> Result<Option<Arc<dyn Objects>>, LocationError> {
        self.open_in(folder, &|name| std::env::var_os(name).map(|it| it.to_string_lossy().into()))
    }

    fn open_in(
        &self,
        folder: &Path,
        environment: Environment,
    ) -> Result<Option<Arc<dyn Objects>>, LocationError> {
        let is_for_s3 = [self.endpoint, self.region, self.credentials].map(|it| !it.is_empty());
        let backend = match self.url.split_once("://") {
            Some(("s3", place)) => s3::open(self, place, folder, environment)?,
            Some(_) => return Err(LocationError::Url),
            None if is_for_s3.contains(&true) => return Err(LocationError::NotS3),
            None if self.url.is_empty() => return Ok(None),
            None => Backend::Directory(folder.join(self.url)),
        };
        let client = Client::new(backend).map_err(|it| LocationError::Client(it.to_string()))?;
        Ok(Some(Arc::new(client)))
    }
}

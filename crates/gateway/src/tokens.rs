//! Knowing who calls, before any of their message is read.

use std::{collections::HashMap, sync::Arc};

use kedge_api::{Error, Grant, Scope, Token, TokenError};
use kedge_client::{Client, Network};
use kedge_ledger::Genesis;
use parking_lot::Mutex;
use tonic::{Request, Status, metadata::AsciiMetadataValue, service::Interceptor};

use crate::limits::Usage;

/// The most good tokens that are remembered. One that is forgotten is just checked again.
const MAX_REMEMBERED: usize = 1024;

/// Lets only calls with a good token through, and gives each its [`Caller`].
#[derive(Clone)]
pub(crate) struct Tokens {
    genesis: Arc<Genesis>,
    network: Arc<Network>,
    remembered: Arc<Mutex<HashMap<AsciiMetadataValue, Arc<Caller>>>>,
}

/// The holder of a good token.
pub(crate) struct Caller {
    pub(crate) id: u64,
    scope: Scope,
    pub(crate) usage: Usage,
    /// Shows that same token to other nodes, so a gateway needs no rights of its own.
    pub(crate) client: Client,
    network: Arc<Network>,
}

impl Tokens {
    pub(crate) fn new(genesis: Arc<Genesis>, network: Arc<Network>) -> Self {
        Self { genesis, network, remembered: Arc::default() }
    }

    fn identify(&self, header: Option<&AsciiMetadataValue>) -> Result<Arc<Caller>, TokenError> {
        let header = header.ok_or(TokenError::Missing)?;
        if let Some(caller) = self.remembered.lock().get(header) {
            return Ok(caller.clone());
        }
        let text = header.to_str().ok().and_then(|text| text.strip_prefix("Bearer "));
        let token: Token = text.ok_or(TokenError::Missing)?.parse()?;
        let Grant { id, scope } = token.check(&self.genesis)?;

        let mut remembered = self.remembered.lock();
        if remembered.len() >= MAX_REMEMBERED {
            remembered.extract_if(|_, _| true).next();
        }
        let new = || {
            Arc::new(Caller {
                id,
                scope,
                usage: Usage::default(),
                client: Client::new(self.network.clone(), &token),
                network: self.network.clone(),
            })
        };
        Ok(remembered.entry(header.clone()).or_insert_with(new).clone())
    }
}

impl Interceptor for Tokens {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        let caller = self.identify(request.metadata().get("authorization")).map_err(Error::from)?;
        caller.ensure_not_revoked()?;
        request.extensions_mut().insert(caller);
        Ok(request)
    }
}

impl Caller {
    /// Parts a request into who sent it and what they sent.
    pub(crate) fn of<M>(request: Request<M>) -> Result<(Arc<Self>, M), Error> {
        let (_, mut extensions, message) = request.into_parts();
        Ok((extensions.remove().ok_or(TokenError::Missing)?, message))
    }

    pub(crate) fn ensure_not_revoked(&self) -> Result<(), Error> {
        self.network
            .roster()
            .revocation(self.id)
            .map_or(Ok(()), |_| Err(TokenError::Revoked.into()))
    }

    pub(crate) async fn until_revoked(&self) -> Error {
        self.network.revocation(self.id).await;
        TokenError::Revoked.into()
    }

    pub(crate) fn may(&self, scope: Scope) -> Result<(), Error> {
        if self.scope >= scope { Ok(()) } else { Err(Error::Forbidden(scope)) }
    }
}

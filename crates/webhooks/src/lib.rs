//! Delivers the stream of events to webhooks, as [Standard Webhooks](https://www.standardwebhooks.com)
//! has them, at least once.
//!
//! The ledger's history is the only queue. Each endpoint has a reader and a cursor of its own, and
//! the cursor passes an event only once the endpoint has accepted it. So a dead endpoint costs one
//! batch of memory, and holds up nothing but itself.

mod accounts;
mod config;
mod cursor;
mod delivery;
mod endpoint;
mod metrics;
mod progress;
mod secret;
mod setup;
mod trust;

use std::{
    fs::File,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use futures_util::future::join_all;
use kedge_client::{Client, ConnectError};
use kedge_events::{Start, Stream};
use tokio::net::TcpListener;

pub use self::{config::Config, setup::set_up};
use self::{config::Settings, cursor::CursorFile, endpoint::Endpoint, metrics::Metrics};

/// Why a relay cannot start, or could not save its cursors at the end.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file is missing, or makes no sense.
    #[error("{}: {why}", path.display())]
    File {
        /// Which file.
        path: PathBuf,
        /// What is wrong with it.
        why: String,
    },
    /// The cluster file cannot be read.
    #[error(transparent)]
    Cluster(#[from] kedge_client::FileError),
    /// The cluster file makes no client.
    #[error(transparent)]
    Connect(#[from] ConnectError),
    /// The main shard gave no cursor to start from.
    #[error("the ledger gave no cursor to start from")]
    Ledger(#[source] kedge_client::Error),
    /// The state cannot be written.
    #[error(transparent)]
    Write(#[from] kedge_files::WriteError),
    /// The address for metrics is taken.
    #[error("cannot serve metrics at {0}: {1}")]
    Listen(SocketAddr, io::Error),
}

impl Error {
    fn of_file(path: &Path, why: impl ToString) -> Self {
        Self::File { path: path.to_owned(), why: why.to_string() }
    }
}

/// Delivers events until `stop`. The ledger need not be up at first.
pub async fn relay(
    config: Config,
    state: &Path,
    stop: impl Future<Output = ()>,
) -> Result<(), Error> {
    kedge_files::create_folder(state, 0o700)?;
    let _lock = lock(state)?;
    let client = Client::connect(&config.cluster)?;
    let (ledger, stream) = (config.cluster.genesis.id(), Stream::of(client.clone()));
    let open = |it: &Settings| CursorFile::open(state, &it.name, ledger);
    let cursors = config.endpoints.iter().map(open).collect::<Result<Vec<_>, _>>()?;
    check_for_renaming(state, &cursors)?;
    let (mut metrics, mut endpoints) = (Metrics::new(), Vec::new());
    for (settings, cursor) in config.endpoints.into_iter().zip(cursors) {
        let saved = cursor.reached().map(|it| Start::After(it.head));
        let Some(start) = saved.or(settings.from) else {
            let why = format!(
                "endpoint `{}` has no cursor in {} and no fixed `from`. If it is new, run `kedge \
                 webhooks init` with the same options. If its cursor was lost, give `from` the id of \
                 the last event that it took, or an earlier time",
                settings.name,
                state.display()
            );
            return Err(Error::of_file(&config.path, why));
        };
        let vitals = metrics.add(&settings.name);
        let (client, stream) = (client.clone(), stream.clone());
        endpoints.push(Endpoint { settings, start, cursor, vitals, client, stream });
    }
    if let Some(address) = config.metrics {
        let listener = TcpListener::bind(address).await.map_err(|it| Error::Listen(address, it))?;
        tracing::info!("serves metrics at {}", listener.local_addr().unwrap_or(address));
        tokio::spawn(metrics.serve(listener));
    }

    // An endpoint that is disabled leaves the process running, so that its metrics can say so.
    let deliver = join_all(endpoints.iter().map(Endpoint::run));
    let save = join_all(endpoints.iter().map(|it| it.cursor.keep_saving(&it.vitals)));
    tokio::select! {
        _ = async { tokio::join!(deliver, save) } => {}
        () = stop => {}
    }
    join_all(endpoints.iter().map(|it| it.cursor.save())).await.into_iter().collect()
}

/// An endpoint that has been renamed would start afresh, and skip what came since its old cursor.
fn check_for_renaming(state: &Path, cursors: &[CursorFile]) -> Result<(), Error> {
    let Some(new) = cursors.iter().find(|it| it.reached().is_none()) else {
        return Ok(());
    };
    let files = state.read_dir().map_err(|error| Error::of_file(state, error))?;
    let is_stray = |path: &PathBuf| {
        path.extension() == new.path.extension() && cursors.iter().all(|it| it.path != *path)
    };
    let Some(stray) = files.flatten().map(|it| it.path()).find(is_stray) else { return Ok(()) };
    let name = new.path.file_stem().unwrap_or_default().display();
    let why = format!(
        "no endpoint has this cursor, and `{name}` has none; rename it to `{name}.cursor` if that \
         endpoint was renamed, or else delete it"
    );
    Err(Error::of_file(&stray, why))
}

/// Two relays with one folder would deliver everything twice.
fn lock(state: &Path) -> Result<File, Error> {
    let folder = File::open(state).map_err(|error| Error::of_file(state, error))?;
    folder.try_lock().map_err(|_| Error::of_file(state, "another relay is using this folder"))?;
    Ok(folder)
}

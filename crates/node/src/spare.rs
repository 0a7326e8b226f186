//! A spare, until it has a seat. It follows the roster, and tells whoever asks how far it has got.
//!
//! It needs nobody to tell it of its seat, so a healer may die as soon as the amendment is made. It then
//! keeps that roster in its folder, and from there on it starts like any other member.

use std::{convert::Infallible, io, path::Path, sync::Arc, time::Duration};

use kedge_client::{Client, FileError, Network, Token};
use kedge_files::{PUBLIC, create_folder, write_file};
use kedge_ledger::{Edition, Format, NodeId, RosterEvidence, Seat, Spare, SpareId};
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    signal::unix::{SignalKind, signal},
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    Assignment, NodeError, StopSignals,
    config::{Folder, Name, parse, read_roster},
    file, pki,
    run::{Port, start_runtime},
};

/// How often one main member is asked for its edition.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a question to a node, or a probe of a spare, may take.
const PATIENCE: Duration = Duration::from_secs(2);
/// How many probes are answered at once. Further connections are closed.
const MAX_PROBES: usize = 64;

/// A spare that has taken no seat.
pub struct IdleSpare {
    /// Its name.
    pub id: SpareId,
    folder: Folder,
    token: Token,
}

impl IdleSpare {
    /// Reads a `node.toml` and the files beside it, if they are an idle spare's.
    pub fn load(path: &Path, assignments: &[Assignment]) -> Result<Option<Self>, NodeError> {
        let folder = Folder::load(path, assignments)?;
        let (Name::Spare(id), None) = (folder.file.node, folder.refill()) else { return Ok(None) };
        pki::open_acceptor(&folder.credentials()?)?;
        let token = parse(&folder.path.join(file::TOKEN), |text| text.trim().parse())?;
        Ok(Some(Self { id, folder, token }))
    }

    /// Runs until it has a seat, or gives `false` once it is sent SIGTERM or SIGINT.
    pub fn await_seat(self) -> Result<bool, NodeError> {
        let runtime = start_runtime("spare", 1)?;
        let result = runtime.block_on(async {
            let mut signals = StopSignals::listen().map_err(NodeError::System)?;
            let _hangups = signal(SignalKind::hangup()).map_err(NodeError::System)?;
            // It must not take a seat only to find that it cannot keep that, or cannot listen.
            let (state, listen) = (self.folder.path.join(file::STATE), self.folder.file.listen);
            create_folder(&state, 0o700).map_err(FileError::from)?;
            kedge_files::draft_in(&state, PUBLIC).map_err(|it| FileError { path: state.clone(), source: io::Error::other(it) })?;
            let (_peers, clients) = (Port::claim(listen.peers)?, Port::claim(listen.clients)?);
            let (client, listener) = (self.connect()?, clients.listen(&Handle::current())?);
            tracing::info!("{} waits for a seat, and answers probes on {}", self.id, listen.clients);
            tokio::select! {
                () = signals.received() => Ok(false),
                never = self.answer_probes(&client, listener) => match never {},
                evidence = self.follow(&client) => {
                    let kept = write_file(&self.folder.path.join(file::SEAT), evidence.encode(), PUBLIC);
                    Ok(kept.map(|()| true).map_err(FileError::from)?)
                }
            }
        });
        runtime.shutdown_background();
        result
    }

    fn connect(&self) -> Result<Client, NodeError> {
        let Folder { path, genesis, addresses, .. } = &self.folder;
        let authority = self.folder.credentials()?.authority;
        let network = Network::new(genesis.clone(), &authority, &Default::default())?;
        network.set_addresses(addresses.edition, &addresses.clients)?;
        if let Some(first) = read_roster(&path.join(file::ROSTER), genesis) {
            network.set_roster(first.roster.clone());
        }
        Ok(Client::new(network, &self.token).with_timeout(PATIENCE))
    }

    /// Gives the first roster that it sees with a seat for this spare.
    async fn follow(&self, client: &Client) -> Arc<RosterEvidence> {
        let (mut seat, mut searched, mut complaint) =
            (Seat::ALL[rand::random_range(..Seat::ALL.len())], Edition(0), None);
        loop {
            seat = seat.next();
            let status = client.node(NodeId::Main(seat)).status().await;
            if !status.is_ok_and(|it| it.edition <= searched) {
                match client.roster().await {
                    Ok(evidence) if self.folder.seat_in(&evidence).is_some() => return evidence,
                    Ok(evidence) => (searched, complaint) = (evidence.roster.edition(), None),
                    Err(error) if complaint.as_ref() == Some(&error) => {}
                    Err(error) => {
                        tracing::warn!("cannot read the roster: {}", complaint.insert(error))
                    }
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The certificate is read for each probe, so a renewed one needs no restart.
    async fn answer_probes(&self, client: &Client, listener: TcpListener) -> Infallible {
        let mut probes = JoinSet::new();
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                sleep(POLL_INTERVAL).await;
                continue;
            };
            while probes.try_join_next().is_some() {}
            let credentials = self.folder.credentials().ok().filter(|_| probes.len() < MAX_PROBES);
            let Some(Ok(acceptor)) = credentials.as_ref().map(pki::open_acceptor) else { continue };
            let edition = client.known_roster().edition();
            probes.spawn(timeout(PATIENCE, async move {
                let mut stream = acceptor.accept(stream).await?;
                stream.write_u64_le(edition.0).await?;
                stream.shutdown().await
            }));
        }
    }
}

/// The edition of the roster that an idle spare has reached. Its certificate must be from the
/// `authority` whose own this is, in PEM.
pub async fn probe_spare(authority: &str, spare: &Spare) -> io::Result<Edition> {
    let connector = pki::open_connector(authority).map_err(io::Error::other)?;
    let name = ServerName::try_from(spare.id.to_string()).map_err(io::Error::other)?;
    let probe = async {
        let stream = TcpStream::connect(spare.location.clients.to_string()).await?;
        connector.connect(name, stream).await?.read_u64_le().await.map(Edition)
    };
    timeout(PATIENCE, probe).await?
}

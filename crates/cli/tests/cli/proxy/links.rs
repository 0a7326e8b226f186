//! The proxy's end of tellers' links. Each message is treated as the same call over gRPC would be.

use std::{io, sync::Arc};

use futures_util::{Stream, stream};
use kedge_api::{
    Error,
    link::{self, Kind, PROTOCOL, Received},
    proto::{self, node_server::Node},
};
use kedge_client::Pipe;
use rustls::{
    ServerConfig,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tonic::metadata::AsciiMetadataValue;

use super::{Call, Front};

/// Serves the links that come to `listener`, and gives the other connections.
pub(super) fn accept(
    listener: TcpListener,
    (certificate, key): (Vec<u8>, Vec<u8>),
    front: Front,
) -> impl Stream<Item = io::Result<TlsStream<TcpStream>>> {
    let certificate = CertificateDer::from_pem_slice(&certificate).unwrap();
    let key = PrivateKeyDer::from_pem_slice(&key).unwrap();
    let tls = ServerConfig::builder_with_provider(CryptoProvider::get_default().unwrap().clone());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut tls = tls.with_single_cert(vec![certificate], key).unwrap();
    tls.alpn_protocols = vec![b"h2".to_vec(), PROTOCOL.to_vec()];
    let (tls, (others, mut accepted)) =
        (TlsAcceptor::from(Arc::new(tls)), mpsc::unbounded_channel());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (tls, others, front) = (tls.clone(), others.clone(), front.clone());
            tokio::spawn(async move {
                socket.set_nodelay(true)?;
                let stream = tls.accept(socket).await?;
                if stream.get_ref().1.alpn_protocol() == Some(PROTOCOL) {
                    return serve(Pipe::new(stream), front).await;
                }
                others.send(Ok(stream)).map_err(io::Error::other)
            });
        }
    });
    stream::poll_fn(move |context| accepted.poll_recv(context))
}

async fn serve(mut pipe: Pipe<TlsStream<TcpStream>, ()>, front: Front) -> io::Result<()> {
    // A link outlasts the pass that opened it, so its messages go on with the operator's token.
    pipe.first(|_| Some(())).await?;
    let token = AsciiMetadataValue::try_from(format!("Bearer {}", front.token)).unwrap();
    let ((way_back, mut answers), mut messages) = (mpsc::unbounded_channel(), Vec::new());
    loop {
        tokio::select! {
            Some(bytes) = answers.recv() => pipe.frame().extend::<Vec<u8>>(bytes),
            turned = pipe.turn(&mut messages, Some(|_| Some(()))) => turned?,
        }
        for message in messages.drain(..).filter(|it| it.kind != Kind::Hold) {
            let (front, token, way_back) = (front.clone(), token.clone(), way_back.clone());
            tokio::spawn(async move { way_back.send(answer(front, token, message).await) });
        }
    }
}

async fn answer(front: Front, token: AsciiMetadataValue, message: Received<()>) -> Vec<u8> {
    let (payload, ()) = message.payload.unwrap();
    let mut call = Call::new(());
    call.metadata_mut().insert("authorization", token);
    call.metadata_mut().insert(kedge_api::LEVEL_HEADER, proto::question::Feed::WHOLE.into());
    let answer = match message.kind {
        Kind::Question | Kind::LazyQuestion => {
            front.ask(call.map(|()| link::read(payload).unwrap())).await
        }
        _ => front.submit(call.map(|()| link::read(payload).unwrap())).await,
    };
    let mut bytes = Vec::new();
    match answer {
        Ok(reply) => link::put(&mut bytes, Kind::Reply, message.id, reply.get_ref()),
        Err(status) => {
            let failure = proto::Failure::from(Error::in_status(&status).unwrap_or(Error::Unknown));
            link::put(&mut bytes, Kind::Failure, message.id, &failure);
        }
    }
    bytes
}

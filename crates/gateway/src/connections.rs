//! Accepting no more connections than the limit.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{Stream, stream};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};
use tonic::transport::server::Connected;

/// The rest after a failure to accept, which usually means that descriptors have run out.
const REST: Duration = Duration::from_millis(100);

/// A socket that holds a place among the connections.
pub(crate) struct Connection {
    pub(crate) socket: TcpStream,
    _place: OwnedSemaphorePermit,
}

pub(crate) fn accept(listener: TcpListener, limit: u32) -> impl Stream<Item = Connection> {
    let room = Arc::new(Semaphore::new(limit as usize));
    stream::unfold((listener, room), |(listener, room)| async {
        let place = room.clone().acquire_owned().await.ok()?;
        loop {
            let accepted = listener.accept().await;
            match accepted.and_then(|(socket, _)| socket.set_nodelay(true).map(|()| socket)) {
                Ok(socket) => {
                    return Some((Connection { socket, _place: place }, (listener, room)));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(REST).await;
                }
            }
        }
    })
}

impl Connection {
    /// Has the system close the socket once what was written has gone nowhere for this long.
    pub(crate) fn close_if_unread_for(&self, _patience: Duration) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.socket).set_tcp_user_timeout(Some(_patience))?;
        Ok(())
    }
}

impl Connected for Connection {
    type ConnectInfo = ();

    fn connect_info(&self) {}
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

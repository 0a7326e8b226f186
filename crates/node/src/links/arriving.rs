//! Telling the host that a message is on its way in, so that it takes no slow link for a dead peer.

use std::{
    convert::Infallible,
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use kedge_host::Event;
use kedge_ledger::NodeId;
use kedge_wire::Traffic;
use tokio::{
    io::{AsyncRead, ReadBuf},
    sync::Notify,
    time::sleep,
};

use crate::inbox::Inbox;

/// The least time between two reports about one message.
const INTERVAL: Duration = Duration::from_millis(200);

/// Whether more of one message has been read.
#[derive(Default)]
pub(super) struct Progress(Notify);

impl Progress {
    pub(super) fn watch<'a, R>(&'a self, stream: &'a mut R) -> Watched<'a, R> {
        Watched { stream, progress: self }
    }

    pub(super) async fn report(&self, inbox: &Inbox, from: NodeId, traffic: Traffic) -> Infallible {
        loop {
            self.0.notified().await;
            inbox.push_from_peer(traffic, Event::Arriving { from, traffic }, 0).await;
            sleep(INTERVAL).await;
        }
    }
}

pub(super) struct Watched<'a, R> {
    stream: &'a mut R,
    progress: &'a Progress,
}

impl<R: AsyncRead + Unpin> AsyncRead for Watched<'_, R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut *self.stream).poll_read(context, buffer))?;
        self.progress.0.notify_one();
        Poll::Ready(Ok(()))
    }
}

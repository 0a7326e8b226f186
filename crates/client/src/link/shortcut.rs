//! Letting a client's small reads ride in frames that go to the members anyway.

use std::sync::Arc;

use kedge_api::Error;
use kedge_ledger::{NodeId, Seat, ShardId};
use kedge_service::{Query, Reply, Request};
use tokio::{sync::oneshot, time::Instant};

use crate::{Client, Member};

/// A longer page costs more than its call does, and would keep the links' thread from payments.
const MAX_LINES: u32 = 256;

/// Somebody who has links to the members, with the same token as the client's.
pub trait Shortcut: Send + Sync {
    /// The member that reads go to first, if frames are going there.
    fn first_seat(&self, shard: ShardId) -> Option<Seat>;

    /// Has `request` go in the next frame to `node`, if one is due and has room.
    fn ask(
        &self,
        node: NodeId,
        request: &Request,
    ) -> Option<oneshot::Receiver<Result<Reply, Error>>>;
}

impl Client {
    /// The same client, whose reads of accounts and of short pages take `shortcut` where they can.
    #[must_use]
    pub fn with_shortcut(&self, shortcut: Arc<dyn Shortcut>) -> Self {
        let mut client = self.clone();
        client.access.shortcut = Some(shortcut);
        client
    }
}

impl Member {
    /// What the link loses or gives up on is asked by gRPC in the time that is left. A page may have
    /// to come from the object store, and a call can wait longer for that.
    pub(crate) async fn ask_by_shortcut(&self, request: &Request) -> Option<Result<Reply, Error>> {
        let is_small = match request {
            Request::Query(Query::Statement { limit, .. }) => *limit <= MAX_LINES,
            _ => matches!(request, Request::Account(_) | Request::Catalog(_)),
        };
        let answer = self.access.shortcut.as_ref().filter(|_| is_small)?.ask(self.id(), request)?;
        let began = Instant::now();
        Some(match self.in_time(answer).await {
            Err(late) => Err(late),
            Ok(Ok(Err(Error::Unreachable(_))) | Err(_)) => {
                let mut access =
                    self.access.within(self.access.timeout.saturating_sub(began.elapsed()));
                access.shortcut = None;
                access.member(self.id()).ask(request.clone()).await
            }
            Ok(Ok(answer)) => answer,
        })
    }
}

//! Finding out what took an order's nonce, when the leader's answer does not say enough.

use std::{sync::Arc, time::Instant};

use kedge_api::Error;
use kedge_ledger::{Order, Signature};
use kedge_service::{Answer, Query, Recorded, Refusal, Reply, Request};
use tokio::{sync::Semaphore, time::sleep};

use super::route::{Message, TICK};
use crate::{access::Access, network::Committee};

/// An order whose nonce was taken before the attempt that was answered.
pub(super) struct Lookup {
    /// The id by which its route follows it.
    pub(super) id: u64,
    pub(super) order: Order,
    /// The signature of its batch, if that is salted.
    pub(super) salted: Option<Signature>,
    pub(super) deadline: Instant,
}

impl Lookup {
    /// Asks for as long as asking may help.
    pub(super) async fn run(self, access: Access, turns: Arc<Semaphore>) -> Message {
        let _turn = turns.acquire().await;
        loop {
            match self.ask(&access).await {
                Ok(Some(answer)) => return Message::LookedUp(self.id, answer),
                Err(Error::Refused(Refusal::NotKept | Refusal::Pruned(_))) => {
                    return Message::NotKept(self.id);
                }
                Err(error) if error.retry_after().is_none() => {
                    return Message::LookedUp(self.id, Answer::Used);
                }
                Ok(None) | Err(_) => sleep(TICK).await,
            }
        }
    }

    async fn ask(&self, access: &Access) -> Result<Option<Answer>, Error> {
        let Some(recorded) = access.order(self.order.id()).await? else { return Ok(None) };
        let answer = Answer::to_repeat(&self.order, recorded);
        if let (Answer::Replayed(_), Some(signature)) = (answer, self.salted)
            && !was_brought_by(access, recorded, signature).await?
        {
            return Ok(Some(Answer::Conflict(recorded)));
        }
        Ok(Some(answer))
    }
}

/// Whether the salted batch with this signature is the one that made `recorded`.
///
/// A leader puts a batch in its log only if the batch will take a nonce. So of all the salted
/// batches for one nonce, the record's block holds only the one that took it.
async fn was_brought_by(
    access: &Access,
    recorded: Recorded,
    signature: Signature,
) -> Result<bool, Error> {
    let request = Request::Query(Query::Included { height: recorded.place.height, signature });
    let accept = |reply| if let Reply::Included(it) = reply { Some(it) } else { None };
    access.read(Committee::Shard(recorded.shard), request, accept).await
}

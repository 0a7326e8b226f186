//! Whether a transfer is the refund that it claims to be. A payer that signs for itself can call any
//! payment a refund, so one is shown as a refund only where history bears that out.

use kedge_events::{Claim, Tally, claimed_leg};
use kedge_ledger::ShardId;
use kedge_service::Recorded;
use kedge_teller::{Content, Kind, Transfer, pays_back};
use tokio::time::timeout;

use super::{Caller, Problem, Reason, writes::GRACE};

impl Caller {
    /// Finds the leg that `transfer` claims to refund, unless that is known. If this fails, the transfer
    /// says that nobody knows whether it is a refund.
    pub(super) async fn check_refund(&self, transfer: &mut Transfer) -> Result<(), Problem> {
        let (Some(content), None) = (&mut transfer.content, transfer.refunded_block) else {
            return Ok(());
        };
        if content.refund_of().is_none() && content.kind() != Some(Kind::Refund) {
            return Ok(());
        }
        match self.in_time(self.leg_refunded_by(content, transfer.block.shard)).await {
            Ok(Some(leg)) => transfer.refunded_block = Some(leg.block()),
            Ok(None) => content.deny_refund(),
            Err(problem) => {
                content.doubt_refund();
                if problem.reason != Reason::NotKept {
                    return Err(problem);
                }
            }
        }
        Ok(())
    }

    async fn leg_refunded_by(
        &self,
        content: &Content,
        shard: ShardId,
    ) -> Result<Option<Recorded>, Problem> {
        let Some((id, payment)) = content.refund_of().zip(content.legs().next()) else {
            return Ok(None);
        };
        let client = self.app.client.with_timeout(self.time_left().max(GRACE));
        let leg = claimed_leg(client.order(id).await.map_err(Into::into))?;
        let Some(leg) = leg.filter(|leg| pays_back(payment, &leg.record)) else { return Ok(None) };
        if let Some((payment, position)) = content.paid_refund() {
            // A former home of the payee may be down, and the transfer itself does not need it.
            let (tally, claim) = (Tally::default(), Claim { leg, payment, shard, position });
            let counts =
                timeout(self.time_left().max(GRACE) * 3 / 4, tally.counts(&client, &claim));
            if !counts.await.unwrap_or(Err(kedge_events::Error::NotKept))? {
                return Ok(None);
            }
        }
        self.known_as_of(&leg).await?;
        Ok(Some(leg))
    }
}

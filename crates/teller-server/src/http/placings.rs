//! What the request that placed a hold said, which may be in a store that is down, or be pruned.

use kedge_client::Error;
use kedge_ledger::{AccountId, Amount, KeyedRequest, Leg, OrderId, Role, Step, Timestamp};
use kedge_service::{Executed, Hold, Recorded};
use kedge_teller::{Answer, Failure, HoldId, HoldReport, Task};
use tokio::time::{Instant, timeout_at};

use super::{Caller, Problem};

pub(super) struct Placing {
    pub(super) leg: Leg,
    pub(super) expires: Timestamp,
    pub(super) metadata: Vec<u8>,
}

/// Why there is no [`Placing`] to show. Only the first says anything about the hold.
#[derive(Clone)]
pub(super) enum Unread {
    /// The id has the nonce of another hold's change, and so was never given out.
    NoSuchHold,
    /// Nobody can tell, for this reason, which says whether to ask again.
    Unknown(Problem),
}

impl From<Unread> for Problem {
    fn from(why: Unread) -> Self {
        match why {
            Unread::NoSuchHold => Failure::NoSuchHold.into(),
            Unread::Unknown(problem) => problem,
        }
    }
}

impl Caller {
    /// A hold's state is worth more than what its request said.
    pub(super) fn deadline_for_placings(&self) -> Instant {
        Instant::now() + self.time_left() / 2
    }

    /// The placing of the hold `id`, if that can be read by the `deadline`.
    pub(super) async fn placing(
        &self,
        id: OrderId,
        ended: Option<Timestamp>,
        deadline: Instant,
    ) -> Result<Placing, Unread> {
        let too_late = || Unread::Unknown(Failure::Unavailable(None).into());
        if Instant::now() >= deadline {
            return Err(too_late());
        }
        let client = self.app.client.corroborating().wary();
        let find = async {
            match self.run(Task::trace_placing(id)).await {
                Ok(Answer::Placing(found)) => Ok(*found),
                _ => client.placing_of(id, ended).await,
            }
        };
        let found = timeout_at(deadline, Box::pin(find)).await.map_err(|_| too_late())?;
        Placing::of(id, found.map_err(|error: Error| Unread::Unknown(error.into()))?)
    }

    /// The hold may have changed or ended since it was read, and another may have been placed where it was.
    pub(super) async fn live_placing(
        &self,
        hold: Hold,
        deadline: Instant,
    ) -> Result<Placing, Unread> {
        let changed = (hold.changes > 0).then_some(Timestamp(u64::MAX));
        Ok(Placing { expires: hold.expires, ..self.placing(hold.id, changed, deadline).await? })
    }

    /// Whom the hold `id` is or was for.
    pub(super) async fn payee_of(&self, id: HoldId) -> Result<AccountId, Problem> {
        let end = match *self.report(Task::read_hold_at_home(id, Vec::new())).await? {
            HoldReport::Live(hold) | HoldReport::Changed(hold, _) => return Ok(hold.payee),
            HoldReport::Ended { recorded, .. } => recorded,
        };
        if let Some(payee) = self.last_payee_of(&end).await? {
            return Ok(payee);
        }
        let deadline = Instant::now() + self.time_left();
        Ok(self.placing(id.hold, Some(end.time), deadline).await?.leg.payee)
    }

    /// The payee of the hold that had this `end`, which its account shows until it keeps another hold.
    pub(super) async fn last_payee_of(&self, end: &Recorded) -> Result<Option<AccountId>, Problem> {
        let Some(last) = end.record.order().map(|it| it.id()) else { return Ok(None) };
        let account = self.holder(last.payer).await?.account;
        let Role::Hold { payee, .. } = account.terms.role else { return Ok(None) };
        Ok(((account.nonce, account.balance) == (last.nonce.next(), Amount::ZERO)).then_some(payee))
    }
}

impl Placing {
    fn of(id: OrderId, found: Executed) -> Result<Self, Unread> {
        let KeyedRequest { steps, metadata, .. } = found.request;
        let placed =
            |step| if let Step::Hold { leg, expires } = step { Some((leg, expires)) } else { None };
        let placed = steps.into_iter().find_map(placed).filter(|_| found.made == Some(id));
        let (leg, expires) = placed.ok_or(Unread::NoSuchHold)?;
        Ok(Self { leg, expires, metadata })
    }
}

//! The `Ledger` service, called as a program in any other language would call it.

use kedge_api::{
    Error, MAX_REPLY_BYTES, Malformed, Stage,
    proto::{self, ledger_client::LedgerClient, payment::State},
};
use kedge_client::Cluster;
use kedge_ledger::{AccountId, NodeId, Order, OrderId, Place, ShardId};
use kedge_service::{Answer, MAX_PAGE, Page, Query, Recorded, Refusal, Reply, Request};
use tonic::{
    Response, Status,
    metadata::AsciiMetadataValue,
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint},
};

use super::{
    session::{ATTEMPT, Call},
    translate,
    writes::{Answers, Attempt},
};
use crate::history::{At, Outcome, Seen};

/// One node's front door.
pub(super) struct Door {
    stub: LedgerClient<Channel>,
    authorization: AsciiMetadataValue,
}

impl Door {
    pub(super) fn new(cluster: &Cluster, node: NodeId) -> anyhow::Result<Self> {
        let authority = Certificate::from_pem(&cluster.authority);
        let tls = ClientTlsConfig::new().ca_certificate(authority).domain_name(node.to_string());
        let endpoint = Endpoint::from_shared(format!("https://{}", cluster.nodes[&node]))?
            .connect_timeout(ATTEMPT)
            .http2_keep_alive_interval(ATTEMPT)
            .keep_alive_timeout(ATTEMPT)
            .tls_config(tls.timeout(ATTEMPT))?;
        Ok(Self {
            stub: LedgerClient::new(endpoint.connect_lazy())
                .max_decoding_message_size(MAX_REPLY_BYTES),
            authorization: format!("Bearer {}", cluster.token).parse()?,
        })
    }

    /// A lone cancellation goes to `Cancel`, and all else to `Pay`.
    pub(super) async fn submit(&self, call: Call<'_>, attempt: &Attempt) -> Result<Answers, Error> {
        let (mut stub, signed) = (self.stub.clone(), &*attempt.orders);
        if let [order @ Order::Cancel(id)] = signed.body.0[..] {
            let proto::SignedOrders { signer, signature, .. } = signed.into();
            let request = proto::CancelRequest { order: Some(id.into()), signer, signature };
            let winner =
                note_payment(call, id, answer(stub.cancel(self.signed(request))).await?, false)?;
            return Ok(vec![winner.map(|it| Answer::to(&order, it)).ok_or(Error::Unknown)]);
        }
        let wait_for = match attempt.stage {
            Stage::Acknowledged => proto::Stage::Acknowledged,
            Stage::Final => proto::Stage::Final,
            Stage::Credited => proto::Stage::Credited,
        };
        let (orders, timeout_ms) =
            (Some(signed.into()), attempt.timeout.as_millis() as u32 * 3 / 4);
        let request = proto::PayRequest { orders, wait_for: wait_for.into(), timeout_ms, tag: 0 };
        let payments = answer(stub.pay(self.signed(request))).await?.payments;
        let answer = |(order, payment): (&Order, proto::Payment)| {
            let is_conflict = payment.state() == State::Conflict;
            let recorded = note_payment(call, order.id(), payment, false)?.ok_or(Error::Unknown)?;
            Ok(if is_conflict { Answer::Conflict(recorded) } else { Answer::Recorded(recorded) })
        };
        Ok(signed.body.0.iter().zip(payments).map(answer).collect())
    }

    /// Answers the requests that the front door has a call for, and gives nothing for the rest.
    pub(super) async fn ask(
        &self,
        call: Call<'_>,
        request: &Request,
    ) -> Result<Option<Reply>, Error> {
        let mut stub = self.stub.clone();
        Ok(Some(match *request {
            Request::Account(account) => {
                let request = proto::AccountRequest { account: account.get() };
                match answer(stub.get_account(self.signed(request))).await {
                    Err(Error::Refused(Refusal::NoSuchAccount(_))) => Reply::Account(None),
                    found => Reply::Account(Some(found?.try_into().map_err(garbled)?)),
                }
            }
            Request::Order(id) => {
                let payment =
                    answer(stub.get_payment(self.signed(proto::OrderId::from(id)))).await?;
                Reply::Record(note_payment(call, id, payment, true)?)
            }
            Request::Query(Query::Statement { account, from, limit, .. }) => {
                let (account, from) = (account.get(), Some(from.into()));
                let request =
                    proto::StatementRequest { account, from, limit, ..Default::default() };
                let page = answer(stub.get_statement(self.signed(request))).await?;
                Reply::Statement(page.try_into().map_err(garbled)?)
            }
            _ => return Ok(None),
        }))
    }

    pub(super) async fn balances(
        &self,
        call: Call<'_>,
        accounts: &[AccountId],
    ) -> Result<(), Error> {
        let accounts: Vec<_> = accounts.iter().map(|it| it.get()).collect();
        let request = proto::BalancesRequest {
            accounts: accounts.clone(),
            anchored_height: None,
            ..Default::default()
        };
        let balances = answer(self.stub.clone().get_balances(self.signed(request))).await?;
        let standings =
            balances.standings.into_iter().map(|it| Option::from(it).map(translate::standing));
        let accounts = accounts.into_iter().zip(standings).collect();
        call.note(Seen::Standings { at: At::Anchored(balances.anchored_height), accounts });
        Ok(())
    }

    /// Follows a feed until the stream fails or falls silent, moving `from` along.
    pub(super) async fn follow(
        &self,
        call: Call<'_>,
        shard: ShardId,
        from: &mut Place,
    ) -> Result<(), Error> {
        let request = proto::FeedRequest { shard: shard.get() as u32, from: Some((*from).into()) };
        let mut pages = answer(self.stub.clone().follow_feed(self.signed(request))).await?;
        while let Some(page) = answer(async { pages.message().await.map(Response::new) }).await? {
            let page: Page<Recorded> = page.try_into().map_err(garbled)?;
            let seen = translate::feed(*from, MAX_PAGE, &page);
            call.note(Seen::Feed { shard: translate::shard(shard), page: seen });
            *from = page.next;
        }
        Ok(())
    }

    fn signed<M>(&self, message: M) -> tonic::Request<M> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", self.authorization.clone());
        request
    }
}

/// Notes how far a payment is said to have come, and gives its record. Only an answer that is
/// `fresh` claims that the money has come no further.
fn note_payment(
    call: Call,
    id: OrderId,
    payment: proto::Payment,
    fresh: bool,
) -> Result<Option<Recorded>, Error> {
    let outcome = match payment.state() {
        State::Unknown | State::Unused | State::Conflict | State::Lookalike | State::Refused => {
            None
        }
        State::InFlight => fresh.then_some(Outcome::InFlight),
        State::Credited => Some(Outcome::Credited),
        State::Declined => Some(Outcome::Declined),
        State::Returned => Some(Outcome::Returned),
        State::Cancelled => Some(Outcome::Cancelled),
        State::NotKept => return Err(kedge_service::Refusal::NotKept.into()),
    };
    let recorded =
        |it: Option<proto::Record>| it.map(Recorded::try_from).transpose().map_err(garbled);
    call.note_progress(id, payment.is_final, outcome, recorded(payment.delivery)?);
    recorded(payment.record)
}

/// As the schema says, a call that fails without details tells nothing.
async fn answer<M>(call: impl Future<Output = Result<Response<M>, Status>>) -> Result<M, Error> {
    let response = tokio::time::timeout(ATTEMPT, call).await.map_err(|_| Error::Unknown)?;
    response.map(Response::into_inner).map_err(|it| Error::in_status(&it).unwrap_or(Error::Unknown))
}

fn garbled(malformed: Malformed) -> Error {
    Error::BadReply(malformed.to_string())
}

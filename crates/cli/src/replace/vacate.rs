//! Having a committee vacate a seat, which an amendment needs before it replaces that seat's machine.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::{FutureExt, StreamExt, stream};
use kedge_client::{Client, Error};
use kedge_ledger::{Grounds, NodeId, Seat, SecretKey, Signed, Vacancy};
use kedge_service::{Request, Status};
use tokio::time::{Instant, sleep, timeout_at};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Repeats the order to all five members, until three have signed the vacancy of `node`. Each is
/// asked at its own pace, since the leader forgets an order that a silent member holds up.
pub(crate) async fn vacate(
    client: &Client,
    operator: &SecretKey,
    node: NodeId,
    timeout: Duration,
) -> Result<Grounds> {
    let (genesis, roster) = (client.genesis(), client.known_roster());
    let vacancy = Vacancy { node, generation: roster.generation(node) };
    let order = Request::Vacate(Signed::new(genesis.id(), vacancy, operator).into());
    let members = Vec::from_iter(Seat::ALL.into_iter().filter_map(|seat| node.colleague(seat)));
    let client = client.with_timeout(REQUEST_TIMEOUT);
    let (client, order) = (&client, &order);
    let answers = members.iter().enumerate().map(|(index, &member)| {
        let ask = move |()| order_and_look(client, member, order).map(move |it| (index, it));
        Box::pin(stream::repeat(()).then(ask))
    });
    let (mut answers, deadline) = (stream::select_all(answers), Instant::now() + timeout);

    let (mut shown, mut refusal) = (vec![Vec::new(); members.len()], None);
    while let Ok(Some((index, answer))) = timeout_at(deadline, answers.next()).await {
        match answer {
            Ok(status) => shown[index] = status.vacancies,
            Err(error) if error.retry_after().is_none() => refusal = Some(error),
            Err(_) => {}
        }
        let signed = shown.concat();
        if let Some(grounds) = roster.grounds_among(genesis, node, &signed) {
            return Ok(grounds);
        }
        for &other in &members {
            ensure!(
                roster.grounds_among(genesis, other, &signed).is_none(),
                "the seat of {other} is vacant, and a committee has one vacancy at a time. Run \
                 `kedge replace --node {other}` first"
            );
        }
    }
    let refusal = refusal.map(|it| format!(". A member has refused the order: {it}"));
    bail!(
        "the seat of {node} was not seen to be vacated, which takes a leader and three other members \
         that work{}. See `kedge status`, and run this again",
        refusal.unwrap_or_default()
    )
}

async fn order_and_look(client: &Client, member: NodeId, order: &Request) -> Result<Status, Error> {
    sleep(POLL_INTERVAL).await;
    let member = client.node(member);
    member.ask(order.clone()).await?;
    member.status().await
}

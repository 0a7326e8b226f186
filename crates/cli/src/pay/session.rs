//! Signs and submits a command's orders, and follows each to its end.

use std::{collections::BTreeMap, path::Path, time::Instant};

use anyhow::{Context, Result};
use kedge_client::{Error, Event, EventKind, Events, Outcome, Pipeline, Stage, Submission};
use kedge_ledger::{AccountId, Nonce, Order, Orders, Signed};
use kedge_service::Refusal;
use serde::Serialize;
use serde_json::Value;

use crate::{
    output::{self, Unpaid},
    record::RecordView,
    target::Connection,
};

/// The share of the timeout after which an order that has only ever been refused is given up.
const PATIENCE: f64 = 0.3;

pub(super) struct Session<'a> {
    connection: &'a Connection,
    key: Option<&'a Path>,
    until: Stage,
    pipeline: Pipeline,
    events: Events,
    nonces: BTreeMap<AccountId, Nonce>,
    submitted: u64,
    under_way: BTreeMap<u64, Followed>,
    /// Kept only for JSON, which is printed at the end.
    ended: Option<BTreeMap<u64, Followed>>,
    worst: Option<Unpaid>,
}

/// One order. Its times are milliseconds since it was submitted.
#[derive(Serialize)]
pub(super) struct Followed {
    payer: AccountId,
    nonce: Nonce,
    outcome: String,
    /// Whether the ledger had the same order already.
    replayed: bool,
    acknowledged_ms: Option<f64>,
    final_ms: Option<f64>,
    credited_ms: Option<f64>,
    #[serde(skip)]
    since: Instant,
}

impl<'a> Session<'a> {
    pub(super) fn new(
        connection: &'a Connection,
        key: Option<&'a Path>,
        until: Stage,
        json: bool,
    ) -> Self {
        let (pipeline, events) = connection.client.pipeline();
        Self {
            connection,
            key,
            until,
            pipeline,
            events,
            nonces: BTreeMap::new(),
            submitted: 0,
            under_way: BTreeMap::new(),
            ended: json.then(BTreeMap::new),
            worst: None,
        }
    }

    pub(super) fn under_way(&self) -> usize {
        self.under_way.len()
    }

    pub(super) fn worst(&self) -> Option<Unpaid> {
        self.worst
    }

    /// Takes the next nonce of `payer`, which the ledger is asked for only once.
    pub(super) async fn next_nonce(&mut self, payer: AccountId) -> Result<Nonce> {
        let nonce = match self.nonces.get(&payer) {
            Some(&nonce) => nonce,
            None => {
                let account =
                    self.connection.client.account(payer).await.context(Unpaid::Refused)?;
                let account = account.with_context(|| format!("account {payer} does not exist"));
                account.context(Unpaid::Refused)?.nonce
            }
        };
        self.nonces.insert(payer, nonce.next());
        Ok(nonce)
    }

    pub(super) fn submit(&mut self, order: Order) -> Result<()> {
        let (id, ledger) = (order.id(), self.connection.cluster.genesis.id());
        let orders =
            Signed::new(ledger, Orders(vec![order]), &self.connection.key(id.payer, self.key)?);
        let (tag, since) = (self.submitted, Instant::now());
        let deadline = since + self.connection.timeout;
        let give_up = Some(since + self.connection.timeout.mul_f64(PATIENCE));
        self.pipeline.submit(Submission { tag, orders, until: self.until, give_up, deadline });
        self.submitted += 1;
        let followed = Followed {
            payer: id.payer,
            nonce: id.nonce,
            outcome: "unknown".into(),
            replayed: false,
            acknowledged_ms: None,
            final_ms: None,
            credited_ms: None,
            since,
        };
        self.under_way.insert(tag, followed);
        Ok(())
    }

    /// Waits for news of any order, and shows it. Dropping the future loses none.
    pub(super) async fn hear(&mut self) -> Result<()> {
        for event in self.events.recv().await.context("the client has stopped")? {
            let Some(followed) = self.under_way.get_mut(&event.tag) else { continue };
            let waited_ms =
                event.at.saturating_duration_since(followed.since).as_micros() as f64 / 1e3;
            let (stage, detail, unpaid) = followed.advance(&event, waited_ms);
            self.worst = self.worst.max(unpaid);
            if self.ended.is_none() {
                let id = format!("{}/{}", followed.payer, followed.nonce);
                output::print_line(
                    format!("{id:<9} {waited_ms:>7.1} ms  {stage:<13} {detail}").trim_end(),
                )?;
            }
            if event.last
                && let (Some(followed), Some(ended)) =
                    (self.under_way.remove(&event.tag), &mut self.ended)
            {
                ended.insert(event.tag, followed);
            }
        }
        Ok(())
    }

    /// Waits for every order to end, and fails as the worst of them did.
    pub(super) async fn finish(mut self, to_json: fn(Vec<Followed>) -> Value) -> Result<()> {
        while !self.under_way.is_empty() {
            self.hear().await?;
        }
        if let Some(ended) = self.ended {
            output::print_json(&to_json(ended.into_values().collect()))?;
        }
        self.worst.map_or(Ok(()), |unpaid| Err(unpaid.into()))
    }
}

impl Followed {
    /// Notes an event, and gives its name, what more there is to say, and whether it is a failure.
    fn advance(&mut self, event: &Event, waited_ms: f64) -> (&'static str, String, Option<Unpaid>) {
        let (stage, detail, unpaid) = match &event.kind {
            EventKind::Acknowledged { recorded, replayed } => {
                let outcome = Outcome::after(&recorded.record);
                self.acknowledged_ms = Some(waited_ms);
                self.credited_ms = (outcome == Outcome::Credited).then_some(waited_ms);
                self.outcome = outcome.to_string();
                let unpaid = matches!(outcome, Outcome::Declined(_)).then_some(Unpaid::Declined);
                self.replayed = *replayed;
                let replay = if self.replayed { "; it had already been made" } else { "" };
                return (
                    "acknowledged",
                    format!("{outcome}; in block {}{replay}", recorded.place.height),
                    unpaid,
                );
            }
            EventKind::Final => {
                self.final_ms = Some(waited_ms);
                return ("final", "its block is proved and anchored".into(), None);
            }
            EventKind::Expired => return ("timed out", String::new(), Some(Unpaid::Pending)),
            EventKind::Credited(_) => {
                self.credited_ms = Some(waited_ms);
                ("credited", "the payee can spend it".into(), None)
            }
            EventKind::Returned(_) => ("returned", "no such payee".into(), Some(Unpaid::Declined)),
            EventKind::Conflict(other) => {
                let other = RecordView::from(&other.record);
                ("conflict", format!("another order has the nonce: {other}"), Some(Unpaid::Refused))
            }
            EventKind::Refused(error @ Error::Refused(Refusal::NotOwner(_))) => {
                ("refused", format!("{error}; give its key with --key"), Some(Unpaid::Refused))
            }
            EventKind::Refused(error) => ("refused", error.to_string(), Some(Unpaid::Refused)),
            EventKind::InDoubt => return ("in doubt", "still trying".into(), None),
            EventKind::NotKept => ("not kept", String::new(), Some(Unpaid::NotKept)),
            EventKind::Unknown => ("unknown", String::new(), Some(Unpaid::Unknown)),
        };
        self.outcome = if unpaid.is_some() && !detail.is_empty() {
            format!("{stage}: {detail}")
        } else {
            stage.into()
        };
        (stage, detail, unpaid)
    }
}

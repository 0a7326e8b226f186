//! Follows lines from their acknowledgements to the stage of `--wait`.
//!
//! One question settles thousands of lines that go the usual way, whoever their payers are.
//! Any other is followed by itself.
//! It only reads. An order that was signed or sent again here could take a nonce that a rebuild has
//! freed, without sight of the orders that are below it now.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use futures_util::{Stream, StreamExt, future::join_all, stream};
use kedge_client::{Client, Error, Fate, Outcome, Progress, Stage};
use kedge_ledger::{Height, ShardId, Ticket, Transfer};
use kedge_service::{Arrival, MAX_BULK, Probe, Refusal, Trace};
use tokio::time::{sleep, timeout};

use super::{
    report::Report,
    sender::{Ending, Line},
};
use crate::{
    output::Unpaid,
    pay::{MAX_UNDER_WAY, goal::Goal},
    target::Connection,
};

/// How often receipts that are on their way are asked about.
const POLL: Duration = Duration::from_millis(100);

/// The most payers' lines that are followed together.
const GROUPS_AT_ONCE: usize = 1024;

/// Lines of one payer that have ended together.
type Group<'a> = Vec<Line<'a>>;

/// Puts those groups together that end at about the same time, and on one shard.
pub(super) fn gather<'a>(
    groups: impl Stream<Item = Group<'a>>,
) -> impl Stream<Item = Vec<Group<'a>>> {
    let by_shard = |groups: Vec<Group<'a>>| {
        let mut sets = BTreeMap::<_, Vec<_>>::new();
        for mut group in groups {
            let shard = acknowledged(&mut group).last().map(|(_, it)| it.recorded.shard);
            sets.entry(shard).or_default().push(group);
        }
        stream::iter(sets.into_values())
    };
    tokio_stream::StreamExt::chunks_timeout(groups, GROUPS_AT_ONCE, POLL).flat_map(by_shard)
}

#[derive(Clone, Copy)]
pub(super) struct Follower<'a> {
    pub(super) connection: &'a Connection,
    pub(super) client: &'a Client,
    pub(super) until: Goal,
}

/// What is known of some receipts.
#[derive(Default)]
struct Receipts {
    credited: BTreeSet<Ticket>,
    /// Those that were waited for until the timeout.
    late: BTreeSet<Ticket>,
}

impl Follower<'_> {
    pub(super) async fn follow(self, mut groups: Vec<Group<'_>>) -> Vec<Report<'_>> {
        let (mut receipts, mut are_late) = (Receipts::default(), vec![false; groups.len()]);
        if groups.iter().map(Vec::len).sum::<usize>() > 1 {
            if self.until.needs_finality() {
                let deadline = Instant::now() + self.connection.timeout;
                self.await_last_block(&mut groups).await;
                let is_late = async |it: &mut Group<'_>| !self.await_finality(it, deadline).await;
                are_late = join_all(groups.iter_mut().map(is_late)).await;
            }
            receipts = self.ask_about_receipts(groups.iter().zip(are_late.iter().copied())).await;
            let checks = groups.iter_mut().map(|it| self.are_still_theirs(&receipts.credited, it));
            if join_all(checks).await.contains(&false) {
                receipts.credited.clear();
            }
        }
        let receipts = &receipts;
        let reports = groups.into_iter().zip(are_late).flat_map(|(lines, is_late)| {
            lines
                .into_iter()
                .map(move |line| async move { self.report(line, receipts, is_late).await })
        });
        stream::iter(reports).buffer_unordered(MAX_UNDER_WAY).collect().await
    }

    /// Waits until a block is final that has the height of the last line's, so that each payer's finality
    /// need be asked about only once. It shows nothing, since a rebuilt shard uses heights again.
    async fn await_last_block(&self, groups: &mut [Group<'_>]) {
        let unfinal =
            groups.iter_mut().flat_map(|it| acknowledged(it)).filter(|(_, it)| !it.is_final);
        let last: Option<(ShardId, Height)> = unfinal.map(|(_, it)| it.recorded.block()).max();
        let Some((shard, height)) = last else { return };
        let wait = async {
            while self.client.final_height(shard).await.is_ok_and(|it| it < height) {
                sleep(POLL).await;
            }
        };
        _ = timeout(self.connection.timeout / 2, wait).await;
    }

    /// Once an order is final, so are all of its payer's before it. Gives false at the `deadline`.
    async fn await_finality(&self, lines: &mut [Line<'_>], deadline: Instant) -> bool {
        let unfinal = acknowledged(lines).filter(|(_, progress)| !progress.is_final);
        let Some((last, known)) = unfinal.max_by_key(|(transfer, _)| transfer.nonce) else {
            return true;
        };
        let known = *known;
        let fate = match self.client.trace(known.recorded.shard, Probe::Order(last.id())).await {
            Some(Trace::Record(now)) if now.is_same(&known.recorded) => {
                Fate::Acknowledged(Progress::new(now))
            }
            _ => Self { until: Goal::Final, ..*self }.pursue(last, known, deadline).await,
        };
        match fate {
            // Its shard has been rebuilt, so each line is followed by itself.
            Fate::Unknown => true,
            Fate::Acknowledged(Progress { is_final: true, .. }) => {
                acknowledged(lines).for_each(|(_, progress)| progress.is_final = true);
                true
            }
            fate => fate == Fate::NotKept,
        }
    }

    /// Whether the `credited` tickets are those of `lines`. A rebuilt shard gives lost ones to others.
    async fn are_still_theirs(&self, credited: &BTreeSet<Ticket>, lines: &mut [Line<'_>]) -> bool {
        let is_in_doubt = |it: &Progress| {
            !it.is_final
                && it.recorded.record.departure().is_some_and(|it| credited.contains(&it.0))
        };
        let in_doubt = acknowledged(lines).filter(|(_, progress)| is_in_doubt(progress));
        let Some((last, known)) = in_doubt.max_by_key(|(transfer, _)| transfer.nonce) else {
            return true;
        };
        matches!(self.client.order(last.id()).await, Ok(Some(now)) if now.is_same(&known.recorded))
    }

    /// Each group comes with whether it is late, and so is not waited for.
    async fn ask_about_receipts<'a>(
        &self,
        groups: impl Iterator<Item = (&'a Group<'a>, bool)>,
    ) -> Receipts {
        let mut tickets = BTreeMap::<_, Vec<_>>::new();
        for (lines, is_late) in groups {
            let waits = !is_late && self.until.stage() == Stage::Credited;
            for (_, ending) in lines {
                if let Ending::Signed { fate, earlier, .. } = ending
                    && let Some(ticket) = ticket_of(fate)
                    && (waits || *earlier)
                {
                    tickets.entry((ticket.destination, waits)).or_default().push(ticket);
                }
            }
        }
        let questions = tickets.iter().flat_map(|(&(shard, waits), all)| {
            all.chunks(MAX_BULK).map(move |some| self.ask_shard(shard, some.to_vec(), waits))
        });
        let mut all = Receipts::default();
        for found in join_all(questions).await {
            all.credited.extend(found.credited);
            all.late.extend(found.late);
        }
        all
    }

    async fn ask_shard(&self, shard: ShardId, mut pending: Vec<Ticket>, waits: bool) -> Receipts {
        let deadline = Instant::now() + self.connection.timeout;
        let mut credited = BTreeSet::new();
        while let Some(time_left) = deadline.checked_duration_since(Instant::now()) {
            let client = self.client.with_timeout(time_left);
            match client.arrivals(shard, pending.clone()).await {
                Ok(arrivals) => {
                    for (ticket, arrival) in std::mem::take(&mut pending).into_iter().zip(arrivals)
                    {
                        match arrival {
                            Arrival::Credited => _ = credited.insert(ticket),
                            Arrival::Pending if waits => pending.push(ticket),
                            _ => {}
                        }
                    }
                }
                Err(error) if error.retry_after().is_none() => pending.clear(),
                Err(_) => {}
            }
            if pending.is_empty() {
                break;
            }
            sleep(POLL).await;
        }
        Receipts { credited, late: pending.into_iter().collect() }
    }

    async fn report<'a>(&self, line: Line<'a>, receipts: &Receipts, is_late: bool) -> Report<'a> {
        let mut report = Report::unsent(line.0);
        let (transfer, mut fate, earlier) = match line.1 {
            Ending::Signed { transfer, fate, earlier } => (transfer, fate, earlier),
            Ending::Declined(why) => return report.left(Outcome::Declined(why), Unpaid::Declined),
            Ending::Unknown(why) => return report.left(format!("unknown: {why}"), Unpaid::Unknown),
        };
        (report.nonce, report.earlier) = (Some(transfer.nonce), earlier);
        report.note(&fate, self.until);
        let is_among = |set: &BTreeSet<_>| ticket_of(&fate).is_some_and(|it| set.contains(&it));
        if is_among(&receipts.credited) {
            return Report { outcome: Outcome::Credited.to_string(), unpaid: None, ..report };
        }
        if is_among(&receipts.late) {
            return Report { unpaid: Some(Unpaid::Pending), ..report };
        }
        if report.unpaid == Some(Unpaid::Pending)
            && !is_late
            && let Fate::Acknowledged(known) = fate
        {
            let deadline = Instant::now() + self.connection.timeout;
            fate = Box::pin(self.pursue(transfer, known, deadline)).await;
            report.note(&fate, self.until);
        }
        report
    }

    /// Reads a payment until it has reached the stage, or time is up. If its record is gone, or is
    /// another now, its fate is unknown.
    async fn pursue(&self, transfer: Transfer, mut known: Progress, deadline: Instant) -> Fate {
        while let Some(time_left) = deadline.checked_duration_since(Instant::now()) {
            let client = self.client.with_timeout(time_left);
            // Finality must not wait for the payee's shard.
            let read = match self.until.stage() {
                Stage::Credited => client.payment(transfer.id()).await,
                _ => client.order(transfer.id()).await.map(|it| it.map(Progress::new)),
            };
            match read {
                Ok(Some(now)) if now.recorded.is_same(&known.recorded) => known = now,
                Ok(_) | Err(Error::Refused(Refusal::NoSuchAccount(_))) => return Fate::Unknown,
                Err(Error::Refused(Refusal::NotKept | Refusal::Pruned(_))) => return Fate::NotKept,
                Err(_) => {}
            }
            if self.until.is_reached_by(&known) {
                break;
            }
            sleep(POLL).await;
        }
        Fate::Acknowledged(known)
    }
}

fn acknowledged<'a>(lines: &'a mut [Line]) -> impl Iterator<Item = (Transfer, &'a mut Progress)> {
    lines.iter_mut().filter_map(|(_, ending)| match ending {
        Ending::Signed { transfer, fate: Fate::Acknowledged(it), .. } => Some((*transfer, it)),
        _ => None,
    })
}

/// The receipt of a payment that is in flight, as far as is known.
fn ticket_of(fate: &Fate) -> Option<Ticket> {
    let Fate::Acknowledged(progress) = fate else { return None };
    let (ticket, _) = progress.recorded.record.departure()?;
    (progress.outcome() == Outcome::InFlight).then_some(ticket)
}

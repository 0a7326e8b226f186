//! Takes one payer's lines as far as their acknowledgements, singly or in batches.

use std::{
    cell::Cell,
    collections::{HashSet, VecDeque},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use indicatif::ProgressBar;
use kedge_client::{Client, Error, Fate, Label, LegFate, Progress};
use kedge_ledger::{Decline, Leg, MAX_BATCH, MAX_REQUESTS_BYTES, Transfer};
use kedge_service::{MAX_BULK, Recorded};

use super::{
    origins::label_of,
    payer::{Payer, sign},
};
use crate::{
    output,
    pay::read::{Payout, Request, Run},
};

/// A batch takes a nonce and a line of the statement for itself, so fewer lines than this go singly.
const MIN_BATCH_LINES: usize = 16;
/// From so many lines on, a file is sent in batches of any size. A line by itself takes a signature and
/// several questions.
const LARGE_FILE_LINES: usize = 1000;
/// The batch's own nonce counts towards its limit, and the request with its label counts twice.
const MAX_BATCH_LINES: usize = MAX_BATCH - 3;
/// What a line takes up in a batch at most, apart from its run's name.
const LINE_BYTES: usize = 96;
/// How often a payer's statement is read anew while none of its lines ends.
const MAX_BEGINNINGS: usize = 8;
/// How fast the window grows while sending succeeds.
const GROWTH: usize = 4;

const OUTDATED: &str = "its payer has moved, or its shard has lost blocks";

/// A line that needs no more sending.
pub(super) type Line<'a> = (&'a Payout, Ending);

/// How a line's sending has ended.
#[allow(clippy::large_enum_variant, reason = "the large one is the usual one")]
pub(super) enum Ending {
    /// This transfer stands for the line. It is `earlier` if the ledger had it already.
    Signed { transfer: Transfer, fate: Fate, earlier: bool },
    /// It was declined in a batch, and so has no nonce.
    Declined(Decline),
    /// It may be paid, or may yet be.
    Unknown(String),
}

/// What the senders of one file share.
pub(super) struct Pace {
    /// The window of the sender that has sent last. The next payer need not begin with single lines.
    window: Cell<usize>,
    min_batch_lines: usize,
    label: Label,
    /// How long a sender that has failed waits to hear whether its shard has lost blocks.
    patience: Duration,
}

impl Pace {
    /// Only a batch can name its run, so a run sends even one line in a batch.
    pub(super) fn new(lines: usize, run: Option<&Run>, timeout: Duration) -> Self {
        let min_batch_lines = match run {
            Some(_) => 1,
            None if lines < LARGE_FILE_LINES => MIN_BATCH_LINES,
            None => 2,
        };
        let label = label_of(run);
        Self { window: Cell::new(1), min_batch_lines, label, patience: timeout / 4 }
    }
}

pub(super) struct Sender<'a> {
    pace: &'a Pace,
    payer: Payer<'a>,
    client: &'a Client,
    bar: &'a ProgressBar,
    /// The lines that have not ended, in the file's order.
    due: VecDeque<&'a Payout>,
    ended: Vec<Line<'a>>,
    /// How many lines to send next. A run starts at one, so that a run that is bound to stop sends little.
    window: usize,
    /// It falls whenever a batch is refused, as on a ledger with small blocks.
    max_window: usize,
    min_batch_lines: usize,
}

impl<'a> Sender<'a> {
    pub(super) fn new(
        payer: Payer<'a>,
        client: &'a Client,
        (bar, pace): (&'a ProgressBar, &'a Pace),
    ) -> Self {
        let due = payer.payouts.iter().copied().collect();
        let window = pace.window.get();
        Self {
            pace,
            payer,
            client,
            bar,
            due,
            ended: Vec::new(),
            window,
            max_window: MAX_BATCH_LINES
                .min(MAX_REQUESTS_BYTES as usize / (LINE_BYTES + pace.label.metadata.len()) - 2),
            min_batch_lines: pace.min_batch_lines,
        }
    }

    pub(super) fn is_done(&self) -> bool {
        self.due.is_empty()
    }

    /// Sends until some lines have ended, and gives those, which are at most [`MAX_BULK`].
    pub(super) async fn send(&mut self) -> Vec<Line<'a>> {
        let mut beginnings = 0..MAX_BEGINNINGS;
        while self.ended.is_empty() && !self.is_done() {
            let mut unpaid = self.take_unpaid();
            let sent = match unpaid.len() {
                0 => break,
                count if count < self.min_batch_lines => {
                    self.put_back(unpaid.split_off(1));
                    self.send_one(unpaid[0]).await
                }
                _ => self.send_batch(&unpaid).await,
            };
            let sent = match sent {
                Err(_) if beginnings.next().is_some() && self.is_outdated().await => {
                    self.begin_again(&unpaid).await
                }
                sent => sent,
            };
            match sent {
                Ok(left) => {
                    let window =
                        if left.is_empty() { self.window * GROWTH } else { self.window / 2 };
                    self.window = window.clamp(1, self.max_window);
                    self.pace.window.set(self.window);
                    self.put_back(left);
                }
                Err(error) => {
                    let unknown = |payout| (payout, Ending::Unknown(format!("{error:#}")));
                    self.ended.extend(unpaid.into_iter().map(unknown));
                }
            }
        }
        std::mem::take(&mut self.ended)
    }

    async fn is_outdated(&self) -> bool {
        self.payer.is_outdated(self.client, self.pace.patience).await
    }

    /// Gives back the `unpaid` lines, and those between them, since what was read of all of them may be lost.
    async fn begin_again(&mut self, unpaid: &[&'a Payout]) -> Result<Vec<&'a Payout>> {
        let mut lines = Vec::from_iter(self.ended.drain(..).map(|(payout, _)| payout));
        if let Err(error) = self.payer.begin_again(self.client).await {
            self.ended
                .extend(lines.into_iter().map(|it| (it, Ending::Unknown(format!("{error:#}")))));
            return Err(error);
        }
        lines.extend(unpaid);
        lines.sort_by_key(|it| it.line);
        Ok(lines)
    }

    /// Sends no more, and gives those of the lines that are left which the statement shows to be paid.
    pub(super) fn stop(self) -> Vec<Line<'a>> {
        let paid = |it| Some((it, Ending::paid(self.payer.paid.find(it).ok()??, true)));
        self.due.iter().copied().filter_map(paid).collect()
    }

    /// Takes the next lines that no order below the payer's next nonce has paid, and ends those between.
    fn take_unpaid(&mut self) -> Vec<&'a Payout> {
        let (mut unpaid, mut references) = (Vec::new(), HashSet::new());
        while unpaid.len() < self.window && unpaid.len() + self.ended.len() < MAX_BULK {
            // One of the lines that are taken could count as this line's payment.
            let is_apart = |it: &mut &Payout| {
                it.strict_reference == it.request.reference
                    || !references.contains(&it.strict_reference.0)
            };
            let Some(payout) = self.due.pop_front_if(is_apart) else { break };
            let paid = &self.payer.paid;
            let found = paid.find(payout).and_then(|it| match it {
                None => paid.ensure_unpaid(payout).map(|()| None),
                it => Ok(it),
            });
            match found {
                Ok(Some(paid)) => self.ended.push((payout, Ending::paid(paid, true))),
                Ok(None) => {
                    references.insert(payout.request.reference.0);
                    unpaid.push(payout);
                }
                Err(error) => {
                    self.ended.push((payout, Ending::Unknown(format!("{error:#}"))));
                    break;
                }
            }
        }
        unpaid
    }

    fn put_back(&mut self, payouts: Vec<&'a Payout>) {
        payouts.into_iter().rev().for_each(|payout| self.due.push_front(payout));
    }

    /// Gives the line back if another order has taken its nonce.
    async fn send_one(&mut self, payout: &'a Payout) -> Result<Vec<&'a Payout>> {
        self.announce(&[payout], false);
        let mut transfer = payout.request.with_nonce(self.payer.next().nonce);
        // No request names its run here, and a reference that is reused would not say whose it is.
        if let Some(run) = self.payer.args.run.as_ref().filter(|_| self.payer.args.reuse_references)
        {
            transfer.reference = run.reference;
            self.payer.paid.expect(transfer, payout);
        }
        let orders = sign(self.client, transfer, &self.payer);
        let fate = self.client.submit_in(self.payer.sight, orders).await;
        let earlier = match &fate {
            Fate::Conflict(_) | Fate::Lookalike(_) => {
                self.payer.read_on(self.client).await?;
                return Ok(vec![payout]);
            }
            Fate::Acknowledged(progress) => {
                self.payer.note_sent(progress.recorded);
                progress.replayed
            }
            _ => {
                ensure!(!self.is_outdated().await, OUTDATED);
                false
            }
        };
        self.ended.push((payout, Ending::Signed { transfer, fate, earlier }));
        Ok(Vec::new())
    }

    /// Gives back the lines that the batch is not seen to have paid or declined.
    async fn send_batch(&mut self, payouts: &[&'a Payout]) -> Result<Vec<&'a Payout>> {
        self.announce(payouts, true);
        let legs = Vec::from_iter(payouts.iter().map(|it| leg(it.request)));
        let (next, Payer { sight, key, .. }) = (self.payer.next(), &self.payer);
        let fates = match self.client.pay_in(*sight, next, (&legs, &self.pace.label), key).await {
            Ok(fates) => fates,
            Err(Error::Unknown) => bail!("batch {next} got no answer"),
            Err(refusal) => return Ok(self.give_way(payouts, refusal)),
        };
        if fates.iter().all(|it| *it == LegFate::Unconfirmed) {
            ensure!(!self.is_outdated().await, OUTDATED);
        } else if self.payer.args.run.is_some() {
            let mut nonce = next.nonce;
            for (payout, _) in payouts.iter().zip(&fates).filter(|it| *it.1 == LegFate::Debited) {
                nonce = nonce.next();
                self.payer.paid.expect(payout.request.with_nonce(nonce), payout);
            }
        }
        self.payer.read_on(self.client).await?;
        let mut left = Vec::new();
        for (&payout, fate) in payouts.iter().zip(fates) {
            match (self.payer.paid.find(payout), fate) {
                (Ok(Some(paid)), LegFate::Debited) => {
                    self.ended.push((payout, Ending::paid(paid, false)));
                }
                (Ok(None), LegFate::Declined(why)) => {
                    self.ended.push((payout, Ending::Declined(why)))
                }
                _ => left.push(payout),
            }
        }
        Ok(left)
    }

    /// Gives back the lines of a refused batch, for smaller ones. If the refusal is not about batches, a
    /// single line meets it too, and reports it.
    fn give_way(&mut self, payouts: &[&'a Payout], refusal: Error) -> Vec<&'a Payout> {
        self.bar.suspend(|| output::remark!("a batch was refused: {refusal}"));
        match payouts {
            // A line must not lose its run's name to a passing trouble.
            [payout] if refusal.retry_after().is_some() => {
                let transfer = payout.request.with_nonce(self.payer.next().nonce);
                let fate = Fate::Refused(refusal);
                self.ended.push((payout, Ending::Signed { transfer, fate, earlier: false }));
                return Vec::new();
            }
            [_] => self.min_batch_lines = usize::MAX,
            _ => (self.window, self.max_window) = (1, payouts.len() / 2),
        }
        payouts.to_vec()
    }

    /// If the process dies, only this tells whether a backup holds a payment. A batch's lines are given
    /// the batch's nonce: a backup holds all of it or none, and their own nonces depend on declines.
    fn announce(&self, payouts: &[&Payout], is_batch: bool) {
        let id = self.payer.next();
        self.bar.suspend(|| {
            if is_batch {
                let count = payouts.len();
                output::remark!(
                    "batch {id} has {count} lines, which will get the nonces after its own"
                );
            }
            for Payout { line, name, .. } in payouts {
                output::remark!("line {line}: sending {id}, with reference `{name}`");
            }
        });
    }
}

impl Ending {
    fn paid((transfer, recorded): (Transfer, Recorded), earlier: bool) -> Self {
        Self::Signed { transfer, fate: Fate::Acknowledged(Progress::new(recorded)), earlier }
    }

    /// Whether the ledger has answered, so that more lines may be sent.
    pub(super) fn is_answered(&self) -> bool {
        matches!(self, Self::Signed { fate: Fate::Acknowledged(_), .. } | Self::Declined(_))
    }
}

fn leg(Request { payer, payee, amount, reference, currency }: Request) -> Leg {
    Leg { payer, payee, currency, amount, reference }
}

//! Takes one payer's lines as far as their acknowledgements, singly or in batches.

use std::{
    cell::Cell,
    collections::{HashSet, VecDeque},
};

use anyhow::{Result, bail};
use indicatif::ProgressBar;
use kedge_client::{Client, Error, Fate, LegFate, Progress};
use kedge_ledger::{Decline, Leg, MAX_BATCH, Transfer};
use kedge_service::{MAX_BULK, Recorded};

use super::payer::{Payer, sign};
use crate::{
    output,
    pay::read::{Payout, Request},
};

/// A batch takes a nonce and a line of the statement for itself, so fewer lines than this go singly.
const MIN_BATCH_LINES: usize = 16;
/// From so many lines on, a file is sent in batches of any size. A line by itself takes a signature and
/// several questions.
const LARGE_FILE_LINES: usize = 1000;
/// The batch's own nonce counts towards its limit.
const MAX_BATCH_LINES: usize = MAX_BATCH - 1;
/// How fast the window grows while sending succeeds.
const GROWTH: usize = 4;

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
}

impl Pace {
    pub(super) fn for_lines(count: usize) -> Self {
        let min_batch_lines = if count < LARGE_FILE_LINES { MIN_BATCH_LINES } else { 2 };
        Self { window: Cell::new(1), min_batch_lines }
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
            max_window: MAX_BATCH_LINES,
        }
    }

    pub(super) fn is_done(&self) -> bool {
        self.due.is_empty()
    }

    /// Sends until some lines have ended, and gives those, which are at most [`MAX_BULK`].
    pub(super) async fn send(&mut self) -> Vec<Line<'a>> {
        while self.ended.is_empty() && !self.is_done() {
            let mut unpaid = self.take_unpaid();
            let sent = match unpaid.len() {
                0 => break,
                count if count < self.pace.min_batch_lines => {
                    self.put_back(unpaid.split_off(1));
                    self.send_one(unpaid[0]).await
                }
                _ => self.send_batch(&unpaid).await,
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
            let is_apart = |it: &mut &Payout| !references.contains(&it.strict_reference.0);
            let Some(payout) = self.due.pop_front_if(is_apart) else { break };
            match self.payer.paid.find(payout) {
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
        self.announce(&[payout]);
        let transfer = payout.request.with_nonce(self.payer.next().nonce);
        let orders = sign(self.client, transfer, &self.payer.key);
        let fate = self.client.submit_after(self.payer.last, orders).await;
        let earlier = match &fate {
            Fate::Conflict(_) | Fate::Lookalike(_) => {
                self.payer.read_on(self.client).await?;
                return Ok(vec![payout]);
            }
            Fate::Acknowledged(progress) => {
                self.payer.note(progress.recorded);
                progress.replayed
            }
            _ => false,
        };
        self.ended.push((payout, Ending::Signed { transfer, fate, earlier }));
        Ok(Vec::new())
    }

    /// Gives back the lines that the batch is not seen to have paid or declined.
    async fn send_batch(&mut self, payouts: &[&'a Payout]) -> Result<Vec<&'a Payout>> {
        self.announce(payouts);
        let legs = Vec::from_iter(payouts.iter().map(|it| leg(it.request)));
        let Payer { last, ref key, .. } = self.payer;
        let fates = match self.client.pay_after(last, self.payer.next(), &legs, key).await {
            Ok(fates) => fates,
            Err(Error::Unknown) => bail!("batch {} got no answer", self.payer.next()),
            Err(refusal) => {
                // If the refusal is not about batches, the next line meets it too, and reports it.
                self.bar.suspend(|| output::remark!("a batch was refused: {refusal}"));
                (self.window, self.max_window) = (1, payouts.len() / 2);
                return Ok(payouts.to_vec());
            }
        };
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

    /// If the process dies, only this tells whether a backup holds a payment. A batch's lines are given
    /// the batch's nonce: a backup holds all of it or none, and their own nonces depend on declines.
    fn announce(&self, payouts: &[&Payout]) {
        let id = self.payer.next();
        self.bar.suspend(|| {
            if let count @ 2.. = payouts.len() {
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

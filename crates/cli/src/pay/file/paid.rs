//! Which of a payer's lines its statement shows to be paid, or perhaps paid.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::Client;
use kedge_ledger::{AccountId, Nonce, Reference, Transfer};
use kedge_service::Recorded;

use super::{
    Args,
    holds::Capture,
    origins::{BLOCKS_AT_ONCE, Origin, UNNAMED},
    run::RunLines,
    strays::{Doubts, Strays, Unpaid},
};
use crate::pay::read::{Payout, Request, Run};

pub(super) type Payment = (Transfer, Recorded);

/// Who has made a payment that no run's batch has.
#[derive(Clone, Copy, PartialEq)]
enum Maker {
    /// This very run, on a ledger that takes no batches.
    ThisFile,
    UnnamedFile,
    Other,
}

/// Each payment is of the file's run, or has a line's very reference, or is a stray.
pub(super) struct Paid<'a> {
    args: &'a Args,
    run: RunLines,
    /// The file's references, each with the transfers outside its run that have paid it.
    exact: HashMap<[u8; 16], (&'a Payout, Vec<Payment>)>,
    /// The runs of those transfers.
    other_runs: HashMap<Nonce, Run>,
    /// Who has made each of those transfers, as far as that is known.
    makers: HashMap<Nonce, Maker>,
    /// Whether a batch of a run in `--after` has been seen. If not, any payment may be that run's.
    knows_earlier_run: bool,
    /// Whether those transfers have changed since [`trace_singles`](Self::trace_singles) went through the lines.
    is_untraced: bool,
    strays: Strays,
    /// From the first to the last payment outside any run that has paid a line.
    outside_runs: Range<Nonce>,
    /// Those of the file's references that a released hold has had.
    attested: HashSet<[u8; 16]>,
    /// The user has confirmed that the file repeats no order below this nonce.
    checked_below: Nonce,
    /// The reference that each leg of a capture has paid on behalf of its hold.
    captured: BTreeMap<Nonce, Reference>,
    /// What this command has paid in its run and has yet to see in the statement, each with its line.
    sent: HashMap<Nonce, (Transfer, u64)>,
}

impl<'a> Paid<'a> {
    /// The `payouts` must have one payer.
    pub(super) fn new(payouts: &[&'a Payout], args: &'a Args, checked_below: Nonce) -> Self {
        let lines = if args.reuse_references { &[] } else { payouts };
        let references = |it: &&'a Payout| {
            [it.request.reference, it.strict_reference].map(|own| (own.0, (*it, Vec::new())))
        };
        Self {
            args,
            run: RunLines::default(),
            exact: lines.iter().flat_map(references).collect(),
            other_runs: HashMap::new(),
            makers: HashMap::new(),
            knows_earlier_run: false,
            is_untraced: false,
            outside_runs: Range::default(),
            strays: Strays::new(checked_below),
            attested: HashSet::new(),
            checked_below,
            captured: BTreeMap::new(),
            sent: HashMap::new(),
        }
    }

    /// Notes that `transfer` has been made in the run, for this very line and no equal one.
    pub(super) fn expect(&mut self, transfer: Transfer, payout: &Payout) {
        self.sent.insert(transfer.nonce, (transfer, payout.line));
    }

    /// Whether it matters which run has made `transfer`, and that is not known. A file with no name asks
    /// only about its own references, and not about what it has paid itself, from the nonce `start` on.
    pub(super) fn needs_run(&self, transfer: &Transfer, start: Nonce) -> bool {
        match self.args.run {
            Some(_) => self.sent.get(&transfer.nonce).is_none_or(|(it, _)| it != transfer),
            None => transfer.nonce < start && self.exact.contains_key(&transfer.reference.0),
        }
    }

    /// Notes a transfer that has taken the payer's money, and the `origin` that its batch shows.
    pub(super) fn add(&mut self, transfer: Transfer, recorded: Recorded, origin: Option<Origin>) {
        if let Some((_, line)) = self.sent.remove(&transfer.nonce).filter(|it| it.0 == transfer) {
            return self.run.add((transfer, recorded), Some(line));
        }
        if let Some(origin) = &origin
            && self.exact.contains_key(&transfer.reference.0)
        {
            let maker = if *origin == Origin::Unnamed { Maker::UnnamedFile } else { Maker::Other };
            self.makers.insert(transfer.nonce, maker);
        }
        let run = if let Some(Origin::Run(run)) = origin { Some(run) } else { None };
        let Args { run: own, after, .. } = self.args;
        self.knows_earlier_run |= run.as_ref().is_some_and(|it| after.contains(it));
        let named = own.iter().chain(after).find(|it| it.reference == transfer.reference);
        // With no name, a line can have a reference that only looks like a run's.
        let is_sure = own.is_some() || run.is_some();
        let run = run.or_else(|| named.cloned()).or_else(|| Run::in_reference(&transfer.reference));
        if run.is_some() && run == *own {
            return self.run.add((transfer, recorded), None);
        }
        if let Some(run) = &run {
            self.strays.note_run(run, transfer.nonce, after.contains(run));
        }
        if self.add_as(transfer.reference, (transfer, recorded)) {
            self.other_runs.extend(run.filter(|_| is_sure).map(|it| (transfer.nonce, it)));
        } else if run.as_ref().is_none_or(|it| !after.contains(it)) {
            self.strays.add(transfer, run);
        }
    }

    /// Notes that a transfer that has been added is held for `payee`, whom its capture would pay.
    pub(super) fn add_hold(&mut self, placed: Transfer, payee: AccountId) {
        self.strays.redirect(placed.nonce, payee);
    }

    /// Whether a line can have the reference of the capture's hold, in some spelling.
    pub(super) fn may_have_paid(&self, Capture { placed, .. }: &Capture) -> bool {
        placed.nonce >= self.checked_below && placed.reference != Reference::default()
            || self.exact.contains_key(&placed.reference.0)
    }

    /// Notes where a hold's money has gone, as a payment of the hold's reference.
    pub(super) fn add_capture(&mut self, Capture { placed, leg, recorded }: Capture) {
        self.captured.insert(leg.nonce, placed.reference);
        if self.add_as(placed.reference, (leg, recorded)) {
            self.strays.remove(leg.id());
            // That says more than the hold, so it comes first.
            self.exact.entry(placed.reference.0).and_modify(|(_, paid)| paid.rotate_right(1));
        } else if !self.exact.contains_key(&leg.reference.0) {
            self.strays.add(Transfer { reference: placed.reference, ..leg }, None);
        }
    }

    /// Gives whether a line has that reference.
    fn add_as(&mut self, reference: Reference, payment: Payment) -> bool {
        let Some((_, paid)) = self.exact.get_mut(&reference.0) else { return false };
        paid.push(payment);
        (self.run.is_stale, self.is_untraced) = (true, true);
        true
    }

    /// Notes that a transfer has come back, which leaves its reference unpaid, and its hold's.
    pub(super) fn remove(&mut self, transfer: Transfer) {
        self.run.remove(transfer);
        self.strays.remove(transfer.id());
        let of_hold = self.captured.get(&transfer.nonce).copied();
        for reference in of_hold.into_iter().chain([transfer.reference]) {
            if let Some((_, paid)) = self.exact.get_mut(&reference.0) {
                paid.retain(|(it, _)| *it != transfer);
                (self.run.is_stale, self.is_untraced) = (true, true);
            }
        }
    }

    /// Notes that the hold which `placed` has made has ended, and has paid nobody.
    pub(super) fn release(&mut self, placed: Transfer) {
        self.remove(placed);
        if self.exact.contains_key(&placed.reference.0) {
            self.attested.insert(placed.reference.0);
        }
    }

    pub(super) fn is_attested(&self, payout: &Payout) -> bool {
        self.attested.contains(&payout.request.reference.0)
    }

    /// Asks what tells [strays](super::strays) from attested lines, if there are any.
    pub(super) async fn trace_strays(&mut self, client: &Client) -> Result<()> {
        if self.attested.is_empty() { Ok(()) } else { self.strays.trace(client).await }
    }

    /// For a file with a name, asks which file has sent the single payments that its lines match.
    pub(super) async fn trace_singles(&mut self, client: &Client, lines: &[&Payout]) -> Result<()> {
        let Some(run) = self.args.run.as_ref().filter(|_| self.is_untraced) else { return Ok(()) };
        let outside = lines.iter().filter(|it| self.run.find(it).is_none());
        let matched = outside.filter_map(|it| self.find_by_reference(it).ok().flatten());
        let matched = Vec::from_iter(matched.filter(|(it, _)| {
            !self.other_runs.contains_key(&it.nonce) && !self.captured.contains_key(&it.nonce)
        }));
        let nonces = || matched.iter().map(|(it, _)| it.nonce);
        self.outside_runs = nonces().min().unwrap_or_default()..nonces().max().unwrap_or_default();
        let unknown = matched.iter().filter(|(it, _)| !self.makers.contains_key(&it.nonce));
        let ask = async |&(it, recorded): &Payment| {
            for (salt, maker) in [(run.reference.0, Maker::ThisFile), (UNNAMED, Maker::UnnamedFile)]
            {
                if client.was_salted(recorded, Some(salt)).await? {
                    return anyhow::Ok((it.nonce, maker));
                }
            }
            Ok((it.nonce, Maker::Other))
        };
        let found: Vec<_> =
            stream::iter(unknown).map(ask).buffer_unordered(BLOCKS_AT_ONCE).try_collect().await?;
        self.makers.extend(found);
        self.is_untraced = false;
        Ok(())
    }

    /// Takes account of all that has been noted. It must come before any question.
    pub(super) fn settle(&mut self, payouts: &[&Payout]) {
        let mut run = std::mem::take(&mut self.run);
        let is_outside_runs = |(it, _): Payment| !self.other_runs.contains_key(&it.nonce);
        run.settle(payouts, |it| {
            self.find_by_reference(it).ok().flatten().is_some_and(is_outside_runs)
        });
        self.run = run;
    }

    /// The transfer that has paid `payout`, and its record. Fails if its reference has been paid differently.
    pub(super) fn find(&self, payout: &Payout) -> Result<Option<Payment>> {
        if let Some(payment) = self.run.find(payout) {
            return Ok(Some(payment));
        }
        let references = [payout.strict_reference, payout.request.reference];
        let lists = references.iter().filter_map(|it| self.exact.get(&it.0));
        let mut all = lists.flat_map(|(_, all)| all).rev();
        if let Some((id, run)) =
            all.find_map(|(it, _)| Some((it.id(), self.other_runs.get(&it.nonce)?)))
        {
            bail!(
                "{id} has paid this reference in the run `{run}`. If this is that file, give --run that \
                 name. Otherwise take the line out, or if it is due again, add --reuse-references"
            );
        }
        let Some((paid, recorded)) = self.find_by_reference(payout)? else { return Ok(None) };
        let id = paid.id();
        let maker = self.makers.get(&paid.nonce).copied();
        let maker =
            maker.filter(|_| self.args.run.is_some() && !self.captured.contains_key(&paid.nonce));
        ensure!(
            maker != Some(Maker::Other) || self.args.after.is_empty() || self.knows_earlier_run,
            "{id} has paid this reference, perhaps in the run before this one, which has left no name. If \
             that was this line, take it out. If it is due again, add --reuse-references"
        );
        ensure!(
            maker != Some(Maker::UnnamedFile),
            "{id} has paid this reference for a file with no name. If that was this line, take it out, \
             or pay this file with no --run. If it is due again, add --reuse-references"
        );
        // A capture is no earlier file's line, so it can only be this one.
        ensure!(
            !self.strays.is_cleared(paid.nonce) || self.captured.contains_key(&paid.nonce),
            "{id} has paid this reference, though you have confirmed that the file repeats no order \
             so early. If that was this line, take it out. If it is due again, add \
             --reuse-references, with a --run of its own"
        );
        Ok(Some((paid, recorded)))
    }

    /// Fails if a line that was not found may have been paid all the same, by what has happened since the
    /// file was checked.
    pub(super) fn ensure_unpaid(&self, payout: &Payout) -> Result<()> {
        self.run.ensure_unchanged(self.checked_below)?;
        self.strays.ensure_none_like(payout, self.is_attested(payout))
    }

    /// Fails if the run has a payment with no line, and adds the others that may be `unpaid` lines to `doubts`.
    /// Those are the lines of all payers, since a line's payer can be changed.
    pub(super) fn doubt(&self, unpaid: &Unpaid, doubts: &mut Doubts) -> Result<()> {
        self.strays.doubt(unpaid, (self.args.run.is_some(), &self.outside_runs), doubts);
        self.run.ensure_unchanged(self.checked_below)
    }

    fn find_by_reference(&self, payout: &Payout) -> Result<Option<Payment>> {
        let references = [payout.strict_reference, payout.request.reference];
        // A leg of a capture belongs to the line that has its own reference, if that line needs it.
        let is_free = |it: Transfer| references.contains(&it.reference) || !self.is_needed(it);
        // A hold and its capture can both have the reference.
        let rank = |&&(it, _): &&Payment| {
            let is_same = pays(it, payout);
            (!is_same, is_same && !is_free(it), is_same && self.pays_other_hold(it, payout))
        };
        let mut lists = references.iter().filter_map(|it| self.exact.get(&it.0));
        let Some(&(paid, recorded)) = lists.find_map(|(_, all)| all.iter().min_by_key(rank)) else {
            return Ok(None);
        };
        let (id, amount, payee) = (paid.id(), paid.amount, paid.payee);
        ensure!(pays(paid, payout), "{id} has paid this reference, as {amount} to {payee}");
        ensure!(
            is_free(paid),
            "{id} has captured the hold with this reference, and has another line's. It is one \
             payment, so take one of the two lines out"
        );
        Ok(Some((paid, recorded)))
    }

    /// Whether the line with the reference of `leg` is paid by it, and by nothing else of its own.
    fn is_needed(&self, leg: Transfer) -> bool {
        self.exact.get(&leg.reference.0).is_some_and(|(line, all)| {
            let is_own = |&(it, _): &Payment| pays(it, line) && !self.pays_other_hold(it, line);
            pays(leg, line) && !all.iter().any(is_own)
        })
    }

    /// Whether `transfer` has captured a hold that has the reference of another line than `payout`.
    fn pays_other_hold(&self, transfer: Transfer, payout: &Payout) -> bool {
        let of_hold = self.captured.get(&transfer.nonce).and_then(|it| self.exact.get(&it.0));
        of_hold.is_some_and(|(line, _)| line.line != payout.line)
    }
}

fn pays(transfer: Transfer, payout: &Payout) -> bool {
    let request = Request { reference: transfer.reference, ..payout.request };
    transfer.leg() == request.with_nonce(transfer.nonce).leg()
}

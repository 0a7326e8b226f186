//! What came of the cases.

use std::{collections::BTreeMap, fmt};

use kedge_ledger::{Delivery, QuorumError, Receipt, Record};
use kedge_proof::{Proof, Rejection};
use serde::Serialize;

use super::{Outcome, Scene, Trial, is_cut};
use crate::Findings;

/// The findings of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// Tampered proofs that were judged.
    pub cases: u64,
    /// Those that had more than one segment.
    pub cases_in_segments: u64,
    /// Cases that were accepted.
    pub accepted: u64,
    /// Those that were rejected for a reason that their kind does not allow, and those that could
    /// not be built at all.
    pub unexpected: u64,
    /// Proofs of any sort on which the decoder or the verifier panicked.
    pub panics: u64,
    /// Honest blocks that were judged.
    pub honest: u64,
    /// Those that had more than one segment.
    pub honest_in_segments: u64,
    /// Valid blocks that the forger built and the committee signed.
    pub controls: u64,
    /// Those that had more than one segment.
    pub controls_in_segments: u64,
    /// Honest blocks and controls that were not accepted.
    pub honest_rejected: u64,
    /// What happened in the honest blocks.
    pub honest_records: BTreeMap<&'static str, u64>,
    /// The number of cases of each kind.
    pub kinds: BTreeMap<&'static str, u64>,
    /// What came of them.
    pub outcomes: BTreeMap<&'static str, Tally>,
}

/// What came of the cases of one kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    /// How many had more than one segment.
    pub in_segments: u64,
    /// How many were accepted.
    pub accepted: u64,
    /// How many caused a panic.
    pub panics: u64,
    /// How many were rejected for each reason.
    pub reasons: BTreeMap<String, u64>,
    /// How often the attack did not apply to the block that was drawn, or changed nothing. These
    /// are not cases.
    pub redrawn: u64,
    /// The number of the first case that failed the run.
    pub first_failure: Option<u64>,
}

impl Report {
    pub(super) fn count_honest(&mut self, scene: &Scene, outcome: Outcome) {
        self.honest += 1;
        self.honest_in_segments += u64::from(is_cut(&scene.proof));
        self.count_valid(outcome);
        for record in &scene.records {
            *self.honest_records.entry(record_name(record)).or_default() += 1;
        }
    }

    pub(super) fn count_control(&mut self, proof: &Proof, outcome: Outcome) {
        self.controls += 1;
        self.controls_in_segments += u64::from(is_cut(proof));
        self.count_valid(outcome);
    }

    pub(super) fn count_case(&mut self, kind: &'static str, case: u64, trial: Trial) {
        let Trial { outcome, expected, is_cut } = trial;
        let is_expected = expected(outcome);
        self.cases += 1;
        self.cases_in_segments += u64::from(is_cut);
        *self.kinds.entry(kind).or_default() += 1;
        let tally = self.outcomes.entry(kind).or_default();
        tally.in_segments += u64::from(is_cut);
        if !is_expected {
            tally.first_failure.get_or_insert(case);
        }
        let reason = match outcome {
            Outcome::Accepted => {
                self.accepted += 1;
                tally.accepted += 1;
                return;
            }
            Outcome::Panicked => {
                self.panics += 1;
                tally.panics += 1;
                return;
            }
            Outcome::Undecodable => "Undecodable".into(),
            Outcome::Rejected(rejection) => reason(rejection),
        };
        *tally.reasons.entry(reason).or_default() += 1;
        self.unexpected += u64::from(!is_expected);
    }

    pub(super) fn count_redraw(&mut self, kind: &'static str) {
        self.outcomes.entry(kind).or_default().redrawn += 1;
    }

    pub(super) fn count_unbuilt(&mut self, kind: &'static str, case: u64) {
        self.unexpected += 1;
        self.outcomes.entry(kind).or_default().first_failure.get_or_insert(case);
    }

    pub(super) fn merge(mut self, other: Self) -> Self {
        self.cases += other.cases;
        self.cases_in_segments += other.cases_in_segments;
        self.accepted += other.accepted;
        self.unexpected += other.unexpected;
        self.panics += other.panics;
        self.honest += other.honest;
        self.honest_in_segments += other.honest_in_segments;
        self.controls += other.controls;
        self.controls_in_segments += other.controls_in_segments;
        self.honest_rejected += other.honest_rejected;
        add_counts(&mut self.honest_records, other.honest_records);
        add_counts(&mut self.kinds, other.kinds);
        for (kind, other) in other.outcomes {
            let tally = self.outcomes.entry(kind).or_default();
            tally.in_segments += other.in_segments;
            tally.accepted += other.accepted;
            tally.panics += other.panics;
            tally.redrawn += other.redrawn;
            tally.first_failure = tally.first_failure.into_iter().chain(other.first_failure).min();
            add_counts(&mut tally.reasons, other.reasons);
        }
        self
    }

    fn count_valid(&mut self, outcome: Outcome) {
        self.honest_rejected += u64::from(outcome != Outcome::Accepted);
        self.panics += u64::from(outcome == Outcome::Panicked);
    }
}

impl Findings for Report {
    fn passed(&self) -> bool {
        [self.accepted, self.unexpected, self.panics, self.honest_rejected] == [0; 4]
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{:<40}{:>8}{:>10}  rejected by", "kind", "cases", "accepted")?;
        for (kind, tally) in &self.outcomes {
            let cases = self.kinds.get(kind).unwrap_or(&0);
            let reasons: Vec<_> =
                tally.reasons.iter().map(|(reason, count)| format!("{reason} {count}")).collect();
            writeln!(out, "{kind:<40}{cases:>8}{:>10}  {}", tally.accepted, reasons.join(", "))?;
            if let Some(case) = tally.first_failure {
                writeln!(out, "    FAILED, first in case {case}")?;
            }
        }
        let Self { cases, accepted, unexpected, panics, honest, controls, honest_rejected, .. } =
            self;
        writeln!(out, "\n{cases} tampered: {accepted} accepted, {unexpected} not as expected")?;
        writeln!(out, "{honest} honest and {controls} controls: {honest_rejected} rejected")?;
        let valid = self.honest_in_segments + self.controls_in_segments;
        writeln!(out, "in segments: {} tampered, {valid} valid", self.cases_in_segments)?;
        writeln!(out, "{panics} panics")
    }
}

fn add_counts<K: Ord>(counts: &mut BTreeMap<K, u64>, more: BTreeMap<K, u64>) {
    more.into_iter().for_each(|(key, count)| *counts.entry(key).or_default() += count);
}

/// The rejection, without the numbers that differ from case to case.
fn reason(rejection: Rejection) -> String {
    match rejection {
        Rejection::UnknownShard(_) => "UnknownShard".into(),
        Rejection::HandOver(_) => "HandOver".into(),
        Rejection::MissingAccount(_) => "MissingAccount".into(),
        Rejection::Endorsements(QuorumError::Count(_)) => "Endorsements(Count)".into(),
        other => format!("{other:?}"),
    }
}

fn record_name(record: &Record) -> &'static str {
    match record {
        Record::Opened(_) | Record::OpenedIn(..) => "opened",
        Record::Cancelled(_) => "cancelled",
        Record::Declined(..) => "declined",
        Record::Paid(_) => "paid",
        Record::Sent(..) => "sent",
        Record::Received(_, _, Delivery::Returned(_)) => "returned",
        Record::Received(Receipt::Return(_), ..) => "credited back",
        Record::Received(..) => "credited",
        Record::HandedOver(..) => "handed over",
        Record::Adopted(..) => "adopted",
        Record::Requested(_) => "requested",
        Record::Changed(_) => "changed",
        Record::Noted(_) => "noted",
        Record::Debited(..) => "debited",
        Record::Resolved(..) => "resolved",
        Record::Stayed(_) => "stayed",
        Record::Lent(_) => "lent",
        Record::Issued(..) => "issued",
    }
}

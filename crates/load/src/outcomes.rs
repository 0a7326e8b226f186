//! What became of each payment, and the file that says so.

use std::{fmt, path::Path};

use derive_more::{Display, FromStr};
use kedge_files::{OutputKind, starts_with};

use crate::{
    FileError, Payment,
    csv::{Reader, field},
};

/// How a payment ended.
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq)]
#[display(rename_all = "lowercase")]
pub enum Outcome {
    /// The payee has the money.
    Credited,
    /// It took its nonce and moved nothing: no funds, or no such payee.
    Declined,
    /// It took its nonce and moved nothing, because the payee's shard was busy.
    Busy,
    /// The payee does not exist, and the payer has the money back.
    Returned,
    /// It has certainly had no effect, and never will.
    Refused,
    /// Its end was not seen. If it was acknowledged, the payer was debited.
    Unknown,
}

/// A line of the outcomes file. Times are microseconds from the start, as the client saw them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    /// What was asked for.
    pub payment: Payment,
    /// How it ended.
    pub outcome: Outcome,
    /// When it was acknowledged, also if as declined.
    pub acked_us: Option<u64>,
    /// When that was known to be final.
    pub final_us: Option<u64>,
    /// When the payee could spend it.
    pub credited_us: Option<u64>,
}

/// A file of [`Row`]s.
pub const OUTCOMES: OutputKind =
    OutputKind { name: "an outcomes file", recognises: |file| starts_with(file, Row::HEADER) };

impl Row {
    /// The file's first line.
    pub const HEADER: &str = "at_us,from,to,amount,outcome,acked_us,final_us,credited_us";

    /// A payment that has not left the generator, and so has had no effect.
    pub(crate) fn unsent(payment: Payment) -> Self {
        let outcome = Outcome::Refused;
        Self { payment, outcome, acked_us: None, final_us: None, credited_us: None }
    }

    /// The rows of an outcomes file.
    pub fn read(
        path: &Path,
    ) -> Result<impl Iterator<Item = Result<Self, FileError>> + use<>, FileError> {
        let mut reader = Reader::open(path, Self::HEADER)?;
        let time = |column, text: &str| (!text.is_empty()).then(|| field(column, text)).transpose();
        Ok(std::iter::from_fn(move || {
            reader.next(|[due, payer, payee, amount, outcome, acked, finalized, credited]| {
                Ok(Self {
                    payment: Payment::parse([due, payer, payee, amount])?,
                    outcome: field("outcome", outcome)?,
                    acked_us: time("acked_us", acked)?,
                    final_us: time("final_us", finalized)?,
                    credited_us: time("credited_us", credited)?,
                })
            })
        }))
    }

    /// Whether the payer is known to have been debited.
    pub fn was_applied(&self) -> bool {
        match self.outcome {
            Outcome::Credited | Outcome::Returned => true,
            Outcome::Declined | Outcome::Busy | Outcome::Refused => false,
            Outcome::Unknown => self.acked_us.is_some(),
        }
    }

    /// Appends its line, without the newline. `write!` would take longer than all the rest of a
    /// payment's bookkeeping.
    pub(crate) fn append_to(&self, line: &mut String) {
        let mut digits = itoa::Buffer::new();
        let Payment { due_us, payer, payee, amount } = self.payment;
        for number in [due_us, payer.get(), payee.get(), amount.0] {
            line.push_str(digits.format(number));
            line.push(',');
        }
        match self.outcome {
            Outcome::Credited => line.push_str("credited"),
            rare => line.push_str(&rare.to_string()),
        }
        for time in [self.acked_us, self.final_us, self.credited_us] {
            line.push(',');
            line.push_str(time.map_or("", |time| digits.format(time)));
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut line = String::new();
        self.append_to(&mut line);
        out.write_str(&line)
    }
}

//! The usual spellings of the value that an ordinary name can stand for.
//!
//! 249b0461 funded [frail](super::is_frail) names like any others, and the ledger keeps only their
//! hashes. So such an account can be found only by guessing its name.

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{
    Span,
    civil::{Date, date},
};

use super::{
    MAX_WIDTH,
    months::WordedDate,
    value::{TRUTHS, is_digits},
};

/// The widest padding with zeros of a number that has decimals, and of one that has none.
const MAX_DECIMAL_WIDTH: usize = 12;
const MAX_WHOLE_WIDTH: usize = 32;
/// The day from which a spreadsheet counts its dates.
const DAY_ZERO: Date = date(1899, 12, 30);
/// The serial numbers of the days from 1927 to 2099.
const SERIALS: std::ops::Range<u128> = 10_000..73_051;
const DATE_FORMS: &str = "%F %Y-%-m-%-d %Y.%m.%d %y-%m-%d %d.%m.%Y %-d.%-m.%Y %d.%m.%y %d-%m-%Y %m-%d-%Y %d-%b-%y %d-%b-%Y";

/// What a name is, if a spreadsheet wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Reading {
    Number(u128),
    /// A bit for each month that its word can be, and its day or short year.
    Month {
        months: u16,
        number: u8,
    },
    Truth,
}

impl Reading {
    pub(crate) fn of(name: &str) -> Option<Self> {
        if is_digits(name) {
            return name.parse().ok().map(Self::Number);
        }
        if name.bytes().all(|it| it.is_ascii_uppercase()) {
            return Some(Self::Truth);
        }
        let date = WordedDate::read(name)?;
        let [number] = date.numbers[..] else { return None };
        let months = date.months().iter().fold(0, |bits, month| bits | 1 << month);
        Some(Self::Month { months, number: number.parse().ok()? })
    }

    /// The frail names that are usually read so.
    pub(crate) fn sources(self) -> Vec<String> {
        match self {
            Self::Number(value) => of_number(value),
            Self::Month { months, number } => {
                let months = (1..=12).filter(|month| months & 1 << month != 0);
                months.flat_map(|month| of_month(month, number)).collect()
            }
            Self::Truth => {
                let cases =
                    |it: &str| [it.into(), it[..1].to_uppercase() + &it[1..], it.to_uppercase()];
                TRUTHS.split(' ').flat_map(cases).collect()
            }
        }
    }
}

fn of_number(value: u128) -> Vec<String> {
    let mut all = Vec::new();
    for width in value.to_string().len() + 1..=MAX_DECIMAL_WIDTH {
        all.extend(["", "0", "00", "000", "0000"].map(|zeros| format!("{value:0width$}.{zeros}")));
    }
    all.extend((MAX_WIDTH + 1..=MAX_WHOLE_WIDTH).map(|width| format!("{value:0width$}")));
    if SERIALS.contains(&value) {
        let date = DAY_ZERO + Span::new().days(value as i64);
        all.extend(DATE_FORMS.split(' ').map(|form| date.strftime(form).to_string()));
    }
    all
}

fn of_month(month: u8, number: u8) -> Vec<String> {
    let mut all = Vec::new();
    let numbers = ["", "19", "20"].map(|century| format!("{century}{number:02}"));
    for number in numbers.into_iter().chain([number.to_string()]) {
        for month in [month.to_string(), format!("{month:02}")] {
            for mark in ['-', '.'] {
                all.extend([format!("{number}{mark}{month}"), format!("{month}{mark}{number}")]);
            }
        }
    }
    all
}

//! Times as people write them.

use jiff::{civil::Date, tz::TimeZone};
use kedge_api::Malformed;
use kedge_ledger::Timestamp;

/// Reads an RFC 3339 time, or a date, which stands for its first instant in UTC. A time of day
/// without an offset is refused, since any guess at its zone could be wrong.
pub fn parse_time(text: &str) -> Result<Timestamp, Malformed> {
    let midnight = || {
        let date = Date::strptime("%Y-%m-%d", text).ok()?;
        Some(date.to_zoned(TimeZone::UTC).ok()?.timestamp())
    };
    let time = text.parse::<jiff::Timestamp>().ok().or_else(midnight);
    time.and_then(|it| it.as_microsecond().try_into().ok()).map(Timestamp).ok_or_else(|| {
        Malformed(format!(
            "`{text:.40}` is not a time since 1970, such as 2027-01-31, 2027-01-31T09:30:00Z or \
             2027-01-31T00:00:00+05:30; in a URL, write + as %2B"
        ))
    })
}

/// In RFC 3339 and UTC, to the millisecond.
pub fn format_time(time: Timestamp) -> String {
    let known =
        i64::try_from(time.0).ok().and_then(|it| jiff::Timestamp::from_microsecond(it).ok());
    known.map_or_else(|| time.to_string(), |time| format!("{time:.3}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_needs_its_offset_and_a_date_is_in_utc() {
        for text in ["1970-01-02", "1970-01-02T00:00:00Z", "1970-01-02 05:30+05:30"] {
            assert_eq!(parse_time(text), Ok(Timestamp(86_400_000_000)), "{text}");
        }
        for text in [
            "",
            "2027-01-31T09:30:00",
            "2027-01-31T09:30:00 05:30",
            "31/01/2027",
            "27-01-31",
            "2027-02-30",
            "1969-12-31",
            "20270131",
        ] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}

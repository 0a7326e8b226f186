//! Positions in the stream, and the text that readers save.
//!
//! Readers keep cursors for years, so every cursor that a release has given out must stay valid.

use kedge_ledger::{Height, LedgerId, MainHeight, Place, ShardId, Timestamp};

use crate::Error;

/// It names the version too. A webhook's id may have no full stop.
const PREFIX: &str = "ev1_";
/// How the cursors begin that released tellers gave while the main shard was away. The ledger's time follows.
const LEDGER_TIME: &str = "now@";
/// The same, from a teller that had never reached the ledger. Its own time follows, and then `_`.
const TELLER_TIME: &str = "teller_";
/// How fast that teller's clock may have been.
const TELLER_LEEWAY_US: u64 = 3_600_000_000;
/// The ledger, the five numbers of a position, and a checksum.
const BYTES: usize = 8 + (6 + 2 + 6 + 4 + 1) + 2;
/// Stands for a shard after all others.
const NO_SHARD: u16 = u16::MAX;

/// An event's place in the one order. As a cursor, it says that all up to and including it is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    anchored: MainHeight,
    shard: u16,
    place: Place,
    /// A payment within a shard is one record, and two events.
    is_second: bool,
}

/// Where a reader begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At the ledger's first event.
    Beginning,
    /// After the newest anchored height. It is another place each time, so a reader that must not skip
    /// events starts here once, and goes on from cursors.
    Now,
    /// After the last anchored height that has nothing from this time on.
    Time(Timestamp),
    /// After a cursor.
    After(Position),
}

impl Position {
    pub(crate) fn new(anchored: MainHeight, shard: ShardId, place: Place, is_second: bool) -> Self {
        Self { anchored, shard: shard.get() as u16, place, is_second }
    }

    /// After every event of an anchored height.
    pub fn end_of(anchored: MainHeight) -> Self {
        Self { anchored, shard: NO_SHARD, place: Place::default(), is_second: false }
    }

    /// The main block that made the event final.
    pub fn anchored(self) -> MainHeight {
        self.anchored
    }

    /// The event's record, unless this is the end of an anchored height.
    pub fn record(self) -> Option<(ShardId, Place)> {
        Some((ShardId::new(self.shard.into()).ok()?, self.place))
    }

    /// The cursor's text. The texts of one ledger sort as their positions do.
    pub fn text(self, ledger: LedgerId) -> String {
        let mut bytes = Vec::with_capacity(BYTES);
        bytes.extend(&ledger.0.0[..8]);
        bytes.extend(&self.anchored.0.to_be_bytes()[2..]);
        bytes.extend(self.shard.to_be_bytes());
        bytes.extend(&self.place.height.0.to_be_bytes()[2..]);
        bytes.extend(self.place.index.to_be_bytes());
        bytes.push(self.is_second.into());
        bytes.extend(checksum(&bytes));

        let mut text = vec![0; PREFIX.len() + 2 * BYTES];
        let (prefix, digits) = text.split_at_mut(PREFIX.len());
        prefix.copy_from_slice(PREFIX.as_bytes());
        hex::encode_to_slice(bytes, digits).expect("the lengths are fixed");
        String::from_utf8(text).expect("digits are text")
    }

    /// Reads a cursor that `ledger` gave out.
    pub fn parse(text: &str, ledger: LedgerId) -> Result<Self, Error> {
        let digits = text.strip_prefix(PREFIX).ok_or(Error::Unreadable)?;
        let bytes: [u8; BYTES] = hex::FromHex::from_hex(digits).or(Err(Error::Unreadable))?;
        let (body, sum) = bytes.split_at(BYTES - 2);
        if checksum(body) != sum {
            return Err(Error::Unreadable);
        }
        if body[..8] != ledger.0.0[..8] {
            return Err(Error::OtherLedger);
        }
        let number = |bytes: &[u8]| bytes.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
        let position = Self {
            anchored: MainHeight(number(&body[8..14])),
            shard: number(&body[14..16]) as u16,
            place: Place {
                height: Height(number(&body[16..22])),
                index: number(&body[22..26]) as u32,
            },
            is_second: body[26] != 0,
        };
        let is_known = position.record().is_some() || position == Self::end_of(position.anchored);
        is_known.then_some(position).ok_or(Error::Unreadable)
    }
}

/// A cursor that was mistyped would otherwise skip events.
fn checksum(bytes: &[u8]) -> [u8; 2] {
    (crc32fast::hash(bytes) as u16).to_be_bytes()
}

impl Start {
    /// Reads `beginning`, `now`, a time, or a cursor of `ledger`.
    pub fn parse(text: &str, ledger: LedgerId) -> Result<Self, Error> {
        let time = |text| kedge_client::parse_time(text).or(Err(Error::Unreadable));
        if let Some((own, _)) = text.strip_prefix(TELLER_TIME).and_then(|it| it.split_once('_')) {
            return Ok(Self::Time(Timestamp(time(own)?.0.saturating_sub(TELLER_LEEWAY_US))));
        }
        match text {
            "beginning" => Ok(Self::Beginning),
            "now" => Ok(Self::Now),
            _ if text.starts_with(PREFIX) => Position::parse(text, ledger).map(Self::After),
            _ => time(text.strip_prefix(LEDGER_TIME).unwrap_or(text)).map(Self::Time),
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Hash, testing::shard};

    use super::*;

    const LEDGER: LedgerId = LedgerId(Hash([7; 32]));
    const SAVED: &str = "ev1_0707070707070707000000000102000300000000000400000005016999";

    fn position() -> Position {
        Position::new(MainHeight(258), shard(3), Place { height: Height(4), index: 5 }, true)
    }

    #[test]
    fn a_saved_cursor_keeps_its_meaning_and_only_on_its_own_ledger() {
        assert_eq!(position().text(LEDGER), SAVED);
        assert_eq!(Start::parse(SAVED, LEDGER), Ok(Start::After(position())));
        assert_eq!(Start::parse(SAVED, LedgerId(Hash([8; 32]))), Err(Error::OtherLedger));
        let end = Position::end_of(MainHeight(258));
        assert_eq!(Position::parse(&end.text(LEDGER), LEDGER), Ok(end));
        assert!(position() < end && SAVED < end.text(LEDGER).as_str());
    }

    #[test]
    fn a_saved_cursor_that_holds_a_time_starts_no_later_than_that() {
        let start = |text| Start::parse(text, LEDGER);
        assert_eq!(start("now@2027-01-31T09:30:00.250Z"), start("2027-01-31T09:30:00.250Z"));
        assert_eq!(
            start("teller_2027-01-31T09:30:00.000Z_81_5_7_0"),
            start("2027-01-31T08:30:00Z")
        );
        assert!(matches!(start("now@2027-01-31"), Ok(Start::Time(_))));
        assert_eq!(start("teller_2027-01-31T09"), Err(Error::Unreadable));
    }

    #[test]
    fn a_cursor_that_is_cut_short_or_mistyped_is_refused() {
        for at in 0..SAVED.len() {
            assert_eq!(Start::parse(&SAVED[..at], LEDGER), Err(Error::Unreadable));
            for digit in "0123456789abcdef".chars().filter(|&it| !SAVED[at..].starts_with(it)) {
                let mistyped = format!("{}{digit}{}", &SAVED[..at], &SAVED[at + 1..]);
                assert_eq!(Start::parse(&mistyped, LEDGER), Err(Error::Unreadable), "{mistyped}");
            }
        }
    }
}

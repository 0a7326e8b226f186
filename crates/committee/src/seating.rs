//! Which seats count, and which must answer a roll call.
//!
//! `docs/seats.md` has the rules. Comments in this crate refer to them as "seat rule 1" and so on.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kedge_ledger::{MAJORITY, SEATS, Seat};

/// How the payload of a seating begins. The last byte is the version of what follows. No format of
/// an application begins with a zero, because its versions count from 1.
const MARK: &[u8] = b"\0kedge/seating\x01";

/// What is expected of one seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Duty {
    /// It is sent entries, it counts and it may lead. It must answer a roll call.
    #[default]
    Active,
    /// It does not count, but it must answer a roll call.
    Called,
    /// It does not count, and no roll call waits for it.
    Excused,
}

/// Each seat's duty. The default is that of genesis, at which all five are active.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seating([Duty; SEATS]);

impl Seating {
    /// The seating that an entry's payload holds, if it is one.
    pub fn in_payload(payload: &[u8]) -> Option<Seating> {
        let seating: Seating = borsh::from_slice(payload.strip_prefix(MARK)?).ok()?;
        seating.is_well_formed().then_some(seating)
    }

    /// What a signed block must cover to vouch for this seating. It is empty for that of genesis,
    /// so a committee that has never moved a seat signs what it would sign without seatings.
    pub fn commitment(self) -> Bytes {
        if self == Seating::default() { Bytes::new() } else { self.payload() }
    }

    /// The duty of `seat`.
    pub fn duty(self, seat: Seat) -> Duty {
        self.0[seat.index()]
    }

    /// Whether `seat` counts.
    pub fn is_active(self, seat: Seat) -> bool {
        self.duty(seat) == Duty::Active
    }

    /// Whether a roll call goes on without `seat`.
    pub fn excuses(self, seat: Seat) -> bool {
        self.duty(seat) == Duty::Excused
    }

    pub(crate) fn payload(self) -> Bytes {
        [MARK, &borsh::to_vec(&self).expect("writing to memory cannot fail")].concat().into()
    }

    pub(crate) fn is_well_formed(self) -> bool {
        self.count_active() >= MAJORITY
    }

    /// Moves `seat` one step towards active (seat rule 2).
    pub(crate) fn step_up(&mut self, seat: Seat) {
        self.0[seat.index()] = match self.duty(seat) {
            Duty::Excused => Duty::Called,
            Duty::Called | Duty::Active => Duty::Active,
        };
    }

    /// Moves `seat` one step towards excused, unless it is one of the last three (seat rule 2).
    pub(crate) fn step_down(&mut self, seat: Seat) {
        self.0[seat.index()] = match self.duty(seat) {
            Duty::Active if self.count_active() <= MAJORITY => Duty::Active,
            Duty::Active => Duty::Called,
            Duty::Called | Duty::Excused => Duty::Excused,
        };
    }

    fn count_active(self) -> usize {
        self.0.iter().filter(|duty| **duty == Duty::Active).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_entry_is_pinned() {
        let seating =
            Seating([Duty::Active, Duty::Called, Duty::Active, Duty::Excused, Duty::Active]);
        assert_eq!(&seating.payload()[..], b"\0kedge/seating\x01\x00\x01\x00\x02\x00");
        assert_eq!(Seating::in_payload(&seating.payload()), Some(seating));
    }

    #[test]
    fn three_seats_stay_active() {
        let mut seating = Seating::default();
        Seat::ALL.into_iter().for_each(|seat| seating.step_down(seat));
        assert_eq!(seating.count_active(), MAJORITY);
        assert_eq!(Seating::in_payload(&Seating([Duty::Called; SEATS]).payload()), None);
    }
}

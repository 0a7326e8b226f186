//! Which seats count, which must answer a roll call, and which machine holds each.
//!
//! `docs/internals/seats.md` has the rules. Comments in this crate refer to them as "seat rule 1" and so on.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kedge_ledger::{Generation, MAJORITY, SEATS, Seat};

/// How the payload of a seating begins. The last byte is the version of what follows. No format of
/// an application begins with a zero, because its versions count from 1.
const MARK: &[u8] = b"\0kedge/seating\x02";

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
    /// It is excused, and no machine with its present key counts again.
    Vacant,
}

/// Each seat's duty and generation. The default is that of genesis: all active, in generation 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seating {
    duties: [Duty; SEATS],
    generations: [Generation; SEATS],
}

impl Seating {
    /// Five active seats, held by machines of these `generations`.
    pub fn of(generations: [Generation; SEATS]) -> Self {
        Self { generations, ..Self::default() }
    }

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
        self.duties[seat.index()]
    }

    /// The generation of the machine that holds each seat.
    pub fn generations(self) -> [Generation; SEATS] {
        self.generations
    }

    /// Whether the machine of this generation is the one that holds `seat` (seat rule 7).
    pub fn names(self, seat: Seat, generation: Generation) -> bool {
        self.generations[seat.index()] == generation
    }

    /// Whether a later machine than that of this generation holds `seat`.
    pub fn supersedes(self, seat: Seat, generation: Generation) -> bool {
        self.generations[seat.index()] > generation
    }

    /// Whether `seat` counts.
    pub fn is_active(self, seat: Seat) -> bool {
        self.duty(seat) == Duty::Active
    }

    /// Whether a roll call goes on without `seat`.
    pub fn excuses(self, seat: Seat) -> bool {
        matches!(self.duty(seat), Duty::Excused | Duty::Vacant)
    }

    /// The last generation that is shut out of `seat`, if that is vacant (seat rule 9).
    pub fn vacancy(self, seat: Seat) -> Option<Generation> {
        (self.duty(seat) == Duty::Vacant).then_some(self.generations[seat.index()])
    }

    /// Whether a machine of this generation may take `seat` over. A vacant one needs a later key.
    pub(crate) fn yields_to(self, seat: Seat, successor: Generation) -> bool {
        match self.vacancy(seat) {
            Some(last) => successor.key_edition() > last.key_edition(),
            None => successor > self.generations[seat.index()],
        }
    }

    pub(crate) fn payload(self) -> Bytes {
        [MARK, &borsh::to_vec(&self).expect("writing to memory cannot fail")].concat().into()
    }

    pub(crate) fn is_well_formed(self) -> bool {
        self.count_active() >= MAJORITY
    }

    /// Moves `seat` one step towards active, unless it is vacant (seat rules 2 and 9).
    pub(crate) fn step_up(&mut self, seat: Seat) {
        self.duties[seat.index()] = match self.duty(seat) {
            Duty::Excused => Duty::Called,
            Duty::Called | Duty::Active => Duty::Active,
            Duty::Vacant => Duty::Vacant,
        };
    }

    /// Moves `seat` one step towards excused, unless it is one of the last three (seat rule 2).
    pub(crate) fn step_down(&mut self, seat: Seat) {
        self.duties[seat.index()] = match self.duty(seat) {
            Duty::Active if self.count_active() <= MAJORITY => Duty::Active,
            Duty::Active => Duty::Called,
            Duty::Called | Duty::Excused => Duty::Excused,
            Duty::Vacant => Duty::Vacant,
        };
    }

    /// Moves `seat` one step towards a machine of a later generation: down until it is excused, and
    /// only then up, under the new generation (seat rule 7).
    pub(crate) fn step_towards(&mut self, seat: Seat, successor: Generation) {
        self.step_through_excused(seat, Duty::Called, successor);
    }

    /// Moves `seat` one step towards being vacant for the generations up to `last` (seat rule 9).
    pub(crate) fn step_towards_vacancy(&mut self, seat: Seat, last: Generation) {
        self.step_through_excused(seat, Duty::Vacant, last);
    }

    fn step_through_excused(&mut self, seat: Seat, duty: Duty, generation: Generation) {
        if self.excuses(seat) {
            (self.duties[seat.index()], self.generations[seat.index()]) = (duty, generation);
        } else {
            self.step_down(seat);
        }
    }

    pub(crate) fn count_active(self) -> usize {
        self.duties.iter().filter(|duty| **duty == Duty::Active).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_entry_is_pinned() {
        let duties = [Duty::Active, Duty::Called, Duty::Active, Duty::Excused, Duty::Active];
        let seating = Seating { duties, generations: [0, 7, 0, 0, 0].map(Generation) };
        let golden: &[&[u8]] =
            &[b"\0kedge/seating\x02", &[0, 1, 0, 2, 0], &[0; 8], &7u64.to_le_bytes(), &[0; 24]];
        assert_eq!(seating.payload(), golden.concat());
        assert_eq!(Seating::in_payload(&seating.payload()), Some(seating));
    }

    #[test]
    fn a_vacancy_is_pinned() {
        let (mut seating, seat) = (Seating::default(), Seat::ALL[1]);
        (0..3).for_each(|_| seating.step_towards_vacancy(seat, Generation(7)));
        let golden: &[&[u8]] =
            &[b"\0kedge/seating\x02", &[0, 3, 0, 0, 0], &[0; 8], &7u64.to_le_bytes(), &[0; 24]];
        assert_eq!(seating.payload(), golden.concat());
    }

    #[test]
    fn three_seats_stay_active() {
        let mut seating = Seating::default();
        Seat::ALL.into_iter().for_each(|seat| seating.step_down(seat));
        assert_eq!(seating.count_active(), MAJORITY);
        let nobody = Seating { duties: [Duty::Called; SEATS], ..seating };
        assert_eq!(Seating::in_payload(&nobody.payload()), None);
    }
}

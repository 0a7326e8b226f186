//! Without the operator's key, only an idle spare can take a seat, and only one that is vacant.

use kedge_ledger::{
    Amendment, AmendmentError, Clause, Edition, Generation, Grounds, Level, NodeId, Quorum, Refill,
    Seat, Spare, SpareId, Vacancy,
    testing::{Fixture, Setup, location, shard},
};

const SEAT: Seat = Seat::ALL[4];

fn with_spares(count: u16) -> Fixture {
    let mut ledger = Setup::new(2, [1; 4]).build();
    ledger.amend(Clause::Level(Level::VERSIONED));
    for id in (0..count).map(SpareId) {
        ledger.amend(Clause::Spare(ledger.keys.spare(id, Some("a")).into()));
    }
    ledger
}

fn refill(ledger: &Fixture, node: NodeId, spare: u16) -> Refill {
    let vacancy = Vacancy { node, generation: ledger.roster().roster.generation(node) };
    let key = |seat| ledger.keys.node(node.colleague(seat).unwrap(), Edition(0));
    let sign = |seat| (seat, key(seat).sign(ledger.genesis.id(), &vacancy));
    let grounds = Grounds::Vacancy(vacancy.generation, Quorum(Seat::first(3).map(sign).collect()));
    Refill { node, grounds, spare: ledger.keys.spare(SpareId(spare), Some("a")) }
}

fn refusal(ledger: &Fixture, refill: Refill) -> Option<AmendmentError> {
    let roster = ledger.roster().roster;
    roster.amended(&ledger.genesis, &refill.into_amendment(roster.edition().next())).err()
}

#[test]
fn a_refill_needs_no_signature_and_gives_the_seat_the_spares_key_and_address() {
    let (mut ledger, node) = (with_spares(2), NodeId::Shard(shard(0), SEAT));
    let first = refill(&ledger, node, 1);
    assert_eq!(refusal(&ledger, first.clone()), None);
    ledger.amend(Clause::Refill(first.clone().into()));

    let roster = ledger.roster().roster;
    let generation = Generation::of_key(roster.edition());
    assert_eq!((roster.key(node), roster.generation(node)), (Some(first.spare.key), generation));
    assert_eq!(roster.locations_since(Edition(0)).last(), Some((node, &first.spare.location)));
    assert_eq!(roster.seat_of_spare(SpareId(1)), Some((node, generation)));
    assert!(roster.idle_spares().map(|it| it.id).eq([SpareId(0)]));

    let again = Refill { spare: ledger.keys.spare(SpareId(0), Some("a")), ..first };
    assert_eq!(refusal(&ledger, again), Some(AmendmentError::Vacancy), "a vacancy is used once");
    let other = refill(&ledger, NodeId::Shard(shard(1), SEAT), 1);
    assert_eq!(refusal(&ledger, other), Some(AmendmentError::Spare), "and so is a spare");
}

#[test]
fn nothing_else_goes_without_the_operators_signature() {
    let (mut ledger, node) = (with_spares(2), NodeId::Shard(shard(0), SEAT));
    ledger.amend(Clause::Withdrawal(SpareId(1)));
    let sound = refill(&ledger, node, 0);
    let with = |spare| Refill { spare, ..sound.clone() };
    let strangers = [
        refill(&ledger, node, 1),
        refill(&ledger, node, 2),
        with(Spare { key: ledger.keys.spare_key(SpareId(9)).public(), ..sound.spare.clone() }),
        with(Spare { location: location(node, 1), ..sound.spare.clone() }),
    ];
    for refill in strangers {
        assert_eq!(refusal(&ledger, refill), Some(AmendmentError::Spare));
    }
    let groundless = [
        Refill { grounds: Grounds::LastResort, ..sound.clone() },
        Refill { node: NodeId::Shard(shard(1), SEAT), ..sound.clone() },
        Refill { node: NodeId::Shard(shard(7), SEAT), ..sound.clone() },
    ];
    for refill in groundless {
        assert_eq!(refusal(&ledger, refill), Some(AmendmentError::Vacancy));
    }
    let of_main = refill(&ledger, NodeId::Main(SEAT), 0);
    assert_eq!(refusal(&ledger, of_main), Some(AmendmentError::Node));

    let roster = ledger.roster().roster;
    let mut blank = sound.into_amendment(roster.edition().next());
    let clause = Clause::Spare(ledger.keys.spare(SpareId(2), None).into());
    blank.body = Amendment { clause, ..blank.body };
    assert_eq!(roster.amended(&ledger.genesis, &blank).err(), Some(AmendmentError::Signature));
}

#[test]
fn a_spare_is_admitted_in_turn_with_a_key_of_its_own_and_moves_only_while_it_is_idle() {
    let mut ledger = with_spares(2);
    ledger.amend(Clause::Withdrawal(SpareId(1)));
    let (keys, roster) = (ledger.keys, ledger.roster().roster);
    let admit = |spare: Spare| {
        let signed = ledger.amendment(&roster, Clause::Spare(spare.into()));
        roster.amended(&ledger.genesis, &signed).err()
    };
    let spare = |number| keys.spare(SpareId(number), Some("b"));
    let refused = Some(AmendmentError::Spare);
    assert_eq!([0, 1, 2, 3].map(|it| admit(spare(it))), [None, refused, None, refused]);
    for key in [spare(0).key, keys.operator().public(), keys.main(SEAT).public()] {
        assert_eq!(admit(Spare { key, ..spare(2) }), Some(AmendmentError::Key));
    }
}

//! A member's key is replaced only once its committee has vacated the seat.

use kedge_ledger::{
    AmendmentError, Clause, Edition, Generation, Grounds, Level, NodeId, Quorum, Seat, Signed,
    Vacancy,
    testing::{Setup, shard},
};

const SEAT: Seat = Seat::ALL[4];

#[test]
fn a_members_new_key_needs_three_signatures_for_the_generation_that_it_replaces() {
    for node in [NodeId::Shard(shard(0), SEAT), NodeId::Main(SEAT)] {
        let mut ledger = Setup::new(2, [1; 4]).build();
        ledger.amend(Clause::Level(Level::VERSIONED));
        let (keys, genesis) = (ledger.keys, ledger.genesis.clone());
        let colleague = |seat| node.colleague(seat).unwrap();
        let sign = |vacancy, by| Signed::new(genesis.id(), vacancy, &keys.node(by, Edition(0)));
        let by_three = |vacancy: Vacancy, signer: &dyn Fn(Seat) -> NodeId| {
            let signed = |seat| (seat, sign(vacancy, signer(seat)).signature);
            Grounds::Vacancy(vacancy.generation, Quorum(Seat::first(3).map(signed).collect()))
        };
        let first = Vacancy { node, generation: Generation(0) };

        let roster = ledger.roster().roster;
        let mandate = ledger.mandate(node, roster.edition().next());
        let next = Vacancy { generation: Generation::of_key(mandate.edition), ..first };
        let wrong = [
            by_three(Vacancy { node: colleague(Seat::ALL[3]), ..first }, &colleague),
            by_three(first, &|seat| NodeId::Shard(shard(1), seat)),
            by_three(next, &colleague),
        ];
        let clauses = wrong.map(|it| Clause::Replacement(node, mandate, it));
        for clause in clauses.into_iter().chain([Clause::Key(node, mandate)]) {
            let amended = roster.amended(&genesis, &ledger.amendment(&roster, clause));
            assert_eq!(amended.err(), Some(AmendmentError::Vacancy));
        }

        let signed = Vec::from_iter(Seat::first(3).map(|seat| sign(first, colleague(seat))));
        let twice = [&signed[..2], &signed[..2]].concat();
        assert_eq!(roster.grounds_among(&genesis, node, &twice), None);
        let grounds = roster.grounds_among(&genesis, node, &signed).unwrap();
        ledger.amend(roster.key_clause(node, mandate, grounds.clone()));

        let roster = ledger.roster().roster;
        assert_eq!(roster.key(node), Some(mandate.key));
        assert_eq!(roster.generation(node), next.generation);
        let again = roster.key_clause(node, ledger.mandate(node, roster.edition().next()), grounds);
        let amended = roster.amended(&genesis, &ledger.amendment(&roster, again));
        assert_eq!(amended.err(), Some(AmendmentError::Vacancy), "a vacancy is used once");
    }
}

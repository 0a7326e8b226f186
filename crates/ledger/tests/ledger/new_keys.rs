//! Replacing a node's key, and striking a main seat's.

use kedge_ledger::{
    AmendmentError, Anchor, Books, Clause, Edition, Format, Input, Level, MainKeys, Mandate,
    NodeId, QuorumError, Seat, State, Void,
    testing::{Fixture, Setup, shard, transfer},
};

const MAIN: NodeId = NodeId::Main(Seat::ALL[1]);

fn at_level_three() -> Fixture {
    let mut ledger = Setup { founding: None, ..Setup::new(2, [100; 4]) }.build();
    ledger.amend(Clause::Level(Level::NEW_KEYS));
    ledger
}

fn next_key(ledger: &Fixture, node: NodeId) -> Clause {
    ledger.new_key(node, ledger.roster().roster.edition().next())
}

fn refusal(ledger: &Fixture, clause: Clause) -> Option<AmendmentError> {
    let roster = ledger.roster().roster;
    roster.amended(&ledger.genesis, &ledger.amendment(&roster, clause)).err()
}

fn voids(ledger: &Fixture, state: &mut State, input: Input) -> Vec<Void> {
    state.execute(&ledger.genesis, ledger.piece([input])).unwrap().voids
}

#[test]
fn a_key_needs_the_level_and_the_operators_mandate_for_that_node_and_edition() {
    let early = Setup { founding: None, ..Setup::new(2, [100; 4]) }.build();
    assert_eq!(refusal(&early, next_key(&early, MAIN)), Some(AmendmentError::Level));

    let ledger = at_level_three();
    let Clause::Key(_, good) = next_key(&ledger, MAIN) else { unreachable!() };
    let signed = |key, by| {
        let succession = Mandate { key, ..good }.succession(MAIN);
        Clause::Key(MAIN, Mandate::new(ledger.genesis.id(), succession, by))
    };
    let (operator, member) = (ledger.keys.operator(), ledger.keys.main(Seat::ALL[1]));
    assert_eq!(refusal(&ledger, signed(good.key, &operator)), None);
    for clause in [
        ledger.new_key(MAIN, Edition(9)),
        Clause::Key(NodeId::Main(Seat::ALL[2]), good),
        signed(good.key, &member),
        signed(member.public(), &operator),
        signed(operator.public(), &operator),
        Clause::Strike(MainKeys([Edition(1); 5])),
    ] {
        assert_eq!(refusal(&ledger, clause), Some(AmendmentError::Key));
    }
}

#[test]
fn evidence_by_a_new_key_needs_only_the_genesis_and_old_evidence_stays_valid() {
    let mut ledger = at_level_three();
    let header = ledger.genesis.header(shard(0));
    let old = ledger.anchor_one(header);
    ledger.amend(next_key(&ledger, MAIN));
    let (new, keys) = (ledger.anchor_one(header), ledger.roster().roster.main_keys());

    assert_eq!(Anchor::decode(&new.encode()).as_ref(), Ok(&new));
    assert_eq!([&old, &new].map(|it| it.check(&ledger.genesis)), [Ok(()); 2]);
    assert_eq!([&old, &new].map(|it| keys.admit(&it.main)), [false, true]);

    let (mut bare, mut postdated) = (new.clone(), new);
    bare.main.mandates.clear();
    postdated.main.mandates[0].1.edition = Edition(9);
    for anchor in [bare, postdated] {
        assert_eq!(anchor.check(&ledger.genesis), Err(QuorumError::Signature.into()));
    }
}

#[test]
fn a_strike_voids_what_the_old_key_certified_and_is_undone_with_its_block() {
    let mut ledger = at_level_three();
    let debit =
        ledger.block(&mut ledger.origin(shard(0)), [ledger.pay(transfer(0, 0, 1, 5))]).block;
    let bundle = |ledger: &mut Fixture| {
        let anchor = ledger.anchor_one(debit.header);
        Input::from(ledger.bundles(&debit, &anchor).remove(0))
    };
    let old = bundle(&mut ledger);
    ledger.amend(next_key(&ledger, MAIN));
    assert_eq!(voids(&ledger, &mut ledger.origin(shard(1)), old.clone()), []);

    ledger.amend(Clause::Strike(ledger.roster().roster.main_keys()));
    let strike = Input::Amended(ledger.roster().of_edition().unwrap().into());
    let mut state = ledger.origin(shard(1));
    let (before, block) = (*state.summary(), ledger.block(&mut state, [strike.clone()]).block);
    let mut struck = state.sealed().clone();
    assert_ne!(block.header.state.channels, before.channels, "the root must cover the strike");
    assert_eq!(Books::decode(&struck.books().encode()).as_ref(), Ok(struck.books()));
    struck.undo(&block).unwrap();
    assert_eq!(struck.summary(), before);

    assert_eq!(voids(&ledger, &mut state, strike), [Void::NotForShards]);
    assert_eq!(voids(&ledger, &mut state, old), [Void::Struck]);
    let new = bundle(&mut ledger);
    assert_eq!(voids(&ledger, &mut state, new), []);
}

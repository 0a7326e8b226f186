//! Only the holder of a token can make its passes.

use kedge_api::{Audience, Freshness, Grant, Pass, Scope, Token, TokenError};
use kedge_ledger::{Format, Founding, Level, NodeId, Policy, Seat, SecretKey, testing::Setup};

const GRANT: Grant = Grant { id: 7, scope: Scope::Read };
const AUDIENCE: Audience = Audience::Node(NodeId::Main(Seat::ALL[1]));

#[test]
fn a_pass_has_its_tokens_rights_and_no_bit_of_it_can_be_changed() {
    let ledger = Setup::new(1, [1]).build();
    let (genesis, operator) = (&ledger.genesis, ledger.keys.operator());
    let id = genesis.id();
    for token in [Token::issue(id, &operator, GRANT), Token::expiring(id, &operator, GRANT, 99)] {
        let pass = token.pass(id, AUDIENCE, Freshness::Minute(5));
        let terms = pass.to_string().parse::<Pass>().unwrap().check(genesis).unwrap();
        assert_eq!(
            (terms.grant, terms.expiry(), terms.audience),
            (GRANT, token.expiry(), AUDIENCE)
        );

        let bytes = pass.encode();
        let secret = &token.encode()[1 + 9 + 32..][..32];
        assert!(!bytes.windows(8).any(|it| secret.windows(8).any(|part| part == it)));
        for bit in 0..8 * bytes.len() {
            let mut altered = bytes.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert!(!Pass::decode(&altered).is_ok_and(|it| it.check(genesis).is_ok()), "bit {bit}");
        }
    }
}

#[test]
fn a_token_of_another_ledger_or_operator_makes_no_pass() {
    let [ledger, other] = [1, 2].map(|shards| Setup::new(shards, [1]).build());
    let (id, stranger) = (ledger.genesis.id(), SecretKey::from_seed([9; 32]));
    let foreign = Token::issue(other.genesis.id(), &ledger.keys.operator(), GRANT);
    for token in [foreign, Token::issue(id, &stranger, GRANT)] {
        let pass = token.pass(id, AUDIENCE, Freshness::now());
        assert_eq!(pass.check(&ledger.genesis), Err(TokenError::NotIssued));
    }
}

#[test]
fn on_a_ledger_of_level_5_only_a_token_from_after_the_switch_has_passes_or_new_bytes() {
    let founding = Some(Founding { level: Level::VERSIONED, policy: Policy::default() });
    let ledger = Setup { founding, ..Setup::new(1, [1]) }.build();
    let (genesis, operator) = (&ledger.genesis, ledger.keys.operator());
    let id = genesis.id();
    for (token, version, expiry) in [
        (Token::issue(id, &operator, GRANT), 1, &[0][..]),
        (Token::expiring(id, &operator, GRANT, 99), 2, &[1, 99, 0, 0, 0, 0, 0, 0, 0]),
    ] {
        let before = token.clone().at_level(genesis, Level::VERSIONED);
        assert_eq!((before.encode()[0], before.has_passes(genesis)), (version, false));

        let after = token.clone().at_level(genesis, Level::EXPLICIT);
        assert_eq!(after.encode(), [&[3], &token.encode()[1..][..9 + 64], expiry].concat());
        let after: Token = after.to_string().parse().unwrap();
        assert_eq!((after.check(genesis), after.expiry()), (Ok(GRANT), token.expiry()));
        assert!(after.has_passes(genesis));
    }
}

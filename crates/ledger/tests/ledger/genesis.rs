//! No ledger starts from a charter that could never work.

use kedge_ledger::{
    Charter, CharterError, Edition, Format, Founding, Genesis, Height, Level, Limits, Policy,
    PublicKey, Roster, testing::Setup,
};

fn altered(change: impl FnOnce(&mut Charter)) -> Result<Genesis, CharterError> {
    let mut charter = Charter::clone(&Setup::new(2, [5, 7]).build().genesis);
    change(&mut charter);
    Genesis::new(charter)
}

fn refusal(change: impl FnOnce(&mut Charter)) -> CharterError {
    altered(change).unwrap_err()
}

#[test]
fn the_salt_alone_makes_another_ledger() {
    assert_ne!(altered(|it| it.salt[0] ^= 1).unwrap().id(), altered(|_| ()).unwrap().id());
}

#[test]
fn each_committee_starts_from_a_state_of_its_own() {
    assert_eq!(refusal(|it| it.origins.truncate(1)), CharterError::Origins);
    assert_eq!(refusal(|it| it.origins.swap(0, 1)), CharterError::Origins);
    assert_eq!(refusal(|it| it.origins[1].height = Height(1)), CharterError::Origins);
    assert_eq!(refusal(|it| it.origins[1].map.0[0] ^= 1), CharterError::Origins);
    assert_eq!(refusal(|it| it.origins[1].sent = 1), CharterError::Origins);
    assert_eq!(refusal(|it| it.origins[1].received = 1), CharterError::Origins);
}

#[test]
fn the_balances_make_up_the_supply() {
    assert_eq!(refusal(|it| it.supply.0 += 1), CharterError::Supply);
}

#[test]
fn no_key_is_weak_or_counts_twice() {
    assert_eq!(refusal(|it| it.registry.verifiers.swap(0, 1)), CharterError::Verifiers);
    assert_eq!(refusal(|it| it.operator = PublicKey([0; 32])), CharterError::Keys);
    assert_eq!(refusal(|it| it.registry.committees[1].0[4] = it.main.0[0]), CharterError::Keys);
}

#[test]
fn a_block_has_room_for_two_full_bundles() {
    let least = Limits { block_operations: 2, block_bytes: 8290, bundle_receipts: 1 };
    assert!(altered(|it| it.limits = least).is_ok());
    for limits in [
        Limits { block_operations: 1, ..least },
        Limits { block_bytes: 8289, ..least },
        Limits { bundle_receipts: 0, ..least },
        Limits { block_operations: Limits::MAX.block_operations + 1, ..least },
        Limits { block_bytes: Limits::MAX.block_bytes + 1, ..least },
        Limits { bundle_receipts: u64::MAX, ..Limits::MAX },
    ] {
        assert_eq!(refusal(|it| it.limits = limits), CharterError::Limits, "{limits:?}");
    }
}

#[test]
fn a_founded_ledger_has_its_level_and_policy_before_any_amendment() {
    let policy = Policy { key_window_hours: 5, ..Policy::default() };
    let genesis = altered(|it| it.founding = Some(Founding::new(policy))).unwrap();
    let roster = Roster::origin(&genesis);
    assert_eq!((roster.level(), roster.policy()), (Level::highest(), Some(policy)));
    assert_eq!(roster.edition(), Edition(2));
    assert_eq!(borsh::from_slice::<Roster>(&borsh::to_vec(&roster).unwrap()).unwrap(), roster);
}

#[test]
fn a_charter_keeps_the_version_that_it_was_made_in() {
    for (founding, version) in [(None, 1), (Some(Founding::new(Policy::default())), 2)] {
        let genesis = altered(|it| it.founding = founding).unwrap();
        let mut bytes = Charter::encode(&genesis);
        assert_eq!(bytes[0], version);
        assert_eq!(Genesis::new(Charter::decode(&bytes).unwrap()).unwrap(), genesis);
        bytes[0] = 3 - version;
        assert!(Charter::decode(&bytes).is_err());
    }
}

#[test]
fn no_ledger_is_founded_at_a_level_that_this_build_cannot_start_from() {
    for level in [Level::STRICT, Level(Level::highest().0 + 1)] {
        let founding = Some(Founding { level, policy: Policy::default() });
        assert_eq!(refusal(|it| it.founding = founding), CharterError::Level(level));
    }
}

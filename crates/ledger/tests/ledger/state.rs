//! Making a state, copying it, and reading it back.

use kedge_ledger::{
    Account, AccountId, Accounts, Amount, Books, Height, Nonce, Piece, Scan, Stamp, State,
    StateError, Timestamp, Void, WrongBlock,
    testing::{Setup, account, shard, transfer},
};

#[test]
fn a_snapshot_stands_still_while_the_shard_moves_on() {
    let ledger = Setup::new(1, [10, 0]).build();
    let mut state = ledger.origin(shard(0));
    let snapshot = state.sealed().clone();
    let before = borsh::to_vec(&snapshot).unwrap();

    ledger.block(&mut state, [ledger.pay(transfer(0, 0, 1, 4)), ledger.open([account(4096)])]);
    assert_eq!(borsh::to_vec(&snapshot).unwrap(), before);
    assert_ne!(borsh::to_vec(state.sealed()).unwrap(), before);
}

#[test]
fn only_the_last_block_can_be_undone() {
    let ledger = Setup::new(2, [10, 10]).build();
    let [mut state, mut other] = [0, 1].map(|number| ledger.origin(shard(number)));
    let first = ledger.block(&mut state, [ledger.pay(transfer(0, 0, 1, 1))]).block;
    let elsewhere = ledger.block(&mut other, [ledger.pay(transfer(1, 0, 0, 1))]).block;
    assert_eq!(state.sealed().clone().undo(&elsewhere), Err(WrongBlock));

    ledger.block(&mut state, [ledger.pay(transfer(0, 1, 1, 1))]);
    assert_eq!(state.sealed().clone().undo(&first), Err(WrongBlock));
}

#[test]
fn accounts_that_do_not_match_the_books_are_no_state() {
    let ledger = Setup::new(2, [10]).build();
    let books = ledger.origin(shard(0)).sealed().books().clone();
    let owner = ledger.keys.operator().public();
    let refusal = |books: &Books, accounts: &[(u64, u64)]| {
        let entry = |&(id, balance)| (account(id), Account::new(owner, Amount(balance)));
        State::restore(books.clone(), accounts.iter().map(entry)).err()
    };
    assert_eq!(refusal(&books, &[(2, 4), (0, 6)]), None);
    assert_eq!(refusal(&books, &[(0, 9)]), Some(StateError::Balances));
    assert_eq!(refusal(&books, &[(0, u64::MAX), (2, 11)]), Some(StateError::Balances));
    assert_eq!(refusal(&books, &[(1, 10)]), Some(StateError::Elsewhere(account(1))));
    assert_eq!(refusal(&books, &[(0, 5), (0, 5)]), Some(StateError::Repeated(account(0))));
    let last = Books { height: Height(u64::MAX), ..books };
    assert_eq!(refusal(&last, &[(0, 10)]), Some(StateError::Height));
}

#[test]
fn the_last_nonce_is_never_used() {
    let ledger = Setup::new(1, [10]).build();
    let founder = ledger.origin(shard(0)).account(account(0)).unwrap();
    let worn_out = [(account(0), Account { nonce: Nonce(u64::MAX), ..founder })];
    let mut state = State::origin(shard(0), ledger.genesis.map(), worn_out).unwrap();

    let piece = ledger.piece([ledger.pay(transfer(0, u64::MAX, 0, 1))]);
    assert_eq!(state.execute(&ledger.genesis, piece).unwrap().voids, [Void::WrongNonce]);
}

#[test]
fn a_record_has_the_time_of_its_own_piece() {
    let ledger = Setup::new(1, [10]).build();
    let mut state = ledger.origin(shard(0));
    for (time, nonces) in [(100, 0..2), (200, 2..2), (300, 2..3)] {
        let piece = ledger.piece(nonces.map(|nonce| ledger.pay(transfer(0, nonce, 0, 1))));
        state.execute(&ledger.genesis, Piece { time: Timestamp(time), ..piece }).unwrap();
    }
    let times = [0, 1, 2].map(|index| Stamp::time_of(state.open().stamps(), index).0);
    assert_eq!(times, [100, 100, 300]);
}

#[test]
fn a_snapshot_has_only_one_encoding() {
    const ENTRY_BYTES: usize = 56;
    let state = Setup::new(1, [3, 4]).build().origin(shard(0));
    let mut bytes = borsh::to_vec(state.sealed()).unwrap();
    assert_eq!(borsh::from_slice::<State>(&bytes).unwrap().summary(), state.summary());

    let entries = bytes.len() - 2 * ENTRY_BYTES;
    bytes[entries..].rotate_left(ENTRY_BYTES);
    assert!(borsh::from_slice::<State>(&bytes).is_err());
}

#[test]
fn a_scan_vouches_only_for_the_anchored_books_and_accounts_in_order() {
    let state = Setup::new(2, vec![5; 10_000]).build().origin(shard(0));
    let (books, honest) = (state.sealed().books(), Vec::from_iter(state.sealed().accounts()));
    let scan = |books: &Books, accounts: &[(AccountId, Account)]| {
        let mut scan = Scan::new(books.clone(), ());
        accounts.iter().try_for_each(|&(id, account)| scan.push(id, account))?;
        Ok(scan.finish()?.0.has_root(state.summary().root()))
    };
    assert_eq!(scan(books, &honest), Ok(true));
    assert_eq!(scan(books, &honest[..honest.len() - 1]), Ok(false));
    assert_eq!(scan(&Books { balances: Amount(1), ..books.clone() }, &honest), Ok(false));

    let (first, second) = (honest[0], honest[1]);
    assert_eq!(scan(books, &[first, first]), Err(StateError::Unordered(first.0)));
    assert_eq!(scan(books, &[second, first]), Err(StateError::Unordered(first.0)));
    assert_eq!(scan(books, &[(account(1), first.1)]), Err(StateError::Elsewhere(account(1))));
    let rich = Account { balance: Amount(u64::MAX), ..second.1 };
    assert_eq!(scan(books, &[first, (second.0, rich)]), Err(StateError::Balances));
}

use kedge_ledger::{
    Amount, Digest, KeyedRequest, Piece, Place, Seen,
    testing::{Setup, account, key, leg, shard, transfer},
};

use super::*;

/// A log with one step in each entry, on so many disks. Each entry's time is its index.
fn log_of(steps: [(Step, usize); 2]) -> Logs {
    let ledger = Setup::new(1, [100; 3]).build();
    let anchors = Anchors::new(ledger.genesis.clone());
    let mut logs = Logs::default();
    for (index, (step, disks)) in (0..).zip(steps) {
        let seen = Seen { shard: shard(0), rebuilds: 0, height: Height(0) };
        let request = KeyedRequest::new(key(1, &index.to_string()), Digest::of(b""), [step]);
        let inputs = vec![ledger.batch(transfer(0, index, 0, 0).id(), seen, [request])];
        let piece = Piece { time: Timestamp(index), busy: Vec::new(), inputs };
        let entry = Entry {
            position: Position { term: Term(1), index: LogIndex(index) },
            payload: kedge_shard::Entry::Piece(piece).encode().into(),
        };
        for node in Committee::Shard(shard(0)).members().into_iter().take(disks) {
            logs.synced(node, &entry, &anchors).unwrap();
        }
    }
    logs
}

#[test]
fn a_payment_is_as_durable_as_its_own_entry_whatever_other_entries_could_have_paid() {
    let lookalikes = [
        Step::Pay(leg(1, 2, 5)),
        Step::Limit { account: account(2), till: account(1), limit: Amount(5) },
        Step::Release(transfer(1, 0, 2, 5).id()),
    ];
    let paid_by = |index| Recorded {
        record: Record::Paid(transfer(1, 0, 2, 5)),
        shard: shard(0),
        place: Place { height: Height(1), index: 0 },
        time: Timestamp(index),
        anchored: None,
    };
    for durable in lookalikes {
        for fragile in lookalikes {
            let logs = log_of([(durable, MAJORITY), (fragile, MAJORITY - 1)]);
            let verdicts = [0, 1, 2].map(|it| logs.check_durable(shard(0), &paid_by(it)).is_ok());
            assert_eq!(verdicts, [true, false, false], "{durable:?}, then {fragile:?}");
        }
    }
}

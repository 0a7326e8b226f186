//! Exchanges whose attempts are slow.

use super::*;

const CUSTOMER: u64 = 2;
const PAYEE: u64 = 3;
const EUROS: Currency = Currency(1);

/// Every account is the custodian's and has no money, so the till needs no filling.
fn account_of(naming: Naming, is_payee_closed: bool) -> Holder {
    let id = if let Naming::Number(id) = naming { id } else { account(4098) };
    let currency = if id.get() > PAYEE { EUROS } else { Currency::FIRST };
    let is_closed = is_payee_closed && id == account(PAYEE);
    let terms = Terms { currency, is_closed, ..Terms::default() };
    let empty = Account::new(SecretKey::from_seed([1; 32]).public(), Amount::ZERO);
    Holder { id, account: Account { terms, ..empty }, held: Amount::ZERO }
}

fn read(node: NodeId, request: &Request, is_payee_closed: bool) -> Reaction {
    let found = |naming| account_of(naming, is_payee_closed);
    Some(Ok(match request {
        Request::Catalog(Catalog::Accounts(all)) => Reply::Catalog(CatalogReply::Accounts(
            all.iter().map(|&it| Ok(Some(found(it)))).collect(),
        )),
        Request::Bulk(Bulk::Accounts(all)) => {
            let accounts = all.iter().map(|&id| Ok(Some(found(id.into()).account)));
            Reply::Bulk(BulkReply::Accounts(accounts.collect()))
        }
        _ => return honest(node, request),
    }))
}

fn put_off(_: NodeId, batch: &Requests) -> Reaction {
    let fates = batch.requests.iter().map(|_| Fate::Unused(Unused::Repeated)).collect();
    let ran = Some(Ran { time: Timestamp(0), replayed: false, fates });
    Some(Ok(Reply::Batch(BatchAnswer { next_nonce: batch.lane.nonce.next(), ran })))
}

#[test]
fn each_attempt_at_an_exchange_looks_at_its_payees_again() {
    let mut rig = Rig::new();
    rig.teller.handle_level(Level::highest());
    let buy = Leg { currency: EUROS, ..testing::leg(8, 6, 4) };
    let task = Task::exchange(testing::leg(CUSTOMER, PAYEE, 5), buy, Key([1; 16]).into()).unwrap();
    let call = rig.call([task], WaitFor::Settled);
    let is_closed = std::cell::Cell::new(false);
    let close_and_put_off = |node, batch: &Requests| {
        is_closed.set(true);
        put_off(node, batch)
    };
    while rig.answers.is_empty() {
        rig.run(1, |node, request| read(node, request, is_closed.get()), close_and_put_off);
    }

    assert_eq!(rig.outcome(call), Err(Failure::NoSuchPayee(account(PAYEE))));
    let sent = rig.sent.iter().flat_map(|(_, batch)| &batch.requests);
    let deadlines = Vec::from_iter(sent.map(|it| it.deadline));
    assert_eq!(deadlines, [None], "one attempt is made, and no clock can decline it");
}

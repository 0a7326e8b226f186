//! What readers that know one currency are shown of a ledger that has more, and what others are.

use std::fs;

use kedge_client::{Client, Fate, Stage};
use kedge_ledger::{
    Amount, Appointment, Currency, Digest, Key, KeyedRequest, Leg, NodeId, Opening, Order, OrderId,
    Orders, Outcome, Requests, Rights, ScopedKey, Seat, SecretKey, Signed, Step, Timestamp,
    Transfer,
    testing::{account, key, leg, shard, transfer},
};
use kedge_service::{HoldState, KeyLookup, Opened, Reply, Request};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::common::{ACCOUNTS, BALANCE, Call, Dev, PATIENCE, eventually, succeed};

/// All three live on shard 0.
const ISSUER: u64 = 2 * ACCOUNTS;
const SAVER: u64 = ISSUER + 2;
const OFFICER: u64 = ISSUER + 4;

struct Ledger {
    dev: Dev,
    runtime: Runtime,
    client: Client,
}

impl Ledger {
    fn on(dev: Dev) -> Self {
        let runtime = Runtime::new().unwrap();
        let client = runtime.block_on(async { Client::connect(&dev.cluster()) }).unwrap();
        Self { dev, runtime, client: client.with_timeout(PATIENCE) }
    }

    fn start() -> Self {
        let ledger = Self::on(Dev::start(&[]));
        let owner = ledger.owner(ISSUER).public();
        ledger.dev.ask(&format!("currency add EUR --decimals 2 --issuer {ISSUER} --owner {owner}"));
        let rights = Rights { open: true, freeze: true, recover: true, credit: false };
        let all = [(SAVER, Currency(1), Rights::default()), (OFFICER, Currency::FIRST, rights)];
        let all = all.map(|(number, currency, rights)| {
            let opening =
                Opening { account: account(number), owner: ledger.owner(number).public() };
            Appointment::Open { opening, currency, name: None, rights }
        });
        let operator = ledger.dev.cluster().operator.unwrap();
        ledger.runtime.block_on(ledger.client.appoint(&operator, &all)).unwrap();
        ledger
    }

    fn owner(&self, number: u64) -> SecretKey {
        self.dev.cluster().for_trials().unwrap().key(account(number))
    }

    /// Has the request done in a batch on `lane`, and gives the hold that it made.
    fn request(&self, lane: u64, scope: u64, text: &str, step: Step) -> Option<OrderId> {
        self.send(lane, &KeyedRequest::new(key(scope, text), Digest::default(), [step]))
    }

    fn send(&self, lane: u64, request: &KeyedRequest) -> Option<OrderId> {
        let (outcome, made) = self.outcome_of(lane, request);
        assert!(matches!(outcome, Outcome::Done { .. }));
        made
    }

    fn get_from_teller(&self, path: &str) -> Value {
        let listing = fs::read(self.dev.path().join("teller.json")).unwrap();
        let listing: Value = serde_json::from_slice(&listing).unwrap();
        let [url, token] = ["url", "token"].map(|it| listing[it].as_str().unwrap());
        eventually("the teller answers", || {
            let (is_success, text) = Call::new(format!("{url}/v1/{path}"), token).send().ok()?;
            is_success.then(|| serde_json::from_str(&text).unwrap())
        })
    }

    fn outcome_of(&self, lane: u64, request: &KeyedRequest) -> (Outcome, Option<OrderId>) {
        let members = Seat::ALL.map(|seat| self.client.node(NodeId::Shard(shard(0), seat)));
        let attempt = async || {
            let lookup = Request::Keys(KeyLookup { keys: Vec::new(), fresh: true });
            let Ok(Reply::Keys(report)) = members[0].ask(lookup).await else { return None };
            let nonce = self.client.account(account(lane)).await.ok()??.nonce;
            let requests = vec![request.clone()];
            let id = OrderId { payer: account(lane), nonce };
            let body = Requests { lane: id, seen: report.seen, requests };
            let input = Signed::new(self.client.genesis().id(), body, &self.owner(lane)).into();
            for member in &members {
                if let Ok(Reply::Batch(answer)) = member.submit(&input).await
                    && let kedge_service::Fate::Used { row, effects, .. } = &answer.ran?.fates[0]
                {
                    return Some((row.outcome, effects.as_ref().and_then(|it| it.made)));
                }
            }
            None
        };
        eventually("the request is done", || self.runtime.block_on(attempt()))
    }

    fn text(&self, path: &str, body: Option<Value>) -> String {
        let call = self.dev.call_node(path);
        body.into_iter().fold(call, Call::posting).text()
    }

    fn get(&self, path: &str) -> Value {
        serde_json::from_str(&self.text(path, None)).unwrap()
    }
}

fn kinds(records: &Value, pointer: &str) -> Vec<String> {
    let kind = |it: &Value| it.pointer(pointer).unwrap().as_str().unwrap().to_owned();
    records.as_array().unwrap().iter().map(kind).collect()
}

#[test]
fn another_currency_is_refused_to_a_reader_that_knows_one_and_shown_at_level_2() {
    let ledger = Ledger::start();
    let euros = Transfer { currency: Currency(1), ..transfer(ISSUER, 0, SAVER, 250) };
    let orders = Orders(vec![Order::Pay(euros)]);
    let orders = Signed::new(ledger.client.genesis().id(), orders, &ledger.owner(ISSUER));
    let fates = ledger.runtime.block_on(async { ledger.client.submit(orders, Stage::Final).await });
    assert!(matches!(fates[..], [Fate::Acknowledged(_)]), "{fates:?}");

    let payment = format!("payments/{ISSUER}/0");
    let saver = format!("accounts/{SAVER}");
    let balances = Some(json!({ "accounts": [1, SAVER] }));
    for (path, body, currency) in [
        (payment.clone(), None, "/record/currency"),
        (format!("{payment}/record"), None, "/currency"),
        (format!("{payment}/evidence"), None, "/record/currency"),
        (format!("{payment}/arrival/evidence"), None, "/record/currency"),
        (saver.clone(), None, "/terms/currency"),
        (format!("{saver}/evidence"), None, "/account/terms/currency"),
        (format!("{saver}/statement"), None, "/currency"),
        ("balances".into(), balances, "/standings/1/currency"),
    ] {
        let refused = ledger.text(&path, body.clone());
        assert!(refused.contains("`level=2`") && !refused.contains("\"250\""), "{path}: {refused}");
        let shown = ledger.text(&format!("{path}?level=2"), body);
        let value: Value = serde_json::from_str(&shown).unwrap();
        assert!(value.pointer(currency) == Some(&json!(1)) && shown.contains("\"250\""), "{shown}");
    }
    assert!(ledger.text(&format!("{saver}/statement?limit=1"), None).contains("`level=2`"));
    assert!(ledger.text(&format!("{saver}/statement.csv"), None).contains("`level=2`"));
    let csv = ledger.text(&format!("{saver}/statement.csv?level=2"), None);
    assert!(csv.contains(",balance,currency\n") && csv.ends_with(",250,250,EUR\n"), "{csv}");
    for command in [format!("payment {ISSUER} 0"), "follow 0 --all --limit 6".into()] {
        let said = |flags| succeed(&mut ledger.dev.command_line(&format!("{command}{flags}")));
        assert!(said("").contains("2.50 EUR from") && said(" --json").contains("\"EUR\""));
    }
    assert_eq!(succeed(&mut ledger.dev.command_line(&format!("statement {SAVER} --csv"))), csv);
    assert_eq!(kinds(&ledger.get("shards/0/feed")["records"], "/kind"), ["opened"]);
    let feed = kinds(&ledger.get("shards/0/feed?level=2")["records"], "/kind");
    assert_eq!(feed, ["opened", "changed", "issued", "opened", "opened", "paid"]);
    assert_eq!(ledger.get("shards/0/feed?level=2")["records"][0]["currency"], 1);

    for subject in [format!("payment {ISSUER} 0"), format!("balance {SAVER}")] {
        assert_eq!(ledger.dev.ask(&format!("evidence {subject} -o shown"))["claim"]["currency"], 1);
    }
}

#[test]
fn a_payer_that_signs_for_itself_cannot_pass_a_payment_off_as_a_strangers_refund() {
    let ledger = Ledger::on(Dev::with_teller(&["--shards", "1"]));
    ledger.dev.ask("pay 1 2 10 --wait final");
    let second_key = Some(Key((0xf1u128 << 120 | 1 << 80).to_be_bytes()));
    for (payer, shown) in [(2, json!("1-0")), (3, Value::Null)] {
        let back =
            KeyedRequest::new(key(payer, "back"), Digest::default(), [Step::Pay(leg(payer, 1, 4))]);
        ledger.send(payer, &KeyedRequest { second_key, ..back });
        assert_eq!(ledger.dev.ask(&format!("transfer show {payer}-1"))["refund_of"], shown);
    }
}

#[test]
fn refunds_that_the_payee_signs_do_not_add_up_to_more_than_their_leg() {
    let ledger = Ledger::on(Dev::with_teller(&["--shards", "1"]));
    ledger.dev.ask("pay 1 2 100 --wait final");
    let claims = [(60, true), (60, false), (40, true), (1, false)];
    for (position, (amount, counts)) in (0..).zip(claims) {
        let second_key = Some(Key((0xf1u128 << 120 | 1 << 80 | position).to_be_bytes()));
        let id = key(2, &format!("back-{position}"));
        let back = KeyedRequest::new(id, Digest::default(), [Step::Pay(leg(2, 1, amount))]);
        ledger.send(2, &KeyedRequest { second_key, ..back });
        let shown = ledger.dev.ask(&format!("transfer show 2-{}", 2 * position + 1));
        assert_eq!(shown["refund_of"] == "1-0", counts, "{shown}");
    }
    assert_eq!(ledger.get_from_teller("transfers/1-0/refunds")["refunded"], "100");
}

#[test]
fn a_payee_that_uses_a_position_twice_has_one_refund_in_reads_and_in_events() {
    let ledger = Ledger::on(Dev::with_teller(&[]));
    ledger.dev.ask("pay 1 2 100 --wait credited");
    for (nth, (position, amount)) in (0..).zip([(0, 60), (0, 70), (1, 50), (2, 40)]) {
        let second_key = Some(Key((0xf1u128 << 120 | 1 << 80 | position).to_be_bytes()));
        let id = key(2, &format!("back-{nth}"));
        let back = KeyedRequest::new(id, Digest::default(), [Step::Pay(leg(2, 1, amount))]);
        ledger.send(2, &KeyedRequest { second_key, ..back });
    }
    ledger.dev.ask("move 2 --to 1");
    let is_refund = |nth| {
        let id = kedge_teller::TransferId::Key(key(2, &format!("back-{nth}")));
        ledger.get_from_teller(&format!("transfers/{id}"))["refund_of"] == "1-0"
    };
    assert_eq!([0, 1, 2, 3].map(is_refund), [true, false, false, true]);
    // A page ends after a second, however little it has.
    let (mut from, mut events) = ("beginning".to_owned(), Vec::new());
    eventually("the last page has come", || {
        let page = ledger.get_from_teller(&format!("events?from={from}&buckets=2-2"));
        events.extend(page["events"].as_array().unwrap().iter().map(|it| it["data"].clone()));
        from = page["next"].as_str().unwrap().to_owned();
        (page["more"] == false).then_some(())
    });
    let refunds = events.iter().filter(|it| it["refund_of"] == "1-0");
    let amounts = Vec::from_iter(refunds.map(|it| it["amount"].clone()));
    assert_eq!(amounts, ["60", "40"], "{events:?}");
}

#[test]
fn one_payment_is_not_the_refund_of_two_legs() {
    let ledger = Ledger::on(Dev::with_teller(&["--shards", "1"]));
    let [first, second] = [0, 1u128].map(|nonce| {
        ledger.dev.ask("pay 1 2 100 --wait final");
        Key((0xf1 << 120 | 1 << 80 | nonce << 16).to_be_bytes())
    });
    let id = ScopedKey { scope: account(2), key: first };
    let back = KeyedRequest::new(id, Digest::default(), [Step::Pay(leg(2, 1, 100))]);
    ledger.send(2, &KeyedRequest { second_key: Some(second), ..back });
    let refunded =
        |id| ledger.get_from_teller(&format!("transfers/{id}/refunds"))["refunded"].take();
    assert_eq!(["1-0", "1-1"].map(refunded), ["0", "100"]);
}

#[test]
fn a_decline_in_a_currency_that_does_not_exist_can_be_read() {
    let ledger = Ledger::on(Dev::with_teller(&["--shards", "1"]));
    let odd = Step::Pay(Leg { currency: Currency(978), ..leg(2, 1, 5) });
    let request = KeyedRequest::new(key(2, "odd"), Digest::default(), [odd]);
    assert!(matches!(ledger.outcome_of(2, &request).0, Outcome::Declined { .. }));
    let id = kedge_teller::TransferId::Key(request.id);
    assert_eq!(ledger.get_from_teller(&format!("transfers/{id}"))["reason"], "wrong_currency");
}

#[test]
fn an_account_with_a_new_owner_keeps_its_opening_its_statement_and_its_holds_through_a_move() {
    let ledger = Ledger::start();
    let (client, operator) = (&ledger.client, ledger.dev.cluster().operator.unwrap());
    let [first, other] = [1, 2].map(|owner| {
        [Opening { account: account(OFFICER + 2), owner: ledger.owner(owner).public() }]
    });
    let open = |it: &[_]| ledger.runtime.block_on(client.open_accounts(&operator, it)).unwrap();
    assert_eq!(open(&first), [Opened::Open]);
    let hold = Step::Hold { leg: leg(2, 1, 40), expires: Timestamp(u64::MAX) };
    let hold = ledger.request(2, 2, "hold", hold).unwrap();
    for number in [2, OFFICER + 2] {
        ledger.request(OFFICER, number, "rekey", Step::Rekey(account(number), operator.public()));
    }
    for bucket in [2, OFFICER + 2] {
        ledger.dev.ask(&format!("move {bucket} --to 1"));
    }

    assert_eq!([open(&first), open(&other)], [[Opened::Open], [Opened::Taken]]);
    let lines = |path| kinds(&ledger.get(path)["lines"], "/record/kind");
    assert_eq!(lines("accounts/2/statement"), ["cancelled", "paid"]);
    assert_eq!(lines("accounts/2/statement?level=2"), ["cancelled", "paid", "changed"]);
    let page = ledger.runtime.block_on(client.holds_of(account(2), None, 9)).unwrap();
    let payer = page.payer.unwrap();
    assert_eq!((payer.account.balance, payer.held), (Amount(BALANCE - 40), Amount(40)));
    let states = ledger.runtime.block_on(client.holds(&[hold])).unwrap();
    assert_eq!(states, [HoldState::Live(page.holds[0])]);
}

/// A key's row has only its digest and its number of records, which these share with a plain payment
/// or a cancellation.
#[test]
fn a_status_check_does_not_take_an_owners_odd_request_for_a_payment_or_a_cancellation() {
    let ledger = Ledger::on(Dev::with_teller(&["--shards", "1"]));
    let hold = Step::Hold { leg: leg(2, 1, 40), expires: Timestamp(u64::MAX) };
    let hold = ledger.request(2, 2, "hold", hold).unwrap();
    ledger.request(2, 2, "release", Step::Release(hold));
    let Leg { payer, payee, currency, reference, .. } = leg(2, 1, 1);
    for text in ["all", "nothing"] {
        ledger.request(2, 2, text, Step::Sweep { payer, payee, currency, reference });
    }
    let by_id = format!("transfers/{}", kedge_teller::TransferId::Key(key(2, "nothing")));
    for path in ["accounts/2/keys/release", "accounts/2/keys/nothing", &by_id] {
        // A starved teller may give the block up.
        eventually(path, || (ledger.get_from_teller(path)["status"] == "done").then_some(()));
    }
}

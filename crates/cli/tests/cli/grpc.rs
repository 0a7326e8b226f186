//! A real ledger, as an integrator with only the schema and docs/integrating/api.md meets it. Nothing here uses
//! the Rust client, or the ledger's own code for signing.

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use futures_util::{StreamExt, stream};
use kedge_api::proto::{ledger_client::LedgerClient, payment::State, *};
use kedge_client::{ClusterFile, read_seed};
use kedge_ledger::{AccountId, NodeId};
use tonic::{
    Code, Request,
    transport::{Certificate, Channel, ClientTlsConfig},
};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest, server_reflection_response::MessageResponse,
};

use crate::common::{ACCOUNTS, BALANCE, Dev, PATIENCE};

/// The test opens these two, which live on different shards.
const ALICE: u64 = ACCOUNTS + 2;
const SHOP: u64 = ACCOUNTS + 3;
const NOBODY: u64 = ACCOUNTS + 99;
const REFERENCE: &[u8; 16] = b"invoice 00000042";

struct Integrator {
    ledger: LedgerClient<Channel>,
    bearer: String,
    ledger_id: Vec<u8>,
    key: SigningKey,
}

impl Integrator {
    fn request<M>(&self, message: M) -> Request<M> {
        let mut request = Request::new(message);
        request.metadata_mut().insert("authorization", self.bearer.parse().unwrap());
        request
    }

    fn ledger(&self) -> LedgerClient<Channel> {
        self.ledger.clone()
    }

    fn sign(&self, key: &SigningKey, name: &str, item: &[u8]) -> Vec<u8> {
        let name = [&[name.len() as u8], name.as_bytes()].concat();
        let bytes = [&name[..], &self.ledger_id, &[1], &1u32.to_le_bytes(), item];
        key.sign(&bytes.concat()).to_bytes().into()
    }

    fn payment(&self, nonce: u64, payee: u64, amount: u64, stage: Stage) -> PayRequest {
        let numbers = [ALICE, nonce, payee, amount].map(u64::to_le_bytes);
        let item = [&[0], numbers.as_flattened(), REFERENCE].concat();
        let reference = REFERENCE[..].into();
        let transfer = Transfer { payer: ALICE, nonce, payee, amount, reference };
        let orders = SignedOrders {
            orders: vec![Order { kind: Some(order::Kind::Pay(transfer)) }],
            signer: public(&self.key).into(),
            signature: self.sign(&self.key, "kedge/orders", &item).into(),
        };
        PayRequest { orders: Some(orders), wait_for: stage.into(), timeout_ms: 60_000, tag: nonce }
    }

    async fn pay(&self, request: PayRequest) -> Payment {
        self.ledger().pay(self.request(request)).await.unwrap().into_inner().payments.remove(0)
    }

    async fn cancel(&self, nonce: u64) -> State {
        let item = [&[1], [ALICE, nonce].map(u64::to_le_bytes).as_flattened()].concat();
        let request = CancelRequest {
            order: Some(OrderId { payer: ALICE, nonce }),
            signer: public(&self.key).into(),
            signature: self.sign(&self.key, "kedge/orders", &item).into(),
        };
        self.ledger().cancel(self.request(request)).await.unwrap().get_ref().state()
    }

    async fn open(&self, operator: &SigningKey, account: u64) {
        let owner = public(&self.key);
        let item = [&account.to_le_bytes()[..], &owner].concat();
        let request = SignedOpenings {
            openings: vec![Opening { account, owner: owner.into() }],
            signer: public(operator).into(),
            signature: self.sign(operator, "kedge/openings", &item).into(),
        };
        let opened = self.ledger().open_accounts(self.request(request)).await.unwrap();
        assert_eq!(opened.get_ref().results, [Opened::Open as i32]);
    }
}

fn public(key: &SigningKey) -> Vec<u8> {
    VerificationKeyBytes::from(key).as_ref().into()
}

#[test]
fn every_call_of_the_front_door_works_at_a_node_that_holds_no_accounts() {
    let dev = Dev::start(&["--shards", "2"]);
    let story = async {
        let (cluster, node): (_, NodeId) = (dev.cluster(), "main-3".parse().unwrap());
        let authority = Certificate::from_pem(&cluster.authority);
        let tls = ClientTlsConfig::new().ca_certificate(authority).domain_name(node.to_string());
        let endpoint = Channel::from_shared(format!("https://{}", cluster.nodes[&node])).unwrap();
        let channel = endpoint.tls_config(tls).unwrap().connect().await.unwrap();
        discover(channel.clone()).await;

        let mut me = Integrator {
            ledger: LedgerClient::new(channel),
            bearer: format!("Bearer {}", cluster.token),
            ledger_id: Vec::new(),
            key: SigningKey::from([7; 32]),
        };
        let about =
            me.ledger().describe(me.request(DescribeRequest {})).await.unwrap().into_inner();
        assert_eq!((about.shards, &about.bucket_shards[..3]), (2, &[0, 1, 0][..]));
        me.ledger_id = about.ledger_id.into();

        open_and_fund(&me, &dev).await;
        pay(&me).await;
        read_balances(&me).await;
        read_history(&me).await;
        prove(&me, &dev).await;
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { tokio::time::timeout(PATIENCE, story).await }).unwrap();
}

/// Health and reflection, which need no token.
async fn discover(channel: Channel) {
    let mut health = HealthClient::new(channel.clone());
    let service = "kedge.v1.Ledger".to_owned();
    let mut updates = health.watch(HealthCheckRequest { service }).await.unwrap().into_inner();
    while updates.message().await.unwrap().unwrap().status() != ServingStatus::Serving {}

    let questions = [
        MessageRequest::ListServices(String::new()),
        MessageRequest::FileContainingSymbol("kedge.v1.Transfer".into()),
    ];
    let ask = |it| ServerReflectionRequest { message_request: Some(it), ..Default::default() };
    let mut reflection = ServerReflectionClient::new(channel);
    let answers = reflection.server_reflection_info(stream::iter(questions.map(ask))).await;
    let answers = answers.unwrap().into_inner().map(|it| it.unwrap().message_response.unwrap());
    let answers: Vec<_> = answers.collect().await;
    let [MessageResponse::ListServicesResponse(list), MessageResponse::FileDescriptorResponse(_)] =
        &answers[..]
    else {
        panic!("{answers:?}");
    };
    assert!(list.service.iter().any(|service| service.name == "kedge.v1.Ledger"));
}

async fn open_and_fund(me: &Integrator, dev: &Dev) {
    let key_file = ClusterFile::load(&dev.cluster_file()).unwrap().operator_key.unwrap();
    let operator = SigningKey::from(read_seed(&dev.path().join(key_file)).unwrap());
    for account in [ALICE, SHOP, ALICE] {
        me.open(&operator, account).await;
    }
    // Somebody else, who does have the Rust client, pays in.
    let (cluster, donor) = (dev.cluster(), AccountId::new(2).unwrap());
    let client = kedge_client::Client::connect(&cluster).unwrap().with_timeout(PATIENCE);
    let wallet = client.with_patience(PATIENCE).wallet(donor, cluster.trial.unwrap().key(donor));
    let gift =
        wallet.pay(AccountId::new(ALICE).unwrap(), kedge_ledger::Amount(100), <_>::default());
    gift.await.unwrap().wait(kedge_client::Stage::Credited).await.unwrap();
}

async fn pay(me: &Integrator) {
    let paid = me.pay(me.payment(0, SHOP, 30, Stage::Credited)).await;
    assert_eq!((paid.state(), paid.is_final), (State::Credited, true));
    let again = me.pay(me.payment(0, SHOP, 30, Stage::Acknowledged)).await;
    assert_eq!(again.record.unwrap().place, paid.record.unwrap().place);
    assert_eq!(me.pay(me.payment(0, SHOP, 31, Stage::Final)).await.state(), State::Conflict);

    let mut forged = me.payment(1, SHOP, 1, Stage::Final);
    forged.orders.as_mut().unwrap().signature = vec![0; 64].into();
    let refusal = me.ledger().pay(me.request(forged)).await.unwrap_err();
    assert_eq!(refusal.code(), Code::InvalidArgument, "{refusal}");

    let requests = [(1, SHOP, 5), (2, SHOP, 1000), (3, NOBODY, 7)];
    let requests =
        requests.map(|(nonce, to, amount)| me.payment(nonce, to, amount, Stage::Credited));
    let responses = me.ledger().pay_stream(me.request(stream::iter(requests))).await.unwrap();
    let responses = responses.into_inner().map(Result::unwrap);
    let mut states: Vec<_> = responses.map(|it| (it.tag, it.payments[0].state())).collect().await;
    states.sort();
    assert_eq!(states, [(1, State::Credited), (2, State::Declined), (3, State::Returned)]);

    assert_eq!(me.cancel(4).await, State::Cancelled);
    assert_eq!(me.cancel(2).await, State::Declined);
    assert!(me.pay(me.payment(5, 2, 1, Stage::Final)).await.is_final);
    for (nonce, state) in [(0, State::Credited), (3, State::Returned), (6, State::Unused)] {
        let status = me.ledger().get_payment(me.request(OrderId { payer: ALICE, nonce })).await;
        assert_eq!(status.unwrap().get_ref().state(), state);
    }
}

async fn read_balances(me: &Integrator) {
    let account =
        async |account| me.ledger().get_account(me.request(AccountRequest { account })).await;
    let alice = account(ALICE).await.unwrap().into_inner();
    assert_eq!((alice.balance, alice.nonce), (64, 6));
    assert_eq!(account(NOBODY).await.unwrap_err().code(), Code::NotFound);

    let balances = async |anchored_height| {
        let request = BalancesRequest {
            accounts: vec![SHOP, ALICE, 2],
            anchored_height,
            ..Default::default()
        };
        let reply = me.ledger().get_balances(me.request(request)).await.unwrap().into_inner();
        reply.standings.iter().map(|it| it.exists.then_some(it.balance)).collect::<Vec<_>>()
    };
    assert_eq!(balances(Some(0)).await, [None, None, Some(BALANCE)]);
    // The shop's last credit is anchored in its own shard's time.
    while balances(None).await != [Some(35), Some(64), Some(BALANCE - 99)] {}
}

async fn read_history(me: &Integrator) {
    let (mut from, mut balances) = (None, Vec::new());
    loop {
        let request = StatementRequest { account: SHOP, from, limit: 2, ..Default::default() };
        let page = me.ledger().get_statement(me.request(request)).await.unwrap().into_inner();
        balances.extend(page.lines.iter().map(|line| line.balance));
        from = page.next;
        if !page.more {
            break;
        }
    }
    assert_eq!(balances, [0, 30, 35]);

    // The statement's cursor is not the feed's, but the place in it is.
    let foreign = me.ledger().follow_feed(me.request(FeedRequest { shard: 1, from })).await;
    let refusal = foreign.unwrap().into_inner().next().await.unwrap().unwrap_err();
    assert_eq!(refusal.code(), Code::InvalidArgument);
    from.as_mut().unwrap().ledger = None;
    let feed = me.ledger().follow_feed(me.request(FeedRequest { shard: 1, from })).await.unwrap();
    let records = feed.into_inner().flat_map(|page| stream::iter(page.unwrap().records));
    me.pay(me.payment(6, SHOP, 9, Stage::Acknowledged)).await;
    let for_shop = records.filter_map(async |record| match record.kind? {
        record::Kind::Received(received) => received.transfer.filter(|it| it.payee == SHOP),
        _ => None,
    });
    let next = std::pin::pin!(for_shop).next().await.unwrap();
    assert_eq!((next.nonce, next.amount, &next.reference[..]), (6, 9, &REFERENCE[..]));
}

async fn prove(me: &Integrator, dev: &Dev) {
    let first = me.request(OrderId { payer: ALICE, nonce: 0 });
    let payment = me.ledger().get_payment_evidence(first).await.unwrap().into_inner();
    assert!(matches!(payment.record.unwrap().kind, Some(record::Kind::Sent(_))));
    let first = me.request(OrderId { payer: ALICE, nonce: 0 });
    let arrival = me.ledger().get_arrival_evidence(first).await.unwrap().into_inner();
    assert!(matches!(arrival.record.unwrap().kind, Some(record::Kind::Received(_))));
    let alice = me.request(AccountRequest { account: ALICE });
    let balance = me.ledger().get_balance_evidence(alice).await.unwrap().into_inner();
    assert_eq!(balance.account.unwrap().balance, 55);

    for (evidence, code) in [(payment.evidence, 5), (arrival.evidence, 0), (balance.evidence, 0)] {
        let file = dev.path().join("evidence");
        std::fs::write(&file, evidence).unwrap();
        assert_eq!(dev.kedge(&["verify"]).arg(file).output().unwrap().status.code(), Some(code));
    }
}

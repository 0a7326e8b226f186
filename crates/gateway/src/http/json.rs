//! What callers send, and the values that are written as strings.

use std::str::FromStr;

use axum::body::Bytes;
use kedge_api::proto::{self, order::Kind};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Money, in minor units. It is a string, because many parsers round numbers above 2^53.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, pattern = "^[0-9]{1,20}$", examples("250"))]
pub(super) struct Amount(pub(super) u64);

/// Where a record is in its shard, for good: its block, and its position there. As a cursor it
/// stays valid unless pruned, and `0.0` is the beginning. A statement's cursor starts with an epoch and
/// a colon once it has followed the account to another shard. A cursor ends with `@` and a mark.
/// Save it whole: no other ledger, account, shard, order or period takes it. A statement, and any list
/// of a restored ledger, takes none without a mark but `0.0`.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, pattern = r"^([0-9]{1,20}:)?[0-9]{1,20}\.[0-9]{1,10}(@[0-9a-f]{16})?$", examples("12.3"))]
pub(super) struct Place(pub(super) proto::Place);

/// An RFC 3339 time with its offset, or a date, which stands for its first instant in UTC.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String, examples("2027-01-31", "2027-01-31T09:30:00Z"))]
pub(super) struct Time(pub(super) u64);

impl TryFrom<String> for Time {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        kedge_client::parse_time(&text).map(|it| Self(it.0)).map_err(|why| why.0)
    }
}

/// Bytes, in hexadecimal.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, pattern = "^([0-9a-fA-F]{2})*$")]
pub(super) struct Hex(pub(super) Bytes);

/// A public key in hexadecimal, with or without the `public:` that `kedge key show` prints.
#[derive(Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String, pattern = "^(public:)?([0-9a-fA-F]{2})*$")]
pub(super) struct Key(pub(super) Bytes);

impl TryFrom<String> for Key {
    type Error = hex::FromHexError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let digits = text.strip_prefix(kedge_ledger::PublicKey::MARK).unwrap_or(&text);
        hex::decode(digits).map(|bytes| Self(bytes.into()))
    }
}

/// Digits alone: Rust's own parser would allow a sign.
fn decimal<T: FromStr>(text: &str) -> Option<T> {
    text.parse().ok().filter(|_| text.len() <= 20 && !text.starts_with('+'))
}

/// A cursor's mark, exactly as it is given out.
fn mark(digits: &str) -> Option<u64> {
    u64::from_str_radix(digits, 16).ok().filter(|mark| format!("{mark:016x}") == digits)
}

impl TryFrom<String> for Amount {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        decimal(&text).map(Self).ok_or("an amount is a string of digits, below 2^64")
    }
}

impl From<Amount> for String {
    fn from(amount: Amount) -> Self {
        amount.0.to_string()
    }
}

impl TryFrom<String> for Place {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let (text, ledger) = match text.split_once('@') {
            Some((text, digits)) => {
                (text, Some(mark(digits).ok_or("a mark is 16 hexadecimal digits")?))
            }
            None => (&text[..], None),
        };
        let (epoch, text) = text.split_once(':').unwrap_or(("0", text));
        let read = |(height, index)| {
            Some(proto::Place {
                height: decimal(height)?,
                index: decimal(index)?,
                epoch: decimal(epoch)?,
                ledger,
            })
        };
        text.split_once('.').and_then(read).map(Self).ok_or("a cursor is of the form 12.3")
    }
}

impl From<Place> for String {
    fn from(place: Place) -> Self {
        kedge_service::Cursor::from(place.0).to_string()
    }
}

impl TryFrom<String> for Hex {
    type Error = hex::FromHexError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        hex::decode(text).map(|bytes| Self(bytes.into()))
    }
}

impl From<Hex> for String {
    fn from(bytes: Hex) -> Self {
        hex::encode(bytes.0)
    }
}

/// Orders whose payers share an owner, under one signature. Each succeeds or fails by itself.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct PayRequest {
    #[schema(min_items = 1, max_items = 4096)]
    orders: Vec<Order>,
    /// The owner's Ed25519 key: 32 bytes.
    signer: Key,
    /// 64 bytes.
    signature: Hex,
    #[serde(default)]
    wait_for: Stage,
    /// When to answer with whatever is known by then: 10 s by default, and at most 60 s.
    #[serde(default)]
    timeout_ms: u32,
}

/// One use of a nonce. (payer, nonce) is the idempotency key.
#[derive(Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", try_from = "OrderFields")]
enum Order {
    /// Moves money.
    Pay {
        payer: u64,
        /// Counts the payer's orders from 0, with no gaps.
        nonce: u64,
        payee: u64,
        amount: Amount,
        /// 16 bytes of your own, carried to the payee's statement. They are zeros by default.
        #[serde(default)]
        reference: Hex,
    },
    /// Takes the nonce and does nothing, so that no transfer can.
    Cancel { payer: u64, nonce: u64 },
}

/// An order as it is read. To find a tag, serde would first store whatever else was sent, at great cost.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderFields {
    kind: String,
    payer: u64,
    nonce: u64,
    payee: Option<u64>,
    amount: Option<Amount>,
    reference: Option<Hex>,
}

impl TryFrom<OrderFields> for Order {
    type Error = &'static str;

    fn try_from(fields: OrderFields) -> Result<Self, Self::Error> {
        let OrderFields { kind, payer, nonce, payee, amount, reference } = fields;
        match (&*kind, payee, amount, reference) {
            ("pay", Some(payee), Some(amount), reference) => Ok(Self::Pay {
                payer,
                nonce,
                payee,
                amount,
                reference: reference.unwrap_or_default(),
            }),
            ("cancel", None, None, None) => Ok(Self::Cancel { payer, nonce }),
            _ => Err("an order is `pay`, with a payee and an amount, or `cancel`, with neither"),
        }
    }
}

/// What to wait for. `acknowledged`, the default: it will never be undone. `final`: its block is
/// proved and anchored. `credited`: the payee can spend it, or certainly never will.
#[derive(Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Stage {
    #[default]
    Acknowledged,
    Final,
    Credited,
}

impl From<PayRequest> for proto::PayRequest {
    fn from(PayRequest { orders, signer, signature, wait_for, timeout_ms }: PayRequest) -> Self {
        let orders = orders.into_iter().map(|order| proto::Order { kind: Some(order.into()) });
        let (orders, signer, signature) = (orders.collect(), signer.0, signature.0);
        let wait_for = match wait_for {
            Stage::Acknowledged => proto::Stage::Acknowledged,
            Stage::Final => proto::Stage::Final,
            Stage::Credited => proto::Stage::Credited,
        };
        let orders = Some(proto::SignedOrders { orders, signer, signature });
        Self { orders, wait_for: wait_for.into(), timeout_ms, tag: 0 }
    }
}

impl From<Order> for Kind {
    fn from(order: Order) -> Self {
        match order {
            Order::Pay {
                payer,
                nonce,
                payee,
                amount: Amount(amount),
                reference: Hex(reference),
            } => Self::Pay(proto::Transfer { payer, nonce, payee, amount, reference }),
            Order::Cancel { payer, nonce } => Self::Cancel(proto::OrderId { payer, nonce }),
        }
    }
}

/// The owner's signature over orders that hold this one cancellation.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct CancelRequest {
    pub(super) signer: Key,
    pub(super) signature: Hex,
}

/// New accounts of one shard, under the operator's signature.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct OpenRequest {
    #[schema(min_items = 1, max_items = 4096)]
    openings: Vec<Opening>,
    signer: Key,
    signature: Hex,
}

/// A new account, with no money.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Opening {
    /// Below 2^40.
    account: u64,
    /// The Ed25519 key whose signature will spend from it.
    owner: Key,
}

impl From<OpenRequest> for proto::SignedOpenings {
    fn from(OpenRequest { openings, signer, signature }: OpenRequest) -> Self {
        let opening = |Opening { account, owner }| proto::Opening { account, owner: owner.0 };
        let openings = openings.into_iter().map(opening).collect();
        Self { openings, signer: signer.0, signature: signature.0 }
    }
}

/// Accounts of any shards.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct BalancesRequest {
    #[schema(max_items = 4096, examples(json!([1, 2])))]
    pub(super) accounts: Vec<u64>,
    /// The newest, if it is absent.
    pub(super) anchored_height: Option<u64>,
    /// In place of a height: the last one that has no record from this time on.
    pub(super) before: Option<Time>,
}

/// Names a nonce.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct OrderId {
    #[param(example = 0)]
    payer: u64,
    #[param(example = 0)]
    nonce: u64,
}

impl From<OrderId> for proto::OrderId {
    fn from(OrderId { payer, nonce }: OrderId) -> Self {
        Self { payer, nonce }
    }
}

/// Which page of a list.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Paging {
    /// An earlier page's `next`. The default is the beginning.
    pub(super) from: Option<Place>,
    /// The most items to give: 100 by default, and never more than 4,096.
    #[serde(default)]
    #[param(required = false)]
    pub(super) limit: u32,
}

/// Where a stream begins.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Start {
    /// A cursor. The default is the beginning, and the header `Last-Event-ID` overrides it.
    pub(super) from: Option<Place>,
}

/// What the caller knows.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Level {
    /// With 2, every kind of record and every currency is shown. Without it, the newer kinds are left
    /// out, and a question about another currency than the first is refused.
    pub(super) level: Option<u32>,
}

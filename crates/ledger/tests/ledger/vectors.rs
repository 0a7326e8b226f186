//! The test vectors that docs/integrating/api.md gives to the writers of clients are what the ledger checks.

use hex::FromHex;
use kedge_ledger::{
    Format, Hash, LedgerId, Opening, Openings, Order, Orders, PublicKey, Reference, SecretKey,
    Signature, SignatureBatch, Transfer, signing_bytes,
    testing::{account, transfer},
};
use serde_json::Value;

#[test]
fn the_published_vectors_are_what_the_ledger_signs_and_accepts() {
    let vectors = include_str!("../../../../docs/integrating/signing-vectors.json");
    let vectors: Vec<Value> = serde_json::from_str(vectors).unwrap();
    assert!(!vectors.is_empty());
    for vector in &vectors {
        let request = &vector["request"];
        match request["openings"].as_array() {
            Some(openings) => check(vector, &Openings(openings.iter().map(opening).collect())),
            None => {
                let orders = request["orders"].as_array().unwrap();
                check(vector, &Orders(orders.iter().map(order).collect()));
            }
        }
    }
}

fn check(vector: &Value, value: &impl Format) {
    let (name, request) = (&vector["name"], &vector["request"]);
    let ledger = LedgerId(Hash(bytes(&vector["ledger_id"])));
    let key = SecretKey::from_seed(bytes(&vector["secret_key"]));
    let signature = Signature(bytes(&request["signature"]));
    assert_eq!(vector["signing_bytes"], hex::encode(signing_bytes(ledger, value)), "{name}");
    assert_eq!(key.public().0, bytes::<[u8; 32]>(&request["signer"]), "{name}");
    assert_eq!(key.sign(ledger, value).0, signature.0, "{name}");
    let mut batch = SignatureBatch::new(ledger);
    batch.add(key.public(), value, signature);
    assert!(batch.all_valid(), "{name}");
}

fn order(json: &Value) -> Order {
    let number = |field| json[field].as_u64().unwrap();
    let (payer, nonce) = (number("payer"), number("nonce"));
    if json["kind"] == "cancel" {
        return Order::Cancel(transfer(payer, nonce, 0, 0).id());
    }
    let amount = json["amount"].as_str().unwrap().parse().unwrap();
    let reference = Reference(bytes(&json["reference"]));
    Order::Pay(Transfer { reference, ..transfer(payer, nonce, number("payee"), amount) })
}

fn opening(json: &Value) -> Opening {
    let owner = PublicKey(bytes(&json["owner"]));
    Opening { account: account(json["account"].as_u64().unwrap()), owner }
}

fn bytes<T: FromHex<Error = hex::FromHexError>>(json: &Value) -> T {
    T::from_hex(json.as_str().unwrap()).unwrap()
}

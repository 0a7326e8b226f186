//! Users of the Rust wallet, who do what its documentation says. `python -m testing.review.promises` runs this.
//!
//! Its arguments are `CLUSTER KEY STOP-FILE PAYER PAYEE...`, and it prints a line of JSON for each payment.

use std::{path::Path, time::Duration};

use kedge_client::{Client, Cluster, Error, Outcome, PayError, Payment, Stage, Wallet, read_seed};
use kedge_ledger::{AccountId, Amount, OrderId, Record, Reference, SecretKey};
use kedge_service::Refusal;
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(150);

#[tokio::main(worker_threads = 1)]
async fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let accounts = args[3..].iter().map(|it| it.parse()).collect::<Result<Vec<AccountId>, _>>()?;
    let client = Client::connect(&Cluster::load(args[0].as_ref())?)?;
    let client = client.with_timeout(Duration::from_secs(2));
    let wallet = client.wallet(accounts[0], SecretKey::from_seed(read_seed(args[1].as_ref())?));
    let user = async || {
        while !Path::new(&args[2]).exists() {
            let payee = accounts[rand::random_range(1..accounts.len())];
            let (reference, mut steps) = (Reference(rand::random()), Vec::new());
            let is_paid = match wallet.pay(payee, Amount(1), reference).await {
                Ok(payment) => see_through(&client, &wallet, payment, &mut steps).await,
                Err(_) => {
                    steps.push("not sent");
                    Some(false)
                }
            };
            let reference = hex::encode(reference.0);
            let claim =
                serde_json::json!({ "reference": reference, "paid": is_paid, "steps": steps });
            println!("{claim}");
            sleep(PAUSE).await;
        }
    };
    tokio::join!(user(), user(), user());
    Ok(())
}

/// Whether the user ends up believing that the payee has the money.
async fn see_through(
    client: &Client,
    wallet: &Wallet,
    mut payment: Payment,
    steps: &mut Vec<&'static str>,
) -> Option<bool> {
    loop {
        let (step, is_paid) = match payment.wait(Stage::Credited).await {
            Ok(_) => ("Ok", Some(true)),
            Err(PayError::Refused(_)) => ("Refused", Some(false)),
            Err(PayError::Conflict(_)) => ("Conflict", Some(false)),
            // This user never sends a transfer without its salt.
            Err(PayError::Lookalike(_)) => ("Lookalike", Some(false)),
            Err(PayError::NotPaid(_)) => ("NotPaid", Some(false)),
            Err(PayError::NotKept(_)) => ("NotKept", None),
            Err(PayError::Late(_)) => ("Late", follow(client, payment.transfer().id()).await),
            Err(PayError::Unknown(id)) => {
                steps.push("Unknown");
                sleep(PAUSE).await;
                if rand::random_bool(0.3)
                    && let Ok(winner) = wallet.cancel(id.nonce).await
                    && let Record::Cancelled(_) = winner.record
                {
                    steps.push("cancelled");
                    return Some(false);
                }
                if let Some(again) = wallet.resend(id.nonce) {
                    steps.push("resend");
                    payment = again;
                    continue;
                }
                ("nothing to resend", Some(false))
            }
        };
        steps.push(step);
        return is_paid;
    }
}

async fn follow(client: &Client, id: OrderId) -> Option<bool> {
    loop {
        match client.payment(id).await.map(|it| it.map(|progress| progress.outcome())) {
            Err(Error::Refused(Refusal::NotKept)) => return None,
            Ok(Some(Outcome::InFlight)) | Err(_) => sleep(PAUSE).await,
            Ok(outcome) => return Some(outcome == Some(Outcome::Credited)),
        }
    }
}

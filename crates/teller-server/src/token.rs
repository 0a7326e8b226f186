//! The tokens that callers show a teller. They move money, unlike a node's, so they expire and can be
//! narrow. They are made with a secret of the custodian's, and so not even the ledger's operator can.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{AccountId, LedgerId};

/// It names the version too.
const PREFIX: &str = "kedgeteller_01";

/// Something that a token can allow.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Action {
    /// Reading accounts, statements, keys and transfers.
    Read,
    /// Making transfers, sweeps and exchanges.
    Pay,
    /// Cancelling keys.
    Cancel,
    /// Reading the teller's metrics.
    Metrics,
    /// Reading the stream of events.
    Events,
    /// Opening accounts. It takes a token for all accounts.
    Open,
    /// Freezing and closing accounts, and undoing either.
    Freeze,
    /// Giving accounts to other owners.
    Rekey,
    /// Making, capturing and releasing holds.
    Hold,
    /// Refunding what was paid to an account.
    Refund,
    /// Setting the bounds of balances, and who may debit accounts from other buckets.
    Lend,
    /// Paying through a payer's limit and a freeze, on the ledger's credit.
    Force,
}

impl Action {
    /// Every one.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;
}

/// What a token allows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Permit {
    /// Revokes it.
    pub id: u32,
    /// When it ends, in seconds since 1970.
    pub expires_s: i64,
    /// What its holder may do.
    pub actions: Vec<Action>,
    /// The accounts that its holder may do that to, or `None` for all.
    pub accounts: Option<Vec<RangeInclusive<AccountId>>>,
}

impl Permit {
    pub(crate) fn covers(&self, account: AccountId) -> bool {
        self.accounts.as_ref().is_none_or(|ranges| ranges.iter().any(|it| it.contains(&account)))
    }

    pub(crate) fn covers_all(&self) -> bool {
        self.accounts.is_none()
    }

    /// The accounts that it covers, unless they are more than `most`.
    pub(crate) fn few_accounts(&self, most: usize) -> Option<Vec<AccountId>> {
        let numbers =
            self.accounts.as_ref()?.iter().flat_map(|it| it.start().get()..=it.end().get());
        let first = Vec::from_iter(numbers.flat_map(AccountId::new).take(most + 1));
        (first.len() <= most).then_some(first)
    }
}

/// Why a token opens nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// The call came without one.
    #[error("a token is needed: send the header `Authorization: Bearer TOKEN`")]
    Missing,
    /// It is forged or altered, or for another custodian or ledger.
    #[error("this is not a token of this teller's for this ledger; `kedge teller token` makes one")]
    Invalid,
    /// Its time is up.
    #[error("the token has expired; `kedge teller token` makes another")]
    Expired,
    /// The teller's settings list its id.
    #[error("the token has been revoked")]
    Revoked,
}

/// Makes and checks the tokens of one custodian's tellers on one ledger. A restored ledger has another
/// id, and so takes none of the old tokens.
#[derive(Clone, derive_more::Debug)]
#[debug("a token secret")]
pub struct TokenSecret([u8; 32]);

impl TokenSecret {
    /// The secret that follows from a random `seed`.
    pub fn new(seed: [u8; 32], ledger: LedgerId) -> Self {
        Self(blake3::derive_key("kedge teller tokens 1", &[seed, ledger.0.0].concat()))
    }

    /// The text of a token.
    pub fn issue(&self, permit: &Permit) -> String {
        let body = borsh::to_vec(permit).expect("writing to memory cannot fail");
        format!("{PREFIX}{}{}", hex::encode(&body), blake3::keyed_hash(&self.0, &body))
    }

    /// What a token allows at `now_s`, in seconds since 1970.
    pub fn check(&self, token: &str, now_s: i64) -> Result<Permit, TokenError> {
        let open = || {
            let digits = token.strip_prefix(PREFIX)?;
            let mut bytes = vec![0; digits.len() / 2];
            hex::decode_to_slice(digits, &mut bytes).ok()?;
            let (body, code) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
            // A `blake3::Hash` is compared in constant time.
            (blake3::keyed_hash(&self.0, body) == *code).then(|| borsh::from_slice(body).ok())?
        };
        let permit: Permit = open().ok_or(TokenError::Invalid)?;
        if now_s >= permit.expires_s {
            return Err(TokenError::Expired);
        }
        Ok(permit)
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Hash, testing::account};

    use super::*;

    #[test]
    fn a_token_opens_one_tellers_door_on_one_ledger_until_it_expires_and_cannot_be_altered() {
        let secret = |seed, ledger| TokenSecret::new([seed; 32], LedgerId(Hash([ledger; 32])));
        let accounts = Some(vec![account(5)..=account(7)]);
        let permit = Permit { id: 1, expires_s: 100, actions: vec![Action::Read], accounts };
        let token = secret(1, 1).issue(&permit);
        assert_eq!(secret(1, 1).check(&token, 99), Ok(permit));
        assert_eq!(secret(1, 1).check(&token, 100), Err(TokenError::Expired));
        assert_eq!(secret(2, 1).check(&token, 99), Err(TokenError::Invalid));
        assert_eq!(secret(1, 2).check(&token, 99), Err(TokenError::Invalid));
        for at in 0..token.len() {
            let mut altered = token.clone();
            altered.replace_range(at..=at, if &token[at..=at] == "0" { "1" } else { "0" });
            assert_eq!(secret(1, 1).check(&altered, 99), Err(TokenError::Invalid));
            assert_eq!(secret(1, 1).check(&token[..at], 99), Err(TokenError::Invalid));
        }
    }
}

//! The accounts that a block hands over, as the archive keeps them: in parts that follow the block.
//!
//! ```text
//! | block | guide | run | run | run | ...
//! ```
//!
//! So a block costs as little to read as if it had moved nothing, and one account costs two small
//! reads, however large its bucket. A block that hands nothing over has no further parts.

use std::{collections::BTreeMap, iter};

use borsh::{BorshDeserialize, BorshSerialize};

pub use crate::block_bytes::spans::{Excerpt, Span, Spans};
use crate::{Account, AccountId, Block, Format, Parcel, Residents, at_most, formats, hand_overs};

/// The first account of each [`Run`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Guide(Vec<AccountId>);

/// The next of the accounts that a block handed over, in tree order. All but the last are full.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Run(
    #[borsh(deserialize_with = "at_most::<{ Parcel::MAX }, _>")] Vec<(AccountId, Account)>,
);

formats!(Guide = "guide", Run = "run");

impl Block {
    /// The parts that follow its own encoding.
    pub fn parts(&self) -> impl Iterator<Item = Vec<u8>> {
        let firsts = self.all_departed().step_by(Parcel::MAX).map(|(id, _)| id);
        let guide = (!self.departed.is_empty()).then(|| Guide(firsts.collect()).encode());
        let mut rest = self.all_departed();
        let runs = iter::repeat_with(move || Run(rest.by_ref().take(Parcel::MAX).collect()));
        guide.into_iter().chain(runs.take_while(|run| !run.0.is_empty()).map(|run| run.encode()))
    }

    /// Takes in the accounts from what [`parts`](Self::parts) gave, unless those are malformed.
    /// Whether they are the right ones is for [`matches_header`](Self::matches_header) to say.
    pub fn with_parts(self, parts: impl Iterator<Item: AsRef<[u8]>>) -> Option<Self> {
        let buckets = || hand_overs(&self.records).map(|(it, _)| it.bucket);
        let mut all: BTreeMap<_, _> = buckets().map(|it| (it, Residents::default())).collect();
        let mut last = None;
        for part in parts.skip(1) {
            for (id, account) in Run::decode(part.as_ref()).ok()?.0 {
                if last.replace(id.tree_order()) >= last {
                    return None;
                }
                all.get_mut(&id.bucket())?.set(id.slot(), Some(account));
            }
        }
        let departed = buckets().map(|it| all.remove(&it)).collect::<Option<_>>()?;
        Some(Self { departed, ..self })
    }

    fn all_departed(&self) -> impl Iterator<Item = (AccountId, Account)> {
        let all: BTreeMap<_, _> = self.hand_overs().map(|it| (it.0.bucket, it.2)).collect();
        all.into_iter().flat_map(|(bucket, accounts)| accounts.of(bucket))
    }
}

impl Guide {
    /// The only run that could hold `account`, counting from 0.
    pub fn run_for(&self, account: AccountId) -> Option<u32> {
        let begun = self.0.partition_point(|first| first.tree_order() <= account.tree_order());
        begun.checked_sub(1)?.try_into().ok()
    }
}

impl Run {
    /// One of its accounts.
    pub fn get(&self, account: AccountId) -> Option<Account> {
        self.0.iter().find(|(id, _)| *id == account).map(|&(_, account)| account)
    }
}

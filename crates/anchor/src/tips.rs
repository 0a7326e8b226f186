//! Every shard's newest anchored header, and the rules for going on from there.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{Amount, Genesis, Header, Height, MAX_SHARDS, MainHeight, ShardId, at_most};

/// A shard's newest anchored header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tip {
    pub(crate) header: Header,
    pub(crate) anchored_at: MainHeight,
}

/// One tip for each shard, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tips(#[borsh(deserialize_with = "at_most::<MAX_SHARDS, _>")] pub(crate) Vec<Tip>);

/// Why a header, however well signed, cannot be anchored next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misfit {
    /// It is not the next block of a known shard.
    #[error("it is not its shard's next block")]
    Height,
    /// It starts from some other state than the anchored one.
    #[error("it does not start from its shard's anchored root")]
    PriorRoot,
    /// With it, balances and receipts in flight would not add up to the supply.
    #[error("it would change the supply")]
    Supply,
}

impl Tips {
    pub(crate) fn origin(genesis: &Genesis) -> Self {
        Self(genesis.headers().map(|header| Tip { header, anchored_at: MainHeight(0) }).collect())
    }

    pub(crate) fn headers(&self) -> impl Iterator<Item = Header> {
        self.0.iter().map(|tip| tip.header)
    }

    pub(crate) fn height(&self, shard: ShardId) -> Option<Height> {
        Some(self.0.get(shard.index())?.header.height())
    }

    /// Makes `header` its shard's tip, or changes nothing.
    pub(crate) fn extend(
        &mut self,
        supply: Amount,
        header: Header,
        anchored_at: MainHeight,
    ) -> Result<(), Misfit> {
        let shard = header.shard();
        let tip = self.0.get(shard.index()).ok_or(Misfit::Height)?.header;
        if header.height() != tip.height().next() {
            return Err(Misfit::Height);
        }
        if header.prior_root != tip.state.root() {
            return Err(Misfit::PriorRoot);
        }
        let others = self.0.iter().map(|tip| &tip.header).filter(|other| other.shard() != shard);
        if money(others.chain([&header])) != Some(supply.into()) {
            return Err(Misfit::Supply);
        }
        self.0[shard.index()] = Tip { header, anchored_at };
        Ok(())
    }
}

/// Balances plus receipts in flight, unless more was received than was ever sent.
fn money<'a>(headers: impl Iterator<Item = &'a Header>) -> Option<u128> {
    let (mut balances, mut sent, mut received) = (0u128, 0u128, 0u128);
    for Header { state, .. } in headers {
        balances += u128::from(state.balances);
        sent = sent.checked_add(state.sent)?;
        received = received.checked_add(state.received)?;
    }
    balances.checked_add(sent.checked_sub(received)?)
}

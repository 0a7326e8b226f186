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
    /// With it, more would have been received than was sent. A leader that has been replaced sees
    /// this in a good block, whose credits its successor has anchored the debits of.
    #[error("it credits receipts that are not known to have been sent")]
    Unsent,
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
        check_money(supply, others.chain([&header]))?;
        self.0[shard.index()] = Tip { header, anchored_at };
        Ok(())
    }
}

/// Balances plus receipts in flight must be the supply, and what is in flight cannot be negative.
fn check_money<'a>(
    supply: Amount,
    headers: impl Iterator<Item = &'a Header>,
) -> Result<(), Misfit> {
    let add = |sum: u128, more| sum.checked_add(more).ok_or(Misfit::Supply);
    let (mut balances, mut sent, mut received) = (0u128, 0u128, 0u128);
    for Header { state, .. } in headers {
        balances = add(balances, state.balances.into())?;
        sent = add(sent, state.sent)?;
        received = add(received, state.received)?;
    }
    if add(balances, sent)? != add(supply.into(), received)? {
        return Err(Misfit::Supply);
    }
    if received > sent {
        return Err(Misfit::Unsent);
    }
    Ok(())
}

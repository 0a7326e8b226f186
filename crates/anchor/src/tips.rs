//! Every shard's newest anchored header, and the rules for going on from there.

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Amount, Genesis, Header, Height, MAX_SHARDS, MainHeight, Roster, ShardId, at_most,
};

/// A shard's newest anchored header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tip {
    pub(crate) header: Header,
    pub(crate) anchored_at: MainHeight,
}

/// One tip for each shard, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tips(#[borsh(deserialize_with = "at_most::<MAX_SHARDS, _>")] pub(crate) Vec<Tip>);

/// How much money there may be.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Supply {
    amount: Amount,
    /// Whether shards may lend beyond that.
    allows_debts: bool,
}

impl Supply {
    pub(crate) fn of(genesis: &Genesis, roster: &Roster) -> Self {
        Self { amount: genesis.supply, allows_debts: roster.debts_allowed().is_some() }
    }
}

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
        supply: Supply,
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

/// Balances plus receipts in flight must be the supply and what is lent. Neither what is in flight nor what
/// is lent can be negative.
fn check_money<'a>(
    supply: Supply,
    headers: impl Iterator<Item = &'a Header>,
) -> Result<(), Misfit> {
    let add = |sum: u128, more| sum.checked_add(more).ok_or(Misfit::Supply);
    let (mut balances, mut sent, mut received) = (0u128, 0u128, 0u128);
    let (mut lent, mut repaid) = (0u128, 0u128);
    for Header { state, .. } in headers {
        if let Some(loans) = state.loans {
            supply.allows_debts.then_some(()).ok_or(Misfit::Supply)?;
            (lent, repaid) = (add(lent, loans.lent)?, add(repaid, loans.repaid)?);
        }
        balances = add(balances, state.balances.into())?;
        sent = add(sent, state.sent)?;
        received = add(received, state.received)?;
    }
    if add(add(balances, sent)?, repaid)? != add(add(supply.amount.into(), received)?, lent)? {
        return Err(Misfit::Supply);
    }
    if received > sent {
        return Err(Misfit::Unsent);
    }
    if repaid > lent {
        return Err(Misfit::Supply);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        Clause, Loans, Summary,
        testing::{Setup, shard},
    };

    use super::*;

    #[test]
    fn a_shard_makes_only_the_money_that_it_counts_as_lent_and_none_until_debts_are_allowed() {
        let mut ledger = Setup::new(2, [10, 10]).build();
        let genesis = ledger.genesis.clone();
        let anchors = |roster: &Roster, balances, loans| {
            let (origin, supply) = (genesis.header(shard(0)), Supply::of(&genesis, roster));
            let state =
                Summary { height: Height(1), balances: Amount(balances), loans, ..origin.state };
            let header = Header { prior_root: origin.state.root(), state, ..origin };
            Tips::origin(&genesis).extend(supply, header, MainHeight(1))
        };
        let loans = |lent, repaid| Some(Loans { lent, repaid });
        assert_eq!(anchors(&Roster::origin(&genesis), 15, loans(5, 0)), Err(Misfit::Supply));

        ledger.amend(Clause::Debts);
        let roster = ledger.roster().roster;
        assert_eq!(anchors(&roster, 15, loans(7, 2)), Ok(()));
        for (balances, loans) in [(15, None), (16, loans(7, 2)), (9, loans(1, 2))] {
            assert_eq!(anchors(&roster, balances, loans), Err(Misfit::Supply));
        }
    }
}

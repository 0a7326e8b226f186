//! Final blocks whose anchors are lost.
//!
//! A header has the root of the state before it, so a later anchor vouches for the state after such a
//! block. The block gets a stand-in for its own anchor, whose path leads nowhere.

use anyhow::Result;
use kedge_ledger::{Anchor, Block, Format, Hash, Header, Height, Summary};
use kedge_shard::AnchoredBlock;

use super::survivors::Blocks;

pub(super) fn is_stand_in(anchor: &Anchor) -> bool {
    anchor.path.root(anchor.listed.leaf()) != Ok(anchor.main.block.headers)
}

/// The block just before that of `later`, if its body has survived.
pub(super) fn block_before(later: &Anchor, blocks: &Blocks) -> Result<Option<AnchoredBlock>> {
    let height = Height(later.header.height().0.saturating_sub(1));
    let found =
        take_fitting(&mut blocks.surviving_data.sealed_at(height)?, later.header.prior_root);
    Ok(found.map(|it| with_stand_in(it, later)))
}

/// The blocks that lead from `state` to that of `later`, if those that were `sealed` do.
pub(super) fn line_to(
    later: &Anchor,
    state: &Summary,
    mut sealed: Vec<Block>,
) -> Option<Vec<AnchoredBlock>> {
    let (mut line, mut root) = (Vec::new(), later.header.prior_root);
    while root != state.root() {
        let block = take_fitting(&mut sealed, root)?;
        root = block.header.prior_root;
        line.push(with_stand_in(block, later));
    }
    line.reverse();
    Some(line)
}

/// Takes the block that ends in the state `root`. If several do, they must all have done the same.
fn take_fitting(sealed: &mut Vec<Block>, root: Hash) -> Option<Block> {
    let mut fitting = Vec::from_iter(sealed.extract_if(.., |it| it.header.state.root() == root));
    let deeds = |it: &Header| (it.prior_root, it.records);
    let block = fitting.pop()?;
    fitting.iter().all(|it| deeds(&it.header) == deeds(&block.header)).then_some(block)
}

fn with_stand_in(block: Block, later: &Anchor) -> AnchoredBlock {
    let mut anchor = later.clone();
    anchor.listed.header = block.header;
    AnchoredBlock { anchor: anchor.into(), block: block.into() }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::{Setup, shard, transfer};

    use super::*;

    #[test]
    fn two_bodies_that_end_in_one_state_are_no_line_unless_they_did_the_same() {
        let mut ledger = Setup::new(2, [100, 10, 10, 10]).build();
        let origin = ledger.origin(shard(0));
        let [(first, mut state), (other, _)] = [1, 3].map(|payee| {
            let mut state = origin.clone();
            (ledger.block(&mut state, [ledger.pay(transfer(0, 0, payee, 5))]).block, state)
        });
        assert_eq!(first.header.state, other.header.state);
        let next = ledger.block(&mut state, [ledger.pay(transfer(0, 1, 2, 5))]).block;
        let later = ledger.anchor_one(next.header);
        let mut twin = first.clone();
        twin.header.checkpoint = twin.header.records;

        assert!(line_to(&later, origin.summary(), vec![first.clone(), other]).is_none());
        let line = line_to(&later, origin.summary(), vec![first.clone(), twin]).unwrap();
        assert_eq!(line[0].block.records, first.records);
        assert!(is_stand_in(&line[0].anchor) && !is_stand_in(&later));
    }
}

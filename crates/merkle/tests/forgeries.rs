//! The ways in which Merkle proofs have been forged elsewhere, each tried here.

use kedge_merkle::{Hash, Leaf, Multiproof, Path, Position, ProofError, Tag, Tree, at_most};

const TAG: Tag = Tag::new("test");

fn leaf(number: Position) -> Leaf {
    TAG.leaf(&number.to_le_bytes())
}

/// A tree in which each position holds its own number.
fn tree(length: Position) -> Tree {
    (0..length).map(leaf).collect()
}

fn forged() -> Leaf {
    TAG.leaf(b"forged")
}

#[test]
fn a_hash_that_is_never_used_is_refused() {
    let mut proof = tree(8).multiproof([2]);
    proof.siblings.push(Hash::EMPTY);
    assert_eq!(proof.root(&[(2, leaf(2))]), Err(ProofError::UnusedHash));
}

#[test]
fn a_missing_hash_is_not_taken_for_an_empty_one() {
    let mut proof = tree(5).multiproof([4]);
    assert_eq!(proof.siblings.iter().next(), Some(Hash::EMPTY));
    proof.siblings = proof.siblings.iter().skip(1).collect();
    assert_eq!(proof.root(&[(4, leaf(4))]), Err(ProofError::MissingHash));
}

#[test]
fn a_leaf_beyond_the_tree_cannot_ride_along_unhashed() {
    let proof = tree(8).multiproof([2]);
    assert_eq!(proof.root(&[(2, leaf(2)), (8, Leaf::ABSENT)]), Ok(tree(8).root()));
    assert_eq!(proof.root(&[(2, leaf(2)), (8, forged())]), Err(ProofError::OutsideTree));
}

#[test]
fn a_leaf_cannot_hide_under_a_hash_that_the_proof_supplies() {
    let tree = tree(8);
    let only_the_top = tree.multiproof([]);
    assert_eq!(only_the_top.root(&[]), Ok(tree.root()));
    assert_eq!(only_the_top.root(&[(2, forged())]), Err(ProofError::MissingHash));
    let beside = tree.multiproof([2]).root(&[(2, leaf(2)), (3, forged())]);
    assert_eq!(beside, Err(ProofError::UnusedHash));
}

#[test]
fn a_position_cannot_be_repeated_or_out_of_order() {
    let proof = tree(8).multiproof([2, 3]);
    let repeated = [(2, leaf(2)), (3, leaf(3)), (3, forged())];
    assert_eq!(proof.root(&repeated), Err(ProofError::Unordered));
    assert_eq!(proof.root(&[(3, leaf(3)), (2, leaf(2))]), Err(ProofError::Unordered));
}

#[test]
fn a_leaf_cannot_be_moved() {
    let tree = tree(8);
    for position in (0..8).filter(|&position| position != 2) {
        assert_ne!(Path { position, ..tree.path(2) }.root(leaf(2)), Ok(tree.root()));
        assert_ne!(tree.multiproof([2]).root(&[(position, leaf(2))]), Ok(tree.root()));
    }
    let same_low_bits = Path { position: 2 + 8, ..tree.path(2) };
    assert_eq!(same_low_bits.root(leaf(2)), Err(ProofError::OutsideTree));
}

#[test]
fn a_leaf_cannot_be_made_absent_by_calling_the_tree_shallower() {
    let tree = tree(8);
    let shallow = Multiproof { depth: 2, ..tree.multiproof([]) };
    assert_ne!(shallow.root(&[(6, Leaf::ABSENT)]), Ok(tree.root()));
}

#[test]
fn an_empty_subtree_cannot_be_passed_off_as_an_absent_leaf() {
    // One level up, position 3 is the empty parent of 6 and 7. Leaf 3 is there, though.
    let tree = tree(5);
    let from_above = Path { position: 3, siblings: tree.path(6).siblings[1..].to_vec() };
    assert_ne!(from_above.root(Leaf::ABSENT), Ok(tree.root()));
}

#[test]
fn a_node_cannot_be_passed_off_as_a_leaf() {
    let tree = tree(2);
    let children = [tree.path(1), tree.path(0)].map(|path| path.siblings[0].0);
    let node = TAG.leaf(children.as_flattened());
    assert_ne!(Tree::from_iter([node]).root(), tree.root());
    assert_ne!(
        TAG.hash(children.as_flattened()),
        tree.multiproof([]).siblings.iter().next().unwrap()
    );
}

#[test]
fn a_leaf_of_one_kind_cannot_be_passed_off_as_another() {
    assert_ne!(Tag::new("other").leaf(b"content"), TAG.leaf(b"content"));
}

#[test]
fn repeating_the_last_leaves_changes_the_root() {
    assert_ne!(Tree::from_iter([0, 1, 2, 2].map(leaf)).root(), tree(3).root());
    assert_ne!(Tree::from_iter([0, 1, 2, 3, 4, 5, 4, 5].map(leaf)).root(), tree(6).root());
}

#[test]
fn no_tree_is_deeper_than_a_position_is_wide() {
    for depth in [33, u8::MAX] {
        let siblings = vec![Hash::EMPTY; depth.into()];
        let path = Path { position: 0, siblings: siblings.clone() };
        assert_eq!(path.root(leaf(0)), Err(ProofError::TooDeep));
        let siblings = siblings.into_iter().collect();
        assert_eq!(Multiproof { depth, siblings }.root(&[(0, leaf(0))]), Err(ProofError::TooDeep));
    }
}

#[test]
fn a_list_may_reach_its_bound_but_not_pass_it() {
    let decode = |items: &[u8]| at_most::<2, u8>(&mut &borsh::to_vec(items).unwrap()[..]).ok();
    assert_eq!(decode(&[7, 8]), Some(vec![7, 8]));
    assert_eq!(decode(&[7, 8, 9]), None);
}

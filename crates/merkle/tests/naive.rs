//! Trees and proofs agree with a tree that is defined by recursion and remembers nothing.

use std::collections::{BTreeMap, BTreeSet};

use kedge_merkle::{Branch, Hash, Leaf, Leaves, Paged, Position, Tag, Tree};
use proptest::{collection, option, prelude::*};

const TAG: Tag = Tag::new("test");

/// What a leaf holds, if anything.
type Content = Option<u8>;

fn leaf(content: Content) -> Leaf {
    content.map_or(Leaf::ABSENT, |byte| TAG.leaf(&[byte]))
}

/// The specification, sharing no code with the crate.
#[derive(Default)]
struct Naive {
    depth: u8,
    contents: BTreeMap<u64, u8>,
}

impl Naive {
    fn set(&mut self, position: Position, content: Content) {
        let Some(byte) = content else {
            self.contents.remove(&position.into());
            return;
        };
        self.contents.insert(position.into(), byte);
        while u64::from(position) >= 1 << self.depth {
            self.depth += 1;
        }
    }

    fn leaves(&self, positions: impl IntoIterator<Item = Position>) -> Vec<(Position, Leaf)> {
        let content = |at: Position| self.contents.get(&at.into()).copied();
        positions.into_iter().map(|at| (at, leaf(content(at)))).collect()
    }

    fn root(&self) -> Hash {
        let bytes = [&[self.depth][..], &self.subtree(0, 1 << self.depth)].concat();
        Hash(blake3::keyed_hash(&[0xFE; 32], &bytes).into())
    }

    fn subtree(&self, start: u64, width: u64) -> [u8; 32] {
        match self.contents.range(start..start + width).next() {
            None => [0; 32],
            Some((_, &byte)) if width == 1 => {
                let key = b"test\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
                blake3::keyed_hash(key, &[&[byte][..], &[0; 62], &[1]].concat()).into()
            }
            Some(_) => {
                let halves = [start, start + width / 2].map(|at| self.subtree(at, width / 2));
                blake3::keyed_hash(&[0xFF; 32], halves.as_flattened()).into()
            }
        }
    }
}

/// Mostly near one another, so that they share parents, and now and then very far off.
fn position() -> impl Strategy<Value = Position> {
    prop_oneof![
        8 => 0..8u32,
        4 => 0..300u32,
        1 => (0..32u32, 0..2u32).prop_map(|(power, less)| (1 << power) - less),
        1 => prop_oneof![any::<Position>(), Just(Position::MAX)],
    ]
}

fn content() -> impl Strategy<Value = Content> {
    option::weighted(0.7, any::<u8>())
}

fn writes() -> impl Strategy<Value = Vec<(Position, Content)>> {
    collection::vec((position(), content()), 0..10)
}

fn crowd() -> impl Strategy<Value = Vec<(Position, Content)>> {
    let position = prop_oneof![1 => position(), 3 => 0..160u32];
    collection::vec((position, content()), 0..120)
}

/// Rows of leaves, which become stretches wherever they lie, and meet or swallow other leaves.
fn rows() -> impl Strategy<Value = Vec<(Position, Content)>> {
    let first = prop_oneof![position(), 1000..1100u32, 244_140_600..244_140_700u32];
    let row = (first, collection::vec(option::weighted(0.9, any::<u8>()), 0..20));
    let placed = |(first, row): (Position, Vec<Content>)| (first..=Position::MAX).zip(row);
    collection::vec(row, 0..6).prop_map(move |rows| rows.into_iter().flat_map(placed).collect())
}

fn apply(tree: &mut Tree, naive: &mut Naive, writes: &[(Position, Content)]) {
    tree.update(writes.iter().map(|&(at, content)| (at, leaf(content))));
    writes.iter().for_each(|&(at, content)| naive.set(at, content));
}

fn both(depth: u8, writes: &[(Position, Content)]) -> (Tree, Naive) {
    let (mut tree, mut naive) = (Tree::with_depth(depth), Naive { depth, ..Naive::default() });
    apply(&mut tree, &mut naive, writes);
    (tree, naive)
}

#[test]
fn content_is_not_mistaken_for_the_same_content_filled_out() {
    let zeros = (0..130).map(|count| vec![0; count]);
    let filled_out = (1..130).map(|count| [vec![0; 63], vec![count]].concat());
    let leaves: Vec<_> = zeros.chain(filled_out).map(|bytes| TAG.leaf(&bytes)).collect();
    assert!((0..leaves.len()).all(|at| !leaves[..at].contains(&leaves[at])));
}

/// Every tree of up to four leaves, and every way to leave, empty or fill each of five positions
/// in and beyond it, and to want them.
#[test]
fn narrowing_agrees_with_the_tree_in_every_small_case() {
    const POSITIONS: [Position; 5] = [0, 1, 3, 4, 9];
    for filled in 0..16 {
        let writes = (0..4).filter(|at| filled >> at & 1 == 1).map(|at| (at, Some(0)));
        let (before, _) = both(0, &Vec::from_iter(writes));
        for choices in 0..5u32.pow(POSITIONS.len() as u32) {
            let choice = |(digit, at)| Some((at, (choices / 5u32.pow(digit) % 5).checked_sub(1)?));
            let proved = Vec::from_iter((0..).zip(POSITIONS).filter_map(choice));
            let leaves = proved.iter().map(|&(at, it)| (at, leaf((it & 1 == 1).then_some(1))));
            let wanted = || proved.iter().filter(|it| it.1 & 2 == 2).map(|it| it.0);

            let (leaves, mut after) = (Vec::from_iter(leaves), before.clone());
            after.update(leaves.clone());
            let narrowed =
                before.multiproof(leaves.iter().map(|it| it.0)).narrow(&leaves, wanted());
            assert_eq!(narrowed, Ok((after.multiproof(wanted()), after.root())), "{proved:?}");
        }
    }
}

#[test]
fn a_far_leaf_that_is_removed_just_before_a_stretch_grows_over_it_leaves_no_trace() {
    let (mut tree, mut naive) = both(0, &[101, 15, 30, 45, 60].map(|at| (at, Some(0))));
    apply(&mut tree, &mut naive, &Vec::from_iter((0..21).chain([100]).map(|at| (at, Some(0)))));
    apply(&mut tree, &mut naive, &[(101, None), (102, Some(0))]);
    assert_eq!(tree.root(), naive.root());
}

#[test]
fn a_list_that_is_hashed_in_branches_has_the_root_of_its_tree() {
    for branches in [1, 2, 4] {
        for rest in [1, 2, 77, Branch::LEAVES] {
            let count = branches * Branch::LEAVES + rest;
            let leaves = Vec::from_iter((0..count).map(|at| TAG.leaf(&at.to_le_bytes())));
            let parts = leaves.chunks(Branch::LEAVES).map(|it| Branch::over(it.to_vec()));
            assert_eq!(Branch::root(parts.collect()), Tree::from_iter(leaves.clone()).root());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(300))]

    /// Each round's rows are then written again, so that they are proved from within the stretches.
    #[test]
    fn a_tree_with_several_stretches_proves_what_the_naive_one_holds(
        rounds in collection::vec(rows(), 1..5),
    ) {
        let (mut tree, mut naive) = both(0, &[]);
        for writes in rounds {
            apply(&mut tree, &mut naive, &writes);
            prop_assert_eq!(tree.root(), naive.root());

            let positions = BTreeSet::from_iter(writes.iter().step_by(3).map(|it| it.0));
            let (before, root) = (naive.leaves(positions.clone()), naive.root());
            positions.iter().for_each(|&at| naive.set(at, Some(at as u8)));
            let after = Vec::from_iter(positions.iter().map(|&at| (at, Some(leaf(Some(at as u8))))));
            let proofs = Tree::prove_and_update_each([(&mut tree, &after[..])]);
            prop_assert_eq!(proofs[0].root(&before), Ok(root));
            prop_assert_eq!(tree.root(), naive.root());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn leaves_that_are_made_together_are_those_that_are_made_alone(
        contents in collection::vec(option::weighted(0.9, collection::vec(any::<u8>(), 0..70)), 0..70),
    ) {
        let mut together = Leaves::new(TAG, 0);
        for content in &contents {
            match content {
                Some(bytes) => together.push(bytes),
                None => together.push_absent(),
            }
        }
        let alone = contents.iter().map(|it| it.as_ref().map_or(Leaf::ABSENT, |it| TAG.leaf(it)));
        prop_assert_eq!(together.finish(), Vec::from_iter(alone));
    }

    #[test]
    fn writes_in_any_order_give_the_naive_root(
        depth in 0..4u8,
        rounds in collection::vec(writes(), 0..5),
    ) {
        let (mut tree, mut naive) = both(depth, &[]);
        for writes in rounds {
            apply(&mut tree, &mut naive, &writes);
            prop_assert_eq!(tree.root(), naive.root());
        }
    }

    #[test]
    fn a_path_proves_its_leaf_and_no_other(writes in writes(), at in position()) {
        let (tree, naive) = both(0, &writes);
        let at = (u64::from(at) % (1 << naive.depth)) as Position;
        let path = tree.path(at);
        prop_assert_eq!(path.root(naive.leaves([at])[0].1), Ok(naive.root()));
        prop_assert_ne!(path.root(TAG.leaf(b"other")), Ok(naive.root()));
    }

    #[test]
    fn a_multiproof_follows_the_tree_through_an_update(
        depth in 0..4u8,
        writes in writes(),
        changes in collection::btree_map(position(), content(), 0..6),
    ) {
        let (mut tree, mut naive) = both(depth, &writes);
        let positions = || changes.keys().copied();
        let proof = tree.multiproof(positions());
        prop_assert_eq!(proof.root(&naive.leaves(positions())), Ok(naive.root()));

        apply(&mut tree, &mut naive, &Vec::from_iter(changes.clone()));
        prop_assert_eq!(proof.root_after(&naive.leaves(positions())), Ok(naive.root()));
        prop_assert_eq!(tree.root(), naive.root());
    }

    /// Either set may be empty. Wanted leaves may be absent and beyond the tree, before the update
    /// or after it, and the update may deepen the tree past them.
    #[test]
    fn a_narrowed_multiproof_is_the_one_that_the_updated_tree_gives(
        depth in 0..4u8,
        writes in writes(),
        changes in collection::btree_map(position(), (content(), any::<bool>()), 0..10),
    ) {
        let (mut tree, mut naive) = both(depth, &writes);
        let proof = tree.multiproof(changes.keys().copied());
        apply(&mut tree, &mut naive, &Vec::from_iter(changes.iter().map(|(&at, it)| (at, it.0))));

        let wanted = || changes.iter().filter(|(_, (_, is_wanted))| *is_wanted).map(|it| *it.0);
        let narrowed = proof.narrow(&naive.leaves(changes.keys().copied()), wanted());
        prop_assert_eq!(narrowed, Ok((tree.multiproof(wanted()), naive.root())));
    }

    /// Nodes are hashed side by side, so this fills every number of lanes.
    #[test]
    fn a_wide_multiproof_gives_the_naive_root(
        contents in collection::vec(content(), 0..200),
        positions in collection::btree_set(0..200u32, 0..80),
    ) {
        let (tree, naive) = both(0, &Vec::from_iter((0..).zip(contents)));
        let proof = tree.multiproof(positions.clone());
        prop_assert_eq!(proof.root(&naive.leaves(positions)), Ok(naive.root()));
    }

    #[test]
    fn no_leaf_or_hash_of_a_multiproof_can_be_changed(
        writes in writes(),
        positions in collection::btree_set(position(), 0..6),
    ) {
        let (tree, naive) = both(0, &writes);
        let (proof, leaves) = (tree.multiproof(positions.clone()), naive.leaves(positions));
        for index in 0..leaves.len() {
            for forgery in [Leaf::ABSENT, TAG.leaf(b"other")] {
                let mut forged = leaves.clone();
                forged[index].1 = forgery;
                prop_assert_eq!(proof.root(&forged) == Ok(tree.root()), forged == leaves);
            }
        }
        for index in 0..proof.siblings.iter().len() {
            let (mut forged, mut siblings) = (proof.clone(), Vec::from_iter(proof.siblings.iter()));
            siblings[index].0[0] ^= 1;
            forged.siblings = siblings.into_iter().collect();
            prop_assert_ne!(forged.root(&leaves), Ok(tree.root()));
        }
    }

    /// Leaves begin far off, are reached by the arrays as those grow, and are removed from either.
    #[test]
    fn a_tree_that_fills_in_any_order_proves_what_the_naive_one_holds(
        rounds in collection::vec(crowd(), 1..4),
        positions in collection::btree_set(position(), 0..12),
    ) {
        let (mut tree, mut naive) = both(0, &[]);
        for writes in rounds {
            apply(&mut tree, &mut naive, &writes);
            let (proof, root) = (tree.multiproof(positions.clone()), naive.root());
            prop_assert_eq!(tree.root(), root);
            prop_assert_eq!(proof.root(&naive.leaves(positions.clone())), Ok(root));
        }
    }

    #[test]
    fn trees_that_are_proved_and_updated_together_agree_with_each_alone(
        trees in collection::vec((crowd(), collection::btree_map(
            prop_oneof![1 => position(), 30 => 0..100u32], option::of(content()), 0..9,
        )), 0..5),
    ) {
        let (mut all, mut updates, mut expected) = (Vec::new(), Vec::new(), Vec::new());
        for (writes, changes) in trees {
            let (tree, mut naive) = both(0, &writes);
            changes.iter().for_each(|(&at, it)| it.iter().for_each(|&it| naive.set(at, it)));
            expected.push((tree.multiproof(changes.keys().copied()), naive.root()));
            updates.push(Vec::from_iter(changes.into_iter().map(|(at, it)| (at, it.map(leaf)))));
            all.push(tree);
        }
        let proofs = Tree::prove_and_update_each(all.iter_mut().zip(updates.iter().map(Vec::as_slice)));
        prop_assert_eq!(Vec::from_iter(proofs.into_iter().zip(all.iter().map(Tree::root))), expected);
    }

    /// Pages fill, grow and empty again.
    #[test]
    fn a_crowded_array_tells_all_that_was_written_since_its_clone(
        before in crowd(),
        after in crowd(),
        first in position(),
    ) {
        let (mut array, mut map) = (Paged::default(), BTreeMap::new());
        write_both(&mut array, &mut map, before);
        let (then, earlier) = (map.clone(), array.clone());
        prop_assert_eq!(array.written_since(&earlier, 0).count(), 0);
        write_both(&mut array, &mut map, after);

        let filled = || map.range(first..).map(|(&at, it)| (at, it));
        prop_assert!(array.iter_from(first).eq(filled()));
        let told: BTreeSet<_> = array.written_since(&earlier, first).collect();
        prop_assert!(filled().all(|it| earlier.get(it.0) == Some(it.1) || told.contains(&it)));
        prop_assert!(earlier.iter_from(0).eq(then.iter().map(|(&at, it)| (at, it))));
    }

    #[test]
    fn a_paged_array_is_a_map_and_its_clone_stands_still(
        before in writes(),
        run in 0..1200u32,
        after in writes(),
    ) {
        let (mut array, mut map) = (Paged::default(), BTreeMap::new());
        let (mut copies, mut pages) = (Vec::new(), BTreeSet::new());
        for writes in [before, (0..run).map(|at| (at, Some(at as u8))).collect(), after] {
            pages.extend(writes.iter().filter(|it| it.1.is_some()).map(|it| it.0 / 128));
            write_both(&mut array, &mut map, writes);
            // The rules for moving buckets go by this, so every release must count alike.
            prop_assert_eq!(array.capacity(), 128 * pages.len() as u64);
            copies.push((array.clone(), map.clone()));
        }
        for (array, map) in copies {
            prop_assert!(array.iter_from(0).eq(map.iter().map(|(&at, it)| (at, it))));
            prop_assert!(map.keys().all(|&at| [at, at ^ 1].iter().all(|at| array.get(*at) == map.get(at))));
        }
    }
}

fn write_both(
    array: &mut Paged<u8>,
    map: &mut BTreeMap<Position, u8>,
    writes: Vec<(Position, Content)>,
) {
    for (at, content) in writes {
        match content {
            Some(byte) if byte % 2 == 0 && map.contains_key(&at) => {
                *array.get_mut(at).unwrap() = byte;
                map.insert(at, byte);
            }
            Some(byte) => assert_eq!(array.insert(at, byte), map.insert(at, byte)),
            None => assert_eq!(array.remove(at), map.remove(&at)),
        }
    }
}

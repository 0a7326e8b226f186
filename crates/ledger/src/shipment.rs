//! A bundle as it travels, with the shortest evidence that it is final.
//!
//! With many shards a bundle holds only a few receipts, and its evidence is copied seven times: to
//! the destination, to four followers and to two verifiers. So that evidence leaves the header out.
//! A main block lists the [`Dispatch`] of each block that it anchors, and the path leads through that.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Write},
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_merkle::{Hash, MAX_DEPTH, Path, Position};

use crate::{
    Anchor, Bundle, Certified, Evidence, EvidenceError, Format, Genesis, Header, Height,
    MainHeight, ShardId, SignatureBatch, at_most, formats,
};

/// All that a destination needs to know of a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dispatch {
    /// The shard that made the block.
    pub source: ShardId,
    /// Its place in that shard.
    pub height: Height,
    /// The root of the list of its bundles.
    pub outbox: Hash,
}

impl From<&Header> for Dispatch {
    fn from(header: &Header) -> Self {
        Self { source: header.shard(), height: header.height(), outbox: header.outbox }
    }
}

/// A bundle, and the way from there to a certified main block. Nothing has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shipment {
    /// The bundle.
    pub claim: Bundle,
    /// From there to the root of its block's outbox.
    pub path: Path,
    /// The shard that made that block.
    pub source: ShardId,
    /// That block's place in the shard.
    pub height: Height,
    /// From the block's [`Dispatch`] to the main block.
    pub listing_path: Path,
    /// The main block that anchored it.
    pub main: Certified,
}

impl Shipment {
    /// Checks it.
    pub fn check(&self, genesis: &Genesis) -> Result<(), EvidenceError> {
        self.check_paths()?;
        self.main.check(genesis)
    }

    /// The root of the listing that the paths lead to.
    pub fn listing_root(&self) -> Result<Hash, EvidenceError> {
        let outbox = self.path.root(self.claim.leaf())?;
        let dispatch = Dispatch { source: self.source, height: self.height, outbox };
        Ok(self.listing_path.root(dispatch.leaf())?)
    }

    /// Checks all but the main block itself.
    pub(crate) fn check_paths(&self) -> Result<(), EvidenceError> {
        let is_listed = self.listing_root()? == self.main.block.headers;
        is_listed.then_some(()).ok_or(EvidenceError::NotInMainBlock)
    }

    pub(crate) fn write_but_main(&self, writer: &mut impl Write) -> io::Result<()> {
        let Self { claim, path, source, height, listing_path, main: _ } = self;
        (claim, path, source, height).serialize(writer)?;
        write_sparse(listing_path, writer)
    }

    pub(crate) fn read_but_main(reader: &mut impl Read, main: Certified) -> io::Result<Self> {
        let (claim, path, source, height) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { claim, path, source, height, listing_path: read_sparse(reader)?, main })
    }
}

impl BorshSerialize for Shipment {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.main.serialize(writer)?;
        self.write_but_main(writer)
    }
}

impl BorshDeserialize for Shipment {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let main = Certified::deserialize_reader(reader)?;
        Self::read_but_main(reader, main)
    }
}

/// The result is valid only if the anchor [has a dispatch](Anchor::has_dispatch).
impl From<Evidence<Bundle>> for Shipment {
    fn from(Evidence { claim, path, anchor }: Evidence<Bundle>) -> Self {
        let (source, height) = (anchor.header.shard(), anchor.header.height());
        Self {
            claim,
            path,
            source,
            height,
            listing_path: anchor.dispatch_path(),
            main: anchor.main,
        }
    }
}

impl Anchor {
    /// Whether the block's bundles can be shipped with it. They can with the anchor that the main
    /// shard sends to the block's committee, and cannot with one from a cut.
    pub fn has_dispatch(&self) -> bool {
        let dispatch = Dispatch::from(&self.header);
        self.dispatch_path().root(dispatch.leaf()) == Ok(self.main.block.headers)
    }

    fn dispatch_path(&self) -> Path {
        self.path.of_neighbour(self.listed.leaf())
    }
}

/// The main blocks of the bundles in one batch. The signatures of each are checked once.
#[derive(Default)]
pub(crate) struct MainBlocks {
    /// Each with the input in whose group its signatures are.
    added: BTreeMap<MainHeight, (Certified, usize)>,
    /// Inputs that rely on the group of an earlier one, each with that one.
    sharers: Vec<(usize, usize)>,
}

impl MainBlocks {
    pub(crate) fn check_later(
        &mut self,
        genesis: &Genesis,
        (index, main): (usize, &Certified),
        batch: &mut SignatureBatch,
    ) -> Result<(), EvidenceError> {
        match self.added.get(&main.block.height) {
            Some((added, earlier)) if added == main => self.sharers.push((index, *earlier)),
            _ => {
                main.check_later(genesis, batch)?;
                self.added.insert(main.block.height, (main.clone(), index));
            }
        }
        Ok(())
    }

    /// Adds to the `invalid` inputs those that relied on one of them.
    pub(crate) fn with_sharers(self, mut invalid: BTreeSet<usize>) -> BTreeSet<usize> {
        for (index, earlier) in self.sharers {
            if invalid.contains(&earlier) {
                invalid.insert(index);
            }
        }
        invalid
    }
}

/// Most of the listing beside a dispatch is empty, and an empty sibling is written as one byte.
fn write_sparse(path: &Path, writer: &mut impl Write) -> io::Result<()> {
    let siblings = path.siblings.iter().map(|&it| Some(it).filter(|&it| it != Hash::EMPTY));
    (path.position, Vec::from_iter(siblings)).serialize(writer)
}

fn read_sparse(reader: &mut impl Read) -> io::Result<Path> {
    let position = Position::deserialize_reader(reader)?;
    let siblings = at_most::<{ MAX_DEPTH as usize }, Option<Hash>>(reader)?;
    if siblings.contains(&Some(Hash::EMPTY)) {
        return Err(io::Error::other("an empty sibling is written in full"));
    }
    Ok(Path { position, siblings: siblings.into_iter().map(Option::unwrap_or_default).collect() })
}

formats!(Dispatch = "dispatch", Shipment = "shipment");

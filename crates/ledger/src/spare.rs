//! Machines that wait to take a vacant seat, so that a shard heals without the operator's key.
//!
//! The operator admits a [`Spare`] ahead of time. A [`Refill`] then needs nobody's signature but those of
//! the seat's vacancy: it can bring in only a machine that the operator chose, in place of one that its
//! own committee has shut out.

use std::{collections::BTreeMap, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{
    Amendment, AmendmentError, Clause, Edition, Generation, Genesis, Grounds, Location, NodeId,
    PublicKey, Roster, Signature, Signed, at_most,
};

/// A spare's name. Its certificate is issued to this.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    SerializeDisplay,
    DeserializeFromStr,
)]
#[display("spare-{_0}")]
pub struct SpareId(pub u16);

/// Text that names no spare.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a spare's name, such as spare-0")]
pub struct BadSpareName(String);

impl FromStr for SpareId {
    type Err = BadSpareName;

    fn from_str(name: &str) -> Result<Self, BadSpareName> {
        let id = name.strip_prefix("spare-").and_then(|number| number.parse().ok()).map(Self);
        id.filter(|id| id.to_string() == name).ok_or_else(|| BadSpareName(name.into()))
    }
}

/// A machine that may take any one seat of any shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spare {
    /// Spares are numbered without gaps.
    pub id: SpareId,
    /// What it signs with once it has a seat.
    pub key: PublicKey,
    /// Where it is found.
    pub location: Location,
    /// The zone of its machine, if the ledger names zones.
    #[borsh(deserialize_with = "read_zone")]
    pub zone: Option<String>,
}

/// A spare takes a vacant seat.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refill {
    /// The seat, which is a shard's. A main seat's key needs the operator's mandate.
    pub node: NodeId,
    /// The signatures of that seat's vacancy.
    pub grounds: Grounds,
    /// The spare, as the roster has it.
    pub spare: Spare,
}

impl Spare {
    /// The longest name of a zone.
    pub const MAX_ZONE_BYTES: usize = 255;
}

impl Refill {
    /// The amendment that makes it `edition`. Its grounds vouch for it, so its signature is blank.
    pub fn into_amendment(self, edition: Edition) -> Signed<Amendment> {
        let body = Amendment { edition, clause: Clause::Refill(self.into()) };
        Signed { body, signer: PublicKey([0; 32]), signature: Signature([0; 64]) }
    }
}

impl Roster {
    /// Every spare that has ever been admitted, and the amendment that seated or withdrew it, if any has.
    pub fn spares(&self) -> BTreeMap<SpareId, (&Spare, Option<&Amendment>)> {
        let mut spares = BTreeMap::new();
        for amendment in self.since(Edition(0)) {
            if let Clause::Spare(spare) = &amendment.clause {
                spares.insert(spare.id, (&**spare, None));
            } else if let Some(id) = amendment.clause.spare_used() {
                spares.entry(id).and_modify(|(_, used_by)| *used_by = Some(amendment));
            }
        }
        spares
    }

    /// The spares that may yet take a seat, in order.
    pub fn idle_spares(&self) -> impl Iterator<Item = &Spare> {
        self.spares()
            .into_values()
            .filter_map(|(spare, used_by)| used_by.is_none().then_some(spare))
    }

    /// The seat that `spare` took, and its generation there. A later machine may have the seat by now.
    pub fn seat_of_spare(&self, spare: SpareId) -> Option<(NodeId, Generation)> {
        let (edition, refill) = self.refills().find(|(_, it)| it.spare.id == spare)?;
        Some((refill.node, Generation::of_key(edition)))
    }

    /// Each refill, and the edition that it made.
    pub fn refills(&self) -> impl Iterator<Item = (Edition, &Refill)> {
        self.since(Edition(0)).iter().filter_map(|it| Some((it.edition, it.clause.refill()?)))
    }

    /// Fails unless `spare` is the next, or is idle and only changes its place.
    pub(crate) fn check_spare(
        &self,
        genesis: &Genesis,
        spare: &Spare,
    ) -> Result<(), AmendmentError> {
        let spares = self.spares();
        let is_in_turn = match spares.get(&spare.id) {
            Some((known, used_by)) => used_by.is_none() && known.key == spare.key,
            None => usize::from(spare.id.0) == spares.len(),
        };
        if !is_in_turn || spare.zone.as_ref().is_some_and(|it| it.len() > Spare::MAX_ZONE_BYTES) {
            return Err(AmendmentError::Spare);
        }
        let others = spares.values().map(|(it, _)| it).filter(|it| it.id != spare.id);
        let mut taken = others.map(|it| &it.key).chain(self.keys()).chain([&genesis.operator]);
        if spare.key.is_weak() || taken.any(|key| *key == spare.key) {
            return Err(AmendmentError::Key);
        }
        Ok(())
    }

    /// Fails unless the seat's committee has vacated it, and the spare is idle.
    pub(crate) fn check_refill(
        &self,
        genesis: &Genesis,
        Refill { node, grounds, spare }: &Refill,
    ) -> Result<(), AmendmentError> {
        // The last resort is the operator's word, and nobody has signed this.
        if *grounds == Grounds::LastResort {
            return Err(AmendmentError::Vacancy);
        }
        self.check_grounds(genesis, *node, Some(grounds))?;
        self.idle_spares().any(|it| it == spare).then_some(()).ok_or(AmendmentError::Spare)
    }
}

fn read_zone<R: io::Read>(reader: &mut R) -> io::Result<Option<String>> {
    if !bool::deserialize_reader(reader)? {
        return Ok(None);
    }
    let bytes = at_most::<{ Spare::MAX_ZONE_BYTES }, u8>(reader)?;
    String::from_utf8(bytes).map(Some).map_err(io::Error::other)
}

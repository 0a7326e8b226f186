//! Parity over stored packs, so that an evicted object is not the only copy of its history.
//!
//! A folder's packs are dealt into *stripes*. Each stripe has one more object, the XOR of its packs'
//! bytes, from which any one of them can be made again. Neighbours are in different stripes, since
//! they were written together, and so are likeliest to be damaged together.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_store::objects::{ObjectError, Result, Want, pack, unpack};

use super::{
    Records, Shelf,
    progress::absent_if_lost,
    shelf::{FOLDER_RECORDS, Object},
};

/// A shard's folder has so many stripes. The main shard's has only four packs, and so one stripe.
const SHARD_STRIPES: u64 = 8;
/// How many packs are read at once.
const STEP_PACKS: usize = 16;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Parity {
    /// The names and lengths of the objects of each pack that it covers, by the pack's last slot.
    packs: BTreeMap<u64, Vec<(String, u32)>>,
    sum: Vec<u8>,
}

impl Shelf {
    /// Sees that parity covers the packs with these `ends`, unless they are lost. A stripe that must be
    /// written takes in all its packs up to the slot `stored`, so that it is usually written only once.
    pub(super) fn shield(&self, ends: &[u64], stored: u64) -> Result<()> {
        let mut parities = self.parities(ends)?;
        let is_bare = |end: &u64| !parities[&self.stripe_of(*end)].packs.contains_key(end);
        let bare = Vec::from_iter(ends.iter().copied().filter(is_bare));
        let Some(last) = bare.iter().max().map(|&it| it.max(stored)) else { return Ok(()) };
        parities.retain(|&stripe, _| bare.iter().any(|&it| self.stripe_of(it) == stripe));
        let due = Vec::from_iter(parities.iter().flat_map(|(&stripe, parity)| {
            self.packs_of(stripe).filter(|end| *end <= last && !parity.packs.contains_key(end))
        }));
        let mut has_grown = false;
        for step in due.chunks(STEP_PACKS) {
            for (end, objects) in self.sound_packs(step)? {
                parities.entry(self.stripe_of(end)).or_default().add(end, objects);
                has_grown = true;
            }
        }
        let object = |(stripe, parity)| self.parity_object(stripe, &parity);
        if has_grown {
            self.objects.put_all(parities.into_iter().map(object).collect())
        } else {
            Ok(())
        }
    }

    /// New parity for the stripe of `slot`, if the old covers that pack and cannot mend it, and so
    /// can mend no other. There is none while a pack is lost that `is_wanted`, since the old parity
    /// would mend that if the others were put back.
    pub(super) fn parity_without(
        &self,
        slot: u64,
        is_wanted: impl Fn(u64) -> bool,
    ) -> Result<Option<Object>> {
        let stripe = self.stripe_of(slot);
        let old = self.parities(&[slot])?.remove(&stripe).unwrap_or_default();
        if !old.packs.contains_key(self.pack_of(slot).end())
            || absent_if_lost(self.read_or_mend(&[slot]).remove(0))?.is_some()
        {
            return Ok(None);
        }
        let (covered, mut new) = (Vec::from_iter(old.packs.into_keys()), Parity::default());
        for step in covered.chunks(STEP_PACKS) {
            self.sound_packs(step)?.into_iter().for_each(|(end, objects)| new.add(end, objects));
        }
        let is_whole = covered.iter().all(|&end| new.packs.contains_key(&end) || !is_wanted(end));
        Ok(is_whole.then(|| self.parity_object(stripe, &new)))
    }

    /// The same as [`read`](Self::read), but a lost pack is first made again from parity, if it can be.
    pub(crate) fn read_or_mend(&self, slots: &[u64]) -> Vec<Result<Records>> {
        let mut packs = self.read(slots);
        let is_lost =
            |it: &Result<_>| matches!(it, Err(ObjectError::Missing(_) | ObjectError::Corrupt(_)));
        let (lost, places): (Vec<u64>, Vec<_>) =
            slots.iter().zip(&mut packs).filter(|(_, it)| is_lost(it)).unzip();
        let parities = self.parities(&lost);
        for (slot, place) in lost.into_iter().zip(places) {
            let parities = parities.as_ref().map_err(Clone::clone);
            match parities.and_then(|all| self.mend(slot, &all[&self.stripe_of(slot)])) {
                Ok(Some(records)) => *place = Ok(records),
                Ok(None) => {}
                Err(error) => *place = Err(error),
            }
        }
        packs
    }

    /// Where the parity of the folder with `slot` is.
    pub(super) fn parity_folder_of(&self, slot: u64) -> String {
        self.name(&format!("parity/{:012}", folder_start(slot)))
    }

    /// Makes the pack of `slot` again, if the rest of its stripe is enough for that. It gives the
    /// records even if the store does not take them back, since it may be full or read-only.
    fn mend(&self, slot: u64, parity: &Parity) -> Result<Option<Records>> {
        let end = *self.pack_of(slot).end();
        let Some(lost) = parity.packs.get(&end) else { return Ok(None) };
        let mut sum = parity.sum.clone();
        let others = parity.packs.iter().filter(|(other, _)| **other != end);
        let others =
            Vec::from_iter(others.map(|(_, all)| all.iter().map(|it| it.0.clone()).collect()));
        for step in others.chunks(STEP_PACKS) {
            for objects in self.whole_objects(step)? {
                let Some(objects) = objects else { return Ok(None) };
                xor_into(&mut sum, &objects);
            }
        }
        let (mut rest, head) = (&sum[..], self.head_name(slot));
        let cut = |(name, length): &(String, u32)| {
            let bytes = rest.split_off(..*length as usize)?;
            (name.starts_with(&head) && unpack(name, bytes).is_ok())
                .then(|| (name.clone(), bytes.to_vec()))
        };
        let Some(objects) = lost.iter().map(cut).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let Some(records) = self.records_in(slot, &objects) else { return Ok(None) };
        if let Err(error) = self.objects.put_all(objects) {
            tracing::warn!(%error, "{head} was made again from parity, and cannot be written back");
        }
        Ok(Some(records))
    }

    /// The parity of each stripe that has any of `slots`. One that is lost covers nothing.
    fn parities(&self, slots: &[u64]) -> Result<BTreeMap<u64, Parity>> {
        let mut all =
            BTreeMap::from_iter(slots.iter().map(|&it| (self.stripe_of(it), Parity::default())));
        let found = self.fetch(all.keys().map(|&it| self.parity_name(it)).collect());
        for (parity, parts) in all.values_mut().zip(found) {
            let bytes = absent_if_lost(parts)?.and_then(|mut it| it.pop()).unwrap_or_default();
            *parity = borsh::from_slice(&bytes).unwrap_or_default();
        }
        Ok(all)
    }

    /// The objects of those packs that pass their checks, byte for byte as the store has them.
    fn sound_packs(&self, ends: &[u64]) -> Result<Vec<(u64, Vec<Object>)>> {
        let (mut sound, mut names) = (Vec::new(), Vec::new());
        for (&end, found) in ends.iter().zip(self.read(ends)) {
            if let Some(records) = absent_if_lost(found)? {
                sound.push(end);
                names.push(self.names_of(&records));
            }
        }
        let found = sound.into_iter().zip(self.whole_objects(&names)?);
        Ok(found.filter_map(|(end, objects)| Some((end, objects?))).collect())
    }

    /// The objects of each group of names, unless one of them is lost.
    fn whole_objects(&self, groups: &[Vec<String>]) -> Result<Vec<Option<Vec<Object>>>> {
        let wants = Vec::from_iter(groups.iter().flatten().cloned().map(Want::from));
        let mut found = self.objects.get_all(&wants).into_iter();
        let whole = |(name, bytes): (&String, Result<Vec<u8>>)| {
            bytes.and_then(|bytes| unpack(name, &bytes).map(|_| (name.clone(), bytes)))
        };
        let take = |names: &Vec<String>| {
            let objects = Vec::from_iter(names.iter().zip(&mut found).map(whole));
            absent_if_lost(objects.into_iter().collect())
        };
        groups.iter().map(take).collect()
    }

    /// A stripe is known by the last slot of its first pack.
    fn stripe_of(&self, slot: u64) -> u64 {
        let (first, end) = (*self.pack_of(folder_start(slot)).end(), *self.pack_of(slot).end());
        first.saturating_add(end.saturating_sub(first).checked_rem(self.stride()).unwrap_or(0))
    }

    fn packs_of(&self, stripe: u64) -> impl Iterator<Item = u64> + use<> {
        (stripe..=stripe.next_multiple_of(FOLDER_RECORDS)).step_by(self.stride() as usize)
    }

    /// How many slots apart the packs of one stripe are.
    fn stride(&self) -> u64 {
        if self.kind.shard.is_some() { SHARD_STRIPES } else { *self.pack_of(1).end() }
    }

    fn parity_object(&self, stripe: u64, parity: &Parity) -> Object {
        let name = self.parity_name(stripe);
        let bytes = pack(&name, [borsh::to_vec(parity).expect("it is in memory")]);
        (name, bytes)
    }

    fn parity_name(&self, stripe: u64) -> String {
        format!("{}/{stripe:012}", self.parity_folder_of(stripe))
    }
}

impl Parity {
    fn add(&mut self, end: u64, objects: Vec<Object>) {
        xor_into(&mut self.sum, &objects);
        let listed = objects.into_iter().map(|(name, bytes)| (name, bytes.len() as u32));
        self.packs.insert(end, listed.collect());
    }
}

/// Takes `objects` as one run of bytes, with zeros after it.
fn xor_into(sum: &mut Vec<u8>, objects: &[Object]) {
    let mut start = 0;
    for (_, bytes) in objects {
        sum.resize(sum.len().max(start + bytes.len()), 0);
        sum[start..].iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
        start += bytes.len();
    }
}

fn folder_start(slot: u64) -> u64 {
    slot.max(1).next_multiple_of(FOLDER_RECORDS).saturating_sub(FOLDER_RECORDS - 1)
}

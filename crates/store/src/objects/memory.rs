//! An object store in memory, which fails as it is told to.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

use super::{ObjectError, Objects, Result, Want};

/// How a [`MemoryObjects`] behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Weather {
    /// As it should.
    #[default]
    Fair,
    /// Every call fails, and has no effect.
    Down,
    /// Every write has its effect, and then fails, as if it had timed out.
    LosingAnswers,
    /// Every write succeeds, and has no effect.
    LosingWrites,
    /// Every read has a bit flipped.
    Garbling,
    /// No read finds anything, as in an empty mount point.
    Empty,
    /// Every write fails, and has no effect.
    Full,
    /// No listing finds anything, as through an endpoint that has the bucket's name.
    Unlisted,
    /// A call that has many objects fails, as if they had shared a slow link and timed out.
    Crowded,
}

/// The most objects of a call that does not fail while the store is [crowded](Weather::Crowded).
const MOST_IN_A_CROWD: usize = 8;

/// Its clones share their objects.
#[derive(Clone, Default)]
pub struct MemoryObjects(Arc<Mutex<Inner>>);

#[derive(Default)]
struct Inner {
    objects: BTreeMap<String, Vec<u8>>,
    weather: Weather,
    calls: u64,
}

impl MemoryObjects {
    /// Another handle to it.
    pub fn shared(&self) -> Arc<dyn Objects> {
        Arc::new(self.clone())
    }

    /// Sets how it behaves from now on.
    pub fn set_weather(&self, weather: Weather) {
        self.0.lock().weather = weather;
    }

    /// How many calls it has had. Each stands for one round trip.
    pub fn calls(&self) -> u64 {
        self.0.lock().calls
    }

    /// Looks at its objects, or tampers with them.
    pub fn with<T>(&self, act: impl FnOnce(&mut BTreeMap<String, Vec<u8>>) -> T) -> T {
        act(&mut self.0.lock().objects)
    }

    /// What `pick` makes of the rest of each name in `folder`.
    fn list(&self, folder: &str, pick: fn(&str) -> Option<&str>) -> Result<Vec<String>> {
        self.call(|inner| {
            let names = inner
                .objects
                .keys()
                .filter(|_| !matches!(inner.weather, Weather::Empty | Weather::Unlisted));
            let within = names.filter_map(|name| name.strip_prefix(folder)?.strip_prefix('/'));
            let mut listing = Vec::from_iter(within.filter_map(pick).map(String::from));
            listing.dedup();
            Ok(listing)
        })
    }

    fn call<T>(&self, act: impl FnOnce(&mut Inner) -> Result<T>) -> Result<T> {
        let mut inner = self.0.lock();
        inner.calls += 1;
        if inner.weather == Weather::Down { Err(down()) } else { act(&mut inner) }
    }
}

fn down() -> ObjectError {
    ObjectError::Unavailable("it does not answer".into())
}

impl Inner {
    fn ensure_room_for(&self, objects: usize) -> Result<()> {
        if self.weather == Weather::Crowded && objects > MOST_IN_A_CROWD {
            Err(down())
        } else {
            Ok(())
        }
    }

    fn get(&self, Want { name, range }: &Want) -> Result<Vec<u8>> {
        let found = self.objects.get(name).filter(|_| self.weather != Weather::Empty);
        let all = found.ok_or_else(|| ObjectError::Missing(name.clone()))?;
        let clamp = |offset: u64| all.len().min(offset as usize);
        let range = range.as_ref().map_or(0..all.len(), |it| clamp(it.start)..clamp(it.end));
        let mut bytes = all[range].to_vec();
        if self.weather == Weather::Garbling && !bytes.is_empty() {
            let at = self.calls.wrapping_mul(7919) as usize % bytes.len();
            bytes[at] ^= 1 << (self.calls % 8);
        }
        Ok(bytes)
    }
}

impl Objects for MemoryObjects {
    fn get_all(&self, wants: &[Want]) -> Vec<Result<Vec<u8>>> {
        let found = self.call(|inner| {
            inner.ensure_room_for(wants.len())?;
            Ok(wants.iter().map(|want| inner.get(want)).collect())
        });
        found.unwrap_or_else(|error| vec![Err(error); wants.len()])
    }

    fn put_all(&self, objects: Vec<(String, Vec<u8>)>) -> Result<()> {
        self.call(|inner| {
            inner.ensure_room_for(objects.len())?;
            if inner.weather == Weather::Full {
                return Err(ObjectError::Unavailable("it is full".into()));
            }
            if !matches!(inner.weather, Weather::LosingWrites | Weather::Empty) {
                inner.objects.extend(objects);
            }
            if inner.weather == Weather::LosingAnswers { Err(down()) } else { Ok(()) }
        })
    }

    fn folders(&self, folder: &str) -> Result<Vec<String>> {
        self.list(folder, |rest| Some(rest.split_once('/')?.0))
    }

    fn files(&self, folder: &str) -> Result<Vec<String>> {
        self.list(folder, |rest| Some(rest).filter(|it| !it.contains('/')))
    }

    fn remove(&self, folder: &str) -> Result<()> {
        let prefix = format!("{folder}/");
        self.call(|inner| {
            inner.objects.retain(|name, _| !name.starts_with(&prefix));
            Ok(())
        })
    }
}

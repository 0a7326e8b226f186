//! Reading a call's body, and the memory that all bodies share.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes, HttpBody},
    http::{HeaderMap, StatusCode, header},
};
use http_body_util::BodyExt;
use kedge_teller::{Failure, limits::Limit};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use super::{Problem, Reason};

/// The largest body. A full batch with the longest keys and metadata takes under half of it.
const MAX_BODY_BYTES: usize = 4 << 20;
/// The most bytes of all the bodies that are being read or are kept.
const MAX_HELD_BYTES: usize = 1 << 30;
/// How long a body may take to arrive.
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a refused caller gets to finish sending.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

/// Bytes are charged to their token as they arrive, and until the body is dropped. A token may hold
/// only as many as are left free, so it never takes the last. No body waits for room, since one that
/// waited would hold up the others on its HTTP/2 connection.
#[derive(Clone)]
pub(super) struct Bodies(Arc<Mutex<Room>>);

struct Room {
    free_bytes: usize,
    bytes_by_token: FxHashMap<u32, usize>,
}

/// As much of a body as has arrived.
struct Held {
    bodies: Bodies,
    token: u32,
    bytes: Vec<u8>,
}

impl Default for Bodies {
    fn default() -> Self {
        Self::with_room(MAX_HELD_BYTES)
    }
}

impl Bodies {
    fn with_room(free_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(Room { free_bytes, bytes_by_token: FxHashMap::default() })))
    }

    /// Reads all of `body`. JSON's `null` is no body, since generated clients send it for none.
    pub(super) async fn read(&self, token: u32, mut body: Body) -> Result<Bytes, Problem> {
        let held = Held { bodies: self.clone(), token, bytes: Vec::new() };
        match timeout(BODY_TIMEOUT, held.fill(&mut body)).await {
            Ok(Ok(held)) if held.bytes.trim_ascii() == b"null" => Ok(Bytes::new()),
            Ok(Ok(held)) => Ok(Bytes::from_owner(held)),
            Ok(Err(problem)) => {
                discard(body).await;
                Err(problem)
            }
            Err(_) => {
                let detail = format!("the body did not arrive within {BODY_TIMEOUT:?}");
                Err(Problem::new(Reason::Unavailable, detail)
                    .with_status(StatusCode::REQUEST_TIMEOUT))
            }
        }
    }
}

impl Held {
    async fn fill(mut self, body: &mut Body) -> Result<Self, Problem> {
        loop {
            let announced = body.size_hint().lower();
            if announced.saturating_add(self.bytes.len() as u64) > MAX_BODY_BYTES as u64 {
                return Err(Problem::new(Reason::TooLarge, "a body can have at most 4 MiB"));
            }
            let Some(frame) = body.frame().await else { return Ok(self) };
            let frame = frame.map_err(|_| Problem::malformed("the body broke off"))?;
            if let Some(data) = frame.data_ref() {
                self.push(data)?;
            }
        }
    }

    fn push(&mut self, data: &[u8]) -> Result<(), Failure> {
        let mut room = self.bodies.0.lock();
        let own_bytes = room.bytes_by_token.get(&self.token).unwrap_or(&0) + data.len();
        if own_bytes + data.len() > room.free_bytes {
            return Err(Failure::Full(Limit::Open));
        }
        room.free_bytes -= data.len();
        room.bytes_by_token.insert(self.token, own_bytes);
        drop(room);
        self.bytes.extend_from_slice(data);
        Ok(())
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let mut room = self.bodies.0.lock();
        room.free_bytes += self.bytes.len();
        let own_bytes = room.bytes_by_token.remove(&self.token).unwrap_or(0) - self.bytes.len();
        if own_bytes > 0 {
            room.bytes_by_token.insert(self.token, own_bytes);
        }
    }
}

/// Refuses a body that is compressed, or has any other coding that the server has not undone.
pub(super) fn check_encoding(headers: &HeaderMap) -> Result<(), Problem> {
    for name in [header::CONTENT_ENCODING, header::TRANSFER_ENCODING] {
        let codings =
            headers.get_all(&name).iter().flat_map(|it| it.as_bytes().split(|&it| it == b','));
        let is_plain = |coding: &[u8]| {
            ["", "identity", "chunked"].iter().any(|it| coding.eq_ignore_ascii_case(it.as_bytes()))
        };
        if let Some(coding) = codings.map(<[u8]>::trim_ascii).find(|it| !is_plain(it)) {
            let coding = coding.escape_ascii();
            let detail =
                format!("the {name} `{coding}` is not supported; send the body as plain JSON");
            return Err(Problem::new(Reason::UnsupportedEncoding, detail));
        }
    }
    Ok(())
}

/// Lets a refused caller finish sending. Many clients show a reset, and not the answer, if it comes sooner.
pub(super) async fn discard(mut body: Body) {
    _ = timeout(DISCARD_TIMEOUT, async { while let Some(Ok(_)) = body.frame().await {} }).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_token_is_refused_at_half_of_the_room_until_its_bodies_are_dropped() {
        let bodies = Bodies::with_room(1000);
        let read = async |token| bodies.read(token, Body::from(vec![b' '; 100])).await;
        let mut kept = Vec::new();
        while let Ok(body) = read(1).await {
            kept.push(body);
        }
        assert_eq!(kept.len(), 5);
        assert!(read(2).await.is_ok());
        kept.pop();
        assert!(read(1).await.is_ok());
        drop(kept);
        let room = bodies.0.lock();
        assert_eq!((room.free_bytes, room.bytes_by_token.len()), (1000, 0));
    }
}

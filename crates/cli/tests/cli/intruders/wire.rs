//! Just enough HTTP/2 to send half of a request, or to leave a reply unread.

use std::{
    collections::{HashMap, HashSet},
    io::{self, Read, Write},
    net::TcpStream,
    time::Duration,
};

use kedge_client::Token;
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, pem::PemObject},
};

use crate::common::Dev;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
/// A kind of frame that HTTP/2 does not define, and so has its receiver ignore.
const IGNORED: u8 = 0xee;
const FRAME_BYTES: usize = 16_384;
const FIRST_WINDOW: usize = 65_535;
/// A node that is silent for this long is taken to want no more.
const SILENCE: Duration = Duration::from_secs(3);

/// A connection to a node's client port. It gives the node no window, so no reply's body can leave.
/// The node is free to refuse any call or to hang up, so nothing here fails.
pub(crate) struct Wire {
    tls: StreamOwned<ClientConnection, TcpStream>,
    is_broken: bool,
    next: u32,
    first_window: usize,
    /// What may be sent on each open call, and at 0 on the connection.
    windows: HashMap<u32, usize>,
    unanswered: HashSet<u32>,
}

impl Wire {
    pub(crate) fn to(dev: &Dev, node: &str) -> Self {
        let mut wire = Self::unsettled(dev, node);
        wire.settle();
        wire
    }

    /// One that has not read the node's settings, and so has not acknowledged them.
    pub(crate) fn unsettled(dev: &Dev, node: &str) -> Self {
        let (cluster, mut roots) = (dev.cluster(), RootCertStore::empty());
        roots.add(CertificateDer::from_pem_slice(cluster.authority.as_bytes()).unwrap()).unwrap();
        kedge_node::prefer_cheap_handshakes();
        let provider = CryptoProvider::get_default().unwrap().clone();
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = vec![b"h2".to_vec()];
        let tls = ClientConnection::new(config.into(), node.to_owned().try_into().unwrap());
        let socket = TcpStream::connect(&cluster.nodes[&node.parse().unwrap()]).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.set_read_timeout(Some(SILENCE)).unwrap();
        socket.set_write_timeout(Some(SILENCE)).unwrap();
        let mut wire = Self {
            tls: StreamOwned::new(tls.unwrap(), socket),
            is_broken: false,
            next: 1,
            first_window: FIRST_WINDOW,
            windows: [(0, FIRST_WINDOW)].into(),
            unanswered: HashSet::new(),
        };
        wire.is_broken = wire.tls.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").is_err();
        wire.write(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
        wire
    }

    /// Sends a gRPC call's headers, and gives its number.
    pub(crate) fn open(&mut self, path: &str, token: Option<&Token>) -> u32 {
        self.open_with(path, token, &[])
    }

    pub(crate) fn open_with(
        &mut self,
        path: &str,
        token: Option<&Token>,
        more: &[(&str, &str)],
    ) -> u32 {
        let bearer = token.map(|token| format!("Bearer {token}"));
        let usual = [(":method", "POST"), (":scheme", "https"), (":path", path)];
        let usual = usual.into_iter().chain([("content-type", "application/grpc")]);
        let bearer = bearer.as_deref().map(|it| ("authorization", it));
        let mut block = Vec::new();
        for (name, value) in usual.chain(bearer).chain(more.iter().copied()) {
            block.push(0);
            for text in [name, value] {
                match text.len().checked_sub(127) {
                    None => block.push(text.len() as u8),
                    Some(rest) => block.extend([127].into_iter().chain(varint(rest as u64))),
                }
                block.extend(text.as_bytes());
            }
        }
        let call = self.next;
        self.next += 2;
        self.unanswered.insert(call);
        self.windows.insert(call, self.first_window);
        self.write(HEADERS, 4, call, &block);
        call
    }

    /// Makes a call whose path the node is to remember, and fills the buffer that it comes in.
    pub(crate) fn index_path(&mut self) {
        self.write(HEADERS, 5, self.next, &[0x82, 0x87, 0x44, 1, b'/']);
        self.next += 2;
        self.write(IGNORED, 0, 0, &[0; FRAME_BYTES]);
    }

    /// Makes a call with the path that was last remembered, as the node's settings forbid.
    pub(crate) fn recall_path(&mut self) {
        self.write(HEADERS, 5, self.next, &[0x82, 0x87, 0xbe]);
        self.next += 2;
    }

    /// Has a long header remembered, and then makes `count` calls that each recall it four times.
    pub(crate) fn recall_long_header(&mut self, count: u32) {
        let long = [&[0x82, 0x87, 0x84, 0x7a, 127][..], &varint(3900 - 127), &[b'a'; 3900]];
        self.write(HEADERS, 5, self.next, &long.concat());
        self.next += 2;
        self.burst(count, &[0xbe; 4]);
    }

    /// Empties the table, as the node's settings ask, and then makes `count` calls that each name
    /// one of the standard's own headers 250 times.
    pub(crate) fn repeat_standard_header(&mut self, count: u32) {
        self.write(HEADERS, 5, self.next, &[0x20, 0x82, 0x87, 0x84]);
        self.next += 2;
        self.burst(count, &[0x90; 250]);
    }

    /// Makes `count` calls in one write, so that the node finds them all waiting.
    fn burst(&mut self, count: u32, more_fields: &[u8]) {
        let fields = [&[0x82, 0x87, 0x84], more_fields].concat();
        let calls = (0..count).map(|nth| self.next + 2 * nth);
        let frames = Vec::from_iter(calls.flat_map(|call| frame(HEADERS, 5, call, &fields)));
        self.next += 2 * count;
        self.is_broken = self.is_broken || self.tls.write_all(&frames).is_err();
    }

    /// As [`index_path`](Self::index_path), in a frame that only a server may send. A second path
    /// makes it malformed, which is the fault of one call and not of the connection.
    pub(crate) fn promise_path(&mut self) {
        self.write(PUSH_PROMISE, 4, self.next, &[0, 0, 0, 2, 0x44, 1, b'/', 0x84]);
        self.next += 2;
        self.write(IGNORED, 0, 0, &[0; FRAME_BYTES]);
    }

    /// Sends headers that claim one byte more of padding than they have.
    pub(crate) fn pad_falsely(&mut self) {
        self.write(HEADERS, 5 | 8, self.next, &[1]);
        self.next += 2;
    }

    /// Tells whether the node took it all.
    pub(crate) fn send(&mut self, call: u32, mut bytes: &[u8]) -> bool {
        while !bytes.is_empty() && !self.is_broken {
            let Some(&window) = self.windows.get(&call) else { return false };
            let length = bytes.len().min(FRAME_BYTES).min(window).min(self.windows[&0]);
            if length == 0 {
                if self.read().is_err() {
                    return false;
                }
                continue;
            }
            [0, call].iter().for_each(|it| *self.windows.get_mut(it).unwrap() -= length);
            self.write(DATA, 0, call, &bytes[..length]);
            bytes = &bytes[length..];
        }
        !self.is_broken
    }

    /// The same, followed by enough that means nothing to fill a buffer of the node's.
    pub(crate) fn send_padded(&mut self, call: u32, bytes: &[u8]) -> bool {
        let is_taken = self.send(call, bytes);
        self.write(IGNORED, 0, 0, &[0; FRAME_BYTES]);
        is_taken
    }

    /// Sends a short message, which ends the request.
    pub(crate) fn finish(&mut self, call: u32, message: &[u8]) {
        let bytes = framed(message);
        if self.windows[&0] >= bytes.len() {
            *self.windows.get_mut(&0).unwrap() -= bytes.len();
            self.write(DATA, 1, call, &bytes);
        }
    }

    /// Ends a request.
    pub(crate) fn end(&mut self, call: u32) {
        self.write(DATA, 1, call, &[]);
    }

    /// Waits until the node has read all that was sent, and tells whether it has.
    pub(crate) fn settle(&mut self) -> bool {
        self.write(PING, 0, 0, &[0; 8]);
        while !self.is_broken {
            match self.read() {
                Ok((PING, 1)) => return true,
                Ok(_) => {}
                Err(_) => break,
            }
        }
        false
    }

    /// Waits until the node has begun to answer every call, or is silent.
    pub(crate) fn await_answers(&mut self) {
        while !self.unanswered.is_empty() && self.read().is_ok() {}
    }

    fn write(&mut self, kind: u8, flags: u8, call: u32, payload: &[u8]) {
        let frame = frame(kind, flags, call, payload);
        self.is_broken = self.is_broken || self.tls.write_all(&frame).is_err();
    }

    /// Takes in one frame, and gives its kind and flags.
    fn read(&mut self) -> io::Result<(u8, u8)> {
        let number = |bytes: &[u8]| bytes.iter().fold(0, |sum, &it| sum << 8 | it as usize);
        let mut head = [0; 9];
        self.tls.read_exact(&mut head)?;
        let (kind, flags, call) = (head[3], head[4], number(&head[5..]) as u32);
        let mut payload = vec![0; number(&head[..3])];
        self.tls.read_exact(&mut payload)?;
        if matches!(kind, HEADERS | RESET) {
            self.unanswered.remove(&call);
        }
        match (kind, flags & 1) {
            (SETTINGS, 0) => {
                let window = payload.chunks(6).find(|it| it[..2] == [0, 4]);
                self.first_window = window.map_or(self.first_window, |it| number(&it[2..]));
                self.write(SETTINGS, 1, 0, &[]);
            }
            (PING, 0) => self.write(PING, 1, 0, &payload),
            (WINDOW_UPDATE, _) => {
                self.windows.entry(call).and_modify(|it| *it += number(&payload));
            }
            (RESET, _) | (HEADERS, 1) => drop(self.windows.remove(&call)),
            _ => {}
        }
        Ok((kind, flags))
    }
}

fn frame(kind: u8, flags: u8, call: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &call.to_be_bytes(), payload].concat()
}

/// A message as gRPC sends it.
pub(crate) fn framed(message: &[u8]) -> Vec<u8> {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
}

/// A protobuf field that is a number.
pub(crate) fn number(field: u64, value: u64) -> Vec<u8> {
    [varint(field << 3), varint(value)].concat()
}

/// A protobuf field that is bytes, or a message.
pub(crate) fn bytes(field: u64, value: &[u8]) -> Vec<u8> {
    [&varint(field << 3 | 2)[..], &varint(value.len() as u64), value].concat()
}

fn varint(value: u64) -> Vec<u8> {
    if value < 128 {
        vec![value as u8]
    } else {
        [vec![value as u8 | 128], varint(value >> 7)].concat()
    }
}

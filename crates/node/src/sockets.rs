//! What the kernel knows about a TCP connection.

use std::{
    io::Read,
    net::{IpAddr, SocketAddr},
};

use kedge_host::Segments;
use socket2::{Domain, Protocol, Socket, Type};

// From Linux's netlink.h, sock_diag.h, inet_diag.h and tcp.h.
const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const INET_DIAG_INFO: u16 = 2;
const REQUEST_BYTES: u32 = 72;
const WQUEUE_OFFSET: usize = 76;
const ATTRIBUTES_OFFSET: usize = 88;
const TOTAL_RETRANS_OFFSET: usize = 100;
const BYTES_ACKED_OFFSET: usize = 120;
const DATA_SEGS_OUT_OFFSET: usize = 156;
const DSACK_DUPS_OFFSET: usize = 216;

/// A way to ask about connections, by their local and remote addresses.
///
/// `TCP_INFO` and `SIOCOUTQ` give the same figures, but only to unsafe code.
pub(crate) struct Diagnostics(Socket);

/// How much of what has been written to a connection the peer's machine has.
pub(crate) struct Delivery {
    pub(crate) acknowledged_bytes: u64,
    pub(crate) unacknowledged_bytes: u32,
}

impl Diagnostics {
    pub(crate) fn open() -> Option<Self> {
        let protocol = Some(Protocol::from(NETLINK_SOCK_DIAG));
        let open = || Socket::new(Domain::from(AF_NETLINK), Type::DGRAM, protocol).ok();
        let socket = cfg!(target_os = "linux").then(open)??;
        socket.set_nonblocking(true).ok()?;
        Some(Self(socket))
    }

    pub(crate) fn segments(&self, ends: [SocketAddr; 2]) -> Option<Segments> {
        let answer = self.ask(ends)?;
        let info = tcp_info(&answer)?;
        let field = |at| word(info, at);
        // A retransmission that the peer reports as a duplicate replaced nothing that was lost.
        let lost = field(TOTAL_RETRANS_OFFSET)?.saturating_sub(field(DSACK_DUPS_OFFSET)?);
        Some(Segments { sent: field(DATA_SEGS_OUT_OFFSET)?, lost })
    }

    pub(crate) fn delivery(&self, ends: [SocketAddr; 2]) -> Option<Delivery> {
        let answer = self.ask(ends)?;
        let acknowledged = tcp_info(&answer)?.get(BYTES_ACKED_OFFSET..)?.first_chunk()?;
        Some(Delivery {
            acknowledged_bytes: u64::from_ne_bytes(*acknowledged),
            unacknowledged_bytes: word(&answer, WQUEUE_OFFSET)?,
        })
    }

    /// The kernel has queued its answer by the time that the request is sent, so this never waits.
    fn ask(&self, ends: [SocketAddr; 2]) -> Option<Vec<u8>> {
        self.0.send(&request(ends)).ok()?;
        let mut answer = vec![0; 1024];
        let length = (&self.0).read(&mut answer).ok()?;
        answer.truncate(length);
        (short(&answer, 4)? == SOCK_DIAG_BY_FAMILY).then_some(answer)
    }
}

fn tcp_info(answer: &[u8]) -> Option<&[u8]> {
    let mut attributes = answer.get(ATTRIBUTES_OFFSET..)?;
    while short(attributes, 2)? != INET_DIAG_INFO {
        attributes =
            attributes.get(usize::from(short(attributes, 0)?).max(4).next_multiple_of(4)..)?;
    }
    attributes.get(4..short(attributes, 0)?.into())
}

fn short(bytes: &[u8], at: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(at..)?.first_chunk()?))
}

fn word(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_ne_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// An `nlmsghdr` and an `inet_diag_req_v2`, which ask about one TCP connection.
fn request(ends @ [local, _]: [SocketAddr; 2]) -> Vec<u8> {
    let family = i32::from(Domain::for_address(local)) as u8;
    let mut bytes = Vec::from(REQUEST_BYTES.to_ne_bytes());
    bytes.extend([SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST].map(u16::to_ne_bytes).as_flattened());
    bytes.extend([0; 8]); // No sequence number, and no sender.
    bytes.extend([family, i32::from(Protocol::TCP) as u8, 1 << (INET_DIAG_INFO - 1), 0]);
    bytes.extend([0xff; 4]); // In any state.
    bytes.extend(ends.map(|end| end.port().to_be_bytes()).as_flattened());
    for end in ends {
        match end.ip() {
            IpAddr::V4(address) => bytes.extend(address.octets().into_iter().chain([0; 12])),
            IpAddr::V6(address) => bytes.extend(address.octets()),
        }
    }
    bytes.extend([0; 4]); // On any interface.
    bytes.extend([0xff; 8]); // With any cookie.
    bytes
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{
        io::Write,
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn the_kernel_tells_how_many_segments_a_connection_has_sent() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut far_end, _) = listener.accept().unwrap();
        for _ in 0..7 {
            stream.write_all(b"x").unwrap();
            far_end.read_exact(&mut [0]).unwrap();
        }
        let ends = [stream.local_addr().unwrap(), stream.peer_addr().unwrap()];
        let read = Diagnostics::open().unwrap().segments(ends).unwrap();
        assert_eq!((read.sent, read.lost), (7, 0));
    }
}

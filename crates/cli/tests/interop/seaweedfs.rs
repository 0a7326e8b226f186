//! A real S3 server on loopback, behind a relay that can make it slow, down or corrupt.

use std::{
    fs,
    io::{Read, Write},
    net::{Ipv4Addr, Shutdown, TcpListener, TcpStream},
    path::PathBuf,
    process::{Command, Stdio},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use tempfile::TempDir;
use tokio::net::TcpSocket;

use crate::common::{Process, eventually};

pub(super) const KEY_ID: &str = "AKIDKEDGETESTONLY";
pub(super) const SECRET: &str = "kedge/test+only-0123456789";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fault {
    None,
    /// Each request is held up for so long.
    Slow(Duration),
    Down,
    /// A bit is flipped in whatever the server sends, except in its headers.
    Corrupt,
}

pub(super) struct S3 {
    _server: Process,
    _reserved: Vec<TcpSocket>,
    folder: TempDir,
    relay_port: u16,
    fault: Arc<Mutex<Fault>>,
}

fn listen() -> (TcpListener, u16) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let port = listener.local_addr().unwrap().port();
    (listener, port)
}

/// The server takes seconds to listen on all its ports. It can do so on one that is reserved like
/// this, and meanwhile the system gives that port to no other test.
fn reserve() -> (TcpSocket, u16) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    socket.set_reuseaddr(true).unwrap();
    let port = socket.local_addr().unwrap().port();
    (socket, port)
}

impl S3 {
    pub(super) fn start() -> Self {
        let folder = TempDir::new().unwrap();
        let credentials = serde_json::json!([{ "accessKey": KEY_ID, "secretKey": SECRET }]);
        let identity = serde_json::json!({ "name": "kedge", "credentials": credentials, "actions": ["Admin"] });
        let identities = serde_json::json!({ "identities": [identity] }).to_string();
        fs::write(folder.path().join("s3.json"), identities).unwrap();
        let text = format!("access_key_id = \"{KEY_ID}\"\nsecret_access_key = \"{SECRET}\"\n");
        fs::write(folder.path().join("credentials.toml"), text).unwrap();

        let mut weed = Command::new("weed");
        weed.args("server -s3 -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false".split(' '));
        weed.args("-s3.port.iceberg=0 -s3.config=s3.json -dir=. -volume.max=32".split(' '));
        weed.args("-master.volumeSizeLimitMB=64 -volume.minFreeSpace=64MiB".split(' '));
        weed.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        let flags = ["s3", "master", "volume", "filer"]
            .map(|it| [format!("-{it}.port"), format!("-{it}.port.grpc")]);
        let flags = flags.as_flattened();
        let (reserved, ports): (_, Vec<_>) = flags.iter().map(|_| reserve()).unzip();
        let port = ports[0];
        weed.args(flags.iter().zip(ports).map(|(flag, port)| format!("{flag}={port}")));
        let log = fs::File::create(folder.path().join("weed.log")).unwrap();
        weed.current_dir(&folder).stdout(Stdio::null()).stderr(log);
        let mut server = Process(weed.spawn().expect("these tests need SeaweedFS: see .ci/run"));
        eventually("the S3 server listens", || {
            let log = || fs::read_to_string(folder.path().join("weed.log"));
            assert_eq!(server.0.try_wait().unwrap(), None, "{:?}", log());
            TcpStream::connect((Ipv4Addr::LOCALHOST, port)).ok()
        });

        let ((relay, relay_port), fault) = (listen(), Arc::new(Mutex::new(Fault::None)));
        let shared = fault.clone();
        thread::spawn(move || {
            for client in relay.incoming().flatten() {
                let Ok(server) = TcpStream::connect((Ipv4Addr::LOCALHOST, port)) else { continue };
                for (from, to, is_answer) in [(&client, &server, false), (&server, &client, true)] {
                    let (ends, fault) =
                        ([from, to].map(|it| it.try_clone().unwrap()), shared.clone());
                    thread::spawn(move || pass_on(ends, is_answer, &fault));
                }
            }
        });
        Self { _server: server, _reserved: reserved, folder, relay_port, fault }
    }

    pub(super) fn set(&self, fault: Fault) {
        *self.fault.lock().unwrap() = fault;
    }

    pub(super) fn credentials(&self) -> PathBuf {
        self.folder.path().join("credentials.toml")
    }

    /// What points a node at it. The server makes the bucket at the first write.
    pub(super) fn settings(&self) -> [String; 3] {
        [
            "objects.url=s3://kedge/history".into(),
            format!("objects.endpoint=http://127.0.0.1:{}", self.relay_port),
            format!("objects.credentials={}", self.credentials().display()),
        ]
    }
}

fn pass_on([mut from, mut to]: [TcpStream; 2], is_answer: bool, fault: &Mutex<Fault>) {
    let mut buffer = vec![0; 1 << 20];
    to.set_nodelay(true).unwrap();
    while let Ok(length @ 1..) = from.read(&mut buffer) {
        let (bytes, fault) = (&mut buffer[..length], *fault.lock().unwrap());
        match fault {
            Fault::Down => break,
            Fault::Slow(delay) if is_answer && bytes.starts_with(b"HTTP/") => thread::sleep(delay),
            Fault::Corrupt if is_answer && !bytes.ends_with(b"\r\n") => bytes[length - 1] ^= 1,
            _ => {}
        }
        if to.write_all(bytes).is_err() {
            break;
        }
    }
    [from, to].iter().for_each(|it| drop(it.shutdown(Shutdown::Both)));
}

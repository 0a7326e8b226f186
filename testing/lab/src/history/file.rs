//! A history's file: an LZ4 frame that holds [`MAGIC`], each operation as `Some`, and then `None`.

use std::{
    fs::File,
    io::{self, BufReader, Read, Write},
    iter,
    path::Path,
    sync::mpsc::{self, SyncSender},
    thread::{self, JoinHandle},
};

use borsh::BorshDeserialize;
use kedge_files::{OutputKind, starts_with};
use lz4_flex::frame::{FrameDecoder, FrameEncoder};
use parking_lot::Mutex;

use super::Operation;

const MAGIC: [u8; 16] = *b"kedge history 2\n";
/// With this many operations waiting for the disk, clients wait too.
const QUEUE_OPERATIONS: usize = 1 << 16;

const HISTORY: OutputKind = OutputKind {
    name: "a history",
    recognises: |file| starts_with(FrameDecoder::new(file), MAGIC),
};

/// Writes a history, on a thread of its own.
pub struct Writer {
    queue: SyncSender<Option<Operation>>,
    thread: Mutex<Option<JoinHandle<io::Result<u64>>>>,
}

impl Writer {
    /// Begins a file.
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut file = FrameEncoder::new(HISTORY.create(path).map_err(|error| error.source)?);
        let (queue, operations) = mpsc::sync_channel(QUEUE_OPERATIONS);
        let thread = thread::spawn(move || {
            let mut count = 0;
            file.write_all(&MAGIC)?;
            while let Ok(operation @ Some(_)) = operations.recv() {
                file.write_all(&borsh::to_vec(&operation)?)?;
                count += 1;
            }
            borsh::to_writer(&mut file, &None::<Operation>)?;
            file.finish()?;
            Ok(count)
        });
        Ok(Self { queue, thread: Mutex::new(Some(thread)) })
    }

    /// Adds an operation. If that fails, [`finish`](Self::finish) says so.
    pub fn push(&self, operation: Operation) {
        let _ = self.queue.send(Some(operation));
    }

    /// Ends the file, and gives the number of operations in it.
    pub fn finish(&self) -> io::Result<u64> {
        let _ = self.queue.send(None);
        let thread = self.thread.lock().take().ok_or(io::Error::other("it is finished already"))?;
        thread.join().map_err(|_| io::Error::other("the writer panicked"))?
    }
}

/// The operations in a file, one at a time. A file that was cut short ends in an error.
pub fn read(path: &Path) -> io::Result<impl Iterator<Item = io::Result<Operation>> + use<>> {
    let mut file = BufReader::new(FrameDecoder::new(File::open(path)?));
    let mut magic = [0; MAGIC.len()];
    file.read_exact(&mut magic)?;
    if magic != MAGIC {
        return Err(io::Error::other("it is not a history, or is of another version"));
    }
    Ok(iter::from_fn(move || Option::deserialize_reader(&mut file).transpose()))
}

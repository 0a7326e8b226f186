//! Merging neighbouring runs into one file, a bounded step at a time.

use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::builder::Builder;
use super::filter::Census;
use super::page::{Segment, damage};
use super::run::{Label, READ_AHEAD_PAGES, Run, Source};
use crate::disk::remove_if_present;
use crate::{Disk, DiskFile, frame};

/// Added to the name of a run until it is whole and durable.
pub(super) const DRAFT: &str = ".draft";

pub(super) enum MergeError {
    Input(Arc<Run>, io::Error),
    Output(io::Error),
}

pub(super) struct Merge {
    pub(super) label: Label,
    /// Oldest first.
    inputs: Vec<Leaves>,
    /// Each input's next hash, and its position among the inputs. Of equal hashes, the oldest is first.
    heads: BinaryHeap<Reverse<(u64, usize)>>,
    builder: Builder,
    /// It is made by the first step.
    file: Option<Arc<dyn DiskFile>>,
    /// About how much more it will write.
    pub(super) remaining_bytes: u64,
}

impl Merge {
    pub(super) fn new(label: Label, page_bytes: usize, inputs: Vec<Arc<Run>>) -> Self {
        let census = inputs.iter().fold(Census::default(), |census, run| census.join(&run.census));
        Self {
            builder: Builder::new(label.clone(), page_bytes, census),
            label,
            remaining_bytes: inputs.iter().map(|run| run.size_bytes).sum(),
            inputs: inputs.into_iter().map(Leaves::new).collect(),
            heads: BinaryHeap::new(),
            file: None,
        }
    }

    pub(super) fn inputs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.inputs.iter().map(|leaves| &leaves.run)
    }

    pub(super) fn draft_name(&self) -> String {
        format!("{}{DRAFT}", self.label.name)
    }

    /// Writes and syncs about `step_bytes`, and tells whether the run is now durable under its name.
    /// After a failure the merge must be dropped.
    pub(super) fn step(&mut self, disk: &dyn Disk, step_bytes: u64) -> Result<bool, MergeError> {
        let file = self.file.clone().map_or_else(|| self.begin(disk), Ok)?;
        if let [Leaves { run, .. }] = &self.inputs[..]
            && let Source::Memory(bytes) = run.source.clone()
        {
            return self.copy(disk, &*file, &bytes, step_bytes).map_err(MergeError::Output);
        }
        while self.builder.pending_bytes() < step_bytes
            && let Some(mut head) = self.heads.peek_mut()
        {
            let Reverse((hash, nth)) = *head;
            let input = &mut self.inputs[nth];
            let rows = &input.buffer[input.rows.clone()];
            self.builder.push(Segment { hash, rows }).map_err(|error| input.blame(error))?;
            match input.advance().map_err(|error| input.blame(error))? {
                Some(next) => *head = Reverse((next, nth)),
                None => drop(PeekMut::pop(head)),
            }
        }
        self.write(disk, &*file).map_err(MergeError::Output)
    }

    fn begin(&mut self, disk: &dyn Disk) -> Result<Arc<dyn DiskFile>, MergeError> {
        for (nth, input) in self.inputs.iter_mut().enumerate() {
            let first = input.advance().map_err(|error| input.blame(error))?;
            self.heads.extend(first.map(|hash| Reverse((hash, nth))));
        }
        let draft = self.draft_name();
        let file = remove_if_present(disk, &draft).and_then(|()| disk.create(&draft));
        Ok(self.file.insert(file.map_err(MergeError::Output)?).clone())
    }

    fn write(&mut self, disk: &dyn Disk, file: &dyn DiskFile) -> io::Result<bool> {
        let is_done = self.heads.is_empty();
        if is_done {
            self.builder.finish()?;
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(self.builder.pending_bytes());
        self.builder.drain_into(file)?;
        self.commit(disk, file, is_done)
    }

    /// A lone run in memory has the very bytes that its file is to have.
    fn copy(
        &mut self,
        disk: &dyn Disk,
        file: &dyn DiskFile,
        bytes: &[u8],
        step_bytes: u64,
    ) -> io::Result<bool> {
        let offset = bytes.len() as u64 - self.remaining_bytes;
        let length = self.remaining_bytes.min(step_bytes);
        file.write_at(offset, &bytes[offset as usize..][..length as usize])?;
        self.remaining_bytes -= length;
        self.commit(disk, file, self.remaining_bytes == 0)
    }

    fn commit(&self, disk: &dyn Disk, file: &dyn DiskFile, is_done: bool) -> io::Result<bool> {
        file.sync()?;
        if is_done {
            disk.rename(&self.draft_name(), &self.label.name)?;
            disk.sync_folder()?;
        }
        Ok(is_done)
    }
}

/// Reads a run's segments in order.
pub(super) struct Leaves {
    run: Arc<Run>,
    buffer: Vec<u8>,
    /// The numbers of the pages in the buffer.
    buffered: Range<u64>,
    next_page: u64,
    /// Where in the buffer the present segment's rows are, and where its page's payload ends.
    rows: Range<usize>,
    page_end: usize,
}

impl Leaves {
    pub(super) fn new(run: Arc<Run>) -> Self {
        let next_page = run.tree_pages.start;
        Self { run, buffer: Vec::new(), buffered: 0..0, next_page, rows: 0..0, page_end: 0 }
    }

    fn blame(&self, error: io::Error) -> MergeError {
        MergeError::Input(self.run.clone(), error)
    }

    /// The rows of the present segment.
    pub(super) fn rows(&self) -> &[u8] {
        &self.buffer[self.rows.clone()]
    }

    /// Goes on to the next segment, and gives its hash.
    pub(super) fn advance(&mut self) -> io::Result<Option<u64>> {
        while self.rows.end == self.page_end {
            if self.next_page >= self.run.tree_pages.end {
                return Ok(None);
            }
            self.turn_page()?;
        }
        let mut rest = &self.buffer[self.rows.end..self.page_end];
        let segment = Segment::take(&mut rest)?;
        let end = self.page_end - rest.len();
        self.rows = end - segment.rows.len()..end;
        Ok(Some(segment.hash))
    }

    fn turn_page(&mut self) -> io::Result<()> {
        let (number, paging) = (self.next_page, self.run.paging);
        if !self.buffered.contains(&number) {
            self.buffered = number..self.run.tree_pages.end.min(number + READ_AHEAD_PAGES);
            self.buffer.resize(paging.offset(self.buffered.end - number) as usize, 0);
            self.run.source.read_at(paging.offset(number), &mut self.buffer)?;
        }
        let start = paging.offset(number - self.buffered.start) as usize;
        let payload = paging.check(&self.buffer[start..start + paging.page_bytes], number)?;
        if *payload.first().ok_or_else(damage)? == 0 {
            let start = start + frame::OVERHEAD_BYTES;
            (self.rows, self.page_end) = (start + 1..start + 1, start + payload.len());
        }
        self.next_page += 1;
        Ok(())
    }
}

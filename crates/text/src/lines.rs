//! Cuts text into lines, without waiting for more input than the line itself.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs_io::DecodeReaderBytes;

use crate::{BadRow, Flaw, decode};

/// The longest line that is read. A longer one is an error, and ends the reading.
pub const MAX_LINE_BYTES: usize = 1 << 16;

pub(crate) struct Lines<R> {
    input: BufReader<DecodeReaderBytes<R, Vec<u8>>>,
    /// The number of the line that was read last.
    pub(crate) number: u64,
    /// The byte that ended that line, if it had a line break.
    pub(crate) line_break: Option<u8>,
    has_failed: bool,
}

impl<R: Read> Lines<R> {
    pub(crate) fn new(input: R) -> Self {
        let input = BufReader::with_capacity(MAX_LINE_BYTES, decode(input));
        Self { input, number: 0, line_break: None, has_failed: false }
    }

    /// Appends the next line to `text`, without its line break. Gives false at the end of the input.
    pub(crate) fn append_to(&mut self, text: &mut Vec<u8>) -> Result<bool, BadRow> {
        if self.has_failed {
            return Ok(false);
        }
        self.number += 1;
        let found = self.find_end(text);
        self.has_failed = found.is_err();
        found.map_err(|flaw| BadRow { line: self.number, flaw })
    }

    fn find_end(&mut self, text: &mut Vec<u8>) -> Result<bool, Flaw> {
        let start = text.len();
        loop {
            let buffer = match self.input.fill_buf() {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                filled => filled.map_err(|error| Flaw::Unreadable(error.to_string()))?,
            };
            if self.line_break.take() == Some(b'\r') && buffer.first() == Some(&b'\n') {
                self.input.consume(1);
                continue;
            }
            if buffer.is_empty() {
                return Ok(text.len() > start);
            }
            let length = buffer.iter().position(is_line_break).unwrap_or(buffer.len());
            // A workbook has such bytes, and so has UTF-16 with no byte order mark.
            if buffer[..length].contains(&0) {
                return Err(Flaw::NotText);
            }
            text.extend_from_slice(&buffer[..length]);
            if text.len() > MAX_LINE_BYTES {
                return Err(Flaw::TooLong);
            }
            self.line_break = buffer.get(length).copied();
            self.input.consume(length + usize::from(self.line_break.is_some()));
            if self.line_break.is_some() {
                return Ok(true);
            }
        }
    }
}

fn is_line_break(byte: &u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}

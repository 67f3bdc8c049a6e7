//! Input that counts its lines, which end with LF, CRLF or CR.

use std::io::{self, BufRead, Read};

pub(crate) struct Source<R> {
    input: R,
    /// The line of the last consumed byte.
    pub line: u64,
    last_byte: u8,
}

impl<R: BufRead> Source<R> {
    pub fn new(input: R) -> Self {
        Self { input, line: 0, last_byte: b'\n' }
    }

    pub fn fill_buffer(&mut self) -> io::Result<&[u8]> {
        self.input.fill_buf()
    }

    pub fn consume(&mut self, byte_count: usize) -> io::Result<()> {
        if byte_count > 0 {
            for &byte in &self.input.fill_buf()?[..byte_count] {
                let is_new_line =
                    self.last_byte == b'\n' || (self.last_byte == b'\r' && byte != b'\n');
                self.line += u64::from(is_new_line);
                self.last_byte = byte;
            }
            self.input.consume(byte_count);
        }
        Ok(())
    }

    /// Skips the bytes in `skipped`. Returns the next one, which it does not consume.
    pub fn skip_bytes(&mut self, skipped: &[u8]) -> io::Result<Option<u8>> {
        loop {
            match self.input.fill_buf()?.first() {
                Some(byte) if skipped.contains(byte) => self.consume(1)?,
                byte => return Ok(byte.copied()),
            }
        }
    }

    /// Returns the line of the next byte, which must not end a line.
    pub fn get_next_line(&self) -> u64 {
        self.line + u64::from(LINE_ENDS.contains(&self.last_byte))
    }

    /// Skips line ends. Returns the line of the next byte, or `None` at the end of the input.
    pub fn find_next_line(&mut self) -> io::Result<Option<u64>> {
        Ok(self.skip_bytes(LINE_ENDS)?.map(|_| self.get_next_line()))
    }
}

impl<R: BufRead> Read for Source<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.input.fill_buf()?.read(buffer)?;
        self.consume(byte_count).map(|()| byte_count)
    }
}

pub(crate) const LINE_ENDS: &[u8] = b"\r\n";

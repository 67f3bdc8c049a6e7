//! Secrets and small documents from the terminal, standard input and files.

use std::io::{BufRead, Read};

use anyhow::{Context, ensure};
use splitpass_client::MAX_PASSWORD_BYTES;
use splitpass_crypto::Zeroizing;

const MAX_TEXT_BYTES: usize = 64 << 10;
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Reads passwords and recovery codes.
pub struct SecretReader {
    is_stdin: bool,
    line_count: usize,
}

/// Reads all of `source` as UTF-8, without a byte-order mark.
pub(super) fn read_text(source: impl Read) -> anyhow::Result<Zeroizing<String>> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_TEXT_BYTES + 1));
    source.take(MAX_TEXT_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= MAX_TEXT_BYTES, "the input has more than {MAX_TEXT_BYTES} bytes");
    Ok(Zeroizing::new(decode_utf8(&bytes)?.trim_start_matches(BYTE_ORDER_MARK).to_owned()))
}

impl SecretReader {
    pub fn new(is_stdin: bool) -> Self {
        Self { is_stdin, line_count: 0 }
    }

    /// Reads one secret. `name` appears in the prompt and in errors.
    pub fn read_secret(&mut self, name: &str) -> anyhow::Result<Zeroizing<String>> {
        let bytes = self.read_bytes(name, MAX_PASSWORD_BYTES)?;
        let text = decode_utf8(&bytes).with_context(|| self.describe_line(name))?;
        Ok(Zeroizing::new(text.to_owned()))
    }

    /// As [`Self::read_secret`], for a secret in any encoding. It stops reading a line soon after
    /// `max_byte_count` bytes.
    pub fn read_bytes(
        &mut self,
        name: &str,
        max_byte_count: usize,
    ) -> anyhow::Result<Zeroizing<Vec<u8>>> {
        if self.is_stdin {
            self.line_count += 1;
            return read_line(self.line_count == 1, max_byte_count)
                .with_context(|| self.describe_line(name));
        }
        rpassword::prompt_password(format!("Enter the {name}: "))
            .map(|text| Zeroizing::new(text.into_bytes()))
            .with_context(|| format!("cannot prompt for the {name}; use --password-stdin"))
    }

    fn describe_line(&self, name: &str) -> String {
        format!("cannot read the {name} from line {} of standard input", self.line_count)
    }

    /// Reads a secret that is being set: twice, if the user types it.
    pub fn read_new_secret(&mut self, name: &str) -> anyhow::Result<Zeroizing<String>> {
        let secret = self.read_secret(name)?;
        ensure!(
            self.is_stdin || secret == self.read_secret(&format!("{name} again"))?,
            "the two entries of the {name} differ"
        );
        Ok(secret)
    }
}

fn read_line(is_first: bool, max_byte_count: usize) -> anyhow::Result<Zeroizing<Vec<u8>>> {
    let limit = BYTE_ORDER_MARK.len() + max_byte_count + "\r\n".len() + 1;
    let mut bytes = Zeroizing::new(Vec::with_capacity(limit));
    std::io::stdin().lock().take(limit as u64).read_until(b'\n', &mut bytes)?;
    ensure!(!bytes.is_empty(), "the input has ended");
    ensure!(bytes.len() < limit, "the line has more than {max_byte_count} bytes");
    let line = bytes.strip_suffix(b"\r\n").or(bytes.strip_suffix(b"\n")).unwrap_or(&bytes);
    let line = line.strip_prefix(BYTE_ORDER_MARK.as_bytes()).filter(|_| is_first).unwrap_or(line);
    Ok(Zeroizing::new(line.to_vec()))
}

fn decode_utf8(bytes: &[u8]) -> anyhow::Result<&str> {
    std::str::from_utf8(bytes).ok().context("the input is not UTF-8")
}

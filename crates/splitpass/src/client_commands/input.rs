//! Secrets and small documents from the terminal, standard input and files.

use std::io::{BufRead, Read};

use anyhow::{Context, ensure};
use splitpass_client::MAX_PASSWORD_BYTES;
use splitpass_crypto::Zeroizing;

const MAX_TEXT_BYTES: usize = 64 << 10;
const BYTE_ORDER_MARK: char = '\u{feff}';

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
        if self.is_stdin {
            self.line_count += 1;
            let line_number = self.line_count;
            return read_line(line_number == 1).with_context(|| {
                format!("cannot read the {name} from line {line_number} of standard input")
            });
        }
        rpassword::prompt_password(format!("Enter the {name}: "))
            .map(Zeroizing::new)
            .with_context(|| format!("cannot prompt for the {name}; use --password-stdin"))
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

fn read_line(is_first: bool) -> anyhow::Result<Zeroizing<String>> {
    let limit = BYTE_ORDER_MARK.len_utf8() + MAX_PASSWORD_BYTES + "\r\n".len() + 1;
    let mut bytes = Zeroizing::new(Vec::with_capacity(limit));
    std::io::stdin().lock().take(limit as u64).read_until(b'\n', &mut bytes)?;
    ensure!(!bytes.is_empty(), "the input has ended");
    ensure!(bytes.len() < limit, "the line has more than {MAX_PASSWORD_BYTES} bytes");
    let line = decode_utf8(&bytes)?;
    let line = line.strip_suffix("\r\n").or(line.strip_suffix('\n')).unwrap_or(line);
    let line = line.strip_prefix(BYTE_ORDER_MARK).filter(|_| is_first).unwrap_or(line);
    Ok(Zeroizing::new(line.to_owned()))
}

fn decode_utf8(bytes: &[u8]) -> anyhow::Result<&str> {
    std::str::from_utf8(bytes).ok().context("the input is not UTF-8")
}

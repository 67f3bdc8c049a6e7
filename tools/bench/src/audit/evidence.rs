//! Everything that an intruder can read in operators' directories.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, Result};
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use itertools::Itertools as _;
use memchr::memmem;
use regex::bytes::Regex;
use splitpass_protocol::AccountId;
use splitpass_protocol::cluster::OperatorKeys;
use splitpass_protocol::store::{Store as _, Table};
use splitpass_server::NodeConfig;
use splitpass_store::{DiskStore, StoreOptions};
use walkdir::WalkDir;

/// At least 32 bytes as hexadecimal digits, as base64, and as a list of decimal numbers.
static ENCODINGS: LazyLock<[Regex; 3]> = LazyLock::new(|| {
    [r"[0-9a-fA-F]{64,}", r"[0-9a-zA-Z+/_-]{43,}", r"(?-u)(\d{1,3}, ?){31,}\d{1,3}"]
        .map(|pattern| Regex::new(pattern).expect("the pattern is valid"))
});

#[derive(Default)]
pub(super) struct Evidence {
    pub(super) keys: Vec<OperatorKeys>,
    /// The account's rows at every node.
    pub(super) rows: BTreeSet<(Table, Vec<u8>)>,
    /// The bytes that the logs hold in a text encoding.
    pub(super) logged_values: BTreeSet<Vec<u8>>,
    /// Every file as it is on disk, with deleted rows and old log segments.
    files: Vec<Vec<u8>>,
}

impl Evidence {
    /// Reads every file under `directories`, and changes none.
    pub(super) fn collect(directories: &[PathBuf], account: &AccountId) -> Result<Self> {
        let mut evidence = Self::default();
        for entry in directories.iter().flat_map(WalkDir::new) {
            let entry = entry?;
            if entry.file_type().is_file() {
                let path = entry.path();
                evidence.add_file(path, account).with_context(|| path.display().to_string())?;
            }
        }
        Ok(evidence)
    }

    /// Iterates over each occurrence of `value`, with the bytes before it.
    pub(super) fn find_prefixes(&self, value: &[u8]) -> impl Iterator<Item = &[u8]> {
        let find = move |bytes| memmem::find_iter(bytes, value).map(move |offset| &bytes[..offset]);
        self.files.iter().chain(&self.logged_values).map(Vec::as_slice).flat_map(find)
    }

    /// Iterates over each distinct 32 bytes that could be a random key. One is all ASCII, or begins with
    /// four equal bytes, with a probability below 2^-23.
    pub(super) fn iter_key_candidates(&self) -> impl Iterator<Item = &[u8; 32]> {
        let values = self.files.iter().chain(&self.logged_values);
        let windows = values.flat_map(|value| value.array_windows::<32>());
        windows.filter(|it| it[..4] != [it[0]; 4] && !it.is_ascii()).unique()
    }

    fn add_file(&mut self, path: &Path, account: &AccountId) -> Result<()> {
        let bytes = fs::read(path)?;
        let text = str::from_utf8(&bytes).ok();
        self.keys.extend(text.and_then(|text| OperatorKeys::from_file_text(text).ok()));
        if path.extension().is_some_and(|extension| extension == "log") {
            self.add_logged_values(&bytes);
        }
        if path.ends_with("node.toml") {
            self.add_rows(&NodeConfig::load(path)?.files.data_directory, account)?;
        }
        self.files.push(bytes);
        Ok(())
    }

    fn add_logged_values(&mut self, log: &[u8]) {
        let [hex_runs, base64_runs, decimal_runs] = (ENCODINGS.each_ref())
            .map(|regex| regex.find_iter(log).map(|run| String::from_utf8_lossy(run.as_bytes())));
        let decode_base64 =
            |run: &str| STANDARD_NO_PAD.decode(run.replace('-', "+").replace('_', "/"));
        let decode_decimal = |run: &str| -> Option<Vec<u8>> {
            run.split(',').map(|number| number.trim().parse().ok()).collect()
        };
        self.logged_values.extend(hex_runs.flat_map(|run| hex::decode(&*run)));
        self.logged_values.extend(base64_runs.flat_map(|run| decode_base64(&run)));
        self.logged_values.extend(decimal_runs.flat_map(|run| decode_decimal(&run)));
    }

    /// Opens a copy of the store, because opening replays and changes the log.
    fn add_rows(&mut self, data_directory: &Path, account: &AccountId) -> Result<()> {
        let temporary_directory = tempfile::tempdir()?;
        let options = StoreOptions::new(temporary_directory.path().join("data"));
        for entry in WalkDir::new(data_directory) {
            let entry = entry?;
            let destination = options.directory.join(entry.path().strip_prefix(data_directory)?);
            match entry.file_type().is_dir() {
                true => fs::create_dir_all(destination)?,
                false => drop(fs::copy(entry.path(), destination)?),
            }
        }
        let store = DiskStore::open(&options)?;
        for table in Table::ALL {
            self.rows.extend(store.get(table, &account.0)?.map(|value| (table, value)));
        }
        Ok(())
    }
}

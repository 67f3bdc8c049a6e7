//! The table: an SQLite database of each user's algorithm, cost and salt. It holds no id and no
//! function of a digest. `docs/guide/import.md` specifies it.

use std::path::Path;
use std::time::{Duration, Instant};

use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, TransactionBehavior, params};
use splitpass_client_core::RowKey;

use crate::Error;
use crate::hash::Parameters;

/// In version 1, `pending` is a table. Every statement below works on both versions.
const FORMAT_VERSION: u32 = 2;

const BASE_SCHEMA: &str = "
    CREATE TABLE migration (format_version INTEGER NOT NULL, fingerprint BLOB NOT NULL);
    CREATE TABLE moved (key BLOB PRIMARY KEY) WITHOUT ROWID;";

/// When SQLite rebalances a B-tree, it leaves copies of rows in unused space, which `secure_delete`
/// does not overwrite. So each salt is appended to `parameters`, whose rows never move, and is
/// overwritten there with as many zeros. `journal/import.md` has the measurement.
const PENDING_SCHEMA: &str = "
    CREATE TABLE parameters (id INTEGER PRIMARY KEY, parameters TEXT NOT NULL);
    CREATE TABLE pending_keys (
        key BLOB PRIMARY KEY, id INTEGER NOT NULL, source INTEGER NOT NULL, line INTEGER NOT NULL
    ) WITHOUT ROWID;
    CREATE VIEW pending AS
        SELECT key, parameters, source, line FROM pending_keys CROSS JOIN parameters USING (id);
    CREATE TRIGGER insert_pending INSTEAD OF INSERT ON pending BEGIN
        INSERT INTO parameters VALUES (NULL, new.parameters);
        INSERT INTO pending_keys VALUES (new.key, last_insert_rowid(), new.source, new.line);
    END;
    CREATE TRIGGER update_pending INSTEAD OF UPDATE OF source, line ON pending BEGIN
        UPDATE pending_keys SET source = new.source, line = new.line WHERE key = old.key;
    END;
    CREATE TRIGGER delete_pending INSTEAD OF DELETE ON pending BEGIN
        UPDATE parameters SET parameters = zeroblob(length(parameters))
            WHERE id = (SELECT id FROM pending_keys WHERE key = old.key);
        DELETE FROM pending_keys WHERE key = old.key;
    END;";

const PRAGMAS: &str = "PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;";

const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(5);
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Table(Connection);

/// What the table holds for one user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Entry {
    /// The legacy account exists.
    Pending(Parameters, Origin),
    /// The legacy password must never work again. Nothing replaces this entry.
    Moved,
}

/// The input row that an entry came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Origin {
    pub source: i64,
    pub line: i64,
}

impl Table {
    /// Opens the table at `path`. If `may_create`, it initializes a missing or empty file, and
    /// upgrades a table of version 1 that no other connection has open.
    pub fn open(path: &Path, fingerprint: &[u8; 32], may_create: bool) -> Result<Self, Error> {
        let mut flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        flags.set(OpenFlags::SQLITE_OPEN_CREATE, may_create);
        let mut connection = Connection::open_with_flags(path, flags)?;
        connection.execute_batch(PRAGMAS)?;
        if may_create && !connection.prepare("SELECT 1 FROM sqlite_schema")?.exists([])? {
            // With a write-ahead log, logins read the table while an import writes it.
            connection.pragma_update(None, "journal_mode", "WAL")?;
            let transaction = connection.transaction()?;
            transaction.execute_batch(&[BASE_SCHEMA, PENDING_SCHEMA].concat())?;
            let values = params![FORMAT_VERSION, fingerprint];
            transaction.execute("INSERT INTO migration VALUES (?, ?)", values)?;
            transaction.commit()?;
        }
        let query = "SELECT format_version, fingerprint FROM migration";
        let (version, actual): (u32, Vec<u8>) =
            connection.query_one(query, [], |row| row.try_into())?;
        if !(1..=FORMAT_VERSION).contains(&version) {
            let reason = format!("its format_version is {version}; expected 1 to {FORMAT_VERSION}");
            return Err(Error::Table(reason));
        }
        if actual != fingerprint {
            return Err(Error::Table("it belongs to another migration key or cluster".to_owned()));
        }
        if may_create && version == 1 {
            drop(connection);
            return match upgrade_table(path) {
                Err(error) if error.sqlite_error_code() != Some(ErrorCode::DatabaseBusy) => {
                    Err(error.into())
                }
                _ => Self::open(path, fingerprint, false),
            };
        }
        Ok(Self(connection))
    }

    pub fn get_entry(&self, key: &RowKey) -> Result<Option<Entry>, Error> {
        // One statement reads both tables at one moment.
        let mut statement = self.0.prepare_cached(
            "SELECT parameters, source, line FROM pending WHERE key = ?1
             UNION ALL SELECT NULL, 0, 0 FROM moved WHERE key = ?1",
        )?;
        let row: Option<(Option<String>, _, _)> =
            statement.query_row([key], |row| row.try_into()).optional()?;
        row.map(|(text, source, line)| match text {
            Some(text) => Ok(Entry::Pending(parse_parameters(&text)?, Origin { source, line })),
            None => Ok(Entry::Moved),
        })
        .transpose()
    }

    /// Returns the first pending row at or after `key`, in cyclic order.
    pub fn find_next_pending(&self, key: &RowKey) -> Result<Option<(RowKey, Parameters)>, Error> {
        let query = "SELECT key, parameters FROM pending WHERE key >= ? ORDER BY key LIMIT 1";
        let mut statement = self.0.prepare_cached(query)?;
        for start in [key, &RowKey::default()] {
            let row: Option<(_, String)> =
                statement.query_row([start], |row| row.try_into()).optional()?;
            if let Some((key, text)) = row {
                return Ok(Some((key, parse_parameters(&text)?)));
            }
        }
        Ok(None)
    }

    /// Writes `entries` in one durable transaction. It undoes no move, and replaces only the
    /// parameters of a truncated digest.
    ///
    /// If it succeeds, no file has the salt of a user whom `entries` move.
    pub fn write_entries<'a>(
        &mut self,
        entries: impl IntoIterator<Item = &'a (RowKey, Entry)>,
    ) -> Result<(), Error> {
        let transaction = self.0.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let execute = |query, values: &[&dyn rusqlite::ToSql]| {
            transaction.prepare_cached(query).and_then(|mut statement| statement.execute(values))
        };
        let mut has_move = false;
        for (key, entry) in entries {
            if let Entry::Pending(parameters, Origin { source, line }) = entry {
                if let Some(truncated) = parameters.truncate_length() {
                    let query = "DELETE FROM pending WHERE key = ? AND parameters = ?";
                    execute(query, params![key, format_parameters(&truncated)])?;
                }
                let query = "UPDATE pending SET source = ?, line = ? WHERE key = ?";
                execute(query, params![source, line, key])?;
                let query = "INSERT INTO pending SELECT ?1, ?2, ?3, ?4
                             WHERE NOT EXISTS (SELECT 1 FROM moved WHERE key = ?1)
                             AND NOT EXISTS (SELECT 1 FROM pending WHERE key = ?1)";
                execute(query, params![key, format_parameters(parameters), source, line])?;
            } else {
                has_move = true;
                execute("INSERT OR IGNORE INTO moved VALUES (?)", params![key])?;
                execute("DELETE FROM pending WHERE key = ?", params![key])?;
            }
        }
        transaction.commit()?;
        // Until a checkpoint, the database file has the old page, and the log may have earlier ones.
        let query = "PRAGMA wal_checkpoint(TRUNCATE)";
        match has_move && self.0.query_one(query, [], |row| row.get(0))? {
            true => Err(Error::ErasureDelayed),
            false => Ok(()),
        }
    }

    /// Copies the write-ahead log into the table's file, so that a copy of that file is complete.
    ///
    /// SQLite does so by itself only when the last connection closes. The waiting modes would keep a
    /// running service from writing.
    pub fn checkpoint_log(&self) -> Result<(), Error> {
        let deadline = Instant::now() + CHECKPOINT_TIMEOUT;
        loop {
            let (is_busy, page_count, copied_count): (bool, i64, i64) =
                self.0.query_one("PRAGMA wal_checkpoint(PASSIVE)", [], |row| row.try_into())?;
            if !is_busy && copied_count == page_count {
                return Ok(());
            } else if Instant::now() >= deadline {
                let reason =
                    "a reader keeps the new rows in its -wal file; repeat the import later";
                return Err(Error::Table(reason.to_owned()));
            }
            std::thread::sleep(CHECKPOINT_INTERVAL);
        }
    }
}

/// Fails as busy if another connection has the table open, because the copy would block its writes.
fn upgrade_table(path: &Path) -> rusqlite::Result<()> {
    let connection = Connection::open(path)?;
    connection.busy_timeout(Duration::ZERO)?;
    // `secure_delete` overwrites the dropped table's pages, with the salts in their unused space.
    connection.execute_batch(&format!(
        "PRAGMA locking_mode = EXCLUSIVE; {PRAGMAS}
         BEGIN EXCLUSIVE; ALTER TABLE pending RENAME TO old_pending; {PENDING_SCHEMA}
         INSERT INTO pending SELECT * FROM old_pending; DROP TABLE old_pending;
         UPDATE migration SET format_version = {FORMAT_VERSION}; COMMIT"
    ))
}

fn format_parameters(parameters: &Parameters) -> String {
    serde_json::to_string(parameters).expect("all map keys are strings")
}

fn parse_parameters(text: &str) -> Result<Parameters, Error> {
    serde_json::from_str(text).map_err(|error| Error::Table(format!("a row is corrupt: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_file_keeps_the_salt_of_a_user_who_has_moved() {
        let directory = tempfile::tempdir().expect("a temporary directory");
        let mut table =
            Table::open(&directory.path().join("table"), &[1; 32], true).expect("opens");
        // Rows of unequal lengths in random order make SQLite move them between pages.
        let build_row = |index: usize| {
            let salt = format!("<{index:05}>{}", "x".repeat([0, 0, 90][index % 3]));
            let parameters = Parameters::Bcrypt { cost: 4, salt, is_prehashed: false };
            let digest = splitpass_crypto::compute_digest("key", &[&index.to_le_bytes()]);
            let key: RowKey = std::array::from_fn(|offset| digest.0[offset]);
            (key, Entry::Pending(parameters, Origin { source: 1, line: 2 }))
        };
        let rows: Vec<_> = (0..20_000).map(build_row).collect();
        table.write_entries(&rows).expect("writes");
        for moved_count in [10_000, 15_000] {
            let moves: Vec<_> =
                rows[..moved_count].iter().map(|row| (row.0, Entry::Moved)).collect();
            table.write_entries(&moves).expect("writes");
            let files = std::fs::read_dir(&directory).expect("lists");
            let read_file =
                |entry: std::io::Result<std::fs::DirEntry>| std::fs::read(entry?.path());
            let bytes =
                files.flat_map(|entry| read_file(entry).expect("reads")).collect::<Vec<_>>();
            let indices: std::collections::BTreeSet<usize> = (bytes.windows(7))
                .filter(|window| window[0] == b'<' && window[6] == b'>')
                .filter_map(|window| std::str::from_utf8(&window[1..6]).ok()?.parse().ok())
                .collect();
            assert_eq!(indices.range(..moved_count).count(), 0);
            assert_eq!(indices.len(), rows.len() - moved_count);
        }
    }

    /// Returns the fingerprint. Release 0.2.0 imported the first two rows of `hashes.jsonl`.
    fn write_version_1_table(path: &Path) -> [u8; 32] {
        std::fs::write(path, include_bytes!("../tests/data/version-1.table")).expect("writes");
        let connection = Connection::open(path).expect("opens");
        let query = "SELECT fingerprint FROM migration";
        connection.query_one(query, [], |row| row.get(0)).expect("reads")
    }

    /// Leaves a salt in a page's unused space, as a rebalancing does in some versions of SQLite.
    fn leave_deleted_salt(table: &Table) {
        let statements = "PRAGMA secure_delete = OFF; INSERT INTO moved VALUES (x'00');
            INSERT INTO pending VALUES (x'00', 'a salt that is deleted', 0, 0);
            DELETE FROM pending WHERE key = x'00'";
        table.0.execute_batch(statements).expect("writes");
    }

    fn has_deleted_salt(path: &Path) -> bool {
        std::fs::read(path).expect("reads").windows(7).any(|it| it == b"deleted")
    }

    #[test]
    #[should_panic(expected = "a table that no import has opened keeps a deleted salt")]
    fn known_issue_a_service_erases_the_deleted_salts_of_a_table_of_version_1() {
        let directory = tempfile::tempdir().expect("a temporary directory");
        let path = directory.path().join("table");
        let fingerprint = write_version_1_table(&path);
        let open_for_service = || Table::open(&path, &fingerprint, false).expect("opens");
        leave_deleted_salt(&open_for_service());
        drop(open_for_service());
        assert!(!has_deleted_salt(&path), "a table that no import has opened keeps a deleted salt");
    }

    #[test]
    fn an_import_upgrades_a_table_of_version_1_and_erases_its_deleted_salts() {
        let directory = tempfile::tempdir().expect("a temporary directory");
        let path = directory.path().join("table");
        let fingerprint = write_version_1_table(&path);
        let read_rows = |table: &Table| -> String {
            let query = "SELECT group_concat(hex(key) || parameters || source || line ORDER BY key)
                         || (SELECT group_concat(hex(key)) FROM moved) FROM pending";
            table.0.query_one(query, [], |row| row.get(0)).expect("reads")
        };
        let has_salt = || has_deleted_salt(&path);
        let table = Table::open(&path, &fingerprint, false).expect("opens");
        leave_deleted_salt(&table);
        let expected_rows = read_rows(&table);
        // While a service has the table open, the upgrade would block it.
        let other = Table::open(&path, &fingerprint, true).expect("opens");
        let query = "SELECT format_version FROM migration";
        assert_eq!(other.0.query_one(query, [], |row| row.get(0)), Ok(1));
        drop((table, other));
        assert!(has_salt());
        for _ in 0..2 {
            let table = Table::open(&path, &fingerprint, true).expect("opens");
            assert_eq!(read_rows(&table), expected_rows);
        }
        assert!(!has_salt());
    }

    #[test]
    fn a_table_of_version_1_works_unchanged() {
        let directory = tempfile::tempdir().expect("a temporary directory");
        let path = directory.path().join("table");
        let mut table = Table::open(&path, &write_version_1_table(&path), false).expect("opens");
        let (key, parameters) = table.find_next_pending(&[0; 16]).expect("reads").expect("a row");
        assert!(matches!(parameters, Parameters::Bcrypt { cost: 4, .. }));
        let entry = Entry::Pending(parameters, Origin { source: 1, line: 2 });
        table.write_entries(&[(key, Entry::Moved), ([0; 16], entry.clone())]).expect("writes");
        assert_eq!(table.get_entry(&key).expect("reads"), Some(Entry::Moved));
        assert_eq!(table.get_entry(&[0; 16]).expect("reads"), Some(entry));
        assert!(table.find_next_pending(&key).expect("reads").expect("a row").0 > key);
    }

    #[test]
    fn an_import_that_races_with_a_move_does_not_restore_the_row() {
        let directory = tempfile::tempdir().expect("a temporary directory");
        let mut table =
            Table::open(&directory.path().join("table"), &[1; 32], true).expect("opens");
        let parameters = Parameters::Bcrypt { cost: 4, salt: String::new(), is_prehashed: false };
        let pending = Entry::Pending(parameters.clone(), Origin { source: 1, line: 2 });
        let (moved_key, other_key) = ([9; 16], [3; 16]);
        let entries =
            [(moved_key, Entry::Moved), (moved_key, pending.clone()), (other_key, pending.clone())];
        table.write_entries(&entries).expect("writes");
        assert_eq!(table.get_entry(&moved_key).expect("reads"), Some(Entry::Moved));
        assert_eq!(table.get_entry(&other_key).expect("reads"), Some(pending));
        let next = table.find_next_pending(&moved_key).expect("reads");
        assert_eq!(next, Some((other_key, parameters)));
    }
}

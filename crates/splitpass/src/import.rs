//! `splitpass import`. `docs/guide/import.md` describes it.

use std::fs::File;
use std::io::Seek;
use std::num::NonZeroUsize;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_client::{Client, ClientConfig, NativeOptions, NativePlatform};
use splitpass_crypto::compute_digest;
use splitpass_import::{
    Error, FirebaseConfig, HashOptions, ImportEvent, ImportOptions, ImportSummary, LegacyAccounts,
    MigrationKey,
};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};
use splitpass_server::reserve_descriptors;
use splitpass_setup::files::{Access, create_file, parse_file};

use crate::arguments::ClusterFile;
use crate::enrollment::load_registrar_key;

/// How often progress is printed if standard error is not a terminal.
const LOG_PERIOD: Duration = Duration::from_secs(5);
/// A request to a slower operator outlasts its registration.
const REQUESTS_PER_ROW: usize = 2;
const SOCKETS_PER_ROW: u64 = (REQUESTS_PER_ROW * OPERATOR_COUNT) as u64;
/// The descriptors that are not sockets of requests.
const FILE_COUNT: u64 = 64;

/// The options of `splitpass import`.
#[derive(clap::Args)]
pub struct ImportArguments {
    /// CSV with the columns `id` and `hash`, JSON with those members, or an export of Keycloak,
    /// Firebase or ASP.NET Identity. It may be a pipe
    file: PathBuf,
    #[command(flatten)]
    migration: MigrationFiles,
    /// The private key of a registrar that cluster.json lists
    #[arg(long, value_name = "FILE")]
    registrar_key: PathBuf,
    #[command(flatten)]
    cluster: ClusterFile,
    /// The most registrations in progress. The import uses fewer while they delay each other
    #[arg(long, value_name = "COUNT", default_value = "2048")]
    concurrency: NonZeroUsize,
    /// Also accept digests of these lengths, which otherwise count as truncated
    #[arg(long, value_name = "BYTES", value_delimiter = ',')]
    digest_length: Vec<usize>,
    /// The password hash parameters of a Firebase project, as its console shows them
    #[arg(long, value_name = "FILE")]
    firebase_hash_config: Option<PathBuf>,
    /// Treat these columns as absent. Otherwise an unknown column, a second factor or a required
    /// action rejects its rows
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    ignore_columns: Vec<String>,
    /// Accept Keycloak's second factors, which the login service's import-users reads from this file
    #[arg(long)]
    with_factors: bool,
    /// Print the counts as one JSON object
    #[arg(long)]
    json: bool,
}

/// The provider's two files.
#[derive(clap::Args)]
pub struct MigrationFiles {
    /// The key that names the legacy accounts. The first import creates it
    #[arg(long, value_name = "FILE")]
    migration_key: PathBuf,
    /// The table of algorithms, costs and salts. The first import creates it
    #[arg(long, value_name = "PATH")]
    table: PathBuf,
}

/// Imports every valid row, and fails afterwards if it has rejected any.
pub fn run(arguments: ImportArguments) -> Result<()> {
    let input_name = arguments.file.display();
    let input = File::open(&arguments.file).with_context(|| format!("cannot open {input_name}"))?;
    let registrar_key = load_registrar_key(&arguments.registrar_key, &arguments.cluster)?;
    let descriptor_count = reserve_descriptors(
        (arguments.concurrency.get() as u64)
            .saturating_mul(SOCKETS_PER_ROW)
            .saturating_add(FILE_COUNT),
    )?;
    let concurrency = (descriptor_count.saturating_sub(FILE_COUNT) / SOCKETS_PER_ROW) as usize;
    let concurrency = NonZeroUsize::new(concurrency).unwrap_or(NonZeroUsize::MIN);
    let firebase =
        arguments.firebase_hash_config.as_deref().map(read_firebase_config).transpose()?;
    let hashes = HashOptions { digest_lengths: arguments.digest_length.clone(), firebase };
    let ignored_columns = arguments.ignore_columns.clone();
    let mut options = ImportOptions { concurrency, hashes, ignored_columns, ..Default::default() };
    options.imports_factors = arguments.with_factors;
    let (metadata, bar) = (input.metadata()?, ProgressBar::no_length());
    if metadata.is_file() {
        let identity = [metadata.ino(), metadata.size()].map(u64::to_le_bytes);
        let time = [metadata.ctime(), metadata.ctime_nsec()].map(i64::to_le_bytes);
        let parts = [identity.as_flattened(), time.as_flattened()];
        let digest = compute_digest("splitpass/1/import-source", &parts);
        options.source = u64::from_le_bytes(std::array::from_fn(|offset| digest.0[offset]));
        bar.set_length(metadata.size());
    }
    bar.set_style(ProgressStyle::with_template("{wide_bar} {msg}")?);

    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let max_connections_per_operator = REQUESTS_PER_ROW * concurrency.get();
    let platform =
        NativePlatform::new(NativeOptions { max_connections_per_operator, ..Default::default() });
    let cluster = Arc::new(arguments.cluster.load()?);
    let client = Client::new(cluster, Arc::new(platform), ClientConfig::default());
    let accounts = arguments.migration.open_or_create(&client)?;

    let mut next_log_time = LOG_PERIOD;
    let mut unreported_operators = OperatorIndex::ALL.to_vec();
    let report_event = |event| match event {
        ImportEvent::Rejected { lines: [first, last], error } => {
            bar.suspend(|| match first == last {
                true => eprintln!("{input_name}, line {first}: {error}"),
                false => eprintln!("{input_name}, line {first} to line {last}: {error}"),
            })
        }
        ImportEvent::Progress(summary) => {
            for operator in unreported_operators.extract_if(.., |it| client.is_rate_limited(*it)) {
                bar.suspend(|| {
                    eprintln!(
                        "Operator {operator} rate-limits this import. Have it list this machine's \
                         address in rate_limit.providers."
                    )
                });
            }
            bar.set_position((&input).stream_position().unwrap_or_default());
            bar.set_message(describe_progress(&summary, &bar));
            if bar.is_hidden() && bar.elapsed() >= next_log_time {
                next_log_time = bar.elapsed() + LOG_PERIOD;
                eprintln!("{}", bar.message());
            }
        }
    };
    let result =
        runtime.block_on(accounts.import_rows(&input, &registrar_key, options, report_event));
    bar.finish_and_clear();
    let summary = result.map_err(|error| match error {
        Error::Input(_) => anyhow!("{input_name}: {error}"),
        _ => anyhow!("{error}; repeat the command to resume the import"),
    })?;
    match arguments.json {
        true => println!("{}", serde_json::to_string(&summary)?),
        false => println!("{}", describe_summary(&summary)),
    }
    ensure!(
        summary.rejected_count == 0,
        "{} of the rows were not imported; keep their hashes",
        summary.rejected_count
    );
    Ok(())
}

impl MigrationFiles {
    /// Opens the files of an earlier import.
    pub fn open(&self, client: &Client) -> Result<LegacyAccounts> {
        LegacyAccounts::open(client, self.read_key()?, &self.table)
            .with_context(|| self.table.display().to_string())
    }

    /// Creates the key only together with the table: a table is useless with any other key.
    fn open_or_create(&self, client: &Client) -> Result<LegacyAccounts> {
        if !self.table.try_exists()? {
            if !self.migration_key.try_exists()? {
                let text = MigrationKey::generate(&mut UnwrapErr(SysRng)).expose_text();
                create_file(&self.migration_key, Access::Private, &text)?;
                eprintln!(
                    "Created {}. Back it up with the table: no legacy password works without both.",
                    self.migration_key.display()
                );
            }
            create_file(&self.table, Access::Private, "")?;
        }
        LegacyAccounts::open_or_create(client, self.read_key()?, &self.table)
            .with_context(|| self.table.display().to_string())
    }

    fn read_key(&self) -> Result<MigrationKey> {
        parse_file(&self.migration_key, Access::Private, MigrationKey::parse)
    }
}

fn read_firebase_config(path: &Path) -> Result<FirebaseConfig> {
    let parse = || std::fs::read_to_string(path)?.parse().map_err(|error: String| anyhow!(error));
    parse().with_context(|| path.display().to_string())
}

fn describe_summary(summary: &ImportSummary) -> String {
    format!(
        "{} imported, {} imported before, {} moved, {} rejected",
        HumanCount(summary.imported_count),
        HumanCount(summary.existing_count),
        HumanCount(summary.moved_count),
        HumanCount(summary.rejected_count)
    )
}

fn describe_progress(summary: &ImportSummary, bar: &ProgressBar) -> String {
    let rate = summary.imported_count as f64 / bar.elapsed().as_secs_f64();
    let estimate = bar.length().map(|_| format!(", {} s left", bar.eta().as_secs()));
    format!("{}; {rate:.0} a second{}", describe_summary(summary), estimate.unwrap_or_default())
}

//! A PostgreSQL server as a child process, and its counters.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::process::CommandExt as _;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use postgres::{Client, NoTls};
use rustix::process::{Pid, Signal, kill_process};
use splitpass_setup::files::{Access, write_file};

use super::Role;
use super::login_service::{DATABASE_USER, LoginArguments, run_program};
use super::recorder::Recorder;
use super::run::{PHASE_TIMEOUT, Participant, select_listen_address};

/// PostgreSQL refuses to run as root.
const NOBODY_ID: u32 = 65_534;
/// The default `databasePoolSize` is 10.
const CONNECTIONS_PER_HOST: usize = 20;

const COUNTER_QUERY: &str = "SELECT name, value::float8 FROM pg_stat_database
    CROSS JOIN LATERAL (VALUES ('commits', xact_commit), ('read_blocks', blks_read),
        ('found_blocks', blks_hit), ('inserted_rows', tup_inserted), ('connections', sessions)
    ) AS counters (name, value) WHERE datname = current_database()
    UNION ALL SELECT name, value::float8 FROM pg_stat_wal
    CROSS JOIN LATERAL (VALUES ('wal_bytes', wal_bytes), ('wal_page_images', wal_fpi)
    ) AS counters (name, value)";
const ACTIVITY_QUERY: &str = r"SELECT pid, CASE WHEN state <> 'idle' OR (state IS NULL
        AND wait_event_type IS DISTINCT FROM 'Activity')
    THEN coalesce(wait_event, 'running or runnable') END,
    coalesce(nullif(left(regexp_replace(query, '[^\w.]+', ' ', 'g'), 30), ''), backend_type)
    FROM pg_stat_activity WHERE pid <> pg_backend_pid()";

/// The programs and the files of one host's server.
pub(super) struct Installation<'a> {
    arguments: &'a LoginArguments,
    /// Belongs to the server's user, and has the subdirectory `data`.
    pub(super) directory: PathBuf,
    url: String,
}

/// A running server. Dropping it ends the server as in a crash.
pub(super) struct Server(Child);

impl<'a> Installation<'a> {
    pub(super) fn new(participant: &Participant, arguments: &'a LoginArguments) -> Result<Self> {
        let directory = std::path::absolute(participant.state_directory.join("postgresql"))?;
        let url = participant.build_database_url(&[participant.record.host.role])?;
        Ok(Self { arguments, directory, url })
    }

    /// Replaces the directory with a new database.
    pub(super) fn create_database(&self, password: &str) -> Result<()> {
        self.clear_directory()?;
        self.write_file("password", password)?;
        let options = ["--auth=scram-sha-256", "--pwfile=password", "--encoding=UTF8", "data"];
        run_program(
            self.build_command("initdb")?.args(["--username", DATABASE_USER]).args(options),
        )?;
        let rules = ["all", "replication"].map(|it| format!("host {it} all all scram-sha-256\n"));
        self.write_file("data/pg_hba.conf", &rules.concat())
    }

    /// Replaces the directory with a standby of the server at `primary_url`.
    pub(super) fn create_standby(&self, primary_url: &str) -> Result<()> {
        self.clear_directory()?;
        let options = ["--pgdata=data", "--write-recovery-conf", "--checkpoint=fast", "--dbname"];
        run_program(self.build_command("pg_basebackup")?.args(options).arg(primary_url))
    }

    /// Starts the server, and returns it with a connection.
    pub(super) fn start_server(&self, participant: &Participant) -> Result<(Server, Client)> {
        let address = select_listen_address(participant.record.host.address);
        let run = &participant.record.run;
        let client_count = [Role::Login, Role::Generator].map(|it| run.iter_hosts(it).count());
        let settings = [
            format!("listen_addresses={}", address.ip()),
            format!("port={}", address.port()),
            "unix_socket_directories=".to_owned(),
            format!(
                "max_connections={}",
                CONNECTIONS_PER_HOST * client_count[0] + client_count[1] + 20
            ),
        ];
        let settings = settings.iter().chain(&self.arguments.postgresql_setting);
        let (mut command, log) =
            (self.build_command("postgres")?, File::create(self.get_log_path())?);
        command.args(["-D", "data"]).args(settings.flat_map(|setting| ["-c", setting]));
        let child = command.stdout(log.try_clone()?).stderr(log).spawn();
        let mut server = Server(child.context("cannot run postgres; see --postgresql")?);
        let deadline = Instant::now() + PHASE_TIMEOUT;
        loop {
            if let Some(status) = server.0.try_wait()? {
                let log = std::fs::read_to_string(self.get_log_path())?;
                bail!("postgres exited ({status}): {}", log.trim());
            }
            match self.connect() {
                Err(_) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(100))
                }
                result => return Ok((server, result?)),
            }
        }
    }

    pub(super) fn connect(&self) -> Result<Client> {
        Client::connect(&self.url, NoTls).context("cannot connect to PostgreSQL")
    }

    pub(super) fn get_log_path(&self) -> PathBuf {
        self.directory.join("log")
    }

    /// Records the server's counters, and adds its processes to those of `participant`.
    ///
    /// Each sample counts a busy process as one second in its wait event and in its statement.
    pub(super) fn start_recorder(&self, participant: &Participant) -> Result<Recorder> {
        let (mut client, process_ids) = (self.connect()?, participant.process_ids.clone());
        let mut totals = BTreeMap::<String, f64>::new();
        Recorder::start(move || {
            for row in client.query(COUNTER_QUERY, &[])? {
                totals.insert(format!("{}_total", row.try_get::<_, &str>(0)?), row.try_get(1)?);
            }
            let mut current_ids = vec![std::process::id()];
            for row in client.query(ACTIVITY_QUERY, &[])? {
                current_ids.push(row.try_get::<_, i32>(0)?.cast_unsigned());
                let Some(event) = row.try_get::<_, Option<&str>>(1)? else { continue };
                for (label, value) in [("wait_event", event), ("statement", row.try_get(2)?)] {
                    let name = format!("busy_seconds_total{{{label}=\"{value}\"}}");
                    *totals.entry(name).or_default() += 1.0;
                }
            }
            *process_ids.lock() = current_ids;
            Ok(totals.clone().into_iter().collect())
        })
    }

    fn clear_directory(&self) -> Result<()> {
        if self.directory.exists() {
            std::fs::remove_dir_all(&self.directory)?;
        }
        std::fs::create_dir(&self.directory)?;
        Ok(std::os::unix::fs::chown(&self.directory, select_user_id(), select_user_id())?)
    }

    fn write_file(&self, name: &str, text: &str) -> Result<()> {
        let path = self.directory.join(name);
        write_file(&path, Access::Private, text)?;
        Ok(std::os::unix::fs::chown(path, select_user_id(), select_user_id())?)
    }

    fn build_command(&self, name: &str) -> Result<Command> {
        let mut command = match &self.arguments.postgresql {
            Some(directory) => Command::new(std::path::absolute(directory.join(name))?),
            None => Command::new(name),
        };
        select_user_id().map(|id| command.uid(id).gid(id));
        command.current_dir(&self.directory);
        Ok(command)
    }
}

impl Server {
    /// Shuts the server down with a checkpoint.
    pub(super) fn stop(mut self) -> Result<()> {
        ensure!(self.0.try_wait()?.is_none(), "postgres has exited");
        kill_process(Pid::from_child(&self.0), Signal::INT)?;
        Ok(self.0.wait().map(drop)?)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // SIGKILL would leave the server's other processes running.
        if matches!(self.0.try_wait(), Ok(None)) {
            let _ = (kill_process(Pid::from_child(&self.0), Signal::QUIT), self.0.wait());
        }
    }
}

fn select_user_id() -> Option<u32> {
    rustix::process::geteuid().is_root().then_some(NOBODY_ID)
}

//! The part of the login service's database, and of its synchronous standby.
//!
//! The users stay between runs. Each run begins without sessions, and with a new copy at the standby.

use std::io::Write as _;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postgres::{Client, NoTls};
use splitpass_setup::files::read_cluster;

use super::login_service::{PROGRAM_NAME, run_program};
use super::postgresql::{Installation, Server};
use super::run::{Arguments, PHASE_TIMEOUT, Participant};
use super::server::move_log;
use super::{Phase, Role, sleep_until};
use crate::Shard;
use crate::load::oidc::users::{COLUMNS, iter_batches};

/// Has the seed and the number of the accounts, once the table and its indexes are complete.
const USERS_FILE: &str = "users.json";
/// From the primary's crash to the standby's promotion.
const PROMOTION_DELAY_MS: u64 = 1000;

/// Runs the server through all phases after [`Phase::Join`], and copies its log to `log_path`.
pub(super) fn run(
    participant: &mut Participant,
    arguments: &Arguments,
    log_path: &Path,
) -> Result<ExitCode> {
    let installation = Installation::new(participant, &arguments.login)?;
    let (server, client) = match participant.record.host.role {
        Role::Standby => prepare_standby(participant, &installation)?,
        _ => prepare_primary(participant, arguments, &installation)?,
    };
    let recorder = installation.start_recorder(participant)?;
    let result = supervise_server(participant, server, client);
    participant.record.metrics = recorder.finish();
    move_log(&installation.get_log_path(), log_path)?;
    result?;
    println!("{} ran to the end", participant.record.host.role);
    Ok(ExitCode::SUCCESS)
}

/// Sends a generator's `shard` of the users to the primary, unless that has all of them.
pub(super) fn copy_users(participant: &Participant, shard: Shard) -> Result<()> {
    let mut client = Client::connect(&participant.build_database_url(&[Role::Database])?, NoTls)
        .context("cannot connect to the database's host")?;
    if !list_constraints(&mut client)?.is_empty() {
        return Ok(());
    }
    let cluster = read_cluster(&participant.cluster_directory.get_cluster_path())?;
    let workload = &participant.record.run.workload;
    let mut writer = client.copy_in(&format!("COPY accounts ({COLUMNS}) FROM STDIN"))?;
    for rows in iter_batches(&cluster, workload.seed, shard.split_range(0..workload.account_count))
    {
        let text: String = rows?.iter().map(|row| row.join("\t") + "\n").collect();
        writer.write_all(text.as_bytes())?;
    }
    Ok(writer.finish().map(drop)?)
}

fn prepare_primary(
    participant: &mut Participant,
    arguments: &Arguments,
    installation: &Installation,
) -> Result<(Server, Client)> {
    let run = participant.record.run.clone();
    let (users_path, expected) =
        (installation.directory.join(USERS_FILE), (run.workload.seed, run.workload.account_count));
    let users = std::fs::read(&users_path).ok();
    let users: Option<(u64, u64)> = users.map(|json| serde_json::from_slice(&json)).transpose()?;
    let has_users = users.is_some_and(|(seed, count)| seed == expected.0 && count >= expected.1);
    ensure!(has_users || run.has_preload, "the database lacks these accounts; give --preload");
    if has_users {
        // It may name an earlier run's standby.
        std::fs::write(installation.directory.join("data/postgresql.auto.conf"), "")?;
    } else {
        installation.create_database(&participant.read_database_password()?)?;
    }
    let (server, mut client) = installation.start_server(participant)?;
    let program = arguments.find_program()?.with_file_name(PROGRAM_NAME);
    let command = (program.as_path(), "create-database");
    run_program(&mut participant.build_login_command(command, &arguments.login)?)?;
    client.batch_execute("TRUNCATE sessions, grants, events")?;
    // Sorting once is several times faster than inserting into the indexes.
    let constraints = if has_users { Vec::new() } else { list_constraints(&mut client)? };
    for (name, _) in &constraints {
        client.batch_execute(&format!("ALTER TABLE accounts DROP CONSTRAINT {name}"))?;
    }
    participant.end_phase(Phase::Start)?;
    participant.end_phase(Phase::CopyUsers)?;

    if !has_users {
        client.batch_execute(
            "SET maintenance_work_mem = '2GB'; SET max_parallel_maintenance_workers = 7",
        )?;
        for (name, definition) in &constraints {
            client.batch_execute(&format!(
                "ALTER TABLE accounts ADD CONSTRAINT {name} {definition}"
            ))?;
        }
        client.batch_execute("VACUUM (FREEZE, ANALYZE) accounts")?;
        client.batch_execute("CREATE EXTENSION pg_prewarm; CHECKPOINT")?;
        std::fs::write(users_path, serde_json::to_vec(&expected)?)?;
    }
    load_users_into_memory(&mut client)?;
    participant.end_phase(Phase::Preload)?;
    if run.iter_hosts(Role::Standby).count() > 0 {
        make_standby_synchronous(&mut client)?;
    }
    Ok((server, client))
}

fn prepare_standby(
    participant: &mut Participant,
    installation: &Installation,
) -> Result<(Server, Client)> {
    for phase in [Phase::Start, Phase::CopyUsers, Phase::Preload] {
        participant.end_phase(phase)?;
    }
    installation.create_standby(&participant.build_database_url(&[Role::Database])?)?;
    let (server, mut client) = installation.start_server(participant)?;
    load_users_into_memory(&mut client)?;
    Ok((server, client))
}

fn supervise_server(
    participant: &mut Participant,
    server: Server,
    mut client: Client,
) -> Result<()> {
    let start_time_ms = participant.wait_for_start_signal()?;
    let (run, mut server) = (&participant.record.run, Some(server));
    let mut faults = run.faults.iter();
    if let Some(kill) =
        faults.find(|it| run.iter_hosts(Role::Database).any(|host| it.affects(host)))
    {
        let time_ms = start_time_ms + kill.seconds.start as u64 * 1000;
        if participant.record.host.role == Role::Standby {
            sleep_until(time_ms + PROMOTION_DELAY_MS);
            client.batch_execute("SELECT pg_promote()")?;
        } else {
            sleep_until(time_ms);
            server = None;
        }
    }
    sleep_until(start_time_ms + run.workload.compute_duration().as_millis() as u64);
    let result = participant.end_phase(Phase::Load);
    server.map(Server::stop).transpose()?;
    result.map(drop)
}

/// Returns the names and the definitions of the unique constraints on the users.
fn list_constraints(client: &mut Client) -> Result<Vec<(String, String)>> {
    let sql = "SELECT conname::text, pg_get_constraintdef(oid) FROM pg_constraint
        WHERE conrelid = 'accounts'::regclass AND contype IN ('p', 'u')";
    client.query(sql, &[])?.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
}

/// Gives the server the caches that it would have after running for a while.
fn load_users_into_memory(client: &mut Client) -> Result<()> {
    Ok(client.batch_execute(
        "SELECT pg_prewarm('accounts');
        SELECT pg_prewarm(indexrelid) FROM pg_index WHERE indrelid = 'accounts'::regclass",
    )?)
}

fn make_standby_synchronous(client: &mut Client) -> Result<()> {
    let deadline = Instant::now() + PHASE_TIMEOUT;
    let sql = "SELECT FROM pg_stat_replication
        WHERE application_name = 'walreceiver' AND state = 'streaming'";
    while client.query(sql, &[])?.is_empty() {
        ensure!(Instant::now() < deadline, "the standby has not connected in {PHASE_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(100));
    }
    client.batch_execute("ALTER SYSTEM SET synchronous_standby_names = 'walreceiver'")?;
    Ok(client.batch_execute("SELECT pg_reload_conf()")?)
}

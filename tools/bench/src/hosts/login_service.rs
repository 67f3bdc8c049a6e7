//! The login service's files and options in a run, for its instances, its database and its load.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use itertools::Itertools as _;
use serde_json::{Map, Value, json};
use splitpass_setup::development::DevelopmentDirectory;
use splitpass_setup::files::{Access, write_file};

use super::run::{Participant, select_listen_address};
use super::{Host, Role};
use crate::load::oidc::ServiceArguments;

/// The name of the service's program, beside the splitpass program.
pub(super) const PROGRAM_NAME: &str = "splitpass-login";
pub(super) const DATABASE_USER: &str = "login";
const HOST_NAME: &str = "login.example";
const REDIRECT_URI: &str = "https://application.example/callback";
const CONFIG_FILE: &str = "login.json";
/// The instances' self-signed certificate and its key.
const IDENTITY_FILE: &str = "login.pem";
/// The database's password, which is also the clients' secret.
const PASSWORD_FILE: &str = "login.password";

/// The options of `run` that concern the login service.
#[derive(Debug, clap::Args)]
pub(super) struct LoginArguments {
    /// Send the workload through the plan's login instances, as `oidc` does, with ID tokens of this
    /// algorithm.
    #[arg(long, value_name = "ALGORITHM", value_parser = ["RS256", "ES256"])]
    pub(super) login_service: Option<String>,
    /// Keys that replace those of login.json in this run, such as '{"databasePoolSize": 5}'.
    #[arg(long, value_name = "JSON", requires = "login_service")]
    login_config: Vec<Map<String, Value>>,
    /// The query of the instances' database URL, such as direct=true.
    #[arg(long, value_name = "QUERY", default_value = "", hide_default_value = true)]
    database_options: String,
    /// The directory of PostgreSQL's server programs [default: PATH]
    #[arg(long, value_name = "DIR")]
    pub(super) postgresql: Option<PathBuf>,
    /// A setting of the PostgreSQL servers, such as shared_buffers=16GB.
    #[arg(long, value_name = "NAME=VALUE", requires = "login_service")]
    pub(super) postgresql_setting: Vec<String>,
}

/// Adds the service's keys to a plan's cluster `directory`, unless it has them.
pub(super) fn create_keys(directory: &DevelopmentDirectory, program: &Path) -> Result<()> {
    let secrets_path = directory.0.join("secrets.json");
    if secrets_path.exists() {
        return Ok(());
    }
    let identity = rcgen::generate_simple_self_signed([HOST_NAME.to_owned()])?;
    let text = identity.cert.pem() + &identity.signing_key.serialize_pem();
    write_file(&directory.0.join(IDENTITY_FILE), Access::Private, &text)?;
    let password = hex::encode(rand::random::<[u8; 16]>());
    write_file(&directory.0.join(PASSWORD_FILE), Access::Private, &password)?;

    // The command also creates a database, which no run uses.
    let temporary_directory = tempfile::tempdir()?;
    let mut config = build_base_config();
    config["secretsFile"] = json!(std::path::absolute(secrets_path)?);
    let config_path = temporary_directory.path().join(CONFIG_FILE);
    write_file(&config_path, Access::Private, &config.to_string())?;
    run_program(Command::new(program).args(["create-secrets", "--config"]).arg(config_path))
}

/// Runs `command` to its end, and fails with its standard error.
pub(super) fn run_program(command: &mut Command) -> Result<()> {
    let name = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {name}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{name} failed ({}): {}", output.status, message.trim());
    Ok(())
}

fn build_base_config() -> Value {
    json!({
        "origin": format!("https://{HOST_NAME}"),
        "mail": { "url": "smtp://127.0.0.1:1", "from": "login@example.com" },
        "clients": [],
    })
}

impl Participant {
    pub(super) fn read_database_password(&self) -> Result<String> {
        let path = self.cluster_directory.0.join(PASSWORD_FILE);
        std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Returns the URL of the PostgreSQL servers on the hosts with `roles`, without a query.
    pub(super) fn build_database_url(&self, roles: &[Role]) -> Result<String> {
        let hosts = roles.iter().flat_map(|role| self.record.run.iter_hosts(*role));
        let addresses = hosts.map(|host| host.address).join(",");
        let password = self.read_database_password()?;
        Ok(format!("postgres://{DATABASE_USER}:{password}@{addresses}/postgres"))
    }

    /// Writes this host's `login.json`, and returns `program` with that file and `command_name`.
    pub(super) fn build_login_command(
        &self,
        (program, command_name): (&Path, &str),
        arguments: &LoginArguments,
    ) -> Result<Command> {
        let Host { address, .. } = self.record.host;
        let database_url = self.build_database_url(&[Role::Database, Role::Standby])?;
        let client = json!({
            "client_id": arguments.login_service,
            "client_secret": self.read_database_password()?,
            "id_token_signed_response_alg": arguments.login_service,
            "grant_types": ["authorization_code", "refresh_token"],
            "redirect_uris": [REDIRECT_URI],
        });
        let own_config = json!({
            "host": select_listen_address(address).ip(),
            "port": address.port(),
            "metricsPort": self.record.host.get_metrics_port(),
            "tls": { "certificateFile": IDENTITY_FILE, "keyFile": IDENTITY_FILE },
            "database": format!("{database_url}?{}", arguments.database_options),
            "relayKeyFile": "relay.key",
            // A generator has one address for all of its users.
            "rateLimits": { "requestsPerMinute": 1_000_000_000 },
            "clients": [client],
        });
        let parts = [build_base_config(), own_config];
        let parts = parts.iter().filter_map(Value::as_object).chain(&arguments.login_config);
        let config: Map<_, _> = parts.flat_map(Map::clone).collect();
        let config_path = self.cluster_directory.0.join(CONFIG_FILE);
        write_file(&config_path, Access::Private, &serde_json::to_string(&config)?)?;
        let mut command = Command::new(program);
        command.args([command_name, "--config"]).arg(config_path);
        Ok(command)
    }

    /// Returns how a generator reaches the instances.
    pub(super) fn describe_service(&self, algorithm: &str) -> Result<ServiceArguments> {
        Ok(ServiceArguments {
            origin: Some(format!("https://{HOST_NAME}")),
            address: self.record.run.iter_hosts(Role::Login).map(|host| host.address).collect(),
            ca: Some(self.cluster_directory.0.join(IDENTITY_FILE)),
            client_id: Some(algorithm.to_owned()),
            client_secret: Some(self.read_database_password()?),
            redirect_uri: Some(REDIRECT_URI.to_owned()),
        })
    }
}

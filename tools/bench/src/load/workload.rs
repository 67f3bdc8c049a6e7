//! What a load run sends: the contents of a file in `tools/bench/workloads/`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpass_protocol::OPERATOR_COUNT;

/// A workload has fewer preloaded accounts than this.
pub(crate) const MAX_ACCOUNT_COUNT: u64 = 1 << 40;
/// The longest run: one day.
const MAX_DURATION_S: u64 = 86_400;
/// The highest rate of any kind of operation, per second.
const MAX_RATE: f64 = 1e7;

/// The longest emulated round trip or jitter.
const MAX_DELAY_MS: f64 = 10_000.0;

/// A whole run. Rates and counts are totals over all generators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Workload {
    /// The `--accounts` of the preload, or fewer.
    pub account_count: u64,
    /// The `--seed` of the preload.
    pub seed: u64,
    /// Whether each operation opens its own connections.
    pub connections: Connections,
    /// The only carrier for messages that fit it, or `None` for the client's own choice.
    pub transport: Option<Transport>,
    /// The operations are balanced over these relays.
    pub relays: Vec<String>,
    /// These serve while all of `relays` are down.
    pub backup_relays: Vec<String>,
    /// The client's timeout for one operation.
    pub timeout_ms: u32,
    /// A delay between the two rounds of each handshake, as for an Argon2id run.
    pub hold_ms: u32,
    /// How long a generator's idle thread collects events. It saves wake-ups, and adds to every latency,
    /// so it is 0 by default. Set it for round trips of over 10 ms. See `journal/generator-wake-ups.md`.
    pub poll_interval_us: u16,
    /// The login rate over time.
    pub steps: Vec<Step>,
    /// Password changes per second.
    pub change_rate: f64,
    /// How often one account is changed. The run registers this many seconds' worth of accounts.
    pub change_period_s: u32,
    /// The time from a change to the login with its password.
    pub change_login_delay_s: u32,
    /// Checks per second of whether an earlier login's session is current.
    pub session_check_rate: f64,
    /// Refreshes per second. Only `oidc` sends them.
    pub refresh_rate: f64,
    /// Userinfo calls per second. Only `oidc` sends them.
    pub userinfo_rate: f64,
    /// Which accounts the logins use.
    pub popularity: Popularity,
    /// Further operations.
    pub mix: Mix,
    /// Wrong guesses from rotating subsets of three operators.
    pub botnet: Botnet,
    /// Devices that keep their state between logins.
    pub returning: Returning,
    /// The number of loopback addresses that operations come from, or 0 for the default one.
    pub source_count: u16,
    /// What the generator adds to the real network.
    pub network: Network,
}

/// Emulated delay and loss. Each client draws its round trips uniformly from `[minimum, maximum]`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Network {
    /// The round trip to each operator.
    pub round_trip_ms: [[f64; 2]; OPERATOR_COUNT],
    /// The round trip to the relays. Their links to the nodes are not delayed.
    pub relay_round_trip_ms: [f64; 2],
    /// Each round trip takes a random extra of up to this much.
    pub jitter_ms: f64,
    /// The fraction of packets that are lost, in each direction.
    pub loss_fraction: f64,
}

/// A value of `--transport`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    /// UDP to each node.
    Datagram,
    /// One connection to a relay.
    Relay,
    /// A connection to each node.
    Https,
}

/// Devices that log in once before the run, and so hold a device key and a priority token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Returning {
    /// The number of devices, each with an account of its own. They log in in turn.
    pub device_count: u64,
    /// Their logins per second.
    pub login_rate: f64,
}

/// The lifetime of a client's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Connections {
    /// A new client for each operation: no connection, cookie or measured round trip is kept.
    Fresh,
    /// Long-lived clients with a pool of open connections.
    Reused,
}

/// A period with a constant rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// The length of the period.
    pub duration_s: u32,
    /// Logins with the correct password per second.
    pub login_rate: f64,
    /// Attempts with unregistered usernames per second.
    #[serde(default)]
    pub stuffing_rate: f64,
}

/// The distribution of logins over accounts. The default is uniform.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Popularity {
    /// The account of rank `r` is chosen in proportion to `r^-zipf_exponent`.
    pub zipf_exponent: f64,
    /// The number of very busy accounts, which all generators share.
    pub busy_account_count: u64,
    /// The fraction of logins that go to those accounts.
    pub busy_fraction: f64,
}

/// Operations in addition to the logins, as fractions of the login rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Mix {
    /// Logins with a wrong password.
    pub typo_fraction: f64,
    /// Logins with a username that is not registered.
    pub unknown_username_fraction: f64,
    /// Logins whose client leaves after the first round.
    pub abandoned_fraction: f64,
    /// Correct logins whose client also runs Argon2id with the default profile.
    pub default_profile_fraction: f64,
    /// Whether an account's first change is followed by a login with the revoked password.
    pub try_revoked_passwords: bool,
}

/// An online guessing attack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Botnet {
    /// The rate of guesses.
    pub guesses_per_hour: f64,
    /// The number of attacked accounts.
    pub account_count: u64,
    /// The fraction of guesses, and of owners' logins, that go to the first thousandth of those
    /// accounts, so that a short run also drives accounts to the guess limit.
    pub focus_fraction: f64,
    /// Logins per second by the owners of attacked accounts, with their device keys.
    pub owner_login_rate: f64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            account_count: 0,
            seed: 0,
            connections: Connections::Fresh,
            transport: None,
            relays: Vec::new(),
            backup_relays: Vec::new(),
            returning: Returning::default(),
            source_count: 0,
            network: Network::default(),
            timeout_ms: 10_000,
            hold_ms: 0,
            poll_interval_us: 0,
            steps: Vec::new(),
            change_rate: 0.0,
            change_period_s: 20,
            change_login_delay_s: 0,
            session_check_rate: 0.0,
            refresh_rate: 0.0,
            userinfo_rate: 0.0,
            popularity: Popularity::default(),
            mix: Mix::default(),
            botnet: Botnet::default(),
        }
    }
}

impl Workload {
    /// Reads a TOML file. [`Self::validate`] checks the values.
    pub fn load(path: &Path) -> Result<Self> {
        let parse_file = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
        parse_file().with_context(|| format!("cannot read the workload {}", path.display()))
    }

    /// Returns the sum of the steps' durations.
    pub fn compute_duration(&self) -> Duration {
        Duration::from_secs(self.steps.iter().map(|step| u64::from(step.duration_s)).sum())
    }

    /// Multiplies every rate and number of accounts by `factor`, for a smaller or larger cluster.
    pub fn apply_scale(&mut self, factor: f64) {
        let Self { account_count, steps, change_rate, popularity, botnet, returning, .. } = self;
        for count in [
            account_count,
            &mut returning.device_count,
            &mut popularity.busy_account_count,
            &mut botnet.account_count,
        ] {
            *count = (*count as f64 * factor).round().max((*count).min(1) as f64) as u64;
        }
        (steps.iter_mut().flat_map(|step| [&mut step.login_rate, &mut step.stuffing_rate]))
            .chain([
                &mut returning.login_rate,
                change_rate,
                &mut self.session_check_rate,
                &mut self.refresh_rate,
                &mut self.userinfo_rate,
                &mut botnet.guesses_per_hour,
                &mut botnet.owner_login_rate,
            ])
            .for_each(|rate| *rate *= factor);
    }

    /// Checks that `generator_count` generators can run the workload.
    pub fn validate(&self, generator_count: u32) -> Result<()> {
        let Self { account_count, popularity, mix, botnet, returning, network, .. } = self;
        let duration_s = self.compute_duration().as_secs();
        ensure!(
            duration_s <= MAX_DURATION_S
                && self.steps.iter().map(|step| step.duration_s).min() > Some(0),
            "the steps last {duration_s} s; each must last at least 1 s, and all at most \
             {MAX_DURATION_S} s"
        );
        let step_rates = self.steps.iter().flat_map(|step| {
            [
                ("login_rate", step.login_rate, MAX_RATE),
                ("stuffing_rate", step.stuffing_rate, MAX_RATE),
            ]
        });
        for (name, value, maximum) in step_rates.chain([
            ("returning.login_rate", returning.login_rate, MAX_RATE),
            ("change_rate", self.change_rate, MAX_RATE),
            ("session_check_rate", self.session_check_rate, MAX_RATE),
            ("refresh_rate", self.refresh_rate, MAX_RATE),
            ("userinfo_rate", self.userinfo_rate, MAX_RATE),
            ("popularity.zipf_exponent", popularity.zipf_exponent, 0.99),
            ("popularity.busy_fraction", popularity.busy_fraction, 1.0),
            ("mix.typo_fraction", mix.typo_fraction, 1.0),
            ("mix.unknown_username_fraction", mix.unknown_username_fraction, 1.0),
            ("mix.abandoned_fraction", mix.abandoned_fraction, 1.0),
            ("mix.default_profile_fraction", mix.default_profile_fraction, 1.0),
            ("botnet.guesses_per_hour", botnet.guesses_per_hour, MAX_RATE * 3600.0),
            ("botnet.focus_fraction", botnet.focus_fraction, 1.0),
            ("botnet.owner_login_rate", botnet.owner_login_rate, MAX_RATE),
            ("network.jitter_ms", network.jitter_ms, MAX_DELAY_MS),
            ("network.loss_fraction", network.loss_fraction, 1.0),
        ]) {
            ensure!(
                (0.0..=maximum).contains(&value),
                "{name} is {value}; it must be 0 to {maximum}"
            );
        }
        for [minimum, maximum] in
            network.round_trip_ms.into_iter().chain([network.relay_round_trip_ms])
        {
            ensure!(
                0.0 <= minimum && minimum <= maximum && maximum <= MAX_DELAY_MS,
                "network has the round trip [{minimum}, {maximum}]; it must be ascending, from 0 to \
                 {MAX_DELAY_MS} ms"
            );
        }
        ensure!(
            popularity.busy_fraction == 0.0 || popularity.busy_account_count > 0,
            "popularity.busy_fraction is above 0, but popularity.busy_account_count is 0"
        );
        let generator_count = u64::from(generator_count);
        ensure!(
            returning.login_rate == 0.0 || returning.device_count >= generator_count,
            "returning.device_count is {}; it must be at least the number of generators, {generator_count}",
            returning.device_count
        );
        ensure!(
            self.transport != Some(Transport::Relay) || !self.relays.is_empty(),
            "transport is \"relay\", but relays is empty; give --relay"
        );
        let has_botnet = botnet.guesses_per_hour + botnet.owner_login_rate > 0.0;
        ensure!(
            !has_botnet || botnet.account_count >= generator_count,
            "botnet.account_count is {}; it must be at least the number of generators, \
             {generator_count}",
            botnet.account_count
        );
        // Only every second account has a device key, and only those are attacked.
        let attacked_count =
            if has_botnet { botnet.account_count.div_ceil(generator_count) } else { 0 };
        let minimum_count = (attacked_count.saturating_mul(2).saturating_add(1))
            .saturating_mul(generator_count)
            .saturating_add(popularity.busy_account_count);
        ensure!(
            (minimum_count..MAX_ACCOUNT_COUNT).contains(account_count),
            "account_count is {account_count}; the busy accounts, the botnet and \
             {generator_count} generators need at least {minimum_count}, and the maximum is 2^40"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "account_count = 10\n[[steps]]\nduration_s = 2\nlogin_rate = 5\n";

    fn load_text(text: &str) -> Result<Workload> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, text)?;
        let workload = Workload::load(file.path())?;
        workload.validate(1).map(|()| workload)
    }

    #[test]
    fn every_committed_workload_is_valid_at_full_and_at_small_scale() {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/workloads");
        for entry in std::fs::read_dir(directory).unwrap() {
            let mut workload = Workload::load(&entry.unwrap().path()).unwrap();
            workload.relays.push("https://relay.example".to_owned());
            workload.validate(500).unwrap();
            workload.apply_scale(0.001);
            workload.validate(2).unwrap();
        }
    }

    #[test]
    fn a_byte_order_mark_and_crlf_do_not_change_the_workload() {
        let text = format!("\u{feff}{}", TEXT.replace('\n', "\r\n"));
        assert_eq!(load_text(&text).unwrap(), load_text(TEXT).unwrap());
    }

    #[test]
    fn errors_name_the_key() {
        for (text, key) in [
            (format!("chnage_rate = 1\n{TEXT}"), "chnage_rate"),
            (TEXT.replace("= 5", "= nan"), "login_rate"),
            (TEXT.replace("= 2", "= 0"), "steps"),
            (format!("mix.typo_fraction = 1.5\n{TEXT}"), "typo_fraction"),
            (format!("network.relay_round_trip_ms = [9, 1]\n{TEXT}"), "round trip [9, 1]"),
            (format!("popularity.busy_fraction = 0.1\n{TEXT}"), "busy_account_count"),
            (format!("botnet.guesses_per_hour = 1\n{TEXT}"), "botnet.account_count"),
            (format!("botnet = {{ guesses_per_hour = 1, account_count = 5 }}\n{TEXT}"), "least 11"),
        ] {
            let message = format!("{:#}", load_text(&text).unwrap_err());
            assert!(message.contains(key), "{message}");
        }
    }
}

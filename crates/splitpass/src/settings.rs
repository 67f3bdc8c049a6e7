//! The options that set or change a cluster's settings.

use anyhow::{Context, Result, bail, ensure};
use splitpass_crypto::{Argon2Profile, Element, PublicSigningKey};
use splitpass_protocol::cluster::{Settings, SignUp};
use splitpass_protocol::ticket::Action;

/// The settings of a new cluster.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster settings")]
pub struct InitialSettings {
    /// Number of partitions, which bounds the nodes per operator and never changes [default: 4096]
    #[arg(long, value_name = "COUNT")]
    partitions: Option<u16>,
    /// Length of the guess limit's sliding window, which never changes [default: 3600]
    #[arg(long, value_name = "SECONDS")]
    guess_window: Option<u32>,
    #[command(flatten)]
    changes: SettingsChanges,
}

/// The settings that three operators can change.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster settings")]
pub struct SettingsChanges {
    /// Unconfirmed attempts per account, operator and window [initially: 12]
    #[arg(long, value_name = "L")]
    guess_limit: Option<u32>,
    /// Argon2id cost of new credentials: default, minimal (insecure) or MEMORY_KIB,PASSES,LANES
    #[arg(long, value_name = "PROFILE", value_parser = parse_argon2_profile)]
    argon2: Option<Argon2Profile>,
    /// Who may register: the holder of a `register` ticket, or anyone
    #[arg(long, value_name = "grant|open", value_parser = parse_sign_up)]
    sign_up: Option<SignUp>,
    /// Fewest characters of a new password [initially: 8]
    #[arg(long, value_name = "COUNT")]
    min_password_length: Option<u16>,
    /// Validity period of a session token [initially: 300]
    #[arg(long, value_name = "SECONDS")]
    token_lifetime: Option<u32>,
    /// List a registrar, or replace its actions: register, admit, recovery-code, change, reset, erase
    /// [default for a new registrar: the first four]
    #[arg(long, value_name = "PUBLIC_KEY[=ACTION,...]", value_parser = parse_registrar)]
    add_registrar: Vec<(PublicSigningKey, Option<Vec<Action>>)>,
    /// Whether every write by password or recovery code also needs a ticket [initially: false]
    #[arg(long, value_name = "BOOLEAN")]
    require_change_ticket: Option<bool>,
    /// Stop accepting the tickets of this registrar
    #[arg(long, value_name = "PUBLIC_KEY")]
    remove_registrar: Vec<PublicSigningKey>,
    /// List an application's static key, or replace it
    #[arg(long, value_name = "AUDIENCE=PUBLIC_KEY", value_parser = parse_application)]
    add_application: Vec<(String, Element)>,
    /// Remove an application's static key
    #[arg(long, value_name = "AUDIENCE")]
    remove_application: Vec<String>,
}

impl InitialSettings {
    /// Returns `defaults` with the options applied.
    pub fn apply(&self, mut defaults: Settings) -> Result<Settings> {
        defaults.partition_count = self.partitions.unwrap_or(defaults.partition_count);
        defaults.guess_window_s = self.guess_window.unwrap_or(defaults.guess_window_s);
        if let Some(profile) = self.changes.argon2 {
            defaults.argon2_profiles = vec![profile];
        }
        self.changes.apply(defaults)
    }
}

impl SettingsChanges {
    /// Returns `settings` with the options applied.
    pub fn apply(&self, mut settings: Settings) -> Result<Settings> {
        settings.guess_limit = self.guess_limit.unwrap_or(settings.guess_limit);
        settings.sign_up = self.sign_up.unwrap_or(settings.sign_up);
        settings.token_lifetime_s = self.token_lifetime.unwrap_or(settings.token_lifetime_s);
        settings.min_password_length =
            self.min_password_length.unwrap_or(settings.min_password_length);
        if let Some(profile) = self.argon2 {
            let profiles = &mut settings.argon2_profiles;
            let index =
                profiles.iter().position(|listed| *listed == profile).unwrap_or_else(|| {
                    profiles.push(profile);
                    profiles.len() - 1
                });
            settings.current_argon2_profile =
                index.try_into().context("cluster.json can list at most 256 Argon2 profiles")?;
        }
        for key in &self.remove_registrar {
            ensure!(settings.registrars.contains(key), "the registrar {key} is not listed");
            settings.remove_registrar(key);
        }
        for (key, actions) in &self.add_registrar {
            if actions.is_some() || !settings.registrars.contains(key) {
                settings.put_registrar(*key, actions.as_deref().unwrap_or(&Action::INITIAL));
            }
        }
        if let Some(is_required) = self.require_change_ticket
            && is_required != settings.is_change_ticket_required()
        {
            settings.tickets.get_or_insert_default().require_change = is_required;
        }
        for audience in &self.remove_application {
            let removed_key = settings.applications.remove(audience);
            ensure!(removed_key.is_some(), "the application {audience:?} is not listed");
        }
        settings.applications.extend(self.add_application.iter().cloned());
        settings.validate()?;
        Ok(settings)
    }
}

fn parse_argon2_profile(text: &str) -> Result<Argon2Profile> {
    Ok(match text.split(',').collect::<Vec<_>>()[..] {
        ["default"] => Argon2Profile::DEFAULT,
        ["minimal"] => Argon2Profile::MINIMAL,
        [memory_kib, iterations, parallelism] => Argon2Profile {
            memory_kib: memory_kib.parse()?,
            iterations: iterations.parse()?,
            parallelism: parallelism.parse()?,
        },
        _ => bail!("expected default, minimal or MEMORY_KIB,PASSES,LANES"),
    })
}

fn parse_sign_up(text: &str) -> Result<SignUp> {
    Ok(serde_json::from_value(text.into())?)
}

fn parse_registrar(text: &str) -> Result<(PublicSigningKey, Option<Vec<Action>>)> {
    let Some((key, actions)) = text.split_once('=') else { return Ok((text.parse()?, None)) };
    let actions = actions.split(',').map(|action| action.trim().parse());
    Ok((key.parse()?, Some(actions.collect::<Result<_, _>>()?)))
}

fn parse_application(text: &str) -> Result<(String, Element)> {
    let (audience, key) = text.rsplit_once('=').context("expected AUDIENCE=PUBLIC_KEY")?;
    Ok((audience.to_owned(), key.parse()?))
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};
    use splitpass_crypto::SigningKey;

    use super::*;

    #[test]
    fn a_new_registrar_gets_the_same_actions_at_setup_and_later() {
        let key = SigningKey::generate(&mut rand::rng()).get_public_key();
        let matches = InitialSettings::augment_args(clap::Command::new("test")).get_matches_from([
            "test",
            "--add-registrar",
            &key.to_string(),
        ]);
        let options = InitialSettings::from_arg_matches(&matches).unwrap();
        let initial_settings = options.apply(Settings::default()).unwrap();
        assert_eq!(initial_settings.get_actions(&key), Action::INITIAL);
        assert_eq!(options.changes.apply(Settings::default()).unwrap(), initial_settings);
    }
}

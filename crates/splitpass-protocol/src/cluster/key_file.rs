//! The text of private key files: JSON with a `format_version` and hexadecimal seeds.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use splitpass_crypto::{ExchangeKey, SealingKey, SigningKey, SymmetricKey, Zeroizing};

use super::document::{FORMAT_VERSION, parse_versioned_json};
use super::{ClusterError, EpochKeys, OperatorKeys};
use crate::OperatorIndex;

/// 32 secret bytes. An error never quotes them.
struct Seed(Zeroizing<[u8; 32]>);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OperatorKeyFile {
    format_version: u32,
    operator: OperatorIndex,
    storage_key: Seed,
    enumeration_key: Seed,
    epochs: BTreeMap<u32, EpochSeeds>,
    retired_sealing_keys: BTreeMap<u32, Seed>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EpochSeeds {
    signing_key: Seed,
    exchange_key: Seed,
    sealing_key: Seed,
}

/// A file of one key. All kinds share this type, because each parser adds 1 KB to the npm package.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SingleKeyFile {
    format_version: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    application_key: Option<Seed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    registrar_key: Option<Seed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    migration_key: Option<Seed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    relay_key: Option<Seed>,
}

const EMPTY_FILE: SingleKeyFile = SingleKeyFile {
    format_version: FORMAT_VERSION,
    application_key: None,
    registrar_key: None,
    migration_key: None,
    relay_key: None,
};

/// Returns the text of a relay's private key file.
pub fn encode_relay_key(key: &SealingKey) -> Zeroizing<String> {
    encode_file(&SingleKeyFile { relay_key: Some(Seed::new(key.expose_seed())), ..EMPTY_FILE })
}

/// Reverses [`encode_relay_key`].
pub fn parse_relay_key(text: &str) -> Result<SealingKey, ClusterError> {
    Ok(SealingKey::from_seed(&parse_single_key(text, "relay_key", |file| file.relay_key)?.0))
}

/// Returns the text of an application's private key file.
pub fn encode_application_key(key: &ExchangeKey) -> Zeroizing<String> {
    encode_file(&SingleKeyFile {
        application_key: Some(Seed::new(key.expose_seed())),
        ..EMPTY_FILE
    })
}

/// Reverses [`encode_application_key`].
pub fn parse_application_key(text: &str) -> Result<ExchangeKey, ClusterError> {
    Ok(ExchangeKey::from_seed(
        &parse_single_key(text, "application_key", |file| file.application_key)?.0,
    ))
}

/// Returns the text of a registrar's private key file.
pub fn encode_registrar_key(key: &SigningKey) -> Zeroizing<String> {
    encode_file(&SingleKeyFile { registrar_key: Some(Seed::new(key.expose_seed())), ..EMPTY_FILE })
}

/// Reverses [`encode_registrar_key`].
pub fn parse_registrar_key(text: &str) -> Result<SigningKey, ClusterError> {
    Ok(SigningKey::from_seed(
        &parse_single_key(text, "registrar_key", |file| file.registrar_key)?.0,
    ))
}

/// Returns the text of a provider's migration key file.
pub fn encode_migration_key(key: &SymmetricKey) -> Zeroizing<String> {
    encode_file(&SingleKeyFile {
        migration_key: Some(Seed::new(key.expose_secret())),
        ..EMPTY_FILE
    })
}

/// Reverses [`encode_migration_key`].
pub fn parse_migration_key(text: &str) -> Result<SymmetricKey, ClusterError> {
    Ok(SymmetricKey::from_bytes(
        &parse_single_key(text, "migration_key", |file| file.migration_key)?.0,
    ))
}

impl OperatorKeys {
    /// Returns the text of `operator.key`.
    pub fn to_file_text(&self) -> Zeroizing<String> {
        let epochs = self.epochs.iter().map(|(&key_epoch, keys)| {
            let seeds = EpochSeeds {
                signing_key: Seed::new(keys.signing_key.expose_seed()),
                exchange_key: Seed::new(keys.exchange_key.expose_seed()),
                sealing_key: Seed::new(keys.sealing_key.expose_seed()),
            };
            (key_epoch, seeds)
        });
        encode_file(&OperatorKeyFile {
            format_version: FORMAT_VERSION,
            operator: self.get_operator(),
            storage_key: Seed::new(self.get_storage_key().expose_secret()),
            enumeration_key: Seed::new(self.get_enumeration_key().expose_secret()),
            epochs: epochs.collect(),
            retired_sealing_keys: (self.retired_sealing_keys.iter())
                .map(|(&key_epoch, key)| (key_epoch, Seed::new(key.expose_seed())))
                .collect(),
        })
    }

    /// Reverses [`Self::to_file_text`].
    pub fn from_file_text(text: &str) -> Result<Self, ClusterError> {
        let file: OperatorKeyFile = parse_file(text)?;
        let epochs = file.epochs.iter().map(|(&key_epoch, seeds)| {
            let keys = EpochKeys::new(
                SigningKey::from_seed(&seeds.signing_key.0),
                ExchangeKey::from_seed(&seeds.exchange_key.0),
                SealingKey::from_seed(&seeds.sealing_key.0),
            );
            (key_epoch, keys)
        });
        let mut keys = Self::new(
            file.operator,
            epochs.collect(),
            SymmetricKey::from_bytes(&file.storage_key.0),
            SymmetricKey::from_bytes(&file.enumeration_key.0),
        )?;
        keys.retired_sealing_keys = (file.retired_sealing_keys.iter())
            .map(|(&key_epoch, seed)| (key_epoch, SealingKey::from_seed(&seed.0)))
            .collect();
        Ok(keys)
    }
}

impl Seed {
    fn new(bytes: &[u8; 32]) -> Self {
        Self(Zeroizing::new(*bytes))
    }
}

impl Serialize for Seed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&Zeroizing::new(hex::encode(self.0.as_slice())))
    }
}

impl<'de> Deserialize<'de> for Seed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = Zeroizing::new(String::deserialize(deserializer)?);
        let mut seed = Self::new(&[0; 32]);
        hex::decode_to_slice(&*text, seed.0.as_mut_slice())
            .map_err(|_| serde::de::Error::custom("a key must have 64 hexadecimal digits"))?;
        Ok(seed)
    }
}

fn encode_file(file: &impl Serialize) -> Zeroizing<String> {
    // A reallocation would leave a copy of the keys in freed memory.
    let mut bytes = Vec::with_capacity(64 << 10);
    serde_json::to_writer_pretty(&mut bytes, file).expect("all map keys are integers");
    bytes.push(b'\n');
    Zeroizing::new(String::from_utf8(bytes).expect("JSON is UTF-8"))
}

fn parse_single_key(
    text: &str,
    name: &str,
    select: fn(SingleKeyFile) -> Option<Seed>,
) -> Result<Seed, ClusterError> {
    select(parse_file(text)?).ok_or_else(|| ClusterError::Syntax(format!("missing field `{name}`")))
}

/// Serde quotes a string that stands where it expects another type, and that may be a key.
fn parse_file<T: DeserializeOwned>(text: &str) -> Result<T, ClusterError> {
    parse_versioned_json(text).map_err(|error| match error {
        ClusterError::Syntax(message) => match message.split('"').collect::<Vec<_>>()[..] {
            [before, .., after] => ClusterError::Syntax(format!("{before}<redacted>{after}")),
            _ => ClusterError::Syntax(message),
        },
        error => error,
    })
}

//! The encrypted offline backup of an operator's keys.
//!
//! The backup is sealed to a public key whose private half is encrypted under the passphrase. Every
//! change of keys therefore rewrites the backup without asking for the passphrase.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use serde::{Deserialize, Serialize};
use splitpass_crypto::{
    Argon2Profile, PublicSealingKey, SealingKey, decrypt_with_passphrase, encrypt_with_passphrase,
    seal,
};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::OperatorDirectory;
use crate::directory::{AUTHORITY_FILE, CLUSTER_FILE, KEY_FILE, TEMPLATE_FILE};
use crate::files::{
    Access, FORMAT_VERSION, create_private_directory, encode_json, ensure_replaceable, list_names,
    lock_directory, parse_file, read_json, write_file,
};

pub(crate) const BACKUP_FILE: &str = "keys.backup";
const RECIPIENT_FILE: &str = "backup-recipient.json";
/// In the order of restoration. No command opens a directory without `operator.key`, the last.
const SAVED_FILES: [(&str, Access); 4] = [
    (CLUSTER_FILE, Access::Public),
    (TEMPLATE_FILE, Access::Public),
    (AUTHORITY_FILE, Access::Private),
    (KEY_FILE, Access::Private),
];
const ASSOCIATED_DATA: &[u8] = b"splitpass/1/key-backup";
const MIN_PASSPHRASE_LENGTH: usize = 16;

/// The passphrase of a new backup.
pub struct BackupPassphrase {
    passphrase: Zeroizing<String>,
    profile: Argon2Profile,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Recipient {
    format_version: u32,
    public_key: PublicSealingKey,
    #[serde(with = "hex")]
    encrypted_private_key: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Backup {
    format_version: u32,
    recipient: Recipient,
    /// A JSON array of the texts of [`SAVED_FILES`].
    #[serde(with = "hex")]
    sealed_files: Vec<u8>,
}

impl BackupPassphrase {
    /// Normalizes `text`, and checks its length. `profile` sets the cost of each guess.
    pub fn parse(text: &str, profile: Argon2Profile) -> Result<Self> {
        ensure!(
            text.chars().count() >= MIN_PASSPHRASE_LENGTH,
            "the backup passphrase must have at least {MIN_PASSPHRASE_LENGTH} characters"
        );
        Ok(Self { passphrase: normalize_passphrase(text), profile })
    }

    /// Generates the key to which the backups of `directory` are sealed.
    pub(crate) fn write_recipient(&self, directory: &Path) -> Result<()> {
        let rng = &mut UnwrapErr(SysRng);
        let key = SealingKey::generate(rng);
        let passphrase = self.passphrase.as_bytes();
        let recipient = Recipient {
            format_version: FORMAT_VERSION,
            public_key: key.get_public_key(),
            encrypted_private_key: encrypt_with_passphrase(
                passphrase,
                &self.profile,
                key.expose_seed(),
                rng,
            )?,
        };
        write_file(&directory.join(RECIPIENT_FILE), Access::Private, &encode_json(&recipient))
    }
}

/// Recreates an operator's directory, with new node certificates, from the backup at `backup_path`.
///
/// `directory` must be empty, or hold what an interrupted restoration of that backup has written.
pub fn restore_keys(
    backup_path: &Path,
    passphrase: &str,
    directory: &Path,
) -> Result<OperatorDirectory> {
    let Backup { recipient, sealed_files, .. } = read_json(backup_path)?;
    let decrypt_files = || {
        let passphrase = normalize_passphrase(passphrase);
        let seed = decrypt_with_passphrase(passphrase.as_bytes(), &recipient.encrypted_private_key)
            .context("the passphrase is wrong or the backup is damaged")?;
        let plaintext = SealingKey::from_seed(seed.as_slice().try_into()?)
            .open(ASSOCIATED_DATA, &sealed_files)
            .context("the backup is damaged")?;
        anyhow::Ok(serde_json::from_slice::<[Zeroizing<String>; SAVED_FILES.len()]>(&plaintext)?)
    };
    let texts = decrypt_files().with_context(|| backup_path.display().to_string())?;
    create_private_directory(directory)?;
    let _lock = lock_directory(directory)?;
    let files = [((RECIPIENT_FILE, Access::Private), encode_json(&recipient))];
    let files: Vec<_> = files.into_iter().chain(SAVED_FILES.into_iter().zip(texts)).collect();
    let mut written_count = 0;
    for ((name, access), text) in files.iter().take_while(|it| directory.join(it.0.0).exists()) {
        let is_equal = parse_file(&directory.join(name), *access, |it| anyhow::Ok(it == **text))?;
        ensure_replaceable(directory, is_equal)?;
        written_count += 1;
    }
    let has_other_files = list_names(directory)?.len() > written_count;
    ensure_replaceable(directory, written_count == files.len() || !has_other_files)?;
    for ((name, access), text) in &files[written_count..] {
        write_file(&directory.join(name), *access, text)?;
    }
    let directory = OperatorDirectory::open(directory)?;
    directory.rewrite_derived_files()?;
    Ok(directory)
}

/// Rewrites `keys.backup` in `directory` from the current files.
pub(crate) fn write_backup(directory: &Path) -> Result<()> {
    let recipient: Recipient = read_json(&directory.join(RECIPIENT_FILE))?;
    let read_text = |&(name, access): &(&str, Access)| {
        parse_file(&directory.join(name), access, |text| {
            anyhow::Ok(Zeroizing::new(text.to_owned()))
        })
    };
    let plaintext = encode_json(&SAVED_FILES.iter().map(read_text).collect::<Result<Vec<_>>>()?);
    let sealed_files =
        seal(&recipient.public_key, ASSOCIATED_DATA, plaintext.as_bytes(), &mut UnwrapErr(SysRng))?;
    let backup = Backup { format_version: FORMAT_VERSION, recipient, sealed_files };
    write_file(&directory.join(BACKUP_FILE), Access::Private, &encode_json(&backup))
}

fn normalize_passphrase(text: &str) -> Zeroizing<String> {
    Zeroizing::new(text.nfc().collect())
}

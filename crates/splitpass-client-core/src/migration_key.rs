//! The import's migration key and all that derives from it, for `splitpass-import` and the npm package.

use rand_core::CryptoRng;
use splitpass_crypto::{SymmetricKey, Zeroizing};
use splitpass_protocol::ClusterId;
use splitpass_protocol::cluster::{ClusterError, encode_migration_key, parse_migration_key};

use super::InputError;
use super::unicode::normalize_nfc;

/// The provider's secret, from which the names and passwords of legacy accounts derive.
#[derive(Clone, Debug)]
pub struct MigrationKey(SymmetricKey);

/// The password of one legacy account.
///
/// **Never store it**: with the table and the migration key, it is an offline test of the user's
/// password. To keep no state, give it to the user's client and have it sent back.
#[derive(Clone, Debug)]
pub struct DeletionKey(SymmetricKey);

/// The primary key of a user's row in the table.
#[doc(hidden)]
pub type RowKey = [u8; 16];

impl MigrationKey {
    /// Draws a new key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self(SymmetricKey::generate(rng))
    }

    /// Reads the text of a key file.
    pub fn parse(text: &str) -> Result<Self, ClusterError> {
        parse_migration_key(text).map(Self)
    }

    /// Returns the text of a key file.
    pub fn expose_text(&self) -> Zeroizing<String> {
        encode_migration_key(&self.0)
    }

    /// Returns the value that binds a table to this key and to a cluster.
    #[doc(hidden)]
    pub fn compute_fingerprint(&self, cluster_id: &ClusterId) -> [u8; 32] {
        self.0.compute_mac("splitpass/1/legacy-table", &[&cluster_id.0]).0
    }

    /// An export may pad `id`, or decompose its accents.
    #[doc(hidden)]
    pub fn derive_row_key(&self, id: &str) -> Result<RowKey, InputError> {
        let id = normalize_nfc(id.trim()).ok_or(InputError::OutdatedUnicode)?;
        let mac = self.0.compute_mac("splitpass/1/legacy-row", &[id.as_bytes()]);
        Ok(std::array::from_fn(|offset| mac.0[offset]))
    }

    #[doc(hidden)]
    pub fn derive_username(&self, row_key: &RowKey) -> String {
        self.0.compute_mac("splitpass/1/legacy-username", &[row_key]).to_string()
    }

    #[doc(hidden)]
    pub fn derive_password(&self, row_key: &RowKey, digest: &[u8]) -> DeletionKey {
        let mac = self.0.compute_mac("splitpass/1/legacy-password", &[row_key, digest]);
        DeletionKey(SymmetricKey::from_bytes(&Zeroizing::new(mac.0)))
    }

    /// Returns a stable pseudorandom number in `[0, 1)`.
    #[doc(hidden)]
    pub fn derive_fraction(&self, row_key: &RowKey) -> f64 {
        let mac = self.0.compute_mac("splitpass/1/legacy-decoy", &[row_key]);
        f64::from(u16::from_be_bytes([mac.0[0], mac.0[1]])) / 65_536.0
    }
}

impl DeletionKey {
    /// Returns the key as 64 hexadecimal digits.
    pub fn expose_text(&self) -> Zeroizing<String> {
        Zeroizing::new(hex::encode(self.0.expose_secret()))
    }

    /// Reverses [`Self::expose_text`].
    pub fn parse(text: &str) -> Option<Self> {
        let mut bytes = Zeroizing::new([0; 32]);
        hex::decode_to_slice(text, &mut *bytes).ok()?;
        Some(Self(SymmetricKey::from_bytes(&bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Imported accounts depend on these values, which Python's `hmac` module computed.
    #[test]
    fn derivations_are_unchanged() {
        let key = MigrationKey(SymmetricKey::from_bytes(&[7; 32]));
        let row_key = key.derive_row_key(" Zoe\u{308} 1\t").unwrap();
        assert_eq!(hex::encode(row_key), "5836c595b677c43629f24edda2c57ec1");
        assert_eq!(
            key.derive_username(&row_key),
            "8521281ac09ba0d5d5cbb4c6687424c565dcda911d9d82ea8a43e6485d104385"
        );
        assert_eq!(
            *key.derive_password(&row_key, b"digest").expose_text(),
            "67717c67aff43722689222b0d643a7b4c9fb8e15e46390eaddbf185ea99dc324"
        );
    }
}

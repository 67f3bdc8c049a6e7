//! Fixed-length byte strings as they are stored and transmitted. None is validated until it is used.

/// Defines a newtype over a public byte array: raw in Borsh, hexadecimal in Serde and `Display`.
#[macro_export]
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut digits = [0; 2 * $length];
                $crate::macro_support::hex::encode_to_slice(self.0, &mut digits)
                    .map_err(|_| std::fmt::Error)?;
                formatter.write_str(std::str::from_utf8(&digits).map_err(|_| std::fmt::Error)?)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let prefix = $crate::macro_support::hex::encode(&self.0[..4]);
                write!(formatter, "{}({prefix}..)", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::macro_support::hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                $crate::macro_support::hex::decode_to_slice(text, &mut bytes)?;
                Ok(Self(bytes))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(deserializer)?
                    .parse()
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}

define_byte_array!(
    /// A truncated SHA-512 or HMAC-SHA-512 output.
    Digest, 32
);
define_byte_array!(
    /// A compressed ristretto255 element: a blinded password or a Diffie-Hellman public key.
    Element, 32
);
define_byte_array!(
    /// An Ed25519 public key.
    PublicSigningKey, 32
);
define_byte_array!(
    /// An Ed25519 signature.
    Signature, 64
);
define_byte_array!(
    /// An HPKE (RFC 9180) X25519 public key.
    PublicSealingKey, 32
);
define_byte_array!(
    /// The sender's ephemeral public key in an HPKE key exchange.
    EncapsulatedKey, 32
);
define_byte_array!(
    /// One operator's key share and zero share, sealed with HPKE.
    SealedShare, 112
);
define_byte_array!(
    /// The RFC 9807 `RegistrationRecord`: client public key, masking key and envelope.
    OpaqueRecord, 192
);
define_byte_array!(
    /// The device key's seed, encrypted under the OPAQUE export key.
    WrappedDeviceKey, 48
);
define_byte_array!(
    /// The RFC 9807 `KE1` message.
    Ke1, 96
);
define_byte_array!(
    /// The RFC 9807 `KE2` message.
    Ke2, 320
);
define_byte_array!(
    /// The RFC 9807 `KE3` message.
    Ke3, 64
);
define_byte_array!(
    /// A Schnorr signature over ristretto255: the commitment `R`, then the scalar `s`.
    ClientSignature, 64
);

impl Ke1 {
    /// Returns the blinded element.
    pub fn get_blinded_element(&self) -> Element {
        Element(std::array::from_fn(|offset| self.0[offset]))
    }

    /// Checks both elements, as an evaluation does.
    pub fn validate(&self) -> Result<(), crate::CryptoError> {
        let key_share = Element(*get_array(&self.0, crate::opaque::offset::KE1_KEY_SHARE));
        crate::validate_element(&self.get_blinded_element(), "blinded element")?;
        crate::validate_element(&key_share, "client key share")
    }
}

/// Returns the `N` bytes of `bytes` at `offset`. Callers pass constants that are within bounds.
pub(crate) fn get_array<const N: usize>(bytes: &[u8], offset: usize) -> &[u8; N] {
    bytes[offset..].first_chunk().expect("offset + N is within the fixed-length input")
}

/// Concatenates `parts`, whose lengths add up to `N`.
pub(crate) fn concatenate<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    let mut bytes = [0; N];
    let mut offset = 0;
    for part in parts {
        bytes[offset..offset + part.len()].copy_from_slice(part);
        offset += part.len();
    }
    debug_assert_eq!(offset, N);
    bytes
}

//! An operator's TLS root, which issues the certificates of its nodes and administrators.

use anyhow::Result;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use serde::{Deserialize, Serialize};
use splitpass_crypto::compute_digest;
use time::{Duration, OffsetDateTime};
use zeroize::Zeroizing;

use crate::files::FORMAT_VERSION;

const ROOT_LIFETIME: Duration = Duration::days(20 * 365);
const LEAF_LIFETIME: Duration = Duration::days(2 * 365);
/// Certificates are backdated, so that a client with a slow clock accepts a new one.
const BACKDATING: Duration = Duration::days(2);
/// A client can miss this many rotations of an operator and still connect to it.
const MAX_LINK_COUNT: usize = 4;

/// The contents of `authority.key`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Authority {
    format_version: u32,
    /// An ECDSA P-256 key in PEM.
    private_key: Zeroizing<String>,
    /// The self-signed DER certificate that `cluster.json` lists.
    #[serde(with = "hex")]
    pub(crate) root: Vec<u8>,
    /// Each root certified by its predecessor, newest first, in PEM. A client whose `cluster.json`
    /// predates a rotation needs them to connect and fetch the update.
    links: Vec<String>,
}

impl Authority {
    pub(crate) fn generate() -> Result<Self> {
        let key = Zeroizing::new(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?);
        Ok(Self {
            format_version: FORMAT_VERSION,
            private_key: Zeroizing::new(key.serialize_pem()),
            root: build_root_parameters(&key).self_signed(&*key)?.der().to_vec(),
            links: Vec::new(),
        })
    }

    /// Generates the next root, and certifies it with this one.
    pub(crate) fn generate_successor(&self) -> Result<Self> {
        let mut successor = Self::generate()?;
        let link = self.certify(build_root_parameters, &*successor.parse_key()?)?;
        let links = std::iter::once(link).chain(self.links.iter().cloned());
        successor.links = links.take(MAX_LINK_COUNT).collect();
        Ok(successor)
    }

    /// Issues a client and server certificate for `names`, which are DNS names or IP addresses.
    ///
    /// Returns the chain and the private key as one PEM text, so that they are replaced atomically.
    pub(crate) fn issue_identity(
        &self,
        common_name: &str,
        names: Vec<String>,
    ) -> Result<Zeroizing<String>> {
        let key = Zeroizing::new(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?);
        let mut parameters = build_parameters(common_name, LEAF_LIFETIME);
        parameters.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let chain = self.certify(|_| parameters, &key)? + &self.links.concat();
        Ok(Zeroizing::new(chain + &Zeroizing::new(key.serialize_pem())))
    }

    fn certify(
        &self,
        build: impl FnOnce(&KeyPair) -> CertificateParams,
        subject_key: &KeyPair,
    ) -> Result<String> {
        let key = self.parse_key()?;
        let mut parameters = build(subject_key);
        parameters.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(build_root_parameters(&key), &*key);
        Ok(parameters.signed_by(subject_key, &issuer)?.pem())
    }

    fn parse_key(&self) -> Result<Zeroizing<KeyPair>> {
        Ok(Zeroizing::new(KeyPair::from_pem(&self.private_key)?))
    }
}

/// The name depends only on the key, so the root and its link certificate are interchangeable.
fn build_root_parameters(key: &KeyPair) -> CertificateParams {
    let digest = compute_digest("splitpass/1/tls-root", &[key.public_key_raw()]);
    let name = format!("Splitpass root {}", hex::encode(&digest.0[..8]));
    let mut parameters = build_parameters(&name, ROOT_LIFETIME);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

fn build_parameters(common_name: &str, lifetime: Duration) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = OffsetDateTime::now_utc() - BACKDATING;
    parameters.not_after = OffsetDateTime::now_utc() + lifetime;
    parameters
}

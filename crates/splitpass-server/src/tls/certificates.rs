//! When a node's certificates expire, and whether browsers accept the public one.

use rustls::SignatureAlgorithm;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use rustls::sign::CertifiedKey;
use splitpass_protocol::cluster::{Cluster, NodeAddress};
use x509_parser::parse_x509_certificate;

use super::TlsIdentity;
use crate::{NodeConfig, ServerError};

impl TlsIdentity {
    /// Returns the name of each certificate, with the end of its validity in Unix seconds.
    pub(crate) fn list_expiry_times(&self) -> impl Iterator<Item = (&'static str, i64)> {
        let keys = [("node", Some(&self.node_key)), ("public", self.public_key.as_ref())];
        keys.into_iter().filter_map(|(name, key)| {
            let (_, certificate) = parse_x509_certificate(key?.cert.first()?).ok()?;
            Some((name, certificate.validity().not_after.timestamp()))
        })
    }

    /// Fails if browsers would refuse the public certificate, whichever authorities they trust.
    pub(crate) fn check_public_certificate(
        &self,
        config: &NodeConfig,
        cluster: &Cluster,
    ) -> Result<(), ServerError> {
        let Some((key, files)) = self.public_key.as_ref().zip(config.public_certificate.as_ref())
        else {
            return Ok(());
        };
        let node = cluster.get_operator(config.operator).get_node(config.node);
        check_for_browsers(key, node).map_err(|reason| {
            ServerError::for_file(&files.certificate)(format!("browsers refuse it: {reason}"))
        })
    }
}

fn check_for_browsers(
    key: &CertifiedKey,
    node: Option<&NodeAddress>,
) -> Result<(), Box<dyn std::error::Error>> {
    let leaf: &CertificateDer<'_> = key.end_entity_cert()?;
    let (_, certificate) = parse_x509_certificate(leaf)?;
    let validity = certificate.validity();
    if !validity.is_valid() {
        let (start, end) = (validity.not_before, validity.not_after);
        return Err(format!("it is expired or not yet valid; it runs from {start} to {end}").into());
    }
    if !matches!(key.key.algorithm(), SignatureAlgorithm::RSA | SignatureAlgorithm::ECDSA) {
        return Err("its key is neither RSA nor ECDSA".into());
    }
    if certificate.extended_key_usage()?.is_some_and(|usage| !usage.value.server_auth) {
        return Err("its extended key usage lacks serverAuth".into());
    }
    if let Some(node) = node {
        let (host, _) = NodeAddress::split_host_and_port(&node.client_address)?;
        let (leaf, name) = (ParsedCertificate::try_from(leaf)?, ServerName::try_from(host)?);
        rustls::client::verify_server_name(&leaf, &name)?;
    }
    Ok(())
}

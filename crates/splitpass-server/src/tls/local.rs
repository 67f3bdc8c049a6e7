//! TLS to the node on the same machine, which may still present an outdated certificate.

use std::sync::Arc;
use std::time::Duration;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use splitpass_protocol::cluster::Cluster;
use x509_parser::parse_x509_certificate;

use super::{TlsContext, build_provider};

/// Verifies a certificate at the end of its validity, if that has passed.
#[derive(Debug)]
struct ExpiryTolerantVerifier(Arc<WebPkiServerVerifier>);

impl TlsContext {
    /// Makes connections to the own operator bypass any proxy, and accept every certificate that
    /// it has issued: a reload is what replaces one that has expired or whose root is retired.
    pub(crate) fn trust_local_node(&mut self, cluster: &Cluster) {
        let operator = self.identity.operator;
        let mut roots = RootCertStore::empty();
        let certificates = cluster.get_operator(operator).iter_listed_tls_roots();
        roots.add_parsable_certificates(certificates.map(CertificateDer::from));
        let builder = WebPkiServerVerifier::builder_with_provider(roots.into(), build_provider());
        if let (Some(tls), Ok(verifier)) =
            (&mut self.operators[operator.to_offset()], builder.build())
        {
            let mut config = Arc::make_mut(&mut tls.outbound_config).dangerous();
            config.set_certificate_verifier(Arc::new(ExpiryTolerantVerifier(verifier)));
        }
        self.is_local = true;
    }
}

impl ServerCertVerifier for ExpiryTolerantVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (_, parsed) =
            parse_x509_certificate(leaf).map_err(|_| CertificateError::BadEncoding)?;
        let expiry_s = parsed.validity().not_after.timestamp().try_into().unwrap_or(0);
        let time = UnixTime::since_unix_epoch(Duration::from_secs(now.as_secs().min(expiry_s)));
        self.0.verify_server_cert(leaf, intermediates, name, ocsp_response, time)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

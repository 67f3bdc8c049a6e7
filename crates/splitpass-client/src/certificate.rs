//! Verification of a node's certificate chain, computed at most once per second.

use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};

/// Accepts exactly what `inner` accepts, and saves one of a new connection's two signature checks.
///
/// The result of path validation depends only on its arguments, whose time is in whole seconds.
/// Every handshake's own signature is still verified.
#[derive(Debug)]
pub(crate) struct MemoizingVerifier {
    inner: Arc<WebPkiServerVerifier>,
    last_accepted: Mutex<Option<Arguments>>,
}

type Arguments = (Vec<CertificateDer<'static>>, ServerName<'static>, UnixTime);

impl MemoizingVerifier {
    pub fn new(inner: Arc<WebPkiServerVerifier>) -> Self {
        Self { inner, last_accepted: Mutex::default() }
    }
}

impl ServerCertVerifier for MemoizingVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = std::iter::once(end_entity).chain(intermediates);
        let chain = chain.map(|certificate| certificate.clone().into_owned()).collect();
        let arguments = Some((chain, server_name.to_owned(), now));
        if *self.last_accepted.lock() != arguments {
            (self.inner).verify_server_cert(
                end_entity,
                intermediates,
                server_name,
                ocsp_response,
                now,
            )?;
            *self.last_accepted.lock() = arguments;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_accepted_chain_does_not_admit_another_chain_name_or_time() {
        let [trusted, other] = [(); 2].map(|()| {
            let generated = rcgen::generate_simple_self_signed(["node.test".to_owned()]).unwrap();
            generated.cert.der().clone()
        });
        let mut roots = rustls::RootCertStore::empty();
        roots.add(trusted.clone()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let inner = WebPkiServerVerifier::builder_with_provider(Arc::new(roots), provider);
        let verifier = MemoizingVerifier::new(inner.build().unwrap());
        let is_accepted = |certificate, name: &'static str, time| {
            let name = name.try_into().unwrap();
            verifier.verify_server_cert(certificate, &[], &name, &[], time).is_ok()
        };
        let (now, before_validity) = (UnixTime::now(), UnixTime::since_unix_epoch(Duration::ZERO));
        for _ in 0..2 {
            assert!(is_accepted(&trusted, "node.test", now));
            for _ in 0..2 {
                assert!(!is_accepted(&other, "node.test", now));
            }
            assert!(!is_accepted(&trusted, "other.test", now));
            assert!(!is_accepted(&trusted, "node.test", before_validity));
        }
    }
}

//! A login whose session key is agreed with the application's current key.

use splitpass_crypto::{KeyExchange, SymmetricKey};
use splitpass_protocol::Nonce;
use splitpass_protocol::message::Purpose;
use splitpass_protocol::session::derive_session_key;
use splitpass_protocol::statement::{SessionClaims, Statement};

use super::cluster_update::wait_for_cluster_update;
use super::device::Device;
use super::login::{Handshake, Proof, prove_password};
use super::operation::Operation;
use super::{ClientError, InputError, SessionRequest, Ticket};

/// Proves the password in `oprf_input` for `request`. Also returns the claims and the session key.
///
/// An application key from `cluster.json` may have been added, replaced or removed since the
/// client's copy. The login is then repeated with the current one, or refused.
pub(super) async fn create_session(
    operation: &mut Operation,
    oprf_input: &[u8],
    request: &SessionRequest,
    device: &mut Device<'_>,
    ticket: Option<&Ticket>,
) -> Result<(Proof, SessionClaims, SymmetricKey), ClientError> {
    if let Err(InputError::UnknownAudience(_)) = request.select_application_key(&operation.cluster)
    {
        operation.client.update_cluster().await?;
        operation.adopt_cluster();
    }
    loop {
        let application_key = request.select_application_key(&operation.cluster)?;
        let (handshake, exchange) =
            Handshake::start_with_exchange(operation, oprf_input, Some(&application_key))?;
        let KeyExchange { public_key: client_key, shared_secret } =
            exchange.expect("peer_key is present");
        let nonce =
            request.nonce.unwrap_or_else(|| Nonce(operation.get_platform().generate_bytes()));
        let purpose = Purpose::Session { audience: request.audience.clone(), nonce, client_key };
        let proof = prove_password(operation, handshake, purpose, device, ticket).await?;
        if request.application_key.is_none() {
            wait_for_cluster_update(operation).await?;
        }
        if request.select_application_key(&operation.cluster)? == application_key {
            let Statement::Session(claims) = proof.certified.statement.clone() else {
                return Err(ClientError::build_wrong_statement_error());
            };
            let session_key = derive_session_key(&shared_secret, &application_key, &claims);
            return Ok((proof, claims, session_key));
        }
    }
}

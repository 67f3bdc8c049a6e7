//! The peer: single-server OPAQUE-3DH with `opaque-ke`, from bytes to bytes.

use std::time::Duration;

use anyhow::{Result, ensure};
use opaque_ke::rand::SeedableRng;
use opaque_ke::{
    CipherSuite, ClientLogin, ClientRegistration, CredentialFinalization, CredentialRequest,
    CredentialResponse, Ristretto255, ServerLogin, ServerRegistration, ServerSetup, TripleDh, ksf,
};
use peer_rand_chacha::ChaCha20Rng;

use crate::{PASSWORD, add_elapsed};

const USERNAME: &[u8] = b"alice";

/// The suite that Splitpass uses, without key stretching.
pub struct PeerSuite;

impl CipherSuite for PeerSuite {
    type OprfCs = Ristretto255;
    type KeyExchange = TripleDh<Ristretto255, peer_sha2::Sha512>;
    type Ksf = ksf::Identity;
}

pub(crate) struct Peer {
    setup: ServerSetup<PeerSuite>,
    record: Vec<u8>,
    rng: ChaCha20Rng,
}

impl Peer {
    pub(crate) fn new() -> Result<Self> {
        let mut rng = ChaCha20Rng::seed_from_u64(0);
        let setup = ServerSetup::new(&mut rng);
        Ok(Self { record: register_account(&setup, USERNAME, PASSWORD)?, setup, rng })
    }

    /// Runs one login and adds each side's time to its total.
    pub(crate) fn run_login(&mut self, server: &mut Duration, client: &mut Duration) -> Result<()> {
        let rng = &mut self.rng;
        let (client_state, ke1) = add_elapsed(client, || {
            let start = ClientLogin::<PeerSuite>::start(rng, PASSWORD)?;
            Ok((start.state, start.message.serialize()))
        })?;
        let (server_state, ke2) = add_elapsed(server, || {
            let record = Some(ServerRegistration::deserialize(&self.record)?);
            let ke1 = CredentialRequest::deserialize(&ke1)?;
            let start =
                ServerLogin::start(rng, &self.setup, record, ke1, USERNAME, Default::default())?;
            Ok((start.state, start.message.serialize()))
        })?;
        let (client_key, ke3) = add_elapsed(client, || {
            let ke2 = CredentialResponse::deserialize(&ke2)?;
            let finish = client_state.finish(rng, PASSWORD, ke2, Default::default())?;
            Ok((finish.session_key, finish.message.serialize()))
        })?;
        let server_key = add_elapsed(server, || {
            let ke3 = CredentialFinalization::deserialize(&ke3)?;
            Ok(server_state.finish(ke3, Default::default())?.session_key)
        })?;
        ensure!(client_key == server_key, "opaque-ke's client and server session keys differ");
        Ok(())
    }
}

/// Returns the server's record.
pub(crate) fn register_account(
    setup: &ServerSetup<PeerSuite>,
    username: &[u8],
    password: &[u8],
) -> Result<Vec<u8>> {
    let rng = &mut create_rng();
    let client = ClientRegistration::<PeerSuite>::start(rng, password)?;
    let response = ServerRegistration::start(setup, client.message, username)?.message;
    let upload = client.state.finish(rng, password, response, Default::default())?.message;
    Ok(ServerRegistration::finish(upload).serialize().to_vec())
}

pub(crate) fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::from_seed(rand::random())
}

//! A program that depends only on this crate can name every type in its signatures.
#![expect(dead_code, reason = "the test is that this file compiles")]

use std::sync::Arc;

use splitpass_client::*;

async fn use_client(client: &Client, _: &OperatorIndex) -> Result<(), ClientError> {
    let (nonce, application_key): (Option<Nonce>, Option<Element>) = (None, None);
    let request = SessionRequest { nonce, application_key, ..Default::default() };
    let _: fn(&str, &Challenge) -> Result<_, InputError> = SessionRequest::from_challenge;
    let session: Session = client.login("", "", &request, LoginOptions::default()).await?;
    let _: (Token, Digest) = (session.encode_token(), session.compute_proof());
    let _: (Certified<SessionClaims>, SymmetricKey) = (session.certified, session.session_key);
    let cluster: Arc<Cluster> = client.get_cluster();
    let id: &ClusterId = cluster.get_id();
    let _: AccountId = Username::parse("")?.derive_account(id);
    let _: Result<Cluster, ClusterError> = Cluster::from_json("");
    let _: Result<DeviceState, DecodeError> = DeviceState::decode(&[]);
    let _: Option<SigningKey> = DeviceState::default().device_key;
    let receipt: WriteReceipt = client.register("", "", RegisterOptions::default()).await?;
    let _: Option<Zeroizing<String>> = receipt.recovery_code.map(|code| code.expose_text());
    let (_, status): (Session, AccountKeyStatus) =
        client.login_with_account_key("", "", &request, LoginOptions::default()).await?;
    let _: Option<AccountKeyId> = status.get_key().map(|key: &AccountKey| key.key_id);
    Ok(())
}

fn use_platform(
    platform: &dyn Platform,
    node: &NodeAddress,
    input: OprfOutput,
    profile: Argon2Profile,
) {
    let _: Timestamp = platform.get_wall_time();
    let _: Option<Arc<dyn Storage>> = platform.create_storage();
    let carriers: Box<dyn Carriers> = platform.open_carriers();
    let _reply: PlatformFuture<Result<Vec<u8>, CarrierError>> =
        carriers.post(&node.client_address, Vec::new());
    let _output: PlatformFuture<Result<StretchedOutput, CryptoError>> =
        platform.stretch(input, profile);
}

//! Web Authentication, for passkeys and security keys.
//!
//! The password is the first factor, so an authenticator shows only the user's presence. No
//! attestation is requested.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_cbor_2::Value as Cbor;
use url::Url;
use webauthn_rs_core::WebauthnCore;
use webauthn_rs_core::proto::{
    AttestationFormat, AuthenticationState, AuthenticatorTransport, COSEKey,
    CreationChallengeResponse, Credential, ParsedAttestation, PublicKeyCredential,
    RegisterPublicKeyCredential, RegisteredExtensions, RegistrationState, RequestChallengeResponse,
    UserVerificationPolicy,
};

use super::ceremonies::CEREMONY_LIFETIME_MS;
use crate::config::Config;

/// Web Authentication Level 3, section 7.1.
pub(super) const MAX_CREDENTIAL_ID_LENGTH: usize = 1023;
const MAX_TRANSPORT_COUNT: usize = 8;
const POLICY: UserVerificationPolicy = UserVerificationPolicy::Discouraged_DO_NOT_USE;
/// In the authenticator data (section 6.1).
const FLAGS_INDEX: usize = 32;
const BACKUP_ELIGIBLE_FLAG: u8 = 1 << 3;

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Passkey {
    pub credential_id: Vec<u8>,
    pub public_key: COSEKey,
    /// An assertion whose counter is not above it comes from a clone, unless both are 0.
    pub counter: u32,
    pub transports: Option<Vec<AuthenticatorTransport>>,
}

pub(super) struct RelyingParty(WebauthnCore);

impl RelyingParty {
    /// It accepts only the service's own origin, also if the passkeys belong to a parent domain.
    pub fn new(config: &Config) -> Self {
        let origin = Url::parse(&config.origin).expect("the configuration was checked");
        let id = config.factors.relying_party_id.as_deref().or(origin.host_str());
        Self(WebauthnCore::new_unsafe_experts_only(
            &config.name,
            id.unwrap_or_default(),
            vec![origin.clone()],
            Duration::from_millis(CEREMONY_LIFETIME_MS as u64 / 2),
            Some(false),
            Some(false),
        ))
    }

    pub fn start_registration<'a>(
        &self,
        username: &str,
        email: &str,
        existing: impl Iterator<Item = &'a Passkey>,
    ) -> anyhow::Result<(CreationChallengeResponse, RegistrationState)> {
        let builder = (self.0.new_challenge_register_builder(username.as_bytes(), email, email)?)
            .user_verification_policy(POLICY)
            .exclude_credentials(Some(existing.map(|it| it.credential_id.clone()).collect()));
        Ok(self.0.generate_challenge_register(builder)?)
    }

    pub fn finish_registration(
        &self,
        mut response: RegisterPublicKeyCredential,
        state: &RegistrationState,
    ) -> Option<Passkey> {
        let object = &mut response.response.attestation_object;
        *object = remove_attestation(object)?;
        let Credential { cred_id, cred, counter, transports, .. } =
            self.0.register_credential(&response, state, None).ok()?;
        let transports = transports.filter(|it| it.len() <= MAX_TRANSPORT_COUNT);
        (cred_id.len() <= MAX_CREDENTIAL_ID_LENGTH).then_some(Passkey {
            credential_id: cred_id,
            public_key: cred,
            counter,
            transports,
        })
    }

    /// The state names no passkey, because one may be removed before the response.
    pub fn start_authentication<'a>(
        &self,
        passkeys: impl Iterator<Item = &'a Passkey>,
    ) -> anyhow::Result<(RequestChallengeResponse, AuthenticationState)> {
        let credentials = passkeys.map(|passkey| passkey.build_credential(false)).collect();
        let builder = self.0.new_challenge_authenticate_builder(credentials, Some(POLICY))?;
        let (options, mut state) = self.0.generate_challenge_authenticate(builder)?;
        state.set_allowed_credentials(Vec::new());
        Ok((options, state))
    }

    /// Returns whether `passkey` has signed `response`, and then records its counter.
    pub fn finish_authentication(
        &self,
        response: &PublicKeyCredential,
        state: &AuthenticationState,
        passkey: &mut Passkey,
    ) -> bool {
        // No rule depends on this flag, and Keycloak's export lacks it, so any value is expected.
        let flags = response.response.authenticator_data.get(FLAGS_INDEX);
        let is_backup_eligible = flags.is_some_and(|flags| flags & BACKUP_ELIGIBLE_FLAG != 0);
        let credential = passkey.build_credential(is_backup_eligible);
        let result = self.0.authenticate_single_credential(response, state, &credential);
        result.map(|result| passkey.counter = result.counter()).is_ok()
    }
}

impl Passkey {
    fn build_credential(&self, is_backup_eligible: bool) -> Credential {
        Credential {
            cred_id: self.credential_id.clone(),
            cred: self.public_key.clone(),
            counter: self.counter,
            transports: self.transports.clone(),
            user_verified: false,
            backup_eligible: is_backup_eligible,
            backup_state: false,
            registration_policy: POLICY,
            extensions: RegisteredExtensions::none(),
            attestation: ParsedAttestation::default(),
            attestation_format: AttestationFormat::None,
        }
    }
}

/// Gives an attestation object the format `none`, as a browser may (section 5.1.3). No attestation
/// is trusted, so no stranger's certificate needs to be parsed.
fn remove_attestation(object: &[u8]) -> Option<Vec<u8>> {
    let mut members: BTreeMap<String, Cbor> = serde_cbor_2::from_slice(object).ok()?;
    members.insert("fmt".to_owned(), Cbor::Text("none".to_owned()));
    members.insert("attStmt".to_owned(), Cbor::Map(BTreeMap::new()));
    serde_cbor_2::to_vec(&members).ok()
}

//! Tickets, as a provider issues them and a user presents them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use rand_core::CryptoRng;
use splitpass_crypto::{Signature, SigningKey};
use splitpass_protocol::account::WriteIntent;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::context::build_ticket_proof_input;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::ticket::{Action, TicketClaims, TicketProof};
use splitpass_protocol::{AccountId, ClusterId, Timestamp};
use zeroize::Zeroizing;

use super::{InputError, PlatformFuture, Username};

/// A provider's permission for one action on one account. It is a secret: whoever holds it can use it.
#[derive(Clone, Debug)]
pub struct Ticket {
    claims: TicketClaims,
    signature: Signature,
    holder_key: SigningKey,
    pub(super) source: Option<Arc<dyn TicketSource>>,
}

/// Replaces a `reset` or `erase` ticket that another write to the account has voided.
pub trait TicketSource: Send + Sync + 'static {
    /// Returns a newly issued ticket for the same account and action, or the reason for having none.
    fn fetch_ticket(&self) -> PlatformFuture<Result<Ticket, String>>;
}

impl Ticket {
    /// The lifetime that the command line and the JavaScript SDK give a ticket by default.
    pub const DEFAULT_LIFETIME: Duration = Duration::from_secs(600);

    /// Signs a ticket that is valid for `lifetime` from `now`, such as `SystemTime::now().into()`.
    ///
    /// Fails unless `cluster` lists `registrar_key` with `action`.
    pub fn issue(
        cluster: &Cluster,
        username: &Username,
        action: Action,
        registrar_key: &SigningKey,
        now: Timestamp,
        lifetime: Duration,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Self, InputError> {
        if !cluster.get_settings().get_actions(&registrar_key.get_public_key()).contains(&action) {
            return Err(InputError::ActionNotPermitted(action));
        }
        Ok(Self::sign(cluster.get_id(), username, action, registrar_key, now..now + lifetime, rng))
    }

    /// As [`Self::issue`], without the check of `cluster.json`.
    #[doc(hidden)]
    pub fn sign(
        cluster_id: &ClusterId,
        username: &Username,
        action: Action,
        registrar_key: &SigningKey,
        Range { start: issued_at, end: expiry }: Range<Timestamp>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Self {
        let (registrar, holder_key) = (registrar_key.get_public_key(), SigningKey::generate(rng));
        let holder = holder_key.get_public_key();
        let claims = TicketClaims { registrar, action, holder, issued_at, expiry };
        let input = claims.build_signing_input(cluster_id, &username.derive_account(cluster_id));
        Self { claims, signature: registrar_key.sign(&input), holder_key, source: None }
    }

    /// Returns the ticket as base64url text, to send to the user over a confidential channel.
    pub fn expose_text(&self) -> Zeroizing<String> {
        let fields = (self.claims, self.signature, self.holder_key.expose_seed());
        let bytes = Zeroizing::new(encode(&fields));
        Zeroizing::new(URL_SAFE_NO_PAD.encode(&*bytes))
    }

    /// Reverses [`Self::expose_text`], ignoring a byte-order mark and surrounding white space.
    pub fn parse(text: &str) -> Result<Self, InputError> {
        let mut bytes = Zeroizing::new([0; 256]);
        let text = text.trim_start_matches('\u{feff}').trim();
        let length = URL_SAFE_NO_PAD.decode_slice(text, &mut *bytes).ok();
        let (claims, signature, seed): (_, _, [u8; 32]) = length
            .and_then(|length| decode(&bytes[..length]).ok())
            .ok_or(InputError::MalformedTicket)?;
        let holder_key = SigningKey::from_seed(&Zeroizing::new(seed));
        Ok(Self { claims, signature, holder_key, source: None })
    }

    /// Makes [`crate::Client::reset_with_ticket`] and [`crate::Client::erase`] retry with up to
    /// three tickets from `source`.
    #[must_use]
    pub fn with_source(self, source: Arc<dyn TicketSource>) -> Self {
        Self { source: Some(source), ..self }
    }

    /// Returns what the ticket permits.
    pub fn get_action(&self) -> Action {
        self.claims.action
    }

    /// Returns the ticket with its holder's signature over `input`.
    #[doc(hidden)]
    pub fn build_proof(&self, input: &[u8]) -> TicketProof {
        let holder_signature = self.holder_key.sign(input);
        TicketProof { claims: self.claims, registrar_signature: self.signature, holder_signature }
    }

    pub(super) fn build_write_proof(
        &self,
        cluster_id: &ClusterId,
        account: &AccountId,
        intent: &WriteIntent,
        expiry: Timestamp,
    ) -> TicketProof {
        self.build_proof(&build_ticket_proof_input(cluster_id, account, intent, expiry))
    }

    pub(super) fn get_holder_key(&self) -> &SigningKey {
        &self.holder_key
    }
}

impl std::fmt::Debug for dyn TicketSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("TicketSource")
    }
}

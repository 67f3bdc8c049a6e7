//! Tickets: a provider's back end issues them, and a client presents them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use splitpass_client::{Action, Cluster, PlatformFuture, SigningKey, Ticket, Username, Zeroizing};
use splitpass_protocol::cluster::parse_registrar_key;

use crate::SplitpassError;
use crate::executor::{defer_callback, run_with_stack};
use crate::runtime::parse_cluster;

/// Issues tickets in a provider's back end. It contacts no operator.
#[derive(uniffi::Object)]
pub struct TicketIssuer {
    cluster: Cluster,
    key: SigningKey,
}

/// What a ticket permits.
#[uniffi::remote(Enum)]
pub enum Action {
    Register,
    Admit,
    RecoveryCode,
    Change,
    Reset,
    Erase,
}

/// Replaces a `reset` or `erase` ticket that another write to the account has voided.
#[uniffi::export(with_foreign)]
pub trait TicketSource: Send + Sync {
    /// Returns a newly issued ticket for the same account and action.
    fn fetch_ticket(&self) -> Result<String, SplitpassError>;
}

struct SourceAdapter(Arc<dyn TicketSource>);

#[uniffi::export]
impl TicketIssuer {
    /// Creates an issuer from the texts of `cluster.json` and of a registrar's key file.
    #[uniffi::constructor]
    pub fn new(cluster_json: &str, registrar_key: String) -> Result<Self, SplitpassError> {
        let key = run_with_stack(|| parse_registrar_key(&Zeroizing::new(registrar_key)))
            .map_err(SplitpassError::blame_argument("registrar_key"))?;
        Ok(Self { cluster: parse_cluster(cluster_json)?, key })
    }

    /// Returns a secret for a user who has proved control of the account.
    #[uniffi::method(default(lifetime_seconds = 600))]
    pub fn issue_ticket(
        &self,
        username: &str,
        action: Action,
        lifetime_seconds: i32,
    ) -> Result<String, SplitpassError> {
        let seconds = u64::try_from(lifetime_seconds).ok().filter(|seconds| *seconds > 0);
        let seconds = (seconds.ok_or_else(|| format!("{lifetime_seconds} is not positive")))
            .map_err(SplitpassError::blame_argument("lifetime_seconds"))?;
        // The thread's generator would repeat its parent's holder keys after a fork.
        let rng = &mut rand::rand_core::UnwrapErr(rand::rngs::SysRng);
        let (now, lifetime) = (SystemTime::now().into(), Duration::from_secs(seconds));
        let username = Username::parse(username)?;
        let ticket = run_with_stack(|| {
            Ticket::issue(&self.cluster, &username, action, &self.key, now, lifetime, rng)
        })?;
        Ok(ticket.expose_text().to_string())
    }
}

/// The call blocks only the caller's own thread, which runs the client's future.
impl splitpass_client::TicketSource for SourceAdapter {
    fn fetch_ticket(&self) -> PlatformFuture<Result<Ticket, String>> {
        let source = Arc::clone(&self.0);
        defer_callback(move || {
            let result = source
                .fetch_ticket()
                .and_then(|text| Ok(run_with_stack(|| Ticket::parse(&Zeroizing::new(text)))?));
            result.map_err(|error| error.to_string())
        })
    }
}

pub(crate) fn parse_ticket(
    text: Option<String>,
    source: Option<Arc<dyn TicketSource>>,
) -> Result<Option<Ticket>, SplitpassError> {
    let Some(text) = text else { return Ok(None) };
    let ticket = run_with_stack(|| Ticket::parse(&Zeroizing::new(text)))?;
    Ok(Some(match source {
        Some(source) => ticket.with_source(Arc::new(SourceAdapter(source))),
        None => ticket,
    }))
}

//! The application's checks of the sessions that earlier logins have opened.

use std::collections::VecDeque;

use parking_lot::Mutex;
use splitpass_client_core::{Client, ClientError};
use splitpass_protocol::statement::{Certified, SessionClaims};

/// The oldest token is forgotten.
const MAX_TOKEN_COUNT: usize = 10_000;

/// Holds tokens of accounts whose passwords never change, so every check must succeed.
pub(super) struct SessionChecker {
    /// Long-lived and without a relay, as an application's is.
    client: Client,
    tokens: Mutex<VecDeque<Certified<SessionClaims>>>,
}

impl SessionChecker {
    pub(super) fn new(client: Client) -> Self {
        Self { client, tokens: Mutex::default() }
    }

    pub(super) fn add_token(&self, token: Certified<SessionClaims>) {
        let mut tokens = self.tokens.lock();
        tokens.truncate(MAX_TOKEN_COUNT - 1);
        tokens.push_front(token);
    }

    /// Returns whether a random session is current. [`Self::add_token`] must have been called.
    pub(super) async fn check_session(&self) -> Result<bool, ClientError> {
        let token = {
            let tokens = self.tokens.lock();
            tokens[rand::random_range(0..tokens.len())].clone()
        };
        self.client.check_session(&token).await
    }
}

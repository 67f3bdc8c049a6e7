//! The user's side: the client's operations.

use std::sync::Arc;
use std::time::Duration;

use js_sys::Array;
use splitpass_client_core::{
    Carrier, Client, ClientConfig, LoginOptions, PasswordPolicy, PlatformRng, RecoveryCode,
    RegisterOptions, SessionRequest, Ticket, Username, WriteOptions, WriteReceipt,
};
use splitpass_crypto::Zeroizing;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::{Cluster, ClusterDocument};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::ticket::Action;
use wasm_bindgen::prelude::*;

use crate::operation::Operation;
use crate::platform::{Host, WebPlatform, WebTicketSource};
use crate::values::{
    Error, build_object, export_json, export_key, export_key_status, export_recovery_code,
};

/// How often a page's login checks whether its refresh has ended.
const REFRESH_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A client of one cluster.
#[wasm_bindgen]
pub struct Core {
    pub(crate) client: Client,
    pub(crate) platform: WebPlatform,
    config: ClientConfig,
}

#[wasm_bindgen]
impl Core {
    /// Verifies `cluster_json`. An absent option takes the default of [`ClientConfig`].
    #[wasm_bindgen(constructor)]
    #[expect(clippy::too_many_arguments, reason = "only the package's `createRuntime` calls it")]
    pub fn new(
        host: Host,
        cluster_json: &str,
        timeout_ms: Option<u32>,
        operators: Option<Vec<u8>>,
        minimum_length: Option<usize>,
        reject_common: Option<bool>,
        is_migration: bool,
        relay: Option<String>,
        transport: Option<String>,
    ) -> Result<Self, Error> {
        let cluster = Cluster::from_json(cluster_json)
            .map_err(|error| Error::from_argument("cluster", error))?;
        let transport = transport.as_deref().map(parse_carrier).transpose()?;
        let mut config = ClientConfig { relay, transport, ..ClientConfig::default() };
        config.timeout = timeout_ms.map_or(config.timeout, |ms| Duration::from_millis(ms.into()));
        config.exclude_argon2_from_timeout = true;
        config.is_single_user = host.is_page();
        if let Some(operators) = operators {
            config.operators = (operators.into_iter().map(OperatorIndex::try_from))
                .collect::<Result<_, _>>()
                .map_err(|error| Error::from_argument("operators", error))?;
        }
        config.password_policy = PasswordPolicy {
            minimum_length: minimum_length.unwrap_or(config.password_policy.minimum_length),
            reject_common: reject_common.unwrap_or(config.password_policy.reject_common),
            is_migration,
        };
        let platform = WebPlatform::new(host);
        let client = platform.create_client(cluster, config.clone());
        Ok(Self { client, platform, config })
    }

    /// Adopts the updates in a result of [`Self::encode_cluster`], if they chain from the pinned one.
    #[wasm_bindgen(js_name = restoreCluster)]
    pub fn restore_cluster(&mut self, bytes: &[u8]) {
        if let Ok(document) = decode::<ClusterDocument>(bytes)
            && let Ok(Some(cluster)) = self.client.get_cluster().merge(&document)
        {
            self.client = self.platform.create_client(cluster, self.config.clone());
        }
    }

    /// Returns the latest `cluster.json` in its transmitted encoding, which needs no JSON writer.
    #[wasm_bindgen(js_name = encodeCluster)]
    pub fn encode_cluster(&self) -> Vec<u8> {
        encode(self.client.get_cluster().get_document())
    }

    /// Returns the cluster's identifier in hexadecimal.
    #[wasm_bindgen(js_name = getClusterId)]
    pub fn get_cluster_id(&self) -> String {
        self.client.get_cluster().get_id().to_string()
    }

    /// Returns the digest of the latest `cluster.json` in hexadecimal.
    #[wasm_bindgen(js_name = getClusterDigest)]
    pub fn get_cluster_digest(&self) -> String {
        self.client.get_cluster().get_digest().to_string()
    }

    /// Returns the memory size of new credentials' Argon2 profile.
    #[wasm_bindgen(js_name = getArgon2MemoryKib)]
    pub fn get_argon2_memory_kib(&self) -> u32 {
        let cluster = self.client.get_cluster();
        let settings = cluster.get_settings();
        let profile = settings.get_argon2_profile(settings.current_argon2_profile);
        profile.map_or(0, |profile| profile.memory_kib)
    }

    /// Returns the account identifier of `username` in hexadecimal.
    #[wasm_bindgen(js_name = deriveAccount)]
    pub fn derive_account(&self, username: &str) -> Result<String, Error> {
        let cluster = self.client.get_cluster();
        Ok(Username::parse(username)?.derive_account(cluster.get_id()).to_string())
    }

    /// Calls [`Client::preconnect`], if `username` is valid.
    pub fn preconnect(&self, username: &str) {
        if let Ok(username) = Username::parse(username) {
            self.client.preconnect(&username);
        }
    }

    /// Returns a temporary recovery code, and the key that three operators must approve.
    #[wasm_bindgen(js_name = requestReset)]
    pub fn request_reset(&self, username: &str) -> Result<JsValue, Error> {
        let account = Username::parse(username)?.derive_account(self.client.get_cluster().get_id());
        let code = RecoveryCode::generate(&mut PlatformRng(&self.platform));
        Ok(build_object(&[
            ("resetKey", code.derive_key(&account).get_public_key().to_string().into()),
            ("recoveryCode", export_recovery_code(Some(&code))),
        ]))
    }

    /// Starts [`Client::register`] or [`Client::register_with_account_key`].
    pub fn register(
        &self,
        username: String,
        password: String,
        ticket: Option<String>,
        creates_account_key: bool,
    ) -> Operation {
        let client = self.client.clone();
        let password = Zeroizing::new(password);
        let ticket = parse_ticket(ticket);
        Operation::start(&self.platform, async move {
            let ticket = ticket?;
            let options = RegisterOptions { ticket: ticket.as_ref(), device: None };
            Ok(export_receipt(if creates_account_key {
                client.register_with_account_key(&username, &password, options).await
            } else {
                client.register(&username, &password, options).await
            }?))
        })
    }

    /// Starts [`Client::login`] or [`Client::login_with_account_key`].
    #[expect(clippy::too_many_arguments, reason = "only the package's `login` calls it")]
    pub fn login(
        &self,
        username: String,
        password: String,
        recovery_code: Option<String>,
        audience: Option<String>,
        nonce: Option<String>,
        application_key: Option<String>,
        ticket: Option<String>,
        returns_account_key: bool,
    ) -> Result<Operation, Error> {
        let ticket = parse_ticket(ticket)?;
        let (client, is_page) = (self.client.clone(), self.config.is_single_user);
        let (password, code) = (Zeroizing::new(password), Zeroizing::new(recovery_code));
        let request = SessionRequest {
            audience: audience.unwrap_or(SessionRequest::default().audience),
            nonce: (nonce.map(|text| text.parse()).transpose())
                .map_err(|error| Error::from_argument("challenge.nonce", error))?,
            application_key: (application_key.map(|text| text.parse()).transpose())
                .map_err(|error| Error::from_argument("challenge.publicKey", error))?,
        };
        Ok(Operation::start(&self.platform, async move {
            let code = code.as_deref().map(RecoveryCode::parse).transpose()?;
            let options = LoginOptions {
                device: None,
                ticket: ticket.as_ref(),
                recovery_code: code.as_ref(),
            };
            let (session, key_status) = if returns_account_key {
                let (session, status) =
                    client.login_with_account_key(&username, &password, &request, options).await?;
                (session, export_key_status(&status))
            } else {
                (client.login(&username, &password, &request, options).await?, JsValue::UNDEFINED)
            };
            // A page navigates after a login, which ends a refresh, unless it has a code to show.
            while is_page && session.recovery_code.is_none() && client.is_refreshing() {
                client.get_platform().sleep(REFRESH_POLL_INTERVAL).await;
            }
            let operators = session.get_operators().map(|index| JsValue::from(u8::from(index)));
            Ok(build_object(&[
                ("sessionKey", export_key(&session.session_key)),
                ("token", export_json(serde_json::to_string(&session.encode_token()))),
                ("proof", session.compute_proof().to_string().into()),
                ("recoveryCode", export_recovery_code(session.recovery_code.as_ref())),
                ("accountKey", key_status),
                ("operators", operators.iter().collect::<Array>().into()),
            ]))
        }))
    }

    /// Starts [`Client::change_password`].
    #[wasm_bindgen(js_name = changePassword)]
    pub fn change_password(
        &self,
        username: String,
        old_password: String,
        new_password: String,
        ticket: Option<String>,
    ) -> Operation {
        let (client, ticket) = (self.client.clone(), parse_ticket(ticket));
        let (old, new) = (Zeroizing::new(old_password), Zeroizing::new(new_password));
        Operation::start(&self.platform, async move {
            Ok(export_receipt(
                client
                    .change_password(
                        &username,
                        &old,
                        &new,
                        WriteOptions { device: None, ticket: ticket?.as_ref() },
                    )
                    .await?,
            ))
        })
    }

    /// Starts [`Client::reset`], or with a `reset` ticket [`Client::reset_with_ticket`].
    pub fn reset(
        &self,
        username: String,
        recovery_code: String,
        new_password: String,
        ticket: Option<String>,
        source: Option<WebTicketSource>,
    ) -> Operation {
        let (client, ticket) = (self.client.clone(), parse_renewable_ticket(ticket, source));
        let (password, code) = (Zeroizing::new(new_password), Zeroizing::new(recovery_code));
        Operation::start(&self.platform, async move {
            let ticket = ticket?;
            let options = WriteOptions { device: None, ticket: ticket.as_ref() };
            Ok(export_receipt(match options.ticket.map(Ticket::get_action) {
                Some(Action::Reset) => {
                    client.reset_with_ticket(&username, &password, options).await
                }
                _ => {
                    client.reset(&username, &RecoveryCode::parse(&code)?, &password, options).await
                }
            }?))
        })
    }

    /// Starts [`Client::rotate_account_key`] with `rotated_key_id`, and otherwise
    /// [`Client::create_account_key`] or [`Client::replace_recovery_code`].
    #[wasm_bindgen(js_name = replaceRecoveryCode)]
    pub fn replace_recovery_code(
        &self,
        username: String,
        password: String,
        ticket: Option<String>,
        creates_account_key: bool,
        rotated_key_id: Option<String>,
    ) -> Operation {
        let (client, ticket) = (self.client.clone(), parse_ticket(ticket));
        let password = Zeroizing::new(password);
        Operation::start(&self.platform, async move {
            let ticket = ticket?;
            let options = WriteOptions { device: None, ticket: ticket.as_ref() };
            Ok(export_receipt(match rotated_key_id {
                Some(text) => {
                    let key_id =
                        text.parse().map_err(|error| Error::from_argument("keyId", error))?;
                    client.rotate_account_key(&username, &password, key_id, options).await
                }
                None if creates_account_key => {
                    client.create_account_key(&username, &password, options).await
                }
                None => client.replace_recovery_code(&username, &password, options).await,
            }?))
        })
    }

    /// Starts [`Client::confirm_saved_code`], or without `code` [`Client::confirm_recovery_code`].
    #[wasm_bindgen(js_name = confirmRecoveryCode)]
    pub fn confirm_recovery_code(&self, username: String, code: Option<String>) -> Operation {
        let (client, code) = (self.client.clone(), Zeroizing::new(code));
        Operation::start(&self.platform, async move {
            match code.as_deref().map(RecoveryCode::parse).transpose()? {
                Some(code) => client.confirm_saved_code(&username, &code).await?,
                None => client.confirm_recovery_code(&username).await?,
            }
            Ok(JsValue::UNDEFINED)
        })
    }

    /// Starts [`Client::revoke_tickets`].
    #[wasm_bindgen(js_name = revokeTickets)]
    pub fn revoke_tickets(&self, username: String, ticket: String) -> Operation {
        let (client, ticket) = (self.client.clone(), Ticket::parse(&Zeroizing::new(ticket)));
        Operation::start(&self.platform, async move {
            client.revoke_tickets(&username, &ticket?).await?;
            Ok(JsValue::UNDEFINED)
        })
    }

    /// Starts [`Client::delete`], or with an `erase` ticket [`Client::erase`].
    #[wasm_bindgen(js_name = deleteAccount)]
    pub fn delete_account(
        &self,
        username: String,
        password: String,
        ticket: Option<String>,
        source: Option<WebTicketSource>,
    ) -> Operation {
        let (client, ticket) = (self.client.clone(), parse_renewable_ticket(ticket, source));
        let password = Zeroizing::new(password);
        Operation::start(&self.platform, async move {
            let ticket = ticket?;
            let options = WriteOptions { device: None, ticket: ticket.as_ref() };
            Ok(export_receipt(match options.ticket.map(Ticket::get_action) {
                Some(Action::Erase) => client.erase(&username, options).await,
                _ => client.delete(&username, &password, options).await,
            }?))
        })
    }
}

fn parse_carrier(name: &str) -> Result<Carrier, Error> {
    match name {
        "datagram" => Ok(Carrier::Datagram),
        "relay" => Ok(Carrier::Relay),
        "https" => Ok(Carrier::Https),
        _ => Err(Error::from_input(r#"transport must be "datagram", "relay" or "https""#)),
    }
}

fn parse_ticket(text: Option<String>) -> Result<Option<Ticket>, Error> {
    Ok(Zeroizing::new(text).as_deref().map(Ticket::parse).transpose()?)
}

fn parse_renewable_ticket(
    text: Option<String>,
    source: Option<WebTicketSource>,
) -> Result<Option<Ticket>, Error> {
    Ok(match (parse_ticket(text)?, source) {
        (Some(ticket), Some(source)) => Some(ticket.with_source(Arc::new(source))),
        (ticket, _) => ticket,
    })
}

fn export_receipt(receipt: WriteReceipt) -> JsValue {
    build_object(&[
        ("version", (receipt.version as f64).into()),
        ("recoveryCode", export_recovery_code(receipt.recovery_code.as_ref())),
    ])
}

//! `verify`: the application's side of a login.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use serde::Deserialize;
use serde_json::{Value, json};
use splitpass_client::Client;
use splitpass_protocol::cluster::Settings;
use splitpass_verifier::{
    Digest, LoginRequest, Nonce, Token, Verifier, VerifierConfig, parse_application_key,
};

use super::CommonOptions;
use super::input::read_text;
use super::output::Report;
use super::state::StateDirectory;

/// The arguments of `verify`.
#[derive(clap::Args)]
pub struct VerifyArguments {
    /// The application's private key
    #[arg(long, value_name = "FILE")]
    application_key: PathBuf,
    /// The application that the token must be for
    #[arg(long, default_value = Settings::DEFAULT_AUDIENCE)]
    audience: String,
    /// The challenge that the token must answer
    #[arg(long, value_name = "HEX")]
    nonce: Option<Nonce>,
    #[command(flatten)]
    pub(super) options: CommonOptions,
}

/// Marks an error as `invalid_credentials`.
#[derive(Debug, thiserror::Error)]
#[error("the token is not valid")]
pub(super) struct InvalidToken;

#[derive(Deserialize)]
struct LoginOutput {
    token: Value,
    proof: Value,
}

pub(super) async fn verify_login(
    arguments: &VerifyArguments,
    client: &Client,
    state: &StateDirectory,
) -> anyhow::Result<Report> {
    let path = &arguments.application_key;
    let read_key = || anyhow::Ok(parse_application_key(&read_text(std::fs::File::open(path)?)?)?);
    let key = read_key().with_context(|| path.display().to_string())?;
    let read_output = || anyhow::Ok(serde_json::from_str(&read_text(std::io::stdin())?)?);
    let output: LoginOutput =
        read_output().context("standard input is not the output of `login --json`")?;
    let token = Token::deserialize(output.token).context(InvalidToken)?;
    let proof =
        Digest::deserialize(output.proof).context("malformed proof").context(InvalidToken)?;

    let config = VerifierConfig {
        audience: arguments.audience.clone(),
        application_key: Some(key),
        store: Some(Arc::new(super::state::open_used_tokens(state)?)),
        ..VerifierConfig::default()
    };
    let mut request = LoginRequest::new(token, proof);
    request.nonce = arguments.nonce;
    let session = Verifier::new(client.clone(), config).verify(&request).await?;

    let subject = session.get_subject();
    let session_key = hex::encode(session.session_key.expose_secret());
    Ok(Report {
        text: format!("Subject: {subject}\nSession key: {session_key}"),
        fields: json!({ "subject": subject, "session_key": session_key }),
    })
}

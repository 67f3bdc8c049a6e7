//! An OpenID Connect provider whose passwords a Splitpass cluster checks.
//!
//! [`run_program`] is the `splitpass-login` command. `docs/guide/login-service.md` is its manual.

mod accounts;
mod administration;
mod api;
mod attempts;
mod branding;
mod commands;
mod config;
mod database;
mod error;
mod factors;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod http;
mod jobs;
mod log;
mod mail;
mod metrics;
mod oidc;
mod pages;
mod program;
mod sealing;
mod secrets;
mod service;
mod threads;
mod time;
mod webhooks;

pub use self::program::run_program;

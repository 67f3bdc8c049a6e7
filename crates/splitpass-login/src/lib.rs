//! An OpenID Connect provider whose passwords a Splitpass cluster checks.
//!
//! [`run_program`] is the `splitpass-login` command. `docs/guide/login-service.md` is its manual.
//!
//! Each module uses only those in the rows below its own:
//!
//! | Module | Job |
//! |---|---|
//! | `program`, `fuzzing` | The entry points |
//! | `commands` | The commands, of which `serve` starts the servers and the jobs |
//! | `administration` | The operations of support staff, and their HTTP API |
//! | `server` | The public listener, its limits and its routes |
//! | `api` | The page's API |
//! | `oidc`, `webhooks` | The OpenID Connect endpoints; the delivery of events |
//! | `factors`, `jobs` | Second factors; background jobs |
//! | `service` | The state that requests and jobs share |
//! | `provider`, `attempts`, `mail` | Clients, keys and OAuth rules; unfinished logins; the outbox |
//! | `accounts`, `branding` | Accounts, sessions and links; texts and styles |
//! | `http`, `pages` | Cookies, bodies and the HTTP client; the data of each page |
//! | `error` | The API's errors |
//! | `database`, `sealing` | SQLite and PostgreSQL; encrypted state |
//! | `secrets` | `secrets.json`, random values and hashes |
//! | `config` | `login.json` |
//! | `assurance`, `event_types`, `languages` | Types that the configuration names |
//! | `log`, `metrics`, `threads` | Diagnostics and the worker threads |
//! | `time` | The clock |
//!
//! `tools/testkit/tests/layers.rs` checks the imports.

mod accounts;
mod administration;
mod api;
mod assurance;
mod attempts;
mod branding;
mod commands;
mod config;
mod database;
mod error;
mod event_types;
mod factors;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod http;
mod jobs;
mod languages;
mod log;
mod mail;
mod metrics;
mod oidc;
mod pages;
mod program;
mod provider;
mod sealing;
mod secrets;
mod server;
mod service;
mod threads;
mod time;
mod webhooks;

pub use self::program::run_program;

//! The command `serve`.

use std::io::Write as _;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};

use crate::config::Config;
use crate::jobs::{repeat_job, run_account_jobs, run_attempt_job};
use crate::log::log_error;
use crate::provider::{Files, Settings};
use crate::secrets::Secrets;
use crate::server::{Server, load_tls_acceptor};
use crate::service::Service;
use crate::{administration, oidc, webhooks};

/// Serves until SIGTERM or SIGINT, and reloads on SIGHUP.
pub async fn serve(config: Config, config_path: &Path) -> anyhow::Result<()> {
    // A reload during a long migration must not end the process, but a stop may.
    let mut hangup = signal(SignalKind::hangup())?;
    let service = Service::open(config).await?;
    oidc::store_signing_keys(&service, None).await?;
    service.refresh_clients(None).await?;
    webhooks::create_cursors(&service).await?;
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let server = Server::start(&service).await?;
    let mut tasks = Vec::from_iter(administration::start_server(&server).await?);
    tasks.extend([
        tokio::spawn(run_account_jobs(Arc::clone(&service))),
        tokio::spawn(run_attempt_job(Arc::clone(&service))),
        tokio::spawn(oidc::run_jobs(Arc::clone(&service))),
        tokio::spawn(webhooks::run_jobs(Arc::clone(&service))),
        tokio::spawn(poll_clients(Arc::clone(&service))),
    ]);
    let Config { origin, host, port, .. } = &service.config;
    // `println` would panic if the reader has gone.
    let _ = writeln!(std::io::stdout(), "Serving {origin} on {host}:{port}");

    let reload_on_request = async {
        while hangup.recv().await.is_some() {
            let result = reload(&server, config_path).await;
            server.has_reload_failed.set(result.is_err().into());
            match result {
                Ok(()) => tracing::info!("reloaded"),
                Err(error) => log_error("the reload failed, and changed nothing", &error),
            }
        }
    };
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        () = reload_on_request => {}
    }
    service.shutdown.cancel();
    let ((), results) = tokio::join!(server.drain(), futures::future::join_all(tasks));
    Ok(results.into_iter().collect::<Result<_, _>>()?)
}

async fn poll_clients(service: Arc<Service>) {
    let refresh = || async { service.refresh_clients(None).await.map(|()| false) };
    repeat_job(&service, "clients", Duration::from_secs(1), refresh).await;
}

/// Adopts the clients, APIs and tokens, the keys of `secrets.json` and the certificate, if all are valid.
async fn reload(server: &Server, config_path: &Path) -> anyhow::Result<()> {
    let (service, config) = (&server.service, Config::read(config_path)?);
    let secrets = Secrets::read(&config.secrets_file)?;
    anyhow::ensure!(secrets.lookup_key == service.lookup_key, "lookupKey must not change");
    anyhow::ensure!(
        config.origin == service.config.origin
            && config.tls.is_some() == service.config.tls.is_some(),
        "a new origin, or adding or removing tls, needs a restart"
    );
    let settings = Settings::new(&config, &secrets)?;
    let tls = config.tls.as_ref().map(load_tls_acceptor).transpose()?;
    oidc::store_signing_keys(service, Some(&settings)).await?;

    let cookie_keys = secrets.cookie_keys.clone();
    service.refresh_clients(Some(Files { config: config.clone(), secrets })).await?;
    service.replace_cookie_keys(&cookie_keys);
    server.tls.store(tls.map(Arc::new));
    let mut administration = config.administration.clone();
    if let (Some(new), Some(old)) = (&mut administration, &service.config.administration) {
        new.tokens.clone_from(&old.tokens);
    }
    let Config { apis, clients, tls, secrets_file, .. } = service.config.clone();
    if (Config { administration, apis, clients, tls, secrets_file, ..config }) != service.config {
        tracing::warn!(
            "login.json has changes beyond apis, clients, tokens and tls, which need a restart"
        );
    }
    Ok(())
}

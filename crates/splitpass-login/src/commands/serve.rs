//! The command `serve`.

use std::io::Write as _;
use std::path::Path;
use std::sync::Arc;

use tokio::signal::unix::{SignalKind, signal};

use crate::config::Config;
use crate::http::{Server, load_tls_acceptor};
use crate::log::log_error;
use crate::secrets::Secrets;
use crate::service::Service;
use crate::{accounts, oidc};

/// Serves until SIGTERM or SIGINT, and reloads on SIGHUP.
pub async fn serve(config: Config, config_path: &Path) -> anyhow::Result<()> {
    // A reload during a long migration must not end the process, but a stop may.
    let mut hangup = signal(SignalKind::hangup())?;
    let service = Service::open(config).await?;
    oidc::store_signing_keys(&service, None).await?;
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let server = Server::start(&service).await?;
    let account_jobs = tokio::spawn(accounts::run_jobs(Arc::clone(&service)));
    let oidc_jobs = tokio::spawn(oidc::run_jobs(Arc::clone(&service)));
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
    let ((), account_result, oidc_result) = tokio::join!(server.drain(), account_jobs, oidc_jobs);
    Ok(account_result.and(oidc_result)?)
}

/// Adopts the clients and APIs, the keys of `secrets.json` and the certificate, if all of them are valid.
async fn reload(server: &Server, config_path: &Path) -> anyhow::Result<()> {
    let (service, config) = (&server.service, Config::read(config_path)?);
    let secrets = Secrets::read(&config.secrets_file)?;
    anyhow::ensure!(secrets.lookup_key == service.lookup_key, "lookupKey must not change");
    anyhow::ensure!(
        config.origin == service.config.origin
            && config.tls.is_some() == service.config.tls.is_some(),
        "a new origin, or adding or removing tls, needs a restart"
    );
    let settings = oidc::Settings::new(&config, &secrets)?;
    let tls = config.tls.as_ref().map(load_tls_acceptor).transpose()?;
    oidc::store_signing_keys(service, Some(&settings)).await?;

    service.replace_cookie_keys(&secrets.cookie_keys);
    service.oidc.replace_settings(settings);
    server.tls.store(tls.map(Arc::new));
    let Config { apis, clients, tls, secrets_file, .. } = service.config.clone();
    if (Config { apis, clients, tls, secrets_file, ..config }) != service.config {
        tracing::warn!("login.json has changes beyond apis, clients and tls, which need a restart");
    }
    Ok(())
}

//! The HTTP API, on a port and a thread of its own. `POST /v1/NAME` runs the command `NAME`.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use axum::Json;
use axum::response::{IntoResponse as _, Response};
use bytes::Bytes;
use http::header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, WWW_AUTHENTICATE};
use http::request::Parts;
use http::{HeaderValue, Method, Request};
use http_body_util::{BodyExt as _, LengthLimitError, Limited};
use hyper::body::{Body as _, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use itertools::Itertools as _;
use serde_json::{Value, json};
use splitpass_server::service::{accept_connection, identify_source};
use strum::VariantNames as _;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use super::audit::{Actor, start_entry};
use super::connections::{AnonymousConnections, Connection, MAX_ANONYMOUS_COUNT};
use super::files::InputFile;
use super::import_users::Import;
use super::new_passwords::ListSelection;
use super::operations::{Operation, OperationKind};
use super::{Context, Error, Files, Result};
use crate::config::{Role, convert_json, parse_json};
use crate::log::log_error;
use crate::metrics::LabeledCounter;
use crate::server::{CLOSE_TIMEOUT, Server, open_listener};

const DESCRIPTION: &str = include_str!("openapi.yaml");
const MAX_CONNECTION_COUNT: usize = 2 * MAX_ANONYMOUS_COUNT;
/// Bounds the calls that go on after their connections have closed.
const MAX_CALL_COUNT: usize = 32;
/// For a TLS handshake, for the headers of a request, and for an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
const BODY_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_JSON_BYTES: usize = 64 << 10;
/// About four million rows of an operator's list. A command reads a file of any size.
const MAX_FILE_BYTES: usize = 256 << 20;

struct ApiServer {
    public_server: Arc<Server>,
    call_permits: Arc<Semaphore>,
    /// One call at a time may hold a file in memory.
    file_permit: Arc<Semaphore>,
    tasks: TaskTracker,
    call_counter: LabeledCounter,
}

/// Serves the API if it is configured. The task ends after `service.shutdown` is cancelled.
pub async fn start_server(public_server: &Arc<Server>) -> anyhow::Result<Option<JoinHandle<()>>> {
    let service = &public_server.service;
    let Some(config) = &service.config.administration else { return Ok(None) };
    let listener = open_listener(&config.host, config.port.get()).await;
    let listener = listener.context("administration.host and administration.port")?;
    let (help, results) = ("Calls of the administrative API", ["ok", "unauthorized"]);
    let server = Arc::new(ApiServer {
        public_server: Arc::clone(public_server),
        call_permits: Arc::new(Semaphore::new(MAX_CALL_COUNT)),
        file_permit: Arc::new(Semaphore::new(1)),
        tasks: TaskTracker::new(),
        call_counter: service.metrics.create_counter(
            "administrative_calls",
            help,
            "result",
            results,
        ),
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _context = runtime.enter();
        TcpListener::from_std(listener)?
    };
    Ok(Some(tokio::task::spawn_blocking(move || {
        runtime.block_on(server.accept_connections(listener));
        runtime.shutdown_background();
    })))
}

impl ApiServer {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let (shutdown, permits) =
            (&self.public_server.service.shutdown, Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)));
        let accept_next = || async {
            (acquire_permit(&permits).await, accept_connection(|| listener.accept()).await)
        };
        let mut anonymous_connections = AnonymousConnections::default();
        while let Some((permit, (stream, address))) =
            shutdown.run_until_cancelled(accept_next()).await
        {
            let peer = anonymous_connections.add_connection(address.ip().to_canonical());
            let server = Arc::clone(&self);
            self.tasks.spawn(async move {
                let serving = server.serve_connection(stream, &peer);
                peer.eviction.run_until_cancelled(serving).await;
                drop(permit);
            });
        }
        self.tasks.close();
        let _ = timeout(CLOSE_TIMEOUT, self.tasks.wait()).await;
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream, peer: &Connection) {
        let _ = stream.set_nodelay(true);
        let Some(public_acceptor) = self.public_server.tls.load_full() else {
            return self.serve_http(stream, peer).await;
        };
        let mut config = rustls::ServerConfig::clone(public_acceptor.config());
        config.alpn_protocols = vec![b"http/1.1".to_vec()];
        let handshake = tokio_rustls::TlsAcceptor::from(Arc::new(config)).accept(stream);
        if let Ok(Ok(stream)) = timeout(HEADER_TIMEOUT, handshake).await {
            self.serve_http(stream, peer).await;
        }
    }

    async fn serve_http(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        peer: &Connection,
    ) {
        let handler = service_fn(|request| {
            let server = Arc::clone(self);
            async move { Ok::<_, Infallible>(server.serve_request(request, peer).await) }
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
        let mut connection =
            std::pin::pin!(builder.serve_connection(TokioIo::new(stream), handler));
        let shutdown = &self.public_server.service.shutdown;
        if shutdown.run_until_cancelled(connection.as_mut()).await.is_none() {
            connection.as_mut().graceful_shutdown();
            let _ = connection.await;
        }
    }

    async fn serve_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        peer: &Connection,
    ) -> Response {
        if request.method() == Method::GET && request.uri().path() == "/openapi.yaml" {
            return ([(CONTENT_TYPE, "application/yaml")], DESCRIPTION).into_response();
        }
        let result = Arc::clone(&self).serve_call(request, peer).await;
        self.call_counter.increment(result.as_ref().map_or_else(Into::into, |_| "ok"));
        let mut response = result.map_or_else(build_error_response, |it| Json(it).into_response());
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        response
    }

    async fn serve_call(
        self: Arc<Self>,
        request: Request<Incoming>,
        peer: &Connection,
    ) -> Result<Value> {
        let (files, (head, body)) =
            (self.public_server.service.clients.get_files(), request.into_parts());
        let proxies = self.public_server.service.config.list_trusted_proxies();
        let (actor, role) =
            authenticate(&files, &head, identify_source(&proxies, peer.address, &head.headers))?;
        peer.mark_authenticated();
        let name = head.uri.path().strip_prefix("/v1/").filter(|_| head.method == Method::POST);
        let kind = name.and_then(|name| name.parse().ok()).ok_or_else(|| {
            let names = OperationKind::VARIANTS.iter().format(", ");
            Error::NotFound(format!("expected POST /v1/NAME, where NAME is one of {names}"))
        })?;
        // A slow body must not hold a permit.
        let operation = self.read_operation(kind, role, head, body).await;
        // A closed connection must not cancel an operation, or its audit entry.
        let (permit, tasks) = (acquire_permit(&self.call_permits).await, self.tasks.clone());
        let call = tasks.spawn(async move {
            let _permit = permit;
            let service = &self.public_server.service;
            let (operation, _file_permit) = match operation {
                Ok(operation) => operation,
                Err(error) => {
                    let entry = start_entry(&service.database, &actor, kind.into(), None).await?;
                    entry.finish(&service.database, Some(&error)).await;
                    return Err(error);
                }
            };
            let state = &service.accounts;
            let context = Context::new(&files, &state.store, Some(&state.cluster));
            let output = operation.run(&context, &actor).await?;
            // After a failure, the next poll adopts the change.
            if matches!(kind, OperationKind::SetClient | OperationKind::RemoveClient)
                && let Err(error) = service.refresh_clients(None).await
            {
                log_error("cannot load the clients yet", &error);
            }
            Ok(output.json)
        });
        call.await.map_err(anyhow::Error::from)?
    }

    /// The arguments are the body's JSON. If the body is a file, they are in the query.
    async fn read_operation(
        &self,
        kind: OperationKind,
        role: Role,
        head: Parts,
        body: Incoming,
    ) -> Result<(Operation, Option<OwnedSemaphorePermit>)> {
        let (name, required_role): (&str, _) = (kind.into(), kind.get_required_role());
        if role < required_role {
            return Err(Error::Forbidden(format!("{name} needs the role {required_role}")));
        }
        let (query, mut permit) = (head.uri.query().unwrap_or_default(), None);
        let mut read_file = async |body| {
            permit = Some(Arc::clone(&self.file_permit).try_acquire_owned().map_err(|_| {
                Error::Conflict("another call is processing a file; repeat this one later".into())
            })?);
            read_body(body, MAX_FILE_BYTES).await.map(InputFile::Body)
        };
        let operation = match kind {
            OperationKind::ImportUsers => {
                let import = serde_urlencoded::from_str(query).map_err(Error::from_input)?;
                Operation::ImportUsers(Import { file: read_file(body).await?, ..import })
            }
            OperationKind::RequireNewPasswordsByList => {
                let mut selection: ListSelection =
                    serde_urlencoded::from_str(query).map_err(Error::from_input)?;
                selection.file = read_file(body).await?;
                Operation::RequireNewPasswordsByList(selection)
            }
            // An ignored `dry_run` would flag every account.
            _ if !query.is_empty() => {
                return Err(Error::InvalidRequest(format!("{name} has its arguments in the body")));
            }
            OperationKind::SetClient => {
                let file = InputFile::Body(read_body(body, MAX_JSON_BYTES).await?);
                Operation::SetClient { file, metadata: Value::Null }
            }
            _ => parse_operation(name, &read_body(body, MAX_JSON_BYTES).await?)?,
        };
        Ok((operation, permit))
    }
}

/// A failure gets no audit entry, because anyone who reaches the port could fill the table.
fn authenticate(files: &Files, head: &Parts, source: IpAddr) -> Result<(Actor, Role)> {
    let header = head.headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
    let token = header.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let (config, source) = (files.config.administration.as_ref(), source.to_string());
    match config.zip(token).and_then(|(config, (_, token))| config.find_token(token.trim())) {
        Some(token) => Ok((Actor { name: token.name.clone(), source }, token.role)),
        None => {
            tracing::warn!(source, result = "unauthorized", "audit");
            Err(Error::Unauthorized)
        }
    }
}

fn parse_operation(name: &str, body: &[u8]) -> Result<Operation> {
    let text = std::str::from_utf8(body).map_err(Error::from_input)?.trim_start_matches('\u{feff}');
    let arguments: Value =
        parse_json(if text.is_empty() { "{}" } else { text }).map_err(Error::from_input)?;
    convert_json(&json!({ name: arguments })).map_err(Error::from_input)
}

async fn read_body(body: Incoming, max_bytes: usize) -> Result<Bytes> {
    if body.size_hint().lower() > max_bytes as u64 {
        return Err(Error::TooLarge(max_bytes));
    }
    match timeout(BODY_TIMEOUT, Limited::new(body, max_bytes).collect()).await {
        Ok(Ok(body)) => Ok(body.to_bytes()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(Error::TooLarge(max_bytes)),
        _ => Err(Error::InvalidRequest("the body is incomplete".to_owned())),
    }
}

async fn acquire_permit(permits: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    Arc::clone(permits).acquire_owned().await.expect("it is never closed")
}

fn build_error_response(error: Error) -> Response {
    if let Error::Internal(cause) = &error {
        log_error("an administrative call failed", cause);
    }
    let challenge = matches!(error, Error::Unauthorized).then_some([(WWW_AUTHENTICATE, "Bearer")]);
    let body = json!({ "code": <&str>::from(&error), "message": error.to_string() });
    (error.get_status(), challenge, Json(body)).into_response()
}

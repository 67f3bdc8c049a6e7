//! `splitpass demo --web`: the example application, next to controls for the five operators.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use axum::extract::{self, Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use axum::{Json, Router, middleware};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_setup::development::DevelopmentDirectory;
use splitpass_setup::{NodeProcess, Signal};
use tokio::net::TcpListener;

use super::{DemoCluster, start_cluster};

const INSTALLED_PACKAGE: &str = "node_modules/splitpass";

/// The options of `splitpass demo --web`.
#[derive(clap::Args)]
pub struct WebArguments {
    /// The page's port on localhost; 0 selects a free one
    #[arg(long, default_value_t = 8400, requires = "web")]
    port: u16,
    /// The npm package's directory [default: node_modules/splitpass, or sdk/ in this program's source]
    #[arg(long, value_name = "DIR", requires = "web")]
    sdk: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum OperatorState {
    Running,
    Paused,
    Stopped,
    #[serde(skip_deserializing)]
    Starting,
}

struct Operator {
    config_path: PathBuf,
    process: Option<NodeProcess>,
    is_paused: bool,
}

type Operators = Arc<Mutex<Vec<Operator>>>;

/// Serves the page until the future is dropped.
pub async fn serve(arguments: &WebArguments, directory: &DevelopmentDirectory) -> Result<()> {
    let sdk_directory = locate_sdk(arguments.sdk.as_deref())?;
    let listener = (TcpListener::bind((Ipv4Addr::LOCALHOST, arguments.port)).await)
        .with_context(|| format!("cannot listen on port {}; use --port", arguments.port))?;
    let DemoCluster { cluster, nodes, relay, ports: _ports } = start_cluster(directory)?;
    let operators = OperatorIndex::ALL.into_iter().zip(nodes).map(|(operator, node)| Operator {
        config_path: directory.get_config_path(operator, NodeId(1)),
        process: Some(node),
        is_paused: false,
    });
    let operators: Operators = Arc::new(Mutex::new(operators.collect()));

    let application = splitpass_example::build_router(splitpass_example::Config {
        development_relay: Some(relay.url.clone()),
        cluster,
        sdk_directory,
        side_panel: include_str!("panel.html"),
    });
    let serve = |content_type, text| get(([(header::CONTENT_TYPE, content_type)], text));
    let router = Router::new()
        .route("/demo/panel.js", serve("text/javascript", include_str!("panel.js")))
        .route("/demo/panel.css", serve("text/css", include_str!("panel.css")))
        .route("/demo/operators", get(list_states))
        .route("/demo/operators/{operator}", put(set_state))
        .with_state(Arc::clone(&operators))
        .merge(application)
        .layer(middleware::from_fn(require_loopback));

    // Open connections share `operators`, and the nodes must end before their files are deleted.
    let _guard = scopeguard::guard(operators, |operators| operators.lock().clear());
    println!("Five operators are running. Open http://localhost:{}", listener.local_addr()?.port());
    println!("Create an account there. Ctrl-C stops the operators and deletes all accounts.");
    Ok(axum::serve(listener, router).await?)
}

/// The package is read at run time, so that building this program needs only Rust.
fn locate_sdk(package: Option<&Path>) -> Result<PathBuf> {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).map(|it| it.join("sdk"));
    let packages = match package {
        Some(package) => vec![package.to_owned()],
        None => [PathBuf::from(INSTALLED_PACKAGE)].into_iter().chain(source).collect(),
    };
    let find_file = |name| packages.iter().find(|package| package.join(name).exists());
    if let Some(package) = find_file("dist/browser/index.js") {
        Ok(package.join("dist"))
    } else if let Some(package) = find_file("scripts/build") {
        let script = package.join("scripts/build");
        bail!("the browser SDK is not built. Build it with:\n    {}", script.display())
    } else {
        bail!(
            "{} does not hold the npm package `splitpass`, which the page needs. With Node.js and \
             Splitpass's source in SOURCE, run this here, and then `splitpass demo --web`:\n    \
             npm pack SOURCE/sdk && npm install --prefix . ./splitpass-{}.tgz",
            packages[0].display(),
            env!("CARGO_PKG_VERSION")
        )
    }
}

/// Refuses the requests that another site's page can make, also through DNS rebinding.
async fn require_loopback(request: Request, next: Next) -> Response {
    let is_loopback = |value: &HeaderValue| {
        Uri::try_from(value.as_bytes())
            .is_ok_and(|uri| matches!(uri.host(), Some("localhost" | "127.0.0.1" | "[::1]")))
    };
    let headers = request.headers();
    if headers.get(header::HOST).is_some_and(is_loopback)
        && headers.get(header::ORIGIN).is_none_or(is_loopback)
    {
        next.run(request).await
    } else {
        (StatusCode::FORBIDDEN, "Host and Origin must name localhost").into_response()
    }
}

async fn list_states(State(operators): State<Operators>) -> Json<Vec<OperatorState>> {
    let list = move || operators.lock().iter_mut().map(Operator::get_state).collect();
    Json(tokio::task::spawn_blocking(list).await.unwrap_or_default())
}

async fn set_state(
    State(operators): State<Operators>,
    extract::Path(operator): extract::Path<OperatorIndex>,
    Json(state): Json<OperatorState>,
) -> Result<Json<Vec<OperatorState>>, (StatusCode, String)> {
    let result = operators.lock().get_mut(operator.to_offset()).map(|it| it.set_state(state));
    result
        .transpose()
        .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))?;
    Ok(list_states(State(operators)).await)
}

impl Operator {
    fn get_state(&mut self) -> OperatorState {
        self.process.take_if(|process| process.ensure_running().is_err());
        match &self.process {
            None => OperatorState::Stopped,
            Some(_) if self.is_paused => OperatorState::Paused,
            Some(process) if process.is_ready() => OperatorState::Running,
            Some(_) => OperatorState::Starting,
        }
    }

    /// Pausing is SIGSTOP, and stopping is SIGKILL.
    fn set_state(&mut self, state: OperatorState) -> Result<()> {
        self.is_paused = state == OperatorState::Paused;
        match (&mut self.process, state) {
            (_, OperatorState::Stopped) => self.process = None,
            (Some(process), OperatorState::Paused) => process.send_signal(Signal::STOP)?,
            (Some(process), _) => process.send_signal(Signal::CONT)?,
            (None, OperatorState::Paused) => {}
            (None, _) => {
                let command = Command::new(std::env::current_exe()?);
                self.process = Some(NodeProcess::start(command, &self.config_path)?);
            }
        }
        Ok(())
    }
}

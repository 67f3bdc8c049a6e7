//! Open-loop load on the peer server, with the socket and TLS options that cost it least.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use opaque_ke::rand::Rng;
use opaque_ke::{ClientLogin, CredentialResponse};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_rustls::TlsConnector;

use super::peer_server::{Endpoint, LOGIN_ID_BYTES, SERVER_NAME};
use super::subjects::Step;
use crate::PeerSuite;
use crate::peer::create_rng;

#[derive(Clone)]
pub(super) struct PeerClient {
    address: SocketAddr,
    connector: TlsConnector,
    account_count: u64,
}

impl PeerClient {
    pub(super) fn new(endpoint: Endpoint, account_count: u64) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(endpoint.certificate.into())?;
        let provider = CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        };
        let config = ClientConfig::builder_with_provider(Arc::new(provider))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { address: endpoint.address, connector: Arc::new(config).into(), account_count })
    }

    /// Returns the number of logins, each on a new connection. Fails if any login fails.
    pub(super) fn run_load(&self, steps: &[Step]) -> Result<u64> {
        let intervals = steps.iter().flat_map(|&(rate, duration_s)| {
            let login_count = (rate * f64::from(duration_s)) as usize;
            std::iter::repeat_n(Duration::from_secs_f64(1.0 / rate), login_count)
        });
        tokio::runtime::Runtime::new()?.block_on(async {
            let (mut time, mut logins) = (Instant::now(), JoinSet::new());
            for interval in intervals {
                time += interval;
                sleep_until(time).await;
                logins.spawn(self.clone().run_login());
            }
            logins.join_all().await.into_iter().map(|result| result.map(|()| 1)).sum()
        })
    }

    async fn run_login(self) -> Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        socket.set_zero_linger()?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_quickack(false)?;
        let stream = socket.connect(self.address).await?;
        let stream = self.connector.connect(SERVER_NAME.try_into()?, stream).await?;
        let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::select! {
            result = self.exchange_messages(&mut sender) => result,
            result = connection => Err(anyhow::anyhow!("the peer server closed: {result:?}")),
        }
    }

    async fn exchange_messages(&self, sender: &mut http1::SendRequest<Full<Bytes>>) -> Result<()> {
        let mut rng = create_rng();
        let name = rng.gen_range(0..self.account_count).to_be_bytes();
        let start = ClientLogin::<PeerSuite>::start(&mut rng, &name)?;
        let body = post(sender, "/login/start", [&name, &start.message.serialize()]).await?;
        let (id, ke2) = body.split_at_checked(LOGIN_ID_BYTES).context("the reply is truncated")?;
        let ke2 = CredentialResponse::deserialize(ke2)?;
        let finish = start.state.finish(&mut rng, &name, ke2, Default::default())?;
        post(sender, "/login/finish", [id, &finish.message.serialize()]).await.map(drop)
    }
}

async fn post(
    sender: &mut http1::SendRequest<Full<Bytes>>,
    path: &str,
    parts: [&[u8]; 2],
) -> Result<Bytes> {
    let request = hyper::Request::post(path).header("host", SERVER_NAME);
    sender.ready().await?;
    let response = sender.send_request(request.body(parts.concat().into())?).await?;
    ensure!(response.status().is_success(), "{path} returned {}", response.status());
    Ok(response.into_body().collect().await?.to_bytes())
}

//! Accepts connections, with or without TLS.

use crate::coordinator::connections::Connections;
use crate::coordinator::{Error, Tls};
use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nix::sys::resource::{Resource, getrlimit};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket};
use tokio_rustls::TlsAcceptor;

/// These two bound what connections can take of memory.
const CONNECTIONS_MAX: usize = 16_384;
const BUFFER_BYTES: usize = 32 << 10;
/// How long a connection may say nothing. Clients drop theirs sooner.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) fn acceptor(Tls { certificate, key }: &Tls) -> Result<TlsAcceptor, Error> {
    let bad = |path: &Path, why: &dyn ToString| Error::Tls(path.into(), why.to_string());
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain = chain.map_err(|error| bad(certificate, &error))?;
    let secret = PrivateKeyDer::from_pem_file(key).map_err(|error| bad(key, &error))?;
    let config = rustls::ServerConfig::builder_with_provider(crate::api::cryptography())
        .with_safe_default_protocol_versions()
        .and_then(|config| config.with_no_client_auth().with_single_cert(chain, secret));
    Ok(Arc::new(config.map_err(|error| bad(certificate, &error))?).into())
}

pub(crate) fn bind(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    // When another coordinator dies, all its workers come at once.
    socket.listen(4096)
}

/// A quarter of the process's descriptors are left for the database and for builds.
fn capacity() -> usize {
    let descriptors = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(limit, _)| limit);
    CONNECTIONS_MAX.min((descriptors / 4 * 3) as usize)
}

pub(crate) async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, router: Router) {
    let connections = Connections::new(capacity());
    loop {
        let (stream, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_secs(1)).await;
                continue;
            }
        };
        let (tls, router) = (tls.clone(), router.clone());
        tokio::spawn(connections.admit(from.ip(), async move {
            let Some(tls) = tls else { return serve_connection(stream, router).await };
            if let Ok(Ok(stream)) = tokio::time::timeout(IDLE_TIMEOUT, tls.accept(stream)).await {
                serve_connection(stream, router).await;
            }
        }));
        // Lets a connection that was given up close its descriptor. Yielding each time would keep a dead
        // coordinator's workers waiting for seconds.
        if connections.is_full() {
            tokio::task::yield_now().await;
        }
    }
}

async fn serve_connection(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) {
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(BUFFER_BYTES);
    // An answer is not copied into a buffer, where it would no longer be counted.
    http.writev(true);
    // If the connection breaks, the client retries.
    let _ = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await;
}

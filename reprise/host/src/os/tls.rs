//! TLS 1.3: a node's certificate, the authority that it trusts, and the encryption of one
//! connection.

use crate::NodeId;
use crate::os::HostError;
use crate::os::verifier::{ShortChains, check_length};
use bytes::{Buf, BytesMut};
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    ClientConfig, ClientConnection, ConfigBuilder, ConfigSide, Connection, NamedGroup,
    RootCertStore, ServerConfig, ServerConnection, WantsVerifier, WantsVersions,
};
use std::error::Error;
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::Arc;

/// The most plaintext in one record. No more than this is encrypted ahead of the kernel.
const RECORD_BYTES: usize = 16 << 10;

/// The room that decrypting in place needs, for a record that earlier input began.
pub const HEADROOM: usize = RECORD_BYTES + 512;

/// The most input that may go by without yielding any plaintext, which bounds what rustls holds.
const OVERHEAD_BYTES_MAX: usize = 24 << 10;

/// A node's certificate, and the authority that vouches for its peers.
///
/// Clients verify the node. Peers verify each other, by a name that goes with a node's number and
/// not with its address.
#[derive(Clone, Debug)]
pub struct Tls {
    for_clients: Arc<ServerConfig>,
    from_peers: Arc<ServerConfig>,
    to_peers: Arc<ClientConfig>,
    names: Vec<ServerName<'static>>,
}

impl Tls {
    /// Reads PEM files. `names` has the DNS name that each node's certificate must bear.
    pub fn load(
        authority: &Path,
        certificate: &Path,
        key: &Path,
        names: &[String],
        me: NodeId,
    ) -> Result<Tls, HostError> {
        let roots = Arc::new(roots(authority)?);
        let chain = certificates(certificate)?;
        let key = PrivateKeyDer::from_pem_file(key).map_err(unusable(key))?;
        let assemble = || -> Result<Tls, Box<dyn Error>> {
            let names = names.iter().map(|name| ServerName::try_from(name.clone()));
            let names = names.collect::<Result<Vec<_>, _>>()?;
            verify_server_name(&ParsedCertificate::try_from(&chain[0])?, &names[me.index()])?;
            check_length(&chain[1..])?;
            let for_clients = modern(ServerConfig::builder_with_provider)
                .with_no_client_auth()
                .with_single_cert(chain.clone(), key.clone_key())?;
            let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
            let mut from_peers = modern(ServerConfig::builder_with_provider)
                .with_client_cert_verifier(Arc::new(ShortChains(verifier.build()?)))
                .with_single_cert(chain.clone(), key.clone_key())?;
            from_peers.send_tls13_tickets = 0;
            let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider());
            let mut to_peers = modern(ClientConfig::builder_with_provider)
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(ShortChains(verifier.build()?)))
                .with_client_auth_cert(chain, key)?;
            to_peers.resumption = Resumption::disabled();
            Ok(Tls {
                for_clients: for_clients.into(),
                from_peers: from_peers.into(),
                to_peers: to_peers.into(),
                names,
            })
        };
        assemble().map_err(unusable(certificate))
    }

    pub(crate) fn for_client(&self) -> Session {
        Session::new(ServerConnection::new(self.for_clients.clone()))
    }

    pub(crate) fn for_inbound(&self) -> Session {
        Session::new(ServerConnection::new(self.from_peers.clone()))
    }

    pub(crate) fn for_outbound(&self, to: NodeId) -> Session {
        Session::new(ClientConnection::new(self.to_peers.clone(), self.names[to.index()].clone()))
    }

    /// Whether the other end has shown the certificate of this very node.
    pub(crate) fn is_from(&self, session: &Session, node: NodeId) -> bool {
        let shown = session.connection.peer_certificates().and_then(<[_]>::first);
        let shown = shown.and_then(|certificate| ParsedCertificate::try_from(certificate).ok());
        shown.is_some_and(|shown| verify_server_name(&shown, &self.names[node.index()]).is_ok())
    }
}

/// What a tool needs to reach nodes whose certificates this authority signed.
pub fn trusting(authority: &Path) -> Result<Arc<ClientConfig>, HostError> {
    let builder =
        modern(ClientConfig::builder_with_provider).with_root_certificates(roots(authority)?);
    Ok(builder.with_no_client_auth().into())
}

#[allow(deprecated, reason = "ring has no post-quantum algorithms, but compiles far sooner")]
fn provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // Any stranger can ask for a key exchange, and this one costs a millisecond. Every TLS 1.3
    // client has P-256.
    provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    provider.into()
}

fn modern<Side: ConfigSide>(
    begin: fn(Arc<CryptoProvider>) -> ConfigBuilder<Side, WantsVersions>,
) -> ConfigBuilder<Side, WantsVerifier> {
    let builder = begin(provider());
    builder.with_protocol_versions(&[&rustls::version::TLS13]).expect("ring has TLS 1.3")
}

fn roots(path: &Path) -> Result<RootCertStore, HostError> {
    let mut roots = RootCertStore::empty();
    certificates(path)?.into_iter().try_for_each(|root| roots.add(root)).map_err(unusable(path))?;
    Ok(roots)
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, HostError> {
    let found =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let found = Some(found.map_err(unusable(path))?).filter(|found| !found.is_empty());
    found.ok_or("it holds no certificate in PEM form").map_err(unusable(path))
}

fn unusable<E: ToString>(path: &Path) -> impl FnOnce(E) -> HostError {
    move |error| HostError::Credentials(path.into(), error.to_string())
}

/// One connection's encryption.
pub struct Session {
    connection: Box<Connection>,
    /// This many bytes at the front of the output are encrypted, but not yet all sent. They stay
    /// there until then, so that an empty output means the same with and without TLS.
    sealed: usize,
    barren_bytes: usize,
    /// No more input will come.
    pub ended: bool,
    /// Why, if the other end broke the rules or was not trusted.
    pub failure: Option<rustls::Error>,
}

impl Session {
    fn new(connection: Result<impl Into<Connection>, rustls::Error>) -> Session {
        let connection = Box::new(connection.expect("the configuration is sound").into());
        Session { connection, sealed: 0, barren_bytes: 0, ended: false, failure: None }
    }

    pub fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    /// Decrypts what follows the [`HEADROOM`] into the front of `buffer`, and gives its length.
    /// Letting rustls read the socket would cost a system call for every 4 KiB.
    pub fn open(&mut self, buffer: &mut [u8]) -> usize {
        let (mut taken, mut length) = (HEADROOM, 0);
        while taken < buffer.len() && !self.ended {
            let was_handshaking = self.is_handshaking();
            let step = self.connection.read_tls(&mut &buffer[taken..]).unwrap_or(0);
            taken += step;
            match self.connection.process_new_packets() {
                Ok(state) => {
                    let plain = &mut buffer[length..length + state.plaintext_bytes_to_read()];
                    self.connection.reader().read_exact(plain).expect("that much is waiting");
                    length += plain.len();
                    let is_barren = plain.is_empty() && was_handshaking == self.is_handshaking();
                    self.barren_bytes = if is_barren { self.barren_bytes + step } else { 0 };
                    self.ended = step == 0
                        || state.peer_has_closed()
                        || self.barren_bytes > OVERHEAD_BYTES_MAX;
                }
                Err(error) => (self.ended, self.failure) = (true, Some(error)),
            }
        }
        length
    }

    /// Sends TLS's own messages, and the rest of a partly sent record.
    pub fn flush(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while self.connection.wants_write() {
            self.connection.write_tls(socket)?;
        }
        Ok(())
    }

    /// Sends the next record of `output`. The handshake must be over.
    pub fn send(&mut self, socket: &mut impl Write, output: &mut BytesMut) -> io::Result<()> {
        self.flush(socket)?;
        if self.sealed == 0 {
            let record = &output[..output.len().min(RECORD_BYTES)];
            self.sealed = self.connection.writer().write(record)?;
            self.flush(socket)?;
        }
        match std::mem::take(&mut self.sealed) {
            0 => return Err(ErrorKind::WriteZero.into()),
            sent => output.advance(sent),
        }
        Ok(())
    }

    /// Sends `close_notify`, if the socket has room for it.
    pub fn close(mut self, socket: &mut impl Write) {
        self.connection.send_close_notify();
        let _ = self.flush(socket);
    }
}

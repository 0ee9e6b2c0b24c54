//! Certificates for a cluster, and connections that use them.

use crate::script::NODES;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use reprise_host::NodeId;
use reprise_host::os::Tls;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConnection, StreamOwned};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::path::Path;
use std::sync::Arc;

const AUTHORITY: &str = "authority.crt";

pub fn write_certificates(folder: &Path) {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "authority");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    std::fs::write(folder.join(AUTHORITY), authority.pem()).unwrap();
    for name in names() {
        let key = KeyPair::generate().unwrap();
        let signed = CertificateParams::new([name.clone()]).unwrap().signed_by(&key, &authority);
        std::fs::write(folder.join(name), signed.unwrap().pem() + &key.serialize_pem()).unwrap();
    }
}

fn names() -> Vec<String> {
    (0..NODES).map(|node| format!("node{node}")).collect()
}

/// What a node uses, if the folder has certificates.
pub fn load(folder: &Path, node: u8) -> Option<Tls> {
    let (authority, own) = (folder.join(AUTHORITY), folder.join(format!("node{node}")));
    authority.exists().then(|| Tls::load(&authority, &own, &own, &names(), NodeId(node)).unwrap())
}

/// A client's end of a connection.
pub trait Channel: Read + Write {
    fn stop_sending(&mut self);
}

impl Channel for TcpStream {
    fn stop_sending(&mut self) {
        self.shutdown(Shutdown::Write).unwrap();
    }
}

impl Channel for StreamOwned<ClientConnection, TcpStream> {
    fn stop_sending(&mut self) {
        self.conn.send_close_notify();
        self.flush().unwrap();
    }
}

/// Speaks TLS, if the folder has certificates, but shows none of its own.
pub fn channel(folder: &Path, node: u8, stream: TcpStream) -> Box<dyn Channel> {
    if !folder.join(AUTHORITY).exists() {
        return Box::new(stream);
    }
    let config = reprise_host::os::trusting(&folder.join(AUTHORITY)).unwrap();
    let connection = ClientConnection::new(config, format!("node{node}").try_into().unwrap());
    Box::new(StreamOwned::new(connection.unwrap(), stream))
}

/// A connection to node 0 that shows the certificate of `node`.
pub fn channel_as(folder: &Path, node: u8, stream: TcpStream) -> Box<dyn Channel> {
    let mut config = (*reprise_host::os::trusting(&folder.join(AUTHORITY)).unwrap()).clone();
    let own = folder.join(format!("node{node}"));
    let chain = vec![CertificateDer::from_pem_file(&own).unwrap()];
    let key = PrivateKeyDer::from_pem_file(&own).unwrap();
    let key = CertifiedKey::from_der(chain, key, config.crypto_provider()).unwrap();
    config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(key));
    let connection = ClientConnection::new(config.into(), "node0".try_into().unwrap());
    Box::new(StreamOwned::new(connection.unwrap(), stream))
}

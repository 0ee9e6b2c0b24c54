//! A client's end of the Redis protocol, which hands over each reply of a pipeline as it comes.

use anyhow::{Context, Result};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde::{Deserialize, Serialize};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// A reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are the types of the Redis protocol")]
pub enum Reply {
    Status(String),
    Error(String),
    Integer(i64),
    Bulk(Option<String>),
    Array(Vec<Reply>),
}

/// A connection to one node, with or without TLS.
pub struct Connection(BufReader<Box<dyn Stream>>);

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// What a client needs to get into a cluster that `chainkv init` set up.
#[derive(Clone)]
pub struct Credentials {
    tls: Arc<ClientConfig>,
    password: String,
}

impl Credentials {
    /// Reads the folder that `chainkv init` made for clients.
    pub fn load(folder: &Path) -> Result<Credentials> {
        let load = || {
            let mut roots = RootCertStore::empty();
            roots.add(CertificateDer::from_pem_file(folder.join("authority.crt"))?)?;
            #[allow(deprecated, reason = "as in the store, ring is the provider")]
            let tls = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
            let password = std::fs::read_to_string(folder.join("password"))?.trim().into();
            anyhow::Ok(Credentials { tls: tls.into(), password })
        };
        load().context("it must hold `authority.crt` and `password`")
    }
}

/// Every step, from connecting on, fails once it has waited for `timeout`.
pub fn connect(address: SocketAddr, timeout: Duration) -> io::Result<TcpStream> {
    let stream = TcpStream::connect_timeout(&address, timeout)?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.set_write_timeout(Some(timeout))?;
    Ok(stream)
}

impl From<TcpStream> for Connection {
    fn from(stream: TcpStream) -> Connection {
        Connection(BufReader::new(Box::new(stream)))
    }
}

impl Connection {
    /// Connects without TLS.
    pub fn open(address: SocketAddr, timeout: Duration) -> io::Result<Connection> {
        connect(address, timeout).map(Connection::from)
    }

    /// Speaks TLS to the node whose certificate names `host`.
    pub fn encrypt(stream: TcpStream, host: &str, with: &Credentials) -> io::Result<Connection> {
        let name = ServerName::try_from(host.to_string()).map_err(io::Error::other)?;
        let tls = ClientConnection::new(with.tls.clone(), name).map_err(io::Error::other)?;
        Ok(Connection(BufReader::new(Box::new(StreamOwned::new(tls, stream)))))
    }

    /// As `encrypt`, and then gives the password.
    pub fn secure(stream: TcpStream, host: &str, with: &Credentials) -> io::Result<Connection> {
        let mut connection = Connection::encrypt(stream, host, with)?;
        connection.send_bytes(&encode(&["AUTH", &with.password]))?;
        match connection.receive()? {
            Reply::Status(_) => Ok(connection),
            other => Err(io::Error::other(format!("AUTH gave {other:?}"))),
        }
    }

    /// Sends commands as one pipeline.
    pub fn send(&mut self, commands: &[Vec<String>]) -> io::Result<()> {
        let mut bytes = Vec::new();
        commands.iter().for_each(|words| encode_into(&mut bytes, words));
        self.send_bytes(&bytes)
    }

    /// Sends anything, whether or not it is a command.
    pub fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.get_mut().write_all(bytes)?;
        self.0.get_mut().flush()
    }

    /// What arrives, for reading it as something other than replies.
    pub fn raw(&mut self) -> &mut impl Read {
        &mut self.0
    }

    /// A RESP3 map comes back as an array of its keys and values.
    /// Bytes that are no reply come back as an error reply, so that the checks see them.
    pub fn receive(&mut self) -> io::Result<Reply> {
        let mut line = Vec::new();
        self.0.read_until(b'\n', &mut line)?;
        let line = line.strip_suffix(b"\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let line = String::from_utf8_lossy(line.trim_ascii_end());
        let (sigil, text) = line.split_at_checked(1).unwrap_or_default();
        Ok(match (sigil, text.parse::<i64>()) {
            ("+", _) => Reply::Status(text.into()),
            ("-", _) => Reply::Error(text.into()),
            (":", Ok(number)) => Reply::Integer(number),
            ("$", Ok(-1)) | ("_", _) => Reply::Bulk(None),
            ("$", Ok(length @ 0..1_000_000)) => {
                let mut value = vec![0; length as usize + 2];
                self.0.read_exact(&mut value)?;
                Reply::Bulk(Some(String::from_utf8_lossy(&value[..length as usize]).into()))
            }
            ("*" | "%", Ok(count)) => {
                let count = if sigil == "%" { 2 * count } else { count };
                Reply::Array((0..count).map(|_| self.receive()).collect::<io::Result<_>>()?)
            }
            _ => Reply::Error(format!("GARBLED {line}")),
        })
    }
}

/// The bytes of one command.
pub fn encode(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(&mut bytes, words);
    bytes
}

fn encode_into(bytes: &mut Vec<u8>, words: &[impl AsRef<[u8]>]) {
    write!(bytes, "*{}\r\n", words.len()).expect("a vector grows");
    for word in words.iter().map(AsRef::as_ref) {
        write!(bytes, "${}\r\n", word.len()).expect("a vector grows");
        bytes.extend_from_slice(word);
        bytes.extend_from_slice(b"\r\n");
    }
}

/// A command's words, from a line in which none holds a space.
pub fn words(line: &str) -> Vec<String> {
    line.split(' ').map(String::from).collect()
}

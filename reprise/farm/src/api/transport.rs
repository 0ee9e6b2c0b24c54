//! Sends a request to one coordinator after another, with timeouts and retries.

use crate::api::{AUTHOR_HEADER, Client, Key, LoanTerms, Network, UNLESS_ENCRYPTED, Version};
use serde::{Deserialize, Serialize};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};
use ureq::Agent;
use ureq::config::Config;
use ureq::http::{Method, Request, Uri};
use ureq::tls::{PemItem, RootCerts, TlsConfig};
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

/// An unresponsive coordinator must be given up well before the worker's leases expire.
const CONNECT: Duration = Duration::from_secs(3);
const ANSWER: Duration = Duration::from_secs(6);
/// For builds, and for all of a campaign's seeds.
const BULK: Duration = Duration::from_secs(300);
/// Those are given up much sooner if nothing comes, as when their sender loses power.
const STALL: Duration = Duration::from_secs(20);
const EACH_CHUNK: Duration = Duration::from_millis(20);
const BACKOFF_MIN: Duration = Duration::from_millis(100);
const BACKOFF_MAX: Duration = Duration::from_secs(4);
const BUFFER_BYTES: usize = 64 << 10;
const ANSWER_BYTES_MAX: u64 = 256 << 20;

/// The body of an error response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorBody {
    /// What is wrong, for a person to read.
    pub error: String,
}

/// Why a request came to nothing.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The client was set up wrongly.
    #[error("{0}")]
    Setup(String),
    /// A coordinator said no, and any other would too.
    #[error("the farm refused: {message}")]
    Refused {
        /// The HTTP status: 401 for a bad token, 403 for the wrong one, and so on.
        status: u16,
        /// Its reason.
        message: String,
    },
    /// No coordinator could do it for now. It may or may not have been done.
    #[error("cannot reach the farm: {0}")]
    Unreachable(String),
    /// The answer made no sense.
    #[error("the farm's answer makes no sense: {0}; is it the same version of reprise?")]
    Garbled(String),
}

impl Error {
    /// Whether a request was refused for what it carried, by a coordinator or by a proxy.
    pub fn blames_request(&self) -> bool {
        matches!(self, Error::Refused { status: 400 | 413 | 422, .. })
    }
}

/// How much a request may carry, and so how long it may take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Load {
    Light,
    Bulk,
    /// Its answer comes only once the coordinator has read so many chunks.
    Chunks(u32),
}

/// How to reach a farm, for a process that is not to have a token.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Address {
    network: Network,
    urls: String,
    authority: Option<PathBuf>,
}

impl Address {
    /// A client whose token is a loan's key.
    pub fn connect(&self, key: &Key) -> Result<Client, Error> {
        Client::over(self.network, &self.urls, &key.0, self.authority.as_deref())
            .map(|it| it.apart())
    }
}

#[derive(Clone)]
pub(crate) struct Transport {
    pub address: Arc<Address>,
    agent: Agent,
    urls: Arc<[String]>,
    /// The coordinator to try first. It starts at random, which spreads clients over them.
    current: Arc<AtomicUsize>,
    answered: Arc<AtomicBool>,
    token: String,
    /// The value of the [`AUTHOR_HEADER`].
    pub author: Option<String>,
    stall: Duration,
    pub timeout: Duration,
}

impl Transport {
    pub fn new(
        network: Network,
        urls: &str,
        token: &str,
        authority: Option<&Path>,
    ) -> Result<Transport, Error> {
        let address = Address { network, urls: urls.into(), authority: authority.map(Into::into) };
        let urls: Arc<[String]> =
            urls.split(',').map(|url| base_url(url, network)).collect::<Result<_, _>>()?;
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(Error::Setup("a token has only letters, digits and punctuation".into()));
        }
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(cryptography())
            .root_certs(authority.map_or(Ok(RootCerts::WebPki), certificates)?);
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .max_redirects(0)
            .proxy(None)
            .input_buffer_size(BUFFER_BYTES)
            .output_buffer_size(BUFFER_BYTES)
            // A borrower has a connection for each core.
            .max_idle_connections(2 * LoanTerms::CORES_MAX as usize)
            .max_idle_connections_per_host(2 * LoanTerms::CORES_MAX as usize)
            .user_agent(Version::USER_AGENT)
            .tls_config(tls.build())
            .timeout_resolve(Some(CONNECT))
            .timeout_connect(Some(CONNECT));
        Ok(Transport {
            address: Arc::new(address),
            agent: Agent::with_parts(config.build(), DefaultConnector::new(), Resolving),
            current: Arc::new(fastrand::usize(..urls.len()).into()),
            urls,
            answered: Arc::default(),
            token: format!("Bearer {token}"),
            author: None,
            stall: STALL,
            timeout: Duration::from_secs(60),
        })
    }

    /// One that tries each coordinator once, and whose choice among them is its own.
    pub fn apart(&self) -> Transport {
        let current = Arc::new(self.current.load(Relaxed).into());
        Transport { current, timeout: Duration::ZERO, ..self.clone() }
    }

    pub fn with_token(&self, token: &Key) -> Transport {
        Transport { token: format!("Bearer {}", token.0), ..self.clone() }
    }

    pub fn addresses(&self) -> usize {
        self.urls.len()
    }

    pub fn has_been_answered(&self) -> bool {
        self.answered.load(Relaxed)
    }

    /// Tries each coordinator in turn, and then all again after a pause, until the timeout.
    pub fn send(
        &self,
        method: Method,
        path: &str,
        body: &[u8],
        load: Load,
    ) -> Result<Vec<u8>, Error> {
        let (start, mut backoff) = (Instant::now(), BACKOFF_MIN);
        loop {
            let (first, mut troubles) = (self.current.load(Relaxed), Vec::new());
            // A dead coordinator's clients should not all go to the same other.
            let mut order = Vec::from_iter((first..self.urls.len()).chain(0..first));
            fastrand::shuffle(&mut order[1..]);
            for index in order {
                let url = &self.urls[index];
                match self.attempt(&method, &format!("{url}/v1{path}"), body, load) {
                    Err(Error::Unreachable(why)) => troubles.push(format!("{url}: {why}")),
                    answer => {
                        self.current.store(index, Relaxed);
                        return answer;
                    }
                }
            }
            if start.elapsed() >= self.timeout {
                return Err(Error::Unreachable(troubles.join("; ")));
            }
            // With jitter, so that a thousand workers do not all come back at once.
            std::thread::sleep(backoff.mul_f64(0.5 + fastrand::f64() / 2.0));
            backoff = (backoff * 2).min(BACKOFF_MAX);
        }
    }

    fn attempt(
        &self,
        method: &Method,
        url: &str,
        body: &[u8],
        load: Load,
    ) -> Result<Vec<u8>, Error> {
        let unreachable = |error: ureq::Error| Error::Unreachable(error.to_string());
        let request = Request::builder().method(method).uri(url);
        let request =
            self.author.iter().fold(request, |request, name| request.header(AUTHOR_HEADER, name));
        let request = request.header("authorization", &self.token).body(body);
        let request = request.map_err(|error| Error::Setup(error.to_string()))?;
        let sending = Duration::from_millis(body.len() as u64 >> 8);
        let (limit, working) = match load {
            Load::Light => (ANSWER + sending, Duration::ZERO),
            Load::Bulk => (BULK, Duration::ZERO),
            Load::Chunks(count) => (BULK, EACH_CHUNK * count),
        };
        let request = (self.agent.configure_request(request))
            .timeout_global(Some(limit))
            .timeout_send_body(Some(ANSWER + sending))
            .timeout_per_read(Some(self.stall + sending + working));
        let response = self.agent.run(request.build()).map_err(unreachable)?;
        let status = response.status();
        let mut body = response.into_body().into_with_config().limit(ANSWER_BYTES_MAX).reader();
        let mut answer = Vec::new();
        body.read_to_end(&mut answer).map_err(|error| Error::Unreachable(error.to_string()))?;
        if status.is_success() {
            self.answered.store(true, Relaxed);
            return Ok(answer);
        }
        let problem = serde_json::from_slice::<ErrorBody>(&answer);
        self.answered.fetch_or(problem.is_ok(), Relaxed);
        let message = problem.map_or_else(|_| format!("HTTP status {status}"), |it| it.error);
        if status.is_server_error() || status == 408 {
            return Err(Error::Unreachable(message));
        }
        Err(Error::Refused { status: status.as_u16(), message })
    }
}

/// The library would start a thread for each request, even to look up an address that is one already.
#[derive(Debug)]
struct Resolving;

impl Resolver for Resolving {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let Some(address) = uri.authority().and_then(|it| it.as_str().parse().ok()) else {
            return DefaultResolver::default().resolve(uri, config, timeout);
        };
        let mut addresses = self.empty();
        addresses.push(address);
        Ok(addresses)
    }
}

/// The ciphers for all of the farm's TLS.
#[expect(deprecated, reason = "ring has no post-quantum ciphers, but compiles in seconds")]
pub fn cryptography() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn base_url(text: &str, network: Network) -> Result<String, Error> {
    let url = text.trim().trim_end_matches('/');
    let uri: Uri = url.parse().unwrap_or_default();
    match uri.scheme_str().zip(uri.host()) {
        Some(("http", host)) if !network.may_send_in_clear(host) => Err(Error::Setup(format!(
            "the token would go to {host} in clear text; use https:// or, {UNLESS_ENCRYPTED}"
        ))),
        Some(("http" | "https", _)) => Ok(url.into()),
        _ => Err(Error::Setup(format!(
            "`{text}` is not a farm's URL, as https://farm:7700 would be"
        ))),
    }
}

fn certificates(path: &Path) -> Result<RootCerts, Error> {
    let unusable = |why: String| Error::Setup(format!("cannot use {}: {why}", path.display()));
    let pem = std::fs::read(path).map_err(|error| unusable(error.to_string()))?;
    let mut certificates = Vec::new();
    for item in ureq::tls::parse_pem(&pem) {
        if let PemItem::Certificate(it) = item.map_err(|error| unusable(error.to_string()))? {
            certificates.push(it);
        }
    }
    if certificates.is_empty() {
        return Err(unusable("it holds no certificate in PEM".into()));
    }
    Ok(RootCerts::new_with_certs(&certificates))
}

#[test]
fn an_answer_that_stops_coming_is_given_up() {
    use std::io::{BufRead, BufReader, Write};
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let coordinator = std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
        let _ = stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 8\r\n\r\nhalf");
        stream
    });
    let mut transport = Transport::new(Network::Untrusted, &url, "token", None).unwrap();
    (transport.stall, transport.timeout) = (Duration::from_millis(200), Duration::ZERO);
    let error = transport.send(Method::GET, "/builds/any", &[], Load::Bulk).unwrap_err();
    assert!(error.to_string().ends_with("timeout: per read"), "{error}");
    drop(coordinator.join());
}

#[test]
fn a_token_leaves_this_machine_only_over_tls_or_an_encrypted_network() {
    let is_taken = |network, urls| Transport::new(network, urls, "token", None).is_ok();
    assert!(is_taken(Network::Untrusted, "http://[::1]:7700,https://farm.example"));
    for urls in ["http://localhost,http://farm.example", "http://127.0.0.1@farm.example"] {
        assert!(!is_taken(Network::Untrusted, urls) && is_taken(Network::Encrypted, urls));
    }
}

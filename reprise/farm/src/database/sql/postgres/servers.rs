//! Which servers to ask, and whether each is asked over TLS.

use super::options::Options;
use super::tls::{self, Mode};
use crate::api::{Network, UNLESS_ENCRYPTED};
use crate::database::Error;
use tokio_postgres::config::{SslMode, TargetSessionAttrs};
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{Client, Config, Socket};
use tokio_postgres_rustls::MakeRustlsConnect;

type Stream = <MakeRustlsConnect as MakeTlsConnect<Socket>>::Stream;
type Connected = (Client, tokio_postgres::Connection<Socket, Stream>);

pub(super) struct Servers {
    servers: Vec<Server>,
    tls: MakeRustlsConnect,
}

struct Server {
    name: String,
    config: Config,
    /// The ways to connect, in the order in which they are tried.
    attempts: &'static [SslMode],
    /// Whether libpq would also have tried clear text.
    is_denied_clear_text: bool,
}

impl Servers {
    pub fn new(
        url: &str,
        variable: impl Fn(&str) -> Option<String>,
        network: Network,
    ) -> Result<Servers, Error> {
        let mut options = Options::parse(url, &variable)?;
        let [hosts, addresses, ports] =
            ["host", "hostaddr", "port"].map(|keyword| options.take_list(keyword));
        let (mode, tls) = tls::configure(&mut options, variable("HOME"))?;
        let common = options.into_config()?;

        let count = hosts.len().max(addresses.len());
        if count == 0 {
            return Err(Error::Setup("the URL names no host".into()));
        }
        let server = |index: usize| {
            let port = ports.get(if ports.len() == 1 { 0 } else { index });
            let parts = [hosts.get(index), addresses.get(index), port];
            let parts = parts.map(|part| part.map(String::as_str).filter(|it| !it.is_empty()));
            Server::new(common.clone(), parts, mode, network)
        };
        let servers = (0..count).map(server).collect::<Result<_, _>>()?;
        Ok(Servers { servers, tls: MakeRustlsConnect::new(tls) })
    }

    /// Whether the farm would follow a failover from one of them to another.
    pub fn are_several(&self) -> bool {
        self.servers.len() > 1
    }

    pub fn count(&self) -> usize {
        self.servers.len()
    }

    /// Connects to a host, if it takes writes.
    pub async fn connect_to_write(&self, host: usize) -> Result<Connected, String> {
        self.servers[host].connect(&self.tls, TargetSessionAttrs::ReadWrite).await
    }

    /// Connects to a host, which may be a standby.
    pub async fn connect_to(&self, host: usize) -> Result<Client, String> {
        let connected = self.servers[host].connect(&self.tls, TargetSessionAttrs::Any).await;
        let (client, connection) = connected?;
        tokio::spawn(connection);
        Ok(client)
    }
}

impl Server {
    fn new(
        mut config: Config,
        [host, address, port]: [Option<&str>; 3],
        mode: Mode,
        network: Network,
    ) -> Result<Server, Error> {
        let invalid = |what: &str| Error::Setup(format!("the URL has an invalid {what}"));
        let host = host.or(address).ok_or_else(|| invalid("host"))?;
        let port = port.map_or(Ok(5432), str::parse).map_err(|_| invalid("port"))?;
        config.host(host).port(port);
        if let Some(address) = address {
            config.hostaddr(address.parse().map_err(|_| invalid("hostaddr"))?);
        }
        let destination = address.unwrap_or(host);
        let is_socket = destination.starts_with('/');
        let needs_tls = !is_socket && !network.may_send_in_clear(destination);
        let attempts: &[_] = match mode {
            _ if is_socket => &[SslMode::Disable],
            Mode::Disable if needs_tls => {
                return Err(Error::Setup(format!(
                    "with sslmode=disable, the farm's data would go to {destination} in clear \
                     text; use sslmode=verify-full or, {UNLESS_ENCRYPTED}"
                )));
            }
            _ if needs_tls => &[SslMode::Require],
            Mode::Disable => &[SslMode::Disable],
            Mode::Allow => &[SslMode::Disable, SslMode::Prefer],
            Mode::Prefer => &[SslMode::Prefer, SslMode::Disable],
            Mode::Require | Mode::VerifyCa | Mode::VerifyFull => &[SslMode::Require],
        };
        let is_denied_clear_text = needs_tls && mode < Mode::Require;
        Ok(Server { name: format!("{host}:{port}"), config, attempts, is_denied_clear_text })
    }

    async fn connect(
        &self,
        tls: &MakeRustlsConnect,
        target: TargetSessionAttrs,
    ) -> Result<Connected, String> {
        let mut reasons = Vec::new();
        for &mode in self.attempts {
            let mut config = self.config.clone();
            match config.target_session_attrs(target).ssl_mode(mode).connect(tls.clone()).await {
                Ok(connected) => return Ok(connected),
                Err(error) => reasons.push(super::describe(&error)),
            }
        }
        reasons.dedup();
        let why = format!("{}: {}", self.name, reasons.join(", and then "));
        match self.is_denied_clear_text && why.ends_with("does not support TLS") {
            true => Err(format!("{why}; turn on its `ssl` setting or, {UNLESS_ENCRYPTED}")),
            false => Err(why),
        }
    }
}

#[test]
fn clear_text_is_never_tried_beyond_this_machine_unless_the_network_is_encrypted() {
    use SslMode::{Disable, Prefer, Require};
    let attempts = |url: &str, network| {
        let servers = Servers::new(&format!("postgres://{url}"), |_| None, network);
        servers.map(|it| Vec::from_iter(it.servers.iter().map(|it| it.attempts.to_vec())))
    };
    let untrusted = |url| attempts(url, Network::Untrusted);
    let mixed = [vec![Prefer, Disable], vec![Require], vec![Disable]];
    assert_eq!(untrusted("localhost,db,%2Frun/farm").unwrap(), mixed);
    assert_eq!(untrusted("192.0.2.1?sslmode=allow").unwrap(), [[Require]]);
    assert_eq!(untrusted("localhost?hostaddr=192.0.2.1").unwrap(), [[Require]]);
    assert_eq!(untrusted("db?hostaddr=::1&sslmode=disable").unwrap(), [[Disable]]);
    let refusal = untrusted("localhost,db?sslmode=disable").unwrap_err().to_string();
    assert!(refusal.contains("--encrypted-network"), "{refusal}");
    assert_eq!(attempts("db?sslmode=disable", Network::Encrypted).unwrap(), [[Disable]]);
    assert_eq!(attempts("db?sslmode=require", Network::Encrypted).unwrap(), [[Require]]);
    for unmet in ["sslmode=verify", "require_auth=none", "gssencmode=require", "sslmode=verify-ca"]
    {
        let url = format!("db?{unmet}");
        assert!(matches!(attempts(&url, Network::Untrusted), Err(Error::Setup(_))), "{unmet}");
    }
}

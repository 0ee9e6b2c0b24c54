//! `chainkv init`.

use crate::config::{self, DEFAULT_PORT, NodeFile, TlsFiles};
use crate::credentials::{
    self, AUTHORITY, AUTHORITY_KEY, Authority, CERTIFICATE, KEY, METRICS_TOKEN, OPERATOR_PASSWORD,
    PASSWORD, write_private,
};
use anyhow::{Context, Result, ensure};
use chainkv_core::NODES;
use rcgen::KeyPair;
use rustls::pki_types::ServerName;
use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

pub const NODE_FILE: &str = "node.toml";

/// Write the certificates, password and configuration for five machines
///
/// Makes a folder for each node, to be copied to its machine, one for clients and one for
/// operators. It starts nothing, and needs no network.
#[derive(clap::Args)]
pub struct Arguments {
    /// The five machines, in order. Clients use PORT, by default 6379, and peers the next one
    #[arg(value_name = "HOST[:PORT]", num_args = NODES, required = true, value_parser = Machine::parse)]
    machines: Vec<Machine>,
    /// Where to write; it must be new or empty
    #[arg(long)]
    dir: PathBuf,
    /// The cluster's name: letters, digits and hyphens
    #[arg(long, value_parser = parse_name)]
    cluster: String,
    /// Where each node keeps its data; a relative path starts in the node's folder
    #[arg(long, value_name = "PATH", default_value = "data")]
    data: PathBuf,
    /// Change a setting on every node
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = config::parse_setting)]
    settings: Vec<(String, u64)>,
}

#[derive(Clone)]
pub struct Machine {
    pub host: String,
    port: u16,
}

impl Machine {
    pub fn parse(text: &str) -> Result<Machine> {
        let has_port = text.contains(':') && text.parse::<IpAddr>().is_err();
        let (host, port) =
            if has_port { config::split_address(text)? } else { (text, DEFAULT_PORT) };
        ServerName::try_from(host).context("this is neither a host name nor an IP address")?;
        ensure!((1..u16::MAX).contains(&port), "the port must be from 1 to {}", u16::MAX - 1);
        Ok(Machine { host: host.into(), port })
    }

    fn address(&self, port: u16) -> String {
        match self.host.parse() {
            Ok(ip) => SocketAddr::new(ip, port).to_string(),
            Err(_) => format!("{}:{port}", self.host),
        }
    }

    pub fn for_peers(&self) -> String {
        self.address(self.port + 1)
    }

    /// Sets the addresses on which a node listens. Many machines resolve their own name to a
    /// loopback address, so a node that is given by name listens on all interfaces.
    pub fn set_addresses(&self, file: &mut NodeFile) {
        let ip = self.host.parse().unwrap_or(IpAddr::V4(Ipv4Addr::UNSPECIFIED));
        file.listen = Some(SocketAddr::new(ip, self.port).to_string());
        file.peer_listen = Some(SocketAddr::new(ip, self.port + 1).to_string());
    }
}

fn parse_name(name: &str) -> Result<String> {
    let is_plain = name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '-');
    let is_label = ServerName::try_from(credentials::peer_name(name, 0)).is_ok();
    ensure!(is_plain && is_label, "use at most 63 letters, digits and inner hyphens");
    Ok(name.into())
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let Arguments { machines, dir, cluster, .. } = arguments;
    let clients: Vec<_> = machines.iter().map(|machine| machine.address(machine.port)).collect();
    let peers: Vec<_> = machines.iter().map(Machine::for_peers).collect();
    ensure!(
        BTreeSet::from_iter(clients.iter().chain(&peers)).len() == 2 * NODES,
        "two nodes would share an address; each takes its port and the next one"
    );
    ensure!(
        std::fs::read_dir(dir).map_or(true, |mut entries| entries.next().is_none()),
        "{} is not empty, and may hold a cluster's keys; choose a new folder",
        dir.display()
    );
    let authority = Authority::new(cluster, KeyPair::generate()?);
    let shared = [
        (AUTHORITY, authority.certificate()?),
        (PASSWORD, credentials::random_hex::<24>()? + "\n"),
        (OPERATOR_PASSWORD, credentials::random_hex::<24>()? + "\n"),
        (METRICS_TOKEN, credentials::random_hex::<24>()? + "\n"),
    ];
    let make_folder = |name: &str| {
        let folder = dir.join(name);
        std::fs::create_dir_all(&folder)
            .with_context(|| format!("cannot make {}", folder.display()))?;
        let mut files =
            shared.iter().filter(|file| name != "client" || file.0 != OPERATOR_PASSWORD);
        files.try_for_each(|(name, text)| write_private(&folder.join(name), text))?;
        anyhow::Ok(folder)
    };
    make_folder("client")?;
    make_folder("operator")?;
    write_private(&dir.join(AUTHORITY_KEY), &authority.key.serialize_pem())?;
    for (node, machine) in machines.iter().enumerate() {
        let folder = make_folder(&format!("node{node}"))?;
        authority.certify(node, &machine.host, &folder)?;
        let mut file = node_file(arguments, node, &peers);
        machine.set_addresses(&mut file);
        write_private(&folder.join(NODE_FILE), &toml::to_string(&file)?)?;
    }
    print_next_steps(dir, &machines[0], &clients);
    Ok(ExitCode::SUCCESS)
}

fn node_file(arguments: &Arguments, node: usize, peers: &[String]) -> NodeFile {
    let [authority, certificate, key] = [AUTHORITY, CERTIFICATE, KEY].map(PathBuf::from);
    NodeFile {
        cluster: arguments.cluster.clone(),
        node: node as u8,
        directory: arguments.data.clone(),
        peers: Some(peers.into()),
        password_file: Some(PASSWORD.into()),
        operator_password_file: Some(OPERATOR_PASSWORD.into()),
        metrics_token_file: Some(METRICS_TOKEN.into()),
        tls: Some(TlsFiles { authority, certificate, key }),
        settings: arguments.settings.iter().cloned().collect(),
        ..NodeFile::default()
    }
}

fn print_next_steps(dir: &Path, Machine { host, port }: &Machine, clients: &[String]) {
    let (dir, clients) = (dir.display(), clients.join(" "));
    println!(
        "Wrote {dir}. Keep it safe: {AUTHORITY_KEY} can make new nodes, and no node needs it.\n\n\
         1. Copy each of {dir}/node0 to node4 to its machine, and there run\n     \
              chainkv serve nodeN/{NODE_FILE}\n\
         2. Start the new cluster, once:\n     \
              chainkv recover --credentials {dir}/operator {clients}\n\
         3. Try it:\n     \
              export REDISCLI_AUTH=$(cat {dir}/client/{PASSWORD})\n     \
              redis-cli --tls --cacert {dir}/client/{AUTHORITY} -h {host} -p {port} PING"
    );
}

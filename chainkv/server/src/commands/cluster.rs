//! `chainkv cluster`.

use crate::config::{self, DEFAULT_PORT, NodeFile};
use crate::credentials::random_hex;
use crate::supervisor::{Supervised, note};
use crate::terminal::{Terminal, first_port, local_addresses};
use anyhow::{Context, Result, bail};
use chainkv_admin::{Status, recover};
use chainkv_core::NODES;
use reprise_host::os::Directory;
use reprise_host::{Disk, DiskError};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

const POLL_GAP: Duration = Duration::from_millis(50);
/// A start that takes longer than this earns a hint.
const SLOW_START: Duration = Duration::from_secs(15);

/// Run five nodes on this machine
///
/// Prints their addresses once they are serving, restarts any that dies, and stops them all on
/// SIGTERM or Ctrl-C. Run it again on the same directory to carry on with the same data.
#[derive(clap::Args)]
pub struct Arguments {
    /// Where to keep the data, configuration files and logs
    #[arg(long)]
    dir: PathBuf,
    /// The first of five client ports on 127.0.0.1
    #[arg(long, default_value_t = DEFAULT_PORT, value_parser = first_port())]
    port: u16,
    /// Change a setting on every node
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = config::parse_setting)]
    settings: Vec<(String, u64)>,
    /// Print the addresses and process IDs as one JSON object
    // Gives stable fields; use it in scripts. Off because people read text more easily. The gain
    // was not measured. No journal entry covers it.
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, stop.clone())?;
    }
    let directory = Directory::lock(&arguments.dir)?;
    let mut record = Record::load_or_create(&directory)
        .with_context(|| format!("cannot use {}", arguments.dir.join(Record::FILE).display()))?;
    let addresses = local_addresses(arguments.port);
    let start = |node| Supervised::start(node, write_config(arguments, &record, node)?);
    let mut nodes = (0..NODES).map(start).collect::<Result<Vec<_>>>()?;

    let (mut announced, mut hint_at) = (false, Some(Instant::now() + SLOW_START));
    while !stop.load(Ordering::Relaxed) {
        nodes.iter_mut().try_for_each(|node| node.restart_if_ended(!announced))?;
        if !announced
            && pollster::block_on(bring_up(&addresses, &mut record, &directory))?
            && let Some(pids) = nodes.iter().map(Supervised::pid).collect::<Option<Vec<_>>>()
        {
            announce(arguments, &addresses, &pids)?;
            announced = true;
        }
        if !announced && hint_at.take_if(|at| *at <= Instant::now()).is_some() {
            note(format_args!(
                "Not serving yet. See `chainkv status --port {0}` and the logs in {1}. If three or\n\
                 more nodes have lost their data, they are waiting for `chainkv recover --port {0}`.",
                arguments.port,
                arguments.dir.display()
            ));
        }
        std::thread::sleep(POLL_GAP);
    }
    Ok(ExitCode::SUCCESS)
}

fn config_name(node: usize) -> String {
    format!("node{node}.toml")
}

fn write_config(arguments: &Arguments, record: &Record, node: usize) -> Result<PathBuf> {
    let file = NodeFile {
        cluster: record.name.clone(),
        node: node as u8,
        directory: format!("node{node}").into(),
        listen: Some(config::local_clients(arguments.port)[node].to_string()),
        peers: Some(config::local_peers(arguments.port).iter().map(ToString::to_string).collect()),
        settings: arguments.settings.iter().cloned().collect(),
        ..NodeFile::default()
    };
    let path = std::path::absolute(arguments.dir.join(config_name(node)))?;
    let text = format!("# Rewritten by each `chainkv cluster`.\n{}", toml::to_string(&file)?);
    // An unchanged file is left alone, so that a full disk does not prevent a start.
    if std::fs::read_to_string(&path).ok().as_ref() != Some(&text) {
        std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(path)
}

/// Takes the next step of a first boot, if this is one, and returns whether every node serves.
async fn bring_up(
    addresses: &[String],
    record: &mut Record,
    directory: &Directory,
) -> Result<bool> {
    // Until a node has failed to get its port, some other cluster may be answering there.
    let id = format!("{:016x}", config::cluster_id(&record.name));
    let terminal = &Terminal::without_credentials();
    let answers = Status::of_each(terminal, addresses).await.into_iter().flatten();
    let ours: Vec<Status> = answers.filter(|status| status.field("cluster") == id).collect();
    let serving = ours.iter().filter(|status| status.is("serving")).count();
    if !record.founded && serving > 0 {
        record.founded = true;
        record.save(directory)?;
    } else if !record.founded && ours.len() == NODES {
        // A node may refuse, or die. The next round sees what came of it.
        let _ = recover::order(terminal, &ours).await;
    }
    Ok(serving == NODES && recover::can_all_read(terminal, addresses).await)
}

fn announce(arguments: &Arguments, addresses: &[String], pids: &[u32]) -> Result<()> {
    let mut out = std::io::stdout();
    if arguments.json {
        return Ok(writeln!(
            out,
            "{}",
            serde_json::json!({ "addresses": addresses, "pids": pids })
        )?);
    }
    writeln!(out, "chainkv is serving, with its data and logs in {}\n", arguments.dir.display())?;
    for (node, (address, pid)) in addresses.iter().zip(pids).enumerate() {
        writeln!(out, "  node {node}  {address}  pid {pid}")?;
    }
    let port = arguments.port;
    Ok(writeln!(out, "\nTry `redis-cli -p {port} SET greeting hello`. Ctrl-C stops the cluster.")?)
}

/// What the directory remembers about its cluster.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    name: String,
    /// A chain has served. From then on blank disks mean lost data, and only a person may force
    /// a recovery.
    founded: bool,
}

impl Record {
    const FILE: &str = "cluster.toml";

    fn load_or_create(directory: &Directory) -> Result<Record> {
        match directory.open(Record::FILE) {
            Ok(file) => {
                let mut bytes = vec![0; file.size()? as usize];
                file.read(0, &mut bytes)?;
                Ok(toml::from_slice(&bytes)?)
            }
            Err(DiskError::NotFound) => {
                let files = directory.list()?;
                if let Some(file) = (0..NODES).map(config_name).find(|it| files.contains(it)) {
                    bail!(
                        "it is missing, though a cluster has run here. Write it again with \
                         `founded = true`, and as `name` the `cluster` in {file}"
                    );
                }
                let name = format!("local-{}", random_hex::<8>()?);
                let record = Record { name, founded: false };
                record.save(directory).map(|()| record)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn save(&self, directory: &Directory) -> Result<()> {
        let temporary = "cluster.toml.new";
        let file = directory.create(temporary)?;
        file.write(0, toml::to_string(self)?.as_bytes())?;
        file.sync()?;
        directory.rename(temporary, Record::FILE)?;
        Ok(directory.sync()?)
    }
}

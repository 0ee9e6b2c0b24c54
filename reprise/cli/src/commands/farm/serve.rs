//! `reprise farm serve`

use super::service::ParentLink;
use crate::farm::NetworkChoice;
use crate::jobs::{interrupted, wait_for};
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, Result};
use clap::builder::BoolishValueParser;
use reprise_farm::coordinator::{Config, Coordinator, Settings, Tls, Trust};
use serde_json::json;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::Duration;

pub const DEFAULT_ADDRESS: &str = "127.0.0.1:7700";
const DAY: u64 = 24 * 3600;

#[derive(clap::Args)]
pub struct Args {
    /// The address to serve on; port 0 is any that is free
    #[arg(long, value_name = "ADDR", default_value = DEFAULT_ADDRESS, value_parser = address)]
    listen: SocketAddr,
    #[command(flatten)]
    database: DatabaseChoice,
    /// Where to keep builds and corpora: a folder that all coordinators share, or s3://BUCKET/PATH
    /// [default: where they were last kept, or else in the database]
    #[arg(long, value_name = "FOLDER|URL", env = "REPRISE_STORE")]
    store: Option<String>,
    /// Serve over TLS, with this chain of certificates in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// Its private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkChoice,
    /// Give a worker's leases to others once it has been silent this long
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = Settings::default().lease_life.as_secs(),
        value_parser = clap::value_parser!(u64).range(1..=3600)
    )]
    lease_life: u64,
    /// Keep a build this long after its last use, or for as long as a finding needs it
    #[arg(long, value_name = "DAYS", default_value_t = (Settings::default().keep_builds.as_secs() / DAY) as u16)]
    keep_builds: u16,
    /// The space for each user's builds; their oldest unneeded ones are deleted first, and then
    /// uploads are refused
    #[arg(long, value_name = "MIB", default_value_t = (Settings::default().build_quota >> 20) as u32)]
    build_quota: u32,
    /// The time between canaries, which are campaigns that must fail and so test the farm; 0 is
    /// never
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = Settings::default().canary_every.map_or(0, |every| every.as_secs()),
        value_parser = clap::value_parser!(u64).range(0..=365 * DAY)
    )]
    canary_every: u64,
    /// Stop rechecking a finding on other branches this long after it last showed, unless its own is
    /// followed [default: never]
    // `Settings::branch_life` says what it gains, why it is off and when to set it.
    #[arg(long, value_name = "DAYS")]
    branch_life: Option<u16>,
    /// Post the news of each finding on a followed branch to this URL, as JSON
    #[arg(long, value_name = "URL", env = "REPRISE_WEBHOOK", hide_env_values = true)]
    webhook: Option<String>,
    #[command(flatten)]
    parent_link: ParentLink,
}

/// The option that names a farm's database.
#[derive(clap::Args)]
pub struct DatabaseChoice {
    /// A PostgreSQL URL or connection string, or a SQLite file [default: the one that `farm up` or `farm serve` makes
    /// in the state directory]
    #[arg(long, value_name = "URL|FILE", env = "REPRISE_DATABASE", hide_env_values = true)]
    pub database: Option<String>,
    /// Use a PostgreSQL whose settings could lose a commit, since its storage makes up for them
    #[arg(long, env = "REPRISE_TRUST_DATABASE", value_parser = BoolishValueParser::new())]
    trust_database: bool,
}

impl DatabaseChoice {
    pub fn trust(&self, network: NetworkChoice) -> Trust {
        Trust { network: network.get(), durability: self.trust_database }
    }
}

/// The name of the default database, in [`farm_folder`].
pub const DATABASE_FILE: &str = "record.sqlite";
/// And that of its store.
pub const STORE_FOLDER: &str = "store";

/// The state directory's folder for a farm's own files, which is made if need be.
pub fn farm_folder(cx: &Context) -> Result<PathBuf> {
    let folder = std::path::absolute(cx.directory().join("farm"))?;
    std::fs::create_dir_all(cx.directory())
        .and_then(|()| std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder))
        // Keeps tokens out of commits, and out of the copies that get patched.
        .and_then(|()| std::fs::write(folder.join(".gitignore"), "*\n"))
        .with_context(|| format!("--state: cannot use {}", folder.display()))?;
    Ok(folder)
}

pub fn address(text: &str) -> Result<SocketAddr, &'static str> {
    let found = text.to_socket_addrs().ok().and_then(|mut all| all.next());
    found.ok_or("give a host and a port, such as 127.0.0.1:7700")
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let stop = interrupted()?;
    args.parent_link.exit_with_parent()?;
    let trust = args.database.trust(args.network);
    let own = |name| farm_folder(cx).map(|folder| folder.join(name).display().to_string());
    let (database, store) = match args.database.database {
        Some(database) => (database, args.store),
        None => (own(DATABASE_FILE)?, Some(args.store.map_or_else(|| own(STORE_FOLDER), Ok)?)),
    };
    let tls =
        args.tls_certificate.zip(args.tls_key).map(|(certificate, key)| Tls { certificate, key });
    reprise_farm::coordinator::init_logging(|| crate::show::Log);
    let settings = Settings {
        lease_life: Duration::from_secs(args.lease_life),
        keep_builds: Duration::from_secs(u64::from(args.keep_builds) * DAY),
        build_quota: u64::from(args.build_quota) << 20,
        canary_every: (args.canary_every > 0).then(|| Duration::from_secs(args.canary_every)),
        branch_life: args.branch_life.map(|days| Duration::from_secs(u64::from(days) * DAY)),
    };
    let coordinator = Coordinator::start(Config {
        database,
        store,
        listen: args.listen,
        tls,
        trust,
        settings,
        webhook: args.webhook,
    })?;
    reprise_farm::coordinator::log_panics();
    let url = coordinator.url();
    let ready = Answer {
        exit: Exit::Clean,
        text: format!("Serving on {url}\n"),
        json: json!({ "url": url }),
    };
    let given = ready.print_now(cx);
    wait_for(&stop);
    coordinator.stop()?;
    Ok(given)
}

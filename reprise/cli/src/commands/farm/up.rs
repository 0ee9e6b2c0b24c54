//! `reprise farm up`

use super::serve::{DATABASE_FILE, DEFAULT_ADDRESS, STORE_FOLDER, address, farm_folder};
use super::service::{self, Service};
use crate::farm::NetworkChoice;
use crate::jobs::interrupted;
use crate::show::{counted, quoted};
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, Result, bail};
use console::style;
use nix::sys::prctl::set_child_subreaper;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use reprise_farm::api::{Client, Network, NewToken, Role};
use reprise_farm::coordinator::{Database, Tokens};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpListener};
use std::num::NonZero;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const TICK: Duration = Duration::from_millis(50);
/// An earlier farm on the same state may still be on its way out.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The address to serve on; port 0 is any that is free [default: as last time, or
    /// 127.0.0.1:7700, if that is free]
    #[arg(long, value_name = "ADDR", value_parser = address)]
    listen: Option<SocketAddr>,
    /// How many workers to start, of one core each [default: one for each core]
    #[arg(long, value_name = "N")]
    workers: Option<u16>,
    #[command(flatten)]
    network: NetworkChoice,
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let (stop, folder) = (interrupted()?, farm_folder(cx)?);
    let lock = File::create(folder.join("lock"))?;
    if !soon(|| lock.try_lock().is_ok()) {
        bail!(
            "a farm is already up in {}; stop it, or use another --state",
            quoted(cx.directory())
        );
    }
    let user = std::env::var("USER").ok().filter(|name| !name.is_empty());
    let token = keep_token(&folder, "token", user.as_deref().unwrap_or("admin"), Role::Admin)?;
    let worker_token = keep_token(&folder, "worker-token", "workers", Role::Worker)?;
    let network = args.network.get();
    let (mut coordinator, url) = start_coordinator(&folder, args.listen, network)?;
    let client = Client::over(network, &url, &token, None)?;

    let all_cores = || std::thread::available_parallelism().map_or(1, NonZero::get);
    let mut workers = (1..=args.workers.map_or_else(all_cores, usize::from))
        .map(|number| {
            Service::start(format!("worker {number}"), work(&folder, &url, network), &folder)
        })
        .collect::<Result<Vec<_>>>()?;
    let answer = await_workers(&client, &mut workers, &stop).map(|()| {
        let json = json!({
            "url": url,
            "token": token,
            "worker_token": worker_token,
            "coordinator_pid": coordinator.child.id(),
            "worker_pids": workers.iter().map(|worker| worker.child.id()).collect::<Vec<_>>(),
        });
        let text = welcome(cx, &folder, &url, &token, workers.len());
        Answer { exit: Exit::Clean, text, json }.print_now(cx)
    });
    while answer.is_ok() && !stop.load(Relaxed) {
        workers.iter_mut().chain([&mut coordinator]).for_each(Service::restart_if_dead);
        std::thread::sleep(TICK);
    }
    // Builds die a moment after their workers. Adopting them lets this process be the last to end.
    let _ = set_child_subreaper(true);
    // The workers first, so that they can give their leases back.
    service::stop(&mut workers);
    service::stop(&mut [coordinator]);
    soon(has_no_children);
    // The coordinator may have died before it could do this.
    let closed = open_database(&folder).and_then(|db| Ok(db.close()?));
    answer.and_then(|answer| closed.map(|()| answer))
}

fn open_database(folder: &Path) -> Result<Database> {
    Ok(Database::open(&folder.join(DATABASE_FILE).display().to_string())?)
}

/// Collects those that have ended.
fn has_no_children() -> bool {
    loop {
        match waitpid(None, Some(WaitPidFlag::WNOHANG)) {
            Ok(WaitStatus::StillAlive) => return false,
            Ok(_) => {}
            Err(_) => return true,
        }
    }
}

fn soon(mut condition: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !condition() {
        if began.elapsed() > PREDECESSOR_TIMEOUT {
            return false;
        }
        std::thread::sleep(TICK);
    }
    true
}

/// The token in `file`, which is made anew if it is missing or has been revoked.
fn keep_token(folder: &Path, file: &str, name: &str, role: Role) -> Result<String> {
    let (db, path) = (open_database(folder)?, folder.join(file));
    let kept = fs::read_to_string(&path).unwrap_or_default();
    if db.tokens_by_hash()?.find(&Tokens::fingerprint(kept.trim())).is_some() {
        return Ok(kept.trim().into());
    }
    let token = NewToken::new(name, role);
    db.create_token(&token)?;
    write_durably(&path, &token.secret.0)?;
    Ok(token.secret.0)
}

/// Tokens and addresses are shown to users, so they must survive a power cut.
fn write_durably(path: &Path, text: &str) -> Result<()> {
    let draft = path.with_extension("draft");
    let write = || {
        fs::write(&draft, text)?;
        File::open(&draft)?.sync_all()?;
        fs::rename(&draft, path)?;
        // The farm's folder may be new too.
        path.ancestors().skip(1).take(2).try_for_each(|folder| File::open(folder)?.sync_all())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Returns once it is serving, with its URL.
fn start_coordinator(
    folder: &Path,
    listen: Option<SocketAddr>,
    network: Network,
) -> Result<(Service, String)> {
    // Clients that are waiting for a farm to come back will look for it where it was.
    let memo = folder.join("address");
    let last = fs::read_to_string(&memo).ok().and_then(|text| text.parse::<SocketAddr>().ok());
    let is_free = |address: &SocketAddr| TcpListener::bind(address).is_ok();
    let last = last.filter(|last| listen.map_or(last.ip().is_loopback(), |it| it == *last));
    let last = last.filter(|last| soon(|| is_free(last)));
    let usual = address(DEFAULT_ADDRESS).expect("it is well formed");
    let free = if is_free(&usual) { usual } else { SocketAddr::new(usual.ip(), 0) };
    let mut listen = listen.or(last).unwrap_or(free);

    let mut command = serve(folder, listen, network);
    command.stdout(Stdio::piped());
    let mut service = Service::start("coordinator".into(), command, folder)?;
    let mut line = String::new();
    BufReader::new(service.child.stdout.take().expect("it is piped")).read_line(&mut line)?;
    let said: Value = serde_json::from_str(&line).unwrap_or_default();
    let Some(url) = said["url"].as_str() else {
        let why =
            said["error"].as_str().map_or(format!("see {}", service.log.display()), String::from);
        bail!("the coordinator did not start: {why}");
    };
    listen.set_port(url.rsplit(':').next().unwrap_or_default().parse()?);
    write_durably(&memo, &listen.to_string())?;
    service.restart_with(serve(folder, listen, network))?;
    Ok((service, url.into()))
}

fn serve(folder: &Path, listen: SocketAddr, network: Network) -> Command {
    let mut command = Service::command("serve", network);
    command
        .args(["--json", "--listen", &listen.to_string(), "--database"])
        .arg(folder.join(DATABASE_FILE));
    command.arg("--store").arg(folder.join(STORE_FOLDER));
    command
}

fn work(folder: &Path, url: &str, network: Network) -> Command {
    let mut command = Service::command("work", network);
    command.args(["--jobs", "1", "--farm", url, "--state"]).arg(folder);
    command.arg("--token-file").arg(folder.join("worker-token")).env_remove("REPRISE_TOKEN");
    command
}

/// Returns once the farm has heard from each of them.
fn await_workers(client: &Client, workers: &mut [Service], stop: &AtomicBool) -> Result<()> {
    for worker in workers {
        let ending = format!("/{}", worker.child.id());
        while !client.overview()?.workers.iter().any(|seen| seen.name.ends_with(&ending)) {
            if worker.has_ended() {
                let log = fs::read_to_string(&worker.log).unwrap_or_default();
                let why = log.lines().last().unwrap_or_default().trim_start_matches("error: ");
                bail!("{} did not start: {why}", worker.name);
            }
            if stop.load(Relaxed) {
                bail!("stopped before the farm was ready");
            }
            std::thread::sleep(TICK);
        }
    }
    Ok(())
}

fn welcome(cx: &Context, folder: &Path, url: &str, token: &str, workers: usize) -> String {
    let title = format!("The farm is up at {url}, with {}.", counted(workers as u64, "worker"));
    let export = format!("export REPRISE_TOKEN={token}");
    let hunt = cx.command(format_args!("hunt --farm {url}"));
    format!(
        "{}\n  {}\n  {}\nThat address is also its dashboard. Logs are in {}. Ctrl-C stops it.\n",
        style(title).bold(),
        style(export).cyan(),
        style(hunt).cyan(),
        quoted(folder),
    )
}

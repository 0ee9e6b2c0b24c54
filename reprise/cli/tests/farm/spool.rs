//! A worker deletes no failure that is not on record.
//!
//! Every seed fails here, and would again, so each campaign is cancelled before its seeds could be
//! issued a second time.

use crate::cluster::{Cluster, ENDLESS};
use crate::troubles::{back_up, execute, restore};
use crate::workdir::{Running, list, text, wait_until};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use reprise_farm::fixtures::{layout_7, layout_8, layout_11};
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

fn submit(cluster: &Cluster) -> String {
    cluster.workdir.profile("panic.toml", &["die_by_panic"]);
    cluster.detach(&format!("--build CLEAN --profile panic.toml --seeds {ENDLESS} --no-shrink"))
}

fn files(cluster: &Cluster, folder: &str) -> Vec<PathBuf> {
    files_in(&cluster.workdir.path(folder))
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).collect()
}

/// The failing seeds in a request, or in a spool's file.
pub fn failures(json: &[u8]) -> BTreeSet<String> {
    let report: Value = serde_json::from_slice(json).unwrap_or_default();
    let updates = report["pieces"].as_array().into_iter().flatten();
    let failures = updates.flat_map(|update| list(&update["batch"]["failures"]));
    failures.map(|failure| text(&failure[0]).into()).collect()
}

fn spooled(files: &[PathBuf]) -> BTreeSet<String> {
    files.iter().flat_map(|file| failures(&fs::read(file).unwrap_or_default())).collect()
}

fn recorded(cluster: &Cluster, name: &str) -> BTreeSet<String> {
    let client = reprise_farm::api::Client::new(&cluster.url, &cluster.token, None).unwrap();
    client.failing_seeds(name.parse().unwrap()).unwrap().iter().map(ToString::to_string).collect()
}

/// Kills a worker at a moment when its spool's files meet a condition, and cancels its campaign.
fn kill_when(cluster: &Cluster, condition: impl Fn(&[PathBuf]) -> bool) -> String {
    let (name, worker) = (submit(cluster), cluster.work("east"));
    wait_until(|| {
        worker.signal(SIGSTOP);
        let files = files(cluster, "east/workers/0/spool");
        let is_time = condition(&files) && !spooled(&files).is_subset(&recorded(cluster, &name));
        worker.signal(if is_time { SIGKILL } else { SIGCONT });
        is_time
    });
    worker.finish();
    cluster.json(0, &format!("farm cancel {name}"));
    name
}

#[test]
fn a_failure_is_spooled_before_it_is_due_to_be_sent() {
    let mut cluster = Cluster::on_sqlite();
    let spool = cluster.workdir.path("east/workers/0/spool");
    // The failures that have been sent, and whether the last of them were swallowed.
    let state = Arc::new(Mutex::new((BTreeSet::new(), false)));
    let shared = Arc::clone(&state);
    // No failure is due while the worker still waits for the answer to earlier ones.
    let swallows_if_more_are_spooled = move |body: &[u8]| {
        let (sent, is_swallowed) = &mut *shared.lock().unwrap();
        sent.extend(Some(failures(body)).filter(|seeds| !seeds.is_empty())?);
        // The worker may have no further seed, so the request is held only for a while.
        *is_swallowed = (0..200).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(10));
            !spooled(&files_in(&spool)).is_subset(sent)
        });
        is_swallowed.then_some(NO_ANSWER)
    };
    let through_proxy = proxy(&cluster.url, swallows_if_more_are_spooled);
    let direct = std::mem::replace(&mut cluster.url, through_proxy);
    let name = kill_when(&cluster, |files| {
        // The worker is stopped meanwhile, so this must not wait for the proxy.
        state.try_lock().is_ok_and(|state| {
            let (sent, is_swallowed) = &*state;
            *is_swallowed && !spooled(files).is_subset(sent)
        })
    });
    cluster.url = direct;
    let seeds = spooled(&files(&cluster, "east/workers/0/spool"));
    let _worker = cluster.work("east");
    wait_until(|| seeds.is_subset(&recorded(&cluster, &name)));
    wait_until(|| files(&cluster, "east/workers/0/spool").is_empty());
    cluster.json(0, "farm audit");
}

#[test]
fn a_worker_delivers_the_spool_of_any_folder_that_no_living_worker_has() {
    let cluster = Cluster::on_sqlite();
    let name = kill_when(&cluster, |_| true);
    let seeds = spooled(&files(&cluster, "east/workers/0/spool"));
    let _worker = cluster.work("west");
    wait_until(|| cluster.workdir.read("west.log").contains("working"));
    fs::rename(cluster.workdir.path("east/workers/0"), cluster.workdir.path("west/workers/3"))
        .unwrap();
    wait_until(|| seeds.is_subset(&recorded(&cluster, &name)));
}

#[test]
fn a_worker_puts_back_the_failures_that_the_database_has_lost() {
    let mut cluster = Cluster::on_sqlite();
    let name = submit(&cluster);
    let backup = back_up(&cluster);
    let worker = cluster.work("east");
    wait_until(|| recorded(&cluster, &name).len() > 20);
    cluster.json(0, &format!("farm cancel {name}"));
    // The restore takes the canary's whole campaign, whose failure must not stay in the spool.
    wait_until(|| cluster.json(0, "farm status")["canary"]["healthy"] == true);
    let acknowledged = recorded(&cluster, &name);
    // The backup has none of their leases. No seed is run again, since the worker waits until the end.
    worker.signal(SIGSTOP);
    restore(&mut cluster, &backup);
    cluster.json(0, &format!("farm cancel {name}"));
    assert_eq!(recorded(&cluster, &name), BTreeSet::new());
    worker.signal(SIGCONT);
    wait_until(|| acknowledged.is_subset(&recorded(&cluster, &name)));
    wait_until(|| files(&cluster, "east/workers/0/spool").is_empty());
    cluster.json(0, "farm audit");
}

#[test]
fn a_worker_gives_the_farm_the_build_of_a_failure_that_is_months_late() {
    let cluster = Cluster::on_sqlite();
    let name = kill_when(&cluster, |_| true);
    execute(&cluster, "DELETE FROM builds; DELETE FROM parts; DELETE FROM chunks");
    // Its heir finds both in the dead worker's folder.
    fs::create_dir_all(cluster.workdir.path("west/workers")).unwrap();
    fs::rename(cluster.workdir.path("east/workers/0"), cluster.workdir.path("west/workers/3"))
        .unwrap();
    let _worker = cluster.work("west");
    wait_until(|| files(&cluster, "west/workers/3/spool").is_empty());
    assert!(!recorded(&cluster, &name).is_empty());
    let client = reprise_farm::api::Client::new(&cluster.url, &cluster.token, None).unwrap();
    let build = client.status(name.parse().unwrap()).unwrap().build_id;
    client.download(&build, std::io::sink()).unwrap();
}

#[test]
fn a_spool_that_is_damaged_or_of_another_version_or_farm_is_kept_and_not_believed() {
    let cluster = Cluster::on_sqlite();
    let name = kill_when(&cluster, |_| true);
    let files = files(&cluster, "east/workers/0/spool");
    let file = files.iter().find(|file| !spooled(&[file.into()]).is_empty()).unwrap();
    let whole = fs::read_to_string(file).unwrap();
    fs::create_dir_all(cluster.workdir.path("west/workers/0/spool")).unwrap();
    let strays = [
        ("damaged", whole.replace(r#""panic""#, r#""manic""#)),
        ("newer", whole.replacen(r#"{"version":4"#, r#"{"version":5"#, 1)),
        ("foreign", String::from_utf8(layout_7("killed-spool.json")).unwrap()),
    ];
    let path = |stray| format!("west/workers/0/spool/{stray}.json");
    strays.iter().for_each(|(stray, text)| cluster.workdir.write(&path(stray), text));

    let before = recorded(&cluster, &name);
    let _worker = cluster.work("west");
    for (stray, text) in &strays {
        let is_gone = || !cluster.workdir.path(&path(stray)).exists();
        wait_until(|| is_gone() || cluster.workdir.read("west.log").contains(&path(stray)));
        assert!(!is_gone() && cluster.workdir.read(&path(stray)) == *text, "{stray}");
    }
    assert_eq!(recorded(&cluster, &name), before);
}

#[test]
fn a_database_and_a_spool_of_each_earlier_version_are_taken_over() {
    [layout_7, layout_8, layout_11].into_iter().for_each(take_over);
}

fn take_over(old_file: fn(&str) -> Vec<u8>) {
    let cluster = Cluster::on_sqlite_file(&old_file("killed.sqlite"));
    cluster.start_as(&cluster.make_token("ann", "user"), "farm cancel farm-1").finish().json(0);
    let (before, spool) = (recorded(&cluster, "farm-1"), old_file("killed-spool.json"));
    assert!(!before.is_empty() && !failures(&spool).is_subset(&before));
    fs::create_dir_all(cluster.workdir.path("east/workers/0/spool")).unwrap();
    fs::write(cluster.workdir.path("east/workers/0/spool/old.json"), &spool).unwrap();
    let _worker = cluster.work("east");
    wait_until(|| !cluster.workdir.path("east/workers/0/spool/old.json").exists());
    assert_eq!(recorded(&cluster, "farm-1"), &before | &failures(&spool));
}

/// A proxy to a coordinator. `refuses` is shown each body, and may give a status to answer with.
pub fn proxy(target: &str, refuses: impl Fn(&[u8]) -> Option<u16> + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let target = target.trim_start_matches("http://").to_owned();
    let relay = move |mut caller: TcpStream| {
        let mut reader = BufReader::new(caller.try_clone()?);
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let size = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; size.unwrap_or(0)];
        reader.read_exact(&mut body)?;
        let end = "\r\nconnection: close\r\n\r\n";
        match refuses(&body) {
            Some(NO_ANSWER) => {
                std::thread::spawn(move || std::io::copy(&mut caller, &mut std::io::sink()));
                return Ok(());
            }
            Some(status) => {
                return write!(caller, r#"HTTP/1.1 {status} No{end}{{"error":"not now"}}"#);
            }
            None => {}
        }
        let mut coordinator = TcpStream::connect(&target)?;
        coordinator.write_all(&[head.join("\r\n").as_bytes(), end.as_bytes(), &body].concat())?;
        std::io::copy(&mut coordinator, &mut caller).map(drop)
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| drop(relay(it))));
    url
}

/// In place of a status, this has [`proxy`] swallow a request.
pub const NO_ANSWER: u16 = 0;

#[test]
fn a_worker_asks_for_no_work_while_it_cannot_read_the_answers() {
    let mut cluster = Cluster::on_sqlite();
    let name = submit(&cluster);
    let wants = Arc::new(Mutex::new(Vec::new()));
    let shared = Arc::clone(&wants);
    // A coordinator of an earlier version would grant the leases, and let them expire.
    let garbles = move |body: &[u8]| {
        let mut wants = shared.lock().unwrap();
        wants.push(serde_json::from_slice::<Value>(body).ok()?["want"].take());
        (wants.len() <= 3).then_some(200)
    };
    let through_proxy = proxy(&cluster.url, garbles);
    let direct = std::mem::replace(&mut cluster.url, through_proxy);
    let _worker = cluster.work("east");
    cluster.url = direct;
    wait_until(|| !recorded(&cluster, &name).is_empty());
    assert_eq!(wants.lock().unwrap()[..3], [0, 0, 0]);
}

#[test]
fn failures_that_are_refused_are_kept_until_they_are_taken() {
    let mut cluster = Cluster::on_sqlite();
    let name = submit(&cluster);
    // The failures that have been refused, and whether any more are to be.
    let state = Arc::new(Mutex::new((BTreeSet::new(), true)));
    let shared = Arc::clone(&state);
    let refuses = move |body: &[u8]| {
        let (refused, is_refusing) = &mut *shared.lock().unwrap();
        let seeds = Some(failures(body)).filter(|seeds| *is_refusing && !seeds.is_empty())?;
        refused.extend(seeds);
        Some(400)
    };
    let through_proxy = proxy(&cluster.url, refuses);
    let direct = std::mem::replace(&mut cluster.url, through_proxy);
    let _worker: Running = cluster.work("east");
    cluster.url = direct;
    wait_until(|| cluster.workdir.read("east.log").contains("giving up"));
    cluster.json(0, &format!("farm cancel {name}"));
    state.lock().unwrap().1 = false;
    let refused = state.lock().unwrap().0.clone();
    wait_until(|| refused.is_subset(&recorded(&cluster, &name)));
    wait_until(|| files(&cluster, "east/workers/0/spool").is_empty());
}

#[test]
fn a_request_that_is_cut_short_is_not_called_malformed() {
    let cluster = Cluster::on_sqlite();
    let mut stream = TcpStream::connect(cluster.url.trim_start_matches("http://")).unwrap();
    let token = cluster.workdir.read("worker-token");
    let head = format!("POST /v1/exchange HTTP/1.1\r\nhost: farm\r\nauthorization: Bearer {token}");
    write!(stream, "{head}\r\ncontent-length: 100\r\n\r\n{{").unwrap();
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    let mut answer = String::new();
    let _ = stream.read_to_string(&mut answer);
    assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 408"), "{answer}");
}

//! What the tests share. Each test imports all of it.

mod builds;
mod case;
mod disks;
mod results;

pub use acceptance::support::process::*;
pub use builds::*;
pub use case::*;
pub use disks::*;
pub use results::*;
pub use serde_json::{Value, json};
pub use std::collections::{BTreeMap, BTreeSet};
pub use std::fs;

/// The checkout.
pub const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Preloaded into a program, this library shifts its wall clock.
pub const FAKETIME: &str = "LD_PRELOAD=/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1 \
                            FAKETIME_DONT_FAKE_MONOTONIC=1";

/// Reads a JSON value as a certain type, or panics.
pub trait Json {
    fn text(&self) -> &str;
    fn count(&self) -> u64;
    fn list(&self) -> &[Value];
    /// One field of each item of a list.
    fn each(&self, field: &str) -> Vec<&str> {
        self.list().iter().map(|item| item[field].text()).collect()
    }
}

impl Json for Value {
    #[track_caller]
    fn text(&self) -> &str {
        self.as_str().unwrap_or_else(|| panic!("{self} is no string"))
    }

    #[track_caller]
    fn count(&self) -> u64 {
        self.as_u64().unwrap_or_else(|| panic!("{self} is no count"))
    }

    #[track_caller]
    fn list(&self) -> &[Value] {
        self.as_array().unwrap_or_else(|| panic!("{self} is no list"))
    }
}

/// A copy of an object in which the fields of `changes` are replaced.
pub fn with(object: &Value, changes: &Value) -> Value {
    let mut changed = object.as_object().unwrap().clone();
    changed.extend(changes.as_object().unwrap().clone());
    changed.into()
}

pub fn sleep(millis: u64) {
    std::thread::sleep(std::time::Duration::from_millis(millis));
}

/// Gives each item a thread of its own.
pub fn together<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("see the panic above")).collect()
    })
}

/// Waits until all these processes have ended.
#[track_caller]
pub fn await_end(pids: &[u32]) {
    wait_until("processes to end", 30, || !pids.iter().copied().any(is_alive));
}

/// Kills a process and all its descendants, as a power cut would.
pub fn kill_tree(process: &Process) {
    let descendants = descendants(process.pid);
    process.signal(Signal::KILL);
    descendants.iter().for_each(|&pid| send(pid, Signal::KILL));
    process.kill();
    await_end(&descendants);
}

/// The status and body of an HTTP request, which is a POST if it has a body.
pub fn http(url: &str, token: &str, body: Option<&[u8]>) -> Option<(u16, String)> {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let agent = config.timeout_global(Some(std::time::Duration::from_secs(60))).build().new_agent();
    let mut request = ureq::http::Request::builder().uri(url).header("user-agent", "acceptance");
    if !token.is_empty() {
        request = request.header("authorization", format!("Bearer {token}"));
    }
    let mut answer = match body {
        None => agent.run(request.body(()).unwrap()),
        Some(body) => {
            let request = request.method("POST").header("content-type", "application/json");
            agent.run(request.body(body).unwrap())
        }
    }
    .ok()?;
    Some((answer.status().as_u16(), answer.body_mut().read_to_string().ok()?))
}

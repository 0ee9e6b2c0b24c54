//! The thread that names the spool's failures to the farm, while they are not getting there.
//!
//! A proxy may refuse or swallow a request for its size or contents. The lease would then expire, the
//! seed might pass elsewhere, and the hunt with it. A heartbeat is small, and waits for no other
//! request. It states a fact, so it does no harm if it is repeated, or overtaken by its failure.

use crate::api::{Client, Exchange, FAILURE_NAMES_MAX, HEARTBEAT_GAP, Key, NAME_AFTER};
use crate::worker::spool::Spool;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// A database that is restored from a backup has to be told again.
const REPEAT_INTERVAL: Duration = Duration::from_secs(15);

pub fn work(client: &Client, identity: &Exchange, spool: &Spool) -> ! {
    let mut named = BTreeMap::<PathBuf, Instant>::new();
    loop {
        named.retain(|_, at| at.elapsed() < REPEAT_INTERVAL);
        let mut due = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (file, entry) in spool.entries().iter() {
            if !named.contains_key(file) && (entry.is_loose || entry.since.elapsed() > NAME_AFTER) {
                let (files, names) = due.entry(entry.contents.key.0.clone()).or_default();
                files.push(file.clone());
                names.extend(&entry.contents.names);
            }
        }
        let mut pause = HEARTBEAT_GAP;
        for (key, (files, names)) in due {
            let sender = identity.on_behalf_of(Key(key));
            let send = |names: &[_]| Exchange { failures: names.into(), ..sender.clone() };
            match names.chunks(FAILURE_NAMES_MAX).all(|it| client.exchange(&send(it)).is_ok()) {
                true => named.extend(files.into_iter().map(|file| (file, Instant::now()))),
                false => pause = NAME_AFTER,
            }
        }
        std::thread::sleep(pause);
    }
}

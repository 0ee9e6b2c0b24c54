//! How long the disk takes over a sync, measured beside the store.

use crate::store::record::Clock;
use anyhow::Result;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

const GAP: Duration = Duration::from_millis(5);

/// A thread that keeps appending a page to a file, and syncing it.
pub struct Probe {
    running: Sender<()>,
    thread: JoinHandle<Result<Syncs>>,
}

/// When each sync began and ended.
pub struct Syncs(Vec<Range<i64>>);

impl Probe {
    pub fn start(directory: &Path, clock: Clock) -> Result<Probe> {
        let (mut file, (running, stopped)) = (tempfile::tempfile_in(directory)?, channel());
        let thread = std::thread::spawn(move || {
            let mut syncs = Vec::new();
            while stopped.recv_timeout(GAP) == Err(RecvTimeoutError::Timeout) {
                let began = clock.micros();
                file.write_all(&[1; 4096])?;
                file.sync_data()?;
                syncs.push(began..clock.micros());
            }
            Ok(Syncs(syncs))
        });
        Ok(Probe { running, thread })
    }

    pub fn stop(self) -> Result<Syncs> {
        drop(self.running);
        self.thread.join().expect("the probe does not panic")
    }
}

impl Syncs {
    /// The median, the 99th percentile and the longest of those that began in `span`, in milliseconds.
    pub fn during(&self, span: &Range<i64>) -> [f64; 3] {
        let within = self.0.iter().filter(|sync| span.contains(&sync.start));
        let mut micros: Vec<i64> = within.map(|sync| sync.end - sync.start).collect();
        micros.sort_unstable();
        let last = micros.len().saturating_sub(1);
        [50, 99, 100]
            .map(|rank| micros.get(last * rank / 100).map_or(f64::NAN, |&it| it as f64 / 1e3))
    }
}

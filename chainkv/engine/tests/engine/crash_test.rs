//! The engine on the simulator's disk, under reprise's ready-made crash test.

use crate::model::{open, tiny};
use chainkv_core::engine::{Change, Engine, Merge, StorageError};
use reprise::engine::{self, Batch, CrashTest};
use reprise::plan::Seed;
use reprise::{Disk, Profile, expand, run};
use std::sync::Arc;

/// Each merge is planned before a checkpoint, and committed after it.
struct Subject(Box<dyn Engine>, Option<Merge>);

impl engine::Engine for Subject {
    type Error = StorageError;

    fn open(disk: Arc<dyn Disk>) -> Result<Subject, StorageError> {
        Ok(Subject(open(disk, tiny())?, None))
    }

    fn commit(&mut self, batch: &Batch, _durable: bool) -> Result<(), StorageError> {
        let shared = |(key, value): &(Vec<u8>, Option<Vec<u8>>)| -> Change {
            (key.clone().into(), value.clone().map(Into::into))
        };
        let mut changes: Vec<Change> = batch.iter().map(shared).collect();
        changes.sort();
        self.0.checkpoint(changes, b"summary")?;
        if let Some(merge) = self.1.take() {
            self.0.commit_merge(merge()?)?;
        }
        self.1 = self.0.next_merge();
        Ok(())
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.0.view().get(key)?.map(Vec::from))
    }
}

#[test]
fn it_passes_the_crash_test() {
    let (profile, mut commits) = (Profile::parse::<CrashTest<Subject>>("").unwrap(), 0);
    for seed in 0..100 {
        let plan = expand::<CrashTest<Subject>>(&profile, Seed(seed));
        let outcome = run::<CrashTest<Subject>>(&plan, &mut ()).unwrap();
        assert_eq!(outcome.violation, None, "seed {seed}");
        commits += outcome.stats["commits"];
    }
    assert!(commits > 10_000, "{commits}");
}

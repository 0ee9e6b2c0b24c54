use std::sync::RwLock;

use published::{Engine, PATH, Result, Value};
use raft_engine::{Config, LogBatch, ReadableSize};

/// The engine has no snapshots, and leaves it to the caller to order the writes to one Raft group.
/// So each key is a group of its own, and has a lock. Writes to other keys still commit together.
struct RaftEngine {
    engine: raft_engine::Engine,
    locks: [RwLock<()>; 100],
    sync: bool,
    avoids_defect: bool,
}

fn group(key: &str) -> usize {
    key[1..].parse().expect("a key is a letter and two digits")
}

impl Engine for RaftEngine {
    fn open(sync: bool) -> Result<Self> {
        let engine = raft_engine::Engine::open(Config {
            dir: PATH.into(),
            target_file_size: ReadableSize::kb(32),
            purge_threshold: ReadableSize::kb(128),
            ..Config::default()
        })?;
        // `AVOID_DEFECT` lets a hunt see past the known defect, which hides all others. Off so that
        // the defect shows. Set it to look for more. The gain was not measured. See
        // journal/published-engines.md.
        let avoids_defect = std::env::var_os("AVOID_DEFECT").is_some();
        Ok(Self { engine, locks: std::array::from_fn(|_| RwLock::new(())), sync, avoids_defect })
    }

    fn read(&self, keys: &[String]) -> Result<Vec<Value>> {
        let _held: Vec<_> = keys.iter().map(|key| self.locks[group(key)].read()).collect();
        let get = |key: &String| self.engine.get(group(key) as u64 + 1, key.as_bytes());
        Ok(keys.iter().map(|key| get(key).filter(|value| !value.is_empty())).collect())
    }

    fn write(&self, changes: &[(String, Value)]) -> Result<()> {
        let _held: Vec<_> = changes.iter().map(|(key, _)| self.locks[group(key)].write()).collect();
        let mut batch = LogBatch::default();
        for (key, value) in changes {
            let (group, key) = (group(key) as u64 + 1, key.clone().into_bytes());
            match value {
                Some(value) => batch.put(group, key, value.clone())?,
                // An empty value stands for a deletion, which avoids the defect in the README.
                None if self.avoids_defect => batch.put(group, key, Vec::new())?,
                None => batch.delete(group, key),
            }
        }
        self.engine.write(&mut batch, self.sync)?;
        Ok(())
    }

    fn maintain(&self) -> Result<()> {
        self.engine.purge_expired_files()?;
        Ok(())
    }
}

fn main() {
    published::run::<RaftEngine>();
}

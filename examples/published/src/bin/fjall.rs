use fjall::{
    Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode, Readable,
};
use published::{Engine, PATH, Result, Value};

struct Fjall {
    db: Database,
    /// The second keeps large values in blob files. Most batches span both.
    keyspaces: [Keyspace; 2],
    mode: PersistMode,
}

impl Fjall {
    fn keyspace(&self, key: &str) -> &Keyspace {
        &self.keyspaces[usize::from(key.ends_with(['1', '3', '5', '7', '9']))]
    }
}

impl Engine for Fjall {
    fn open(sync: bool) -> Result<Self> {
        let db = Database::builder(PATH).open()?;
        let small = || KeyspaceCreateOptions::default().max_memtable_size(32 << 10);
        let separated = || small().with_kv_separation(Some(KvSeparationOptions::default()));
        let keyspaces = [db.keyspace("even", small)?, db.keyspace("odd", separated)?];
        let mode = if sync { PersistMode::SyncAll } else { PersistMode::Buffer };
        Ok(Self { db, keyspaces, mode })
    }

    fn read(&self, keys: &[String]) -> Result<Vec<Value>> {
        let snapshot = self.db.snapshot();
        let get = |key: &String| Ok(snapshot.get(self.keyspace(key), key)?.map(|it| it.to_vec()));
        keys.iter().map(get).collect()
    }

    fn write(&self, changes: &[(String, Value)]) -> Result<()> {
        let mut batch = self.db.batch().durability(Some(self.mode));
        for (key, value) in changes {
            match value {
                Some(value) => batch.insert(self.keyspace(key), key.as_str(), value.as_slice()),
                None => batch.remove(self.keyspace(key), key.as_str()),
            }
        }
        Ok(batch.commit()?)
    }
}

fn main() {
    published::run::<Fjall>();
}

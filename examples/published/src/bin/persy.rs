use std::sync::Mutex;

use persy::{Config, PersyId, TransactionConfig, ValueMode};
use published::{Engine, PATH, Result, Value};

/// An index leads from each key to a record that holds its value.
struct Persy {
    db: persy::Persy,
    /// Changing a key reads the index first, and Persy does not lock what a transaction reads.
    writing: Mutex<()>,
    sync: bool,
}

impl Engine for Persy {
    fn open(sync: bool) -> Result<Self> {
        let db = persy::Persy::open_or_create_with(PATH, Config::new(), |_| Ok(()))?;
        if !db.exists_segment("values")? {
            let mut transaction = db.begin()?;
            transaction.create_segment("values")?;
            transaction.create_index::<String, PersyId>("keys", ValueMode::Replace)?;
            transaction.prepare()?.commit()?;
        }
        Ok(Self { db, writing: Mutex::new(()), sync })
    }

    fn read(&self, keys: &[String]) -> Result<Vec<Value>> {
        let snapshot = self.db.snapshot()?;
        let get = |key| match snapshot.one::<String, PersyId>("keys", key)? {
            Some(id) => Ok(snapshot.read("values", &id)?),
            None => Ok(None),
        };
        keys.iter().map(get).collect()
    }

    fn write(&self, changes: &[(String, Value)]) -> Result<()> {
        let _held = self.writing.lock().unwrap();
        let config = TransactionConfig::new().set_background_sync(!self.sync);
        let mut transaction = self.db.begin_with(config)?;
        for (key, value) in changes {
            match (transaction.one::<String, PersyId>("keys", key)?, value) {
                (Some(id), Some(value)) => transaction.update("values", &id, value)?,
                (Some(id), None) => {
                    transaction.delete("values", &id)?;
                    transaction.remove::<String, PersyId>("keys", key.clone(), None)?;
                }
                (None, Some(value)) => {
                    let id = transaction.insert("values", value)?;
                    transaction.put("keys", key.clone(), id)?;
                }
                (None, None) => {}
            }
        }
        Ok(transaction.prepare()?.commit()?)
    }
}

fn main() {
    published::run::<Persy>();
}

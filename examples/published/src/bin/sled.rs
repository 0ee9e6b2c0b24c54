use published::{Engine, PATH, Result, Value};
use sled::transaction::{ConflictableTransactionResult, TransactionalTree};

struct Sled {
    db: sled::Db,
    sync: bool,
}

impl Engine for Sled {
    fn open(sync: bool) -> Result<Self> {
        Ok(Self { db: sled::open(PATH)?, sync })
    }

    fn read(&self, keys: &[String]) -> Result<Vec<Value>> {
        let read = |tree: &TransactionalTree| -> ConflictableTransactionResult<_, sled::Error> {
            keys.iter().map(|key| Ok(tree.get(key)?.map(|it| it.to_vec()))).collect()
        };
        Ok(self.db.transaction(read)?)
    }

    fn write(&self, changes: &[(String, Value)]) -> Result<()> {
        let mut batch = sled::Batch::default();
        for (key, value) in changes {
            match value {
                Some(value) => batch.insert(key.as_str(), value.as_slice()),
                None => batch.remove(key.as_str()),
            }
        }
        self.db.apply_batch(batch)?;
        if self.sync {
            self.db.flush()?;
        }
        Ok(())
    }
}

fn main() {
    published::run::<Sled>();
}

use published::{Engine, PATH, Result, Value};
use redb::CompactionMode::{Balanced, Maximum};
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition, TableError};

const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("table");

struct Redb {
    db: Database,
    sync: bool,
}

impl Engine for Redb {
    fn open(sync: bool) -> Result<Self> {
        let mut db = Database::builder().set_cache_size(256 << 10).create(PATH)?;
        if fastrand::u8(..4) == 0 {
            db.compact(if fastrand::bool() { Balanced } else { Maximum })?;
        }
        Ok(Self { db, sync })
    }

    fn read(&self, keys: &[String]) -> Result<Vec<Value>> {
        let transaction = self.db.begin_read()?;
        let table = match transaction.open_table(TABLE) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(vec![None; keys.len()]),
            table => table?,
        };
        keys.iter().map(|key| Ok(table.get(key.as_str())?.map(|it| it.value().to_vec()))).collect()
    }

    fn write(&self, changes: &[(String, Value)]) -> Result<()> {
        let mut transaction = self.db.begin_write()?;
        transaction.set_durability(if self.sync {
            Durability::Immediate
        } else {
            Durability::None
        })?;
        transaction.set_two_phase_commit(fastrand::u8(..4) == 0);
        transaction.set_quick_repair(fastrand::u8(..4) == 0);
        let mut table = transaction.open_table(TABLE)?;
        for (key, value) in changes {
            match value {
                Some(value) => table.insert(key.as_str(), value.as_slice())?,
                None => table.remove(key.as_str())?,
            };
        }
        drop(table);
        Ok(transaction.commit()?)
    }
}

fn main() {
    published::run::<Redb>();
}

use std::sync::Mutex;
use std::time::Duration;

use published::{Engine, PATH, Result, Value};
use rusqlite::{Connection, OptionalExtension, TransactionBehavior};

/// Separate connections, so that reads, writes and checkpoints overlap.
struct Sqlite {
    reader: Mutex<Connection>,
    writer: Mutex<Connection>,
    checkpointer: Mutex<Connection>,
}

impl Engine for Sqlite {
    fn open(sync: bool) -> Result<Self> {
        let connect = || -> Result<_> {
            let connection = Connection::open(PATH)?;
            connection.busy_timeout(Duration::from_secs(60))?;
            connection.execute_batch(&format!(
                "PRAGMA synchronous = {};
                 PRAGMA auto_vacuum = FULL;
                 PRAGMA journal_mode = WAL;
                 PRAGMA wal_autocheckpoint = 50;
                 CREATE TABLE IF NOT EXISTS pairs (key TEXT PRIMARY KEY, value BLOB)",
                if sync { "EXTRA" } else { "OFF" }
            ))?;
            Ok(Mutex::new(connection))
        };
        Ok(Self { reader: connect()?, writer: connect()?, checkpointer: connect()? })
    }

    fn read(&self, keys: &[String]) -> Result<Vec<Value>> {
        let mut connection = self.reader.lock().unwrap();
        let transaction = connection.transaction()?;
        let mut select = transaction.prepare_cached("SELECT value FROM pairs WHERE key = ?")?;
        keys.iter().map(|key| Ok(select.query_row([key], |row| row.get(0)).optional()?)).collect()
    }

    fn write(&self, changes: &[(String, Value)]) -> Result<()> {
        let mut connection = self.writer.lock().unwrap();
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        for (key, value) in changes {
            match value {
                Some(value) => {
                    transaction.execute("REPLACE INTO pairs VALUES (?, ?)", (key, value))?
                }
                None => transaction.execute("DELETE FROM pairs WHERE key = ?", [key])?,
            };
        }
        Ok(transaction.commit()?)
    }

    fn maintain(&self) -> Result<()> {
        let mode = ["PASSIVE", "RESTART", "TRUNCATE"][fastrand::usize(..3)];
        let connection = self.checkpointer.lock().unwrap();
        Ok(connection.execute_batch(&format!("PRAGMA wal_checkpoint({mode})"))?)
    }
}

fn main() {
    published::run::<Sqlite>();
}

use heed::types::{Bytes, Str};
use heed::{CommitOrAbort, Database, Env, EnvFlags, EnvOpenOptions};
use published::{Engine, PATH, Result, Value};

struct Lmdb {
    env: &'static Env,
    db: Database<'static, Str, Bytes>,
}

impl Engine for Lmdb {
    fn open(sync: bool) -> Result<Self> {
        std::fs::create_dir_all(PATH)?;
        let flags = if sync { EnvFlags::empty() } else { EnvFlags::NO_SYNC };
        // SAFETY: only this process uses the files, and it opens them once.
        let env = unsafe { EnvOpenOptions::new().map_size(32 << 20).flags(flags).open(PATH)? };
        let env: &Env = Box::leak(Box::new(env));
        let opened = env.open_databases_and_commit(env.read_txn()?, |opener, transaction| {
            opener.open_database(transaction, None).map(CommitOrAbort::<_, ()>::Commit)
        })?;
        let db = opened.unwrap_commit().expect("the unnamed database always exists");
        Ok(Self { env, db })
    }

    fn read(&self, keys: &[String]) -> Result<Vec<Value>> {
        let transaction = self.env.read_txn()?;
        keys.iter().map(|key| Ok(self.db.get(&transaction, key)?.map(<[u8]>::to_vec))).collect()
    }

    fn write(&self, changes: &[(String, Value)]) -> Result<()> {
        let mut transaction = self.env.write_txn()?;
        for (key, value) in changes {
            match value {
                Some(value) => self.db.put(&mut transaction, key, value)?,
                None => _ = self.db.delete(&mut transaction, key)?,
            }
        }
        Ok(transaction.commit()?)
    }
}

fn main() {
    published::run::<Lmdb>();
}

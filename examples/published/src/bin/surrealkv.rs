use std::thread::sleep;
use std::time::Duration;

use published::{Engine, PATH, Result, Value};
use surrealkv::{Durability, Error, Mode, Tree, TreeBuilder};
use tokio::runtime::{Builder, Runtime};

struct SurrealKv {
    tree: Tree,
    runtime: Runtime,
    durability: Durability,
}

impl Engine for SurrealKv {
    fn open(sync: bool) -> Result<Self> {
        let runtime = Builder::new_multi_thread().enable_all().build()?;
        let builder = TreeBuilder::new()
            .with_path(std::path::absolute(PATH)?)
            .with_max_memtable_size(128 << 10)
            .with_enable_vlog(true)
            .with_vlog_max_file_size(128 << 10);
        let tree = runtime.block_on(async { builder.build() })?;
        let durability = if sync { Durability::Immediate } else { Durability::Eventual };
        Ok(Self { tree, runtime, durability })
    }

    fn read(&self, keys: &[String]) -> Result<Vec<Value>> {
        let transaction = self.tree.begin_with_mode(Mode::ReadOnly)?;
        keys.iter().map(|key| Ok(transaction.get(key.as_bytes())?.map(|it| it.to_vec()))).collect()
    }

    fn write(&self, changes: &[(String, Value)]) -> Result<()> {
        loop {
            let mut transaction = self.tree.begin()?.with_durability(self.durability);
            for (key, value) in changes {
                match value {
                    Some(value) => transaction.set(key.as_bytes(), value.as_slice())?,
                    None => transaction.delete(key.as_bytes())?,
                }
            }
            match self.runtime.block_on(transaction.commit()) {
                Err(Error::TransactionWriteConflict | Error::TransactionRetry) => {
                    sleep(Duration::from_millis(1))
                }
                result => return Ok(result?),
            }
        }
    }

    fn close(self) -> Result<()> {
        Ok(self.runtime.block_on(self.tree.close())?)
    }
}

fn main() {
    published::run::<SurrealKv>();
}

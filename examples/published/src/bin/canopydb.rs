use std::time::Duration;

use canopydb::{Database, DbOptions, EnvOptions};
use published::{Engine, PATH, Result, Value};

struct Canopy {
    db: Database,
    sync: bool,
}

impl Engine for Canopy {
    fn open(sync: bool) -> Result<Self> {
        std::fs::create_dir_all(PATH)?;
        let mut environment = EnvOptions::new(PATH);
        environment.use_checksums = true;
        // The log is then one file, which avoids the defect in the README.
        // `AVOID_DEFECT` lets a hunt see past the known defect, which hides all others. Off so that
        // the defect shows. Set it to look for more. The gain was not measured. See
        // journal/published-engines.md.
        environment.wal_new_file_on_checkpoint = std::env::var_os("AVOID_DEFECT").is_none();
        let mut options = DbOptions::default();
        options.checkpoint_interval = Duration::from_secs(1);
        Ok(Self { db: Database::with_options(environment, options)?, sync })
    }

    fn read(&self, keys: &[String]) -> Result<Vec<Value>> {
        let transaction = self.db.begin_read()?;
        let Some(tree) = transaction.get_tree(b"tree")? else { return Ok(vec![None; keys.len()]) };
        keys.iter().map(|key| Ok(tree.get(key.as_bytes())?.map(|it| it.to_vec()))).collect()
    }

    fn write(&self, changes: &[(String, Value)]) -> Result<()> {
        let transaction = self.db.begin_write()?;
        let mut tree = transaction.get_or_create_tree(b"tree")?;
        for (key, value) in changes {
            match value {
                Some(value) => tree.insert(key.as_bytes(), value)?,
                None => _ = tree.delete(key.as_bytes())?,
            }
        }
        drop(tree);
        transaction.commit_with(self.sync)?;
        Ok(())
    }
}

fn main() {
    published::run::<Canopy>();
}

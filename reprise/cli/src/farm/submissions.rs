//! Which campaign each name meant when it was submitted from this state directory.
//!
//! A database that is restored from a backup gives names out again. A user who comes back to a
//! campaign by its name must not get another's verdict.

use super::Farm;
use crate::Context;
use anyhow::{Context as _, Result, ensure};
use reprise_farm::api::{FarmId, Status};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// A campaign's nonce and time of submission, by coordinator, since all farms use the same names.
type Record = BTreeMap<String, (u32, i64)>;

impl Farm {
    /// Notes that a campaign has been submitted, in place of any earlier one of its name.
    pub fn note_submission(&self, cx: &Context, status: &Status) -> io::Result<()> {
        let file = file(cx, status.id);
        let (mut record, draft) = (read(&file).unwrap_or_default(), file.with_extension("draft"));
        record.extend(self.addresses().map(|it| (it.into(), (status.nonce, status.submitted))));
        fs::create_dir_all(file.parent().expect("it is in a folder"))?;
        let mut open = File::create(&draft)?;
        open.write_all(&serde_json::to_vec(&record)?)?;
        open.sync_all()?;
        fs::rename(draft, file)
    }

    /// The campaign with this name, unless that has passed from one that was submitted here.
    pub fn named_campaign(&self, cx: &Context, id: FarmId) -> Result<Status> {
        let (status, file) = (self.ask(|client| client.status(id))?, file(cx, id));
        let record = read(&file).with_context(|| format!("cannot read {}", file.display()))?;
        let mut known = self.addresses().filter_map(|address| record.get(address));
        ensure!(
            known.all(|&it| it == (status.nonce, status.submitted)),
            "{id} is now another campaign than the one that was submitted from here, so the farm's \
             database has been replaced, or restored from a backup; start the hunt again, or delete \
             {} if you mean the one that {} has submitted since",
            file.display(),
            status.owner
        );
        Ok(status)
    }

    fn addresses(&self) -> impl Iterator<Item = &str> {
        self.url.split(',').map(|url| url.trim().trim_end_matches('/'))
    }
}

fn file(cx: &Context, id: FarmId) -> PathBuf {
    cx.directory().join("submitted").join(id.to_string())
}

fn read(file: &Path) -> io::Result<Record> {
    if file.exists() { Ok(serde_json::from_slice(&fs::read(file)?)?) } else { Ok(Record::new()) }
}

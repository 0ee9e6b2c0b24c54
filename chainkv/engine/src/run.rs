//! A run: tables in key order, whose keys do not overlap. Each level is one, and so is each
//! checkpoint's table until it is merged.

use crate::Result;
use crate::files::{Pin, Reach};
use crate::filter::Fingerprint;
use crate::table::{Counts, Table};
use bytes::Bytes;
use chainkv_core::engine::FileInfo;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

#[derive(Default)]
pub struct Run {
    pub tables: Vec<Arc<Table>>,
    /// The sums over those.
    pub bytes: u64,
    pub counts: Counts,
    /// The file that lists them, if they are too many for the manifest.
    pub list: OnceLock<(FileInfo, Pin)>,
}

pub fn bytes_of(tables: &[Arc<Table>]) -> u64 {
    tables.iter().map(|table| table.bytes()).sum()
}

impl Run {
    pub fn new(tables: Vec<Arc<Table>>) -> Arc<Run> {
        assert!(tables.is_sorted_by(|a, b| a.info.last < b.info.first), "tables do not overlap");
        let mut counts = Counts::default();
        for table in &tables {
            counts.values += table.info.counts.values;
            counts.reserved += table.info.counts.reserved;
            counts.deletions += table.info.counts.deletions;
        }
        Arc::new(Run { bytes: bytes_of(&tables), counts, tables, list: OnceLock::new() })
    }

    /// What its usual entry takes.
    pub fn entry_bytes(&self) -> u64 {
        self.bytes / (self.counts.values + self.counts.deletions)
    }

    /// A copy in which some tables have been replaced.
    pub fn replace(&self, old: Range<usize>, new: &[Arc<Table>]) -> Arc<Run> {
        Run::new([&self.tables[..old.start], new, &self.tables[old.end..]].concat())
    }

    /// The tables that may have keys from `first` to `last`. If none does, it is where they would go.
    pub fn overlap(&self, first: &[u8], last: &[u8]) -> Range<usize> {
        self.tables.partition_point(|table| *table.info.last < *first)
            ..self.tables.partition_point(|table| *table.info.first <= *last)
    }

    /// As [`Table::get`].
    pub fn get<R: Reach>(
        &self,
        key: &[u8],
        fingerprint: Fingerprint,
        is_oldest: bool,
    ) -> Result<Option<Option<Bytes>>, R::Error> {
        let table = self.tables.get(self.tables.partition_point(|it| *it.info.last < *key));
        let table = table.filter(|table| *table.info.first <= *key);
        table.map_or(Ok(None), |table| table.get::<R>(key, fingerprint, is_oldest))
    }
}

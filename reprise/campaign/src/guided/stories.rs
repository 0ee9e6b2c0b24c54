//! The plans that a system's stories have left in a corpus's directory.

use super::corpus::{Change, Entry};
use reprise_driver::runner::BuildId;
use reprise_plan::{Plan, TraceHash};
use std::path::Path;

/// The top byte of a feature tells its kind. Each story counts as one of this kind.
const STORY: u64 = 0xff << 56;

/// The stories as entries that have run on no build. As in a corpus, what cannot be read is skipped.
pub fn read_stories(corpus: &Path, system: &str) -> impl Iterator<Item = Entry> + use<> {
    let files = std::fs::read_dir(reprise_driver::test::stories_in(corpus, system));
    let mut paths: Vec<_> = files.into_iter().flatten().flatten().map(|file| file.path()).collect();
    paths.sort();
    paths.into_iter().filter_map(|path| {
        let plan: Plan = serde_json::from_slice(&std::fs::read(path).ok()?).ok()?;
        let plan = serde_json::value::to_raw_value(&plan).expect("a plan is plain data");
        Some(Entry {
            features: vec![STORY | xxhash_rust::xxh3::xxh3_64(plan.get().as_bytes())],
            plan,
            found_after: 0,
            build: BuildId::of(&[]),
            events: 0,
            trace_hash: TraceHash(0),
            fingerprint: Default::default(),
            change: Change::NotCompared,
            confirmed: false,
        })
    })
}

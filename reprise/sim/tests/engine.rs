//! The crash-consistency test, against a log of batches with one flaw or none.

use reprise::engine::{Batch, CrashTest, Engine};
use reprise::{Profile, expand, run, *};
use reprise_plan::{Outcome, Seed};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const SOUND: u8 = 0;
const SKIPS_DIRECTORY_SYNC: u8 = 1;
const LOGS_EACH_KEY_APART: u8 = 2;
const HIDES_WRITE_ERRORS: u8 = 3;
const TAKES_A_READ_ERROR_FOR_AN_EMPTY_LOG: u8 = 4;
const REPLACES_A_LOG_THAT_DOES_NOT_OPEN: u8 = 5;
const COMMITS_TOO_MUCH: u8 = 6;

struct Log<const FLAW: u8> {
    file: Arc<dyn File>,
    size: u64,
    contents: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl<const FLAW: u8> Engine for Log<FLAW> {
    type Error = DiskError;

    fn open(disk: Arc<dyn Disk>) -> Result<Self, DiskError> {
        let file = match disk.open_or_create("log") {
            Err(_) if FLAW == REPLACES_A_LOG_THAT_DOES_NOT_OPEN => disk.create("log")?,
            opened => opened?,
        };
        if FLAW != SKIPS_DIRECTORY_SYNC {
            disk.sync()?;
        }
        file.drop_cache()?;
        let mut bytes = vec![0; file.size()? as usize];
        match file.read(0, &mut bytes) {
            Err(_) if FLAW == TAKES_A_READ_ERROR_FOR_AN_EMPTY_LOG => bytes.clear(),
            result => result?,
        }
        let (mut rest, mut contents) = (&bytes[..], BTreeMap::new());
        while let Some(batch) = decode_next::<Vec<(Vec<u8>, Option<Vec<u8>>)>>(&mut rest) {
            contents.extend(batch);
        }
        sometimes!(if !rest.is_empty(), "log.torn");
        let size = (bytes.len() - rest.len()) as u64;
        file.resize(size)?;
        file.sync()?;
        Ok(Log { file, size, contents })
    }

    fn commit(&mut self, batch: &Batch, durable: bool) -> Result<(), DiskError> {
        for record in batch.chunks(if FLAW == LOGS_EACH_KEY_APART { 1 } else { batch.len() }) {
            let bytes = encode(&record);
            match self.file.write(self.size, &bytes) {
                Err(DiskError::Io(_)) if FLAW == HIDES_WRITE_ERRORS => {}
                result => result?,
            }
            self.size += bytes.len() as u64;
        }
        always!(FLAW != COMMITS_TOO_MUCH || self.size < 2_000, "the log is short");
        margin!("log.room", 2_000u64.saturating_sub(self.size));
        self.contents.extend(batch.iter().cloned());
        if durable || buggify!("log.syncs_early") { self.file.sync() } else { Ok(()) }
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(self.contents.get(key).cloned().flatten())
    }
}

fn outcomes<const FLAW: u8>(profile: &str) -> Vec<Outcome> {
    let profile = format!("workload.value_bytes_max = [32, 900]\n{profile}");
    let profile = Profile::parse::<CrashTest<Log<FLAW>>>(&profile).unwrap();
    let plan = |seed| expand::<CrashTest<Log<FLAW>>>(&profile, Seed(seed));
    (0..60).map(|seed| run::<CrashTest<Log<FLAW>>>(&plan(seed), &mut ()).unwrap()).collect()
}

fn symptoms<const FLAW: u8>(profile: &str) -> BTreeSet<String> {
    outcomes::<FLAW>(profile).into_iter().filter_map(|it| Some(it.violation?.symptom)).collect()
}

#[test]
fn a_sound_log_passes_and_reaches_its_sites_without_a_host() {
    let outcomes = outcomes::<SOUND>("");
    assert_eq!(outcomes.iter().find_map(|outcome| outcome.violation.as_ref()), None);
    assert!(outcomes.iter().any(|outcome| outcome.probe_hits[0] > 0));
    let mut faults = outcomes.iter().flat_map(|outcome| &outcome.faults);
    assert!(faults.any(|fault| fault.kind == "buggify:log.syncs_early" && fault.count > 0));
}

#[test]
fn an_invariant_without_a_host_is_a_property() {
    let outcomes = outcomes::<COMMITS_TOO_MUCH>("only_faults = []");
    let violation = outcomes.iter().find_map(|outcome| outcome.violation.as_ref()).unwrap();
    assert_eq!(violation.property, "the log is short");
    assert!(violation.summary.contains("engine.rs:"), "{}", violation.summary);
}

#[test]
fn each_flaw_is_found() {
    assert!(symptoms::<SKIPS_DIRECTORY_SYNC>("").contains("durable write lost"));
    assert!(symptoms::<LOGS_EACH_KEY_APART>("").contains("part of a batch, or a gap"));
    assert!(symptoms::<REPLACES_A_LOG_THAT_DOES_NOT_OPEN>("").contains("durable write lost"));
    assert!(symptoms::<HIDES_WRITE_ERRORS>("").contains("durable write lost"));
    assert!(symptoms::<TAKES_A_READ_ERROR_FOR_AN_EMPTY_LOG>("").contains("durable write lost"));
}

#[test]
fn a_disk_that_promises_whole_writes_tears_no_log() {
    let profile = "only_faults = ['power_loss']\nworkload.mix = { commit_durably = 1 }\n";
    let tears = |more: &str| -> u32 {
        outcomes::<SOUND>(&format!("{profile}{more}")).iter().map(|it| it.probe_hits[0]).sum()
    };
    assert!(tears("") > 0);
    assert_eq!(tears("settings = { tear_bytes = 1073741824, length_is_atomic = 1 }"), 0);
}

//! What the user's build scripts really read, which is often more than they tell cargo: a C file, its
//! headers, or a file that is not there yet.
//!
//! A script's run is traced, and leaves a record beside its `output`. It runs again once any path in
//! that record would give it another answer.

use super::error::At;
use super::freshness::{ChangeTime, change_time};
use super::steps::{Kind, Step, package_of_script, steps};
use super::tracer::{Access, Process, Use};
use super::workspace::Workspace;
use super::{BuildError, is_of_tester};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const RECORD: &str = "reads.json";
/// What is here changes by itself.
const VOLATILE: [&str; 5] = ["/dev", "/etc", "/proc", "/run", "/sys"];
/// A larger file, such as a compiler, is known by the time of its last change and not by its contents.
const HASHED_BYTES_MAX: u64 = 4 << 20;

/// Each path, whether it was listed, and its [`answer`].
type Record = Vec<(PathBuf, bool, String)>;

pub struct ScriptReads<'a> {
    pub workspace: &'a Workspace,
    pub output_directory: &'a Path,
}

impl ScriptReads<'_> {
    pub fn has_scripts(&self) -> bool {
        self.workspace.scripted.keys().any(|it| self.is_the_users(it))
    }

    /// Git looks at every file, and makes nothing of them but a version's name.
    pub fn follows(&self, process: &Process) -> bool {
        let script = process.script.as_deref().filter(|it| it.starts_with(self.output_directory));
        script.and_then(package_of_script).is_some_and(|it| self.is_the_users(it))
            && !process.is_git()
    }

    /// Makes cargo repeat each script that would now read something else, or whose run nobody saw end.
    pub fn delete_stale(&self) -> Result<(), BuildError> {
        let holds = |record: &Record| record.iter().all(|it| answer(&it.0, it.1) == it.2);
        let mut stale = self.runs().filter(|(_, record)| !record.as_ref().is_some_and(holds));
        stale.try_for_each(|(step, _)| step.delete_outputs())
    }

    /// Records the scripts that have run in a compilation.
    pub fn record(&self, uses: &BTreeSet<Use>, began: ChangeTime) -> Result<(), BuildError> {
        let written = uses.iter().filter(|it| it.access == Access::Write);
        let written = BTreeSet::from_iter(written.map(|it| &it.path));
        let mut records = BTreeMap::<_, Record>::new();
        for Use { path, access, process } in uses.iter().filter(|it| self.follows(&it.process)) {
            let record = records.entry(process.script.as_ref().expect("it follows")).or_default();
            // The workspace may be moved together with its `target`.
            let name = path.strip_prefix(&self.workspace.root).unwrap_or(path);
            let is_made = written.contains(path) || path.starts_with(self.output_directory);
            if is_made || VOLATILE.iter().any(|it| name.starts_with(it)) || name.to_str().is_none()
            {
                continue;
            }
            let is_listing = *access == Access::Listing;
            let is_edited = |it: fs::Metadata| it.is_file() && change_time(&it) > began;
            let answer = match path.metadata().is_ok_and(is_edited) {
                true => "unknown".into(),
                false => answer(&self.workspace.root.join(name), is_listing),
            };
            record.push((name.into(), is_listing, answer));
        }
        records.into_iter().try_for_each(|(script, mut record)| {
            record.dedup();
            let json = serde_json::to_vec(&record).expect("its paths are text");
            fs::write(script.join(RECORD), json).at(script)
        })
    }

    /// Each path that a script used when it last ran, and whether it listed it.
    pub fn paths(&self) -> impl Iterator<Item = (PathBuf, bool)> {
        self.runs().filter_map(|(_, record)| record).flatten().map(|it| (it.0, it.1))
    }

    fn runs(&self) -> impl Iterator<Item = (Step, Option<Record>)> {
        let steps = steps(self.workspace, self.output_directory).into_iter();
        steps.filter(|step| step.kind != Kind::Compilation).filter_map(|step| {
            self.is_the_users(package_of_script(step.outputs[0].parent()?)?).then_some(())?;
            let record = self.record_beside(&step.outputs[0]);
            Some((step, record))
        })
    }

    fn record_beside(&self, printed: &Path) -> Option<Record> {
        let date = |file: &Path| -> Option<SystemTime> { file.metadata().ok()?.modified().ok() };
        let file = Some(printed.with_file_name(RECORD)).filter(|it| date(it) >= date(printed))?;
        let mut record: Record = serde_json::from_slice(&fs::read(file).ok()?).ok()?;
        record.iter_mut().for_each(|it| it.0 = self.workspace.root.join(&it.0));
        Some(record)
    }

    fn is_the_users(&self, package: &str) -> bool {
        let folder = self.workspace.scripted.get(package);
        folder.is_some_and(|it| !is_of_tester(&it.join("src/").to_string_lossy()))
    }
}

/// Stands for all that a program can learn from a path.
fn answer(path: &Path, is_listing: bool) -> String {
    let Ok(found) = path.metadata() else { return "missing".into() };
    if is_listing {
        let entries = fs::read_dir(path).into_iter().flatten().flatten();
        let names = BTreeSet::from_iter(entries.map(|it| it.file_name()));
        blake3::hash(format!("{names:?}").as_bytes()).to_string()
    } else if !found.is_file() {
        "no file".into()
    } else if found.len() > HASHED_BYTES_MAX {
        format!("{:?}", change_time(&found))
    } else {
        blake3::hash(&fs::read(path).unwrap_or_default()).to_string()
    }
}

//! The lines that a change added or edited, and which of them no run reached.

use crate::build_choice::BuildChoice;
use crate::gate::Base;
use reprise_driver::coverage::LineCoverage;
use reprise_driver::runner::{Build, enclosing_function};
use reprise_farm::api::Untested;
use similar::{ChangeTag, TextDiff};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// The source files that differ from the base's.
pub struct Changes(Vec<ChangedFile>);

struct ChangedFile {
    /// As the build names it, or else from the top of the repository.
    name: String,
    /// Where it is, unless the build carries it.
    path: Option<PathBuf>,
    old: String,
    new: String,
}

/// The changed lines of each file, by the name that it has in the line coverage.
#[derive(Default)]
pub struct ChangedLines {
    lines: BTreeMap<String, BTreeSet<u32>>,
    without_code: Vec<String>,
}

impl Changes {
    /// `None` if the builds carry no sources, and the base is no commit either.
    pub fn between(
        (base, base_build): (&Base, &Build),
        (head, choice): (&Build, &BuildChoice),
    ) -> anyhow::Result<Option<Changes>> {
        let (mut old, new) = (base_build.sources(), head.sources());
        let mut files = Vec::from_iter(new.into_iter().map(|(name, new)| ChangedFile {
            old: old.remove(&name).unwrap_or_default(),
            name,
            path: None,
            new,
        }));
        if files.is_empty() && matches!(base, Base::Build(_)) {
            return Ok(None);
        }
        for (name, path, old) in base.changed_files(choice)? {
            let Ok(new) = std::fs::read_to_string(&path) else { continue };
            if !files.iter().any(|it| it.new == new && path.ends_with(&it.name)) {
                files.push(ChangedFile { name, path: Some(path), old, new });
            }
        }
        files.retain(|file| file.old != file.new);
        Ok(Some(Changes(files)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn lines(&self, coverage: &LineCoverage) -> ChangedLines {
        let mut changed = ChangedLines::default();
        for file in &self.0 {
            match coverage.files.iter().find(|(name, _)| file.is_named(name)) {
                Some((name, with_code)) => {
                    let lines = file.new_lines();
                    changed.without_code.extend(file.functions_without_code(&lines, with_code));
                    changed.lines.insert(name.clone(), lines);
                }
                None => changed.without_code.push(file.name.clone()),
            }
        }
        changed
    }
}

impl ChangedFile {
    /// Whether debug information that gives this name means this file.
    fn is_named(&self, name: &str) -> bool {
        match (&self.path, Path::new(name)) {
            (None, _) => self.name == name,
            (Some(path), name) if name.is_absolute() => {
                name.canonicalize().is_ok_and(|it| it == *path)
            }
            // Go's `-trimpath` puts the module's name in front.
            (Some(_), name) => name.ends_with(&self.name),
        }
    }

    fn new_lines(&self) -> BTreeSet<u32> {
        let diff = TextDiff::from_lines(&self.old, &self.new);
        let added = diff.iter_all_changes().filter(|it| it.tag() == ChangeTag::Insert);
        added.filter_map(|it| Some(it.new_index()? as u32 + 1)).collect()
    }

    fn functions_without_code(
        &self,
        lines: &BTreeSet<u32>,
        with_code: &BTreeMap<u32, bool>,
    ) -> Vec<String> {
        let function = |line: &u32| enclosing_function(&self.new, *line);
        let is_rust = self.name.ends_with(".rs");
        let bare = lines.iter().filter(|line| is_rust && !with_code.contains_key(line));
        let mut found = BTreeSet::new();
        for (line, name) in bare.filter_map(|line| Some((line, function(line)?))) {
            // If its function has any code, so has the nearest line with code on one side.
            let nearest = with_code
                .range(..line)
                .next_back()
                .into_iter()
                .chain(with_code.range(line..).next());
            let is_inside = |other: String| format!("{other}::").starts_with(&format!("{name}::"));
            if !nearest.filter_map(|(line, _)| function(line)).any(is_inside) {
                found.insert(format!("{name} in {}", self.name));
            }
        }
        found.into_iter().collect()
    }
}

impl ChangedLines {
    pub fn contains(&self, file: &str, line: u32) -> bool {
        self.lines.get(file).is_some_and(|lines| lines.contains(&line))
    }

    pub fn untested(self, coverage: &LineCoverage) -> Untested {
        let mut untested =
            Untested { lines: 0, unreached: BTreeMap::new(), without_code: self.without_code };
        for (file, lines) in self.lines {
            for (&line, &is_reached) in
                lines.iter().filter_map(|it| coverage.files[&file].get_key_value(it))
            {
                untested.lines += 1;
                if !is_reached {
                    untested.unreached.entry(file.clone()).or_default().push(line);
                }
            }
        }
        untested
    }
}

//! A planted bug: `NAME.patch`, with a header, and `NAME.plan.json`.

use anyhow::{Context as _, Result, ensure};
use reprise_plan::Plan;
use std::path::{Path, PathBuf};

#[derive(Debug)]
pub struct Bug {
    pub name: String,
    pub patch: PathBuf,
    /// The properties that it may break.
    pub breaks: Vec<String>,
    pub area: String,
    /// What the bug was called, if the system really had it.
    pub real: Option<String>,
    /// Whether the tester must not be tuned on it.
    pub is_set_aside: bool,
}

impl Bug {
    /// The bugs in a directory, by name. There is at least one.
    pub fn read_all(directory: &Path) -> Result<Vec<Bug>> {
        let bugs: Vec<_> = patches(directory)?.into_iter().map(Bug::read).collect::<Result<_>>()?;
        ensure!(!bugs.is_empty(), "--dir: {} holds no .patch file", directory.display());
        Ok(bugs)
    }

    fn read(patch: PathBuf) -> Result<Bug> {
        let text = std::fs::read_to_string(&patch)
            .with_context(|| format!("cannot read {}", patch.display()))?;
        let field = |name: &str| {
            let mut header = text
                .lines()
                .take_while(|line| !line.starts_with("diff ") && !line.starts_with("--- "));
            let value = header.find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
            value.map(str::trim).with_context(|| {
                format!("{} needs a line `{name}: ...` before its diff", patch.display())
            })
        };
        field("Summary")?;
        Ok(Bug {
            name: stem(&patch),
            breaks: field("Breaks")?.split(',').map(|property| property.trim().into()).collect(),
            area: field("Area")?.into(),
            real: field("Real").ok().map(String::from),
            is_set_aside: field("Set aside").is_ok(),
            patch,
        })
    }

    /// The plan that proves that the bug can be reached.
    pub fn directed_plan(&self) -> Result<Plan> {
        crate::subject::read_plan(&self.patch.with_extension("plan.json"))
    }
}

/// The patch files in a directory, by name.
pub fn patches(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = std::fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> =
        entries.with_context(|| format!("--dir: cannot read {}", directory.display()))?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "patch"));
    paths.sort();
    Ok(paths)
}

pub fn stem(path: &Path) -> String {
    path.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

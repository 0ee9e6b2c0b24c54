//! Saved plans as tests.

use crate::luck::mix;
use crate::{System, run};
use reprise_plan::{Plan, Seed};
use std::path::Path;

/// Every edit deals a plan's luck anew, so its own luck alone would soon miss the bug.
const LUCKS: u64 = 8;

/// Runs every `.json` plan in a directory, under its own luck and some others, and returns how
/// many plans there were. `reprise verify --save` writes such plans.
///
/// # Panics
///
/// If any plan fails, or cannot be read or run. The message names each one.
pub fn check_regressions<S: System>(directory: impl AsRef<Path>) -> usize {
    let directory = directory.as_ref();
    let mut paths = std::fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>, _>>())
        .unwrap_or_else(|error| panic!("cannot read {}: {error}", directory.display()));
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
    paths.sort();
    let problems: Vec<_> = (paths.iter())
        .filter_map(|path| Some(format!("{}: {}", path.display(), check::<S>(path).err()?)))
        .collect();
    assert!(problems.is_empty(), "{}", problems.join("\n"));
    paths.len()
}

fn check<S: System>(path: &Path) -> Result<(), Box<dyn std::error::Error>> {
    let mut plan = Plan::from_json(&std::fs::read_to_string(path)?)?;
    for number in 0..LUCKS {
        if let Some(violation) = run::<S>(&plan, &mut ())?.violation {
            let (luck, property, summary) = (plan.luck, violation.property, violation.summary);
            return Err(format!("with luck {luck}, `{property}` is broken: {summary}").into());
        }
        plan.luck = Seed(mix(plan.luck.0, number));
    }
    Ok(())
}

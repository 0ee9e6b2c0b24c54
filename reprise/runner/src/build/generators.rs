//! Tells an executable where its libraries keep the entropy that they have drawn, so that it can
//! set those variables back. It has no way to read its own symbols.

use super::BuildError;
use super::symbols::variables;
use object::{Object, ObjectSection};
use reprise_plan::protocol::Variable;

const SECTION: &str = ".reprise_generators";

/// The thread-locals under these paths. A package names any others in its manifest.
const WELL_KNOWN: [&str; 3] = ["std::hash::random::", "rand::", "fastrand::"];

/// Fills in the table. `named` holds the paths of more variables, or of their modules or crates.
pub fn record(executable: &mut [u8], named: &[String]) -> Result<(), BuildError> {
    let Ok(file) = object::File::parse(&*executable) else { return Ok(()) };
    let Some((start, _)) = file.section_by_name(SECTION).and_then(|it| it.file_range()) else {
        return Ok(());
    };
    let problem = |problem| {
        BuildError::Workspace(format!("`generators` in [package.metadata.reprise]: {problem}"))
    };

    let all = variables(&file);
    let lies_in = |name: &str, path: &str| {
        let name = name.replace(['<', '>'], "") + "::";
        name.strip_prefix(path.trim_end_matches("::")).is_some_and(|rest| rest.starts_with("::"))
    };
    if let Some(path) = named.iter().find(|path| !all.iter().any(|it| lies_in(&it.name, path))) {
        return Err(problem(format!(
            "the build has no variable in `{path}`; correct or remove it"
        )));
    }
    let chosen = all.iter().filter(|it| {
        let is_known = WELL_KNOWN.iter().any(|path| lies_in(&it.name, path));
        (is_known && it.variable.thread_local) || named.iter().any(|path| lies_in(&it.name, path))
    });
    let table = Variable::to_table(&chosen.map(|it| it.variable).collect::<Vec<_>>())
        .ok_or_else(|| problem("that is too many variables; give longer paths".into()))?;
    let bytes = table.map(u64::to_le_bytes).concat();
    executable[start as usize..][..bytes.len()].copy_from_slice(&bytes);
    Ok(())
}

//! Writes into a build the addresses of its libraries' random number generators.
//!
//! Libraries such as `rand` keep their state in static variables. The build resets those so that
//! one run cannot affect the next, but it cannot read its own symbol table to find them.

use super::symbols::variables;
use super::{BuildError, Static};
use object::{Object, ObjectSection};
use reprise_plan::protocol::Variable;

const SECTION: &str = ".reprise_generators";

/// The thread-locals under these paths. A package names any others in its manifest.
const WELL_KNOWN: [&str; 3] = ["std::hash::random", "rand", "fastrand"];

/// Fills in the table. `named` holds the paths of more variables, or of their modules or crates.
pub fn record(executable: &mut [u8], named: &[String]) -> Result<(), BuildError> {
    let Ok(file) = object::File::parse(&*executable) else { return Ok(()) };
    let Some((start, _)) = file.section_by_name(SECTION).and_then(|it| it.file_range()) else {
        return Ok(());
    };
    let table = choose(&variables(&file), named).and_then(|chosen| {
        Variable::to_table(&chosen).ok_or("that is too many variables; give longer paths".into())
    });
    let table = table.map_err(|problem| {
        BuildError::Workspace(format!("`generators` in [package.metadata.reprise]: {problem}"))
    })?;
    let bytes = table.map(u64::to_le_bytes).concat();
    executable[start as usize..][..bytes.len()].copy_from_slice(&bytes);
    Ok(())
}

fn choose(all: &[Static], named: &[String]) -> Result<Vec<Variable>, String> {
    let lies_in = |it: &Static, path: &str| {
        (it.name.replace(['<', '>'], "") + "::").starts_with(&format!("{path}::"))
    };
    if let Some(path) = named.iter().find(|path| !all.iter().any(|it| lies_in(it, path))) {
        return Err(format!("the build has no variable in `{path}`; correct or remove it"));
    }
    let is_chosen = |it: &&Static| {
        let is_known = it.variable.thread_local && WELL_KNOWN.iter().any(|path| lies_in(it, path));
        is_known || named.iter().any(|path| lies_in(it, path))
    };
    Ok(all.iter().filter(is_chosen).map(|it| it.variable).collect())
}

#[test]
fn a_package_adds_to_the_well_known_generators_by_whole_names() {
    let all = [
        ("<std::hash::random::RandomState>::new::KEYS", true),
        ("rand::rngs::adapter::FORK_COUNTER", false),
        ("random_walk::STEP", true),
        ("ids::SALT", false),
        ("ids::SALTED", false),
    ];
    let describe = |(offset, (name, thread_local)): (u64, (&str, bool))| Static {
        name: name.into(),
        variable: Variable { thread_local, offset, size: 8 },
    };
    let all: Vec<Static> = (0..).zip(all).map(describe).collect();
    let offsets = |named: &[String]| {
        choose(&all, named).map(|chosen| Vec::from_iter(chosen.iter().map(|it| it.offset)))
    };
    assert_eq!(offsets(&[]), Ok(vec![0]));
    assert_eq!(offsets(&["ids::SALT".into()]), Ok(vec![0, 3]));
    assert_eq!(offsets(&["ids".into()]), Ok(vec![0, 3, 4]));
    assert!(offsets(&["id".into()]).unwrap_err().contains("no variable in `id`"));
}

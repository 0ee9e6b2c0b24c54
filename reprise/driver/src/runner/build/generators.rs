//! Writes into a build the addresses of its libraries' random number generators, and of the
//! system's other thread-locals.
//!
//! Libraries such as `rand` keep their state in static variables. The build resets those so that
//! one run cannot affect the next, but it cannot read its own symbol table to find them.

use super::symbols::variables;
use super::{BuildError, Static};
use object::{Object, ObjectSection};
use reprise_plan::protocol::Variable;

const SECTION: &str = ".reprise_generators";
const OTHERS_SECTION: &str = ".reprise_thread_locals";

/// The crates whose thread-locals serve the simulator too, and so must outlast a run.
const LASTING: [&str; 5] = ["std", "reprise", "reprise_host", "reprise_linux", "reprise_programs"];

/// The thread-locals under these paths. A package names any others in its manifest.
const WELL_KNOWN: [&str; 3] = ["std::hash::random", "rand", "fastrand"];

/// Fills in the tables. `named` holds the paths of more generators, or of their modules or crates.
pub fn record(executable: &mut [u8], named: &[String]) -> Result<(), BuildError> {
    let Ok(file) = object::File::parse(&*executable) else { return Ok(()) };
    let refusal = |problem: String| {
        BuildError::Workspace(format!("`generators` in [package.metadata.reprise]: {problem}"))
    };
    let all = variables(&file);
    let generators = choose(&all, named).map_err(refusal)?;
    let generators_table = Variable::to_table(&generators)
        .ok_or_else(|| refusal("that is too many variables; give longer paths".into()))?;
    let mut others = other_thread_locals(&all, &generators);
    // One that is left out keeps its value, and a mismatch names it if that matters.
    others.truncate(Variable::TABLE_ROWS);
    let others_table = Variable::to_table(&others).expect("they fit");

    let start = |section| Some(file.section_by_name(section)?.file_range()?.0 as usize);
    let tables = [(start(SECTION), generators_table), (start(OTHERS_SECTION), others_table)];
    for (start, table) in tables {
        let Some(start) = start else { continue };
        let bytes = table.map(u64::to_le_bytes).concat();
        executable[start..][..bytes.len()].copy_from_slice(&bytes);
    }
    Ok(())
}

fn lies_in(variable: &Static, path: &str) -> bool {
    (variable.name.replace(['<', '>'], "") + "::").starts_with(&format!("{path}::"))
}

/// The thread-locals of the system and its libraries, but for the generators.
fn other_thread_locals(all: &[Static], generators: &[Variable]) -> Vec<Variable> {
    // The C library's names have no path.
    let is_systems = |local: &&Static| {
        local.name.contains("::") && !LASTING.iter().any(|name| lies_in(local, name))
    };
    let locals = all.iter().filter(|candidate| candidate.variable.thread_local).filter(is_systems);
    locals.map(|local| local.variable).filter(|local| !generators.contains(local)).collect()
}

fn choose(all: &[Static], named: &[String]) -> Result<Vec<Variable>, String> {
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

//! The build under test, and the state directory that tests share with the driver.

use crate::runner::{Build, BuildCache, DEFAULT_STATE, Runner, Source};
use crate::test::error::Error;
use reprise_plan::{Catalog, Plan};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

#[derive(Clone, Debug)]
pub struct Project {
    pub build: Build,
    pub catalog: Catalog,
    state: PathBuf,
    /// How the driver is started here.
    driver: &'static str,
}

impl Project {
    /// Compiles `source`, once for all the tests of this process.
    pub fn of(source: &Source) -> Result<Project, Error> {
        static MADE: Mutex<Vec<(Source, Project)>> = Mutex::new(Vec::new());
        let mut made = MADE.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, project)) = made.iter().find(|(known, _)| known == source) {
            return Ok(project.clone());
        }
        let (root, build) = compile_once_a_run(source)?;
        let project = Project::new(build, root.join(DEFAULT_STATE))?;
        made.push((source.clone(), project.clone()));
        Ok(project)
    }

    /// `state` is an absolute path.
    pub fn new(build: Build, state: PathBuf) -> Result<Project, Error> {
        let config = cargo_config2::Config::load_with_cwd(state.with_file_name(""));
        let is_aliased = config.is_ok_and(|config| config.alias.contains_key("reprise"));
        let driver = if is_aliased { "cargo reprise" } else { "reprise" };
        Ok(Project { catalog: Runner::new(&build).catalog()?, build, state, driver })
    }

    /// Keeps a plan under a name made from its contents, so that no test replaces another's.
    pub fn save(&self, plan: &Plan) -> Result<PathBuf, Error> {
        let json = plan.to_json();
        Project::write(self.state.join("tests"), &json, &json)
    }

    /// Leaves a story's faults for later hunts to start from. Its requests are left out, since they
    /// mean nothing in a run that has been varied.
    pub fn seed_corpus(&self, plan: Plan) -> Result<(), Error> {
        let directory = crate::test::stories_in(&self.state.join("corpus"), &self.catalog.system);
        // Times and targets change with every seed and edit, so they must not make a new file.
        let mut kinds: Vec<_> = plan.faults.iter().map(|it| it.action.kind().name()).collect();
        kinds.dedup();
        Project::write(directory, &kinds.concat(), &Plan { script: None, ..plan }.to_json())
            .map(drop)
    }

    fn write(directory: PathBuf, named_by: &str, json: &str) -> Result<PathBuf, Error> {
        let name = xxhash_rust::xxh3::xxh3_64(named_by.as_bytes()) as u32;
        let path = directory.join(format!("{name:08x}.json"));
        fs::create_dir_all(&directory)
            .and_then(|()| fs::write(directory.join(".gitignore"), "*\n"))
            .and_then(|()| crate::file::replace(&path, json.as_bytes()))
            .map_err(Error::at(&path))?;
        Ok(path)
    }

    /// A command that repeats a plan on this very build, from any directory.
    pub fn replay_command(&self, plan: &Path) -> String {
        let (driver, build) = (self.driver, self.build.id().short());
        format!("{driver} replay {} --build {build} --state {}", quoted(plan), quoted(&self.state))
    }
}

/// Gives the workspace's root too.
fn compile(source: &Source) -> Result<(PathBuf, Build), Error> {
    let complete = super::own_package::complete(source)?;
    let root = complete.workspace_root()?;
    let build = BuildCache::new(root.join(DEFAULT_STATE)).make(&complete)?;
    Ok((root, build))
}

/// nextest gives each test a process, and cargo takes half a second to find nothing changed. So the
/// first test of a run leaves a note of its build, beside the test program.
fn compile_once_a_run(source: &Source) -> Result<(PathBuf, Build), Error> {
    let (Ok(run), Ok(program)) = (std::env::var("NEXTEST_RUN_ID"), std::env::current_exe()) else {
        return compile(source);
    };
    // A test may edit a patch, or a package whose own tests it then runs with these variables.
    if !source.patches.is_empty() || !std::env::var("NEXTEST_BINARY_ID").is_ok_and(|id| is_own(&id))
    {
        return compile(source);
    }
    let subject =
        xxhash_rust::xxh3::xxh3_64(format!("{source:?}{:?}", std::env::current_dir()).as_bytes());
    let path = program.with_extension(format!("{subject:016x}.build"));
    let note = fs::File::options().create(true).append(true).open(&path);
    let _turn = note.and_then(|note| note.lock().map(|()| note)).map_err(Error::at(&path))?;
    let noted = serde_json::from_slice::<(String, PathBuf, String)>(
        &fs::read(&path).map_err(Error::at(&path))?,
    );
    if let Some((_, root, id)) = noted.ok().filter(|noted| noted.0 == run) {
        let build = BuildCache::new(root.join(DEFAULT_STATE)).find(&id)?;
        return Ok((root, build));
    }
    let (root, build) = compile(source)?;
    let noted = serde_json::json!([run, root, build.id().as_str()]);
    fs::write(&path, noted.to_string()).map_err(Error::at(&path))?;
    Ok((root, build))
}

/// Whether nextest's name for a test program is in the package that this one belongs to.
fn is_own(binary_id: &str) -> bool {
    binary_id.split("::").next() == std::env::var("CARGO_PKG_NAME").ok().as_deref()
}

fn quoted(path: &Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).expect("a path holds no zero byte").into()
}

//! Profile-guided optimisation. A package may keep a file of counts, which tells the compiler what
//! is hot. It stays useful through edits, since only the functions that change lose their counts.

use super::error::At;
use super::workspace::{TARGET, Workspace};
use super::{BuildError, Mode, Source, compile};
use cargo_config2::Config;
use object::{Object, ObjectSymbol};
use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// The file's name, beside the package's manifest.
pub const COUNTS: &str = "reprise.profdata";
const MERGER: &str = "llvm-profdata";

/// Counts what both kinds of build do in a small hunt, and gives the path of the new file.
pub fn train(source: &Source) -> Result<PathBuf, BuildError> {
    let workspace = Workspace::of(source)?;
    let mut merge = merger(&workspace)?;
    let scratch = tempfile::tempdir().at(std::env::temp_dir())?;
    let count = |mode| {
        let path = scratch.path().join(format!("{mode:?}"));
        fs::write(&path, compile::compile_counting(&Source { mode, ..source.clone() })?)
            .at(&path)?;
        fs::set_permissions(&path, Permissions::from_mode(0o700)).at(&path)?;
        let raw = path.with_extension("profraw");
        run(Command::new(&path).arg("train").env("LLVM_PROFILE_FILE", &raw)).map(|()| raw)
    };
    // Cargo's profile is part of every function's name, so neither can use the other's counts.
    merge.args([count(Mode::Incremental)?, count(Mode::Optimised)?]);
    let (merged, path) = (scratch.path().join(COUNTS), workspace.folder.join(COUNTS));
    run(merge.arg("-o").arg(&merged))?;
    crate::file::replace(&path, &fs::read(&merged).at(&merged)?).at(&path)?;
    Ok(path)
}

fn run(command: &mut Command) -> Result<(), BuildError> {
    let output =
        command.stdout(Stdio::null()).stderr(Stdio::piped()).output().at(command.get_program())?;
    if output.status.success() {
        return Ok(());
    }
    let said = String::from_utf8_lossy(&output.stderr);
    Err(BuildError::Training(format!(
        "{command:?} ended with {}; does a hunt pass?\n{said}",
        output.status
    )))
}

/// Raw counts can be read only by the compiler's own version of LLVM.
fn merger(workspace: &Workspace) -> Result<Command, BuildError> {
    let config = Config::load_with_cwd(&workspace.root).map_err(compile::unreadable)?;
    let ask = |question| compile::ask_rustc(&config, workspace, question);
    let (sysroot, about) = (ask("--print=sysroot")?, ask("-vV")?);
    let major = about
        .rsplit("LLVM version: ")
        .next()
        .and_then(|it| it.split('.').next())
        .unwrap_or_default();
    let own = Path::new(sysroot.trim()).join("lib/rustlib").join(TARGET).join("bin").join(MERGER);
    let fits = |program: &PathBuf| {
        let said = Command::new(program).args(["merge", "--version"]).output();
        said.is_ok_and(|it| {
            String::from_utf8_lossy(&it.stdout).contains(&format!("version {major}."))
        })
    };
    let program = [own, format!("{MERGER}-{major}").into(), MERGER.into()].into_iter().find(fits);
    let mut merge = Command::new(program.ok_or_else(|| {
        BuildError::Training(format!(
            "it needs {MERGER} of LLVM {major}; run `rustup component add llvm-tools`, or install \
             conda-forge's `llvm-tools={major}`"
        ))
    })?);
    merge.args(["merge", "--sparse"]);
    Ok(merge)
}

/// A package's counts, as a compilation uses them.
pub struct Counts {
    bytes: Vec<u8>,
    /// A copy that is named by its contents, so that cargo compiles everything anew for new counts.
    copy: PathBuf,
}

impl Counts {
    pub fn of(
        workspace: &Workspace,
        output_directory: &Path,
    ) -> Result<Option<Counts>, BuildError> {
        let path = workspace.folder.join(COUNTS);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.at(&path)?,
        };
        let copy =
            output_directory.join(format!("{:016x}.profdata", xxhash_rust::xxh3::xxh3_64(&bytes)));
        if !copy.exists() {
            crate::file::replace(&copy, &bytes).at(&copy)?;
        }
        Ok(Some(Counts { bytes, copy }))
    }

    /// A function that has been edited is no cause for a warning.
    pub fn flags(&self) -> [String; 2] {
        [
            format!("-Cprofile-use={}", self.copy.display()),
            "-Cllvm-args=-no-pgo-warn-mismatch".into(),
        ]
    }

    /// Whether they know the executable's functions, all of which get new names with another
    /// compiler or other dependencies. One that every build has stands for the rest.
    pub fn fit(&self, executable: &[u8]) -> bool {
        let Ok(file) = object::File::parse(executable) else { return true };
        let names = file.symbols().filter_map(|symbol| symbol.name().ok()?.split(".llvm.").next());
        let mut handlers = names.filter(|name| name.contains("reprise..run..erased..Processes"));
        handlers.any(|name| memchr::memmem::find(&self.bytes, name.as_bytes()).is_some())
    }
}

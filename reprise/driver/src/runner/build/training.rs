//! Profile-guided optimisation. A package may keep a file of counts, which tells the compiler what
//! is hot. It stays useful through edits, since only the functions that change lose their counts.

use super::error::At;
use super::workspace::{TARGET, Workspace};
use super::{BuildError, Mode, Source, compile};
use cargo_config2::Config;
use object::{Object, ObjectSymbol};
use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::ops::Bound::{Included, Unbounded};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// The file's name, beside the package's manifest.
pub const COUNTS: &str = "reprise.profdata";
const MERGER: &str = "llvm-profdata";
/// How the symbols of Rust functions begin.
const RUST: &str = "_R";
/// Counts are out of date if a build has fewer of their functions than this. It has about 45% of
/// fresh ones, since the rest are inlined or belong to the other mode.
const FOUND_PERCENT_MIN: usize = 33;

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
    // The two inline differently before they count, so neither can use all of the other's counts.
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

    /// Whether the executable still has enough of the functions that they name.
    pub fn fit(&self, executable: &[u8]) -> bool {
        let Ok(file) = object::File::parse(executable) else { return true };
        let symbols = file.symbols().filter_map(|symbol| symbol.name().ok());
        found_percent(&self.bytes, symbols) >= FOUND_PERCENT_MIN
    }
}

/// The share of the counted Rust functions that are among these symbols.
fn found_percent<'a>(counts: &[u8], symbols: impl Iterator<Item = &'a str>) -> usize {
    // The file has each name as plain text. Binary data follows it, and may look like more letters.
    let words = counts.split(|byte| !byte.is_ascii_alphanumeric() && *byte != b'_');
    let counted: BTreeSet<&[u8]> = words.filter(|word| word.starts_with(RUST.as_bytes())).collect();
    let counted_as = |symbol: &str| {
        // LLVM adds suffixes, such as `.llvm.123` and `.cold`.
        let name = symbol.split('.').next()?.as_bytes();
        let next = counted.range::<[u8], _>((Included(name), Unbounded)).next()?;
        next.starts_with(name).then_some(*next)
    };
    let found: BTreeSet<&[u8]> =
        symbols.filter(|symbol| symbol.starts_with(RUST)).filter_map(counted_as).collect();
    100 * found.len() / counted.len().max(1)
}

#[test]
fn a_counted_function_is_found_once_whatever_surrounds_its_name() {
    let counts = b"\0_RNvC1a4keptX\x07\0unit;_RNvC1a5inner\0_RNvC1a4gone\0_RNvC1a4lost\0";
    let symbols = ["_RNvC1a4kept", "_RNvC1a4kept.cold", "_RNvC1a5inner.llvm.7", "_RNvC1a3new", "_"];
    assert_eq!(found_percent(counts, symbols.into_iter()), 50);
    assert_eq!(found_percent(b"", symbols.into_iter()), 0);
}

//! A build carries the source files that it was made from, so that an explanation shows the lines
//! that really ran, even if the build was patched or the working tree has moved on.
//!
//! They follow the executable's own bytes: a JSON map from name to text, its length, and a tag.

use super::BuildError;
use super::error::At;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const TAG: &[u8; 8] = b"rpr-src1";

/// The one entry that is no file. It holds the name of the build's package.
pub const PACKAGE: &str = "[package]";

/// The tester's own crates. Their frames and sources say nothing about the system under test.
const OWN_CRATES: [&str; 6] = ["history", "host", "linux", "plan", "programs", "sim"];

/// Whether a file, named as in a build's debug information, is part of the tester.
pub fn is_of_tester(file: &str) -> bool {
    file.starts_with("/deps/reprise-0.")
        || OWN_CRATES.iter().any(|name| {
            file.contains(&format!("reprise/{name}/src/"))
                || file.starts_with(&format!("/deps/reprise-{name}-"))
                || file.starts_with(&format!("/deps/{name}/src/"))
        })
}

/// The files and folders that an executable was made from, by cargo's list beside it.
pub fn inputs(executable: &Path) -> Result<Vec<PathBuf>, BuildError> {
    let list = executable.with_extension("d");
    let rule = std::fs::read_to_string(&list).at(&list)?.replace("\\ ", "\0");
    let inputs = rule.split_once(": ").unwrap_or_default().1.split_whitespace();
    Ok(inputs.map(|input| input.replace('\0', " ").into()).collect())
}

/// Appends the Rust files among `inputs`. `names` maps each folder to the name that the compiler
/// was told to give it, the innermost last.
pub fn append(
    executable: &mut Vec<u8>,
    package: &str,
    inputs: &[PathBuf],
    names: &[(PathBuf, String)],
) {
    let read = |path: &PathBuf| {
        let (folder, name) = names.iter().rfind(|(folder, _)| path.starts_with(folder))?;
        let name = Path::new(name).join(path.strip_prefix(folder).ok()?);
        let name = name.to_str()?.trim_start_matches("./").to_owned();
        (name.ends_with(".rs") && !is_of_tester(&name)).then_some(())?;
        Some((name, std::fs::read_to_string(path).ok()?))
    };
    let mut files: BTreeMap<String, String> = inputs.iter().filter_map(read).collect();
    files.insert(PACKAGE.into(), package.into());
    let json = serde_json::to_vec(&files).expect("it holds only strings");
    executable.extend([&json[..], &(json.len() as u64).to_le_bytes(), TAG].concat());
}

/// The same as [`read`], from a file of any size.
pub fn read_file(executable: &std::path::Path) -> Option<BTreeMap<String, String>> {
    use std::os::unix::fs::FileExt;
    let file = std::fs::File::open(executable).ok()?;
    let size = file.metadata().ok()?.len();
    let last = |bytes: u64| {
        let (start, mut end) = (size.checked_sub(bytes)?, vec![0; bytes as usize]);
        file.read_exact_at(&mut end, start).ok().map(|()| end)
    };
    let trailer = 8 + TAG.len() as u64;
    let length = u64::from_le_bytes(last(trailer)?.strip_suffix(TAG)?.try_into().ok()?);
    read(&last(length.checked_add(trailer)?)?)
}

/// The files that [`append`] added, if it did.
pub fn read(executable: &[u8]) -> Option<BTreeMap<String, String>> {
    let (rest, length) = executable.strip_suffix(TAG)?.split_last_chunk()?;
    let start = rest.len().checked_sub(u64::from_le_bytes(*length) as usize)?;
    serde_json::from_slice(&rest[start..]).ok()
}

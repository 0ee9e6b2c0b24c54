//! Makes a patched copy a git working tree of its own.
//!
//! The copy usually lies inside the user's repository. A build script that asked git for the root,
//! or for a diff, would be led to the unpatched files.

use super::git::git;
use super::patched::mirror;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::Path;

/// If the workspace at `root` is in a repository, gives its copy in `slot` the same history, and
/// links to the rest of the working tree. The repository itself is only read.
pub fn imitate(root: &Path, slot: &Path) -> io::Result<()> {
    let mut git = git(root);
    git.args(["rev-parse", "--show-toplevel", "--git-dir", "--git-common-dir"]);
    let answer = git.output()?;
    let lines = answer.stdout.trim_ascii_end().split(|byte| *byte == b'\n');
    let folders = Vec::from_iter(lines.map(|line| root.join(OsStr::from_bytes(line))));
    let (true, [top, private, common]) = (answer.status.success(), &folders[..]) else {
        return Ok(());
    };
    if !root.starts_with(top) {
        return Ok(());
    }

    // The layout of a linked working tree, as in gitrepository-layout(5).
    let own = mirror(slot, top).join(".git");
    fs::create_dir_all(&own)?;
    fs::write(own.join("commondir"), common.as_os_str().as_bytes())?;
    for file in ["HEAD", "index"] {
        match fs::copy(private.join(file), own.join(file)) {
            // A new repository has no index.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => drop(result?),
        }
    }

    for folder in root.ancestors().skip(1).take_while(|folder| folder.starts_with(top)) {
        for entry in fs::read_dir(folder)? {
            let (real, link) = entry.map(|it| (it.path(), mirror(slot, &it.path())))?;
            // Cargo finds the real configuration anyway, and would apply it twice.
            if !link.exists() && !real.ends_with(".cargo") {
                symlink(real, link)?;
            }
        }
    }
    Ok(())
}

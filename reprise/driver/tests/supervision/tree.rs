//! Source trees whose programs only pass for simulations, so that they compile in a moment.

use reprise_driver::runner::{Build, BuildCache, BuildError, Source};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

pub struct Tree(TempDir);

impl Tree {
    pub fn empty() -> Tree {
        Tree(TempDir::with_prefix("with a space").unwrap())
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    /// Writes a file, and gives it the same old date as all the others.
    pub fn restore(&self, name: impl AsRef<Path>, text: &str) {
        let path = self.path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, text).unwrap();
        let long_ago = SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 30);
        File::open(path).unwrap().set_modified(long_ago).unwrap();
    }

    pub fn edit(&self, name: &str, old: &str, new: &str) {
        self.restore(name, &fs::read_to_string(self.path(name)).unwrap().replace(old, new));
    }

    /// Writes a patch that replaces the only line of a file.
    pub fn patch(&self, file: &str, old: &str, new: &str) -> PathBuf {
        const END: &str = "\\ No newline at end of file";
        let text =
            format!("--- a/{file}\n+++ b/{file}\n@@ -1 +1 @@\n-{old}\n{END}\n+{new}\n{END}\n");
        self.restore(".patches/the.patch", &text);
        self.path(".patches/the.patch")
    }

    /// Builds the package `program` of the workspace in `folder`.
    pub fn build(&self, folder: &str, patches: &[PathBuf]) -> Result<Build, BuildError> {
        let (package, patches) = (Some("program".into()), patches.into());
        let source = Source { package, patches, ..Source::new(self.path(folder)) };
        BuildCache::new(self.path(".reprise")).make(&source)
    }

    /// What that build prints.
    pub fn run(&self, folder: &str, patches: &[PathBuf]) -> Result<String, BuildError> {
        self.build(folder, patches).map(|build| printed(&build))
    }
}

pub fn printed(build: &Build) -> String {
    // Another test's child may hold the new file open for a moment, as it starts.
    let output = std::iter::repeat_with(|| Command::new(build.path()).output())
        .find(|it| !matches!(it, Err(e) if e.kind() == std::io::ErrorKind::ExecutableFileBusy));
    String::from_utf8(output.unwrap().unwrap().stdout).unwrap()
}

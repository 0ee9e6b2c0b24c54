//! The read-only files that every node sees: programs, libraries and the like.

use crate::loader::{Executable, LoadError, dependencies};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Read-only files, laid over each node's disk. Cloning an image is cheap.
#[derive(Clone)]
pub struct Image(Arc<BTreeMap<String, ImageFile>>);

#[derive(Clone)]
pub(crate) struct ImageFile {
    pub bytes: &'static [u8],
    pub executable: Option<Arc<Executable>>,
}

impl ImageFile {
    /// Whether it is an ELF file that Linux might run, although the simulator cannot.
    pub fn is_foreign_program(&self) -> bool {
        self.executable.is_none() && self.bytes.starts_with(&object::elf::ELFMAG)
    }
}

impl Image {
    /// Takes files by absolute path, and rewrites those that are executables or libraries. That
    /// takes about 30 ms for each megabyte of code, and makes real system calls, so do it once and
    /// before any run.
    pub fn new(files: BTreeMap<String, &'static [u8]>) -> Result<Image, LoadError> {
        crate::kernel::check_processor()?;
        crate::sys::pages::prepare();
        let mut loaded: BTreeMap<String, ImageFile> = BTreeMap::new();
        for (path, bytes) in files {
            let same = loaded.values().find(|file| file.bytes == bytes).cloned();
            let name = path.rsplit('/').next().unwrap_or_default();
            let executable = match same.map_or_else(|| load(name, bytes), |it| Ok(it.executable)) {
                Ok(executable) => executable,
                Err(error) => return Err(LoadError::InFile { path, source: error.into() }),
            };
            loaded.insert(path, ImageFile { bytes, executable });
        }
        Ok(Image(Arc::new(loaded)))
    }

    pub(crate) fn file(&self, path: &str) -> Option<&ImageFile> {
        self.0.get(path)
    }

    /// The names in a directory, each with whether it is a directory itself. Names may repeat.
    pub(crate) fn list(&self, directory: &str) -> impl Iterator<Item = (&str, bool)> {
        let prefix = format!("{}/", directory.trim_end_matches('/'));
        let inside = self.0.range(prefix.clone()..).map_while(move |it| it.0.strip_prefix(&prefix));
        inside.map(|rest| rest.split_once('/').map_or((rest, false), |(name, _)| (name, true)))
    }
}

fn load(name: &str, bytes: &'static [u8]) -> Result<Option<Arc<Executable>>, LoadError> {
    // Any other file is only data, even an object file or a program for another processor.
    let is_loadable = dependencies(bytes).is_ok();
    is_loadable.then(|| Executable::load(name, bytes).map(Arc::new)).transpose()
}

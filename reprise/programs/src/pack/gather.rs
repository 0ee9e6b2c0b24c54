//! Collecting files from this machine: programs, the libraries that they need, and data.

use super::PackError;
use crate::description::BlobId;
use reprise_linux::dependencies;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// Where the libraries appear in the simulation, whichever directories they came from.
pub const LIBRARY_DIRECTORY: &str = "/lib/x86_64-linux-gnu";
const SYSTEM_LIBRARY_DIRECTORIES: [&str; 7] = [
    "/usr/local/lib",
    "/lib/x86_64-linux-gnu",
    "/usr/lib/x86_64-linux-gnu",
    "/lib64",
    "/usr/lib64",
    "/lib",
    "/usr/lib",
];

pub struct Gatherer {
    /// The TOML file's directory, from which relative paths start.
    base: PathBuf,
    library_path: Vec<PathBuf>,
    pub blobs: Vec<Vec<u8>>,
    pub read_only: BTreeMap<String, BlobId>,
}

fn read(path: &Path) -> Result<Vec<u8>, PackError> {
    fs::read(path).map_err(|error| PackError::Unreadable(path.into(), error))
}

impl Gatherer {
    pub fn new(base: &Path, library_path: &[String]) -> Gatherer {
        let library_path = library_path.iter().map(|directory| base.join(directory)).collect();
        Gatherer { base: base.into(), library_path, blobs: Vec::new(), read_only: BTreeMap::new() }
    }

    /// Equal contents are stored once.
    pub fn add_blob(&mut self, bytes: Vec<u8>) -> BlobId {
        BlobId(self.blobs.iter().position(|known| *known == bytes).unwrap_or_else(|| {
            self.blobs.push(bytes);
            self.blobs.len() - 1
        }))
    }

    /// A file, or a directory and all that is in it, by the paths that they have under `place`.
    pub fn copy(
        &mut self,
        source: &Path,
        place: &str,
    ) -> Result<Vec<(String, Option<BlobId>)>, PackError> {
        let source = self.base.join(source);
        if !source.is_dir() {
            return Ok(vec![(place.into(), Some(self.add_blob(read(&source)?)))]);
        }
        let names = fs::read_dir(&source).and_then(|entries| {
            entries.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>, _>>()
        });
        let mut names = names.map_err(|error| PackError::Unreadable(source.clone(), error))?;
        // The build's ID must not depend on the order in which a directory lists its files.
        names.sort();
        let mut copied = vec![(place.to_string(), None)];
        for name in names {
            let place = format!("{}/{}", place.trim_end_matches('/'), name.display());
            copied.extend(self.copy(&source.join(name), &place)?);
        }
        Ok(copied)
    }

    /// Adds a program and its libraries, and gives its path in the simulation. As in a shell, a
    /// name without a slash is looked up in `PATH`.
    pub fn add_program(&mut self, name: &str) -> Result<String, PackError> {
        let path = match name.contains('/') {
            true => self.base.join(name),
            false => {
                let path = std::env::var_os("PATH").unwrap_or_default();
                let mut candidates = std::env::split_paths(&path).map(|it| it.join(name));
                candidates.find(|it| it.is_file()).ok_or(PackError::NotInPath(name.into()))?
            }
        };
        let id = self.add_elf(&path, &[])?;
        // The name is kept, since some programs choose what to do by it. Two may share one.
        let file_name = path.file_name().unwrap_or_default().display();
        let mut places = (0..).map(|number| match number {
            0 => format!("/usr/bin/{file_name}"),
            _ => format!("/opt/{number}/{file_name}"),
        });
        let is_free = |place: &String| self.read_only.get(place).is_none_or(|&other| other == id);
        let place = places.find(is_free).expect("there is no end of places");
        self.read_only.insert(place.clone(), id);
        Ok(place)
    }

    /// Adds a library by its name or path. `search_first` are the run paths of those who need it.
    pub fn add_library(
        &mut self,
        name: &str,
        needed_by: &Path,
        search_first: &[PathBuf],
    ) -> Result<(), PackError> {
        let system = SYSTEM_LIBRARY_DIRECTORIES.map(PathBuf::from);
        let mut directories = self.library_path.iter().chain(search_first).chain(&system);
        let path = match name.contains('/') {
            true => Some(self.base.join(name)),
            false => directories.find_map(|it| Some(it.join(name)).filter(|it| it.is_file())),
        };
        let missing =
            || PackError::MissingLibrary { name: name.into(), needed_by: needed_by.into() };
        let path = path.ok_or_else(missing)?;
        let place =
            format!("{LIBRARY_DIRECTORY}/{}", path.file_name().unwrap_or_default().display());
        let id = self.add_blob(read(&path)?);
        match self.read_only.insert(place, id) {
            None => self.add_elf(&path, search_first).map(drop),
            Some(known) if known == id => Ok(()),
            Some(_) => Err(PackError::Invalid(format!(
                "the programs need two different libraries called {name}; link one statically"
            ))),
        }
    }

    /// glibc loads this library by itself, to end a thread or to make a backtrace.
    pub fn add_unwinder(&mut self) -> Result<(), PackError> {
        const UNWINDER: &str = "libgcc_s.so.1";
        let has = |name: &str| self.read_only.contains_key(&format!("{LIBRARY_DIRECTORY}/{name}"));
        if !has("libc.so.6") || has(UNWINDER) {
            return Ok(());
        }
        match self.add_library(UNWINDER, Path::new("libc.so.6"), &[]) {
            // The program would not find it on this machine either.
            Err(PackError::MissingLibrary { .. }) => Ok(()),
            result => result,
        }
    }

    fn add_elf(&mut self, path: &Path, inherited: &[PathBuf]) -> Result<BlobId, PackError> {
        let bytes = read(path)?;
        if bytes.starts_with(b"#!") {
            return Err(PackError::Script(path.into()));
        }
        let needs =
            dependencies(&bytes).map_err(|error| PackError::Unloadable(path.into(), error))?;
        let id = self.add_blob(bytes);
        if let Some(interpreter) = needs.interpreter {
            let id = self.add_blob(read(Path::new(&interpreter))?);
            self.read_only.insert(interpreter, id);
        }
        let real_path = path.canonicalize().unwrap_or_else(|_| path.into());
        let origin = real_path.parent().unwrap_or(path).to_string_lossy();
        let expand =
            |it: &String| it.replace("${ORIGIN}", &origin).replace("$ORIGIN", &origin).into();
        let run_paths: Vec<PathBuf> =
            needs.run_paths.iter().map(expand).chain(inherited.to_vec()).collect();
        needs.needed.iter().try_for_each(|name| self.add_library(name, path, &run_paths))?;
        Ok(id)
    }
}

//! Builds kept by ID.

use super::error::At;
use super::{Build, BuildError, BuildId, Source, compile, described};
use std::fs::{self, File, Permissions};
use std::io::{self, Cursor, ErrorKind, Read, Seek};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

/// The state directory, unless the user names another.
pub const DEFAULT_STATE: &str = ".reprise";

const PREFIX_DIGITS_MIN: usize = 4;
const LOCAL: &[u8] = b"local\n";

/// How a build came into the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// The user compiled it, or named its file.
    Local,
    /// It was fetched from a farm, where any user may have put it.
    Farm,
}

/// The builds kept under a state directory. Safe to use from many threads and processes.
#[derive(Clone, Debug)]
pub struct BuildCache {
    directory: PathBuf,
}

impl BuildCache {
    /// The cache under this state directory.
    pub fn new(state: impl AsRef<Path>) -> BuildCache {
        // Builds are started in other directories, so a relative path would not find them.
        let directory = state.as_ref().join("builds");
        BuildCache { directory: std::path::absolute(&directory).unwrap_or(directory) }
    }

    /// Makes this the cache of another state directory too, unless that has its own.
    pub fn share_with(&self, state: &Path) -> Result<(), BuildError> {
        let link = BuildCache::new(state).directory;
        fs::create_dir_all(&self.directory).at(&self.directory)?;
        fs::create_dir_all(state).at(state)?;
        match symlink(&self.directory, &link) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            result => result.at(&link),
        }
    }

    /// Compiles `source` and keeps the result.
    pub fn make(&self, source: &Source) -> Result<Build, BuildError> {
        match &source.system {
            Some(file) => described::make(self, source, file),
            None => self.keep(&compile::compile(source)?),
        }
    }

    /// The state directory that holds it.
    pub(super) fn state(&self) -> &Path {
        self.directory.parent().expect("it was joined to one")
    }

    /// Keeps a copy of an executable that the user has named. That does not vouch for one which
    /// this cache, or the cache that it lies in, got from a farm.
    pub fn import(&self, executable: &Path) -> Result<Build, BuildError> {
        let file = File::open(executable).at(executable)?;
        let (id, real) =
            (BuildId::of_stream(&file).at(executable)?, executable.canonicalize().at(executable)?);
        let there = BuildCache { directory: real.with_file_name("") };
        // A damaged build no longer has the ID that it is named by.
        let named = real.file_name().and_then(|name| name.to_str()?.parse().ok());
        match self.provenance(&id).or(named.and_then(|id| there.provenance(&id))) {
            None if self.directory.join(id.as_str()).exists() => self.store(id, file),
            known => self.keep_stream(id, file, known.unwrap_or(Provenance::Local)),
        }
    }

    /// The build whose ID starts with `prefix`, verified against that ID.
    pub fn find(&self, prefix: &str) -> Result<Build, BuildError> {
        let prefix = prefix.to_ascii_lowercase();
        if prefix.len() < PREFIX_DIGITS_MIN || !prefix.bytes().all(|b| b.is_ascii_hexdigit()) {
            return Err(BuildError::Malformed(prefix));
        }
        let files = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let mut ids = files
            .filter_map(|file| file.file_name().to_str()?.parse::<BuildId>().ok())
            .filter(|id| id.as_str().starts_with(&prefix));
        match (ids.next(), ids.next()) {
            (Some(id), None) => self.verify(id),
            (Some(_), Some(_)) => Err(BuildError::Ambiguous(prefix)),
            (None, _) => Err(BuildError::Unknown { prefix, directory: self.directory.clone() }),
        }
    }

    fn verify(&self, id: BuildId) -> Result<Build, BuildError> {
        let path = self.directory.join(id.as_str());
        if File::open(&path).and_then(BuildId::of_stream).at(&path)? != id {
            return Err(BuildError::Damaged { id, path });
        }
        // An archive may have dropped its permissions.
        if fs::metadata(&path).at(&path)?.permissions().mode() & 0o100 == 0 {
            fs::set_permissions(&path, Permissions::from_mode(0o755)).at(&path)?;
        }
        Ok(self.build(id, path))
    }

    fn build(&self, id: BuildId, path: PathBuf) -> Build {
        Build { provenance: self.provenance(&id), ..Build::new(id, path) }
    }

    /// A record that cannot be read counts as a farm's.
    fn provenance(&self, id: &BuildId) -> Option<Provenance> {
        match fs::read(self.provenance_file(id)) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Ok(text) if text == LOCAL => Some(Provenance::Local),
            _ => Some(Provenance::Farm),
        }
    }

    fn provenance_file(&self, id: &BuildId) -> PathBuf {
        self.directory.join(".provenance").join(id.as_str())
    }

    /// Keeps an executable with these contents, or repairs a damaged copy. A finding may need this
    /// build long after its source is gone, so it is synced.
    pub fn keep(&self, executable: &[u8]) -> Result<Build, BuildError> {
        self.keep_from(executable, Provenance::Local)
    }

    /// The same, for an executable that may not be the user's own.
    pub fn keep_from(&self, executable: &[u8], from: Provenance) -> Result<Build, BuildError> {
        self.keep_stream(BuildId::of(executable), Cursor::new(executable), from)
    }

    /// The same, for the executable with this ID, which is not in memory.
    pub fn keep_stream(
        &self,
        id: BuildId,
        executable: impl Read + Seek,
        from: Provenance,
    ) -> Result<Build, BuildError> {
        // First, so that no crash leaves a farm's build unmarked. What the user has made stays theirs.
        if ![Some(from), Some(Provenance::Local)].contains(&self.provenance(&id)) {
            let (record, text) = (
                self.provenance_file(&id),
                if from == Provenance::Local { LOCAL } else { b"farm\n" },
            );
            crate::file::replace(&record, text).at(&record)?;
        }
        self.store(id, executable)
    }

    fn store(&self, id: BuildId, mut executable: impl Read + Seek) -> Result<Build, BuildError> {
        self.verify(id.clone()).or_else(|_| {
            let path = self.directory.join(id.as_str());
            let mut write = || {
                fs::create_dir_all(&self.directory)?;
                // Keeps builds out of commits, and out of the copies that get patched.
                let rules = self.directory.join(".gitignore");
                if !rules.metadata().is_ok_and(|it| it.len() > 0) {
                    fs::write(rules, "*\n")?;
                }
                let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
                executable.rewind()?;
                io::copy(&mut executable, file.as_file_mut())?;
                file.as_file().set_permissions(Permissions::from_mode(0o755))?;
                file.as_file().sync_all()?;
                file.into_temp_path().persist(&path)?;
                File::open(&self.directory)?.sync_all()
            };
            write().at(&path)?;
            // Its source may have changed since it was named.
            self.verify(id)
        })
    }
}

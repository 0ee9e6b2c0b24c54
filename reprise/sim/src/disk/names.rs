//! The table of file names. A file has at most one name.

use super::filesystem::Ino;
use std::collections::BTreeMap;
use std::rc::Rc;

#[derive(Clone, Default)]
pub(super) struct Names {
    files: BTreeMap<Rc<str>, Ino>,
    names: BTreeMap<Ino, Rc<str>>,
    /// The last answer of [`Names::file_again`].
    latest: Option<(Rc<str>, Ino)>,
}

/// Gives a file a name, or none, in place of the one that it had. So a rename is atomic.
#[derive(Clone)]
pub(super) struct NameChange {
    pub ino: Ino,
    pub name: Option<Rc<str>>,
    pub old_name: Option<Rc<str>>,
    /// How many changes of name the file system had seen before this one.
    pub number: u64,
}

impl Names {
    pub fn file(&self, name: &str) -> Option<Ino> {
        self.files.get(name).copied()
    }

    /// As [`Names::file`], for a caller that keeps asking for the same one.
    pub fn file_again(&mut self, name: &str) -> Option<Ino> {
        if self.latest.as_ref().is_none_or(|(latest, _)| **latest != *name) {
            self.latest = self.files.get_key_value(name).map(|(name, &ino)| (name.clone(), ino));
        }
        self.latest.as_ref().map(|&(_, ino)| ino)
    }

    pub fn name(&self, ino: Ino) -> Option<&str> {
        self.names.get(&ino).map(|name| &**name)
    }

    /// In order of name.
    pub fn entries(&self) -> Vec<(Rc<str>, Ino)> {
        self.files.iter().map(|(name, &ino)| (name.clone(), ino)).collect()
    }

    pub fn list(&self) -> Vec<String> {
        self.list_from("")
    }

    pub fn list_from(&self, first: &str) -> Vec<String> {
        self.files.range(Rc::from(first)..).map(|(name, _)| String::from(&**name)).collect()
    }

    pub fn starting_with(&self, prefix: &str) -> Vec<(Rc<str>, Ino)> {
        let entries = self.files.range(Rc::from(prefix)..).map(|(name, &ino)| (name.clone(), ino));
        entries.take_while(|(name, _)| name.starts_with(prefix)).collect()
    }

    pub fn forget(&mut self, ino: Ino) {
        self.latest = None;
        if let Some(old) = self.names.remove(&ino) {
            self.files.remove(&old);
        }
    }

    /// Returns the file that lost its name to this one, if any did.
    pub fn apply(&mut self, change: &NameChange) -> Option<Ino> {
        self.forget(change.ino);
        let name = change.name.clone()?;
        self.names.insert(change.ino, name.clone());
        let displaced = self.files.insert(name, change.ino)?;
        self.names.remove(&displaced);
        Some(displaced)
    }
}

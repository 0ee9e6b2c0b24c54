//! A lock on a file that ends exactly when its process does.
//!
//! `File::lock` does not: every child shares it until that child has started its own program, so it
//! can outlive a process that is killed. A record lock is never shared. But its process loses it on
//! closing *any* descriptor of the file, so a file that is locked here is never opened again.

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{F_UNLCK, F_WRLCK, SEEK_SET, c_short, flock};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

const WHOLE_FILE: flock = flock {
    l_type: F_WRLCK as c_short,
    l_whence: SEEK_SET as c_short,
    l_start: 0,
    l_len: 0,
    l_pid: 0,
};

/// The sole right to something, until this is dropped or its process dies.
#[derive(Debug)]
pub struct Lock(PathBuf);

impl Lock {
    /// Locks a file, making it if need be, unless it is locked already.
    pub fn take(path: &Path) -> io::Result<Option<Lock>> {
        let mut ours = ours();
        if path.canonicalize().is_ok_and(|path| ours.contains_key(&path)) {
            return Ok(None);
        }
        let (file, path) = (File::create(path)?, path.canonicalize()?);
        match fcntl(&file, FcntlArg::F_SETLK(&WHOLE_FILE)) {
            Ok(_) => ours.insert(path.clone(), file),
            Err(Errno::EAGAIN | Errno::EACCES) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        Ok(Some(Lock(path)))
    }

    /// Whether any process has locked a file. Asking never keeps one from doing so.
    pub fn is_held(path: &Path) -> bool {
        let (ours, mut found) = (ours(), WHOLE_FILE);
        let mut ask = |file: File| fcntl(file, FcntlArg::F_GETLK(&mut found)).is_ok();
        path.canonicalize().is_ok_and(|path| ours.contains_key(&path))
            || (File::open(path).is_ok_and(&mut ask) && found.l_type != F_UNLCK as c_short)
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let mut ours = ours();
        drop(ours.remove(&self.0));
    }
}

/// The files that this process has locked.
fn ours() -> MutexGuard<'static, BTreeMap<PathBuf, File>> {
    static OURS: Mutex<BTreeMap<PathBuf, File>> = Mutex::new(BTreeMap::new());
    OURS.lock().expect("it is only a map")
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::{Command, Stdio};

    #[test]
    fn a_child_that_has_the_file_open_does_not_keep_the_lock_alive() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("lock");
        let lock = Lock::take(&path).unwrap().unwrap();
        assert!(Lock::is_held(&path) && Lock::take(&path).unwrap().is_none());

        let shared = ours()[&lock.0].try_clone().unwrap();
        let mut child = Command::new("cat").stdin(Stdio::piped()).stdout(shared).spawn().unwrap();
        drop(lock);
        assert!(!Lock::is_held(&path) && Lock::take(&path).unwrap().is_some());
        child.wait().unwrap();
    }
}

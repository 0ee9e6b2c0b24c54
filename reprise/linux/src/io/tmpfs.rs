//! `/dev/shm`: files in the machine's memory. They outlive a process, but not a power loss, and no
//! fault of the disk touches them.

use crate::sys::PAGE;
use reprise_host::{Attributes, DiskError, File, FileTree, Metadata, PathError};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

pub(crate) const MOUNT_POINT: &str = "/dev/shm";
/// The disk's inodes have lower numbers.
const FIRST_INODE: u64 = 1 << 40;

pub(super) fn is_in_memory(inode: u64) -> bool {
    inode >= FIRST_INODE
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.try_lock().expect("only the simulator's thread uses it")
}

pub(super) fn is_within(path: &str, directory: &str) -> bool {
    path.strip_prefix(directory).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

struct Contents {
    metadata: Metadata,
    /// By number. The others are zeros.
    pages: BTreeMap<u64, Box<[u8; PAGE as usize]>>,
}

struct Inode(Mutex<Contents>);

/// Splits a transfer by page: the page's number, the bytes of that, and the bytes of the buffer.
fn pieces(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + length as u64;
    (offset / PAGE..end.div_ceil(PAGE)).map(move |page| {
        let part = offset.max(page * PAGE)..end.min((page + 1) * PAGE);
        let from = |start: u64| (part.start - start) as usize..(part.end - start) as usize;
        (page, from(page * PAGE), from(offset))
    })
}

impl File for Inode {
    fn size(&self) -> Result<u64, DiskError> {
        Ok(lock(&self.0).metadata.size)
    }

    fn metadata(&self) -> Option<Metadata> {
        Some(lock(&self.0).metadata)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        for (page, of_page, of_buffer) in pieces(offset, buffer.len()) {
            match lock(&self.0).pages.get(&page) {
                Some(page) => buffer[of_buffer].copy_from_slice(&page[of_page]),
                None => buffer[of_buffer].fill(0),
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        self.store(offset, bytes);
        Ok(())
    }

    fn write_some_to_sync(&self, offset: u64, bytes: &[u8]) -> Result<usize, DiskError> {
        self.write_some(offset, bytes)
    }

    fn store(&self, offset: u64, bytes: &[u8]) {
        let Contents { metadata, pages } = &mut *lock(&self.0);
        for (page, of_page, of_buffer) in pieces(offset, bytes.len()) {
            let page = pages.entry(page).or_insert_with(|| Box::new([0; PAGE as usize]));
            page[of_page].copy_from_slice(&bytes[of_buffer]);
        }
        metadata.size = metadata.size.max(offset + bytes.len() as u64);
        metadata.room = pages.len() as u64 * PAGE;
    }

    fn resize(&self, size: u64) -> Result<(), DiskError> {
        let Contents { metadata, pages } = &mut *lock(&self.0);
        pages.split_off(&size.div_ceil(PAGE));
        if let Some(last) = pages.get_mut(&(size / PAGE)) {
            last[(size % PAGE) as usize..].fill(0);
        }
        (metadata.size, metadata.room) = (size, pages.len() as u64 * PAGE);
        Ok(())
    }

    fn sync(&self) -> Result<(), DiskError> {
        Ok(())
    }

    fn drop_cache(&self) -> Result<(), DiskError> {
        Ok(())
    }
}

pub(super) struct Tmpfs {
    /// By whole path.
    names: Mutex<BTreeMap<String, Arc<Inode>>>,
    /// By number. The last is kept even if it has gone, so that no number is used twice.
    inodes: Mutex<BTreeMap<u64, Weak<Inode>>>,
}

impl Default for Tmpfs {
    fn default() -> Tmpfs {
        let tmpfs = Tmpfs { names: Mutex::default(), inodes: Mutex::default() };
        let root = tmpfs.new_inode(true);
        lock(&root.0).metadata.attributes.mode = Some(0o1777);
        tmpfs.name(MOUNT_POINT, root);
        tmpfs
    }
}

impl Tmpfs {
    pub fn unnamed_file(&self) -> Arc<dyn File> {
        self.new_inode(false)
    }

    fn new_inode(&self, is_directory: bool) -> Arc<Inode> {
        let mut inodes = lock(&self.inodes);
        let inode = inodes.last_key_value().map_or(FIRST_INODE, |(last, _)| last + 1);
        let (links, attributes) = (is_directory.into(), Attributes::default());
        let metadata = Metadata { inode, is_directory, size: 0, room: 0, links, attributes };
        let new = Arc::new(Inode(Mutex::new(Contents { metadata, pages: BTreeMap::new() })));
        inodes.retain(|_, it| it.strong_count() > 0);
        inodes.insert(inode, Arc::downgrade(&new));
        new
    }

    fn name(&self, path: &str, inode: Arc<Inode>) {
        self.forget(path);
        lock(&inode.0).metadata.links += 1;
        lock(&self.names).insert(path.into(), inode);
    }

    fn forget(&self, path: &str) {
        if let Some(inode) = lock(&self.names).remove(path) {
            lock(&inode.0).metadata.links -= 1;
        }
    }

    /// What has a name, if anything does. Its directory must exist.
    fn entry(&self, path: &str) -> Result<Option<Arc<Inode>>, PathError> {
        let found = lock(&self.names).get(path).cloned();
        let (parent, _) = path.rsplit_once('/').ok_or(PathError::Invalid)?;
        let is_reached = found.is_some() || self.stat(parent)?.is_directory;
        if is_reached { Ok(found) } else { Err(PathError::NotDirectory) }
    }

    fn find(&self, path: &str) -> Result<Arc<Inode>, PathError> {
        self.entry(path)?.ok_or(PathError::NotFound)
    }

    fn add(&self, path: &str, inode: Arc<Inode>) -> Result<(), PathError> {
        if self.entry(path)?.is_some() {
            return Err(PathError::Exists);
        }
        self.name(path, inode);
        Ok(())
    }
}

impl FileTree for Tmpfs {
    fn stat(&self, path: &str) -> Result<Metadata, PathError> {
        self.find(path).map(|it| lock(&it.0).metadata)
    }

    fn peek(&self, path: &str) -> Option<Metadata> {
        self.stat(path).ok()
    }

    fn free_bytes(&self) -> Option<u64> {
        None
    }

    fn change_attributes(&self, inode: u64, change: &dyn Fn(&mut Attributes)) {
        if let Some(inode) = lock(&self.inodes).get(&inode).and_then(Weak::upgrade) {
            change(&mut lock(&inode.0).metadata.attributes);
        }
    }

    fn peek_contents(&self, path: &str) -> Vec<u8> {
        let mut bytes = vec![0; self.peek(path).map_or(0, |it| it.size as usize)];
        if let Ok(file) = self.find(path) {
            file.read(0, &mut bytes).expect("memory does not fail");
        }
        bytes
    }

    fn install(&self, path: &str, is_directory: bool, attributes: Attributes) {
        let inode = self.new_inode(is_directory);
        lock(&inode.0).metadata.attributes = attributes;
        self.name(path, inode);
    }

    fn install_link(&self, from: &str, to: &str) {
        self.link(from, to).expect("the name is free, and its directory exists");
    }

    fn install_contents(&self, inode: u64, bytes: &[u8]) {
        lock(&self.inodes).get(&inode).and_then(Weak::upgrade).inspect(|it| it.store(0, bytes));
    }

    fn open(&self, path: &str) -> Result<Arc<dyn File>, PathError> {
        Ok(self.find(path)?)
    }

    fn create(&self, path: &str) -> Result<Arc<dyn File>, PathError> {
        self.add(path, self.new_inode(false))?;
        self.open(path)
    }

    fn make_directory(&self, path: &str) -> Result<(), PathError> {
        self.add(path, self.new_inode(true))
    }

    fn remove_file(&self, path: &str) -> Result<(), PathError> {
        if self.stat(path)?.is_directory {
            return Err(PathError::IsDirectory);
        }
        self.forget(path);
        Ok(())
    }

    fn remove_directory(&self, path: &str) -> Result<(), PathError> {
        if path == MOUNT_POINT {
            return Err(PathError::Invalid);
        }
        if !self.list(path)?.is_empty() {
            return Err(PathError::NotEmpty);
        }
        self.forget(path);
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), PathError> {
        let moved = self.stat(from)?;
        match self.entry(to)?.and_then(|it| it.metadata()) {
            Some(replaced) if replaced.inode == moved.inode => return Ok(()),
            _ if is_within(to, from) => return Err(PathError::Invalid),
            Some(_) if moved.is_directory => self.remove_directory(to)?,
            Some(_) => self.remove_file(to)?,
            None => {}
        }
        let mut names = lock(&self.names);
        let old = Vec::from_iter(names.extract_if(.., |path, _| is_within(path, from)));
        names.extend(old.into_iter().map(|(path, inode)| (path.replacen(from, to, 1), inode)));
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> Result<(), PathError> {
        if self.stat(from)?.is_directory {
            return Err(PathError::IsDirectory);
        }
        self.add(to, self.find(from)?)
    }

    fn list(&self, path: &str) -> Result<Vec<(String, Metadata)>, PathError> {
        if !self.stat(path)?.is_directory {
            return Err(PathError::NotDirectory);
        }
        let entry = |(whole, inode): (&String, &Arc<Inode>)| {
            let (_, name) = whole.rsplit_once('/').filter(|(parent, _)| *parent == path)?;
            Some((name.into(), inode.metadata()?))
        };
        Ok(lock(&self.names).iter().filter_map(entry).collect())
    }
}

//! A directory in memory that can fail at a chosen call, which lets tests try every call in turn.

use reprise::Rng;
use reprise_host::{Disk, DiskError, File};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// What happens at the chosen call. Only calls that change something are counted.
#[derive(Clone, Copy, Debug)]
pub enum DeviceFault {
    /// This call and all later ones have no effect, and fail.
    Crash,
    /// The next sync fails. A file's writes are dropped, although reads still show them.
    FailedSync,
    /// The next write makes half of its bytes, and fails.
    Full,
    /// The next write is silently dropped.
    LostWrite,
    /// The next write silently lands in the file and at the place that this number picks.
    Misdirected(usize),
}

#[derive(Clone, Default)]
struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    pending: Vec<(usize, Vec<u8>)>,
}

type Names = BTreeMap<String, usize>;
pub type Image = BTreeMap<String, Vec<u8>>;

#[derive(Clone, Default)]
pub struct State {
    inodes: Vec<Inode>,
    names: Names,
    durable_names: Names,
    /// Each gives an inode a name, or none, in place of the one that it had.
    pending_names: Vec<(usize, Option<String>)>,
    pub calls: usize,
    pub reads: usize,
    pub bytes_read: usize,
    pub bytes_written: usize,
    pub open_files: usize,
    pub open_files_max: usize,
    pub fault: Option<(usize, DeviceFault)>,
    /// The most bytes that its files may take.
    pub capacity: Option<usize>,
}

#[derive(Default)]
pub struct Device(Arc<Mutex<State>>);

struct Handle(Device, usize);

impl Device {
    pub fn new() -> Arc<Device> {
        Arc::default()
    }

    pub fn holding(image: &Image) -> Arc<Device> {
        let inode =
            |it: &Vec<u8>| Inode { cached: it.clone(), durable: it.clone(), pending: vec![] };
        let names: Names = image.keys().cloned().zip(0..).collect();
        let (inodes, durable_names) = (image.values().map(inode).collect(), names.clone());
        let state = State { inodes, names, durable_names, ..State::default() };
        Arc::new(Device(Arc::new(state.into())))
    }

    /// What reads would show.
    pub fn image(&self) -> Image {
        let state = self.state();
        state
            .names
            .iter()
            .map(|(name, &it)| (name.clone(), state.inodes[it].cached.clone()))
            .collect()
    }

    pub fn bytes_used(&self) -> usize {
        let state = self.state();
        state.names.values().map(|&inode| state.inodes[inode].cached.len()).sum()
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn copy(&self) -> Arc<Device> {
        Arc::new(Device(Arc::new(self.state().clone().into())))
    }

    pub fn plan(&self, after_calls: usize, fault: DeviceFault) {
        let mut state = self.state();
        state.fault = Some((state.calls + after_calls, fault));
    }

    /// Keeps or drops each unsynced change of name. Keeps, drops, tears or garbles each unsynced
    /// write, in any order.
    pub fn lose_power(&self, rng: &mut Rng) {
        let state = &mut *self.state();
        state.pending_names.retain(|_| rng.below(2) == 0);
        state.sync_names();
        state.names = state.durable_names.clone();
        for inode in &mut state.inodes {
            while !inode.pending.is_empty() {
                let which = rng.below(inode.pending.len() as u64) as usize;
                let (offset, mut bytes) = inode.pending.swap_remove(which);
                match rng.below(4) {
                    0 => continue,
                    1 => bytes.truncate(rng.below(bytes.len() as u64) as usize),
                    2 => bytes.fill_with(|| rng.next_u64() as u8),
                    _ => {}
                }
                put(&mut inode.durable, offset, &bytes);
            }
            inode.cached = inode.durable.clone();
        }
    }

    fn handle(&self, state: &mut State, inode: usize) -> Arc<dyn File> {
        state.open_files += 1;
        state.open_files_max = state.open_files_max.max(state.open_files);
        Arc::new(Handle(Device(self.0.clone()), inode))
    }
}

fn put(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

fn set_name(names: &mut Names, inode: usize, name: Option<String>) {
    names.retain(|_, it| *it != inode);
    names.extend(name.map(|name| (name, inode)));
}

impl State {
    fn next_call(&mut self) -> Result<Option<DeviceFault>, DiskError> {
        self.calls += 1;
        match self.fault.filter(|&(at, _)| self.calls > at) {
            Some((_, DeviceFault::Crash)) => Err(DiskError::Io("dead".into())),
            due => Ok(due.map(|(_, fault)| fault)),
        }
    }

    fn sync_fails(&mut self) -> Result<bool, DiskError> {
        let fails = matches!(self.next_call()?, Some(DeviceFault::FailedSync));
        Ok(self.fault.take_if(|_| fails).is_some())
    }

    fn write(&mut self, inode: usize, offset: usize, bytes: &[u8]) {
        self.bytes_written += bytes.len();
        put(&mut self.inodes[inode].cached, offset, bytes);
        self.inodes[inode].pending.push((offset, bytes.to_vec()));
    }

    fn find(&self, name: &str) -> Result<usize, DiskError> {
        self.names.get(name).copied().ok_or(DiskError::NotFound)
    }

    fn rename(&mut self, inode: usize, name: Option<&str>) -> Result<(), DiskError> {
        self.next_call()?;
        set_name(&mut self.names, inode, name.map(String::from));
        self.pending_names.push((inode, name.map(String::from)));
        Ok(())
    }

    fn sync_names(&mut self) {
        for (inode, name) in self.pending_names.drain(..) {
            if name.is_none() {
                self.inodes[inode] = Inode::default();
            }
            set_name(&mut self.durable_names, inode, name);
        }
    }
}

impl Disk for Device {
    fn create(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        self.remove_if_present(name)?;
        let state = &mut *self.state();
        let inode = state.inodes.len();
        state.inodes.push(Inode::default());
        state.rename(inode, Some(name)).map(|()| self.handle(state, inode))
    }

    fn open(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        let state = &mut *self.state();
        state.find(name).map(|inode| self.handle(state, inode))
    }

    fn free_bytes(&self) -> Option<u64> {
        let capacity = self.state().capacity?;
        Some((capacity - self.bytes_used()) as u64)
    }

    fn list(&self) -> Result<Vec<String>, DiskError> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), DiskError> {
        let mut state = self.state();
        state.find(from).and_then(|inode| state.rename(inode, Some(to)))
    }

    fn remove(&self, name: &str) -> Result<(), DiskError> {
        let mut state = self.state();
        state.find(name).and_then(|inode| state.rename(inode, None))
    }

    fn sync(&self) -> Result<(), DiskError> {
        let mut state = self.state();
        if state.sync_fails()? {
            return Err(DiskError::Io("sync failed".into()));
        }
        state.sync_names();
        Ok(())
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.state().open_files -= 1;
    }
}

impl File for Handle {
    fn size(&self) -> Result<u64, DiskError> {
        Ok(self.0.state().inodes[self.1].cached.len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        let mut state = self.0.state();
        state.reads += 1;
        state.bytes_read += buffer.len();
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(state.inodes[self.1].cached.get(range).ok_or(DiskError::PastEnd)?);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        if self.0.free_bytes().is_some_and(|free| free < bytes.len() as u64) {
            return Err(DiskError::Full);
        }
        let mut state = self.0.state();
        match state.next_call()? {
            Some(DeviceFault::Full) => {
                state.fault = None;
                state.write(self.1, offset as usize, &bytes[..bytes.len() / 2]);
                return Err(DiskError::Full);
            }
            Some(DeviceFault::LostWrite) => state.fault = None,
            Some(DeviceFault::Misdirected(luck)) => {
                state.fault = None;
                let other = *state.names.values().nth(luck % state.names.len()).unwrap();
                let place = luck % (state.inodes[other].cached.len() + 1);
                state.write(other, place, bytes);
            }
            _ => state.write(self.1, offset as usize, bytes),
        }
        Ok(())
    }

    fn resize(&self, _size: u64) -> Result<(), DiskError> {
        panic!("the engine never resizes a file, so lost resizes are not modelled here")
    }

    fn sync(&self) -> Result<(), DiskError> {
        let mut state = self.0.state();
        let fails = state.sync_fails()?;
        let Inode { durable, pending, .. } = &mut state.inodes[self.1];
        let writes = pending.drain(..);
        if fails {
            return Err(DiskError::Io("sync failed".into()));
        }
        writes.for_each(|(offset, bytes)| put(durable, offset, &bytes));
        Ok(())
    }

    fn drop_cache(&self) -> Result<(), DiskError> {
        panic!("the engine reads no file whose sync has failed, so it can trust the cache")
    }
}

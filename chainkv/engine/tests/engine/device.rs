//! A file in memory that can fail at a chosen call, which lets tests try every call in turn.

use reprise::Rng;
use reprise_host::{DiskError, File};
use std::sync::{Arc, Mutex, MutexGuard};

/// What happens at the chosen write or sync.
#[derive(Clone, Copy, Debug)]
pub enum DeviceFault {
    /// This call and all later ones have no effect, and fail.
    Crash,
    /// The next sync fails. Its writes are dropped, although reads still show them.
    FailedSync,
    /// The next write makes half of its bytes, and fails.
    Full,
    /// The next write is silently dropped.
    LostWrite,
    /// The next write silently lands here instead.
    Misdirected(usize),
}

#[derive(Clone, Default)]
pub struct State {
    pub cached: Vec<u8>,
    pub durable: Vec<u8>,
    pub pending: Vec<(usize, Vec<u8>)>,
    /// Writes and syncs so far.
    pub calls: usize,
    pub bytes_read: usize,
    pub fault: Option<(usize, DeviceFault)>,
}

#[derive(Default)]
pub struct Device(Mutex<State>);

impl Device {
    pub fn new() -> Arc<Device> {
        Arc::default()
    }

    pub fn holding(bytes: Vec<u8>) -> Arc<Device> {
        Arc::new(Device(Mutex::new(State {
            cached: bytes.clone(),
            durable: bytes,
            ..State::default()
        })))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn copy(&self) -> Arc<Device> {
        Arc::new(Device(Mutex::new(self.state().clone())))
    }

    pub fn plan(&self, after_calls: usize, fault: DeviceFault) {
        let mut state = self.state();
        state.fault = Some((state.calls + after_calls, fault));
    }

    /// Keeps, drops, tears or garbles each unsynced write, in any order.
    pub fn lose_power(&self, rng: &mut Rng) {
        let state = &mut *self.state();
        while !state.pending.is_empty() {
            let which = rng.below(state.pending.len() as u64) as usize;
            let (offset, mut bytes) = state.pending.swap_remove(which);
            match rng.below(4) {
                0 => continue,
                1 => bytes.truncate(rng.below(bytes.len() as u64) as usize),
                2 => bytes.fill_with(|| rng.next_u64() as u8),
                _ => {}
            }
            put(&mut state.durable, offset, &bytes);
        }
        state.cached = state.durable.clone();
    }
}

fn put(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl State {
    fn next_call(&mut self) -> Result<Option<DeviceFault>, DiskError> {
        self.calls += 1;
        match self.fault.filter(|&(at, _)| self.calls > at) {
            Some((_, DeviceFault::Crash)) => Err(DiskError::Io("dead".into())),
            due => Ok(due.map(|(_, fault)| fault)),
        }
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) {
        put(&mut self.cached, offset, bytes);
        self.pending.push((offset, bytes.to_vec()));
    }
}

impl File for Device {
    fn size(&self) -> Result<u64, DiskError> {
        Ok(self.state().cached.len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        let mut state = self.state();
        state.bytes_read += buffer.len();
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(state.cached.get(range).ok_or(DiskError::PastEnd)?);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        let mut state = self.state();
        match state.next_call()? {
            Some(DeviceFault::Full) => {
                state.fault = None;
                state.write(offset as usize, &bytes[..bytes.len() / 2]);
                return Err(DiskError::Full);
            }
            Some(DeviceFault::LostWrite) => state.fault = None,
            Some(DeviceFault::Misdirected(elsewhere)) => {
                state.fault = None;
                state.write(elsewhere, bytes);
            }
            _ => state.write(offset as usize, bytes),
        }
        Ok(())
    }

    fn resize(&self, _size: u64) -> Result<(), DiskError> {
        panic!("the engine never resizes its file, so lost resizes are not modelled here")
    }

    fn sync(&self) -> Result<(), DiskError> {
        let state = &mut *self.state();
        if let Some(DeviceFault::FailedSync) = state.next_call()? {
            state.fault = None;
            state.pending.clear();
            return Err(DiskError::Io("sync failed".into()));
        }
        for (offset, bytes) in state.pending.drain(..) {
            put(&mut state.durable, offset, &bytes);
        }
        Ok(())
    }

    fn drop_cache(&self) -> Result<(), DiskError> {
        let state = &mut *self.state();
        state.cached = state.durable.clone();
        for (offset, bytes) in &state.pending {
            put(&mut state.cached, *offset, bytes);
        }
        Ok(())
    }
}

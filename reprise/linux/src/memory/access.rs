//! Reading and writing a process's memory on its behalf, as a system call does.

use super::{ANONYMOUS, AddressSpace, strings};
use crate::errno::{EFAULT, ENAMETOOLONG, Result};
use crate::sys::PAGE;
use crate::sys::pages::Access;
use bytemuck::Pod;

impl AddressSpace {
    /// Makes sure that the simulator can touch these bytes on the program's behalf.
    #[inline]
    pub(super) fn check(&self, address: u64, length: usize, writes: bool) -> Result<()> {
        let range = address..address.checked_add(length as u64).ok_or(EFAULT)?;
        let is_mapped = self.slot + ANONYMOUS <= range.start && range.end <= self.anonymous_end
            || self.mappings.borrowed.covers(&range)
            || self.modules.iter().any(|it| {
                it.covers(
                    if writes { &it.executable.writable } else { &it.executable.span },
                    &range,
                ) || !writes
                    && it.executable.relay_pages().is_some_and(|pages| it.covers(&pages, &range))
            });
        let allows = |access| {
            matches!(access, Access::Tracked | Access::Guarded) || access == Access::Read && !writes
        };
        let is_allowed = is_mapped && self.protected_pages(range).all(|(_, access)| allows(access));
        if is_allowed { Ok(()) } else { Err(EFAULT) }
    }

    #[inline]
    pub fn read_bytes(&self, address: u64, buffer: &mut [u8]) -> Result<()> {
        if !buffer.is_empty() {
            self.check(address, buffer.len(), false)?;
            self.in_region(address, |region, member| region.read(member, address, buffer));
        }
        Ok(())
    }

    #[inline]
    pub fn write_bytes(&self, address: u64, bytes: &[u8]) -> Result<()> {
        if !bytes.is_empty() {
            self.check(address, bytes.len(), true)?;
            if self.overwrite(address, bytes) {
                self.tracked_writes.borrow_mut().push(address..address + bytes.len() as u64);
            }
        }
        Ok(())
    }

    #[inline]
    pub fn read<T: Pod>(&self, address: u64) -> Result<T> {
        let mut value = T::zeroed();
        self.read_bytes(address, bytemuck::bytes_of_mut(&mut value))?;
        Ok(value)
    }

    #[inline]
    pub fn write<T: Pod>(&self, address: u64, value: T) -> Result<()> {
        self.write_bytes(address, bytemuck::bytes_of(&value))
    }

    /// Whether a page that can be read has these bytes.
    pub fn holds(&self, page: u64, bytes: &[u8; PAGE as usize]) -> bool {
        self.in_region(page, |region, member| region.holds(member, page, bytes))
    }

    /// Writes a value unless the address is null.
    pub fn write_if_asked<T: Pod>(&self, address: u64, value: T) -> Result<()> {
        if address == 0 { Ok(()) } else { self.write(address, value) }
    }

    /// Appends bytes to a buffer.
    pub fn append(&self, address: u64, length: usize, buffer: &mut Vec<u8>) -> Result<()> {
        if length > 0 {
            self.check(address, length, false)?;
        }
        let start = buffer.len();
        buffer.resize(start + length, 0);
        self.read_bytes(address, &mut buffer[start..])
    }

    /// Reads a C string. [`raw_bytes`](super::raw_bytes) gives its bytes back.
    pub fn string(&self, address: u64) -> Result<String> {
        const LONGEST: usize = 128 << 10;
        let mut bytes = Vec::new();
        while bytes.len() < LONGEST {
            let (start, at) = (bytes.len(), address.wrapping_add(bytes.len() as u64));
            self.append(at, 64 - at as usize % 64, &mut bytes)?;
            if let Some(end) = bytes[start..].iter().position(|&byte| byte == 0) {
                return Ok(strings::from_bytes(&bytes[..start + end]));
            }
        }
        Err(ENAMETOOLONG)
    }
}

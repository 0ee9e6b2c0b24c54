//! Futexes, on which every lock and condition variable is built.

use super::{Answer, GuestProcess, Running, Thread, ThreadId, Wait, fail, unsupported};
use crate::errno::{EAGAIN, EINVAL, ETIMEDOUT};
use crate::sys::switch::Registers;
use libc::{
    FUTEX_CLOCK_REALTIME, FUTEX_CMP_REQUEUE, FUTEX_PRIVATE_FLAG, FUTEX_REQUEUE, FUTEX_WAIT,
    FUTEX_WAIT_BITSET, FUTEX_WAKE, FUTEX_WAKE_BITSET, FUTEX_WAKE_OP,
};

pub(super) const ANY_BITS: u32 = u32::MAX;

impl Running<'_> {
    pub(super) fn futex(
        &mut self,
        [address, operation, value, timeout, other, third]: [u64; 6],
    ) -> Answer {
        let (flags, value, third) = (operation as i32, value as u32, third as u32);
        if address % 4 != 0 {
            return fail(EINVAL);
        }
        match flags & !(FUTEX_PRIVATE_FLAG | FUTEX_CLOCK_REALTIME) {
            FUTEX_WAIT_BITSET | FUTEX_WAKE_BITSET if third == 0 => fail(EINVAL),
            FUTEX_WAIT => {
                self.set_timeout(timeout, 1)?;
                self.futex_wait(address, value, ANY_BITS)
            }
            FUTEX_WAIT_BITSET => {
                let is_wall = flags & FUTEX_CLOCK_REALTIME != 0;
                let clock = if is_wall { libc::CLOCK_REALTIME } else { libc::CLOCK_MONOTONIC };
                if timeout != 0 {
                    self.set_deadline_on(clock, timeout)?;
                }
                self.futex_wait(address, value, third)
            }
            FUTEX_WAKE => Ok(self.futex_wake(address, value.max(1), ANY_BITS)),
            FUTEX_WAKE_BITSET => Ok(self.futex_wake(address, value.max(1), third)),
            FUTEX_CMP_REQUEUE if self.memory().read::<u32>(address)? != third => fail(EAGAIN),
            FUTEX_REQUEUE | FUTEX_CMP_REQUEUE => {
                let woken = self.futex_wake(address, value, ANY_BITS);
                let moved = self.waiters(address, timeout as u32, ANY_BITS);
                for &thread in &moved {
                    self.threads[thread].wait =
                        Some(Wait::Futex { address: other, bits: ANY_BITS });
                }
                Ok(woken + moved.len() as u64)
            }
            FUTEX_WAKE_OP => {
                let wakes_other = self.apply_futex_operation(other, third)?;
                let most = if wakes_other { timeout as u32 } else { 0 };
                Ok(self.futex_wake(address, value, ANY_BITS)
                    + self.futex_wake(other, most, ANY_BITS))
            }
            operation => unsupported(format_args!("operation {operation}")),
        }
    }

    fn futex_wait(&mut self, address: u64, expected: u32, bits: u32) -> Answer {
        if self.memory().read::<u32>(address)? != expected {
            return fail(EAGAIN);
        }
        self.wait_or(Wait::Futex { address, bits }, fail(ETIMEDOUT))
    }

    /// Up to `most` of the threads that wait on a futex. Linux promises no order, so luck chooses.
    fn waiters(&mut self, futex: u64, most: u32, mask: u32) -> Vec<ThreadId> {
        // Unless its caller says that it is private, a futex in shared memory is known by its place there.
        let sharer = |thread: &Thread| {
            let Registers { rax: call, rsi: flags, .. } = thread.registers;
            let is_private =
                call as i64 == libc::SYS_futex && flags as i32 & FUTEX_PRIVATE_FLAG != 0;
            (!is_private).then(|| &self.processes[thread.process])
        };
        let waker = sharer(&self.threads[self.current]);
        let in_file = waker.and_then(|it| it.shared_byte(futex));
        let mut waiters = self.threads.find_all(|thread| {
            let Some(Wait::Futex { address, bits }) = thread.wait else { return false };
            let is_same = |(waker, waiter): (&GuestProcess, &GuestProcess)| match in_file {
                Some(_) => waiter.shared_byte(address) == in_file,
                None => address == futex && waker.memory.shares_page_with(&waiter.memory, futex),
            };
            bits & mask != 0
                && (thread.process == self.current_process && address == futex
                    || waker.zip(sharer(thread)).is_some_and(is_same))
        });
        if waiters.len() > most as usize {
            let first = self.machine().scheduling_luck() as usize % waiters.len();
            waiters.rotate_left(first);
            waiters.truncate(most as usize);
        }
        waiters
    }

    pub(super) fn futex_wake(&mut self, address: u64, most: u32, bits: u32) -> u64 {
        let waiters = self.waiters(address, most, bits);
        for &thread in &waiters {
            self.threads[thread].call.get_or_insert_default().answer = Some(Ok(0));
            self.wake(thread);
        }
        waiters.len() as u64
    }

    /// Changes a word as `FUTEX_WAKE_OP` encodes it, and says whether its comparison held.
    fn apply_futex_operation(&mut self, address: u64, code: u32) -> crate::errno::Result<bool> {
        let old: i32 = self.memory().read(address)?;
        let (argument, bound) = ((code as i32) << 8 >> 20, (code as i32) << 20 >> 20);
        let argument = if code >> 31 == 1 { 1 << (argument & 31) } else { argument };
        let results =
            [argument, old.wrapping_add(argument), old | argument, old & !argument, old ^ argument];
        self.memory().write(address, *results.get((code >> 28 & 7) as usize).ok_or(EINVAL)?)?;
        let tests =
            [old == bound, old != bound, old < bound, old <= bound, old > bound, old >= bound];
        tests.get((code >> 24 & 15) as usize).copied().ok_or(EINVAL)
    }
}

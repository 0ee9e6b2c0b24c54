//! `eventfd`, `timerfd` and `signalfd`.

use super::{Io, Kind, ObjectId};
use crate::errno::{EAGAIN, EINVAL, Result};
use crate::kernel::{Answer, Kernel, NEVER, Timer, fail, timespec};
use libc::O_RDWR;

pub(super) struct Counter {
    pub value: u64,
    is_semaphore: bool,
}

pub(super) struct TimerCounter {
    /// The expirations that have not been read.
    pub value: u64,
    clock: i32,
    timer: Timer,
    /// The time on its clock of its next expiry, if a step or a suspension would move that.
    next_at: Option<u64>,
}

impl Io {
    /// When the next `timerfd` expires.
    #[inline]
    pub fn next_timer(&self) -> u64 {
        let due = |&id: &ObjectId| match &self.objects[id].kind {
            Kind::Timer(counter) => counter.timer.due,
            _ => None,
        };
        self.timers.iter().filter_map(due).min().unwrap_or(NEVER)
    }
}

impl Kernel {
    pub fn eventfd(&mut self, value: u32, flags: i32) -> Answer {
        let counter =
            Counter { value: value.into(), is_semaphore: flags & libc::EFD_SEMAPHORE != 0 };
        self.open_object(Kind::Counter(counter), O_RDWR | flags & !libc::EFD_SEMAPHORE)
    }

    pub fn timerfd_create(&mut self, clock: i32, flags: i32) -> Answer {
        let counter = TimerCounter { value: 0, clock, timer: Timer::default(), next_at: None };
        let descriptor = self.open_object(Kind::Timer(counter), O_RDWR | flags)?;
        let object = self.object_of(descriptor as i32)?;
        self.io.timers.push(object);
        Ok(descriptor)
    }

    pub fn timerfd_settime(&mut self, descriptor: i32, flags: i32, new: u64, old: u64) -> Answer {
        let id = self.object_of(descriptor)?;
        let Kind::Timer(TimerCounter { clock, timer, .. }) = *self.io.kind(id) else {
            return fail(EINVAL);
        };

        let remaining = timer.remaining(self.clock.monotonic);
        self.memory().write_if_asked(old, [timespec(timer.interval), timespec(remaining)])?;
        if new != 0 {
            let (interval, first) = (self.read_time(new, 1)?, self.read_time(new + 16, 1)?);
            let due = match flags & libc::TFD_TIMER_ABSTIME {
                0 => self.clock.after(first),
                _ => self.clock.at(clock, first).max(self.clock.monotonic),
            };
            let timer = Timer { due: (first > 0).then_some(due), interval };
            let next_at = match (clock, flags & libc::TFD_TIMER_ABSTIME) {
                _ if first == 0 => None,
                (libc::CLOCK_BOOTTIME, 0) => Some(self.clock.on(clock).saturating_add(first)),
                (libc::CLOCK_MONOTONIC, _) | (_, 0) => None,
                _ => Some(first),
            };
            *self.io.kind(id) = Kind::Timer(TimerCounter { value: 0, clock, timer, next_at });
        }
        Ok(0)
    }

    pub fn expire_timer_descriptors(&mut self) {
        for place in 0..self.io.timers.len() {
            let (id, now) = (self.io.timers[place], self.clock.monotonic);
            let Kind::Timer(counter) = self.io.kind(id) else { continue };
            let count = if counter.next_at.is_some() {
                let mut own = Timer { due: counter.next_at, ..counter.timer };
                let count = own.expirations(self.clock.on(counter.clock));
                counter.next_at = own.due;
                counter.timer.due = own.due.map(|time| self.clock.at(counter.clock, time));
                count
            } else {
                counter.timer.expirations(now)
            };
            if count > 0 {
                counter.value += count;
                self.notify(id);
            }
        }
    }

    pub fn signalfd(&mut self, descriptor: i32, set: u64, flags: i32) -> Answer {
        let set = self.memory().read(set)?;
        if descriptor == -1 {
            return self.open_object(Kind::Signals(set), O_RDWR | flags);
        }
        let id = self.object_of(descriptor)?;
        let Kind::Signals(earlier) = self.io.kind(id) else { return fail(EINVAL) };
        *earlier = set;
        Ok(descriptor as u64)
    }

    pub fn notify_signal_descriptors(&mut self) {
        let objects = self.io.objects.find_all(|it| matches!(it.kind, Kind::Signals(_)));
        objects.into_iter().for_each(|id| self.notify(id));
    }

    pub(super) fn read_counter(
        &mut self,
        id: ObjectId,
        most: usize,
        bytes: &mut Vec<u8>,
    ) -> Result<()> {
        const SIGNAL_RECORD_BYTES: usize = 128;
        let value = match self.io.kind(id) {
            &mut Kind::Signals(set) if most >= SIGNAL_RECORD_BYTES => {
                bytes.extend(bytemuck::bytes_of(&self.take_signal_record(set).ok_or(EAGAIN)?));
                bytes.resize(SIGNAL_RECORD_BYTES, 0);
                return Ok(());
            }
            Kind::Counter(Counter { value, is_semaphore }) if most >= 8 => {
                let taken = if *is_semaphore { 1.min(*value) } else { *value };
                let may_have_writers = *value > u64::from(u32::MAX);
                *value -= taken;
                if may_have_writers {
                    self.notify(id);
                }
                taken
            }
            Kind::Timer(counter) if most >= 8 => std::mem::take(&mut counter.value),
            _ => return Err(EINVAL),
        };
        if value == 0 {
            return Err(EAGAIN);
        }
        bytes.extend(value.to_le_bytes());
        Ok(())
    }

    pub(super) fn add_to_counter(&mut self, id: ObjectId, bytes: &[u8]) -> Result<()> {
        let amount = u64::from_le_bytes(*bytes.first_chunk().ok_or(EINVAL)?);
        if amount == u64::MAX {
            return Err(EINVAL);
        }
        if let Kind::Counter(counter) = self.io.kind(id) {
            counter.value =
                counter.value.checked_add(amount).filter(|&it| it < u64::MAX).ok_or(EAGAIN)?;
        }
        self.notify(id);
        Ok(())
    }
}

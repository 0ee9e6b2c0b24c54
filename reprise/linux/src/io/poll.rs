//! Readiness: `epoll`, `poll` and `select`. Their event bits have the same values.

use super::{Kind, ObjectId};
use crate::errno::{EEXIST, EINVAL, ENOENT, EPERM, Errno};
use crate::kernel::{Answer, Kernel, Running, Wait, fail, timespec};
use libc::{EPOLLERR, EPOLLET, EPOLLHUP, EPOLLIN, EPOLLONESHOT, EPOLLOUT};
use std::collections::VecDeque;

/// These are reported without being asked for.
const ALWAYS: i32 = EPOLLERR | EPOLLHUP;
const EVENT_BYTES: u64 = 12;

/// An epoll instance's interest in an object.
pub(super) struct Watch {
    epoll: ObjectId,
    descriptor: i32,
    events: i32,
    data: u64,
    /// Whether it is on the instance's list.
    is_listed: bool,
}

impl Kernel {
    /// Wakes whoever waits for an object that may have become ready.
    pub(super) fn notify(&mut self, id: ObjectId) {
        self.wake_all(|wait| wait == Wait::Object(id) || wait == Wait::AnyObject);
        for place in 0..self.io.objects[id].watches.len() {
            let watch = &mut self.io.objects[id].watches[place];
            let (epoll, descriptor) = (watch.epoll, watch.descriptor);
            if watch.events != 0 && !std::mem::replace(&mut watch.is_listed, true) {
                self.ready_list(epoll).push_back((id, descriptor));
                self.notify(epoll);
            }
        }
    }

    #[inline]
    fn ready_list(&mut self, epoll: ObjectId) -> &mut VecDeque<(ObjectId, i32)> {
        match self.io.kind(epoll) {
            Kind::Epoll(list) => list,
            _ => unreachable!("watches end with their epoll instance"),
        }
    }

    #[inline]
    fn watch(&mut self, epoll: ObjectId, (id, descriptor): (ObjectId, i32)) -> Option<&mut Watch> {
        self.io.objects[id]
            .watches
            .iter_mut()
            .find(|it| (it.epoll, it.descriptor) == (epoll, descriptor))
    }

    /// Ends every watch of an object that is closing, and every watch by it.
    pub(super) fn stop_watching(&mut self, id: ObjectId) {
        for watch in std::mem::take(&mut self.io.objects[id].watches) {
            self.ready_list(watch.epoll).retain(|&(object, _)| object != id);
        }
        if matches!(self.io.kind(id), Kind::Epoll(_)) {
            self.io
                .objects
                .iter_mut()
                .for_each(|(_, it)| it.watches.retain(|watch| watch.epoll != id));
        }
    }

    pub fn epoll_create(&mut self, flags: i32) -> Answer {
        self.open_object(Kind::Epoll(VecDeque::new()), libc::O_RDWR | flags)
    }

    fn epoll_of(&mut self, descriptor: i32) -> crate::errno::Result<ObjectId> {
        let id = self.object_of(descriptor)?;
        if matches!(self.io.kind(id), Kind::Epoll(_)) { Ok(id) } else { Err(EINVAL) }
    }

    /// Whether an object is watched by an epoll instance, directly or through others.
    fn is_watched_by(&self, id: ObjectId, epoll: ObjectId) -> bool {
        let mut watches = self.io.objects[id].watches.iter();
        watches.any(|it| it.epoll == epoll || self.is_watched_by(it.epoll, epoll))
    }

    pub fn epoll_ctl(&mut self, epoll: i32, operation: i32, descriptor: i32, event: u64) -> Answer {
        let (epoll, id) = (self.epoll_of(epoll)?, self.object_of(descriptor)?);
        match self.io.kind(id) {
            Kind::File(_)
            | Kind::Directory(_)
            | Kind::ReadOnly(_)
            | Kind::Null
            | Kind::Zero
            | Kind::Full => {
                return fail(EPERM);
            }
            _ if id == epoll => return fail(EINVAL),
            _ => {}
        }
        if operation == libc::EPOLL_CTL_ADD && self.is_watched_by(epoll, id) {
            return fail(Errno(libc::ELOOP));
        }
        let is_watched = self.watch(epoll, (id, descriptor)).is_some();
        match operation {
            libc::EPOLL_CTL_ADD if is_watched => return fail(EEXIST),
            libc::EPOLL_CTL_ADD => {}
            libc::EPOLL_CTL_MOD | libc::EPOLL_CTL_DEL if !is_watched => return fail(ENOENT),
            libc::EPOLL_CTL_MOD | libc::EPOLL_CTL_DEL => {
                self.io.objects[id]
                    .watches
                    .retain(|it| (it.epoll, it.descriptor) != (epoll, descriptor));
                self.ready_list(epoll).retain(|&listed| listed != (id, descriptor));
            }
            _ => return fail(EINVAL),
        }
        if operation != libc::EPOLL_CTL_DEL {
            let (events, data) =
                (self.memory().read::<i32>(event)? | ALWAYS, self.memory().read(event + 4)?);
            self.io.objects[id].watches.push(Watch {
                epoll,
                descriptor,
                events,
                data,
                is_listed: true,
            });
            self.ready_list(epoll).push_back((id, descriptor));
            self.notify(epoll);
        }
        Ok(0)
    }
}

impl Running<'_> {
    /// The events that hold for an object now.
    #[inline]
    pub(super) fn events(&mut self, id: ObjectId) -> i32 {
        let readable_if = |condition: bool| if condition { EPOLLIN } else { 0 };
        let events = match self.kernel.io.kind(id) {
            Kind::Tcp(_) => self.connection_events(id),
            Kind::Udp(inbox) => inbox.events(),
            Kind::Channel(_) => self.channel_events(id),
            Kind::Counter(counter) => readable_if(counter.value > 0) | EPOLLOUT,
            Kind::Timer(counter) => readable_if(counter.value > 0),
            Kind::Listener(waiting) => readable_if(!waiting.is_empty()),
            &mut Kind::Signals(set) => readable_if(self.has_pending_signal_in(set)),
            Kind::Epoll(list) => {
                let is_ready = list.clone().into_iter().any(|listed| {
                    let wanted = self.watch(id, listed).map_or(0, |watch| watch.events);
                    self.events(listed.0) & wanted != 0
                });
                readable_if(is_ready)
            }
            Kind::Ring(_) => readable_if(self.completions(id).is_ok_and(|it| it > 0)) | EPOLLOUT,
            Kind::Unconnected => match self.socket_at(id).shut_early {
                [true, _] => EPOLLOUT | EPOLLHUP | EPOLLIN | libc::EPOLLRDHUP,
                [false, _] => EPOLLOUT | EPOLLHUP,
            },
            Kind::Output(_) => EPOLLOUT,
            _ => EPOLLIN | EPOLLOUT,
        };
        // EPOLLRDNORM and EPOLLWRNORM mean the same as EPOLLIN and EPOLLOUT.
        events | (events & (EPOLLIN | EPOLLOUT)) << 6
    }

    pub fn epoll_wait(&mut self, epoll: i32, out: u64, most: i32) -> Answer {
        let (epoll, mut count) = (self.epoll_of(epoll)?, 0);
        if most <= 0 {
            return fail(EINVAL);
        }
        for _ in 0..self.ready_list(epoll).len() {
            let Some(listed) = self.ready_list(epoll).pop_front() else { break };
            let events = self.events(listed.0);
            let watch = self.watch(epoll, listed).expect("a listed watch exists");
            let (events, data) = (events & watch.events, watch.data);
            // A level-triggered watch stays listed for as long as it has events.
            watch.is_listed = events != 0 && watch.events & (EPOLLET | EPOLLONESHOT) == 0;
            if events != 0 && watch.events & EPOLLONESHOT != 0 {
                watch.events = 0;
            }
            if watch.is_listed {
                self.ready_list(epoll).push_back(listed);
            }
            if events != 0 {
                self.memory().write(
                    out + EVENT_BYTES * count,
                    [events as u32, data as u32, (data >> 32) as u32],
                )?;
                count += 1;
                if count == most as u64 {
                    break;
                }
            }
        }
        if count > 0 { Ok(count) } else { self.wait_or(Wait::Object(epoll), Ok(0)) }
    }

    pub fn poll(&mut self, array: u64, length: u64) -> Answer {
        let mut count = 0;
        for entry in (0..length as u32).map(|index| array + 8 * u64::from(index)) {
            let [descriptor, wanted]: [i32; 2] = self.memory().read(entry)?;
            let events = match self.object_of(descriptor) {
                _ if descriptor < 0 => 0,
                Ok(id) => self.events(id) & (wanted | ALWAYS),
                Err(_) => libc::POLLNVAL.into(),
            } as u16;
            self.memory().write(entry + 6, events)?;
            count += u64::from(events != 0);
        }
        if count > 0 { Ok(count) } else { self.wait_or(Wait::AnyObject, Ok(0)) }
    }

    /// `unit` is that of the timeout's fraction of a second, in nanoseconds.
    pub fn select(&mut self, descriptors: i32, sets: [u64; 3], timeout: u64, unit: u64) -> Answer {
        const WANTED: [i32; 3] = [EPOLLIN | ALWAYS, EPOLLOUT | EPOLLERR, libc::EPOLLPRI];
        let descriptors = usize::try_from(descriptors).or(Err(EINVAL))?.min(65_536);
        self.set_timeout(timeout, unit)?;
        let (mut count, mut results) = (0, Vec::new());
        for (set, wanted) in sets.into_iter().zip(WANTED).filter(|&(set, _)| set != 0) {
            let (mut asked, mut ready) = (Vec::new(), vec![0u8; descriptors.div_ceil(64) * 8]);
            self.memory().append(set, ready.len(), &mut asked)?;
            for number in (0..descriptors).filter(|it| asked[it / 8] >> (it % 8) & 1 == 1) {
                let id = self.object_of(number as i32)?;
                if self.events(id) & wanted != 0 {
                    ready[number / 8] |= 1 << (number % 8);
                    count += 1;
                }
            }
            results.push((set, ready));
        }
        let [seconds, nanos] = timespec(self.time_left());
        self.memory().write_if_asked(timeout, [seconds, nanos / unit])?;
        if count == 0 {
            self.wait_or(Wait::AnyObject, Ok(0))?;
        }
        results.iter().try_for_each(|(set, ready)| self.memory().write_bytes(*set, ready))?;
        Ok(count)
    }
}

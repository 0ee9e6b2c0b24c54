//! A process's table of descriptors: opening, closing, duplicating, `fcntl` and `ioctl`.

use super::tcp::Connection;
use super::{Descriptor, Kind, ObjectId};
use crate::Stream;
use crate::errno::{EBADF, EINVAL, EMFILE, ENOTTY, Result};
use crate::kernel::{Answer, Kernel, Running, Stop, ThreadId, fail, unsupported};
use libc::{O_CLOEXEC, O_NONBLOCK, O_RDONLY, O_WRONLY};

const DESCRIPTORS_MAX: usize = 65_536;

impl Kernel {
    pub fn open_standard_streams(&mut self, streams: [Stream; 2]) {
        let output = streams.map(|it| (Kind::Output(it), O_WRONLY));
        for (kind, flags) in [(Kind::Null, O_RDONLY)].into_iter().chain(output) {
            assert!(self.open_object(kind, flags).is_ok(), "a new process has no descriptors");
        }
    }

    #[inline]
    pub fn object_of(&self, descriptor: i32) -> Result<ObjectId> {
        match self.threads.get(self.current).and_then(|thread| thread.held) {
            Some((held, object)) if held == descriptor => Ok(object),
            _ => {
                self.process().descriptors.get(descriptor as usize).map(|it| it.object).ok_or(EBADF)
            }
        }
    }

    /// The same, unless the descriptor is one of `O_PATH`, which only names a file.
    pub fn opened_object(&self, descriptor: i32) -> Result<ObjectId> {
        let id = self.object_of(descriptor)?;
        if self.io.objects[id].flags & libc::O_PATH == 0 { Ok(id) } else { Err(EBADF) }
    }

    /// The path of the file that a descriptor names, or else roughly what it is.
    pub fn describe_descriptor(&self, descriptor: i32) -> &str {
        match self.object_of(descriptor).map(|id| &self.io.objects[id].kind) {
            Ok(Kind::File(file)) => &file.path,
            Ok(Kind::Tcp(_) | Kind::Udp(_)) => "network",
            Ok(Kind::Output(_)) => "output",
            _ => "",
        }
    }

    /// Makes the current call keep an object on which it waits, if one of its arguments names that.
    pub fn hold(&mut self, object: ObjectId, arguments: [u64; 6]) {
        let mut descriptors = arguments.into_iter().map(|it| it as i32);
        if self.thread().held.is_none()
            && let Some(descriptor) = descriptors.find(|&it| self.object_of(it) == Ok(object))
        {
            self.thread().held = Some((descriptor, object));
            self.io.objects[object].references += 1;
        }
    }

    /// Makes an object and a descriptor for it. `flags` are those of `open`.
    pub(super) fn open_object(&mut self, kind: Kind, flags: i32) -> Answer {
        let object = self.io.add(kind, flags);
        self.add_descriptor(object, 0, flags & O_CLOEXEC != 0)
    }

    pub(super) fn add_descriptor(
        &mut self,
        object: ObjectId,
        lowest: usize,
        closes_on_exec: bool,
    ) -> Answer {
        let number = self.process().descriptors.first_free(lowest);
        if number >= DESCRIPTORS_MAX {
            return fail(EMFILE);
        }
        if number as u64 >= self.process().limits[libc::RLIMIT_NOFILE as usize][0] {
            return unsupported("a descriptor beyond RLIMIT_NOFILE");
        }
        self.process_mut().descriptors.put(number, Descriptor { object, closes_on_exec });
        self.io.objects[object].references += 1;
        Ok(number as u64)
    }

    pub fn duplicate(&mut self, descriptor: i32, lowest: usize, closes_on_exec: bool) -> Answer {
        self.add_descriptor(self.object_of(descriptor)?, lowest, closes_on_exec)
    }
}

impl Running<'_> {
    /// Linux takes a descriptor's number first, so a call that gets none has no other effect.
    #[inline]
    pub fn reserve_descriptor(&mut self, call: syscalls::x86_64::Sysno) -> Result<()> {
        use syscalls::x86_64::Sysno::*;
        let lowest = match call {
            open | openat | creat | socket | accept | accept4 | dup | epoll_create
            | epoll_create1 | eventfd | eventfd2 | timerfd_create | memfd_create
            | io_uring_setup => 0,
            pipe | pipe2 | socketpair => self.process().descriptors.first_free(0) + 1,
            _ => return Ok(()),
        };
        let number = self.process().descriptors.first_free(lowest);
        if self.machine().allows_descriptor(number) { Ok(()) } else { Err(EMFILE) }
    }

    pub fn close(&mut self, descriptor: i32) -> Answer {
        let object =
            self.process_mut().descriptors.remove(descriptor as usize).ok_or(EBADF)?.object;
        self.unlock_on_close(object);
        self.release(object);
        Ok(0)
    }

    pub fn close_range(&mut self, first: u32, last: u32, flags: u32) -> Answer {
        let threads = self.threads.find_all(|it| it.process == self.current_process);
        if flags & libc::CLOSE_RANGE_UNSHARE != 0 && threads.len() > 1 {
            return unsupported("CLOSE_RANGE_UNSHARE");
        }
        let open = self.process().descriptors.find_all(|_| true);
        for number in open.into_iter().filter(|&it| (first..=last).contains(&(it as u32))) {
            match flags & libc::CLOSE_RANGE_CLOEXEC {
                0 => drop(self.close(number as i32)?),
                _ => self.process_mut().descriptors[number].closes_on_exec = true,
            }
        }
        Ok(0)
    }

    /// Drops what a thread's call has held, now that the call is over.
    #[inline]
    pub fn release_held(&mut self, thread: ThreadId) {
        self.release_arrivals();
        if let Some((_, object)) = self.threads.get_mut(thread).and_then(|it| it.held.take()) {
            self.release(object);
        }
    }

    /// Drops one reference to an object, and ends the object with its last.
    pub fn release(&mut self, id: ObjectId) {
        let mut in_flight = Vec::new();
        self.release_one(id, &mut in_flight);
        self.release_all(in_flight);
        if self.io.may_have_objects_in_flight {
            self.collect_unreachable_sockets();
        }
    }

    /// A chain of sockets that are in flight to each other may be too long for recursion.
    pub(super) fn release_all(&mut self, mut objects: Vec<ObjectId>) {
        while let Some(id) = objects.pop() {
            self.release_one(id, &mut objects);
        }
    }

    /// Adds to `in_flight` the objects that can no longer be received.
    fn release_one(&mut self, id: ObjectId, in_flight: &mut Vec<ObjectId>) {
        let object = &mut self.io.objects[id];
        object.references = object.references.saturating_sub(1);
        if object.references > 0 {
            return;
        }
        self.stop_watching(id);
        self.drop_object_locks(id);
        self.begin_time_wait(id);
        let object = self.io.objects.remove(id).expect("the object exists");
        self.io.quotations.close(id);
        match object.kind {
            Kind::Channel(mut channel) => {
                in_flight.extend(channel.take_objects_in_flight());
                self.close_channel(channel);
            }
            Kind::Ring(ring) => in_flight.extend(self.close_ring(id, *ring)),
            Kind::Timer(_) => self.io.timers.retain(|&timer| timer != id),
            Kind::Tcp(connection) => {
                if object.socket.is_some_and(|it| it.resets_on_close()) {
                    self.machine().reset_socket(connection.socket);
                }
                self.close_connection(connection.socket);
            }
            Kind::Listener(waiting) => {
                for connection in waiting {
                    self.reset_unaccepted(connection);
                    self.release_one(connection, in_flight);
                }
                self.update_listeners();
            }
            _ => {}
        }
    }

    pub fn duplicate_onto(&mut self, descriptor: i32, target: i32, flags: i32) -> Answer {
        let object = self.object_of(descriptor)?;
        if descriptor == target {
            return fail(EINVAL);
        }
        if target as usize >= DESCRIPTORS_MAX {
            return fail(EBADF);
        }
        // It need not be open.
        let _ = self.close(target);
        self.add_descriptor(object, target as usize, flags & O_CLOEXEC != 0)
    }

    pub fn fcntl(&mut self, descriptor: i32, command: i32, argument: u64) -> Answer {
        use libc::*;
        const CHANGEABLE: i32 = O_APPEND | O_NONBLOCK | O_DIRECT | O_NOATIME;
        const F_SET_RW_HINT: i32 = 1036;
        let id = self.object_of(descriptor)?;
        let closes_on_exec =
            &mut self.process_mut().descriptors[descriptor as usize].closes_on_exec;
        match command {
            F_GETFD => return Ok((*closes_on_exec).into()),
            F_SETFD => *closes_on_exec = argument & 1 != 0,
            F_DUPFD | F_DUPFD_CLOEXEC if argument as u32 as usize >= DESCRIPTORS_MAX => {
                return fail(crate::errno::EINVAL);
            }
            F_DUPFD | F_DUPFD_CLOEXEC => {
                return self.duplicate(descriptor, argument as u32 as usize, command != F_DUPFD);
            }
            F_GETFL => return Ok(self.io.objects[id].flags as u64),
            F_SETFL => {
                let flags = &mut self.io.objects[id].flags;
                *flags = *flags & !CHANGEABLE | argument as i32 & CHANGEABLE;
            }
            F_GETLK | F_SETLK | F_SETLKW | F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW => {
                return self.lock_range(id, command, argument);
            }
            F_GETPIPE_SZ => return self.pipe_size(id, None),
            F_SETPIPE_SZ => return self.pipe_size(id, Some(argument as u32 as usize)),
            // An owner would get only the signals of `O_ASYNC` and of urgent data, which are unsupported.
            F_SETOWN | F_SET_RW_HINT => {}
            _ => return unsupported(format_args!("command {command}")),
        }
        Ok(0)
    }

    /// Nothing here is a terminal or a block device, and requests meant for those fail.
    pub fn ioctl(&mut self, descriptor: i32, request: u32, argument: u64) -> Answer {
        let id = self.object_of(descriptor)?;
        match request.into() {
            libc::FIONBIO => {
                let flag = if self.memory().read::<i32>(argument)? == 0 { 0 } else { O_NONBLOCK };
                let flags = &mut self.io.objects[id].flags;
                *flags = *flags & !O_NONBLOCK | flag;
            }
            libc::FIOASYNC if self.memory().read::<i32>(argument)? != 0 => {
                return unsupported("FIOASYNC");
            }
            libc::FIOASYNC => {}
            libc::FIOCLEX => return self.fcntl(descriptor, libc::F_SETFD, 1),
            libc::FIONCLEX => return self.fcntl(descriptor, libc::F_SETFD, 0),
            libc::FIONREAD => {
                let unread = match self.kernel.io.kind(id) {
                    Kind::Channel(_) => self.unread_in_channel(id),
                    Kind::Udp(inbox) => inbox.next_length(),
                    Kind::ReadOnly(file) => file.size().saturating_sub(file.offset) as usize,
                    Kind::File(file) => file.size().saturating_sub(file.offset) as usize,
                    &mut Kind::Tcp(Connection { socket, .. }) => {
                        self.machine().socket_state(socket).unread
                    }
                    _ => 0,
                };
                self.memory().write(argument, unread as i32)?;
            }
            libc::TIOCOUTQ if self.io.objects[id].socket.is_some() => {
                let count = match *self.kernel.io.kind(id) {
                    Kind::Tcp(Connection { socket, .. }) => {
                        self.machine().socket_state(socket).undelivered
                    }
                    _ => 0,
                };
                self.memory().write(argument, count as i32)?;
            }
            // These ask a socket about the network's interfaces.
            0x8900..=0x89ff if self.io.objects[id].socket.is_some() => {
                return Err(Stop::Refused(ENOTTY));
            }
            _ => return fail(ENOTTY),
        }
        Ok(0)
    }
}

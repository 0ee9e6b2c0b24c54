//! Unix sockets: their names, and connections to them.
//!
//! A connection within a machine is a [channel](super::channels). One to a socket that another machine
//! has in a shared folder is a connection of the simulator's that bypasses the network.

use super::addresses::Address;
use super::sockets::Socket;
use super::{Kind, Last, ObjectId};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Running, Stop, Wait, fail, unsupported};
use libc::{AF_UNIX, O_NONBLOCK, SOCK_DGRAM, SOCK_STREAM};
use reprise_host::SocketId;
use std::collections::VecDeque;

/// A listener in a shared folder, as other machines find it.
pub(super) struct SharedListener {
    object: ObjectId,
    socket: Socket,
    /// The simulator's listener that stands for it.
    stand_in: SocketId,
    /// The credentials of those whose connections wait there, in order.
    callers: VecDeque<[u32; 3]>,
}

/// A process of another container has no ID here.
fn from_afar([_, user, group]: [u32; 3]) -> [u32; 3] {
    [0, user, group]
}

impl Kernel {
    fn own_credentials(&self) -> [u32; 3] {
        [self.process().pid, self.user().id, self.user().group]
    }

    pub fn socketpair(&mut self, family: i32, flags: i32, out: u64) -> Answer {
        if family != AF_UNIX {
            return fail(EOPNOTSUPP);
        }
        let ends = [(); 2].map(|()| self.new_socket(family, flags));
        for end in ends {
            self.socket_at(end).peer = Some(Address::unspecified(AF_UNIX));
            self.socket_at(end).credentials = self.own_credentials();
        }
        self.join(ends);
        self.open_pair(ends, flags, out)
    }

    pub(super) fn bind_unix(&mut self, id: ObjectId, name: String) -> Result<()> {
        if !name.starts_with('\0') {
            let made = self.create_socket_file(id, &name);
            made.map_err(|error| if error == EEXIST { EADDRINUSE } else { error })?;
        } else if self.abstract_socket(id, &name).is_some() {
            return Err(EADDRINUSE);
        }
        self.socket_at(id).local = Some(Address::Unix(name));
        Ok(())
    }

    /// An empty file stands for the socket on the disk, and outlives it as a real one does.
    fn create_socket_file(&mut self, id: ObjectId, name: &str) -> Result<()> {
        let path = self.resolve(&self.process().directory, name, Last::Keep)?;
        self.prepare_to_add(&path)?;
        let file = self.io.tree.create(&path).map_err(super::paths::errno)?.metadata();
        self.record_creation(&path, file, libc::S_IFSOCK | 0o777);
        let inode = file.ok_or(EIO)?.inode;
        self.socket_at(id).shared_as = self.common_number(&path, inode);
        self.socket_at(id).file = Some(inode);
        Ok(())
    }

    /// An accepted socket reports its listener's name, but does not have it.
    fn named_socket(&self, is_it: impl Fn(&Socket) -> bool) -> Option<ObjectId> {
        let mut objects = self.io.objects.iter();
        let is_named = |socket: &Socket| !socket.is_accepted && is_it(socket);
        objects.find(|(_, object)| object.socket.as_deref().is_some_and(is_named)).map(|(id, _)| id)
    }

    /// Each style of socket has abstract names of its own.
    fn abstract_socket(&mut self, asker: ObjectId, name: &str) -> Option<ObjectId> {
        let style = self.socket_at(asker).style;
        self.named_socket(|socket| {
            socket.style == style
                && matches!(&socket.local, Some(Address::Unix(own)) if own == name)
        })
    }

    /// The inode of a socket's file, and its common number if it has one.
    fn socket_file(&self, name: &str) -> Result<(u64, Option<u64>)> {
        let path = self.resolve(&self.process().directory, name, Last::Follow)?;
        let file = super::paths::found(self.io.tree.stat(&path))?.ok_or(ENOENT)?;
        self.check_permission(Some(file), libc::W_OK)?;
        Ok((file.inode, self.common_number(&path, file.inode)))
    }
}

impl Running<'_> {
    pub(super) fn listen_unix(&mut self, id: ObjectId) -> Result<()> {
        self.socket_at(id).credentials = self.own_credentials();
        let socket = self.socket_at(id).clone();
        if let Some(common) = socket.shared_as {
            let stand_in = self.machine().listen(0).or(Err(EADDRINUSE))?;
            // Nobody reaches it through the network.
            self.machine().set_private(stand_in, true);
            let listener =
                SharedListener { object: id, socket, stand_in, callers: VecDeque::new() };
            self.io.public.listeners.borrow_mut().insert(common, listener);
        }
        Ok(())
    }

    pub(super) fn close_unused_shared_listeners(&mut self) {
        let public = self.io.public.clone();
        public.listeners.borrow_mut().retain(|_, listener| {
            let object = self.io.objects.get(listener.object);
            let listens = object.is_some_and(|object| matches!(object.kind, Kind::Listener(_)));
            if !listens {
                self.machine().close_socket(listener.stand_in);
            }
            listens
        });
    }

    pub(super) fn connect_unix(&mut self, id: ObjectId, name: &str) -> Answer {
        let named = if name.starts_with('\0') {
            self.abstract_socket(id, name)
        } else {
            match self.socket_file(name)? {
                (inode, _)
                    if let Some(own) = self.named_socket(|socket| socket.file == Some(inode)) =>
                {
                    Some(own)
                }
                (_, Some(common)) => return self.connect_to_other_machine(id, common),
                (_, None) => None,
            }
        };
        let listener = named.ok_or(ECONNREFUSED)?;
        let style = self.socket_at(listener).style;
        if style != self.socket_at(id).style {
            return fail(Errno(libc::EPROTOTYPE));
        } else if style == SOCK_DGRAM {
            return unsupported("a Unix datagram socket");
        } else if !matches!(self.io.kind(listener), Kind::Listener(_)) {
            return fail(ECONNREFUSED);
        }
        let backlog = self.socket_at(listener).backlog as usize;
        if matches!(self.io.kind(listener), Kind::Listener(waiting) if waiting.len() > backlog) {
            let waits = self.io.objects[id].flags & O_NONBLOCK == 0;
            return if waits { Err(Stop::Wait(Wait::AnyObject)) } else { fail(EAGAIN) };
        }
        let socket = Socket {
            peer: self.socket_at(id).local.clone().or(Some(Address::unspecified(AF_UNIX))),
            credentials: self.own_credentials(),
            is_accepted: true,
            ..self.socket_at(listener).clone()
        };
        self.socket_at(id).credentials = self.socket_at(listener).credentials;
        let accepted = self.add_socket(Kind::Null, socket, 0);
        self.socket_at(id).peer = self.socket_at(listener).local.clone();
        self.join([id, accepted]);
        self.queue_for_accept(listener, accepted);
        Ok(0)
    }

    fn connect_to_other_machine(&mut self, id: ObjectId, common: u64) -> Answer {
        let owner = self.neighbours().find(|other| other.listeners.borrow().contains_key(&common));
        let style = self.socket_at(id).style;
        if style != SOCK_STREAM {
            return unsupported("a Unix socket of another machine that is no stream");
        }
        let owner = owner.ok_or(ECONNREFUSED)?;
        let mut listeners = owner.listeners.borrow_mut();
        let listener = listeners.get_mut(&common).expect("it was just found");
        if listener.socket.style != style {
            return fail(Errno(libc::EPROTOTYPE));
        }
        let port = self.machine().socket_state(listener.stand_in).local_port;
        let connection =
            self.machine().connect_directly(owner.machine, port).ok_or(ECONNREFUSED)?;
        listener.callers.push_back(from_afar(self.own_credentials()));
        self.socket_at(id).credentials = from_afar(listener.socket.credentials);
        self.socket_at(id).peer = listener.socket.local.clone();
        self.attach_direct_connection(id, connection);
        Ok(0)
    }

    /// Takes the connections that wait at one of the simulator's listeners, if it is such a stand-in.
    pub(super) fn accept_from_other_machines(&mut self, stand_in: SocketId) {
        let public = self.io.public.clone();
        let mut listeners = public.listeners.borrow_mut();
        for listener in listeners.values_mut().filter(|listener| listener.stand_in == stand_in) {
            while let Ok(connection) = self.machine().accept(stand_in) {
                let socket = Socket {
                    peer: Some(Address::unspecified(AF_UNIX)),
                    credentials: listener.callers.pop_front().expect("each caller leaves its own"),
                    is_accepted: true,
                    ..self.socket_at(listener.object).clone()
                };
                let accepted = self.add_socket(Kind::Null, socket, 0);
                self.attach_direct_connection(accepted, connection);
                self.queue_for_accept(listener.object, accepted);
            }
        }
    }
}

//! TCP sockets and a directory tree, for a node that stands in for an operating system.
//!
//! An ordinary handler node needs none of this. It exists so that an unmodified executable can run
//! on the same simulated network and disk, under the same faults. Only the simulator offers it.

use crate::{DiskError, File, NodeId, Span};
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::any::Any;
use core::net::Ipv4Addr;

/// How many machines a run can have. A set of them fits in 32 bits.
pub const MACHINES_MAX: u8 = 32;

/// A simulated machine's IP address, unless its system gives it another: node 0 is 10.0.0.1.
pub const fn address_of(node: NodeId) -> Ipv4Addr {
    Ipv4Addr::new(10, 0, 0, node.0 + 1)
}

/// The number under which other machines know an inode of this machine's disk.
pub const fn inode_on(keeper: NodeId, inode: u64) -> u64 {
    (keeper.0 as u64 + 1) << 32 | inode
}

/// The machine and its own number for an inode, if [`inode_on`] has made this number.
pub fn split_inode(inode: u64) -> Option<(NodeId, u64)> {
    let keeper = u8::try_from(inode >> 32).ok()?.checked_sub(1)?;
    Some((NodeId(keeper), inode & u64::from(u32::MAX)))
}

/// Which of the simulator's patches to an executable's code are in place. A program that fails with
/// all of them, and not without those that never ran, has read them as data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Patches {
    /// All of them.
    #[default]
    All,
    /// All of them, and each is noted when it runs. The process can then make only the next kind of run.
    Noting,
    /// The same, but reads of them are watched for only just after code is loaded.
    NotingBriefly,
    /// Those that were noted.
    Noted,
    /// Only those of them that reach the world. This stands for `Noted` if the others, which only
    /// count, had no effect on the run.
    Needed,
}

/// A listening socket, or one end of a connection. No ID is used twice in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub u32);

/// Why a socket call failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SocketError {
    /// Try again after [`Node::socket_ready`](crate::Node::socket_ready).
    #[error("the call would block")]
    WouldBlock,
    /// Another socket listens on the port.
    #[error("the port is in use")]
    PortInUse,
    /// Nothing listens on the port.
    #[error("connection refused")]
    Refused,
    /// The peer no longer knows the connection, or closed it with input unread.
    #[error("connection reset")]
    Reset,
    /// The peer's machine could not be reached for too long.
    #[error("connection timed out")]
    TimedOut,
    /// This end has been shut down for sending, or has sent to a peer that had closed.
    #[error("broken pipe")]
    BrokenPipe,
}

/// Who is at one end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// A process on this machine.
    Node(NodeId),
    /// One of the workload's simulated clients.
    Client(u32),
}

impl Party {
    /// Its IP address. Clients are in 10.1.0.0/16.
    pub const fn address(self) -> Ipv4Addr {
        match self {
            Party::Node(node) => address_of(node),
            Party::Client(client) => Ipv4Addr::from_bits(0x0a01_0001 + client % 0xfffe),
        }
    }
}

/// What `poll`, `getsockname` and their like report about a socket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SocketState {
    /// [`Machine::receive`] or [`Machine::accept`] would not block.
    pub readable: bool,
    /// [`Machine::send`] would not block.
    pub writable: bool,
    /// How many bytes wait to be received, or how many connections to be accepted.
    pub unread: usize,
    /// How many bytes have been sent, and have yet to arrive.
    pub undelivered: usize,
    /// The handshake has neither succeeded nor failed yet.
    pub connecting: bool,
    /// The peer will send no more than has already arrived.
    pub input_ended: bool,
    /// This end can send no more.
    pub output_ended: bool,
    /// Why the connection failed, if it did.
    pub error: Option<SocketError>,
    /// This end's port.
    pub local_port: u16,
    /// The other end and its port. A listener has none.
    pub peer: Option<(Party, u16)>,
}

/// How an idle end of a connection checks that its peer is still there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keepalive {
    /// It sends a probe once it has heard nothing for this long.
    pub idle: Span,
    /// How long it waits for the answer to each.
    pub interval: Span,
    /// The connection times out when so many in a row have had none.
    pub probes: u32,
}

/// A simulated machine. No socket call blocks: whenever a socket's state changes, the node is told
/// through [`Node::socket_ready`](crate::Node::socket_ready). Its sockets close when it dies.
pub trait Machine: crate::Scheduling {
    /// False once a fault has killed the process. Nothing that it does then has any effect.
    fn is_alive(&mut self) -> bool;

    /// How many machines the network has.
    fn machines(&self) -> usize;

    /// How many machines stood for this node before this one, and were replaced by spares.
    fn predecessors(&self) -> usize;

    /// A thread's next choice, which the search may steer. If the plan holds it back, this says how
    /// long to wait before asking again.
    fn choose(&mut self, thread: u32) -> Result<u64, Span>;

    /// Asks for this long without faults. Until those in force have ended, this says how long to wait
    /// before asking again.
    fn ask_for_quiet(&mut self, length: Span) -> Option<Span>;

    /// Keeps faults away until this caller releases them. Those in force are left to end.
    fn hold_faults(&mut self, caller: u32);

    /// Ends that caller's hold on faults. If it has none, this ends everybody's.
    fn release_faults(&mut self, caller: u32);

    /// Which version of its program the machine has installed. It is zero until an `upgrade` fault.
    fn version(&self) -> u8;

    /// This machine's value of one of the plan's settings, which a `reconfigure` fault changes.
    fn setting(&self, name: &str) -> u64;

    /// Lets the simulator's process hold this much during the run. Past that, the run is unsupported.
    fn allow_resident_bytes(&mut self, bytes: u64);

    /// Says that this event is part of a long computation, so that the limit on those applies.
    fn note_long_computation(&mut self);

    /// Which patches this run's executables are to have.
    fn patches(&self) -> Patches;

    /// Ends the run with the finding that the node took too much memory.
    fn run_out_of_memory(&mut self) -> !;

    /// Whether a process may have a descriptor of this number, which a fault may forbid.
    fn allows_descriptor(&mut self, number: usize) -> bool;

    /// The machine's disk.
    fn files(&mut self) -> Arc<dyn FileTree>;

    /// Another machine's disk, for the folders that the two share. It can be used even while that
    /// machine is off. Each change through it is durable at once, and its inodes are numbered by
    /// [`inode_on`].
    fn files_of(&mut self, keeper: NodeId) -> Arc<dyn FileTree>;

    /// A place for what an operating system keeps in memory. It outlives a process, and a power
    /// loss empties it.
    fn volatile_state(&mut self) -> &mut Option<Arc<dyn Any + Send + Sync>>;

    /// Listens on a port, or on a free one if `port` is zero.
    fn listen(&mut self, port: u16) -> Result<SocketId, SocketError>;

    /// Has a listener refuse all but its own machine, or no longer.
    fn set_private(&mut self, listener: SocketId, is_private: bool);

    /// Takes the oldest connection that waits at a listener.
    fn accept(&mut self, listener: SocketId) -> Result<SocketId, SocketError>;

    /// Begins to connect. The machine's own number means loopback, which no fault affects. A
    /// machine that does not exist refuses.
    fn connect(&mut self, to: NodeId, port: u16) -> SocketId {
        self.connect_from(None, to, port)
    }

    /// The same, from a port to which the caller has bound the socket, if it has.
    fn connect_from(&mut self, own_port: Option<u16>, to: NodeId, port: u16) -> SocketId;

    /// Connects at once and past the network, as a Unix socket in a shared folder does. No fault of
    /// the network affects the connection, and a power loss closes it. `None` if nothing listens.
    fn connect_directly(&mut self, to: NodeId, port: u16) -> Option<SocketId>;

    /// Sends as many of `bytes` as the peer has room for, and says how many that was.
    fn send(&mut self, socket: SocketId, bytes: &[u8]) -> Result<usize, SocketError>;

    /// Copies input into `buffer`, and consumes it unless `peek` is set. Zero is the end of input.
    fn receive(
        &mut self,
        socket: SocketId,
        buffer: &mut [u8],
        peek: bool,
    ) -> Result<usize, SocketError>;

    /// Ends this side's output, after all that it has sent. Input goes on.
    fn shut_down(&mut self, socket: SocketId);

    /// Has any further input reset the connection, as if the socket were closed.
    fn refuse_input(&mut self, socket: SocketId);

    /// Gives a socket up. If it has input unread, the peer sees a reset.
    fn close_socket(&mut self, socket: SocketId);

    /// Resets a connection, after what has been sent. The socket must still be closed.
    fn reset_socket(&mut self, socket: SocketId);

    /// Without this, an end that never sends never learns that its peer has lost power or is cut off.
    fn set_keepalive(&mut self, socket: SocketId, keepalive: Option<Keepalive>);

    /// Changes how long sent data may go undelivered before the connection times out.
    fn set_timeout(&mut self, socket: SocketId, timeout: Span);

    /// The ports that accepted connections hold in TIME_WAIT, each with the time that is left. They
    /// outlive a process, but not a power loss.
    fn ports_in_time_wait(&self) -> Vec<(u16, Span)>;

    /// A socket's state. No fault can strike during this call.
    fn socket_state(&self, socket: SocketId) -> SocketState;
}

/// Why a call on a path failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PathError {
    /// The path, or a directory on the way to it, does not exist.
    #[error("no such file or directory")]
    NotFound,
    /// Something has the name already.
    #[error("it exists")]
    Exists,
    /// A file was found where a directory is needed.
    #[error("not a directory")]
    NotDirectory,
    /// A directory was found where a file is needed.
    #[error("it is a directory")]
    IsDirectory,
    /// The directory has entries.
    #[error("the directory is not empty")]
    NotEmpty,
    /// A directory cannot be moved into itself, and the root cannot be moved or removed.
    #[error("invalid argument")]
    Invalid,
    /// The disk itself failed.
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// What `stat` reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    /// The inode's number, which all of a file's names share.
    pub inode: u64,
    /// Whether it is a directory.
    pub is_directory: bool,
    /// A file's length in bytes.
    pub size: u64,
    /// How many bytes it takes on the disk.
    pub room: u64,
    /// How many names it has.
    pub links: u32,
    /// What an operating system has recorded about it.
    pub attributes: Attributes,
}

/// What the disk keeps about an inode without using it. A change is durable at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Attributes {
    /// Its permissions, and its type if it is no ordinary file or directory, as in `st_mode`.
    pub mode: Option<u32>,
    /// By the wall clock, in nanoseconds.
    pub modified: Option<u64>,
    /// The installed file or directory for which it stands, by the operating system's numbering.
    pub origin: Option<u32>,
    /// Whether the contents of that origin have been put on the disk.
    pub has_own_contents: bool,
}

/// Nested directories. Paths are absolute, with no `.` or `..` in them.
///
/// A change of name is volatile until a directory that it concerns is synced. To do that, open the
/// directory and sync it like a file, with [`File::sync`] or [`Host::sync`](crate::Host::sync).
pub trait FileTree: Send + Sync {
    /// Describes a file or directory.
    fn stat(&self, path: &str) -> Result<Metadata, PathError>;

    /// The same as part of another call, so it is not traced, and no fault can strike.
    fn peek(&self, path: &str) -> Option<Metadata>;

    /// The room that is left, if the run reports that.
    fn free_bytes(&self) -> Option<u64>;

    /// Changes the attributes of an inode that is named or open, also as part of another call.
    fn change_attributes(&self, inode: u64, change: &dyn Fn(&mut Attributes));

    /// A small file's bytes, also as part of another call.
    fn peek_contents(&self, path: &str) -> Vec<u8>;

    /// Adds an empty file or directory as if it had always been there, so durably and with no
    /// fault. Its name must be free, and its directory must exist.
    fn install(&self, path: &str, is_directory: bool, attributes: Attributes);

    /// In the same way, gives its first contents to a file that has never been written.
    fn install_contents(&self, inode: u64, bytes: &[u8]);

    /// In the same way, gives a file one more name.
    fn install_link(&self, from: &str, to: &str);

    /// Opens an existing file or directory.
    fn open(&self, path: &str) -> Result<Arc<dyn File>, PathError>;

    /// Creates an empty file where there is nothing yet.
    fn create(&self, path: &str) -> Result<Arc<dyn File>, PathError>;

    /// Creates an empty directory where there is nothing yet.
    fn make_directory(&self, path: &str) -> Result<(), PathError>;

    /// Removes one of a file's names. Open handles keep working.
    fn remove_file(&self, path: &str) -> Result<(), PathError>;

    /// Removes an empty directory.
    fn remove_directory(&self, path: &str) -> Result<(), PathError>;

    /// Moves a file or directory atomically, replacing a file or an empty directory at `to`.
    fn rename(&self, from: &str, to: &str) -> Result<(), PathError>;

    /// Gives a file one more name.
    fn link(&self, from: &str, to: &str) -> Result<(), PathError>;

    /// A directory's entries, in order of name.
    fn list(&self, path: &str) -> Result<Vec<(String, Metadata)>, PathError>;
}

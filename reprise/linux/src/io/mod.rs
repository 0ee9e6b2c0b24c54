//! Descriptors, and the objects behind them.
//!
//! An *object* is what Linux calls an open file description: duplicated descriptors and forked
//! processes share one. Files and TCP connections are the simulator's. Everything that stays inside
//! a node, such as a pipe or an epoll instance, is kept here.

mod addresses;
mod channels;
mod control_messages;
mod counters;
mod descriptors;
mod files;
mod locks;
mod lookup;
mod messages;
pub(crate) mod mounts;
mod multicast;
mod neighbours;
mod netlink;
mod output;
mod overlay;
mod passing;
mod paths;
mod permissions;
mod poll;
mod quotations;
pub(crate) mod replies;
mod root_file;
mod sdk;
mod shared_mappings;
mod socket_options;
mod sockets;
mod stat;
mod syncs;
mod synthetic;
mod system_v;
mod tcp;
mod tmpfs;
mod transfer;
mod udp;
mod unix_sockets;
mod uring;

pub(crate) use files::FILE_BYTES_MAX;
pub(crate) use locks::Lock;
pub(crate) use lookup::Last;
pub(crate) use neighbours::Neighbour;
pub use sdk::SDK_OUTPUTS;
pub(crate) use shared_mappings::{MappingFault, SharedMapping};
pub(crate) use tmpfs::MOUNT_POINT;
pub(crate) use transfer::{Buffers, Transfer};
pub(crate) use uring::Work;

use crate::slab::Slab;
use crate::{Command, Image, Stream};
use reprise_host::{FileTree, Machine, NodeId, SocketId};
use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

/// A place in [`Io::objects`].
pub(crate) type ObjectId = usize;

#[derive(Clone, Copy)]
pub(crate) struct Descriptor {
    pub object: ObjectId,
    pub closes_on_exec: bool,
}

pub(crate) struct Object {
    kind: Kind,
    /// How many descriptors refer to it.
    pub references: u32,
    /// The flags of `open` that `F_GETFL` reports.
    flags: i32,
    watches: Vec<poll::Watch>,
    /// Present for a socket.
    socket: Option<Box<sockets::Socket>>,
}

enum Kind {
    /// Standard output or the like.
    Output(Stream),
    Null,
    Zero,
    Full,
    Random,
    Choices,
    ReadOnly(synthetic::ReadOnlyFile),
    File(files::OpenFile),
    Directory(paths::OpenDirectory),
    /// One end of a pipe, or of a connection between Unix sockets.
    Channel(channels::Channel),
    Counter(counters::Counter),
    Timer(counters::TimerCounter),
    /// A `signalfd`, with its set of signals.
    Signals(u64),
    /// The watches that may have events, each as an object and the descriptor that named it.
    Epoll(VecDeque<(ObjectId, i32)>),
    /// A stream socket that neither listens nor is connected.
    Unconnected,
    /// The connections that wait to be accepted.
    Listener(VecDeque<ObjectId>),
    Tcp(tcp::Connection),
    /// A UDP or netlink socket.
    Udp(udp::Inbox),
    Ring(Box<uring::Ring>),
}

/// What the machine keeps in memory from one life of the node to the next, until it loses power.
#[derive(Default)]
struct Volatile {
    boot_id: u64,
    files: Arc<tmpfs::Tmpfs>,
    segments: Mutex<system_v::Segments>,
    /// The code that the image did not have ready.
    rewritten: Mutex<crate::image::Rewritten>,
}

/// One node's objects.
pub(crate) struct Io {
    pub tree: Arc<dyn FileTree>,
    /// The same tree, for what depends on where a path is mounted.
    mounts: Arc<mounts::Mounts>,
    public: Rc<Neighbour>,
    volatile: Arc<Volatile>,
    pub objects: Slab<Object>,
    /// The objects that were passed with what the present call has read.
    arrivals: Vec<ObjectId>,
    may_have_objects_in_flight: bool,
    /// The object of each of the simulator's connections.
    connections: BTreeMap<SocketId, ObjectId>,
    /// The simulator's listener on each port. Sockets with different addresses may share one.
    listeners: BTreeMap<u16, SocketId>,
    /// The source and destination of each connection within the node, by their ports, until it arrives.
    local_routes: BTreeMap<[u16; 2], [IpAddr; 2]>,
    ports_assigned: u16,
    /// When input from another machine may next be reported.
    next_report_of_input: u64,
    /// The latest such input of each session. For a command, that from any socket counts.
    latest_replies: BTreeMap<u32, replies::Reply>,
    /// By port, the latest connection to enter TIME_WAIT.
    time_waits: BTreeMap<u16, tcp::TimeWait>,
    timers: Vec<ObjectId>,

    /// The unfinished line of each stream of output.
    lines: [Vec<u8>; 6],
    lines_begun_by: [Option<crate::kernel::ProcessId>; 6],
    sdk: sdk::SdkOutput,
    quotations: quotations::Quotations,
    /// Whether any process has had a shared mapping that it could change.
    has_writable_mappings: bool,
    /// The store that last made a page of a shared mapping watched.
    last_tracked_store: Option<shared_mappings::Instruction>,
    /// By their tokens.
    syncs: Slab<syncs::PendingSync>,
    /// By inode.
    sync_failures: BTreeMap<u64, Rc<syncs::FailureCounts>>,
    /// The latest path that led through a name which the root leaves out, until that is reported.
    pub left_out: std::cell::Cell<Option<String>>,
    /// The root's files that have several names, once one of them has been adopted.
    linked_files: std::cell::OnceCell<Vec<(String, crate::EntryId)>>,
    /// Reused for the bytes of each transfer.
    scratch: Vec<u8>,
}

impl Io {
    pub fn is_channel(&self, id: ObjectId) -> bool {
        self.objects.get(id).is_some_and(|it| matches!(it.kind, Kind::Channel(_)))
    }

    pub fn new(
        machine: &mut dyn Machine,
        node: NodeId,
        command: &Command,
        image: &Image,
        luck: u64,
    ) -> Io {
        let new = || Arc::new(Volatile { boot_id: luck, ..Volatile::default() }) as _;
        let kept = machine.volatile_state().get_or_insert_with(new);
        let volatile: Arc<Volatile> = kept.clone().downcast().expect("only this crate sets it");
        let memory = volatile.files.clone();
        let mounts = Arc::new(mounts::Mounts::new(machine, node, memory, &command.mounts, image));
        Io {
            tree: mounts.clone(),
            mounts,
            public: command.cluster.join(node),
            volatile,
            arrivals: Vec::new(),
            left_out: None.into(),
            linked_files: Default::default(),
            may_have_objects_in_flight: false,
            objects: Slab::default(),
            connections: BTreeMap::new(),
            listeners: BTreeMap::new(),
            local_routes: BTreeMap::new(),
            ports_assigned: 0,
            next_report_of_input: 0,
            latest_replies: BTreeMap::new(),
            time_waits: BTreeMap::new(),
            timers: Vec::new(),

            lines: Default::default(),
            lines_begun_by: Default::default(),
            sdk: Default::default(),
            quotations: Default::default(),
            has_writable_mappings: false,
            last_tracked_store: None,
            syncs: Slab::default(),
            sync_failures: BTreeMap::new(),
            scratch: Vec::new(),
        }
    }

    /// Stays the same until the machine loses power.
    pub fn boot_id(&self) -> u64 {
        self.volatile.boot_id
    }

    /// Adds an object to which no descriptor refers yet.
    fn add(&mut self, kind: Kind, flags: i32) -> ObjectId {
        let flags = flags & !(libc::O_CLOEXEC | libc::O_CREAT | libc::O_EXCL | libc::O_TRUNC);
        self.objects.insert(Object {
            kind,
            references: 0,
            flags,
            watches: Vec::new(),
            socket: None,
        })
    }

    #[inline]
    fn kind(&mut self, id: ObjectId) -> &mut Kind {
        &mut self.objects[id].kind
    }
}

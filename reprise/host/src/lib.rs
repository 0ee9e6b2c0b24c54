//! The interface between a node and its world.
//!
//! A [`Node`] is an event handler with no IO of its own. It is handed an [`Event`] and a [`Host`],
//! through which it reaches the network, the disk, clocks and randomness. The same node runs
//! under the real host, on sockets and files, and under the simulator.
//!
//! The crate is `no_std` so that a system written against it can be too: there, a wall-clock
//! read, a thread or a randomly keyed map does not compile.

#![cfg_attr(not(feature = "os"), no_std)]

extern crate alloc;

mod disk;
mod flow_control;
mod host;
mod machine;
mod node;
#[cfg(feature = "os")]
#[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "this is the real world")]
pub mod os;
mod scheduling;
mod site;
#[doc(hidden)]
pub mod tester;
mod time;
mod unportable;
pub mod wire;

pub use disk::{Disk, DiskError, File, check_file_name};
pub use flow_control::{CutOff, FlowControl, HALF_CLOSE_WITHIN, UNREAD_TIMEOUT, UNSENT_BYTES_MAX};
pub use host::{Host, Instruments, Job, JobHost, Level, MESSAGE_BYTES_MAX};
pub use machine::{
    Attributes, FileTree, Keepalive, MACHINES_MAX, Machine, Metadata, Party, Patches, PathError,
    SocketError, SocketId, SocketState, address_of, inode_on, split_inode,
};
pub use node::{ConnId, Event, Node, NodeId, TimerId};
pub use scheduling::{
    AccessStall, FunctionShape, IO_CALLS, Interest, Scheduling, StallSite, Visit, split_site,
};
pub use site::{BUGGIFY_MARK, HAS_HOOKS, Site, SiteKind, sites};
pub use time::{Instant, ParseSpanError, Span, WallTime};

/// What the macros expand to. Not part of the interface.
#[doc(hidden)]
pub mod private {
    pub use crate::site::{
        ASSERTIONS, Assertion, HOSTLESS_HOOK, HOSTLESS_SITES, MARGINS, NoHost, Reached, SITES,
    };
    pub use linkme;
}

//! The calls that a node can make: clocks, timers, the network, the disk and background work.

use crate::site::{Assertion, Reached};
use crate::tester;
use crate::{
    ConnId, Disk, DiskError, File, FlowControl, Instant, Machine, NodeId, Site, Span, TimerId,
    WallTime,
};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::any::Any;
use core::fmt;
use core::panic::Location;

/// The longest message that [`Host::send`] delivers.
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// A node's only access to the outside world. In simulation, the process may be paused or killed at
/// any of these calls.
///
/// A node that must cope with full links and slow clients also has the calls of [`FlowControl`].
///
/// No method has a default, so none can be added without its simulation.
pub trait Host: Instruments + FlowControl {
    /// The monotonic clock. It never goes back, but may run up to 1% fast or slow.
    fn now(&mut self) -> Instant;

    /// The wall clock.
    fn wall_time(&mut self) -> WallTime;

    /// 64 random bits.
    fn random(&mut self) -> u64;

    /// Asks for [`Event::Timer`](crate::Event::Timer) once `after` has passed on the monotonic
    /// clock, or somewhat later. This replaces any earlier request for the same timer.
    fn set_timer(&mut self, timer: TimerId, after: Span);

    /// Sends a message to a peer, never to oneself. It may be lost, delayed, repeated, reordered
    /// or corrupted, and may reach a later process on that machine. One that is longer than
    /// [`MESSAGE_BYTES_MAX`] is always lost.
    fn send(&mut self, to: NodeId, bytes: &[u8]);

    /// Opens a TCP connection to a peer, which can be written to at once. The peer gets
    /// [`Event::Opened`](crate::Event::Opened), and from then on both ends use it like a client's.
    /// If it is refused, reset or timed out, [`Event::Closed`](crate::Event::Closed) follows. An
    /// end that sends nothing may never learn that the other machine lost power.
    ///
    /// `None` means that this host has no such connections.
    fn connect(&mut self, to: NodeId) -> Option<ConnId>;

    /// The node at the other end of an open connection, or `None` if that is a client.
    fn peer(&mut self, conn: ConnId) -> Option<NodeId>;

    /// Queues bytes on a connection. Ignored if the connection is gone.
    fn write(&mut self, conn: ConnId, bytes: &[u8]);

    /// Closes a connection once its queued bytes are sent. No more events arrive for it.
    fn close(&mut self, conn: ConnId);

    /// The data directory.
    fn disk(&mut self) -> Arc<dyn Disk>;

    /// The machine's *seat*: a few bytes that are kept apart from the data directory, and outlast its
    /// loss or rollback. They are empty on a machine that has written none, such as a spare, and if they
    /// are found to be damaged or copied. Read them at boot, before any [`JobHost::write_seat`].
    fn read_seat(&mut self) -> Result<Vec<u8>, DiskError>;

    /// Syncs `file` in the background and answers with [`Event::Synced`](crate::Event::Synced).
    /// Only changes made before this call are sure to be covered.
    fn sync(&mut self, file: &Arc<dyn File>, token: u64);

    /// Writes `bytes` at `offset` and then syncs, both in the background. The answer is that of
    /// [`Host::sync`], with the error of either. Until then the write may not have been made:
    /// the file's size, reads and other syncs may lack it, later writes may overtake it, and a crash
    /// of the process may lose it.
    fn write_and_sync(&mut self, file: &Arc<dyn File>, offset: u64, bytes: &[u8], token: u64);

    /// Runs `job` off the event loop and answers with [`Event::JobDone`](crate::Event::JobDone).
    fn spawn(&mut self, job: Job);

    /// Runs an *IO task*: a job that makes a few disk calls on a handler's behalf and computes
    /// little. Unlike [`Host::spawn`], it takes only as long as those calls do, and never queues
    /// behind other jobs.
    fn spawn_io(&mut self, job: Job);

    /// Sockets and nested directories, which only the simulator offers.
    fn machine(&mut self) -> Option<&mut dyn Machine>;

    /// Ends the process on purpose, to be restarted by its supervisor. On a real host it never
    /// returns. In the simulator the handler runs on, but nothing that it does from here has any effect,
    /// and a panic only ends it.
    fn exit(&mut self, reason: fmt::Arguments<'_>);
}

/// Blocking work, such as a checkpoint.
///
/// A job must own what it changes: move that in, and hand it back in the output. The simulator
/// runs a job at a random moment between its spawning and its answer, and can cut it short at any
/// disk call, but does not interleave it with handlers. Mutable state shared with them would hide
/// races.
pub type Job = Box<dyn FnOnce(&mut dyn JobHost) -> Box<dyn Any + Send> + Send>;

/// What a running job can use.
pub trait JobHost: Instruments {
    /// The data directory.
    fn disk(&mut self) -> Arc<dyn Disk>;

    /// Replaces the [seat](Host::read_seat), durably and all at once. After a crash or an error it has
    /// either its old bytes or these. Only one job may write it at a time.
    fn write_seat(&mut self, bytes: &[u8]) -> Result<(), DiskError>;
}

/// How much a log line matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    /// A change of state that an operator may want to follow.
    Info,
    /// Something is wrong, and the node is coping.
    Warn,
}

/// Logging and the hooks for testing. Apart from `log`, use them through
/// [`sometimes!`](crate::sometimes), [`buggify!`](crate::buggify), [`always!`](crate::always) and
/// [`emit!`](crate::emit). By default they do nothing, unless the process is an executable
/// in the simulator, and was compiled with its hooks.
pub trait Instruments {
    /// Records a line for operators, and for the trace.
    #[track_caller]
    fn log(&mut self, level: Level, message: fmt::Arguments<'_>);

    /// Counts a hit of a probe.
    fn probe(&mut self, site: &'static Site) {
        tester::reach(Reached::Site(site));
    }

    /// Whether a buggify site fires this time.
    fn buggify(&mut self, site: &'static Site) -> bool {
        tester::reach(Reached::Site(site)) == Some(true)
    }

    /// Passes an event to the simulation's checks.
    fn emit(&mut self, _event: &dyn Any) {}

    /// Reports how far the node is from breaking a rule; see [`margin!`](crate::margin).
    fn margin(&mut self, name: &'static str, value: u64) {
        tester::reach(Reached::Margin(name, value));
    }

    /// Notes that an `always!` was reached, and true.
    #[doc(hidden)]
    fn held(&mut self, assertion: &'static Assertion) {
        tester::reach(Reached::Held(assertion));
    }

    /// Reports a broken invariant.
    #[track_caller]
    fn violated(&mut self, invariant: &'static str) {
        let is_reported = tester::reach(Reached::Violated(invariant, Location::caller())).is_some();
        assert!(is_reported, "invariant broken: {invariant}");
    }
}

//! Runs unmodified x86-64 Linux executables as nodes of the simulator.
//!
//! Each node gets its own copy of its program, in the simulator's process. The program runs
//! natively, and this crate plays its kernel. A [`Process`] is an ordinary
//! [`Node`](reprise_host::Node): its network, disk, clocks and randomness are the simulator's, and
//! so are its faults.
//!
//! - `loader` rewrites an executable so that its system calls and atomic instructions come here.
//! - `memory` lays out each process's address space.
//! - `kernel` runs threads as coroutines, and answers calls about threads, signals, time and memory.
//! - `io` answers calls about descriptors: files, sockets, pipes and polling.
//! - `root` has the installed files that lie beneath each node's disk.
//! - `sys` holds all the `unsafe` code.

mod cluster;
mod errno;
mod image;
mod io;
mod kernel;
mod loader;
mod log_line;
mod memory;
mod process;
mod report;
mod root;
mod slab;
mod sys;

pub use cluster::{Balancer, Cluster, HostName, Named, Subnet};
pub use image::Image;
pub use io::SDK_OUTPUTS;
pub use io::mounts::Mount;
pub use io::replies::Reply;
pub use kernel::hooks::{AnswerHook, HookCall};
pub use kernel::tester_calls::{PROBE_COMMAND, SDK_LIBRARY, STOP_FAULTS_COMMAND};
pub use kernel::{User, interpreter_of, signal_number};
pub use loader::{Dependencies, LoadError, dependencies, rewrite};
pub use log_line::{is_rust_panic, readable_line};
pub use memory::{from_bytes, raw_bytes};
pub use process::{Command, Process, Spawn};
pub use report::{Frame, HISTORY_PREFIX, LongComputation, Origin, Report, Stack, Stream, Writer};
pub use root::{Branch, Entry, EntryId, Roots, Table, Tree, TreeError};
pub use sys::check_address_layout;

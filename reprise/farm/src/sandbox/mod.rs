//! Runs an uploaded build so that it can compute, talk to its driver, and do nothing else.
//!
//! The driver starts itself again as a launcher, which gives up its privileges, sets limits,
//! installs a seccomp filter and becomes the build. The filter is a short list of allowed calls,
//! none of which takes a path, makes a socket or names another process. So the sandbox needs no
//! namespaces, no Landlock and no other program, and is the same for root and for anyone else.
//!
//! What the kernel cannot limit, the [`Sandbox`] watches from outside: time, and threads.

mod filter;
mod launcher;
mod process;

pub use launcher::launch_if_asked;
pub use process::{CannotConfine, Sandbox, Timeouts};

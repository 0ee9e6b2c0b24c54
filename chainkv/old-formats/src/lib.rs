//! Reads the data directories and backups that earlier versions wrote, so that the store itself
//! knows only the present engine and frames.
//!
//! | Data | What becomes of it |
//! |---|---|
//! | Format 1 | It does not say which history it holds. An operator picks one [`OldReplica`], and converts it. |
//! | Format 2 | [`upgrade`] rewrites its checkpoint in place, and any log files left from format 1. A backup is converted as it is restored. |
//! | Formats 3 and 4 | The store reads them as they are; see `storage/format_4.rs` in `chainkv-core`. |
//! | What formats 2 to 4 knew of machines | It becomes each machine's [`first_seat`]. |

mod layouts;
mod log;
mod pages;
mod planned_stop;
mod replica;
mod seat;
mod segment;
mod state;
mod upgrade;

pub use replica::{OldReplica, Relation, is_old};
pub use seat::{Notes, first_seat};
pub use upgrade::upgrade;

use chainkv_core::engine::StorageError;

fn unknown(what: &str) -> StorageError {
    StorageError::Foreign(format!("{what} is of a later format; nothing was changed"))
}

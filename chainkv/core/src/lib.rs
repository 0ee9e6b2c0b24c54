//! chainkv: five replicas in one chain, with lease reads and no outside coordinator.
//!
//! This crate makes every decision and does no IO, so the code that the simulator tests is the code
//! that serves. A [`Replica`] has three layers, each of which uses only those listed after it:
//!
//! - `gateway` speaks the Redis protocol to clients, and routes and retries for them;
//! - `protocol` replicates the log, serves reads, changes the chain and catches nodes up;
//! - `storage` keeps the log, applies it, checkpoints it and recovers it.
//!
//! The other modules hold what those share, and a test keeps all of them free of cycles.
//! Each chain belongs to an *epoch*, which begins with a START entry in the log.
//! `docs/chainkv/protocol.md` explains why the protocol is correct.

#![no_std]

extern crate alloc;

mod backup;
mod chain;
mod check_event;
pub mod codec;
mod command;
mod config;
mod constants;
mod deadlines;
mod download;
pub mod engine;
mod entry;
mod gateway;
mod history;
mod io;
mod lineage;
mod links;
mod message;
mod processes;
mod protocol;
mod quorum;
mod replica;
mod seat;
mod settings;
mod storage;
mod streams;
mod window;

pub use backup::Backup;
pub use chain::{BootId, Chain, Epoch, Member, Position, Route};
pub use check_event::CheckEvent;
pub use command::{Command, Condition, Reply};
pub use config::{Config, Secrets};
pub use constants::NODES;
pub use entry::{Entry, RequestId};
pub use history::{History, Mark};
pub use io::Timer;
pub use lineage::{Ancestor, Lineage, LineageId};
pub use message::{
    Counts, Delays, Message, Rates, ReadId, ReadMode, Refusal, Slowness, Status, WIRE_VERSION,
};
pub use processes::Processes;
pub use protocol::{Role, Wait};
pub use quorum::{NoQuorum, Quorum, find_quorum, next_era};
pub use replica::Replica;
pub use seat::{Origin, Roll, Seat};
pub use settings::{SettingError, SettingInfo, Settings};
pub use storage::{
    BackupError, Batch, Contents, DISK_VERSION, Lane, Provenance, Recovered, SegmentFormat,
    Session, Summary, import, import_checkpoint, is_backup, is_half_restored, mark_damaged,
    recover, restore, salvage, segment_number, verify_backup,
};

use storage::job;

//! What a system implements, and what it is handed.

mod clients;
mod inspector;
mod keys;
mod machines;
mod os_calls;
mod runbook;
mod service;
mod system;
mod watcher;

pub use clients::{Answer, Arrival, ClientEvent, Clients, Directed, Rng};
pub use inspector::{Damage, DamageKind, DiskWork, FiredFault, Inspector, Observation};
pub use keys::KeyDistribution;
pub use machines::{Conversation, InitialEntry, Machines, fill_in_settings};
pub use os_calls::{EntropyUsed, OsCalls, OsShim};
pub use runbook::{AllowedLoss, BegunStep, Errand, Finished, Stage, Step, Tool, Whom};
pub use service::{AVAILABILITY, Operation, Service, ServiceLimits, Tolerance};
pub use system::{Setup, Spec, Survival, System};
pub use watcher::{Condition, DiskPoint, Handler, LogSource, StackSource, Watcher};

//! What a system implements, and what it is handed.

mod clients;
mod inspector;
mod keys;
mod machines;
mod reaches;
mod system;
mod watcher;

pub use clients::{Answer, Arrival, ClientEvent, Clients, Dice, Directed};
pub use inspector::{Damage, DamageKind, DiskWork, Inspector, Observation, Strike};
pub use keys::KeyDistribution;
pub use machines::{InitialEntry, Machines};
pub use reaches::{Drawn, Reaches, StandIn};
pub use system::{Setup, Spec, Survival, System};
pub use watcher::{Condition, Describe, DiskPoint, Handler, LogSource, StackSource, Watcher};

//! What chainkv promises its clients, as one sequential machine. It shares no code with the store,
//! so that a mistake there is not repeated here.

mod command;
mod key;
mod spec;
mod value;

pub use command::{Command, Condition, Reply, TransferId, Word};
pub use key::{GROUP, Key, Keys, Space};
pub use spec::KeyValue;
pub use value::{UNIQUE_BYTES, Value, parse_integer, push_integer};

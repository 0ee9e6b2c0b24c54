//! What an operator can tune. No setting affects safety, and nodes need not agree on them.

use alloc::string::String;

/// One setting's name and limits.
#[derive(Clone, Copy, Debug)]
pub struct SettingInfo {
    /// The field of [`Settings`].
    pub name: &'static str,
    /// Its value in production unless changed.
    pub default: u64,
    /// The least legal value.
    pub min: u64,
    /// The greatest legal value.
    pub max: u64,
}

/// A setting that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum SettingError {
    /// The name is not in [`Settings::ALL`].
    #[error("there is no setting called `{0}`")]
    Unknown(String),
    /// The value is outside the limits.
    #[error("setting `{}` must be from {} to {}", .0.name, .0.min, .0.max)]
    OutOfRange(SettingInfo),
}

macro_rules! settings {
    ($($(#[$doc:meta])+ $name:ident = $default:expr, $min:expr, $max:expr;)+) => {
        /// Sizes and timeouts. Together they bound a replica's memory, whatever its data's size.
        #[derive(Clone, Copy, Debug)]
        pub struct Settings {
            $($(#[$doc])+ pub $name: u64,)+
        }

        impl Default for Settings {
            fn default() -> Settings {
                Settings { $($name: $default,)+ }
            }
        }

        impl Settings {
            /// Every setting.
            pub const ALL: &[SettingInfo] = &[
                $(SettingInfo { name: stringify!($name), default: $default, min: $min, max: $max },)+
            ];

            /// A setting by name.
            pub fn field(&mut self, name: &str) -> Option<&mut u64> {
                match name {
                    $(stringify!($name) => Some(&mut self.$name),)+
                    _ => None,
                }
            }
        }
    };
}

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

// Each line gives the default, the least and the greatest value.
settings! {
    /// Applied log that triggers a checkpoint. Up to four times this much is held in memory.
    checkpoint_bytes = 32 * MIB, KIB, 4 * GIB;
    /// Changed keys that trigger a checkpoint too. Each costs some 300 bytes, however small it is.
    checkpoint_keys = 1 << 18, 16, 1 << 26;
    /// The engine's cache of data, indexes and filters. With a hundredth of the data's size, a key
    /// that is not cached takes one read.
    cache_bytes = 128 * MIB, 16 * KIB, 1024 * GIB;
    /// The size of the engine's files while the data fills 32 to 256 of them. It scales with the data
    /// outside that range.
    table_bytes = 2 * MIB, 256, GIB;
    /// How many times larger each level of the engine is than the one before.
    level_ratio = 8, 2, 16;
    /// From this size the data counts as large: a new chain keeps the tail, whose cache is warm.
    background_bytes = 128 * MIB, 0, u64::MAX >> 1;
    /// The size at which a new log file is begun.
    segment_bytes = 16 * MIB, KIB, GIB;
    /// Checkpointed log that is kept so that an absent node can catch up without a snapshot. This is
    /// over an hour of 24,000 writes a second. Beyond 256 MiB, at most a quarter of the data's size is kept.
    log_retain_bytes = 12 * GIB, 0, 64 * GIB;
    /// Further log that is kept while a peer is being rebuilt, for it to go on from. The node that it
    /// is copying from keeps all that it needs.
    log_pin_bytes = 8 * GIB, 0, 1024 * GIB;
    /// The time in which a node reads all its data again, to find damage. It takes longer rather than
    /// read over 32 MiB a second. With zero it never does.
    scrub_ms = 3_600_000, 0, 1 << 40;
    /// Uncommitted entries beyond which requests wait at the head.
    window_entries = 256, 1, 4096;
    /// The size at which a message to a node that is catching up is cut off.
    chunk_bytes = MIB, 256, 8 * MIB;
    /// Requests that a node has in flight for its clients, for writes, and for each read mode's reads of keys and of ranges.
    lanes = 4, 1, 64;
    /// The most keys in a request made of several commands.
    request_keys = 512, 1, 512;
    /// How long a node retries a client's command. The answer comes up to half a second later, and
    /// should beat the five seconds after which redis-py sends the command again.
    request_timeout_ms = 4_250, 500, 60_000;
    /// How long it waits between those tries.
    retry_ms = 500, 100, 2_000;
    /// Open client connections beyond which new ones are refused.
    connections_max = 4_096, 1, 1_000_000;
    /// Memory for clients' unanswered commands. Pushing back begins at a quarter of it.
    client_bytes = 128 * MIB, 8 * MIB, 64 * GIB;
    /// Unread replies at which a connection's commands wait, while it can borrow from the shared pool.
    unread_bytes = 16 * MIB, 1, 64 * MIB;
    /// The part of those that is its own, whatever other clients leave unread.
    unread_own_bytes = 64 << 10, 1, MIB;
    /// The silence after which a peer is taken for dead.
    silence_ms = 1_250, 750, 10_000;
    /// How long a chain may go without committing what it holds.
    stall_ms = 2_000, 750, 20_000;
    /// A node is left out of the chain while its syncs take this much longer than four times the
    /// usual node's. Other times have multiples of it, and it is the length of a heat of pings.
    slow_ms = 25, 5, 60_000;
    /// The most entries that a node may lack and still be put in a new chain.
    join_lag_entries = 256, 0, 1_000_000;
}

impl Settings {
    /// Changes one setting by name.
    pub fn set(&mut self, name: &str, value: u64) -> Result<(), SettingError> {
        let info = Settings::ALL.iter().find(|info| info.name == name);
        let (info, field) = info.zip(self.field(name)).ok_or(SettingError::Unknown(name.into()))?;
        if !(info.min..=info.max).contains(&value) {
            return Err(SettingError::OutOfRange(*info));
        }
        *field = value;
        Ok(())
    }
}

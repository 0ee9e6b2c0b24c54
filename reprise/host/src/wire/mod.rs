//! A format for systems that have none of their own: any `serde` value as one checksummed frame.
//!
//! A host corrupts messages, splits streams anywhere and tears unsynced writes. One frame answers
//! all three: [`decode`] a message, feed a stream to an [`Inbox`], and read a log with
//! [`decode_next`] until it stops.
//!
//! ```
//! let mut bytes = reprise_host::wire::encode(&("append", 7));
//! assert_eq!(reprise_host::wire::decode(&bytes), Some(("append", 7)));
//! bytes[13] ^= 1;
//! assert_eq!(reprise_host::wire::decode::<(&str, i32)>(&bytes), None);
//! ```

mod frame;
mod inbox;

pub use frame::{decode, decode_next, encode};
pub use inbox::{Garbled, Inbox};

//! chainkv's storage engine: redb, over a file in which every byte read is verified.
//!
//! redb trusts what it reads, so one flipped bit can give a wrong answer or a panic. It is
//! therefore handed a virtual file, whose pages are checked against a tree of checksums:
//!
//! ```text
//! database    Engine, on redb
//! view        View, on redb
//! runs        a large state's newer changes, kept beside its tree; with `filter` and `merge`
//! pages       the file that redb sees; turns redb's commits into ours
//! unwritten   a large checkpoint's pages, gathered to be written in order
//! checksums   a copy-on-write tree with a checksum for every page
//! header      the root of that tree and redb's own header, in two copies
//! layout      where all of these lie in the real file
//! ```
//!
//! The crate starts no thread, reads no clock and draws no random number, so the same calls
//! always make the same disk operations.

mod checksums;
mod database;
mod filter;
mod header;
mod layout;
mod merge;
mod pages;
mod runs;
mod unwritten;
mod view;

pub use database::open;

//! The table that says which thread holds each of a Rust program's mutexes.
//!
//! Rust's `Mutex` is one 32-bit word that does not name its owner, and without owners a deadlock
//! cannot be told from a long wait. So whenever a thread takes such a word from zero, its stub notes
//! the word's address and the thread's stack pointer here. The table follows the program's own data.
//! Words whose addresses end in the same 16 bits share an entry, and the later one wins.

use super::elf::Elf;
use super::functions::{Function, Functions};

const TABLE_BYTES: u64 = 2 << 16;

/// Whether this is the function in which a thread waits for a Rust mutex.
pub(super) fn is_slow_path(function: &Function) -> bool {
    function.name.is_some_and(|name| name.contains("5Mutex14lock_contended"))
}

/// Makes room for the table in a file that needs one, and returns its address.
pub(super) fn add_table(elf: &mut Elf, functions: &Functions) -> Option<u64> {
    let table = Some(elf.span.end).filter(|&end| end == elf.writable.end)?;
    functions.0.iter().any(is_slow_path).then(|| {
        (elf.span.end, elf.writable.end) = (table + TABLE_BYTES, table + TABLE_BYTES);
        table
    })
}

/// The address of a word's entry: the low halves of the taker's stack pointer and of the word's
/// address.
pub(crate) fn entry(table: u64, word: u64) -> u64 {
    table + 2 * (word & 0xffff)
}

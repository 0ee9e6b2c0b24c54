//! Every connection of a run, by number.
//!
//! A client that connects for each request makes millions in a long run, and they count towards the
//! run's limit on memory. One vector would need three times their size whenever it doubled.

use super::Connection;
use std::ops::{Index, IndexMut};

const CHUNK: usize = 1 << 12;

#[derive(Default)]
pub(super) struct Table {
    chunks: Vec<Vec<Connection>>,
}

impl Table {
    /// Adds a connection, and returns its number.
    pub fn push(&mut self, connection: Connection) -> usize {
        if self.chunks.last().is_none_or(|chunk| chunk.len() == CHUNK) {
            self.chunks.push(Vec::new());
        }
        let last = self.chunks.len() - 1;
        self.chunks[last].push(connection);
        last * CHUNK + self.chunks[last].len() - 1
    }

    #[inline]
    pub fn get(&self, number: usize) -> Option<&Connection> {
        self.chunks.get(number / CHUNK)?.get(number % CHUNK)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Connection> {
        self.chunks.iter_mut().flatten()
    }
}

impl Index<usize> for Table {
    type Output = Connection;

    #[inline]
    fn index(&self, number: usize) -> &Connection {
        &self.chunks[number / CHUNK][number % CHUNK]
    }
}

impl IndexMut<usize> for Table {
    #[inline]
    fn index_mut(&mut self, number: usize) -> &mut Connection {
        &mut self.chunks[number / CHUNK][number % CHUNK]
    }
}

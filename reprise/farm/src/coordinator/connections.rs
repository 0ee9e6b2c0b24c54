//! Who holds a coordinator's connections, and which to close when there is no room for another, or
//! for another answer.
//!
//! A new connection is always let in, since only its request can show whether it has a token.

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::response::Response;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tokio::sync::oneshot;

/// The memory for answers that their clients have yet to read. One answer alone may be larger.
const UNREAD_BYTES_MAX: usize = 256 << 20;
/// An answer of this size goes straight into the kernel's buffer, and is not counted.
const SMALL_ANSWER_BYTES: u64 = 8 << 10;

tokio::task_local! {
    /// The connection whose request is being answered.
    static CURRENT: Place;
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Holder {
    /// It has shown no token yet.
    Stranger(IpAddr),
    /// The name of the token that it showed last.
    Known(String),
}

pub(super) struct Connections {
    capacity: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    accepted: u64,
    holders: HashMap<u64, Holder>,
    /// Each holder's connections, the oldest first. Dropping a sender closes its connection.
    held: HashMap<Holder, BTreeMap<u64, oneshot::Sender<()>>>,
    strangers: usize,
    /// The size of the answers that each connection has yet to send.
    unread: BTreeMap<u64, usize>,
}

struct Place(Arc<Connections>, u64);

/// An answer that counts against its connection until it has been sent.
struct Unread(Arc<Connections>, u64, Bytes);

impl Connections {
    pub fn new(capacity: usize) -> Arc<Connections> {
        Arc::new(Connections { capacity, table: Mutex::default() })
    }

    /// Makes room for a connection. The result serves it, until it ends or must give way.
    pub fn admit<F: Future<Output = ()>>(
        self: &Arc<Self>,
        from: IpAddr,
        serve: F,
    ) -> impl Future<Output = ()> + use<F> {
        let (mut table, (keep, closed)) = (self.table(), oneshot::channel());
        if table.holders.len() >= self.capacity {
            // A quarter is left to strangers, so that a new connection has time to show its token.
            let of_strangers = table.strangers > self.capacity / 4;
            table.close_one(of_strangers);
        }
        table.accepted += 1;
        let number = table.accepted;
        table.insert(number, Holder::Stranger(from), keep);
        CURRENT.scope(Place(Arc::clone(self), number), async {
            futures_util::future::select(std::pin::pin!(serve), closed).await;
        })
    }

    pub fn is_full(&self) -> bool {
        self.table().holders.len() >= self.capacity
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Notes that the current request has shown the token with this name.
pub(super) fn vouch_for(name: &str) {
    let _ = CURRENT.try_with(|Place(connections, number)| {
        let mut table = connections.table();
        if let Some(keep) = table.remove(*number) {
            table.insert(*number, Holder::Known(name.into()), keep);
        }
    });
}

/// Counts an answer that is whole in memory, and makes room for it.
pub(super) async fn count_answer(response: Response) -> Response {
    if response.body().size_hint().exact().is_none_or(|size| size <= SMALL_ANSWER_BYTES) {
        return response;
    }
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.expect("it is in memory");
    let counted = CURRENT.try_with(|Place(connections, number)| {
        connections.table().add_answer(*number, bytes.len());
        Bytes::from_owner(Unread(Arc::clone(connections), *number, bytes.clone()))
    });
    Response::from_parts(head, Body::from(counted.unwrap_or(bytes)))
}

impl Table {
    /// If there is no room for it, whoever has left most unread loses the oldest of those answers.
    fn add_answer(&mut self, number: u64, bytes: usize) {
        while self.unread.values().sum::<usize>() + bytes > UNREAD_BYTES_MAX {
            let mut totals = HashMap::new();
            for (connection, bytes) in &self.unread {
                totals.entry(self.holders.get(connection)).or_insert((0, *connection)).0 += bytes;
            }
            let Some((_, oldest)) = totals.into_values().max() else { break };
            self.unread.remove(&oldest);
            self.remove(oldest);
        }
        *self.unread.entry(number).or_default() += bytes;
    }

    /// Closes the oldest connection of whoever has most.
    fn close_one(&mut self, of_strangers: bool) {
        let holders = self.held.iter().filter(|(holder, _)| holder.is_stranger() == of_strangers);
        let oldest = holders.filter_map(|(_, held)| Some((held.len(), *held.keys().next()?)));
        if let Some((_, number)) = oldest.max_by_key(|&(count, it)| (count, std::cmp::Reverse(it)))
        {
            self.remove(number);
        }
    }

    fn insert(&mut self, number: u64, holder: Holder, keep: oneshot::Sender<()>) {
        self.strangers += usize::from(holder.is_stranger());
        self.held.entry(holder.clone()).or_default().insert(number, keep);
        self.holders.insert(number, holder);
    }

    fn remove(&mut self, number: u64) -> Option<oneshot::Sender<()>> {
        let holder = self.holders.remove(&number)?;
        self.strangers -= usize::from(holder.is_stranger());
        let held = self.held.get_mut(&holder)?;
        let keep = held.remove(&number);
        if held.is_empty() {
            self.held.remove(&holder);
        }
        keep
    }
}

impl Holder {
    fn is_stranger(&self) -> bool {
        matches!(self, Holder::Stranger(_))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.table().remove(self.1);
    }
}

impl AsRef<[u8]> for Unread {
    fn as_ref(&self) -> &[u8] {
        &self.2
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        let Unread(connections, number, answer) = self;
        let unread = &mut connections.table().unread;
        if let Some(bytes) = unread.remove(number).filter(|&bytes| bytes > answer.len()) {
            unread.insert(*number, bytes - answer.len());
        }
    }
}

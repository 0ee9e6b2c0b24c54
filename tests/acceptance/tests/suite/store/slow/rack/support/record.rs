//! What the clients sent and got, and when they were served.

use super::*;
pub use acceptance::store::record::Mode;
use acceptance::support::redis::encode;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

pub const NEVER: f64 = f64::INFINITY;

/// In a record, those of one pipeline follow each other.
#[derive(Clone)]
pub struct Op {
    pub connection: u64,
    pub node: usize,
    pub mode: Mode,
    /// Whether it was sent after the load had ended, to see what is left.
    pub is_final: bool,
    pub sent: f64,
    pub answered: f64,
    /// Since the connection's previous reply, or since it was sent.
    pub waited: f64,
    /// The same for a `READMODE` that went just before it, or zero.
    pub mode_waited: f64,
    pub request: Request,
    pub reply: Reply,
}

impl Op {
    pub fn verb(&self) -> &str {
        &self.request.commands[0][0]
    }

    pub fn key(&self) -> &str {
        &self.request.commands[0][1]
    }

    pub fn is_write(&self) -> bool {
        self.request.is_multi || !self.only_reads()
    }

    pub fn only_reads(&self) -> bool {
        self.request.commands.iter().all(|it| ["GET", "MGET", "EXISTS", "SCAN"].contains(&&*it[0]))
    }

    pub fn is_within(&self, began: f64, ended: f64) -> bool {
        began < self.sent && self.answered < ended
    }

    /// Replaces long values by their beginning, length and hash, to keep the record small.
    pub(super) fn shorten(&mut self) {
        fn text(it: &mut String) {
            if it.len() > 100 {
                let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(&it);
                *it = format!("{it:.30}#{}#{hash:x}", it.len());
            }
        }
        fn reply(it: &mut Reply) {
            match it {
                Reply::Bulk(Some(value)) => text(value),
                Reply::Array(parts) => parts.iter_mut().for_each(reply),
                _ => {}
            }
        }
        self.request.commands.iter_mut().flatten().for_each(text);
        reply(&mut self.reply);
    }
}

impl std::fmt::Display for Op {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Op { node, mode, sent, answered, request, reply, .. } = self;
        let words = request.commands.iter().flat_map(|it| it.iter().take(7));
        let words = String::from_iter(words.map(|it| format!("{it:.24} ")));
        let reply = format!("{reply:?}");
        write!(f, "[{words:.120}gave {reply:.90}, n{node} {mode:?}, {sent:.3} to {answered:.3}]")
    }
}

impl Client {
    /// Sends the requests as one pipeline, in that read mode.
    pub fn exchange(&mut self, mode: Mode, requests: Vec<Request>) -> Vec<Op> {
        let is_new_mode = self.mode != Some(mode);
        let mut bytes =
            if is_new_mode { encode(&["READMODE", &format!("{mode:?}")]) } else { vec![] };
        for Request { commands, is_multi } in &requests {
            let [begin, end] = ["MULTI", "EXEC"].map(|it| is_multi.then(|| encode(&[it])));
            let all = begin.into_iter().chain(commands.iter().map(|it| encode(it))).chain(end);
            all.for_each(|it| bytes.extend_from_slice(&it));
        }
        let (connection, node, sent) = (self.id, self.node, now());
        self.converse(&bytes, |client| {
            let mut heard_at = sent;
            if is_new_mode {
                // After `UNKNOWN` it waits for a chain, and may fail.
                if client.receive().code() != Some("UNAVAILABLE") {
                    client.mode = Some(mode);
                }
                heard_at = now();
            }
            let (mode, mut mode_waited) = (client.mode.unwrap_or(Mode::Auto), heard_at - sent);
            let finish = |request| {
                let (reply, answered) = (client.reply_to(&request), now());
                let waited = answered - std::mem::replace(&mut heard_at, answered);
                Op {
                    connection,
                    node,
                    mode,
                    is_final: false,
                    sent,
                    answered,
                    waited,
                    mode_waited: std::mem::take(&mut mode_waited),
                    request,
                    reply,
                }
            };
            requests.into_iter().map(finish).collect()
        })
    }

    fn reply_to(&mut self, request: &Request) -> Reply {
        let mut surprise = None;
        for _ in (0..=request.commands.len()).filter(|_| request.is_multi) {
            match self.receive() {
                Reply::Status(it) if it == "OK" || it == "QUEUED" => {}
                it if matches!(it.code(), Some("UNAVAILABLE" | NO_REPLY)) => {}
                it => surprise = Some(Reply::Error(format!("GARBLED before EXEC: {it:?}"))),
            }
        }
        surprise.unwrap_or(self.receive())
    }
}

/// When commands of one kind succeeded.
pub struct Progress(Vec<f64>);

impl Progress {
    pub fn of(ops: &[Op], is_wanted: impl Fn(&Op) -> bool) -> Progress {
        let done = ops.iter().filter(|op| !op.reply.is_error() && is_wanted(op));
        let mut times = Vec::from_iter(done.map(|op| op.answered));
        times.sort_by(f64::total_cmp);
        Progress(times)
    }

    pub fn between(&self, began: f64, ended: f64) -> &[f64] {
        let [first, last] = [began, ended].map(|time| self.0.partition_point(|it| *it <= time));
        &self.0[first..last]
    }

    /// No time without a success may be longer than `limit`.
    pub fn expect_stops_within(&self, limit: f64, episode: &Episode) {
        let Episode { name, began, ended, .. } = episode;
        let times = [&[*began], self.between(*began, *ended), &[*ended]].concat();
        let gaps = times.windows(2).map(|pair| (pair[1] - pair[0], pair[0]));
        let (took, since) = gaps.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap();
        expect_within(limit, since, took, format_args!("{name}: the longest stop of writes"));
    }
}

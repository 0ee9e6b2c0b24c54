//! Which write each read saw, and the anomalies that need no cycle.

use crate::grammar::{BRACKETS, Kind, NIL, Step, Verb, WriteId};
use crate::history::{CallId, Word};
use crate::report::{Checked, Failure};
use crate::run::Run;
use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use std::borrow::Cow;

const INTERNAL: &str = "internal inconsistency";
const INTERMEDIATE: &str = "intermediate read (G1b)";
const INCOMPATIBLE: &str = "incompatible order";
/// A read with one of these fits no version, so whatever else it shows is lost with it.
pub const SPOILS_READS: [&str; 3] = [INTERNAL, INTERMEDIATE, INCOMPATIBLE];

pub type Keys<'a> = IndexMap<Word, Key<'a>, FxBuildHasher>;

#[derive(Default)]
pub struct Key<'a> {
    pub is_list: bool,
    pub reads: Vec<Read<'a>>,
    /// Those of an ignored lost update or non-repeatable read. That they missed a write is that anomaly.
    pub outdated_reads: Vec<Read<'a>>,
    /// The first writes of a list, as its longest read shows them.
    pub order: Vec<WriteId>,
    pub longest_read: Option<CallId>,
    /// Each committed transaction's last write, unless it is in `order`. These follow all of those.
    pub unordered: Vec<WriteId>,
}

impl<'a> Key<'a> {
    pub fn all_reads(&self) -> impl Iterator<Item = &Read<'a>> {
        self.reads.iter().chain(&self.outdated_reads)
    }
}

/// What a committed transaction saw of the others' writes to a key.
pub struct Read<'a> {
    pub call: CallId,
    /// The values with commas between them, without the transaction's own.
    text: Cow<'a, str>,
    /// How many there are, and the last of them.
    pub length: usize,
    pub version: Option<WriteId>,
    /// Whether the transaction also writes the key.
    pub is_update: bool,
}

/// A write's place among its transaction's writes to the same key.
#[derive(Clone, Copy, Default)]
struct Sibling {
    previous: Option<WriteId>,
    has_next: bool,
}

struct Resolver<'a> {
    run: &'a Run<'a>,
    /// By write.
    siblings: Vec<Sibling>,
    is_ordered: Vec<bool>,
    /// By call. A transaction of unknown outcome has committed if anyone saw its writes.
    is_committed: Vec<bool>,
}

pub fn resolve<'a>(run: &'a Run) -> Checked<Keys<'a>> {
    let mut resolver = Resolver {
        run,
        siblings: vec![Sibling::default(); run.write_count()],
        is_ordered: vec![false; run.write_count()],
        is_committed: run.confirmed.iter().map(Option::is_some).collect(),
    };
    let mut keys = Keys::default();
    run.calls(Verb::Txn).try_for_each(|call| resolver.replay(call, &mut keys))?;
    for (&name, key) in &mut keys {
        key.is_list = run.history.names.kinds[&name] == Kind::TxnList;
        if key.is_list {
            resolver.order_list(name, key)?;
        }
        resolver.find_versions(name, key)?;
    }
    let Resolver { siblings, is_ordered, is_committed, .. } = resolver;
    for key in keys.values_mut() {
        key.unordered.retain(|&it| {
            is_committed[run.writer(it)] && !is_ordered[it] && !siblings[it].has_next
        });
    }
    Ok(keys)
}

/// A list without its last value, if that is the given one.
fn strip_last<'a>(list: &'a str, value: &str) -> Option<&'a str> {
    let (rest, last) = list.rsplit_once(',').unwrap_or(("", list));
    (last == value).then_some(rest)
}

fn is_prefix(list: &str, of: &str) -> bool {
    list.is_empty() || of.strip_prefix(list).is_some_and(|it| it.is_empty() || it.starts_with(','))
}

impl<'a> Resolver<'a> {
    /// Follows one transaction's steps, and takes its own writes out of what it read.
    fn replay(&mut self, call: CallId, keys: &mut Keys<'a>) -> Checked {
        let (run, history) = (self.run, self.run.history);
        let mut outputs = history.output(call).iter().filter(|_| run.confirmed[call].is_some());
        let (mut last_writes, mut reads) = (FxHashMap::default(), Vec::new());
        for Step { key, value, .. } in history.steps(call) {
            if let Some(value) = value {
                let write = history.names.written[&(key, value)];
                if let Some(previous) = last_writes.insert(key, write) {
                    self.siblings[write].previous = Some(previous);
                    self.siblings[previous].has_next = true;
                }
                keys.entry(key).or_default().unordered.push(write);
            } else if let Some(&output) = outputs.next() {
                let text = history.text(output).trim_matches(BRACKETS);
                let text = if text == NIL { "" } else { text };
                let own = last_writes.get(&key).copied();
                reads.extend(self.without_own_writes(call, key, text, own)?.map(|it| (key, it)));
            }
        }
        for (key, text) in reads {
            let Some(text) = self.mend(call, key, text)? else { continue };
            let reads = &mut keys.entry(key).or_default().reads;
            if reads.last().is_some_and(|it| it.call == call && it.text == text) {
                continue;
            }
            let length =
                text.bytes().filter(|&it| it == b',').count() + usize::from(!text.is_empty());
            reads.push(Read {
                call,
                text,
                length,
                version: None,
                is_update: last_writes.contains_key(&key),
            });
        }
        Ok(())
    }

    /// Takes the values that are set aside out of a read. Of a register's, that leaves nothing.
    fn mend(&mut self, call: CallId, key: Word, text: &'a str) -> Checked<Option<Cow<'a, str>>> {
        if self.run.past.is_empty() || text.is_empty() {
            return Ok(Some(text.into()));
        } else if self.run.history.names.kinds[&key] != Kind::TxnList {
            return Ok(self.source(call, key, text)?.map(|_| text.into()));
        }
        let (mut kept, mut seen) = (Vec::new(), FxHashSet::default());
        for value in text.split(',') {
            if let Some(write) = self.source(call, key, value)?
                && (seen.insert(write) || self.run.seeks("duplicated append"))
            {
                kept.push(value);
            }
        }
        Ok(Some(kept.join(",").into()))
    }

    /// Gives `None` for a register that the transaction has overwritten.
    fn without_own_writes(
        &self,
        call: CallId,
        key: Word,
        text: &'a str,
        last: Option<WriteId>,
    ) -> Checked<Option<&'a str>> {
        let Some(last) = last else { return Ok(Some(text)) };
        let rest = if self.run.history.names.kinds[&key] == Kind::TxnList {
            let mut own = std::iter::successors(Some(last), |&it| self.siblings[it].previous);
            own.try_fold(text, |list, write| strip_last(list, self.run.value(write))).map(Some)
        } else {
            (text == self.run.value(last)).then_some(None)
        };
        let rest = rest.or((!self.run.seeks(INTERNAL)).then_some(None));
        rest.ok_or_else(|| self.internal(call, key, "did not see what it had written"))
    }

    fn internal(&self, call: CallId, key: Word, what: &str) -> Failure {
        let summary = format!("A transaction {what} to `{}`.", self.run.history.text(key));
        self.run.anomaly(INTERNAL, summary, [call])
    }

    fn source(&mut self, reader: CallId, key: Word, value: &str) -> Checked<Option<WriteId>> {
        let Some(word) = self.run.history.word(value) else {
            return self.run.never_written(reader, key, value);
        };
        let write = self.run.source(reader, key, word)?;
        write.inspect(|&it| self.is_committed[self.run.writer(it)] = true);
        Ok(write)
    }

    /// Each read must extend the next shorter one. So a fault is blamed on the first read to show it.
    fn order_list(&mut self, name: Word, key: &mut Key) -> Checked {
        let (run, list) = (self.run, self.run.history.text(name));
        key.reads.sort_by_key(|read| read.length);
        let mut known = "";
        let mut fits = Vec::new();
        for &Read { call, ref text, .. } in &key.reads {
            let extends = is_prefix(known, text);
            fits.push(extends);
            if !extends && !run.seeks(INCOMPATIBLE) {
                continue;
            } else if !extends {
                let mut pairs = known.split(',').zip(text.split(','));
                let (one, other) = pairs.find(|(a, b)| a != b).expect("the longer list differs");
                self.source(call, name, other)?;
                let summary =
                    format!("One read of `{list}` has `{one}` where another has `{other}`.");
                return Err(run.anomaly(
                    INCOMPATIBLE,
                    summary,
                    key.longest_read.into_iter().chain([call]),
                ));
            }
            let added = text[known.len()..].split(',').skip(usize::from(!known.is_empty()));
            for value in added.filter(|_| !text.is_empty()) {
                let write = self.source(call, name, value)?.expect("the read has been mended");
                let calls = [run.writer(write), call];
                if std::mem::replace(&mut self.is_ordered[write], true) {
                    let summary = format!("`{list}` holds `{value}` twice.");
                    return Err(run.anomaly("duplicated append", summary, calls));
                } else if self.siblings[write].previous.is_some_and(|it| !self.is_ordered[it])
                    && run.seeks(INCOMPATIBLE)
                {
                    let summary = format!(
                        "In `{list}`, `{value}` does not follow its transaction's earlier append."
                    );
                    return Err(run.anomaly(INCOMPATIBLE, summary, calls));
                }
                key.order.push(write);
                key.longest_read = Some(call);
            }
            known = text;
        }
        let mut fits = fits.into_iter();
        key.reads.retain(|_| fits.next() == Some(true));
        Ok(())
    }

    fn find_versions(&mut self, name: Word, key: &mut Key) -> Checked {
        let run = self.run;
        // Of the part of a list that has been read so far, who wrote it, and the write sent last.
        let (mut writers, mut newest, mut length) = (FxHashSet::default(), None, 0);
        for read in key.reads.iter_mut().filter(|read| read.length > 0) {
            let version = if key.is_list {
                for &write in &key.order[std::mem::replace(&mut length, read.length)..read.length] {
                    writers.insert(run.writer(write));
                    newest = newest.max(Some((run.began(run.writer(write)), write)));
                }
                let (_, newest) = newest.expect("the list is not empty");
                run.source(read.call, name, run.history.names.writes[newest].value)?;
                key.order[read.length - 1]
            } else {
                self.source(read.call, name, &read.text)?.expect("the read has been mended")
            };
            if run.writer(version) == read.call || writers.contains(&read.call) {
                if !run.seeks(INTERNAL) {
                    continue;
                }
                return Err(self.internal(read.call, name, "saw what it had yet to write"));
            } else if self.siblings[version].has_next {
                if !run.seeks(INTERMEDIATE) {
                    continue;
                }
                let summary = format!(
                    "`{}` was read as of `{}`, half way through another transaction.",
                    run.history.text(name),
                    run.value(version)
                );
                return Err(run.anomaly(INTERMEDIATE, summary, [run.writer(version), read.call]));
            }
            read.version = Some(version);
        }
        key.reads.retain(|read| read.length == 0 || read.version.is_some());
        Ok(())
    }
}

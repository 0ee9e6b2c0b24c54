//! Proofs of violation that need no search, one key at a time.
//!
//! An operation that finds a value got it from some write, its *source*. A write's *zone* is the
//! time until the next write, and zones do not overlap. So three things are impossible: a value
//! with no source that can still be current; two writes that both end the same zone; and two zones
//! each of which has an operation that precedes one of the other's (Gibbons and Korach, 1997).
//! Where written values are unique this finds nearly every violation, at any concurrency.

use crate::linearizability::history::{NEVER, Tick};
use crate::linearizability::partition::Part;
use crate::linearizability::{Access, Contradiction, History, Key, Leaves, Model, OpId, Symptom};
use std::collections::BTreeMap;

/// One operation's use of the key, or the imaginary write of its initial value.
struct Use<V> {
    id: Option<OpId>,
    called: Tick,
    returned: Tick,
    /// By when it has taken effect, if it ever does.
    settled: Tick,
    access: Access<V>,
}

/// The operations known to fall within one write's zone, by their place among the uses.
#[derive(Clone, Copy)]
struct Zone {
    source: usize,
    first_to_return: usize,
    last_called: usize,
    ended_by: Option<usize>,
}

/// The contradiction that showed first, if any key has one of these kinds.
pub(crate) fn refute<M: Model>(history: &History<M>, part: &Part) -> Option<Contradiction> {
    let mut keys = BTreeMap::<Key, Vec<Use<M::Value>>>::new();
    for &id in part.ops.iter().filter(|&&id| !history.op(id).is_refused()) {
        let (called, returned) = (history.op(id).called, history.op(id).returned);
        let settled = history.op(history.op(id).before.unwrap_or(id)).returned;
        history.accesses(id, |access| {
            let uses = keys.entry(access.key).or_insert_with(|| {
                let leaves = Leaves::Value(history.model.initial());
                let access = Access { key: access.key, finds: None, leaves };
                vec![Use { id: None, called: 0, returned: 0, settled: 0, access }]
            });
            uses.push(Use { id: Some(id), called, returned, settled, access });
        });
    }
    let found = keys.values().flat_map(|uses| KeyProof { history, uses }.contradictions());
    found.min_by_key(|found| history.op(found.culprit).returned)
}

struct KeyProof<'a, M: Model> {
    history: &'a History<M>,
    /// In the order of their calls.
    uses: &'a [Use<M::Value>],
}

impl<M: Model> KeyProof<'_, M> {
    fn contradictions(&self) -> Vec<Contradiction> {
        let uses = self.uses;
        let mut writers = BTreeMap::<Option<&M::Value>, Vec<usize>>::new();
        for (at, used) in uses.iter().enumerate().filter(|(_, used)| used.access.writes()) {
            writers.entry(used.access.after()).or_default().push(at);
        }
        let mut zones: Vec<Zone> = (0..uses.len())
            .map(|at| Zone { source: at, first_to_return: at, last_called: at, ended_by: None })
            .collect();
        let mut found = Vec::new();
        for (at, used) in uses.iter().enumerate().filter(|(_, used)| used.returned != NEVER) {
            let Some(value) = &used.access.finds else { continue };
            let replacer = self.last_to_show_another(at, value);
            let in_time = |left| {
                let all = writers.get(&left).map_or(&[][..], Vec::as_slice);
                let count = all.partition_point(|&write| uses[write].called < used.returned);
                all[..count].iter().rev().copied().filter(move |&write| write != at)
            };
            let may_be_current = |&write: &usize| {
                replacer.is_none_or(|replacer| uses[write].settled > uses[replacer].called)
                    && self.replacer_in_stream(write, at, value).is_none()
            };
            let mut sources = in_time(Some(value)).chain(in_time(None)).filter(may_be_current);
            match (sources.next(), sources.next()) {
                (None, _) => found.push(match in_time(Some(value)).next() {
                    Some(old) => {
                        let replacer = self.replacer_in_stream(old, at, value).or(replacer);
                        self.outdated(at, [old].into_iter().chain(replacer))
                    }
                    None => self.blame(Symptom::ImpossibleOutput, at, replacer),
                }),
                (Some(source), None) => found.extend(self.enrol(&mut zones[source], at)),
                (Some(_), Some(_)) => {}
            }
        }
        zones.retain(|zone| {
            uses[zone.source].access.writes() && uses[zone.first_to_return].returned != NEVER
        });
        found.extend(self.overlaps(zones));
        found
    }

    /// The last-called use that precedes `at` and left something other than `value`.
    fn last_to_show_another(&self, at: usize, value: &M::Value) -> Option<usize> {
        self.uses[..at].iter().rposition(|earlier| {
            earlier.returned < self.uses[at].called
                && earlier.access.after().is_some_and(|after| after != value)
        })
    }

    /// A use that follows `write` in its stream, precedes `at`, and left something other than `value`.
    fn replacer_in_stream(&self, write: usize, at: usize, value: &M::Value) -> Option<usize> {
        let overlaps = |&later: &usize| self.uses[later].called < self.uses[write].settled;
        (write + 1..at).take_while(overlaps).find(|&later| {
            let used = &self.uses[later];
            self.precedes_in_stream(write, later)
                && (used.returned < self.uses[at].called || self.precedes_in_stream(later, at))
                && used.returned != NEVER
                && used.access.after().is_some_and(|after| after != value)
        })
    }

    /// Whether their stream puts `first`, if it takes effect, before `second`, which has returned.
    fn precedes_in_stream(&self, first: usize, second: usize) -> bool {
        let Some((first, second)) = self.uses[first].id.zip(self.uses[second].id) else {
            return false;
        };
        let op = self.history.op(first);
        let place = if op.returned == NEVER { op.before } else { Some(first) };
        op.stream.is_some()
            && op.stream == self.history.op(second).stream
            && place.is_some_and(|place| place <= second)
    }

    fn enrol(&self, zone: &mut Zone, at: usize) -> Option<Contradiction> {
        if self.uses[at].returned < self.uses[zone.first_to_return].returned {
            zone.first_to_return = at;
        }
        zone.last_called = zone.last_called.max(at);
        if !self.uses[at].access.writes() {
            return None;
        }
        let rival = zone.ended_by.replace(at)?;
        Some(self.blame(Symptom::LostWrite, at, [zone.source, rival]))
    }

    fn overlaps(&self, mut zones: Vec<Zone>) -> Vec<Contradiction> {
        let begun_by = |zone: &Zone| {
            self.uses[zone.first_to_return].returned.min(self.uses[zone.source].settled)
        };
        let lasted_to = |zone: &Zone| self.uses[zone.last_called].called;
        zones.sort_by_key(begun_by);
        // For each prefix of the zones, the one that lasted longest.
        let mut longest: Vec<&Zone> = Vec::new();
        let mut found = Vec::new();
        for (count, zone) in zones.iter().enumerate() {
            let begun = zones[..count].partition_point(|other| begun_by(other) < lasted_to(zone));
            let other = longest[..begun].last().filter(|other| lasted_to(other) > begun_by(zone));
            if let Some(other) = other {
                let both = [zone, other].map(|r| [r.source, r.first_to_return, r.last_called]);
                let culprit = zone.last_called.max(other.last_called);
                found.push(self.outdated(culprit, both.into_iter().flatten()));
            }
            let before = longest.last().copied().filter(|last| lasted_to(last) > lasted_to(zone));
            longest.push(before.unwrap_or(zone));
        }
        found
    }

    /// Blames an operation for having found a value that was gone.
    fn outdated(&self, culprit: usize, others: impl Iterator<Item = usize>) -> Contradiction {
        let writes = self.uses[culprit].id.is_some_and(|id| self.history.writes(id));
        self.blame(if writes { Symptom::LostWrite } else { Symptom::StaleRead }, culprit, others)
    }

    fn blame(
        &self,
        symptom: Symptom,
        culprit: usize,
        others: impl IntoIterator<Item = usize>,
    ) -> Contradiction {
        let culprit = self.uses[culprit].id.expect("the initial value comes before everything");
        Contradiction::new(symptom, culprit, others.into_iter().filter_map(|at| self.uses[at].id))
    }
}

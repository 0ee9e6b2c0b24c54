//! Whether a history's reads, writes and swaps are linearizable.

use super::model::{NIL, Operation, Transactions, Value};
use super::{CallId, Faults, Recorder, Verb};
use crate::linearizability::{self, DEFAULT_BUDGET, History, Key, OpId, Verdict};
use crate::registers::LINEARIZABILITY;
use crate::{AllowedLoss, Era, Span, Standing, Violation};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// Each wrong result that is set aside costs another search. So many are made in any history, and more
/// while they cover fewer calls in all than the next.
const SET_ASIDE_MIN: usize = 64;
const SEARCHED_CALLS_MAX: usize = 1_000_000;

/// Gives a violation back if it is reported, or else says whether to look for others behind it.
type GoesPast<'a> = &'a dyn Fn(Violation) -> Result<bool, Violation>;

struct Checker<'a> {
    goes_past: GoesPast<'a>,
    recorder: &'a Recorder,
    /// In their places in the history, where calls with other verbs leave gaps.
    calls: Vec<Option<Call>>,
    losses: &'a [AllowedLoss],
}

#[derive(Clone)]
struct Call {
    id: CallId,
    /// The place of the one key that is left, if it had several.
    only_key: Option<usize>,
    operation: Operation,
    at: Span,
    end: Option<End>,
}

#[derive(Clone)]
struct End {
    /// `None` if the call failed without effect.
    output: Option<Vec<Value>>,
    at: Span,
}

/// The checker used up its budget.
struct TooHard;

impl Call {
    fn output(&self) -> Option<&Vec<Value>> {
        self.end.as_ref()?.output.as_ref()
    }

    /// The values that its output shows.
    fn found(&self) -> Vec<(Key, Value)> {
        self.output().into_iter().flat_map(|it| self.operation.finds(it)).collect()
    }

    /// The part of this call that concerns one key.
    fn restricted_to(&self, key: Key) -> Option<Call> {
        let keys = self.operation.keys();
        let place = keys.iter().position(|&it| it == key)?;
        let mut call = Call { only_key: (keys.len() > 1).then_some(place), ..self.clone() };
        match &self.operation {
            Operation::Read(_) => {
                call.operation = Operation::Read(vec![key]);
                if let Some(End { output: Some(values), .. }) = &mut call.end {
                    *values = vec![values[place]];
                }
            }
            Operation::Write(pairs) => call.operation = Operation::Write(vec![pairs[place]]),
            Operation::Swap { .. } => {}
        }
        Some(call)
    }

    /// Its request and its reply. "…" marks that other keys were left out.
    fn words<'a>(&self, history: &'a super::History) -> (Vec<&'a str>, Vec<&'a str>) {
        let (request, reply) = (history.request(self.id), history.reply(self.id));
        match (self.only_key, &self.operation) {
            (None, _) => (request, reply),
            (Some(place), Operation::Read(_)) => (
                vec!["read", request[1 + place], "…"],
                reply.get(place).map_or(Vec::new(), |value| vec![value, "…"]),
            ),
            (Some(place), _) => {
                ([&["write"], &request[1 + 2 * place..][..2], &["…"]].concat(), reply)
            }
        }
    }
}

/// The values that some output shows, and those that unanswered swaps need in order to write these.
fn values_that_matter<'a>(calls: impl Iterator<Item = &'a Call>) -> BTreeSet<(Key, Value)> {
    let (mut unvisited, mut needs) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for call in calls {
        unvisited.extend(call.output().into_iter().flat_map(|it| call.operation.finds(it)));
        if let (&Operation::Swap { key, expected, value }, None) = (&call.operation, &call.end) {
            needs.entry((key, value)).or_default().push((key, expected));
        }
    }
    let mut values = BTreeSet::new();
    while let Some(value) = unvisited.pop() {
        values.insert(value);
        unvisited.extend(needs.remove(&value).unwrap_or_default());
    }
    values
}

fn number_of<'a>(table: &mut BTreeMap<&'a str, u32>, word: &'a str) -> u32 {
    let next = table.len() as u32;
    *table.entry(word).or_insert(next)
}

pub fn check(
    recorder: &Recorder,
    faults: &Faults,
    losses: &[AllowedLoss],
    goes_past: GoesPast<'_>,
) -> Result<(), Violation> {
    let history = &recorder.history;
    let (mut keys, mut values) = (BTreeMap::new(), BTreeMap::from([("nil", NIL)]));
    let mut key = |word| number_of(&mut keys, word);
    let mut value = |word| number_of(&mut values, word);
    let calls = history.calls().iter().enumerate().map(|(id, call)| {
        let operation = match (call.verb, &history.request(id)[1..]) {
            (Verb::Read, words) => Operation::Read(words.iter().map(|&it| key(it)).collect()),
            (Verb::Write, words) => {
                Operation::Write(words.chunks(2).map(|it| (key(it[0]), value(it[1]))).collect())
            }
            (Verb::Swap, &[name, expected, new]) => {
                Operation::Swap { key: key(name), expected: value(expected), value: value(new) }
            }
            _ => return None,
        };
        let output =
            call.succeeded().then(|| history.reply(id).into_iter().map(&mut value).collect());
        let ended = call.ended_at().filter(|_| !faults.may_undo(call, history.promises()));
        let end = ended.map(|at| End { output, at });
        Some(Call { id, only_key: None, operation, at: call.began_at(), end })
    });
    Checker { goes_past, recorder, calls: calls.collect(), losses }.check_linearizability()
}

impl Checker<'_> {
    fn check_linearizability(&self) -> Result<(), Violation> {
        if self.losses.is_empty() {
            return self.check(&self.calls);
        }
        let mut writes = self.calls.iter().flatten().flat_map(|call| call.operation.writes());
        let mut written = BTreeSet::new();
        if !writes.all(|write| write.1 != NIL && written.insert(write)) {
            let summary = "A step that may lose data can be checked only if no key is given the same value twice, or `nil`.";
            return self.unsupported("values repeat across a restore", summary);
        }
        Era::all(self.losses).try_for_each(|era| self.check(&self.within(era)))
    }

    /// The calls as they count for one era, in their places.
    fn within(&self, era: Era<'_>) -> Vec<Option<Call>> {
        let standing = |call: &Call| {
            era.standing(call.at, call.output().and(call.end.as_ref()).map(|end| end.at))
        };
        let kept = |call: &Call| match standing(call) {
            Standing::Whole => Some(call.clone()),
            Standing::Unanswered => Some(Call { end: None, ..call.clone() }),
            Standing::Losable | Standing::Later => None,
        };
        let mut calls: Vec<_> = self.calls.iter().map(|call| kept(call.as_ref()?)).collect();
        let seen = values_that_matter(calls.iter().flatten());
        for call in self.calls.iter().flatten().filter(|it| standing(it) == Standing::Losable) {
            let has_failed = matches!(call.operation, Operation::Swap { expected, .. } if call.output() != Some(&vec![expected]));
            let mut writes = call.operation.writes();
            writes.retain(|write| !has_failed && seen.contains(write));
            let end = call.end.clone().map(|end| End { output: Some(Vec::new()), ..end });
            calls[call.id] = (!writes.is_empty()).then(|| Call {
                operation: Operation::Write(writes),
                end,
                ..call.clone()
            });
        }
        calls
    }

    fn unsupported(&self, symptom: &str, summary: &str) -> Result<(), Violation> {
        (self.goes_past)(Violation::new(Violation::UNSUPPORTED, symptom, summary)).map(drop)
    }

    /// After a violation that is not reported, the calls with that result count as unanswered.
    /// If that does not get to the end of the history, the run has no verdict.
    fn check(&self, calls: &[Option<Call>]) -> Result<(), Violation> {
        let mut calls = Cow::Borrowed(calls);
        for _ in 0..=SET_ASIDE_MIN.max(SEARCHED_CALLS_MAX / calls.len().max(1)) {
            let present = Vec::from_iter(calls.iter().map(Option::as_ref));
            let (violation, culprit) = match self.find_violation(&present) {
                Ok(Some(found)) => self.narrow(&present, found),
                Err(TooHard) => {
                    let summary = "The history was too hard to check. Write each value only once, \
                                   and have fewer calls open on one key.";
                    return self.unsupported("history too hard", summary);
                }
                Ok(None) => return Ok(()),
            };
            if !(self.goes_past)(violation)? {
                return Ok(());
            }
            let wrong = culprit.found();
            for call in calls.to_mut().iter_mut().flatten().filter(|it| it.id >= culprit.id) {
                let found = call.found();
                if call.id == culprit.id
                    || !wrong.is_empty() && wrong.iter().all(|it| found.contains(it))
                {
                    call.end = None;
                }
            }
        }
        let summary = "The history has so many ignored violations that the rest of it was not \
                       checked. Fix that bug, or make fewer calls in a run.";
        self.unsupported("too many ignored violations", summary)
    }

    fn narrow(&self, calls: &[Option<&Call>], found: (Violation, Call)) -> (Violation, Call) {
        // If one key of a wide read is wrong by itself, the calls on that key say more than the
        // whole read does. Otherwise the values are wrong only together.
        let on_one_key = |&key: &Key| {
            let calls: Vec<_> = calls.iter().map(|&call| call?.restricted_to(key)).collect();
            let calls: Vec<_> = calls.iter().map(Option::as_ref).collect();
            self.find_violation(&calls).ok()?
        };
        match &found.1.operation.keys()[..] {
            [_] => found,
            keys => keys.iter().find_map(on_one_key).unwrap_or(found),
        }
    }

    /// Checks the calls that are present, which have the places that they have in `self.calls`.
    /// Gives the violation, and the call whose result has no explanation.
    fn find_violation(
        &self,
        calls: &[Option<&Call>],
    ) -> Result<Option<(Violation, Call)>, TooHard> {
        let seen = values_that_matter(calls.iter().flatten().copied());
        // An unanswered call whose values nobody saw might as well never have been made, and leaving
        // those out keeps the search short. Such a value could still have made a swap fail, but
        // then that swap's output would have shown it.
        let matters = |call: &&Call| {
            call.end.is_some() || call.operation.writes().iter().any(|write| seen.contains(write))
        };

        // A process that is paused in the middle of an event runs ahead of the others.
        let mut lines = self.recorder.lines.clone();
        lines.sort_by_key(|&(at, _)| at);

        let mut history = History::new(Transactions);
        let (mut ids, mut checked) = (BTreeMap::new(), Vec::new());
        for (_, number) in lines {
            let Some(call) = calls[number].filter(matters) else { continue };
            match (ids.get(&number), call.output()) {
                (Some(&id), Some(output)) => history.finish(id, output.clone()),
                // Its end does not count, in this era or near this fault.
                (Some(_), None) if call.end.is_none() => {}
                (Some(&id), None) => history.refuse(id),
                (None, _) => {
                    ids.insert(number, history.call(call.operation.clone()));
                    checked.push(call);
                }
            }
        }

        let found = match linearizability::check(&history, DEFAULT_BUDGET) {
            Verdict::Linearizable => return Ok(None),
            Verdict::Violated(found) => found,
            Verdict::Undecided(_) => return Err(TooHard),
        };
        let call = |id: &OpId| checked[id.0 as usize];
        let (culprit, concerned) = (call(&found.culprit), found.operations.iter().map(call));
        let Recorder { history, places, .. } = self.recorder;
        let text = culprit.words(history).0.join(" ");
        let summary = format!("No order of operations explains the result of `{text}`.");
        let describe = |call: &Call| {
            let (request, reply) = call.words(history);
            history.describe_as(call.id, &request, &reply)
        };
        let violation = Violation {
            evidence: concerned.clone().map(describe).collect(),
            nodes: vec![places[culprit.id].0],
            events: concerned.filter(|it| it.end.is_some()).map(|it| places[it.id].1).collect(),
            at: culprit.end.as_ref().map(|end| end.at),
            ..Violation::new(LINEARIZABILITY.0, &found.symptom.to_string(), summary)
        };
        Ok(Some((violation, culprit.clone())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks calls that were made one after another, each given with the line that ended it.
    /// An empty one leaves the call unanswered.
    fn check(calls: &[(&str, &str)]) -> Result<(), Violation> {
        check_ignoring("", calls)
    }

    fn check_ignoring(symptom: &str, calls: &[(&str, &str)]) -> Result<(), Violation> {
        let (mut history, mut lines) =
            (super::super::History::new(Default::default()).unwrap(), Vec::new());
        for text in calls.iter().flat_map(|&(call, end)| [call, end]).filter(|it| !it.is_empty()) {
            lines.push((
                Span::ZERO,
                history.record("n0", Span::ZERO, &format!("1 {text}")).unwrap(),
            ));
        }
        let places = vec![(crate::NodeId(0), 0); calls.len()];
        let recorder = Recorder { places, lines, ..Recorder::of(history, Span::ZERO) };
        let goes_past = |it: Violation| if it.symptom == symptom { Ok(true) } else { Err(it) };
        super::check(&recorder, &Faults::default(), &[], &goes_past)
    }

    #[test]
    fn an_ignored_violation_hides_no_other() {
        let calls =
            [("write k a", "ok"), ("read k", "ok junk"), ("write k b", "ok"), ("read k", "ok a")];
        let first = check(&calls[..3]).unwrap_err().symptom;
        assert!(check_ignoring(&first, &calls[..3]).is_ok());
        assert_eq!(check_ignoring(&first, &calls).unwrap_err().symptom, "stale read");
        assert_eq!(check_ignoring("stale read", &calls).unwrap_err().symptom, first);
    }

    #[test]
    fn what_follows_many_ignored_violations_is_reported_or_has_no_verdict() {
        let behind = |stale_reads, other_calls| {
            let lines = (0..stale_reads).map(|n| [format!("write k {}", n + 1), format!("ok {n}")]);
            let lines = Vec::from_iter(lines);
            let mut calls = vec![("write k 0", "ok")];
            calls.extend(
                lines.iter().flat_map(|[write, old]| [(&**write, "ok"), ("read k", &**old)]),
            );
            calls.extend(vec![("read other", "ok nil"); other_calls]);
            calls.extend([("write k last", "ok"), ("read k", "ok junk")]);
            check_ignoring("stale read", &calls).unwrap_err()
        };
        assert_eq!(behind(70, 0).symptom, behind(0, 0).symptom);
        assert_eq!(behind(70, 16_000).symptom, "too many ignored violations");
    }

    #[test]
    fn an_unanswered_swap_may_build_on_unanswered_calls_whose_values_nobody_saw() {
        let [write, first, second] = ["write k a", "swap k a b", "swap k b c"].map(|it| (it, ""));
        assert!(check(&[write, first, ("read k", "ok b")]).is_ok());
        assert!(check(&[second, first, write, ("read k", "ok c")]).is_ok());
        assert!(check(&[write, second, ("read k", "ok c")]).is_err());
    }

    #[test]
    fn a_wide_read_is_cut_down_to_the_key_that_is_wrong() {
        let calls = [("write a 1 b 2", "ok"), ("write b 3 c 4", "ok"), ("read a b c", "ok 1 2 4")];
        let summary = check(&calls).unwrap_err().summary;
        assert_eq!(summary, "No order of operations explains the result of `read b …`.");
    }
}

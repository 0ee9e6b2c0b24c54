//! The history of calls and returns that programs print. `docs/reprise/executables.md` gives the format.
//!
//! The simulator keeps the history, so it outlives the process that printed it. That lets a storage
//! engine be its own client: what it reads after a crash is checked against what it wrote before.

use super::liveness::{Attempt, Liveness};
use super::transactions::{NIL, Operation, Transactions, Value};
use super::violation_on;
use reprise::linearizability::{DEFAULT_BUDGET, History, Key, OpId, Verdict, check};
use reprise::registers::LINEARIZABILITY;
use reprise::{AllowedLoss, Era, Inspector, NodeId, Span, Standing, Violation};
use std::collections::{BTreeMap, BTreeSet};

/// Lines that start with this belong to the history.
pub const PREFIX: &str = "history: ";

pub struct PrintedHistory {
    keys: BTreeMap<String, Key>,
    values: BTreeMap<String, Value>,
    calls: Vec<Call>,
    /// Each line's time and its call's number: once for the call, and again for its end.
    lines: Vec<(Span, usize)>,
    /// The calls that each machine's present process has open, by the IDs that it gave them.
    open: BTreeMap<(NodeId, String), usize>,
    pub has_success: bool,
    losses: Vec<AllowedLoss>,
}

#[derive(Clone)]
struct Call {
    machine: NodeId,
    text: String,
    operation: Operation,
    at: Span,
    end: Option<End>,
}

#[derive(Clone)]
struct End {
    text: String,
    /// `None` if the call failed without effect.
    output: Option<Vec<Value>>,
    at: Span,
    event: u64,
}

/// The checker used up its budget.
struct TooHard;

impl Call {
    fn output(&self) -> Option<&Vec<Value>> {
        self.end.as_ref()?.output.as_ref()
    }

    fn is_write(&self) -> bool {
        !matches!(self.operation, Operation::Read(_))
    }

    /// The part of this call that concerns one key. "…" marks that other keys were left out.
    fn restricted_to(&self, key: Key) -> Option<Call> {
        let keys = self.operation.keys();
        let place = keys.iter().position(|&it| it == key)?;
        let (mut call, words) = (self.clone(), Vec::from_iter(self.text.split_whitespace()));
        match &self.operation {
            Operation::Read(_) if keys.len() > 1 => {
                call.operation = Operation::Read(vec![key]);
                call.text = format!("read {} …", words[1 + place]);
                if let Some(End { text, output: Some(values), .. }) = &mut call.end {
                    *text = format!("ok {} …", text.split_whitespace().nth(1 + place)?);
                    *values = vec![values[place]];
                }
            }
            Operation::Write(pairs) if keys.len() > 1 => {
                call.operation = Operation::Write(vec![pairs[place]]);
                call.text = format!("write {} …", words[1 + 2 * place..][..2].join(" "));
            }
            _ => {}
        }
        Some(call)
    }

    fn describe(&self) -> String {
        let Call { machine, text, at, .. } = self;
        match &self.end {
            Some(end) => format!("{at}: {machine} called `{text}`; `{}` at {}", end.text, end.at),
            None => format!("{at}: {machine} called `{text}`; it never returned"),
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

fn number_of(table: &mut BTreeMap<String, u32>, word: &str) -> u32 {
    let next = table.len() as u32;
    table.get(word).copied().unwrap_or_else(|| *table.entry(word.into()).or_insert(next))
}

impl PrintedHistory {
    pub fn new() -> PrintedHistory {
        PrintedHistory {
            keys: BTreeMap::new(),
            values: BTreeMap::from([("nil".into(), NIL)]),
            calls: Vec::new(),
            lines: Vec::new(),
            open: BTreeMap::new(),
            has_success: false,
            losses: Vec::new(),
        }
    }

    /// The last process's open calls stay unanswered, and the new one may use their IDs.
    pub fn booting(&mut self, machine: NodeId) {
        self.open.retain(|(owner, _), _| *owner != machine);
    }

    pub fn read(
        &mut self,
        world: &dyn Inspector,
        machine: NodeId,
        line: &str,
    ) -> Result<(), Violation> {
        world.allowed_losses().clone_into(&mut self.losses);
        self.parse(world, machine, line).map_err(|problem| {
            let summary = format!("{machine} printed `{PREFIX}{line}`, but {problem}.");
            let violation = Violation::new(Violation::UNSUPPORTED, "malformed history", summary);
            violation_on(world, machine, violation)
        })
    }

    fn parse(
        &mut self,
        world: &dyn Inspector,
        machine: NodeId,
        line: &str,
    ) -> Result<(), &'static str> {
        let words: Vec<&str> = line.split_whitespace().collect();
        let [id, verb, ref rest @ ..] = words[..] else {
            return Err("a line needs an ID and a verb");
        };
        let (id, text, at) = ((machine, id.to_string()), words[1..].join(" "), world.now());
        if !["ok", "fail"].contains(&verb) {
            let operation = self.parse_operation(verb, rest)?;
            // An ID that is used again gives up on the earlier call, whose outcome stays unknown.
            self.open.insert(id, self.calls.len());
            self.lines.push((at, self.calls.len()));
            self.calls.push(Call { machine, text, operation, at, end: None });
            return Ok(());
        }
        let number = self.open.remove(&id).ok_or("no call with that ID is open")?;
        let values = rest.iter().map(|word| number_of(&mut self.values, word));
        let output: Option<Vec<Value>> = (verb == "ok").then(|| values.collect());
        let call = &mut self.calls[number];
        if output.as_ref().is_some_and(|values| values.len() != call.operation.output_count()) {
            return Err("`ok` takes one value for each key read or swapped, and none for a write");
        }
        self.has_success |= output.is_some();
        call.end = Some(End { text, output, at, event: world.event_number() });
        self.lines.push((at, number));
        Ok(())
    }

    fn parse_operation(&mut self, verb: &str, words: &[&str]) -> Result<Operation, &'static str> {
        let mut key = |word: &str| number_of(&mut self.keys, word);
        let mut value = |word: &str| number_of(&mut self.values, word);
        let step = if verb == "write" { 2 } else { 1 };
        let keys: BTreeSet<&&str> = words.iter().step_by(step).collect();
        match (verb, words) {
            ("swap", [name, expected, new]) => {
                Ok(Operation::Swap { key: key(name), expected: value(expected), value: value(new) })
            }
            ("swap", _) => Err("`swap` takes a key, the expected value and the new value"),
            ("read" | "write", _) if keys.is_empty() || keys.len() * step != words.len() => {
                Err("`read` takes keys, and `write` keys with a value after each, and no key twice")
            }
            ("read", _) => Ok(Operation::Read(words.iter().map(|word| key(word)).collect())),
            ("write", _) => {
                let pairs = words.chunks(2).map(|pair| (key(pair[0]), value(pair[1])));
                Ok(Operation::Write(pairs.collect()))
            }
            _ => Err("the verbs are `read`, `write`, `swap`, `ok` and `fail`"),
        }
    }

    pub fn check_linearizability(&self) -> Result<(), Violation> {
        if self.losses.is_empty() {
            return self.check(&self.calls.iter().map(Some).collect::<Vec<_>>());
        }
        let mut writes = self.calls.iter().flat_map(|call| call.operation.writes());
        let mut written = BTreeSet::new();
        if !writes.all(|write| write.1 != NIL && written.insert(write)) {
            let summary = "A step that may lose data can be checked only if no key is given the same value twice, or `nil`.";
            return Err(Violation::new(
                Violation::UNSUPPORTED,
                "values repeat across a restore",
                summary,
            ));
        }
        Era::all(&self.losses).try_for_each(|era| {
            self.check(&self.within(era).iter().map(Option::as_ref).collect::<Vec<_>>())
        })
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
        let mut calls: Vec<_> = self.calls.iter().map(kept).collect();
        let seen = values_that_matter(calls.iter().flatten());
        for (place, call) in
            calls.iter_mut().zip(&self.calls).filter(|it| standing(it.1) == Standing::Losable)
        {
            let has_failed = matches!(call.operation, Operation::Swap { expected, .. } if call.output() != Some(&vec![expected]));
            let mut writes = call.operation.writes();
            writes.retain(|write| !has_failed && seen.contains(write));
            let end = call.end.clone().map(|end| End { output: Some(Vec::new()), ..end });
            *place = (!writes.is_empty()).then(|| Call {
                operation: Operation::Write(writes),
                end,
                ..call.clone()
            });
        }
        calls
    }

    fn check(&self, calls: &[Option<&Call>]) -> Result<(), Violation> {
        let (violation, culprit) = match self.find_violation(calls) {
            Ok(None) => return Ok(()),
            Ok(Some(found)) => found,
            Err(TooHard) => {
                let summary = "The history was too hard to check. Write each value only once, and \
                               have fewer calls open on one key.";
                return Err(Violation::new(Violation::UNSUPPORTED, "history too hard", summary));
            }
        };
        // If one key of a wide read is wrong by itself, the calls on that key say more than the
        // whole read does. Otherwise the values are wrong only together.
        let on_one_key = |&key: &Key| {
            let calls: Vec<_> = calls.iter().map(|&call| call?.restricted_to(key)).collect();
            let calls: Vec<_> = calls.iter().map(Option::as_ref).collect();
            self.find_violation(&calls).ok()?.map(|(violation, _)| violation)
        };
        match &culprit.keys()[..] {
            [_] => Err(violation),
            keys => Err(keys.iter().find_map(on_one_key).unwrap_or(violation)),
        }
    }

    /// Checks the calls that are present, which have the places that they have in `self.calls`.
    /// Gives the violation, and the operation whose result has no explanation.
    fn find_violation(
        &self,
        calls: &[Option<&Call>],
    ) -> Result<Option<(Violation, Operation)>, TooHard> {
        let seen = values_that_matter(calls.iter().flatten().copied());
        // An unanswered call whose values nobody saw might as well never have been made, and leaving
        // those out keeps the search short. Such a value could still have made a swap fail, but
        // then that swap's output would have shown it.
        let matters = |call: &&Call| {
            call.end.is_some() || call.operation.writes().iter().any(|write| seen.contains(write))
        };

        // A process that is paused in the middle of an event runs ahead of the others.
        let mut lines = self.lines.clone();
        lines.sort_by_key(|&(at, _)| at);

        let mut history = History::new(Transactions);
        let (mut ids, mut checked) = (BTreeMap::new(), Vec::new());
        for (_, number) in lines {
            let Some(call) = calls[number].filter(matters) else { continue };
            match (ids.get(&number), call.output()) {
                (Some(&id), Some(output)) => history.finish(id, output.clone()),
                // Its end does not count for this era.
                (Some(_), None) if call.end.is_none() => {}
                (Some(&id), None) => history.refuse(id),
                (None, _) => {
                    ids.insert(number, history.call(call.operation.clone()));
                    checked.push(call);
                }
            }
        }

        let found = match check(&history, DEFAULT_BUDGET) {
            Verdict::Linearizable => return Ok(None),
            Verdict::Violated(found) => found,
            Verdict::Undecided(_) => return Err(TooHard),
        };
        let call = |id: &OpId| checked[id.0 as usize];
        let (culprit, concerned) = (call(&found.culprit), found.operations.iter().map(call));
        let summary = format!("No order of operations explains the result of `{}`.", culprit.text);
        let violation = Violation {
            evidence: concerned.clone().map(Call::describe).collect(),
            nodes: vec![culprit.machine],
            events: concerned.filter_map(|call| Some(call.end.as_ref()?.event)).collect(),
            at: culprit.end.as_ref().map(|end| end.at),
            ..Violation::new(LINEARIZABILITY.0, &found.symptom.to_string(), summary)
        };
        Ok(Some((violation, culprit.operation.clone())))
    }

    pub fn check_liveness(&self, liveness: &Liveness) -> Result<(), Violation> {
        let open: BTreeSet<usize> = self.open.values().copied().collect();
        let attempts = self.calls.iter().enumerate().map(|(number, call)| Attempt {
            machine: call.machine,
            is_write: call.is_write(),
            at: call.at,
            ended_at: call.end.as_ref().map(|end| end.at),
            succeeded: call.output().is_some(),
            is_open: open.contains(&number),
            number,
        });
        liveness.check(&Vec::from_iter(attempts), |number| self.calls[number].describe())
    }

    pub fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        let succeeded = self.calls.iter().filter(|call| call.output().is_some());
        let counts = [
            ("ops_ok", succeeded.clone().count()),
            ("writes_acked", succeeded.filter(|call| call.is_write()).count()),
            ("ops_unanswered", self.calls.iter().filter(|call| call.end.is_none()).count()),
        ];
        for (name, count) in counts {
            *stats.entry(name.into()).or_default() += count as u64;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks calls that were made one after another, each given with the line that ended it.
    /// An empty one leaves the call unanswered.
    fn check(calls: &[(&str, &str)]) -> Result<(), Violation> {
        let mut history = PrintedHistory::new();
        for (number, (text, end)) in calls.iter().enumerate() {
            let (at, words) = (Span::ZERO, Vec::from_iter(text.split(' ')));
            let operation = history.parse_operation(words[0], &words[1..]).unwrap();
            let values = end.split(' ').skip(1).map(|word| number_of(&mut history.values, word));
            let end = End { text: end.to_string(), output: Some(values.collect()), at, event: 0 };
            let (machine, text) = (NodeId(0), text.to_string());
            let end = Some(end).filter(|end| !end.text.is_empty());
            history.lines.extend(vec![(at, number); 1 + end.iter().len()]);
            history.calls.push(Call { machine, text, operation, at, end });
        }
        history.check_linearizability()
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

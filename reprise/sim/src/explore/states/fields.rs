//! Reads the `name: value` lines of a node's status, and learns which of them say something about the
//! cluster's state.

use crate::digest::hash_bytes;
use crate::luck::mix;
use rustc_hash::FxHashMap;
use std::rc::Rc;

/// Measurements differ from run to run, and say nothing about a state.
const UNITS: [&str; 4] = ["_ms", "_us", "_bytes", "_estimate"];
/// A field is judged once so many runs have ended with it.
const RUNS_TO_LEARN: u64 = 30;
/// The nodes end with one value of a counter in at least this share of runs.
const AGREED_PERCENT: u64 = 60;
/// Bounds the memory, and the work for each state, whatever a system writes.
const FIELDS_MAX: usize = 256;
const NUMBERS_MAX: usize = 3;

pub(super) type Numbers = [u64; NUMBERS_MAX];

/// One line of a status.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Line {
    /// The hash of its name.
    pub field: u64,
    /// The hash of its value, with every number left out.
    pub words: u64,
    /// Its first numbers, which compare in that order.
    pub numbers: Numbers,
}

/// What a field is good for.
#[derive(Clone, Copy, PartialEq, Debug)]
pub(super) enum Class {
    /// It has no number but 0 and 1, so its value is a fact.
    Flag,
    /// Nodes end up with the same numbers, so who is ahead is a fact.
    Counter,
}

#[derive(Default)]
struct Field {
    runs: u64,
    agreed: u64,
    has_numbers: bool,
    /// Its value when a node was first seen to boot.
    first: Option<Line>,
    /// How often a restart has kept another value, less how often it has lost one.
    kept: i64,
}

/// What all runs so far have shown of each field. It only chooses among facts, and never names one.
#[derive(Default)]
pub(in crate::explore) struct Fields(FxHashMap<u64, Field>);

pub(super) fn parse(status: &str) -> Vec<Line> {
    let lines = status.lines().filter_map(|line| line.split_once(':'));
    let lines = lines.filter(|(name, _)| !UNITS.iter().any(|unit| name.ends_with(unit)));
    lines.take(FIELDS_MAX).map(|(name, value)| parse_line(name, value)).collect()
}

fn parse_line(name: &str, value: &str) -> Line {
    let mut line = Line { field: hash_bytes(name.as_bytes()), words: 0, numbers: [0; NUMBERS_MAX] };
    let mut places = line.numbers.iter_mut();
    for word in value.as_bytes().split(|byte| !byte.is_ascii_alphanumeric()) {
        let is_hexadecimal = word.len() >= 8 && word.iter().all(u8::is_ascii_hexdigit);
        if is_hexadecimal || word.iter().any(u8::is_ascii_digit) {
            // In base 36, decimal and hexadecimal numbers both keep their order.
            let digits = word.iter().filter_map(|&byte| char::from(byte).to_digit(36));
            let number =
                digits.fold(0u64, |sum, digit| sum.wrapping_mul(36).wrapping_add(digit.into()));
            places.next().into_iter().for_each(|place| *place = number);
        } else if !word.is_empty() {
            line.words = mix(line.words, hash_bytes(word));
        }
    }
    line
}

/// The line of this field.
pub(super) fn find(status: &[Line], field: u64) -> Option<&Line> {
    status.iter().find(|line| line.field == field)
}

impl Fields {
    fn field(&mut self, line: &Line) -> Option<&mut Field> {
        let has_room = self.0.len() < FIELDS_MAX || self.0.contains_key(&line.field);
        has_room.then(|| self.0.entry(line.field).or_default())
    }

    /// Learns from a node that has just booted, and from how its last process was last seen.
    pub(super) fn note_boot(&mut self, status: &[Line], before: &[Line]) {
        for line in status {
            let Some(field) = self.field(line) else { continue };
            let first = *field.first.get_or_insert(*line);
            if let Some(old) = find(before, line.field).filter(|&&old| old != first) {
                field.kept += if *line == first || line.numbers < old.numbers { -2 } else { 1 };
            }
        }
    }

    /// Learns from the nodes at the end of a run that passed.
    pub(super) fn note_end(&mut self, statuses: &[Rc<[Line]>]) {
        for line in statuses.iter().take(1).flat_map(|status| status.iter()) {
            let Some(field) = self.field(line) else { continue };
            let mut all = statuses.iter().map(|status| find(status, line.field));
            field.has_numbers |= all.clone().flatten().any(|own| own.numbers > [1, 0, 0]);
            let agrees = |own: Option<&Line>| own.is_some_and(|own| own.numbers == line.numbers);
            field.agreed += u64::from(all.all(agrees));
            field.runs += 1;
        }
    }

    /// What the field is good for, if anything, and whether it outlasts a restart.
    pub(super) fn class(&self, field: u64) -> Option<(Class, bool)> {
        let field = self.0.get(&field).filter(|field| field.runs >= RUNS_TO_LEARN)?;
        let is_agreed = field.agreed * 100 >= field.runs * AGREED_PERCENT;
        let class =
            if field.has_numbers { is_agreed.then_some(Class::Counter)? } else { Class::Flag };
        Some((class, field.kept > 0))
    }
}

#[test]
fn fields_are_told_apart_by_what_nodes_agree_on_and_what_restarts_keep() {
    let status = |node, term, uptime| {
        parse(&format!("node: n{node}\nterm: {term}\nticks: {uptime}\nblank: 0\nlag_ms: 7"))
    };
    let mut fields = Fields::default();
    fields.note_boot(&status(0, 0, 0), &[]);
    for term in 2..2 + RUNS_TO_LEARN {
        assert_eq!(fields.class(hash_bytes(b"term")), None);
        fields.note_boot(&status(0, term, 0), &status(0, term, 50));
        fields.note_end(&[status(0, term, 90).into(), status(1, term, 90).into()]);
    }
    let class = |name: &str| fields.class(hash_bytes(name.as_bytes()));
    assert_eq!(class("term"), Some((Class::Counter, true)));
    assert_eq!(class("ticks"), Some((Class::Counter, false)));
    assert_eq!(class("blank"), Some((Class::Flag, false)));
    assert_eq!((class("node"), class("lag_ms")), (None, None));
}

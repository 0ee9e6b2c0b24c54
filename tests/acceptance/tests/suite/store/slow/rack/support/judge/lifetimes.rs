//! Keys that are written once and perhaps deleted: reads and scans see them just while they exist.

use super::*;

struct Lifetime {
    may_exist: f64,
    exists: f64,
    may_be_gone: f64,
    is_gone: f64,
}

impl Lifetime {
    fn of(key: &str, facts: &Facts, ops: &[Op]) -> Lifetime {
        let [(may_exist, exists), (may_be_gone, is_gone)] =
            [&facts.created, &facts.deleted].map(|all| {
                match all.get(key).filter(|it| !facts.refused.contains(it)).map(|it| &ops[*it]) {
                    Some(op) => (op.sent, if op.reply.is_error() { NEVER } else { op.answered }),
                    None => (NEVER, NEVER),
                }
            });
        Lifetime { may_exist, exists, may_be_gone, is_gone }
    }

    fn covers(&self, began: f64, ended: f64) -> bool {
        self.exists < began && ended < self.may_be_gone
    }
}

pub(super) fn check_reads(facts: &Facts, complaints: &mut Complaints) {
    let ops = complaints.ops;
    for &((key, value), place) in &facts.once_reads {
        let (op, life) = (&ops[place], Lifetime::of(key, facts, ops));
        let written = || &ops[facts.created[key]].request.commands[0][2];
        let (kind, text) = match value {
            None if life.covers(op.sent, op.answered) => (Kind::Stale, "is missing"),
            Some(it) if op.answered < life.may_exist || it != written() => {
                (Kind::Effect, "has a value that was never written, or refused")
            }
            Some(_) if life.is_gone < op.sent => (Kind::Stale, "is back after its deletion"),
            _ => continue,
        };
        complaints.add(kind, format_args!("{key} {text}"), &[place]);
    }
}

pub(super) fn check_scans(facts: &Facts, complaints: &mut Complaints) {
    let (ops, mut by_pattern) = (complaints.ops, HashMap::<_, Vec<_>>::new());
    for key in facts.created.keys() {
        let pattern = format!("{}.*", key.split('.').next().unwrap());
        by_pattern.entry(pattern).or_default().push((*key, Lifetime::of(key, facts, ops)));
    }
    for pages in facts.scans.values() {
        let mut complain = |text: String| complaints.add(Kind::Scan, text, pages);
        let keys_of = |page: &usize| ops[*page].reply.parts()[1].parts();
        let keys = Vec::from_iter(pages.iter().flat_map(keys_of).map(Reply::text));
        if !keys.is_sorted_by(|a, b| a < b) || pages.iter().any(|it| keys_of(it).len() > 10_000) {
            complain("keys repeat, are out of order, or are too many".into());
        }
        let (first, last) = (&ops[pages[0]], &ops[pages[pages.len() - 1]]);
        let (began, ended, is_full) = (first.sent, last.answered, last.reply.parts()[0] == bulk(0));
        let mut found = HashSet::<_>::from_iter(keys);
        for (key, life) in by_pattern.get(&first.request.commands[0][3]).into_iter().flatten() {
            if found.remove(&Some(key)) {
                if ended < life.may_exist || life.is_gone < began {
                    complain(format!("{key} did not exist during the scan"));
                }
            } else if is_full && life.covers(began, ended) {
                complain(format!("{key} existed throughout the scan, and was missed"));
            }
        }
        if let Some(key) = found.iter().min() {
            complain(format!("{key:?} was never written, or does not match"));
        }
    }
}

//! The verdict, and enough counts to tell whether the faults met any load.

use crate::store::cluster::History;
use crate::store::nemesis::Strike;
use crate::store::record::{Mode, Operation};
use crate::store::traffic::{Figures, Tape, registers};
use crate::store::{checks, forgery};
use std::fmt;

/// What an audit found.
pub struct Report {
    /// Empty if every promise held, and every forgery was caught.
    pub failures: Vec<String>,
    /// For people only: how a busy machine fares is no reason to fail.
    summary: Vec<String>,
}

impl Report {
    pub(crate) fn new(
        record: &[Operation],
        mut tape: Tape,
        strikes: &[Strike],
        history: History,
    ) -> Report {
        let mut failures = checks::judge(record);
        failures.extend(registers::check(&mut tape).err().map(|it| format!("registers: {it}")));
        if failures.is_empty() {
            failures = forgery::unnoticed(record);
            failures.extend(forgery::unnoticed_on_tape(&tape));
        }
        failures.extend(history.unexplained.iter().map(|mishap| format!("processes: {mishap}")));

        let heading = ["fault", "nodes", "writes", "reads", "in doubt", "write gap", "read gap"];
        let mut summary = vec![String::new(), row(heading.map(String::from))];
        for (nth, strike) in strikes.iter().enumerate() {
            let next = strikes.get(nth + 1).map_or(i64::MAX, |next| next.during.start);
            summary.push(strike_row(record, strike, next));
        }
        summary.push(String::new());
        summary.extend(totals(record));
        summary.push(format!("fixed-rate traffic: {}", Figures(&tape).totals()));
        let History { chains, checkpoints, snapshots, set_aside, .. } = history;
        summary.push(format!(
            "nodes: {chains} chains, {checkpoints} checkpoints, {snapshots} snapshots installed, \
             {set_aside} disks set aside"
        ));
        Report { failures, summary }
    }
}

fn row([fault, nodes, writes, reads, doubts, write_gap, read_gap]: [String; 7]) -> String {
    format!("{fault:42}{nodes:6}{writes:>7}{reads:>7}{doubts:>10}{write_gap:>11}{read_gap:>10}")
}

/// Answers are counted while the fault lasted. Doubts, and the longest times in which no client
/// had an answer, are counted until the `next` fault.
fn strike_row(record: &[Operation], strike: &Strike, next: i64) -> String {
    let began = strike.during.start;
    let ended = || record.iter().filter(|operation| (began..next).contains(&operation.ended));
    let [(writes, write_gap), (reads, read_gap)] = [false, true].map(|is_read| {
        let answered = ended().filter(|it| it.is_read() == is_read && it.answer().is_some());
        let mut times: Vec<i64> = answered.map(|operation| operation.ended).collect();
        let count = times.iter().filter(|time| strike.during.contains(time)).count();
        times.extend([began].into_iter().chain(Some(next).filter(|&next| next < i64::MAX)));
        times.sort_unstable();
        let gap = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
        (count.to_string(), format!("{:.1} s", gap as f64 / 1e6))
    });
    let nodes = strike.nodes.iter().map(ToString::to_string).collect();
    let doubts = ended().filter(|operation| operation.is_in_doubt()).count().to_string();
    row([strike.episode.to_string(), nodes, writes, reads, doubts, write_gap, read_gap])
}

fn totals(record: &[Operation]) -> [String; 2] {
    let count = |is_read: bool, is_wanted: &dyn Fn(&Operation) -> bool| {
        record.iter().filter(|it| it.is_read() == is_read && is_wanted(it)).count()
    };
    let with_code = |is_read, code| count(is_read, &|it| it.error_code() == Some(code));
    let unanswered = |is_read| count(is_read, &|it| it.reply.is_none());
    let [auto, lease, clock_free] =
        Mode::ALL.map(|mode| count(true, &|it| it.mode == mode && it.answer().is_some()));
    [
        format!(
            "writes: {} acknowledged; {} UNAVAILABLE, {} UNKNOWN, {} unanswered",
            count(false, &|it| it.answer().is_some()),
            with_code(false, "UNAVAILABLE"),
            with_code(false, "UNKNOWN"),
            unanswered(false),
        ),
        format!(
            "reads: {auto} auto, {lease} lease, {clock_free} clock-free; \
             {} UNAVAILABLE, {} NOLEASE, {} unanswered",
            with_code(true, "UNAVAILABLE"),
            with_code(true, "NOLEASE"),
            unanswered(true),
        ),
    ]
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.summary.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        if self.failures.is_empty() {
            let (checks, lies) = (checks::ALL.len() + 1, forgery::COUNT);
            write!(f, "\nAll {checks} checks passed, and they caught all {lies} forgeries.")?;
        }
        self.failures.iter().try_for_each(|failure| write!(f, "\nFAILED {failure}"))
    }
}

//! Rates, latencies and outages. Latency runs from when an operation was due, and one that failed
//! or was never sent counts as slower than any other.

use super::tape::{Access, Outcome, Tape};
use hdrhistogram::Histogram;
use std::fmt;
use std::ops::Range;

/// The latency of an operation that got no answer.
const NEVER: u64 = 1 << 40;
/// The timeline has about this many rows.
const ROWS: i64 = 12;
/// A time without an acknowledged write is an outage from this length on.
const OUTAGE_MICROS: i64 = 500_000;

/// What a tape says about speed.
pub struct Figures<'a>(pub &'a Tape);

impl Figures<'_> {
    fn offered(&self) -> impl Iterator<Item = &Access> {
        self.0.accesses.iter().filter(|it| (0..=self.0.span.1).contains(&it.due))
    }

    /// How many operations fell due, and what became of those that failed.
    pub fn totals(&self) -> String {
        let count = |outcome| self.offered().filter(|it| it.outcome == outcome).count();
        let (refused, unknown) = (count(Outcome::Refused), count(Outcome::Unknown));
        let offered = self.0.offered;
        let unsent = offered.saturating_sub(self.offered().count() as u64);
        format!("{offered} offered: {refused} refused, {unknown} unknown, {unsent} never sent")
    }

    /// A table of the latencies in each named span of time.
    pub fn during(&self, spans: &[(String, Range<i64>)]) -> impl fmt::Display {
        let rate = self.0.offered as f64 / (self.0.span.1 - self.0.span.0) as f64;
        fmt::from_fn(move |f| {
            Latencies::heading(f)?;
            spans.iter().try_for_each(|(name, span)| {
                let (mut row, length) = (Latencies::new(), span.end - span.start);
                self.offered().filter(|it| span.contains(&it.due)).for_each(|it| row.add(it));
                row.row(f, name, length, ((rate * length as f64) as u64).saturating_sub(2))
            })
        })
    }

    /// How many operations were completed in each whole second.
    fn throughput(&self) -> Vec<u64> {
        let (began, ended) = self.0.span;
        let mut seconds = vec![0; (ended - began) as usize / 1_000_000];
        for access in self.offered().filter(|it| it.outcome == Outcome::Done) {
            let second = seconds.get_mut((access.ended - began) as usize / 1_000_000);
            second.into_iter().for_each(|count| *count += 1);
        }
        seconds
    }

    /// When each time without an acknowledged write began, and how long it was.
    fn outages(&self) -> Vec<(i64, i64)> {
        let acknowledged = self.offered().filter(|it| it.is_write && it.outcome == Outcome::Done);
        let mut times: Vec<i64> = acknowledged.map(|it| it.ended).collect();
        times.extend([self.0.span.0, self.0.span.1]);
        times.sort_unstable();
        let gaps = times.windows(2).map(|pair| (pair[0], pair[1] - pair[0]));
        gaps.filter(|&(_, length)| length >= OUTAGE_MICROS).collect()
    }
}

struct Latencies(Histogram<u64>);

impl Latencies {
    fn new() -> Latencies {
        Latencies(Histogram::new_with_max(NEVER, 3).expect("the bounds are sound"))
    }

    fn heading(f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heading = ["done/s", "failed", "p50 ms", "p99 ms", "p99.9 ms", "max ms"];
        writeln!(f, "{:14}{}", "", heading.map(|it| format!("{it:>10}")).concat())
    }

    fn add(&mut self, access: &Access) {
        let is_done = access.outcome == Outcome::Done;
        self.0.saturating_record(if is_done { (access.ended - access.due) as u64 } else { NEVER });
    }

    /// Counts as failed what is missing from the `offered`.
    fn row(
        mut self,
        f: &mut fmt::Formatter<'_>,
        name: &str,
        micros: i64,
        offered: u64,
    ) -> fmt::Result {
        self.0.saturating_record_n(NEVER, offered.saturating_sub(self.0.len()));
        let failed = self.0.count_at(NEVER);
        let rate = (self.0.len() - failed) as f64 * 1e6 / micros as f64;
        write!(f, "{name:14}{rate:>10.0}{failed:>10}")?;
        for quantile in [0.5, 0.99, 0.999, 1.0] {
            match self.0.value_at_quantile(quantile) {
                NEVER.. => write!(f, "{:>10}", "failed")?,
                micros => write!(f, "{:>10.1}", micros as f64 / 1e3)?,
            }
        }
        writeln!(f)
    }
}

impl fmt::Display for Figures<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let &Tape { span: (began, ended), offered, unix_zero, .. } = self.0;
        let length = (ended - began).max(1);
        let step = (length / ROWS / 1_000_000).max(1) * 1_000_000;
        let mut timeline: Vec<_> = (0..length / step).map(|_| Latencies::new()).collect();
        let [mut reads, mut writes, mut all] = [(); 3].map(|()| Latencies::new());
        for access in self.offered() {
            timeline
                .get_mut(((access.due - began) / step) as usize)
                .into_iter()
                .for_each(|row| row.add(access));
            if access.is_write { &mut writes } else { &mut reads }.add(access);
            all.add(access);
        }

        Latencies::heading(f)?;
        // Less two, because operations need not divide evenly among the rows.
        let share = ((offered as f64 * step as f64 / length as f64) as u64).saturating_sub(2);
        for (nth, row) in (0..).zip(timeline) {
            row.row(f, &format!("from {} s", nth * step / 1_000_000), step, share)?;
        }
        reads.row(f, "reads sent", length, 0)?;
        writes.row(f, "writes sent", length, 0)?;
        all.row(f, "all", length, offered)?;

        let (seconds, mut from) = (self.throughput(), 0);
        writeln!(
            f,
            "\nThousands done in each second, from Unix time {}:",
            (unix_zero + began) / 1_000_000
        )?;
        for (row, counts) in seconds.chunks(20).enumerate() {
            let cells = counts.iter().map(|&count| format!("{:>5.0}", count as f64 / 1e3));
            writeln!(f, "{:>6} s{}", row * 20, cells.collect::<String>())?;
        }
        // Unlike the table's rates, this leaves out what was still waiting when the run ended.
        writeln!(f, "  mean   {}", seconds.iter().sum::<u64>() / seconds.len().max(1) as u64)?;
        write!(f, "\n{}", self.totals())?;
        let is_low = |&count: &u64| count as f64 * (length as f64 / 1e6) < 0.8 * offered as f64;
        for stretch in seconds.chunk_by(|a, b| is_low(a) == is_low(b)) {
            if is_low(&stretch[0]) {
                write!(f, "\nbelow 80% of the offered rate for {} s from {from} s", stretch.len())?;
            }
            from += stretch.len();
        }
        for (from, length) in self.outages() {
            let [at, unix, length] =
                [from - began, unix_zero + from, length].map(|it| it as f64 / 1e6);
            write!(f, "\nno write for {length:.2} s from {at:.1} s (Unix time {unix:.1})")?;
        }
        Ok(())
    }
}

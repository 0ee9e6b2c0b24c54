//! When the workload's operations arrive.
//!
//! Time is divided into slots of length `1 / rate`, counted from zero. Each slot holds one arrival,
//! which depends only on the slot's number and the plan's luck. So shortening a burst, or dropping
//! a client, leaves the other arrivals unchanged, which the shrinker relies on.

use crate::luck::{Purpose, mix};
use crate::validate::MAX_CLIENTS;
use crate::{Arrival, Rng};
use reprise_plan::{Plan, Shape, Span};

/// Bursts slower than this are counted as load windows in the statistics.
const BURST_RATE: u32 = 10_000;

pub(crate) struct Arrivals<'p> {
    plan: &'p Plan,
    /// For each of the system's operations: the sum of weights up to it, and whether it is skipped.
    operations: Vec<(u64, bool)>,
    sources: Vec<Source>,
}

/// The background, a shaped burst, or other bursts of one rate that overlap.
struct Source {
    key: u64,
    rate: u64,
    from: u64,
    until: u64,
    next_slot: u64,
    upcoming: Option<Arrival>,
    /// The shape of its own clients, and the number of the first.
    own_clients: Option<(Shape, u32)>,
}

impl<'p> Arrivals<'p> {
    pub fn new(plan: &'p Plan, operations: &[&str]) -> Arrivals<'p> {
        let load = &plan.workload;
        let mut total = 0;
        let weigh = |&name: &&str| {
            total += u64::from(load.mix.get(name).copied().unwrap_or(0));
            (total, load.skip_operations.iter().any(|skipped| skipped == name))
        };
        let operations = operations.iter().map(weigh).collect();

        let ends_at = plan.calm_at + plan.calm_for;
        let source = |purpose: Purpose, rate: u32, from: Span, until: Span| Source {
            key: purpose.of(rate.into()),
            rate: rate.into(),
            from: from.max(plan.starts_at).as_micros(),
            until: until.min(ends_at).as_micros(),
            next_slot: from.max(plan.starts_at).as_micros() * u64::from(rate) / 1_000_000,
            upcoming: None,
            own_clients: None,
        };
        let mut sources = vec![source(Purpose::Background, load.rate, Span::ZERO, ends_at)];
        let mut bursts = load.bursts.clone();
        let shaped: Vec<_> = bursts.extract_if(.., |burst| burst.shape.is_some()).collect();
        bursts.sort_by_key(|burst| (burst.rate, burst.at));
        for burst in bursts {
            let next = source(Purpose::Burst, burst.rate, burst.at, burst.at + burst.lasts);
            match sources.last_mut().filter(|last| last.key == next.key && next.from <= last.until)
            {
                Some(last) => last.until = last.until.max(next.until),
                None => sources.push(next),
            }
        }
        for (nth, burst) in (1..).zip(shaped) {
            let plain = source(Purpose::Burst, burst.rate, burst.at, burst.at + burst.lasts);
            sources.push(Source { own_clients: burst.shape.zip(Some(nth * MAX_CLIENTS)), ..plain });
        }
        sources.retain(|source| source.rate > 0 && total > 0);
        Arrivals { plan, operations, sources }
    }

    pub fn source_count(&self) -> usize {
        self.sources.len()
    }

    /// How many bursts, and how many load windows, have begun by `now`.
    pub fn bursts_and_windows(&self, now: u64) -> (u64, u64) {
        let begun = |fast: bool| {
            let bursts = self.plan.workload.bursts.iter();
            bursts
                .filter(|burst| burst.at.as_micros() < now && (burst.rate >= BURST_RATE) == fast)
                .count()
        };
        (begun(true) as u64, begun(false) as u64)
    }

    /// Prepares a source's next arrival, and says when it is due.
    pub fn advance(&mut self, source: usize) -> Option<u64> {
        let (load, source) = (&self.plan.workload, &mut self.sources[source]);
        loop {
            let slot = source.next_slot;
            source.next_slot += 1;
            let start = slot * 1_000_000 / source.rate;
            if start >= source.until {
                return None;
            }
            let changes = &self.plan.luck_changes;
            let change = changes.iter().rfind(|change| change.at.as_micros() <= start);
            let luck = reprise_plan::salted(change.map_or(self.plan.luck, |change| change.luck).0);
            let mut rng = Rng::new(mix(slot, mix(luck, source.key)));

            let (at, client) = match source.own_clients {
                Some((shape, first)) => (start, first + (slot % u64::from(shape.clients)) as u32),
                None => (
                    start + rng.below(1_000_000 / source.rate),
                    rng.below(load.clients.into()) as u32,
                ),
            };
            let shape = source.own_clients.map(|(shape, _)| shape);
            let weight = rng.below(self.operations.last()?.0);
            let operation = self.operations.iter().position(|&(sum, _)| weight < sum)?;
            let open = |windows: &Vec<reprise_plan::Window>| {
                windows.iter().any(|window| window.contains(Span::micros(at)))
            };
            if (source.from..source.until).contains(&at)
                && (shape.is_some() || !self.operations[operation].1)
                && !load.skip_clients.contains(&client)
                && load.only_during.as_ref().is_none_or(open)
            {
                source.upcoming = Some(Arrival { client, operation, rng, directed: None, shape });
                return Some(at);
            }
        }
    }

    /// An operation that the plan allows, for clients that ignore what an arrival directs.
    pub fn any_operation(&self, rng: &mut Rng) -> usize {
        let weight = rng.below(self.operations.last().map_or(0, |&(sum, _)| sum));
        self.operations.iter().position(|&(sum, _)| weight < sum).unwrap_or(0)
    }

    /// The arrival that [`Arrivals::advance`] prepared.
    pub fn take(&mut self, source: usize) -> Arrival {
        self.sources[source].upcoming.take().expect("an arrival was prepared")
    }
}

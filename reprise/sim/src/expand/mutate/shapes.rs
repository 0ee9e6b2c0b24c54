//! Draws clients with a [`Shape`] of their own.
//!
//! A burst's operations and bytes are drawn first, and then shared out. So the extremes of depth,
//! length and number each occur, and never all at once, which would make a run very slow.

use super::Mutator;
use crate::expand::rounded;
use crate::profile::Range;
use reprise_plan::{Burst, Shape, Span};

/// Clients that send only once all do so within this time.
const AT_ONCE: Span = Span::millis(100);

impl Mutator<'_> {
    /// The keys and values that a plan's shaped clients share, unless the profile allows none.
    pub fn shape(&mut self) -> Option<Shape> {
        let (rules, rng) = (&self.swarm.rules.shapes, &mut self.rng);
        (self.swarm.rules.has_shapes() && !self.swarm.catalog.operations.is_empty())
            .then_some(())?;
        let value_bytes = rules.value_bytes.often_high(25, rng);
        let most = (rules.bytes.high / 8 / value_bytes.max(1)).min(rules.operations.high);
        let keys = rules.keys.log_uniform(rng).min(most).max(1);
        Some(Shape { clients: 1, depth: 1, keys, value_bytes, ..Shape::default() })
    }

    /// Writes as many of the keys as one pipeline can, so that the store starts full.
    pub fn add_filling(&mut self, shape: Shape) {
        let depth = shape.keys.min(self.swarm.rules.shapes.depth.high);
        self.add_at_once(Span::ZERO, Shape { depth, writes_percent: 100, ..shape });
    }

    /// Clients that keep sending, each as soon as it has been answered, up to a rate. That comes near
    /// `bytes_per_second`, if the profile allows so much.
    pub fn add_closed_loop(
        &mut self,
        (at, lasts): (Span, Span),
        shape: Shape,
        bytes_per_second: Option<u64>,
    ) {
        let seconds = seconds(lasts);
        let operations = self.operations(shape, bytes_per_second.map(|rate| rate * seconds));
        let (rules, per_second) = (&self.swarm.rules.shapes, operations / seconds as u32);
        if per_second == 0 {
            return;
        }
        let shape = Shape {
            clients: rules.clients.log_uniform(&mut self.rng),
            depth: rules.depth.log_uniform(&mut self.rng).min(per_second.div_ceil(16)),
            writes_percent: *self.rng.pick(&[100, 100, 100, 50, 50, 5]).expect("there are some"),
            node: self.rng.percent(15).then(|| self.any_node()),
            ..shape
        };
        let burst = Burst { at, lasts, rate: per_second / shape.depth, shape: Some(shape) };
        self.plan.workload.bursts.push(burst);
    }

    /// As many writers as there may be, each with one command at a time, so that little is batched.
    pub fn add_steady_writes(
        &mut self,
        (at, lasts): (Span, Span),
        shape: Shape,
        bytes_per_second: Option<u64>,
    ) {
        let (rules, seconds) = (&self.swarm.rules.shapes, seconds(lasts));
        let bytes = bytes_per_second
            .map_or(rules.bytes.log_uniform(&mut self.rng).into(), |it| it * seconds);
        let most = self.operations(shape, Some(bytes));
        let operations = most.min(
            Range { low: rules.operations.high / 4, ..rules.operations }.log_uniform(&mut self.rng),
        );
        let shape = Shape { clients: rules.clients.high, writes_percent: 100, ..shape };
        let rate = operations.div_ceil(seconds as u32);
        self.plan.workload.bursts.push(Burst { at, lasts, rate, shape: Some(shape) });
    }

    /// Writes at no more than the background's rate.
    pub fn add_trickle(&mut self, (at, lasts): (Span, Span), shape: Shape) {
        let rules = &self.swarm.rules.shapes;
        let (clients, value_bytes) =
            (rules.clients.high, rules.value_bytes.clamp(shape.value_bytes));
        let shape = Some(Shape { clients, value_bytes, writes_percent: 100, ..shape });
        let rate = self.plan.workload.rate.max(1);
        self.plan.workload.bursts.push(Burst { at, lasts, rate, shape });
    }

    /// Fills the store with many keys, and then reads those, mostly through caches that are as small as
    /// may be.
    pub fn add_cold_reads(&mut self, (at, lasts): (Span, Span)) {
        let (rules, rng) = (self.swarm.rules, &mut self.rng);
        let keys = rules.shapes.keys.uniform(rng).max(1);
        let value_bytes = rules.shapes.value_bytes.clamp(rules.shapes.bytes.low * 2 / keys);
        let shape = Shape { clients: 1, depth: 1, keys, value_bytes, ..Shape::default() };
        for (name, rule) in rules.settings.iter().filter(|(name, _)| name.contains("cache")) {
            if rule.percent != Some(0) && rng.percent(80) {
                self.plan.settings.insert(name.clone(), rule.guided.unwrap_or(rule.range).low);
            }
        }
        let rate = self.plan.workload.rate.max(1) * rng.between(2, 6) as u32;
        self.add_filling(shape);
        let shape = Some(Shape { clients: rules.shapes.clients.high, writes_percent: 0, ..shape });
        self.plan.workload.bursts.push(Burst { at, lasts, rate, shape });
    }

    /// A setting has a range of its own for short runs because those write so little. If this one writes
    /// much, such sizes would only make it slow, so they are drawn again as for a seed.
    pub fn fit_sizes_to_data(&mut self) {
        let written = |burst: &Burst| {
            let shape = burst.shape?;
            let operations = u64::from(burst.rate) * burst.lasts.as_micros() / 1_000_000
                * u64::from(shape.depth);
            Some(operations * u64::from(shape.value_bytes) * u64::from(shape.writes_percent) / 100)
        };
        let bytes: u64 = self.plan.workload.bursts.iter().filter_map(written).sum();
        let (rules, rng) = (self.swarm.rules, &mut self.rng);
        if bytes <= 2 * u64::from(rules.shapes.bytes.low) {
            return;
        }
        for (name, value) in &mut self.plan.settings {
            if let Some(rule) = rules.settings.get(name).filter(|rule| rule.guided.is_some()) {
                *value = rule.range.uniform(rng);
            }
        }
    }

    /// Clients that each send one deep pipeline, and may be in no hurry to read the replies.
    pub fn add_pipelines(&mut self, at: Span, shape: Shape, bytes: Option<u64>) {
        let (rules, operations) = (&self.swarm.rules.shapes, self.operations(shape, bytes));
        let rng = &mut self.rng;
        let shape = Shape {
            writes_percent: *rng.pick(&[0, 5, 50, 50, 100]).expect("there are some"),
            others_percent: *rng.pick(&[0, 0, 0, 10]).expect("there are some"),
            reads_after: match rng.below(4) {
                0 | 1 => None,
                2 => Some(rules.reads_after.low),
                _ => Some(rounded(rules.reads_after.uniform(rng))),
            },
            ..shape
        };
        let clients = self.senders();
        self.share_out(at, Shape { clients, ..shape }, operations, 10);
    }

    /// As many commands as there may be that are neither reads nor writes.
    pub fn add_chatter(&mut self, at: Span, shape: Shape) {
        let rules = &self.swarm.rules.shapes;
        let clients = rules.clients.often_high(50, &mut self.rng);
        let reads_after = self.rng.percent(30).then(|| self.wait_to_read());
        let (value_bytes, others_percent) = (rules.value_bytes.low, 100);
        let shape = Shape { clients, value_bytes, others_percent, reads_after, ..shape };
        let operations = self.operations(shape, Some(u64::MAX));
        self.share_out(at, shape, operations, 10);
    }

    /// One pipeline with as many bytes each way as may be stored, so that it outruns every buffer. Its
    /// client reads from the start, or only once it has sent all.
    pub fn add_long_pipeline(&mut self, at: Span, shape: Shape, reads_at_once: bool) {
        let rules = &self.swarm.rules.shapes;
        let bytes = rules.bytes.high / self.rng.between(1, 2) as u32;
        let operations = self.operations(shape, Some(bytes.into()));
        let reads_after = (!reads_at_once).then_some(rules.reads_after.low);
        self.share_out(at, Shape { writes_percent: 50, reads_after, ..shape }, operations, 15);
    }

    /// Clients that read late, and meanwhile send or ask for more than a node will hold.
    pub fn add_flood(&mut self, at: Span, shape: Shape) {
        let rules = &self.swarm.rules.shapes;
        let operations = rules.operations.high.min(rules.bytes_max() / shape.value_bytes.max(1));
        let (clients, reads_after) = (rules.clients.clamp(shape.clients), self.wait_to_read());
        let shape = Shape { clients, reads_after: Some(reads_after), ..shape };
        self.share_out(at, shape, operations, 70);
    }

    /// Clients that connect, and send no command.
    pub fn add_idle_clients(&mut self, at: Span, shape: Shape) {
        let (rules, rng) = (&self.swarm.rules.shapes, &mut self.rng);
        // A crowd harms only once it is as large as a node's limits, in number or in bytes.
        let value_bytes = if rng.percent(25) { 0 } else { rules.value_bytes.often_high(60, rng) };
        let most = (rules.bytes_max() / value_bytes.max(1)).max(1);
        let clients = rules.idle_clients.often_high(75, rng).min(most);
        let are_strangers = rng.percent(85);
        self.add_at_once(at, Shape { clients, depth: 0, value_bytes, are_strangers, ..shape });
    }

    fn senders(&mut self) -> u32 {
        let clients = self.swarm.rules.shapes.clients;
        if self.rng.percent(50) { 1 } else { clients.log_uniform(&mut self.rng) }
    }

    /// Long enough for replies to back up.
    fn wait_to_read(&mut self) -> Span {
        let waits = self.swarm.rules.shapes.reads_after;
        rounded(Range { low: waits.low.max(waits.high / 4), ..waits }.uniform(&mut self.rng))
    }

    /// Gives each of the shape's clients one pipeline of the operations. They may send it slowly, or end
    /// their input behind it.
    fn share_out(&mut self, at: Span, mut shape: Shape, operations: u32, slow_percent: u32) {
        shape.clients = shape.clients.min(operations).max(1);
        shape.depth = (operations / shape.clients).max(1).min(self.swarm.rules.shapes.depth.high);
        if self.rng.percent(slow_percent) {
            shape.sends_for = self.share_of(self.reaction_time(), 100, 350);
        }
        shape.half_closes = self.rng.percent(15);
        self.add_at_once(at, shape);
    }

    fn add_at_once(&mut self, at: Span, shape: Shape) {
        let rate = shape.clients * (1_000_000 / AT_ONCE.as_micros()) as u32;
        self.plan.workload.bursts.push(Burst { at, lasts: AT_ONCE, rate, shape: Some(shape) });
    }

    /// How many operations a burst has in all: as many as carry these bytes, or a random number.
    fn operations(&mut self, shape: Shape, bytes: Option<u64>) -> u32 {
        let (rules, rng) = (&self.swarm.rules.shapes, &mut self.rng);
        let (operations, bytes) = match bytes {
            Some(bytes) => (rules.operations.high, bytes.min(rules.bytes.high.into()) as u32),
            None => (rules.operations.often_high(25, rng), rules.bytes.often_high(25, rng)),
        };
        operations.min(bytes / shape.value_bytes.max(1)).max(1)
    }
}

fn seconds(span: Span) -> u64 {
    span.as_micros().div_ceil(1_000_000).max(1)
}

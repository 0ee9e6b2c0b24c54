//! Draws clients with a [`Shape`] of their own.
//!
//! A burst's operations and bytes are drawn first, and then shared out. So the extremes of depth,
//! length and number each occur, and never all at once, which would make a run very slow.

use super::Mutator;
use reprise_plan::{Burst, NodeId, Shape, Span};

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
        let seconds = lasts.as_micros().div_ceil(1_000_000).max(1);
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

    /// Clients that each send one deep pipeline, and may be in no hurry to read the replies.
    pub fn add_pipelines(&mut self, at: Span, shape: Shape, node: NodeId) {
        let (rules, operations) = (&self.swarm.rules.shapes, self.operations(shape, None));
        let rng = &mut self.rng;
        let clients = if rng.percent(50) { 1 } else { rules.clients.log_uniform(rng) };
        let clients = clients.min(operations);
        let shape = Shape {
            clients,
            depth: (operations / clients).min(rules.depth.high),
            writes_percent: *rng.pick(&[0, 5, 50, 50, 100]).expect("there are some"),
            others_percent: *rng.pick(&[0, 0, 0, 10, 100]).expect("there are some"),
            node: Some(node),
            reads_after: match rng.below(4) {
                0 | 1 => None,
                2 => Some(rules.reads_after.low),
                _ => Some(super::super::rounded(rules.reads_after.uniform(rng))),
            },
            ..shape
        };
        self.add_at_once(at, shape);
    }

    /// Clients that connect, and send nothing.
    pub fn add_idle_clients(&mut self, at: Span, shape: Shape, node: NodeId) {
        let clients = self.swarm.rules.shapes.idle_clients.log_uniform(&mut self.rng);
        self.add_at_once(at, Shape { clients, depth: 0, node: Some(node), ..shape });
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
            None => (rules.operations.log_uniform(rng), rules.bytes.log_uniform(rng)),
        };
        operations.min(bytes / shape.value_bytes.max(1)).max(1)
    }
}

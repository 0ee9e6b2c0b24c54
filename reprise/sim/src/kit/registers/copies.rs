//! Tells [`DurableWrites`] what the clients of registers do.

use super::{Op, Value};
use crate::Inspector;
use crate::replicas::DurableWrites;
use reprise_host::wire::encode;
use reprise_plan::Violation;

pub(super) struct Copies {
    writes: DurableWrites,
    /// The length of a frame's header.
    header: usize,
    /// The first violation is kept for the end, since a wrong answer that follows matters more.
    pub verdict: Result<(), Violation>,
}

impl Copies {
    pub fn new(nodes: u8, copies: u8) -> Copies {
        let writes = DurableWrites::new(nodes, copies);
        Copies { writes, header: encode(&()).len(), verdict: Ok(()) }
    }

    pub fn call(&mut self, world: &dyn Inspector, op: Op) {
        if let Op::Write { key, value } | Op::Swap { key, value, .. } = op {
            self.writes.sent(world, key, &encode(&value)[self.header..]);
        }
    }

    pub fn end(&mut self, world: &dyn Inspector, op: Op, output: Option<Value>) {
        let held = output.map(|output| op.leaves(output));
        if let Op::Write { key, value } | Op::Swap { key, value, .. } = op
            && held != Some(value)
        {
            self.writes.refused(key, &encode(&value)[self.header..]);
        }
        if let Some(held) = held.filter(|_| self.verdict.is_ok()) {
            self.verdict = self.writes.confirmed(world, op.key(), &encode(&held)[self.header..]);
        }
    }

    pub fn check(&mut self, world: &dyn Inspector) {
        if self.verdict.is_ok() {
            self.verdict = self.writes.check(world);
        }
    }
}

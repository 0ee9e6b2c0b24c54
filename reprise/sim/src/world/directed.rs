//! Chooses the operations of a plan's [`ReadAfterWrite`] load, which are called *directed* because
//! the simulator picks their node, key and time.
//!
//! A stale read needs a write on one side of a fault and a read of the same key on the other, often
//! within a millisecond. Load that arrives at random seldom has both, so this load follows events.

use super::{Due, NodeSet, World};
use crate::luck::{Draws, Purpose};
use crate::{Directed, Rng};
use reprise_host::{NodeId, Span};
use reprise_plan::{Action, ReadAfterWrite, Window};

/// A write precedes a timed fault by this many microseconds, so that the fault finds it in flight
/// or only just acknowledged.
const LEAD: (u64, u64) = (200, 30_000);

/// Something that is due for this load.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    Issue(Directed),
    /// One write, through a node that is chosen when the time comes.
    Write,
    /// The next of the periodic writes.
    RepeatWrite,
    /// The next of the periodic reads through nodes that are cut off.
    Poll,
}

pub(crate) struct Director {
    load: ReadAfterWrite,
    draws: Draws,
    /// The node that acknowledged the latest write, and that write's key.
    latest: (NodeId, u32),
    /// Until when periodic writes go on, unless they have stopped.
    writes_until: Option<u64>,
    is_polling: bool,
    /// Whether to read all keys once a write shows that the system serves again.
    owes_read_all: bool,
}

impl Director {
    pub fn new(load: ReadAfterWrite) -> Director {
        Director {
            load,
            draws: Draws::default(),
            latest: (NodeId(0), 0),
            writes_until: None,
            is_polling: false,
            owes_read_all: false,
        }
    }
}

impl World<'_> {
    pub(super) fn schedule_writes_before_faults(&mut self) {
        if self.director.is_none() {
            return;
        }
        for (index, fault) in self.plan.faults.iter().enumerate() {
            let mut rng = self.fault_rng(index, NodeId(0), Purpose::Directed as u64);
            let at = fault.at.as_micros().saturating_sub(rng.log_uniform(LEAD.0, LEAD.1));
            if fault.on.is_none() && at > self.now && rng.percent(50) {
                self.schedule(at, Due::Directed(Step::Write));
            }
        }
    }

    /// A write through a node that has just been cut off is one that the others will never hear of.
    pub(super) fn direct_after_strike(&mut self, index: usize) {
        let (fault, nodes) = (self.faults[index].fault, self.faults[index].nodes);
        let Some(director) = &mut self.director else { return };
        let poll_every = director.load.poll_every;
        match fault.action {
            Action::Buggify { .. } | Action::Echo { .. } => return,
            Action::Partition { .. } if poll_every > Span::ZERO && !director.is_polling => {
                director.is_polling = true;
                self.schedule_periodic(poll_every, Step::Poll);
            }
            _ => {}
        }
        let nodes: Vec<NodeId> = self.nodes_among(nodes).iter().collect();
        if let Some(&node) = self.directed_rng().pick(&nodes) {
            self.write_through(node);
        }
    }

    /// The nodes of a fault that has ended may not yet know what they missed.
    pub(super) fn direct_after_lift(&mut self, index: usize) {
        let state = &self.faults[index];
        if self.director.is_some() && !matches!(state.fault.action, Action::Buggify { .. }) {
            for node in self.nodes_among(state.nodes).iter() {
                self.read_through(node);
            }
            self.keep_writing();
        }
    }

    /// A node has gained a role, or has restarted.
    pub(super) fn direct_after_change(&mut self, node: NodeId) {
        if let Some(director) = &mut self.director {
            director.owes_read_all = director.load.read_all;
            self.read_through(node);
            self.write_through(node);
        }
    }

    /// Follows a directed write that `node` has acknowledged.
    pub(super) fn read_through_every_node(&mut self, node: NodeId, key: u32) {
        let Some(director) = &mut self.director else { return };
        director.latest = (node, key);
        if std::mem::take(&mut director.owes_read_all) {
            self.issue(Directed::ReadAll { node });
        }
        self.nodes().for_each(|node| self.read_through(node));
    }

    /// Takes a step, and gives the operation that arrives now, if there is one.
    pub fn take_step(&mut self, step: Step) -> Option<(Directed, Rng)> {
        let (now, director) = (self.now, self.director.as_mut()?);
        let Director { load, latest: (writer, _), .. } = **director;
        if now >= self.calm_at {
            return None;
        }
        match step {
            Step::Issue(directed) => {
                let is_open = |windows: &Vec<Window>| {
                    windows.iter().any(|window| window.contains(Span::micros(now)))
                };
                let is_wanted = now >= load.from.as_micros()
                    && self.plan.workload.only_during.as_ref().is_none_or(is_open)
                    && !self.drops_arrival(|_| !matches!(directed, Directed::Write { .. }));
                return is_wanted.then(|| (directed, self.directed_rng()));
            }
            Step::Write => self.write_through(writer),
            Step::RepeatWrite if director.writes_until <= Some(now) => director.writes_until = None,
            Step::RepeatWrite => {
                let mut rng = self.directed_rng();
                let any = NodeId(rng.below(self.node_count.into()) as u8);
                let node = if rng.percent(40) { writer } else { any };
                self.issue(Directed::Write { node, key: rng.below(load.keys.into()) as u32 });
                self.schedule_periodic(load.write_every, step);
            }
            Step::Poll => {
                let nodes = self.cut_off_minorities();
                self.director.as_mut()?.is_polling = nodes != NodeSet::default();
                if nodes != NodeSet::default() {
                    nodes.iter().for_each(|node| self.read_through(node));
                    self.schedule_periodic(load.poll_every, step);
                }
            }
        }
        None
    }

    /// The smaller side of each partition that is in force.
    fn cut_off_minorities(&self) -> NodeSet {
        let partitions = (self.faults.iter())
            .filter(|it| it.active && matches!(it.fault.action, Action::Partition { .. }));
        let sides = partitions
            .map(|it| [it.nodes, it.far_side.without(it.nodes)].map(|side| self.nodes_among(side)));
        let smaller = sides.filter_map(|it| it.into_iter().min_by_key(|side| side.iter().count()));
        smaller.flat_map(NodeSet::iter).collect()
    }

    fn write_through(&mut self, node: NodeId) {
        let Some(keys) = self.director.as_ref().map(|it| it.load.keys) else { return };
        let key = self.directed_rng().below(keys.into()) as u32;
        self.issue(Directed::Write { node, key });
        self.keep_writing();
    }

    fn read_through(&mut self, node: NodeId) {
        if let Some(director) = &self.director {
            self.issue(Directed::Read { node, key: director.latest.1 });
        }
    }

    fn keep_writing(&mut self) {
        let Some(director) = &mut self.director else { return };
        let ReadAfterWrite { write_every, writes_for, .. } = director.load;
        let until = self.now + writes_for.as_micros();
        if write_every > Span::ZERO && director.writes_until.replace(until).is_none() {
            self.schedule_periodic(write_every, Step::RepeatWrite);
        }
    }

    fn issue(&mut self, directed: Directed) {
        self.schedule(self.now, Due::Directed(Step::Issue(directed)));
    }

    /// Periods are counted from time zero, so that removing one fault moves no later operation.
    fn schedule_periodic(&mut self, every: Span, step: Step) {
        self.schedule((self.now + 1).next_multiple_of(every.as_micros()), Due::Directed(step));
    }

    fn directed_rng(&mut self) -> Rng {
        let (key, now) = (self.key(Purpose::Directed, 0), self.now);
        Rng::new(self.director.as_mut().map_or(0, |it| it.draws.next(key, now)))
    }
}

//! Verifies that every acknowledged write is in the synced bytes of every intact member of the
//! current chain: when a client hears of it, and again whenever a chain starts or a process ends
//! or boots. The store hints where to look, and the command found there must be the client's. A
//! write that is not in a node's log must be covered by the checkpoint that real recovery finds on
//! a copy of its disk. Real recovery also checks a sample of disks in full, and all at the end.
//!
//! Once an operator has accepted a loss, the current chain owes the writes of its own lineage and those
//! that it has inherited. A node may drop any other from its log only if it has set its data aside.
//!
//! It does not check nodes outside the chain and damaged ones. What a checkpoint holds is left to
//! the agreement check.

use super::Chains;
use super::durable_log::{DurableLogs, Fingerprint};
use crate::record::{Hint, Record};
use chainkv_core::{Config, LineageId, NODES, Position, Recovered};
use reprise::linearizability::OpId;
use reprise::plan::Violation;
use reprise::{Inspector, NodeId, Rng, Span};

pub const PROPERTY: (&str, &str) =
    ("durability", "An acknowledged write is in the synced bytes of every intact replica.");

/// Real recovery follows one in this many of the ends of processes, and the first checkpoint in
/// each such period. A node's own next boot tries its disk too, but does not say what it lacks.
const ENDS_PER_SAMPLE: u64 = 4;
const SAMPLE_PERIOD: Span = Span::secs(200);

pub struct Context<'a> {
    pub world: &'a dyn Inspector,
    pub record: &'a Record,
    pub chains: &'a Chains,
}

impl Context<'_> {
    /// Whether the current chain must hold this acknowledged write.
    fn owes(&self, op: OpId) -> bool {
        let (details, losses) = (self.record.details(op), &self.chains.losses);
        let is_inherited = |at| losses.lineages.has(self.chains.lineage(), details.lineage, at);
        !losses.may_lose(details.called.at) || self.position(op).is_some_and(is_inherited)
    }

    fn position(&self, op: OpId) -> Option<Position> {
        self.record.details(op).hint?.position()
    }
}

/// When a disk was checked. It is part of the symptom, since it suggests why a write is missing.
#[derive(Clone, Copy)]
pub enum Occasion {
    Acknowledgement,
    NewChain,
    Boot,
    Later,
    Recovery,
}

pub struct Durability {
    config: Config,
    logs: DurableLogs,
    /// By index: the request there, and one of its acknowledged operations.
    acknowledged: Vec<Option<(Fingerprint, OpId)>>,
    /// Those that the current chain does not owe, with their indices, and that chain's lineage.
    given_up: Vec<(u64, (Fingerprint, OpId))>,
    lineage: LineageId,
    /// The index from which each node has yet to be compared with that.
    unaudited: [u64; NODES],
    /// The last checkpoint that real recovery found on each node.
    checkpoints: [u64; NODES],
    /// The first operation called after each index had been acknowledged, in order of both.
    floors: Vec<(OpId, u64)>,
    sampled_period: u64,
}

impl Durability {
    pub fn new(config: Config) -> Durability {
        Durability {
            config,
            logs: DurableLogs::default(),
            acknowledged: Vec::new(),
            given_up: Vec::new(),
            lineage: LineageId::default(),
            unaudited: [0; NODES],
            checkpoints: [0; NODES],
            floors: Vec::new(),
            sampled_period: 0,
        }
    }

    pub fn logs(&self) -> &DurableLogs {
        &self.logs
    }

    pub fn acknowledged(&mut self, context: &Context<'_>, op: OpId) -> Result<(), Violation> {
        let found = self.find(context, op);
        if !context.owes(op) {
            self.given_up.extend(found.map(|(index, request)| (index, (request, op))));
            return Ok(());
        }
        let Some((index, request)) = found else {
            return self.acknowledged_without_hint(context, op);
        };
        for node in context.chains.intact() {
            if !self.holds(context, node, index, request)? {
                return Err(self.lacks(context, node, (index, op), Occasion::Acknowledgement));
            }
        }
        if self.acknowledged.len() as u64 <= index {
            self.acknowledged.resize(index as usize + 1, None);
            self.floors.extend(context.record.history.ids().next_back().map(|last| (last, index)));
        }
        self.acknowledged[index as usize].get_or_insert((request, op));
        Ok(())
    }

    /// The index at which the store says that it executed an operation, if the logs bear that out:
    /// its command is there, no node has another request there, and acknowledgements have reached it.
    pub fn executed_at(&mut self, context: &Context<'_>, op: OpId) -> Option<u64> {
        let (index, request) = self.find(context, op)?;
        let is_agreed = (0..NODES as u8).map(NodeId).all(|node| {
            self.logs.follow(context.world, node);
            self.logs.ever_at(node, index).is_none_or(|held| held == request)
        });
        (is_agreed && index < self.acknowledged.len() as u64).then_some(index)
    }

    /// The entry that the hint points to, if it really holds the operation's command.
    fn find(&mut self, context: &Context<'_>, op: OpId) -> Option<(u64, Fingerprint)> {
        let Some(Hint::Written { index, offset, .. }) = context.record.details(op).hint else {
            return None;
        };
        let command = Some(context.record.logged(op));
        let mut nodes = context.chains.intact().chain((0..NODES as u8).map(NodeId));
        nodes.find_map(|node| {
            let look = |logs: &DurableLogs| {
                let request = logs.ever_at(node, index)?;
                (logs.seen().commands(index, request)?.get(offset as usize) == Some(&command))
                    .then_some((index, request))
            };
            look(&self.logs).or_else(|| {
                self.logs.follow(context.world, node);
                look(&self.logs)
            })
        })
    }

    /// Any entry with the same command will do, unless it was acknowledged before the call.
    fn acknowledged_without_hint(
        &mut self,
        context: &Context<'_>,
        op: OpId,
    ) -> Result<(), Violation> {
        let earlier = self.floors.partition_point(|&(last_called, _)| last_called < op);
        let floor = self.floors[..earlier].last().map_or(0, |&(_, index)| index);
        (0..NODES as u8).for_each(|node| self.logs.follow(context.world, NodeId(node)));
        let command = &context.record.logged(op);
        let mut shortfall = None;
        'entries: for (index, request) in self.logs.seen().holding(command) {
            if index <= floor {
                break;
            }
            for node in context.chains.intact() {
                if !self.holds(context, node, index, request)? {
                    shortfall.get_or_insert((node, index));
                    continue 'entries;
                }
            }
            return Ok(());
        }
        if let Some((node, index)) = shortfall {
            return Err(self.lacks(context, node, (index, op), Occasion::Acknowledgement));
        }
        if context.chains.intact().next().is_none() {
            return Ok(());
        }
        let summary = format!("{command} was acknowledged, but no node has ever synced it");
        let broken = Violation::new(PROPERTY.0, "acknowledged but on no disk", summary);
        let mut broken = context.record.cite(&[op], broken);
        broken
            .evidence
            .extend(context.chains.intact().next().map(|node| durable_files(context, node)));
        Err(broken)
    }

    fn holds(
        &mut self,
        context: &Context<'_>,
        node: NodeId,
        index: u64,
        request: Fingerprint,
    ) -> Result<bool, Violation> {
        self.logs.follow(context.world, node);
        self.has(context, node, index, request)
    }

    /// As [`Durability::holds`], for a log that has just been followed.
    fn has(
        &mut self,
        context: &Context<'_>,
        node: NodeId,
        index: u64,
        request: Fingerprint,
    ) -> Result<bool, Violation> {
        Ok(self.logs.entry(node, index) == Some(request)
            || index <= self.checkpoints[node.index()]
            || index <= self.recover(context, node)?.checkpoint.index)
    }

    /// Compares an intact node's log with all that was acknowledged or rewritten since last time.
    pub fn audit(
        &mut self,
        context: &Context<'_>,
        node: NodeId,
        occasion: Occasion,
    ) -> Result<(), Violation> {
        if !context.chains.intact().any(|intact| intact == node) {
            return Ok(());
        }
        self.logs.follow(context.world, node);
        let rewritten = self.logs.take_rewritten(node).unwrap_or(u64::MAX);
        let end = self.acknowledged.len() as u64;
        let from = std::mem::replace(&mut self.unaudited[node.index()], end).min(rewritten);
        for index in from..end {
            let Some((request, op)) = self.acknowledged[index as usize] else { continue };
            // What was seen to be trimmed in the ordinary way is left to the sample.
            let trimmed = self.logs.ever_at(node, index) == Some(request);
            if !trimmed && !self.has(context, node, index, request)? {
                return Err(self.lacks(context, node, (index, op), occasion));
            }
        }
        Ok(())
    }

    pub fn chain_started(&mut self, context: &Context<'_>) -> Result<(), Violation> {
        let before = std::mem::replace(&mut self.lineage, context.chains.lineage());
        if before != self.lineage && context.chains.losses.any_accepted() {
            let former =
                (0..).zip(self.acknowledged.drain(..)).filter_map(|(at, it)| Some((at, it?)));
            let owed: Vec<_>;
            (owed, self.given_up) =
                former.chain(self.given_up.drain(..)).partition(|(_, (_, op))| context.owes(*op));
            for (index, write) in owed {
                self.acknowledged.resize(self.acknowledged.len().max(index as usize + 1), None);
                self.acknowledged[index as usize] = Some(write);
            }
            (self.floors, self.unaudited) = Default::default();
        }
        self.audit_all(context, Occasion::NewChain)
    }

    /// The node, which is in `lineage`, is giving up a log that ends at `last` for one that ends at `kept`.
    pub fn log_replaced(
        &self,
        context: &Context<'_>,
        node: NodeId,
        lineage: LineageId,
        last: Position,
        kept: Position,
    ) -> Result<(), Violation> {
        let lineages = &context.chains.losses.lineages;
        let holds = |end, op| context.position(op).is_some_and(|it| lineages.leads_to(it, end));
        let is_elsewhere = context.chains.intact().any(|intact| intact != node);
        let owed = if is_elsewhere { &[][..] } else { &self.acknowledged };
        // A recovery may commit what this node's own history never did. Nothing tells the node of that.
        let is_unknowable = |op| {
            let acknowledged_in = context.record.details(op).lineage;
            let logged_in = context.position(op).map(|at| context.chains.lineage_of(at.epoch));
            logged_in != Some(acknowledged_in)
                && lineage != acknowledged_in
                && lineages.kept_of(lineage, acknowledged_in).is_none()
        };
        let writes = owed.iter().flatten().chain(self.given_up.iter().map(|it| &it.1));
        let mut dropped = writes
            .map(|&(_, op)| op)
            .filter(|&op| holds(last, op) && !holds(kept, op) && !is_unknowable(op));
        let Some(op) = dropped.find(|&op| !is_saved(context, node, op)) else { return Ok(()) };
        let command = context.record.history.input(op);
        let summary = format!(
            "{command} was acknowledged, and no intact replica has it, but {node} drops it and sets nothing aside"
        );
        let broken = Violation::new(PROPERTY.0, "what may be the last copy is destroyed", summary);
        Err(context.record.cite(&[op], Violation { nodes: vec![node], ..broken }))
    }

    fn audit_all(&mut self, context: &Context<'_>, occasion: Occasion) -> Result<(), Violation> {
        context.chains.intact().try_for_each(|node| self.audit(context, node, occasion))
    }

    pub fn checkpointed(&mut self, context: &Context<'_>, node: NodeId) -> Result<(), Violation> {
        // A trim comes next, so this is the last chance to see some entries.
        self.logs.follow(context.world, node);
        let period = context.world.now().as_micros() / SAMPLE_PERIOD.as_micros();
        if period > self.sampled_period {
            self.sampled_period = period;
            self.sample(context, node)?;
        }
        Ok(())
    }

    pub fn down(&mut self, context: &Context<'_>, node: NodeId) -> Result<(), Violation> {
        self.audit(context, node, Occasion::Later)?;
        // Chosen by the time alone, so that deleting another fault does not change the choice.
        let mut rng = Rng::new(context.world.now().as_micros() << 4 | u64::from(node.0));
        if rng.below(ENDS_PER_SAMPLE) == 0 {
            self.sample(context, node)?;
        }
        Ok(())
    }

    pub fn damaged(&mut self, node: NodeId) {
        self.logs.forget(node);
        self.checkpoints[node.index()] = 0;
    }

    /// Checks every intact disk by real recovery, and returns every disk that recovers.
    pub fn recover_all(
        &mut self,
        context: &Context<'_>,
    ) -> Result<Vec<(NodeId, Recovered)>, Violation> {
        self.audit_all(context, Occasion::Later)?;
        let mut disks = Vec::new();
        for node in (0..NODES as u8).map(NodeId) {
            let sampled = self.sample(context, node)?;
            disks.extend(
                sampled.or_else(|| self.recover(context, node).ok()).map(|disk| (node, disk)),
            );
        }
        Ok(disks)
    }

    /// If the node is intact, checks that real recovery finds every acknowledged write.
    fn sample(
        &mut self,
        context: &Context<'_>,
        node: NodeId,
    ) -> Result<Option<Recovered>, Violation> {
        if !context.chains.intact().any(|intact| intact == node)
            || !(context.world.reports(PROPERTY.0) || context.world.is_searched())
        {
            return Ok(None);
        }
        let disk = self.recover(context, node)?;
        let first = disk.checkpoint.index + 1;
        for (nth, acknowledged) in self.acknowledged.iter().skip(first as usize).enumerate() {
            let (index, Some((request, op))) = (first + nth as u64, *acknowledged) else {
                continue;
            };
            if disk.entries.get(nth).and_then(|entry| Fingerprint::of(index, entry))
                != Some(request)
            {
                return Err(self.lacks(context, node, (index, op), Occasion::Recovery));
            }
        }
        Ok(Some(disk))
    }

    fn recover(&mut self, context: &Context<'_>, node: NodeId) -> Result<Recovered, Violation> {
        let config = Config { node, ..self.config.clone() };
        let disk =
            chainkv_core::recover(context.world.durable_copy(node), &config).map_err(|error| {
                let summary =
                    format!("{node} is intact, but recovery fails on its synced bytes: {error}");
                let broken = Violation::new(PROPERTY.0, "intact disk cannot be recovered", summary);
                Violation { nodes: vec![node], ..broken }
            })?;
        self.checkpoints[node.index()] = disk.checkpoint.index;
        Ok(disk)
    }

    fn lacks(
        &self,
        context: &Context<'_>,
        node: NodeId,
        (index, op): (u64, OpId),
        occasion: Occasion,
    ) -> Violation {
        let (last, checkpoint) = (self.logs.last_index(node), self.checkpoints[node.index()]);
        let (chain, created) = context.chains.current().expect("an intact node is in a chain");
        let is_new = created.at > context.record.details(op).called.at;
        let symptom = match occasion {
            Occasion::Acknowledgement if !is_new && last < index => {
                "acknowledged before it was synced"
            }
            Occasion::Acknowledgement => "acknowledged though the current chain lacks it",
            Occasion::NewChain => "new chain lacks an acknowledged write",
            Occasion::Boot => "acknowledged write erased at boot",
            Occasion::Later => "acknowledged write erased",
            Occasion::Recovery => "recovery loses an acknowledged write",
        };
        let command = context.record.history.input(op);
        let summary =
            format!("{command} was acknowledged as entry #{index}, which intact {node} lacks");
        let broken =
            Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) };
        let mut broken = context.record.cite(&[op], broken);
        broken.evidence.extend([
            format!("{node}'s synced log ends at #{last}, and its checkpoint at #{checkpoint}"),
            durable_files(context, node),
            format!("the chain is {chain}, of epoch {:?}, since {}", chain.epoch, created.at),
        ]);
        broken.events.extend(matches!(occasion, Occasion::NewChain).then_some(created.event));
        broken
    }
}

/// Whether a synced file of saved writes has this one's entry.
fn is_saved(context: &Context<'_>, node: NodeId, op: OpId) -> bool {
    let Some(position) = context.position(op) else { return false };
    let heading = format!("# entry {},", position.index);
    let disk = context.world.durable_copy(node);
    let has_entry = |name: &String| {
        let file = disk.open(name).expect("it was listed");
        let mut bytes = vec![0; file.size().expect("a copy does not fail") as usize];
        file.read(0, &mut bytes).expect("a copy does not fail");
        bytes.split(|&byte| byte == b'\n').any(|line| line.starts_with(heading.as_bytes()))
    };
    let names = context.world.durable_files(node);
    names.iter().filter(|name| name.starts_with("superseded.writes-")).any(has_entry)
}

/// A file whose bytes are synced is lost all the same if its name is not.
fn durable_files(context: &Context<'_>, node: NodeId) -> String {
    let files = context.world.durable_files(node);
    let files = if files.is_empty() { "no files".into() } else { files.join(", ") };
    format!("{node}'s directory, as last synced, holds {files}")
}

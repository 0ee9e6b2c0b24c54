//! The `[[operator]]` tables as the simulator's steps.

use crate::description::{Machine, OperatorStage, OperatorStep};
use reprise::plan::FaultKind;
use reprise::{
    AllowedLoss, ClientEvent, Clients, Errand, FileTree, InitialEntry, Inspector, NodeId,
    PathError, Span, Stage, Step,
};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a step leaves here on the operator's machine, the step that goes back to it finds here.
const SAVED: &str = "/backup";
/// The client under whose name the tools' calls are in the history.
pub const OPERATOR: &str = "operator";

/// Each tool's command for each target, by the tool's name.
pub type Commands = BTreeMap<&'static str, Vec<Machine>>;

/// The token of the timer by which a [`Guest`] is watched, apart from the clients' own.
const WATCH: u64 = u64::MAX - 7;
const WATCH_EVERY: Span = Span::millis(10);

/// The command of an `alongside` stage, which runs beside its node's own program.
pub struct Guest {
    errand: u64,
    pub node: NodeId,
    pub name: &'static str,
    pub saved: Option<Arc<dyn FileTree>>,
    /// Present once it has ended.
    pub has_succeeded: Option<bool>,
}

impl Guest {
    pub fn invite(clients: &mut dyn Clients, errand: &Errand<'_>) -> Guest {
        clients.set_timer(WATCH, WATCH_EVERY);
        let saved = errand.saved.as_ref().map(|(_, tree)| tree.clone());
        Guest {
            errand: errand.id,
            node: errand.node,
            name: errand.name,
            saved,
            has_succeeded: None,
        }
    }

    /// Ends its stage once it has ended. Returns whether the event was for that alone.
    pub fn watch(
        guest: &mut Option<Guest>,
        clients: &mut dyn Clients,
        event: &ClientEvent<'_>,
    ) -> bool {
        let ClientEvent::Timer(WATCH) = event else { return false };
        guest.take_if(|it| !clients.is_on_errand(it.errand));
        match guest.as_ref().map(|it| (it.errand, it.has_succeeded)) {
            Some((errand, Some(has_succeeded))) => clients.end_errand(errand, has_succeeded),
            Some(_) => clients.set_timer(WATCH, WATCH_EVERY),
            None => {}
        }
        true
    }
}

/// What this makes lives as long as the process.
pub fn load(steps: &[OperatorStep<Vec<Machine>>]) -> (Vec<Step>, Commands) {
    let mut commands = Commands::new();
    let mut load_step = |step: &OperatorStep<Vec<Machine>>| {
        let stages = step.stages.iter().zip(1..).map(|(stage, number): (_, u32)| {
            let mut tool = |command: &Vec<Machine>| {
                let name: &str = format!("{}.{number}", step.name).leak();
                commands.insert(name, command.clone());
                name
            };
            match stage {
                &OperatorStage::Stop(whom) => Stage::Stop(whom),
                &OperatorStage::Kill(whom) => Stage::Kill(whom),
                &OperatorStage::EmptyDisk(whom) => Stage::EmptyDisk(whom),
                &OperatorStage::Start(whom) => Stage::Start(whom),
                &OperatorStage::Wait(span) => Stage::Wait(span),
                OperatorStage::SameTarget => Stage::SameTarget,
                OperatorStage::FetchDisk => Stage::FetchDisk,
                OperatorStage::AcceptLoss => Stage::AcceptLoss,
                OperatorStage::Repeatable(command) => Stage::Repeatable(tool(command)),
                OperatorStage::OnNode(command) => Stage::OnNode(tool(command)),
                OperatorStage::Alongside(command) => Stage::Alongside(tool(command)),
                OperatorStage::Beside(command) => Stage::Beside(tool(command)),
            }
        });
        Step {
            name: step.name.clone().leak(),
            stages: Vec::from_iter(stages).leak(),
            goes_back_to: step.goes_back_to.clone().map(|name| &*name.leak()),
            must_finish: step.must_finish,
        }
    };
    (steps.iter().map(&mut load_step).collect(), commands)
}

/// Whether a fault has damaged a disk after a recovery that may have left nodes out: a forced one, or a
/// restore that other faults met. Those nodes may have no data, so more disks may then be lost than
/// `damaged_disks` says.
pub fn may_need_another_recovery(world: &dyn Inspector) -> bool {
    let (losses, faults) = (world.allowed_losses(), world.fired_faults());
    let overlaps = |loss: &AllowedLoss, from: Span, until: Span| {
        loss.from <= until && loss.until.is_none_or(|end| from <= end)
    };
    let was_disturbed = |loss: &AllowedLoss| {
        let mut others = faults.iter().filter(|it| it.action.kind() != FaultKind::Operator);
        others.any(|it| overlaps(loss, it.from, it.until))
    };
    let partial = losses.iter().find(|it| it.since == Span::ZERO || was_disturbed(it));
    let is_by_step = |at: Span| losses.iter().any(|loss| overlaps(loss, at, at));
    partial
        .is_some_and(|loss| world.damage().iter().any(|it| it.at > loss.from && !is_by_step(it.at)))
}

/// The directories that the operator's machine has when a step begins.
pub fn initial_files(commands: &Commands) -> Vec<InitialEntry> {
    let directories = commands.values().flatten().map(|it| &*it.directory).chain([SAVED, "/tmp"]);
    directories
        .map(|path| InitialEntry { path: path.into(), contents: None, has_settings: false })
        .collect()
}

/// Puts an earlier step's files on a tool's machine, in place of any that are there.
pub fn bring_saved(saved: &dyn FileTree, own: &dyn FileTree) -> Result<(), PathError> {
    remove(own, SAVED)?;
    copy(saved, own, SAVED)
}

fn remove(tree: &dyn FileTree, path: &str) -> Result<(), PathError> {
    match tree.peek(path) {
        None => Ok(()),
        Some(file) if !file.is_directory => tree.remove_file(path),
        Some(_) => {
            tree.list(path)?
                .iter()
                .try_for_each(|(name, _)| remove(tree, &format!("{path}/{name}")))?;
            tree.remove_directory(path)
        }
    }
}

fn copy(from: &dyn FileTree, to: &dyn FileTree, path: &str) -> Result<(), PathError> {
    let found = from.stat(path)?;
    if found.is_directory {
        to.make_directory(path)?;
        return from
            .list(path)?
            .iter()
            .try_for_each(|(name, _)| copy(from, to, &format!("{path}/{name}")));
    }
    let mut bytes = vec![0; found.size as usize];
    from.open(path)?.read(0, &mut bytes)?;
    let file = to.create(path)?;
    // The mode also tells a symbolic link from a file.
    file.metadata()
        .inspect(|new| to.change_attributes(new.inode, &|it| it.mode = found.attributes.mode));
    Ok(file.write(0, &bytes)?)
}

//! `chainkv backup`, `chainkv restore` and an untidy person, as processes of the simulator.

use chainkv_core::{Backup, BackupError, Config, LineageId, Position};
use reprise::{Disk, DiskError, Errand, Event, Finished, Host, Instant, Node, Span, Tool};

/// The default of `backup --wait`.
const PATIENCE: Span = Span::secs(20);

/// A chain with nothing wrong answers a backup far sooner.
pub const ANSWER_WAIT_MAX: Span = Span::secs(2);

/// What a tool tells the operator.
pub enum ToolEvent {
    BackupBegun,
    /// No chain has answered it within [`ANSWER_WAIT_MAX`].
    BackupUnanswered,
    /// The copy's log ends here.
    BackupMade(LineageId, Position),
    Restored(Position),
    /// `restore` found the directory in use.
    NotEmpty,
}

pub fn start(errand: &Errand<'_>, host: &mut dyn Host, config: &Config) -> Box<dyn Tool> {
    if errand.name == "leave_files" {
        let left = leave_files(&*host.disk());
        host.exit(format_args!("{left:?}"));
        return Box::new(Finished(left.is_ok()));
    }
    let config = Config { node: errand.node, ..config.clone() };
    let Some((folder, _)) = &errand.saved else {
        host.emit(&ToolEvent::BackupBegun);
        return match Backup::begin(host, config, PATIENCE) {
            Ok(backup) => {
                let due = Some(host.now() + ANSWER_WAIT_MAX);
                Box::new(BackupTool { backup: Some(backup), due, has_succeeded: false })
            }
            Err(error) => Box::new(Finished(exit(host, Err(error)))),
        };
    };
    let restored = chainkv_core::restore(&**folder, host.disk(), &config, false);
    Box::new(Finished(exit(host, restored.map(|(position, _)| ToolEvent::Restored(position)))))
}

/// Leaves files in a node's directory, named as editors, `logrotate` and people name their copies.
fn leave_files(disk: &dyn Disk) -> Result<(), DiskError> {
    for stem in ["log", "state", "table", "notes"] {
        for ending in ["~", ".bak", ".1", ".20240229"] {
            disk.create(&format!("{stem}{ending}"))?.write(0, b"an operator's file")?;
        }
    }
    disk.sync()
}

/// Returns whether the tool has succeeded.
fn exit(host: &mut dyn Host, result: Result<ToolEvent, BackupError>) -> bool {
    match &result {
        Ok(event) => host.emit(event),
        Err(BackupError::NotEmpty) => host.emit(&ToolEvent::NotEmpty),
        Err(_) => {}
    }
    match &result {
        Ok(_) => host.exit(format_args!("done")),
        Err(error) => host.exit(format_args!("{error}")),
    }
    result.is_ok()
}

struct BackupTool {
    backup: Option<Backup>,
    /// When it should have its answer, until that time has come.
    due: Option<Instant>,
    has_succeeded: bool,
}

impl Node for BackupTool {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if let Some(backup) = &mut self.backup {
            backup.handle(host, event);
            if backup.lineage().is_none() && self.due.take_if(|due| host.now() >= *due).is_some() {
                host.emit(&ToolEvent::BackupUnanswered);
            }
        }
        if let Some(backup) = self.backup.take_if(|it| it.is_over()) {
            let lineage = backup.lineage().unwrap_or_default();
            let made = backup.finish().map(|end| ToolEvent::BackupMade(lineage, end));
            self.has_succeeded = exit(host, made);
        }
    }
}

impl Tool for BackupTool {
    fn has_succeeded(&self) -> bool {
        self.has_succeeded
    }
}

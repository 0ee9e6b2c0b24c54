//! A runbook, on one node that keeps registers in a log.

use crate::lab::{hunt, ms};
use reprise::registers::{self, Op, RegisterClients, Reply, Request, Value};
use reprise::*;
use reprise_plan::{Action, Outcome, Plan};
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;

const SOUND: u8 = 0;
const BACKUP_LACKS_THE_LAST_WRITE: u8 = 1;
const COMPACTS_IN_PLACE: u8 = 2;
const RESTORES_AT_EVERY_BOOT: u8 = 3;
const RESTORE_IS_NOT_SYNCED: u8 = 4;

type Log = Vec<(u32, Value)>;

/// The log that a file holds, and its length in bytes.
fn read(file: &dyn File) -> Result<(Log, u64), DiskError> {
    file.drop_cache()?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read(0, &mut bytes)?;
    let mut rest = &bytes[..];
    let log = std::iter::from_fn(|| decode_next::<Log>(&mut rest)).flatten().collect();
    Ok((log, (bytes.len() - rest.len()) as u64))
}

fn write(disk: &dyn Disk, name: &str, log: &Log) -> Result<(), DiskError> {
    let file = disk.create(name)?;
    file.write(0, &encode(log))?;
    file.sync()?;
    disk.sync()
}

struct Store<const FLAW: u8> {
    file: Arc<dyn File>,
    log: Log,
    inbox: Inbox,
}

impl<const FLAW: u8> Store<FLAW> {
    fn boot(disk: &dyn Disk) -> Result<Self, DiskError> {
        if FLAW == RESTORES_AT_EVERY_BOOT
            && let Ok(restored) = disk.open("restored")
        {
            write(disk, "log", &read(&*restored)?.0)?;
        }
        let file = disk.open_or_create("log")?;
        let (log, length) = read(&*file)?;
        file.resize(length)?;
        file.sync()?;
        disk.sync()?;
        Ok(Store { file, log, inbox: Inbox::default() })
    }

    fn apply(&mut self, op: Op) -> Result<Value, DiskError> {
        let before = self.log.iter().rfind(|it| it.0 == op.key()).map_or(0, |it| it.1);
        let mut register = before;
        let output = op.apply(&mut register);
        if register != before {
            self.log.push((op.key(), register));
            self.file.write(self.file.size()?, &encode(&vec![(op.key(), register)]))?;
            self.file.sync()?;
        }
        Ok(output)
    }
}

impl<const FLAW: u8> Node for Store<FLAW> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Opened(conn) if host.peer(conn) == Some(NodeId(0)) => {
                let lacking = usize::from(FLAW == BACKUP_LACKS_THE_LAST_WRITE);
                host.write(
                    conn,
                    &encode(&self.log[..self.log.len().saturating_sub(lacking)].to_vec()),
                );
            }
            Event::Received { conn, bytes } => {
                for Request { op, .. } in self.inbox.feed(conn, bytes).unwrap() {
                    match self.apply(op) {
                        Ok(output) => host.write(conn, &encode(&Reply::Done(output))),
                        Err(error) => return host.exit(format_args!("{error}")),
                    }
                }
            }
            _ => {}
        }
    }
}

#[derive(Default)]
struct Backup {
    inbox: Inbox,
    has_succeeded: bool,
}

impl Node for Backup {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if let Event::Received { conn, bytes } = event {
            let logs: Vec<Log> = self.inbox.feed(conn, bytes).unwrap();
            let Some(log) = logs.first() else { return };
            self.has_succeeded = write(&*host.disk(), "backup", log).is_ok();
        }
        host.exit(format_args!("the backup has ended"));
    }
}

impl Tool for Backup {
    fn has_succeeded(&self) -> bool {
        self.has_succeeded
    }
}

fn restore<const FLAW: u8>(saved: &dyn Disk, disk: &dyn Disk) -> Result<(), DiskError> {
    let (log, _) = read(&*saved.open("backup")?)?;
    match FLAW {
        RESTORES_AT_EVERY_BOOT => write(disk, "restored", &log),
        RESTORE_IS_NOT_SYNCED => disk.create("log")?.write(0, &encode(&log)),
        _ => write(disk, "log", &log),
    }
}

fn compact<const FLAW: u8>(disk: &dyn Disk) -> Result<(), DiskError> {
    let log = Vec::from_iter(BTreeMap::from_iter(read(&*disk.open("log")?)?.0));
    if FLAW == COMPACTS_IN_PLACE {
        return write(disk, "log", &log);
    }
    write(disk, "new", &log)?;
    disk.rename("new", "log")
}

struct Operated<const FLAW: u8>(RegisterClients, BTreeMap<String, u64>);

impl<const FLAW: u8> System for Operated<FLAW> {
    type Node = Store<FLAW>;

    fn spec() -> Spec {
        Spec {
            name: "operated",
            nodes: 1,
            operations: registers::OPERATIONS,
            properties: &[registers::LINEARIZABILITY, registers::LIVENESS],
            reference_profile: "duration = '20s'\ncalm = '6s'\nworkload.keys = [2, 8]\nfaults.operator.every = '3s'",
            ..Spec::default()
        }
    }

    fn runbook() -> &'static [Step] {
        use Stage::*;
        const PLAIN: Step = Step { name: "", stages: &[], goes_back_to: None, must_finish: false };
        const WAIT: Stage = Wait(Span::millis(100));
        const RESTORE: &[Stage] =
            &[Stop(Whom::All), EmptyDisk(Whom::All), OnNode("restore"), Wait(Span::millis(100))];
        &[
            Step { name: "backup", stages: &[Beside("backup")], ..PLAIN },
            Step {
                name: "restore",
                stages: RESTORE,
                goes_back_to: Some("backup"),
                must_finish: true,
            },
            Step { name: "compact", stages: &[OnNode("compact")], ..PLAIN },
            Step { name: "repeat", stages: &[Repeatable("compact"), Ask("ask")], ..PLAIN },
            Step {
                name: "force",
                stages: &[AcceptLoss, OnNode("forget"), WAIT, Ask("ask")],
                ..PLAIN
            },
            Step { name: "ask", stages: &[Ask("ask")], ..PLAIN },
            Step { name: "empty", stages: &[EmptyDisk(Whom::Target)], ..PLAIN },
        ]
    }

    fn new(setup: &Setup<'_>) -> Result<Self, PlanError> {
        Ok(Operated(RegisterClients::new(setup, 1), BTreeMap::new()))
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Store<FLAW>> + 'static {
        |_, host| Store::boot(&*host.disk()).ok()
    }

    fn tools(&self) -> impl Fn(&Errand<'_>, &mut dyn Host) -> Box<dyn Tool> + 'static {
        |errand, host| {
            let result = match (errand.name, &errand.saved) {
                ("restore", Some((saved, _))) => restore::<FLAW>(&**saved, &*host.disk()),
                ("forget", None) => write(&*host.disk(), "log", &Log::new()),
                ("compact", None) => compact::<FLAW>(&*host.disk()),
                _ => {
                    host.connect(errand.node);
                    return Box::new(Backup::default());
                }
            };
            host.exit(format_args!("{result:?}"));
            Box::new(Finished(result.is_ok()))
        }
    }

    /// It notes when it was asked, and never answers `nobody`.
    fn operate(&mut self, clients: &mut dyn Clients, errand: &Errand<'_>) {
        self.1.insert(format!("asked {}", errand.arguments), clients.now().as_micros());
        if errand.arguments != "nobody" {
            clients.end_errand(errand.id, true);
        }
    }

    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent) -> Result<(), Violation> {
        self.0.drive(clients, &event);
        Ok(())
    }

    fn finish(&mut self, _: &dyn Inspector) -> Result<(), Violation> {
        self.0.finish()
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        stats.extend(self.1.clone());
    }
}

/// Steps, each with its time and how long it may take.
fn play(steps: &[(&str, &str, &str)]) -> Outcome {
    let fault = |&(at, lasts, step)| json!({ "at": at, "lasts": lasts, "target": "all", "do": { "operator": step } });
    play_faults(steps.iter().map(fault).collect())
}

fn play_faults(faults: serde_json::Value) -> Outcome {
    let mut plan: Plan = crate::lab::plan(faults);
    plan.workload.mix = registers::OPERATIONS.iter().map(|&name| (name.into(), 1)).collect();
    (plan.workload.rate, plan.calm_for) = (50, ms(6_000));
    let outcome = run::<Operated<SOUND>>(&plan, &mut ()).unwrap();
    assert_eq!(outcome.violation, None);
    outcome
}

#[test]
fn steps_take_turns_and_one_that_takes_too_long_is_interrupted() {
    let stats = play(&[("1s", "700ms", "ask nobody"), ("1.1s", "1s", "ask the time")]).stats;
    assert_eq!((stats["asked nobody"], stats["asked the time"]), (1_000_000, 1_700_000));
}

#[test]
fn a_restore_needs_a_backup_and_is_begun_again_until_it_is_done() {
    assert_eq!(play(&[("1s", "1s", "restore")]).faults[0].struck, None);
    let outcome = play(&[("1s", "1s", "backup"), ("3.95s", "10s", "restore")]);
    assert!(outcome.faults[1].between.unwrap().1 > ms(4_300) && outcome.stats["boots"] == 2);
}

#[test]
fn a_step_that_declares_no_loss_empties_no_disk_beyond_the_fault_budget() {
    assert_eq!(play(&[("2s", "1s", "empty")]).stats["boots"], 2);
}

#[test]
fn a_step_that_has_accepted_a_loss_may_lose_everything_and_is_never_given_up() {
    assert!(play(&[("2s", "50ms", "force at last")]).stats["asked at last"] > 2_300_000);
}

#[test]
fn a_kill_can_wait_for_a_tool_and_a_repeatable_one_then_runs_again() {
    let point = json!({ "before": "* of a tool", "skip": 1 });
    let outcome = play_faults(json!([
        { "at": "1s", "lasts": "500ms", "target": "all", "do": "crash", "crash_point": point },
        { "at": "2s", "lasts": "1s", "target": "all", "do": { "operator": "repeat done" } },
    ]));
    assert!(outcome.stats["crashes"] == 1 && outcome.stats["asked done"] > 2_500_000);
}

#[test]
fn a_hunt_finds_each_flaw_of_a_runbook_and_needs_the_operator_for_it() {
    fn is_found<const FLAW: u8>(steps: &[&str]) {
        let (plan, violation) =
            hunt::<Operated<FLAW>>("", 5_000).unwrap_or_else(|| panic!("{FLAW} was missed"));
        assert_eq!(violation.property, "linearizability");
        let has =
            |&step: &&str| plan.faults.iter().any(|it| it.action == Action::Operator(step.into()));
        assert!(steps.iter().any(has), "{:?}", plan.faults);
        assert_eq!(hunt::<Operated<FLAW>>("faults.operator.percent = 0", 500), None);
    }
    is_found::<BACKUP_LACKS_THE_LAST_WRITE>(&["restore"]);
    // Both steps run the flawed tool.
    is_found::<COMPACTS_IN_PLACE>(&["compact", "repeat"]);
    is_found::<RESTORES_AT_EVERY_BOOT>(&["restore"]);
    is_found::<RESTORE_IS_NOT_SYNCED>(&["restore"]);
}

#[test]
fn a_sound_runbook_passes() {
    let failure = hunt::<Operated<SOUND>>("", 10_000);
    assert_eq!(
        failure.map(|(plan, violation)| (violation, serde_json::to_string(&plan).unwrap())),
        None
    );
}

//! The options of `replay` that look inside a run.

use crate::Context;
use crate::build_choice::BuildChoice;
use crate::show::note;
use crate::subject::Subject;
use anyhow::{Context as _, Result, bail, ensure};
use reprise_driver::explain::{Log, Names, States, list_event, list_files};
use reprise_driver::runner::{Build, Input, Mode, Run, Runner, Source};
use reprise_plan::EventKind::{Connection, JobDone, Message, Synced, Timer};
use reprise_plan::{
    Actor, Effect, FileState, NodeId, Span, TraceEvent, TraceOptions, Visit, Window,
};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

/// What to show of a run, besides how it ended.
#[derive(clap::Args)]
#[command(next_help_heading = "Looking inside the run")]
pub struct View {
    /// List the events, each with all that it did. Implied by a filter, unless --trace is given
    // Off because a whole run has too many events to read. Use it on a shrunk plan. The gain was
    // not measured. No journal entry covers it.
    #[arg(long)]
    show: bool,
    /// List only what the machines log, with their starts, stops, roles and faults
    #[arg(long, conflicts_with_all = ["show", "states", "syscalls"])]
    logs: bool,
    /// Only these machines' events and states, by name or number, such as n2 or 0,3
    #[arg(long = "node", value_name = "NODES", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Only events from this time on, such as 12.5s
    #[arg(long, value_name = "TIME")]
    from: Option<Span>,
    /// Only events before this time
    #[arg(long, value_name = "TIME")]
    until: Option<Span>,
    /// Give a node's state with each event that changes it
    // Off because states bury the events. Use it to see when a node went wrong. The gain was not
    // measured. No journal entry covers it.
    #[arg(long)]
    states: bool,
    /// List every system call of an executable, with its arguments and result
    // Off because calls bury the events. Use it to see why a program does not start. The gain was not
    // measured. See journal/looking-inside-executables.md.
    #[arg(long)]
    syscalls: bool,
    /// Print the nodes' states just after this event, or at this time
    #[arg(long, value_name = "EVENT|TIME")]
    state_at: Option<Point>,
    /// List the nodes' files just after this event, with what is not synced
    #[arg(long, value_name = "EVENT", value_parser = parse_event)]
    disk_at: Option<u64>,
    /// With --disk-at, also write each node's files into a new folder, as DIR/n0 and so on
    #[arg(long, value_name = "DIR", requires = "disk_at")]
    export: Option<PathBuf>,
    /// Run under gdb, and stop at the start of this event's handler
    #[arg(long, value_name = "EVENT", value_parser = parse_event, conflicts_with = "json")]
    debug_at: Option<u64>,
    /// Run the command after `--` on one --node just after this event, and print its output
    #[arg(long, value_name = "EVENT", value_parser = parse_event, requires = "command")]
    exec_at: Option<u64>,
    /// The command for --exec-at
    #[arg(last = true, requires = "exec_at")]
    command: Vec<String>,
}

/// A place in a run.
#[derive(Clone, Copy)]
enum Point {
    Event(u64),
    Time(Span),
}

impl FromStr for Point {
    type Err = String;

    fn from_str(text: &str) -> Result<Point, String> {
        let either = parse_event(text).map(Point::Event).or(text.parse().map(Point::Time));
        either.map_err(|_| "give an event's number, like 1234, or a time, like 12.5s".into())
    }
}

fn parse_event(text: &str) -> Result<u64, String> {
    text.trim_start_matches('#').parse().map_err(|_| "give an event's number, like 1234".into())
}

impl View {
    /// The machines that `--node` names.
    fn nodes(&self, runner: &mut Runner) -> Result<Vec<NodeId>> {
        let names = Names::of(&runner.catalog()?);
        let find = |text: &String| {
            names.find(text).with_context(|| {
                let text = text.parse().map_or(text.clone(), |number| NodeId(number).to_string());
                format!("--node: there is no {text}; the nodes are {}", names.all().join(", "))
            })
        };
        self.nodes.iter().map(find).collect()
    }

    /// The filters, checked against the build.
    pub fn options(&self, runner: &mut Runner) -> Result<TraceOptions> {
        let window = Window {
            from: self.from.unwrap_or(Span::ZERO),
            until: self.until.unwrap_or(Span::micros(u64::MAX)),
        };
        ensure!(window.from < window.until, "--until: it must be later than --from");
        Ok(TraceOptions {
            nodes: Some(self.nodes(runner)?).filter(|nodes| !nodes.is_empty()),
            window: self.from.or(self.until).map(|_| window),
            states: self.states || self.logs,
            system_calls: self.syscalls,
            ..TraceOptions::default()
        })
    }

    /// The command to run on a node, if one was given.
    pub fn visit(&self, runner: &mut Runner, run: &Run) -> Result<Option<Visit>> {
        let Some(after_event) = self.exec_at else { return Ok(None) };
        exists("--exec-at", after_event, run)?;
        let [node] = self.nodes(runner)?[..] else {
            bail!("--exec-at: name one node, as in --node n0")
        };
        Ok(Some(Visit { after_event, node, command: self.command.clone() }))
    }

    /// Prints events and states, as asked. `filed` says that the filters went to a trace file.
    pub fn print(&self, runner: &mut Runner, input: &Input, run: &Run, filed: bool) -> Result<()> {
        let options = self.options(runner)?;
        let (nodes, names) = (self.nodes(runner)?, Names::of(&runner.catalog()?));
        let by_node = !nodes.is_empty() && self.state_at.is_none() && self.disk_at.is_none();
        let filtered = by_node || options.window.is_some() || self.states || self.syscalls;
        let mut out = Out(Some(std::io::BufWriter::new(std::io::stdout())));
        if self.logs {
            let mut log = Log::new(&names);
            runner.trace(input, &options, |event| out.print(|| log.lines_of(&event)))?;
            out.print(|| "\n".into());
        } else if self.show || (filtered && !filed) {
            runner.trace(input, &options, |event| out.print(|| list_event(&event)))?;
            out.print(|| "\n".into());
        }
        if let Some(point) = self.state_at {
            if let Point::Event(event) = point {
                exists("--state-at", event, run)?;
            }
            let passed = |event: &TraceEvent| match point {
                Point::Event(number) => event.number <= number,
                Point::Time(time) => event.at <= time,
            };
            let mut states = States::default();
            let all = TraceOptions { states: true, ..TraceOptions::default() };
            runner.trace(input, &all, |event| {
                if passed(&event) {
                    states.follow(event);
                }
            })?;
            out.print(|| states.list(&nodes) + "\n");
        }
        if let Some(event) = self.disk_at {
            exists("--disk-at", event, run)?;
            let mut files = files_at(runner, input, event, self.export.is_some())?;
            files.retain(|file| nodes.is_empty() || nodes.contains(&file.node));
            out.print(|| list_files(&files) + "\n");
            if let Some(folder) = &self.export {
                export(&files, folder)
                    .with_context(|| format!("--export: cannot write {}", folder.display()))?;
            }
        }
        Ok(())
    }

    /// Hands the terminal to gdb until it is quit, if that was asked for.
    pub fn debug(&self, cx: &Context, from: &BuildChoice, of: &Subject, run: &Run) -> Result<()> {
        let Some(event) = self.debug_at else { return Ok(()) };
        exists("--debug-at", event, run)?;
        ensure!(
            !of.build.is_untrusted(),
            "--debug-at: build {} came from a farm, and gdb would run it outside the sandbox; add \
             --unconfined if you trust whoever made it",
            of.build.id().short()
        );
        let copies = tempfile::tempdir()?;
        let into_program = of.build.commands_to_enter_program(copies.path());
        let (build, then) = match &into_program {
            Some(commands) => (of.build.clone(), commands.iter().map(String::as_str).collect()),
            None => into_handler(cx, from, of, run, event)?,
        };
        let mut plan = tempfile::NamedTempFile::with_suffix(".json")?;
        plan.write_all(of.plan.to_json().as_bytes())?;
        // Ctrl-C is for gdb, and must not end the driver beneath it.
        signal_hook::flag::register(signal_hook::consts::SIGINT, Arc::default())?;
        let status = build.debugger(plan.path(), event, &then).status();
        status.context("--debug-at: cannot start gdb; is it installed?")?;
        Ok(())
    }
}

/// The build to debug, and the commands that take gdb from the start of an event into its handler.
fn into_handler(
    cx: &Context,
    from: &BuildChoice,
    of: &Subject,
    run: &Run,
    event: u64,
) -> Result<(Build, Vec<&'static str>)> {
    // Line tables know `handle` by its bare name. Full information knows it only by its path.
    let (build, commands) = match debuggable(cx, from, of, run) {
        Ok(build) => (build, vec!["tbreak *node_handle", "continue", "next"]),
        Err(why) => {
            note(format_args!("note: gdb will show lines but no variables, since {why:#}"));
            (of.build.clone(), vec!["tbreak handle", "continue"])
        }
    };
    Ok((build, if calls_handle(of, run, event)? { commands } else { Vec::new() }))
}

fn files_at(runner: &mut Runner, input: &Input, event: u64, bytes: bool) -> Result<Vec<FileState>> {
    let options = TraceOptions { disks_at: vec![event], bytes, ..TraceOptions::default() };
    let (mut files, mut has_ended) = (Vec::new(), false);
    runner.trace(input, &options, |traced| {
        has_ended |= traced.number == event;
        files.extend(traced.effects.into_iter().filter_map(|effect| match effect {
            Effect::File(file) => Some(file),
            _ => None,
        }));
    })?;
    ensure!(has_ended, "--disk-at: the run died in event {event}; give the one before it");
    Ok(files)
}

fn export(files: &[FileState], folder: &Path) -> Result<()> {
    let is_empty = std::fs::read_dir(folder).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "it has files in it; name a new folder");
    for file in files {
        // The name comes from the build, so it must not lead out of the folder.
        let parts = Path::new(&file.name).components();
        let name: PathBuf = parts.filter(|part| matches!(part, Component::Normal(_))).collect();
        let path = folder.join(file.node.to_string()).join(name);
        std::fs::create_dir_all(path.with_file_name(""))?;
        let copy = File::create(path)?;
        copy.set_len(file.size)?;
        file.pages.iter().try_for_each(|(offset, bytes)| copy.write_all_at(bytes, *offset))?;
    }
    Ok(())
}

fn exists(option: &str, event: u64, run: &Run) -> Result<()> {
    let fatal = run.failure.as_ref().and_then(|failure| failure.handler.as_ref());
    let last = run.events.saturating_sub(1).max(fatal.map_or(0, |handler| handler.number));
    ensure!(event <= last, "{option}: there is no event {event}; this run's last is {last}");
    Ok(())
}

/// Whether an event is one that a node's `handle` gets, unlike a boot, a job or a client's.
fn calls_handle(subject: &Subject, run: &Run, number: u64) -> Result<bool> {
    let fatal = run.failure.as_ref().and_then(|failure| failure.handler.as_ref());
    let mut found = fatal.filter(|it| it.number == number).map(|it| (it.actor, it.kind));
    let input = Input::Plan(&subject.plan);
    Runner::new(&subject.build).trace(&input, &TraceOptions::default(), |event| {
        if event.number == number {
            found = Some((event.actor, event.kind));
        }
    })?;
    Ok(matches!(found, Some((Actor::Node(_), Message | Connection | Timer | Synced | JobDone))))
}

/// The same code with full debug information, if the working tree still makes the same run.
fn debuggable(cx: &Context, choice: &BuildChoice, subject: &Subject, run: &Run) -> Result<Build> {
    ensure!(choice.system.is_none(), "this needs a cargo package, and cannot use --system");
    let build = cx.builds().make(&Source { mode: Mode::Debuggable, ..choice.source()? })?;
    let again = Runner::new(&build).run(&Input::Plan(&subject.plan))?;
    ensure!(
        again.trace_hash == run.trace_hash,
        "the working tree is not the source of this build (name any patch with --patch)"
    );
    Ok(build)
}

/// Standard output, until its reader has had enough.
struct Out(Option<std::io::BufWriter<std::io::Stdout>>);

impl Out {
    fn print(&mut self, text: impl FnOnce() -> String) {
        let Some(out) = &mut self.0 else { return };
        if out.write_all(crate::show::styled(text()).as_bytes()).is_err() {
            self.0 = None;
        }
    }
}

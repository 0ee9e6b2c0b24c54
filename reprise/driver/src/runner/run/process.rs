//! One child process of a build.

use super::RunError;
use super::recording::Recording;
use super::stopped::{StoppedTicks, status, while_spawning};
use super::supervisor::{Supervisor, TICK, Watch};
use super::trace_filter::TraceFilter;
use reprise_plan::protocol::{
    Cause, CrashReport, REPLY_MARK, Reply, Request, VERSION, VERSION_MIN,
};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

const LINE_BYTES_MAX: usize = 256 << 20;
/// A build that needs a supervisor gets less of the driver's memory.
const SUPERVISED_LINE_BYTES_MAX: usize = 8 << 20;

/// Takes each line of a trace.
pub type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), RunError>;

#[derive(Debug)]
pub struct Process {
    child: Child,
    socket: BufReader<UnixStream>,
    watch: Option<Watch>,
    pub recording: Recording,
    /// The CPU time that has been charged to runs.
    charged: Duration,
    stopped_ticks: StoppedTicks,
    /// The request that it is working on, if nobody has asked for the reply yet.
    begun: Option<Vec<u8>>,
    /// Whether it has ended, or must not be asked anything more.
    pub retired: bool,
}

impl Process {
    /// Starts `command` in environment that differ from those of every other variant.
    pub fn start(
        command: Command,
        supervisor: Option<&Arc<dyn Supervisor>>,
        variant: u8,
    ) -> Result<Process, RunError> {
        let name =
            supervisor.map_or(command.get_program().display().to_string(), |_| "the build".into());
        let failed = |problem: &dyn std::fmt::Display| {
            RunError::Process(format!("cannot start {name}: {problem}"))
        };
        let mut process =
            Process::spawn(command, supervisor, variant).map_err(|error| failed(&error))?;
        let errors = process.child.stderr.take();
        match process.receive(&mut |_| Ok(()))? {
            Some(Reply::Ready { version: VERSION_MIN..=VERSION }) => Ok(process),
            Some(_) => Err(failed(&"it was made by another version of reprise; use that version")),
            None => {
                let status = process.end();
                let mut message = String::new();
                if let Some(errors) = errors {
                    let _ = errors.take(4096).read_to_string(&mut message);
                }
                if status.contains("SIGILL") {
                    message += "Code that runs before `main` may have used an instruction that \
                                depends on the processor, such as `rdrand` or `fsin`.";
                }
                Err(failed(&format!("it ended with {status} before it was ready\n{message}")))
            }
        }
    }

    fn spawn(
        mut command: Command,
        supervisor: Option<&Arc<dyn Supervisor>>,
        variant: u8,
    ) -> io::Result<Process> {
        use_the_usual_address_layout();
        let (ours, theirs) = UnixStream::pair()?;
        let (recording, recorder) = Recording::new()?;
        command.arg("serve").arg(variant.to_string());
        command.stdin(OwnedFd::from(theirs)).stdout(recorder).stderr(Stdio::piped());
        // In a group of its own, Ctrl-C does not kill it and pass for a crash.
        command.process_group(0);
        vary_environment(&mut command, variant);

        ours.set_read_timeout(Some(TICK))?;
        ours.set_write_timeout(Some(TICK))?;
        let child = match supervisor {
            Some(supervisor) => supervisor.spawn(command)?,
            None => while_spawning(|| spawn_with_retries(command))?,
        };
        let socket = BufReader::with_capacity(64 << 10, ours);
        let (charged, stopped_ticks) = Default::default();
        let mut process = Process {
            child,
            socket,
            watch: None,
            recording,
            charged,
            stopped_ticks,
            begun: None,
            retired: false,
        };
        let watch = supervisor.map(|supervisor| Watch::new(Arc::clone(supervisor), &process.child));
        process.watch = watch.transpose()?;
        Ok(process)
    }

    /// Gives `None` if the process ends without a message.
    pub fn ask(
        &mut self,
        request: &Request<'_>,
        sink: Sink<'_>,
    ) -> Result<Option<Reply<'static>>, RunError> {
        assert!(self.is_free_for(request));
        let sent = if self.begun.take().is_some() { Ok(()) } else { self.send(request) };
        let reply = sent.and_then(|()| self.receive(sink));
        self.retired |=
            matches!(reply, Err(_) | Ok(None | Some(Reply::Died(_) | Reply::Stopped { .. })));
        reply
    }

    /// Sets it to work on what [`Process::ask`] will be asked next.
    pub fn begin(&mut self, request: &Request<'_>) -> Result<(), RunError> {
        self.begun = Some(line_of(request));
        self.send(request)
    }

    /// Whether it has begun nothing else.
    pub fn is_free_for(&self, request: &Request<'_>) -> bool {
        self.begun.as_ref().is_none_or(|begun| *begun == line_of(request))
    }

    fn send(&mut self, request: &Request<'_>) -> Result<(), RunError> {
        let line = line_of(request);
        self.watch.iter_mut().for_each(Watch::begin_request);
        let mut rest = &line[..];
        while !rest.is_empty() {
            self.watch.as_mut().map_or(Ok(()), Watch::poll)?;
            match self.socket.get_mut().write(rest) {
                Ok(sent) => rest = &rest[sent..],
                Err(error) if is_momentary(&error) => self.stopped_ticks.tick(self.child.id()),
                // A failure to send shows as a failure to receive.
                Err(_) => break,
            }
        }
        Ok(())
    }

    fn receive(&mut self, sink: Sink<'_>) -> Result<Option<Reply<'static>>, RunError> {
        let (mut line, mut trace) = (Vec::new(), TraceFilter::new(sink));
        loop {
            line.clear();
            self.read_line(&mut line)?;
            match &line[..] {
                [REPLY_MARK, reply @ .., b'\n'] => {
                    self.watch.iter_mut().for_each(Watch::end_request);
                    let reply = serde_json::from_slice(reply).map_err(misunderstood)?;
                    // Such a run is made again, and may then take back its provisional events.
                    if !matches!(reply, Reply::Died(CrashReport { cause: Cause::Slow, .. })) {
                        trace.release()?;
                    }
                    return Ok(Some(reply));
                }
                [.., b'\n'] => trace.take(&line)?,
                _ => return self.watch.as_ref().map_or(Ok(()), Watch::verdict).map(|()| None),
            }
        }
    }

    /// A line that lacks its newline is all that the process will say.
    fn read_line(&mut self, line: &mut Vec<u8>) -> Result<(), RunError> {
        let bytes_max =
            if self.watch.is_some() { SUPERVISED_LINE_BYTES_MAX } else { LINE_BYTES_MAX };
        while line.last() != Some(&b'\n') {
            self.watch.as_mut().map_or(Ok(()), Watch::poll)?;
            let mut arrived = match self.socket.fill_buf() {
                Ok(arrived @ [_, ..]) => arrived,
                Err(error) if is_momentary(&error) => {
                    self.stopped_ticks.tick(self.child.id());
                    continue;
                }
                _ => break,
            };
            let taken = arrived.read_until(b'\n', line).expect("it is in memory");
            self.socket.consume(taken);
            if line.len() > bytes_max {
                return Err(misunderstood(format!("a line is over {} MiB", bytes_max >> 20)));
            }
        }
        Ok(())
    }

    /// The CPU time of the run that ended in this reply.
    pub fn charge_for(&mut self, reply: &Reply<'_>) -> Duration {
        match *reply {
            Reply::Finished { cpu_micros, .. }
            | Reply::Stopped { cpu_micros, .. }
            | Reply::Died(CrashReport { cpu_micros, .. }) => self.charge(cpu_micros),
            _ => Duration::ZERO,
        }
    }

    /// The CPU time used since this was last called, given the process's own total.
    pub fn charge(&mut self, total_micros: u64) -> Duration {
        let total = Duration::from_micros(total_micros);
        total.saturating_sub(std::mem::replace(&mut self.charged, total))
    }

    /// The most resident memory that it has held, or zero if it has ended.
    pub fn peak_memory(&self) -> u64 {
        status(self.child.id(), "VmHWM:").and_then(|kib| kib.parse::<u64>().ok()).unwrap_or(0) << 10
    }

    /// Makes sure that it has ended, and says how.
    pub fn end(&mut self) -> String {
        // This does not change the status of a process that is already on its way out.
        let _ = self.child.kill();
        self.watch.iter_mut().for_each(Watch::stop);
        self.child.wait().map_or_else(|error| error.to_string(), |status| status.to_string())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.end();
    }
}

fn line_of(request: &Request<'_>) -> Vec<u8> {
    let mut line = serde_json::to_vec(request).expect("a request is plain data");
    line.push(b'\n');
    line
}

/// Has Linux lay out the processes that this thread starts in its usual way.
///
/// With no bound on the stack, or under `setarch`, it may map their code among the addresses that a
/// build keeps for simulated executables, or stop varying addresses between the two runs of a seed.
/// These two settings are all that a process inherits. A build refuses to start if the machine's own
/// settings get in its way.
pub fn use_the_usual_address_layout() {
    use nix::sys::personality::{self, Persona};
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Resource::Stack);
    if limit.current.is_none_or(|bytes| bytes > 1 << 30) {
        let lowered = setrlimit(Resource::Stack, Rlimit { current: Some(64 << 20), ..limit });
        lowered.expect("a process may lower its own limit");
    }
    // A sandbox may forbid the call, and then it has forbidden `setarch` too.
    let _ = personality::set(Persona::empty());
}

fn spawn_with_retries(mut command: Command) -> io::Result<Child> {
    let mut attempts_left = 100;
    loop {
        match command.spawn() {
            // Another thread's child may hold a newly written build open until it starts.
            Err(error) if error.kind() == ErrorKind::ExecutableFileBusy && attempts_left > 0 => {
                attempts_left -= 1;
                std::thread::sleep(Duration::from_millis(10));
            }
            result => return result,
        }
    }
}

fn is_momentary(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}

pub fn misunderstood(error: impl std::fmt::Display) -> RunError {
    RunError::Process(format!("cannot understand the build: {error}"))
}

/// Code can read its arguments and list its environment without any call that could be trapped,
/// so those are made to differ in number, length and content.
fn vary_environment(command: &mut Command, variant: u8) {
    let letter = char::from(b'a' + variant % 26).to_string();
    let word = letter.repeat(3 + 7 * usize::from(variant));
    command.current_dir(["/", "/dev", "/proc"][usize::from(variant) % 3]);
    command.envs(["HOME", "HOSTNAME", "LANG", "TMPDIR", "TZ", "USER"].map(|name| (name, &word)));
    command.envs((0..variant).map(|extra| (format!("REPRISE_PADDING_{extra}"), &word)));
}

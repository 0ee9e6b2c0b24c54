//! The worker's handle on an executor process.

use super::{ARGUMENT, Equipment, ExecutorSpec, Instruction, PIECE_BYTES_MAX};
use crate::api::{Assignment, End};
use crate::worker::lease::SizedPiece;
use reprise_plan::{Plan, Seed};
use rustix::process::Signal;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

/// An operator or the out-of-memory killer may kill an executor. Only this many kills in a row
/// blame the build.
const KILLS_TOLERATED: u32 = 5;

/// A running executor. Dropping this kills it, and the kernel then kills its builds.
pub struct Executor {
    child: Child,
    is_draining: bool,
}

/// The pieces that an executor makes, until it ends.
pub struct PieceStream(BufReader<ChildStdout>);

impl Executor {
    /// The executor is killed if the calling thread ends.
    pub fn start(program: &Path, spec: &ExecutorSpec) -> io::Result<(Executor, PieceStream)> {
        let mut command = Command::new(program);
        command.arg0("reprise").arg(ARGUMENT).env_clear().process_group(0);
        // A borrower has a thread for each lent core, and glibc would reserve 64 MiB of the executor's
        // address space for each.
        command.env("MALLOC_ARENA_MAX", "4");
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let pieces = BufReader::new(child.stdout.take().expect("it is piped"));
        let executor = Executor { child, is_draining: false };
        executor.tell(spec);
        Ok((executor, PieceStream(pieces)))
    }

    pub(in crate::worker) fn assign(&mut self, assignment: Assignment, equipment: Equipment) {
        self.is_draining = false;
        self.tell(&Instruction::Do(Box::new(assignment), equipment));
    }

    /// The plan that a seed has on its build, and the size of that. It must have no lease.
    pub fn expand(
        &self,
        output: &mut PieceStream,
        seed: Seed,
        profile: Option<&str>,
    ) -> Option<(Plan, usize)> {
        self.tell(&Instruction::Expand(seed, profile.map(str::to_owned)));
        output.read()
    }

    /// The memory that it holds, with its builds' processes.
    pub fn bytes(&self) -> u64 {
        crate::worker::memory::held_by(self.child.id())
    }

    /// Has it start no further seed of its lease.
    pub fn drain(&mut self) {
        if !std::mem::replace(&mut self.is_draining, true) {
            self.tell(&Instruction::Drain);
        }
    }

    /// Sends it a message. An error here shows later, as the end of its pieces.
    fn tell(&self, message: &impl serde::Serialize) {
        let mut line = serde_json::to_vec(message).expect("messages are plain data");
        line.push(b'\n');
        let _ = self.child.stdin.as_ref().expect("it is piped").write_all(&line);
    }

    /// How its lease ends, given that the process ended without a last piece. `kills` counts the
    /// executors in a row that have been killed.
    pub fn exit_reason(mut self, kills: &mut u32) -> End {
        let _ = self.child.kill();
        let status = self.child.wait().unwrap_or_default();
        match status.signal().and_then(Signal::from_named_raw) {
            // A scheduler that stops a job signals all its processes, and no build is to blame.
            Some(Signal::TERM | Signal::INT | Signal::HUP) => End::Done,
            Some(Signal::KILL) if *kills < KILLS_TOLERATED => {
                *kills += 1;
                End::Done
            }
            _ => End::Failed(format!(
                "the process that supervised the build ended with {status}; it may have run out \
                 of memory"
            )),
        }
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

impl PieceStream {
    /// The next message, and its size.
    fn read<T: serde::de::DeserializeOwned>(&mut self) -> Option<(T, usize)> {
        let mut line = Vec::new();
        self.0.by_ref().take(PIECE_BYTES_MAX as u64 + 1).read_until(b'\n', &mut line).ok()?;
        Some((serde_json::from_slice(&line).ok()?, line.len()))
    }
}

impl Iterator for PieceStream {
    type Item = SizedPiece;

    fn next(&mut self) -> Option<SizedPiece> {
        self.read().map(|(piece, bytes)| SizedPiece::new(piece, bytes))
    }
}

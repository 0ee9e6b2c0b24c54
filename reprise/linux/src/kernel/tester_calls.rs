//! What a program can ask of the tester: a choice, a quiet period, or to take an SDK's message.

use super::{Answer, Running, Stop, Wait, fail, unsupported};
use crate::errno::{EAGAIN, ENOSYS, Result};
use crate::{Report, Stream};
use reprise_host::Span;
use reprise_host::tester::HOOK_CALL;

include!("../../guest/numbers.rs");

/// How a report names one of these calls.
pub(super) fn name_of(number: u32) -> &'static str {
    if number == HOOK_CALL { "a hook's call" } else { "stop-faults" }
}

const QUIET_SECONDS_MAX: f64 = 1e9;

/// The command that asks for a quiet period, whose one argument is a number of seconds, `--pause`
/// or `--unpause`.
pub const STOP_FAULTS_COMMAND: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/stop-faults"));
/// The command that tries a connection or an HTTP request: `probe ADDRESS PORT [PATH]`.
pub const PROBE_COMMAND: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/probe"));
/// The library through which Antithesis's SDKs take their choices and send their messages.
pub const SDK_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libvoidstar.so"));

impl Running<'_> {
    #[cold]
    pub(super) fn tester_call(
        &mut self,
        number: u32,
        [first, second, third, ..]: [u64; 6],
    ) -> Answer {
        match number {
            CHOOSE => match self.take_choice() {
                Ok(value) => self.memory().write(first, value)?,
                Err(_) => return self.wait_for_tester(),
            },
            SDK_MESSAGE => {
                let mut bytes = Vec::new();
                self.memory().append(first, second as usize, &mut bytes)?;
                self.hash(xxhash_rust::xxh3::xxh3_64(&bytes));
                let text = String::from_utf8_lossy(&bytes).into_owned();
                let (stream, process) = (Stream::Sdk, Some(self.process().pid));
                self.host.emit(&Report::Line {
                    stream,
                    text,
                    is_whole: true,
                    process,
                    origin: crate::Origin::Unknown,
                    writer: self.writer(),
                });
            }
            STOP_FAULTS => return self.stop_faults(first),
            HOOK_CALL => return self.hook(first, second, third),
            _ => return fail(ENOSYS),
        }
        Ok(0)
    }

    /// With `EAGAIN`, the thread must [wait](Self::wait_for_tester) for its turn.
    pub fn take_choice(&mut self) -> Result<u64> {
        let thread = self.thread().ordinal;
        self.host.emit(&Report::Chose);
        let choice = self.machine().choose(thread);
        choice.inspect_err(|&wait| self.ask_again_after(wait)).or(Err(EAGAIN))
    }

    fn stop_faults(&mut self, argument: u64) -> Answer {
        let text = if argument == 0 { String::new() } else { self.memory().string(argument)? };
        let caller = self.process().parent.map_or(0, |parent| self.processes[parent].pid);
        let seconds = match (text.trim(), text.trim().parse::<f64>()) {
            (_, Ok(seconds @ 0.0..=QUIET_SECONDS_MAX)) => seconds,
            ("--pause", _) => {
                self.machine().hold_faults(caller);
                0.0
            }
            ("--unpause", _) => {
                self.machine().release_faults(caller);
                return Ok(0);
            }
            _ => return unsupported(format_args!("`{text}` in place of a number of seconds")),
        };
        let length = Span::micros((seconds * 1e6) as u64);
        let Some(wait) = self.machine().ask_for_quiet(length) else { return Ok(0) };
        self.ask_again_after(wait);
        self.wait_for_tester()
    }

    fn ask_again_after(&mut self, wait: Span) {
        self.try_again_after(wait.as_micros() * 1_000);
    }

    /// No program expects these calls to be interrupted, so the thread only seems slow.
    pub fn wait_for_tester(&self) -> Answer {
        Err(Stop::Wait(Wait::Descheduled))
    }
}

//! The call that `buggify!`, `sometimes!`, `always!` and `margin!` make from inside a program.

use super::{Answer, Running, unsupported};
use crate::Writer;
use crate::sys::switch::Exit;
use reprise_host::tester::{HookKind, RawHook, Verb};
use reprise_host::{Host, NodeId};

/// No name, file or condition is longer, so a program that says so has passed something else.
const TEXT_BYTES_MAX: u64 = 1 << 16;

/// What a program has said of one of its hooks.
#[derive(Clone, Debug)]
pub struct HookCall {
    /// Whether it has declared the hook, or reached it.
    pub verb: Verb,
    /// Which macro it is.
    pub kind: HookKind,
    /// The name that plans and reports use.
    pub name: String,
    /// Its source file, which may be empty.
    pub file: String,
    /// The line in that file.
    pub line: u32,
    /// The text of its condition, which may be empty.
    pub condition: String,
    /// What [`HookKind`] says.
    pub value: u64,
    /// Whether this process has never reached it before.
    pub is_first: bool,
    /// The machine on which that runs.
    pub machine: NodeId,
    /// What is known of that process.
    pub writer: Writer,
}

/// Acts on a call, and says whether the hook fires.
pub type AnswerHook = fn(&HookCall, &mut dyn Host) -> bool;

impl Running<'_> {
    pub(super) fn hook(&mut self, verb: u64, address: u64, value: u64) -> Answer {
        let Some(verb) = [Verb::Declare, Verb::Reach].into_iter().find(|&one| one as u64 == verb)
        else {
            return unsupported(format_args!("the verb {verb}"));
        };
        let Ok([kind, texts @ .., line]) = self.memory().read::<RawHook>(address) else {
            return unsupported("a hook that cannot be read");
        };
        let kinds = [HookKind::Sometimes, HookKind::Buggify, HookKind::Always, HookKind::Margin];
        let Some(kind) = kinds.into_iter().find(|&one| one as u64 == kind) else {
            return unsupported(format_args!("the kind {kind}"));
        };
        let [Some(name), Some(file), Some(condition)] =
            [0, 2, 4].map(|place| self.hook_text(texts[place], texts[place + 1]))
        else {
            return unsupported("a text that cannot be read");
        };
        if name.is_empty() {
            return unsupported("an empty name");
        }
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), kind as u64);
        let key = (self.process().pid, hash);
        let is_first = verb == Verb::Reach && self.reached_hooks.insert(key);
        let (line, machine, writer) = (line as u32, self.node, self.writer());
        let call =
            HookCall { verb, kind, name, file, line, condition, value, is_first, machine, writer };
        let answer_hook = self.image.answer_hook;
        let fires = answer_hook(&call, self.host);
        if fires {
            // A loop may go on for as long as a site fires, and that is the tester's doing.
            let computation = &mut self.thread().computation;
            computation.end_silence();
            computation.polling.note_call();
        }
        Ok(fires.into())
    }

    /// Answers the hook that a watched thread has reached. Fails with an exit if the watch must end.
    pub(super) fn stride_over_hook(&mut self) -> Result<(), Exit> {
        let registers = &self.thread().registers;
        let (verb, address, value) = (registers.rdi, registers.rsi, registers.rdx);
        // A malformed call has no effect, and is reported when it is made again.
        let fires = self.hook(verb, address, value).or(Err(Exit::Syscall))?;
        self.thread().registers.rax = fires;
        if fires == 0 { Ok(()) } else { Err(Exit::Countdown) }
    }

    fn hook_text(&self, address: u64, length: u64) -> Option<String> {
        if length > TEXT_BYTES_MAX {
            return None;
        }
        let mut bytes = Vec::new();
        self.memory().append(address, length as usize, &mut bytes).ok()?;
        Some(String::from_utf8_lossy(&bytes).into_owned())
    }
}

//! What a process's code does after the process has died: the rest of a killed handler, and its
//! destructors. None of that runs on a real host, so a panic or a trapped call in it is no failure.

use reprise_plan::protocol::DeadCode;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

#[derive(Clone, Copy, PartialEq)]
enum Code {
    /// That of the simulator, the clients or the checks.
    Ours,
    OfTheLiving,
    OfTheDead,
}

thread_local! {
    static RUNNING: Cell<Code> = const { Cell::new(Code::Ours) };
    static HAS_LEFT_EARLY: Cell<bool> = const { Cell::new(false) };
}

/// Forgets the last run, so that this one's verdict does not depend on it.
pub(crate) fn begin_run() {
    HAS_LEFT_EARLY.set(false);
}

/// What part dead processes' code has had in this run.
pub(crate) fn dead_code() -> DeadCode {
    match (is_dead_code(), HAS_LEFT_EARLY.get()) {
        (true, _) => DeadCode::Running,
        (false, true) => DeadCode::LeftEarly,
        (false, false) => DeadCode::Returned,
    }
}

/// Runs some of a process's code. Gives `None` if that died, and then did not return.
#[inline]
pub(crate) fn run<T>(code: impl FnOnce() -> T) -> Option<T> {
    RUNNING.set(Code::OfTheLiving);
    let result = crate::build::with_escape(|| catch_unwind(AssertUnwindSafe(code)));
    match (result, RUNNING.replace(Code::Ours)) {
        (Some(Ok(output)), _) => Some(output),
        (None, _) | (Some(Err(_)), Code::OfTheDead) => {
            HAS_LEFT_EARLY.set(true);
            None
        }
        (Some(Err(panic)), _) => resume_unwind(panic),
    }
}

/// Drops what a dead process owned.
pub(crate) fn bury<T>(remains: T) {
    run(|| {
        note_death();
        drop(remains);
    });
}

/// Notes that the process whose code is running, if any is, has died.
pub(crate) fn note_death() {
    if RUNNING.get() == Code::OfTheLiving {
        RUNNING.set(Code::OfTheDead);
    }
}

/// Whether a panic now would be caught by [`run`].
pub(crate) fn ignores_panics() -> bool {
    cfg!(panic = "unwind") && is_dead_code()
}

pub(crate) fn is_dead_code() -> bool {
    RUNNING.get() == Code::OfTheDead
}

/// Leaves the whole run, if that can be done.
pub(crate) fn leave_run() {
    RUNNING.set(Code::Ours);
    if cfg!(panic = "unwind") {
        resume_unwind(Box::new(()));
    }
}

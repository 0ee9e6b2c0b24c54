//! Captures what the system prints. Output counts against a limit, and the last part is kept for a
//! crash report.

use crate::build::crash_report::die;
use crate::build::{sys, watchdog};
use reprise_plan::protocol::Cause;
use std::cell::RefCell;

const TAIL_BYTES: usize = 512;
/// A handler that has printed this fraction of the limit, and still prints when its work is nearly used
/// up, is an endless loop of small writes. It fails for its output, and not as a hang.
const HANDLER_SHARE: u64 = 64;

struct Output {
    limit: u64,
    written: u64,
    /// The watchdog's count in the latest handler that printed, and `written` when it began.
    handler: (u64, u64),
    /// The latest bytes, pushed in from the right.
    tail: [u8; TAIL_BYTES],
}

thread_local! {
    static OUTPUT: RefCell<Output> =
        const { RefCell::new(Output { limit: 0, written: 0, handler: (0, 0), tail: [0; TAIL_BYTES] }) };
}

/// Starts counting afresh.
pub fn allow(limit: u64) {
    OUTPUT.with_borrow_mut(|output| (output.limit, output.written) = (limit, 0));
}

/// Starts counting afresh, under the same limit.
pub fn count_afresh() {
    OUTPUT.with_borrow_mut(|output| output.written = 0);
}

pub fn absorb(bytes: &[u8]) {
    let passed_limit = OUTPUT.with_borrow_mut(|output| {
        let kept = &bytes[bytes.len().saturating_sub(TAIL_BYTES)..];
        output.tail.copy_within(kept.len().., 0);
        output.tail[TAIL_BYTES - kept.len()..].copy_from_slice(kept);
        if output.handler.0 != watchdog::progress() {
            output.handler = (watchdog::progress(), output.written);
        }
        output.written += bytes.len() as u64;
        let share = output.limit / HANDLER_SHARE;
        let is_flood = output.written - output.handler.1 > share;
        let must_end = output.written > output.limit || (is_flood && sys::is_short_of_work());
        // A loop has one symptom, whichever of the two ends it.
        must_end.then_some(if is_flood { share } else { output.limit })
    });
    if let Some(limit) = passed_limit {
        die(Cause::Output, format_args!("printed more than {} KiB", limit >> 10));
    }
}

pub fn with_tail(read: impl FnOnce(&[u8])) {
    OUTPUT.with(|output| match output.try_borrow() {
        Ok(output) => read(&output.tail[TAIL_BYTES.saturating_sub(output.written as usize)..]),
        // A signal interrupted `absorb`.
        Err(_) => read(&[]),
    });
}

#[test]
fn one_handler_may_print_all_that_a_run_may() {
    allow(2 << 20);
    absorb(&vec![b'x'; 2 << 20]);
    with_tail(|tail| assert_eq!(tail, [b'x'; TAIL_BYTES]));
}

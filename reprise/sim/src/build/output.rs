//! Captures what the system prints. Output counts against a limit, and the last part is kept for a
//! crash report.

use crate::build::crash_report::die;
use crate::build::watchdog;
use reprise_plan::protocol::Cause;
use std::cell::RefCell;

const TAIL_BYTES: usize = 512;
/// One handler may print only this fraction of the limit. An endless loop of small writes then
/// always fails for its output, instead of failing as a hang on slower machines.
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
        let in_handler = (output.written - output.handler.1, output.limit / HANDLER_SHARE);
        [(output.written, output.limit), in_handler].into_iter().find(|(used, limit)| used > limit)
    });
    if let Some((_, limit)) = passed_limit {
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

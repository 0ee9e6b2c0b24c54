//! Makes plans longer where a start costs more than what follows it.
//!
//! A JVM or a Python client can take as much CPU to start as a minute of its work does. A plan that kills
//! nothing then tests most for its cost by going on. See `journal/aiming-a-short-hunt.md`.

use reprise_plan::Span;

/// What follows the start should cost so many times as much.
const WORK_PER_START: u64 = 3;
/// A failing plan is run again many times, and is then shrunk.
const PERCENT_MAX: u64 = 600;

/// How much longer than usual one specialist's plans are.
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    percent: u64,
}

impl Stretch {
    pub const NONE: Stretch = Stretch { percent: 100 };

    pub fn of(self, usual: Span) -> Span {
        Span::millis(usual.as_micros() * self.percent / 100_000).max(usual)
    }

    /// Learns from a run of such a plan, in which no node started twice. Both costs are in events.
    pub fn learn(&mut self, start: u64, whole: u64) {
        let work = whole.saturating_sub(start).max(1);
        let ideal = (self.percent * WORK_PER_START).saturating_mul(start) / work;
        // Plans differ widely, so one run moves it only half way.
        self.percent = (self.percent * ideal.min(PERCENT_MAX * 2)).isqrt().clamp(100, PERCENT_MAX);
    }
}

#[test]
fn plans_grow_until_their_work_outweighs_the_start_and_no_further() {
    let settled = |start: u64, per_second: u64| {
        let (mut stretch, usual) = (Stretch::NONE, Span::secs(10));
        for _ in 0..20 {
            stretch.learn(start, start + per_second * stretch.of(usual).as_micros() / 1_000_000);
        }
        stretch.of(usual).as_micros().div_ceil(1_000_000)
    };
    assert_eq!(settled(1_000, 1_000), 10);
    assert_eq!(settled(10_000, 1_000), 30);
    assert_eq!(settled(1_000_000, 1_000), 60);
}

//! How much work a handler has done, judged by its CPU time and the speed of this machine.
//!
//! An emulator may need ten times as long for ordinary code, and a hundred times for floating-point
//! arithmetic. So each kind is timed on its own, and a handler's time is split by sampling it.

use crate::build::sys::Thread;
use std::hint::black_box;

/// What each trial takes on the reference machine, an ordinary server whose cores are all busy.
const ORDINARY_MICROS: u64 = 1_500;
const FLOATING_MICROS: u64 = 750;
const TRIALS: usize = 3;

/// CPU time in microseconds, by the kind of code that used it.
#[derive(Clone, Copy, Default)]
pub struct CpuTime {
    pub ordinary: u64,
    pub floating: u64,
}

impl CpuTime {
    pub fn total(self) -> u64 {
        self.ordinary + self.floating
    }
}

/// What the trials take here. A faster machine counts as the reference.
#[derive(Clone, Copy)]
pub struct Pace(CpuTime);

impl Pace {
    pub fn measure() -> Pace {
        let ordinary = time(calls).max(ORDINARY_MICROS);
        // Such code has ordinary instructions too.
        let floating = time(arithmetic).max(ordinary * FLOATING_MICROS / ORDINARY_MICROS);
        Pace(CpuTime { ordinary, floating })
    }

    /// The microseconds that the reference machine would have needed.
    pub fn on_reference(self, used: CpuTime) -> u64 {
        used.ordinary * ORDINARY_MICROS / self.0.ordinary
            + used.floating * FLOATING_MICROS / self.0.floating
    }
}

fn time(trial: fn()) -> u64 {
    let thread = Thread::current();
    let once = |_| {
        let began = thread.cpu_micros();
        trial();
        thread.cpu_micros().saturating_sub(began)
    };
    (0..TRIALS).map(once).min().unwrap_or(0)
}

fn calls() {
    let step: fn(u64) -> u64 = black_box(|number| number.wrapping_mul(3) ^ 7);
    black_box((0..500_000).fold(1, |number, _| step(number)));
}

fn arithmetic() {
    let mut sums = [1f32; 256];
    for _ in 0..20_000 {
        black_box(&mut sums).iter_mut().for_each(|sum| *sum = *sum * 0.999 + 0.5);
    }
}

/// Whether machine code seems to hold SSE arithmetic. A false yes only gives a handler more time.
pub fn is_floating(code: &[u8]) -> bool {
    code.windows(2).any(|it| matches!(it, [0x0f, 0x2a | 0x2c..=0x2f | 0x51 | 0x58..=0x5f]))
}

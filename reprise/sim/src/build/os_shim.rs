//! Simulated clocks and entropy, for a system that has chosen
//! [`OsCalls::Simulated`](crate::OsCalls).

use crate::build::sys;
use crate::{EntropyUsed, OsShim, Rng};
use reprise_host::{Span, WallTime};
use std::cell::Cell;

#[derive(Clone, Copy)]
struct ShimState {
    entropy: u64,
    /// How many times this handler has drawn.
    draws: u64,
    drawn: EntropyUsed,
    monotonic: Span,
    wall: WallTime,
}

thread_local! {
    /// Present only on the simulation thread, during a run with simulated OS calls.
    static STATE: Cell<Option<ShimState>> = const { Cell::new(None) };
}

/// The OS shim, if the driver has linked this executable and told it where generators are.
pub fn get() -> Option<&'static dyn OsShim> {
    sys::knows_generators().then_some(&Shim)
}

struct Shim;

impl OsShim for Shim {
    fn begin_run(&self) {
        sys::renew_generators(sys::Scope::Run);
        let (drawn, wall) = (EntropyUsed::default(), WallTime(0));
        STATE.set(Some(ShimState { entropy: 0, draws: 0, drawn, monotonic: Span::ZERO, wall }));
    }

    fn set_entropy(&self, entropy: u64) {
        sys::renew_generators(sys::Scope::Handler);
        STATE.set(STATE.get().map(|offer| ShimState { entropy, draws: 0, ..offer }));
    }

    fn set_clocks(&self, monotonic: Span, wall: WallTime) {
        STATE.set(STATE.get().map(|offer| ShimState { monotonic, wall, ..offer }));
    }

    fn take_entropy_used(&self) -> EntropyUsed {
        let Some(offer) = STATE.get() else { return EntropyUsed::default() };
        STATE.set(Some(ShimState { drawn: EntropyUsed::default(), ..offer }));
        offer.drawn
    }

    fn end_run(&self) {
        STATE.set(None);
        sys::renew_generators(sys::Scope::Run);
    }
}

pub fn is_active() -> bool {
    STATE.get().is_some()
}

/// Answers `getrandom`, unless that is to be trapped. A signal handler may call this.
pub fn entropy(buffer: &mut [u8], flags: u32) -> Option<()> {
    let mut offer = STATE.get()?;
    // The standard library asks like this for hash maps' keys, and libraries ask for nothing to
    // learn whether the call exists. Either may happen only once in a process, so neither counts.
    let counts = flags != libc::GRND_INSECURE && !buffer.is_empty();
    offer.draws += u64::from(counts);
    let turn = Rng::new(if counts { offer.draws } else { 0 }).next_u64();
    let mut rng = Rng::new(offer.entropy ^ turn);
    for part in buffer.chunks_mut(8) {
        part.copy_from_slice(&rng.next_u64().to_le_bytes()[..part.len()]);
    }
    if counts {
        offer.drawn.bytes += buffer.len() as u64;
        offer.drawn.digest = Rng::new(offer.drawn.digest ^ rng.next_u64()).next_u64();
    }
    STATE.set(Some(offer));
    Some(())
}

/// A clock's seconds and microseconds, unless reading it is to be trapped.
pub fn clock(clock: libc::clockid_t) -> Option<(i64, i64)> {
    use libc::*;
    let offer = STATE.get()?;
    let micros = match clock {
        CLOCK_REALTIME | CLOCK_REALTIME_COARSE => offer.wall.0,
        CLOCK_MONOTONIC | CLOCK_MONOTONIC_COARSE | CLOCK_MONOTONIC_RAW | CLOCK_BOOTTIME => {
            offer.monotonic.as_micros() as i64
        }
        _ => return None,
    };
    Some((micros.div_euclid(1_000_000), micros.rem_euclid(1_000_000)))
}

//! The answers that a system gets in place of the operating system's, if it has asked for them.

use crate::build::sys;
use crate::{Dice, Drawn, StandIn};
use reprise_host::{Span, WallTime};
use std::cell::Cell;

#[derive(Clone, Copy)]
struct Offer {
    entropy: u64,
    /// How many times this handler has drawn.
    draws: u64,
    drawn: Drawn,
    monotonic: Span,
    wall: WallTime,
}

thread_local! {
    /// Present during a run whose reaches are answered, on that thread alone.
    static OFFER: Cell<Option<Offer>> = const { Cell::new(None) };
}

/// The stand-in, if the driver has linked this executable and told it where generators are.
pub fn get() -> Option<&'static dyn StandIn> {
    sys::knows_generators().then_some(&Answering)
}

struct Answering;

impl StandIn for Answering {
    fn begin_run(&self) {
        sys::renew_generators(sys::Scope::Run);
        let (drawn, wall) = (Drawn::default(), WallTime(0));
        OFFER.set(Some(Offer { entropy: 0, draws: 0, drawn, monotonic: Span::ZERO, wall }));
    }

    fn set_entropy(&self, entropy: u64) {
        sys::renew_generators(sys::Scope::Handler);
        OFFER.set(OFFER.get().map(|offer| Offer { entropy, draws: 0, ..offer }));
    }

    fn set_clocks(&self, monotonic: Span, wall: WallTime) {
        OFFER.set(OFFER.get().map(|offer| Offer { monotonic, wall, ..offer }));
    }

    fn take_drawn(&self) -> Drawn {
        let Some(offer) = OFFER.get() else { return Drawn::default() };
        OFFER.set(Some(Offer { drawn: Drawn::default(), ..offer }));
        offer.drawn
    }

    fn end_run(&self) {
        OFFER.set(None);
        sys::renew_generators(sys::Scope::Run);
    }
}

pub fn is_answering() -> bool {
    OFFER.get().is_some()
}

/// Answers `getrandom`, unless that is to be trapped. A signal handler may call this.
pub fn entropy(buffer: &mut [u8], flags: u32) -> Option<()> {
    let mut offer = OFFER.get()?;
    // The standard library asks like this for hash maps' keys, and libraries ask for nothing to
    // learn whether the call exists. Either may happen only once in a process, so neither counts.
    let counts = flags != libc::GRND_INSECURE && !buffer.is_empty();
    offer.draws += u64::from(counts);
    let turn = Dice::new(if counts { offer.draws } else { 0 }).roll();
    let mut dice = Dice::new(offer.entropy ^ turn);
    for part in buffer.chunks_mut(8) {
        part.copy_from_slice(&dice.roll().to_le_bytes()[..part.len()]);
    }
    if counts {
        offer.drawn.bytes += buffer.len() as u64;
        offer.drawn.digest = Dice::new(offer.drawn.digest ^ dice.roll()).roll();
    }
    OFFER.set(Some(offer));
    Some(())
}

/// A clock's seconds and microseconds, unless reading it is to be trapped.
pub fn clock(clock: libc::clockid_t) -> Option<(i64, i64)> {
    use libc::*;
    let offer = OFFER.get()?;
    let micros = match clock {
        CLOCK_REALTIME | CLOCK_REALTIME_COARSE => offer.wall.0,
        CLOCK_MONOTONIC | CLOCK_MONOTONIC_COARSE | CLOCK_MONOTONIC_RAW | CLOCK_BOOTTIME => {
            offer.monotonic.as_micros() as i64
        }
        _ => return None,
    };
    Some((micros.div_euclid(1_000_000), micros.rem_euclid(1_000_000)))
}

//! A node's two clocks, as functions of true time in microseconds.

use reprise_host::{Span, WallTime};

const MILLION: i64 = 1_000_000;

/// True time zero, as wall clocks tell it: the start of 2025.
const EPOCH: i64 = 1_735_689_600 * MILLION;

/// What a wall clock with no error reads.
pub(crate) fn true_wall_time(now: u64) -> WallTime {
    WallTime(EPOCH + now as i64)
}

#[derive(Clone, Default)]
pub(crate) struct MonotonicClock {
    pace: Pace,
    stops: Vec<Stop>,
}

/// A clock reads `base` until `from`, and runs on from there, `drift` parts per million fast.
#[derive(Clone, Copy, Default)]
struct Pace {
    base: u64,
    from: u64,
    drift: i64,
}

impl Pace {
    #[inline]
    fn read(self, now: u64) -> u64 {
        let elapsed = now.saturating_sub(self.from);
        match self.drift {
            0 => self.base + elapsed,
            drift => self.base + elapsed * (MILLION + drift) as u64 / MILLION as u64,
        }
    }
}

/// What both clocks will read from some moment on, unless a fault sets them.
#[derive(Clone, Copy)]
pub(crate) struct Dials {
    pace: Pace,
    /// The wall clock's present stretch, and its last.
    stretches: [Stretch; 2],
}

impl Dials {
    pub fn of(monotonic: &MonotonicClock, wall: &WallClock, now: u64) -> Dials {
        Dials { pace: monotonic.pace, stretches: [now, u64::MAX].map(|at| wall.stretch_at(at)) }
    }

    pub fn read(&self, now: u64) -> (Span, WallTime) {
        let [present, last] = self.stretches;
        let stretch = if last.from <= now { last } else { present };
        let error = stretch.error_at(now.max(stretch.from));
        (Span::micros(self.pace.read(now)), WallTime(EPOCH + now as i64 + error))
    }
}

/// A time for which a clock stood still.
#[derive(Clone, Copy)]
struct Stop {
    from: u64,
    until: u64,
    /// Whether the machine knows of it, as it does of a suspension and not of a freeze.
    is_known: bool,
}

impl Stop {
    fn length_by(&self, now: u64) -> u64 {
        self.until.min(now).saturating_sub(self.from)
    }
}

impl MonotonicClock {
    #[inline]
    pub fn read(&self, now: u64) -> u64 {
        self.pace.read(now)
    }

    pub fn drifts(&self) -> bool {
        self.pace.drift != 0
    }

    /// The first true time at which it reads `reading`, unless that has long passed.
    #[inline]
    pub fn reaches(&self, reading: u64) -> u64 {
        let ahead = reading.saturating_sub(self.pace.base);
        match self.pace.drift {
            0 => self.pace.from + ahead,
            drift => self.pace.from + (ahead * MILLION as u64).div_ceil((MILLION + drift) as u64),
        }
    }

    pub fn restart(&mut self, now: u64, reading: u64) {
        (self.pace.base, self.pace.from) = (reading, now);
    }

    /// Returns whether that is a change.
    pub fn set_drift(&mut self, now: u64, drift: i64) -> bool {
        (self.pace.base, self.pace.from) = (self.read(now), self.pace.from.max(now));
        std::mem::replace(&mut self.pace.drift, drift) != drift
    }

    pub fn stop(&mut self, from: u64, until: u64, is_known: bool) {
        let from = from.max(self.pace.from);
        if from < until {
            (self.pace.base, self.pace.from) = (self.read(from), until);
            self.stops.push(Stop { from, until, is_known });
        }
    }

    /// Cuts any suspension short.
    pub fn resume(&mut self, now: u64) {
        self.pace.from = self.pace.from.min(now);
        self.stops.iter_mut().for_each(|stop| stop.until = now.min(stop.until));
    }

    pub fn stopped_for(&self, now: u64) -> u64 {
        self.stops.iter().map(|stop| stop.length_by(now)).sum()
    }

    /// The part of that which the machine knows of.
    pub fn suspended_for(&self, now: u64) -> u64 {
        self.stops.iter().filter(|stop| stop.is_known).map(|stop| stop.length_by(now)).sum()
    }
}

/// A wall clock's error through time, kept whole so that checks can ask about the past.
#[derive(Clone)]
pub(crate) struct WallClock {
    /// In order of time, from zero. The last may lie in the future.
    stretches: Vec<Stretch>,
}

#[derive(Clone, Copy, Default)]
struct Stretch {
    from: u64,
    error: i64,
    drift: i64,
}

impl Stretch {
    #[inline]
    fn error_at(self, now: u64) -> i64 {
        self.error + (now - self.from) as i64 * self.drift / MILLION
    }
}

impl Default for WallClock {
    fn default() -> WallClock {
        WallClock { stretches: vec![Stretch::default()] }
    }
}

impl WallClock {
    #[inline]
    fn stretch_at(&self, now: u64) -> Stretch {
        *self.stretches.iter().rfind(|stretch| stretch.from <= now).expect("one starts at zero")
    }

    /// Microseconds ahead of true time.
    #[inline]
    pub fn error(&self, now: u64) -> i64 {
        self.stretch_at(now).error_at(now)
    }

    #[inline]
    pub fn read(&self, now: u64) -> WallTime {
        WallTime(EPOCH + now as i64 + self.error(now))
    }

    /// Steps to `error`, drifts until the error is `limit`, and stays there.
    pub fn steer(&mut self, now: u64, error: i64, drift: i64, limit: i64) {
        self.stretches.retain(|stretch| stretch.from < now);
        self.stretches.push(Stretch { from: now, error, drift });
        if drift != 0 {
            let from = now + ((limit - error) * MILLION / drift) as u64;
            self.stretches.push(Stretch { from, error: limit, drift: 0 });
        }
    }

    /// Stands still, and then runs on from where it stopped.
    pub fn suspend(&mut self, from: u64, until: u64) {
        if from < until {
            let error = self.error(from);
            self.steer(from, error, -MILLION, error - (until - from) as i64);
        }
    }

    /// Cuts any suspension short.
    pub fn resume(&mut self, now: u64) {
        if self.stretches.iter().rev().nth(1).is_some_and(|stretch| stretch.drift == -MILLION) {
            self.steer(now, self.error(now), 0, 0);
        }
    }

    /// The least distance between an error of this clock and one of another, from `since` to `now`.
    pub fn least_distance(&self, other: &WallClock, since: u64, now: u64) -> u64 {
        let gap = |mine: (i64, i64), theirs: (i64, i64)| (mine.0 - theirs.1).max(theirs.0 - mine.1);
        let gaps = (self.errors(since, now))
            .flat_map(|mine| other.errors(since, now).map(move |theirs| gap(mine, theirs)));
        gaps.min().expect("a clock always has some error").max(0) as u64
    }

    /// The least and the greatest error in each stretch from `since` to `now`.
    fn errors(&self, since: u64, now: u64) -> impl Iterator<Item = (i64, i64)> {
        let mut until = Some(now);
        std::iter::from_fn(move || {
            let (last, stretch) = (until?, self.stretch_at(until?));
            let first = stretch.from.max(since.min(now));
            until = (first > since).then(|| first - 1);
            let [first, last] = [first, last].map(|at| stretch.error_at(at));
            Some((first.min(last), first.max(last)))
        })
    }
}

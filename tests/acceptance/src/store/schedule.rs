//! The faults of one audit. A seed fixes them, though not how real processes interleave.

use crate::store::cluster::NODES;
use fastrand::Rng;
use std::fmt;
use std::time::Duration;

/// What goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// SIGKILL, and a restart at the end.
    Kill,
    /// SIGSTOP, and SIGCONT at the end.
    Pause,
    /// All that it exchanges with other nodes is lost. Clients still reach it.
    Cut,
    /// The same, except that everything arrives at the end.
    Clog,
    /// It hears other nodes, but they do not hear it.
    Mute,
    /// A round trip to other nodes takes 300 ms.
    Slow,
    /// It is killed, and comes back with an empty directory.
    Wipe,
    /// It is killed, and comes back with an earlier copy of its directory.
    Rollback,
    /// It is killed, and comes back with bits flipped in one of its files.
    Rot,
}

/// Whom it strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The head of the newest chain.
    Head,
    /// A member between its ends.
    Middle,
    /// Its tail.
    Tail,
    /// Its tail and one other node.
    Two,
    /// The one node whose disk may rot.
    Fragile,
    /// All five. A fault of the disk spares that of one member, which is only killed.
    All,
}

/// One fault, from its start to its end.
#[derive(Clone, Debug)]
pub struct Episode {
    /// What goes wrong.
    pub fault: Fault,
    /// With whom.
    pub target: Target,
    /// For how long.
    pub lasts: Duration,
    /// Whether some other node is killed and restarted while the cluster deals with it.
    pub aftershock: bool,
}

/// All that an audit draws from its seed.
pub struct Schedule {
    pub(crate) seed: u64,
    /// Rot can lie unnoticed for long, so it is confined to a node that is never relied on.
    pub(crate) fragile: usize,
    pub(crate) settings: Vec<(&'static str, u64)>,
    pub(crate) episodes: Vec<Episode>,
}

/// Dealt in random order, so that a long audit meets every one.
const DECK: [(Fault, Target); 22] = {
    use Fault::*;
    use Target::*;
    [
        (Kill, Head),
        (Kill, Middle),
        (Kill, Tail),
        (Kill, Two),
        (Kill, All),
        (Pause, Head),
        (Pause, Tail),
        (Pause, Two),
        (Cut, Head),
        (Cut, Tail),
        (Cut, Two),
        (Clog, Middle),
        (Clog, Tail),
        (Mute, Tail),
        (Slow, Middle),
        (Wipe, Head),
        (Wipe, Two),
        (Wipe, All),
        (Rollback, Tail),
        (Rollback, Two),
        (Rollback, All),
        (Rot, Fragile),
    ]
};

/// About how long an episode takes, with its recovery.
const EPISODE_SECONDS: f64 = 5.45;

impl Schedule {
    /// About so many seconds of random faults.
    pub fn draw(seed: u64, seconds: u64) -> Schedule {
        let mut rng = Rng::with_seed(seed).fork();
        let (mut deck, mut episodes) = (Vec::new(), Vec::new());
        while (episodes.len() as f64) < seconds as f64 / EPISODE_SECONDS - 0.5 {
            if deck.is_empty() {
                deck = DECK.to_vec();
                rng.shuffle(&mut deck);
            }
            let (fault, target) = deck.remove(0);
            // It takes about 3 s to replace a silent tail, and only then can a read be stale.
            let is_blip = matches!(fault, Fault::Kill | Fault::Pause) && rng.u8(..4) == 0;
            let is_brief = is_blip || target == Target::All || fault.harms_disk();
            let lasts =
                Duration::from_millis(rng.u64(if is_brief { 50..2000 } else { 4000..5500 }));
            episodes.push(Episode { fault, target, lasts, aftershock: rng.u8(..4) == 0 });
        }
        Schedule::of(seed, episodes)
    }

    /// These faults, with all else drawn from `seed`.
    pub fn of(seed: u64, episodes: Vec<Episode>) -> Schedule {
        let mut rng = Rng::with_seed(seed);
        // Sizes are scaled down until checkpoints, trims and snapshots happen every few seconds.
        let settings = vec![
            ("checkpoint_bytes", rng.u64(32..128) << 10),
            ("segment_bytes", rng.u64(16..128) << 10),
            ("log_retain_bytes", rng.u64(0..128) << 10),
            ("cache_bytes", rng.u64(64..1024) << 10),
            ("chunk_bytes", rng.u64(4..128) << 10),
            // Writes must queue and time out, or none is ever refused.
            ("lanes", rng.u64(1..=2)),
            ("request_timeout_ms", rng.u64(500..3000)),
            // With odd seeds, jobs read beside the event loop, as they do in a large store.
            ("background_bytes", if seed % 2 == 1 { 0 } else { 1 << 30 }),
        ];
        Schedule { seed, fragile: rng.usize(..NODES), settings, episodes }
    }
}

impl Fault {
    pub(crate) fn harms_disk(self) -> bool {
        matches!(self, Fault::Wipe | Fault::Rollback | Fault::Rot)
    }
}

impl fmt::Display for Episode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Episode { fault, target, .. } = self;
        let spares = if fault.harms_disk() && *target == Target::All { " but one" } else { "" };
        let more = if self.aftershock { ", kill another" } else { "" };
        let seconds = self.lasts.as_secs_f64();
        f.pad(&format!("{fault:?} {target:?}{spares}, {seconds:.1} s{more}").to_lowercase())
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.settings.iter().try_for_each(|(name, value)| writeln!(f, "{name} = {value}"))?;
        writeln!(f, "The fragile node is {}.\n", self.fragile)?;
        (1..).zip(&self.episodes).try_for_each(|(nth, episode)| writeln!(f, "{nth:3}. {episode}"))
    }
}

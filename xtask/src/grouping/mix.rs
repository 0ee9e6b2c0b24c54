//! The systems, their planted bugs, and the mixes that are drawn from those.

/// A system with planted bugs.
pub struct System {
    pub package: &'static str,
    /// The directory of its patches.
    pub zoo: &'static str,
    /// How many seeds a hunt checks.
    pub seeds: u64,
    /// The bugs that about one seed in a thousand shows, or more, with the commonest first.
    bugs: &'static [&'static str],
}

const SYSTEMS: [System; 3] = [
    System {
        package: "chainkv-sim",
        zoo: "zoo",
        seeds: 1_000,
        bugs: &[
            "start-on-majority",
            "forward-unsynced-entries",
            "timed-out-write-refused",
            "boot-trusts-page-cache",
            "snapshot-rename-unsynced",
            "boot-commits-whole-log",
            "lost-probe-never-repeated",
            "snapshot-keeps-recent-changes",
            "copier-commits-past-match",
            "lease-ignores-suspension",
            "confirm-ignores-boot-id",
            "confirming-never-gives-up",
            "resend-acked-by-middle",
            "rank-by-length",
            "stale-append-accepted",
            "silent-tail-not-waited-for",
            "copying-clears-blank",
            "lease-wait-by-applied-chain",
        ],
    },
    System {
        package: "raft-example",
        zoo: "examples/raft/zoo",
        seeds: 2_000,
        bugs: &["rename-not-synced", "reply-before-sync", "vote-not-saved", "read-without-quorum"],
    },
    System {
        package: "omnipaxos-example",
        zoo: "examples/omnipaxos/zoo",
        seeds: 2_000,
        bugs: &[
            "decision-synced-lazily",
            "replay-keeps-replaced-entries",
            "failed-sync-retried",
            "promise-not-saved",
            "boot-trusts-page-cache",
            "deposed-leader-refuses-waiters",
            "accepted-round-not-replayed",
            "boot-count-not-saved",
            "send-before-sync",
            "leader-reads-locally",
        ],
    },
];

/// The system of each mix, by its number. Raft has too few bugs for many different mixes.
const ROTATION: [usize; 6] = [0, 2, 1, 0, 2, 2];

/// Some bugs of one system.
#[derive(Clone)]
pub struct Bugs {
    pub system: &'static System,
    pub names: Vec<&'static str>,
}

impl Bugs {
    pub fn only(&self, name: &'static str) -> Bugs {
        Bugs { names: vec![name], ..*self }
    }

    pub fn without(&self, name: &str) -> Bugs {
        Bugs { names: self.names.iter().copied().filter(|&it| it != name).collect(), ..*self }
    }
}

/// Three to five bugs for one build, among them a common one and a rare one.
pub struct Mix {
    pub number: u64,
    pub bugs: Bugs,
}

impl Mix {
    /// The mix with this number. `fit` says whether some bugs' patches apply together.
    pub fn draw(number: u64, fit: impl Fn(&Bugs) -> bool) -> Mix {
        let system = &SYSTEMS[ROTATION[number as usize % ROTATION.len()]];
        let (all, mut rng) = (system.bugs, fastrand::Rng::with_seed(number));
        let third = all.len().div_ceil(3);
        loop {
            let size = rng.usize(3..=all.len().min(5));
            let mut places = std::collections::BTreeSet::new();
            places.extend([rng.usize(..third), rng.usize(all.len() - third..all.len())]);
            while places.len() < size {
                places.insert(rng.usize(..all.len()));
            }
            let bugs = Bugs { system, names: places.into_iter().map(|at| all[at]).collect() };
            if fit(&bugs) {
                return Mix { number, bugs };
            }
        }
    }
}

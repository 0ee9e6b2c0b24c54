//! The builds that the tests hunt in. Most are of `tickets/`, a small system that is the suite's
//! own, with bugs that are not in the zoo.

use super::*;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Build {
    /// Correct, unless a profile turns on one of its mistakes.
    Clean,
    /// A rename is not synced. Most seeds fail.
    Common,
    /// That bug, and one that needs a node's ninth boot and breaks another property.
    Two,
    /// A fix that covers only the first two blocks, which is all that a shrunk plan uses.
    HalfFixed,
    Chainkv,
    /// The lease is made longer, and the new head's wait is not.
    ChainkvLongLease,
    /// A high-water mark outlives a run. It soon settles, and then all processes agree.
    ChainkvLeak,
    /// Its seeds are quick, and often fail.
    Testbed,
    /// The testbed, with settings that say which seeds fail, how, and on which core.
    Dice,
}

/// In seconds. It only ends a compiler that is stuck.
pub const COMPILING: u64 = 2 * 3600;

pub const SYNC: &str = "disk.sync()\n";

impl Build {
    /// The file that it changes, and each old and new text.
    fn edits(self) -> (&'static str, Vec<(&'static str, String)>) {
        let (node, owner) = ("src/node.rs", "+ u64::from(self.me.0)");
        let lease = "chainkv/core/src/protocol/lease.rs";
        let unsynced = (SYNC, "Ok(())\n".into());
        match self {
            Build::Clean | Build::Chainkv | Build::Testbed | Build::Dice => ("", vec![]),
            Build::Common => (node, vec![unsynced]),
            Build::Two => (node, vec![unsynced, (owner, format!("{owner} + self.boots / 9"))]),
            Build::HalfFixed => {
                (node, vec![(SYNC, "if number <= 16 { disk.sync() } else { Ok(()) }\n".into())])
            }
            Build::ChainkvLongLease => {
                (lease, vec![("LEASE: Span = Span::secs(1)", "LEASE: Span = Span::secs(4)".into())])
            }
            Build::ChainkvLeak => {
                let leak = "use core::sync::atomic::{AtomicU64, Ordering::Relaxed};
                    static HIGHEST: AtomicU64 = AtomicU64::new(0);
                    let highest = HIGHEST.fetch_max(self.number.min(50), Relaxed);
                    self.number += 1 + u64::from(highest == 50);";
                (lease, vec![("self.number += 1;", leak.into())])
            }
        }
    }

    fn is_tickets(self) -> bool {
        matches!(self, Build::Clean | Build::Common | Build::Two | Build::HalfFixed)
    }
}

/// Where tests share builds. A package inside the checkout would join its workspace.
fn shared() -> String {
    let checkout = BuildHasherDefault::<DefaultHasher>::default().hash_one(ROOT);
    format!("{}/reprise-acceptance-{checkout:x}", std::env::temp_dir().display())
}

/// Compiles the programs, once in a run of the suite, whose tests may each be a process. An earlier
/// run's builds may be of other source, so they go. What Cargo has compiled for them stays.
pub fn prepare_run() {
    // `scripts/test` makes the builds ahead of the suite, and gives both one name.
    let named = std::env::var("ACCEPTANCE_RUN").or_else(|_| std::env::var("NEXTEST_RUN_ID"));
    let run = named.unwrap_or_else(|_| std::process::id().to_string());
    let record = format!("{}.run", shared());
    let lock = fs::File::options().create(true).append(true).open(&record).unwrap();
    lock.lock().unwrap();
    if read(&record) == run {
        return;
    }
    acceptance::support::build_programs().unwrap();
    fs::create_dir_all(shared()).unwrap();
    let all_but_compiled = "-name target -prune -o ! -type d -exec rm {} +".split(' ');
    assert!(as_root().args(["find", &shared()]).args(all_but_compiled).status().unwrap().success());
    fs::write(record, run).unwrap();
}

/// `.config/nextest.toml` runs this first and alone, so that no time limit has to cover a compiler.
#[test]
fn every_fixture_compiles() {
    use Build::*;
    isolated(|t| {
        // Each group shares compiled dependencies, if its builds are made one after another.
        let groups: [&[Build]; 5] = [
            &[Clean],
            &[Common, Two, HalfFixed],
            &[Chainkv],
            &[ChainkvLongLease, ChainkvLeak],
            &[Testbed],
        ];
        std::thread::scope(|scope| {
            scope.spawn(|| t.store_with_libc_clocks());
            let ids =
                together(groups, |group| Vec::from_iter(group.iter().map(|it| t.build_id(*it))));
            let ids = ids.concat();
            assert_eq!(BTreeSet::from_iter(ids.iter().map(Json::text)).len(), ids.len());
        });
    });
}

/// Has the first test that asks `make` the path. The others wait for it.
pub fn once(name: &str, make: impl FnOnce(&str)) -> String {
    let path = format!("{}/{name}", shared());
    let mut lock = fs::File::options().create(true).append(true).open(format!("{path}.lock"));
    let lock = lock.as_mut().unwrap();
    lock.lock().unwrap();
    if lock.metadata().unwrap().len() == 0 {
        make(&path);
        lock.set_len(1).unwrap();
    }
    path
}

impl Case {
    /// A package from `reprise init`, with `tickets/` as its source.
    pub fn package(&self, place: &str) -> String {
        once(place, |path| {
            self.reprise(0, format!("init {path} --name=tickets --checkout=\"$ROOT\""));
            self.run(format!("rm -r {path}/src"));
            self.run(format!("cp -r \"$ROOT/tests/acceptance/tickets\" {path}/src"));
        })
    }

    /// The prefix of a command that runs in that package. Tests link it often, and optimising at
    /// link time would compile the whole simulator again each time. The store's builds cover that.
    pub fn inside(&self, place: &str) -> String {
        format!("-u CARGO_TARGET_DIR -C {} CARGO_PROFILE_REPRISE_LTO=false", self.package(place))
    }

    pub fn patch(&self, build: Build) -> String {
        once(&format!("{build:?}.patch"), |path| {
            let tree = if build.is_tickets() { self.package("tickets") } else { ROOT.into() };
            let (file, edits) = build.edits();
            let mut text = read(format!("{tree}/{file}"));
            for (old, new) in edits {
                assert_eq!(text.matches(old).count(), 1, "{file} has changed; mend {build:?}");
                text = text.replace(old, &new);
            }
            fs::write(path, text).unwrap();
            let labels = format!("--label=a/{file} --label=b/{file}");
            let diff = self.start(format!("diff -u {labels} '{tree}/{file}' {path}"));
            assert_eq!(diff.wait(), 1);
            fs::write(path, diff.stdout()).unwrap();
        })
    }

    pub fn build_path(&self, build: Build) -> String {
        once(&format!("{build:?}"), |path| {
            let prefix =
                if build.is_tickets() { self.inside("tickets") } else { "-C \"$ROOT\"".into() };
            let choice = match build {
                Build::Testbed => {
                    "--package=reprise-testbed --patch=reprise/cli/tests/patches/late-copy.patch"
                        .into()
                }
                Build::Dice => {
                    let patch = "tests/acceptance/tests/suite/farm/slow/dice.patch";
                    format!("--package=reprise-testbed --patch={patch}")
                }
                _ if build.edits().1.is_empty() => String::new(),
                _ => format!("--patch={}", self.patch(build)),
            };
            // Tests compare the IDs of these. The rest share what the zoo has compiled.
            let is_compared = build.is_tickets() || build == Build::Chainkv;
            let mode = if is_compared { "--optimised" } else { "" };
            let words = format!("build {mode} {choice} --state={}/state", shared());
            fs::copy(self.start_reprise(&prefix, words).answer(0)["path"].text(), path).unwrap();
        })
    }

    /// The store, compiled to read its clocks through the C library, where [`FAKETIME`] shifts them.
    pub fn store_with_libc_clocks(&self) -> String {
        once("chainkv", |path| {
            let target = "target/acceptance/libc-clocks";
            let cargo = self.start(format!(
                "-C \"$ROOT\" RUSTFLAGS='--cfg rustix_use_libc' cargo build --release \
                 --package=chainkv --target-dir={target}"
            ));
            assert_eq!(cargo.wait_within(COMPILING), 0, "{}", cargo.stderr());
            fs::copy(format!("{ROOT}/{target}/release/chainkv"), path).unwrap();
        })
    }

    /// The option that chooses this build.
    pub fn build(&self, build: Build) -> String {
        format!("--build={}", self.build_path(build))
    }

    pub fn build_id(&self, build: Build) -> Value {
        self.reprise(0, format!("build {}", self.build(build)))["build_id"].take()
    }
}

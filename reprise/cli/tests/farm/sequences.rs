//! Random sequences of hunts, fixes, declarations, fresh state directories and users, against builds
//! whose bugs are known. Each step is taken on a farm, and in a local state directory of the same user.

use crate::cluster::Cluster;
use crate::workdir::{list, text};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const ALWAYS: &str = "0..10000/1/fresh_reads/stale/An old answer.";
const SHIFT: &str = "# draws a spare setting, which shifts the lot";
const DECLARED: &str = "# declares the stale read of lot 0";
/// These seeds meet no bug that a partial fix leaves.
const LUCKY: Range<u64> = 900..901;
const STEPS: usize = 12;

struct User {
    token: String,
    /// Where the user's commands to the farm keep their state.
    state: String,
    /// Each seed that this user has seen to fail, unless a fix has been verified since.
    open: BTreeSet<u64>,
    /// Every seed that this user has seen to fail.
    recorded: BTreeSet<u64>,
}

struct World {
    cluster: Cluster,
    rng: fastrand::Rng,
    users: BTreeMap<&'static str, User>,
    /// That of the one build on which every seed fails.
    finding: String,
}

impl World {
    /// Gives the farm's answer, once it is known that both have one of the `expected` verdicts.
    fn ask(&self, name: &str, words: &str, expected: &[&str]) -> Value {
        let User { token, state, .. } = &self.users[name];
        println!("{name} in {state}: {words}");
        let on_farm = self.cluster.start_as(token, &format!("{words} -j1 --state {state}"));
        let here = self.cluster.workdir.run(&format!("{words} -j1 --state {name} --json"));
        let [here, on_farm] = [here, on_farm.finish()].map(|reply| {
            let answer = reply.json(reply.status());
            assert!(expected.iter().any(|it| answer["verdict"] == *it), "{answer:#}");
            assert_eq!(reply.succeeded(), ["passed", "fixed"].contains(&expected[0]));
            answer
        });
        assert_eq!(here["seeds_failed"], on_farm["seeds_failed"]);
        on_farm
    }

    /// Each excused seed of a hunt fails as its finding says, and so does each plan that speaks for the base.
    fn replay_receipts(&self, name: &str, hunt: &Value, build: &str) {
        let (workdir, state) = (&self.cluster.workdir, &self.users[name].state);
        for finding in list(&hunt["findings"]) {
            assert!(text(&finding["known_by"]).contains("reaching"), "{finding:#}");
            let seeds =
                list(&finding["sample"]).iter().map(|seed| format!("{} {build}", text(seed)));
            let of_base = list(&finding["receipts"]).iter().map(|receipt| {
                format!("{} --build {}", text(&receipt["plan"]), text(&receipt["build_id"]))
            });
            for run in seeds.chain(of_base) {
                let replayed = workdir.run(&format!("replay {run} --state {state}")).text(1);
                assert!(replayed.contains(text(&finding["symptom"])), "{replayed}");
            }
        }
    }

    /// A build that fails only the plan which one of these seeds had, or with no seeds, nothing.
    fn fix(&mut self, name: &str, but_for: &BTreeSet<u64>) -> String {
        let lot = self.rng.choice(but_for).map(|&seed| self.cluster.workdir.lot(seed));
        let bug = lot.map(|lot| ALWAYS.replace("0..10000", &format!("{lot}..{}", lot + 1)));
        let edits = [SHIFT, DECLARED].into_iter().filter(|_| self.rng.bool());
        // The declaration is to be stale, and the failure of lot 0 is the very bug that it declares.
        let edits = edits.filter(|edit| *edit != DECLARED || lot != Some(0));
        self.cluster.workdir.plant(name, &Vec::from_iter(edits.chain(bug.as_deref())))
    }

    fn hunt_the_bug(&mut self, name: &str) {
        let (start, old) = (self.rng.u64(..800), self.cluster.workdir.plant("old", &[ALWAYS]));
        let seeds = start..start + self.rng.choice([3, 90]).unwrap();
        let hunt = self.ask(name, &format!("hunt {old} --seeds {seeds:?}"), &["failed"]);
        if self.finding.is_empty() {
            self.finding = text(&list(&hunt["findings"])[0]["id"]).into();
        }
        let user = self.users.get_mut(name).unwrap();
        user.recorded.extend(seeds);
        user.open.clone_from(&user.recorded);
    }

    fn step(&mut self, number: usize) {
        let (name, build) = (self.rng.choice(["ann", "ann", "bob"]).unwrap(), format!("b{number}"));
        let user = self.users.get_mut(name).unwrap();
        if self.rng.u8(..3) == 0 {
            user.state = format!("{name}-{number}");
        }
        let (open, recorded, none) = (user.open.clone(), user.recorded.clone(), BTreeSet::new());
        let verify = format!("verify {} --build ./{build} --seeds 0", self.finding);
        match self.rng.u8(..8) {
            _ if open.is_empty() => self.hunt_the_bug(name),
            0 => self.hunt_the_bug(name),
            1 | 2 => {
                let partial = self.fix(&build, &open);
                self.ask(name, &format!("hunt {partial} --seeds {LUCKY:?}"), &["failed"]);
            }
            3 => {
                let whole = self.fix(&build, &none);
                self.ask(name, &format!("hunt {whole} --seeds {LUCKY:?}"), &["passed"]);
            }
            4 => {
                let declared = self.cluster.workdir.plant(&build, &[DECLARED, ALWAYS]);
                let hunt = format!("hunt {declared} --seeds 0..2");
                let ignored = self.ask(name, &hunt, &["passed"]);
                self.replay_receipts(name, &ignored, &declared);
                self.cluster.workdir.plant("base", &[DECLARED, ALWAYS]);
                let inherited = self.ask(name, &format!("{hunt} --base ./base"), &["passed"]);
                assert!(!list(&inherited["findings"][0]["receipts"]).is_empty(), "{inherited:#}");
                self.replay_receipts(name, &inherited, &declared);
            }
            5 | 6 => {
                self.fix(&build, &recorded);
                self.ask(name, &verify, &["not_fixed", "inconclusive"]);
            }
            _ => {
                self.fix(&build, &none);
                self.ask(name, &verify, &["fixed"]);
                self.users.get_mut(name).unwrap().open.clear();
            }
        }
    }

    /// One failure of a closed finding comes back. Its user has so few that a spot check runs them all.
    fn close_and_bring_back(&mut self, name: &str, is_state_kept: bool) {
        let old = self.cluster.workdir.plant("old", &[ALWAYS]);
        self.ask(name, &format!("hunt {old} --seeds 810..820"), &["failed"]);
        let whole = self.fix("whole", &BTreeSet::new());
        self.ask(name, &format!("verify {} --build ./whole --seeds 0", self.finding), &["fixed"]);
        self.ask(name, &format!("hunt {whole} --seeds {LUCKY:?}"), &["passed"]);
        if !is_state_kept {
            self.users.get_mut(name).unwrap().state = format!("{name}-last");
        }
        let back = self.fix("back", &(810..820).collect());
        self.ask(name, &format!("hunt {back} --seeds {LUCKY:?}"), &["failed"]);
    }
}

fn check(seed: u64) {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    let user = |name| {
        let (token, state) = (cluster.make_token(name, "user"), format!("{name}-first"));
        (name, User { token, state, open: BTreeSet::new(), recorded: BTreeSet::new() })
    };
    let users = ["ann", "bob", "cy"].map(user).into();
    let rng = fastrand::Rng::with_seed(reprise_plan::salted(seed));
    let mut world = World { cluster, rng, users, finding: String::new() };
    (0..STEPS).for_each(|number| world.step(number));
    world.close_and_bring_back("cy", seed.is_multiple_of(2));
}

#[test]
fn no_verdict_of_a_random_sequence_is_wrong() {
    check(1);
}

/// The finding's plan reaches a probe by chance, and a recorded failure that remains does not.
#[test]
fn an_incidental_probe_does_not_excuse_a_recorded_failure() {
    check(0);
}

mod slow {
    #[test]
    fn no_verdict_of_many_random_sequences_is_wrong() {
        (2..6).for_each(super::check);
    }
}

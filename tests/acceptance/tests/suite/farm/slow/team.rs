//! A team follows its branch on a whole farm that others keep busy, while each part fails in turn.

use crate::farm::database::*;
use crate::farm::postgres::{COORDINATORS, Farm, WORKERS, survives, urls};
use crate::support::*;

/// People with a repository in the test's directory. Each has a state directory of their name.
struct Team<'a> {
    t: &'a Case,
    tokens: BTreeMap<&'static str, Value>,
}

impl Team<'_> {
    /// A command gives up after 30 seconds on a farm that has never answered it, and is then repeated.
    #[track_caller]
    fn ask(&self, user: &str, status: i32, words: impl AsRef<str>) -> Value {
        let words = format!("{} --farm={} --state={user}", words.as_ref(), urls("users"));
        let command = wait_for("the farm", RECOVERY, || {
            let it = self.t.start_reprise(&format!("REPRISE_TOKEN={}", self.tokens[user]), &words);
            (it.wait() != 2 || !it.stdout().contains("cannot reach the farm")).then_some(it)
        });
        command.answer(status)
    }

    fn commit(&self, message: &str) -> String {
        let git = "git -c user.name=A -c user.email=a@example.org";
        self.t.run(format!("{git} commit --allow-empty -m '{message}'"));
        self.t.run("git rev-parse HEAD").trim().into()
    }

    fn hunt(&self, user: &str, status: i32, build: Build, options: &str) -> Value {
        let words = format!("hunt {} --branch=main --commit=HEAD {options}", self.t.build(build));
        self.ask(user, status, words)
    }

    /// Hunts the branch's head as CI does.
    fn check(&self, status: i32, build: Build, options: &str) -> Value {
        let hunt = self.hunt("ci", status, build, options);
        self.put_on_record(&hunt["campaign"]);
        hunt
    }

    fn put_on_record(&self, campaign: &Value) {
        let audit = || self.ask("ci", 0, format!("farm audit {campaign}"));
        wait_until("its end", RECOVERY, || audit()["campaigns"][0]["finished"] == true);
        self.ask("ci", 0, format!("seeds {campaign}"));
        audit();
    }

    #[track_caller]
    fn await_finding(&self, id: &Value, what: &str, is_so: impl Fn(&Value) -> bool) -> Value {
        wait_for(what, TIMEOUT, || {
            sleep(500);
            let listed = self.ask("lead", 0, "findings --branch=main");
            listed["findings"].list().iter().find(|it| it["id"] == *id && is_so(it)).cloned()
        })
    }

    fn work(&self) {
        let t = self.t;
        t.run("git init -b main");
        let good = self.commit("Begin");
        self.check(0, Build::Clean, "--seeds=0..20");
        let standing = self.hunt("lead", 0, Build::Clean, "--follow --blind --budget=2");

        let bad = self.commit("Bring a bug");
        let id = &self.check(1, Build::Common, "--seeds=0..200")["findings"][0]["id"];
        let cause = &self.await_finding(id, "its cause", |it| it["cause"].is_object())["cause"];
        assert_eq!([&cause["last_good"]["id"], &cause["first_bad"]["id"]], [&*good, &*bad]);

        for (status, build) in [(1, Build::HalfFixed), (0, Build::Clean)] {
            let verify = format!("verify {id} {} -j1", t.build(build));
            let there = self.ask("ann", status, &verify);
            let here = t.reprise(status, format!("{verify} --state=ann"));
            for field in ["verdict", "before", "after", "runs", "stretched_variations", "seeds"] {
                assert_eq!(there[field], here[field], "{field}");
            }
            eprintln!("the farm made {} of {} runs", there["runs_on_farm"], there["runs"]);
        }

        let fix = |message| {
            let commit = self.commit(message);
            self.check(0, Build::Clean, "--seeds=0..20");
            let closed = self.await_finding(id, "it to be closed", |it| it["label"] == "gone");
            assert_eq!(closed["fix"]["verified_on"][1]["id"], *commit);
        };
        fix("Fix it");
        t.run(format!("git reset --soft {bad}"));
        self.check(1, Build::Common, "--seeds=0..20 --reset");
        self.await_finding(id, "it to be opened", |it| it["fix"].is_null());
        assert_eq!(self.ask("lead", 0, "farm status")["branches"][0]["head"]["id"], *bad);
        fix("Fix it again");

        self.ask("lead", 0, "farm unfollow main");
        self.put_on_record(&standing["campaign"]);
        self.ask("newcomer", 1, format!("replay {id}"));
    }
}

/// Makes the fault that is next in turn, and undoes it.
fn harm(turn: usize, farm: &mut Farm, members: [&Member; 3], store: &Ext4Disk) {
    const KINDS: usize = 10;
    let (t, victim) = (farm.t, turn + turn / KINDS);
    let (worker, coordinator) = (WORKERS[victim % 3], COORDINATORS[victim % 2]);
    t.record(&format!("fault {turn}"));
    match turn % KINDS {
        kind @ (0 | 7) => {
            kill_tree(&farm.processes.remove(worker).unwrap());
            if kind == 7 {
                fs::remove_dir_all(worker).unwrap();
            }
            farm.work(worker);
        }
        1 => store.lose_power(),
        2 => {
            farm.processes.remove(coordinator);
            sleep(2000);
            farm.serve(coordinator);
        }
        kind @ (3 | 6) => {
            let process = &farm.processes[if kind == 3 { worker } else { coordinator }];
            process.signal(Signal::STOP);
            sleep(10_000);
            process.signal(Signal::CONT);
        }
        4 => {
            // As if it were not mounted.
            t.run("mount -t tmpfs none store");
            sleep(5000);
            t.run("umount --lazy store");
        }
        5 => {
            farm.cut(worker, ["sport", "dport"][turn / KINDS % 2]);
            sleep(10_000);
            heal(t);
        }
        8 => {
            store.freeze();
            sleep(5000);
            store.thaw();
        }
        _ => {
            let count = |role| members.iter().filter(|it| it.is(role)).count();
            wait_until("two standbys", RECOVERY, || count("synchronous") == 2);
            let primary =
                wait_for("a primary", RECOVERY, || members.iter().find(|it| it.is("primary")));
            primary.kill();
            primary.start();
            farm.await_progress(&[]);
        }
    }
}

#[test]
fn a_bug_is_bisected_verified_closed_and_reopened_while_every_part_of_a_busy_farm_fails() {
    survives(|farm, members| {
        let (t, store) = (farm.t, Ext4Disk::mount(farm.t, "store"));
        [Build::Clean, Build::Common, Build::HalfFixed].iter().for_each(|&it| _ = t.build(it));
        // The other coordinators learn of the store from the database, and move the builds there.
        let words = format!("farm serve --listen=127.0.0.1:0 --database={URL} --store=store");
        t.start_reprise(PASSWORD, words).ready();
        let token = |name| {
            let words = format!("farm token create {name} --database={URL}");
            (name, t.start_reprise(PASSWORD, words).answer(0)["token"].take())
        };
        let team = Team { t, tokens: ["ci", "lead", "ann", "newcomer"].map(token).into() };
        std::thread::scope(|scope| {
            let story = scope.spawn(|| team.work());
            for turn in (0..).take_while(|&turn| turn < 10 || !story.is_finished()) {
                harm(turn, farm, members, &store);
                sleep(1500);
            }
        });
    });
}

//! A whole farm under load and faults: three database members, two coordinators behind the
//! recording proxy, three workers and four users. `farm-audit judge` checks the record.

use super::database::*;
use crate::support::*;
use acceptance::farm::record::{Call, Line, now};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;

const JUDGE: &str = "farm-audit judge --lease-life=8";
/// Users check these again and again, so that one local hunt speaks for all their campaigns.
const SEEDS: &str = "--seeds=0..1500";
pub const COORDINATORS: [&str; 2] = ["7700", "7701"];
pub const WORKERS: [&str; 3] = ["east", "west", "north"];
/// Each has its own two ports on the proxy, so that the firewall can tell them apart.
const CALLERS: [(&str, u16); 4] =
    [("users", 7710), ("east", 7720), ("west", 7730), ("north", 7740)];

fn ports(caller: &str) -> [u16; 2] {
    let (_, first) = CALLERS.into_iter().find(|it| it.0 == caller).unwrap();
    [first, first + 1]
}

pub fn urls(caller: &str) -> String {
    ports(caller).map(|port| format!("http://127.0.0.1:{port}")).join(",")
}

pub struct Farm<'a> {
    pub t: &'a Case,
    /// Those of the admin and of the workers.
    tokens: [String; 2],
    pub processes: BTreeMap<&'static str, Process>,
}

impl<'a> Farm<'a> {
    /// Two of the users repeat a hunt so many times. The third checks seeds until it cancels. If
    /// there are repeats, a fourth does the same with the guided search as well.
    fn open(t: &'a Case, repeats: usize) -> Farm<'a> {
        let tokens = ["admin", "worker"].map(|role| {
            let words = format!("farm token create {role} --role={role} --database={URL}");
            t.start_reprise(PASSWORD, words).answer(0)["token"].text().into()
        });
        let mut farm = Farm { t, tokens, processes: BTreeMap::new() };
        let routes = CALLERS.iter().flat_map(|(name, _)| ports(name).into_iter().zip(COORDINATORS));
        let routes: String =
            routes.map(|(from, to)| format!(" 127.0.0.1:{from}=127.0.0.1:{to}")).collect();
        farm.processes
            .insert("proxy", t.start(format!("farm-audit tap {}{routes}", t.file("record", ""))));
        COORDINATORS.into_iter().for_each(|port| farm.serve(port));
        WORKERS.into_iter().for_each(|name| farm.work(name));
        let build = format!("--build={}", t.build_path(Build::Testbed));
        let repeated = format!("shrinking {build} {SEEDS}\nplain {build} {SEEDS} --no-shrink\n");
        let endless = format!("cancelling {build} --seeds=0..1000000000 --no-shrink");
        let searching = format!("searching {build} --budget=1000000 --no-shrink\n");
        t.file("plan", repeated.repeat(repeats) + &searching.repeat(repeats.min(1)) + &endless);
        let access = format!("REPRISE_FARM={} REPRISE_TOKEN={}", urls("users"), farm.tokens[0]);
        let users = "farm-audit users plan --results=results --state=users --until=enough";
        farm.processes.insert("users", t.start(format!("{access} {users}")));
        farm.await_progress(&WORKERS);
        farm
    }

    pub fn serve(&mut self, port: &'static str) {
        let words = format!("farm serve --listen=127.0.0.1:{port} --database={URL} --lease-life=8");
        self.processes.insert(port, self.t.start_reprise(PASSWORD, words));
    }

    pub fn work(&mut self, name: &'static str) {
        let words = format!(
            "farm work --farm={} -j1 --state={name} --name={name} --machine={name}",
            urls(name)
        );
        self.processes.insert(
            name,
            self.t.start_reprise(&format!("REPRISE_TOKEN={}", self.tokens[1]), words),
        );
    }

    /// Drops a worker's requests if `end` is `dport`, and only the answers to them if it is `sport`.
    pub fn cut(&self, name: &str, end: &str) {
        let [one, other] = ports(name);
        firewall(self.t, &format!("tcp {end} {{{one}, {other}}} drop;"));
    }

    fn await_expiry(&self, names: &[&str]) {
        wait_for("their leases to expire", RECOVERY, || {
            let (_, text) = http("http://127.0.0.1:7700/v1/overview", &self.tokens[0], None)?;
            let overview: Value = serde_json::from_str(&text).ok()?;
            let mut workers = overview["workers"]
                .as_array()?
                .iter()
                .filter(|it| names.contains(&it["name"].text()));
            let are_gone = workers.all(|it| it["alive"] == false && it["leases"] == 0);
            (overview["leases_expired"] != 0 && are_gone).then_some(())
        });
    }

    /// Follows the record until the failing seeds that each worker has had answered are enough.
    fn await_failures(
        &self,
        since: f64,
        is_enough: impl Fn(&BTreeMap<String, BTreeSet<u64>>) -> bool,
    ) {
        let (mut record, mut text) =
            (BufReader::new(fs::File::open("record").unwrap()), String::new());
        let mut heard = BTreeMap::<_, BTreeSet<_>>::new();
        wait_until("failures to be acknowledged", RECOVERY, || {
            // The proxy may be halfway through a line, which then stays in `text`.
            while record.read_line(&mut text).unwrap() > 0 && text.ends_with('\n') {
                let line: Line = serde_json::from_str(&std::mem::take(&mut text)).unwrap();
                if let Call::Exchange { worker, pieces, orders: Some(_), .. } = line.call {
                    for seed in
                        pieces.into_iter().flat_map(|it| it.failing).filter(|_| line.sent > since)
                    {
                        heard.entry(worker.clone()).or_default().insert(seed);
                    }
                }
            }
            is_enough(&heard)
        });
    }

    /// Waits until each of these workers, or else any worker, has had new failures acknowledged.
    pub fn await_progress(&self, names: &[&str]) {
        self.await_failures(now(), |heard| {
            !heard.is_empty() && names.iter().all(|&it| heard.contains_key(it))
        });
    }

    /// Waits until a failing short run that was sent from now on has been acknowledged.
    fn await_failing_short_run(&self) {
        let since = now();
        let is_answered = |text: &str| match serde_json::from_str(text) {
            Ok(Line { sent, call: Call::Exchange { pieces, orders: Some(_), .. }, .. }) => {
                sent > since && pieces.iter().any(|it| !it.short_runs.is_empty())
            }
            _ => false,
        };
        wait_until("a short run to fail", RECOVERY, || {
            fs::read_to_string("record").unwrap().lines().rev().any(is_answered)
        });
    }

    /// Spoils the code in the memory of a worker's builds, as a bad chip might. Gives the seeds
    /// that this makes fail, and that never will again, from the worker's spool.
    fn crash_a_run(&self, name: &str) -> BTreeSet<u64> {
        const ILLEGAL_INSTRUCTION: [u8; 2] = [0x0f, 0x0b];
        let hex =
            |text: &str| u64::from_str_radix(text.split([' ', '-']).next().unwrap(), 16).unwrap();
        let symbols = self.t.run(format!("nm -C {}", self.t.build_path(Build::Testbed)));
        let is_handler =
            |it: &&str| it.to_lowercase().contains(" t ") && it.contains("reprise_testbed::node");
        for pid in descendants(self.processes[name].pid) {
            let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
            let Some(base) = maps.lines().find(|it| it.contains("reprise-build")).map(hex) else {
                continue;
            };
            let Ok(memory) = fs::File::options().write(true).open(format!("/proc/{pid}/mem"))
            else {
                continue;
            };
            for handler in symbols.lines().filter(is_handler) {
                let _ = memory.write_at(&ILLEGAL_INSTRUCTION, base + hex(handler));
            }
        }
        sleep(1500);
        let spool = self.t.run(format!("find {name} -path '*/spool/*.json' -exec cat {{}} +"));
        let mut seeds = BTreeSet::new();
        for report in
            serde_json::Deserializer::from_str(&spool).into_iter::<Value>().map(Result::unwrap)
        {
            let failures =
                report["pieces"].list().iter().flat_map(|it| it["batch"]["failures"].list());
            let unrepeatable =
                failures.filter(|it| it[1]["failure_type"]["kind"] == "nondeterminism");
            seeds.extend(unrepeatable.map(|it| it[0].text().parse::<u64>().unwrap()));
        }
        seeds
    }

    fn finish(&self) {
        let users = &self.processes["users"];
        self.t.file("enough", "");
        assert_eq!(users.wait_within(RECOVERY), 0, "{}", users.stderr());
    }

    /// The judge's exit status and verdicts.
    fn judge(self) -> (i32, String) {
        let t = self.t;
        self.processes.values().for_each(kill_tree);
        let local = once("testbed.hunt", |path| {
            let hunt = t.reprise(
                1,
                format!("hunt --build={} {SEEDS} --no-shrink -j4", t.build_path(Build::Testbed)),
            );
            t.file(path, format!("{hunt}\n{}\n", t.reprise(0, "seeds")));
        });
        let judge = t.start(format!("{JUDGE} record --local={local}"));
        (judge.wait(), judge.stdout() + &judge.stderr())
    }
}

/// After the faults, the farm must recover, and must have kept every promise throughout.
pub fn survives(faults: impl FnOnce(&mut Farm, [&Member; 3])) {
    isolated(|t| {
        t.build_path(Build::Testbed);
        let members = Member::start_all(t);
        let primary_first = settle(&members);
        let mut farm = Farm::open(t, 1000);
        farm.await_failing_short_run();
        faults(&mut farm, primary_first);
        farm.await_progress(&WORKERS);
        settle(&members);
        farm.await_progress(&WORKERS);
        farm.finish();
        let (status, verdicts) = farm.judge();
        eprintln!("{verdicts}");
        assert_eq!(status, 0, "the judge's exit status");
    });
}

#[test]
fn workers_and_coordinators_fail() {
    survives(|farm, _| {
        farm.processes.remove("east");
        farm.processes.remove("west");
        fs::remove_dir_all("west").unwrap();
        farm.work("east");
        farm.work("west");
        farm.await_progress(&WORKERS);
        farm.await_failing_short_run();

        farm.processes["east"].signal(Signal::STOP);
        farm.cut("west", "sport");
        farm.await_expiry(&["east", "west"]);
        farm.processes["east"].signal(Signal::CONT);
        heal(farm.t);
        farm.await_progress(&WORKERS);

        for port in COORDINATORS {
            farm.processes.remove(port);
            farm.await_progress(&WORKERS);
            farm.serve(port);
        }
    });
}

#[test]
fn the_primary_is_destroyed_and_replaced() {
    survives(|farm, [primary, ..]| {
        primary.kill();
        primary.empty_disk();
        farm.await_progress(&[]);
        primary.start();
    });
}

#[test]
fn the_primary_is_cut_off_and_returns() {
    survives(|farm, [primary, others @ ..]| {
        primary.cut_off_from(&others);
        // Commits alone would not do: a wrongly configured primary goes on acknowledging them.
        wait_until("a successor", RECOVERY, || others.iter().any(|it| it.is("primary")));
        farm.await_progress(&[]);
        heal(farm.t);
    });
}

#[test]
fn the_primary_is_back_at_once_with_an_old_disk() {
    survives(|farm, [primary, ..]| {
        primary.back_up_disk();
        farm.await_progress(&[]);
        primary.kill();
        primary.restore_disk();
        primary.start();
    });
}

#[test]
fn the_primary_is_back_at_once_with_an_empty_disk() {
    survives(|_, [primary, ..]| {
        primary.kill();
        primary.empty_disk();
        primary.start();
    });
}

#[test]
fn the_primarys_disk_fills() {
    survives(|farm, [primary, ..]| {
        primary.disk.fill(0);
        wait_until("the primary to step down", RECOVERY, || !primary.is("primary"));
        farm.await_progress(&[]);
        primary.disk.free();
    });
}

#[test]
fn a_failure_that_never_repeats_is_kept_although_its_lease_has_expired() {
    isolated(|t| {
        t.build_path(Build::Testbed);
        let members = Member::start_all(t);
        settle(&members);
        let farm = Farm::open(t, 0);
        let seeds = wait_for("a run to crash", RECOVERY, || {
            farm.await_progress(&["east"]);
            farm.cut("east", "dport");
            let seeds = farm.crash_a_run("east");
            if seeds.is_empty() {
                heal(t);
            }
            Some(seeds).filter(|it| !it.is_empty())
        });
        farm.await_expiry(&["east"]);
        // The lowest seeds go out first, so by now others have passed these.
        (0..5).for_each(|_| farm.await_progress(&["west", "north"]));
        heal(t);
        farm.await_progress(&["east"]);
        // That may have been a request from before the crash, which the network had held back.
        farm.await_failures(0.0, |heard| {
            heard.get("east").is_some_and(|it| it.is_superset(&seeds))
        });
        farm.finish();
        let listed = &read_events(t.run("find results -name '*.json'").trim())[1]["failing"];
        assert!(
            seeds.iter().all(|seed| listed.list().contains(&json!(seed.to_string()))),
            "{seeds:?}"
        );
    });
}

/// This is more than any farm can bear. It really loses results, and the judge must say so.
#[test]
fn the_judge_notices_when_every_disk_goes_back_in_time() {
    isolated(|t| {
        t.build_path(Build::Testbed);
        let members = Member::start_all(t);
        let members = settle(&members);
        let farm = Farm::open(t, 1000);
        members.into_iter().for_each(Member::back_up_disk);
        (0..5).for_each(|_| farm.await_progress(&WORKERS));
        members.into_iter().for_each(|it| it.signal(Signal::STOP));
        for step in [Member::kill, Member::restore_disk, Member::start] {
            members.into_iter().for_each(step);
        }
        (0..2).for_each(|_| farm.await_progress(&WORKERS));
        let (_, verdicts) = farm.judge();
        assert!(verdicts.contains("BROKEN  never-reissued"), "{verdicts}");
    });
}

/// The stored record is of such a farm, which then also used its lease numbers again.
#[test]
fn the_judge_notices_seeds_that_are_issued_again_under_old_lease_numbers() {
    isolated(|t| {
        let record = "\"$ROOT\"/tests/acceptance/tests/suite/farm/rolled-back";
        let judge = t.start(format!("{JUDGE} {record}.jsonl --local={record}-local.jsonl"));
        assert_eq!(judge.wait(), 1);
        assert!(judge.stdout().contains("BROKEN  never-reissued"), "{}", judge.stdout());
    });
}

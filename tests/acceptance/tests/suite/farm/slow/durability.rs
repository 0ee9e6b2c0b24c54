//! What outlasts a power cut, a kill or a week.

use super::lab::*;
use crate::farm::Farm;
use crate::support::*;

#[test]
fn eight_power_cuts_in_one_hunt_lose_no_result_that_a_user_has_seen() {
    isolated(|t| {
        let words = dice(t, "common_below=50000 ways=3 pace=10") + " --seeds=0..4000";
        let local = t.reprise(1, format!("hunt {words} -j2 --no-shrink --state=local"));
        let disk = Ext4Disk::mount(t, "farm");
        let mut farm = Farm::up(t, 2);
        let campaign = farm.ask(0, format!("hunt {words} --detach"))["campaign"].take();
        let get = |farm: &Farm, part: &str| {
            let path = format!("/v1/campaigns/{}{part}", campaign.text());
            let (_, body) = farm.http(&path, farm.said["token"].text(), None).unwrap();
            serde_json::from_str::<Value>(&body).unwrap()
        };
        let checked = |farm: &Farm| get(farm, "")["seeds_checked"].count();
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..8 {
            let before = checked(&farm);
            wait_until("more results", 120, || before == 4000 || checked(&farm) > before);
            sleep(rng.u64(..500));
            let (count, seen) = (checked(&farm), get(&farm, "/failing"));
            disk.lose_power_and(|| kill_tree(&farm.process));
            let cut = std::time::Instant::now();
            farm.restart();
            assert!(cut.elapsed().as_secs() < 60, "it took a minute to start");
            let left = get(&farm, "/failing");
            assert!(checked(&farm) >= count, "results were lost");
            assert!(seen.list().iter().all(|it| left.list().contains(it)), "failures were lost");
        }
        assert_eq!(farm.start(format!("hunt --resume {campaign}")).wait_within(300), 1);
        assert_eq!(get(&farm, "/failing"), json!(failing(t, local["campaign"].text(), "local")));
        farm.ask(0, format!("farm audit {campaign}"));
    });
}

#[test]
fn a_worker_that_loses_power_as_it_sends_a_failure_delivers_that_once_it_is_back() {
    isolated(|t| {
        let lab = Lab::new(t);
        let (_coordinator, disk) = (lab.serve("", QUICK), Ext4Disk::mount(t, "a"));
        for seed in 1..6 {
            // Its folders must be synced too, so each worker begins with none.
            t.run("find a -mindepth 1 -delete");
            t.run("sync -f a");
            let options = format!("--blind --seeds={seed}..{}", seed + 1);
            let (_link, [worker, hunt]) = lab.with_an_unreported_failure(seed, &options);
            disk.lose_power_and(|| kill_tree(&worker));
            let worker = lab.work(&on_core(1), "a", ADDRESS, 1);
            hunt.wait_within(90);
            let failing = format!("campaigns/{}/failing", hunt.outcome().1["campaign"].text());
            wait_until("the failure", 45, || lab.get(&failing) == json!([seed.to_string()]));
            kill_tree(&worker);
        }
    });
}

#[test]
fn a_campaign_that_has_run_for_eight_days_keeps_its_build_for_a_late_failure() {
    isolated(|t| {
        let (lab, clock) = (Lab::new(t), fake_clock());
        let coordinator = lab.serve(&clock, QUICK);
        let (link, _processes) =
            lab.with_an_unreported_failure(0, &format!("--background {ENDLESS}"));
        // Of two cores, a campaign with no result gets one.
        let _others = ["b", "c"].map(|name| lab.work(&on_core(1), name, ADDRESS, 1));
        replace_file("clock", "+8d");
        let status = || lab.get("campaigns/farm-1");
        wait_until("the clock", 60, || status()["elapsed"]["secs"].count() > 7 * 86_400);
        let before = status()["seeds_checked"].count();
        wait_until("more results", 60, || status()["seeds_checked"].count() > before);
        lab.ask(0, "farm cancel farm-1");
        // Time to delete the build, if it is going to.
        sleep(15_000);
        link.heal();
        let finding = || lab.get("campaigns/farm-1/results").pointer("/findings/0").cloned();
        wait_for("the late failure", 60, finding);
        // It may have a copy of the build.
        drop(coordinator);
        let _coordinator = lab.serve(&clock, QUICK);
        let id = &lab.start("other", "report farm-1").answer(0)["findings"][0]["id"];
        let replay = t.start_reprise(&on_core(0), format!("replay {id} --state=other")).answer(1);
        assert_eq!(replay["violation"]["symptom"], "odd failure");
    });
}

fn corpus(lab: &Lab, name: &str) -> BTreeSet<String> {
    let entries = &lab.get(&format!("corpora/{name}"))["entries"];
    entries.list().iter().map(|it| it["plan"].to_string()).collect()
}

/// Hunts until the farm has a corpus, and gives its name and its plans.
fn first_corpus(lab: &Lab, link: &Link) -> (String, BTreeSet<String>) {
    lab.pass("user", format!("hunt {} --budget=2", dice(lab.t, "")));
    let name = |it: &Value| it["search"]["corpus"].as_str().map(String::from);
    let name = link.assignments().iter().find_map(name).unwrap();
    sleep(1000);
    let plans = wait_for("a corpus", 60, || Some(corpus(lab, &name)).filter(|it| !it.is_empty()));
    (name, plans)
}

#[test]
fn a_profiles_corpus_outlasts_hunts_with_seventy_other_profiles() {
    isolated(|t| {
        let (lab, link) = (Lab::new(t), Link::open());
        let _processes = [lab.serve("", QUICK), lab.work("", "a", &link.address, 2)];
        let (name, _) = first_corpus(&lab, &link);
        for ways in 1..=70 {
            lab.pass(
                "user",
                format!("hunt {} --guided --seeds=0..1", dice(t, &format!("ways={ways}"))),
            );
        }
        sleep(25_000);
        assert!(!corpus(&lab, &name).is_empty());
    });
}

#[test]
fn a_corpus_outlasts_a_kill_after_20_s_and_a_colleagues_hunt_gets_it_unless_it_is_isolated() {
    isolated(|t| {
        let (lab, link) = (Lab::new(t), Link::open());
        let [coordinator, worker] = [lab.serve("", QUICK), lab.work("", "a", &link.address, 1)];
        let (name, plans) = first_corpus(&lab, &link);
        sleep(20_000);
        drop([coordinator, worker]);
        let _processes = [lab.serve("", QUICK), lab.work("", "b", ADDRESS, 1)];
        assert_eq!(corpus(&lab, &name), plans);
        // On another build, a hunt counts the old plans that it has run.
        t.run(format!("cp {} edited", t.build_path(Build::Dice)));
        t.run("truncate --size=+1 edited");
        let words = dice(t, "").replace(&t.build(Build::Dice), "hunt --build=./edited --budget=2");
        let given = |option: &str| {
            lab.pass("other", format!("{words} {option}"))["corpus"]["compared"].count()
        };
        assert_eq!((given("--isolated"), corpus(&lab, &name)), (0, plans));
        assert!(given("") > 0);
    });
}

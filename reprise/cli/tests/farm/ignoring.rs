//! Workers tell an ignored bug from another with its symptom, as a local hunt does.

use crate::cluster::Cluster;
use crate::workdir::{list, number, text, wait_until};

#[test]
fn a_second_bug_with_the_ignored_symptom_is_a_finding_and_the_first_alone_passes() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    workdir.profile("bug.toml", &["bug_unsynced_directory"]);
    let hunt = "hunt --profile bug.toml --properties fresh_reads --seeds 0..200";
    let id = cluster.json(1, &format!("{hunt} --build CLEAN"))["findings"][0]["id"].take();
    let hunt = format!("{hunt} --ignore {}", text(&id));
    assert!(number(&cluster.json(0, &format!("{hunt} --build CLEAN"))["ignored_alike"]) > 0);

    let both = cluster.json(1, &format!("{hunt} --build BUGGY"));
    let [other, ignored] = list(&both["findings"]) else { panic!("{both:#}") };
    assert!(other["symptom"] == ignored["symptom"] && ignored["id"] == id, "{both:#}");
    workdir.json(1, &format!("replay {} --build BUGGY", text(&other["plan"])));
    workdir.json(0, &format!("replay {} --build CLEAN", text(&other["plan"])));
    cluster.json(0, "farm audit");

    let seeds =
        || workdir.json(0, &format!("seeds --finding {}", text(&other["id"])))["failing"].take();
    let on_the_farm = seeds();
    workdir.json(1, &format!("{hunt} --build BUGGY -j2"));
    assert_eq!(seeds(), on_the_farm);
}

#[test]
fn a_farm_judges_a_change_against_its_base() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    workdir.profile("bug.toml", &["bug_unsynced_directory"]);
    let hunt = "hunt --profile bug.toml --properties fresh_reads --seeds 0..200";
    let passed = cluster.json(0, &format!("{hunt} --build CLEAN --base BUGGY"));
    assert_eq!(passed["findings"][0]["origin"], "inherited");
    let new = cluster.json(1, &format!("{hunt} --build BUGGY --base CLEAN"))["findings"][0].take();
    // The base breaks the same property, so the change is held up, and not blamed.
    assert!(new["origin"] == "undecided" && new["comparison"]["failed_on_base"] == 0, "{new:#}");
    workdir.json(0, &format!("replay {} --build CLEAN", text(&new["plan"])));

    let sound = "hunt --properties fresh_reads --seeds 0..200 --build BUGGY --base CLEAN";
    let new = cluster.json(1, sound)["findings"][0].take();
    assert_eq!(new["origin"], "introduced", "{new:#}");
    workdir.json(0, &format!("replay {} --build CLEAN", text(&new["plan"])));
}

const OLD: &str = "0..5000/1/fresh_reads/stale/A reply is old.";
const DECLARED: &str = "# declares the stale read of lot 0";

fn is_listed_as_passed(cluster: &Cluster) -> bool {
    let client = reprise_farm::api::Client::new(&cluster.url, &cluster.token, None).unwrap();
    client.campaigns().unwrap()[0].passed
}

#[test]
fn the_farm_keeps_what_a_gate_has_found_among_an_old_bugs_failures() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    workdir.plant("base", &[OLD, DECLARED]);
    let head = workdir.plant("head", &[OLD, &OLD.replace("0..5000", "5000..9000"), DECLARED]);
    let gate = format!("hunt {head} --base ./base -j1");
    let first = cluster.json(1, &format!("{gate} --seeds 0..20"));
    let twin = text(&first["findings"][0]["id"]);
    for state in [".reprise", "colleague"] {
        cluster.json(1, &format!("replay {twin} --state {state}"));
        let copy = cluster.json(0, &format!("report {} --state {state}", text(&first["campaign"])));
        assert!(copy["verdict"] == "failed" && copy["findings"][0]["origin"] == "introduced");
    }
    let quiet = (0..).find(|&seed| workdir.lot(seed) >= 9000).unwrap();
    let next = cluster.json(1, &format!("{gate} --seeds {quiet}..{} --state next", quiet + 1));
    assert!(next["findings"][0]["id"] == twin && !is_listed_as_passed(&cluster));
    cluster.json(0, "farm audit");
}

#[test]
fn the_farm_keeps_a_later_twin_of_an_ignored_finding() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let hunt =
        |name, bugs| format!("hunt {} --seeds 0..9 -j1", workdir.plant_after_restart(name, bugs));
    let id = cluster.json(1, &hunt("first", &[OLD]))["findings"][0]["id"].take();
    let both = [OLD, &OLD.replace("0..5000", "5000..10000")];
    cluster.json(1, &format!("{} --ignore {} --state ci", hunt("later", &both), text(&id)));
    assert!(!is_listed_as_passed(&cluster));
    cluster.json(0, "farm audit");
}

#[test]
fn a_resumed_hunt_finds_a_later_twin_of_an_ignored_finding() {
    for state in ["ci", "empty"] {
        let cluster = Cluster::on_sqlite();
        let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
        let hunt =
            |name, bugs| format!("{} --seeds 0..9 -j1", workdir.plant_after_restart(name, bugs));
        let first = cluster.json(1, &format!("hunt {}", hunt("first", &[OLD])));
        let both = [OLD, &OLD.replace("0..5000", "5000..10000")];
        let id = text(&first["findings"][0]["id"]);
        cluster.detach(&format!("{} --ignore {id} --state ci", hunt("later", &both)));
        cluster.json(1, &format!("hunt --resume -j1 --state {state}"));
        assert!(!is_listed_as_passed(&cluster), "{state}");
    }
}

#[test]
fn a_detached_hunt_that_ignores_an_earlier_builds_finding_passes_only_once_it_is_compared() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let hunt = |name| format!("{} --seeds 0..9 -j1", workdir.plant_after_restart(name, &[OLD]));
    let id = cluster.json(1, &format!("hunt {}", hunt("first")))["findings"][0]["id"].take();
    cluster.detach(&format!("{} --ignore {}", hunt("later"), text(&id)));
    wait_until(|| cluster.json(0, "report")["status"] == "finished");
    assert!(cluster.json(0, "report")["verdict"] == "incomplete" && !is_listed_as_passed(&cluster));
    cluster.json(0, "hunt --resume -j1");
    assert!(is_listed_as_passed(&cluster));
}

#[test]
fn the_farm_and_a_new_copy_agree_with_a_hunt_that_passes_despite_failures() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    workdir.plant("base", &[OLD]);
    for (bugs, options) in [(&[OLD, DECLARED][..], ""), (&[OLD], "--base ./base")] {
        cluster
            .json(0, &format!("hunt {} --seeds 0..20 -j1 {options}", workdir.plant("head", bugs)));
        assert!(is_listed_as_passed(&cluster), "{options}");
        assert_eq!(cluster.json(0, "report")["verdict"], "passed");
    }
}

#[test]
fn the_latest_campaign_is_never_a_colleagues() {
    let cluster = Cluster::on_sqlite();
    let (bob, hunt) = (cluster.make_token("bob", "user"), "--build CLEAN --seeds 0..1");
    let own = cluster.detach(hunt);
    cluster.start_as(&bob, "report").finish().json(2);
    cluster.start_as(&bob, &format!("hunt --detach {hunt}")).finish().json(0);
    let _worker = cluster.work("east");
    assert_eq!(cluster.json(0, "hunt --resume")["campaign"], own);
}

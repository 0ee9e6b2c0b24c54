//! Workers tell an ignored bug from another with its symptom, as a local hunt does.

use crate::cluster::Cluster;
use crate::workdir::{list, number, text};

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
    assert_eq!(new["origin"], "introduced");
    workdir.json(0, &format!("replay {} --build CLEAN", text(&new["plan"])));
}

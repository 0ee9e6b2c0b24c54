//! A system declares the bugs that it is known to have.

use crate::workdir::{Workdir, list, text};
use crate::{first_finding, run, workdir_with};

const HUNT: &str = "hunt --seeds 0..40 --jobs 2";

/// The store with a bug, which its description declares.
fn declaring_its_bug() -> Workdir {
    let workdir = workdir_with("env.BUG = \"unsynced_rename\"");
    let found = first_finding(&workdir, 1);
    workdir.write("rename.json", &workdir.read(text(&found["plan"])));
    let declaration = format!(
        "[[known_bug]]\nname = 'rename'\nreason = 'Not yet.'\nplan = 'rename.json'\n\
         property = {}\nsymptom = {}\n",
        found["property"], found["symptom"]
    );
    workdir.write("reprise.toml", &(workdir.read("reprise.toml") + &declaration));
    std::fs::remove_dir_all(workdir.path(".reprise")).unwrap();
    workdir
}

fn edit(workdir: &Workdir, from: &str, to: &str) {
    workdir.write("reprise.toml", &workdir.read("reprise.toml").replace(from, to));
}

#[test]
fn a_declared_bug_is_listed_apart_and_its_declaration_is_reported_once_it_is_fixed() {
    let workdir = declaring_its_bug();
    let hunt = run(&workdir, 0, &format!("{HUNT} --first"));
    let [finding] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
    assert!(finding["declared_as"] == "rename" && finding["ignored"] == true);
    assert!(hunt["seeds_checked"] == 40 && hunt["known_bugs"][0]["not_reproduced"].is_null());

    edit(&workdir, "unsynced_rename", "none");
    assert!(run(&workdir, 0, HUNT)["known_bugs"][0]["not_reproduced"].is_string());
    assert!(workdir.run("report").text(0).contains("rename no longer reproduces"));
}

#[test]
fn a_declared_plan_that_fails_in_another_way_excuses_nothing() {
    let workdir = declaring_its_bug();
    edit(&workdir, "symptom = \"", "symptom = \"not ");
    assert_eq!(run(&workdir, 1, HUNT)["findings"][0]["ignored"], false);
}

#[test]
fn a_declaration_may_have_other_symptoms_and_must_name_probes_that_exist() {
    let workdir = declaring_its_bug();
    edit(&workdir, "symptom = ", "symptom = 'another'\nother_symptoms = [");
    workdir.write("reprise.toml", &format!("{}]\n", workdir.read("reprise.toml").trim_end()));
    assert_eq!(run(&workdir, 0, HUNT)["findings"][0]["declared_as"], "rename");

    workdir.write("reprise.toml", &(workdir.read("reprise.toml") + "probes = ['nowhere']\n"));
    assert!(run(&workdir, 2, HUNT)["error"].to_string().contains("the probe `nowhere`"));
}

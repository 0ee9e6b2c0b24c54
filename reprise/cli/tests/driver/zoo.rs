//! A zoo of one bug in the testbed.

use crate::desk::{Desk, in_workspace, list, text};
use serde_json::Value;

const PATCH: &str = include_str!("../patches/late-copy.patch");

fn zoo(desk: &Desk, status: i32, option: &str) -> Value {
    let directory = desk.path("");
    let arguments = ["--dir", directory.to_str().unwrap(), "--jobs", "2", option];
    in_workspace(&desk.path(".reprise"), "zoo", &arguments).json(status)
}

#[test]
fn a_planted_bug_is_found_and_its_directed_plan_is_held_to_account() {
    let desk = Desk::new();
    desk.write("late-copy.patch", PATCH);
    let hunted = zoo(&desk, 1, "--only=late-copy");
    let [bug] = list(&hunted["bugs"]) else { panic!("{hunted:#}") };
    assert!(bug["found"] == true && bug["passes_on_clean_build"] == true, "{bug:#}");
    let arguments = [text(&bug["finding"]), "--no-shrink"];
    in_workspace(&desk.path(".reprise/zoo"), "explain", &arguments).json(1);

    let shrink = format!("shrink {} --build BUGGY --jobs 2 --harden", text(&bug["plan"]));
    desk.json(1, &format!("{shrink} --out late-copy.plan.json"));
    assert_eq!(zoo(&desk, 0, "--check")["ok"], true);

    let mut harmless: Value = serde_json::from_str(&desk.read("late-copy.plan.json")).unwrap();
    harmless["faults"] = Value::Array(Vec::new());
    harmless["settings"] = Value::Object(Default::default());
    desk.write("late-copy.plan.json", &harmless.to_string());
    let checked = zoo(&desk, 1, "--check");
    assert!(text(&checked["bugs"][0]["problem"]).contains("passes with the patch"), "{checked:#}");

    assert_eq!(zoo(&desk, 0, "--apply-only")["ok"], true);
    desk.write("late-copy.patch", &PATCH.replace("-        if self", "-        if not_there"));
    assert_eq!(zoo(&desk, 1, "--apply-only")["ok"], false);
}

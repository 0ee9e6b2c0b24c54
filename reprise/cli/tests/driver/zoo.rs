//! A zoo of one bug in the testbed.

use crate::workdir::{Workdir, in_workspace, list, text};
use serde_json::Value;

const PATCH: &str = include_str!("../patches/late-copy.patch");

fn zoo(workdir: &Workdir, status: i32, option: &str) -> Value {
    let directory = workdir.path("");
    let arguments = ["--dir", directory.to_str().unwrap(), "--jobs", "2", option];
    in_workspace(&workdir.path(".reprise"), "zoo", &arguments).json(status)
}

#[test]
fn a_planted_bug_is_found_and_its_directed_plan_is_checked() {
    let workdir = Workdir::new();
    workdir.write("late-copy.patch", PATCH);
    zoo(&workdir, 2, "--real");
    workdir.write("late-copy.patch", &format!("Real: issue-7\n{PATCH}"));
    assert_eq!(zoo(&workdir, 1, "--real")["bugs"][0]["real"], "issue-7");
    zoo(&workdir, 2, "--set-aside");
    workdir.write("late-copy.patch", &format!("Real: issue-7\nSet aside: yes\n{PATCH}"));
    zoo(&workdir, 2, "--real");
    let hunted = zoo(&workdir, 1, "--only=late-copy");
    let [bug] = list(&hunted["bugs"]) else { panic!("{hunted:#}") };
    assert!(bug["found"] == true && bug["passes_on_clean_build"] == true, "{bug:#}");
    let arguments = [text(&bug["finding"]), "--no-shrink"];
    in_workspace(&workdir.path(".reprise/zoo"), "explain", &arguments).json(1);

    let shrink = format!("shrink {} --build BUGGY --jobs 2 --harden", text(&bug["plan"]));
    workdir.json(1, &format!("{shrink} --out late-copy.plan.json"));
    assert_eq!(zoo(&workdir, 0, "--check")["ok"], true);

    let mut harmless: Value = serde_json::from_str(&workdir.read("late-copy.plan.json")).unwrap();
    harmless["faults"] = Value::Array(Vec::new());
    harmless["settings"] = Value::Object(Default::default());
    workdir.write("late-copy.plan.json", &harmless.to_string());
    let checked = zoo(&workdir, 1, "--check");
    assert!(text(&checked["bugs"][0]["problem"]).contains("passes with the patch"), "{checked:#}");

    assert_eq!(zoo(&workdir, 0, "--apply-only")["ok"], true);
    workdir.write("late-copy.patch", &PATCH.replace("-        if self", "-        if not_there"));
    assert_eq!(zoo(&workdir, 1, "--apply-only")["ok"], false);
}

mod slow {
    use crate::workdir::{REPRISE, Workdir};
    use std::path::Path;
    use std::process::Command;

    #[test]
    fn no_declaration_excuses_a_slow_link_that_stays_if_its_delay_is_erratic() {
        let (workdir, root) = (Workdir::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
        for (from, to) in [("patch", "bug.patch"), ("erratic.json", "bug.plan.json")] {
            let from = root.join(format!("zoo/slow-link-stays-in-chain.{from}"));
            std::fs::copy(from, workdir.path(to)).unwrap();
        }
        let mut check = Command::new(REPRISE);
        check.args(["zoo", "--check", "--json", "--jobs", "2", "--dir"]).arg(workdir.path(""));
        check.arg("--state").arg(workdir.path(".reprise")).current_dir(root);
        let output = check.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

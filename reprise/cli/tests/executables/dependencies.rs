//! `ignore_crashes_in`, which puts aside the crashes inside a dependency.

use crate::workdir::{Workdir, list, text};
use crate::{compile_source, run};

/// After a crash it fails in one of two places in a library, or with `OWN` in a callback of its own.
const PROGRAM: &str = r#"
    void callback(void) { *(volatile int *)8 = 1; }
    #line 1 "vendor/tree/tree.c"
    void repair(void) { *(volatile int *)8 = 1; }
    void open_tree(int luck, int has_own_bug) {
        if (luck % 3 == 0) repair();
        if (luck % 3 == 1) abort();
        if (has_own_bug) callback();
    }
    #line 1 "main.c"
    int main(int count, char **words) {
        unsigned short luck;
        getentropy(&luck, sizeof luck);
        if (mkdir("used", 0700)) open_tree(luck, count > 1);
        pause();
    }"#;
const HUNT: &str = "hunt --seeds 0..24 --jobs 1 --no-shrink";

fn system(keys: &str, arguments: &str) -> Workdir {
    let workdir = Workdir::new();
    compile_source(&workdir, PROGRAM, &["-g", "-w", "-o", "server"]);
    let profile = "duration = '2s'\nonly_faults = ['crash']\nfaults.crash.every = '1s'";
    let node = format!("[[node]]\nprogram = './server'\nargs = [{arguments}]");
    workdir.write("reprise.toml", &format!("{keys}\n{node}\n[profile]\n{profile}"));
    workdir
}

#[test]
fn a_dependencys_crashes_are_counted_under_one_name_and_hide_none_of_the_programs_own() {
    const KEY: &str = "ignore_crashes_in = ['vendor/tree/']";
    assert_eq!(list(&run(&system("", ""), 1, HUNT)["findings"]).len(), 2);

    let workdir = system(KEY, "");
    let hunt = run(&workdir, 0, HUNT);
    let [ignored] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
    assert!(ignored["ignored"] == true && ignored["symptom"] == "inside vendor/tree/", "{ignored}");
    let replay = workdir.json(1, &format!("replay {}", text(&ignored["id"])));
    assert!(text(&replay["violation"]["summary"]).contains("died of SIG"), "{replay}");

    let hunt = run(&system(KEY, "'own'"), 1, HUNT);
    assert_eq!(hunt["findings"][0]["symptom"], "SIGSEGV in callback");
}

#[test]
fn a_dependency_that_crashes_at_every_start_is_not_reported_as_a_stall() {
    let workdir = system("ignore_crashes_in = ['vendor/tree/']", "");
    let serving = r#"for (;; sleep(1)) dprintf(1, "history: 1 read k\nhistory: 1 ok nil\n");"#;
    let program = PROGRAM.replace("(luck, count", "(0, count").replace("pause();", serving);
    compile_source(&workdir, &program, &["-g", "-w", "-o", "server"]);
    assert_eq!(run(&workdir, 0, HUNT)["findings"][0]["ignored"], true);
}

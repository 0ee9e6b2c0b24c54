//! `--patch` and `zoo` for executables, and the description that needs no naming.

use crate::workdir::{Running, Workdir, list, text};
use serde_json::Value;
use std::process::Command;

const HUNT: &str = "hunt --seeds 0..40 --jobs 2 --first";
/// It misses an edit of the header, as many a Makefile does.
const BUILD: &str = "test -e store || cc store.c -o store";

/// A work directory, and the cache in which its copies are built.
struct Project {
    tree: Workdir,
    cache: Workdir,
}

impl std::ops::Deref for Project {
    type Target = Workdir;

    fn deref(&self) -> &Workdir {
        &self.tree
    }
}

#[track_caller]
fn run(project: &Project, status: i32, words: &str) -> Value {
    let mut command = crate::command(project, words);
    Running::start(command.env("XDG_CACHE_HOME", project.cache.path(""))).finish().json(status)
}

/// The store of store.c, which takes its mistake from a header.
fn project(build: &str) -> Project {
    let workdir = Workdir::new();
    let source = include_str!("store.c").replace(r#"getenv("BUG")"#, "MISTAKE");
    workdir.write("store.c", &format!("#include \"mistake.h\"\n{source}"));
    workdir.write("mistake.h", "#define MISTAKE \"none\"\n");
    workdir.write(".gitignore", "/store\n/local.h\n");
    let profile = "[profile]\nduration = '5s'\ncalm = '6s'";
    workdir.write("reprise.toml", &format!("build = '{build}'\n{}{profile}", crate::NODE));
    std::fs::create_dir(workdir.path("zoo")).unwrap();
    plant(&workdir, "unsynced_rename");
    Project { tree: workdir, cache: Workdir::new() }
}

fn plant(workdir: &Workdir, mistake: &str) {
    let patch = format!(
        "Breaks: linearizability\nArea: storage\nSummary: A mistake.\n\n\
         --- a/mistake.h\n+++ b/mistake.h\n@@ -1 +1 @@\n\
         -#define MISTAKE \"none\"\n+#define MISTAKE \"{mistake}\"\n"
    );
    workdir.write(&format!("zoo/{mistake}.patch"), &patch);
}

#[track_caller]
fn refusal(workdir: &Project) -> String {
    text(&run(workdir, 2, "build --patch zoo/unsynced_rename.patch")["error"]).into()
}

#[test]
fn each_patch_gets_its_own_programs_and_the_real_tree_keeps_its() {
    let workdir = project(BUILD);
    plant(&workdir, "segfault");
    let clean = run(&workdir, 0, "build")["build_id"].take();
    for (mistake, property) in [
        ("unsynced_rename", "linearizability"),
        ("segfault", "program_crash"),
        ("segfault", "program_crash"),
    ] {
        let hunt = format!("{HUNT} --no-shrink --isolated --patch zoo/{mistake}.patch");
        assert_eq!(run(&workdir, 1, &hunt)["findings"][0]["property"], property);
    }
    assert_eq!(run(&workdir, 0, "build")["build_id"], clean);
}

#[test]
fn a_zoo_of_executables_is_hunted_and_checked() {
    let workdir = project(BUILD);
    let hunted = run(&workdir, 1, "zoo --blind --seeds 200 --jobs 2");
    let [bug] = list(&hunted["bugs"]) else { panic!("{hunted:#}") };
    assert_eq!((&bug["found"], &bug["property"]), (&true.into(), &"linearizability".into()));
    let shrink = format!("shrink {} --build {}", text(&bug["plan"]), text(&bug["build_id"]));
    workdir.json(1, &format!("{shrink} --jobs 2 --harden --out zoo/unsynced_rename.plan.json"));
    assert_eq!(run(&workdir, 0, "zoo --check --jobs 2")["ok"], true);
    workdir.write("mistake.h", "#define MISTAKE \"\"\n");
    assert_eq!(run(&workdir, 1, "zoo --apply-only")["ok"], false);
}

#[test]
fn a_patch_that_would_not_reach_the_programs_is_refused() {
    let prebuilt = project(BUILD);
    run(&prebuilt, 0, "build");
    prebuilt.write("reprise.toml", &prebuilt.read("reprise.toml").replace(BUILD, "true"));
    assert!(refusal(&prebuilt).contains("nothing reads it"));

    let workdir = project(BUILD);
    run(&workdir, 0, "build");
    let description = workdir.read("reprise.toml");
    for (relative, file) in [("store.c", "store.c"), ("./store", "store")] {
        let absolute = workdir.path(file).display().to_string();
        workdir.write("reprise.toml", &description.replace(relative, &absolute));
        assert!(refusal(&workdir).contains("outside the patched copy"), "{file}");
    }
}

#[test]
fn a_patch_starts_at_the_top_of_the_repository_and_the_build_gets_ignored_files() {
    let workdir = project("cc -include ../local.h ../store.c -o store");
    workdir.write("local.h", "");
    std::fs::create_dir(workdir.path("tests")).unwrap();
    std::fs::rename(workdir.path("reprise.toml"), workdir.path("tests/system.toml")).unwrap();
    let mut git = Command::new("git");
    assert!(
        git.args(["init", "--quiet"]).current_dir(workdir.path("")).status().unwrap().success()
    );
    let options = "--no-shrink --system tests/system.toml --patch zoo/unsynced_rename.patch";
    let hunt = run(&workdir, 1, &format!("{HUNT} {options}"));
    assert_eq!(hunt["findings"][0]["property"], "linearizability");
}

#[test]
fn only_a_cache_outlasts_a_patch_or_a_base() {
    let counting = "mkdir -p cache && touch cache/CACHEDIR.TAG && echo >>cache/builds && \
                    wc -l <cache/builds >>$XDG_CACHE_HOME/counts";
    let workdir = project(&format!("{counting} && ({BUILD})"));
    workdir.write(".gitignore", "/store\n/cache\n.reprise\n");
    plant(&workdir, "segfault");
    let builds = ["segfault", "unsynced_rename"].map(|mistake| {
        run(&workdir, 0, &format!("build --patch zoo/{mistake}.patch"))["build_id"].take()
    });
    assert_ne!(builds[0], builds[1]);
    assert_eq!(workdir.cache.read("counts"), "1\n2\n");
    workdir.cache.write("counts", "");

    let commit = "git init -q && git add -A && git -c user.name=A -c user.email=a@b commit -qm A";
    for note in ["first", "second"] {
        workdir.write("notes", note);
        let mut shell = Command::new("sh");
        assert!(
            shell.args(["-c", commit]).current_dir(workdir.path("")).status().unwrap().success()
        );
        workdir.write("notes", "edited");
        run(&workdir, 0, "hunt --base HEAD --seeds 0..2 --jobs 1");
    }
    // The working tree and the base have each been built twice.
    assert_eq!(workdir.cache.read("counts"), "1\n1\n2\n2\n");
}

#[test]
fn a_description_that_is_only_implied_does_not_displace_a_findings_own_build() {
    let workdir = project("cc store.c -o store");
    let hunt = run(&workdir, 1, &format!("{HUNT} --patch zoo/unsynced_rename.patch"));
    let id = text(&hunt["findings"][0]["id"]);
    assert_eq!(run(&workdir, 1, &format!("replay {id}"))["build_id"], hunt["build_id"]);
    run(&workdir, 0, &format!("replay {id} --tree"));
    run(&workdir, 0, &format!("replay {id} --system reprise.toml"));
}

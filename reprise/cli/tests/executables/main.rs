//! `--system`, as a user meets it, on a small C program with mistakes to order.

#[path = "../driver/desk.rs"]
#[allow(dead_code, reason = "the driver's other tests use the rest")]
mod desk;

use desk::{Desk, REPRISE, Running, list, number, text};
use reprise_farm::fixtures::own_address;
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

static RUNTIME: LazyLock<String> = LazyLock::new(|| {
    let state = Path::new(env!("CARGO_TARGET_TMPDIR")).join("executables");
    let mut build = Command::new(REPRISE);
    build.args(["build", "--package", "reprise-programs", "--json", "--state"]).arg(state);
    text(&Running::start(build.stdout(std::process::Stdio::piped())).finish().json(0)["path"])
        .into()
});

const NODE: &str = r#"
[[node]]
program = "./store"
args = ["{name}.conf"]
text_files."n0.conf" = ""
"#;

/// A desk with the store on it, and a file that describes it with these further lines.
fn desk_with(lines: &str) -> Desk {
    let desk = Desk::new();
    compile(&desk, &["-o", "store"]);
    let profile = "[profile]\nduration = \"5s\"\ncalm = \"6s\"\n";
    desk.write("reprise.toml", &format!("{NODE}{lines}\n{profile}"));
    desk
}

fn compile(desk: &Desk, options: &[&str]) {
    desk.write("store.c", include_str!("store.c"));
    let mut cc = Command::new("cc");
    assert!(cc.arg("store.c").args(options).current_dir(desk.path("")).status().unwrap().success());
}

#[track_caller]
fn run(desk: &Desk, status: i32, words: &str) -> Value {
    let mut command = desk.command(&format!("{words} --system reprise.toml --json"));
    Running::start(command.env("REPRISE_RUNTIME", &*RUNTIME)).finish().json(status)
}

#[track_caller]
fn first_finding(desk: &Desk, status: i32) -> Value {
    list(&run(desk, status, "hunt --seeds 0..200 --jobs 2 --first")["findings"])[0].clone()
}

#[test]
fn a_sound_program_passes_blind_and_guided_hunts() {
    let desk = desk_with("");
    assert_eq!(run(&desk, 0, "hunt --seeds 0..100 --jobs 2")["seeds_checked"], 100);
    run(&desk, 0, "hunt --guided --budget 1 --jobs 1");
    assert!(number(&run(&desk, 0, "replay 1")["stats"]["writes_acked"]) > 50);
}

#[test]
fn a_guided_hunt_follows_the_nodes_and_leaves_a_client_program_alone() {
    // This client prints its own history, so it needs a key of its own.
    let desk = desk_with(
        "env.BUG = \"unsynced_rename\"\n[[client]]\nprogram = \"./client\"\nargs = [\".\"]",
    );
    compile(&desk, &["-DKEY=\"other\"", "-o", "client"]);
    let findings = run(&desk, 1, "hunt --guided --first --budget 60 --jobs 1")["findings"].clone();
    assert_eq!(findings[0]["property"], "linearizability");
    desk.run(&format!("explain {}", text(&findings[0]["id"]))).text(1);
}

#[test]
fn a_lost_write_is_shrunk_replayed_without_the_program_and_verified_after_its_fix() {
    let desk = desk_with("env.BUG = \"unsynced_rename\"");
    let finding = first_finding(&desk, 1);
    assert_eq!(
        (text(&finding["property"]), number(&finding["faults_after"])),
        ("linearizability", 1)
    );
    let id = text(&finding["id"]);
    assert_eq!(run(&desk, 1, &format!("verify {id}"))["verdict"], "not_fixed");

    std::fs::rename(desk.path("store"), desk.path("elsewhere")).unwrap();
    let evidence = desk.json(1, &format!("replay {id}"))["violation"]["evidence"].to_string();
    assert!(evidence.contains("The disk model assumes"), "{evidence}");

    std::fs::rename(desk.path("elsewhere"), desk.path("store")).unwrap();
    desk.write("reprise.toml", &desk.read("reprise.toml").replace("unsynced_rename", "none"));
    assert_eq!(run(&desk, 0, &format!("verify {id}"))["verdict"], "fixed");
}

#[test]
fn a_farm_finds_the_same_seeds_in_its_sandbox() {
    let desk = desk_with("env.BUG = \"unsynced_rename\"");
    let mut up = desk.start(&format!("farm up --workers 1 --listen {} --json", own_address()));
    let mut ready = String::new();
    BufReader::new(up.0.as_mut().unwrap().stdout.take().unwrap()).read_line(&mut ready).unwrap();
    let farm: Value = serde_json::from_str(&ready).unwrap();

    let here = run(&desk, 1, "hunt --seeds 0..40 --jobs 1 --no-shrink");
    let (build, url) = (text(&here["build_id"]), text(&farm["url"]));
    let mut hunt = desk
        .command(&format!("hunt --seeds 0..40 --no-shrink --build {build} --farm {url} --json"));
    let there = Running::start(hunt.env("REPRISE_TOKEN", text(&farm["token"]))).finish().json(1);
    assert_eq!(there["seeds_failed"], here["seeds_failed"]);
    assert_eq!(there["findings"][0]["property"], "linearizability");
}

#[test]
fn crashes_panics_and_broken_assertions_are_findings() {
    for (bug, kind, property) in [
        ("segfault", "crash", "program_crash"),
        ("panic", "crash", "program_panic"),
        ("assertion", "violation", "the store starts empty"),
    ] {
        let finding = first_finding(&desk_with(&format!("env.BUG = \"{bug}\"")), 1);
        assert_eq!((text(&finding["kind"]), text(&finding["property"])), (kind, property));
    }
}

#[test]
fn an_unsupported_call_is_neither_a_pass_nor_a_bug() {
    assert_eq!(first_finding(&desk_with("env.BUG = \"unsupported\""), 2)["kind"], "unsupported");
}

#[test]
fn an_upgrade_that_cannot_read_the_old_format_fails_to_start() {
    let desk = desk_with("env.BUG = \"format\"\nupgrades = [\"./newer\"]");
    compile(&desk, &["-DFORMAT='2'", "-o", "newer"]);
    let finding = first_finding(&desk, 1);
    assert_eq!(finding["property"], "failed_start");
    let plan: Value = serde_json::from_str(&desk.read(text(&finding["plan"]))).unwrap();
    assert_eq!(
        list(&plan["faults"]).iter().map(|it| text(&it["do"])).collect::<Vec<_>>(),
        ["upgrade"]
    );
}

#[test]
fn the_build_id_covers_the_programs_and_the_files_but_not_their_place() {
    let id = |desk: &Desk| run(desk, 0, "build")["build_id"].clone();
    let [desk, twin] = ["", ""].map(|_| desk_with("files.\"/etc/motd\" = \"motd\""));
    [&desk, &twin].iter().for_each(|desk| desk.write("motd", "hello"));
    assert_eq!(id(&desk), id(&twin));
    desk.write("motd", "goodbye");
    assert_ne!(id(&desk), id(&twin));
    desk.write("motd", "hello");
    compile(&desk, &["-O2", "-o", "store"]);
    assert_ne!(id(&desk), id(&twin));
}

#[test]
fn a_bad_file_is_refused_before_the_hunt_with_what_to_do() {
    let desk = desk_with("");
    compile(&desk, &["-shared", "-fPIC", "-o", "libgone.so"]);
    compile(&desk, &["-o", "needy", "-L.", "-Wl,--no-as-needed", "-lgone"]);
    desk.write("script", "#!/bin/sh\n");
    for (from, to, naming) in [
        ("./store", "./needy", "needs the library libgone.so"),
        ("./store", "./missing", "cannot read"),
        ("./store", "./store.c", "cannot run"),
        ("./store", "./script", "is a script"),
        ("./store", "store-in-no-path", "is in PATH"),
        ("args", "arguments", "unknown field `arguments`"),
        ("{name}.conf", "other.conf", "usage: store CONFIGURATION"),
        ("[[node]]", "[[client]]", "at least one [[node]]"),
        ("[[node]]", "profile.faults.flood.percent = 1\n[[node]]", "profile.faults.flood"),
        ("[[node]]", "build = \"exit 3\"\n[[node]]", "`build` command failed"),
    ] {
        desk.write("reprise.toml", &NODE.replace(from, to));
        let error = run(&desk, 2, "hunt")["error"].clone();
        assert!(text(&error).contains(naming), "{to}: {error}");
    }
}

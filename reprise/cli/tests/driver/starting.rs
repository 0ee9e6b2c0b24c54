//! `init` and `completions`. `cargo xtask tutorial` compiles and runs what `init` writes.

use crate::workdir::{Reply, Running, Workdir};
use std::fs;

/// Unlike the other commands here, this needs cargo.
fn init(workdir: &Workdir, words: &str) -> Reply {
    Running::start(workdir.command(&format!("init {words}")).envs(std::env::vars_os())).finish()
}

#[test]
fn in_a_workspace_the_package_joins_it_and_nothing_is_lost() {
    let workdir = Workdir::new();
    workdir.write("Cargo.toml", "[workspace]\nresolver = \"3\"\nmembers = []\n");
    workdir.write(".gitignore", "mine\n");
    let checkout = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    fs::create_dir_all(workdir.path("vendor/reprise")).unwrap();
    std::os::unix::fs::symlink(
        format!("{checkout}/reprise"),
        workdir.path("vendor/reprise/reprise"),
    )
    .unwrap();

    let reply = init(&workdir, "crates/sim --name store-sim --checkout vendor/reprise --json");
    assert_eq!(reply.json(0)["name"], "store-sim");
    assert!(reply.errors().contains("default-members"));
    assert!(workdir.read("Cargo.toml").contains("\"crates/sim\""));
    assert_eq!(workdir.read(".gitignore"), "mine\n.reprise/\n");
    let manifest: toml::Table = workdir.read("crates/sim/Cargo.toml").parse().unwrap();
    let kit = &manifest["dependencies"]["reprise"]["path"];
    assert_eq!(kit.as_str(), Some("../../vendor/reprise/reprise/sim"));
    assert!(workdir.read(".github/workflows/simulation.yml").contains("directory: \"crates/sim\""));
}

#[test]
fn a_refusal_says_what_to_do_and_changes_nothing() {
    let workdir = Workdir::new();
    workdir.write("reference.toml", "mine");
    for (words, advice) in [
        ("--name ids", "reference.toml exists"),
        ("ids --checkout .", "name one with --checkout"),
        ("3.ids", "--name"),
    ] {
        let reply = init(&workdir, words);
        reply.text(2);
        assert!(reply.errors().contains(advice), "{}", reply.errors());
        assert_eq!(fs::read_dir(workdir.path("")).unwrap().count(), 1, "{words}");
    }
    assert_eq!(workdir.read("reference.toml"), "mine");
}

#[test]
fn bash_completes_commands_and_options() {
    let script = Workdir::new().run("completions bash").text(0);
    let ask = "COMP_WORDS=(reprise hunt --bud); COMP_CWORD=2; _reprise reprise --bud hunt";
    let mut bash = std::process::Command::new("bash");
    let workdir = Workdir::new();
    workdir.write("script", &format!("{script}\n{ask}; echo ${{COMPREPLY[@]}}"));
    assert_eq!(bash.arg(workdir.path("script")).output().unwrap().stdout, b"--budget\n");
}

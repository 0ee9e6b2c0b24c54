//! `init` and `completions`. `cargo xtask tutorial` compiles and runs what `init` writes.

use crate::workdir::{REPRISE, Reply, Running, Workdir};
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
fn the_lock_file_is_complete_before_the_first_build() {
    let workdir = Workdir::new();
    init(&workdir, "ids").text(0);
    let mut cargo = std::process::Command::new(env!("CARGO"));
    cargo.args(["tree", "--locked"]).current_dir(workdir.path("ids"));
    let output = cargo.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn a_release_hands_on_its_commit_its_lock_file_and_its_tutorial() {
    let (workdir, home) =
        (Workdir::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let release = home.path().canonicalize().unwrap().join("release");
    fs::create_dir_all(release.join("docs/reprise")).unwrap();
    fs::hard_link(REPRISE, release.join("reprise")).unwrap();
    for name in ["reprise-runtime", "Cargo.lock", "docs/reprise/tutorial.md"] {
        fs::write(release.join(name), "# released").unwrap();
    }
    // A real release has its commit compiled in.
    let source =
        concat!("reprise-cli ", env!("CARGO_PKG_VERSION"), " (git+file:///srv/reprise#1a2b)");
    let record = serde_json::json!({ "installs": { source: {} } });
    fs::write(home.path().join(".crates2.json"), record.to_string()).unwrap();

    let mut init = std::process::Command::new(release.join("reprise"));
    let init =
        init.args(["init", "ids"]).current_dir(workdir.path("")).env_remove("REPRISE_CHECKOUT");
    let said = String::from_utf8(init.output().unwrap().stdout).unwrap();
    assert!(said.contains("/release/docs/reprise/tutorial.md"), "{said}");
    assert_eq!(workdir.read("ids/Cargo.lock"), "# released");
    assert!(
        workdir.read("ids/Cargo.toml").contains(r#"git = "file:///srv/reprise", rev = "1a2b""#)
    );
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

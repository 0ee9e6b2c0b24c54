//! `hunt --base` builds a git revision, and leaves the repository as it is.

use crate::workdir::Running;
use crate::{RUNTIME, workdir_with};
use std::process::Command;

#[test]
fn a_bug_is_introduced_until_the_base_has_the_commit_that_brought_it() {
    let workdir = workdir_with("env.BUG = 'none'");
    let git = |words: &str| {
        let mut git = Command::new("git");
        git.args(["-c", "user.name=test", "-c", "user.email=test@example.com"]);
        let output = git.args(words.split(' ')).current_dir(workdir.path("")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let origin = |status, base: &str| {
        let hunt = format!("hunt --system reprise.toml --seeds 0..40 -j2 --json --base {base}");
        let mut hunt = workdir.command(&hunt);
        hunt.env("REPRISE_RUNTIME", &*RUNTIME).env("PATH", std::env::var_os("PATH").unwrap());
        Running::start(&mut hunt).finish().json(status)["findings"][0]["origin"].clone()
    };
    let sound = format!("build = 'cc store.c -o store'\n{}", workdir.read("reprise.toml"));
    workdir.write("reprise.toml", &sound);
    ["init", "add store.c reprise.toml", "commit -m sound"]
        .into_iter()
        .for_each(|it| drop(git(it)));

    workdir.write("reprise.toml", &sound.replace("'none'", "'unsynced_rename'"));
    assert_eq!(origin(1, "HEAD"), "introduced");
    assert_eq!(git("status --porcelain -uno"), " M reprise.toml\n");
    git("commit -am buggy");
    assert_eq!(origin(0, "HEAD"), "inherited");
    assert_eq!(origin(1, "HEAD^1"), "introduced");

    // By this path the base would get the change's program, and so all of its bugs.
    let program = workdir.path("store").canonicalize().unwrap();
    let relative = workdir.read("reprise.toml");
    let line = relative.lines().find(|it| it.starts_with("program")).unwrap();
    workdir.write("reprise.toml", &relative.replace(line, &format!("program = {program:?}")));
    git("commit -am absolute");
    assert!(origin(2, "HEAD").is_null());
}

//! `hunt --base` builds a git revision, and leaves the repository as it is.

use crate::workdir::{Running, Workdir, text};
use crate::{RUNTIME, workdir_with};
use serde_json::{Value, json};
use std::process::Command;
use tempfile::TempDir;

const BUILD: &str = "cc store.c -o store";
const NO_SYNCS: &str = "#define _GNU_SOURCE\n#include <unistd.h>\n#define fsync(file) 0\n";

/// A repository whose one commit has a sound store.
struct Repository {
    workdir: Workdir,
    cache: TempDir,
    sound: String,
}

impl Repository {
    fn new() -> Repository {
        let workdir = workdir_with("env.BUG = 'none'");
        let sound = format!("build = '{BUILD}'\n{}", workdir.read("reprise.toml"));
        let repository = Repository { workdir, cache: tempfile::tempdir().unwrap(), sound };
        repository.git("init");
        repository.git("add store.c reprise.toml");
        repository.commit(&repository.sound);
        repository
    }

    fn buggy(&self) -> String {
        self.sound.replace("'none'", "'unsynced_rename'")
    }

    fn git(&self, words: &str) -> String {
        let mut git = Command::new("git");
        git.args(["-c", "user.name=test", "-c", "user.email=test@example.com"]);
        let output =
            git.args(words.split(' ')).current_dir(self.workdir.path("")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn commit(&self, description: &str) {
        self.workdir.write("reprise.toml", description);
        self.git("commit -am edit");
    }

    #[track_caller]
    fn hunt(&self, status: i32, base: &str) -> Value {
        let hunt = format!("hunt --system reprise.toml --seeds 0..40 -j2 --json --base {base}");
        let mut hunt = self.workdir.command(&hunt);
        hunt.env("REPRISE_RUNTIME", &*RUNTIME).env("PATH", std::env::var_os("PATH").unwrap());
        Running::start(hunt.env("XDG_CACHE_HOME", self.cache.path())).finish().json(status)
    }

    #[track_caller]
    fn origin(&self, status: i32, base: &str) -> Value {
        self.hunt(status, base)["findings"][0]["origin"].take()
    }
}

#[test]
fn a_bug_is_introduced_until_the_base_has_the_commit_that_brought_it() {
    let repository = Repository::new();
    repository.workdir.write("reprise.toml", &repository.buggy());
    assert_eq!(repository.origin(1, "HEAD"), "introduced");
    assert_eq!(repository.git("status --porcelain -uno"), " M reprise.toml\n");
    repository.commit(&repository.buggy());
    assert_eq!(repository.origin(0, "HEAD"), "inherited");
    assert_eq!(repository.origin(1, "HEAD^1"), "introduced");
}

#[test]
fn a_base_that_names_the_changes_program_is_refused() {
    let repository = Repository::new();
    let program = repository.workdir.path("").canonicalize().unwrap().join("store");
    let line = repository.sound.lines().find(|it| it.starts_with("program")).unwrap();
    repository.commit(&repository.buggy().replace(line, &format!("program = {program:?}")));
    assert!(text(&repository.hunt(2, "HEAD")["error"]).contains("the change's program"));
}

/// Cargo, rustup and many other tools read settings from every directory above the source.
#[test]
fn the_base_is_not_built_with_settings_that_the_change_has_added() {
    let repository = Repository::new();
    let inherit = "d=$PWD; while [ $d != / ]; do ! [ -e $d/settings.h ] || s=$d/settings.h; \
                   d=$(dirname $d); done";
    let build = format!("{inherit}; {BUILD} -include ${{s:-/dev/null}}");
    repository.commit(&repository.sound.replace(BUILD, &build));
    repository.workdir.write("settings.h", NO_SYNCS);
    assert_eq!(repository.origin(1, "HEAD"), "introduced");
}

/// CI uploads the state directory, and follows links as it does so.
#[test]
fn the_state_directory_has_no_link_to_the_rest_of_the_machine() {
    let repository = Repository::new();
    repository.hunt(0, "HEAD");
    let mut find = Command::new("find");
    let links = find.arg(repository.workdir.path(".reprise")).args(["-lname", "/*"]).output();
    let links = links.unwrap();
    assert!(links.status.success() && links.stdout.is_empty(), "it has links");
}

#[test]
fn a_change_to_a_base_that_does_not_build_passes_only_if_it_has_no_bug() {
    let repository = Repository::new();
    repository.commit(&repository.sound.replace(BUILD, "false"));
    repository.commit(&repository.sound);
    assert_eq!(repository.hunt(0, "HEAD^1")["verdict"], "passed");
    repository.commit(&repository.buggy());
    assert!(text(&repository.hunt(2, "HEAD~2")["error"]).contains("cannot build commit"));
}

#[test]
fn a_pass_names_the_changed_lines_that_no_run_reached() {
    let (repository, (source, first)) = (Repository::new(), crate::lines::changed());
    repository.commit(&repository.sound.replace("cc ", "cc -g "));
    repository.workdir.write("store.c", &source);
    repository.workdir.write("unused.c", "int unused;\n");

    let changed = repository.hunt(0, "HEAD --markdown pr.md")["lines"]["changed"].take();
    let unreached = Vec::from_iter(changed["unreached"].as_object().unwrap().values());
    assert_eq!(unreached, [&json!([first + 1, first + 2])]);
    assert_eq!((&changed["lines"], &changed["without_code"]), (&json!(8), &json!(["unused.c"])));
    assert!(repository.workdir.read("pr.md").contains("no run reached 2 of 8 changed lines"));
}

#[test]
fn a_bug_that_an_edit_outside_the_repository_brought_is_no_pass() {
    let (repository, library) = (Repository::new(), Workdir::new());
    library.write("settings.h", "");
    let build = format!("{BUILD} -include {}", library.path("settings.h").display());
    repository.commit(&repository.sound.replace(BUILD, &build));
    library.write("settings.h", NO_SYNCS);
    assert!(text(&repository.hunt(2, "HEAD")["error"]).contains("settings.h is outside"));
}

#[test]
fn a_bug_in_another_repository_is_inherited_only_once_it_is_committed() {
    let (repository, library) = (Repository::new(), Repository::new());
    let build = format!("{BUILD} -I{} -include settings.h", library.workdir.path("").display());
    repository.commit(&repository.sound.replace(BUILD, &build));
    library.workdir.write("settings.h", NO_SYNCS);
    library.git("add settings.h");
    assert!(text(&repository.hunt(2, "HEAD")["error"]).contains("is outside"));
    library.git("commit -m edit");
    assert_eq!(repository.origin(0, "HEAD"), "inherited");
}

/// Like a makefile that does not list its headers, the script compiles only once.
#[test]
fn an_outside_edit_that_only_a_script_names_is_no_pass_however_often_it_is_hunted() {
    let (repository, library) = (Repository::new(), Workdir::new());
    let folder = library.path("");
    let script = format!("[ -e store ] || {BUILD} -I{} -include settings.h", folder.display());
    repository.workdir.write("make.sh", &script);
    repository.git("add make.sh");
    std::fs::remove_file(repository.workdir.path("store")).unwrap();
    repository.commit(&repository.sound.replace(BUILD, "sh make.sh"));
    library.write("settings.h", NO_SYNCS);
    for _ in 0..2 {
        assert!(text(&repository.hunt(2, "HEAD")["error"]).contains("settings.h is outside"));
    }
}

#[test]
fn tools_that_are_newer_than_the_base_are_not_edits() {
    let repository = Repository::new();
    repository.commit(&repository.buggy());
    repository.git("commit --amend --no-edit --date=2001-01-01T00:00:00");
    repository.git("rebase --committer-date-is-author-date HEAD^");
    assert!(repository.git("log -1 --format=%cs").starts_with("2001"));
    assert_eq!(repository.origin(0, "HEAD"), "inherited");
}

#[test]
fn a_base_that_compiles_the_changes_source_is_refused() {
    let repository = Repository::new();
    let build = format!("{BUILD} -include {}", repository.workdir.path("settings.h").display());
    repository.commit(&repository.sound.replace(BUILD, &build));
    repository.workdir.write("settings.h", NO_SYNCS);
    assert!(
        text(&repository.hunt(2, "HEAD")["error"]).contains("settings.h, which is the change's")
    );
}

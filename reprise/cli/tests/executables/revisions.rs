//! `hunt --base` builds a git revision, and leaves the repository as it is.

use crate::workdir::{Running, Workdir, list, text};
use crate::{RUNTIME, start_farm, workdir_with};
use serde_json::{Value, json};
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

const BUILD: &str = "cc store.c -o store";
const NO_SYNCS: &str = "#define _GNU_SOURCE\n#include <unistd.h>\n#define fsync(file) 0\n";

/// A repository whose one commit has a sound store.
struct Repository {
    workdir: Workdir,
    cache: TempDir,
    sound: String,
    variables: Vec<(&'static str, PathBuf)>,
}

impl Repository {
    fn new() -> Repository {
        let workdir = workdir_with("env.BUG = 'none'");
        let sound = format!("build = '{BUILD}'\n{}", workdir.read("reprise.toml"));
        let repository = Repository {
            workdir,
            cache: tempfile::tempdir().unwrap(),
            sound,
            variables: Vec::new(),
        };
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
        self.hunt_with(status, &format!("--base {base}"))
    }

    #[track_caller]
    fn hunt_with(&self, status: i32, options: &str) -> Value {
        self.hunt_of(status, "reprise.toml", options)
    }

    #[track_caller]
    fn hunt_of(&self, status: i32, description: &str, options: &str) -> Value {
        let hunt = format!("hunt --system {description} --seeds 0..40 -j2 --json {options}");
        let mut hunt = self.workdir.command(&hunt);
        hunt.env("REPRISE_RUNTIME", &*RUNTIME).env("PATH", std::env::var_os("PATH").unwrap());
        hunt.env("XDG_CACHE_HOME", self.cache.path()).envs(self.variables.clone());
        Running::start(&mut hunt).finish().json(status)
    }

    /// Makes the next hunt compile its base.
    fn forget_bases(&self) {
        std::fs::remove_dir_all(self.workdir.path(".reprise/builds/.commits")).unwrap();
    }

    /// Why there is no base, in a hunt that therefore fails for the bug that it lists.
    #[track_caller]
    fn refusal(&self, base: &str) -> String {
        let answer = self.hunt(1, base);
        let finding = &answer["findings"][0];
        assert!(finding["id"].is_string() && finding["origin"].is_null(), "{answer}");
        text(&answer["base_error"]).into()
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
fn the_testers_own_runtime_is_no_edited_input_though_it_is_newer_than_the_base() {
    let (mut repository, release) = (Repository::new(), tempfile::tempdir().unwrap());
    let runtime = release.path().join("reprise-runtime");
    std::fs::copy(&*RUNTIME, &runtime).unwrap();
    repository.variables.push(("REPRISE_RUNTIME", runtime));
    repository.commit(&repository.buggy());
    repository.git("commit --amend --no-edit --date=2001-01-01T00:00:00");
    repository.git("rebase --committer-date-is-author-date HEAD^");
    assert_eq!(repository.origin(0, "HEAD"), "inherited");
}

#[test]
fn a_base_that_names_the_changes_program_is_refused() {
    let repository = Repository::new();
    let program = repository.workdir.path("").canonicalize().unwrap().join("store");
    let line = repository.sound.lines().find(|it| it.starts_with("program")).unwrap();
    repository.commit(&repository.buggy().replace(line, &format!("program = {program:?}")));
    assert!(repository.refusal("HEAD").contains("the change's program"));
}

/// Cargo, rustup and many other tools read settings from every directory above the source.
#[test]
fn the_base_is_not_built_with_settings_that_the_change_has_added() {
    let mut repository = Repository::new();
    let inherit = "d=$PWD; while [ $d != / ]; do ! [ -e $d/settings.h ] || s=$d/settings.h; \
                   d=$(dirname $d); done";
    let build = format!("{inherit}; {BUILD} -include ${{s:-/dev/null}}");
    repository.commit(&repository.sound.replace(BUILD, &build));
    repository.workdir.write("settings.h", NO_SYNCS);
    assert_eq!(repository.origin(1, "HEAD"), "introduced");

    // Some CI systems keep caches, or even the home directory, only within the checkout.
    for home in [repository.cache.path().into(), repository.workdir.path("")] {
        repository.forget_bases();
        repository.variables =
            vec![("XDG_CACHE_HOME", repository.workdir.path(".cache")), ("HOME", home)];
        assert_eq!(repository.origin(1, "HEAD"), "introduced");
    }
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
    assert!(repository.refusal("HEAD~2").contains("cannot build commit"));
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
    assert!(repository.refusal("HEAD").contains("settings.h is outside"));
}

#[test]
fn a_bug_in_another_repository_is_inherited_only_once_it_is_committed() {
    let (repository, library) = (Repository::new(), Repository::new());
    let build = format!("{BUILD} -I{} -include settings.h", library.workdir.path("").display());
    repository.commit(&repository.sound.replace(BUILD, &build));
    library.workdir.write("settings.h", NO_SYNCS);
    library.git("add settings.h");
    assert!(repository.refusal("HEAD").contains("is outside"));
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
        assert!(repository.refusal("HEAD").contains("settings.h is outside"));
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
    assert!(repository.refusal("HEAD").contains("settings.h, which is the change's"));
}

#[test]
fn a_hidden_file_of_the_change_is_not_taken_for_an_installed_one() {
    let repository = Repository::new();
    let build = format!("{BUILD} -include {}", repository.workdir.path(".settings.h").display());
    repository.commit(&repository.sound.replace(BUILD, &build));
    repository.workdir.write(".settings.h", NO_SYNCS);
    assert!(repository.refusal("HEAD").contains("settings.h, which is the change's"));
    repository.git("add .settings.h");
    repository.git("commit -m settings");
    assert!(repository.refusal("HEAD^").contains("settings.h, which is the change's"));
}

#[test]
fn a_base_is_not_judged_by_the_program_of_an_earlier_one() {
    let repository = Repository::new();
    let once = format!("[ -e store ] || {BUILD} -include settings.h");
    for settings in [NO_SYNCS, "", NO_SYNCS] {
        repository.workdir.write("settings.h", settings);
        repository.git("add settings.h");
        repository.commit(&repository.sound.replace(BUILD, &once));
    }
    std::fs::remove_file(repository.workdir.path("store")).unwrap();
    assert_eq!(repository.origin(0, "HEAD~2"), "inherited");
    assert_eq!(repository.origin(1, "HEAD~1"), "introduced");
    assert_eq!(repository.origin(0, "HEAD"), "inherited");
}

#[test]
fn a_branch_is_judged_against_where_it_left_its_base() {
    let repository = Repository::new();
    repository.commit(&repository.buggy());
    repository.git("checkout -b trunk");
    repository.commit(&repository.sound);
    repository.git("checkout -b change HEAD^");
    repository.git("commit --allow-empty -m harmless");
    repository.workdir.write("trunk", "A file with the branch's name.");
    assert_eq!(repository.origin(0, "trunk"), "inherited");

    // A merge that throws the fix away brings the bug back, even before it is committed.
    repository.git("merge --no-commit --strategy=ours trunk");
    assert_eq!(repository.origin(1, "trunk"), "introduced");
}

#[test]
fn a_fix_that_an_amended_commit_has_lost_is_missed() {
    let repository = Repository::new();
    repository.commit(&repository.buggy());
    repository.commit(&repository.sound);
    repository.git("branch pushed");
    repository.git("tag release");
    repository.workdir.write("reprise.toml", &repository.buggy());
    repository.git("commit --amend --allow-empty -am tidy");
    assert_eq!(repository.origin(1, "pushed"), "introduced");

    // As in CI, where nothing records the amendment.
    repository.git("checkout --detach");
    for base in [repository.git("rev-parse pushed").trim(), "release"] {
        assert_eq!(repository.origin(1, base), "introduced");
    }
}

#[test]
fn a_shallow_clone_blames_nobody_unless_it_shows_where_the_change_began() {
    let repository = Repository::new();
    repository.commit(&repository.buggy());
    repository.git("branch parent");
    repository.git("checkout -b trunk");
    repository.commit(&repository.sound);
    repository.git("checkout -b change parent");
    repository.git("commit --allow-empty -m harmless");
    repository.workdir.write(".git/shallow", &repository.git("rev-parse change parent trunk"));
    assert!(repository.refusal("trunk").contains("--unshallow"));
    assert_eq!(repository.origin(0, "parent"), "inherited");
}

#[test]
fn the_base_is_not_compiled_into_the_changes_target_folder() {
    let mut repository = Repository::new();
    let build = "o=$CARGO_TARGET_DIR; mkdir -p $o; cc store.c -o $o/store; cp $o/store store";
    repository.commit(&repository.buggy().replace(BUILD, build));
    repository.variables.push(("CARGO_TARGET_DIR", repository.workdir.path("target")));
    assert_eq!(repository.origin(0, "HEAD"), "inherited");
}

#[test]
fn a_submodule_is_found_from_a_hook_and_after_a_move() {
    let (mut repository, library) = (Repository::new(), Repository::new());
    let add = "-c protocol.file.allow=always submodule add";
    repository.git(&format!("{add} {} lib", library.workdir.path("").display()));
    repository.git("-C lib commit --allow-empty -m own");
    repository.commit(&repository.buggy().replace(BUILD, "cc lib*/store.c -o store"));
    let hook = [("GIT_DIR", ".git"), ("GIT_INDEX_FILE", ".git/index")];
    repository.variables = hook.map(|(name, path)| (name, repository.workdir.path(path))).into();
    assert_eq!(repository.origin(0, "HEAD"), "inherited");
    repository.git("mv lib library");
    repository.forget_bases();
    assert_eq!(repository.origin(0, "HEAD"), "inherited");
}

#[test]
fn a_bug_on_a_branch_of_another_repository_is_inherited_only_once_it_is_merged() {
    let (repository, library) = (Repository::new(), Repository::new());
    let build = format!("{BUILD} -include {}", library.workdir.path("settings.h").display());
    repository.commit(&repository.sound.replace(BUILD, &build));
    library.workdir.write("settings.h", NO_SYNCS);
    for words in ["branch -M main", "checkout -b change", "add settings.h", "commit -m edit"] {
        library.git(words);
    }
    assert!(repository.refusal("HEAD").contains("settings.h is outside"));
    library.git("branch -f main");
    assert_eq!(repository.origin(0, "HEAD"), "inherited");
}

#[test]
fn an_outside_edit_that_only_the_running_system_reads_is_no_pass() {
    let (repository, library) = (Repository::new(), Workdir::new());
    let files = format!("files.settings = {:?}\nenv.BUG", library.path("settings"));
    repository.commit(&repository.buggy().replace("env.BUG", &files));
    library.write("settings", "edited");
    assert!(repository.refusal("HEAD").contains("settings is outside"));
}

/// A repository that compiles in an installed header, and the folder of that.
fn with_installed_settings() -> (Repository, Workdir) {
    let (mut repository, packages) = (Repository::new(), Workdir::new());
    let build = format!("{BUILD} -include {}", packages.path("settings.h").display());
    packages.write("settings.h", "");
    repository.commit(&repository.sound.replace(BUILD, &build));
    repository.variables.push(("GOPATH", packages.path("")));
    (repository, packages)
}

#[test]
fn a_bug_that_was_installed_after_the_base_was_first_built_is_introduced() {
    for first_hunt in ["", "--base HEAD"] {
        let (repository, packages) = with_installed_settings();
        repository.hunt_with(0, first_hunt);
        packages.write("settings.h", NO_SYNCS);
        assert_eq!(repository.origin(1, "HEAD"), "introduced");
    }
}

/// On a fresh machine all that is installed is newer than the base, so its date says nothing.
#[test]
#[should_panic(expected = "inherited")]
fn known_issue_a_bug_that_was_installed_before_the_base_was_ever_built_is_no_pass() {
    let (repository, packages) = with_installed_settings();
    packages.write("settings.h", NO_SYNCS);
    repository.hunt(1, "HEAD");
}

#[test]
fn a_base_is_compiled_once() {
    let (mut repository, log) = (Repository::new(), Workdir::new());
    let build = format!("{BUILD}; echo >> {}", log.path("compilations").display());
    let sound = repository.sound.replace(BUILD, &build);
    repository.commit(&sound);
    repository.commit(&format!("{sound}\n"));
    // Otherwise the log would count as an edited input.
    repository.variables.push(("GOPATH", log.path("")));
    for compilations in [2, 3] {
        repository.hunt(0, "HEAD^");
        assert_eq!(log.read("compilations").len(), compilations);
    }
}

#[test]
fn a_hunt_of_an_outside_edit_or_an_untracked_file_does_not_make_that_the_bases() {
    let (repository, library) = (Repository::new(), Workdir::new());
    let build = format!("{BUILD} -include {}", library.path("settings.h").display());
    repository.commit(&repository.sound.replace(BUILD, &build));
    library.write("settings.h", NO_SYNCS);
    repository.hunt_with(1, "");
    repository.workdir.write("store.c", &(repository.workdir.read("store.c") + "int edit;\n"));
    assert!(repository.refusal("HEAD").contains("settings.h is outside"));

    let repository = Repository::new();
    let build = format!("cat *.h > all.inc || true; {BUILD} -include all.inc");
    repository.commit(&repository.sound.replace(BUILD, &build));
    repository.workdir.write("settings.h", NO_SYNCS);
    repository.hunt_with(1, "");
    repository.workdir.write("store.c", &(repository.workdir.read("store.c") + "int edit;\n"));
    assert_eq!(repository.origin(1, "HEAD"), "introduced");
}

#[test]
fn a_farm_has_the_build_of_each_base_for_machines_that_are_new() {
    let farm = Workdir::new();
    let (_up, ready) = start_farm(&farm);
    // A branch's hunt gives the farm one, and so does the first gate that compiles it.
    for (number, first_hunt) in ["", "--base HEAD^"].into_iter().enumerate() {
        let (mut repository, packages) = with_installed_settings();
        repository.variables.push(("REPRISE_TOKEN", text(&ready["token"]).into()));
        let base = repository.git("rev-parse HEAD");
        if number == 1 {
            repository.git("commit --allow-empty -m harmless");
        }
        let on_farm = format!("--farm {}", text(&ready["url"]));
        repository.hunt_with(0, &format!("{first_hunt} {on_farm} --state .reprise/first"));
        packages.write("settings.h", NO_SYNCS);
        let gate = format!("{} {on_farm} --state .reprise/second", base.trim());
        assert_eq!(repository.origin(1, &gate), "introduced");
        packages.write("settings.h", "");
    }
}

#[test]
fn a_farms_build_of_another_description_is_not_the_base() {
    let (farm, mut repository) = (Workdir::new(), Repository::new());
    let (_up, ready) = start_farm(&farm);
    repository.variables.push(("REPRISE_TOKEN", text(&ready["token"]).into()));
    repository.workdir.write("other.toml", &repository.buggy());
    repository.git("add other.toml");
    repository.git("commit -m other");
    let on_farm = format!("--farm {}", text(&ready["url"]));
    repository.hunt_of(0, "other.toml", &format!("{on_farm} --detach --state .reprise/other"));
    repository.commit(&repository.buggy());
    assert_eq!(repository.origin(1, &format!("HEAD^ {on_farm}")), "introduced");
}

#[test]
fn a_state_directory_says_whether_each_commit_is_safe_to_release() {
    let repository = Repository::new();
    let release = |status, words: &str| {
        let mut command = repository.workdir.command(&format!("release {words}"));
        let reply = Running::start(command.env("PATH", std::env::var_os("PATH").unwrap())).finish();
        assert_eq!(reply.status(), status, "{}", reply.text(reply.status()));
        reply
    };
    let system = |status, commit: &str| {
        release(status, &format!("{commit} --json")).json(status)["systems"][0].take()
    };
    assert!(release(2, "").text(2).contains("No unedited checkout"));
    repository.commit(&repository.sound.replace("cc ", "cc -g "));
    repository.hunt_with(0, "--lcov lines.info");
    // A hunt of an edit says nothing of the commit.
    repository.workdir.write("reprise.toml", &repository.buggy());
    let id = repository.hunt_with(1, "--no-shrink")["findings"][0]["id"].take();
    let sound = system(0, "HEAD");
    assert!(sound["effort"]["seeds"] == 40 && sound["lines"]["unreached"].is_object(), "{sound:#}");
    assert!(release(0, "").text(0).contains("lines reached"));

    repository.commit(&repository.buggy());
    repository.hunt_with(1, "--no-shrink");
    assert!(list(&system(1, "HEAD")["findings"]).iter().any(|finding| finding["id"] == id));
    repository.commit(&repository.sound);
    repository.hunt_with(0, "");
    assert_eq!(system(2, "HEAD")["findings"][0]["standing"], "unproven");
    assert_eq!(system(0, "HEAD~2")["findings"], json!([]));
}

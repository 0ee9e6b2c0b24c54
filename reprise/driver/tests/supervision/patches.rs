//! A patch changes only a copy, and the build is made from that copy or refused.

use super::tree::Tree;
use reprise_driver::runner::BuildError;
use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

const MAIN: &str = "fn main() { print!(\"clean {}\", reprise::WORD) }";
const PLANTED: &str = "fn main() { print!(\"planted {}\", reprise::WORD) }";
const WORD: &str = "pub const WORD: &str = \"one\";";

/// Writes a program that is a workspace of its own, and the library that it depends on.
fn project(tree: &Tree, program: &str, library: &str) {
    let library = tree.path(library);
    tree.restore(library.join("Cargo.toml"), "[package]\nname = 'reprise'\nedition = '2024'");
    tree.restore(library.join("src/lib.rs"), WORD);
    let manifest = "[workspace]\n[package]\nname = 'program'\nedition = '2024'\n[dependencies]";
    tree.restore(
        format!("{program}/Cargo.toml"),
        &format!("{manifest}\nreprise.path = {library:?}"),
    );
    tree.restore(format!("{program}/src/main.rs"), MAIN);
    tree.restore(format!("{program}/.gitignore"), "/target\nsecret");
    tree.restore(format!("{program}/secret"), "in no commit");
}

/// Cargo hashes such a package's absolute path into the names of its symbols.
#[test]
#[should_panic(expected = "the ID depends on the folder")]
fn known_issue_a_copy_with_a_dependency_outside_its_workspace_has_the_same_optimised_id() {
    use reprise_driver::runner::{BuildCache, Mode, Source};
    let [one, other] = [Tree::empty(), Tree::empty()].map(|tree| {
        project(&tree, "program", "library");
        let source = Source { mode: Mode::Optimised, ..Source::new(tree.path("program")) };
        BuildCache::new(tree.path(".reprise")).make(&source).unwrap().id().clone()
    });
    assert_eq!(one, other, "the ID depends on the folder");
}

#[test]
fn a_project_that_is_moved_beside_its_dependency_is_not_harmed() {
    let tree = Tree::empty();
    project(&tree, "scratch/program", "src/library");
    let patch = [tree.patch("src/main.rs", MAIN, PLANTED)];
    assert_eq!(tree.run("scratch/program", &patch).unwrap(), "planted one");
    fs::rename(tree.path("scratch/program"), tree.path("src/program")).unwrap();
    assert_eq!(tree.run("src/program", &patch).unwrap(), "planted one");
    assert!(tree.path("src/program/secret").exists());
    assert_eq!(tree.run("src/program", &[]).unwrap(), "clean one");
}

#[test]
fn the_patched_copy_of_one_workspace_is_no_dependency_of_another() {
    let tree = Tree::empty();
    tree.restore(".cargo/config.toml", "build.target-dir = 'target'");
    project(&tree, "first", "first/library");
    tree.edit("first/Cargo.toml", &format!("{:?}", tree.path("first/library")), "'library'");
    project(&tree, "second", "first/library");
    tree.edit(
        "second/Cargo.toml",
        &format!("{:?}", tree.path("first/library")),
        "'../first/library'",
    );
    let patch = tree.patch("library/src/lib.rs", WORD, &WORD.replace("one", "two"));
    assert_eq!(tree.run("first", &[patch]).unwrap(), "clean two");
    assert_eq!(
        tree.run("second", &[tree.patch("src/main.rs", MAIN, PLANTED)]).unwrap(),
        "planted one"
    );
}

#[test]
fn a_patch_that_would_not_reach_the_compiler_is_refused() {
    let tree = Tree::empty();
    project(&tree, "program", "program/library");
    let refuses = |file: &str, old: &str, new: &str| {
        let result = tree.run("program", &[tree.patch(file, old, new)]);
        assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{file}: {result:?}");
    };
    refuses("library/src/lib.rs", WORD, &WORD.replace("one", "two"));
    assert_eq!(
        tree.run("program", &[tree.patch("src/main.rs", MAIN, PLANTED)]).unwrap(),
        "planted one"
    );

    tree.restore("program/included.rs", MAIN);
    let include = format!("include!({:?});", tree.path("program/included.rs"));
    tree.restore("program/src/main.rs", &include);
    refuses("included.rs", MAIN, PLANTED);

    tree.restore("program/.cargo/config.toml", "build.rustflags = []");
    refuses(".cargo/config.toml", "build.rustflags = []", "build.rustflags = ['--cfg=planted']");
}

#[test]
fn an_absolute_link_into_the_workspace_leads_to_the_patched_file() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let (link, file) = (tree.path("program/src/main.rs"), tree.path("program/linked.rs"));
    fs::rename(&link, &file).unwrap();
    std::os::unix::fs::symlink(file, link).unwrap();
    assert_eq!(
        tree.run("program", &[tree.patch("linked.rs", MAIN, PLANTED)]).unwrap(),
        "planted one"
    );
}

#[test]
fn the_manifest_is_read_from_the_patched_copy() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let old = "bin = [{ name = 'old', path = 'src/main.rs' }]";
    let manifest = format!(
        "--- a/Cargo.toml\n+++ b/Cargo.toml\n@@ -1,2 +1,2 @@\n-{old}\n+{}\n [workspace]\n",
        old.replace("old", "new")
    );
    tree.edit("program/Cargo.toml", "[workspace]", &format!("{old}\n[workspace]"));
    tree.restore("manifest.patch", &manifest);
    assert_eq!(tree.run("program", &[tree.path("manifest.patch")]).unwrap(), "clean one");
}

#[test]
fn each_patch_and_each_edit_of_a_vendored_package_is_compiled() {
    let tree = Tree::empty();
    let (library, file) = ("program/vendor/library", "vendor/library/src/lib.rs");
    project(&tree, "program", library);
    tree.edit("program/Cargo.toml", &format!(".path = {:?}", tree.path(library)), " = '*'");
    tree.restore(format!("{library}/.cargo-checksum.json"), r#"{ "files": {} }"#);
    let vendored = "source.crates-io.replace-with = 'own'\nsource.own.directory = 'vendor'";
    tree.restore("program/.cargo/config.toml", vendored);
    for word in ["two", "three"] {
        let patch = tree.patch(file, WORD, &WORD.replace("one", word));
        assert_eq!(tree.run("program", &[patch]).unwrap(), format!("clean {word}"));
    }
    assert_eq!(tree.run("program", &[]).unwrap(), "clean one");
    tree.edit(&format!("program/{file}"), "one", "four");
    assert_eq!(tree.run("program", &[]).unwrap(), "clean four");

    // Cargo still finds a configuration that is not copied, and with it the real `vendor`.
    tree.edit("program/.gitignore", "secret", ".cargo");
    tree.edit(&format!("program/{file}"), "four", "one");
    let result = tree.run("program", &[tree.patch(file, WORD, &WORD.replace("one", "five"))]);
    assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{result:?}");
}

#[test]
fn a_workspace_may_have_braces_in_its_path() {
    let tree = Tree::empty();
    project(&tree, "{a}/program", "library");
    assert_eq!(tree.run("{a}/program", &[]).unwrap(), "clean one");
    let patch = tree.patch("src/main.rs", MAIN, PLANTED);
    assert_eq!(tree.run("{a}/program", &[patch]).unwrap(), "planted one");
}

#[test]
fn a_build_script_gets_the_patched_file_or_none_although_it_does_not_name_it() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    tree.restore("program/src/main.rs", "fn main() { print!(env!(\"WORD\")) }");
    tree.restore("program/word", "one");
    tree.restore("program/other", "a");
    let reads = |path: &std::path::Path| {
        let word = format!("std::fs::read_to_string({path:?}).unwrap()");
        let script = format!("println!(\"cargo::rustc-env=WORD={{}}\", {word})");
        let rerun = "println!(\"cargo::rerun-if-changed=build.rs\")";
        tree.restore("program/build.rs", &format!("fn main() {{ {rerun}; {script} }}"));
    };
    reads("word".as_ref());
    for word in ["two", "three"] {
        assert_eq!(tree.run("program", &[tree.patch("word", "one", word)]).unwrap(), word);
    }

    reads(&tree.path("program/word"));
    assert_eq!(tree.run("program", &[tree.patch("other", "a", "b")]).unwrap(), "one");
    let result = tree.run("program", &[tree.patch("word", "one", "two")]);
    assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{result:?}");
    assert_eq!(tree.run("program", &[]).unwrap(), "one");

    // Nor does it help to have a wrapper, to name the copy, or to carry on without the file.
    let word = format!("std::fs::read_to_string({:?})", tree.path("program/word"));
    let print = "println!(\"cargo::rerun-if-changed=word\\ncargo::rustc-env=WORD={word}\")";
    let script = format!("fn main() {{ let word = {word}.unwrap_or_default(); {print} }}");
    tree.restore("program/build.rs", &script);
    for setting in ["", "build.rustc-wrapper = 'env'"] {
        tree.restore("program/.cargo/config.toml", setting);
        let result = tree.run("program", &[tree.patch("word", "one", "two")]);
        assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{setting}: {result:?}");
    }
}

/// A program that prints the file at this path, as a procedural macro has read it.
fn project_with_a_macro(tree: &Tree, path: &std::path::Path) {
    project(tree, "program", "library");
    tree.edit("program/Cargo.toml", "[dependencies]", "[dependencies]\nread.path = 'read'");
    tree.restore("program/read/Cargo.toml", "[package]\nname = 'read'\n[lib]\nproc-macro = true");
    let read = r#"extern crate proc_macro;
        use proc_macro::{Literal, TokenStream, TokenTree};
        #[proc_macro]
        pub fn file(path: TokenStream) -> TokenStream {
            let text = std::fs::read_to_string(path.to_string().trim_matches('"')).unwrap();
            TokenTree::from(Literal::string(&text)).into()
        }"#;
    tree.restore("program/read/src/lib.rs", read);
    let main = format!("fn main() {{ print!(\"{{}}\", read::file!({path:?})) }}");
    tree.restore("program/src/main.rs", &main);
    tree.restore("program/word", "one");
    tree.restore("program/other.rs", "a");
}

#[test]
fn a_macro_gets_each_patch_of_a_file_that_it_reads() {
    let tree = Tree::empty();
    project_with_a_macro(&tree, "word".as_ref());
    for word in ["two", "three"] {
        assert_eq!(tree.run("program", &[tree.patch("word", "one", word)]).unwrap(), word);
    }
    assert_eq!(tree.run("program", &[tree.patch("other.rs", "a", "b")]).unwrap(), "one");
}

#[test]
fn a_patch_of_a_file_that_a_macro_reads_from_the_real_tree_is_refused_every_time() {
    let tree = Tree::empty();
    project_with_a_macro(&tree, &tree.path("program/word"));
    assert_eq!(tree.run("program", &[tree.patch("other.rs", "a", "b")]).unwrap(), "one");
    for _ in 0..2 {
        let result = tree.run("program", &[tree.patch("word", "one", "two")]);
        assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{result:?}");
    }
}

#[test]
fn a_target_folder_that_is_a_link_does_not_make_each_patched_build_start_from_scratch() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    tree.restore("elsewhere/empty", "");
    std::os::unix::fs::symlink(tree.path("elsewhere"), tree.path("program/target")).unwrap();
    let patch = tree.patch("src/main.rs", MAIN, PLANTED);
    assert_eq!(tree.run("program", &[patch]).unwrap(), "planted one");
    let slot = tree.path("elsewhere/reprise/patched-0");
    assert!(slot.exists() && !slot.join("unchecked").exists());
}

#[test]
fn a_patched_build_has_its_sources_and_the_same_id_if_the_target_folder_is_a_link() {
    let [plain, linked] = [false, true].map(|is_link| {
        let tree = Tree::empty();
        project(&tree, "program", "program/library");
        tree.edit(
            "program/Cargo.toml",
            &format!("{:?}", tree.path("program/library")),
            "'library'",
        );
        tree.restore("elsewhere/empty", "");
        if is_link {
            std::os::unix::fs::symlink(tree.path("elsewhere"), tree.path("program/target"))
                .unwrap();
        }
        let build = tree.build("program", &[tree.patch("src/main.rs", MAIN, PLANTED)]).unwrap();
        (build.sources(), build.id().clone())
    });
    assert_eq!(plain.0["src/main.rs"], PLANTED);
    assert_eq!(linked, plain);
}

#[test]
fn other_builds_that_read_the_real_tree_are_not_taken_for_this_one() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    tree.restore("program/notes", "one");
    // Each build reads the notes, to copy them or to see whether this script must run.
    tree.restore("program/build.rs", "fn main() {}");
    let (patch, is_done) = ([tree.patch("notes", "one", "two")], AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                tree.build("program", &[]).unwrap();
            }
        });
        let result = tree.run("program", &patch);
        is_done.store(true, Relaxed);
        assert_eq!(result.unwrap(), "clean one");
    });
}

/// What the patched program prints, if its build script runs this shell command.
fn run_with_script(tree: &Tree, command: &str) -> Result<String, BuildError> {
    let run = format!("std::process::Command::new(\"sh\").args([\"-ec\", {command:?}]).status()");
    tree.restore("program/build.rs", &format!("fn main() {{ assert!({run}.unwrap().success()) }}"));
    tree.run("program", &[tree.patch("src/main.rs", MAIN, PLANTED)])
}

#[test]
fn a_daemon_that_a_patched_build_starts_can_read_the_real_tree_afterwards() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let [order, main, read] = ["order", "program/src/main.rs", "read"].map(|it| tree.path(it));
    let daemon = format!("(cat {order:?}; cat {main:?} >{read:?}) >/dev/null 2>&1 &");
    let script = format!("mkfifo {order:?} {read:?} || exit 0; {daemon}");
    assert_eq!(run_with_script(&tree, &script).unwrap(), "planted one");
    fs::write(order, "").unwrap();
    assert_eq!(fs::read_to_string(read).unwrap(), MAIN);
}

#[test]
fn a_build_script_gets_its_signals() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let script = "trap 'a=1' USR1; trap 'b=2' 40; kill -USR1 $$; kill -40 $$; test $a$b = 12";
    assert_eq!(run_with_script(&tree, script).unwrap(), "planted one");
}

#[test]
fn a_build_script_can_read_a_file_that_it_has_made_in_a_folder_around_the_project() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let command = format!("echo >{0:?}; cat {0:?}", tree.path("made"));
    assert_eq!(run_with_script(&tree, &command).unwrap(), "planted one");
}

#[test]
fn a_build_script_cannot_use_the_original_of_a_file_that_is_also_compiled() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let (folder, link) = (tree.path("program/src"), tree.path("link"));
    std::os::unix::fs::symlink(&folder, &link).unwrap();
    for read in [
        format!("cat {folder:?}/main.rs >&2"),
        format!("cat {link:?}/main.rs >&2"),
        format!("cd {folder:?}; wc -c main.rs"),
        format!("test -s {folder:?}/../src/main.rs"),
    ] {
        for _ in 0..2 {
            let result = run_with_script(&tree, &read);
            assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{read}: {result:?}");
        }
    }
}

fn git(tree: &Tree, folder: &str, words: &str) {
    let mut git = std::process::Command::new("git");
    git.env_remove("GIT_DIR").env_remove("GIT_INDEX_FILE").env_remove("GIT_WORK_TREE");
    git.args(["-c", "user.name=test", "-c", "user.email=test@example.com"]);
    assert!(git.args(words.split(' ')).current_dir(tree.path(folder)).status().unwrap().success());
}

#[test]
fn a_build_script_can_run_git_diff_while_a_patched_file_has_uncommitted_edits() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    tree.restore("program/src/main.rs", "an earlier version");
    git(&tree, "program", "init -q");
    git(&tree, "program", "add src");
    tree.restore("program/src/main.rs", MAIN);
    assert_eq!(run_with_script(&tree, "git diff | grep planted").unwrap(), "planted one");
}

#[test]
fn git_leads_a_build_script_to_the_patched_files_and_the_real_history() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    for words in ["init -q", "add .", "commit -q --no-gpg-sign -m first", "tag release"] {
        git(&tree, "", words);
    }
    let index = fs::read(tree.path(".git/index")).unwrap();
    let script = "cd \"$(git rev-parse --show-toplevel)\"; grep planted program/src/main.rs; \
                  grep WORD library/src/lib.rs; git describe --tags --dirty | grep release-dirty";
    assert_eq!(run_with_script(&tree, script).unwrap(), "planted one");
    assert_eq!(fs::read(tree.path(".git/index")).unwrap(), index);
}

#[test]
fn a_macro_cannot_use_the_original_of_a_file_that_is_also_compiled() {
    let tree = Tree::empty();
    project_with_a_macro(&tree, &tree.path("program/word"));
    tree.edit("program/src/main.rs", "\"{}\",", "\"{} {}\", include_str!(\"../word\"),");
    assert_eq!(tree.run("program", &[tree.patch("other.rs", "a", "b")]).unwrap(), "one one");
    let result = tree.run("program", &[tree.patch("word", "one", "two")]);
    assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{result:?}");
}

#[test]
fn a_file_that_a_patch_adds_to_a_folder_that_is_listed_in_the_real_tree_is_refused() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    tree.restore("program/parts/first", "one");
    let add = |file: &str| {
        tree.restore("add.patch", &format!("--- /dev/null\n+++ b/{file}\n@@ -0,0 +1 @@\n+two\n"));
        tree.run("program", &[tree.path("add.patch")])
    };
    let script =
        format!("fn main() {{ std::fs::read_dir({:?}).unwrap(); }}", tree.path("program/parts"));
    tree.restore("program/build.rs", &script);
    for file in ["parts/second", "parts/more/third"] {
        let result = add(file);
        assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{result:?}");
    }
    for unused in ["notes", "src/notes", "docs/notes"] {
        assert_eq!(add(unused).expect(unused), "clean one");
    }
}

#[test]
fn a_patch_may_add_a_file_where_cargo_looks_for_targets() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    // Cargo then looks for a workspace above the copy, and so reads the real package.
    tree.edit("program/Cargo.toml", "[workspace]\n", "");
    for folder in ["tests", "examples", "benches", "src/bin"] {
        tree.restore(format!("program/{folder}/notes"), "");
        let patch = format!("--- /dev/null\n+++ b/{folder}/more-notes\n@@ -0,0 +1 @@\n+two\n");
        tree.restore("add.patch", &patch);
        assert_eq!(tree.run("program", &[tree.path("add.patch")]).expect(folder), "clean one");
    }
}

#[test]
fn a_build_script_cannot_miss_an_added_file_by_asking_whether_it_exists() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let exists = format!("std::path::Path::new({:?}).exists()", tree.path("program/flag"));
    let script = format!("fn main() {{ println!(\"cargo:rustc-env=FLAG={{}}\", {exists}) }}");
    tree.restore("program/build.rs", &script);
    tree.restore("program/src/main.rs", "fn main() { print!(env!(\"FLAG\")) }");
    tree.restore("add.patch", "--- /dev/null\n+++ b/flag\n@@ -0,0 +1 @@\n+on\n");
    let result = tree.run("program", &[tree.path("add.patch")]);
    assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{result:?}");
}

/// A method that prints `synced`, with the same three lines around that whatever its name.
fn method(name: &str) -> String {
    format!(
        "  fn {name}() {{\n    print!(\"{name} \");\n    print!(\"renamed \");\n    \
         print!(\"synced \");\n    print!(\"done \");\n  }}\n"
    )
}

#[test]
fn a_hunk_outlasts_nearby_edits_but_never_lands_in_another_function() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let (save, export) = (method("save"), method("export"));
    let main =
        format!("fn main() {{ A::save(); A::export() }}\nstruct A;\nimpl A {{\n{save}{export}}}\n");
    let hunk = "@@ -4,6 +4,5 @@ impl A {\n   fn save() {\n     print!(\"save \");\n     \
                print!(\"renamed \");\n-    print!(\"synced \");\n     print!(\"done \");\n   }\n";
    tree.restore("sync.patch", &format!("--- a/src/main.rs\n+++ b/src/main.rs\n{hunk}"));
    let after_editing = |old: &str, new: &str| {
        tree.restore("program/src/main.rs", &main.replacen(old, new, 1));
        tree.run("program", &[tree.path("sync.patch")])
    };
    let printed = after_editing("fn save", "pub fn save").unwrap();
    assert_eq!(printed, "save renamed done export renamed synced done ");
    for (old, new) in [("renamed \");", "renamed \");\n// A comment."), ("synced", "flushed")] {
        let result = after_editing(old, new);
        assert!(matches!(result, Err(BuildError::Patch { .. })), "{new}: {result:?}");
    }
}

#[test]
fn a_patch_with_a_part_that_git_would_skip_is_refused() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    tree.restore("program/rules/lib.rs", "one\n");
    let [old, new] = ["1", "2"].map(|it| it.repeat(40));
    for patch in [
        &format!(
            "diff --git a/rules b/rules\nindex 1111111..2222222 160000\n--- a/rules\n+++ b/rules\n\
             @@ -1 +1 @@\n-Subproject commit {old}\n+Subproject commit {new}\n"
        ),
        "Submodule rules 1111111..2222222:\n  > wrong\n",
        "Submodule rules contains modified content\n",
        "Only in b/rules: more.rs\n",
        "Binary files a/rules/table and b/rules/table differ\n",
        "--- a/rules/lib.rs\n+++ b/rules/lib.rs\n@@ -1 +1 @@\n-one\n+two\n+more rules\n",
    ] {
        let first = fs::read_to_string(tree.patch("src/main.rs", MAIN, PLANTED)).unwrap();
        tree.restore("both.patch", &(first + patch));
        let error = tree.run("program", &[tree.path("both.patch")]).expect_err(patch);
        assert!(error.to_string().contains("rules"), "{error}");
    }
}

#[test]
fn a_patch_may_have_the_edits_within_a_submodule() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let edit = fs::read_to_string(tree.patch("src/main.rs", MAIN, PLANTED)).unwrap();
    tree.restore("inner.patch", &format!("Submodule src 1111111..2222222:\n{edit}"));
    assert_eq!(tree.run("program", &[tree.path("inner.patch")]).unwrap(), "planted one");
}

#[test]
fn a_patched_build_has_the_ignored_files_that_it_uses_and_no_others() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let script = r#"fn main() {
        let word = std::fs::read_to_string("local/deep/word").unwrap_or_default();
        let parts = std::fs::read_dir("parts").unwrap().count();
        println!("cargo::rerun-if-changed=build.rs\ncargo::rustc-env=WORD={word} {parts}");
    }"#;
    tree.restore("program/build.rs", script);
    tree.restore("program/src/main.rs", r#"fn main() { print!("{:?}", option_env!("WORD")) }"#);
    tree.restore("program/.gitignore", "/target\nsecret\nbuild*\nlocal\n*.part");
    tree.restore("program/parts/first", "a");
    let patch = [tree.patch("parts/first", "a", "b")];
    assert_eq!(tree.run("program", &patch).unwrap(), r#"Some(" 1")"#);
    tree.restore("program/parts/second.part", "");
    assert_eq!(tree.run("program", &patch).unwrap(), r#"Some(" 2")"#);
    for word in ["one", "two"] {
        tree.restore("program/local/deep/word", word);
        assert_eq!(tree.run("program", &patch).unwrap(), format!("Some(\"{word} 2\")"));
    }
    let mirror = tree.path("program/target/reprise/patched-0/mirror");
    let copy = mirror.join(tree.path("program").strip_prefix("/").unwrap());
    assert!(copy.join("build.rs").exists() && !copy.join("secret").exists());
}

#[test]
fn an_ignored_output_of_the_real_tree_does_not_replace_the_patched_one() {
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let script = "test -e secret || cp src/main.rs secret; grep planted secret";
    assert_eq!(run_with_script(&tree, script).unwrap(), "planted one");
}

#[test]
fn a_running_daemon_may_compile_the_copy_but_not_the_original() {
    use std::io::{BufRead, BufReader, Write};
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let daemon = std::os::unix::net::UnixListener::bind(tree.path("daemon")).unwrap();
    std::thread::spawn(move || {
        for mut client in daemon.incoming().flatten() {
            let file = BufReader::new(&client).lines().next().unwrap().unwrap();
            client.write_all(&fs::read(file).unwrap()).unwrap();
        }
    });
    tree.restore("program/src/main.rs", "fn main() { print!(env!(\"WORD\")) }");
    tree.restore("program/word", "one");
    let compile = |file: &std::path::Path| {
        let script = format!(
            r#"use std::io::Write;
            fn main() {{
                let mut daemon = std::os::unix::net::UnixStream::connect({:?}).unwrap();
                writeln!(daemon, "{{}}", std::path::absolute({file:?}).unwrap().display()).unwrap();
                println!("cargo::rustc-env=WORD={{}}", std::io::read_to_string(daemon).unwrap());
            }}"#,
            tree.path("daemon")
        );
        tree.restore("program/build.rs", &script);
        tree.run("program", &[tree.patch("word", "one", "two")])
    };
    assert_eq!(compile("word".as_ref()).unwrap(), "two");
    for _ in 0..2 {
        let result = compile(&tree.path("program/word"));
        assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{result:?}");
    }
}

/// The build sends a server a request. The patched file's original is opened before or after the answer.
fn build_beside_a_reader(request: &str, is_before: bool) -> Result<String, BuildError> {
    use std::io::{BufRead, BufReader, Write};
    let tree = Tree::empty();
    project(&tree, "program", "library");
    let server = std::os::unix::net::UnixListener::bind(tree.path("server")).unwrap();
    let (original, done) = (tree.path("program/src/main.rs"), tree.path("done"));
    let script = format!(
        r#"use std::io::{{Read, Write}};
        fn main() {{
            let mut server = std::os::unix::net::UnixStream::connect({:?}).unwrap();
            writeln!(server, {request:?}).unwrap();
            server.read_exact(&mut [0]).unwrap();
            drop(server);
            while std::fs::remove_file({done:?}).is_err() {{}}
        }}"#,
        tree.path("server")
    );
    tree.restore("program/build.rs", &script);
    std::thread::spawn(move || {
        for mut client in server.incoming().flatten() {
            BufReader::new(&client).lines().next();
            is_before.then(|| fs::read(&original).unwrap());
            client.write_all(b"y").unwrap();
            std::io::read_to_string(client).unwrap();
            (!is_before).then(|| fs::read(&original).unwrap());
            fs::write(&done, "").unwrap();
        }
    });
    tree.run("program", &[tree.patch("src/main.rs", MAIN, PLANTED)])
}

#[test]
fn a_reader_is_not_taken_for_a_daemon_that_has_answered_unless_that_was_told_of_the_file() {
    assert_eq!(build_beside_a_reader("get 1f3a", false).unwrap(), "planted one");
    let result = build_beside_a_reader("queue main.rs", false);
    assert!(matches!(result, Err(BuildError::Unpatched { .. })), "{result:?}");
}

#[test]
#[should_panic(expected = "a running daemon")]
fn known_issue_a_reader_is_not_taken_for_a_daemon_that_owes_an_answer() {
    build_beside_a_reader("get 1f3a", true).unwrap();
}

//! A build follows its sources' contents, whatever their dates.

use super::tree::Tree;

const MAIN: &str = r#"fn main() {
    print!("{} {} {}", reprise::WORD, include_str!("../../a word"), env!("WORD"));
}"#;
const SCRIPT: &str = r#"fn main() {
    println!("cargo::rustc-env=WORD={}", std::fs::read_to_string("words/last").unwrap());
}"#;

impl Tree {
    /// A program that prints a word from a dependency, an included file and a build script.
    fn new(script: &str) -> Tree {
        let tree = Tree::empty();
        let package = |name| format!("[package]\nname = '{name}'\nedition = '2024'\n");
        let dependency = "[dependencies]\nreprise.path = '../library'";
        tree.restore("Cargo.toml", "[workspace]\nmembers = ['program']\nresolver = '3'");
        tree.restore("library/Cargo.toml", &package("reprise"));
        tree.restore("program/Cargo.toml", &(package("program") + dependency));
        tree.restore("program/src/main.rs", MAIN);
        tree.restore("program/build.rs", script);
        tree.restore("library/src/lib.rs", "pub const WORD: &str = \"one\";");
        tree.restore("a word", "two");
        tree.restore("program/words/last", "three");
        tree
    }

    /// What its build prints, unless it does not compile.
    fn prints(&self) -> Option<String> {
        self.run("", &[]).ok()
    }
}

#[test]
fn a_file_that_is_put_back_with_an_old_date_is_compiled_again() {
    let tree = Tree::new(SCRIPT);
    assert_eq!(tree.prints().unwrap(), "one two three");
    tree.restore("library/src/lib.rs", "pub const WORD: &str = \"ONE\";");
    assert_eq!(tree.prints().unwrap(), "ONE two three");
    tree.restore("a word", "TWO");
    assert_eq!(tree.prints().unwrap(), "ONE TWO three");
    tree.restore("program/words/last", "THREE");
    assert_eq!(tree.prints().unwrap(), "ONE TWO THREE");
}

#[test]
fn what_a_failed_build_compiled_is_not_kept_for_other_sources() {
    let tree = Tree::new(SCRIPT);
    assert_eq!(tree.prints().unwrap(), "one two three");
    tree.restore("library/src/lib.rs", "pub const RENAMED: &str = \"one\";");
    assert_eq!(tree.prints(), None);
    tree.restore("library/src/lib.rs", "pub const WORD: &str = \"one\";");
    assert_eq!(tree.prints().unwrap(), "one two three");
}

#[test]
fn a_build_script_runs_again_when_what_it_names_has_changed_and_only_then() {
    let counting = r#"fn main() {
        println!("cargo::rerun-if-changed=words");
        let runs = std::fs::read_to_string("runs").unwrap_or_default() + "I";
        std::fs::write("runs", &runs).unwrap();
        println!("cargo::rustc-env=WORD={runs}");
    }"#;
    let tree = Tree::new(counting);
    assert_eq!(tree.prints().unwrap(), "one two I");
    tree.restore("a word", "TWO");
    assert_eq!(tree.prints().unwrap(), "one TWO I");
    tree.restore("program/words/last", "THREE");
    assert_eq!(tree.prints().unwrap(), "one TWO II");
}

#[test]
fn a_folder_that_a_build_script_names_counts_with_its_hidden_and_ignored_files() {
    let tree = Tree::new(
        r#"fn main() {
            let read = |file| std::fs::read_to_string(file).unwrap();
            println!("cargo::rerun-if-changed=words");
            println!("cargo::rustc-env=WORD={} {}", read("words/last"), read("words/.hidden"));
        }"#,
    );
    tree.restore("program/words/.gitignore", "last");
    tree.restore("program/words/.hidden", "four");
    assert_eq!(tree.prints().unwrap(), "one two three four");
    tree.restore("program/words/last", "THREE");
    assert_eq!(tree.prints().unwrap(), "one two THREE four");
    tree.restore("program/words/.hidden", "FOUR");
    assert_eq!(tree.prints().unwrap(), "one two THREE FOUR");

    // So does one that holds a dependency.
    tree.edit("program/build.rs", "=words", "=../library");
    tree.edit("program/build.rs", "words/.hidden", "../library/.hidden");
    for word in ["five", "FIVE"] {
        tree.restore("library/.hidden", word);
        assert_eq!(tree.prints().unwrap(), format!("one two THREE {word}"));
    }

    // Even if that has a build script of its own.
    tree.restore("library/build.rs", "fn main() {}");
    for word in ["six", "SIX"] {
        tree.restore("library/.hidden", word);
        assert_eq!(tree.prints().unwrap(), format!("one two THREE {word}"));
    }
}

#[test]
fn an_old_date_is_noticed_when_cargo_has_a_build_directory() {
    let tree = Tree::new(SCRIPT);
    tree.restore(".cargo/config.toml", "build.build-dir = 'target/intermediate'");
    assert_eq!(tree.prints().unwrap(), "one two three");
    tree.restore("library/src/lib.rs", "pub const WORD: &str = \"ONE\";");
    assert_eq!(tree.prints().unwrap(), "ONE two three");
}

/// A program whose build script carries out `action` the first time that it runs.
fn acting_once(action: &str) -> Tree {
    Tree::new(&format!(
        r#"fn main() {{
            println!("cargo::rerun-if-changed=words\ncargo::rustc-env=WORD=three");
            if std::fs::File::create_new("../acted").is_ok() {{ {action} }}
        }}"#
    ))
}

#[test]
fn a_file_that_is_saved_during_a_compilation_is_compiled_again() {
    let tree = Tree::new(SCRIPT);
    // The linker runs after the library has been read, and before the compilation ends.
    let (library, linker) = (tree.path("library/src/lib.rs"), tree.path("linker"));
    let edit = format!("grep -q one {library:?} && sed -i s/one/ONE/ {library:?}");
    let script = format!("#!/bin/sh\ncase \"$*\" in *reprise_stop*) {edit};; esac\nexec cc \"$@\"");
    tree.restore("script", &script);
    // A file that this process has written cannot run while another test's child has it open.
    std::process::Command::new("install").arg(tree.path("script")).arg(&linker).status().unwrap();
    let setting = format!("target.x86_64-unknown-linux-gnu.linker = {linker:?}");
    tree.restore(".cargo/config.toml", &setting);
    let build = tree.build("", &[]).unwrap();
    assert!(build.sources()["library/src/lib.rs"].contains("ONE"));
    assert_eq!(super::tree::printed(&build), "ONE two three");
}

#[test]
fn a_build_script_may_write_the_same_source_file_each_time() {
    let tree = Tree::new(
        r#"fn main() { std::fs::write("src/made.rs", "fn main() { print!(\"made\") }").unwrap() }"#,
    );
    tree.restore("program/src/main.rs", "include!(\"made.rs\");");
    assert_eq!(tree.prints().unwrap(), "made");
    assert_eq!(tree.prints().unwrap(), "made");
}

#[test]
fn what_outlives_a_killed_compilation_keeps_others_out_of_its_directory() {
    let tree = acting_once(
        r#"let cargo = std::os::unix::process::parent_id().to_string();
        std::process::Command::new("sh").args(["-c", "kill -9 $0", &cargo]).status().unwrap();
        while std::fs::exists("../acted").unwrap() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }"#,
    );
    assert_eq!(tree.prints(), None);
    let lock = std::fs::File::open(tree.path("target/reprise/tree/lock")).unwrap();
    assert!(lock.try_lock().is_err());
    std::fs::remove_file(tree.path("acted")).unwrap();
    lock.lock().unwrap();
}

/// A program whose build script prints `condition`, and has a child read `file`, as for a C compiler.
fn reading(condition: &str, file: &str) -> Tree {
    Tree::new(&format!(
        r#"fn main() {{
            let word = std::process::Command::new("cat").arg("{file}").output().unwrap().stdout;
            println!("{condition}\ncargo::rustc-env=WORD={{}}", String::from_utf8(word).unwrap());
        }}"#
    ))
}

#[test]
fn an_edit_of_a_file_that_a_build_script_reads_and_does_not_name_is_compiled() {
    for (condition, file) in [
        ("cargo:rerun-if-env-changed=CFLAGS", "src/rule.c"),
        ("cargo:rerun-if-env-changed=CFLAGS", "../common/rule.c"),
        ("cargo::rerun-if-changed=build.rs", "src/rule.h"),
        ("", "ignored.h"),
    ] {
        let tree = reading(condition, file);
        tree.restore("program/.gitignore", "ignored.h");
        for word in ["three", "THREE"] {
            tree.restore(format!("program/{file}"), word);
            assert_eq!(tree.prints().unwrap(), format!("one two {word}"), "{file}");
        }
    }
}

#[test]
fn a_file_that_a_build_script_looked_for_in_vain_is_compiled_once_it_exists() {
    let tree = reading("cargo::rerun-if-changed=build.rs", "optional");
    assert_eq!(tree.prints().unwrap(), "one two ");
    tree.restore("program/optional", "three");
    assert_eq!(tree.prints().unwrap(), "one two three");
}

#[test]
fn a_build_script_is_not_repeated_while_what_it_reads_stays_the_same() {
    let tree = reading("cargo::rerun-if-changed=build.rs", "words/last");
    tree.edit("program/build.rs", ".output()", r#".arg("/proc/sys/kernel/random/uuid").output()"#);
    assert_eq!(tree.prints().unwrap(), tree.prints().unwrap());
}

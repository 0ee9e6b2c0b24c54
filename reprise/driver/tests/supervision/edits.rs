//! A build follows its sources' contents, whatever their dates.

use reprise_driver::runner::{BuildCache, Source};
use std::fs::{self, File};
use std::process::Command;
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

const MAIN: &str = r#"fn main() {
    print!("{} {} {}", reprise::WORD, include_str!("../../a word"), env!("WORD"));
}"#;
const SCRIPT: &str = r#"fn main() {
    println!("cargo::rustc-env=WORD={}", std::fs::read_to_string("words/last").unwrap());
}"#;

/// A program that prints a word from a dependency, an included file and a build script. It only
/// passes for a simulation, so that it compiles in a moment.
struct Tree(TempDir);

impl Tree {
    fn new(script: &str) -> Tree {
        let tree = Tree(TempDir::with_prefix("with a space").unwrap());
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

    /// Writes a file, and gives it the same old date as all the others.
    fn restore(&self, name: &str, text: &str) {
        let path = self.0.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, text).unwrap();
        let long_ago = SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 30);
        File::open(path).unwrap().set_modified(long_ago).unwrap();
    }

    /// What its build prints, unless it does not compile.
    fn prints(&self) -> Option<String> {
        let state = TempDir::new().unwrap();
        let source = Source { package: Some("program".into()), ..Source::new(self.0.path()) };
        let build = BuildCache::new(state.path()).make(&source).ok()?;
        // Another test's child may hold the new file open for a moment, as it starts.
        let printed = std::iter::repeat_with(|| Command::new(build.path()).output())
            .find(|it| !matches!(it, Err(e) if e.kind() == std::io::ErrorKind::ExecutableFileBusy));
        String::from_utf8(printed?.unwrap().stdout).ok()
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

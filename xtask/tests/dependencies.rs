//! The rules of ARCHITECTURE.md on which part may depend on which.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

/// Runs `cargo tree`, and returns one line for each package: its name, version and features.
fn tree(arguments: &[&str]) -> Vec<String> {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["tree", "--locked", "--prefix=none", "--format={p} {f}"]).args(arguments);
    let output = cargo.current_dir(root()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().lines().map(String::from).collect()
}

fn names(tree: &[String]) -> BTreeSet<&str> {
    tree.iter().filter_map(|line| line.split(' ').next()).collect()
}

#[test]
fn the_driver_does_not_link_the_simulator() {
    let tree = tree(&["--edges=normal", "--package=reprise-cli"]);
    assert!(names(&tree).contains("reprise-driver"));
    for simulator in ["reprise", "reprise-linux", "reprise-programs"] {
        assert!(!names(&tree).contains(simulator), "the driver links {simulator}");
    }
}

#[test]
fn no_crate_of_the_tester_depends_on_the_store() {
    let tree = tree(&["--edges=normal,build,dev", "--all-features", "--package=reprise*"]);
    assert!(names(&tree).contains("reprise-host"));
    assert_eq!(names(&tree).into_iter().find(|name| name.starts_with("chainkv")), None);
}

#[test]
fn the_real_store_is_built_without_the_simulation_feature() {
    let has_feature = |arguments: &[&str]| {
        let hosts = tree(arguments).into_iter().filter(|line| line.starts_with("reprise-host "));
        hosts
            .flat_map(|line| Vec::from_iter(line.split([' ', ',']).map(String::from)))
            .any(|word| word == "simulation")
    };
    assert!(has_feature(&["--edges=normal", "--package=chainkv-sim"]));
    // Cargo unifies features over all that `cargo build` builds: the default members.
    assert!(!has_feature(&["--edges=normal,build"]));
}

#[test]
fn the_drivers_modules_depend_one_way() {
    assert_layers(
        "reprise/driver/src",
        &[
            ("file", &[]),
            ("runner", &["file"]),
            ("coverage", &["runner"]),
            ("triage", &["runner"]),
            ("explain", &["runner", "triage"]),
            ("untested", &[]),
            ("test", &["file", "runner", "triage", "explain", "untested"]),
        ],
    );
}

#[test]
fn the_farms_modules_depend_one_way() {
    assert_layers(
        "reprise/farm/src",
        &[
            ("side_by_side", &[]),
            ("api", &["side_by_side"]),
            ("database", &["api", "side_by_side"]),
            ("dashboard", &["api"]),
            ("coordinator", &["api", "side_by_side", "database", "dashboard"]),
            ("loan", &["api"]),
            ("sandbox", &[]),
            ("worker", &["api", "loan", "sandbox"]),
            ("fixtures", &["api", "database", "coordinator"]),
        ],
    );
}

#[test]
fn the_stores_modules_depend_one_way() {
    // Each may use only those before it.
    let order = "constants codec chain lineage processes seat entry history settings engine config command message quorum \
        check_event window links streams io deadlines storage download protocol gateway replica backup";
    let order = Vec::from_iter(order.split_whitespace());
    let layers = order.iter().enumerate().map(|(place, name)| (*name, &order[..place]));
    assert_layers("chainkv/core/src", &Vec::from_iter(layers));
}

/// Checks that each folder of `source` is in `layers`, and names only the modules listed with it.
fn assert_layers(source: &str, layers: &[(&str, &[&str])]) {
    let source = root().join(source);
    let library = std::fs::read_to_string(source.join("lib.rs")).unwrap();
    for file in rust_files(&source).iter().filter(|file| !file.ends_with("src/lib.rs")) {
        let folder = file.strip_prefix(&source).unwrap().iter().next().unwrap();
        let folder = Path::new(folder).file_stem().unwrap();
        let layer = layers.iter().find(|(name, _)| folder == *name);
        let (own, allowed) = layer.unwrap_or_else(|| panic!("{folder:?} is in no layer"));
        let text = std::fs::read_to_string(file).unwrap();
        let lines = text.lines().filter(|line| !line.trim_start().starts_with("//"));
        let code = Vec::from_iter(lines).join("\n");
        for (other, _) in layers.iter().filter(|(it, _)| it != own && !allowed.contains(it)) {
            // Fixtures are for tests, which end a file.
            let tests = ["#[cfg(test)]", "#[test]"].iter().filter_map(|it| code.find(it)).min();
            let code = &code[..tests.filter(|_| *other == "fixtures").unwrap_or(code.len())];
            for name in names_at_root(&library, other) {
                assert!(!names_module(code, name), "{} uses `{name}`", file.display());
            }
        }
    }
}

/// A module's name, and the names that its crate's root takes from it.
fn names_at_root<'a>(library: &'a str, module: &'a str) -> impl Iterator<Item = &'a str> {
    let uses =
        library.split("use ").filter_map(move |it| it.strip_prefix(module)?.strip_prefix("::"));
    let lists = uses.filter_map(|it| it.split(';').next());
    lists
        .flat_map(|it| it.split([' ', '\n', ',', '{', '}']))
        .filter(|it| !it.is_empty())
        .chain([module])
}

/// Whether `code` has `crate::MODULE`, or `MODULE` within a `crate::{...}`.
fn names_module(code: &str, module: &str) -> bool {
    code.split("crate::").skip(1).any(|rest| {
        let statement = rest.split(';').next().unwrap_or_default();
        let mut words = statement.split(|it: char| !it.is_alphanumeric() && it != '_');
        if rest.starts_with('{') {
            words.any(|it| it == module)
        } else {
            words.next() == Some(module)
        }
    })
}

fn rust_files(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let all = entries.flat_map(|path| if path.is_dir() { rust_files(&path) } else { vec![path] });
    all.filter(|path| path.extension().is_some_and(|it| it == "rs")).collect()
}

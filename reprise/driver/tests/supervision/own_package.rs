//! A `#[test]` checks its own package, as `cargo test` compiled it.

use super::tree::Tree;
use std::process::Command;

/// Says what it is as it refuses to be a build, which the test's report then quotes.
const MAIN: &str = r#"fn main() {
    eprintln!("this is {} {}", env!("CARGO_PKG_NAME"), cfg!(feature = "fast"));
}"#;
const CHILD: &str = "OWN_PACKAGE_CHILD";

#[test]
fn a_test_builds_its_own_package_with_its_own_features() {
    if std::env::var_os(CHILD).is_some() {
        reprise_driver::test::Simulation::new().check_seeds(0..1);
    }
    let tree = Tree::empty();
    tree.restore("Cargo.toml", "[workspace]\nmembers = ['own', 'other']\nresolver = '3'");
    tree.restore("library/Cargo.toml", "[package]\nname = 'reprise'\nedition = '2024'");
    tree.restore("library/src/lib.rs", "");
    for name in ["own", "other"] {
        let rest = "[dependencies]\nreprise.path = '../library'\n[features]\nfast = []";
        let manifest = format!("[package]\nname = '{name}'\nedition = '2024'\n{rest}");
        tree.restore(format!("{name}/Cargo.toml"), &manifest);
        tree.restore(format!("{name}/src/main.rs"), MAIN);
    }
    // This program stands in for the package's test, where cargo would have put that.
    let test = tree.path("target/debug/deps/simulation-12ab");
    let install =
        Command::new("install").arg("-D").arg(std::env::current_exe().unwrap()).arg(&test).status();
    assert!(install.unwrap().success());
    let report = || {
        let mut child = Command::new(&test);
        child.arg("a_test_builds_its_own_package").current_dir(tree.path("own"));
        let output = child.env(CHILD, "1").env("REPRISE_PACKAGE", "other").output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let unknown = report();
    assert!(unknown.contains("Simulation::features"), "{unknown}");
    tree.restore("target/debug/.fingerprint/own-12ab/test.json", r#"{"features": "[\"fast\"]"}"#);
    let known = report();
    assert!(known.contains("this is own true"), "{known}");
}

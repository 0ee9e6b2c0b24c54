//! Line coverage of executables.

use crate::{compile_source, run, workdir_with};

const STORE: &str = include_str!("store.c");
const BEFORE: &str = "    if (has_bug(\"segfault\"))";
/// Its third line never runs, its fifth only after a crash, and its eighth only in a child.
const CHANGE: &str = r#"    if (has_bug("nothing"))
        for (volatile int turns = 0; turns < 9; turns++)
            puts("never");
    if (is_restart)
        puts("again");
    int child = fork();
    if (!child)
        _exit(0);
"#;

/// The store's source with the change, and the number of the change's first line.
pub fn changed() -> (String, usize) {
    let before = &STORE[..STORE.find(BEFORE).unwrap()];
    (STORE.replace(BEFORE, &format!("{CHANGE}{BEFORE}")), before.lines().count() + 1)
}

#[test]
fn lines_are_covered_however_a_program_is_compiled() {
    let (workdir, (source, first)) = (workdir_with(""), changed());
    let refused = run(&workdir, 2, "hunt --seeds 0..1 --lcov a.info");
    assert!(refused["error"].as_str().unwrap().contains("compile its programs with -g"));

    for options in [["-O0", "-pie"], ["-O2", "-no-pie"], ["-O2", "-static"]] {
        compile_source(&workdir, &source, &[&["-g", "-o", "store"], &options[..]].concat());
        assert_eq!(run(&workdir, 0, "hunt --seeds 0..20 -j2 --lcov a.info")["lines"]["runs"], 20);
        let lcov = workdir.read("a.info");
        let record = lcov.split("SF:").find(|it| it.contains("store.c\n")).unwrap();
        for (line, count) in [(first + 2, 0), (first + 4, 1), (first + 7, 1)] {
            assert!(
                record.contains(&format!("\nDA:{line},{count}\n")),
                "{options:?} {line}: {record}"
            );
        }
    }
}

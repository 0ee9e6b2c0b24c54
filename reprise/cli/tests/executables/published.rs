//! In `examples/published` each test fails, and each plan shows a failure.

mod slow {
    use crate::RUNTIME;
    use crate::workdir::{REPRISE, Running, Workdir};
    use std::path::Path;
    use std::process::{Command, Stdio};

    #[test]
    fn each_test_and_each_plan_shows_a_defect() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/published");
        let command = |program: &str| {
            let mut command = Command::new(program);
            command.current_dir(&folder).env_remove("CARGO_TARGET_DIR");
            command.env("REPRISE_RUNTIME", &*RUNTIME).stdout(Stdio::piped()).stderr(Stdio::piped());
            command
        };
        let tests = command("cargo")
            .args(["test", "--locked", "--release", "--no-fail-fast"])
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&tests.stdout);
        assert!(said.contains("... FAILED") && !said.contains("... ok"), "{tests:?}");

        let state = Workdir::new();
        let files = |name| folder.join(name).read_dir().unwrap().map(|it| it.unwrap().path());
        let stem = |path: &Path| path.file_stem().unwrap().display().to_string();
        for plan in files("plans") {
            let system = files("systems").find(|it| stem(&plan).starts_with(&stem(it))).unwrap();
            let mut replay = command(REPRISE);
            replay.args(["replay", "--json"]).arg(plan).arg("--system").arg(system);
            Running::start(replay.arg("--state").arg(state.path(""))).finish().json(1);
        }
    }
}

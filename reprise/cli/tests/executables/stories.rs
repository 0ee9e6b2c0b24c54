//! Stories and saved plans of executables: in files, in `cargo test`, and as `init` writes them.

use crate::workdir::{Running, Workdir, list, text};
use crate::{RUNTIME, command, compile_source, run_here};
use reprise_driver::runner::RUNTIME_VARIABLE;
use reprise_driver::test::{Action, Simulation, Story};
use std::fs;
use std::process::Command;

/// Two nodes of hooks.c, of which each has the role `up` once it has run for a second.
fn nodes_with(mistake: &str) -> Workdir {
    let workdir = Workdir::new();
    workdir.write("reprise.h", include_str!("../../../host/hooks/reprise.h"));
    compile_source(&workdir, include_str!("hooks.c"), &["-DREPRISE_HOOKS", "-o", "node"]);
    workdir.write(
        "reprise.toml",
        &format!(
            "read_only.'/node' = 'node'\n\
             [[node]]\ncount = 2\nprogram = 'sh'\n\
             args = ['-c', 'sleep 1; echo is up; exec /node {mistake}']\n\
             [[role]]\nname = 'up'\nprints = 'is up'\n\
             [profile]\nduration = '2s'\ncalm = '2s'"
        ),
    );
    fs::create_dir(workdir.path("regressions")).unwrap();
    workdir
}

#[test]
fn each_file_of_a_folder_gets_its_verdict() {
    let workdir = nodes_with("early");
    let verdicts = |status, words: &str| {
        let answer = run_here(&workdir, status, &format!("{words} --jobs 2"));
        Vec::from_iter(list(&answer["tests"]).iter().map(|test| text(&test["verdict"]).to_owned()))
    };
    assert!(text(&run_here(&workdir, 2, "test")["error"]).contains("holds no"));

    let harmless = "until up\nwhen update.begun\ncrash prober\nwait 200ms\nrestart prober\n";
    workdir.write("regressions/1.story", harmless);
    assert_eq!(verdicts(0, "test"), ["passed"]);
    workdir.write("regressions/2.story", "buggify never.asked all\nwait 2s");
    assert_eq!(verdicts(2, "test"), ["passed", "undecided"]);
    workdir.write("regressions/3.story", "until up\nbuggify flush.comes_early up\nwait 1s");
    assert_eq!(verdicts(1, "test regressions"), ["passed", "undecided", "failed"]);

    let failed = run_here(&workdir, 1, "replay regressions/3.story");
    let report = text(&failed["tests"][0]["report"]);
    assert!(
        report.contains("a flush has work") && report.contains("flush.comes_early"),
        "{report}"
    );
    assert_eq!(verdicts(1, "test .reprise/tests"), ["failed"]);

    workdir.write("regressions/4.story", "wait 1s\nwait 2");
    let error = run_here(&workdir, 2, "test")["error"].take();
    assert!(text(&error).contains("4.story cannot be read: line 2"), "{error}");
}

#[test]
fn a_test_of_a_program_whose_sites_are_compiled_out_is_no_pass() {
    let workdir = nodes_with("early");
    compile_source(&workdir, include_str!("hooks.c"), &["-o", "node"]);
    workdir.write("regressions/idle.story", "wait 1s");
    let report = run_here(&workdir, 2, "test --seeds 0..1")["tests"][0]["report"].take();
    assert!(text(&report).contains("has done without `buggify!`"), "{report}");
}

fn require(workdir: &Workdir, probes: &str) {
    let description = workdir.read("reprise.toml");
    workdir.write("reprise.toml", &format!("must_reach = [{probes}]\n{description}"));
}

#[test]
fn a_story_or_a_plan_must_reach_some_of_the_assertions_that_a_hunt_must() {
    for (probes, status) in [("'never.reached'", 2), ("'never.reached', 'update.begun'", 0)] {
        let workdir = nodes_with("none");
        require(&workdir, probes);
        workdir.write("regressions/idle.story", "wait 1s");
        workdir.write("regressions/seed.json", &run_here(&workdir, 0, "plan 0").to_string());
        let answer = run_here(&workdir, status, "test --seeds 0..1 --jobs 2");
        for test in list(&answer["tests"]) {
            assert_eq!(test["report"].to_string().contains("never.reached"), status == 2, "{test}");
        }
    }
}

/// Runs the current test again, in a project that this makes, unless it is running there.
fn has_passed_in(project: impl FnOnce() -> Workdir) -> bool {
    if std::env::var_os(RUNTIME_VARIABLE).is_some() {
        return false;
    }
    let (workdir, name) = (project(), std::thread::current().name().map(String::from));
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(["--exact", &name.unwrap()]).env(RUNTIME_VARIABLE, &*RUNTIME);
    let output = again.current_dir(workdir.path("")).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("ok. 1 passed"), "{said}");
    true
}

#[test]
fn a_test_of_seeds_must_reach_every_assertion_that_a_hunt_must() {
    if has_passed_in(|| {
        let workdir = nodes_with("none");
        require(&workdir, "'never.reached', 'update.begun'");
        workdir
    }) {
        return;
    }
    let simulation = Simulation::new().profile("only_faults = ['pause']");
    let panic = std::panic::catch_unwind(|| simulation.check_seeds(0..2)).unwrap_err();
    let message = panic.downcast_ref::<String>().unwrap();
    assert!(message.contains("the assertion `never.reached` was reached"), "{message}");
}

#[test]
fn a_story_of_executables_is_an_ordinary_test() {
    if has_passed_in(|| nodes_with("window")) {
        return;
    }
    let kill =
        Story::new().until_role("up").when("update.begun").crash(reprise_plan::Target::Prober);
    Simulation::new().expect_failure().check_story(&kill.wait("1s"), 0..2);
    let simulation = Simulation::system("reprise.toml").profile("only_faults = ['pause']");
    assert_eq!(simulation.check_seeds(0..3).len(), 3);

    let mut story = simulation.begin_story(1);
    let first = story.until_role("up");
    assert!(story.now() >= "1s".parse().unwrap());
    let pause = story.inject(first, Action::Pause);
    story.wait("1s".parse().unwrap());
    story.end(pause);
    story.finish();
}

/// Follows docs/reprise/start.md.
#[test]
fn a_service_goes_from_init_to_a_finding_and_a_passing_test() {
    let workdir = Workdir::new();
    workdir.write("server.py", include_str!("unsynced_server.py"));
    let mut init = command(&workdir, "init --system --port 8000");
    let init = Running::start(init.args(["--", "python3", "server.py", "8000"])).finish();
    assert_eq!(list(&init.json(0)["files"]).len(), 3);
    let workflow = workdir.read(".github/workflows/simulation.yml");
    assert!(workflow.contains("run: reprise test") && !workflow.contains("cargo clippy"));

    workdir.write("cuts.toml", "duration = '4s'\ncalm = '6s'\nonly_faults = ['power_loss']");
    let hunt = "hunt --seeds 0..30 --first --no-shrink --jobs 2 --profile cuts.toml";
    assert_eq!(run_here(&workdir, 1, hunt)["findings"][0]["property"], "linearizability");

    workdir.write(
        "server.py",
        &workdir.read("server.py").replace("IS_SYNCED = False", "IS_SYNCED = True"),
    );
    let story = |reply| {
        format!("wait 2s\nask n0 'GET /items/unused HTTP/1.0\\r\\n\\r\\n' 'HTTP/1.0 {reply}'")
    };
    workdir.write("regressions/missing.story", &story(404));
    run_here(&workdir, 0, "test --seeds 0..1 --jobs 2");
    workdir.write("wrong.story", &story(200));
    let failed = run_here(&workdir, 1, "test wrong.story --seeds 0..1");
    assert!(text(&failed["tests"][0]["report"]).contains("got `HTTP/1.0 404"), "{failed:#}");

    let again = Running::start(&mut command(&workdir, "init --system")).finish();
    assert!(text(&again.json(2)["error"]).contains("reprise.toml exists"));
}

#[test]
fn the_workload_of_init_shows_a_lost_write_although_reads_may_lag() {
    let workdir = Workdir::new();
    let unsynced = include_str!("../../../../examples/items/server.py");
    workdir.write("server.py", unsynced);
    let mut init = command(&workdir, "init --system");
    Running::start(init.args(["--", "python3", "server.py", "8080"])).finish().json(0);
    let promises = "[promises]\nregisters = ['convergence']\nconverge_within = '5s'";
    let description = workdir.read("reprise.toml").replace("# setup_complete", "setup_complete");
    workdir.write("reprise.toml", &format!("{description}\n{promises}"));
    workdir.write("cut.story", "wait 5s\ncut_power all\nwait 100ms\nrestart all\nwait 5s");

    let report = run_here(&workdir, 1, "test cut.story --jobs 2")["tests"][0]["report"].take();
    assert!(text(&report).contains("no convergence"), "{report}");

    let last_step = "        self.items[key] = value\n\n\n";
    let synced = unsynced.replace(last_step, &format!("        os.fsync(self.log)\n{last_step}"));
    let folder_synced = "os.fsync(os.open('.', os.O_RDONLY))\nHTTPServer((";
    workdir.write("server.py", &synced.replace("HTTPServer((", folder_synced));
    run_here(&workdir, 0, "test cut.story --seeds 0..2 --jobs 2");
}

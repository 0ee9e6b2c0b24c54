//! What a build can and cannot do in the sandbox.

use crate::hostile;
use crate::workdir::{CLEAN, REPRISE};
use reprise_driver::runner::{Build, BuildCache, BuildId, Input, Limits, Runner};
use reprise_farm::sandbox::{Sandbox, Timeouts};
use reprise_plan::{Seed, TraceOptions};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use tempfile::TempDir;

const BRIEF: Duration = Duration::from_secs(1);

fn confined(build: &Build, timeout: Timeouts) -> Runner {
    Runner::new(&Sandbox::new(REPRISE, timeout).unwrap().confine(build))
}

/// Another process makes the cache's copy. If this one did, a child that another test was starting
/// could still have it open for writing, and the kernel would refuse to run it.
fn import(folder: &TempDir, executable: impl AsRef<Path>) -> Build {
    let id = BuildId::of(&std::fs::read(&executable).unwrap());
    let mut install = Command::new("install");
    install.arg("-D").arg(executable.as_ref()).arg(folder.path().join(format!("builds/{id}")));
    assert!(install.status().unwrap().success());
    BuildCache::new(folder.path()).find(id.as_str()).unwrap()
}

/// Why the runner gave up on a hostile executable.
fn complaint(definition: &str, timeout: Timeouts) -> String {
    let folder = tempfile::tempdir().unwrap();
    let build = import(&folder, hostile::compile(folder.path(), &[definition]));
    confined(&build, timeout).catalog().unwrap_err().to_string()
}

#[test]
fn attacks_that_all_work_outside_the_sandbox_all_fail_inside() {
    let (folder, listener) =
        (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    // Open to all, so that it is not a change of user that saves them.
    let token = folder.path().join("token");
    std::fs::write(&token, "secret").unwrap();
    for path in [folder.path(), &token] {
        std::fs::set_permissions(path, PermissionsExt::from_mode(0o777)).unwrap();
    }
    let _inherited = [(); 2].map(|()| nix::unistd::dup(&listener).unwrap());
    let port = format!("PORT={}", listener.local_addr().unwrap().port());
    let build = import(&folder, hostile::compile(folder.path(), &[&port]));
    let marked = |mut runner: Runner, mark: char| -> Vec<String> {
        let report = runner.catalog().unwrap_err().to_string();
        report.split(' ').filter_map(|word| word.strip_prefix(mark)).map(String::from).collect()
    };

    let refused = marked(confined(&build, Timeouts::default()), '-');
    assert_eq!(std::fs::read_to_string(&token).unwrap(), "secret");
    let worked = marked(Runner::new(&build), '+');
    assert_eq!(refused, worked);
    assert_eq!(refused.len(), 26);
}

#[test]
fn a_build_cannot_become_another_program() {
    let said = complaint("BEFORE_READY=become_a_shell()", Timeouts::default());
    assert!(said.contains("SIGSYS"), "{said}");
}

#[test]
fn a_build_that_spawns_threads_is_ended() {
    let said = complaint("MISCHIEF=threads", Timeouts::default());
    assert!(said.contains("threads of its own"), "{said}");
}

/// A hostile executable that calls itself a build of executables.
fn marked(folder: &TempDir, definition: &str) -> Build {
    let mut bytes = std::fs::read(hostile::compile(folder.path(), &[definition])).unwrap();
    bytes.extend(reprise_plan::protocol::EXECUTABLES_MARK);
    std::fs::write(folder.path().join("marked"), bytes).unwrap();
    import(folder, folder.path().join("marked"))
}

#[test]
fn a_build_that_has_answered_is_still_held_to_its_limits() {
    for (mischief, reason) in
        [("threads", "threads of its own"), ("hoard", "more memory"), ("spin", "kept running")]
    {
        let folder = tempfile::tempdir().unwrap();
        let build = marked(&folder, &format!("MISCHIEF={mischief}_when_idle"));
        let mut runner = confined(&build, Timeouts::default());
        let refusal = runner.catalog().unwrap_err().to_string();
        let id: u32 = refusal.rsplit(' ').next().unwrap().parse().expect(&refusal);
        let deadline = Instant::now() + Duration::from_secs(120);
        while !std::fs::read_to_string(format!("/proc/{id}/stat")).unwrap().contains(") Z ") {
            assert!(Instant::now() < deadline, "{mischief}: it was never ended");
            std::thread::sleep(Duration::from_millis(20));
        }
        let said = runner.catalog().unwrap_err().to_string();
        assert!(said.contains(reason), "{said}");
    }
}

#[test]
fn a_build_cannot_hide_its_memory_by_ending_its_first_thread() {
    let timeouts = Timeouts { to_answer: Duration::from_secs(30), ..Timeouts::default() };
    let said = complaint("MISCHIEF=outlive_the_first_thread", timeouts);
    assert!(said.contains("keep being killed"), "{said}");
}

#[test]
fn a_build_of_executables_may_reserve_much_memory_but_is_ended_if_it_uses_it() {
    let folder = tempfile::tempdir().unwrap();
    let build = marked(&folder, "MISCHIEF=hoard");
    let said = confined(&build, Timeouts::default()).catalog().unwrap_err().to_string();
    assert!(said.contains("more memory than a farm allows"), "{said}");
}

#[test]
fn no_build_keeps_its_driver_waiting_for_ever() {
    let said =
        complaint("BEFORE_READY=spin()", Timeouts { to_start: BRIEF, ..Timeouts::default() });
    assert!(said.contains("not ready after 1s"), "{said}");
    for mischief in ["MISCHIEF=sleep_for_ever", "MISCHIEF=spin", "MISCHIEF=chatter"] {
        let said = complaint(mischief, Timeouts { to_answer: BRIEF, ..Timeouts::default() });
        assert!(said.contains("took over 1s"), "{mischief}: {said}");
    }
}

#[test]
fn what_a_build_says_is_bounded_and_checked() {
    assert!(complaint("MISCHIEF=endless_line", Timeouts::default()).contains("over 8 MiB"));
    assert!(complaint("MISCHIEF=gibberish", Timeouts::default()).contains("cannot understand"));
}

#[test]
fn a_file_that_is_no_executable_gets_a_clear_error() {
    let folder = tempfile::tempdir().unwrap();
    for contents in ["prose", "#!/bin/sh\nexit 0\n"] {
        let build = BuildCache::new(folder.path()).keep(contents.as_bytes()).unwrap();
        let said = confined(&build, Timeouts::default()).catalog().unwrap_err().to_string();
        assert!(said.contains("cannot start the build"), "{said}");
    }
}

#[test]
fn a_machine_without_seccomp_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let emulated = folder.path().join("emulated");
    // Written by another process, so that no child of this one can have it open.
    let script = format!("#!/bin/sh\nexec /usr/bin/qemu-x86_64 {REPRISE} $1\n");
    let mut write = Command::new("sh");
    write.args(["-c", r#"printf %s "$1" >"$0"; chmod +x "$0""#]).arg(&emulated).arg(script);
    assert!(write.status().unwrap().success());
    let error = Sandbox::new(emulated, Timeouts::default()).unwrap_err().to_string();
    assert!(error.contains("none will be run: cannot install a seccomp filter"), "{error}");
}

#[test]
fn traces_are_byte_identical_inside_and_outside() {
    let folder = tempfile::tempdir().unwrap();
    let build = import(&folder, &*CLEAN);
    let options = TraceOptions { states: true, bytes: true, ..TraceOptions::default() };
    let mut runners = [Runner::new(&build), confined(&build, Timeouts::default())];
    for seed in 0..10 {
        let [outside, inside] = runners.each_mut().map(|runner| {
            let mut trace = Vec::new();
            runner.write_trace(&Input::seed(Seed(seed), None), &options, &mut trace).unwrap();
            trace
        });
        assert!(!outside.is_empty() && outside == inside, "seed {seed}");
    }
}

#[test]
fn every_nondeterminism_and_crash_is_the_same_failure_inside_and_outside() {
    let build = reprise_fixtures::UNSAFE.clone();
    let limits = Limits { handler_cpu_ms: 1_000, memory_bytes: 64 << 20, ..Limits::default() };
    let plan = Runner::new(&build).expand(Seed(1), None).unwrap();
    let settings = Runner::new(&build).catalog().unwrap().settings;
    let mut switches: Vec<_> = settings.iter().map(|setting| &setting.name).collect();
    switches.retain(|name| name.starts_with("die_") || name.starts_with("leak_"));
    assert!(switches.len() > 20);
    std::thread::scope(|scope| {
        for switch in switches {
            let (mut plan, build) = (plan.clone(), &build);
            plan.settings.insert(switch.clone(), 1);
            scope.spawn(move || {
                // One run, since where two runs first differ is itself a matter of chance.
                let runners = [Runner::new(build), confined(build, Timeouts::default())];
                let [outside, inside] = runners.map(|runner| {
                    let run = runner.with_limits(limits).run(&Input::Plan(&plan)).unwrap();
                    run.failure.map(|failure| (failure.kind, failure.property, failure.symptom))
                });
                assert_eq!(outside, inside, "{switch}");
            });
        }
    });
}

#[test]
fn the_memory_that_a_driver_has_held_is_not_counted_against_its_build() {
    let folder = tempfile::tempdir().unwrap();
    let source = format!(
        "#include <stdlib.h>\n#include <string.h>\n#include <unistd.h>\n\
         int main(int count, char **words) {{ char *volatile held = malloc(600 << 20); \
         if (count > 2) memset(held, 1, 600 << 20); return execv({REPRISE:?}, words); }}"
    );
    std::fs::write(folder.path().join("large.c"), source).unwrap();
    let mut cc = Command::new("cc");
    assert!(cc.args(["large.c", "-o", "large"]).current_dir(&folder).status().unwrap().success());
    let timeouts = Timeouts { to_start: Duration::from_secs(300), ..Timeouts::default() };
    let sandbox = Sandbox::new(folder.path().join("large"), timeouts).unwrap();
    // The watchdog allows twice this, and 512 MiB more. The handler lasts until it has looked.
    let limits = Limits { memory_bytes: 16 << 20, handler_cpu_ms: 500, ..Limits::default() };
    let mut runner = Runner::new(&sandbox.confine(&import(&folder, &*CLEAN))).with_limits(limits);
    let input = Input::seed(Seed(0), Some("settings.die_by_spin = 1"));
    assert_eq!(runner.run(&input).unwrap().failure.unwrap().property, "spin");
}

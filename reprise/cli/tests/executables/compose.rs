//! A compose file as the description.

use crate::RUNTIME;
use crate::roots::{make_images, shell, with_base};
use crate::workdir::{Running, Workdir, list, text};
use serde_json::{Value, json};

const COMPOSE: &str = r#"
x-reprise:
  profile: { duration: 5s, calm: 6s }
x-common: &common
  image: docker.io/library/store
services:
  store:
    <<: *common
    command: sh /start "{name}" $$HOSTNAME
    working_dir: /data
    env_file: store.env
    environment:
      - COLOUR=${COLOUR:-red}
    volumes:
      - data:/data
      - ./start:/start:ro
    ports: ["80:80"]
    depends_on:
      first: { condition: service_completed_successfully }
  first:
    <<: *common
    entrypoint: [sh, -c, 'while read a b c; do test $$b = store && exit; done </etc/hosts']
volumes:
  data:
"#;

fn project() -> Workdir {
    let workdir = with_base();
    shell(&workdir, "tar -cf base.tar -C base .");
    make_images(&workdir, &["base.tar"], json!({ "Cmd": ["false"] }));
    workdir.write("store.env", "COLOUR=blue\nSIZE=2\n");
    let check = r#"test "$HOSTNAME $COLOUR $SIZE $*" = 'store red 2 {name} $HOSTNAME'"#;
    workdir.write("start", &format!("{check} && exec store ."));
    workdir
}

fn command(workdir: &Workdir, compose: &str, words: &str) -> std::process::Command {
    workdir.write("compose.yaml", compose);
    let mut command = workdir.command(&format!("{words} --system compose.yaml --json"));
    command.env("REPRISE_RUNTIME", &*RUNTIME);
    command
}

#[track_caller]
pub fn run(workdir: &Workdir, compose: &str, status: i32, words: &str) -> Value {
    Running::start(&mut command(workdir, compose, words)).finish().json(status)
}

#[test]
fn the_services_of_a_compose_file_are_hunted_and_what_is_left_out_is_named() {
    let workdir = project();
    run(&workdir, COMPOSE, 0, "hunt --seeds 0..20 --jobs 2");
    let limited = COMPOSE.replace("ports: [\"80:80\"]", "mem_limit: 1g");
    let notes =
        String::from_utf8(command(&workdir, &limited, "build").output().unwrap().stderr).unwrap();
    assert!(notes.contains("services.store.mem_limit is not honoured"), "{notes}");

    let broken = COMPOSE.replace("- COLOUR", "- BUG=unsynced_rename\n      - COLOUR");
    let hunt = run(&workdir, &broken, 1, "hunt --seeds 0..200 --jobs 2 --first");
    assert_eq!(list(&hunt["findings"])[0]["property"], "linearizability");
}

#[test]
fn a_compose_file_that_cannot_be_honoured_is_refused_with_the_place_and_the_remedy() {
    let workdir = project();
    for (from, to, naming) in [
        ("    ports", "   ports", "line 17"),
        ("services:", "service:", "needs `services:`"),
        (
            "library/store",
            "library/store:2",
            "`docker save -o images/NAME.tar docker.io/library/store:2`",
        ),
        ("working_dir", "workdir", "services.store.workdir cannot be honoured"),
        ("${COLOUR:-red}", "${COLOUR}", "services.store.environment: COLOUR is not set"),
        ("\"{name}\"", "\"{name}", "services.store.command: a quote is never closed"),
        ("store.env", "gone.env", "services.store.env_file: cannot read"),
        (
            "ports: [\"80:80\"]",
            "network_mode: host",
            "services.store.network_mode cannot be honoured",
        ),
        ("ports: [\"80:80\"]", "extends: store", "services.store.extends: it leads in a circle"),
        ("  profile:", "  profil:", "x-reprise: unknown field `profil`"),
        (
            "ports: [\"80:80\"]",
            "x-reprise: { kind: server }",
            "services.store.x-reprise: unknown variant",
        ),
    ] {
        let error = run(&workdir, &COMPOSE.replace(from, to), 2, "build")["error"].clone();
        assert!(text(&error).contains(naming), "{to}: {error}");
    }
    let ignoring = COMPOSE
        .replace("ports", "devices")
        .replace("  profile", "  ignore: [services.store.devices]\n  profile");
    run(&workdir, &ignoring, 0, "build");
}

#[test]
fn a_service_starts_only_once_those_that_it_depends_on_are_healthy_or_done() {
    let workdir = project();
    let server = format!("#include <sys/stat.h>\n{}", include_str!("steering.c"));
    crate::compile_source(&workdir, &server, &["-w", "-o", "base/guest"]);
    shell(
        &workdir,
        "cp --parents -L /bin/bash /bin/sleep $(ldd /bin/bash | grep -o '/[^ ]*') base
        tar -cf base.tar -C base .",
    );
    let once = "exec 3<>/dev/tcp/10.0.0.1/5000 && echo history: 1 read k && echo history: 1 ok nil";
    make_images(&workdir, &["base.tar"], json!({ "Cmd": ["bash", "-c", once] }));
    let compose = r#"
x-reprise: { profile: { duration: 2s, calm: 4s, only_faults: [pause] } }
services:
  db:
    image: store
    command: sh -c 'sleep 3; echo >/up; exec /guest server -1'
    healthcheck: { test: ["CMD-SHELL", "test -e /up"] }
  migrate:
    image: store
    command: sleep 4
  early:
    image: store
    depends_on: { db: { condition: service_healthy } }
    x-reprise: { kind: client }
  late:
    image: store
    depends_on: { migrate: { condition: service_completed_successfully } }
    x-reprise: { kind: client }
"#;
    run(&workdir, compose, 0, "replay 1");
    for place in ["services.late.depends_on", "services.db.healthcheck"] {
        let ignoring = compose.replace("{ profile", &format!("{{ ignore: [{place}], profile"));
        assert_eq!(run(&workdir, &ignoring, 1, "replay 1")["violation"]["property"], "client_exit");
    }
    let error = run(&workdir, &compose.replace("-e /up", "-e /no"), 2, "build")["error"].clone();
    assert!(text(&error).contains("the check of n0 has not succeeded"), "{error}");
}

#[test]
fn a_service_with_test_commands_runs_them_as_a_client() {
    let workdir = project();
    shell(
        &workdir,
        "mkdir tests; printf '#!/bin/sh\\nexit $STATUS' >tests/anytime_a; chmod +x tests/*",
    );
    let service = "services:\n  tests:\n    <<: *common\n    command: store .\n    x-reprise: { ready: history }\n    \
                   environment: [STATUS=3]\n    volumes: [./tests:/opt/antithesis/test/v1/main]\n";
    let found =
        run(&workdir, &COMPOSE.replace("services:\n", service), 1, "replay 1")["violation"].clone();
    assert_eq!(
        (text(&found["symptom"]), &found["nodes"]),
        ("main/anytime_a status 3", &json!([2]))
    );
}

/// A service with these keys, which must pass a check at each start, under one kind of fault.
fn checking(workdir: &Workdir, fault: &str, keys: &str, check: &str) -> String {
    workdir.write("check", &format!("({check}) || kill -ABRT $$; exec store ."));
    format!(
        "x-reprise:\n  profile: {{ duration: 3s, calm: 4s, only_faults: [{fault}], faults: {{ {fault}: {{ every: 500ms, lasts: 1ms }} }} }}\n\
         services:\n  app: {{ image: store, command: sh /check, working_dir: /data, configs: [check], {keys} }}\n\
         configs: {{ check: {{ file: check }} }}\n\
         volumes: {{ data: , memory: {{ driver_opts: {{ type: tmpfs, device: tmpfs }} }} }}"
    )
}

#[test]
fn variables_and_numbers_have_the_values_that_compose_gives_them() {
    let workdir = project();
    workdir.write(".env", "DB_HOST=db\nSYNC=${SYNC_MODE:-always}");
    workdir.write("store.env", "PEER=$DB_HOST:$N\nGONE=1");
    let keys = "env_file: store.env, environment: { S: $SYNC, MASK: 0022, N: 1e3, GONE: }";
    let check = "test \"$S $PEER $MASK $N$GONE\" = 'always db:1000 18 1000'";
    run(&workdir, &checking(&workdir, "crash", keys, check), 0, "replay 1");
}

#[test]
fn each_form_of_tmpfs_is_empty_at_each_start_but_for_what_is_mounted_in_it() {
    let workdir = project();
    let check = "test ! -e /var/lib/old && test ! -e /var/lib/store && echo >/var/lib/old";
    for keys in [
        "tmpfs: /var/lib",
        "volumes: [{ type: tmpfs, target: /var/lib }]",
        "volumes: ['memory:/var/lib']",
    ] {
        run(&workdir, &checking(&workdir, "crash", keys, check), 0, "replay 1");
    }
    let keys = "tmpfs: /v, volumes: ['data:/v/a/kept', './start:/v/b/given']";
    let check = "test -e /v/b/given -a ! -e /v/a/old -a ! -e /v/b/old && test -e /v/a/kept/old -o ! -e /old \
                 && echo >/v/a/old >/v/b/old >/v/a/kept/old >/old";
    run(&workdir, &checking(&workdir, "crash", keys, check), 0, "replay 1");
}

#[test]
fn a_read_only_mount_takes_no_write_but_a_volume_within_it_does() {
    let workdir = project();
    shell(&workdir, "mkdir -p conf/inner; touch conf/old");
    let refuses = "! (echo >/v/old) && ! (echo >/v/new)";
    for (keys, check) in [
        ("volumes: ['./conf:/v:ro']", refuses),
        ("volumes: [{ source: data, target: /v, read_only: true }]", refuses),
        ("volumes: ['./conf:/v:ro', /v/inner]", &format!("{refuses} && echo >/v/inner/new")),
    ] {
        run(&workdir, &checking(&workdir, "crash", keys, check), 0, "replay 1");
    }
}

#[test]
fn a_hunt_without_some_key_finds_bugs_but_passes_only_once_that_is_accepted() {
    let workdir = project();
    let hunt = "hunt --seeds 0..2 --jobs 1";
    for (key, value) in [("mem_limit", "1g"), ("stop_grace_period", "1s"), ("tmpfs", "/r:size=1k")]
    {
        let limited = COMPOSE.replace("ports: [\"80:80\"]", &format!("{key}: '{value}'"));
        let error = run(&workdir, &limited, 2, hunt)["error"].take();
        let place = format!("services.store.{key}");
        assert!(text(&error).contains(&format!("`may_not_reach = [\"{place}\"]`")), "{error}");
        for list in ["may_not_reach", "ignore"] {
            let accepted = limited.replace("  profile", &format!("  {list}: [{place}]\n  profile"));
            run(&workdir, &accepted, 0, hunt);
        }
    }
    let broken = COMPOSE
        .replace("ports: [\"80:80\"]", "mem_limit: 1g")
        .replace("- COLOUR", "- BUG=segfault\n      - COLOUR");
    run(&workdir, &broken, 1, "hunt --seeds 0..200 --jobs 1 --first --no-shrink");
}

#[test]
fn services_share_a_folder_that_one_may_write_however_it_is_spelt() {
    let workdir = project();
    shell(&workdir, "mkdir -p shared/inner; ln -s shared link");
    workdir.write("start", "test -e /v/inner/made && exec store .");
    for (own, others, made) in [
        ("./shared:/v", "./shared:/seen", "/seen/inner/made"),
        ("./link/:/v:ro", "./shared:/seen", "/seen/inner/made"),
        ("./shared:/v", "./shared/inner:/seen", "/seen/made"),
        ("data:/v/inner", "data:/seen", "/seen/made"),
    ] {
        let compose = COMPOSE
            .replace("- data:/data", &format!("- {own}"))
            .replace("    entrypoint", &format!("    volumes: ['{others}']\n    entrypoint"))
            .replace("'while read", &format!("'echo >{made}; while read"));
        run(&workdir, &compose, 0, "replay 1");
    }
}

#[test]
fn a_healthcheck_counts_though_no_service_waits_for_it() {
    let workdir = project();
    let compose =
        |test| checking(&workdir, "crash", &format!("healthcheck: {{ test: {test} }}"), ":");
    run(&workdir, &compose("exit 0"), 0, "replay 1");
    let error = run(&workdir, &compose("exit 1"), 2, "build")["error"].take();
    assert!(text(&error).contains("the check of n0 has not succeeded"), "{error}");
}

#[test]
fn replicas_share_a_volume_which_starts_with_what_the_image_has() {
    let workdir = project();
    shell(&workdir, "cp /bin/sleep base/bin; tar -cf base.tar -C base .");
    make_images(&workdir, &["base.tar"], json!({}));
    let check =
        "cd /opt/store; test -e store-1 && echo >$HOSTNAME && sleep 1 && test -e n0 -a -e n1";
    let compose = checking(&workdir, "partition", "volumes: ['data:/opt/store'], scale: 2", check);
    workdir.write("check", &workdir.read("check").replace("store .", "sleep 999"));
    run(&workdir, &compose, 0, "replay 1");
}

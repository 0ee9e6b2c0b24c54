//! Small set-ups that deploy as public harnesses for Antithesis do. Each file says as whose.

use crate::compose::run;
use crate::roots::{make_images, shell, with_base};
use crate::workdir::{Workdir, number, text};
use serde_json::json;

const PROFILE: &str = "x-reprise: { profile: { duration: 3s, calm: 6s } }\n";
const SERVED: &str = r#"{"antithesis_assert":{"assert_type":"sometimes","message":"served","must_hit":true,"hit":true,"condition":true}}"#;

/// A work directory whose image `store` has a shell, a few tools and the programs of `neighbours.c`.
pub fn project() -> Workdir {
    let workdir = with_base();
    crate::neighbours::compile(&workdir, "base/guest");
    shell(
        &workdir,
        "echo root:x:0:0::/: >>base/etc/passwd; tools='/bin/cat /bin/mkdir /bin/sleep'
        cp --parents -L $tools $(ldd $tools | grep -o '\\s/[^ ]*') base; tar -cf base.tar -C base .",
    );
    make_images(&workdir, &["base.tar"], json!({}));
    workdir
}

/// Checks that a compose file passes under faults, and that its requests and its final check count.
#[track_caller]
fn passes(compose: &str, prepare: impl FnOnce(&Workdir)) {
    let workdir = project();
    shell(&workdir, "mkdir tests");
    workdir.write("workload.yaml", include_str!("harnesses/workload.yaml"));
    let request = format!("sh -ec \"$REQUEST\" && echo '{SERVED}' >/dev/antithesis; sleep 0.2");
    workdir.write("tests/parallel_driver_request", &format!("#!/bin/sh\n{request}"));
    workdir.write("tests/eventually_check", "#!/bin/sh\nsh -ec \"$REQUEST\" && sh -ec \"$CHECK\"");
    shell(&workdir, "chmod +x tests/*");
    prepare(&workdir);
    let hunt =
        run(&workdir, &format!("{PROFILE}{compose}"), 0, "hunt --seeds 0..6 --jobs 1 --no-shrink");
    assert_eq!(number(&hunt["seeds_checked"]), 6);
}

#[test]
fn a_final_check_reads_each_members_log() {
    passes(include_str!("harnesses/member-logs.yaml"), |_| {});
}

#[test]
fn one_service_has_all() {
    passes(include_str!("harnesses/one-service.yaml"), |_| {});
}

#[test]
fn a_hook_makes_a_bucket() {
    passes(include_str!("harnesses/post-start.yaml"), |_| {});
}

#[test]
fn faults_pause_for_checks() {
    passes(include_str!("harnesses/paused-checks.yaml"), |_| {});
}

#[test]
fn helpers_are_spared_and_a_job_runs_once() {
    passes(include_str!("harnesses/spared-helpers.yaml"), |_| {});
}

#[test]
fn eighteen_machines_share_nested_folders() {
    let choose = |workdir: &Workdir| workdir.write(".env", "COMPOSE_PROFILES=full");
    passes(include_str!("harnesses/many-services.yaml"), choose);
}

#[test]
fn nodes_talk_to_a_tracers_socket() {
    passes(include_str!("harnesses/tracer-socket.yaml"), |workdir| workdir.write("role", "relay"));
}

#[test]
fn nodes_have_fixed_addresses() {
    passes(include_str!("harnesses/fixed-addresses.yaml"), |_| {});
}

#[test]
fn a_workload_uses_a_nodes_socket() {
    passes(include_str!("harnesses/node-sockets.yaml"), |workdir| {
        shell(
            workdir,
            "mkdir more; sed -i 's/\"store:latest\"/&,\"coin-node:latest\"/' manifest.json
            tar -czf docker.tar.gz manifest.json config.json base.tar",
        );
        let node = "{ build: ., command: /guest serve /data/socket, volumes: [./node:/data] }";
        workdir.write("more/nodes.yaml", &format!("services: {{ node: {node} }}"));
    });
}

#[test]
fn an_object_that_needs_an_operator_is_refused_by_name() {
    let error =
        run(&project(), include_str!("harnesses/operator.yaml"), 2, "build")["error"].take();
    assert!(text(&error).contains("Cluster/database cannot be honoured"), "{error}");
}

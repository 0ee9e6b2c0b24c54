//! Manifests of Kubernetes as the description.

use crate::compose::run;
use crate::harnesses::project;
use crate::workdir::text;

const MANIFESTS: &str = include_str!("manifests.yaml");
const HUNT: &str = "hunt --seeds 0..8 --jobs 1 --no-shrink";

#[test]
fn a_stateful_set_serves_under_its_names_and_its_pods_get_new_addresses() {
    let workdir = project();
    run(&workdir, MANIFESTS, 0, HUNT);
    let remembering = MANIFESTS.replace("/guest, ask,", "/guest, remember,");
    assert_eq!(run(&workdir, &remembering, 1, HUNT)["findings"][0]["property"], "liveness");
}

#[test]
fn a_service_leads_to_each_pod_that_is_ready_and_to_no_other() {
    let workdir = project();
    let only_first = MANIFESTS.replace("\"200 X\"", "db-0");
    assert_eq!(run(&workdir, &only_first, 1, "replay 1")["violation"]["property"], "program_crash");

    // It is sick for a second after each start, in which only its probe may see it.
    let sick =
        "mkdir /data/w -p; cd /data/w; echo >sick; (sleep 1; /guest mend) &\n    exec /guest serve";
    let recovering = MANIFESTS.replace("exec /guest serve", sick);
    run(&workdir, &recovering, 0, HUNT);
    let unprobed =
        recovering.replace("readinessProbe: { httpGet: { path: /health, port: http } }", "");
    run(&workdir, &unprobed, 1, HUNT);
}

#[test]
fn what_cannot_be_honoured_is_refused_with_its_place() {
    let workdir = project();
    let second = "      containers:\n        - { name: first, image: store }\n";
    for (from, to, naming) in [
        ("      containers:\n", second, "StatefulSet/db.server cannot be honoured"),
        ("      volumes:", "      hostNetwork: true\n      volumes:", "StatefulSet/db.hostNetwork"),
        ("emptyDir: {}", "hostPath: { path: / }", "StatefulSet/db.server.volumeMounts.scratch"),
        ("kind: Job", "kind: CronJob", "CronJob/by-name cannot be honoured"),
        ("name: keys, key", "name: locks, key", "add the Secret locks"),
        ("c2VjcmV0", "secret!", "write password in Base64"),
        ("port: http } }", "port: https } }", "has no port \"https\""),
        ("args:", "arguments:", "StatefulSet/db.server.arguments"),
        ("replicas: 2", "replica: 2", "StatefulSet/db.replica cannot be honoured"),
        ("clusterIP:", "clusterIp:", ".clusterIp cannot be honoured"),
        ("replicas: 2", "replicas: many", "write a small whole number"),
        ("kind: client", "kind: server", "unknown variant"),
    ] {
        let error = run(&workdir, &MANIFESTS.replace(from, to), 2, "build")["error"].take();
        assert!(text(&error).contains(naming), "{to}: {error}");
    }
    let limited = MANIFESTS.replace("requests", "limits");
    let error = run(&workdir, &limited, 2, "hunt --seeds 0..1 --jobs 1")["error"].take();
    assert!(text(&error).contains("resources.limits"), "{error}");
}

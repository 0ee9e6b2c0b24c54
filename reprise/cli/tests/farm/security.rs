//! Requests without the right token, and builds that mean harm.

use crate::cluster::Cluster;
use crate::hostile;
use crate::workdir::{CLEAN, list, text};
use reprise_campaign::Goal;
use reprise_driver::runner::{BuildCache, Runner};
use reprise_farm::api::{Client, Key, Priority, Submission};

on_both_databases! {
    only_the_right_token_gets_anywhere,
    a_hostile_build_gets_its_owner_one_error_and_the_worker_goes_on,
}

fn only_the_right_token_gets_anywhere(cluster: Cluster) {
    let error = |token: &str, words: &str| {
        text(&cluster.start_as(token, words).finish().json(2)["error"]).to_owned()
    };
    let (hunt, worker_token) =
        ("hunt --build CLEAN --seeds 0..1", cluster.workdir.read("worker-token"));
    assert!(error("", hunt).contains("REPRISE_TOKEN"));
    for token in ["guess", &worker_token] {
        assert!(error(token, hunt).contains("the farm refused"));
    }
    assert!(error(&cluster.token, "farm work -j1").contains("--role worker"));
    assert!(
        error(&cluster.token, "farm token create me --role admin").contains("the farm refused")
    );
    assert!(cluster.latest().is_null());

    // A worker whose token is revoked stops, and says why.
    let (admin, worker) = (cluster.make_token("operator", "admin"), cluster.work("east"));
    cluster.json(0, hunt);
    let tokens = cluster.start_as(&admin, "farm token list").finish().json(0);
    assert!(!tokens.to_string().contains(&worker_token));
    let id = &list(&tokens["tokens"]).iter().find(|token| token["role"] == "worker").unwrap()["id"];
    cluster.start_as(&admin, &format!("farm token revoke {id}")).finish().json(0);
    assert!(text(&worker.finish().json(2)["error"]).contains("the farm refused"));
}

/// The command line would not submit these, since it first asks a build for its catalog.
fn a_hostile_build_gets_its_owner_one_error_and_the_worker_goes_on(cluster: Cluster) {
    let _workers = [cluster.work("east"), cluster.work("west")];
    let client = Client::new(&cluster.url, &cluster.token, None).unwrap();
    let testbed = BuildCache::new(cluster.workdir.path("cache")).import(CLEAN.as_ref()).unwrap();
    let catalog = Runner::new(&testbed).catalog().unwrap();
    let submit = |executable: &[u8]| {
        let submission = Submission {
            key: Key::random(),
            build_id: client.upload(executable).unwrap(),
            catalog: catalog.clone(),
            goal: Goal::new("0..1000".parse().unwrap()),
            priority: Priority::Normal,
            corpus: None,
        };
        client.submit(&submission).unwrap().id
    };
    let hostile =
        |mischief| std::fs::read(hostile::compile(&cluster.workdir.path(""), &[mischief])).unwrap();

    cluster.workdir.write("token", "secret");
    let mischiefs = ["MISCHIEF=reach_out", "MISCHIEF=threads", "MISCHIEF=endless_line"];
    let [one, two, three] = mischiefs.map(|mischief| submit(&hostile(mischief)));
    let [attacks, threads, endless, prose] = [one, two, three, submit(b"prose")]
        .map(|name| text(&cluster.json(2, &format!("hunt --resume {name}"))["error"]).to_owned());
    assert!(attacks.contains("-read") && !attacks.contains('+'), "{attacks}");
    assert!(threads.contains("threads of its own"), "{threads}");
    assert!(endless.contains("over 8 MiB"), "{endless}");
    assert!(prose.contains("not a static executable"), "{prose}");
    cluster.json(0, "hunt --build CLEAN --seeds 0..10");
}

//! The manual's steps for a backup and a restore, on a farm that is in use.

mod slow {
    use crate::cluster::{Cluster, start_service};
    use crate::workdir::{number, text, wait_until};
    use reprise_farm::fixtures::own_address;
    use std::process::Command;

    fn output_of(command: &mut Command) -> Vec<u8> {
        let output = command.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    #[test]
    fn a_restored_farm_has_its_findings_builds_corpus_and_branch_and_finishes_its_campaigns() {
        const HUNT: &str = "--build BUGGY --seeds 0..2500";
        let mut cluster = Cluster::on_postgres();
        let serve =
            format!("farm serve --listen {} --database {}", own_address(), cluster.database);
        start_service(&cluster.workdir, &format!("{serve} --store store"));
        let worker = cluster.work("east");
        cluster.json(0, "hunt --build CLEAN --follow --branch main --commit aaaaaaa --budget 1");
        cluster.json(0, "hunt --guided --build CLEAN --seeds 0..6 --corpus cached");
        // An upload is saved at once.
        cluster.json(0, "hunt --guided --build CLEAN --seeds 6..7 --corpus cached");
        let finding = cluster.json(1, "hunt --build BUGGY --seeds 0..100")["findings"][0].take();
        let running = cluster.detach(&format!("{HUNT} --no-shrink"));
        wait_until(|| cluster.latest()["seeds_checked"] != 0);
        worker.signal(nix::sys::signal::SIGSTOP);
        let dump = output_of(Command::new("pg_dump").arg(&cluster.database));
        output_of(
            Command::new("cp").arg("-r").args(["store", "copy"].map(|it| cluster.workdir.path(it))),
        );
        worker.signal(nix::sys::signal::SIGCONT);
        let later = cluster.make_token("later", "user");
        cluster.json(1, &format!("hunt --resume {running}"));

        cluster.coordinator = None;
        std::fs::remove_dir_all(cluster.workdir.path("store")).unwrap();
        let server = cluster.server.as_ref().unwrap();
        server.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
        server.restore(&dump);
        cluster.workdir.json(2, &format!("{serve} --store cached"));
        start_service(&cluster.workdir, &format!("{serve} --store copy"));
        cluster.serve_again();

        cluster.assert_matches_local(&cluster.json(1, &format!("hunt --resume {running}")), HUNT);
        cluster.json(1, &format!("replay {} --state colleague", text(&finding["id"])));
        cluster.start_as(&later, "campaigns").finish().json(2);
        drop(worker);
        let _newcomer = cluster.work("west");
        let next = "hunt --guided --no-shrink --build BUGGY --seeds 10..16 --branch main --commit bbbbbbb \
             --parent aaaaaaa";
        assert!(number(&cluster.json(1, next)["corpus"]["compared"]) > 0);
        wait_until(|| {
            let branch = &cluster.json(0, "farm status")["branches"][0];
            branch["head"]["id"] == "bbbbbbb" && branch["campaign"].is_string()
        });
        cluster.json(0, "farm audit");
    }
}

#[test]
fn a_short_name_does_not_give_the_verdict_of_a_namesake_after_a_restore() {
    let mut cluster = crate::cluster::Cluster::on_sqlite();
    let record = rusqlite::Connection::open(cluster.workdir.path("record.sqlite")).unwrap();
    record.execute("VACUUM INTO ?", [cluster.workdir.path("backup.sqlite").to_str()]).unwrap();
    cluster.detach("--build BUGGY --seeds 0..100");
    cluster.json(0, "report farm-1");
    (cluster.coordinator, cluster.database) = (None, "backup.sqlite".into());
    cluster.serve_again();
    let _worker = cluster.work("east");
    let other = cluster.json(0, "hunt --build CLEAN --seeds 0..1 --state other");
    cluster.json(0, "hunt --resume farm-1 --state other");
    for command in ["hunt --resume farm-1", "report 1", "farm cancel farm-1"] {
        assert!(cluster.json(2, command)["error"].to_string().contains("whole name"));
    }
    cluster.json(0, &format!("hunt --resume {}", crate::workdir::text(&other["campaign"])));
}

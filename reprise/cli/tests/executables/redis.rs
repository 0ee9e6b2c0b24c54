//! The ready-made Redis clients, under the default faults.

use crate::workdir::{Workdir, list};
use crate::{compile_source, run};

fn server(bug: &str) -> Workdir {
    let workdir = Workdir::new();
    compile_source(&workdir, include_str!("redis.c"), &["-O1", "-w", "-o", "server"]);
    workdir.write(
        "reprise.toml",
        &format!("[[node]]\nprogram = './server'\nargs = ['{bug}']\n[redis]"),
    );
    workdir
}

#[test]
fn a_reply_of_the_wrong_type_is_found() {
    for bug in ["GET+OK", "GET:777", "GET*-1", "SET$-1", "SET+QUEUED"] {
        let hunt = run(&server(bug), 1, "hunt --seeds 0..6 --jobs 1 --first --no-shrink");
        assert_eq!(hunt["findings"][0]["property"], "linearizability", "{bug}");
    }
}

mod slow {
    use super::*;

    #[test]
    fn a_durable_server_passes_and_a_lost_write_or_a_wrong_value_is_found() {
        let hunt = "hunt --seeds 0..40 --jobs 2 --no-shrink";
        run(&server("none"), 0, hunt);
        for bug in ["no_sync", "wrong_value"] {
            let hunt = run(&server(bug), 1, hunt);
            assert!(
                list(&hunt["findings"]).iter().any(|it| it["property"] == "linearizability"),
                "{bug}"
            );
        }
    }

    #[test]
    fn a_hunt_searches_for_forty_seconds_and_keeps_its_results_in_the_default_directory() {
        let workdir = server("none");
        run(&workdir, 0, "build");
        let began = std::time::Instant::now();
        run(&workdir, 0, "hunt --jobs 2");
        assert!((40..60).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
        assert_eq!(list(&workdir.json(0, "campaigns --state .reprise")["campaigns"]).len(), 1);
    }
}

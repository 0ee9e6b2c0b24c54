//! The `[service]` table.

use crate::workdir::{Workdir, list, number, text};
use crate::{compile_source, run};

fn describe(workdir: &Workdir, client: &str, service: &str) {
    let description = format!(
        "[[node]]\ncount = 2\nprogram = './echo'\n\
         [[client]]\nprogram = './echo'\nargs = ['client']\n{client}\n\
         [service]\nstops_for = '2s'\nrejoins_in = '1s'\n{service}\n\
         [profile]\nduration = '10s'\ncalm = '4s'\nonly_faults = ['pause']\n\
         faults.pause = {{ every = '5s', lasts = ['3s', '5s'] }}\n"
    );
    workdir.write("reprise.toml", &description);
}

#[test]
fn an_outage_during_a_fault_is_found_shrunk_explained_and_verified() {
    let workdir = Workdir::new();
    compile_source(&workdir, include_str!("service.c"), &["-w", "-O1", "-o", "echo"]);
    describe(&workdir, "env.BUG = 'yes'", "");
    let hunt = run(&workdir, 1, "hunt --seeds 0..20 --first --jobs 1");
    let found = &list(&hunt["findings"])[0];
    assert_eq!(text(&found["symptom"]), "service stops for too long after a failure");
    assert_eq!((text(&found["property"]), number(&found["faults_after"])), ("availability", 1));
    let id = text(&found["id"]);
    let explained = workdir.run(&format!("explain {id}")).text(1).to_string();
    assert!(explained.contains("without those faults"), "{explained}");

    describe(&workdir, "", "");
    assert_eq!(run(&workdir, 0, &format!("verify {id}"))["verdict"], "fixed");
    run(&workdir, 0, "hunt --seeds 0..20 --jobs 1");

    describe(&workdir, "", "faulty_nodes = 2");
    assert!(text(&run(&workdir, 2, "hunt --seeds 0..1")["error"]).contains("faulty_nodes"));
}

//! `verify` takes no looser check for a fix, though executables carry no source.

use crate::workdir::text;
use crate::{first_finding, run, workdir_with};

#[test]
fn a_client_that_only_demands_less_is_no_fix() {
    let client =
        "[[client]]\nprogram = '/bin/sh'\nargs = ['-c', '[ 5 -lt $LIMIT ]']\nenv.LIMIT = '3'";
    let workdir = workdir_with(client);
    let id = first_finding(&workdir, 1)["id"].take();
    workdir.write("reprise.toml", &workdir.read("reprise.toml").replace("'3'", "'9'"));

    let verify = format!("verify {} --seeds 0 --variations 64 -j2", text(&id));
    assert_eq!(run(&workdir, 3, &verify)["same_conduct"], true);
    assert_eq!(run(&workdir, 0, &format!("{verify} --trust-check"))["verdict"], "fixed");
}

//! What machines have in common: folders, Unix sockets, addresses and names.

use crate::workdir::{Workdir, list, number, text};
use crate::{compile_source, run};
use serde_json::{Value, json};

const HUNT: &str = "hunt --seeds 0..8 --jobs 1 --no-shrink";
const SHARED: &str = "shared.'/both' = 'both'";

pub fn compile(workdir: &Workdir, output: &str) {
    compile_source(workdir, include_str!("neighbours.c"), &["-w", "-o", output]);
}

fn machine(kind: &str, words: &str, keys: &str) -> String {
    let args = json!(Vec::from_iter(words.split(' ')));
    format!("[[{kind}]]\nprogram = './guest'\nargs = {args}\n{keys}\n")
}

/// It runs a script, of which each line must succeed, and then stays up.
fn scripted(kind: &str, script: &str, keys: &str) -> String {
    let checked = format!("set -e; trap 'kill -ABRT $$' EXIT\n{script}\nexec /guest idle");
    format!("[[{kind}]]\nprogram = 'sh'\nargs = {}\n{keys}\n", json!(["-c", checked]))
}

/// A system that one kind of fault strikes often.
fn system(fault: &str, machines: &[String]) -> Workdir {
    let workdir = Workdir::new();
    compile(&workdir, "guest");
    let profile = format!(
        "[profile]\nduration = '4s'\ncalm = '6s'\nonly_faults = ['{fault}']\n\
         faults.{fault} = {{ percent = 100, every = '700ms', lasts = '200ms' }}"
    );
    let top = "read_only.'/guest' = 'guest'\nrecover_within = '8s'";
    workdir.write("reprise.toml", &format!("{top}\n{}{profile}", machines.concat()));
    workdir
}

#[track_caller]
fn finding(workdir: &Workdir) -> Value {
    list(&run(workdir, 1, HUNT)["findings"])[0].clone()
}

#[test]
fn a_node_loses_its_unsynced_writes_to_a_shared_folder_only_with_its_power() {
    let appending = |fault, how: &str| {
        let reader = scripted("client", "until test -s /both/log; do sleep 0.1; done", SHARED);
        system(fault, &[machine("node", &format!("{how} /both/log"), SHARED), reader])
    };
    run(&appending("crash", "append"), 0, HUNT);
    run(&appending("power_loss", "sync"), 0, HUNT);
    assert_eq!(finding(&appending("power_loss", "append"))["property"], "program_crash");
}

#[test]
fn a_machine_that_stays_up_loses_nothing_to_anothers_power_loss() {
    let machines =
        [machine("node", "sync /both/a", SHARED), machine("client", "append /both/b", SHARED)];
    run(&system("power_loss", &machines), 0, HUNT);
}

#[test]
fn each_of_the_nodes_that_write_to_one_folder_can_lose_its_writes() {
    let appending = |first: &str, second: &str| {
        let words = [format!("{first} /both/a"), format!("{second} /both/b")];
        system("power_loss", &words.map(|words| machine("node", &words, SHARED)))
    };
    run(&appending("sync", "sync"), 0, HUNT);
    for workdir in [appending("append", "sync"), appending("sync", "append")] {
        run(&workdir, 1, "hunt --seeds 0..40 --jobs 1 --no-shrink --first");
    }
    let workdir = appending("sync", "sync");
    workdir.write("reprise.toml", &format!("damaged_disks = 1\n{}", workdir.read("reprise.toml")));
    assert!(text(&run(&workdir, 2, "build")["error"]).contains("several nodes can write to both"));
}

#[test]
fn a_shared_folder_behaves_as_a_mount() {
    let writer = "test \"$(cat /out/given)\" = first; exec 3>>/out/given; sleep 1; echo second >&3
        mkdir /out/inner/made; echo 1 >/out/inner/made/a; mv /out/inner/made/a /out/inner/b
        echo kept >/out/gone; sleep 2; rm /out/gone /out/old
        if rmdir /out/inner || mv /out /elsewhere || ln /out/given /data/link; then false; fi
        echo >/out/done";
    let reader = "exec 3</in/given; sleep 2; exec 4</in/gone; sleep 2
        test \"$(cat <&3 | tail -1) $(cat <&4) $(cat /only/b) $(echo /in/*)\" = \
            'second kept 1 /in/done /in/given /in/inner'
        if (echo >/in/new) || (echo >>/in/given) || rm /in/done || mkdir /in/d; then false; fi
        echo >/only/new; test -e /in/inner/new";
    let mounts = "shared = { '/in' = './folder', '/only' = './folder/inner' }\nread_only = ['/in']";
    let machines = [
        scripted("node", writer, "shared.'/out' = './folder'"),
        scripted("client", reader, mounts),
    ];
    let workdir = system("partition", &machines);
    crate::roots::shell(&workdir, "mkdir folder; echo first >folder/given; touch folder/old");
    run(&workdir, 0, "replay 1");
    assert_eq!(workdir.read("folder/given"), "first\n");
}

#[test]
fn locks_and_mappings_hold_between_machines_and_a_crash_frees_its_locks() {
    for how in ["flock", "fcntl"] {
        let counter = |kind| machine(kind, &format!("count /both/n {how}"), SHARED);
        let workdir = system("crash", &[counter("node"), counter("node"), counter("client")]);
        run(&workdir, 0, "hunt --seeds 0..3 --jobs 1 --no-shrink");
    }
}

#[test]
fn a_unix_socket_in_a_shared_folder_knows_no_network_and_ends_with_its_machine() {
    let asking = |fault, how: &str, address: &str| {
        let server = format!("serve {}", address.replace("n0", "0.0.0.0"));
        let wait = format!("sleep 0.1; exec /guest {how} {address} n0");
        system(fault, &[machine("node", &server, SHARED), scripted("node", &wait, SHARED)])
    };
    run(&asking("partition", "strictly", "/both/socket"), 0, HUNT);
    let workdir = asking("partition", "strictly", "n0:80");
    workdir.write("reprise.toml", &workdir.read("reprise.toml").replace("200ms", "2s"));
    run(&workdir, 1, HUNT);
    let workdir = asking("partition", "strictly", "/both/socket");
    workdir.write("reprise.toml", &workdir.read("reprise.toml").replace("200ms", "2s"));
    run(&workdir, 0, HUNT);
    for fault in ["crash", "power_loss"] {
        run(&asking(fault, "patiently", "/both/socket"), 0, HUNT);
    }
}

#[test]
fn machines_have_the_addresses_that_they_are_given() {
    let machines = [
        machine("node", "serve {address}:80", "address = '192.168.7.1{index}'"),
        scripted("client", "exec /guest ask 192.168.7.10:80 'n0 192.168.7.2 192.168.7.10'", ""),
        scripted(
            "client",
            "exec /guest ask own:80 'n0 172.16.0.9 '",
            "address = '172.16.0.9'\nhosts.own = 'n0'",
        ),
    ];
    let workdir = system("power_loss", &machines);
    run(&workdir, 0, "replay 1");
    let file = workdir.read("reprise.toml");
    for (from, to, naming) in [
        ("'172.16.0.9'", "'192.168.7.10'", "n0 has the address 192.168.7.10 too"),
        ("'172.16.0.9'", "'127.0.0.2'", "is no address for a machine"),
        ("own = 'n0'", "own = 'n7'", "is no address and no machine"),
        ("recover_within", "subnet = '10.0.0.0'\nrecover_within", "is no subnet"),
    ] {
        workdir.write("reprise.toml", &file.replace(from, to));
        let error = run(&workdir, 2, "build")["error"].take();
        assert!(text(&error).contains(naming), "{error}");
    }
}

#[test]
fn a_client_that_remembers_an_address_is_found_once_that_can_change() {
    let asking = |how: &str, keys| {
        let client = machine("client", &format!("{how} n0:80"), "");
        system("power_loss", &[machine("node", "serve {address}:80", keys), client])
    };
    run(&asking("remember", ""), 0, HUNT);
    run(&asking("ask", "changes_address = true"), 0, HUNT);
    assert_eq!(finding(&asking("remember", "changes_address = true"))["property"], "liveness");
}

#[test]
fn a_system_can_have_32_machines() {
    let machines = [
        machine("node", "serve 0.0.0.0:80", "count = 30"),
        machine("client", "ask n29:80 10.0.0.30", ""),
        machine("client", "ask 127.0.10.18:80 n17", ""),
    ];
    let workdir = system("crash", &machines);
    let file = workdir.read("reprise.toml").replace("only_faults = ['crash']", "");
    workdir.write("reprise.toml", &file);
    run(&workdir, 0, "hunt --guided --runs 30 --jobs 1");
    let mut plan = run(&workdir, 0, "plan 0");
    plan["faults"] = json!([{ "at": "1s", "target": { "nodes": [29] }, "do": "power_loss" }]);
    workdir.write("plan.json", &plan.to_string());
    assert_eq!(run(&workdir, 0, "replay plan.json")["stats"]["crashes"], 1);
    workdir.write("reprise.toml", &file.replace("count = 30", "count = 31"));
    assert!(text(&run(&workdir, 2, "build")["error"]).contains("can have 32"));
}

#[test]
fn no_fault_strikes_between_a_pause_and_its_end_but_some_do_afterwards() {
    let counting = |control: &str| {
        let script = format!(
            "{control} --pause; sleep 0.3; before=$(cat /both/starts); sleep 2
            test \"$before\" = \"$(cat /both/starts)\"; {control} --unpause"
        );
        let node = scripted("node", "echo x >>/both/starts", SHARED);
        system("crash", &[node, scripted("client", &script, SHARED)])
    };
    let workdir = counting("$ANTITHESIS_FAULT_CONTROL");
    run(&workdir, 0, HUNT);
    let mut plan = run(&workdir, 0, "plan 0");
    let crash = |at| json!({ "at": at, "lasts": "1ms", "target": "all", "do": "crash" });
    plan["faults"] = json!(["1s", "2s", "3s"].map(crash));
    workdir.write("plan.json", &plan.to_string());
    assert_eq!(number(&run(&workdir, 0, "replay plan.json")["stats"]["crashes"]), 1);
    run(&counting("true"), 1, HUNT);
}

#[test]
fn no_fault_strikes_a_spared_node_and_it_serves_the_final_commands() {
    let machines = |keys| {
        [
            scripted(
                "node",
                "exec /guest serve 0.0.0.0:80",
                &format!("hostname = 'helper'\n{keys}"),
            ),
            machine("node", "idle", ""),
            scripted("client", "sleep 0.5; exec /guest strictly helper:80", ""),
            "[[finally]]\nprogram = 'sh'\nargs = ['-c', '/usr/lib/reprise/probe 10.0.0.2 80 /']\n"
                .into(),
        ]
    };
    run(&system("crash", &machines("faults = false")), 0, HUNT);
    let mut struck = machines("");
    struck[3].clear();
    run(&system("crash", &struck), 1, HUNT);
}

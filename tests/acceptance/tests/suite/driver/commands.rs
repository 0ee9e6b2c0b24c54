//! The commands, JSON fields and exit statuses that scripts depend on.

use crate::support::*;
use regex::Regex;

#[test]
fn each_command_prints_its_fields_and_exits_with_1_just_when_it_finds_a_failure() {
    isolated(|t| {
        let (clean, buggy) = (t.build(Build::Clean), t.build(Build::Common));
        let passed = t.reprise(0, format!("hunt {clean} --seeds=0..300 -j2"));
        assert_fields(&passed, HUNT_FIELDS);
        assert_same(&passed, &json!({"seeds_checked": 300, "findings": []}));
        let hunt = t.reprise(1, format!("hunt {buggy} --seeds=0..300 -j2"));
        let [finding] = hunt["findings"].list() else { panic!("{}", hunt["findings"]) };
        let shrunk = "plan:string faults_before:count faults_after:count";
        assert_fields(finding, shrunk);
        assert_fields(finding, "id:string kind:string property:string seeds:count label:string");
        assert_fields(finding, "example_seed:string minimal:flag symptoms:list");
        assert_fields(
            &finding["symptoms"][0],
            "property:string symptom:string seeds:count plan:string",
        );
        let [id, seed, plan] = ["id", "example_seed", "plan"].map(|field| finding[field].text());
        assert_eq!(finding["faults_after"], read_json(plan)["faults"].list().len());
        let whole = t.reprise(0, format!("plan {seed} {buggy}"));
        assert_eq!(finding["faults_before"], whole["faults"].list().len());

        let failing = failing(t, hunt["campaign"].text(), "state");
        let distinct = failing.iter().collect::<BTreeSet<_>>().len();
        assert_eq!(
            [&finding["seeds"], &hunt["seeds_failed"]],
            [distinct, failing.len()].map(Value::from).each_ref()
        );
        assert_eq!(distinct, failing.len());
        assert_eq!(t.reprise(0, format!("seeds --finding={id}"))["failing"], json!(failing));
        for seed in 0..60 {
            let fails = failing.contains(&seed.to_string());
            let run = t.reprise(fails.into(), format!("replay {seed} {buggy}"));
            assert_fields(
                &run,
                "build_id:string trace_hash:string simulated_seconds:real stats:object",
            );
            assert_eq!(run["violation"].is_null(), !fails);
        }
        assert_fields(&t.reprise(1, format!("shrink {seed} {buggy} -j2")), shrunk);
        for subject in [id.into(), format!("{seed} {buggy}"), format!("{plan} {buggy}")] {
            assert_eq!(
                t.reprise(1, format!("replay {subject}"))["violation"]["property"],
                "unique"
            );
            assert_fields(&t.reprise(1, format!("explain {subject} -j2")), "report:object");
        }
        for words in [
            &format!("shrink {seed} {clean}"),
            &format!("explain {seed} {clean}"),
            "findings",
            "campaigns",
            "report",
        ] {
            t.reprise(0, words);
        }
        let report = t.reprise(0, format!("report {}", hunt["campaign"]));
        for (field, _) in HUNT_FIELDS.split(' ').flat_map(|it| it.split_once(':')) {
            assert_eq!(report[field], hunt[field]);
        }
        t.reprise(125, "replay F-000000 --bisect");
    });
}

#[test]
fn seeds_have_64_bits_in_decimal_or_hex_and_a_range_leaves_out_its_end() {
    isolated(|t| {
        let buggy = t.build(Build::Common);
        together([(1 << 32) - 20, (1 << 53) - 20, (1 << 63) - 20, u64::MAX - 40], |first| {
            let hunt = t.reprise(1, format!("hunt {buggy} --seeds={first:#x}..{} -j2", first + 40));
            assert_eq!(hunt["seeds_checked"], 40);
            let seeds = (first..first + 40).map(|seed| seed.to_string());
            let replayed =
                seeds.filter(|seed| t.try_reprise(format!("replay {seed} {buggy}")).0 != 0);
            assert_eq!(failing(t, hunt["campaign"].text(), "state"), replayed.collect::<Vec<_>>());
        });
        let hash =
            |seed| t.try_reprise(format!("replay {seed} {buggy}")).1["trace_hash"].to_string();
        let mut hashes = BTreeSet::new();
        for seed in [5, (1 << 32) + 5, (1 << 63) + 5, u64::MAX] {
            assert_eq!(hash(format!("{seed:#x}")), hash(seed.to_string()));
            assert!(hashes.insert(hash(seed.to_string())));
        }
    });
}

#[test]
fn limits_and_signals_end_a_hunt_and_cpu_seconds_is_the_kernels_count() {
    isolated(|t| {
        let endless = |build| format!("hunt {} --seeds=0..1000000000 -j2", t.build(build));
        let hunt = t.reprise(1, endless(Build::Common) + " --first");
        let [first] = hunt["findings"].list() else { panic!("{hunt}") };
        assert!(first["faults_after"].count() < first["faults_before"].count());
        t.reprise(0, endless(Build::Clean) + " --seconds=1");
        let time = r#"bash -c 'TIMEFORMAT="%U %S"; time "$@"' -"#;
        let timed = t.start_reprise(time, endless(Build::Clean) + " --budget=4");
        let said = timed.answer(0)["cpu_seconds"].as_f64().unwrap();
        let used: f64 =
            timed.stderr().split_whitespace().rev().take(2).flat_map(str::parse::<f64>).sum();
        assert!((4.0..=5.0).contains(&said), "a budget of 4 s used {said}");
        assert!((said - used).abs() <= 0.1 * used, "it says {said}, and the kernel {used}");
        for signal in [Signal::INT, Signal::TERM] {
            let state = format!(" --state=signal{}", signal.as_raw());
            let hunt = t.start_reprise("", endless(Build::Common) + &state);
            let has_failed =
                || t.try_reprise(format!("report {state}")).1["findings"][0].is_object();
            wait_until("a failure", TIMEOUT, has_failed);
            hunt.signal(signal);
            assert_eq!(hunt.answer(1)["status"], "stopped");
        }
    });
}

#[test]
fn a_profile_is_obeyed_stored_and_named_in_the_replay_command() {
    isolated(|t| {
        let buggy = t.build(Build::Common);
        let words = format!("hunt {buggy} --seeds=0..200 -j2 --profile=p.toml");
        for (kinds, status) in [(&["crash", "pause"][..], 0), (&["power_loss"], 1), (&[], 0)] {
            t.file("p.toml", format!("only_faults = {kinds:?}"));
            let hunt = t.reprise(status, &words);
            let fired = hunt["coverage"]["faults"].list().iter().filter(|it| it["total"] != 0);
            let fired: BTreeSet<_> = fired.map(|it| it["name"].text()).collect();
            assert_eq!(Vec::from_iter(fired), kinds);
            assert!(hunt["never_fired"]["probes"].list().contains(&json!("boot.never")));
        }
        t.file("p.toml", "only_faults = ['power_loss']\nduration = '7s'");
        t.reprise(1, &words);
        let seed = &failing(t, "", "state")[0];
        let wanted = t.reprise(1, format!("replay {seed} {buggy} --profile=p.toml"));
        fs::remove_file("p.toml").unwrap();
        let listing = t.run("reprise seeds --state=state 2>&1");
        let command = Regex::new("reprise replay .*").unwrap().find(&listing).unwrap().as_str();
        let again = t.start(command.replace("SEED", seed) + " --json").answer(1);
        assert_eq!(again["trace_hash"], wanted["trace_hash"]);
    });
}

#[test]
fn init_overwrites_none_of_the_files_that_it_would_write() {
    isolated(|t| {
        t.reprise(0, "init fresh");
        for (number, name) in t.run("find fresh -type f -printf '%P\\n'").lines().enumerate() {
            let file = format!("holds{number}/{name}");
            t.run(format!("install -D {} {file}", t.file("mine", "mine")));
            t.try_reprise(format!("init holds{number}"));
            assert_eq!(read(file), if name == ".gitignore" { "mine\n.reprise/\n" } else { "mine" });
        }
    });
}

/// Adds the `--help` of a command, and of all its subcommands.
fn collect_help(t: &Case, command: String, all: &mut BTreeMap<String, String>) {
    let help = t.run(format!("{command} --help"));
    let listed = help.split_once("Commands:\n").map_or("", |it| it.1).lines();
    for line in listed.take_while(|line| !line.is_empty()).filter(|it| !it.starts_with("   ")) {
        match line.split_whitespace().next().unwrap() {
            "help" => {}
            name => collect_help(t, format!("{command} {name}"), all),
        }
    }
    all.insert(command, help);
}

#[test]
fn every_flag_that_the_documents_name_exists() {
    isolated(|t| {
        let mut known = BTreeMap::new();
        ["reprise", "chainkv"].into_iter().for_each(|it| collect_help(t, it.into(), &mut known));
        let commands = Regex::new(r"(?m)(?:^|[`$ ])((?:reprise|chainkv) [a-z][^`#\n]*)").unwrap();
        let (flags, mut missing) = (Regex::new(r" \[?(--[a-z-]+)").unwrap(), Vec::new());
        for page in t.run("-C \"$ROOT\" find README.md zoo/README.md docs -name '*.md'").lines() {
            for (_, [line]) in
                commands.captures_iter(&read(format!("{ROOT}/{page}"))).map(|it| it.extract())
            {
                let begins = |name: &&String| format!("{line} ").starts_with(&format!("{name} "));
                let command = known.keys().rfind(begins).unwrap();
                for flag in flags.captures_iter(line).filter(|_| command.contains(' ')) {
                    if !known[command].contains(&flag[1]) {
                        missing.push(format!("{page}: {command} {}", &flag[1]));
                    }
                }
            }
        }
        assert_eq!(missing, [""; 0]);
    });
}

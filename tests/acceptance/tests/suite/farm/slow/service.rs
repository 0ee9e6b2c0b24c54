//! The verdicts that a farm gives, the order in which it works, and its watch on itself.

use super::lab::*;
use crate::support::*;
use acceptance::farm::record::now;

/// Each gives the same exit status and kinds of finding on a farm as in a local hunt.
fn assert_defects_are_judged_alike(is_chosen: fn(&str) -> bool) {
    isolated(|t| {
        let lab = Lab::new(t);
        let _processes = [lab.serve("", QUICK), lab.work("", "a", ADDRESS, 1)];
        let source = read(format!("{ROOT}/tests/testbed/src/defects.rs"));
        let names = source.split_once("= by_name! {").unwrap().1.split_once("};").unwrap().0;
        // The rest of the second list takes too long for 2,000 seeds.
        let names = names.split_whitespace().chain(["compute_for_a_while"]);
        let names = Vec::from_iter(names.filter(|it| is_chosen(it)));
        assert!(!names.is_empty());
        let verdict = |hunt: &Process, seconds| {
            hunt.wait_within(seconds);
            let (status, answer) = hunt.outcome();
            assert!(status < 2, "{answer}");
            (status, json!(BTreeSet::from_iter(answer["findings"].each("kind"))))
        };
        for name in names {
            // Some leaks show only now and then.
            let seeds = if name.starts_with("die_") { "2..3" } else { "0..2000" };
            let build = dice(t, &format!("{name}=1"));
            let words = format!("hunt {build} --seeds={seeds} --first --no-shrink");
            let there = lab.start("user", &words);
            let here = t.start_reprise("", format!("{words} -j1 --state=local/alone"));
            assert_eq!(verdict(&here, 1200), verdict(&there, 90), "{name}");
            fs::remove_dir_all("local").unwrap();
        }
    });
}

#[test]
fn each_leak_of_the_testbed_is_judged_as_in_a_local_hunt() {
    assert_defects_are_judged_alike(|name| name.starts_with("leak_"));
}

#[test]
fn so_is_each_of_its_other_defects() {
    assert_defects_are_judged_alike(|name| !name.starts_with("leak_"));
}

#[test]
fn a_program_fails_the_same_seeds_on_a_farm_and_neither_reads_nor_makes_a_real_file() {
    isolated(|t| {
        t.run("mkdir --mode=777 outside");
        t.file("outside/secret", "secret");
        t.run(format!(
            "cc -O1 -g -w -o escaper {}",
            t.file("escaper.c", include_str!("escaper.c"))
        ));
        let paths = ["generated", "plain", "secret"].map(|it| t.directory.join("outside").join(it));
        let profile = "duration = \"20s\"\ncalm = \"4s\"\nonly_faults = [\"crash\"]";
        let node = format!("program = \"./escaper\"\nargs = {}", json!(paths));
        t.file("reprise.toml", format!("[[node]]\n{node}\n[profile]\n{profile}"));
        let (checkout, lab) = ("REPRISE_CHECKOUT=\"$ROOT\"", Lab::new(t));
        let words = "hunt --system=reprise.toml --seeds=0..40 --no-shrink";
        let here = t.start_reprise(checkout, format!("{words} -j2")).answer(1);
        let _processes = [lab.serve("", QUICK), lab.work("", "a", ADDRESS, 1)];
        let there = t.start_reprise(
            &format!("{checkout} REPRISE_TOKEN={}", lab.tokens["user"]),
            format!("{words} --farm=http://{ADDRESS} --state=user"),
        );
        there.wait_within(300);
        let found = &there.answer(1)["findings"];
        assert!(matches!(found.each("symptom")[..], [it] if it.starts_with("SIGABRT")), "{found}");
        let wanted = failing(t, here["campaign"].text(), "state");
        assert_eq!(lab.get("campaigns/farm-1/failing"), json!(wanted));
        assert_eq!(t.run("ls -A outside"), "secret\n");
    });
}

fn seconds(duration: &Value) -> f64 {
    duration["secs"].count() as f64 + duration["nanos"].count() as f64 / 1e9
}

fn is_of_seeds(assignment: &Value) -> bool {
    assignment["task"].get("seeds").is_some()
}

/// The median time of the later half of a worker's leases of seeds. The first ones are short.
fn usual_lease(link: &Link) -> f64 {
    let pieces = Vec::from_iter(link.exchanges().into_iter().flat_map(|it| it.pieces));
    let time = |lease: Value| -> f64 {
        let own = pieces.iter().filter(|it| it["lease"] == lease["lease"]);
        own.map(|it| seconds(&it["batch"]["tally"]["totals"]["elapsed"])).sum()
    };
    let mut times = Vec::from_iter(link.assignments().into_iter().filter(is_of_seeds).map(time));
    let mut later = times.split_off(times.len() / 2);
    later.sort_by(f64::total_cmp);
    f64::midpoint(later[(later.len() - 1) / 2], later[later.len() / 2])
}

#[test]
fn a_busy_users_first_seed_and_shrinking_go_before_a_colleagues_seeds_and_preempt_nothing() {
    isolated(|t| {
        let (lab, link) = (Lab::new(t), Link::open());
        let _processes = [lab.serve("", "--canary-every=0"), lab.work("", "a", &link.address, 2)];
        let submit = |user, settings| {
            lab.start(user, format!("hunt {} --blind {ENDLESS} --detach", dice(t, settings)))
                .answer(0)
        };
        submit("user", "pace=20");
        wait_until("40 core-seconds", 400, || seconds(&lab.get("campaigns/farm-1")["cpu"]) > 40.0);
        lab.ask(0, "farm cancel farm-1");
        let usual = usual_lease(&link);
        assert!((2.0..=8.0).contains(&usual), "a lease takes {usual:.1} s");
        submit("other", "pace=20");
        wait_until("results", 60, || lab.get("campaigns/farm-2")["seeds_checked"].count() > 100);

        let assert_goes_first = |what, since: f64, is_it: fn(&Value) -> bool| {
            let asked = |it: &Value| it["asked"].as_f64().unwrap();
            let until = asked(&wait_for(what, 120, || link.assignments().into_iter().find(is_it)));
            let is_ahead = |it: &Value| is_of_seeds(it) && (since..until).contains(&asked(it));
            assert!(!link.assignments().iter().any(is_ahead), "seeds went before {what}");
        };
        submit("user", "common_below=1000000");
        assert_goes_first("the first seed", now(), |it| it["campaign"] == "farm-3");
        wait_until("a failure", 60, || !lab.get("campaigns/farm-3/failing").list().is_empty());
        // Failures are grouped in the background, a few times a second.
        assert_goes_first("shrinking", now() + 1.0, |it| it["task"].get("shrink").is_some());

        let colleagues = link.assignments().into_iter().filter(|it| it["campaign"] == "farm-2");
        let mut unfinished = Vec::from_iter(colleagues.map(|it| it["lease"].clone()));
        assert!(!unfinished.is_empty());
        for Exchange { pieces, reply, .. } in link.exchanges() {
            unfinished
                .retain(|id| pieces.iter().all(|it| it["lease"] != *id || it["end"].is_null()));
            let withdrawn = reply["withdrawn"].list();
            assert!(!withdrawn.iter().any(|it| unfinished.contains(it)), "a lease was pre-empted");
        }
    });
}

#[test]
fn a_canary_whose_failure_never_arrives_shows_on_the_dashboard_and_in_the_alerts_metric() {
    isolated(|t| {
        let (lab, link) = (Lab::new(t), Link::that_breaks_at_a_failure());
        // A canary that came before the end of this hunt would cut off its only worker.
        let coordinator = lab.serve("", "--canary-every=0");
        let _worker = lab.work("", "a", &link.address, 1);
        lab.pass("user", format!("hunt {} --blind --seeds=0..20", dice(t, "")));
        drop(coordinator);
        let _coordinator = lab.serve(&fake_clock(), "--canary-every=5");
        link.await_cut();
        replace_file("clock", "+6m");
        let is_shown = || lab.page("metrics").contains("\nreprise_farm_canary_healthy 0");
        wait_until("the metric to show it", 30, is_shown);

        let (config, url) = (ureq::Agent::config_builder(), format!("http://{ADDRESS}/"));
        let browser = config.proxy(None).max_redirects(0).build().new_agent();
        let welcome = browser.post(&url).send_form([("token", &lab.tokens["user"])]).unwrap();
        let cookie = welcome.headers()["set-cookie"].to_str().unwrap().split(';').next().unwrap();
        let mut page = browser.get(&url).header("cookie", cookie).call().unwrap();
        assert!(page.body_mut().read_to_string().unwrap().contains("has not produced its finding"));
    });
}

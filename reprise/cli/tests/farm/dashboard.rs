//! The dashboard, in a real browser.

use crate::cluster::Cluster;
use crate::workdir::{BUGGY, list, text, wait_until};
use reprise_browser::Browser;
use reprise_campaign::Goal;
use reprise_driver::runner::{BuildCache, Runner};
use reprise_farm::api::{
    Client, End, Exchange, Key, Lines, Piece, Priority, Submission, Task, Untested,
};
use reprise_plan::Seed;

on_both_databases! {
    a_reader_signs_in_and_follows_a_finding_to_its_diagram,
    what_a_build_or_a_worker_says_cannot_act_in_the_dashboard,
}

const PICTURES: &str = env!("CARGO_TARGET_TMPDIR");

pub fn sign_in(browser: &mut Browser, token: &str) {
    browser.click("#token");
    browser.type_in(token);
    browser.follow("main button");
}

/// The status and text of an answer, as a script on the dashboard's origin would get them.
fn fetch(browser: &mut Browser, cluster: &Cluster, path: &str, token: &str) -> String {
    // The dashboard's own pages may fetch nothing.
    browser.visit(&format!("{}/healthz", cluster.url));
    let script = format!(
        "fetch({path:?}, {{headers: {token:?} ? {{authorization: 'Bearer {token}'}} : {{}}}})
            .then(async (answer) => answer.status + ' ' + await answer.text())"
    );
    text(&browser.eval(&script)).into()
}

fn assert_agrees_on_what_was_never_hit(browser: &mut Browser, summary: &serde_json::Value) {
    let never = ["probes", "buggify_sites", "faults"].map(|it| list(&summary["never_fired"][it]));
    let never: Vec<_> = never.into_iter().flatten().map(text).collect();
    assert!(!never.is_empty());
    assert_eq!(never.len() as u64, browser.count("#never li"));
    assert!(never.iter().all(|name| browser.text("#never").contains(name)));
}

#[test]
fn what_only_short_runs_have_hit_is_hit_on_the_dashboard_too() {
    let (cluster, mut browser) = (Cluster::on_sqlite(), Browser::start());
    let _worker = cluster.work("east");
    let summary = cluster.json(0, "hunt --build CLEAN --guided --seeds 0..2");
    browser.visit(&format!("{}/campaigns/{}", cluster.url, text(&summary["campaign"])));
    sign_in(&mut browser, &cluster.token);
    assert_agrees_on_what_was_never_hit(&mut browser, &summary);
    assert!(browser.text("#faults").contains("only in short runs"));
    browser.screenshot(PICTURES, "dashboard-short-runs");
}

#[test]
fn a_branch_shows_no_count_of_findings_until_its_latest_build_has_been_run() {
    let (cluster, mut browser) = (Cluster::on_sqlite(), Browser::start());
    let status = || {
        let mut status = cluster.workdir.command(&format!("farm status --farm {}", cluster.url));
        let output = status.env("REPRISE_TOKEN", &cluster.token).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    cluster.json(0, "hunt --build CLEAN --follow --branch main --commit aaaaaaa --budget 1");
    wait_until(|| status().contains("not tested yet"));
    browser.visit(&cluster.url);
    sign_in(&mut browser, &cluster.token);
    assert_eq!(browser.text("#branches .badge"), "not tested yet");
    browser.screenshot(PICTURES, "dashboard-untested");
    let metrics = fetch(&mut browser, &cluster, "/metrics", &cluster.token);
    assert!(!metrics.contains("findings_open{"), "{metrics}");

    let _worker = cluster.work("east");
    wait_until(|| status().contains("with 0 open findings after"));
    wait_until(|| {
        browser.visit(&cluster.url);
        browser.count("#branches .badge") == 0
    });
}

fn a_reader_signs_in_and_follows_a_finding_to_its_diagram(cluster: Cluster) {
    let _worker = cluster.work("east");
    let summary = cluster.json(1, "hunt --build BUGGY --seeds 0..100");
    let (name, id) = (text(&summary["campaign"]), text(&summary["findings"][0]["id"]));
    let client = Client::new(&cluster.url, &cluster.token, None).unwrap();
    wait_until(|| client.results(name.parse().unwrap()).unwrap().findings[0].has_diagram);
    let number: reprise_farm::api::FarmId = name.parse().unwrap();
    let diagram = format!("/campaigns/{number}/findings/{id}/diagram");

    let mut browser = Browser::start();
    for path in ["/", &format!("/campaigns/{name}"), &diagram, "/metrics"] {
        let answer = fetch(&mut browser, &cluster, path, "");
        assert!(answer.starts_with("401") && !answer.contains(id), "{answer}");
    }
    browser.visit(&format!("{}/campaigns/{name}", cluster.url));
    sign_in(&mut browser, "guess");
    assert!(browser.text("[role=alert]").contains("unknown"));
    sign_in(&mut browser, &cluster.workdir.read("worker-token"));
    assert!(browser.text("[role=alert]").contains("worker's token"));

    // Signing in leads to the page that was asked for.
    sign_in(&mut browser, &cluster.token);
    assert!(browser.text("h1").starts_with(name));
    assert!(browser.text(".tiles").contains("100%"));
    assert_agrees_on_what_was_never_hit(&mut browser, &summary);
    assert_eq!(browser.text("#findings .badge"), "new");
    browser.screenshot(PICTURES, "dashboard-campaign");
    browser.follow("#findings a");
    assert!(browser.text("h1").contains(text(&summary["findings"][0]["property"])));
    assert_eq!(browser.eval("document.querySelector('iframe').getAttribute('src')"), diagram);
    browser.visit(&format!("{}{diagram}", cluster.url));
    assert!(browser.count("#diagram *") > 10);

    // The cookie is hidden from scripts, and opens only pages.
    assert!(fetch(&mut browser, &cluster, "/v1/overview", "").starts_with("401"));
    assert_eq!(browser.eval("document.cookie"), "");

    cluster.workdir.json(0, &format!("verify {id} --build CLEAN -j2"));
    cluster.json(0, "hunt --build CLEAN --seeds 0..20");
    wait_until(|| {
        browser.visit(&cluster.url);
        browser.text("#findings .badge") == "gone" && browser.count("#campaigns .badge.good") == 1
    });
    assert!(browser.text("#workers").contains("east"));
    let backgrounds = ["light", "dark"].map(|scheme| {
        browser.prefer(scheme);
        browser.screenshot(PICTURES, &format!("dashboard-{scheme}"));
        browser.eval("getComputedStyle(document.body).backgroundColor")
    });
    assert_ne!(backgrounds[0], backgrounds[1]);

    let metrics = fetch(&mut browser, &cluster, "/metrics", &cluster.token);
    assert!(metrics.contains("\nreprise_farm_workers 1"), "{metrics}");
    let alerts = include_str!("../../../../deploy/prometheus/alerts.yml");
    let names = alerts.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    // The canary has no figures until its first verdict.
    for name in names.filter(|it| it.starts_with("reprise_") && !it.contains("canary")) {
        assert!(metrics.contains(&format!("\n{name}")), "an alert needs {name}");
    }

    browser.visit(&format!("{}/campaigns/{name}", cluster.url));
    browser.follow("nav button");
    assert_eq!(browser.text("h1"), "Sign in");
    sign_in(&mut browser, &cluster.token);
    cluster
        .start_as(&cluster.make_token("operator", "admin"), "farm token revoke 1")
        .finish()
        .json(0);
    wait_until(|| {
        browser.visit(&cluster.url);
        browser.count("#token") == 1
    });
}

#[test]
fn with_no_database_pages_say_so_and_metrics_say_for_how_long() {
    let (mut cluster, mut browser) = (Cluster::on_postgres(), Browser::start());
    browser.visit(&cluster.url);
    sign_in(&mut browser, &cluster.token);
    cluster.server.as_mut().unwrap().crash();
    wait_until(|| {
        browser.visit(&cluster.url);
        browser.text("main").contains("the database is unavailable")
    });
    let metrics = fetch(&mut browser, &cluster, "/metrics", "guess");
    let numbers: Vec<_> = metrics.lines().filter(|line| line.starts_with("reprise_")).collect();
    assert!(matches!(numbers[..], [only] if only.contains("write_age_seconds")), "{metrics}");
}

const MARKUP: &str = r#""><img id=planted src=x onerror=alert(1)>"#;

/// Tries each way out of its frame, and tells whoever asks which of them worked.
const HOSTILE_DIAGRAM: &str = r#"<script>
    const ways = {
        parent: () => parent.document.title,
        cookie: () => document.cookie,
        storage: () => localStorage.length,
        fetch: () => fetch('/healthz', {mode: 'no-cors'}),
        leave: () => { if (top == self) throw 0; top.location = '/healthz' },
        window: () => open('/healthz').closed,
    };
    if (top == self) delete ways.parent;
    const tries = Object.entries(ways).map(([name, way]) => Promise.resolve().then(way).then(() => [name], () => []));
    var worked = Promise.all(tries).then((names) => names.flat());
    onmessage = async () => parent.postMessage(await worked, '*');
</script>"#;

fn what_a_build_or_a_worker_says_cannot_act_in_the_dashboard(cluster: Cluster) {
    let (name, id) = hunt_with_a_lying_worker(&cluster);
    let mut browser = Browser::start();
    browser.visit(&cluster.url);
    sign_in(&mut browser, &cluster.token);
    let finding = format!("/campaigns/{name}/findings/{id}");
    let unknown = format!("/campaigns/{name}/findings/{MARKUP}");
    for path in ["/", &format!("/campaigns/{name}"), &unknown, &finding] {
        wait_until(|| {
            browser.visit(&format!("{}{path}", cluster.url));
            browser.text("main").contains(MARKUP)
        });
        assert_eq!(browser.count("#planted"), 0, "{path}");
    }

    let ask = "new Promise((answer) => {
        onmessage = (message) => answer(message.data);
        setInterval(() => frames[0].postMessage('', '*'), 50) })";
    assert_eq!(browser.eval(ask).to_string(), "[]");
    // Opened by itself, it has no frame to confine it, and the header must.
    browser.visit(&format!("{}{finding}/diagram", cluster.url));
    assert_eq!(browser.eval("worked").to_string(), "[]");
}

/// Puts markup wherever a build or a worker can. Gives the campaign's name and its finding's.
fn hunt_with_a_lying_worker(cluster: &Cluster) -> (String, String) {
    let build = BuildCache::new(cluster.workdir.path("cache")).import(BUGGY.as_ref()).unwrap();
    let mut runner = Runner::new(&build);
    let mut catalog = runner.catalog().unwrap();
    catalog.system = MARKUP.into();
    for probe in &mut catalog.probes {
        (probe.name, probe.location) = (probe.name.clone() + MARKUP, MARKUP.into());
    }
    let user = Client::new(&cluster.url, &cluster.token, None).unwrap();
    let submission = Submission {
        key: Key::random(),
        build_id: user.upload(&std::fs::read(&*BUGGY).unwrap()).unwrap(),
        catalog: catalog.clone(),
        goal: Goal { shrink: false, ..Goal::new("0..100".parse().unwrap()) },
        priority: Priority::Normal,
        corpus: None,
        rechecks: Vec::new(),
        source: None,
        gate: None,
    };
    let campaign = user.submit(&submission).unwrap().id;

    let worker = Client::new(&cluster.url, &cluster.workdir.read("worker-token"), None).unwrap();
    let (key, name, machine) = (Key::random(), MARKUP.to_owned(), MARKUP.to_owned());
    let (holding, failures, builds, pieces) = Default::default();
    let mut exchange = Exchange {
        corpora: Default::default(),
        searches: Vec::new(),
        key,
        name,
        machine,
        cores: 1,
        want: 1,
        leaving: false,
        holding,
        waiting: Vec::new(),
        marks: Vec::new(),
        failures,
        builds,
        pieces,
    };
    let drawn = || user.results(campaign).unwrap().findings.into_iter().find(|it| it.has_diagram);
    wait_until(|| {
        let assignments = worker.exchange(&exchange).unwrap().assignments;
        exchange.holding = assignments.iter().map(|assignment| assignment.lease).collect();
        exchange.pieces.clear();
        for assignment in assignments {
            let mut piece = Piece { end: Some(End::Done), ..Piece::new(assignment.lease) };
            match assignment.task {
                Task::Seeds { seeds, .. } => {
                    for seed in seeds.numbers().map(Seed) {
                        let mut run = assignment.goal.check(&mut runner, seed).unwrap();
                        if let Some(failure) = &mut run.failure {
                            let texts =
                                [&mut failure.property, &mut failure.symptom, &mut failure.summary];
                            texts.into_iter().for_each(|text| *text = MARKUP.into());
                            piece
                                .plans
                                .insert(seed, assignment.goal.plan(&mut runner, seed).unwrap());
                        }
                        piece.batch.add(&catalog, seed, run);
                    }
                    piece
                        .plans
                        .retain(|seed, _| piece.batch.examples.values().any(|it| it.seed == *seed));
                }
                Task::Diagram(_) => piece.end = Some(End::Drawn(HOSTILE_DIAGRAM.into())),
                _ => {}
            }
            exchange.pieces.push(piece);
        }
        drawn().is_some()
    });
    (campaign.to_string(), drawn().unwrap().finding.id.0)
}

#[test]
fn a_campaign_shows_the_lines_that_it_reached_and_the_changed_ones_that_it_did_not() {
    let (cluster, mut browser) = (Cluster::on_sqlite(), Browser::start());
    let _worker = cluster.work("east");
    let hunt = cluster.json(0, "hunt --build CLEAN --seeds 0..3 -j2 --lcov lines.info");
    let (name, lcov) = (text(&hunt["campaign"]), cluster.workdir.read("lines.info"));
    let page = format!("{}/campaigns/{name}", cluster.url);
    browser.visit(&page);
    sign_in(&mut browser, &cluster.token);
    assert_eq!(browser.count("#lines td.wide"), lcov.matches("SF:").count() as u64);
    let reached = lcov.lines().filter(|it| it.starts_with("DA:") && it.ends_with(",1")).count();
    assert!(browser.text("#lines header span").starts_with(&format!("{reached} of ")));
    browser.screenshot(PICTURES, "dashboard-lines");

    let (unreached, without_code) = ([(MARKUP.into(), vec![3, 4, 5, 9])].into(), vec![]);
    let changed = Some(Untested { lines: 7, unreached, without_code });
    let lines = Lines { runs: 2, changed, ..Lines::default() };
    let upload = |token| Client::new(&cluster.url, token, None).unwrap().upload_lines(name, &lines);
    let colleague = cluster.make_token("colleague", "user");
    assert!(upload(&colleague).is_err() && upload(&cluster.token).is_ok());
    browser.visit(&page);
    let shown = browser.text("#changed");
    assert!([MARKUP, "3–5, 9", "4 of 7"].iter().all(|it| shown.contains(it)), "{shown}");
    assert_eq!(browser.count("#planted, #lines"), 0);
}

#[test]
fn a_detached_hunts_lines_are_measured_afterwards() {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    let name = cluster.detach("--build CLEAN --seeds 0..3");
    cluster.json(0, "hunt --resume");
    let report = cluster.json(0, "report --lcov lines.info");
    let lcov = cluster.workdir.read("lines.info");
    let reached =
        lcov.lines().filter(|line| line.starts_with("DA:") && line.ends_with(",1")).count();
    assert!(reached > 0 && report["lines"]["reached"] == reached);
    let on_farm = Client::new(&cluster.url, &cluster.token, None).unwrap().lines(&name).unwrap();
    assert_eq!(on_farm.unwrap().totals().unwrap().0, reached as u64);
}

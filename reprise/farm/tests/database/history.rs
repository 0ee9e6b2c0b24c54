//! A long history slows no page, metric or submission.

use crate::farm::*;
use reprise_farm::api::{Client, Filter, Listing, NewToken, Role};
use reprise_farm::coordinator::{Config, Coordinator, Tokens};
use reprise_farm::fixtures::{TestDatabase, fake, on_both_databases};
use std::time::{Duration, Instant};

on_both_databases!(every_finding_and_campaign_is_on_one_page);

mod slow {
    use super::a_year_of_history_slows_nothing;
    reprise_farm::fixtures::on_both_databases!(a_year_of_history_slows_nothing);
}

/// A farm that has had so many campaigns in a year, of 400 users. Every seventh is of main. Every
/// fourth has a finding, which mostly is one of 50 known bugs, and half of those are CI's.
fn with_history(database: TestDatabase, campaigns: u32) -> Farm {
    let mut farm = Farm::on(database);
    let failing = farm.submit_with("ann", "0..10", |it| it.catalog.probes.truncate(2));
    farm.finish(failing, &mut fake_workers(2, sevenths));
    let status = farm.status(failing);
    let id = farm.db.overview().unwrap().findings.remove(0).id;
    let numbers = format!(
        "WITH RECURSIVE numbers (n) AS (SELECT CAST(2 AS BIGINT) UNION ALL SELECT n + 1 FROM numbers WHERE n < {campaigns})"
    );
    let owner = "CASE n % 8 WHEN 0 THEN 'ci' ELSE 'user-' || (n / 8 % 400) END";
    let branch = "CASE n % 7 WHEN 0 THEN 'main' ELSE 'topic-' || (n / 5) END";
    let name = format!("'F-' || CASE n % 28 WHEN 4 THEN 100000 + n ELSE n * 50 / {campaigns} END");
    let time = format!(
        "({} - ({campaigns} - n) * {})",
        status.submitted * 1000,
        365 * 86_400_000 / u64::from(campaigns)
    );
    // A later field of the same name would be refused, so the earlier ones are renamed.
    let renamed = ["owner", "submitted", "finished", "findings", "seeds_failed"]
        .iter()
        .fold("substr(state, 2)".to_string(), |text, it| {
            format!(r#"replace({text}, '"{it}":', '"old_{it}":')"#)
        });
    farm.database.execute(&format!(
        r#"{numbers} INSERT INTO campaigns
               SELECT n, {owner}, 'key-' || n, build, system, goal, catalog, {branch}, '' FROM numbers, campaigns;
           {numbers} INSERT INTO progress
               SELECT n, -{time}, '{{"owner":"' || {owner} || '","submitted":' || {time} || ',"finished":' || {time}
                   || CASE n % 4 WHEN 0 THEN ',"findings":1,"seeds_failed":2' ELSE ',"findings":0,"seeds_failed":0' END
                   || ',"source":{{"branch":"' || {branch} || '","commit":{{"time":' || n || ',"id":"abcdef' || n
                   || '"}},"is_modified":false,"is_standing":false}},' || {renamed} FROM numbers, progress;
           {numbers} INSERT INTO findings
               SELECT n, {name}, place, system,
                   replace(replace(summary, '{id}', {name}), '"farm-1"', '"farm-' || n || '"'),
                   failure_type, seed, replace(finding, '{id}', {name}), members FROM numbers, findings WHERE n % 4 = 0;
           {numbers} INSERT INTO builds SELECT 'b' || n, 1000, {time}, {owner} FROM numbers WHERE n % 4 = 0;
           INSERT INTO untracked SELECT id, id, 1 FROM campaigns;
           UPDATE farm SET state = replace(state, '"campaigns":1,', '"campaigns":{campaigns},')"#
    ));
    while farm
        .database
        .text("SELECT CAST(count(*) AS TEXT) FROM (SELECT 1 FROM untracked LIMIT 1) AS any_left")
        != "0"
    {
        farm.db.track().unwrap();
    }
    farm
}

fn every_finding_and_campaign_is_on_one_page(database: TestDatabase) {
    let db = &with_history(database, 1000).db;
    let all = |page: &dyn Fn(&Filter) -> Listing<String>| {
        let (mut next, mut all) = (Some(String::new()), Vec::new());
        while let Some(from) = next {
            let Listing { items, next: after } = page(&Filter { from, ..Filter::default() });
            all.extend(items);
            next = after;
        }
        (all.len(), std::collections::BTreeSet::from_iter(all).len())
    };
    let campaigns = all(&|filter| {
        let page = db.history(filter).unwrap();
        Listing { items: page.items.iter().map(|it| it.name()).collect(), next: page.next }
    });
    let (listed, distinct) = all(&|filter| {
        let page = db.findings(filter).unwrap();
        let items = page.items.iter().map(|it| format!("{} {}", it.summary.id, it.branch));
        Listing { items: items.collect(), next: page.next }
    });
    assert_eq!((campaigns, listed), ((1000, 1000), distinct));
    let opened: u64 = db.trends(&Filter::default(), 400).unwrap().iter().map(|it| it.opened).sum();
    assert!(listed > 200 && listed as u64 == opened, "{listed} and {opened}");
}

fn a_year_of_history_slows_nothing(database: TestDatabase) {
    let began = Instant::now();
    let farm = with_history(database, 150_000);
    println!("{:>7.0?} to make the history, and to track it", began.elapsed());
    let token = NewToken::new("ci", Role::User);
    farm.db.create_token(&token).unwrap();
    let config =
        Config { listen: ([127, 0, 0, 1], 0).into(), ..Config::new(&farm.database.location()) };
    let coordinator = Coordinator::start(config).unwrap();
    let mut slow = Vec::new();
    // The first request counts too. The overview is cached for half a second.
    let mut time = |what: &str, limit: u64, request: &dyn Fn()| {
        let times = [(); 3].map(|()| {
            std::thread::sleep(Duration::from_millis(600));
            let began = Instant::now();
            request();
            began.elapsed()
        });
        println!("{times:>7.0?} {what}");
        slow.extend(times.iter().any(|it| it.as_millis() > limit.into()).then(|| what.to_string()));
    };
    for path in [
        "/",
        "/metrics",
        "/findings",
        "/findings?state=muted",
        "/findings?text=nothing",
        "/findings?branch=main&state=open",
        "/campaigns",
        "/campaigns?owner=nobody",
        "/campaigns?branch=topic-3&state=failed",
        "/trends",
        "/trends?days=365",
        "/trends?days=365&branch=main",
        "/campaigns/farm-8",
        "/campaigns/farm-8/findings/F-0",
        "/v1/findings/F-0/campaigns",
    ] {
        time(path, 500, &|| {
            let request = ureq::get(format!("{}{path}", coordinator.url()))
                .header(
                    "cookie",
                    format!("reprise_reader={}", Tokens::fingerprint(&token.secret.0)),
                )
                .header("authorization", format!("Bearer {}", token.secret.0));
            request
                .config()
                .proxy(None)
                .build()
                .call()
                .unwrap()
                .body_mut()
                .read_to_string()
                .unwrap();
        });
    }
    let client = Client::new(coordinator.url(), &token.secret.0, None).unwrap();
    time("a submission, by the owner of 18,750 occurrences of findings", 2000, &|| {
        let mut submission = fake::submission("new", "0..1");
        submission.goal.recheck = true;
        client.submit(&submission).unwrap();
    });
    assert_eq!(slow, [""; 0]);
}

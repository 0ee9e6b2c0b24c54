//! What a farm does only when it has many workers, campaigns or builds.

use super::*;
use std::sync::atomic::{AtomicBool, Ordering};

/// One call by a pretended worker, which runs nothing.
fn exchange(farm: &Farm, nth: u32, want: u32, holding: &[&Value]) -> Option<Value> {
    let said = json!({
        "key": format!("{nth:032x}"), "name": format!("idle{nth}"), "machine": "idle", "cores": 1,
        "want": want, "holding": holding, "builds": [], "pieces": [],
    });
    let token = farm.said["worker_token"].text();
    let (status, orders) = farm.http("/v1/exchange", token, Some(said.to_string().as_bytes()))?;
    serde_json::from_str(&orders).ok().filter(|_| status == 200)
}

fn take_lease(farm: &Farm, nth: u32) -> Option<Value> {
    exchange(farm, nth, 1, &[])?.pointer("/assignments/0/lease").cloned()
}

#[test]
fn among_550_workers_faults_lose_nothing_and_the_next_call_tells_of_a_cancellation() {
    isolated(|t| {
        let words = t.build(Build::Two) + " --seeds=0..4000";
        let (wanted, farm) = (undisturbed(t, &words), &Farm::up(t, 4));
        let is_over = &AtomicBool::new(false);
        std::thread::scope(|scope| {
            for first in 0..50 {
                let workers = (first..500).step_by(50).cycle();
                scope.spawn(move || {
                    for nth in workers.take_while(|_| !is_over.load(Ordering::Relaxed)) {
                        sleep(500);
                        exchange(farm, nth, 0, &[]);
                    }
                });
            }
            let slow = json!({"secs": 2, "nanos": 0});
            let is_slowed = || exchange(farm, 0, 0, &[]).is_some_and(|it| it["again_in"] == slow);
            wait_until("the farm to ask for fewer calls", 60, is_slowed);
            let mut hunts = Hunts::start(farm, &words);
            hunts.await_progress(farm);
            // Fifty more take leases, and are never heard of again.
            let mut without = Vec::from_iter(500..550);
            wait_until("their leases", 60, || {
                let refused =
                    together(&without, |&nth| take_lease(farm, nth).is_none().then_some(nth));
                if refused.iter().all(Option::is_some) {
                    // No seeds are left.
                    hunts.start_another(farm);
                    hunts.await_progress(farm);
                }
                without = refused.into_iter().flatten().collect();
                without.is_empty()
            });
            for part in ["work", "serve", "work", "serve"] {
                if !hunts.is_running() {
                    hunts.await_progress(farm);
                }
                send(wait_for(part, TIMEOUT, || farm.parts(part).first().copied()), Signal::KILL);
                hunts.await_progress(farm);
            }
            hunts.assert_each_ends_with(farm, &wanted);

            let endless = format!("hunt {} --seeds=0..1000000000 --detach", t.build(Build::Clean));
            let campaign = &farm.ask(0, endless)["campaign"];
            let lease = wait_for("a lease", 60, || take_lease(farm, 550));
            farm.ask(0, format!("farm cancel {campaign}"));
            let orders = wait_for("an answer", TIMEOUT, || exchange(farm, 550, 0, &[&lease]));
            assert_eq!(orders["withdrawn"], json!([lease]));
            farm.ask(0, "farm audit");
            is_over.store(true, Ordering::Relaxed);
        });
    });
}

#[test]
fn the_list_has_the_running_campaigns_and_the_last_hundred_to_finish() {
    isolated(|t| {
        let (clean, farm) = (t.build(Build::Clean), Farm::up(t, 2));
        let submit = |seeds| {
            farm.ask(0, format!("hunt {clean} --seeds={seeds:?} --detach"))["campaign"].take()
        };
        let (long, mut short) = (submit(0..1_000_000_000), Value::Null);
        for nth in 0..105 {
            short = submit(nth..nth + 1);
            farm.start(format!("farm cancel {short}")).outcome();
        }
        let has_both = || {
            let listed = &farm.ask(0, "campaigns")["campaigns"];
            [&long, &short].iter().all(|name| listed.each("campaign").contains(&name.text()))
        };
        assert!(has_both(), "a running campaign or the latest is not listed");
        farm.ask(0, format!("farm cancel {long}"));
        let audit = || farm.start(format!("farm audit {long}")).outcome().1;
        wait_until("it to finish", TIMEOUT, || audit()["campaigns"][0]["finished"] == true);
        assert!(has_both(), "the last campaigns to finish are not listed");
    });
}

#[test]
fn at_the_quota_spare_builds_go_or_the_upload_is_refused_and_a_findings_build_stays() {
    const URL: &str = "http://127.0.0.1:7700";
    isolated(|t| {
        let [one, other, worker] = [("one", "user"), ("other", "user"), ("w", "worker")].map(|(name, role)| {
            t.reprise(0, format!("farm token create {name} --role={role} --database=db"))["token"].take()
        });
        let serve = |clock: &str, options: &str| {
            let words = format!(
                "farm serve --database=db --canary-every=0 --listen=127.0.0.1:7700 {options}"
            );
            let server = t.start_reprise(&format!("{FAKETIME} FAKETIME={clock}"), words);
            server.ready();
            server
        };
        let start = |token: &Value, words: &str| {
            t.start_reprise(&format!("REPRISE_TOKEN={token}"), format!("{words} --farm={URL}"))
        };
        // Random bytes after its end make each build a new one.
        let hunt = |token, name: &str, build| {
            let mut bytes = fs::read(t.build_path(build)).unwrap();
            bytes.extend(std::iter::repeat_with(|| fastrand::u8(..)).take(4 << 20));
            fs::write("new-".to_owned() + name, bytes).unwrap();
            t.run(format!("install new-{name} {name}"));
            start(token, &format!("hunt --build=./{name} --seeds=0..8 --state={name}-state"))
                .outcome()
        };
        // Asking for a build's size counts as using it.
        let size = |hunt: &Value| {
            sleep(10);
            let url = format!("{URL}/v1/builds/{}/size", hunt["build_id"].text());
            http(&url, one.text(), None)?.1.trim().parse::<u64>().ok()
        };
        let kept = |hunts: &[&Value]| Vec::from_iter(hunts.iter().map(|it| size(it).is_some()));
        let is_refused =
            |(status, it): &(i32, Value)| *status == 2 && it["error"].text().contains("quota");

        let server = serve("+0", "");
        let _worker = start(&worker, "farm work -j2");
        let (_, needed) = hunt(&one, "needed", Build::Common);
        let room_for_three = format!("--build-quota={}", (size(&needed).unwrap() * 7 / 2) >> 20);
        let later = |server: Process, clock| {
            drop(server);
            serve(clock, &room_for_three)
        };
        let server = later(server, "+0");
        let mut rivals = together(0..8, |nth| hunt(&one, &format!("rival{nth}"), Build::Clean));
        rivals.retain(|it| !is_refused(it));
        let [(0, older), (0, newer)] = &rivals[..] else {
            panic!("not just two got in: {rivals:?}")
        };
        assert_eq!(kept(&[&needed, older, newer]), [true; 3]);
        assert_eq!(hunt(&other, "another", Build::Clean).0, 0);

        let server = later(server, "+50m");
        assert!(is_refused(&hunt(&one, "early", Build::Clean)), "a build went within an hour");
        let server = later(server, "+2h");
        let (_, latest) = hunt(&one, "latest", Build::Clean);
        assert_eq!(kept(&[&needed, older, newer, &latest]), [true, false, true, true]);
        let server = later(server, "+8d");
        wait_until("collection", 60, || server.stderr().matches("collected").count() >= 3);
        assert_eq!(kept(&[&needed, newer, &latest]), [true, false, false]);
        start(&other, &format!("report {} --state=newcomer", needed["campaign"])).answer(0);
        t.reprise(1, format!("replay {} --state=newcomer", needed["findings"][0]["id"]));
    });
}

//! Whatever part of a farm fails, its results are those of an undisturbed local hunt.

use super::*;

#[test]
fn killing_workers_the_coordinator_or_the_whole_farm_loses_nothing() {
    isolated(|t| {
        let builds = [Build::Two, Build::HalfFixed].map(|it| t.build(it));
        let words = format!("{} --seeds=0..4000", builds[0]);
        let (wanted, mut farm) = (undisturbed(t, &words), Farm::up(t, 3));
        let mut hunts = Hunts::start(&farm, &words);
        let guided =
            farm.start(format!("hunt {} --guided --seeds=0..100 --state=guided", builds[1]));
        hunts.await_progress(&farm);
        let mut rng = fastrand::Rng::with_seed(1);
        for part in ["work", "serve", "child", "all", "work", "serve", "child", "serve"] {
            if !hunts.is_running() && !guided.is_running() {
                hunts.await_progress(&farm);
            }
            t.record(&format!("killing: {part}"));
            if part == "all" {
                kill_tree(&farm.process);
                farm.restart();
            } else {
                let victim = wait_for("a process to kill", TIMEOUT, || match part {
                    "child" if !guided.is_running() && !hunts.keep_going(&farm) => None,
                    "child" => rng.choice(Vec::from_iter(
                        farm.parts("work").into_iter().flat_map(descendants),
                    )),
                    _ => rng.choice(farm.parts(part)),
                });
                send(victim, Signal::KILL);
            }
            sleep(rng.u64(500..1500));
        }
        let of_seeds = hunts.all.iter().map(|(hunt, user)| (0, hunt, &**user));
        for (nth, hunt, user) in of_seeds.chain([(1, &guided, "guided")]) {
            let (answer, state) = (hunt.answer(1), format!("colleague-of-{user}"));
            assert_fields(&answer, HUNT_FIELDS);
            match farm.copy(&answer["campaign"], &state) {
                copy if nth == 0 => {
                    assert_is_whole(&answer, &wanted);
                    assert_same(&copy, &wanted);
                }
                copy => {
                    assert_eq!(answer["seeds_checked"], copy["seeds_checked"], "it gave up");
                    assert_guided_results_agree(t, &copy, &state);
                }
            }
            for found in answer["findings"].list() {
                let as_finding = fingerprint(t, "", &format!("{} --state={user}", found["id"]));
                assert_eq!(
                    as_finding,
                    fingerprint(t, "", &format!("{} {}", found["plan"], builds[nth]))
                );
            }
        }
        farm.ask(0, "farm audit");
        assert_eq!(farm.parts("work").len(), 3, "workers were not started again");
        let everyone = descendants(farm.process.pid);
        farm.process.signal(Signal::TERM);
        assert_eq!(farm.process.wait(), 0);
        await_end(&everyone);
    });
}

#[test]
fn a_power_cut_loses_no_token_and_no_recorded_result() {
    isolated(|t| {
        let words = t.build(Build::Two) + " --seeds=0..4000";
        let (wanted, disk) = (undisturbed(t, &words), Ext4Disk::mount(t, "farm"));
        let mut farm = Farm::up(t, 2);
        let mut hunts = Hunts::start(&farm, &words);
        let mut cuts = 0;
        while cuts < 2 {
            hunts.await_progress(&farm);
            let recorded = farm.count("seeds_checked");
            kill_tree(&farm.process);
            cuts += u32::from(hunts.is_running());
            disk.lose_power();
            farm.restart();
            assert!(farm.count("seeds_checked") >= recorded, "results were lost");
        }
        hunts.assert_each_ends_with(&farm, &wanted);
    });
}

#[test]
fn while_the_farms_disk_is_full_clients_retry_and_nothing_is_lost() {
    isolated(|t| {
        let words = t.build(Build::Two) + " --seeds=0..6000";
        let (wanted, disk) = (undisturbed(t, &words), SmallDisk::mount(t, "farm", 128));
        let farm = Farm::up(t, 2);
        let mut hunts = Hunts::start(&farm, &words);
        wait_until("a hunt to meet a full disk", TIMEOUT, || {
            hunts.await_progress(&farm);
            // The farm may give room back, as when SQLite cuts its log after a build's upload.
            wait_until("it to be unready", 60, || {
                disk.fill(0);
                farm.status_of("/readyz", "") == Some(503) || !hunts.is_running()
            });
            let is_running = hunts.is_running();
            if !is_running {
                disk.free();
            }
            is_running
        });
        send(farm.parts("work")[0], Signal::KILL);
        sleep(3000);
        disk.free();
        hunts.assert_each_ends_with(&farm, &wanted);
    });
}

#[test]
fn failures_reported_after_their_lease_leave_the_statistics_exact() {
    isolated(|t| {
        let words = t.build(Build::Two) + " --seeds=0..4000";
        let (wanted, farm) = (undisturbed(t, &words), Farm::up(t, 1));
        let (mut hunts, worker) = (Hunts::start(&farm, &words), farm.parts("work")[0]);
        let (mut expiries, mut freezes) = (0, 0);
        while expiries < 2 {
            freezes += 1;
            assert!(freezes <= 20, "the frozen worker keeps having no lease to lose");
            hunts.await_progress(&farm);
            let before = farm.count("leases_expired");
            // So that it has failures which it has not yet reported.
            sleep(100);
            send(worker, Signal::STOP);
            // A worker that was stopped between two leases has none to lose, so that does not count.
            let has_expired = wait_for("its lease to expire", 90, || {
                let status = farm.ask(0, "farm status");
                let has_expired = status["leases_expired"].count() > before;
                (has_expired || status["workers"][0]["leases"] == 0).then_some(has_expired)
            });
            expiries += u32::from(has_expired);
            send(worker, Signal::CONT);
        }
        hunts.assert_each_ends_with(&farm, &wanted);
    });
}

#[test]
fn a_farm_deployed_by_hand_over_tls_needs_no_sound_disk_on_its_workers() {
    isolated(|t| {
        t.run(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key \
               -out crt -subj /CN=farm -addext subjectAltName=IP:127.0.0.1 \
               -addext basicConstraints=CA:FALSE",
        );
        let [user, worker] = ["user", "worker"].map(|role| {
            let made =
                t.reprise(0, format!("farm token create {role} --role={role} --database=db"));
            format!("REPRISE_TOKEN={}", made["token"])
        });
        let serve = "farm serve --database=db --listen=127.0.0.1:0 --canary-every=2";
        let server = t.start_reprise("", format!("{serve} --tls-certificate=crt --tls-key=key"));
        let url = &server.ready()["url"];
        let start =
            |who, words: &str| t.start_reprise(who, format!("{words} --farm={url} --farm-ca=crt"));
        let without_the_certificate = t.start_reprise(&user, format!("campaigns --farm={url}"));

        let words = t.build(Build::Common) + " --seeds=0..100";
        let (wanted, disk) = (undisturbed(t, &words), SmallDisk::mount(t, "worker", 64));
        let zero_every_file = || _ = t.run("find worker -type f -exec shred -n0 -z -x {} +");
        let fill = || {
            t.run("find worker -type f -delete");
            disk.fill(0);
        };
        for harm in [&(|| ()) as &dyn Fn(), &zero_every_file, &fill] {
            harm();
            let working = start(&worker, "farm work -j1 --state=worker");
            let hunt = start(&user, &format!("hunt {words}")).answer(1);
            assert_same(&results(t, hunt["campaign"].text(), "state"), &wanted);
            let canary = || Some(start(&user, "farm status").answer(0)["canary"].take());
            let canary = wait_for("a canary", 60, || canary().filter(Value::is_object));
            assert_eq!(canary["healthy"], true);
            start(&user, &format!("hunt --resume {}", canary["campaign"])).answer(1);
            working.signal(Signal::TERM);
            assert_eq!(working.wait(), 0);
        }
        without_the_certificate.answer(2);
    });
}

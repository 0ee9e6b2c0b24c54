//! The state directory under `kill -9`, power cuts, many drivers and a full disk.

use crate::support::*;

fn await_results(t: &Case, state: &str, enough: u64) {
    let checked = || t.try_reprise(format!("report --state={state}")).1["seeds_checked"].as_u64();
    wait_until("results", TIMEOUT, || checked() >= Some(enough));
}

/// Gives the results at the end.
fn kill_again_and_again(t: &Case, words: &str) -> Value {
    let mut hunt = t.start_reprise("", format!("hunt {words} -j2"));
    wait_until("the campaign", TIMEOUT, || t.reprise(0, "campaigns")["campaigns"][0].is_object());
    let (mut rng, mut listed, mut recorded) = (fastrand::Rng::with_seed(1), BTreeSet::new(), 0);
    for kills in 0..30 {
        sleep(rng.u64(..600));
        let orphans = descendants(hunt.pid);
        hunt.kill();
        await_end(&orphans);
        let report = t.reprise(0, "report hunt-1");
        assert!(report["seeds_checked"].count() >= recorded, "results were lost");
        recorded = report["seeds_checked"].count();
        listed.extend(failing(t, "hunt-1", "state"));
        if report["status"] == "finished" {
            assert!(kills >= 3, "it was killed only {kills} times");
            break;
        }
        hunt = t.start_reprise("", "hunt --resume -j2");
        if kills == 29 {
            hunt.answer(1);
        }
    }
    let at_last = BTreeSet::from_iter(failing(t, "hunt-1", "state"));
    assert!(listed.is_subset(&at_last), "a failure that was listed has been lost");
    results(t, "hunt-1", "state")
}

#[test]
fn after_kill_9_resume_counts_every_seed_once() {
    isolated(|t| {
        let words = t.build(Build::Two) + " --seeds=0..5000";
        assert_same(&kill_again_and_again(t, &words), &undisturbed(t, &words));
    });
}

#[test]
fn after_kill_9_a_guided_hunt_lists_each_failure_once() {
    isolated(|t| {
        let words = t.build(Build::HalfFixed) + " --guided --seeds=0..200";
        assert_guided_results_agree(t, &kill_again_and_again(t, &words), "state");
    });
}

#[test]
fn after_a_power_cut_resume_counts_every_seed_once() {
    isolated(|t| {
        let words = t.build(Build::Two) + " --seeds=0..3000";
        let (wanted, disk) = (undisturbed(t, &words), Ext4Disk::mount(t, "state"));
        let mut hunt = t.start_reprise("", format!("hunt {words} -j1"));
        for enough in [1, 500, 1000] {
            await_results(t, "state", enough);
            assert!(hunt.is_running(), "the hunt ended before the power cut");
            kill_tree(&hunt);
            disk.lose_power();
            t.reprise(0, "report hunt-1");
            hunt = t.start_reprise("", "hunt --resume -j1");
        }
        hunt.answer(1);
        disk.lose_power();
        assert_same(&results(t, "hunt-1", "state"), &wanted);
    });
}

#[test]
fn any_number_of_drivers_share_a_state_directory_from_its_first_moment() {
    isolated(|t| {
        let words = t.build(Build::Common) + " --seeds=0..150";
        let wanted = undisturbed(t, &words);
        let hunts = together(0..16, |_| {
            let hunt = t.reprise(1, format!("hunt {words} -j1"));
            t.reprise(1, format!("shrink {} -j1", hunt["findings"][0]["id"]));
            t.reprise(0, "findings");
            assert_same(&results(t, hunt["campaign"].text(), "state"), &wanted);
            (hunt["campaign"].to_string(), hunt["findings"][0]["id"].to_string())
        });
        let (campaigns, findings): (BTreeSet<_>, BTreeSet<_>) = hunts.into_iter().unzip();
        assert_eq!((campaigns.len(), findings.len()), (16, 1));

        let words = t.build(Build::Two) + " --seeds=0..3000";
        let hunt = t.start_reprise("", format!("hunt {words} -j1 --state=shared"));
        await_results(t, "shared", 1);
        let resume = "hunt --resume hunt-1 -j2 --state=shared";
        t.reprise(2, resume);
        hunt.kill();
        assert!(together(0..6, |_| t.try_reprise(resume).0).contains(&1), "nobody resumed it");
        assert_same(&results(t, "hunt-1", "shared"), &undisturbed(t, &words));
    });
}

#[test]
fn a_full_disk_gives_exit_status_2_and_loses_nothing() {
    isolated(|t| {
        let build = t.build(Build::Two);
        let words = format!("{build} --seeds=0..3000");
        let (wanted, disk) = (undisturbed(t, &words), SmallDisk::mount(t, "state", 64));
        disk.fill(100_000);
        t.reprise(2, format!("hunt {words} -j2"));
        disk.free();
        let hunt = t.start_reprise("", format!("hunt {words} -j1"));
        await_results(t, "state", 1);
        disk.fill(0);
        hunt.answer(2);
        disk.free();
        let campaign = t.reprise(0, "report")["campaign"].take();
        let resume = format!("hunt --resume {campaign} -j2");
        let has_ended = [0, 4, 16, 40, 64, 100, 200].into_iter().any(|kibibytes| {
            disk.fill(kibibytes << 10);
            let (status, _) = t.try_reprise(&resume);
            disk.free();
            t.reprise(0, "report");
            status != 2
        });
        if !has_ended {
            t.reprise(1, &resume);
        }
        assert_same(&results(t, campaign.text(), "state"), &wanted);

        fs::copy(t.reprise(0, "findings")["findings"][0]["plan"].text(), "state/mine").unwrap();
        disk.fill(0);
        let elsewhere = format!("{build} --state=undisturbed");
        t.try_reprise(format!("shrink state/mine --out=state/mine -j2 {elsewhere}"));
        t.reprise(1, format!("replay state/mine {elsewhere}"));
        for words in ["shrink state/mine -j2 --out", "replay 1 --trace", "explain 1 -j2 --html"] {
            t.reprise(2, format!("{words}=state/new {elsewhere}"));
        }
    });
}

//! What users of a farm get, and what strangers do not.

use super::*;

#[test]
fn forty_users_hunt_at_once_and_each_gets_the_results_of_their_own_seeds() {
    isolated(|t| {
        let (buggy, farm) = (t.build(Build::Common), Farm::up(t, 2));
        assert_fields(&farm.said, "url:string token:string worker_pids:list");
        let pids = farm.said["worker_pids"].list().iter().map(|pid| pid.count() as u32);
        assert_eq!(BTreeSet::from_iter(pids), BTreeSet::from_iter(farm.parts("work")));
        let all = undisturbed(t, &format!("{buggy} --seeds=0..2100"));
        let ids = together(0..40, |nth| {
            let made = farm.ask(0, format!("farm token create user{nth}"));
            let start =
                |words| farm.start_as(made["token"].text(), format!("{words} --state=user{nth}"));
            let seeds = nth * 50..nth * 50 + 100;
            let hunt = start(format!("hunt {buggy} --seeds={seeds:?}")).answer(1);
            assert_eq!(hunt["seeds_checked"], 100);
            let own = all["failing"]
                .list()
                .iter()
                .filter(|it| seeds.contains(&it.text().parse().unwrap()));
            let listed = start(format!("seeds {}", hunt["campaign"])).answer(0);
            assert_eq!(listed["failing"], Value::from_iter(own.cloned()));
            hunt["findings"].each("id").join(" ")
        });
        assert!(ids.iter().all(|id| id == &ids[0] && !id.contains(' ')), "{ids:?}");
    });
}

#[test]
fn limits_large_seeds_leaks_and_crashes_are_the_same_on_a_farm_as_in_a_local_hunt() {
    isolated(|t| {
        let (clean, buggy, farm) = (t.build(Build::Clean), t.build(Build::Common), Farm::up(t, 2));
        assert_eq!(farm.ask(0, format!("hunt {clean} --seeds=0..100"))["seeds_checked"], 100);
        farm.ask(0, format!("hunt {clean} --seeds=0..1000000000 --budget=1"));
        let first = farm.ask(1, format!("hunt {buggy} --seeds=0..1000000000 --first"));
        assert_eq!(first["findings"][0]["shrunk"], true);
        for first in [(1 << 63) - 20, u64::MAX - 40] {
            let words = format!("{buggy} --seeds={first}..{}", first + 40);
            farm.assert_ends_with(&farm.start(format!("hunt {words}")), &undisturbed(t, &words));
        }
        let words = format!("hunt {clean} --seeds=0..4 --profile=p.toml");
        for mistake in ["hasher", "file", "static", "heap_address", "segfault", "exit", "deadlock"]
        {
            t.file("p.toml", format!("settings.{mistake} = 1"));
            let (there, here) =
                (farm.ask(1, &words), t.reprise(1, format!("{words} -j2 --state=here")));
            for field in ["kind", "property", "symptom"] {
                assert_eq!(there["findings"].each(field), here["findings"].each(field));
            }
        }
        t.file("p.toml", "nonsense = 1");
        farm.ask(2, &words);
        farm.ask(0, "farm audit");
    });
}

#[test]
fn a_token_opens_only_what_its_role_allows_and_a_bad_request_is_refused() {
    isolated(|t| {
        let farm = Farm::up(t, 1);
        let made = ["one", "other"].map(|name| farm.ask(0, format!("farm token create {name}")));
        let [one, other] = made.each_ref().map(|it| it["token"].text());
        let worker = farm.said["worker_token"].text();
        let submit = format!("hunt {} --seeds=0..1000000000 --detach", t.build(Build::Clean));
        let campaign = &farm.start_as(one, &submit).answer(0)["campaign"];
        let [seeds, cancel] = ["seeds", "farm cancel"].map(|it| format!("{it} {campaign}"));
        for token in ["", &"0".repeat(32), &one[..one.len() - 1], worker] {
            for words in [&submit, &seeds, "campaigns", &cancel] {
                farm.start_as(token, words).answer(2);
            }
            for path in ["/metrics", "/v1/overview", "/v1/tokens"] {
                assert!(matches!(farm.status_of(path, token), Some(401 | 403)), "{path} is open");
            }
        }
        for words in [&cancel, "farm token create me --role=admin", "farm token list", "farm work"]
        {
            farm.start_as(other, words).answer(2);
        }
        farm.start_as(other, &seeds).answer(0);
        for (path, token) in [("/healthz", ""), ("/readyz", ""), ("/metrics", one)] {
            assert_eq!(farm.status_of(path, token), Some(200), "{path}");
        }
        for (path, token) in [("/v1/campaigns", one), ("/v1/exchange", worker)] {
            let post = |body| farm.http(path, token, Some(body)).map(|answer| answer.0);
            for body in [&b"{"[..], b"{}", b"[]", &[0xff; 100], &[b'['; 100_000]] {
                assert_eq!(post(body), Some(400), "{path}");
            }
            let huge = farm.http(path, token, Some(&vec![0; 9 << 20]));
            assert!(matches!(huge, None | Some((400 | 413, _))), "9 MiB were accepted");
        }
        farm.start_as(one, &cancel).answer(0);
        farm.ask(0, format!("farm token revoke {}", made[0]["id"]));
        sleep(2000);
        assert_eq!(farm.status_of("/metrics", one), Some(401));
        let search = t.start(format!("grep -qaF {other} farm/farm/*.sqlite*"));
        assert_eq!(search.wait(), 1, "a token is stored as it is");
    });
}

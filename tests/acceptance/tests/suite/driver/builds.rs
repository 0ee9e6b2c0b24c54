//! A build is the source that was asked for, and its ID says so.

use crate::support::*;

#[test]
fn a_build_follows_its_source_through_a_killed_compiler_and_old_dates() {
    isolated(|t| {
        let inside = t.inside("elsewhere") + " TZ=Asia/Tokyo";
        let build = || t.start_reprise(&inside, "build --optimised").answer(0);
        let built = build();
        let [clean, common] = [Build::Clean, Build::Common].map(|it| t.build_id(it));
        assert_eq!(built["build_id"], clean);
        let libraries = t.start(format!("ldd {}", built["path"]));
        libraries.wait();
        assert!(!libraries.stdout().contains("=>"), "it is not static");

        let file = t.package("elsewhere") + "/src/node.rs";
        let (fixed, buggy) = (read(&file), read(&file).replace(SYNC, "Ok(())\n"));
        t.file(&file, &buggy);
        let doomed = t.start_reprise(&inside, "build --optimised");
        wait_until("the compiler", TIMEOUT, || doomed.stderr().contains("Compiling"));
        sleep(1000);
        kill_tree(&doomed);
        assert_eq!(build()["build_id"], common);
        t.file(&file, "broken");
        t.start_reprise(&inside, "hunt --seeds=0..1").answer(2);

        let hunt = t.reprise(1, format!("hunt {} --first -j2", t.build(Build::Common)));
        let verify = format!("verify {} --optimised -j2", hunt["findings"][0]["id"]);
        for (source, id, status) in [(&fixed, &clean, 0), (&buggy, &common, 1)] {
            t.run(format!("touch --date=2001-01-01 {}", t.file(&file, source)));
            assert_eq!(t.start_reprise(&inside, &verify).answer(status)["fixed"], status == 0);
            assert_eq!(&build()["build_id"], id);
        }
    });
}

#[test]
fn patches_of_one_name_built_at_once_touch_neither_each_other_nor_the_tree() {
    isolated(|t| {
        let builds = [Build::Common, Build::HalfFixed, Build::Two];
        let (wanted, inside) = (builds.map(|it| t.build_id(it)), t.inside("tickets"));
        let sources = format!("{}/src/*", t.package("tickets"));
        let tree = || t.run(format!("stat -c %y {sources}")) + &t.run(format!("cat {sources}"));
        let before = tree();
        let got = together(builds, |build| {
            t.run(format!("install -D {} {build:?}/bug.patch", t.patch(build)));
            let words = format!("build --optimised --patch=$PWD/{build:?}/bug.patch");
            t.start_reprise(&inside, words).answer(0)["build_id"].take()
        });
        assert_eq!(got, wanted);
        assert_eq!(got.iter().map(Json::text).collect::<BTreeSet<_>>().len(), 3);
        t.file("empty.patch", "");
        let clash = format!("{} --patch={}", t.patch(builds[0]), t.patch(builds[1]));
        for patch in [&clash, "$PWD/empty.patch", "missing.patch"] {
            t.start_reprise(&inside, format!("build --patch={patch}")).answer(2);
        }
        assert_eq!(tree(), before);
    });
}

#[test]
fn a_copy_of_the_checkout_gives_the_same_build_id() {
    isolated(|t| {
        let files = t.run("-C \"$ROOT\" git ls-files --cached --others --exclude-standard");
        fs::create_dir("a copy").unwrap();
        t.file("files", files);
        t.run("tar -C \"$ROOT\" -cf copy.tar --ignore-failed-read -T $PWD/files");
        t.run("tar -C 'a copy' -xf copy.tar");
        let there = t.start_reprise("-C 'a copy'", "build --optimised").answer(0);
        assert_eq!(there["build_id"], t.build_id(Build::Chainkv));
    });
}

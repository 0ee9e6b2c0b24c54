//! A lost cluster is restored from the backup of a node that was stopped, or killed, under load.

use super::*;

#[test]
fn a_backup_holds_every_earlier_write_and_no_partial_one_and_a_damaged_one_is_refused() {
    in_a_rack(|| {
        let cluster =
            Options::with(&[("checkpoint_bytes", 1 << 18), ("segment_bytes", 1 << 16)]).found();
        let [node, others @ ..] = sample::<_, 5>(&cluster.nodes);
        let (file, client) = (&node.file, || others[0].client(10.0));
        let transfer = |id: &str| client().ask(format!("TRANSFER alice bob 10 ID {id}"));
        client().ask("SET alice 100");
        transfer("before");
        let (mut writer, mut next) = (client(), 0);
        let writing = repeat(0.0, move || {
            let is_confirmed =
                writer.ask(format!("MSET one:{next} {next} two:{next} {:x<300}", "")).is_ok();
            next += u32::from(is_confirmed);
            is_confirmed.then(now)
        });
        rest(2.0);
        assert!(succeeds(&format!("backup {file} files/live")));
        let stopped_at = now();
        node.terminate(30.0);
        let (status, text) = operate(120.0, &format!("backup {file} files/stopped"));
        assert!(status == Some(0) && !text.contains("warning"), "{text}");
        node.start();
        cluster.settle();
        let written = Vec::from_iter(stop([writing]).into_iter().flatten());
        let halves = || {
            let mut client = client();
            Vec::from_iter(
                (0..written.len()).map(|it| client.ask(format!("EXISTS one:{it} two:{it}"))),
            )
        };
        transfer("after");
        let open = sh(format!(
            "find files/stopped {} -mindepth 1 -maxdepth 1 -ignore_readdir_race -perm /77",
            node.data
        ));
        assert_eq!(open, "", "others may use these files");
        node.kill();
        let has_killed = succeeds(&format!("backup {file} files/killed"));
        let (status, text) = operate(120.0, &format!("backup --salvage {file} files/salvaged"));
        assert!(status == Some(0) && text.contains("warning"), "{text}");

        cluster.nodes.iter().for_each(|it| it.wipe());
        assert_damage_is_refused(node, "files/stopped");
        assert!(succeeds(&format!("restore {file} files/stopped")));
        others.iter().for_each(|it| it.start());
        await_answers(&others);
        assert!(!recovers(), "the restored node does not answer yet");
        node.start();
        await_answers(&[node]);
        assert!(
            !succeeds(&format!("recover {}", addresses())) && cluster.chain().is_none(),
            "it did not ask"
        );
        assert!(recovers());
        cluster.settle();
        let (found, promised) = (halves(), written.partition_point(|at| *at < stopped_at));
        let whole = found.iter().take_while(|it| it.number() == Some(2)).count();
        assert!(whole >= promised, "{whole} of {promised} writes were restored");
        assert!(found[whole..].iter().all(|it| it.number() == Some(0)), "there is a gap");
        assert_eq!(["before", "after", "after"].map(|id| transfer(id).number()), [Some(1); 3]);
        assert_eq!(client().ask("GET bob"), bulk(20));
        assert!(!recovers(), "a chain serves");

        cluster.nodes.iter().for_each(|it| it.wipe());
        assert!(!succeeds(&format!("restore {file} files/salvaged")), "that needs a flag");
        // The backup of the killed node must have been refused, or be complete.
        assert_eq!(succeeds(&format!("restore {file} files/killed")), has_killed);
        if has_killed {
            cluster.nodes.iter().for_each(|it| it.start());
            await_answers(&cluster.nodes);
            assert!(recovers());
            cluster.settle();
            assert!(halves().iter().all(|it| it.number() == Some(2)));
            assert_eq!(client().ask("GET bob"), bulk(20));
        }
        cluster.close();
    });
}

fn assert_damage_is_refused(node: Node, backup: &str) {
    for how in [Damage::Remove, Damage::Truncate, Damage::Flip] {
        let files =
            sh(format!("cp -a {backup} files/{how:?}; find files/{how:?} -type f -size +0"));
        let path = pick(&Vec::from_iter(files.lines()));
        let size = fs::metadata(path).unwrap().len() as usize;
        how.strike(
            path,
            Some(if how == Damage::Truncate { size / 2 } else { fastrand::usize(..size) }),
        );
        assert!(!succeeds(&format!("restore {} files/{how:?}", node.file)));
        assert_eq!(fs::read_dir(&node.data).map_or(0, Iterator::count), 0, "it left files");
        node.wipe();
    }
}

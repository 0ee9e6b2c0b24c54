//! Backups are taken throughout the faults. Each must be the state at one instant while it ran.

use super::*;

const BALLAST: Ballast = Ballast { keys: 40_000, bytes: 500 };
const SETTINGS: [(&str, u64); 9] = [
    ("checkpoint_bytes", 1 << 19),
    ("segment_bytes", 1 << 16),
    ("log_retain_bytes", 1 << 21),
    ("log_pin_bytes", 1 << 20),
    ("table_bytes", 1 << 18),
    ("level_ratio", 4),
    ("cache_bytes", 1 << 20),
    ("chunk_bytes", 1 << 16),
    ("scrub_ms", 4000),
];

struct Backup {
    folder: String,
    node: usize,
    began: f64,
    ended: f64,
}

struct Backups(Repeating<Option<Backup>>);

impl Backups {
    /// One after another, each since the last. Some are killed, and then run again.
    fn start(cluster: &'static Cluster) -> Backups {
        let (mut node, mut count) = (pick(&cluster.nodes), 0);
        Backups(repeat(0.0, move || {
            node = pick(&[&[node; 9][..], &cluster.nodes].concat());
            let since =
                if count > 0 { format!("--since files/backup{}", count - 1) } else { "".into() };
            let (folder, began) = (format!("files/backup{count}"), now());
            let patience = pick(&[0.27, 0.3, 0.55, 0.8, 100.0, 100.0, 100.0]);
            let (status, _) =
                operate(patience, &format!("backup {} {folder} --wait 8 {since}", node.file));
            // One that was killed after its last step is whole too.
            let (is_whole, ended) = (succeeds(&format!("verify {folder}")), now());
            assert!(is_whole || status != Some(0), "{folder} was made, and fails `verify`");
            count += u32::from(is_whole);
            rest(2.0 * fastrand::f64());
            is_whole.then_some(Backup { folder, node: node.number, began, ended })
        }))
    }

    /// Ends the load too. Restores so many, and adds each to the record as one read of every key.
    fn finish(self, count: usize, load: &Load, replicas: &[Node]) -> Vec<Op> {
        let mut made = Vec::from_iter(stop([self.0]).into_iter().flatten());
        expect!(made.len() >= 2, "{} backups were made", made.len());
        let ops = load.finish(replicas);
        fastrand::shuffle(&mut made);
        made.drain(count.min(made.len())..).for_each(|it| fs::remove_dir_all(it.folder).unwrap());
        for Backup { folder, .. } in &made {
            expect!(succeeds(&format!("verify {folder}")), "{folder} must outlast the others");
        }
        let reads = Vec::from_iter(made.iter().map(|it| read_restored(it, &ops)));
        expect_no_complaint(&[&ops[..], &reads].concat());
        let earliest = reads.into_iter().min_by(|a, b| a.sent.total_cmp(&b.sent)).unwrap();
        let forged = [&ops[..], &[Op { sent: now(), answered: now(), ..earliest }]].concat();
        expect!(
            !judge(&forged).is_empty(),
            "the judge must not take an early backup for a late one"
        );
        ops
    }
}

fn read_restored(backup: &Backup, ops: &[Op]) -> Op {
    let cluster = Options::with(&[]).assemble();
    assert!(succeeds(&format!("restore {} {}", cluster.nodes[backup.node].file, backup.folder)));
    let (mut client, lines) = (cluster.found().nodes[0].client(10.0), reads_of_every_key(ops));
    let reply = Reply::Array(lines.iter().map(|it| client.ask(it)).collect());
    BALLAST.check(cluster);
    cluster.close();
    let (sent, answered, request) = (backup.began, backup.ended, Request::multi(lines));
    Op { connection: client.id, sent, answered, request, reply, ..ops[0] }
}

fn loaded(false_clocks: bool) -> (&'static Cluster, &'static Load, Backups) {
    let cluster = Options { false_clocks, ..Options::with(&SETTINGS) }.found();
    BALLAST.write(cluster);
    (cluster, Shape { keys: 20_000, ..Shape::at(4000) }.load(cluster), Backups::start(cluster))
}

#[test]
fn through_kills_pauses_and_rebuilds_whose_lenders_fail() {
    fn wipe(node: Node) -> Undo {
        node.wipe();
        node.crash()
    }
    in_a_rack(|| {
        let (cluster, load, backups) = loaded(false);
        rest(5.0);
        for _ in 0..8 {
            let node = pick(&cluster.settle_for(0.3));
            let undo = pick(&[Machine::crash, Machine::pause, wipe, wipe, cut_off])(node);
            rest(pick(&[0.1, 2.0, 4.0]));
            undo();
            if eventually(1.5, || node.copied_bytes() > 1) {
                let lender = node.state().lines.iter().rev().find_map(|(_, line)| {
                    line.split_once("copying a snapshot")?.1.split_once("from n")?.1[..1]
                        .parse()
                        .ok()
                });
                note(format_args!("the lender of {node:?}, {lender:?}, fails"));
                let undo =
                    pick(&[Machine::crash, Machine::pause])(cluster.nodes[lender.unwrap_or(0)]);
                rest(pick(&[0.1, 4.5]));
                undo();
            }
        }
        backups.finish(5, load, &cluster.settle());
    });
}

#[test]
fn through_a_storm() {
    in_a_rack(|| {
        let (cluster, load, backups) = loaded(true);
        let undamaged = storm(cluster, 60.0, true);
        cluster.settle();
        backups.finish(5, load, &undamaged);
    });
}

#[test]
fn through_full_disks_on_one_three_and_all_nodes_and_on_one_that_is_being_rebuilt() {
    in_a_rack(|| {
        let (cluster, load, backups) = loaded(false);
        for (count, is_wiped) in [(1, false), (3, false), (5, false), (1, true)] {
            let make_room = on_each(&sample::<_, 5>(&cluster.settle())[..count], |node| {
                if is_wiped {
                    node.wipe();
                }
                let undo = node.leave_room(pick(&[600_000, 3_000_000]));
                node.start();
                undo
            });
            rest(9.0);
            make_room();
        }
        backups.finish(3, load, &cluster.settle());
    });
}

#[test]
fn through_rot_on_up_to_four_nodes_which_are_mended_one_at_a_time() {
    in_a_rack(|| {
        let cluster = Options::with(&SETTINGS).found();
        BALLAST.write(cluster);
        let load = Shape { scans: false, ..Shape::at(3000) }.load(cluster);
        // Until the ballast is merged, and no longer moves.
        rest(8.0);
        let backups = Backups::start(cluster);
        let episodes = [(1, false), (4, false), (3, true)].map(|(count, has_wipe)| {
            let (began, [last, others @ ..]) = (now(), sample::<_, 5>(&cluster.nodes));
            let nodes = others[..count].to_vec();
            nodes.iter().copied().for_each(rot_a_cold_table);
            if has_wipe {
                last.wipe();
                last.start();
            }
            let gives_up =
                |(at, line): &(f64, String)| *at > began && line.contains("setting the data aside");
            let is_found =
                eventually(60.0, || nodes.iter().all(|it| it.state().lines.iter().any(gives_up)));
            cluster.settle();
            let fewest = cluster.chains_since(began).iter().map(Vec::len).min();
            expect!(
                is_found && fewest >= Some(4),
                "found: {is_found}; the shortest chain: {fewest:?}"
            );
            Episode { name: format!("rot on {nodes:?}"), nodes, began, ended: now() }
        });
        BALLAST.check(cluster);
        let writes = Progress::of(&backups.finish(3, load, &cluster.nodes), Op::is_write);
        episodes.iter().for_each(|it| writes.expect_stops_within(4.0, it));
    });
}

/// Changes one bit in a table that holds only ballast, which the load never reads.
fn rot_a_cold_table(node: Node) {
    let (resume, mut names) = (node.pause(), node.files("table"));
    names.retain(|name| {
        let bytes = fs::read(format!("{}/{name}", node.data)).unwrap();
        bytes.windows(3).take(98).any(|it| it == b"/0;")
    });
    node.damage(Damage::Flip, &pick(&names), Some(fastrand::usize(..2000)));
    resume();
}

#[test]
fn two_that_overlap_for_one_node_are_both_made() {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        Ballast { keys: 100_000, bytes: 1000 }.write(cluster);
        for node in cluster.nodes {
            node.set_disk(DiskFault { read: 100_000, ..DiskFault::default() });
        }
        let file = &cluster.nodes[2].file;
        let back_up = move |name: &str| succeeds(&format!("backup {file} files/{name} --wait 6"));
        assert!(back_up("alone"));
        let both = ["first", "second"].map(|name| spawn(move || back_up(name)));
        assert_eq!(both.map(|it| it.join().unwrap()), [true; 2]);
    });
}

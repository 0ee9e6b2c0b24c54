//! Overlapping faults. At most two disks are ever in doubt, so every chain keeps an intact replica.

use super::*;
use std::sync::{MutexGuard, mpsc};
use std::thread::JoinHandle;

/// Lines of a node's log at which it is in the middle of something.
const MOMENTS: &str = "proposing,picked chain,confirmed chain,starting chain,is serving,left chain,\
    copying a snapshot,installed a snapshot,cutting the log back,caught up,checkpointed,\
    setting the data aside,gained the lease";

/// The likelier ones are named more than once.
const KINDS: &str = "kill kill kill kill old old old old pause pause cut cut empty empty damaged \
    damaged save save suspend stop clock full io-error deaf mute link split tangle loss delay \
    slow-disk frozen-disk";

struct Storm {
    cluster: &'static Cluster,
    /// Damage can lie unnoticed for any time, so only one node gets it, and is always in doubt.
    rotten: Option<Node>,
    state: Mutex<Faults>,
}

#[derive(Default)]
struct Faults {
    busy: BTreeSet<usize>,
    saved: BTreeSet<usize>,
    /// When each node with a spoiled disk was started again.
    in_doubt: BTreeMap<usize, f64>,
    moment: Option<&'static str>,
    threads: Vec<JoinHandle<()>>,
}

/// Gives the nodes whose files it did not damage.
pub fn storm(cluster: &'static Cluster, seconds: f64, with_damage: bool) -> Vec<Node> {
    let rotten = with_damage.then(|| pick(&cluster.nodes));
    let storm: &Storm = Box::leak(Box::new(Storm { cluster, rotten, state: Mutex::default() }));
    rotten.inspect(|it| it.state().may_exit = true);
    let (listener, lines) = mpsc::channel();
    cluster.nodes.iter().for_each(move |it| it.state().listener = Some(listener.clone()));
    let listening = spawn(move || lines.iter().for_each(|(node, line)| storm.notice(node, &line)));

    let ends_at = now() + seconds;
    while now() < ends_at {
        storm.strike(pick(&[&cluster.ends()[..], &cluster.nodes].concat()), "random");
        storm.state().moment =
            MOMENTS.split(',').nth(fastrand::usize(..MOMENTS.split(',').count() + 3));
        rest(-0.7 * (1.0 - fastrand::f64()).ln());
        if chance(0.2) {
            storm.state().moment = None;
            cluster.await_whole(4.0, 0.0);
        }
    }
    cluster.nodes.iter().for_each(|it| it.state().listener = None);
    listening.join().unwrap();
    let threads = std::mem::take(&mut storm.state().threads);
    threads.into_iter().for_each(|it| it.join().unwrap());
    cluster.other_than(rotten.as_slice())
}

impl Storm {
    fn state(&self) -> MutexGuard<'_, Faults> {
        self.state.lock().unwrap()
    }

    fn notice(&'static self, node: Node, line: &str) {
        let moment = self.state().moment.take_if(|it| line.contains(*it));
        if let Some(moment) = moment {
            let [head, tail] = self.cluster.ends();
            self.strike(pick(&[node, node, node, head, tail]), &format!("`{moment}` on {node:?}"));
        }
    }

    fn strike(&'static self, node: Node, when: &str) {
        let kind = pick(&Vec::from_iter(KINDS.split(' ')));
        let node = self.rotten.filter(|_| kind == "damaged").unwrap_or(node);
        let (seconds, mut state) = (pick(&[0.02, 0.2, 0.7, 1.3, 2.0, 3.0, 4.0]), self.state());
        if state.busy.len() >= 3 || !state.busy.insert(node.number) {
            return;
        }
        note(format_args!("{kind} {node:?} for {seconds} s, at {when}"));
        state.threads.push(spawn(move || {
            let undo = self.begin(kind, node);
            rest(seconds);
            undo();
            if node.state().may_exit {
                rest(0.7);
                node.state().may_exit = Some(node) == self.rotten;
            }
            self.state().busy.remove(&node.number);
        }));
    }

    fn begin(&'static self, kind: &str, node: Node) -> Undo {
        let other = pick(&self.cluster.other_than(&[node]));
        let one_link = vec![(node.number, other.number)];
        let is_saved = self.state().saved.contains(&node.number);
        match kind {
            "empty" => self.spoil(node, Machine::wipe),
            "old" if is_saved => self.spoil(node, Machine::roll_back),
            "damaged" if Some(node) == self.rotten => self.spoil(node, Machine::damage_any_file),
            "kill" | "old" | "damaged" => node.crash(),
            "save" => {
                match node.save_disk() {
                    Ok(_) => self.state().saved.insert(node.number),
                    Err(_) => self.state().saved.remove(&node.number),
                };
                Box::new(|| ())
            }
            "stop" => {
                node.terminate(pick(&[0.3, 4.0]));
                Box::new(|| node.start())
            }
            "clock" => {
                node.step_wall_clock(
                    pick(&[-1.0, 1.0]) * pick(&[0.04, 0.2, 0.45, 0.7, 5.0, 4000.0]),
                );
                node.drift(0.0099 * (2.0 * fastrand::f64() - 1.0));
                Box::new(|| node.correct_wall_clock())
            }
            "pause" => node.pause(),
            "suspend" => node.freeze(false),
            "full" => node.fill_disk(),
            "io-error" => node.fail_disk(),
            "cut" => cut_off(node),
            "deaf" => cut(&incoming(node)),
            "mute" => cut(&outgoing(node)),
            "link" => cut(&one_link),
            "split" => cut(&links_with_ends(&[1], &[node, other])),
            "tangle" => cut(&links(|_, _| chance(0.3))),
            "loss" => lose(pick(&[5, 15, 30, 50]), &links_of(node)),
            "delay" => delay(
                pick(&[20, 150, 600, 1500]),
                &pick(&[links_of(node), outgoing(node), one_link]),
            ),
            "slow-disk" => {
                let (read, sync) = (pick(&[0, 2000]), pick(&[20_000, 200_000, 900_000]));
                node.spoil_disk(DiskFault { read, sync, ..DiskFault::default() })
            }
            "frozen-disk" => node.freeze_disk(),
            _ => unreachable!("{kind}"),
        }
    }

    /// Kills the node, and harms its disk unless that would put a third one in doubt.
    fn spoil(&'static self, node: Node, harm: fn(Node)) -> Undo {
        let mut state = self.state();
        let Faults { in_doubt, busy, .. } = &mut *state;
        in_doubt.retain(|number, since| {
            let it = self.cluster.nodes[*number];
            let has_answered = it.state().answered_at > *since + 0.2;
            busy.contains(number) || !has_answered || !it.says("voter")
        });
        let others = in_doubt.keys().copied().chain(self.rotten.map(|it| it.number));
        let may_spoil = BTreeSet::from_iter(others.chain([node.number])).len() <= 2;
        in_doubt.extend(may_spoil.then_some((node.number, NEVER)));
        drop(state);
        let restart = node.crash();
        if !may_spoil {
            return restart;
        }
        harm(node);
        Box::new(|| {
            restart();
            self.state().in_doubt.insert(node.number, now());
        })
    }
}

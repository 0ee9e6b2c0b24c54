//! A story in the store's terms: machines, their processes and their disks.

use crate::network::Network;
use chainkv_core::{NODES, Settings};
use chainkv_fuzz::Memory;
use reprise::test::{Action, Bytes, FaultId, LiveStory, Pick, Simulation, Span, Target, Who};
use std::sync::Arc;

pub const ALL: [usize; NODES] = [0, 1, 2, 3, 4];

const PROFILE: &str = "[settings]
    network_reorders = 1
    stream_split_percent = 0
    sync_latency_us = 200
    sync_tail_us = 1000
    timer_slack_percent = 0
    reports_free_space = 1";

/// Machines 0 to 4 are those nodes' first, and [`Lab::add_machine`] makes more.
pub struct Lab {
    /// What each process is told from now on, as it starts.
    pub never_frozen: bool,
    pub settings: Settings,
    pub network: Network,
    story: LiveStory,
    machines: Vec<Machine>,
}

#[derive(Default)]
struct Machine {
    node: u8,
    /// Its number as a [`Target::OldMachine`], once it is one.
    replaced: Option<u8>,
    kills: Vec<FaultId>,
    pause: Option<FaultId>,
    lack_of_room: Option<FaultId>,
    slow_reads: Option<FaultId>,
}

impl Lab {
    /// Five blank nodes in one network.
    pub fn new(seed: u64) -> Lab {
        Lab::with_latencies(seed, Span::micros(500), Span::micros(125))
    }

    /// The same, with the usual time that a message takes and that a job waits.
    pub fn with_latencies(seed: u64, message: Span, job: Span) -> Lab {
        let (message, job) = (message.as_micros(), job.as_micros());
        let profile = format!(
            "{PROFILE}\nnetwork_latency_us = {message}\nnetwork_tail_us = {}\njob_latency_us = {job}",
            2 * message
        );
        // Small sizes, so that logs are trimmed and copies take many steps.
        let settings = Settings {
            checkpoint_bytes: 2 << 10,
            segment_bytes: 2 << 10,
            log_retain_bytes: 2 << 10,
            chunk_bytes: 256,
            ..Settings::default()
        };
        let mut lab = Lab {
            never_frozen: false,
            settings,
            network: Network::default(),
            story: Simulation::new().alone().profile(&profile).begin_story(seed),
            machines: ALL.map(|node| Machine { node: node as u8, ..Machine::default() }).into(),
        };
        lab.split(&[&ALL]);
        lab.wipe(&ALL);
        lab.start(&ALL);
        lab
    }

    /// Five nodes in one chain.
    pub fn founded(seed: u64) -> Lab {
        let mut lab = Lab::new(seed);
        lab.recover(&ALL);
        lab
    }

    pub fn story(&mut self) -> &mut LiveStory {
        &mut self.story
    }

    pub fn seen(&self) -> &LiveStory {
        &self.story
    }

    pub fn machine_count(&self) -> usize {
        self.machines.len()
    }

    pub fn node_of(&self, machine: usize) -> u8 {
        self.machines[machine].node
    }

    pub fn is_running(&self, machine: usize) -> bool {
        self.machines[machine].kills.is_empty()
    }

    pub fn target(&self, machine: usize) -> Target {
        self.machines[machine].replaced.map_or(self.node_of(machine).target(), Target::OldMachine)
    }

    fn inject(&mut self, machine: usize, action: Action) -> FaultId {
        self.story.inject(self.target(machine), action)
    }

    fn end(&mut self, faults: impl IntoIterator<Item = FaultId>) {
        faults.into_iter().for_each(|fault| self.story.end(fault));
    }

    /// A second machine for a node, which is off and has an empty disk.
    pub fn add_machine(&mut self, node: usize) -> usize {
        let (hangs_for, stale_peers, stale_clients) = Default::default();
        // A spare boots at once, and nobody may hear that.
        let (from, one_way, clients) = (None, true, false);
        let gag = self.inject(node, Action::Partition { from, one_way, clients });
        self.inject(
            node,
            Action::Spare { hangs_for, stale_peers, stale_clients, stale_on_waking: false },
        );
        let spare = self.machines.len();
        self.machines[node].replaced = Some((spare - NODES) as u8);
        self.machines.push(Machine { node: node as u8, ..Machine::default() });
        self.wipe(&[spare]);
        self.end([gag]);
        spare
    }

    pub fn start(&mut self, machines: &[usize]) {
        let mut settings = self.settings;
        let settings = Settings::ALL.iter().map(|it| (it.name, *settings.field(it.name).unwrap()));
        let settings =
            settings.chain([("never_frozen_percent", 100 * u64::from(self.never_frozen))]);
        let install = Action::Reconfigure(settings.map(|(name, it)| (name.into(), it)).collect());
        for &machine in machines {
            self.kill(&[machine]);
            self.take_down(machine, install.clone());
            let kills = std::mem::take(&mut self.machines[machine].kills);
            self.end(kills);
        }
        self.rewire();
    }

    pub fn kill(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.take_down(machine, Action::PowerLoss));
    }

    pub fn wipe(&mut self, machines: &[usize]) {
        for &machine in machines {
            self.lift_room_limit(machine);
            self.take_down(machine, Action::Wipe);
        }
    }

    fn take_down(&mut self, machine: usize, action: Action) {
        let kill = self.inject(machine, action);
        self.note_kill(machine, kill);
    }

    fn note_kill(&mut self, machine: usize, kill: FaultId) {
        self.machines[machine].kills.push(kill);
        self.resume(&[machine]);
        self.rewire();
    }

    pub fn disk(&self, machine: usize) -> Arc<Memory> {
        let files = self.story.files(self.target(machine));
        Memory::of(files.into_iter().map(|(name, bytes)| (name, bytes.0)).collect())
    }

    pub fn put_disk(&mut self, machine: usize, disk: &Memory) {
        let files = disk.files().into_iter().map(|(name, bytes)| (name, Bytes(bytes)));
        self.lift_room_limit(machine);
        let kill = self.story.load_files(self.target(machine), files.collect());
        self.note_kill(machine, kill);
    }

    /// Leaves room on a machine's disk for this percentage of what it holds.
    pub fn leave_room(&mut self, machine: usize, percent: usize) {
        self.lift_room_limit(machine);
        let fault = self.inject(machine, Action::DiskNearlyFull { room_percent: percent as u32 });
        self.machines[machine].lack_of_room = Some(fault);
    }

    /// The same in bytes, for a machine that is off.
    pub fn leave_bytes(&mut self, machine: usize, bytes: usize) {
        let (files, padded) = (self.story.files(self.target(machine)), self.disk(machine));
        padded.put("padding", vec![1; bytes]);
        self.put_disk(machine, &padded);
        self.leave_room(machine, 0);
        let kill = self.story.load_files(self.target(machine), files);
        self.note_kill(machine, kill);
    }

    pub fn lift_room_limit(&mut self, machine: usize) {
        let fault = self.machines[machine].lack_of_room.take();
        self.end(fault);
    }

    pub fn pause(&mut self, machines: &[usize]) {
        for &machine in machines {
            if self.machines[machine].pause.is_none() {
                self.machines[machine].pause = Some(self.inject(machine, Action::Pause));
            }
        }
    }

    pub fn resume(&mut self, machines: &[usize]) {
        let pauses: Vec<_> =
            machines.iter().flat_map(|&it| self.machines[it].pause.take()).collect();
        self.end(pauses);
    }

    /// Delays each read of a machine's disk.
    pub fn slow_reads(&mut self, machine: usize, by: Span) {
        let new = (by > Span::ZERO).then(|| self.inject(machine, Action::ReadSlow { by }));
        let old = std::mem::replace(&mut self.machines[machine].slow_reads, new);
        self.end(old);
    }

    /// Has each message take up to this long, and each sync half of that.
    pub fn slow_down(&mut self, delay_max: Span) {
        let everyone = Target::AnyOf(vec![Target::All, Target::Replaced]);
        self.story.inject(everyone, Action::reorder(Pick::ALL, delay_max));
        self.story.inject(Target::All, Action::DiskSlow { by: delay_max / 2 });
    }

    /// A machine's number in the story.
    fn number(&self, machine: usize) -> usize {
        let Machine { node, replaced, .. } = self.machines[machine];
        replaced.map_or(node.into(), |old| NODES + usize::from(old))
    }

    /// The machines whose processes have exited. Each was soon started again.
    pub fn exits(&self) -> Vec<usize> {
        let machine = |number| (0..self.machines.len()).find(|&it| self.number(it) == number);
        self.story.exits().into_iter().flat_map(machine).collect()
    }

    /// A field of a machine's status, or nothing if it is down.
    #[track_caller]
    pub fn field(&self, machine: usize, name: &str) -> String {
        self.story.field(self.number(machine), name)
    }

    pub fn is_up(&self, machine: usize) -> bool {
        !self.field(machine, "boot_id").is_empty()
    }

    pub fn now(&self) -> Span {
        self.story.now()
    }

    pub fn wait(&mut self, span: Span) {
        self.story.wait(span);
    }

    /// Stops at the very instant at which `holds` does.
    #[track_caller]
    pub fn until(&mut self, holds: impl Fn(&Lab) -> bool) {
        let end = self.now() + Span::secs(30);
        while !holds(self) {
            assert!(self.step(end), "gave up waiting");
        }
    }

    /// Goes on to the next change of a status or a reply, if there is one before `end`.
    pub fn step(&mut self, end: Span) -> bool {
        self.story.step(end)
    }
}

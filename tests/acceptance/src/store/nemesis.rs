//! Carries out faults. The store promises nothing unless one replica is intact at every instant,
//! so that must hold however slow the machine is, and never by timing:
//!
//! - A chain has three members or more. At most two disks are in doubt at once, the fragile one
//!   included, or else the one to spare is picked once every node is dead.
//! - After harm to a disk, nothing else strikes until all five are in one chain again.

use crate::store::cluster::{Cluster, NODES, Passage};
use crate::store::record::Clock;
use crate::store::schedule::{Episode, Fault, Schedule, Target};
use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;
use std::ops::Range;
use std::time::Duration;

const SLOW_EACH_WAY: Duration = Duration::from_millis(150);
/// How much newer than its backup a disk is, at the least.
const BACKUP_AGE: Duration = Duration::from_millis(700);

/// An episode as it happened.
pub struct Strike {
    pub episode: Episode,
    pub nodes: Vec<usize>,
    /// In the record's time.
    pub during: Range<i64>,
}

pub struct Nemesis<'a> {
    cluster: &'a mut Cluster,
    clock: Clock,
    rng: Rng,
    fragile: usize,
    has_backups: bool,
    strikes: Vec<Strike>,
}

impl<'a> Nemesis<'a> {
    pub fn new(cluster: &'a mut Cluster, clock: Clock, schedule: &Schedule) -> Nemesis<'a> {
        let (rng, fragile) = (Rng::with_seed(!schedule.seed), schedule.fragile);
        Nemesis { cluster, clock, rng, fragile, has_backups: false, strikes: Vec::new() }
    }

    pub fn into_strikes(self) -> Vec<Strike> {
        self.strikes
    }

    pub fn strike(&mut self, episode: &Episode) -> Result<()> {
        // Each episode has its own luck, since how much it draws depends on the chain.
        let rng = &mut self.rng.fork();
        if episode.fault == Fault::Rollback && (!self.has_backups || rng.bool()) {
            self.cluster.nodes.iter().try_for_each(|node| node.back_up())?;
            self.has_backups = true;
            self.cluster.idle(BACKUP_AGE)?;
        }
        let mut nodes = self.aim(episode, rng)?;
        let began = self.clock.micros();
        eprintln!("{:6.1} s  {episode}", began as f64 / 1e6);
        self.begin(episode.fault, &mut nodes, rng)?;

        let before_aftershock = episode.lasts.mul_f64(rng.f64());
        self.cluster.idle(before_aftershock)?;
        let others: Vec<usize> = (0..NODES).filter(|node| !nodes.contains(node)).collect();
        if let Some(other) = rng.choice(others).filter(|_| episode.aftershock) {
            self.cluster.nodes[other].kill()?;
            self.cluster.nodes[other].start()?;
        }
        self.cluster.idle(episode.lasts - before_aftershock)?;

        let during = began..self.clock.micros();
        self.strikes.push(Strike { episode: episode.clone(), nodes, during });
        self.heal(episode)?;
        self.cluster.idle(Duration::from_millis(rng.u64(500..2000)))
    }

    fn aim(&self, episode: &Episode, rng: &mut Rng) -> Result<Vec<usize>> {
        let chain = self.cluster.newest_chain()?;
        let (head, tail) = (chain[0], chain[chain.len() - 1]);
        Ok(match episode.target {
            Target::Head => vec![head],
            Target::Middle => vec![chain[rng.usize(1..chain.len() - 1)]],
            Target::Tail => vec![tail],
            Target::Two if episode.fault.harms_disk() && tail != self.fragile => {
                vec![tail, self.fragile]
            }
            Target::Two => vec![tail, (tail + rng.usize(1..NODES)) % NODES],
            Target::Fragile => vec![self.fragile],
            Target::All => (0..NODES).collect(),
        })
    }

    /// Leaves out of `nodes` one whose disk is spared.
    fn begin(&mut self, fault: Fault, nodes: &mut Vec<usize>, rng: &mut Rng) -> Result<()> {
        let cluster = &mut *self.cluster;
        if fault == Fault::Kill || fault.harms_disk() {
            // All at once, before any can notice another's death.
            nodes.iter().try_for_each(|&node| cluster.nodes[node].signal(Signal::KILL))?;
            nodes.iter().try_for_each(|&node| cluster.nodes[node].kill())?;
        }
        if fault.harms_disk() && nodes.len() == NODES {
            let mut intact = cluster.newest_chain()?;
            intact.retain(|&member| member != self.fragile);
            let spared = rng.choice(intact).expect("a chain has three members");
            nodes.retain(|&node| node != spared);
        }
        for node in nodes.iter().map(|&node| &cluster.nodes[node]) {
            match fault {
                Fault::Pause => node.pause()?,
                Fault::Wipe => node.wipe()?,
                Fault::Rollback => node.roll_back()?,
                Fault::Rot => node.rot(rng)?,
                _ => {}
            }
        }
        for ((from, to), relay) in &cluster.relays {
            relay.set(match (fault, nodes.contains(from), nodes.contains(to)) {
                (_, from, to) if from == to => Passage::Open,
                (Fault::Cut, ..) | (Fault::Mute, true, _) => Passage::Lost,
                (Fault::Clog, ..) => Passage::Held,
                (Fault::Slow, ..) => Passage::Delayed(SLOW_EACH_WAY),
                _ => Passage::Open,
            });
        }
        Ok(())
    }

    fn heal(&mut self, episode: &Episode) -> Result<()> {
        self.cluster.relays.values().for_each(|relay| relay.set(Passage::Open));
        for node in &mut self.cluster.nodes {
            node.signal(Signal::CONT)?;
            node.start()?;
        }
        if (episode.fault, episode.target) == (Fault::Wipe, Target::All) {
            // Four blank disks must wait for a person. This gives them time to do otherwise.
            self.cluster.idle(Duration::from_secs(2))?;
            self.cluster.force_recovery()?;
        } else if episode.fault.harms_disk() {
            self.cluster.await_full_chain()?;
        }
        Ok(())
    }
}

//! Hands what one running process says and hears to each check of that.

use super::candour;
use super::dialogue::Dialogue;
use super::disks::Disk;
use super::grace::Grace;
use super::grounds;
use super::hearsay::Hearsay;
use super::loans::Loans;
use super::pace::Pace;
use super::sources::Sources;
use super::stalls::Stall;
use crate::checks::conduct::troubles::has_fired;
use chainkv_core::{BootId, Chain, Epoch, Member, Message, Settings, Status};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

pub struct Process {
    me: Member,
    settings: Settings,
    pub knows: Hearsay,
    dialogue: Dialogue,
    disk: Disk,
    grace: Grace,
    loans: Loans,
    pace: Pace,
    sources: Sources,
    stall: Stall,
}

impl Process {
    pub fn new(settings: &Settings, node: NodeId, boot: BootId) -> Process {
        Process {
            me: Member { node, boot },
            settings: *settings,
            knows: Hearsay::new(settings),
            dialogue: Dialogue::default(),
            disk: Disk::default(),
            grace: Grace::default(),
            loans: Loans::default(),
            pace: Pace::default(),
            sources: Sources::default(),
            stall: Stall::default(),
        }
    }

    pub fn proposes(
        &mut self,
        world: &dyn Inspector,
        epoch: Epoch,
        is_forced: bool,
    ) -> Result<(), Violation> {
        let Process { me, settings, knows, disk, .. } = self;
        let verdict = grounds::check(settings, (me.node, knows), world.now()).and(disk.proposes(
            world,
            me.node,
            epoch,
            knows.is_surely_outside(),
        ));
        knows.promises(epoch);
        let lately = knows.said.map_or(Span::ZERO, |(_, at)| at);
        let is_excused = |_: &_| is_forced || has_fired(world, "proposal.needless", lately);
        verdict.or_else(|lapse| if is_excused(&lapse) { Ok(()) } else { Err(lapse) })
    }

    pub fn heartbeat(&mut self, world: &dyn Inspector, status: &Status) -> Result<(), Violation> {
        let Process { me: Member { node, .. }, settings, knows, disk, .. } = self;
        let (node, now, work) = (*node, world.now(), world.disk_work(*node));
        knows.says(*status, now);
        knows.sends_heartbeat();
        candour::check_content(world, settings, (node, knows), status)?;
        candour::check_level((node, knows), status, false, now)?;
        disk.check_status(world, (node, &work), status)?;
        self.sources.heartbeat(world, (node, knows), status, disk.was_idle(work))?;
        self.stall.heartbeat(world, settings, (node, knows), status)?;
        self.pace.heartbeat(world, node, status.promised)
    }

    pub fn sends(
        &mut self,
        world: &dyn Inspector,
        to: NodeId,
        message: &Message,
    ) -> Result<(), Violation> {
        let (node, now, knows) = (self.me.node, world.now(), &mut self.knows);
        self.loans.sends(world, (node, knows), to, message)?;
        match *message {
            Message::Seal { epoch } => {
                self.grace.seals((node, knows), epoch, now);
                self.disk.seals(world, node, epoch)
            }
            Message::Sealed(status) => {
                knows.says(status, now);
                if self.dialogue.reports((node, to), status.promised)? {
                    knows.sealed_by(to);
                }
                candour::check_level((node, knows), &status, true, now)
            }
            Message::Confirm { ref chain, ref quorum, .. } => {
                let verdict = self.grace.picked(world, (node, knows), chain.epoch, quorum);
                self.invited(chain);
                verdict
            }
            Message::Fetch { last, .. } => self.sources.fetches((node, knows), to, last),
            Message::SnapshotFetch { loan, number } => {
                self.sources.asks();
                self.dialogue.asks_for_chunk(node, loan, number)
            }
            Message::SnapshotKeep { .. } => {
                self.sources.asks();
                Ok(())
            }
            Message::SnapshotChunk { .. } => self.dialogue.sends_chunk((node, to)),
            _ => Ok(()),
        }
    }

    pub fn receives(&mut self, world: &dyn Inspector, from: NodeId, message: &Message) {
        let now = world.now();
        self.loans.receives(world, from, message);
        match *message {
            Message::Ack { epoch, index } => self.knows.acknowledged(epoch, index, now),
            Message::Seal { epoch } => self.dialogue.sealed_by(from, epoch),
            Message::Sealed(ref status) => self.told(now, from, status),
            Message::Confirm { ref chain, .. } => self.invited(chain),
            Message::Fetched { rank, .. } => {
                self.knows.fed = Some(0);
                self.sources.ranked(from, rank);
            }
            Message::SnapshotFetch { .. } => self.dialogue.asked_for_chunk(from),
            Message::SnapshotChunk { loan, number, .. } => {
                self.knows.fed = Some(0);
                self.dialogue.given_chunk(loan, number);
            }
            _ => {}
        }
    }

    pub fn told(&mut self, now: Span, from: NodeId, status: &Status) {
        let is_unbroken = self.knows.told(from, *status, now);
        self.dialogue.told_by(from);
        self.grace.told((from, self.me.node), status, is_unbroken);
        self.sources.told((from, self.me.node), status, is_unbroken);
        self.stall.told(from, status, is_unbroken);
    }

    fn invited(&mut self, chain: &Chain) {
        if chain.members.contains(&self.me) {
            self.knows.invited(chain);
        }
    }
}

//! Draws the target and the parameters of each kind of fault.

use super::Expansion;
use crate::Rng;
use crate::profile::{FaultRule, Range};
use reprise_plan::{Action, Chance, CrashPoint, FaultKind, NodeId, Pick, Span, Target, Throttle};

impl Expansion<'_> {
    /// A fault of this kind that concerns `victim`, and perhaps other nodes too.
    pub(super) fn action(
        &self,
        kind: FaultKind,
        rule: &FaultRule,
        victim: Target,
        rng: &mut Rng,
    ) -> (Target, Action) {
        // The number is the chance that the fault targets every node.
        let (everyone_percent, action) = match kind {
            FaultKind::Partition => return self.partition(victim, rng),
            FaultKind::Loss => return self.on_messages(rule, victim, rng, Action::Loss),
            FaultKind::Duplicate => return self.on_messages(rule, victim, rng, Action::Duplicate),
            FaultKind::Corrupt => return self.on_messages(rule, victim, rng, Action::Corrupt),
            FaultKind::Clog => return self.on_messages(rule, victim, rng, Action::Clog),
            FaultKind::Reorder => {
                let by = rule.by.log_uniform(rng);
                return self.on_messages(rule, victim, rng, |pick| Action::reorder(pick, by));
            }
            FaultKind::Echo => {
                let by = self.oldest_echo();
                return self.on_messages(rule, victim, rng, |pick| Action::Echo { pick, by });
            }
            FaultKind::Lull => {
                let except = rng.pick(&self.catalog.operations).filter(|_| rng.percent(50));
                let kept =
                    if rng.percent(50) { 0 } else { rng.log_uniform(20_000, 300_000) as u32 };
                let per_million = Chance(rule.per_million.clamp(Chance::CERTAIN.0 - kept));
                (100, Action::Lull { per_million, except: except.cloned() })
            }
            FaultKind::Swizzle if rng.percent(50) => {
                return (self.with_others(victim, rng), Action::Swizzle);
            }
            FaultKind::Swizzle => (100, Action::Swizzle),
            FaultKind::Crash => (4, Action::Crash),
            FaultKind::PowerLoss => (15, Action::PowerLoss),
            FaultKind::Terminate => (4, Action::Terminate),
            FaultKind::Preempt => {
                (60, Action::Preempt { per_million: Chance(rule.per_million.often_high(10, rng)) })
            }
            FaultKind::ThreadStall => {
                let per_million = Chance(rule.per_million.often_high(10, rng));
                (
                    40,
                    Action::ThreadStall {
                        per_million,
                        by: super::rounded(rule.by.log_uniform(rng)),
                    },
                )
            }
            FaultKind::AccessStall => (60, access_stall(rule, rng)),
            // Only the guided search learns other sites.
            FaultKind::SiteStall => (30, Action::SiteStall("*".into())),
            FaultKind::Upgrade => (5, Action::Upgrade),
            FaultKind::Downgrade => (5, Action::Downgrade),
            FaultKind::Reconfigure => (10, self.reconfigure(rng)),
            FaultKind::Spare => return (victim, self.spare(rule, rng)),
            FaultKind::LoadDisk => (2, Action::LoadDisk(image(rng))),
            FaultKind::SaveDisk => (70, Action::SaveDisk(image(rng))),
            FaultKind::Operator => (8, self.step(rng)),
            FaultKind::Pause => (2, Action::Pause),
            FaultKind::Suspend => (2, Action::Suspend),
            FaultKind::Freeze => (2, Action::Freeze),
            FaultKind::BreakConnections => (20, Action::BreakConnections),
            FaultKind::DiskStall => (5, Action::DiskStall),
            FaultKind::DiskSlow => (35, slow_disk(rule, rng)),
            FaultKind::Throttle => return self.throttle(rule, victim, rng),
            FaultKind::ThrottleClients => {
                let per_million = Chance(rule.per_million.often_high(30, rng));
                (40, Action::ThrottleClients { bytes_per_second: rate(rule, rng), per_million })
            }
            FaultKind::ThrottleDisk => {
                (25, Action::ThrottleDisk { bytes_per_second: rate(rule, rng) })
            }
            FaultKind::ReadSlow => {
                (15, Action::ReadSlow { by: super::rounded(rule.by.log_uniform(rng)) })
            }
            FaultKind::CpuSlow => {
                (10, Action::CpuSlow { by: super::rounded(rule.by.log_uniform(rng)) })
            }
            FaultKind::FewDescriptors => {
                (15, Action::FewDescriptors { spare: rule.spare.log_uniform(rng) })
            }
            FaultKind::DiskNearlyFull => {
                (25, Action::DiskNearlyFull { room_percent: rule.room_percent.log_uniform(rng) })
            }
            FaultKind::JobStall => (15, Action::JobStall),
            FaultKind::SyncFailure => (5, Action::SyncFailure),
            FaultKind::ReadError => (5, Action::ReadError),
            FaultKind::WriteError => (5, Action::WriteError),
            FaultKind::DiskFull => (10, Action::DiskFull),
            FaultKind::BitRot => (2, Action::BitRot),
            FaultKind::MisdirectedWrite => (0, Action::MisdirectedWrite),
            FaultKind::Wipe => (2, Action::Wipe),
            FaultKind::Rollback => {
                (2, Action::Rollback { by: super::rounded(rule.by.log_uniform(rng)) })
            }
            // Half of clock faults sit at the edge: just inside the bound, or just beyond it.
            FaultKind::ClockOffset => {
                let edge = Range { low: rule.by.low.max(rule.by.high * 9 / 10), ..rule.by };
                (0, Action::ClockOffset { micros: clock_error(rule.by, edge, rng) })
            }
            FaultKind::ClockBreak => {
                let edge = Range { high: rule.by.high.min(rule.by.low * 6 / 5), ..rule.by };
                (3, Action::ClockBreak { micros: clock_error(rule.by, edge, rng) })
            }
            FaultKind::ClockDrift => {
                let size = rule.per_million.often_high(50, rng) as i32;
                (0, Action::ClockDrift { per_million: if rng.percent(50) { size } else { -size } })
            }
            FaultKind::Buggify => unreachable!("buggify sites have rules of their own"),
        };
        let target = if rng.percent(everyone_percent) {
            Target::All
        } else if rng.percent(12) {
            self.with_others(victim, rng)
        } else {
            victim
        };
        (target, action)
    }

    /// A network that delays a duplicate only so long cannot make an older echo.
    pub(super) fn oldest_echo(&self) -> Span {
        let rules = &self.rules.faults;
        rules[&FaultKind::Echo].by.high.min(rules[&FaultKind::Duplicate].lasts.high)
    }

    /// For most I/O errors, a later call than the next. Otherwise only the first of a handler's
    /// calls would ever fail.
    pub(super) fn call_to_fail(&self, kind: FaultKind, salt: u32) -> Option<CrashPoint> {
        let mut rng = kind.is_io_error().then(|| self.rng("call_to_fail", &salt.to_string()))?;
        rng.percent(70).then(|| later_call(&mut rng))
    }

    /// The victim and, most often, one more node.
    fn with_others(&self, victim: Target, rng: &mut Rng) -> Target {
        let mut nodes: Vec<NodeId> = (0..self.catalog.nodes).map(NodeId).collect();
        rng.shuffle(&mut nodes);
        nodes.truncate(rng.log_uniform(1, nodes.len().saturating_sub(2).max(1) as u64) as usize);
        if let Target::Nodes(victims) = &victim {
            nodes.extend(victims);
        }
        nodes.sort();
        nodes.dedup();
        match victim {
            Target::Nodes(_) => Target::Nodes(nodes),
            _ => Target::AnyOf(vec![victim, Target::Nodes(nodes)]),
        }
    }

    pub(super) fn partition(&self, victim: Target, rng: &mut Rng) -> (Target, Action) {
        let (mut side, mut from) = match rng.below(10) {
            0..=4 => (victim, None),
            5 | 6 => (self.with_others(victim, rng), None),
            7 | 8 => (victim, Some(self.one_node(rng))),
            _ => (victim, Some(self.with_others(self.one_node(rng), rng))),
        };
        let one_way = rng.percent(35);
        let blocks_inbound = one_way && rng.percent(50);
        if blocks_inbound {
            let others = from.unwrap_or_else(|| Target::AllBut(Box::new(side.clone())));
            (side, from) = (others, Some(side));
        }
        // A node that its clients still reach is the one that can give a stale answer.
        (side, Action::Partition { from, one_way, clients: !blocks_inbound && rng.percent(20) })
    }

    /// Affecting only one kind of message holds a protocol in one phase while everything else goes
    /// on.
    fn on_messages(
        &self,
        rule: &FaultRule,
        victim: Target,
        rng: &mut Rng,
        action: impl FnOnce(Pick) -> Action,
    ) -> (Target, Action) {
        let kind = rng.pick(&self.catalog.message_kinds).filter(|_| rng.percent(50)).cloned();
        let chance = rule.per_million.often_high(if kind.is_some() { 60 } else { 10 }, rng);
        let (from, to) = match rng.below(10) {
            0..=2 => (victim, None),
            3..=5 => (Target::All, Some(victim)),
            6 => (victim, Some(self.one_node(rng))),
            _ => (Target::All, None),
        };
        let mut pick = Pick { per_million: Chance(chance), to, kind, longer_than: None };
        // A generator of its own, so that a profile's lengths change nothing else in its seeds.
        let rng = &mut Rng::new(rng.clone().next_u64());
        if pick.kind.is_none() && rule.longer_than.high > 0 && rng.percent(35) {
            pick.longer_than = Some(rule.longer_than.log_uniform(rng));
            pick.per_million = Chance(rule.per_million.often_high(70, rng));
        }
        (from, action(pick))
    }

    /// One narrow machine, one narrow link, a machine that is narrow one way, or a thin network.
    fn throttle(&self, rule: &FaultRule, victim: Target, rng: &mut Rng) -> (Target, Action) {
        let (from, to, whole_machine) = match rng.below(10) {
            0..=3 => (victim, None, true),
            4 => (victim, Some(self.one_node(rng)), false),
            5 => (victim, None, false),
            6 => (Target::All, Some(victim), false),
            _ => (Target::All, None, rng.percent(30)),
        };
        let queue_bytes = rng.percent(25).then(|| rng.log_uniform(4 << 10, 1 << 20) as u32);
        let bytes_per_second = rate(rule, rng);
        (from, Action::Throttle(Throttle { bytes_per_second, to, whole_machine, queue_bytes }))
    }
}

/// Usually one of the next few disk calls, and sometimes one far into a long job.
pub(crate) fn later_call(rng: &mut Rng) -> CrashPoint {
    let most = if rng.percent(75) { 8 } else { 2_000 };
    CrashPoint::after_calls(rng.log_uniform(0, most) as u32)
}

/// There are few names, so that faults often share an image.
fn image(rng: &mut Rng) -> String {
    if rng.percent(70) { "a" } else { "b" }.into()
}

fn rate(rule: &FaultRule, rng: &mut Rng) -> u64 {
    rule.bytes_per_second.expect("the defaults give every throttle a range").log_uniform(rng)
}

/// Long stalls are rarer, so that some threads still run: in each second, the stalls that are
/// chosen add up to between a sixth of a second and two.
fn access_stall(rule: &FaultRule, rng: &mut Rng) -> Action {
    let by = super::rounded(rule.by.log_uniform(rng));
    let per_second = rng.log_uniform(500_000, 6_000_000) / by.as_micros().max(1);
    Action::AccessStall { per_second: per_second.clamp(1, 5_000) as u32, by, sites: Vec::new() }
}

pub(super) fn slow_disk(rule: &FaultRule, rng: &mut Rng) -> Action {
    Action::DiskSlow { by: super::rounded(rule.by.log_uniform(rng)) }
}

fn clock_error(any: Range<Span>, edge: Range<Span>, rng: &mut Rng) -> i64 {
    let size = if rng.percent(50) { edge.often_high(10, rng) } else { any.log_uniform(rng) };
    size.as_micros() as i64 * if rng.percent(50) { 1 } else { -1 }
}

//! Scripted faults. A story is only a way to write a plan.

use reprise_plan::{Action, Burst, Catalog, Fault, NodeId, Outcome, Plan, Span, Target, Trigger};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// How long a fault at the very end of a story is given to act.
const EPILOGUE: Span = Span::secs(1);

/// What goes wrong, in order of time, while clients keep working.
///
/// ```
/// let story = reprise_driver::test::Story::new()
///     .wait("2s")
///     .partition([0, 1])
///     .wait("500ms")
///     .crash("leader")
///     .wait("3s")
///     .heal()
///     .restart("leader")
///     .wait("5s");
/// ```
///
/// Only [`wait`](Story::wait) takes time. A fault holds until a later step ends it, or else until
/// the story ends. Then comes the profile's calm, in which the system must recover.
///
/// A step panics if it makes no sense, such as the restart of a node that never went down.
#[derive(Clone, Debug, Default)]
#[must_use = "a story is played by `Simulation::check_story`"]
pub struct Story {
    now: Span,
    faults: Vec<Fault>,
    /// The indices of the faults that no step has ended yet.
    open: BTreeSet<usize>,
    /// What the next fault waits for.
    trigger: Option<Trigger>,
    probes: Vec<String>,
}

/// The nodes that a fault acts on: a node's number, an array of them, a role's name, or any
/// [`Target`].
///
/// A role means the node that has it when the fault fires. The step that ends the fault names the
/// same role, and means that same node.
pub trait Who {
    /// The same, as a plan says it.
    fn target(self) -> Target;
}

impl Who for u8 {
    fn target(self) -> Target {
        [self].target()
    }
}

impl<const N: usize> Who for [u8; N] {
    fn target(self) -> Target {
        Target::Nodes(self.map(NodeId).into())
    }
}

impl Who for &str {
    fn target(self) -> Target {
        Target::Role(self.into())
    }
}

impl Who for Target {
    fn target(self) -> Target {
        self
    }
}

impl Story {
    /// A story that begins as the nodes first boot.
    pub fn new() -> Story {
        Story::default()
    }

    /// Lets time pass, such as `"250ms"` or `"3s"`.
    #[track_caller]
    pub fn wait(mut self, time: &str) -> Story {
        match time.parse::<Span>() {
            Ok(time) => self.now += time,
            Err(error) => panic!("cannot wait: {error}"),
        }
        self
    }

    /// Kills the process. The page cache survives.
    pub fn crash(self, who: impl Who) -> Story {
        self.inject(who, Action::Crash)
    }

    /// Kills the process, and drops, reorders or tears what it has not synced.
    pub fn cut_power(self, who: impl Who) -> Story {
        self.inject(who, Action::PowerLoss)
    }

    /// Kills the process and empties its disk, if the system claims to survive that.
    pub fn wipe(self, who: impl Who) -> Story {
        self.inject(who, Action::Wipe)
    }

    /// Starts what an earlier step killed.
    #[track_caller]
    pub fn restart(self, who: impl Who) -> Story {
        use Action::{Crash, PowerLoss, Rollback, Wipe};
        self.end("restart", Some(who.target()), |action| {
            matches!(action, Crash | PowerLoss | Wipe | Rollback { .. })
        })
    }

    /// Stops the process, while its clocks run on.
    pub fn pause(self, who: impl Who) -> Story {
        self.inject(who, Action::Pause)
    }

    /// Wakes what an earlier step paused, suspended or froze.
    #[track_caller]
    pub fn resume(self, who: impl Who) -> Story {
        self.end("resume", Some(who.target()), |it| {
            matches!(it, Action::Pause | Action::Suspend | Action::Freeze)
        })
    }

    /// Cuts these nodes off from the others, both ways. Clients still reach them.
    pub fn partition(self, who: impl Who) -> Story {
        self.inject(who, Action::Partition { from: None, one_way: false, clients: false })
    }

    /// Ends every partition.
    #[track_caller]
    pub fn heal(self) -> Story {
        self.end("heal", None, |action| matches!(action, Action::Partition { .. }))
    }

    /// Starts a fault of any kind.
    pub fn inject(mut self, who: impl Who, action: Action) -> Story {
        let (at, on, target) = (self.now, self.trigger.take(), who.target());
        self.open.insert(self.faults.len());
        self.faults.push(Fault {
            at,
            on,
            lasts: Span::ZERO,
            target,
            action,
            salt: 0,
            crash_point: None,
            keeps: Vec::new(),
        });
        self
    }

    /// Ends every fault, of any kind, that earlier steps aimed at `who`.
    #[track_caller]
    pub fn repair(self, who: impl Who) -> Story {
        self.end("repair", Some(who.target()), |_| true)
    }

    /// Makes the next fault wait until a node hits this `sometimes!` probe. [`Target::Prober`] is
    /// that node. The story does not wait with it, so the fault ends as much later as it began.
    pub fn when(mut self, probe: &str) -> Story {
        self.trigger = Some(Trigger { probe: probe.into(), ..Trigger::default() });
        self
    }

    /// Says what the story is for: the test fails unless some run hits this `sometimes!` probe.
    pub fn reaches(mut self, probe: &str) -> Story {
        self.probes.push(probe.into());
        self
    }

    #[track_caller]
    fn end(mut self, verb: &str, whose: Option<Target>, ends: fn(&Action) -> bool) -> Story {
        let were_open = self.open.len();
        self.open.retain(|&index| {
            let fault = &mut self.faults[index];
            fault.lasts = self.now - fault.at;
            !(ends(&fault.action) && whose.as_ref().is_none_or(|whose| *whose == fault.target))
        });
        assert!(
            self.open.len() < were_open,
            "at {} there is nothing to {verb}; name the nodes just as the fault's own step did",
            self.now
        );
        self
    }

    /// A seed's plan, with this story's faults in place of its own.
    pub(crate) fn plan(&self, mut plan: Plan) -> Plan {
        plan.calm_at = self.now.max(self.faults.last().map_or(self.now, |last| last.at + EPILOGUE));
        plan.faults = self.faults.clone();
        for &index in &self.open {
            plan.faults[index].lasts = plan.calm_at - plan.faults[index].at;
        }
        // The seed aimed its bursts at its own faults. The heaviest now straddle the story's steps.
        let steps = plan.faults.iter().flat_map(|fault| [fault.at, fault.at + fault.lasts]);
        let steps: BTreeSet<Span> = steps.filter(|&at| at < plan.calm_at).collect();
        plan.workload.bursts.sort_by_key(|burst| Reverse(burst.rate));
        let aim = |(step, burst): (Span, &Burst)| Burst {
            at: step.saturating_sub(burst.lasts / 2),
            ..*burst
        };
        plan.workload.bursts = steps.into_iter().zip(&plan.workload.bursts).map(aim).collect();
        plan
    }

    /// Checks that each fault fired, and each required probe was hit, in at least one run.
    pub(crate) fn check_all_happened(
        &self,
        catalog: &Catalog,
        runs: &[Outcome],
    ) -> Result<(), String> {
        if let Some(Trigger { probe, .. }) = &self.trigger {
            return Err(format!("no fault follows `when({probe:?})`"));
        }
        for (index, fault) in self.faults.iter().enumerate() {
            if runs.iter().all(|run| run.faults[index].struck.is_none()) {
                return Err(format!(
                    "the {} at {} never fired: nobody had the role, its probe was not hit, or \
                     `System::survives` withheld it",
                    fault.action.kind(),
                    fault.at
                ));
            }
        }
        for name in &self.probes {
            let index = catalog.probes.iter().position(|probe| probe.name == *name);
            let index = index.ok_or_else(|| format!("the system has no probe `{name}`"))?;
            if runs.iter().all(|run| run.probe_hits[index] == 0) {
                return Err(format!("no run reached the probe `{name}`"));
            }
        }
        Ok(())
    }
}

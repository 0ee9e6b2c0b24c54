//! Scripted faults, requests and waits. A story is only a way to write a plan.

use super::error::Error;
use super::schedule::Schedule;
use super::teller::{Teller, field_of};
use reprise_plan::script::Watch;
use reprise_plan::{Action, Chance, NodeId, Span, Target, Trigger};
use std::collections::BTreeMap;

/// How long a story waits for a reply or a condition.
pub(super) const PATIENCE: Span = Span::secs(30);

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
/// Only [`wait`](Story::wait), [`ask`](Story::ask) and the two kinds of `until` take time. A fault
/// holds until a later step ends it, or else until the story ends. Then comes the profile's calm, in
/// which the system must recover.
///
/// A step panics if it makes no sense, such as the restart of a node that never went down.
#[derive(Clone, Debug, Default)]
#[must_use = "a story is played by `Simulation::check_story`"]
pub struct Story {
    steps: Vec<Step>,
    /// These hold from the start, in place of what the seed draws.
    pub(super) settings: BTreeMap<String, u64>,
    /// The faults as they would be if only waits took time.
    pub(super) draft: Schedule,
}

#[derive(Clone, Debug)]
enum Step {
    Wait(Span),
    Begin(Target, Action, Option<Trigger>),
    End(Option<Target>, Ending),
    Ask { to: Target, request: Vec<u8>, reply: Vec<u8> },
    Until { node: u8, name: String, value: String },
    UntilRole(String),
}

/// A step that ends faults.
#[derive(Clone, Copy)]
pub(super) struct Ending {
    verb: &'static str,
    ends: fn(&Action) -> bool,
}

impl Ending {
    pub const RESTART: Ending = Ending {
        verb: "restart",
        ends: |action| {
            matches!(
                action,
                Action::Crash | Action::PowerLoss | Action::Wipe | Action::Rollback { .. }
            )
        },
    };
    pub const RESUME: Ending = Ending {
        verb: "resume",
        ends: |action| matches!(action, Action::Pause | Action::Suspend | Action::Freeze),
    };
    pub const HEAL: Ending =
        Ending { verb: "heal", ends: |action| matches!(action, Action::Partition { .. }) };
    pub const REPAIR: Ending = Ending { verb: "repair", ends: |_| true };
}

impl std::fmt::Debug for Ending {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.verb)
    }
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
    /// A story that begins as the nodes first boot, or once a system of executables is ready.
    pub fn new() -> Story {
        Story::default()
    }

    /// Lets time pass, such as `"250ms"` or `"3s"`.
    #[track_caller]
    pub fn wait(self, time: &str) -> Story {
        match time.parse() {
            Ok(time) => self.wait_for(time),
            Err(error) => panic!("cannot wait: {error}"),
        }
    }

    pub(super) fn wait_for(mut self, time: Span) -> Story {
        self.draft.now += time;
        self.steps.push(Step::Wait(time));
        self
    }

    /// Sends a request on a new connection, and waits for the reply. The test fails unless that
    /// begins with `reply`, and comes within 30 seconds.
    pub fn ask(
        mut self,
        who: impl Who,
        request: impl AsRef<[u8]>,
        reply: impl AsRef<[u8]>,
    ) -> Story {
        let (request, reply) = (request.as_ref().into(), reply.as_ref().into());
        self.steps.push(Step::Ask { to: who.target(), request, reply });
        self
    }

    /// Waits until a node's `System::status` has the line `name: value`. The test fails if that
    /// takes 30 seconds.
    pub fn until(mut self, node: u8, name: &str, value: &str) -> Story {
        self.steps.push(Step::Until { node, name: name.into(), value: value.into() });
        self
    }

    /// Waits until some node has this role. The test fails if that takes 30 seconds.
    pub fn until_role(mut self, role: &str) -> Story {
        self.steps.push(Step::UntilRole(role.into()));
        self
    }

    /// Gives a setting this value for the whole of the story, whatever the seed draws.
    pub fn set(mut self, setting: &str, value: u64) -> Story {
        self.settings.insert(setting.into(), value);
        self
    }

    /// Makes a `buggify!` site fire every time, until [`repair`](Story::repair) names these nodes.
    pub fn buggify(self, site: &str, who: impl Who) -> Story {
        self.inject(who, Action::Buggify { site: site.into(), per_million: Chance::CERTAIN })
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
        self.must_end(Ending::RESTART, Some(who.target()))
    }

    /// Stops the process, while its clocks run on.
    pub fn pause(self, who: impl Who) -> Story {
        self.inject(who, Action::Pause)
    }

    /// Wakes what an earlier step paused, suspended or froze.
    #[track_caller]
    pub fn resume(self, who: impl Who) -> Story {
        self.must_end(Ending::RESUME, Some(who.target()))
    }

    /// Cuts these nodes off from the others, both ways. Clients still reach them.
    pub fn partition(self, who: impl Who) -> Story {
        self.inject(who, Action::Partition { from: None, one_way: false, clients: false })
    }

    /// Ends every partition.
    #[track_caller]
    pub fn heal(self) -> Story {
        self.must_end(Ending::HEAL, None)
    }

    /// Starts a fault of any kind.
    pub fn inject(mut self, who: impl Who, action: Action) -> Story {
        let target = who.target();
        self.steps.push(Step::Begin(target.clone(), action.clone(), self.draft.trigger.clone()));
        self.draft.begin(target, action);
        self
    }

    /// Ends every fault, of any kind, that earlier steps aimed at `who`.
    #[track_caller]
    pub fn repair(self, who: impl Who) -> Story {
        self.must_end(Ending::REPAIR, Some(who.target()))
    }

    /// Makes the next fault wait until a node hits this `sometimes!` probe. [`Target::Prober`] is
    /// that node. The story does not wait with it, so the fault ends as much later as it began.
    pub fn when(mut self, probe: &str) -> Story {
        self.draft.trigger = Some(Trigger { probe: probe.into(), ..Trigger::default() });
        self
    }

    /// Says what the story is for: the test fails unless some run hits this `sometimes!` probe.
    pub fn reaches(mut self, probe: &str) -> Story {
        self.draft.probes.push(probe.into());
        self
    }

    #[track_caller]
    fn must_end(self, ending: Ending, whose: Option<Target>) -> Story {
        match self.end(ending, whose) {
            Ok(story) => story,
            Err(problem) => panic!("{problem}"),
        }
    }

    pub(super) fn end(mut self, ending: Ending, whose: Option<Target>) -> Result<Story, String> {
        if !self.draft.end_all(whose.as_ref(), ending.ends) {
            return Err(format!(
                "at {} there is nothing to {}; name the nodes just as the fault's own step did",
                self.draft.now, ending.verb
            ));
        }
        self.steps.push(Step::End(whose, ending));
        Ok(self)
    }

    /// Refuses to wait for a role that the system lacks. The build checks all other names.
    pub(super) fn check_roles(&self, roles: &[String]) -> Result<(), Error> {
        self.steps.iter().try_for_each(|step| match step {
            Step::UntilRole(role) => check_role(role, roles),
            _ => Ok(()),
        })
    }

    pub(super) fn tell(&self, teller: &mut Teller) -> Result<(), Error> {
        for step in &self.steps {
            match step {
                Step::Wait(time) => teller.wait(*time),
                Step::Begin(target, action, trigger) => {
                    let schedule = teller.change();
                    schedule.trigger = trigger.clone().or(schedule.trigger.take());
                    schedule.begin(target.clone(), action.clone());
                }
                Step::End(whose, ending) => {
                    _ = teller.change().end_all(whose.as_ref(), ending.ends)
                }
                Step::UntilRole(role) => _ = until_role(teller, role)?,
                Step::Ask { to, request, reply } => ask(teller, to, request, reply)?,
                Step::Until { node, name, value } => until(teller, *node, name, value)?,
            }
        }
        teller.adopt_demands(&self.draft);
        Ok(())
    }
}

fn ask(teller: &mut Teller, to: &Target, request: &[u8], expected: &[u8]) -> Result<(), Error> {
    let connection = teller.send(to.clone(), request);
    let asked_at = teller.now();
    let may_yet_match = |got: &[u8]| got.len() < expected.len() && expected.starts_with(got);
    while may_yet_match(&teller.read(connection).bytes)
        && teller.await_change(Watch::Replies, asked_at + PATIENCE)?
    {}
    let got = &teller.read(connection).bytes[..];
    if got.starts_with(expected) {
        return Ok(());
    }
    let [request, got, expected] = [request, got, expected].map(<[u8]>::escape_ascii);
    Err(Error::Unmet(format!("`{request}`, sent at {asked_at}, got `{got}` and not `{expected}`")))
}

pub(super) fn check_role(role: &str, roles: &[String]) -> Result<(), Error> {
    if roles.iter().any(|known| known == role) {
        return Ok(());
    }
    Err(Error::Story(format!("the system has no role `{role}`; its roles are {roles:?}")))
}

pub(super) fn until_role(teller: &mut Teller, role: &str) -> Result<NodeId, Error> {
    let end = teller.now() + PATIENCE;
    let holder = teller.await_role(role, end)?;
    holder.ok_or_else(|| Error::Unmet(format!("by {end}, no node has the role `{role}`")))
}

fn until(teller: &mut Teller, node: u8, name: &str, value: &str) -> Result<(), Error> {
    let end = teller.now() + PATIENCE;
    loop {
        let status = teller.statuses()?.get(usize::from(node)).cloned();
        let status = status.ok_or_else(|| Error::Story(format!("there is no node {node}")))?;
        if status.as_deref().and_then(|status| field_of(status, name)) == Some(value) {
            return Ok(());
        }
        if !teller.await_change(Watch::Everything, end)? {
            let last = status.map_or("It is down.".into(), |it| format!("Its status is:\n{it}"));
            return Err(Error::Unmet(format!(
                "by {end}, n{node} has not shown `{name}: {value}`. {last}"
            )));
        }
    }
}

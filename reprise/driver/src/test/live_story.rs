//! A story that a test tells in its own code, choosing each step from what it has seen.

use super::error::Error;
use super::project::Project;
use super::replies::Received;
use super::story::{PATIENCE, check_role, until_role};
use super::teller::{Teller, field_of};
use super::{Simulation, Story, Who};
use reprise_plan::script::{Files, Watch};
use reprise_plan::{Action, Outcome, Span};
use std::cell::RefCell;

/// A story under way, from [`Simulation::begin_story`].
///
/// ```no_run
/// use reprise_driver::test::{Action, Simulation};
///
/// let mut story = Simulation::new().begin_story(1);
/// story.until(|story| (0..3).any(|node| story.field(node, "role") == "leader"));
/// let leader = (0..3).find(|&node| story.field(node, "role") == "leader").unwrap();
/// let pause = story.inject(leader as u8, Action::Pause);
/// story.until(|story| story.field((leader + 1) % 3, "term") != story.field(leader, "term"));
/// story.end(pause);
/// story.finish();
/// ```
///
/// Each step takes a microsecond, so steps keep their order. A method panics if the run fails. After
/// any panic, the story's plan is saved, and a command that replays it is printed.
pub struct LiveStory {
    pub(super) simulation: Simulation,
    pub(super) project: Project,
    /// The run catches up only when it is looked at, which changes nothing that a test can see.
    pub(super) teller: RefCell<Teller>,
    /// Whether a written story has faults or probes that are yet to be checked.
    pub(super) must_finish: bool,
}

/// A fault that a [`LiveStory`] has started.
#[derive(Clone, Copy, Debug)]
pub struct FaultId(usize);

/// A connection that a [`LiveStory`] has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection(usize);

impl LiveStory {
    /// The simulated time.
    pub fn now(&self) -> Span {
        self.teller.borrow().now()
    }

    /// Lets time pass.
    pub fn wait(&mut self, time: Span) {
        self.teller.get_mut().wait(time);
    }

    /// Takes all the steps of a written story.
    #[track_caller]
    pub fn tell(&mut self, story: &Story) {
        assert!(story.settings.is_empty(), "a story under way cannot `set`; give it a profile");
        self.with(|teller| {
            story.check_roles(&self.project.catalog.roles).and_then(|()| story.tell(teller))
        });
        self.must_finish |= !story.draft.faults.is_empty() || !story.draft.probes.is_empty();
    }

    /// Starts a fault at this very instant. It holds until it is ended.
    pub fn inject(&mut self, who: impl Who, action: Action) -> FaultId {
        let teller = self.teller.get_mut();
        teller.tick();
        FaultId(teller.change().begin(who.target(), action))
    }

    /// Ends a fault. A node restarts once all that killed it have ended.
    pub fn end(&mut self, fault: FaultId) {
        let teller = self.teller.get_mut();
        teller.tick();
        teller.change().end(fault.0);
    }

    /// Cuts a node's power, and gives it a disk with these files.
    pub fn load_files(&mut self, who: impl Who, files: Files) -> FaultId {
        let image = self.teller.get_mut().add_image(files);
        self.inject(who, Action::LoadDisk(image))
    }

    /// Sends bytes on a new connection.
    pub fn send(&mut self, who: impl Who, bytes: impl AsRef<[u8]>) -> Connection {
        Connection(self.teller.get_mut().send(who.target(), bytes.as_ref()))
    }

    /// What has come back so far.
    #[track_caller]
    pub fn received(&self, connection: Connection) -> Received {
        self.with(|teller| teller.look().map(|()| teller.read(connection.0).clone()))
    }

    /// A value in a machine's `System::status`, or nothing if it is down. Machines are numbered as
    /// nodes are, and those that spares have replaced follow.
    #[track_caller]
    pub fn field(&self, machine: usize, name: &str) -> String {
        self.with(|teller| match &teller.statuses()?[machine] {
            Some(status) => field_of(status, name).map(String::from).ok_or_else(|| {
                Error::Story(format!("it asks for `{name}`, which is not in:\n{status}"))
            }),
            None => Ok(String::new()),
        })
    }

    /// The files that a node has synced.
    #[track_caller]
    pub fn files(&self, who: impl Who) -> Files {
        self.with(|teller| teller.files(who.target()))
    }

    /// The bytes of messages of one kind that have been sent to a node over links with a fault.
    #[track_caller]
    pub fn sent_to(&self, node: usize, kind: &str) -> u64 {
        let is_meant = |it: &&(u8, String, u64)| (usize::from(it.0), &*it.1) == (node, kind);
        self.with(|teller| Ok(teller.traffic()?.iter().find(is_meant).map_or(0, |it| it.2)))
    }

    /// The machines whose processes have exited by themselves, in order.
    #[track_caller]
    pub fn exits(&self) -> Vec<usize> {
        self.with(|teller| teller.look().map(|()| teller.exits.clone()))
    }

    /// Lets time pass until a status changes or a reply comes. Returns whether that was before `end`.
    #[track_caller]
    pub fn step(&mut self, end: Span) -> bool {
        self.with(|teller| teller.await_change(Watch::Everything, end))
    }

    /// Stops at the very instant at which a condition holds. Panics if that takes 30 seconds.
    #[track_caller]
    pub fn until(&mut self, holds: impl Fn(&LiveStory) -> bool) {
        let end = self.now() + PATIENCE;
        while !holds(self) {
            assert!(self.step(end), "gave up waiting");
        }
    }

    /// Waits likewise until some node has this role, and gives its number.
    #[track_caller]
    pub fn until_role(&mut self, role: &str) -> u8 {
        let roles = &self.project.catalog.roles;
        self.with(|teller| check_role(role, roles).and_then(|()| until_role(teller, role))).0
    }

    /// Waits likewise until what has come back on a connection is complete, and gives that.
    #[track_caller]
    pub fn await_reply(
        &mut self,
        connection: Connection,
        is_complete: impl Fn(&[u8]) -> bool,
    ) -> Vec<u8> {
        let end = self.now() + PATIENCE;
        while !is_complete(&self.received(connection).bytes) {
            assert!(self.with(|teller| teller.await_change(Watch::Replies, end)), "no reply came");
        }
        self.received(connection).bytes
    }

    /// Ends the story, and checks its plan as a hunt would, to the end of the calm. Each fault
    /// must have fired, and each probe that it `reaches` must have been hit.
    ///
    /// A story that is merely dropped is checked only as far as it got, unless it was told a
    /// written one with faults or probes.
    #[track_caller]
    pub fn finish(mut self) -> Outcome {
        self.must_finish = false;
        self.check_whole().unwrap_or_else(|error| panic!("{error}"))
    }

    fn check_whole(&self) -> Result<Outcome, Error> {
        let teller = self.teller.borrow();
        let outcome = self.simulation.check_told(teller.plan())?;
        let runs = std::slice::from_ref(&outcome);
        teller
            .schedule()
            .check_all_happened(&self.project.catalog, runs)
            .map_err(Error::Vacuous)?;
        Ok(outcome)
    }

    #[track_caller]
    fn with<T>(&self, work: impl FnOnce(&mut Teller) -> Result<T, Error>) -> T {
        let result = work(&mut self.teller.borrow_mut());
        match result {
            Ok(value) => value,
            Err(Error::RunEnded) => {
                let why = self.simulation.check_told(self.teller.borrow().plan()).err();
                panic!("{}", why.unwrap_or(Error::RunEnded))
            }
            Err(error) => panic!("{error}"),
        }
    }
}

impl Drop for LiveStory {
    fn drop(&mut self) {
        let plan = self.teller.get_mut().plan();
        if !std::thread::panicking() {
            if self.must_finish
                && let Err(error) = self.check_whole()
            {
                panic!("{error}");
            }
            // The run may have failed since it was last looked at.
            self.with(|teller| teller.look().and_then(|()| self.project.seed_corpus(plan)));
        } else if let Ok(path) = self.project.save(&plan) {
            eprintln!("Replay the story: {}", self.project.replay_command(&path));
        }
    }
}

//! Keeps a run in step with a story that is still being written.
//!
//! Requests are handed to the run as it goes. Faults cannot be, since the simulator must know each
//! one's end when it strikes. So after a change of faults the run begins again, as soon as the story
//! next looks at it. What the story sees is therefore always a run of its plan so far.
//!
//! A new fault can change the moments before it: a kill holds back a job that it would fall in. That ends
//! the story only if it takes back bytes that the story has read. It is not told if a reply merely comes
//! earlier or later within that job's time.

use super::error::Error;
use super::replies::{Received, Replies};
use super::schedule::Schedule;
use crate::runner::{Build, Runner, StoryProcess};
use reprise_plan::script::{Bytes, Cue, Files, Scene, Script, ScriptedRequest, Watch};
use reprise_plan::{NodeId, Plan, Span, Target};
use std::collections::HashMap;

/// When the calm begins, while the story's end is not known.
const HORIZON: Span = Span::secs(3_600);
const TICK: Span = Span::micros(1);

pub struct Teller {
    runner: Runner,
    process: Option<StoryProcess>,
    /// The seed's plan.
    pub base: Plan,
    schedule: Schedule,
    /// Its requests are kept apart, in the next two.
    script: Script,
    /// Each with its number.
    texts: HashMap<Bytes, usize>,
    sends: Vec<(usize, Span, Target)>,

    /// Whether the run has the present faults.
    is_current: bool,
    /// How many of the texts and the sends it has.
    given: (usize, usize),
    scene: Option<Scene>,
    replies: Replies,
    pub exits: Vec<usize>,
}

impl Teller {
    pub fn new(build: &Build, base: Plan, alone: bool) -> Teller {
        Teller {
            runner: Runner::new(build),
            process: None,
            base,
            schedule: Schedule::default(),
            script: Script { alone, ..Script::default() },
            texts: HashMap::new(),
            sends: Vec::new(),
            is_current: false,
            given: (0, 0),
            scene: None,
            replies: Replies::default(),
            exits: Vec::new(),
        }
    }

    pub fn now(&self) -> Span {
        self.schedule.now
    }

    pub fn wait(&mut self, time: Span) {
        self.schedule.now += time;
    }

    /// Lets the shortest time pass, so that the next step comes after the last.
    pub fn tick(&mut self) {
        self.wait(TICK);
    }

    /// The faults, to be changed. The instant at which the story last looked is over by then.
    pub fn change(&mut self) -> &mut Schedule {
        if self.is_at_scene() {
            self.tick();
        }
        self.is_current = false;
        &mut self.schedule
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// Takes on what a story asks beyond its steps: its probes, and a trigger that has no fault yet.
    pub fn adopt_demands(&mut self, draft: &Schedule) {
        self.schedule.probes.extend_from_slice(&draft.probes);
        self.schedule.trigger = draft.trigger.clone().or(self.schedule.trigger.take());
    }

    fn is_at_scene(&self) -> bool {
        self.scene.as_ref().is_some_and(|scene| scene.now >= self.now())
    }

    /// Gives the image's name.
    pub fn add_image(&mut self, files: Files) -> String {
        let name = format!("story{}", self.script.images.len());
        self.script.images.insert(name.clone(), files);
        name
    }

    /// Gives the connection's number.
    pub fn send(&mut self, to: Target, bytes: &[u8]) -> usize {
        self.tick();
        let next = self.texts.len();
        let text = *self.texts.entry(Bytes(bytes.into())).or_insert(next);
        self.sends.push((text, self.schedule.now, to));
        self.replies.open();
        self.sends.len() - 1
    }

    /// What had arrived on a connection when the story last looked.
    pub fn read(&mut self, connection: usize) -> &Received {
        self.replies.read(connection)
    }

    /// Brings the run up to the present.
    pub fn look(&mut self) -> Result<(), Error> {
        if self.is_at_scene() { Ok(()) } else { self.advance(Cue::default()).map(drop) }
    }

    pub fn statuses(&mut self) -> Result<&[Option<String>], Error> {
        if !self.is_at_scene() || self.scene.as_ref().is_some_and(|it| it.statuses.is_none()) {
            self.advance(Cue { wants_statuses: true, ..Cue::default() })?;
        }
        Ok(self.scene.as_ref().and_then(|it| it.statuses.as_deref()).expect("they were asked for"))
    }

    pub fn traffic(&mut self) -> Result<&[(u8, String, u64)], Error> {
        Ok(&self.advance(Cue { wants_traffic: true, ..Cue::default() })?.traffic)
    }

    pub fn files(&mut self, whose: Target) -> Result<Files, Error> {
        let scene = self.advance(Cue { wants_files: Some(whose), ..Cue::default() })?;
        Ok(std::mem::take(&mut scene.files))
    }

    /// Lets time pass until something changes, and returns whether that was before `end`.
    pub fn await_change(&mut self, watch: Watch, end: Span) -> Result<bool, Error> {
        let (wants_statuses, watch) =
            (watch == Watch::Everything, Some((self.now() + TICK, watch)));
        self.schedule.now =
            self.advance(Cue { until: end, watch, wants_statuses, ..Cue::default() })?.now;
        Ok(self.now() < end)
    }

    /// Lets time pass until some node has a role, and gives it. There may be none by `end`.
    pub fn await_role(&mut self, role: &str, end: Span) -> Result<Option<NodeId>, Error> {
        let (watch, wants_node) =
            (Some((self.now(), Watch::Node)), Some(Target::Role(role.into())));
        let scene = self.advance(Cue { until: end, watch, wants_node, ..Cue::default() })?;
        let (now, node) = (scene.now, scene.node);
        self.schedule.now = now;
        Ok(node)
    }

    fn advance(&mut self, mut cue: Cue) -> Result<&mut Scene, Error> {
        cue.until = cue.until.max(self.now());
        if cue.until >= HORIZON {
            return Err(Error::Story(format!("it goes on for longer than {HORIZON}")));
        }
        let mut process = self.process.take().map_or_else(|| self.runner.start_story(), Ok)?;
        let mut next = match std::mem::replace(&mut self.is_current, true) {
            true => process.go_on(self.with_requests(&cue)),
            false => process.begin(&self.plan_so_far()),
        };
        loop {
            let mut scene = next.map_err(Error::blaming("the story"))?.ok_or(Error::RunEnded)?;
            if !scene.is_first {
                self.process = Some(process);
                self.exits.append(&mut scene.exits);
                self.replies.take(scene.replies.drain(..))?;
                return Ok(self.scene.insert(scene));
            }
            (self.given, self.exits) = Default::default();
            self.replies.begin_again();
            next = process.go_on(self.with_requests(&cue));
        }
    }

    fn with_requests(&mut self, cue: &Cue) -> Cue {
        let (texts, sends) =
            std::mem::replace(&mut self.given, (self.texts.len(), self.sends.len()));
        Cue { texts: self.texts_from(texts), sends: self.sends[sends..].into(), ..cue.clone() }
    }

    fn texts_from(&self, first: usize) -> Vec<Bytes> {
        let mut texts = vec![Bytes::default(); self.texts.len() - first];
        let wanted = self.texts.iter().filter(|&(_, &number)| number >= first).take(texts.len());
        wanted.for_each(|(text, number)| texts[number - first] = text.clone());
        texts
    }

    /// Has no requests, since cues bring those.
    fn plan_so_far(&mut self) -> Plan {
        // These come just before faults, so a new fault would change what has been seen.
        (self.base.workload.bursts, self.base.workload.read_after_write) = Default::default();
        let script = Some(Box::new(self.script.clone()));
        Plan { script, ..self.schedule.plan(self.base.clone(), HORIZON) }
    }

    /// The plan of a story that ends here.
    pub fn plan(&self) -> Plan {
        let request = |send| ScriptedRequest { send, when: Vec::new() };
        let mut requests: Vec<_> = self.texts_from(0).into_iter().map(request).collect();
        self.sends.iter().for_each(|(text, at, to)| requests[*text].when.push((*at, to.clone())));
        let script = Script { requests, ..self.script.clone() };
        let script = (script != Script::default()).then(|| Box::new(script));
        let mut plan =
            Plan { script, ..self.schedule.plan(self.base.clone(), self.schedule.calm_at()) };
        super::schedule::aim_bursts(&mut plan);
        plan
    }
}

/// The value in a status's line `name: value`.
pub fn field_of<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')).map(str::trim)
}

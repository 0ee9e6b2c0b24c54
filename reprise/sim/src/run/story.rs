//! A story's client: it sends the requests of a plan's script and, while the story is being told,
//! halts the run to show what has happened.
//!
//! Both are done at [`Due::Story`], which comes after all else at its instant. A halt is no event, so
//! the finished plan replays as the run that the story saw.

use super::{Checks, Simulation};
use crate::world::{Due, NEVER};
use crate::{ClientEvent, Clients, Errand, Inspector, Observation};
use reprise_host::{ConnId, NodeId};
use reprise_plan::script::{Bytes, Cue, Files, ReplyPart, Scene, Script, Watch};
use reprise_plan::{Actor, EventKind, Span, Target, Violation};
use std::collections::BTreeMap;

/// Above any workload's clients.
const CLIENT: u32 = 60_000;

#[derive(Default)]
pub(super) struct Story {
    texts: Vec<Bytes>,
    /// The requests that have yet to be sent, by the plan's time.
    unsent: BTreeMap<Span, Vec<(usize, Target)>>,
    /// Their numbers.
    connections: BTreeMap<ConnId, usize>,
    sent: usize,
    /// `None` in a replay.
    cue: Option<Cue>,
    /// What has happened since the last halt.
    scene: Scene,
    /// The statuses when they were last compared.
    watched: Option<Vec<Option<String>>>,
}

impl Story {
    pub fn new(script: &Script) -> Box<Story> {
        let mut story = Box::<Story>::default();
        for (text, request) in script.requests.iter().enumerate() {
            story.texts.push(request.send.clone());
            story.add_sends(request.when.iter().map(|(at, to)| (text, *at, to.clone())));
        }
        story.scene.is_first = true;
        story
    }

    fn add_sends(&mut self, sends: impl IntoIterator<Item = (usize, Span, Target)>) {
        for (text, at, to) in sends {
            self.unsent.entry(at).or_default().push((text, to));
        }
    }

    /// Returns whether the connection is the story's.
    pub fn receive(&mut self, conn: ConnId, at: Span, bytes: &[u8]) -> bool {
        let Some(&connection) = self.connections.get(&conn) else { return false };
        if self.cue.is_some() && !bytes.is_empty() {
            self.scene.replies.push(ReplyPart { connection, at, bytes: Bytes(bytes.into()) });
        }
        true
    }
}

impl Simulation<'_, '_> {
    pub(super) fn follow_story(&mut self) {
        let Some(mut story) = self.story.take() else { return };
        let now = self.world.plan_time(self.world.now);
        while let Some(due) = story.unsent.first_entry().filter(|due| *due.key() <= now) {
            for (text, to) in due.remove() {
                let conn = self.send_request(&story.texts[text].0, &to);
                story.connections.extend(conn.map(|conn| (conn, story.sent)));
                story.sent += 1;
            }
        }
        while story.scene.is_first || self.must_halt(&mut story, now) {
            self.halt(&mut story, now);
        }

        let in_world = |at: Span| at.as_micros() + self.world.delay();
        let mut next = story.unsent.keys().next().map_or(NEVER, |&at| in_world(at));
        if let Some(cue) = &story.cue {
            let watch =
                |(from, _)| in_world(from).max(self.world.now + 1).max(self.next_change(from));
            next = next.min(in_world(cue.until)).min(cue.watch.map_or(NEVER, watch));
        }
        if next != NEVER {
            self.world.schedule(next, Due::Story);
        }
        self.story = Some(story);
    }

    /// When anything next happens, once a watch has begun.
    fn next_change(&self, watch_from: Span) -> u64 {
        let has_begun = watch_from <= self.world.plan_time(self.world.now);
        if has_begun { self.world.queue.next_time() } else { 0 }
    }

    pub(super) fn note_exit(&mut self, machine: NodeId) {
        if let Some(story) = &mut self.story {
            story.scene.exits.extend(self.world.servers().iter().position(|it| it == machine));
        }
    }

    fn first_of(&self, target: &Target) -> Option<NodeId> {
        let holder = |role: &str| self.world.nodes().find(|&it| self.processes.has_role(it, role));
        self.world.resolve(target, &holder).iter().next()
    }

    fn wanted_node(&self, cue: &Cue) -> Option<NodeId> {
        self.first_of(cue.wants_node.as_ref()?)
    }

    fn send_request(&mut self, bytes: &[u8], to: &Target) -> Option<ConnId> {
        let machine = self.first_of(to)?;
        self.begin(Actor::Client(CLIENT), EventKind::Arrival, "story", 0, None);
        let conn = self.world.connect(CLIENT, machine);
        Clients::write(&mut self.world, conn, bytes);
        Some(conn)
    }

    fn must_halt(&self, story: &mut Story, now: Span) -> bool {
        let Some(cue) = &story.cue else { return false };
        let has_changed = match cue.watch.filter(|&(from, _)| from <= now) {
            None => false,
            Some((_, Watch::Replies)) => !story.scene.replies.is_empty(),
            Some((_, Watch::Node)) => self.wanted_node(cue).is_some(),
            Some((_, Watch::Everything)) => {
                let before = story.watched.replace(self.statuses());
                before != story.watched || !story.scene.replies.is_empty()
            }
        };
        has_changed || cue.until <= now
    }

    fn statuses(&self) -> Vec<Option<String>> {
        let machines = self.world.nodes().chain(self.world.ever_replaced());
        machines.map(|machine| self.processes.status(machine)).collect()
    }

    fn synced_files(&self, machine: NodeId) -> Files {
        let read = |name: String| {
            let mut bytes = Vec::new();
            self.world.read_durable(machine, &name, 0, &mut bytes);
            (name, Bytes(bytes))
        };
        self.world.durable_files_from(machine, "").into_iter().map(read).collect()
    }

    fn halt(&mut self, story: &mut Story, now: Span) {
        let mut scene = Scene { now, ..std::mem::take(&mut story.scene) };
        if let Some(cue) = &story.cue {
            scene.statuses = cue.wants_statuses.then(|| self.statuses());
            scene.node = self.wanted_node(cue);
            let traffic = self.world.traffic.iter().filter(|_| cue.wants_traffic);
            let label = |kind| self.world.hooks.label(kind).into();
            scene.traffic =
                traffic.map(|(&(to, kind), &bytes)| (to.0, label(kind), bytes)).collect();
            let machine = cue.wants_files.as_ref().and_then(|target| self.first_of(target));
            scene.files = machine.map(|it| self.synced_files(it)).unwrap_or_default();
        }
        let is_told = self.world.recorder.watcher.tells_story();
        story.cue = self.world.recorder.watcher.cue(scene);
        match &mut story.cue {
            Some(cue) => {
                story.texts.append(&mut cue.texts);
                let sends = std::mem::take(&mut cue.sends);
                story.add_sends(sends);
            }
            None => self.world.stopped |= is_told,
        }
    }
}

/// Stands in for a system's clients and checks when a story runs [alone](Script::alone).
pub(super) struct Nobody;

type Checked = Result<(), Violation>;

impl Checks for Nobody {
    fn drive(&mut self, _: &mut dyn Clients, _: ClientEvent<'_>) -> Checked {
        Ok(())
    }

    fn observe(&mut self, _: &dyn Inspector, _: Observation<'_>) -> Checked {
        Ok(())
    }

    fn observe_replaced(&mut self, _: &dyn Inspector, _: Observation<'_>) -> Checked {
        Ok(())
    }

    fn observe_tool(&mut self, _: &dyn Inspector, _: Observation<'_>) -> Checked {
        Ok(())
    }

    fn operate(&mut self, clients: &mut dyn Clients, errand: &Errand<'_>) {
        clients.end_errand(errand.id, false);
    }

    fn survives(&self, _: &dyn Inspector, _: &[crate::Damage]) -> crate::Survival {
        crate::Survival::Everything
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn last_progress(&self) -> Option<Span> {
        None
    }

    fn lengthen_calm(&mut self, _: &dyn Inspector) -> Option<Span> {
        None
    }

    fn finish(&mut self, _: &dyn Inspector) -> Checked {
        Ok(())
    }
}

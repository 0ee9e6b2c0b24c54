//! Which moments to tell.
//!
//! Every mark is weighed by what it is, how rare it is, whom it concerns, and how near it lies to a
//! fault or to the evidence. The heaviest events are told. Heartbeats have no marks, and whatever
//! else is routine is light, so nothing here needs to know a system's names for things.

use crate::Case;
use crate::gather::{MarkKind, Series, Sighting, Survey};
use reprise_plan::{Actor, Span};
use std::collections::{BTreeMap, BTreeSet};

/// Lighter marks are not told even if there is room.
const LEAST_WEIGHT: f64 = 1.0;
/// At most this many pieces of evidence get a moment: the first and the last ones.
const EVIDENCE_LIMIT: usize = 8;
/// This many moments are told from before the first fault.
const PROLOGUE: usize = 3;
/// A detail this soon after a log line is taken to follow from it, unless it is a probe this heavy.
const AFTERMATH: Span = Span::millis(20);
const RARE_PROBE: f64 = 4.0;
/// A run in which more faults struck has not been shrunk.
const FEW_FAULTS: usize = 10;
/// Actors that say the same within this time share one moment.
const CHORUS: Span = Span::millis(250);

/// One mark that is told.
pub struct Line<'a> {
    pub series: &'a Series,
    pub sighting: &'a Sighting,
    /// Repetitions between the previous sighting and this one that are not told.
    pub skipped: usize,
    weight: f64,
}

/// One event that is told.
pub struct Beat<'a> {
    pub event: u64,
    pub at: Span,
    /// Its actor, and any others that said the same just after.
    pub actors: Vec<Actor>,
    /// The events in which those others did.
    pub echoes: Vec<u64>,
    pub lines: Vec<Line<'a>>,
    pub role: Role,
}

/// Why an event is told.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// For its marks.
    Marked,
    /// It sent a message that led straight to the evidence.
    Answer,
    Evidence,
}

/// The events that are told, in order.
pub struct Plot<'a> {
    pub beats: Vec<Beat<'a>>,
    /// How many more would have been, given room.
    pub untold: usize,
}

impl<'a> Plot<'a> {
    pub fn choose(case: &Case<'_>, survey: &'a Survey, limit: usize) -> Plot<'a> {
        let scales = Scales::new(case, survey);
        let mut beats: BTreeMap<u64, Beat<'a>> = BTreeMap::new();
        let beat = |event, at, actor, role| {
            let lines = Vec::new();
            Beat { event, at, actors: vec![actor], echoes: Vec::new(), lines, role }
        };
        for (event, role) in fixed_points(survey) {
            if let Some(link) = survey.links.get(event) {
                beats.insert(event, beat(event, link.at, link.actor, role));
            }
        }
        for series in &survey.series {
            let mut told = 0;
            for (index, sighting) in series.sightings.iter().enumerate() {
                let weight = scales.weigh(series, index);
                if weight < LEAST_WEIGHT {
                    continue;
                }
                let from_end = series.sightings.len() - index;
                let ordinal = if index < 2 { index } else { series.count - from_end };
                let line = Line { series, sighting, skipped: ordinal - told, weight };
                told = ordinal + 1;
                let new = || beat(sighting.event, sighting.at, series.actor, Role::Marked);
                beats.entry(sighting.event).or_insert_with(new).lines.push(line);
            }
        }
        let beats = join_choruses(drop_aftermath(beats.into_values()));
        let (mut marked, fixed): (Vec<_>, Vec<_>) =
            beats.into_iter().partition(|beat| beat.role == Role::Marked);
        // What came before the opening is routine, but its last lines set the scene.
        let prologue = marked.partition_point(|beat| beat.event < scales.opening);
        let mut routine =
            prologue.saturating_sub(if scales.strikes == 0 { limit / 3 } else { PROLOGUE });
        marked.retain(|beat| {
            let dropped = routine > 0 && !scales.causes.contains(&beat.event);
            routine = routine.saturating_sub(1);
            !dropped
        });
        marked.sort_by(|a, b| b.weight().total_cmp(&a.weight()).then(b.event.cmp(&a.event)));
        let untold = marked.len().saturating_sub(limit);
        let mut beats: Vec<_> = marked.into_iter().take(limit).chain(fixed).collect();
        beats.sort_by_key(|beat| beat.event);
        Plot { beats, untold }
    }

    /// The numbers of the events that are told.
    pub fn events(&self) -> Vec<u64> {
        self.beats.iter().flat_map(|beat| beat.echoes.iter().copied().chain([beat.event])).collect()
    }
}

impl Beat<'_> {
    fn weight(&self) -> f64 {
        self.lines.iter().map(|line| line.weight).fold(0.0, f64::max)
    }

    /// What it says, apart from details if it has anything better.
    fn gist(&self) -> Vec<&str> {
        let all_details = self.lines.iter().all(|line| line.series.kind.is_detail());
        let lines = self.lines.iter().filter(|line| all_details || !line.series.kind.is_detail());
        lines.map(|line| line.sighting.text.as_str()).collect()
    }
}

/// The evidence, and the last two nodes' events that sent it on its way.
fn fixed_points(survey: &Survey) -> BTreeMap<u64, Role> {
    let mut evidence = survey.evidence.clone();
    if evidence.len() > EVIDENCE_LIMIT {
        evidence.drain(EVIDENCE_LIMIT / 2..evidence.len() - EVIDENCE_LIMIT / 2);
    }
    let mut points = BTreeMap::new();
    for event in evidence {
        let chain = survey.links.chain(event);
        let hops = chain.windows(2).take(2).take_while(|hop| hop[0].actor != hop[1].actor);
        for hop in hops.take_while(|hop| matches!(hop[1].actor, Actor::Node(_))) {
            points.entry(hop[1].number).or_insert(Role::Answer);
        }
        points.insert(event, Role::Evidence);
    }
    points
}

/// Drops the everyday details that come with or just after an actor's own words, which say it better.
fn drop_aftermath<'a>(beats: impl Iterator<Item = Beat<'a>>) -> impl Iterator<Item = Beat<'a>> {
    let mut spoke: BTreeMap<Actor, Span> = BTreeMap::new();
    beats.filter_map(move |mut beat| {
        if beat.lines.iter().any(|line| line.series.kind == MarkKind::Log) {
            spoke.insert(beat.actors[0], beat.at);
        }
        if spoke.get(&beat.actors[0]).is_some_and(|&at| beat.at <= at + AFTERMATH) {
            beat.lines.retain(|line| match line.series.kind {
                MarkKind::Change => false,
                MarkKind::Probe => line.weight >= RARE_PROBE,
                _ => true,
            });
        }
        (beat.role != Role::Marked || !beat.lines.is_empty()).then_some(beat)
    })
}

/// Merges beats in which different actors say the same at about the same time.
fn join_choruses<'a>(beats: impl Iterator<Item = Beat<'a>>) -> Vec<Beat<'a>> {
    let mut joined: Vec<Beat<'a>> = Vec::new();
    for mut beat in beats {
        beat.lines.sort_by_key(|line| line.sighting.order);
        let (actor, gist) = (beat.actors[0], beat.gist());
        let mut recent = (joined.iter_mut().rev())
            .take_while(|earlier| earlier.role == Role::Marked && earlier.at + CHORUS >= beat.at)
            .take_while(|earlier| !earlier.actors.contains(&actor))
            .filter(|_| beat.role == Role::Marked);
        match recent.find(|earlier| earlier.gist() == gist) {
            Some(chorus) => {
                chorus.actors.push(actor);
                chorus.echoes.push(beat.event);
                // A detail that is true of only some of them would be a lie about the others.
                let shared = |text| beat.lines.iter().any(|line| line.sighting.text == text);
                chorus.lines.retain(|line| shared(line.sighting.text.as_str()));
            }
            None => joined.push(beat),
        }
    }
    joined
}

/// What is needed to weigh a mark.
struct Scales<'a> {
    survey: &'a Survey,
    /// The nodes that the failure names, or that the evidence passed through.
    concerned: BTreeSet<Actor>,
    /// The events that the evidence descends from.
    causes: BTreeSet<u64>,
    /// The times of the evidence and the crux.
    focus: Vec<Span>,
    /// How often an ordinary run hits each probe.
    usual_hits: BTreeMap<String, f64>,
    /// How many faults struck.
    strikes: usize,
    /// The event at which the run stopped being routine.
    opening: u64,
}

impl<'a> Scales<'a> {
    fn new(case: &Case<'_>, survey: &'a Survey) -> Scales<'a> {
        let chains = || survey.evidence.iter().flat_map(|&event| survey.links.chain(event));
        let named = case.failure.iter().flat_map(|failure| &failure.nodes);
        let evidence = survey.evidence.iter().filter_map(|&event| survey.links.get(event));
        let strikes = survey.faults.iter().filter_map(|fault| Some(fault.began?.0));
        let usual_hits = case.catalog.probes.iter().enumerate().map(|(index, probe)| {
            let hits = case.usual.iter().filter_map(|outcome| outcome.probe_hits.get(index));
            let hits: f64 = hits.copied().map(f64::from).sum();
            (probe.name.clone(), hits / case.usual.len().max(1) as f64)
        });
        Scales {
            survey,
            usual_hits: usual_hits.collect(),
            concerned: named.map(|&n| Actor::Node(n)).chain(chains().map(|l| l.actor)).collect(),
            causes: chains().map(|link| link.number).collect(),
            focus: evidence.map(|link| link.at).chain([survey.crux.1]).collect(),
            strikes: strikes.clone().count(),
            opening: strikes.min().or(survey.evidence.first().copied()).unwrap_or(0),
        }
    }

    fn weigh(&self, series: &Series, index: usize) -> f64 {
        let sighting = &series.sightings[index];
        let total = self.survey.totals[&(series.kind, series.topic.clone())];
        let each = (total as f64 / self.survey.nodes.len().max(1) as f64).max(1.0);
        let mut weight = match series.kind {
            MarkKind::Fault(fault) if self.begins(fault, sighting) => 100.0,
            // The list of faults counts what each hit, so one example of each kind is enough.
            MarkKind::Fault(_) if total > 2 && !self.is_first(series, index) => 0.0,
            MarkKind::Fault(_) => 24.0 / (total as f64).powf(1.2),
            MarkKind::FaultEnded(_) => 30.0,
            MarkKind::Down => 60.0,
            MarkKind::Boot if self.restarts(series.actor, sighting.at) => 40.0,
            MarkKind::Boot => 0.0,
            MarkKind::Log => 20.0 / each.powf(0.4),
            MarkKind::Change => 5.0 / each.powf(0.6),
            MarkKind::Fall => 15.0 / each.powf(0.6),
            MarkKind::Probe => {
                let usual = self.usual_hits.get(&*series.topic).copied().unwrap_or(0.0);
                12.0 / (total as f64 + usual).powf(0.6)
            }
        };
        if index > 0 && index + 1 < series.sightings.len() {
            let one_of_many = series.count > series.sightings.len() || series.kind.is_detail();
            weight *= if one_of_many { 0.2 } else { 0.7 };
        }
        if matches!(series.actor, Actor::Client(_)) && !self.concerned.contains(&series.actor) {
            weight *= 0.1;
        }
        if self.concerned.contains(&series.actor) {
            weight *= 1.3;
        }
        if self.causes.contains(&sighting.event) {
            weight *= 3.0;
        } else if sighting.event < self.opening && series.kind != MarkKind::Log {
            return 0.0;
        }
        weight * self.nearness(sighting.at)
    }

    fn is_first(&self, series: &Series, index: usize) -> bool {
        let alike = |other: &&Series| other.kind == series.kind && other.topic == series.topic;
        let first = self.survey.series.iter().find(alike);
        index == 0 && first.is_some_and(|first| std::ptr::eq(first, series))
    }

    fn restarts(&self, actor: Actor, at: Span) -> bool {
        let Actor::Node(node) = actor else { return false };
        let track = self.survey.nodes.get(node.index());
        track.is_some_and(|track| track.outages.iter().any(|outage| outage.2 == Some(at)))
    }

    fn begins(&self, fault: usize, sighting: &Sighting) -> bool {
        let began = self.survey.faults.get(fault).and_then(|fault| fault.began);
        began.is_some_and(|(event, _)| event == sighting.event)
    }

    /// One at the evidence, a half at ten seconds from it, a fifth at a minute.
    fn nearness(&self, at: Span) -> f64 {
        let gaps = self.focus.iter().map(|focus| focus.as_micros().abs_diff(at.as_micros()));
        let seconds = gaps.min().unwrap_or(0) as f64 / 1e6;
        let nearness = 1.0 / (1.0 + (seconds / 10.0).powf(0.75));
        // Each fault of a shrunk plan matters, however early. Of many, most do not,
        // and those far from the evidence only fill what room is left.
        if self.strikes > FEW_FAULTS { nearness.powi(3).max(0.02) } else { nearness }
    }
}

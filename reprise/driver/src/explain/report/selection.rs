//! Chooses the events that a report shows.
//!
//! Each highlight gets a weight for its kind, its rarity, the nodes that it concerns, and how near
//! it is to a fault or to the evidence. The events with the highest weights are shown. Routine
//! events such as heartbeats get little or no weight, so this needs no knowledge of the system.

use super::answer::Answer;
use crate::explain::Case;
use crate::explain::experiments::Experiments;
use crate::explain::gather::{HighlightKind, Occurrence, Series, Summary, Verb};
use reprise_plan::{Actor, EventKind, Span};
use std::collections::{BTreeMap, BTreeSet};

/// Lighter highlights are not shown even if there is room.
const LEAST_WEIGHT: f64 = 1.0;
/// At most this many pieces of evidence get a step: the first and the last ones.
const EVIDENCE_LIMIT: usize = 8;
/// This many steps are shown from before the first fault.
const BEFORE_FAULTS: usize = 3;
/// A detail this soon after a log line is taken to follow from it, unless it is a probe this heavy.
const AFTER_A_LOG: Span = Span::millis(20);
const RARE_PROBE: f64 = 4.0;
/// A run in which more faults fired has not been shrunk.
const FEW_FAULTS: usize = 10;
/// Actors that say the same within this time share one step.
const MERGED_WITHIN: Span = Span::millis(250);

/// One highlight that is shown.
pub struct Line<'a> {
    pub series: &'a Series,
    pub occurrence: &'a Occurrence,
    /// Repetitions between the previous occurrence and this one that are not shown.
    pub skipped: usize,
    pub weight: f64,
}

/// One event that is shown.
pub struct Selected<'a> {
    pub event: u64,
    pub at: Span,
    /// Its actor, and any others that said the same just after.
    pub actors: Vec<Actor>,
    /// The events in which those others did.
    pub repeats: Vec<u64>,
    pub lines: Vec<Line<'a>>,
    pub role: Role,
    is_clients: bool,
}

/// Why an event is shown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// For its highlights.
    Marked,
    /// It sent a message that led straight to the evidence.
    Answer,
    /// An executable got the request for the wrong reply, or sent that reply.
    WrongAnswer,
    /// It sent one of the many replies that the wrong one contradicts.
    EarlierAnswer,
    /// It made an unsynced change that the failure needs to lose, or took a followed text off a
    /// disk.
    Data,
    Evidence,
}

/// The events that are shown, in order.
pub struct Selection<'a> {
    pub chosen: Vec<Selected<'a>>,
    /// How many more would have been, given room.
    pub left_out: usize,
}

impl<'a> Selection<'a> {
    pub fn choose(
        case: &Case<'_>,
        summary: &'a Summary,
        experiments: &'a Experiments,
        limit: usize,
    ) -> Selection<'a> {
        let weights = Weights::new(case, summary, experiments);
        let mut chosen: BTreeMap<u64, Selected<'a>> = BTreeMap::new();
        let selected = |event, at, actor, role| {
            let lines = Vec::new();
            let is_clients = summary.names.is_client(actor);
            Selected {
                event,
                at,
                actors: vec![actor],
                repeats: Vec::new(),
                lines,
                role,
                is_clients,
            }
        };
        for (event, role) in data_events(summary, experiments).chain(fixed_points(summary)) {
            if let Some(link) = summary.links.get(event) {
                chosen.insert(event, selected(event, link.at, link.actor, role));
            }
        }
        for series in &summary.series {
            let mut told = 0;
            for (index, occurrence) in series.occurrences.iter().enumerate() {
                let weight = weights.weigh(series, index);
                if weight < LEAST_WEIGHT {
                    continue;
                }
                let from_end = series.occurrences.len() - index;
                let ordinal = if index < 2 { index } else { series.count - from_end };
                let line = Line { series, occurrence, skipped: ordinal - told, weight };
                told = ordinal + 1;
                let new = || selected(occurrence.event, occurrence.at, series.actor, Role::Marked);
                chosen.entry(occurrence.event).or_insert_with(new).lines.push(line);
            }
        }
        let chosen = merge_repeats(drop_details_after_logs(chosen.into_values()));
        let (mut marked, fixed): (Vec<_>, Vec<_>) =
            chosen.into_iter().partition(|selected| selected.role == Role::Marked);
        // Events before the first fault are routine, but the last few are shown for context.
        let before_faults = marked.partition_point(|selected| selected.event < weights.opening);
        let mut routine = before_faults.saturating_sub(if weights.faults_fired == 0 {
            limit / 3
        } else {
            BEFORE_FAULTS
        });
        marked.retain(|selected| {
            let dropped = routine > 0 && !weights.causes.contains(&selected.event);
            routine = routine.saturating_sub(1);
            !dropped
        });
        marked.sort_by(|a, b| b.weight().total_cmp(&a.weight()).then(b.event.cmp(&a.event)));
        let left_out = marked.len().saturating_sub(limit);
        let mut chosen: Vec<_> = marked.into_iter().take(limit).chain(fixed).collect();
        chosen.sort_by_key(|selected| selected.event);
        Selection { chosen, left_out }
    }

    /// The numbers of the events that are shown.
    pub fn events(&self) -> Vec<u64> {
        self.chosen
            .iter()
            .flat_map(|selected| selected.repeats.iter().copied().chain([selected.event]))
            .collect()
    }
}

impl Selected<'_> {
    pub fn weight(&self) -> f64 {
        let least = match self.role {
            // The failure's summary and evidence already say what the clients saw.
            Role::Evidence if self.is_clients => 6.0,
            Role::Evidence | Role::Data | Role::WrongAnswer => 55.0,
            Role::Answer => 40.0,
            Role::EarlierAnswer => 10.0,
            Role::Marked => 0.0,
        };
        self.lines.iter().map(|line| line.weight).fold(least, |most, weight| {
            // However rare a log line is, it must not crowd out the data.
            most.max(weight.min(20.0 + weight / 10.0).min(29.0))
        })
    }

    /// What it says, apart from details if it has anything better.
    fn gist(&self) -> Vec<&str> {
        let all_details = self.lines.iter().all(|line| line.series.kind.is_detail());
        let lines = self.lines.iter().filter(|line| all_details || !line.series.kind.is_detail());
        lines.map(|line| line.occurrence.text.as_str()).collect()
    }
}

/// The events that made the changes that the failure needs to lose, and the last in which a node's
/// own code took a followed text off its disk.
fn data_events(summary: &Summary, experiments: &Experiments) -> impl Iterator<Item = (u64, Role)> {
    let needed = experiments.needed.iter().filter(|(_, needed)| **needed);
    let made = needed.filter_map(|(&index, _)| summary.unsynced[index].made).take(2);
    let is_own =
        |event: &u64| summary.links.get(*event).is_some_and(|it| it.kind != EventKind::Fault);
    let losses = summary.usage_logs.iter().filter_map(move |usage_log| {
        let is_gone = |actor| usage_log.files.get(&actor).is_some_and(Vec::is_empty);
        let losses =
            usage_log.uses().into_iter().filter(|it| it.verb == Verb::Lost && is_gone(it.actor));
        losses.map(|it| it.event).rfind(is_own)
    });
    made.chain(losses.take(2)).map(|event| (event, Role::Data))
}

/// The evidence, and the last two events of nodes in its chain of causes.
fn fixed_points(summary: &Summary) -> BTreeMap<u64, Role> {
    let mut evidence = summary.evidence.clone();
    if evidence.len() > EVIDENCE_LIMIT {
        evidence.drain(EVIDENCE_LIMIT / 2..evidence.len() - EVIDENCE_LIMIT / 2);
    }
    let mut points = BTreeMap::new();
    // With executables, the reply before the last is as a rule the one that the last contradicts.
    let contradicted = evidence.iter().rev().nth(1).copied();
    for event in evidence {
        if let Some(answer) = Answer::to(event, summary) {
            let role = if Some(event) == contradicted { Role::Answer } else { Role::EarlierAnswer };
            points.insert(answer.sent.number, role);
            points.insert(event, Role::Evidence);
            continue;
        }
        let chain = summary.links.chain(event);
        let hops = chain.windows(2).take(2).take_while(|hop| hop[0].actor != hop[1].actor);
        for hop in hops.take_while(|hop| matches!(hop[1].actor, Actor::Node(_))) {
            points.entry(hop[1].number).or_insert(Role::Answer);
        }
        points.insert(event, Role::Evidence);
    }
    if let Some(Answer { sent, asked, .. }) = Answer::last(summary) {
        points.extend(asked.into_iter().chain([sent]).map(|link| (link.number, Role::WrongAnswer)));
    }
    points
}

/// Drops routine details that come with or just after a log line of the same actor, which says
/// more.
fn drop_details_after_logs<'a>(
    chosen: impl Iterator<Item = Selected<'a>>,
) -> impl Iterator<Item = Selected<'a>> {
    let mut spoke: BTreeMap<Actor, Span> = BTreeMap::new();
    chosen.filter_map(move |mut selected| {
        if selected.lines.iter().any(|line| line.series.kind == HighlightKind::Log) {
            spoke.insert(selected.actors[0], selected.at);
        }
        if spoke.get(&selected.actors[0]).is_some_and(|&at| selected.at <= at + AFTER_A_LOG) {
            selected.lines.retain(|line| match line.series.kind {
                HighlightKind::Change => false,
                HighlightKind::Probe => line.weight >= RARE_PROBE,
                _ => true,
            });
        }
        (selected.role != Role::Marked || !selected.lines.is_empty()).then_some(selected)
    })
}

/// Merges steps in which different actors log the same at about the same time. A detail that is
/// true of only some of them is dropped.
fn merge_repeats<'a>(chosen: impl Iterator<Item = Selected<'a>>) -> Vec<Selected<'a>> {
    let mut joined: Vec<Selected<'a>> = Vec::new();
    for mut selected in chosen {
        selected.lines.sort_by_key(|line| line.occurrence.order);
        let (actor, gist) = (selected.actors[0], selected.gist());
        let mut recent = (joined.iter_mut().rev())
            .take_while(|earlier| {
                earlier.role == Role::Marked && earlier.at + MERGED_WITHIN >= selected.at
            })
            .take_while(|earlier| !earlier.actors.contains(&actor))
            .filter(|_| selected.role == Role::Marked);
        match recent.find(|earlier| earlier.gist() == gist) {
            Some(earlier) => {
                earlier.actors.push(actor);
                earlier.repeats.push(selected.event);
                // A detail that is true of only some of them would be a lie about the others.
                let shared = |text| selected.lines.iter().any(|line| line.occurrence.text == text);
                earlier.lines.retain(|line| shared(line.occurrence.text.as_str()));
            }
            None => joined.push(selected),
        }
    }
    joined
}

/// What is needed to weigh a highlight.
struct Weights<'a> {
    summary: &'a Summary,
    /// The nodes that the failure names, or that the evidence passed through.
    concerned: BTreeSet<Actor>,
    /// The events that the evidence descends from.
    causes: BTreeSet<u64>,
    /// The times of the evidence and the point of failure.
    focus: Vec<Span>,
    /// How often an ordinary run hits each probe.
    usual_hits: BTreeMap<String, f64>,
    /// How many faults fired.
    faults_fired: usize,
    /// The event at which the run stopped being routine.
    opening: u64,
    /// What the nearest passing run shows too, if there is one.
    also_passing: Option<BTreeSet<(Actor, HighlightKind, &'a str)>>,
}

impl<'a> Weights<'a> {
    fn new(case: &Case<'_>, summary: &'a Summary, experiments: &'a Experiments) -> Weights<'a> {
        let chains = || summary.evidence.iter().flat_map(|&event| summary.links.chain(event));
        let named = case.failure.iter().flat_map(|failure| &failure.nodes);
        let evidence = summary.evidence.iter().filter_map(|&event| summary.links.get(event));
        let faults_fired = summary.faults.iter().filter_map(|fault| Some(fault.began?.0));
        let usual_hits = case.catalog.probes.iter().enumerate().map(|(index, probe)| {
            let hits = case.usual.iter().filter_map(|outcome| outcome.probe_hits.get(index));
            let hits: f64 = hits.copied().map(f64::from).sum();
            (probe.name.clone(), hits / case.usual.len().max(1) as f64)
        });
        Weights {
            summary,
            usual_hits: usual_hits.collect(),
            also_passing: (experiments.passing.as_ref())
                .map(|passing| super::comparison::topics(&passing.summary, Span::ZERO)),
            concerned: named.map(|&n| Actor::Node(n)).chain(chains().map(|l| l.actor)).collect(),
            causes: chains().map(|link| link.number).collect(),
            focus: evidence.map(|link| link.at).chain([summary.failure.1]).collect(),
            faults_fired: faults_fired.clone().count(),
            opening: faults_fired.min().or(summary.evidence.first().copied()).unwrap_or(0),
        }
    }

    fn weigh(&self, series: &Series, index: usize) -> f64 {
        let occurrence = &series.occurrences[index];
        let total = self.summary.totals[&(series.kind, series.topic.clone())];
        let each = (total as f64 / self.summary.nodes.len().max(1) as f64).max(1.0);
        let mut weight = match series.kind {
            // The list of faults says when each began and counts what it hit, so neither weighs
            // much.
            HighlightKind::Fault(fault) if self.begins(fault, occurrence) => 4.0,
            HighlightKind::Fault(_) if total > 2 && !self.is_first(series, index) => 0.0,
            HighlightKind::Fault(_) => 9.0 / (total as f64).powf(1.2),
            HighlightKind::FaultEnded(_) => 6.0,
            HighlightKind::Down => 20.0,
            HighlightKind::Boot if self.restarts(series.actor, occurrence.at) => 20.0,
            HighlightKind::Boot => 0.0,
            HighlightKind::Log => 20.0 / each.powf(0.4),
            HighlightKind::LateMessage => 22.0 / (total as f64).powf(0.5),
            HighlightKind::Change => 5.0 / each.powf(0.6),
            HighlightKind::Fall => 15.0 / each.powf(0.6),
            HighlightKind::Probe => {
                let usual = self.usual_hits.get(&*series.topic).copied().unwrap_or(0.0);
                12.0 / (total as f64 + usual).powf(0.6)
            }
        };
        if index > 0 && index + 1 < series.occurrences.len() {
            let one_of_many = series.count > series.occurrences.len() || series.kind.is_detail();
            weight *= if one_of_many { 0.2 } else { 0.7 };
        }
        if self.summary.names.is_client(series.actor) && !self.concerned.contains(&series.actor) {
            weight *= 0.1;
        }
        if self.concerned.contains(&series.actor) {
            weight *= 1.3;
        }
        let topic = (series.actor, series.kind, &*series.topic);
        if self.also_passing.as_ref().is_some_and(|passing| !passing.contains(&topic))
            && !matches!(series.kind, HighlightKind::Fault(_) | HighlightKind::FaultEnded(_))
        {
            weight *= 1.4;
        }
        if self.causes.contains(&occurrence.event) {
            weight *= 3.0;
        } else if occurrence.event < self.opening {
            weight *= if series.kind == HighlightKind::Log { 0.5 } else { 0.0 };
        }
        let least = if self.is_owed(series, index) { LEAST_WEIGHT } else { 0.0 };
        (weight * self.nearness(occurrence.at)).max(least)
    }

    /// Whether it is shown whenever there is room: the beginning of a fault, or one example of what
    /// the list of faults gives only with its numbers masked, such as a stall's source line.
    fn is_owed(&self, series: &Series, index: usize) -> bool {
        let HighlightKind::Fault(fault) = series.kind else { return false };
        let needs_example = self.faults_fired <= FEW_FAULTS && series.topic.contains('…');
        self.begins(fault, &series.occurrences[index])
            || needs_example && self.is_first(series, index)
    }

    fn is_first(&self, series: &Series, index: usize) -> bool {
        let alike = |other: &&Series| other.kind == series.kind && other.topic == series.topic;
        let first = self.summary.series.iter().find(alike);
        index == 0 && first.is_some_and(|first| std::ptr::eq(first, series))
    }

    fn restarts(&self, actor: Actor, at: Span) -> bool {
        let Actor::Node(node) = actor else { return false };
        let track = self.summary.nodes.get(node.index());
        track.is_some_and(|track| track.outages.iter().any(|outage| outage.2 == Some(at)))
    }

    fn begins(&self, fault: usize, occurrence: &Occurrence) -> bool {
        let began = self.summary.faults.get(fault).and_then(|fault| fault.began);
        began.is_some_and(|(event, _)| event == occurrence.event)
    }

    /// One at the evidence, a half at ten seconds from it, a fifth at a minute.
    fn nearness(&self, at: Span) -> f64 {
        let gaps = self.focus.iter().map(|focus| focus.as_micros().abs_diff(at.as_micros()));
        let seconds = gaps.min().unwrap_or(0) as f64 / 1e6;
        let nearness = 1.0 / (1.0 + (seconds / 10.0).powf(0.75));
        // Each fault of a shrunk plan matters, however early. Of many, most do not,
        // and those far from the evidence only fill what room is left.
        if self.faults_fired > FEW_FAULTS { nearness.powi(3).max(0.1) } else { nearness }
    }
}

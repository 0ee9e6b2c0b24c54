//! Passes that drop operations. None disturbs the arrivals that it keeps.

use super::search::{Luck, Search, round_spans};
use super::time;
use crate::triage::TriageError;
use crate::triage::timeline::{drop_load, load_windows};
use reprise_plan::{Plan, ReadAfterWrite, Shape, Span, Window};

/// Clients are dropped in groups of at least this share of them, since there may be hundreds.
const CLIENT_SHARE_FINEST: usize = 8;
/// Stretches of load shorter than this are not trimmed further.
const WINDOW_FINEST: Span = Span::millis(2);

/// Drops the load of the calm.
pub(super) fn drop_late(search: &mut Search<'_>) -> Result<(), TriageError> {
    let Plan { calm_at, calm_for, .. } = *search.plan();
    let calm = Window { from: calm_at, until: calm_at + calm_for };
    search.try_edit(Luck::Same, |plan| drop_load(plan, calm)).map(drop)
}

/// Drops the load that comes long before the failure, and bursts that are not needed.
pub(super) fn drop_early(search: &mut Search<'_>) -> Result<(), TriageError> {
    let onset = search.onset();
    let start = load_windows(search.plan()).first().map_or(onset, |window| window.from);
    let lengths = round_spans(Span::secs(5)..onset.saturating_sub(start) / 2);
    search.lower(&lengths, |plan, length| {
        drop_load(plan, Window { from: Span::ZERO, until: onset - length });
    })?;
    let bursts = search.plan().workload.bursts.len();
    drop_bursts(search, bursts.div_ceil(4))
}

fn drop_bursts(search: &mut Search<'_>, finest: usize) -> Result<(), TriageError> {
    search.reduce(
        finest,
        |plan| plan.workload.bursts.len(),
        |plan, bursts| drop(plan.workload.bursts.drain(bursts)),
    )
}

/// Drops every burst, stretch of time, kind of operation and client that it can.
pub(super) fn thin(search: &mut Search<'_>) -> Result<(), TriageError> {
    drop_bursts(search, 1)?;
    thin_shapes(search)?;
    thin_directed_load(search)?;
    drop_stretches(search)?;
    if load_windows(search.plan()).is_empty() {
        return Ok(());
    }
    search.reduce(
        1,
        |plan| operations(plan).len(),
        |plan, gone| {
            let gone = operations(plan)[gone].to_vec();
            plan.workload.skip_operations.extend(gone);
        },
    )?;
    search.reduce(
        clients(search.plan()).len().div_ceil(CLIENT_SHARE_FINEST),
        |plan| clients(plan).len(),
        |plan, gone| {
            let gone = clients(plan)[gone].to_vec();
            plan.workload.skip_clients.extend(gone);
            plan.workload.skip_clients.sort_unstable();
        },
    )
}

/// Makes each burst's own clients as few and as plain as it can.
fn thin_shapes(search: &mut Search<'_>) -> Result<(), TriageError> {
    let steps: [fn(Shape) -> Shape; 9] = [
        |it| Shape { sends_for: Span::ZERO, ..it },
        |it| Shape { half_closes: false, ..it },
        |it| Shape { reads_after: None, ..it },
        |it| Shape { reads_after: it.reads_after.and(Some(Span::ZERO)), ..it },
        |it| Shape { others_percent: 0, ..it },
        |it| Shape { clients: it.clients.div_ceil(2), ..it },
        |it| Shape { depth: it.depth.div_ceil(2), ..it },
        |it| Shape { keys: it.keys.div_ceil(4), ..it },
        |it| Shape { value_bytes: it.value_bytes.min((it.value_bytes / 4).max(16)), ..it },
    ];
    for burst in 0..search.plan().workload.bursts.len() {
        let shape = |plan: &Plan| plan.workload.bursts.get(burst)?.shape;
        for step in steps {
            let mut tried = None;
            while let thinner = shape(search.plan()).map(step)
                && thinner != tried
            {
                let count = |plan: &Plan| usize::from(shape(plan) != thinner);
                search.reduce(1, count, |plan, _| plan.workload.bursts[burst].shape = thinner)?;
                tried = thinner;
            }
        }
    }
    Ok(())
}

/// Drops the reads after writes altogether, or else each optional part of them.
fn thin_directed_load(search: &mut Search<'_>) -> Result<(), TriageError> {
    let parts: [fn(&mut Option<ReadAfterWrite>); 4] = [
        |load| *load = None,
        |load| load.iter_mut().for_each(|it| it.poll_every = Span::ZERO),
        |load| load.iter_mut().for_each(|it| it.write_every = Span::ZERO),
        |load| load.iter_mut().for_each(|it| it.read_all = false),
    ];
    for drop_part in parts {
        let mut thinner = search.plan().workload.read_after_write;
        drop_part(&mut thinner);
        let count = |plan: &Plan| usize::from(plan.workload.read_after_write != thinner);
        search.reduce(1, count, |plan, _| plan.workload.read_after_write = thinner)?;
    }
    Ok(())
}

/// Drops the load between one fault's start or end and the next, and then trims what is left.
fn drop_stretches(search: &mut Search<'_>) -> Result<(), TriageError> {
    let plan = search.plan();
    let mut moments = time::moments(search);
    moments.push(plan.calm_at + plan.calm_for);
    let stretches = |plan: &Plan| {
        let loaded = load_windows(plan);
        let all = moments.array_windows().map(|&[from, until]| Window { from, until });
        all.filter(|it| loaded.iter().any(|load| load.from < it.until && it.from < load.until))
            .collect::<Vec<_>>()
    };
    search.reduce(
        1,
        |plan| stretches(plan).len(),
        |plan, gone| stretches(plan)[gone].iter().for_each(|&gone| drop_load(plan, gone)),
    )?;
    for Window { from, until } in load_windows(search.plan()) {
        let lengths = round_spans(WINDOW_FINEST..until - from);
        search.lower(&lengths, |plan, length| {
            drop_load(plan, Window { from, until: until - length });
        })?;
    }
    for Window { from, until } in load_windows(search.plan()) {
        let lengths = round_spans(WINDOW_FINEST..until - from);
        search.lower(&lengths, |plan, length| {
            drop_load(plan, Window { from: from + length, until });
        })?;
    }
    Ok(())
}

fn operations(plan: &Plan) -> Vec<String> {
    let workload = &plan.workload;
    let mixed = workload.mix.iter().filter(|(_, weight)| **weight > 0).map(|(name, _)| name);
    mixed.filter(|name| !workload.skip_operations.contains(name)).cloned().collect()
}

fn clients(plan: &Plan) -> Vec<u32> {
    let workload = &plan.workload;
    (0..workload.clients).filter(|client| !workload.skip_clients.contains(client)).collect()
}

//! Edits of a plan's time axis, which keep faults, load and luck in step.

use reprise_plan::{Plan, Span, Window};

/// The shortest time.
pub(crate) const TICK: Span = Span::micros(1);

/// Moves every moment of the plan. `map` must keep moments in order.
fn remap(plan: &mut Plan, map: impl Fn(Span) -> Span) {
    let stretch = |at: &mut Span, lasts: &mut Span| {
        (*at, *lasts) = (map(*at), map(*at + *lasts) - map(*at));
    };
    for fault in &mut plan.faults {
        // Nobody knows when a triggered fault will fire, so its length is left alone.
        match fault.on {
            Some(_) => fault.at = map(fault.at),
            None => stretch(&mut fault.at, &mut fault.lasts),
        }
    }
    for burst in &mut plan.workload.bursts {
        stretch(&mut burst.at, &mut burst.lasts);
    }
    plan.workload.bursts.retain(|burst| burst.lasts > Span::ZERO);
    if let Some(windows) = &mut plan.workload.only_during {
        for window in windows.iter_mut() {
            *window = Window { from: map(window.from), until: map(window.until) };
        }
        windows.retain(|window| window.from < window.until);
    }
    if let Some(load) = &mut plan.workload.read_after_write {
        load.from = map(load.from);
    }
    for request in plan.script.iter_mut().flat_map(|script| &mut script.requests) {
        request.when.iter_mut().for_each(|(at, _)| *at = map(*at));
    }
    for change in &mut plan.luck_changes {
        change.at = map(change.at);
    }
    plan.workload.choices.times_mut().for_each(|time| *time = map(*time));
    (plan.starts_at, plan.calm_at) = (map(plan.starts_at), map(plan.calm_at));
}

/// Takes a stretch of time out. All that came before moves up, so that what follows keeps its luck.
pub(crate) fn cut(plan: &mut Plan, gone: Window) {
    remap(plan, |moment| moment + (gone.until - moment.clamp(gone.from, gone.until)));
}

/// Takes a stretch of time out. All that follows moves back, so that what came before keeps its
/// luck.
pub(crate) fn cut_keeping_start(plan: &mut Plan, gone: Window) {
    remap(plan, |moment| moment - (moment.clamp(gone.from, gone.until) - gone.from));
}

/// Moves the whole run back to time zero, where it has other luck.
pub(crate) fn rewind(plan: &mut Plan) {
    let start = plan.starts_at;
    remap(plan, |moment| moment.saturating_sub(start));
}

/// Puts `length` of time in at `at`. Whatever is in progress then lasts that much longer.
pub(crate) fn insert(plan: &mut Plan, at: Span, length: Span) {
    remap(plan, |moment| if moment > at { moment + length } else { moment });
}

/// Makes everything take so many thousandths as long.
pub(crate) fn scale(plan: &mut Plan, thousandths: u64) {
    remap(plan, |moment| moment * thousandths / 1_000);
}

/// Begins the calm at `calm_at`, and forgets what would have come later. The run is unchanged up
/// to then. The calm keeps its length, since a correct system may need all of it.
pub(crate) fn calm_from(plan: &mut Plan, calm_at: Span) {
    let calm_at = calm_at.max(plan.starts_at);
    let (old, end) = (plan.calm_at, calm_at + plan.calm_for);
    plan.calm_at = calm_at;
    if let Some(windows) = &mut plan.workload.only_during {
        // Load that stopped with the faults still does.
        let limit = if windows.iter().all(|window| window.until <= old) { calm_at } else { end };
        windows.iter_mut().for_each(|window| window.until = window.until.min(limit));
        windows.retain(|window| window.from < window.until);
    }
    plan.faults.retain(|fault| fault.at < calm_at);
    plan.workload.bursts.retain(|burst| burst.at < calm_at);
    plan.luck_changes.retain(|change| change.at < calm_at);
}

/// The windows outside which no operation arrives.
pub(crate) fn load_windows(plan: &Plan) -> Vec<Window> {
    let whole = Window { from: plan.starts_at, until: plan.calm_at + plan.calm_for };
    plan.workload.only_during.clone().unwrap_or_else(|| vec![whole])
}

/// Drops the operations that arrive during `gone`.
pub(crate) fn drop_load(plan: &mut Plan, gone: Window) {
    let remains = |window: Window| {
        [
            Window { until: window.until.min(gone.from), ..window },
            Window { from: window.from.max(gone.until), ..window },
        ]
    };
    let mut windows: Vec<_> = load_windows(plan).into_iter().flat_map(remains).collect();
    windows.retain(|window| window.from < window.until);
    plan.workload.bursts.retain(|burst| {
        windows.iter().any(|window| window.from < burst.at + burst.lasts && burst.at < window.until)
    });
    plan.workload.only_during = Some(windows);
    plan.workload.choices.only.iter_mut().for_each(|it| it.retain(|turn| !gone.contains(turn.at)));
}

//! The circumstances of a run: its load, and the settings that are not at their defaults.

use crate::explain::Case;
use crate::explain::words::{count, join, roughly};
use reprise_plan::{Span, Workload};

pub fn tell(case: &Case<'_>, failure: Span) -> Vec<(&'static str, String)> {
    let plan = case.plan;
    let changed = plan.settings.iter().filter_map(|(name, value)| {
        match case.catalog.settings.iter().find(|setting| setting.name == *name) {
            Some(setting) if setting.default == *value => None,
            Some(setting) => Some(format!("{name}={value} (default {})", setting.default)),
            None => Some(format!("{name}={value}")),
        }
    });
    let changed = join(changed, ", ");
    let settings = if changed.is_empty() { "all at their defaults".into() } else { changed };
    let mut lines = vec![("Settings", settings), ("Load", load(&plan.workload))];
    if plan.calm_at <= failure {
        let (calm, deadline) = (roughly(plan.calm_at), roughly(plan.calm_at + plan.calm_for));
        lines.push(("Calm", format!("faults stop at {calm}; recovery is due by {deadline}")));
    }
    lines
}

fn load(workload: &Workload) -> String {
    let clients = (0..workload.clients).filter(|c| !workload.skip_clients.contains(c)).count();
    let operations = workload.mix.iter().filter(|(_, weight)| **weight > 0).map(|(name, _)| name);
    let operations = join(operations.filter(|name| !workload.skip_operations.contains(name)), ", ");
    let windows = workload.only_during.as_deref();
    let no_arrivals = workload.rate == 0 && workload.bursts.is_empty();
    let has_load = clients > 0 && !operations.is_empty() && !no_arrivals;
    // Every plan has a number of keys, but not every system has keys.
    let load = has_load.then(|| format!("{operations} from {}", count(clients, "client")));
    let directed = "writes around each fault, read back through every node";
    let directed = workload.read_after_write.map(|_| directed.to_owned());
    let mut text = join(load.iter().chain(&directed), "; ");
    if text.is_empty() || windows == Some(&[]) {
        return "none".into();
    }
    if !workload.bursts.is_empty() {
        text += &format!(", with {}", count(workload.bursts.len(), "burst"));
    }
    if let Some(windows) = windows {
        let lengths = windows.iter().map(|window| window.until.saturating_sub(window.from));
        let total = roughly(lengths.fold(Span::ZERO, |sum, length| sum + length));
        text += &format!(", only in {} of {total} in all", count(windows.len(), "window"));
    }
    text
}

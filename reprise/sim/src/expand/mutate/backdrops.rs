//! Conditions that hold through much of a new plan, behind its other faults.

use super::{Mutator, is_event};
use crate::profile::Range;
use reprise_plan::{Action, Burst, Chance, FaultKind, Pick, Span, Target};

const BUGGIFY_PERCENT: u32 = 60;
const SITES_MAX: u64 = 30;
const ECHOES_PERCENT: u32 = 40;
const SLOW_THREADS_PERCENT: u32 = 25;
/// A stall's chance times its greatest length. With less, work hardly overlaps, and with more, none gets done.
const STALL_PER_POINT_US: [u64; 2] = [30, 250];
const LULLS_PERCENT: u32 = 45;
/// Longer than a short plan's faults go on, in reaction times.
const THROUGHOUT: u64 = 100;

impl Mutator<'_> {
    /// Perhaps adds buggify sites, echoes, lulls and slow threads to a plan that has its other faults.
    pub fn add_backdrop(&mut self) {
        if self.rng.percent(LULLS_PERCENT) {
            let first = self.plan.faults.iter().filter(|it| is_event(it)).map(|it| it.at).min();
            self.add_lulls(first.unwrap_or_default());
        }
        let has_sites = self.rng.percent(BUGGIFY_PERCENT);
        for _ in 0..if has_sites { self.rng.log_uniform(1, SITES_MAX) } else { 0 } {
            if let Some(action) = self.buggify() {
                self.add(Span::ZERO, self.reaction_time() * THROUGHOUT, Target::All, action);
            }
        }
        if self.rng.percent(ECHOES_PERCENT) {
            self.add_echoes();
        }
        if self.kinds.contains(&FaultKind::ThreadStall) && self.rng.percent(SLOW_THREADS_PERCENT) {
            let last = self.plan.faults.iter().map(|fault| fault.at).max().unwrap_or_default();
            self.add_slow_threads(last + self.reaction_time());
        }
    }

    /// Stalls threads so often that computing takes time beside IO, and a woken thread runs late. Their
    /// work then overlaps as on a busy machine. See journal/pace.md.
    pub fn add_slow_threads(&mut self, until: Span) {
        let rule = &self.rules().faults[&FaultKind::ThreadStall];
        let low = rule.per_million.low.max(rule.per_million.high / 20);
        let per_million = Range { low, ..rule.per_million }.log_uniform(&mut self.rng);
        let per_point = self.rng.log_uniform(STALL_PER_POINT_US[0], STALL_PER_POINT_US[1]);
        let by =
            Span::micros(per_point * u64::from(Chance::CERTAIN.0) / u64::from(per_million.max(1)));
        let by = crate::expand::rounded(by).clamp(rule.by.low, rule.by.high);
        let action = Action::ThreadStall { per_million: Chance(per_million), by };
        self.add_throughout((Span::ZERO, until), Target::All, action);
    }

    fn add_echoes(&mut self) {
        if self.kinds.contains(&FaultKind::Echo) {
            let chances = self.rules().faults[&FaultKind::Echo].per_million;
            let pick =
                Pick { per_million: Chance(chances.log_uniform(&mut self.rng)), ..Pick::ALL };
            let action = Action::Echo { pick, by: self.swarm.oldest_echo() };
            self.add(Span::ZERO, self.reaction_time() * THROUGHOUT, Target::All, action);
        }
    }

    /// Has the load stop soon after some of the faults from `from` on, so that the next few find the
    /// system as those left it. A lull that lets some operations through lasts to the end.
    fn add_lulls(&mut self, mut from: Span) {
        let Some(lull) = self.plain(&[FaultKind::Lull]) else { return };
        if !matches!(lull, Action::Lull { per_million: Chance::CERTAIN, .. }) {
            let at = from + self.reaction_times(1, 200);
            return self.add(at, self.reaction_time() * THROUGHOUT, Target::All, lull);
        }
        let events = self.plan.faults.iter().filter(|it| is_event(it));
        let mut starts: Vec<_> = events.map(|fault| fault.at).collect();
        starts.sort();
        for start in starts {
            if start >= from && self.rng.percent(50) {
                let (at, lasts) =
                    (start + self.reaction_times(1, 80), self.reaction_times(50, 500));
                self.add(at, lasts, Target::All, lull.clone());
                from = at + lasts;
            }
        }
    }

    /// Adds a burst that begins at `at`, of up to the profile's full length.
    pub fn add_burst(&mut self, at: Span, high_percent: u32) {
        let bursts = &self.rules().bursts;
        let is_burst = |it: &&Burst| it.rate > self.rules().load_windows.rate.high;
        let count = self.plan.workload.bursts.iter().filter(is_burst).count();
        if count < bursts.count.high as usize {
            let lengths = Range { low: bursts.lasts.low / 20, ..bursts.lasts };
            let lasts = lengths.often_high(high_percent, &mut self.rng);
            let rate = bursts.rate.log_uniform(&mut self.rng);
            self.plan.workload.bursts.push(Burst::new(at, lasts, rate));
        }
    }

    /// Adds load windows end to end, so that logs grow long and absent nodes fall far behind.
    pub fn add_steady_load(&mut self, mut at: Span, until: Span) {
        let windows = &self.rules().load_windows;
        let (rate, lasts) = (windows.rate.often_high(50, &mut self.rng), windows.lasts.high);
        while at < until && windows.percent > 0 {
            self.add_window(Burst::new(at, lasts.min(until - at), rate));
            at += lasts.max(self.reaction_time() / 8);
        }
    }

    /// Keeps a fault in force. The profile limits how long one lasts, so several follow each other.
    pub fn add_throughout(
        &mut self,
        (mut at, until): (Span, Span),
        target: Target,
        action: Action,
    ) {
        let longest = self.rules().faults[&action.kind()].lasts.high.max(self.reaction_time());
        while at < until {
            self.add(at, longest.min(until - at), target.clone(), action.clone());
            at += longest;
        }
    }
}

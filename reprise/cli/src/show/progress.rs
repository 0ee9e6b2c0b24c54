//! A hunt's progress, on standard error: a bar in a terminal, and otherwise a line now and then.

use super::words::{counted, grouped};
use super::{headline, note, profile_name};
use console::style;
use indicatif::{HumanDuration, ProgressBar, ProgressStyle};
use reprise_campaign::{Goal, Notice, Progress};
use reprise_driver::runner::BuildId;
use std::time::Duration;

const STEPS: u64 = 1_000;
const FIRST_LINE: Duration = Duration::from_secs(5);
const LONGEST_SILENCE: Duration = Duration::from_secs(60);

/// Shows progress until it is dropped.
pub struct ProgressView {
    bar: ProgressBar,
    next_line: Duration,
}

impl ProgressView {
    /// Says what is about to happen, and where: on so many cores, or on a farm.
    pub fn new(
        name: &str,
        system: &str,
        build: &BuildId,
        goal: &Goal,
        place: &str,
    ) -> ProgressView {
        note(format_args!(
            "{:>12} {system} with build {} and profile {}, on {place}, as {name}",
            style("Hunting").green().bold().for_stderr(),
            build.short(),
            profile_name(goal),
        ));
        let look =
            ProgressStyle::with_template("{prefix:>12.cyan.bold} {bar:20.cyan/dim} {wide_msg}");
        let look = look.expect("the template is well formed").progress_chars("━╸─");
        let bar = ProgressBar::new(STEPS).with_style(look);
        ProgressView { bar, next_line: FIRST_LINE }
    }

    /// Prints something above the bar.
    pub fn aside<T>(&self, print: impl FnOnce() -> T) -> T {
        self.bar.suspend(print)
    }

    /// Shows how things stand now.
    pub fn show(&mut self, progress: &Progress<'_>) {
        for notices in progress.notices {
            let (word, seed, what) = match notices {
                Notice::Failing(example) => ("Failing", example.seed, headline(&example.failure)),
                Notice::CannotShrink(seed, why) => ("Not shrunk", *seed, why.clone()),
                Notice::CorpusNotSaved(why) => {
                    self.bar.suspend(|| note(format_args!("note: the corpus is not saved: {why}")));
                    continue;
                }
            };
            let word = style(word).red().bold().for_stderr();
            self.bar.suspend(|| note(format_args!("{word:>12} seed {seed}: {what}")));
        }

        let doing = match progress {
            Progress { stopping: true, .. } => "Stopping",
            Progress { searching: false, shrinking: 1.., .. } => "Shrinking",
            _ => "Checking",
        };
        if !self.bar.is_hidden() {
            self.bar.set_prefix(doing);
            self.bar.set_position((progress.done * STEPS as f64) as u64);
            self.bar.set_message(counts(progress));
        } else if self.bar.elapsed() >= self.next_line {
            let elapsed = self.bar.elapsed();
            self.next_line = elapsed + elapsed.min(LONGEST_SILENCE);
            note(format_args!("{doing:>12} {:.0}%: {}", progress.done * 100.0, counts(progress)));
        }
    }
}

impl Drop for ProgressView {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
        note("");
    }
}

fn counts(progress: &Progress<'_>) -> String {
    let Progress { seeds_checked, seeds_failed, findings, shrinking, elapsed, done, .. } =
        *progress;
    let mut parts = vec![counted(seeds_checked, "seed")];
    if progress.guided_runs > 0 {
        parts.push(counted(progress.guided_runs, "short run"));
    }
    if seeds_failed > 0 {
        parts.push(format!("{} failed", grouped(seeds_failed)));
        parts.push(counted(findings as u64, "finding"));
    }
    if shrinking > 0 {
        parts.push(format!("shrinking {shrinking}"));
    }
    if progress.searching && done > 0.0 && elapsed.as_secs() > 0 {
        if progress.guided_runs == 0 {
            parts.push(format!("{:.1}/s", seeds_checked as f64 / elapsed.as_secs_f64()));
        }
        if let Ok(left) = Duration::try_from_secs_f64(elapsed.as_secs_f64() * (1.0 / done - 1.0)) {
            parts.push(format!("{:#} left", HumanDuration(left)));
        }
    }
    parts.join(", ")
}

/// Shows, in a terminal only, that work of unknown length is going on.
pub fn spinner(doing: &'static str, message: String) -> ProgressBar {
    let look = ProgressStyle::with_template("{prefix:>12.cyan.bold} {spinner} {wide_msg}");
    let bar = ProgressBar::new_spinner()
        .with_style(look.expect("the template is well formed"))
        .with_prefix(doing)
        .with_message(message)
        .with_finish(indicatif::ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}

//! An assessment in words, which a terminal and a page only lay out.

use super::{Assessment, Catch, Concern, Effort, Promise, Safety, Standing};
use reprise_campaign::Discoveries;
use reprise_campaign::numbers::{counted, grouped, percent, ranges};
use serde::Serialize;
use std::cmp::Reverse;

/// One part of an assessment.
#[derive(Clone, Debug, Serialize)]
pub struct Section {
    /// A short name for scripts and links.
    pub id: &'static str,
    /// Its heading.
    pub title: &'static str,
    /// What its figures say.
    pub statement: String,
    /// Its details, each as a name, a figure and a remark.
    #[serde(skip)]
    pub rows: Vec<[String; 3]>,
    /// What its figures cannot show.
    pub cannot_show: &'static str,
}

impl Safety {
    /// The answer to "Is it safe to release?"
    pub fn words(self) -> &'static str {
        match self {
            Safety::NothingFound => "Nothing found against it",
            Safety::Unknown => "Not known",
            Safety::Unsafe => "No",
        }
    }
}

impl Standing {
    /// Its name for people.
    pub fn words(self) -> &'static str {
        match self {
            Standing::Open => "open",
            Standing::Unproven => "not ruled out",
            Standing::NoVerdict => "no verdict",
            Standing::Accepted => "accepted",
        }
    }
}

impl Effort {
    /// Its CPU time, in the largest unit of which it has one.
    pub fn cpu(&self) -> String {
        core_time(self.core_hours)
    }
}

impl Catch {
    /// How many bugs have been planted.
    pub fn all(&self) -> usize {
        self.caught + self.missed.len()
    }
}

fn core_time(hours: f64) -> String {
    match hours {
        100.0.. => counted(hours as u64, "core-hour"),
        1.0.. => format!("{hours:.1} core-hours"),
        _ if hours * 60.0 >= 1.0 => format!("{:.1} core-minutes", hours * 60.0),
        _ => format!("{:.1} core-seconds", hours * 3600.0),
    }
}

impl Assessment {
    /// All its parts, in order.
    pub fn sections(&self) -> [Section; 7] {
        [
            self.of_findings(),
            self.of_effort(),
            self.of_promises(),
            self.of_lines(),
            self.of_faults(),
            self.of_planted_bugs(),
            self.of_discoveries(),
        ]
    }

    fn of_findings(&self) -> Section {
        let standings =
            [Standing::Open, Standing::Unproven, Standing::NoVerdict, Standing::Accepted];
        let counts = standings.into_iter().filter_map(|standing| {
            let count = self.findings.iter().filter(|own| own.standing == standing).count();
            (count > 0).then(|| format!("{count} {}", standing.words()))
        });
        let row = |Concern { id, failure_type, standing, evidence, .. }: &Concern| {
            let what = format!("{}: {}; {evidence}", failure_type.property, failure_type.symptom);
            [id.to_string(), standing.words().into(), what]
        };
        Section {
            id: "findings",
            title: "Findings",
            statement: match Vec::from_iter(counts).join(", ") {
                counts if counts.is_empty() => "There are none.".into(),
                counts => format!("{counts}."),
            },
            rows: self.findings.iter().map(row).collect(),
            cannot_show: "A second bug may hide behind one with the same symptom, until that is fixed.",
        }
    }

    fn of_effort(&self) -> Section {
        let effort @ Effort { hunts, running, profiles, seeds, short_runs, .. } = &self.effort;
        let running =
            if *running > 0 { format!(" ({running} still running)") } else { String::new() };
        Section {
            id: "effort",
            title: "Effort",
            statement: format!(
                "{} and {} took {}, in {}{running} with the profile {}.",
                counted(*seeds, "seed"),
                counted(*short_runs, "short run"),
                effort.cpu(),
                counted(hunts.len() as u64, "hunt"),
                profiles.join(" or "),
            ),
            rows: Vec::new(),
            cannot_show: "A hunt samples, so no number of runs proves that there is no bug. Hunts of the \
                          same seeds are counted again.",
        }
    }

    fn of_promises(&self) -> Section {
        let checked = self.promises.iter().filter(|promise| promise.runs > 0).count();
        let row = |Promise { name, text, runs, is_broken }: &Promise| {
            let result = match (is_broken, runs) {
                (true, _) => "broken".into(),
                (false, 0) => "not checked".into(),
                (false, _) => counted(*runs, "run"),
            };
            [name.clone(), result, text.clone()]
        };
        let assertions = match self.assertions.len() as u64 {
            0 => String::new(),
            count => format!(", with {}", counted(count, "named condition")),
        };
        Section {
            id: "promises",
            title: "Promises",
            statement: format!("{checked} of {} checked{assertions}.", self.promises.len()),
            rows: self.promises.iter().map(row).collect(),
            cannot_show: "Nothing else was checked, and no code that the simulation replaces was run.",
        }
    }

    fn of_lines(&self) -> Section {
        let (mut rows, sites) = (Vec::new(), &self.untested.sites_never_hit);
        let mut statement =
            "Not measured. `report --lcov FILE` does that, and so does a standing hunt.".into();
        if let Some((lines, (reached, all))) =
            self.lines.as_ref().and_then(|own| Some((own, own.totals()?)))
        {
            let share = percent(reached as f64 / all.max(1) as f64);
            statement = format!(
                "{} of {} reached ({share}), in {} made again.",
                grouped(reached),
                counted(all, "line"),
                counted(lines.runs, "run")
            );
            let mut files =
                Vec::from_iter(lines.files.iter().filter(|(_, (reached, all))| reached < all));
            files.sort_by_key(|(_, (reached, all))| Reverse(all - reached));
            rows.extend(files.into_iter().map(|(file, (reached, all))| {
                let places =
                    lines.unreached.get(file).map_or(String::new(), |lines| ranges(lines, '-'));
                [file.clone(), format!("{} of {all}", all - reached), places]
            }));
        }
        if !sites.is_empty() {
            rows.insert(0, ["probes and sites".into(), sites.len().to_string(), sites.join(", ")]);
        }
        Section {
            id: "lines",
            title: "Code never reached",
            statement,
            rows,
            cannot_show: "A line that was reached may still be wrong. Only the corpus and a few seeds are \
                          run again, so other runs may have reached more.",
        }
    }

    fn of_faults(&self) -> Section {
        let untested = &self.untested;
        let lists =
            [("off", &untested.faults_off), ("never took effect", &untested.faults_never_hit)];
        let lists = lists.into_iter().filter(|(_, kinds)| !kinds.is_empty());
        let mut rows = Vec::from_iter(lists.map(|(name, kinds)| {
            [name.into(), counted(kinds.len() as u64, "kind"), kinds.join(", ")]
        }));
        for (name, gaps) in [("withheld", &untested.withheld), ("excused", &untested.excused)] {
            rows.extend(
                gaps.iter().map(|(why, &runs)| [name.into(), counted(runs, "run"), why.clone()]),
            );
        }
        Section {
            id: "faults",
            title: "Faults left out",
            statement: format!(
                "{} off, {} of damage withheld, and {}.",
                counted(untested.faults_off.len() as u64, "kind"),
                counted(untested.withheld.len() as u64, "kind"),
                counted(untested.excused.len() as u64, "excuse"),
            ),
            rows,
            cannot_show: "No hunt finds a bug that needs one of these, or a fault that reprise does not have.",
        }
    }

    fn of_planted_bugs(&self) -> Section {
        let statement = |catch: &Catch| {
            let doubt = match catch.given_up_sooner {
                0 => String::new(),
                count => format!(" The hunts for {count} of the others gave up sooner."),
            };
            format!(
                "{} of search found {} of {} ({}).{doubt}",
                core_time(self.effort.search_core_hours),
                catch.caught,
                counted(catch.all() as u64, "planted bug"),
                percent(catch.caught as f64 / catch.all().max(1) as f64),
            )
        };
        let unmeasured =
            "Not measured. `reprise zoo` does that, and `reprise farm planted` tells a farm.";
        let missed =
            self.planted.iter().map(|catch| &catch.missed).filter(|missed| !missed.is_empty());
        Section {
            id: "planted",
            title: "Planted bugs",
            statement: self.planted.as_ref().map_or(unmeasured.into(), statement),
            rows: missed
                .map(|names| ["missed".into(), names.len().to_string(), names.join(", ")])
                .collect(),
            cannot_show: "Each was hunted once, perhaps on another commit. They are bugs that somebody thought \
                          of, so unknown ones may be harder.",
        }
    }

    fn of_discoveries(&self) -> Section {
        Section {
            id: "discoveries",
            title: "New behaviour",
            statement: match self.latest_runs {
                None => "There are too few short runs to tell.".into(),
                Some(Discoveries { runs, new: 0 }) => {
                    format!("None in the last {}.", counted(runs, "short run"))
                }
                Some(Discoveries { runs, new: 1 }) => {
                    format!("Still being found: in one of the last {}.", counted(runs, "short run"))
                }
                Some(Discoveries { runs, new }) => format!(
                    "Still being found: in {} of the last {}, or one in {}.",
                    grouped(new),
                    counted(runs, "short run"),
                    grouped((runs / new).max(1)),
                ),
            },
            rows: Vec::new(),
            cannot_show: "It counts only the probes, states and orders of events that the search watches, and \
                          its corpus is bounded. So it may dry up before the bugs do.",
        }
    }
}

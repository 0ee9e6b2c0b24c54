//! Picks, among failures that only a filter has excused, the one that speaks most against the change.
//!
//! A new bug can match an old one's filter. Its plan then fails far more often on the change than on the base.

use super::near::variation;
use super::{Change, is_shown};
use crate::runner::Run;
use crate::triage::compare::compare;
use crate::triage::vary::reroll;
use crate::triage::{TriageError, Witness};

/// So many failures are run again, under up to so many other lucks.
const SUSPECTS_MAX: usize = 32;
const LUCKS_MAX: u64 = 8;
/// These take about five core-seconds.
const EVENTS_MAX: u64 = 8_000_000;
/// A suspect is looked at closely if so many more of its lucks fail on the change than on the base.
pub(super) const SUSPICIOUS_LEAD: i64 = 3;
/// The best of many suspects has that lead by chance, so it must show another under so many new variations.
const CONFIRMATIONS: usize = 32;

/// A failure that the base does not repeat.
#[derive(Clone)]
pub(super) struct Suspect {
    /// The place of its plan among those that are judged.
    pub place: usize,
    pub witness: Witness,
    /// Whether the base fails that plan in the same words, though at another event.
    pub fails_on_base: bool,
}

/// The first few suspects of each sort.
#[derive(Default)]
pub(super) struct Screen(Vec<Suspect>);

impl Screen {
    pub fn add(&mut self, suspect: Suspect) {
        let alike = self.0.iter().filter(|other| other.fails_on_base == suspect.fails_on_base);
        if alike.count() < SUSPECTS_MAX {
            self.0.push(suspect);
        }
    }

    /// Whether it has enough whose plans the base passes.
    pub fn is_full(&self) -> bool {
        self.0.iter().filter(|suspect| !suspect.fails_on_base).count() >= SUSPECTS_MAX
    }

    /// The suspect that is worth shrinking, if any is. If the change has kept the schedule, one always is.
    pub fn most_suspicious(
        mut self,
        change: Change<'_>,
        is_schedule_kept: bool,
    ) -> Result<Option<Suspect>, TriageError> {
        // After a shift of schedule, such a plan has already spoken for the change.
        self.0.retain(|suspect| is_schedule_kept || !suspect.fails_on_base);
        let Some((lead, suspect)) = self.with_greatest_lead(change)? else { return Ok(None) };
        let is_suspicious = is_schedule_kept
            || (lead >= SUSPICIOUS_LEAD && is_confirmed(change, &suspect.witness)?);
        Ok(is_suspicious.then_some(suspect))
    }

    /// Each round of lucks drops the quarter that has failed least on the change alone, and any that has fallen
    /// behind or can no longer reach a suspicious lead.
    fn with_greatest_lead(self, change: Change<'_>) -> Result<Option<(i64, Suspect)>, TriageError> {
        let mut leads = Vec::from_iter(self.0.into_iter().map(|suspect| (0, suspect)));
        let mut events = 0;
        for luck in 0..LUCKS_MAX {
            let plans = leads.iter().map(|(_, suspect)| reroll(&suspect.witness.plan, luck));
            let round = compare(change.base, change.head, plans, u64::MAX)?;
            for ((lead, suspect), pair) in leads.iter_mut().zip(&round.pairs) {
                let failure = suspect.witness.failure();
                let failures =
                    |run: &Option<Run>| i64::from(run.iter().any(|run| is_shown(failure, run)));
                *lead += failures(&pair.after) - failures(&pair.before);
            }
            events += round.events;
            leads.sort_by_key(|(lead, _)| -lead);
            let least = (SUSPICIOUS_LEAD - (LUCKS_MAX - 1 - luck) as i64).max(0);
            let hopeful = leads.iter().filter(|(lead, _)| *lead >= least).count();
            if hopeful == 0 {
                break;
            }
            let room = if events < EVENTS_MAX { leads.len() - leads.len() / 4 } else { 2 };
            leads.truncate(hopeful.min(room));
        }
        Ok(leads.into_iter().next())
    }
}

/// Whether the change fails over twice as often near a plan.
fn is_confirmed(change: Change<'_>, witness: &Witness) -> Result<bool, TriageError> {
    let catalog = change.base.catalog();
    let plans = (0..CONFIRMATIONS).map(|number| variation(&witness.plan, catalog, number));
    let counts = compare(change.base, change.head, plans, u64::MAX)?
        .counts(|run| is_shown(witness.failure(), run));
    // Plans that the base refuses cannot clear the change.
    Ok(counts.after() > 2 * counts.before() + 1 || counts.refused > counts.plans)
}

//! Finds where the text of two traces differs.
//!
//! Formatting log lines and descriptions on every run would cost too much, so the trace hash does
//! not cover them. Nondeterminism there changes no verdict, but a replay would not be the same byte
//! for byte. So traced runs also hash their text, and a check compares that.

use super::RunError;
use super::check::Check;
use super::diagnosis::Diagnosis;
use super::diff::show_both;
use super::mismatch::mismatch;
use super::process::misunderstood;
use super::runner::FRESH;
use reprise_plan::protocol::Tracing;
use reprise_plan::{Failure, HandlerInfo, TraceEvent, TraceOptions};
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

const WORDS: &str = "the words of the trace";

impl Check<'_> {
    /// The failure of a run whose two traces had different text. It is traced again in a fresh
    /// process and in a used one, to compare the two line by line.
    pub fn differing_text(&mut self, used: usize) -> Result<Failure, RunError> {
        let located = match self.compare_through_a_file(used) {
            // It only adds detail, which a full temporary directory should not end a hunt for.
            Err(RunError::Trace(_)) => None,
            result => result?,
        };
        let summary = "Two traces of one plan had the same events, in different words.";
        Ok(located.unwrap_or_else(|| mismatch(WORDS.into(), summary.into(), None)))
    }

    fn compare_through_a_file(&mut self, used: usize) -> Result<Option<Failure>, RunError> {
        let everything = || Tracing::Send(TraceOptions::default());
        // A trace can run to a hundred megabytes.
        let mut spool = BufWriter::new(tempfile::tempfile().map_err(RunError::Trace)?);
        self.attempt(FRESH, everything(), &mut |line| {
            spool.write_all(line).map_err(RunError::Trace)
        })?;
        spool.rewind().map_err(RunError::Trace)?;

        let mut spool = BufReader::new(spool.get_ref());
        let (mut expected, mut difference) = (Vec::new(), None);
        self.attempt(used, everything(), &mut |line| {
            expected.clear();
            spool.read_until(b'\n', &mut expected).map_err(RunError::Trace)?;
            if difference.is_none() && !expected.is_empty() && expected != line {
                let parse =
                    |line| serde_json::from_slice::<TraceEvent>(line).map_err(misunderstood);
                difference = Some([parse(&expected)?, parse(line)?]);
            }
            Ok(())
        })?;

        Ok(difference.map(|[one, other]| {
            let TraceEvent { number, at, actor, kind, label, cause, .. } = one.clone();
            let handler = HandlerInfo { number, at, actor, kind, label, cause };
            let summary = format!("Two traces of one plan first differed in {handler}.");
            // If the hashes differ too, a leak has changed the run itself, and not just its text. It may be
            // rare, or show only in an abandoned attempt, of which the outcome says nothing.
            let slots = [FRESH, used];
            let symptom = match one.hash == other.hash {
                true => WORDS.into(),
                false => (self.vary_conditions(number, slots))
                    .and_then(|verdict| self.diagnose(verdict, number, slots))
                    .unwrap_or(Diagnosis::Chance)
                    .source(),
            };
            let failure = mismatch(symptom, summary, Some(handler));
            Failure { evidence: show_both(&one, &other), ..failure }
        }))
    }
}

//! Keeps a trace's provisional events back until the build says whether they stand.

use super::RunError;
use super::process::Sink;
use reprise_plan::protocol::{DISCARD_LINE, HOLD_LINE, RELEASE_LINE};
use std::io::{BufRead, BufReader, Seek, Write};
use tempfile::SpooledTempFile;

/// A long pause makes many events provisional. Those beyond this size wait in a file.
const MEMORY_BYTES_MAX: usize = 16 << 20;

pub(super) struct TraceFilter<'a> {
    sink: Sink<'a>,
    held: Option<SpooledTempFile>,
}

impl<'a> TraceFilter<'a> {
    pub fn new(sink: Sink<'a>) -> TraceFilter<'a> {
        TraceFilter { sink, held: None }
    }

    pub fn take(&mut self, line: &[u8]) -> Result<(), RunError> {
        match (line, &mut self.held) {
            (HOLD_LINE, held) => {
                held.get_or_insert_with(|| SpooledTempFile::new(MEMORY_BYTES_MAX));
            }
            (DISCARD_LINE, held) => *held = None,
            (RELEASE_LINE, _) => self.release()?,
            (event, Some(held)) => held.write_all(event).map_err(RunError::Trace)?,
            (event, None) => (self.sink)(event)?,
        }
        Ok(())
    }

    pub fn release(&mut self) -> Result<(), RunError> {
        let Some(mut held) = self.held.take() else { return Ok(()) };
        held.rewind().map_err(RunError::Trace)?;
        let (mut held, mut line) = (BufReader::new(held), Vec::new());
        while held.read_until(b'\n', &mut line).map_err(RunError::Trace)? > 0 {
            (self.sink)(&line)?;
            line.clear();
        }
        Ok(())
    }
}

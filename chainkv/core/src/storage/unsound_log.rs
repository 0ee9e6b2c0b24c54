//! Doing without a damaged log file. A running node has all its entries in memory, as they are or as
//! the state that they made. So it only has to get a checkpoint past that file before it next boots.

use super::Store;
use super::saving::remove_trimmed;
use super::segments::ReadError;
use crate::engine::StorageError;
use crate::io::warning;
use reprise_host::Host;

impl Store {
    /// What came of reading the log, or `None` if that part is trimmed by now. Damage to a file that
    /// the checkpoint covers costs only the log up to there.
    pub(crate) fn log_read<T>(
        &mut self,
        host: &mut dyn Host,
        read: Result<T, ReadError>,
    ) -> Result<Option<T>, StorageError> {
        let (segment, error) = match read {
            Ok(value) => return Ok(Some(value)),
            Err(ReadError::Storage(error)) => return Err(error),
            Err(ReadError::Unsound(segment, error)) => (segment, error),
        };
        let Some(base) = self.log.base_without(segment).filter(|&it| it <= self.checkpoint.index)
        else {
            self.log.unsound_to = self.log.durable_index();
            self.log.close_segment();
            return Err(error);
        };
        let trimmed = self.log.trim(base, 0);
        if !trimmed.is_empty() {
            warning!(host, "removing checkpointed log, because of {error}");
        }
        remove_trimmed(host, trimmed, self.free_space.bytes);
        Ok(None)
    }

    /// Begins the checkpoint after which a boot needs no file that may be damaged.
    pub(crate) fn cover_unsound_log(&mut self, host: &mut dyn Host) {
        if (self.checkpoint.index + 1..=self.applied().index).contains(&self.log.unsound_to) {
            self.begin_checkpoint(host);
        }
    }
}

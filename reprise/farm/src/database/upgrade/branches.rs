//! From layout 9 to 10: the rows of branches and findings.

use crate::database::sql::Sql;
use crate::database::{Error, tracking};

/// The tracker takes in the first campaigns now, and the rest of a long history once the farm is up.
pub(super) fn upgrade(sql: &mut Sql) -> Result<(), Error> {
    sql.long_script(
        "DELETE FROM untracked; INSERT INTO untracked SELECT id, id, 1 FROM campaigns WHERE system <> ''",
    )?;
    tracking::track_some(sql)
}

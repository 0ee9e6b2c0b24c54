//! From layout 9 to 10: the rows of branches and findings.

use crate::database::Error;
use crate::database::sql::Sql;

pub(super) fn upgrade(sql: &mut Sql) -> Result<(), Error> {
    sql.flush()
}

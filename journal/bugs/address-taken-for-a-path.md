# A connection string became a SQLite file

**How it showed.** `--database "host=db dbname=farm"`, which `psql` takes, made a SQLite file of that name. Each coordinator got an empty farm of its own, and said nothing. Four options of libpq were refused as unknown.

**Cause.** Whatever had no `://` was a path, and a database is made at a path that has none.

**The kind.** The same befell `postgres:/db/farm`, `farm@db`, an empty `REPRISE_DATABASE`, `:memory:`, and `--store s3:/bucket`.

**Fix.** Connection strings are read. A path whose first name has `:`, `=` or `@` is refused unless it begins with `./` (`database/location.rs`).

**Rejected.** Making a database only when a flag says so: `farm token create` is documented as the first command on a new one. Handing the string to the driver's parser: it refuses the options for TLS, which the farm reads itself.

**Tests.** `each_form_that_psql_takes_reaches_the_server` and `nothing_that_may_be_an_address_is_a_path`.

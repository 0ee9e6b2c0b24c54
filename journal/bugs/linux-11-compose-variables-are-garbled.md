# linux-11: values from `.env` are garbled

**Found by** the outside check of the emulation.

**How it showed.** Defaults were empty, `$DB_HOST` lost its start, and JSON its quotes.

**Cause.** `dotenvy` has another syntax than Compose.

**Fix.** Our own reader, whose cases were compared with `docker compose config`. That also showed that an `env_file` sees the service's `environment`, that a name with no value there unsets the file's, and that `COMPOSE_PROJECT_NAME` is always set. `0022` is 18, and `1e3` is 1000.

**Left.** Compose spells unquoted dates, and very large or small fractions, in Go's way. We do not.

**Test.** `values_are_read_as_compose_does`, `variables_and_numbers_have_the_values_that_compose_gives_them`.

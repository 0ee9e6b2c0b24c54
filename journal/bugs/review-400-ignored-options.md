# review-400: options were ignored in silence

Found by a tester of the driver, by reading. The cases other than `--system` were found by the fix's author.

## How it showed
`hunt --resume hunt-1 --system other.toml` printed the old pass and exited with 0. `zoo --check --apply-only` proved no bug, and `hunt --detach --junit FILE` gave no results in that file.

## Cause
The lists of conflicting options were not extended when options were added.

## Fix
These are refused, as are `--resume --optimised`, `--detach --full`, and the options of a search with `zoo --check`.
A note says so if `--corpus` has no use, if a short run is given a profile, or if a finding is given `--package` without `--tree`.

## Test
`an_option_that_would_have_no_effect_is_refused` in `reprise/cli/tests/driver/bad_input.rs`, which failed without the fix.

## Cost
A script that passes such options now gets status 2.

**Review.** A search of the project's documents and scripts, the brief and the earlier audits found no command that is now refused. `zoo --check` still takes `--jobs`, `--package`, `--only` and `--rotate`, and `--resume` still takes `--junit`, `--full` and `--jobs`.

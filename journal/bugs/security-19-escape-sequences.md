# security-19: A build's escape sequences reached terminals

Found by the audit of 3b9bb35, in its check of security.

## How it showed

`findings`, `report`, `hunt --resume` and `replay` printed a symptom's escape sequences as they were.

## Cause

Only `explain` treated a build's text as hostile.

## Fix

All that the driver prints passes through `show::terminal::harmless`, which spells out control characters. It lets through newlines, tabs and the seven
styles that reprise uses, none of which hides text. A finding's headline loses those too. JSON keeps its meaning.

## Test

`a_builds_escape_sequences_reach_no_terminal` in `reprise/cli/tests/farm/security.rs`, and the unit test in `show/terminal.rs`.

## Cost

A failure's summary can still contain newlines and those styles.

**Review.** Eleven commands, with and without `--json`, printed nothing raw. The coordinator's log did: JSON leaves U+009B and U+202E as they are. Logs now pass
through the same filter, and the test looks at that one. It fails without the filter.

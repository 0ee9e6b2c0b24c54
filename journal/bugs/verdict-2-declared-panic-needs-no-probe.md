# A declared panic excused failures that missed its probe

**Found by** the outside check of the local command, at 38dd6d1f.

**How it showed.** A second bug reached the same `assert!` without the probe. Failing seeds went from 24 to 142 of 300, with exit status 0.

**Cause.** Probe hits came only with an outcome, which a crash lacks. That was taken for "missed none".

**Fix.** A run marks each probe in the flight recorder, which outlives its process. Probes with no host are marked at once, since the handler may die before they are collected. Our first version marked only counted hits, and the declared bug alone failed its hunt: a handler that a fault has killed runs on, and may still panic. Its marks now stand until it returns. Declarations, `--ignore`, variations and `verify` all read the marks. To a declaration, unknown probes are no match.

**Cost.** One store for each hit; not measured. On a build from an earlier version, a crash that is declared with probes is not ignored.

**Test.** `a_declared_crash_excuses_only_the_crashes_that_reach_its_probe`, in `reprise/cli/tests/driver/excuses.rs`.

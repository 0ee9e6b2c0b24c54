# The gate passed though no run had a verdict

**Found by** the outside check of the local command, at 38dd6d1f.

**How it showed.** 100 of 100 seeds were `unsupported` on both builds. Exit status 0.

**Cause.** Such a finding was `inherited` like a bug.

**Fix.** It has no origin, so the gate exits with 2. Such seeds also count as cut short, so `--ignore` cannot pass a hunt in which over nine in ten are `unsupported`.

**Cost.** A system with `unsupported` runs needs `--ignore` or `[report] ignore` in its gate, as in any hunt.

**Test.** `runs_with_no_verdict_are_not_inherited_and_ignoring_them_all_is_no_pass`, in `reprise/cli/tests/driver/excuses.rs`.

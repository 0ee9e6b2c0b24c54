# A second gate passed while its recheck found the `introduced` bug

**Found by** the outside check of the local command, at 38dd6d1f.

**How it showed.** The first gate found a twin of a declared bug. The next met neither in its seeds, reproduced the twin in a recheck, and passed.

**Cause.** The recheck's failure was examined like any other, and a twin matches the declaration.

**Fix.** The finding names every bug that the base told it from. A recheck that reproduces it is set apart, unless its own name or a later declaration excuses it. The names are read from `set_apart`, so earlier records need no migration. Our first version found the twin again under a new name in each gate; a symptom whose twin is listed is now left alone. Counting every reproduced finding was rejected: to find a bug and then declare it would fail for ever.

**Cost.** It caused a false alarm, [since fixed](tv-8-fixed-twin-counts-for-ever.md).

**Test.** `a_twin_that_the_gate_has_found_counts_until_it_is_fixed_or_ignored_itself`, in `reprise/cli/tests/driver/excuses.rs`.

# The gate called a bug `introduced`, and passed

**Found by** the outside check of the local command, at 38dd6d1f.

**How it showed.** A change declared an old bug and brought its twin. Failing seeds went from 23 to 253 of 300, with exit status 0.

**Cause.** An ignored finding never counted, whatever its origin. That origin came from whichever failure the search met first. Only listed, `inherited` findings had their other failures compared.

**Fix.** `Finding::excuse` alone says why a finding does not count, and an origin outranks `ignored`. An ignored bug is judged by its own plan. If the base never fails that, the author has accepted it. Otherwise its failures are compared, also those that only a recheck had. Failing every ignored finding that is not inherited was rejected: no newly exposed bug could be declared.

**Cost.** Each newly declared bug with a symptom that was met gets a comparison. Not measured.

**Test.** `declaring_an_old_bug_does_not_excuse_its_twin_though_that_is_met_first` and `the_gate_compares_a_failure_that_only_a_recheck_had`, in `reprise/cli/tests/driver/excuses.rs`.

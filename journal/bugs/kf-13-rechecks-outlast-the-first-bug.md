# Rechecks kept a short hunt going long after it had failed

**Found by** `farm::slow::service`, whose hunt with `--first` took over 90 s.

**Cause.** A new deadlock showed in the recheck of each of a dozen old findings, for 5 s each. A shrunk finding's recheck also met a new hang in each of its 32 variations.

**Fix.** Once a hunt with `--first` and no base has a failure that counts, it begins only the rechecks that could give that its name, and those of ignored findings. The others are on record as not run, with which no hunt passes, and stay open.
The search then ends too, or it could take one of their bugs for new. One rule serves a local hunt and a farm (`recheck/first.rs`). In any hunt, variations stop at a hang of another symptom that fails it.

That was not enough. The test then failed sooner, because the page of the hunt before held the only core: its experiments were bounded in events, and a run that prints without end has few but takes 3 s.
On a farm they now also end after 2 core-seconds.

Ending the search at every failing recheck was not chosen: a second hunt of a known bug would list no seed.

**Cost.** Such a hunt says nothing of the other findings. The dashboard's page of a slow run may lack its nearest passing run, which `explain` still finds. A recheck that is under way may show a bug whose own was left out, which then gets a second ID.

**Still open** (KF-14, KT-54). A hunt that passes must run every recorded failure of every open finding, so no limit bounds that. Stopping sooner would be a false pass, or no pass for a sound build.

**Test.** `a_hunt_that_has_its_first_bug_*` in `reprise/farm/tests/database/many_findings.rs`; `a_hunt_for_the_first_bug_*` and `a_new_hang_*` in `reprise/cli/tests/driver/rechecks.rs`.

# An inherited mismatch hid a new bug from the gate

**Found by** the outside check of the local command, at 38dd6d1f.

**How it showed.** The base leaked at each recovery, and the change lost IDs there, with an inherited symptom. Exit status 0.

**Cause.** Past an ignored mismatch, only a reported failure of the lone run was kept. Its ignored violations were dropped.

**Fix.** They are kept as further ignored symptoms of that seed, and so are examined and compared with the base.

**Cost.** Those seeds now cost an examination.

**Test.** `an_inherited_mismatch_hides_no_twin_of_a_declared_bug`, in `reprise/cli/tests/driver/excuses.rs`.

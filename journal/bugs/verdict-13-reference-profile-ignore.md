# The reference profile's `[report] ignore` did not keep a hunt from failing

**Found by** the outside check of the local command, at 38dd6d1f.

**How it showed.** The hunt listed the symptom as new, while its seeds replayed with exit status 0.

**Cause.** The goal knew only the table of `--profile`. A declaration also replaced the reference profile's list.

**Fix.** The goal keeps the reference profile's table, read from an expanded plan. `Goal::reporting` lays the user's over it. Copying it into the user's profile was rejected: a standing hunt would keep ignoring a symptom after the reference profile had ceased to.

**Cost.** One expansion for each hunt.

**Test.** `the_reference_profile_leaves_out_a_symptom_beside_declarations_and_in_a_gate`, in `reprise/cli/tests/driver/excuses.rs`.

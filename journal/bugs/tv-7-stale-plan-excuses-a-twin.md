# An ignored finding with a stale plan excused its twin

**Found by** the outside check of the changes to verdicts, at 952468a7.

**How it showed.** The finding's plan named a setting that both builds had lost. `hunt --base --ignore` passed a change that added a twin.

**Cause.** A comparison with no variations was taken for a new bug that the author had accepted, so no failure was compared.

**Fix.** A plan that is refused, or no longer fails, accepts nothing: the failures themselves are compared with the base. If only the base refuses the plan, it excuses just those that the base cannot run. Failing as `undecided` was rejected, since every harmless change would then fail.

**Cost.** Those comparisons.

**Test.** `an_ignored_finding_whose_plan_is_refused_excuses_its_own_failures_but_not_its_twin`, in `reprise/cli/tests/driver/excuses.rs`.

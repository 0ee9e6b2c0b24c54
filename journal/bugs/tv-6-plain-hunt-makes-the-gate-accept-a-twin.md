# One plain hunt made the gate accept a twin

**Found by** the outside check of the changes to verdicts, at 952468a7.

**How it showed.** A finding of the base was ignored. The gate caught the change's twin, unless a plain hunt of the change came first.

**Cause.** The finding was judged by its latest plan, which was now the twin's. The base never failed that, so it passed as an accepted new bug.

**Fix.** It is judged by its plan on its first build, shrunk or not, or by the one that was blamed against this very base. A finding that was reported on the base is not accepted without blame.

**Cost.** First plans go stale more often, and the failures are then compared instead.

**Test.** `a_plain_hunt_of_a_change_does_not_make_an_ignored_finding_excuse_its_twin`, in `reprise/cli/tests/driver/excuses.rs`.

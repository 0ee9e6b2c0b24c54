# A failed gate passed when it was run again

**Found by** the outside check of the changes to verdicts, at 952468a7.

**How it showed.** A change made an ignored bug 12 times likelier. The gate failed, and the same command then passed.

**Cause.** `--ignore` of a blamed finding accepts it, and the first run had recorded the blame.

**Fix.** Blame counts only if it was given while the finding was not ignored.

**Cost.** To accept such a change, its author runs the gate once without `--ignore`.

**Test.** `running_a_failed_gate_again_does_not_accept_the_bug`, in `reprise/cli/tests/driver/excuses.rs`.

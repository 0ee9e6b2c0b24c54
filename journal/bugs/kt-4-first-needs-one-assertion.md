# `hunt --first` passed with assertions that were never hit

**Found by** the outside reading of the project's own records.

**How it showed.** One hit assertion excused all the others.

**Cause.** [An exception](../unreached-assertions.md) was made for a program that holds several workloads.

**Fix.** The exception is deleted.

**Cost.** Such a program's description must list the other workloads' assertions in `may_not_reach`, as it already had to without `--first`. Two of the cases that we were given need that line.

**Test.** `a_search_for_the_first_failure_must_hit_every_assertion_too`.

# `explain` lost the source line of a repeated stall

**Found by** the suite: `a_race_shrinks_to_its_line_and_only_a_true_fix_is_verified` failed now and then.

**How it showed.** The story had only `thread guest … at … ×8`. That test hunts with fresh seeds, and most of its plans shrink to one stall.

**Cause.** The list of faults counts alike effects, and masks each word that has a digit, such as `plain.c:34`. The steps give the first of them in full, but its weight falls with their number. From about eight on it was too light to be shown.

**Fix.** If a fault's effect has masked words, its first example is shown whenever there is room. That covers preemptions and nodes' names too.

**Cost, and what is left.** A step more for each such kind of effect. A run in which over ten faults fire is told as before, since the examples would crowd out the faults' beginnings.

**Test.** `explain_gives_the_line_of_a_stall_however_often_it_is_repeated`, in `reprise/cli/tests/executables/races.rs`.

# history-2: prefix after restart

**Found by** the outside check of the tester's clients.

**How it showed.** After a restart, lines such as `recovering... history: 1 read x` were dropped, and a lost write passed.

**Cause.** Only the trial run looked for stray lines. It also took a line for a copy if the same words had ever been recorded, which is nearly always so for `1 ok`.

**Fix.** Every run looks, and is `unsupported` if it has one. A copy must stand beside its original, or at the same place in a log of all the session's lines. Each run now keeps the text of its history once more. Flushing is still judged only in the trial, since faults make calls fail in no time.

**Test.** `a_line_that_no_check_would_see_is_no_pass_after_a_fault_either`.

# KT-46, 49 and 52: runs of executables that have no verdict

**Found by** a reading of the project's own records. All three are open. Each ends as `unsupported`, so a hunt neither passes nor blames. The remedies below were only reasoned about, and none was built.

| Bug | Cause | Remedy | Why not |
|---|---|---|---|
| KT-46: a loop that another thread would end is never left. | Its turns are not counted, so no other thread runs. | Switch threads after some CPU time. | The place of the switch would differ between machines, and runs would not replay. |
| | | Put a trap where no jump fits. | Every short hot loop would take a signal at each turn, as in [review-476](review-476-loops-trap-at-each-turn.md). It does nothing for generated code. |
| KT-49: a real crash just after a refused call is not blamed. | A program may crash because it never expected the refusal. | Blame it. | That was [executables-20](executables-20-missing-calls-get-wrong-verdicts.md). |
| | | Run again, and pretend that the call succeeded. | A made-up descriptor or an unfilled buffer crashes correct programs too. Only emulating the call tells. |
| KT-52: an idle program with no client is not passed. | It polls a flag, or counts its turns, just as a stuck one does. | Pass it. | That brings back the false passes of [hangs by evidence](../hangs-by-evidence.md). |
| | | Send SIGTERM, and pass it if it leaves its loop. | `while (!ready && !stop);` leaves too, though it was stuck. |

**Tests,** which are expected to fail: `known_issue_a_loop_with_no_room_for_a_jump_cannot_be_ended_by_another_thread`, `known_issue_a_crash_just_after_an_unrelated_refusal_is_only_unsupported` and `known_issue_a_lone_thread_that_polls_for_sigterm_is_unsupported`.

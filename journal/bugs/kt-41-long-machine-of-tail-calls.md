# KT-41: a long machine of tail calls is called a hang

**Found by** a reading of the project's own records.

**How it showed.** A correct one that needs 9 billion turns was a `program_hang`.

**Cause.** Only the states that it had passed were searched for a way out.

**Fix.** The data that its instructions refer to are searched for pointers to further states. If one leads out, the loop goes on as any long computation does.

**Rejected.** Without the rule, endless rings of pointers and of `longjmp` would only be `unsupported`.

**Left.** It is still no proof: the last state's address may be computed, or lie in another file or over 4 KiB into a table.

**Test.** `a_long_machine_of_tail_calls_that_has_a_last_state_is_no_hang`. For what is left, `a_long_machine_of_tail_calls_is_no_hang_although_its_last_state_is_computed`.

**Later.** [Doubted failures](../doubted-failures.md) tells how what was left here was ended.

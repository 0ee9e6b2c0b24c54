# history-5: fatal error is no panic

**Found by** the outside check of the tester's clients.

**How it showed.** A C program that printed `fatal error: stale lock file` and exited was a `program_panic`.

**Cause.** Those words alone were taken for Go's.

**Fix.** Go's stacks must follow. `panic: ` is left as it was, since a program that prints it reports a panic in any language. Under `GOTRACEBACK=none`, a fatal error with no stacks is now only an exit with an error.

**Test.** `a_fatal_error_is_a_panic_only_with_the_stacks_of_go`.

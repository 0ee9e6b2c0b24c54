# exec2-5: errors counted as replies for a client that closes late

**Found by** the second outside check of executables.

**How it showed.** A server that only said `-LOADING` passed if its client held each connection for 1.5 s.

**Cause.** A short answer that is judged over a second late waited for more input on its connection. A close lost it, so the trial run saw no answers.

**Fix.** It waits for the reader's next input from that machine, on any connection. Also, PostgreSQL's byte about encryption is no longer an answer.

**Left.** An error that follows other messages in one reply still counts, as in the extended protocol of PostgreSQL.

**Cost.** A look-up for each read. That was not measured.

**Test.** `errors_are_no_replies_for_a_client_that_closes_late`, `postgresqls_word_on_encryption_is_no_answer`.

# history-4: redis status is nil

**Found by** the outside check of the tester's clients.

**How it showed.** `+OK` or `:777` for a GET, and `$-1` for a SET, passed.

**Cause.** The parser made zero of every status, integer and null, and did not know the request.

**Fix.** Each value is judged by its request: `+OK` for SET, a bulk string or null for GET, and two such results for EXEC. An aborted EXEC, which was read as nil, has an unknown outcome.

**Test.** `a_reply_of_the_wrong_type_is_found`.

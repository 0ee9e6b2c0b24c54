# Putting aside the crashes inside a dependency

redb ended four of the first five hunts of a tokio ledger, under four symptoms. Each had to be ignored by itself, after a hunt had shown it.

| Option | Result |
|---|---|
| Patterns in `[report] ignore` | Every reader of that list compares symptoms exactly, and a Go panic's symptom does not name its place. |
| Drop such crashes, as `may_exit_with` drops exits | Nothing would be counted or replayed. |
| **Give them one symptom, and add that to the profile's list** | Chosen. Counting, listing and replaying are those of any ignored symptom. |

Only the innermost frame that is not the runtime's decides. With any frame, a crash in a callback that the dependency calls would be hidden.
A logger that panics for its caller is therefore not seen through, and such a crash is still reported.

A dependency that has damaged its file crashes at every start, so the run then fails `liveness` too. That would end the search as before, so the first crash stands for the run's later exits and stalls.

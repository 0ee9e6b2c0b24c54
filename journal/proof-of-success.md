# A pass of executables needs proof of success

Five known false passes had one cause: the checks passed whatever they did not recognise as a failure. Each earlier fix had taught them one more pattern.

| What passed | The pattern that it slipped past | What is demanded now |
|---|---|---|
| A hang in some stops | Only a stop in which every thread waited for another counted, or a program that never stopped. | Each stop ends within `kill_after`. |
| A tool that polls for ever | A tool had failed if it got no input for 2 s, and a step had to fail five times. | Each step that began succeeds in some run. |
| An exception that a program logs in its own words before it exits | The words of eight runtimes | A node's error status is listed, or its disk has failed. |
| A server that gives only errors | The errors of HTTP, Redis, PostgreSQL and MySQL, and six words | An assertion after a reply, or a `ready_check` |
| A table that is never read back | More than 8 words in one place of a key were IDs, or 32 if they were common. | A word that recurs in two trial runs is a name. |

## Stops

A server may rightly wait for its clients, as PostgreSQL does, so a stop with a client could not be judged. The clients' connections are now closed half way to SIGKILL.
The default faults last 15 s and `kill_after` is 30 s, so the second half is nearly always free of faults. If it is not, or if the node was paused, the old rule holds: some stop must succeed.

A node that is stopping is no longer sent the signal again, as no supervisor does. A shell ran its 20-second handler once for each, and was called hung.

That old rule let a hang pass whenever it needed a fault, or a pause cost the node one of its looks. So SIGKILL is now put off until the stop can be judged.
We had first rejected that, since a long run with constant faults would never kill a node. But only a node that still has not stopped is concerned, crashes kill it all the same, and it is a finding if it goes on so.
The setting `await_stops` does this. The default profile turns it on, and a plan that does not name it is killed on time as before.

## Exits

A node's exit is reported only if its run shows nothing else. At once, it would have renamed every `failed_start`, which says more, and users' declarations name those.
For the same reason the last lines still name a `failed_start`, and a Python traceback still turns status 1 into a `program_panic`. Neither can make a run pass any more.

The cost is that a server which exits on purpose needs one line, which its finding prints. No rule can tell such an exit from a crash: the status and the log may be the same.

## Recovery

An SDK reports an assertion once in each process, so a client has to be started again to prove anything. It was not written for that, and may fail for it.

| Option | Result |
|---|---|
| Restart clients in the middle of the calm | A client that expects an empty database would be blamed, and the second half of the calm would go unjudged. |
| Demand every assertion that held without faults | One that holds only on an empty database would be a false alarm. |
| **Restart them after all else, judge nothing more, and ask only those that could answer in the trial run** | Chosen. A singleton was already run again in this way. |

A lack of input still fails a run, since a client that is stuck on an old connection would be cured by its restart. An assertion counts only if its own session has had input.

We first deleted the recognition of errors altogether. A test then showed a new false pass: its client reaches its assertion after any reply, and its server gives only HTTP 503.
So the start of a session's latest reply is still read, but it can only reject a proof, and never be one. The timers and the rules for pieces of replies are gone.

### Errors that reprise does not know

A client that reached an assertion after an error of any other protocol still proved recovery. Two such clients are ordinary: one marks its error path as reachable, and one asserts "an error, or the right value" before its `sometimes` for a success.

| Option | Result |
|---|---|
| Accept only an assertion that the description names | Sound, but every existing workload would stop passing. |
| Demand every assertion of the trial's end | A rare `sometimes` would lengthen every run, and one that depends on the data would leave it undecided. |
| Garble replies in the trial, and see whether the client notices | It shows that a client rejects garbage, and not that it rejects a well-formed error. |
| **Demand one of the trial's assertions, a `sometimes` if there was one, after a reply that begins like the trial's** | Chosen. Any other proof leaves the run `unsupported`, so a wrong guess blames nobody. |

### Errors that begin like answers

That compared only three words, or which of four bytes were zero. So `{"result":null,"code":14}`, a binary status and anything under TLS still passed.

| Option | Result |
|---|---|
| An `always` proves nothing, since it holds after errors too | Sound for that kind, but it refuses most clients that check a reply and then assert. A `sometimes` may follow any reply too. |
| Demand a reply that the trial had, byte for byte | Any counter or ID leaves a run undecided. |
| **Compare the whole reply, where two trial runs with different luck agree** | Chosen. The second run tells a cluster's random ID from a status. It is made only if an assertion is a proof. |

A term that goes from 1 to 2 cannot be told from a status that does. Before an `always` that is a doubt. Before a `sometimes` the client has judged the reply, so only a number of another kind is: otherwise every election would leave an etcd-like run undecided.
A byte of a binary counter is zero throughout a trial, and later is not: a correct server of numbers was doubted in 7 of 74 seeds. So a byte that only rose may hold anything, as may the next of the zeros that pad it. None of 149 seeds was doubted then. A status between such zeros and a counter would be missed.
Encrypted replies cannot be decided at all, so such a hunt names `recovery` as untested and does not pass.

## Keys

The second trial run is made only if the first one's keys could be of several families. A random word that recurs by chance becomes a family, which can only keep a hunt from passing.
Counters recur too, so a hexadecimal word is a number if one beside it begins with a digit.

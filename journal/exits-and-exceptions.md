# A client's exit and an uncaught exception are findings

A Python client's `assert` failed after each restart of its server. The client was restarted in silence, and the hunt passed. Now six seeds of six fail.

**Clients.** Any status but 0 is a finding, which needs no knowledge of the language. `may_fail` is for a command that relies on being run again.

**Nodes.** A node may exit on purpose, as when it loses a lease, so its status says nothing. An uncaught exception is treated as a panic is, with the
same one excuse: a disk call of that process has failed.

| How to tell that an exception was not caught | Result |
|---|---|
| Any stack trace | Servers log the traces of exceptions that they handle. |
| A trace, and then an exit with an error | It misses threads and children, and blames a program that logs a trace and exits on purpose. |
| A hook injected through the environment | It changes the program, and `python -I` ignores it. |
| **The runtime's own words** | Chosen. Java, Node and Python's threads print some that no logger does. |

Python's main thread has no such words, and its process lives on if another thread does. But the interpreter prints an uncaught exception from C, so
`PyErr_Display` or `PyErr_Print` is on the native stack. That covers forked children too. A program's own `sys.excepthook` may have neither, so a
traceback from the outermost frame, followed at once by status 1, also counts.

Python 3.11, Node 20 and Java 17 were run. The words of .NET and Deno were not checked against those runtimes. A later check with real programs added what had been missed:
asyncio's callbacks and protocols, Ruby's messages of several lines, and PHP 8.2 without a log.

**One rule: an exception counts if the program's own code did not catch it.** Two cases broke it.
- A script that catches an exception at its top level, logs it and exits with 1 prints what one with a hook does. But a hook runs after the script has ended, so `PyEval_EvalCode` has left the native stack.
  A traceback that is printed under that frame was caught.
- `socketserver` is a last resort as `threading` is, and as Go's `net/http` is for a panic, so its report counts. The errors of a connection do not: Python's own `http.server` lets
  those through, and every fault causes them.

**A logging thread.** That test looked at the printing thread's stack, which for a `QueueListener` never has `PyEval_EvalCode`, so a caught exception was blamed.
It now looks at the main thread's whole stack, and wants evidence for an uncaught exception, where it wanted evidence against: the script has ended, `Py_Exit` is not on the stack,
and the traceback begins in the script that the arguments name. The last is for `-m`, whose `sys.exit` returns from `main` as an exception does.

**A framework that catches and logs.** No tool can decide this in general. Take two Flask servers whose handlers end in `raise RuntimeError("no quorum")`. One author means it, to answer 500,
and the other forgot a retry. The code, the output and the replies are the same, and only the intent differs.

| Rule | Result |
|---|---|
| Every logged trace fails | Any server that logs a lost connection fails. |
| Every exception that a library caught fails | The deliberate 500 fails, and so does a database driver's error under a partition. |
| Each framework's banner | A list without end, with the same false alarms. |
| **A library caught it, it passed through the program's code, and its type means a mistake** | Chosen. A Python traceback begins at the frame that caught it, so this needs no banner. |

Java's and Node's traces hold the whole stack at the throw, and say nothing of who caught them. Those, and Python's other types, are counted by type and place in reference seeds and short runs,
and the summary lists them. `expected_exceptions` supplies the intent: with it, every other type fails.

**What remains** is in [KT-15](bugs/kt-15-death-logged-to-a-file.md).

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

A client is the test, so a failed `assert` or any other exit with an error is a finding. One that exits with status 0 has finished, so a
client can also be a set-up command. If a client is meant to fail and be run again, as a command may be until the servers listen, give it
`may_fail = true`. A node may exit with any status, and is started again, as by a supervisor. A child process's exit status is left to its parent.

An exception counts if the language's runtime reports it as uncaught, in any thread, task or child process of a node or a client. reprise knows the
reports of Python, Java, Node, Ruby, .NET, Deno and PHP, on standard output or standard error.
What a request's handler lets through to Python's `socketserver` counts, unless it is the error of a connection.
A panic, an uncaught exception or an abort is not a finding after one of the node's own disk calls has failed, since stopping is then right.

An exception that is caught and logged may be correct, so the hunt's summary lists it by type and place, under `logged`. It is a finding in two cases:

- Python code let a programming error through to a library, such as a web framework. Those are `AssertionError`, `AttributeError`, `IndexError`, `KeyError`,
  `NameError`, `RecursionError`, `TypeError`, `UnboundLocalError` and `ZeroDivisionError`.
- The file has a list such as `expected_exceptions = ["TimeoutError", "java.io.IOException"]`, and its type is not on it. The list may be empty.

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

**What remains.** A script that catches an exception at its top level, prints the traceback and exits with 1 looks the same as one with a hook. A node whose own
handler of uncaught exceptions writes to a file, or in its own format, looks like one that exits on purpose. An exception that a server's framework catches for a request,
as Python's `socketserver` does, is no finding.

# Explaining what the servers did

## The problem

An explanation of the tokio ledger's stale read listed eight events, each a client that received `HTTP/1.1 200 OK\r\ncontent-type: ...`. It named the two clients as the guilty machines, called the read a "lost or repeated transfer", and its list of calls ended before the wrong one.

There were three causes. Client programs run on machines, so the report weighed them as nodes and their evidence filled the screen. Each write was described without what came before it. And the ledger's check had one name for every wrong balance.

## Where to decode

| Option | Result |
|---|---|
| Describe each write by itself | A response cannot name its request, and HTTP/2's headers refer to a table that earlier frames built. |
| Decode in the driver | It would need every byte and a connection's ID in the trace, and filters leave events out. |
| **Decode in the build, in traced runs, as each write is sent** | Chosen. An arrival takes the words of the writes that it holds, and compares their bytes, so that it never shows another write's words. |

`httparse` reads HTTP/1, and `prost` the fields of Protocol Buffers. `httlib-hpack` was tried first for HTTP/2's headers, since it has no dependencies. It panicked on the first block with one damaged byte, so `loona-hpack` replaced it. The tests damage every byte of every sample in three ways.

## Naming a stale read

A wrong balance is `stale read` if the account once held it, and its last read is right. Either sign alone misleads. A lost transfer also leaves an earlier balance, and a transfer that counts twice for a moment also ends right.

## Host names

Plans, checks and users' own text all contain words like `n1`. Replacing those everywhere would alter a key or a log line, so only the words that the report itself writes are renamed, and a legend gives the numbers.

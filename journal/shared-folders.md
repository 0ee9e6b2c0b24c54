# A shared folder lies on one node's disk

Four of ten public harnesses share folders between containers. etcd's final check reads each member's log, and Cardano's nodes talk to a tracer's Unix socket. reprise gave each machine a copy, which let a broken server pass, and later refused such files.

## What a power loss should do

Under Docker all containers have one page cache, so no container loses power alone. But the folder that etcd's checker reads is the member's data directory, and its syncs are what we want to test.

| Option | Result |
|---|---|
| Storage of its own, which no fault reaches | Like Docker, and simple. But mounting a data directory in a checker would silently switch off every test of durability. |
| One node's disk, for everybody's writes | A client that stays up would lose its writes to another machine's power loss, which is a false alarm. |
| Each change remembers its author, and is lost with that machine | The truest, but every machine needs a second drive, with its own crash points, syncs and traces. |
| **One node's disk, and the others' changes are durable at once** | Chosen. The keeper has every fault of an ordinary disk, and nobody else can lose anything. |

That leaves the other nodes that write to the folder untested, so each run picks its keeper from among them. Filecoin's harness mounts every node's directory on every node, and each is then tested in a share of the runs. Learning the real writer from the trial run would do better there, and is not built.

A folder within another is a folder of its own, with its own keeper, since different machines may mount the two.

## Sockets, locks and mappings

A kernel cannot wake another machine's threads, but a connection of the simulator's can. So a Unix socket between machines is such a connection, which is made at once and which faults of the network pass by.
Locks needed no waking: a thread that waits for another machine's lock looks again every 2 ms. A kernel's locks end with it, so a crash frees them with no further code.

A mapping is a copy of its file. One machine runs at a time and writes its stores back before it stops, so a kernel only has to read, at the start of each event, the bytes that others have changed. Refusing mappings would have been no shorter.

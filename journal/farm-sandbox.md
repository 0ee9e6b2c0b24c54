# Confining an uploaded build

A worker runs whatever a user uploads. Its machine may be a container with one executable in it, or
a Slurm node on which we are an ordinary user, so the sandbox can count on neither root, user
namespaces, Landlock nor any other program.

## Options

- **Namespaces, or bubblewrap.** The usual answer, but many clusters turn user namespaces off, and
  the default container profiles forbid them. Not built.
- **Landlock for files, seccomp for the rest.** It would have let a build go on reading `/proc/self`.
  But machines without Landlock need the next option anyway, and two mechanisms would mean that the
  weaker one is the less tested. Not built.
- **A seccomp allow list with no call that takes a path.** Chosen. A build is one static executable
  that talks over a socket it is handed, so it needs 38 calls, and none of them names a file or a socket.

## What stood in the way

A build opened three files. `/dev/null` is now handed to it already open. Its resident size comes from
`getrusage` when `/proc` is out of reach. And the watchdog read `/proc` to tell a deadlocked thread from a
starved one; now it signals the thread, whose handler sees whether it interrupted a wait on a lock.

The filter must be installed before the launcher becomes the build, so it has to allow one `execveat`.
It cannot read a path, but it can insist on the path's address, which is randomised. A wrong guess kills.

Our filter fails a call instead of killing. The kernel takes the harshest verdict of all filters, so a
kill would have overridden the build's own trap, and a leak would have lost its line number.

Limits alone do not bound memory: shared anonymous pages stay allocated while any page of their block is
mapped, so they are refused. Nor do they bound threads well, since the kernel counts those by user.
The limit is 1,024 above the machine's count, and the driver looks every 100 ms and ends a build that has
more than two.

## A wrong guess

I left `PATH` out of a confined build's environment. The test that runs every leak and death inside and
outside the sandbox then failed: one leak counts the variables. Leaving it out on both sides made the
runner miss that leak, because the processes that it compares then both had a count that crashes. The variable
is now always there, and empty unless an emulator has to be found.

## What it does not do

It does not hide the processor, the kernel's version or the time of day, and it is only as good as the
kernel's handling of those 38 calls. The driver reads a build's symbol table itself, outside the sandbox.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

A build runs under a seccomp filter that lets it open no file, make no socket and start no process. It has no capabilities, and runs as
`nobody` if the worker is root. A worker that cannot confine a build refuses to start. Only a separate process with no token reads a build's answers, and a coordinator never parses a profile.

The farm trusts its workers' results. It stores only hashes of tokens, and refuses a revoked token within 2 seconds.

| Limit | Beyond it |
|---|---|
| 300 s for a run, and 4 GiB of address space for a process | The seed is tried three times, on different workers if there are any, or nine times if its workers die. It then gets an `unsupported` result, which is no pass. Eight of those before any other result end the campaign with an error. |
| 4 GiB in use, for a build of executables, which may reserve any amount | It is ended. That is checked ten times a second, so give workers a memory limit of their own, as the systemd unit does. |
| Using the processor after answering | The build is ended. |
| 32 KiB for a symptom, and 100 levels of nesting in a plan | The symptom is cut short, and the plan is not kept. |
| 16,384 connections to a coordinator | It closes the oldest of the address that has most without a token or, if those are under a quarter of all, of the token that has most. |
| 256 MiB of unread answers, unless there is only one | It closes a connection of the token that has left most unread. |

A coordinator's copies of corpora take at most 48 MiB each, and 320 MiB together.

- All workers and users share one corpus for each system and profile; the farm keeps 1 GiB of the latest, and about 4,000 at most. `--corpus DIR` uploads yours first, and saves the farm's afterwards.

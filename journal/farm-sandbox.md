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

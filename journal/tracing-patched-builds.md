# Tracing a patched compilation

## The problem
`--patch` compiles a copy of the tree. A build script or a macro can still reach the real one, by an absolute path or through git, and the build then has half a patch
([review-174](bugs/review-174-build-script-reads-the-real-tree.md)). That is a false pass. The guard was inotify on the originals, then Landlock, and up to three compilations.
It could not say who had opened a file, did not see `stat`, did not bind macros, and refused a harmless `git diff` ([review-266](bugs/review-tester-266-harmless-script-refused.md)).

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Make the copy a repository, and call an absolute path a limit | Less strict than what it replaces. |
| A mount namespace with the patched files at the real paths | Containers and several distributions refuse user namespaces. A daemon that starts inside keeps the planted bug. |
| seccomp's user notification | Stops only at the calls that matter, but a daemon keeps the filter, and cannot open a file once the listener has gone. A process can have only one listener above it. |
| A preloaded library | Needs C, and misses static programs. |
| `ptrace` of cargo's descendants | Stops twice at every system call, and cannot run under another tracer. |

## What was built
The tracer lists each path that a process of the compilation opens, lists or asks about. One rule judges the list: the build is refused if a use of the real tree
would have had another result in the copy. Cargo and rustup are not stopped, since they look around for workspaces and list their inputs anyway.

Git was the ordinary way to reach the real tree, and `git status` asks about every file. So the copy is now a linked working tree with its own `HEAD` and index.

Work that a running daemon does is out of sight. So a patched build uses no `rustc-wrapper`, and gives sccache a port of its own. That was not tried with a real sccache.
For other daemons, see [KT-28](bugs/kt-28-daemon-reads-the-original.md).

Three expected failures became ordinary tests: the macro that reads both files, the script that asks whether a file exists, and `git diff`.

## What went wrong
- The first version took only `getdents` for a listing. An existing test opens a folder and reads nothing, and inotify had counted that. `opendir` now counts.
- `nix` has safe wrappers, but its types cannot hold a real-time signal, so a tracee that got one would wait for ever. Three calls of `libc` replace it, and a test sends signal 40.

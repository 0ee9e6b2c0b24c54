# Patches, zoos and bases of executables

## The problem

`--patch` and `zoo` refused `--system`, so a team could not measure its own tests. And each new base of the tokio ledger compiled all its dependencies again, for about seven core-minutes.

A description's `build` is any shell command. It may miss an edit, as a Makefile without header dependencies does, or take a program from the real tree. Either would test another program than the user asked for.

## What the copy keeps

| Option | Verdict |
|---|---|
| Everything, and rewrite only the files that differ | Fastest, but `test -e store \|\| cc ...` then runs the last patch's program. A test does just that. |
| Nothing | Right, and each patch costs a whole compilation. |
| Only folders with a `CACHEDIR.TAG`, with a new date on every source | Chosen, for bases too. Cargo marks its `target` so, and compiles only the local crates again. Go's cache is elsewhere and goes by contents. |
| As that, but first copy the real tree's `target` | It would spare the first compilation. But a real `target` can be tens of gigabytes, and hard links are unsafe, since cargo writes its fingerprints in place. |

If the patched sources are the same as last time, the copy is left alone.

## Files that git ignores

Copying them all would bring stale outputs, and a CMake folder that still points at the real tree. Copying none breaks a build that needs a local configuration. So the build runs without them. Only if it fails does it get those that the trace shows it looked for.

## A wrong guess

The copy first lay in the state directory. It has links to the repository's neighbours, so that `../library` is found, and the workflow uploads that directory. An upload would have followed them over the whole machine. It now lies beside the bases, in the user's cache.

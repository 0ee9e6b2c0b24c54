# Hooks in executables

## The problem

`buggify!` and `sometimes!` compiled in any Rust program, and did nothing under `--system`. A `buggify!` that guarded a panic passed 391 runs, until a mark in the program made such a hunt exit with 2. `always!` and `margin!` needed a `Host`.
So a team with an ordinary service had none of what makes handlers cheap to search.

## How a hook reaches the simulator

| Option | Verdict |
|---|---|
| Records in the file of Antithesis's SDKs | They are read after the fact. A probe is counted when the handler ends, so a kill cannot fall at it, and nothing can answer a `buggify!`. Any record also makes the trial run wait for `setup_complete`. |
| A library that the program loads with `dlopen` | It rules out static programs and Go without cgo. |
| A system call with a number that Linux never uses | Chosen. Every language can make it, the rewriter already catches it, and the kernel has the host at hand. It calls `probe`, `buggify` and `margin` there, just as a handler does, so the search, the shrinker and the reports needed no change. |

## How it is switched off

None of these was timed. They differ in what is left in a production program.

| Option | Verdict |
|---|---|
| A byte or a no-op that the loader patches | The tested program is the shipped one, and nobody can forget a flag. But each site leaves a branch and its unusual code in production, which breaks the rule that buggify is compiled out. |
| A variable that reprise sets for the `build` command, read by `option_env!` | It needs no flag either. But it silently replaces `target/release/NAME` with a program that has hooks, for every existing description, and does nothing for an image that is built elsewhere. |
| The feature `simulation`, which handlers already use | Chosen. Forgetting it is safe, since the mark is then in the program, and the hunt exits with 2 and names the flag. |

Go has no macros, and build tags would need two files. So its file reads `/proc/version` once. Trying the call itself would be simpler, but a seccomp filter that kills on unknown calls would then kill production programs.

`always!` stays an assertion in production, with or without a host. One name with two meanings would be a trap. `HAS_HOOKS` is for conditions that cost too much.

## How sites are listed

A hunt must list the sites that it never reached. Scanning the files for marked strings would find them without a run, but Go cannot join strings at compile time inside a function, and an image holds programs that never start.
So each program declares its hooks as it starts, through the same call, and the trial run collects them. That run now also starts later versions and operators' tools, if the system has any hook. A hook that is first seen after a fault keeps the hunt from passing.

An unreached hook is listed, as a handler's is, and at first never kept a hunt from passing. A second reader showed the false pass: a workload whose only checks are `always!`, and which never gets to them. Requiring every `always!`, as for the SDKs, would fail each short hunt of a server with invariants on rare paths. So only those that no node has are required.

In C, the linker gathers the sites in a section. C++ cannot, since a static in an inline function conflicts with the section's other contents, so there a template's static member declares each.

# The build of a commit

## The problem

`hunt --base REV` compiled the revision for each gate. That had two costs.

- **A wrong answer.** A bug that came with an installed package, or with a merged edit to another repository, was in the base too, since the base was compiled with today's files. The gate called it `inherited`, and passed. A test in `revisions.rs` pinned that.
- **Time.** A CI runner compiled main again for each pull request, although the farm had that build: about seven core-minutes for a tokio service.

## The decision

A commit's first build stands for it. It is looked for in this order.

1. The farm's: a branch's first build of the commit, and else the first that a gate compiled.
2. The state directory's.
3. A traced compilation, which is then stored in both.

## What was considered

| Option | Why not |
|---|---|
| Trust every build of a clean checkout | It makes a new wrong answer. An engineer edits a path dependency, hunts, edits the repository, and runs the gate. The first hunt's build has the outside edit, and would be the base. The traced compilation refuses that case. |
| Store only traced compilations | A hunt of main before the installation is the usual witness, and would be thrown away. |
| Trace the working tree's own compilation | An incremental compilation skips steps, and a step that is not repeated cannot be traced. |
| Trust a build if `CI` is set | A job that checks out another repository's pull request beside this one has the outside edit too. |

So a working tree's build is stored, but is used only after one traced compilation of the commit has been accepted. That compilation's own result is dropped. A tree with an untracked file that the build did not write stores nothing, since a compiler may pick that file up.

A system of executables is named after its program, so two descriptions in one commit often share a name. A build therefore stands for a commit only for its own description's path.

A farm does not check. Its build of a branch's commit is nearly always CI's, and checking would cost each base a compilation on a runner. It has one guard: if the checkout is the base commit itself, and the farm's build equals the head, the change can only be outside the repository, so the commit is compiled.

## What is left

If the bad package was installed before the commit was ever built, every build of the commit has the bug, and the receipt is true. The README lists that.

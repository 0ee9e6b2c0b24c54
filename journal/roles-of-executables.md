# An executable's roles come from its log or from a status command

Faults, triggers, two specialists and `explain` already worked with roles, but executables had none. So only `System::has_role` was missing.

| Question | Chosen | Not chosen |
|---|---|---|
| Patterns | Text with `*` and `\|`. Log lines are full of brackets and dots. | A regular expression. The usual crates keep caches between searches, which a run must not do, and compiling for each run would be paid by every short run. |
| Losing a role | By a second pattern, by the end of the process or, with no such pattern, by another node's gain. | Always demanding the pattern: many servers log only a promotion. |
| Where `status` runs | Beside the node's process, as `docker exec` does. | On a machine of its own, which takes one of the 16 and cannot see a leader that is cut off. |

The status command's output has its own stream, so that a failing one prints no last words for the node.
A mistyped pattern would make every aimed fault strike nothing, in silence. So a build is refused if no node had any role in the trial run.

# Input that is not acted on never ends in a pass

Three broken programs passed their hunts. One guarded a panic with `buggify!`, which compiles to `false` outside handlers. One had a checker that read a folder which it shared with
its server, and got an empty copy after a note. The third printed UndefinedBehaviorSanitizer's report and lived on. An `always` that is never reached passed too, if its SDK had no catalog.

## The whole kind

We read every key of a description and of a compose file, and every kind of report, for a path that drops it.

| Input | What happened | Now |
|---|---|---|
| Limits, `deploy`, `stop_grace_period`, several networks, `nocopy`, external volumes, optional or unknowable dependencies | A note | No pass |
| A volume's `subpath`, and the size of a `tmpfs` | Nothing | No pass |
| A folder that services share | A note. A link to it, or a folder within it, gave none. | Refused, as a named volume was |
| A node's `healthcheck` for which no service waits | A note | It is the `ready_check`. |
| `upgrades` of a client, and seven keys of a step's command | Nothing | No pass |
| A test command outside a template, or on a machine that sets up or runs last | Nothing | No pass |
| `buggify!`, `ANTITHESIS_FAULT_CONTROL`, unknown SDK records | Nothing | No pass |
| An SDK that declares no assertion | Nothing | No pass, until `must_reach` lists them |
| A history in a log file | Nothing, if another machine printed one | No pass |
| A sanitizer's report, also under `log_path` | Nothing | A finding |

`restart` lost its note, since a node that a fault kills must be started again whatever it says. A service outside the active profiles, a missing folder and an unset variable
in an `env_file` keep theirs, since Docker does the same with them. `sometimes!`, `margin!`, guidance and `send_event` only steer a search, and decide no verdict.

## Options

| Option | Result |
|---|---|
| Refuse the description | A file with a `mem_limit` could no longer be hunted or replayed at all. It suits only a shared folder, without which a failure means nothing either. |
| Make every run `unsupported` | Each seed would be a failure to group, and none would count as checked. |
| **Every run names the input among its statistics** | Chosen. Farms and short runs already sum those, so one rule in the verdict covers them all, and input that only a fault brings to light too. |

A production build had no trace of `buggify!`. The macro now leaves a 23-byte `#[used]` string, which survives LTO and stripping. A real host's sites do not fire either,
so chainkv's own examples needed the exemption.

An SDK's list cannot be read from a program in general: Go's, Java's and Python's come from separate tools. But every SDK names its language as it starts, and declarations are
records with `hit` false, so the run without faults shows which SDK has no list. Rust's and Java's start only at their first call, so the build's files are searched for those two.

# Stories in files, and `reprise test`

## The problem

Stories existed only as Rust, and only for handlers. A team in another language had to write a plan in JSON, with a workload and a luck. `replay` took one plan, so a folder of regressions needed `cargo test`.

## The format

| Option | Verdict |
|---|---|
| TOML, as `steps = [{ wait = "2s" }, { crash = "leader" }]` | It needs no parser, but half of each line is punctuation. |
| Plans with friendlier defaults | A plan gives each fault a start and a length, so inserting a wait means editing all later times. It cannot wait for a leader. |
| One step to a line, with a shell's quoting | Chosen. Each step calls the method of `Story` with its name, so both forms are one mechanism, and a test compares them. |

Of 23 ways in which editors save a sample story, 19 gave the same plan. The other four are refused with their line: colour codes, a zero byte, bare carriage returns and an empty file.

## Waiting for a leader

`until` reads a node's status, and executables have none. Adding their roles to it would have changed what the search takes for a new state, and when chainkv's live stories halt. So a story asks the run for a role directly.

## One command

A saved plan must be run under several lucks, since any edit shifts the schedule. That is not what `replay` promises, so the command is `reprise test`. `replay` hands a folder or a story over to it, and says so.

## What a test must have reached

A hunt does not pass if an assertion was never reached, but `reprise test` and `Simulation` did. Both now ask the code that a hunt asks (`untested.rs`).

| Rule | Verdict |
|---|---|
| Every test reaches all that a hunt must | Chosen for a range of seeds. A story of a partition would fail for lack of an assertion that only a restart reaches. |
| **A story or a saved plan reaches at least one** | Chosen for those. The proof of recovery already demands the assertions that end a run without faults, and `reaches` names any other. |

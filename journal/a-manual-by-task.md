# A manual by task

## The problem

[The shorter manual](a-shorter-manual.md) had limits on words. They removed examples and reasons, and kept every exception. Known issues became 79% of the README, as table rows of a few words each. A new user could not understand the pages on the gate, `verify` or branches, because each mixed what to type with every rule behind it.

## The options

| Option | Outcome |
|---|---|
| Expand the old pages in place | Not tried. The guide had 3,600 words on a dozen subjects, and a reader with one task would have had to pass more of them. |
| Move every page into `start/`, `how-to/`, `concepts/` and `reference/` | Done in part. Error messages, `reprise init`, the release archive and tests name pages under `docs/reprise` and `docs/chainkv`, so those keep their paths. Tasks and concepts got the new folders. |
| Take the outputs from the ledger example | Not done. Its runs cost about a core-second, and it takes minutes to compile. |
| Take them from a server of 60 lines in Python | Chosen. It needs no compiler, has one bug that fits in a sentence, and goes the way that most users will, as an executable. |

Known issues have a page with a cause, a workaround and a test for each. Two tests keep it true: every test that it names must exist, and every `known_issue_` test must be on it. Nothing checks the prose, or that the outputs are still current.

## What running the commands showed

The outputs were made on a busy machine, on up to eight cores, once each.

| Command | Core-seconds | Outcome |
|---|--:|---|
| The first hunt, with `--first` | 61 | It found the missing sync. |
| `verify` of a sync before the write | About 30 | `not_fixed`, though the original plan passed. |
| `verify` of the right fix | Over 530 | It was stopped in its fresh seeds, with 19 minutes to go, and resumed with `--seeds 32`. The page says so. |
| A harmless gate with `--seconds 20`, and that bug on main | 788 | `inherited`. It took 145 s, most of it comparing. |
| A gate of a change that removes the sync, on a farm | 378 | `introduced` |
| A gate of a change that crashes at every restart | 1,109 | **`undecided`:** of 2,048 variations none failed, although 139 of 266 runs had. The shrinker had moved the kill into the first boot, and each variation moved it out again. That has since been fixed. |

The first server called its file `items.log`. reprise then took the data for a log, and printed it among the log lines, so the file became `items.db`.

The old pages' examples of a gate had invented IDs and counts. None of these costs was visible from them.

## A first reader

A reader who had only the manual, and ran nothing, answered ten practical questions. The reader is a model, so the grades are model-labelled. It answered all ten, but only three easily, and later answers profited from earlier reading.

| Question | Grade | Where it stumbled | What changed |
|---|---|---|---|
| A first hunt of three replicas in Go | With difficulty | No page had a whole description, or said what to promise if followers lag. | A page on replicas. |
| Exit status 2 | With difficulty | The causes were spread over eleven pages. | One page has them all, in the order of the code's verdicts. |
| Logs with debugging on | Easily | What to do if the run changes. | A section of its own. |
| `inconclusive` | Easily | Two causes were missing, and three remedies could not be acted on. | The table is complete. |
| A known bug on main | With difficulty | What slips through was on four pages, and the advice for `inherited` was "Nothing". The advice on probes contradicted itself. | Both task pages list their blind spots, and the probe has an example. |
| `undecided` | With difficulty | "Ignore it" cannot be done in CI, where an ID means nothing. | The page says how to accept a finding, and what the workflow cannot do. |
| Regression tests | With difficulty | There was no line for `Cargo.toml`. | It is there, for both crates. |
| A farm of six machines | With difficulty | There was a recipe for one machine, and one for a dozen. | A page for one coordinator on SQLite, with a night's hunt. |
| Dead chainkv machines | With difficulty | With three dead, the page gave two irreversible steps in the wrong order. | A section for that case, from a real run. |
| `TRANSFER` and an upgrade | Easily | `ERR` inside `EXEC` seemed to mean "no effect". | The table of errors says that the transaction took effect. |

The pages with a command and its output were easy. Nearly every passage that failed was a rule with no example, or one sentence that held three cases. The writer had found none of these by reading the pages again.

**Running the new advice showed that some of it was wrong.** For replicas that lag, the obvious answer was `registers = ["convergence"]` with the workload from `init`. A server that never synced passed 445 runs under that, since the workload overwrites its four keys before the calm is over. With a new key for each write, four of the first six runs failed. The workload from `init` now writes some keys only once.

The README's five commands for your own system were then run in order, on that server as an executable script with the workload from `init`. Each worked. Only `verify` had an option added, `--seeds 16`, to save time.

## A second reader

Another model then had ten other questions, and the rewritten manual. It answered five easily and five with difficulty, by its own labels. The questions differ, so that does not measure the rewrite. Its one question on a rewritten subject, `unsupported`, was easy.

| With difficulty | Where it stumbled | What changed |
|---|---|---|
| A compose file with a database | How to aim the ready-made clients at one service, and several rows that each held three rules | The page says how, and the rows are split. |
| `nondeterminism` | No task page, and no first step | A page of its own |
| What a passing gate means and costs | The page's costs were ahead of the results that it linked to. | The results have since landed. |
| A restore on new machines | Only a restore in place was described. | A section for it |
| How chainkv can lose a write | The cases that are by design were on four pages. | The known issues list them first. |

Its smaller complaints were rewritten too, apart from two: `unsupported` is printed twice in a finding's title, and no page says whether a story can name a compose service. The restore on new addresses was then run, on five loopback nodes. The other changes were checked by reading only, and no third reader has seen them.

# A shorter manual

The manual had 49,300 words by `wc -w`, and its goal is about 30,000. Each fix had added its exact rule to a page, so a newcomer met
thresholds and special cases before the command that they came for.

What a user must know or do stays in the manual. Rules that a user cannot act on go, word for word, to the entry of their decision, under
the heading "The rules in detail".

## Options

- **Tighten every sentence.** The pages had been made that way, and it is why they were hard to read. Not tried again.
- **Move the store's finer rules into doc comments,** where they would be kept current. The headers of `lease.rs`, `keep.rs`, `room.rs`, `lineages.rs` and
  `replication.rs` already give the main reason for each, and four of those files are patched by the zoo. Only the proof about replaced processes went there, to `processes.rs`.
- **Move them to the journal.** Chosen. The cost is that nothing keeps those rules current, so the code decides where they differ.

## What went where

| From | To |
|---|---|
| The guide's rules for specialists, symptoms, `--ignore`, `--base`, `verify` and `explain` | `specialists`, `one-finding-for-each-symptom`, `ignoring-a-bug`, `gate`, `verifying-a-fix`, `telling-a-story` |
| The reference's budgets and throttles | `hunt-scheduling`, `rates-and-resources` |
| Executables: limits of emulation | A new page, `docs/reprise/emulation.md` |
| Executables: mechanisms | `playing-the-kernel`, `hangs-by-evidence`, `exits-and-exceptions`, `readiness`, `running-as-installed`, `steered-workloads`, `antithesis-tests` |
| Leaks, twins, the speed of history checks | `locating-leaks`, `service-during-faults`, `history-checks` |
| The farm's internals | `locks-by-campaign`, `results-are-facts`, `rechecks-as-work`, `builds-as-chunks`, `farm-under-load`, `farm-sandbox` |
| The protocol's writes, leases, overload and health | `store-shape`, `deadlines-at-the-head`, `mixed-pipelines`, `judging-health` |
| Lineages, rebuilds and storage | `waits-for-a-person`, `rebuild-by-copying-tables`, `lsm-engine`, `off-the-loop` |
| How the store's checks work | `checks-that-state-promises` |
| Lists of commands, options, profile sections, Rust stages and settings' ranges; the steps of `convert` | Cut. `--help`, `defaults.toml`, rustdoc and error messages have them. |
| A transaction client in Python, and the tour of the dashboard | Cut. `examples/mariadb` is a whole client. |

## What was wrong

- The page on roots said that a farm takes builds of up to 64 MiB. The limit is 4 GiB.
- The first draft dropped several promises and limits along with their internals, such as that load alone changes no chain. A second reading against the old pages put them back.

## Words

The goal was not quite reached. What remains is mostly formats, limits, upgrade steps and promises.

| Page | Before | After |
|---|--:|--:|
| `ARCHITECTURE.md` | 977 | 977 |
| `CHANGELOG.md` | 1,835 | 1,603 |
| `CONTRIBUTING.md` | 366 | 366 |
| `README.md` | 689 | 692 |
| `docs/chainkv/checks.md` | 1,266 | 580 |
| `docs/chainkv/clients.md` | 1,867 | 1,440 |
| `docs/chainkv/operating.md` | 4,393 | 2,546 |
| `docs/chainkv/protocol.md` | 6,434 | 1,389 |
| `docs/chainkv/storage.md` | 787 | 561 |
| `docs/farm/design.md` | 1,833 | 643 |
| `docs/farm/operating.md` | 1,724 | 1,375 |
| `docs/farm/team.md` | 674 | 461 |
| `docs/glossary.md` | 636 | 593 |
| `docs/known-issues.md` | 1,175 | 1,175 |
| `docs/promises.md` | 2,603 | 2,510 |
| `docs/reprise/emulation.md` | 0 | 823 |
| `docs/reprise/executables.md` | 5,033 | 2,178 |
| `docs/reprise/guide.md` | 4,059 | 2,125 |
| `docs/reprise/histories.md` | 2,523 | 2,048 |
| `docs/reprise/limits.md` | 1,618 | 1,001 |
| `docs/reprise/reference.md` | 3,723 | 2,283 |
| `docs/reprise/roots.md` | 1,058 | 767 |
| `docs/reprise/service.md` | 783 | 455 |
| `docs/reprise/tutorial.md` | 1,581 | 1,561 |
| `docs/reprise/workloads.md` | 728 | 605 |
| `docs/results.md` | 947 | 947 |
| All | 49,312 | 31,704 |

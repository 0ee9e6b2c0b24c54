# Three changes by a new contributor

**Problem.** CONTRIBUTING.md says where to add a fault, a command and a specialist. Nobody new to the
code had tried those directions. We tried each on a scratch branch, and kept none of the features.

| Change | Minutes | Files | How it showed |
|---|--:|---|---|
| The fault `drop_caches` | 2 | 7: `fault.rs` and `fault_kind.rs` in `reprise/plan`; `expand/actions.rs`, `validate.rs`, `world/faults.rs` and `profile/defaults.toml` in `reprise/sim`; `explain/report/faults.rs` in `reprise/driver` | It took effect 7 times in 4 seeds. |
| The command `GETDEL` | 1 | 9: `command/{mod,execute}.rs` and `gateway/request.rs` in `chainkv/core`; `model/{command,spec}.rs`, `checks/{replies,durable_log}.rs`, `workload/generator.rs` and `reference.toml` in `chainkv/sim` | 100 seeds passed. With the deletion removed, 4 of 4 failed `linearizability`. |
| The specialist `double_crash` | 1 | 2: its own file and `mod.rs`, in `reprise/sim/src/explore/specialists` | A hunt moved its share to 86% of the base share. |

The minutes run from the first edit to the result, and are mostly compilation. They leave out the
reading, which came first and included a search for every use of a similar fault and command.

**Obstacles.** The steps at the top of each starting file now cover these.

- CONTRIBUTING.md named `fault.rs`, but the steps were in `fault_kind.rs`.
- The new fault compiled and ran, yet hunts listed it as never reached. Nothing said to call `took_effect`.
- A driver compiled before the new fault refused the build, with "unknown variant".
- Nothing named the command's parser, the workload's list of operations, or the rule for `layout!` numbers.
- `interpret` in `checks/replies.rs` ends in a catch-all arm, so a correct `GETDEL` failed 4 of 4 seeds.
- `leaves` in `model/spec.rs` also ends in one, and so said that `GETDEL` changes nothing. 100 seeds passed with that mistake.
- The specialists' helpers counted in "hundredths of the reaction time", and did not say which setting that is.
- A scripted rename had called the keys of `DEL` `is_aborted`.

**Not changed,** since each needs new code:

- Those two catch-all arms. Exhaustive matches would let the compiler point at them.
- No report says how many runs each specialist made.
- After `hunt --guided --full`, the table of faults shows 0 seeds and 0% for kinds that took effect thousands of times.

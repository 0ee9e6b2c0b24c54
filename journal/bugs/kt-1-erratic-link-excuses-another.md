# `erratic-link-stays` excuses `slow-link-stays-in-chain` (open)

**Found by** the outside check of declarations; see [its first attempt](../checking-declarations-and-the-gate.md).

**Cause.** Its probe marks two seconds of late replies, which both bugs have.

**A second failed attempt.** [Trial probes](kt-1-trial-probes.patch) had each gateway keep the score that the rule for slow links would give each member. They need a low peak score, and late replies for some time.

| Failing runs | All | Peak under 0.5 s, late for 3 s | Under 2 s, 3 s | Under 3 s, 3 s |
|---|--:|--:|--:|--:|
| The planted bug's erratic plan, 24 lucks | 24 | 0 | 18 | 24 |
| The declared plan on the clean store, 48 lucks | 37 | 37 | 37 | 37 |
| Excused in a clean hunt of 200 s on four cores, with only loss, reordering and throttling | 9 | 6 | 8 | 9 |

The narrowest probe reports the planted bug, but also a third of the clean store's declared failures. None of 20 pairs of limits did better.
The clean store's rule is itself near its limit in those runs, so the way on is to have it drop erratic links sooner, and then take that probe.

**A third failed attempt** used an experiment in place of a probe. If the declared bug were only a limit that is just missed, a stricter `slow_ms` would cure it, and not the planted bug, which ignores that setting.
It cures neither. With 25, 12 and 5 ms alike, the planted plan failed under 12 of 12 lucks, and the declared one under 11 of 12.

**Test.** `no_declaration_excuses_a_slow_link_that_stays_if_its_delay_is_erratic`, in `reprise/cli/tests/driver/zoo.rs`, is expected to fail.

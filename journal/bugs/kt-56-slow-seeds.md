# KT-56: some seeds take over two seconds

**Found by** a reading of the project's own records. It is open.

**How it showed.** A temporary patch counted the restarts of seeds 1000 to 1119. These are CPU seconds of one replay each, on an overloaded machine and with stale compiler counts, so only their ratios matter.

| Restarts | Seeds | Median | Slowest |
|---|--:|--:|--:|
| None | 93 | 1.8 | 8.7 |
| One | 22 | 3.5 | 20.8 |
| More | 5 | 4.7 | 5.9 |

**Cause.** One is that a run starts again for each kill inside a wait. That is [the design](../fewer-restarts.md), and it about doubles such a seed's cost.
It does not explain the slowest: seeds 1064 and 1047 restart once and take eleven and eight times the usual, and 1051 never restarts and takes five times. None has over 440,000 events.
1047 and 1051 have 46,000 and 28,000 jobs, against 12,000 in seed 1000. They were not profiled, so a defect is not ruled out.

**Test.** `known_issue_many_kills_inside_waits_multiply_the_cost_of_a_run` counts restarts. The other cause has none.

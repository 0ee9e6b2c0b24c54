# A coordinator took over 1 GiB in a flood

**Found by** [the large runs](../the-large-runs.md).

**How it showed.** 1,136 MiB, against a goal of 512.

**Cause.** A batch could parse 32 MiB of requests at once, into many times that. It did so on new threads, and glibc kept each of some thirty arenas as large as it had ever been. Grouping also kept every failure's features.

**Fix.** A batch ends at 4 MiB. Freed memory is returned each second. Grouping keeps the features of 100,000 to 200,000 failures, and of the unusual ones among the rest.

| With | Most memory, MiB |
|---|--:|
| Only fewer statements | 1,938 |
| Also [fewer cores](kf-11-flood-overwhelms-the-coordinators.md), small batches and fewer features, not measured apart | 572 |
| Also returning memory | 329 |

Another allocator was not tried, since it would also serve every hunt and the sandbox's launcher.

**Cost.** One `unsafe` call. Beyond 200,000 failures, a finding's sample may depend on the order in which they came.

**Test.** `load::slow` in `reprise/cli/tests/farm`, and the tests in `coordinator/batcher.rs` and `reprise/campaign/src/grouping.rs`.
